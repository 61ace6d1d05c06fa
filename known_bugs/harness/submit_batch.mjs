/**
 * Usage: GENESIS_FILE PLAN_FILE URL...
 * Signs the plan's transfers, submits them with one `submitBatch` call, and prints the result
 * counts.
 */

import { readFileSync } from "node:fs";
import * as sdk from "@handoff/client";

const [genesisPath, planPath, ...urls] = process.argv.slice(2);
const genesis = sdk.parseGenesis(readFileSync(genesisPath, "utf8"));
const { seed, recipient, transfer_count, unfunded_interval } = JSON.parse(
  readFileSync(planPath, "utf8"),
);
const genesisHash = sdk.computeGenesisHash(genesis);
const domain = { chainId: sdk.createTrustedState(genesis).chain_id, genesisHash };
const fundedSigner = await sdk.createSigner(sdk.decodeHex("seed", seed));
const unfundedSigner = await sdk.createSigner(crypto.getRandomValues(new Uint8Array(32)));
/** @param {number} index */
const isFunded = (index) => index % unfunded_interval !== 0;
/** @type {(_: unknown, index: number) => ReturnType<typeof sdk.signTransferAsync>} */
const signTransfer = (_, index) =>
  sdk.signTransferAsync(domain, isFunded(index) ? fundedSigner : unfundedSigner, {
    recipient,
    amount: 1n,
  });
const transactions = await Promise.all(Array.from({ length: transfer_count }, signTransfer));
const startTimeMs = Date.now();
const results = await new sdk.Client(urls, { genesisHash }).submitBatch(transactions);
/** @type {Record<string, number>} */
const counts = {};
for (const [index, result] of results.entries()) {
  const status =
    result.status === "fulfilled"
      ? result.value.outcome
      : (result.reason.code ?? result.reason.constructor.name);
  const key = `${isFunded(index) ? "funded" : "unfunded"} ${status}`;
  counts[key] = (counts[key] ?? 0) + 1;
}
console.log(JSON.stringify({ counts, duration_ms: Date.now() - startTimeMs }));
