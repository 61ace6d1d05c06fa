/**
 * Expected: The relayer advances a new contract, whatever valid checkpoint another account has sent
 * first.
 *
 * Actual: Any EVM account can stop a new contract permanently with one old checkpoint, if the
 * relayer's nodes have pruned its log size.
 *
 * --control sends no old checkpoint.
 */

import { createTrustedState } from "@handoff/client";
import { buildAdvanceCall, buildTransferAtCall, encodeCall } from "@handoff/contracts";
import {
  forceHandoff,
  getJson,
  isControl,
  listEvents,
  pollUntil,
  readJson,
  runTest,
  sendTransfer,
  sendTransfers,
  startBridge,
  startChain,
  waitUntil,
} from "../harness/bridge.mjs";

await runTest(async () => {
  const settings = "retained_log_entries = 10\narchives = []\n[limits]\nsnapshot_interval = 100\n";
  const { nodes, genesis } = await startChain(4, { checkpoint_interval_ms: 200 }, settings);
  await sendTransfers(nodes[0], 5);
  const oldCheckpoint = await nodes[0].getCheckpoint();
  for (let epoch = 0; epoch < 2; epoch++) {
    await sendTransfers(nodes[0], 150);
    await forceHandoff(nodes);
  }
  await waitUntil("every node has pruned", async () => {
    await sendTransfers(nodes[0], 120);
    return (await Promise.all(nodes.map((node) => node.getOldestPosition()))).every(
      (position) => position > oldCheckpoint.log_size,
    );
  });
  const bridge = await startBridge(genesis, ["--block-time", 1]);
  if (!isControl) {
    const [from] = await bridge.callRpc("eth_accounts");
    const data = encodeCall(
      buildAdvanceCall(createTrustedState(readJson(genesis)).current, oldCheckpoint, []),
    );
    const hash = await bridge.callRpc("eth_sendTransaction", {
      from,
      to: bridge.address,
      data,
      gas: "0x100000",
    });
    await waitUntil("the transaction is mined", () =>
      bridge.callRpc("eth_getTransactionReceipt", hash),
    );
  }
  const { position } = await sendTransfer(nodes[0], 77);
  const relayer = bridge.startRelayer(
    "--rpc",
    bridge.url,
    ...nodes.flatMap(({ url }) => ["--api", url]),
  );
  const readLogSize = async () => Number((await bridge.readContract("checkpoint"))[2]);
  await waitUntil(
    "the contract has the handoffs",
    async () => (await bridge.getLatestEpoch()) >= 2,
  );
  if (!(await pollUntil(async () => (await readLogSize()) > position, 20_000))) {
    const failure = JSON.stringify(listEvents(relayer, "provider_failed").at(-1));
    return {
      hasBug: true,
      evidence: `the contract stays at ${await readLogSize()} entries, and no deposit after that can be claimed: ${failure}`,
    };
  }
  const claim = buildTransferAtCall(
    await getJson(`${nodes[0].url}/v1/receipts/${position}?log_size=${await readLogSize()}`),
  );
  const error = await bridge.readContract(claim.functionName, claim.args).then(
    () => undefined,
    (reason) => reason,
  );
  return {
    hasBug: error !== undefined,
    evidence: `the claim of position ${position} ended with ${error?.shortMessage ?? "success"}`,
  };
});
