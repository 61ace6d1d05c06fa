/** Every entry that one contract verifies belongs to one log. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";

import { describeEpoch } from "@handoff/client";

import {
  type ContractCall,
  buildAdvanceCall,
  buildCheckpointCall,
  buildHandoffsCall,
  buildLogConflictCall,
  buildReceiptAtCall,
  buildReceiptCall,
  buildTransferAtCall,
} from "../relayer/calldata.js";
import { RevertError } from "../tools/evm.js";
import {
  NOW_MS,
  VECTOR_LOG,
  artifact,
  assertRevert,
  deployLightClient,
  getCheckpoint,
  getItem,
  getSigner,
  lightClientVectors,
  readReleasedArtifact,
  readValue,
} from "./fixtures.js";
import {
  type ForkEpoch,
  createAnchor,
  createFirstEpoch,
  signCheckpoint,
  signHandoff,
} from "./forks.js";
import { computeRoot, proveConsistency, proveInclusion } from "./merkle.js";

/** Each character of `log` becomes a leaf that begins with its position. */
function listLeaves(log: string): string[] {
  return Array.from(Buffer.from(log), (byte, position) =>
    Buffer.from([position, 0, 0, 0, 0, 0, 0, 0, byte]).toString("hex"),
  );
}

/** The height is the log's size, so the sizes and heights of two logs never conflict. */
function signLog(epoch: ForkEpoch, log: string) {
  const checkpoint = signCheckpoint(epoch, log.length, log.length, computeRoot(listLeaves(log)));
  return { signer: describeEpoch(epoch.message), checkpoint };
}

/** Returns the proof that the node of the longer log sends. */
function proveLogs(first: string, second: string): string[] {
  const [shorter, longer] = first.length < second.length ? [first, second] : [second, first];
  return shorter === "" ? [] : proveConsistency(shorter.length, listLeaves(longer));
}

function buildAdvance(epoch: ForkEpoch, log: string, storedLog = ""): ContractCall {
  const { signer, checkpoint } = signLog(epoch, log);
  return buildAdvanceCall(signer, checkpoint, proveLogs(storedLog, log));
}

function proveEntry(leaves: string[], position: number) {
  const prefix = { log_size: leaves.length, proof: proveInclusion(position, leaves) };
  return { leaf: getItem(leaves, position), prefix };
}

const buildClaim = (log: string, position = log.length - 1) =>
  buildReceiptAtCall(proveEntry(listLeaves(log), position));

function buildSignedClaim(epoch: ForkEpoch, log: string): ContractCall {
  const { signer, checkpoint } = signLog(epoch, log);
  const { leaf, prefix } = proveEntry(listLeaves(log), log.length - 1);
  return buildReceiptCall(signer, { leaf, proof: prefix.proof, checkpoint });
}

async function deployAtFirstEpoch(contractArtifact = artifact) {
  const first = createFirstEpoch(NOW_MS);
  const contract = await deployLightClient(createAnchor(first), contractArtifact);
  const sendCall = (call: ContractCall) => contract.sendCall(call, NOW_MS);
  const relayHandoff = (signer: ForkEpoch, handoff: ForkEpoch) =>
    sendCall(buildHandoffsCall(describeEpoch(signer.message), [handoff]));
  return { first, contract, sendCall, relayHandoff };
}

test("a restored log is refused before any report", async () => {
  const { first, contract, sendCall } = await deployAtFirstEpoch();
  await sendCall(buildAdvance(first, "a"));
  await sendCall(buildAdvance(first, "abc", "a"));
  for (const log of ["aX", "aXYZ", "abYZ"]) {
    await assertRevert(contract, buildAdvance(first, log, "abc"), "ConflictingLog");
    // The proof from the common prefix is valid for that prefix only.
    await assert.rejects(sendCall(buildAdvance(first, log, "a")), RevertError);
    await assertRevert(contract, buildSignedClaim(first, log), "InvalidConsistencyProof");
    await assertRevert(contract, buildClaim(log), "UnknownLogSize");
  }
  await assertRevert(contract, buildAdvance(first, "aXY", "abc"), "ConflictingCheckpoint");
  await assertRevert(contract, buildClaim("aXY"), "InvalidInclusionProof");
  await assertRevert(contract, buildAdvance(first, "X", "abc"), "ConflictingLog");
  assert.equal(await readValue(contract, "isHalted"), false);
});

test("a lost entry verifies only until a report", async () => {
  const { first, contract, sendCall } = await deployAtFirstEpoch();
  await sendCall(buildAdvance(first, "abc"));
  await sendCall(buildClaim("abc"));
  await sendCall(buildLogConflictCall(undefined, signLog(first, "aXYZ"), proveLogs("abc", "aXYZ")));
  await assertRevert(contract, buildClaim("abc"), "Halted");
});

test("a lost entry verifies only until the recovered chain's second handoff", async () => {
  const { first, contract, sendCall, relayHandoff } = await deployAtFirstEpoch();
  await sendCall(buildAdvance(first, "abc"));
  const fields = { logSize: 4, logRoot: computeRoot(listLeaves("aXYZ")) };
  const second = signHandoff(first, NOW_MS, fields);
  const third = signHandoff(second, NOW_MS, fields);
  await relayHandoff(first, second);
  await assertRevert(contract, buildClaim("aXYZ"), "UnknownLogSize");
  await assertRevert(contract, buildAdvance(second, "aXYZ", "abc"), "ConflictingLog");
  await sendCall(buildClaim("abc"));
  await relayHandoff(second, third);
  for (const call of [buildClaim("abc"), buildSignedClaim(first, "abc")])
    await assertRevert(contract, call, "RetiredKey");
  await assertRevert(contract, buildAdvance(third, "aXYZ", "abc"), "ConflictingLog");
});

test("a lost handoff makes no lost entry valid beside the recovered log", async () => {
  const { first, contract, sendCall, relayHandoff } = await deployAtFirstEpoch();
  const lost = signHandoff(first, NOW_MS, { logSize: 3, logRoot: computeRoot(listLeaves("abc")) });
  await relayHandoff(first, lost);
  await sendCall(buildAdvance(first, "aX"));
  await assertRevert(contract, buildClaim("abc"), "UnknownLogSize");
  await assertRevert(contract, buildAdvance(lost, "abc", "aX"), "ConflictingLog");
});

test("a claim verifies against every stored root, also one of a retired key", async () => {
  const { first, contract, sendCall, relayHandoff } = await deployAtFirstEpoch();
  await sendCall(buildAdvance(first, "ab"));
  await sendCall(buildAdvance(first, "abcde", "ab"));
  await sendCall(buildAdvance(first, "abc", "abcde"));
  // A second relayer's proof is outdated, but its root is stored.
  await sendCall(buildAdvance(first, "abc", "ab"));
  await sendCall(buildSignedClaim(first, "ab"));
  const second = signHandoff(first);
  await relayHandoff(first, second);
  await relayHandoff(second, signHandoff(second));
  await assertRevert(contract, buildClaim("ab"), "RetiredKey");
  await sendCall(buildAdvance(second, "abcdef", "abcde"));
  for (const log of ["ab", "abc", "abcde", "abcdef"]) await sendCall(buildClaim(log));
  await assertRevert(contract, buildClaim("abcd"), "UnknownLogSize");
  const expiryMs = NOW_MS + lightClientVectors.initial_state.trusting_period_ms + 1000;
  await assertRevert(contract, buildClaim("ab"), "TrustExpired", expiryMs);
});

test("a signed root of zero replaces no stored log", async () => {
  const { first, contract, sendCall } = await deployAtFirstEpoch();
  await sendCall(buildAdvance(first, "ab"));
  const call = buildCheckpointCall(describeEpoch(first.message), signCheckpoint(first, 3, 3));
  await assertRevert(contract, call, "InvalidConsistencyProof");
});

test("verifyTransferAt returns only a transfer that succeeded", async () => {
  const contract = await deployLightClient();
  await contract.sendCall(buildAdvanceCall(getSigner(0), getCheckpoint("earlier"), []), NOW_MS);
  const buildCall = (position: number) =>
    buildTransferAtCall(proveEntry(VECTOR_LOG.slice(0, 5), position));
  const { value } = await contract.sendCall(buildCall(0), NOW_MS);
  assert.equal((value as { amount: bigint }).amount, 1000n);
  await assertRevert(contract, buildCall(3), "NotTransferred");
});

for (const seed of [1, 2, 3, 4]) {
  test(`random checkpoints of three forks leave exactly one log, with seed ${seed}`, async () => {
    let drawCount = 0;
    const drawIndex = (count: number) =>
      createHash("sha256").update(`${seed}/${drawCount++}`).digest().readUInt32LE() % count;
    const forks = ["abcdefghi", "abcXYZUVW", "abcdefPQR"];
    const { first, sendCall } = await deployAtFirstEpoch();
    const isAccepted = (call: ContractCall) =>
      sendCall(call).then(
        () => true,
        (error: unknown) => {
          if (error instanceof RevertError) return false;
          throw error;
        },
      );
    const storedLogs = new Set<string>();
    let longest = "";
    for (let step = 0; step < 10; step++) {
      const log = getItem(forks, drawIndex(forks.length)).slice(0, 1 + drawIndex(9));
      const isConsistent = log.startsWith(longest) || longest.startsWith(log);
      assert.equal(await isAccepted(buildAdvance(first, log, longest)), isConsistent, log);
      if (isConsistent) storedLogs.add(log);
      if (log.startsWith(longest)) longest = log;
    }
    for (const fork of forks) {
      for (let size = 1; size <= fork.length; size++) {
        const log = fork.slice(0, size);
        assert.equal(await isAccepted(buildClaim(log)), storedLogs.has(log), log);
      }
    }
  });
}

test("the contract of 0.5.0 accepts a restored log only until a report", async () => {
  const { first, contract, sendCall } = await deployAtFirstEpoch(readReleasedArtifact("0.5.0"));
  for (const log of ["abc", "aXYZ"]) await sendCall(buildSignedClaim(first, log));
  // The lost checkpoint's signature is gone, so the report selects the first accepted checkpoint.
  const proof = proveLogs("abc", "aXYZ");
  await sendCall(buildLogConflictCall(undefined, signLog(first, "aXYZ"), proof, [], 1));
  for (const log of ["abc", "aXYZ"])
    await assertRevert(contract, buildSignedClaim(first, log), "Halted");
});
