/** The relayer with a restored chain, faulty RPC providers and pending transactions. */

import assert from "node:assert/strict";
import { readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { describeEpoch } from "@handoff/client";
import {
  type Hex,
  decodeFunctionData,
  getAbiItem,
  parseGwei,
  parseTransaction,
  toFunctionSelector,
  toHex,
  zeroHash,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";

import { RELAYER_ABI, buildHandoffsCall } from "../relayer/calldata.js";
import { type RelayerProcess, runRelayerCommand, startEvm, startServer } from "./bridge.js";
import { waitUntil } from "./devnet.js";
import { SUPPORTED_ARTIFACTS, artifact } from "./fixtures.js";
import {
  type ForkEpoch,
  createAnchor,
  createFirstEpoch,
  signCheckpoint,
  signHandoff,
  signHandoffs,
} from "./forks.js";
import {
  type RpcOverride,
  listEvents,
  repeatOption,
  startForkBridge,
  startForkNode,
  startProxy,
} from "./providers.js";

const OPTIONS = { timeout: 60_000 };
const INTERNAL_ERROR = { error: { code: -32603, message: "internal error" } };
const REPORT_SELECTOR = toFunctionSelector(
  "reportConflictingHandoffs((bytes,bytes),(bytes,bytes),bytes[])",
);

type Bridge = Awaited<ReturnType<typeof startForkBridge>>;

async function relayHandoffs({ evm, address }: Bridge, signer: ForkEpoch, handoffs: ForkEpoch[]) {
  await evm.sendCall(address, buildHandoffsCall(describeEpoch(signer.message), handoffs));
}

/** Starts a contract that has accepted epochs 2 to 4, and a node with other handoffs after epoch 1. */
async function startForkedBridge(context: TestContext, nodeHandoffCount = 3) {
  const bridge = await startForkBridge(context);
  const { first } = bridge;
  await relayHandoffs(bridge, first, signHandoffs(first, 3));
  const nodeUrl = await startForkNode(context, [first, ...signHandoffs(first, nodeHandoffCount)]);
  return { ...bridge, nodeUrl };
}

const hasSentReport = ({ events }: RelayerProcess) =>
  events.some(
    ({ event, call }) =>
      ["sent", "replaced"].includes(event) && call === "reportConflictingHandoffs",
  );

const overrideMethod =
  (name: string, fields: object): RpcOverride =>
  (method) =>
    method === name ? fields : undefined;

const limitLogRange =
  (maxBlockCount: number): RpcOverride =>
  (method, [filter]) => {
    if (method !== "eth_getLogs") return undefined;
    const { fromBlock, toBlock } = filter as { fromBlock: Hex; toBlock: Hex };
    if (Number(toBlock) - Number(fromBlock) < maxBlockCount) return undefined;
    return { error: { code: -32602, message: `the range exceeds ${maxBlockCount} blocks` } };
  };

test(
  "a running relayer reports a chain that was restored to an earlier epoch",
  OPTIONS,
  async (context) => {
    const { first, startRelayer, getLatestEpoch, isHalted } = await startForkBridge(context);
    const epochs = [first, ...signHandoffs(first, 3)];
    const relayer = startRelayer([await startForkNode(context, epochs)]);
    await waitUntil("the contract is at epoch 4", async () => (await getLatestEpoch()) === 4);
    // The node serves no checkpoint, so each step logs one failure.
    const countSteps = () => listEvents(relayer, "provider_failed").length;
    const stepCount = countSteps();
    await waitUntil("the relayer has compared the histories", () => countSteps() > stepCount + 2);
    epochs.splice(1, 3, ...signHandoffs(first, 8));
    assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
  },
);

for (const [name, nodeHandoffCount] of Object.entries({ behind: 1, "ahead of": 5 })) {
  test(
    `a fork before the monitored blocks is reported with a node ${name} the contract`,
    OPTIONS,
    async (context) => {
      const { evm, nodeUrl, startRelayer, isHalted } = await startForkedBridge(
        context,
        nodeHandoffCount,
      );
      await evm.rpc.mine({ blocks: 35 });
      const relayer = startRelayer([nodeUrl], "--monitored-blocks", "10");
      assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
    },
  );
}

test(
  "a fork is reported through a provider that lists events of 500 blocks",
  OPTIONS,
  async (context) => {
    const { evm, nodeUrl, startRelayer, isHalted } = await startForkedBridge(context);
    await evm.rpc.mine({ blocks: 510 });
    const { url } = await startProxy(context, evm.url, limitLogRange(500));
    assert.deepEqual(
      [await startRelayer([nodeUrl], "--rpc", url).exitCode, await isHalted()],
      [7, true],
    );
  },
);

for (const [name, override] of Object.entries({
  "refuses to list events": overrideMethod("eth_getLogs", INTERNAL_ERROR),
  "omits all events": overrideMethod("eth_getLogs", { result: [] }),
  "has no transaction index": overrideMethod("eth_getTransactionByHash", { result: null }),
  "discards transactions": overrideMethod("eth_sendRawTransaction", { result: zeroHash }),
  "reports a wrong nonce": overrideMethod("eth_getTransactionCount", { result: "0x40" }),
  "claims that the contract has halted": ((method, [call]) => {
    const selector = toFunctionSelector("verifyHandoffs((bytes,bytes)[])");
    if (method !== "eth_call" || !JSON.stringify(call).includes(selector)) return undefined;
    return {
      error: { code: 3, message: "execution reverted", data: toFunctionSelector("Halted()") },
    };
  }) satisfies RpcOverride,
})) {
  test(`updates and reports pass a first provider that ${name}`, OPTIONS, async (context) => {
    const { evm, first, startRelayer, getLatestEpoch, isHalted } = await startForkBridge(context);
    const rpcOptions = repeatOption("--rpc", [
      (await startProxy(context, evm.url, override)).url,
      evm.url,
    ]);
    const startNode = () => startForkNode(context, [first, ...signHandoffs(first, 3)]);
    const relayer = startRelayer([await startNode()], ...rpcOptions);
    await waitUntil("the contract is at epoch 4", async () => (await getLatestEpoch()) === 4);
    await relayer.kill();
    startRelayer([await startNode()], ...rpcOptions);
    await waitUntil("the contract has halted", async () => (await isHalted()) === true);
  });
}

test("a conflict that one provider invents is logged as disputed", OPTIONS, async (context) => {
  const { evm, first, startRelayer, isHalted } = await startForkBridge(context);
  const storedCheckpoint = `0x${[1, 1, 1, 1, 1].map((word) => String(word).padStart(64, "0")).join("")}`;
  const reportSelector = toFunctionSelector(
    getAbiItem({ abi: RELAYER_ABI, name: "reportConflictingLogs" }),
  );
  const lying = await startProxy(context, evm.url, (method, [call]) => {
    const data = method === "eth_call" ? (call as { data: string }).data : "";
    if (data.startsWith(toFunctionSelector("checkpoint()"))) return { result: storedCheckpoint };
    return data.startsWith(reportSelector) ? { result: "0x" } : undefined;
  });
  const nodeUrl = await startForkNode(context, [first], signCheckpoint(first, 1, 1));
  const relayer = startRelayer([nodeUrl], "--rpc", evm.url, "--rpc", lying.url);
  const countEvents = (name: string) => listEvents(relayer, name).length;
  await waitUntil(
    "the relayer logs a report",
    () => countEvents("disputed_conflict") + countEvents("conflict") > 0,
  );
  assert.deepEqual([countEvents("conflict"), await isHalted()], [0, false]);
});

test(
  "one provider's false halt does not end the relayer on an idle network",
  { timeout: 120_000 },
  async (context) => {
    const { evm, first, startRelayer, getLatestEpoch } = await startForkBridge(context);
    const error = { code: 3, message: "execution reverted", data: toFunctionSelector("Halted()") };
    const handoffsSelector = toFunctionSelector(
      getAbiItem({ abi: RELAYER_ABI, name: "verifyHandoffs" }),
    );
    const lying = await startProxy(context, evm.url, (method, [call]) =>
      method === "eth_call" && (call as { data: string }).data.startsWith(handoffsSelector)
        ? { error }
        : undefined,
    );
    const epochs = [first];
    const relayer = startRelayer(
      [await startForkNode(context, epochs)],
      "--rpc",
      evm.url,
      "--rpc",
      lying.url,
    );
    // The delay exceeds the relayer's stall timeout of 30 s.
    assert.equal(await Promise.race([relayer.exitCode, setTimeout(40_000, "running")]), "running");
    epochs.push(signHandoff(first));
    await waitUntil("the contract is at epoch 2", async () => (await getLatestEpoch()) === 2);
  },
);

test("an internal error of the provider is not taken for a revert", OPTIONS, async (context) => {
  const { evm, first, startRelayer, isHalted } = await startForkBridge(context);
  let reportCallCount = 0;
  const { url } = await startProxy(context, evm.url, (_, params) =>
    JSON.stringify(params).includes(REPORT_SELECTOR) && ++reportCallCount === 1
      ? INTERNAL_ERROR
      : undefined,
  );
  const startNode = () => startForkNode(context, [first, signHandoff(first)]);
  const relayer = startRelayer([await startNode(), await startNode()], "--rpc", url);
  assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
});

test("providers of two EVM networks are both served, with a warning", OPTIONS, async (context) => {
  const { evm, first, address, startRelayer } = await startForkBridge(context);
  const otherEvm = await startEvm(context, "--chain-id", "5");
  await otherEvm.rpc.loadState({ state: await evm.rpc.dumpState() });
  const nodeUrl = await startForkNode(context, [first, signHandoff(first)]);
  const relayer = startRelayer([nodeUrl], ...repeatOption("--rpc", [evm.url, otherEvm.url]));
  for (const { url, readProgress } of [evm, otherEvm]) {
    await waitUntil(
      `the contract at ${url} is at epoch 2`,
      async () => (await readProgress(address)).latestEpoch === 2,
    );
  }
  await waitUntil("the mismatch is logged", () =>
    relayer.events.some(({ error }) => error?.includes("EVM chain id")),
  );
});

for (const isOwnTransaction of [true, false]) {
  const origin = isOwnTransaction ? "this process" : "an earlier process";
  test(
    `a report has a normal tip after a transaction of ${origin} at the fee limit`,
    OPTIONS,
    async (context) => {
      const { evm, first, address, keyPath, startRelayer, isHalted } =
        await startForkBridge(context);
      const maxFeePerGas = parseGwei("200");
      await evm.rpc.setAutomine(false);
      await evm.rpc.setNextBlockBaseFeePerGas({ baseFeePerGas: parseGwei("170") });
      await evm.rpc.mine({ blocks: 1 });
      if (!isOwnTransaction) {
        const account = privateKeyToAccount(readFileSync(keyPath, "utf8") as Hex);
        await evm.rpc.sendTransaction({ account, chain: null, to: account.address, maxFeePerGas });
      }
      const epochs = [first];
      const urls = [
        await startForkNode(context, [first, signHandoff(first)]),
        await startForkNode(context, epochs),
      ];
      const relayer = startRelayer(urls);
      if (isOwnTransaction)
        await waitUntil("an update is pending", () => listEvents(relayer, "sent").length > 0);
      epochs.push(signHandoff(first));
      await waitUntil("the report is pending", () => hasSentReport(relayer), OPTIONS.timeout);
      await evm.rpc.mine({ blocks: 1 });
      assert.equal(await isHalted(), true);
      const { transactions } = await evm.rpc.getBlock({ includeTransactions: true });
      const report = transactions.find(
        ({ to, input }) => to === address && input.startsWith(REPORT_SELECTOR),
      );
      assert.ok(report?.type === "eip1559");
      assert.ok(
        report.maxFeePerGas <= maxFeePerGas && report.maxPriorityFeePerGas <= parseGwei("3"),
      );
    },
  );
}

test(
  "a handoff is relayed although the newest EVM block is an hour old",
  OPTIONS,
  async (context) => {
    const { evm, first, startRelayer, getLatestEpoch } = await startForkBridge(context);
    await evm.rpc.increaseTime({ seconds: 3600 });
    const second = signHandoff(first, first.timestampMs + 3_600_000);
    startRelayer([await startForkNode(context, [first, second])]);
    await waitUntil("the contract is at epoch 2", async () => (await getLatestEpoch()) === 2);
  },
);

for (const [name, contractArtifact] of Object.entries(SUPPORTED_ARTIFACTS)) {
  test(
    `a report to the ${name} contract lists only the statement of its retired key`,
    OPTIONS,
    async (context) => {
      const bridge = await startForkBridge(context, contractArtifact);
      const { evm, first, startRelayer } = bridge;
      const second = signHandoff(first);
      await relayHandoffs(bridge, first, [second, ...signHandoffs(second, 5)]);
      const nodeUrl = await startForkNode(context, [first, second, signHandoff(second)]);
      assert.equal(await startRelayer([nodeUrl]).exitCode, 7);
      const [report] = (await evm.rpc.getBlock({ includeTransactions: true })).transactions;
      const { args } = decodeFunctionData({ abi: RELAYER_ABI, data: report?.input ?? "0x" });
      assert.equal((args[2] as readonly Hex[]).length, 1);
    },
  );
}

test("conflicting checkpoints are reported after one key has retired", OPTIONS, async (context) => {
  const bridge = await startForkBridge(context);
  const { first, startRelayer, isHalted } = bridge;
  const second = signHandoff(first);
  const third = signHandoff(second);
  const fourth = signHandoff(third);
  await relayHandoffs(bridge, first, [second, third, fourth]);
  const relayer = startRelayer([
    await startForkNode(context, [first, second], signCheckpoint(second, 9, 9)),
    await startForkNode(context, [first, second, third, fourth], signCheckpoint(fourth, 10, 1)),
  ]);
  assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
});

test(
  "a fork is reported after a reorganization has removed a later handoff",
  OPTIONS,
  async (context) => {
    const bridge = await startForkBridge(context);
    const { evm, first, startRelayer, isHalted } = bridge;
    const second = signHandoff(first);
    await relayHandoffs(bridge, first, [second]);
    const id = await evm.rpc.snapshot();
    await relayHandoffs(bridge, second, [signHandoff(second)]);
    let isDiscarding = true;
    const { url } = await startProxy(context, evm.url, (method) =>
      isDiscarding && method === "eth_sendRawTransaction" ? { result: zeroHash } : undefined,
    );
    const nodeUrl = await startForkNode(context, [first, signHandoff(first)]);
    const relayer = startRelayer([nodeUrl], "--rpc", url, "--replacement-timeout-ms", "500");
    await waitUntil("the relayer has sent a report", () => hasSentReport(relayer));
    await evm.rpc.revert({ id });
    const failureCount = listEvents(relayer, "provider_failed").length;
    await waitUntil(
      "a new step has started",
      () => listEvents(relayer, "provider_failed").length > failureCount + 4,
    );
    isDiscarding = false;
    assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
  },
);

test("a backlog above the block gas limit is relayed in parts", OPTIONS, async (context) => {
  const { evm, first, startRelayer, getLatestEpoch } = await startForkBridge(context);
  await evm.rpc.setBlockGasLimit({ gasLimit: 1_000_000n });
  await evm.rpc.mine({ blocks: 1 });
  startRelayer([await startForkNode(context, [first, ...signHandoffs(first, 10)])]);
  await waitUntil("the contract is at epoch 11", async () => (await getLatestEpoch()) === 11);
});

for (const [baseFeeGwei, isCounted, message] of [
  ["140", true, "replacement transaction underpriced"],
  ["20", false, "INTERNAL_ERROR: could not replace existing tx"],
] as const) {
  test(
    `the tip rises at a base fee of ${baseFeeGwei} gwei after "${message}"`,
    OPTIONS,
    async (context) => {
      const { evm, first, keyPath, startRelayer, getLatestEpoch } = await startForkBridge(context);
      const account = privateKeyToAccount(readFileSync(keyPath, "utf8") as Hex);
      const fees = { maxFeePerGas: parseGwei("4"), maxPriorityFeePerGas: parseGwei("2") };
      await evm.rpc.setAutomine(false);
      await evm.rpc.sendTransaction({ account, chain: null, to: account.address, ...fees });
      await evm.rpc.setNextBlockBaseFeePerGas({ baseFeePerGas: parseGwei(baseFeeGwei) });
      await evm.rpc.mine({ blocks: 1 });
      const { url } = await startProxy(context, evm.url, (method, [data, blockTag]) => {
        // Only some providers count a transaction below the base fee as pending.
        if (isCounted && method === "eth_getTransactionCount" && blockTag === "pending")
          return { result: "0x1" };
        if (method !== "eth_sendRawTransaction") return undefined;
        const { maxPriorityFeePerGas: tip = 0n } = parseTransaction(data as Hex);
        return tip < parseGwei("2.2") ? { error: { code: -32000, message } } : undefined;
      });
      const nodeUrl = await startForkNode(context, [first, signHandoff(first)]);
      const relayer = startRelayer([nodeUrl], "--rpc", url, "--replacement-timeout-ms", "200");
      await waitUntil(
        "the relayer replaces the transaction",
        () => listEvents(relayer, "replaced").length > 0,
      );
      await relayer.kill();
      await evm.rpc.mine({ blocks: 1 });
      assert.equal(await getLatestEpoch(), 2);
    },
  );
}

test("the last checkpoint of a stopped chain renews the trust", OPTIONS, async (context) => {
  const { evm, first, startRelayer } = await startForkBridge(context);
  const periodMs = createAnchor(first).trusting_period_ms;
  const anchor = createFirstEpoch(Date.now() - 0.75 * periodMs);
  const address = await evm.deployContract(
    artifact,
    "--state",
    evm.writeFile(JSON.stringify(createAnchor(anchor))),
  );
  const timestampMs = anchor.timestampMs + 0.25 * periodMs;
  const checkpoint = signCheckpoint({ ...anchor, timestampMs }, 1, 1);
  startRelayer([await startForkNode(context, [anchor], checkpoint)], "--contract", address);
  await waitUntil(
    "the trust is renewed",
    async () => (await evm.readProgress(address)).trustedAtMs === timestampMs,
  );
});

test("a step stops asking a slow node, and relays from another", OPTIONS, async (context) => {
  const bridge = await startForkBridge(context);
  const { first, startRelayer, getLatestEpoch } = bridge;
  const second = signHandoff(first);
  await relayHandoffs(bridge, first, [second]);
  const body = JSON.stringify({
    handoffs: [{ message: signHandoff(first).message, signature: second.signature }],
  });
  let requestCount = 0;
  const slowUrl = await startServer(context, (_, response) => {
    requestCount++;
    void setTimeout(6000).then(() => response.end(body));
  });
  const nodeUrl = await startForkNode(context, [first, second, signHandoff(second)]);
  startRelayer([slowUrl, nodeUrl], "--poll-interval-ms", "60000");
  await waitUntil("the contract is at epoch 3", async () => (await getLatestEpoch()) === 3);
  // Three concurrent requests and one more take 12 s.
  assert.ok(requestCount <= 4, `the slow node got ${requestCount} requests in one step`);
});

test("an address without code ends the relayer with code 2", OPTIONS, async (context) => {
  const { evm, first, startRelayer } = await startForkBridge(context);
  const nodeUrl = await startForkNode(context, [first, signHandoff(first)]);
  const minStartSeconds = Math.floor(Date.now() / 1000);
  const relayer = startRelayer([nodeUrl], "--contract", `0x${"11".repeat(20)}`);
  const waitForFailures = async () => {
    const message = `has no code at block ${await evm.rpc.getBlockNumber()}`;
    await waitUntil(
      `three steps log "${message}"`,
      () => relayer.events.filter(({ error }) => error?.endsWith(message)).length >= 3,
    );
  };
  const mineBlock = async (timestampSeconds: number) => {
    await evm.rpc.setNextBlockTimestamp({ timestamp: BigInt(timestampSeconds) });
    await evm.rpc.mine({ blocks: 1 });
  };
  await waitForFailures();
  const maxStartSeconds = Math.ceil(Date.now() / 1000);
  await mineBlock(minStartSeconds + 599);
  await waitForFailures();
  await mineBlock(maxStartSeconds + 600);
  assert.deepEqual([await relayer.exitCode, listEvents(relayer, "sent")], [2, []]);
});

test("the relayer waits for a provider that is behind the deployment", OPTIONS, async (context) => {
  const { evm, first, startRelayer, getLatestEpoch } = await startForkBridge(context);
  let stepCount = 0;
  const { url } = await startProxy(context, evm.url, (method) =>
    method === "eth_blockNumber" && ++stepCount <= 3 ? { result: "0x0" } : undefined,
  );
  startRelayer([await startForkNode(context, [first, signHandoff(first)])], "--rpc", url);
  await waitUntil("the contract is at epoch 2", async () => (await getLatestEpoch()) === 2);
});

for (const failingMethod of [undefined, "eth_call", "eth_getLogs"]) {
  test(
    `a fork is reported from a node that needs several steps${failingMethod ? `, between failures of ${failingMethod}` : ""}`,
    { timeout: 120_000 },
    async (context) => {
      const { evm, nodeUrl, startRelayer, isHalted } = await startForkedBridge(context);
      let [stepCount, refusesNextCall] = [0, false];
      const rpc = await startProxy(context, evm.url, (method) => {
        if (method === "eth_blockNumber") refusesNextCall = ++stepCount % 2 === 1;
        if (method !== failingMethod || !refusesNextCall) return undefined;
        // A failed request for logs is repeated within its step, so all of those must fail.
        refusesNextCall = method === "eth_getLogs";
        return INTERNAL_ERROR;
      });
      const slowUrl = await startServer(context, (request, response) => {
        Promise.all([fetch(nodeUrl + String(request.url)), setTimeout(3000)])
          .then(async ([reply]) => response.end(await reply.text()))
          .catch(() => response.destroy());
      });
      const failingUrl = await startServer(context, (_, response) => response.destroy());
      const relayer = startRelayer([slowUrl, failingUrl], "--rpc", rpc.url);
      await waitUntil("the relayer has sent a report", () => hasSentReport(relayer));
      assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
    },
  );
}

test("deploy refuses a state with a recorded conflict", OPTIONS, async (context) => {
  const evm = await startEvm(context);
  const statePath = evm.writeFile(JSON.stringify(createAnchor(createFirstEpoch(Date.now()))));
  writeFileSync(`${statePath}.evidence.json`, "{}");
  symlinkSync(statePath, `${statePath}.link`);
  for (const path of [statePath, `${statePath}.link`])
    await assert.rejects(evm.deployContract(artifact, "--state", path), { code: 7 });
});

test(
  "deploy refuses an anchor that expired after the newest EVM block",
  OPTIONS,
  async (context) => {
    const evm = await startEvm(context);
    const anchor = createAnchor(
      createFirstEpoch(1000 * Number((await evm.rpc.getBlock()).timestamp)),
    );
    await evm.rpc.increaseTime({ seconds: anchor.trusting_period_ms / 1000 + 60 });
    await assert.rejects(
      evm.deployContract(artifact, "--state", evm.writeFile(JSON.stringify(anchor))),
      { code: 7, stderr: /the anchor's trust expired/ },
    );
  },
);

type Evm = Awaited<ReturnType<typeof startEvm>>;

async function deployThroughProxy(context: TestContext, evm: Evm, override: RpcOverride) {
  const { stdout } = await runRelayerCommand(
    "deploy",
    ...["--rpc", (await startProxy(context, evm.url, override)).url],
    ...["--key", await evm.createKeyFile()],
    ...["--artifact", evm.writeFile(JSON.stringify(artifact))],
    ...["--state", evm.writeFile(JSON.stringify(createAnchor(createFirstEpoch(Date.now()))))],
  );
  return stdout.trim() as Hex;
}

test(
  "deploy prints the address although requests for the receipt fail",
  OPTIONS,
  async (context) => {
    const evm = await startEvm(context, "--block-time", "1");
    let requestCount = 0;
    const address = await deployThroughProxy(context, evm, (method) =>
      method === "eth_getTransactionReceipt" && ++requestCount <= 3 ? INTERNAL_ERROR : undefined,
    );
    assert.equal((await evm.readProgress(address)).latestEpoch, 1);
  },
);

test(
  "deploy prints the address although the response to its send is lost",
  OPTIONS,
  async (context) => {
    const evm = await startEvm(context);
    const address = await deployThroughProxy(context, evm, (method, [transaction]) => {
      if (method !== "eth_sendRawTransaction") return undefined;
      void evm.rpc.sendRawTransaction({ serializedTransaction: transaction as Hex });
      return INTERNAL_ERROR;
    });
    assert.equal((await evm.readProgress(address)).latestEpoch, 1);
  },
);

test(
  "a failed deploy names its transaction, its address and the cause",
  OPTIONS,
  async (context) => {
    const deployment = deployThroughProxy(context, await startEvm(context), (method) =>
      method === "eth_sendRawTransaction" ? INTERNAL_ERROR : undefined,
    );
    const stderr = /transaction 0x[\da-f]{64}.* 0x[\da-f]{40}\b.*internal error/s;
    await assert.rejects(deployment, { code: 1, stdout: "", stderr });
  },
);

test(
  "a fork is found through a provider that serves the logs of 10 blocks",
  OPTIONS,
  async (context) => {
    const { evm, nodeUrl, startRelayer, isHalted } = await startForkedBridge(context);
    await evm.rpc.mine({ blocks: 700 });
    const { url } = await startProxy(context, evm.url, limitLogRange(10));
    assert.deepEqual(
      [await startRelayer([nodeUrl], "--rpc", url).exitCode, await isHalted()],
      [7, true],
    );
  },
);

for (const fields of [
  { httpStatus: 429, error: { code: -32005, message: "limit reached" } },
  { error: { code: -32005, message: "rate limit exceeded" } },
]) {
  test(
    `updates and reports pass a provider that responds to bursts with "${fields.error.message}"`,
    OPTIONS,
    async (context) => {
      const { evm, first, startRelayer, getLatestEpoch, isHalted } = await startForkBridge(context);
      let requestTimesMs: number[] = [];
      const { url } = await startProxy(context, evm.url, () => {
        requestTimesMs = requestTimesMs.filter((timeMs) => performance.now() - timeMs < 1000);
        if (requestTimesMs.length >= 6) return fields;
        requestTimesMs.push(performance.now());
        return undefined;
      });
      const epochs = [first, signHandoff(first)];
      startRelayer([await startForkNode(context, epochs)], "--rpc", url);
      await waitUntil("the contract is at epoch 2", async () => (await getLatestEpoch()) === 2);
      epochs[1] = signHandoff(first);
      await waitUntil("the contract has halted", async () => (await isHalted()) === true);
    },
  );
}

test(
  "a report is repeated although the provider has pruned older logs",
  OPTIONS,
  async (context) => {
    const { evm, nodeUrl, startRelayer, isHalted } = await startForkedBridge(context);
    let hasReachedPrunedLogs = false;
    const { url } = await startProxy(context, evm.url, (method, [filter]) => {
      if (method === "eth_sendRawTransaction" && !hasReachedPrunedLogs) return INTERNAL_ERROR;
      if (method !== "eth_getLogs" || Number((filter as { fromBlock: Hex }).fromBlock) > 0)
        return undefined;
      hasReachedPrunedLogs = true;
      return { error: { code: 4444, message: "pruned history unavailable" } };
    });
    const windowOption = ["--monitored-blocks", String(await evm.rpc.getBlockNumber())];
    const relayer = startRelayer([nodeUrl], "--rpc", url, ...windowOption);
    assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
  },
);

test("deploy fails if another contract's creation takes its nonce", OPTIONS, async (context) => {
  const evm = await startEvm(context, "--no-mining");
  let [receiptRequestCount, pollCount] = [0, 0];
  const deployment = deployThroughProxy(context, evm, (method) => {
    if (method === "eth_getTransactionReceipt") receiptRequestCount++;
    pollCount = method === "eth_blockNumber" ? pollCount + 1 : 0;
    return undefined;
  });
  const rejection = assert.rejects(deployment, { code: 1, stdout: "", stderr: /was replaced/ });
  await waitUntil("deploy waits for a block", () => receiptRequestCount >= 2 && pollCount >= 2);
  const { transactions } = await evm.rpc.getBlock({
    blockTag: "pending",
    includeTransactions: true,
  });
  const [pending] = transactions;
  assert.ok(pending);
  await evm.rpc.impersonateAccount({ address: pending.from });
  const fees = { maxFeePerGas: parseGwei("100"), maxPriorityFeePerGas: parseGwei("100") };
  await evm.rpc.sendTransaction({
    account: pending.from,
    chain: null,
    nonce: 0,
    data: "0x00",
    gas: 100_000n,
    ...fees,
  });
  await evm.rpc.mine({ blocks: 1 });
  await rejection;
});

test(
  "a fork point in blocks that passed during an RPC outage is found",
  OPTIONS,
  async (context) => {
    const bridge = await startForkBridge(context);
    const { evm, first, startRelayer, isHalted } = bridge;
    const second = signHandoff(first);
    const third = signHandoff(second);
    await relayHandoffs(bridge, first, [second, third]);
    let [hasListedEvents, hasRecovered, refusalCount] = [false, false, 0];
    const { url } = await startProxy(context, evm.url, (method) => {
      hasListedEvents ||= method === "eth_getLogs";
      if (method !== "eth_blockNumber" || !hasListedEvents || hasRecovered) return undefined;
      refusalCount++;
      return INTERNAL_ERROR;
    });
    const epochs = [first, second];
    const nodeUrl = await startForkNode(context, epochs);
    const relayer = startRelayer([nodeUrl], "--rpc", url, "--monitored-blocks", "10");
    await waitUntil("the outage has started", () => refusalCount > 0);
    await relayHandoffs(bridge, third, [signHandoff(third)]);
    await evm.rpc.mine({ blocks: 35 });
    epochs.push(third, signHandoff(third));
    hasRecovered = true;
    assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
  },
);

test("a provider with a lagging backend relays handoffs", OPTIONS, async (context) => {
  const { evm, first, startRelayer, getLatestEpoch } = await startForkBridge(context);
  let [blockNumber, callCount] = [Number(await evm.rpc.getBlockNumber()), 0];
  await evm.rpc.mine({ blocks: 30 });
  // Each step sees a new block, and every second call reaches a backend that lacks the last two.
  const { url } = await startProxy(context, evm.url, (method, [, block]) => {
    if (method === "eth_blockNumber") return { result: toHex(++blockNumber) };
    return method === "eth_call" && ++callCount % 2 === 0 && Number(block) > blockNumber - 2
      ? { error: { code: -32000, message: "header not found" } }
      : undefined;
  });
  startRelayer([await startForkNode(context, [first, signHandoff(first)])], "--rpc", url);
  await waitUntil("the contract is at epoch 2", async () => (await getLatestEpoch()) === 2);
});

test("the first step after an RPC outage reads the newest block", OPTIONS, async (context) => {
  const { evm, first, startRelayer } = await startForkBridge(context);
  const outageStepCount = 10;
  let stepCount: number | undefined = undefined;
  const readBlocks: number[] = [];
  // The outage begins after a step's `eth_blockNumber`, and ends one block later.
  const oldBlock = Number(await evm.rpc.getBlockNumber());
  await evm.rpc.mine({ blocks: 1 });
  const { url } = await startProxy(context, evm.url, (method, [, block]) => {
    const isStepStart = method === "eth_blockNumber";
    if (isStepStart && stepCount !== undefined) stepCount++;
    if (isStepStart && (stepCount ?? 0) <= 1) return { result: toHex(oldBlock) };
    if (!stepCount) return undefined;
    if (stepCount <= outageStepCount) return INTERNAL_ERROR;
    if (method === "eth_call") readBlocks.push(Number(block));
    return undefined;
  });
  const relayer = startRelayer([await startForkNode(context, [first])], "--rpc", url);
  await waitUntil("the first step ends", () => listEvents(relayer, "progress").length > 0);
  stepCount = 0;
  await waitUntil("a call follows the outage", () => readBlocks.length > 0);
  assert.equal(readBlocks[0], oldBlock + 1);
});
