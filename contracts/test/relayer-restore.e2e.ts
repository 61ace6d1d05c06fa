/** The relayer with a chain that loses entries, but no handoff, in a restore from a backup. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { type SignedMessage, describeEpoch } from "@handoff/client";
import { type Address, getAbiItem, toFunctionSelector } from "viem";

import { RELAYER_ABI, buildCheckpointCall, encodeCall } from "../relayer/calldata.js";
import { type startEvm, startServer } from "./bridge.js";
import { waitUntil } from "./devnet.js";
import { artifact } from "./fixtures.js";
import { signCheckpoint, signHandoff } from "./forks.js";
import { computeRoot } from "./merkle.js";
import { listEvents, startForkBridge, startForkNode, startProxy } from "./providers.js";

const OPTIONS = { timeout: 120_000 };

async function storeCheckpoint(
  evm: Awaited<ReturnType<typeof startEvm>>,
  address: Address,
  signer: SignedMessage,
  checkpoint: SignedMessage,
) {
  const data = encodeCall(buildCheckpointCall(describeEpoch(signer.message), checkpoint));
  const [account = null] = await evm.rpc.getAddresses();
  const hash = await evm.rpc.sendTransaction({ account, chain: null, to: address, data });
  await evm.rpc.waitForTransactionReceipt({ hash, pollingInterval: 100 });
}

/** Starts a contract and a node in epoch 1 with the log `ab`. */
async function startLogBridge(context: TestContext, contractArtifact?: object) {
  const bridge = await startForkBridge(context, contractArtifact);
  const epochs = [bridge.first];
  let [signer, log, height, stepCount] = [bridge.first, "ab", 0, 0];
  const signLog = () => signCheckpoint(signer, ++height, log.length, computeRoot(log));
  const checkpoint = signLog();
  const nodeUrl = await startForkNode(context, epochs, checkpoint, () => log);
  const rpc = await startProxy(context, bridge.evm.url, (method) => {
    if (method === "eth_blockNumber") stepCount++;
    return undefined;
  });
  return {
    ...bridge,
    checkpoint,
    nodeUrl,
    startRelayer: (url = nodeUrl) => bridge.startRelayer([url], "--rpc", rpc.url),
    replaceLog: (newLog: string, handoffCount: number) => {
      for (let count = 0; count < handoffCount; count++)
        epochs.push((signer = signHandoff(signer)));
      log = newLog;
      Object.assign(checkpoint, signLog());
    },
    waitForStep: async () => {
      await waitUntil(
        "the contract has every handoff",
        async () => (await bridge.getLatestEpoch()) === signer.epoch,
      );
      const minStepCount = stepCount + 2;
      await waitUntil("the relayer has completed a step", () => stepCount >= minStepCount);
    },
  };
}

for (const [restoredLog, handoffCount] of [
  ["ab", 1],
  ["abXY", 0],
  ["abXY", 2],
] as const) {
  test(
    `a running relayer reports the log ${restoredLog} after abc and ${handoffCount} handoffs`,
    OPTIONS,
    async (context) => {
      const { startRelayer, replaceLog, waitForStep, isHalted } = await startLogBridge(context);
      const relayer = startRelayer();
      await waitForStep();
      replaceLog("abc", 1);
      await waitForStep();
      assert.deepEqual(listEvents(relayer, "conflict"), []);
      replaceLog(restoredLog, handoffCount);
      assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
    },
  );
}

test("a lost log is reported from a node that lacks an old entry", OPTIONS, async (context) => {
  const bridge = await startLogBridge(context);
  await storeCheckpoint(bridge.evm, bridge.address, bridge.first, bridge.checkpoint);
  const damagedUrl = await startServer(context, (request, response) => {
    if (request.url?.includes("old_size=2&")) {
      const error = { code: "history_unavailable", message: "no position 0", retryable: true };
      response.writeHead(503).end(JSON.stringify(error));
      return;
    }
    fetch(bridge.nodeUrl + String(request.url))
      .then(async (reply) => response.end(await reply.text()))
      .catch(() => response.destroy());
  });
  bridge.replaceLog("abc", 0);
  const relayer = bridge.startRelayer(damagedUrl);
  await bridge.waitForStep();
  bridge.replaceLog("abXY", 0);
  await waitUntil("the relayer logs a conflict", () => listEvents(relayer, "conflict").length > 0);
  assert.deepEqual([await relayer.exitCode, await bridge.isHalted()], [7, true]);
});

/** Another selector makes the contract equivalent to one without `reportConflictingLogs`. */
const ARTIFACT_WITHOUT_LOG_REPORTS = {
  ...artifact,
  bytecode: artifact.bytecode.replace(
    toFunctionSelector(getAbiItem({ abi: RELAYER_ABI, name: "reportConflictingLogs" })).slice(2),
    "ffffffff",
  ),
};

for (const [result, contractArtifact, expectedHalt] of [
  ["halts the contract", artifact, true],
  ["exits if the contract cannot halt", ARTIFACT_WITHOUT_LOG_REPORTS, false],
] as const) {
  test(
    `a new relayer ${result} after the loss of the stored checkpoint's log`,
    OPTIONS,
    async (context) => {
      const { evm, address, first, checkpoint, startRelayer, replaceLog, isHalted } =
        await startLogBridge(context, contractArtifact);
      await storeCheckpoint(evm, address, first, checkpoint);
      replaceLog("aXY", 1);
      const relayer = startRelayer();
      assert.deepEqual([await relayer.exitCode, await isHalted()], [7, expectedHalt]);
      assert.equal(listEvents(relayer, "conflict")[0]?.call, "reportConflictingLogs");
    },
  );
}

/** Relays a restored chain's handoff, and stores one of its checkpoints before the next step. */
async function replaceLostCheckpoint(context: TestContext, isInLostEpoch: boolean) {
  const { evm, address, first, startRelayer, getLatestEpoch, isHalted } =
    await startForkBridge(context);
  const second = signHandoff(first);
  const restored = signCheckpoint(isInLostEpoch ? first : second, 2, 3, computeRoot("aXY"));
  await storeCheckpoint(evm, address, first, signCheckpoint(first, 1, 2, computeRoot("ab")));
  let [hasRelayed, hasClaimed] = [false, false];
  const rpc = await startProxy(context, evm.url, (method) => {
    hasRelayed ||= method === "eth_sendRawTransaction";
    const isRefused = method === "eth_blockNumber" && hasRelayed && !hasClaimed;
    return isRefused ? { error: { code: -32000, message: "unavailable" } } : undefined;
  });
  const newest = signCheckpoint(second, 3, 3, computeRoot("aXY"));
  const nodeUrl = await startForkNode(context, [first, second], newest, () => "aXY");
  const relayer = startRelayer([nodeUrl], "--rpc", rpc.url);
  await waitUntil("the contract is at epoch 2", async () => (await getLatestEpoch()) === 2);
  await storeCheckpoint(evm, address, isInLostEpoch ? first : second, restored);
  hasClaimed = true;
  return { relayer, isHalted };
}

test("a lost log is reported after a claim in the next epoch", OPTIONS, async (context) => {
  const { relayer, isHalted } = await replaceLostCheckpoint(context, false);
  assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
});

test("a lost log is logged after a claim in the same epoch", OPTIONS, async (context) => {
  const { relayer, isHalted } = await replaceLostCheckpoint(context, true);
  await waitUntil(
    "three steps log the conflict",
    () => listEvents(relayer, "conflict").length >= 3,
  );
  await context.test("expected failure: the contract halts", () =>
    assert.rejects(async () => {
      assert.ok(await isHalted(), "the contract has not halted");
    }, /the contract has not halted/),
  );
});
