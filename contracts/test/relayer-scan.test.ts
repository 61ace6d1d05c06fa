/** The relayer's scan of `acceptedCheckpoints`, against a mock of the contract of release 0.5.0. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { decodeCheckpoint, describeEpoch } from "@handoff/client";
import { getItem } from "@handoff/client/test-vectors";

import type { ContractCall } from "../relayer/calldata.js";
import { readReleasedArtifact } from "./fixtures.js";
import { createAnchor, createFirstEpoch, signCheckpoint, signHandoff } from "./forks.js";
import { computeRoot, proveConsistency } from "./merkle.js";

interface Monitor {
  findReports(
    view: object,
    kind: string,
    checkpoints: object[],
    latestEpoch: number,
  ): Promise<unknown[]>;
}

// The relayer depends on this package, so a static import would be a build cycle.
const moduleUrl = new URL("../../../clients/relayer/dist/src/checkpoints.js", import.meta.url);
const { CheckpointMonitor } = (await import(moduleUrl.href)) as {
  CheckpointMonitor: new () => Monitor;
};
const { Relayer } = (await import(new URL("relayer.js", moduleUrl).href)) as {
  Relayer: new (options: object) => { runStep(view: object): Promise<void> };
};

for (const fault of ["an RPC failure", "no node checkpoint"]) {
  test(`the scan repeats its page after a step with ${fault}`, async () => {
    const numbers: number[] = [];
    const view = {
      rpc: { name: "mock" },
      readCheckpointCount: () => Promise.resolve(12),
      readCheckpoint: (number?: number) => {
        if (number !== undefined) numbers.push(number);
        else if (fault === "an RPC failure") return Promise.reject(new Error("rate limit"));
        return Promise.resolve(undefined);
      },
    };
    const monitor = new CheckpointMonitor();
    for (let step = 0; step < 2; step++) {
      await monitor.findReports(view, "0.5.0", [], 0);
      assert.deepEqual(numbers.splice(0), [12, 11, 10, 9, 8, 7, 6, 5]);
    }
  });
}

for (const fault of ["a read", "a proof", "the node"]) {
  test(`a lost checkpoint is reported although ${fault} fails in every second step`, async () => {
    const first = createFirstEpoch(Date.now());
    let step = 0;
    const isFailing = (name: string) => name === fault && step % 2 === 0;
    const view = {
      rpc: { name: "mock" },
      findRevert: () => Promise.resolve("NoConflict"),
      readCheckpointCount: () => Promise.resolve(12),
      readCheckpoint: (height = 12) => {
        if (height === 7 && isFailing("a read")) return Promise.reject(new Error("rate limit"));
        const log = height === 7 ? "ab" : height < 7 ? "a" : "aXY";
        const [log_size, log_root] = [log.length, computeRoot(log)];
        return Promise.resolve({ epoch: 1, height, log_size, log_root, messageHash: height });
      },
    };
    const createCheckpoint = (log: string, height: number) => ({
      signer: describeEpoch(first.message),
      checkpoint: signCheckpoint(first, height, log.length, computeRoot(log)),
      node: {
        url: log,
        getConsistencyProof: (oldSize: number, newSize: number) =>
          isFailing("a proof")
            ? Promise.reject(new Error("timeout"))
            : Promise.resolve(proveConsistency(oldSize, log.slice(0, newSize))),
      },
    });
    const [lagging, restored] = [createCheckpoint("a", 0), createCheckpoint("aXYZ", 20)];
    const monitor = new CheckpointMonitor();
    // A pass has two steps, and each changes its phase with a probability of at least 1/3.
    for (; step < 400; step++) {
      const checkpoints = isFailing("the node") ? [lagging] : [restored];
      if ((await monitor.findReports(view, "0.5.0", checkpoints, 1)).length > 0) return;
    }
    assert.fail("checkpoint 7 was never reported");
  });
}

// The chain enters three epochs in each step. A competing relayer leaves a lag of only one.
for (const epochLag of [3, 1]) {
  test(`a lost checkpoint is reported although the contract's epoch always lags by ${epochLag}`, async () => {
    const first = createFirstEpoch(Date.now());
    const [handoffs, genesis] = [[first], createAnchor(first)];
    for (let index = 0; index < 6; index++) handoffs.push(signHandoff(getItem(handoffs, index)));
    let chainEpoch = 0;
    const node = {
      url: "mock",
      requestJson: () => Promise.resolve({ generations: [] }),
      getHandoffs: (from: number, limit: number) =>
        Promise.resolve(handoffs.slice(from - 1, chainEpoch).slice(0, limit)),
      getCheckpoint: () =>
        Promise.resolve(
          signCheckpoint(getItem(handoffs, chainEpoch - 1), chainEpoch, 4, computeRoot("aXYZ")),
        ),
      getConsistencyProof: (oldSize: number) => Promise.resolve(proveConsistency(oldSize, "aXYZ")),
    };
    const simulateCall = ({ functionName, args }: ContractCall) => {
      if (functionName !== "reportConflictingCheckpoints") return undefined;
      const [{ message }, , statements] = args as [{ message: string }, unknown, unknown[]];
      const isRetired = decodeCheckpoint(message.slice(2)).epoch < chainEpoch - epochLag - 1;
      return isRetired && statements.length === 0 ? "RetiredKey" : "NoConflict";
    };
    const view = {
      rpc: { name: "mock" },
      readCode: () => Promise.resolve(readReleasedArtifact("0.5.0").bytecode),
      readState: () =>
        Promise.resolve({
          chainId: genesis.chain_id,
          latestEpoch: chainEpoch - epochLag,
          trustedAtMs: first.timestampMs,
          trustingPeriodMs: genesis.trusting_period_ms,
        }),
      findRevert: (call: ContractCall) => Promise.resolve(simulateCall(call)),
      readCheckpointCount: () => Promise.resolve(1),
      readCheckpoint: () =>
        Promise.resolve({
          epoch: 1,
          height: 1,
          log_size: 2,
          log_root: computeRoot("ab"),
          messageHash: "0x01",
        }),
    };
    const sentNames: string[] = [];
    const sender = {
      sendCall: (_: object, call: ContractCall) => sentNames.push(call.functionName),
    };
    const relayer = new Relayer({ genesis, nodes: [node], sender, monitoredBlockCount: 1n });
    for (chainEpoch of [4, 7]) await relayer.runStep(view);
    assert.deepEqual(sentNames, ["verifyHandoffs", "reportConflictingLogs"]);
  });
}
