import assert from "node:assert/strict";
import { test } from "node:test";

import * as handoff from "../src/index.js";
import { getItem, readVectorFile } from "./fixtures.js";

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

test("a page that could be a row of a state map needs another page of the same state", () => {
  const { state, now_ms, proof } = getItem(vectors, 5);
  const { first_page, ...incomplete } = proof;
  assert.ok(first_page);
  const altered = { ...first_page, page: first_page.page.slice(96) };
  for (const invalid of [
    incomplete,
    { ...proof, first_page: altered },
    { ...proof, first_page: proof },
  ])
    assert.throws(
      () =>
        handoff.verifyBalance(handoff.parseTrustedState(JSON.stringify(state)), invalid, now_ms),
      { code: "invalid_balance_proof" },
    );
});

test("a value of a state map is no balance", () => {
  const { state, now_ms, forged_balances } = JSON.parse(readVectorFile("state_proofs.json")) as {
    state: unknown;
    now_ms: number;
    forged_balances: handoff.BalanceProof[];
  };
  const trusted = handoff.parseTrustedState(JSON.stringify(state));
  assert.equal(forged_balances.length, 2);
  for (const proof of forged_balances)
    assert.throws(() => handoff.verifyBalance(trusted, proof, now_ms), {
      code: "invalid_balance_proof",
    });
});
