/**
 * Runs the cases of `provider_cases.json` whose providers serve their histories unchanged. A mock of the
 * contract has stored the checkpoint of one provider, and the relayer must report exactly the conflicts.
 */

import assert from "node:assert/strict";
import { test } from "node:test";

import { NodeClient, decodeCheckpoint, describeEpoch } from "@handoff/client";
import { findProviderResponse, getItem, providerCases } from "@handoff/client/test-vectors";
import { keccak256 } from "viem";

import type { ContractCall } from "../relayer/calldata.js";

// The relayer depends on this package, so a static import would be a build cycle.
const moduleUrl = new URL("../../../clients/relayer/dist/src/checkpoints.js", import.meta.url);
const { CheckpointMonitor } = (await import(moduleUrl.href)) as {
  CheckpointMonitor: new () => {
    findReports(
      view: object,
      kind: string,
      checkpoints: object[],
      epoch: number,
    ): Promise<unknown[]>;
  };
};

class MockNode extends NodeClient {
  constructor(private readonly provider: Record<string, string>) {
    super("http://127.0.0.1");
  }

  override requestJson<T>(path: string): Promise<T> {
    const { status, body } = findProviderResponse(this.provider, new URL(path, this.url));
    return status === 200 ? Promise.resolve(body as T) : Promise.reject(new Error(path));
  }
}

async function fetchCheckpoint(provider: Record<string, string>) {
  const node = new MockNode(provider);
  const checkpoint = await node.getCheckpoint();
  const handoffs = await node.getHandoffs(decodeCheckpoint(checkpoint.message).epoch, 1);
  return { node, checkpoint, signer: describeEpoch(getItem(handoffs, 0).message) };
}

for (const { reason, providers, expected } of providerCases) {
  const isUnchanged = providers.every((provider) => Object.keys(provider).length === 1);
  if (!isUnchanged || (expected.error ?? "conflict") !== "conflict") continue;
  test(reason, async () => {
    const checkpoints = await Promise.all(providers.map(fetchCheckpoint));
    for (const { checkpoint } of checkpoints) {
      const { epoch, height, log_size, log_root } = decodeCheckpoint(checkpoint.message);
      const stored = { epoch, height, log_size, log_root };
      const view = {
        rpc: { name: "mock" },
        readCheckpoint: () =>
          Promise.resolve({ ...stored, messageHash: keccak256(`0x${checkpoint.message}`) }),
        // A retired key counts only with its statement.
        findRevert: ({ args }: ContractCall) => {
          const [{ message }, , statements] = args as [{ message: string }, unknown, unknown[]];
          const isRetired = decodeCheckpoint(message.slice(2)).epoch < stored.epoch;
          return Promise.resolve(
            isRetired && statements.length === 0 ? "RetiredKey" : "NoConflict",
          );
        },
      };
      const monitor = new CheckpointMonitor();
      const reports = await monitor.findReports(view, "current", checkpoints, stored.epoch);
      assert.equal(reports.length > 0, expected.error === "conflict", `epoch ${stored.epoch}`);
    }
  });
}
