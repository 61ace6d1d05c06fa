/** Limits how long one node can delay a step, whose EVM block may be pruned or superseded meanwhile. */

import { NodeClient } from "@handoff/client";

const MAX_STEP_DELAY_MS = 10_000;
/** The limit bounds the age of a reused response. Each step advances a search by at least one request. */
const MAX_RESUMED_STEPS = 32;

export class TimeLimitedNode extends NodeClient {
  /** The duration of this step's longest sequence of requests. A wait for another node does not count. */
  #delayMs = 0;
  #hasReachedLimit = false;
  #resumedStepCount = 0;
  /** The key is a request's path. */
  #responses = new Map<string, unknown>();
  #previousResponses = new Map<string, unknown>();

  /**
   * If the previous step reached the limit, this one reuses its responses and so resumes its work.
   * With `wasInterrupted`, a failure has prevented that reuse, so those responses are kept too.
   */
  startStep(wasInterrupted: boolean): void {
    const isRepeated = wasInterrupted && !this.#hasReachedLimit && this.#resumedStepCount > 0;
    if (isRepeated) this.#responses = new Map([...this.#previousResponses, ...this.#responses]);
    const isResumed =
      (this.#hasReachedLimit || isRepeated) && this.#resumedStepCount < MAX_RESUMED_STEPS;
    this.#resumedStepCount = isResumed ? this.#resumedStepCount + 1 : 0;
    if (!isResumed) this.#responses.clear();
    this.#previousResponses = this.#responses;
    this.#responses = new Map();
    this.#hasReachedLimit = false;
    this.#delayMs = 0;
  }

  override async requestJson<T>(path: string, body?: unknown, waitMs?: number): Promise<T> {
    const response =
      this.#previousResponses.get(path) ?? (await this.#sendRequest(path, body, waitMs));
    this.#responses.set(path, response);
    return response as T;
  }

  async #sendRequest(path: string, body?: unknown, waitMs?: number): Promise<unknown> {
    if (this.#delayMs >= MAX_STEP_DELAY_MS) {
      this.#hasReachedLimit = true;
      throw new Error(`the node has used its ${MAX_STEP_DELAY_MS} ms of this step`);
    }
    const originMs = performance.now() - this.#delayMs;
    try {
      return await super.requestJson(path, body, waitMs);
    } finally {
      this.#delayMs = Math.max(this.#delayMs, performance.now() - originMs);
    }
  }
}
