/** The relayer with nodes of a recovered history and of the one that the recovery has discarded. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { describeEpoch, hashGenerationPreimage } from "@handoff/client";

import { buildCheckpointCall, buildHandoffsCall } from "../relayer/calldata.js";
import { startServer } from "./bridge.js";
import { waitUntil } from "./devnet.js";
import { type ForkEpoch, signCheckpoint, signHandoff } from "./forks.js";
import { computeRoot } from "./merkle.js";
import { listEvents, startForkBridge, startForkNode, startProxy } from "./providers.js";

const OPTIONS = { timeout: 120_000 };
const ZERO_HASH = "00".repeat(32);
const GENERATION = {
  number: 10,
  parent_id: ZERO_HASH,
  plan_hash: ZERO_HASH,
  branch_epoch: 1,
  branch_rounds: [0, 0] as [number, number],
  log_size: 1,
  first_trusted_epoch: 3,
};
const PREIMAGE = { transcript_hash: ZERO_HASH, generation: GENERATION };

/** `claim` selects where the node names `GENERATION`. A node of release 0.6.0 has only handoffs. */
async function startNode(context: TestContext, first: ForkEpoch, initialLog: string) {
  const checkpoint = { message: "", signature: "" };
  const node = {
    epochs: [first],
    log: initialLog,
    claim: "none" as "none" | "route" | "handoffs",
    shouldRefuse: undefined as ((path: string) => boolean) | undefined,
  };
  const target = await startForkNode(context, node.epochs, checkpoint, () => node.log);
  const url = await startServer(context, (request, response) => {
    if (node.shouldRefuse?.(String(request.url))) {
      response.statusCode = 429;
      response.end(JSON.stringify({ code: "overloaded", message: "refused", retryable: true }));
      return;
    }
    const forwardRequest = async () => {
      const body = (await (await fetch(target + String(request.url))).json()) as {
        handoffs?: object[];
      };
      if (node.claim === "route") Object.assign(body, { generations: [GENERATION] });
      if (node.claim === "handoffs")
        for (const handoff of body.handoffs ?? [])
          Object.assign(handoff, { generation_preimage: PREIMAGE });
      response.end(JSON.stringify(body));
    };
    forwardRequest().catch(() => response.destroy());
  });
  const getSigner = () => node.epochs.at(-1) ?? first;
  /** Appends `handoffCount` handoffs, and signs the log at `height`. */
  const advanceChain = (height: number, handoffCount = 0) => {
    const transcriptHash = node.claim === "none" ? ZERO_HASH : hashGenerationPreimage(PREIMAGE);
    for (let count = 0; count < handoffCount; count++)
      node.epochs.push(signHandoff(getSigner(), first.timestampMs, { transcriptHash }));
    Object.assign(
      checkpoint,
      signCheckpoint(getSigner(), height, node.log.length, computeRoot(node.log)),
    );
  };
  advanceChain(1);
  return Object.assign(node, { url, checkpoint, advanceChain });
}

async function startBridge(context: TestContext) {
  const bridge = await startForkBridge(context);
  const { evm, address, first } = bridge;
  let stepCount = 0;
  const rpc = await startProxy(context, evm.url, (method) => {
    if (method === "eth_blockNumber") stepCount++;
    return undefined;
  });
  const [discarded, recovered] = [
    await startNode(context, first, "ab"),
    await startNode(context, first, "aXY"),
  ];
  return {
    ...bridge,
    discarded,
    recovered,
    startRelayer: (urls = [discarded.url, recovered.url]) =>
      bridge.startRelayer(urls, "--rpc", rpc.url),
    storeCheckpoint: ({ checkpoint }: typeof discarded) =>
      evm.sendCall(address, buildCheckpointCall(describeEpoch(first.message), checkpoint)),
    waitForSteps: async () => {
      const minStepCount = stepCount + 4;
      await waitUntil(
        "the relayer has completed three steps",
        async () => stepCount >= minStepCount || Boolean(await bridge.isHalted()),
      );
    },
  };
}

for (const [claim, initialHandoffCount] of [
  ["route", 0],
  ["handoffs", 2],
] as const)
  test(
    `a node on a discarded history halts no contract, with the generation in the ${claim}`,
    OPTIONS,
    async (context) => {
      const bridge = await startBridge(context);
      const { discarded, recovered } = bridge;
      await bridge.storeCheckpoint(recovered);
      discarded.advanceChain(5, Math.min(initialHandoffCount, 1));
      recovered.claim = claim;
      recovered.advanceChain(2, initialHandoffCount);
      const relayer = bridge.startRelayer();
      await bridge.waitForSteps();
      recovered.log += "Z";
      recovered.advanceChain(9, 2);
      await bridge.waitForSteps();
      assert.deepEqual(listEvents(relayer, "conflict"), []);
      await waitUntil(
        "the contract has the recovered log",
        async () => (await bridge.evm.readLogSize(bridge.address)) === recovered.log.length,
      );
      assert.equal(await bridge.getLatestEpoch(), recovered.epochs.length);
    },
  );

for (const [name, refusedPath, isRefused] of [
  ["discarded", "/v1/checkpoint", (index: number) => index === 1],
  ["discarded", "/v1/checkpoint", (index: number) => index % 2 === 1],
  ["recovered", "/v1/checkpoint", (index: number) => index === 1],
  ["recovered", "/v1/generations", (index: number) => index === 0],
] as const)
  test(
    `no contract halts if the ${name} node refuses ${refusedPath} ${isRefused(3) ? "repeatedly" : "once"}`,
    OPTIONS,
    async (context) => {
      const bridge = await startBridge(context);
      await bridge.storeCheckpoint(bridge.recovered);
      bridge.discarded.advanceChain(5);
      bridge.recovered.claim = "route";
      let requestCount = 0;
      bridge[name].shouldRefuse = (path) => path === refusedPath && isRefused(requestCount++);
      const relayer = bridge.startRelayer();
      await bridge.waitForSteps();
      assert.deepEqual(listEvents(relayer, "conflict"), []);
      assert.equal(await bridge.isHalted(), false);
    },
  );

test("a node that withholds its generation only delays a report", OPTIONS, async (context) => {
  const bridge = await startBridge(context);
  await bridge.storeCheckpoint(bridge.discarded);
  bridge.recovered.shouldRefuse = (path) => path === "/v1/generations";
  assert.equal(await bridge.startRelayer().exitCode, 7);
});

test(
  "a lost checkpoint that only the relayer has seen halts no contract",
  OPTIONS,
  async (context) => {
    const bridge = await startBridge(context);
    const { discarded: node } = bridge;
    node.log = "a";
    node.advanceChain(1);
    await bridge.storeCheckpoint(node);
    node.log = "ab";
    node.advanceChain(5);
    const relayer = bridge.startRelayer([node.url]);
    await bridge.waitForSteps();
    [node.log, node.claim] = ["aXY", "route"];
    node.advanceChain(2);
    await bridge.waitForSteps();
    assert.deepEqual(listEvents(relayer, "conflict"), []);
  },
);

test("a contract with the discarded log halts", OPTIONS, async (context) => {
  const bridge = await startBridge(context);
  await bridge.storeCheckpoint(bridge.discarded);
  bridge.recovered.claim = "route";
  assert.equal(await bridge.startRelayer().exitCode, 7);
  assert.equal(await bridge.isHalted(), true);
});

test(
  "a forged generation does not suppress the report of a running chain",
  OPTIONS,
  async (context) => {
    const bridge = await startBridge(context);
    const { discarded: honest, recovered: forger, evm, address, first } = bridge;
    await bridge.storeCheckpoint(forger);
    forger.claim = "route";
    forger.advanceChain(2, 2);
    await evm.sendCall(
      address,
      buildHandoffsCall(describeEpoch(first.message), forger.epochs.slice(1)),
    );
    const relayer = bridge.startRelayer();
    await bridge.waitForSteps();
    honest.advanceChain(3);
    assert.equal(await relayer.exitCode, 7);
    assert.equal(await bridge.isHalted(), true);
  },
);
