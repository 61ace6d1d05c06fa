/**
 * Usage: GENESIS_FILE URL...
 * Each input line is a JSON transaction or an array of them. Prints one JSON line for each
 * transaction.
 */

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import * as sdk from "@handoff/client";

const [genesisPath, ...urls] = process.argv.slice(2);
const client = new sdk.Client(urls, {
  genesisHash: sdk.computeGenesisHash(sdk.parseGenesis(readFileSync(genesisPath, "utf8"))),
});

/** @param {string} line */
async function submitLine(line) {
  const [value, startTimeMs] = [JSON.parse(line), Date.now()];
  const results = Array.isArray(value)
    ? await client.submitBatch(value)
    : await Promise.allSettled([client.submitTransaction(value)]);
  /** @type {(transaction: sdk.Transaction, index: number) => string} */
  const describeResult = ({ body }, index) => {
    const result = results[index];
    const [commit, reason] =
      result.status === "fulfilled" ? [result.value] : [undefined, result.reason];
    const kind = commit
      ? "commit"
      : reason instanceof sdk.UnknownOutcomeError
        ? "unknown"
        : "refused";
    return JSON.stringify({
      nonce: body.nonce,
      kind,
      detail: commit ?? reason.message,
      duration_ms: Date.now() - startTimeMs,
    });
  };
  console.log([value].flat().map(describeResult).join("\n"));
}

for await (const line of createInterface({ input: process.stdin })) void submitLine(line);
