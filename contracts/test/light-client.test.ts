import assert from "node:assert/strict";
import { test } from "node:test";

import { decodeCheckpoint, describeEpoch } from "@handoff/client";
import { encodeFunctionData } from "viem";

import {
  type ContractCall,
  buildAdvanceCall,
  buildCheckpointCall,
  buildHandoffsCall,
  buildReceiptAtCall,
  buildReceiptCall,
  buildTransferAtCall,
  buildTransferCall,
  encodeCall,
} from "../relayer/calldata.js";
import {
  MAX_HANDOFF_GAS,
  NOW_MS,
  type Step,
  SUPPORTED_ARTIFACTS,
  VECTOR_LOG,
  artifact,
  assertRevert,
  deployLightClient,
  getCheckpoint,
  getHandoff,
  getReceipt,
  getSigner,
  lightClientVectors,
  readValue,
} from "./fixtures.js";
import { createAnchor, createFirstEpoch, signHandoff } from "./forks.js";
import { proveConsistency } from "./merkle.js";

/** The vectors' valid checkpoints have only two log sizes, so one proof serves every step. */
const CONSISTENCY_PROOF = proveConsistency(
  decodeCheckpoint(getCheckpoint("earlier").message).log_size,
  VECTOR_LOG,
);

function buildStepCall(step: Step): ContractCall {
  if ("handoffs" in step) {
    const handoffs = step.handoffs.map(getHandoff);
    return buildHandoffsCall(getSigner((handoffs[0]?.epoch ?? 1) - 1), handoffs);
  }
  if ("checkpoint" in step) {
    const checkpoint = getCheckpoint(step.checkpoint);
    return buildAdvanceCall(getSigner(checkpoint.epoch), checkpoint, CONSISTENCY_PROOF);
  }
  const receipt = getReceipt(step.receipt);
  return buildReceiptCall(getSigner(receipt.checkpoint.epoch), receipt);
}

/** Maps `epoch_gap` to `EpochGap`. */
function getErrorName(code: string): string {
  return code.replace(/(?:^|_)(.)/g, (_, letter: string) => letter.toUpperCase());
}

for (const { reason, steps } of lightClientVectors.scenarios) {
  test(`scenario: ${reason}`, async () => {
    const contract = await deployLightClient();
    for (const step of steps) {
      const result = contract.sendCall(buildStepCall(step), step.now_ms);
      if (step.error === null) await result;
      else await assert.rejects(result, { errorName: getErrorName(step.error) });
      const { value } = await contract.sendCall(
        { functionName: "progress", args: [] },
        step.now_ms,
      );
      const { current_epoch, latest_epoch, trusted_at_ms } = step.state;
      assert.deepEqual(value, [current_epoch, latest_epoch, trusted_at_ms].map(BigInt));
    }
  });
}

test("every handoff transaction stays within the gas limit", async () => {
  const contract = await deployLightClient();
  for (const epoch of [1, 2, 3]) {
    const call = buildHandoffsCall(getSigner(epoch - 1), [getHandoff(`epoch_${epoch}`)]);
    const { gasUsed } = await contract.sendCall(call, NOW_MS);
    assert.ok(gasUsed <= MAX_HANDOFF_GAS, `the handoff to epoch ${epoch} used ${gasUsed} gas`);
  }
});

for (const [name, contractArtifact] of Object.entries(SUPPORTED_ARTIFACTS)) {
  // After a recovery, `transcript_hash` also covers the generation. Nonzero bytes cost the most gas.
  test(`the ${name} contract follows a handoff with any hashes within the gas limit`, async () => {
    const first = createFirstEpoch(NOW_MS);
    const contract = await deployLightClient(createAnchor(first), contractArtifact);
    const hash = "ff".repeat(32);
    const fields = { validatorSetHash: hash, transcriptHash: hash, logRoot: hash };
    const second = signHandoff(first, NOW_MS + 1, { ...fields, logSize: Number.MAX_SAFE_INTEGER });
    const call = buildHandoffsCall(describeEpoch(first.message), [second]);
    const { gasUsed } = await contract.sendCall(call, NOW_MS);
    assert.equal((second.message.length + second.signature.length) / 2, 444);
    assert.ok(gasUsed <= MAX_HANDOFF_GAS, `the handoff used ${gasUsed} gas`);
    assert.deepEqual(await readValue(contract, "progress"), [1n, 2n, BigInt(NOW_MS + 1)]);
  });
}

test("a relayer cannot substitute the key that made a signature", async () => {
  const contract = await deployLightClient();
  const substituteKey = (epoch: number, keyEpoch: number) => ({
    ...getSigner(epoch),
    group_key: getSigner(keyEpoch).group_key,
  });
  await assertRevert(
    contract,
    buildHandoffsCall(substituteKey(0, 1), [getHandoff("self_signed")]),
    "WrongPredecessor",
  );
  await contract.sendCall(buildHandoffsCall(getSigner(0), [getHandoff("epoch_1")]), NOW_MS);
  for (const signer of [getSigner(0), substituteKey(1, 0)]) {
    await assertRevert(
      contract,
      buildHandoffsCall(signer, [getHandoff("epoch_2_by_key_0")]),
      "WrongPredecessor",
    );
    await assertRevert(
      contract,
      buildCheckpointCall(signer, getCheckpoint("epoch_1_by_key_0")),
      "WrongSigner",
    );
  }
});

test("a contract anchored at a later epoch verifies from there", async () => {
  const contract = await deployLightClient({
    ...lightClientVectors.initial_state,
    current: getSigner(1),
  });
  await assertRevert(
    contract,
    buildCheckpointCall(getSigner(0), getCheckpoint("epoch_0")),
    "RetiredKey",
  );
  await contract.sendCall(
    buildHandoffsCall(getSigner(0), ["epoch_1", "epoch_2"].map(getHandoff)),
    NOW_MS,
  );
  const { value } = await contract.sendCall(
    buildTransferCall(getSigner(2), getReceipt("transfer_epoch_2")),
    NOW_MS,
  );
  assert.equal((value as { amount: bigint }).amount, 1000n);
});

test("verifyTransfer refuses a rejected transfer and an unproven one", async () => {
  const contract = await deployLightClient();
  for (const [name, errorName] of Object.entries({
    rejected_transfer: "NotTransferred",
    other_outcome: "InvalidInclusionProof",
  })) {
    await assertRevert(contract, buildTransferCall(getSigner(0), getReceipt(name)), errorName);
  }
});

test("the relayer's calldata matches the compiled interface", () => {
  const [signer, receipt] = [getSigner(0), getReceipt("transfer_epoch_0")];
  const prefixReceipt = { leaf: receipt.leaf, prefix: { log_size: 9, proof: receipt.proof } };
  const calls = [
    buildAdvanceCall(signer, receipt.checkpoint, CONSISTENCY_PROOF),
    buildReceiptAtCall(prefixReceipt),
    buildTransferAtCall(prefixReceipt),
    buildHandoffsCall(signer, [getHandoff("epoch_1")]),
    buildCheckpointCall(signer, receipt.checkpoint),
    buildReceiptCall(signer, receipt),
    buildTransferCall(signer, receipt),
  ];
  for (const call of calls)
    assert.equal(encodeCall(call), encodeFunctionData({ abi: artifact.abi, ...call }));
});
