/**
 * Expected: The relayer logs `conflict` only for a fork.
 *
 * Actual: One lying EVM provider makes the relayer log `conflict`, which tells operators to stop
 * the bridge, on a chain without a fork.
 *
 * With --control, the provider changes no response.
 */

import { toFunctionSelector } from "viem";
import {
  isControl,
  listEvents,
  pollUntil,
  runTest,
  sendTransfer,
  startBridge,
  startChain,
  startProxy,
  waitUntil,
} from "../harness/bridge.mjs";

await runTest(async () => {
  const { nodes, genesis } = await startChain(4, {
    epoch_duration_ms: 5000,
    checkpoint_interval_ms: 200,
  });
  await sendTransfer(nodes[0], 10);
  const bridge = await startBridge(genesis, ["--block-time", 1]);
  const checkpointSelector = toFunctionSelector("checkpoint()");
  const reportSelector = toFunctionSelector(
    "reportConflictingLogs((bytes,bytes,bytes32),(bytes,bytes,bytes32),bytes32[],bytes[])",
  );
  let isLying = false;
  const lyingUrl = await startProxy(bridge.url, async (body, forwardRequest) => {
    const response = await forwardRequest();
    const data =
      isLying && body.method === "eth_call" ? (body.params[0].data ?? body.params[0].input) : "";
    if (data.startsWith(reportSelector))
      return { status: 200, body: { jsonrpc: "2.0", id: body.id, result: "0x" } };
    // The fourth word of the result is the stored log root.
    if (data.startsWith(checkpointSelector))
      response.body.result =
        response.body.result.slice(0, 2 + 3 * 64) +
        "11".repeat(32) +
        response.body.result.slice(2 + 4 * 64);
    return response;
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
  isLying = !isControl;
  const event = await pollUntil(() => listEvents(relayer, "conflict")[0], 12_000);
  const isHalted = await bridge.readContract("isHalted");
  if (isHalted) throw new Error("the contract has halted on a chain without a fork");
  return {
    hasBug: event !== undefined,
    evidence: event
      ? `the relayer logged conflict with the fields ${Object.keys(event)} and the call ${event.call}, and the contract is not halted`
      : "the relayer logged no conflict",
  };
});
