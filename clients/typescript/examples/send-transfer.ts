/** Signs a transfer offline, submits it with failover, and prints its commit as JSON. */

import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";

import {
  Client,
  computeChainId,
  computeGenesisHash,
  computeTransactionId,
  parseGenesis,
  signTransfer,
} from "../src/index.js";
import { readOwnerSeed } from "./owner-key.js";

const USAGE =
  "usage: npm run transfer -- --api URL... --genesis FILE --key FILE --to ACCOUNT --amount N [--reference TEXT]";

try {
  const text = { type: "string" } as const;
  const options = {
    api: { ...text, multiple: true },
    genesis: text,
    key: text,
    to: text,
    amount: text,
    reference: text,
  } as const;
  const { api, genesis, key, to, amount, reference = "" } = parseArgs({ options }).values;
  if (!api || !genesis || !key || !to || !amount) throw new Error(USAGE);
  if (!/^\d+$/.test(amount)) throw new Error(`--amount is ${amount}, expected a decimal integer`);

  const parsedGenesis = parseGenesis(readFileSync(genesis, "utf8"));
  const chainId = computeChainId(parsedGenesis.spec.chain_name);
  const genesisHash = computeGenesisHash(parsedGenesis);
  const transaction = signTransfer({ chainId, genesisHash }, readOwnerSeed(key), {
    recipient: to,
    amount: BigInt(amount),
    reference,
  });
  console.error(`Submitting transaction ${computeTransactionId(chainId, transaction.body)}`);
  const client = new Client(api, { genesisHash });
  const commit = await client.submitTransaction(transaction);
  console.log(JSON.stringify(commit));
  if (commit.outcome === "rejected") process.exitCode = 1;
} catch (error) {
  console.error(`error: ${(error as Error).message}`);
  process.exitCode = 1;
}
