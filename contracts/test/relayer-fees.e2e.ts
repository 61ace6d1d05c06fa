/** The relayer's fees and batch sizes with a small balance, and after `eth_sendRawTransaction` has failed. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";

import { type Hex, parseEther, parseGwei, parseTransaction, size, toHex } from "viem";
import { privateKeyToAccount, privateKeyToAddress } from "viem/accounts";

import { waitUntil } from "./devnet.js";
import { signHandoff, signHandoffs } from "./forks.js";
import { listEvents, startForkBridge, startForkNode, startProxy } from "./providers.js";

const OPTIONS = { timeout: 60_000 };
/** Less than the cost of one call at the default `--max-fee-gwei`. */
const BALANCE_WEI = parseEther("0.03");

/** Starts a bridge whose provider at `rpcUrl` fails the first `failureCount` sends. */
async function startLowBalanceBridge(context: TestContext, failureCount: number) {
  const bridge = await startForkBridge(context);
  const { rpc, url } = bridge.evm;
  const address = privateKeyToAddress(readFileSync(bridge.keyPath, "utf8") as Hex);
  await rpc.setBalance({ address, value: BALANCE_WEI });
  let sendCount = 0;
  const proxy = await startProxy(context, url, (method) =>
    method === "eth_sendRawTransaction" && ++sendCount <= failureCount
      ? { error: { code: -32000, message: "the sequencer is unavailable" } }
      : undefined,
  );
  const assertMaxCost = async (balancePercent: bigint) => {
    const costWei = BALANCE_WEI - (await rpc.getBalance({ address }));
    assert.ok(costWei < (BALANCE_WEI * balancePercent) / 100n, `the call cost ${costWei} wei`);
  };
  return { ...bridge, rpcUrl: proxy.url, assertMaxCost };
}

test("a report halts the contract after one failed send", OPTIONS, async (context) => {
  const bridge = await startLowBalanceBridge(context, 1);
  const startNode = () => startForkNode(context, [bridge.first, signHandoff(bridge.first)]);
  const urls = [await startNode(), await startNode()];
  const relayer = bridge.startRelayer(urls, "--rpc", bridge.rpcUrl);
  assert.deepEqual([await relayer.exitCode, await bridge.isHalted()], [7, true]);
  await bridge.assertMaxCost(6n);
});

test("a report replaces a pending update within the balance", OPTIONS, async (context) => {
  const { evm, first, startRelayer, isHalted } = await startLowBalanceBridge(context, 0);
  await evm.rpc.setAutomine(false);
  const epochs = [first];
  const relayer = startRelayer([
    await startForkNode(context, [first, signHandoff(first)]),
    await startForkNode(context, epochs),
  ]);
  await waitUntil("an update is pending", () => listEvents(relayer, "sent").length > 0);
  epochs.push(signHandoff(first));
  await waitUntil("the report is pending", () => listEvents(relayer, "replaced").length > 0);
  await evm.rpc.mine({ blocks: 1 });
  assert.equal(await isHalted(), true);
});

test("a report replaces a transaction that the pending nonce omits", OPTIONS, async (context) => {
  const { evm, first, keyPath, startRelayer, isHalted } = await startForkBridge(context);
  await evm.rpc.setAutomine(false);
  const account = privateKeyToAccount(readFileSync(keyPath, "utf8") as Hex);
  await evm.rpc.sendTransaction({ account, chain: null, to: account.address });
  const proxy = await startProxy(context, evm.url, (method, [, block]) =>
    method === "eth_getTransactionCount" && block === "pending" ? { result: "0x0" } : undefined,
  );
  const startNode = () => startForkNode(context, [first, signHandoff(first)]);
  const relayer = startRelayer([await startNode(), await startNode()], "--rpc", proxy.url);
  await waitUntil("the report is pending", () => listEvents(relayer, "replaced").length > 0);
  await evm.rpc.mine({ blocks: 1 });
  assert.equal(await isHalted(), true);
});

/** Starts a relayer with a limit of 10 gwei, whose provider refuses a tip up to 2 gwei. */
async function startRefusedRelayer(context: TestContext) {
  const { evm, first, startRelayer, getLatestEpoch } = await startForkBridge(context);
  const mineBlock = async () => {
    await evm.rpc.setNextBlockBaseFeePerGas({ baseFeePerGas: parseGwei("7") });
    await evm.rpc.mine({ blocks: 1 });
  };
  await mineBlock();
  const tips: bigint[] = [];
  const { url } = await startProxy(context, evm.url, (method, [data, blockTag]) => {
    if (method === "eth_getTransactionCount" && blockTag === "pending") return { result: "0x1" };
    if (method === "eth_maxPriorityFeePerGas") return { result: toHex(parseGwei("1")) };
    if (method !== "eth_sendRawTransaction") return undefined;
    const { maxPriorityFeePerGas: tip = 0n } = parseTransaction(data as Hex);
    tips.push(tip);
    if (tip > parseGwei("2")) return undefined;
    return { error: { code: -32000, message: "replacement transaction underpriced" } };
  });
  const nodeUrl = await startForkNode(context, [first, signHandoff(first)]);
  startRelayer([nodeUrl], "--rpc", url, "--replacement-timeout-ms", "50", "--max-fee-gwei", "10");
  return { tips, mineBlock, getLatestEpoch };
}

test("the tip outbids a transaction that new blocks omit", OPTIONS, async (context) => {
  const { mineBlock, getLatestEpoch } = await startRefusedRelayer(context);
  await waitUntil("the replacement is mined", async () => {
    await mineBlock();
    return (await getLatestEpoch()) === 2;
  });
});

test("the tip does not rise while the EVM chain mines nothing", OPTIONS, async (context) => {
  const { tips } = await startRefusedRelayer(context);
  await waitUntil("five offers are refused", () => tips.length >= 5);
  assert.deepEqual(new Set(tips), new Set([parseGwei("1")]));
});

// The first step sends one offer, and each later step sends the normal and the raised offer.
for (const [offer, failureCount, maxCostPercent] of [
  ["normal", 41, 6n],
  ["raised", 40, 10n],
] as const) {
  test(
    `an update is relayed after an outage that ends before the ${offer} offer`,
    OPTIONS,
    async (context) => {
      const bridge = await startLowBalanceBridge(context, failureCount);
      const nodeUrl = await startForkNode(context, [bridge.first, signHandoff(bridge.first)]);
      bridge.startRelayer([nodeUrl], "--rpc", bridge.rpcUrl, "--replacement-timeout-ms", "100");
      await waitUntil(
        "the contract is at epoch 2",
        async () => (await bridge.getLatestEpoch()) === 2,
      );
      await bridge.assertMaxCost(maxCostPercent);
    },
  );
}

/** Each case refuses a batch of 50 handoffs, which needs about 8.6 million gas and 60 KB. */
for (const { name, baseFeeGwei, balanceEther = "100", refuseTransaction } of [
  { name: "a small balance", baseFeeGwei: "20", balanceEther: "0.1" },
  {
    name: "a provider's fee cap",
    baseFeeGwei: "120",
    refuseTransaction: (data: Hex) => {
      const { gas = 0n, maxFeePerGas = 0n } = parseTransaction(data);
      return (
        gas * maxFeePerGas > parseEther("1") && "tx fee exceeds the configured cap (1.00 ether)"
      );
    },
  },
  {
    name: "a size limit with an unknown error",
    baseFeeGwei: "20",
    refuseTransaction: (data: Hex) => size(data) > 16_384 && "refused",
  },
]) {
  test(`a backlog is relayed in smaller batches under ${name}`, OPTIONS, async (context) => {
    const { evm, first, keyPath, startRelayer, getLatestEpoch } = await startForkBridge(context);
    const address = privateKeyToAddress(readFileSync(keyPath, "utf8") as Hex);
    await evm.rpc.setBalance({ address, value: parseEther(balanceEther) });
    await evm.rpc.setNextBlockBaseFeePerGas({ baseFeePerGas: parseGwei(baseFeeGwei) });
    await evm.rpc.mine({ blocks: 1 });
    const tips = new Set<bigint | undefined>();
    const { url } = await startProxy(context, evm.url, (method, [data]) => {
      if (method === "eth_maxPriorityFeePerGas") return { result: toHex(parseGwei("1")) };
      if (method !== "eth_sendRawTransaction") return undefined;
      tips.add(parseTransaction(data as Hex).maxPriorityFeePerGas);
      const message = refuseTransaction?.(data as Hex);
      return message ? { error: { code: -32000, message } } : undefined;
    });
    const nodeUrl = await startForkNode(context, [first, ...signHandoffs(first, 50)]);
    const relayer = startRelayer([nodeUrl], "--rpc", url);
    // 0.1 ether pays for about 25 handoffs at this base fee.
    const minEpoch = refuseTransaction ? 51 : 20;
    await waitUntil(
      `the contract is at epoch ${minEpoch}`,
      async () => (await getLatestEpoch()) >= minEpoch,
    );
    assert.ok(relayer.events.some(({ error }) => error?.includes("a batch of 50 handoffs failed")));
    assert.deepEqual(tips, new Set([parseGwei("1")]));
  });
}
