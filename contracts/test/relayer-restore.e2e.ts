/** The relayer with a chain that loses entries, but no handoff, in a restore from a backup. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { type SignedMessage, describeEpoch } from "@handoff/client";
import { type Address, getAbiItem, toFunctionSelector } from "viem";

import { RELAYER_ABI, buildCheckpointCall } from "../relayer/calldata.js";
import { type startEvm, startServer } from "./bridge.js";
import { waitUntil } from "./devnet.js";
import { SUPPORTED_ARTIFACTS, readReleasedArtifact } from "./fixtures.js";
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
/** Only this contract can accept a restored log after a lost one. */
const ARTIFACT_0_5_0 = readReleasedArtifact("0.5.0");

async function storeCheckpoint(
  evm: Awaited<ReturnType<typeof startEvm>>,
  address: Address,
  signer: SignedMessage,
  checkpoint: SignedMessage,
) {
  await evm.sendCall(address, buildCheckpointCall(describeEpoch(signer.message), checkpoint));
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

for (const [name, contractArtifact] of Object.entries(SUPPORTED_ARTIFACTS))
  for (const [restoredLog, handoffCount] of [
    ["ab", 1],
    ["abXY", 0],
    ["abXY", 2],
  ] as const) {
    test(
      `a running relayer reports the log ${restoredLog} after abc and ${handoffCount} handoffs to the ${name} contract`,
      OPTIONS,
      async (context) => {
        const { startRelayer, replaceLog, waitForStep, isHalted } = await startLogBridge(
          context,
          contractArtifact,
        );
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

for (const [name, contractArtifact] of Object.entries(SUPPORTED_ARTIFACTS)) {
  test(
    `a new relayer halts the ${name} contract after the loss of the stored checkpoint's log`,
    OPTIONS,
    async (context) => {
      const { evm, address, first, checkpoint, startRelayer, replaceLog, isHalted } =
        await startLogBridge(context, contractArtifact);
      await storeCheckpoint(evm, address, first, checkpoint);
      replaceLog("aXY", 1);
      const relayer = startRelayer();
      assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
      assert.equal(listEvents(relayer, "conflict")[0]?.call, "reportConflictingLogs");
    },
  );
}

/** Relays a restored chain's handoff, and stores one of its checkpoints before the next step. */
async function replaceLostCheckpoint(context: TestContext, isInLostEpoch: boolean) {
  const { evm, address, first, startRelayer, getLatestEpoch, isHalted } = await startForkBridge(
    context,
    ARTIFACT_0_5_0,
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

for (const lostIndex of [0, 1]) {
  test(`a new relayer reports a lost log in claim ${lostIndex} of 20`, OPTIONS, async (context) => {
    const { evm, address, first, startRelayer, isHalted } = await startForkBridge(
      context,
      ARTIFACT_0_5_0,
    );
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

async function checkRenewal(
  context: TestContext,
  contractArtifact: object,
  rpcOverride?: RpcOverride,
) {
  const { evm, first, startRelayer } = await startForkBridge(context);
  const anchor = createFirstEpoch(Date.now() - 0.75 * createAnchor(first).trusting_period_ms);
  const statePath = evm.writeFile(JSON.stringify(createAnchor(anchor)));
  const address = await evm.deployContract(contractArtifact, "--state", statePath);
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

for (const [name, contractArtifact] of Object.entries(SUPPORTED_ARTIFACTS)) {
  test(
    `a checkpoint without its consistency proof renews no trust of the ${name} contract`,
    OPTIONS,
    (context) => checkRenewal(context, contractArtifact),
  );

  test(
    `a provider that omits revert data renews the trust of the ${name} contract`,
    OPTIONS,
    (context) => {
      const selector = toFunctionSelector(
        getAbiItem({ abi: RELAYER_ABI, name: "reportConflictingCheckpoints" }),
      );
      return checkRenewal(context, contractArtifact, (method, [call]) =>
        method === "eth_call" && (call as { data: string }).data.startsWith(selector)
          ? { error: { code: -32000, message: "execution reverted" } }
          : undefined,
      );
    },
  );
}

test(
  "the relayer stores one checkpoint in each epoch whose log has grown",
  OPTIONS,
  async (context) => {
    const { evm, address, startRelayer, replaceLog, waitForStep } = await startLogBridge(context);
    const relayer = startRelayer();
    for (const [log, handoffCount, expectedSize] of [
      ["ab", 0, 2],
      ["abc", 0, 2],
      ["abcd", 1, 4],
      ["abcd", 1, 4],
      ["abcde", 0, 5],
    ] as const) {
      replaceLog(log, handoffCount);
      await waitUntil(
        `the contract's log has ${expectedSize} entries`,
        async () => (await evm.readLogSize(address)) === expectedSize,
      );
      await waitForStep();
    }
    const advances = listEvents(relayer, "sent").filter(({ call }) => call === "advanceCheckpoint");
    assert.equal(advances.length, 3);
  },
);
