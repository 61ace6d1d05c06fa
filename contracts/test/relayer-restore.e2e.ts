/** The relayer with a chain that loses entries, but no handoff, in a restore from a backup. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { describeEpoch } from "@handoff/client";
import { getAbiItem, toFunctionSelector } from "viem";

import { RELAYER_ABI, buildCheckpointCall, encodeCall } from "../relayer/calldata.js";
import { waitUntil } from "./devnet.js";
import { artifact } from "./fixtures.js";
import { signCheckpoint, signHandoff } from "./forks.js";
import { computeRoot } from "./merkle.js";
import { listEvents, startForkBridge, startForkNode, startProxy } from "./providers.js";

const OPTIONS = { timeout: 120_000 };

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
    startRelayer: () => bridge.startRelayer([nodeUrl], "--rpc", rpc.url),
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
      const data = encodeCall(buildCheckpointCall(describeEpoch(first.message), checkpoint));
      const [account = null] = await evm.rpc.getAddresses();
      const hash = await evm.rpc.sendTransaction({ account, chain: null, to: address, data });
      await evm.rpc.waitForTransactionReceipt({ hash, pollingInterval: 100 });
      replaceLog("aXY", 1);
      const relayer = startRelayer();
      assert.deepEqual([await relayer.exitCode, await isHalted()], [7, expectedHalt]);
      assert.equal(listEvents(relayer, "conflict")[0]?.call, "reportConflictingLogs");
    },
  );
}
