/** The relayer's scan of `acceptedCheckpoints`, against a mock of the contract. */

import assert from "node:assert/strict";
import { test } from "node:test";

interface Monitor {
  findReports(view: object, checkpoints: [], latestEpoch: number): Promise<unknown>;
}

// The relayer depends on this package, so a static import would be a build cycle.
const moduleUrl = new URL("../../../clients/relayer/dist/src/checkpoints.js", import.meta.url);
const { CheckpointMonitor } = (await import(moduleUrl.href)) as {
  CheckpointMonitor: new () => Monitor;
};

for (const fault of ["an RPC failure", "no node checkpoint"]) {
  test(`the scan repeats its page after a step with ${fault}`, async () => {
    const numbers: number[] = [];
    const view = {
      rpc: { name: "mock" },
      canHalt: () => Promise.resolve(true),
      readCheckpointCount: () => Promise.resolve(12),
      readCheckpoint: (number?: number) => {
        if (number !== undefined) numbers.push(number);
        else if (fault === "an RPC failure") return Promise.reject(new Error("rate limit"));
        return Promise.resolve(undefined);
      },
    };
    const monitor = new CheckpointMonitor();
    for (let step = 0; step < 2; step++) {
      await monitor.findReports(view, [], 0);
      assert.deepEqual(numbers.splice(0), [12, 11, 10, 9, 8, 7, 6, 5]);
    }
  });
}
