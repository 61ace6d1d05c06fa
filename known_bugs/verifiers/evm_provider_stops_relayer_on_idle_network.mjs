/**
 * Expected: The relayer keeps running while one of its EVM providers works.
 *
 * Actual: On an EVM network without empty blocks, one lying provider ends the relayer with "the
 * contract has halted", although another works.
 *
 * With --control, the network produces a block each second.
 */

import { toFunctionSelector } from "viem";
import {
  isControl,
  pollUntil,
  runTest,
  sendTransfer,
  startBridge,
  startChain,
  startProxy,
  waitUntil,
} from "../harness/bridge.mjs";

await runTest(async () => {
  const { nodes, genesis } = await startChain(4, { checkpoint_interval_ms: 200 });
  await sendTransfer(nodes[0], 10);
  const bridge = await startBridge(genesis, isControl ? ["--block-time", 1] : []);
  const handoffsSelector = toFunctionSelector("verifyHandoffs((bytes,bytes)[])");
  let isLying = false;
  const lyingUrl = await startProxy(bridge.url, async (body, forwardRequest) => {
    if (!isLying || body.method !== "eth_call" || !body.params[0].data.startsWith(handoffsSelector))
      return forwardRequest();
    const error = { code: 3, message: "execution reverted", data: toFunctionSelector("Halted()") };
    return { status: 200, body: { jsonrpc: "2.0", id: body.id, error } };
  });
  const relayer = bridge.startRelayer(
    "--rpc",
    bridge.url,
    "--rpc",
    lyingUrl,
    ...nodes.flatMap(({ url }) => ["--api", url]),
  );
  await waitUntil(
    "the contract has a checkpoint",
    async () => (await bridge.readContract("checkpoint"))[2] > 0n,
  );
  isLying = true;
  await pollUntil(() => relayer.exitCode !== undefined, 50_000);
  if (await bridge.readContract("isHalted"))
    throw new Error("the contract has halted on a chain without a fork");
  return {
    hasBug: relayer.exitCode !== undefined,
    evidence:
      relayer.exitCode === undefined
        ? "the relayer still runs"
        : `the relayer exited with ${relayer.exitCode} beside a working provider: ${relayer.stderr.trim()}`,
  };
});
