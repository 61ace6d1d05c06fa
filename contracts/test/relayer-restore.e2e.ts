/** The relayer with a chain that loses entries, but no handoff, in a restore from a backup. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { type SignedMessage, describeEpoch } from "@handoff/client";
import { type Address, getAbiItem, toFunctionSelector } from "viem";

import { RELAYER_ABI, buildCheckpointCall, encodeCall } from "../relayer/calldata.js";
import { type startEvm, startServer } from "./bridge.js";
import { waitUntil } from "./devnet.js";
import { artifact } from "./fixtures.js";
import { createAnchor, createFirstEpoch, signCheckpoint, signHandoff } from "./forks.js";
import { computeRoot } from "./merkle.js";
import {
  type RpcOverride,
  listEvents,
  startForkBridge,
  startForkNode,
  startProxy,
} from "./providers.js";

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
async function replaceLostCheckpoint(
  context: TestContext,
  isInLostEpoch: boolean,
  contractArtifact?: object,
) {
  const { evm, address, first, startRelayer, getLatestEpoch, isHalted } = await startForkBridge(
    context,
    contractArtifact,
  );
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

test("a lost log is reported after a claim in the same epoch", OPTIONS, async (context) => {
  const { relayer, isHalted } = await replaceLostCheckpoint(context, true);
  await waitUntil("the contract has halted", async () => (await isHalted()) === true);
  assert.equal(await relayer.exitCode, 7);
});

test("a lost log is logged after an older contract has replaced it", OPTIONS, async (context) => {
  const { relayer } = await replaceLostCheckpoint(context, true, ARTIFACT_WITHOUT_LOG_REPORTS);
  await waitUntil(
    "three steps log the conflict",
    () => listEvents(relayer, "conflict").length >= 3,
  );
});

for (const lostIndex of [0, 1]) {
  test(`a new relayer reports a lost log in claim ${lostIndex} of 20`, OPTIONS, async (context) => {
    const { evm, address, first, startRelayer, isHalted } = await startForkBridge(context);
    const signLog = (height: number, log: string) =>
      signCheckpoint(first, height, log.length, computeRoot(log));
    for (let index = 0; index < 20; index++) {
      const checkpoint = index === lostIndex ? signLog(1, "ab") : signLog(index + 2, "aXY");
      await storeCheckpoint(evm, address, first, checkpoint);
    }
    startRelayer([await startForkNode(context, [first], signLog(30, "aXY"), () => "aXY")]);
    await waitUntil("the contract has halted", async () => (await isHalted()) === true);
  });
}

async function checkRenewal(context: TestContext, rpcOverride?: RpcOverride) {
  const { evm, first, startRelayer } = await startForkBridge(context);
  const anchor = createFirstEpoch(Date.now() - 0.75 * createAnchor(first).trusting_period_ms);
  const statePath = evm.writeFile(JSON.stringify(createAnchor(anchor)));
  const address = await evm.deployContract(artifact, "--state", statePath);
  await storeCheckpoint(evm, address, anchor, signCheckpoint(anchor, 1, 2, computeRoot("ab")));
  const signLog = (log: string, timestampMs: number) =>
    signCheckpoint({ ...anchor, timestampMs }, log.length, log.length, computeRoot(log));
  const expectedMs = Date.now() - 1000;
  const urls = [
    await startForkNode(context, [anchor], signLog("aXYZ", expectedMs + 1)),
    await startForkNode(context, [anchor], signLog("abc", expectedMs), () => "abc"),
  ];
  const rpc = await startProxy(context, evm.url, rpcOverride);
  startRelayer(urls, "--contract", address, "--rpc", rpc.url);
  const readTrustedAtMs = async () => (await evm.readProgress(address)).trustedAtMs;
  await waitUntil("the trust is renewed", async () => (await readTrustedAtMs()) >= expectedMs);
  assert.equal(await readTrustedAtMs(), expectedMs);
}

test("a checkpoint without its consistency proof renews no trust", OPTIONS, (context) =>
  checkRenewal(context),
);

test("a provider that omits revert data renews the trust", OPTIONS, (context) => {
  const selector = toFunctionSelector(
    getAbiItem({ abi: RELAYER_ABI, name: "reportConflictingCheckpoints" }),
  );
  return checkRenewal(context, (method, [call]) =>
    method === "eth_call" && (call as { data: string }).data.startsWith(selector)
      ? { error: { code: -32000, message: "execution reverted" } }
      : undefined,
  );
});
