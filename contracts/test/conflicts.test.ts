import assert from "node:assert/strict";
import { test } from "node:test";

import { type SignedMessage, describeEpoch } from "@handoff/client";

import {
  type ContractCall,
  buildAdvanceCall,
  buildCheckpointCall,
  buildCheckpointConflictCall,
  buildHandoffConflictCall,
  buildHandoffsCall,
  buildLogConflictCall,
  buildReceiptCall,
  buildSignedMessage,
  buildTransferAtCall,
  buildTransferCall,
} from "../relayer/calldata.js";
import {
  NOW_MS,
  assertRevert,
  deployAtEpoch1,
  deployLightClient,
  getCheckpoint,
  getHandoff,
  getReceipt,
  getSigner,
  lightClientVectors,
  readValue,
} from "./fixtures.js";
import {
  type ForkEpoch,
  createAnchor,
  createFirstEpoch,
  signCheckpoint,
  signHandoff,
} from "./forks.js";
import { computeRoot, proveConsistency } from "./merkle.js";

const TRUSTING_PERIOD_MS = lightClientVectors.initial_state.trusting_period_ms;

function buildVectorReport(first: string, second: string): ContractCall {
  const load = (name: string) => ({
    signer: getSigner(getCheckpoint(name).epoch),
    checkpoint: getCheckpoint(name),
  });
  return buildCheckpointConflictCall(load(first), load(second));
}

function buildForkReport(
  signer: ForkEpoch,
  statements: SignedMessage[] = [],
  [first, second]: [SignedMessage, SignedMessage] = [signHandoff(signer), signHandoff(signer)],
): ContractCall {
  const { group_key } = describeEpoch(signer.message);
  return buildHandoffConflictCall(
    buildSignedMessage(group_key, first),
    buildSignedMessage(group_key, second),
    statements.map(({ message }) => message),
  );
}

/** Deploys at epoch 1 and relays up to epoch 5, so that the keys of epochs 1 to 3 are retired. */
async function deployAtEpoch5() {
  const first = createFirstEpoch(NOW_MS);
  const second = signHandoff(first);
  const third = signHandoff(second);
  const fourth = signHandoff(third, NOW_MS + 60_000);
  const fifth = signHandoff(fourth);
  const contract = await deployLightClient(createAnchor(first));
  await contract.sendCall(
    buildHandoffsCall(describeEpoch(first.message), [second, third, fourth, fifth]),
    NOW_MS,
  );
  return { contract, first, second, third, fourth, fifth };
}

test("a halted contract refuses every proof, even under its stored checkpoint", async () => {
  const contract = await deployLightClient();
  const [signer, receipt] = [getSigner(0), getReceipt("transfer_epoch_0")];
  await contract.sendCall(buildTransferCall(signer, receipt), NOW_MS);
  const encode = (name: string) => buildSignedMessage(signer.group_key, getHandoff(name));
  await contract.sendCall(buildHandoffConflictCall(encode("epoch_1"), encode("other_key")), NOW_MS);
  assert.equal(await readValue(contract, "isHalted"), true);
  assert.ok(
    ((await readValue(contract, "checkpoint")) as (bigint | string)[]).every(
      (field) => BigInt(field) === 0n,
    ),
  );
  for (const call of [
    buildTransferCall(signer, receipt),
    buildTransferAtCall({ leaf: receipt.leaf, prefix: { log_size: 9, proof: receipt.proof } }),
    buildReceiptCall(signer, receipt),
    buildAdvanceCall(signer, receipt.checkpoint, []),
    buildCheckpointCall(signer, receipt.checkpoint),
    buildHandoffsCall(signer, [getHandoff("epoch_1")]),
  ]) {
    await assertRevert(contract, call, "Halted");
  }
});

for (const name of ["other_state", "other_log", "shorter_log", "epoch_1_below_epoch_0"]) {
  test(`the conflicting checkpoint ${name} halts the contract`, async () => {
    const contract = await deployAtEpoch1();
    await contract.sendCall(buildVectorReport("epoch_0", name), NOW_MS);
    assert.equal(await readValue(contract, "isHalted"), true);
  });
}

test("checkpoints of one chain, and invalid ones, halt nothing", async () => {
  const contract = await deployAtEpoch1();
  const errorNames = {
    epoch_0: "NoConflict",
    earlier: "NoConflict",
    epoch_1: "NoConflict",
    epoch_1_by_key_0: "InvalidSignature",
    epoch_2: "UnknownKey",
    other_chain: "WrongChain",
    truncated: "Malformed",
  };
  for (const [name, errorName] of Object.entries(errorNames)) {
    await assertRevert(contract, buildVectorReport("epoch_0", name), errorName);
    await assertRevert(contract, buildVectorReport(name, "epoch_0"), errorName);
  }
});

test("handoffs of one chain, and those of a foreign key, halt nothing", async () => {
  const { contract, third, fourth, fifth } = await deployAtEpoch5();
  const unsigned = { ...signHandoff(fourth), signature: fifth.signature };
  await assertRevert(contract, buildForkReport(fourth, [], [fifth, fifth]), "NoConflict");
  await assertRevert(contract, buildForkReport(fourth, [], [fifth, unsigned]), "InvalidSignature");
  await assertRevert(contract, buildForkReport(fourth, [], [unsigned, fifth]), "InvalidSignature");
  await assertRevert(contract, buildForkReport(signHandoff(third)), "WrongSigner");
  const encode = (signer: ForkEpoch) =>
    buildSignedMessage(describeEpoch(signer.message).group_key, signHandoff(signer));
  await assertRevert(
    contract,
    buildHandoffConflictCall(encode(fourth), encode(fifth)),
    "NoConflict",
  );
});

test("a retired key halts the contract only with the accepted statements", async () => {
  const { contract, first, second, third, fourth, fifth } = await deployAtEpoch5();
  const foreign = signHandoff(first);
  await assertRevert(contract, buildForkReport(second), "RetiredKey");
  await assertRevert(contract, buildForkReport(second, [third, fourth, fifth]), "RetiredKey");
  await assertRevert(contract, buildForkReport(foreign, [foreign]), "WrongPredecessor");
  await assertRevert(
    contract,
    buildForkReport(foreign, [foreign, third, fourth]),
    "WrongPredecessor",
  );
  await assertRevert(contract, buildForkReport(foreign, [second, third, fourth]), "WrongSigner");
  const signer = describeEpoch(second.message);
  const report = buildCheckpointConflictCall(
    { signer, checkpoint: signCheckpoint(second, 1, 1) },
    { signer, checkpoint: signCheckpoint(second, 1, 2) },
    [second, third, fourth, fifth].map(({ message }) => message),
  );
  await contract.sendCall(report, NOW_MS);
  assert.equal(await readValue(contract, "isHalted"), true);
});

test("a report by a retired key needs no later statement", async () => {
  const { contract, second } = await deployAtEpoch5();
  await contract.sendCall(buildForkReport(second, [second]), NOW_MS);
  assert.equal(await readValue(contract, "isHalted"), true);
});

test("a retired key cannot halt the contract after its trusting period", async () => {
  const { contract, first, second, third, fourth } = await deployAtEpoch5();
  const laterMs = NOW_MS + TRUSTING_PERIOD_MS + 1000;
  await assertRevert(contract, buildForkReport(first), "RetiredKey", laterMs);
  await assertRevert(
    contract,
    buildForkReport(second, [second, third, fourth]),
    "RetiredKey",
    laterMs,
  );
  await contract.sendCall(buildForkReport(first), laterMs - 2000);
  assert.equal(await readValue(contract, "isHalted"), true);
});

test("a conflict before the anchor does not halt a replacement contract", async () => {
  const first = createFirstEpoch(NOW_MS);
  const second = signHandoff(first);
  const contract = await deployLightClient(createAnchor(second));
  await assertRevert(contract, buildForkReport(first, [first, second]), "RetiredKey");
});

for (const isStored of [false, true]) {
  test(`a log halts the contract only if it does not extend the ${isStored ? "stored" : "reported"} log`, async () => {
    const first = createFirstEpoch(NOW_MS);
    const contract = await deployLightClient(createAnchor(first));
    const signer = describeEpoch(first.message);
    const signLog = (log: string) => ({
      signer,
      checkpoint: signCheckpoint(first, log.length, log.length, computeRoot(log)),
    });
    const [log, fork] = ["abcdefg", "abcXefg"];
    await assertRevert(contract, buildLogConflictCall(undefined, signLog(log), []), "NoConflict");
    const buildReport = (
      oldSize: number,
      longer: string,
      proof = proveConsistency(oldSize, longer),
    ) =>
      buildLogConflictCall(
        isStored ? undefined : signLog(log.slice(0, oldSize)),
        signLog(longer),
        proof,
      );
    for (let oldSize = 1; oldSize < log.length; oldSize++) {
      const { checkpoint } = signLog(log.slice(0, oldSize));
      const proof = oldSize > 1 ? proveConsistency(oldSize - 1, log.slice(0, oldSize)) : [];
      if (isStored) await contract.sendCall(buildAdvanceCall(signer, checkpoint, proof), NOW_MS);
      await assertRevert(contract, buildReport(oldSize, log), "NoConflict");
    }
    const proof = proveConsistency(6, fork);
    await assertRevert(contract, buildReport(6, log, proof), "InvalidConsistencyProof");
    for (const invalid of [[], proof.slice(0, -1), [...proof, ...proof], [computeRoot(fork)]]) {
      await assertRevert(contract, buildReport(6, fork, invalid), "InvalidConsistencyProof");
    }
    const unsigned = signLog(fork);
    unsigned.checkpoint.signature = first.signature;
    const unsignedReport = isStored
      ? buildLogConflictCall(undefined, unsigned, proof)
      : buildLogConflictCall(unsigned, signLog(log), []);
    await assertRevert(contract, unsignedReport, "InvalidSignature");
    await contract.sendCall(buildReport(6, fork), NOW_MS);
    assert.equal(await readValue(contract, "isHalted"), true);
  });
}
