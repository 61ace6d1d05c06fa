/** Limits how long one node can delay a step, whose EVM block may be pruned or superseded meanwhile. */

import { NodeClient } from "@handoff/client";

const MAX_STEP_DELAY_MS = 10_000;

export class TimeLimitedNode extends NodeClient {
  /** The duration of this step's longest sequence of requests. A wait for another node does not count. */
  #delayMs = 0;

  startStep(): void {
    this.#delayMs = 0;
  }

  override async requestJson<T>(path: string, body?: unknown, waitMs?: number): Promise<T> {
    if (this.#delayMs >= MAX_STEP_DELAY_MS)
      throw new Error(`the node has used its ${MAX_STEP_DELAY_MS} ms of this step`);
    const originMs = performance.now() - this.#delayMs;
    try {
      return await super.requestJson<T>(path, body, waitMs);
    } finally {
      this.#delayMs = Math.max(this.#delayMs, performance.now() - originMs);
    }
  }
}
