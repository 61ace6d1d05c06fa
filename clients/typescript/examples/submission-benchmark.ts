/** Signs and submits transfers to the sender itself, and prints both rates. */

import { readFileSync } from "node:fs";

import {
  Client,
  type Transaction,
  computeChainId,
  computeGenesisHash,
  createSigner,
  parseGenesis,
  signTransferAsync,
} from "../src/index.js";
import { readOwnerSeed } from "./owner-key.js";

const TRANSFER_COUNT = 100_000;
const CONCURRENT_SIGNATURE_COUNT = 1000;

const [genesisPath, keyPath, ...urls] = process.argv.slice(2);
if (!genesisPath || !keyPath) throw new Error("expected GENESIS_FILE KEY_FILE URL...");
const genesis = parseGenesis(readFileSync(genesisPath, "utf8"));
const genesisHash = computeGenesisHash(genesis);
const domain = { chainId: computeChainId(genesis.spec.chain_name), genesisHash };
const signer = await createSigner(readOwnerSeed(keyPath));

async function printRate<T>(label: string, run: () => Promise<T>): Promise<T> {
  const startedAtMs = performance.now();
  const result = await run();
  const rate = (1000 * TRANSFER_COUNT) / (performance.now() - startedAtMs);
  console.log(`TypeScript, ${label}: ${rate.toFixed(0)} transfers/s`);
  return result;
}

const transactions = await printRate("signed", async () => {
  const signed: Transaction[] = [];
  const options = { recipient: signer.account, amount: 1n, reference: "invoice 17" };
  const signOne = () => signTransferAsync(domain, signer, options);
  while (signed.length < TRANSFER_COUNT) {
    const requests = Array.from({ length: CONCURRENT_SIGNATURE_COUNT }, signOne);
    signed.push(...(await Promise.all(requests)));
  }
  return signed;
});
const client = new Client(urls, { genesisHash });
for (const result of await printRate("submitted", () => client.submitBatch(transactions))) {
  if (result.status === "rejected") throw result.reason;
  if (result.value.outcome === "rejected") throw new Error(result.value.reason);
}
