import assert from "node:assert/strict";
import { test } from "node:test";

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import * as handoff from "../src/index.js";
import {
  NOW_MS,
  type Step,
  getCheckpoint,
  getHandoff,
  getItem,
  getReceipt,
  lightClientVectors,
  logVectors,
  readVectorFile,
  signatureVectors,
  transactionVectors,
} from "./fixtures.js";

const { chain_id: chainId } = transactionVectors;
const { initial_state: initialState } = lightClientVectors;
const seed = hexToBytes(transactionVectors.sender_seed);

test("valid transactions have the expected encoding, id and signature", () => {
  assert.equal(handoff.computeChainId(transactionVectors.chain_name), chainId);
  for (const { transaction, encoded_body, digest, id } of transactionVectors.valid) {
    assert.equal(bytesToHex(handoff.encodeTransactionBody(transaction.body)), encoded_body);
    assert.equal(bytesToHex(handoff.computeDigest(chainId, transaction.body)), digest);
    assert.equal(handoff.computeTransactionId(chainId, transaction.body), id);
    assert.deepEqual(handoff.signTransaction(chainId, seed, transaction.body), transaction);
    assert.ok(handoff.hasValidSignature(chainId, transaction));
  }
});

test("invalid transactions are refused", () => {
  for (const { reason, error, transaction } of transactionVectors.invalid) {
    if (error === "signature") {
      assert.equal(handoff.hasValidSignature(chainId, transaction), false, reason);
    } else {
      assert.throws(
        () => handoff.signTransaction(chainId, seed, transaction.body),
        { code: "malformed" },
        reason,
      );
    }
  }
});

test("signing refuses values that the encoding would change", () => {
  const recipient = handoff.deriveAccount(seed);
  const invalidOptions = [
    { amount: -1n },
    { amount: 1n << 128n },
    { nonce: 1n << 64n },
    { expiresAtMs: 1.5 },
    { recipient: `0x${recipient}` },
    { recipient: recipient.slice(2) },
  ];
  for (const options of invalidOptions) {
    assert.throws(
      () => handoff.signTransfer(chainId, seed, { recipient, amount: 1n, ...options }),
      { code: "malformed" },
    );
  }
  const { body } = handoff.signTransfer(chainId, seed, { recipient, amount: 1n });
  assert.throws(
    () => handoff.signTransaction(chainId, new Uint8Array(32), body),
    /seed belongs to/,
  );
});

test("leaves decode to their entries", () => {
  for (const { entry, leaf, leaf_hash } of logVectors.entries) {
    assert.deepEqual(handoff.decodeLogEntry(chainId, leaf), entry);
    assert.equal(handoff.hashLeaf(leaf), leaf_hash);
  }
  for (const { reason, leaf } of logVectors.malformed_leaves) {
    assert.throws(() => handoff.decodeLogEntry(chainId, leaf), { code: "malformed" }, reason);
  }
});

test("inclusion proofs lead to their roots", () => {
  for (const { position, log_size, log_root, proof } of logVectors.proofs) {
    const { leaf_hash } = getItem(logVectors.entries, position);
    assert.equal(handoff.computeProofRoot(leaf_hash, position, log_size, proof), log_root);
  }
});

for (const vector of signatureVectors) {
  test(`signature: ${vector.reason}`, () => {
    const verifyVector = () => {
      handoff.verifyThresholdSignature(vector, vector);
    };
    if (vector.is_valid) verifyVector();
    else assert.throws(verifyVector, { code: "invalid_signature" });
  });
}

test("the genesis file yields the initial state however it was saved", () => {
  const text = readVectorFile("genesis.json");
  const variants = [
    text,
    `\uFEFF${text.replaceAll("\n", "\r\n")}`,
    text.replace(/"[0-9a-f]{64,}"/g, (hex) => hex.toUpperCase()),
    text.replace(/"parameters": \{[^}]*\}/, '"parameters": {}'),
  ];
  for (const variant of variants) {
    assert.deepEqual(handoff.createTrustedState(handoff.parseGenesis(variant)), initialState);
  }
  for (const invalidText of [
    "",
    "null",
    "{}",
    text.replace('"format_version": 1', '"format_version": 2'),
  ]) {
    assert.throws(() => handoff.parseGenesis(invalidText), { code: "malformed" });
  }
});

function applyStep(state: handoff.TrustedState, step: Step): handoff.TrustedState {
  if ("handoffs" in step)
    return handoff.verifyHandoffs(state, step.handoffs.map(getHandoff), step.now_ms);
  if ("checkpoint" in step)
    return handoff.verifyCheckpoint(state, getCheckpoint(step.checkpoint), step.now_ms);
  const result = handoff.verifyReceipt(state, getReceipt(step.receipt), step.now_ms);
  assert.deepEqual(result.entry, getReceipt(step.receipt).entry);
  return result.state;
}

for (const { reason, steps } of lightClientVectors.scenarios) {
  test(`scenario: ${reason}`, () => {
    let state = initialState;
    for (const step of steps) {
      if (step.error === null) state = applyStep(state, step);
      else assert.throws(() => applyStep(state, step), { code: step.error });
      const { current, trusted_at_ms } = state;
      assert.deepEqual(
        {
          current_epoch: current.epoch,
          latest_epoch: handoff.getLatestEpoch(state).epoch,
          trusted_at_ms,
        },
        step.state,
      );
    }
  });
}

test("a trusted hash restores expired trust at its own epoch", () => {
  const nowMs = NOW_MS + 2 * initialState.trusting_period_ms;
  const handoffs = ["epoch_1", "epoch_2", "epoch_3"].map(getHandoff);
  const trustedHash = handoff.describeEpoch(getHandoff("epoch_2").message).statement_hash;
  const state = handoff.restoreTrust(initialState, handoffs, trustedHash, nowMs);
  assert.deepEqual([state.current.epoch, state.next], [2, null]);
  assert.equal(
    handoff.verifyReceipt(state, getReceipt("transfer_epoch_2"), nowMs).entry.position,
    0,
  );
  assert.throws(() => handoff.restoreTrust(initialState, handoffs, chainId, nowMs), {
    code: "unknown_trusted_hash",
  });
});

test("a saved state parses, and any other file is refused", () => {
  const state = handoff.verifyCheckpoint(initialState, getCheckpoint("epoch_0"), NOW_MS);
  assert.deepEqual(handoff.parseTrustedState(`\uFEFF${JSON.stringify(state)}`), state);
  const withTextTime = JSON.stringify({ ...state, trusted_at_ms: String(state.trusted_at_ms) });
  for (const text of ["", "null", readVectorFile("genesis.json"), withTextTime]) {
    assert.throws(() => handoff.parseTrustedState(text), { code: "malformed" });
  }
});

test("the first checkpoint replaces the time of a trusted hash, unless that expires the trust", () => {
  const checkpoint = getCheckpoint("epoch_0");
  const { timestamp_ms } = handoff.decodeCheckpoint(checkpoint.message);
  const expiryMs = timestamp_ms + initialState.trusting_period_ms;
  const restoreAt = (nowMs: number) => {
    const state = handoff.restoreTrust(
      initialState,
      [],
      initialState.current.statement_hash,
      nowMs,
    );
    return handoff.verifyCheckpoint(state, checkpoint, nowMs);
  };
  assert.equal(restoreAt(expiryMs - 1).trusted_at_ms, timestamp_ms);
  assert.equal(restoreAt(expiryMs).trusted_at_ms, expiryMs);
  const corrected = handoff.verifyHandoffs(restoreAt(expiryMs), [getHandoff("epoch_1")], NOW_MS);
  assert.ok(corrected.trusted_at_ms < NOW_MS);
});
