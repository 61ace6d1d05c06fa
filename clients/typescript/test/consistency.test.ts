/** Consistency proofs, which these tests derive from the inclusion proofs in the vectors. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import {
  ApiError,
  type Client,
  type Hex,
  LightClient,
  NodeClient,
  computeProofRoot,
  getTrustedCheckpoint,
  verifyCheckpoint,
  verifyConsistency,
} from "../src/index.js";
import {
  NOW_MS,
  getCheckpoint,
  getHandoff,
  getItem,
  getReceipt,
  lightClientVectors,
  logVectors,
} from "./fixtures.js";

const LOG_SIZE = 9;
const OTHER_HASH = "11".repeat(32);

function getLog(logSize: number, position = 0) {
  return getItem(
    logVectors.proofs.filter((vector) => vector.log_size === logSize),
    position,
  );
}

function buildProof(oldSize: number, newSize: number): Hex[] {
  const { proof } = getLog(newSize, oldSize - 1);
  const subtreeSize = oldSize & -oldSize;
  const level = Math.log2(subtreeSize);
  const leafHash = getItem(logVectors.entries, oldSize - 1).leaf_hash;
  const root = computeProofRoot(leafHash, subtreeSize - 1, subtreeSize, proof.slice(0, level));
  return [root ?? "", ...proof.slice(level)];
}

/** Returns a client that trusts a log of three entries, and whose node is in epoch 2 with nine. */
function createClient(context: TestContext, trustedRoot: Hex, getProof = buildProof): LightClient {
  const node = NodeClient.prototype;
  context.mock.method(node, "getCheckpoint", () => getCheckpoint("epoch_2"));
  context.mock.method(node, "getReceipt", () => getReceipt("transfer_epoch_2"));
  context.mock.method(node, "getHandoffs", () => ["epoch_1", "epoch_2"].map(getHandoff));
  context.mock.method(node, "getConsistencyProof", getProof);
  const state = verifyCheckpoint(
    lightClientVectors.initial_state,
    getCheckpoint("epoch_0"),
    NOW_MS,
  );
  const encodeLog = (size: number, root: Hex) => `0${size}`.padEnd(16, "0") + root;
  const checkpoint = state.checkpoint.replace(
    encodeLog(LOG_SIZE, getLog(LOG_SIZE).log_root),
    encodeLog(3, trustedRoot),
  );
  const runWithFailover = (operation: (node: NodeClient) => Promise<unknown>) => operation(node);
  return new LightClient(
    { ...state, checkpoint },
    { runWithFailover, nodes: [node] } as unknown as Client,
    () => NOW_MS,
  );
}

test("a consistency proof binds both roots for every pair of sizes", () => {
  for (const longer of logVectors.proofs) {
    const shorter = getLog(longer.position + 1);
    const proof = buildProof(shorter.log_size, longer.log_size);
    verifyConsistency(shorter, longer, proof);
    assert.throws(
      () => {
        verifyConsistency({ ...shorter, log_root: OTHER_HASH }, longer, proof);
      },
      { code: "conflicting_log" },
    );
    const changedProofs = proof.map((_, index) =>
      proof.map((hash, other) => (other === index ? OTHER_HASH : hash)),
    );
    for (const invalid of [...changedProofs, proof.slice(0, -1), [...proof, OTHER_HASH]]) {
      assert.throws(
        () => {
          verifyConsistency(shorter, longer, invalid);
        },
        { code: "invalid_consistency_proof" },
      );
    }
  }
});

test("the light client advances to a log that extends the trusted log", async (context) => {
  const { state } = await createClient(context, getLog(3).log_root).updateState();
  assert.equal(getTrustedCheckpoint(state)?.log_size, LOG_SIZE);
});

test("the light client refuses a longer log with another prefix", async (context) => {
  const light = createClient(context, OTHER_HASH);
  await assert.rejects(light.updateState(), { code: "conflicting_log" });
  await assert.rejects(light.fetchReceipt(0), { code: "conflicting_log" });
  assert.equal(getTrustedCheckpoint(light.getState())?.log_size, 3);
});

test("the light client does not advance if the node withholds the proof", async (context) => {
  const light = createClient(context, OTHER_HASH, () => {
    throw new ApiError("pruned", "the entries are pruned", false);
  });
  await assert.rejects(light.updateState(), { code: "pruned", message: /from position 3 on/ });
  assert.equal(getTrustedCheckpoint(light.getState())?.log_size, 3);
});
