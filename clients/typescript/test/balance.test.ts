import assert from "node:assert/strict";
import { test } from "node:test";

import * as handoff from "../src/index.js";
import { readVectorFile } from "./fixtures.js";

const vectors = JSON.parse(readVectorFile("balances.json")) as {
  state: unknown;
  now_ms: number;
  proof: handoff.BalanceProof;
}[];

test("a balance verifies with each encoding of the parameters, and no other balance does", () => {
  for (const { state, now_ms, proof } of vectors) {
    const trusted = handoff.parseTrustedState(JSON.stringify(state));
    assert.equal(handoff.verifyBalance(trusted, proof, now_ms).proven.balance, "1000000");
    assert.throws(() => handoff.verifyBalance(trusted, { ...proof, balance: "1" }, now_ms), {
      code: "invalid_balance_proof",
    });
  }
});
