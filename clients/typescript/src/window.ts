/**
 * The retry budget, as in the Rust SDK: how many transactions may be in flight at a node that has
 * responded with `overloaded`.
 *
 * The window is unlimited until the first refusal. Each refused transaction then shrinks it by one,
 * and four acknowledgements widen it by one. So it converges to what the node admits.
 */

import { Backoff } from "./backoff.js";
import { ApiError } from "./errors.js";

const GROWTH_PER_ACKNOWLEDGEMENT = 0.25;
/** This many refusals delay no other transaction, because a refusal may be specific to its sender. */
const MAX_REFUSAL_BURST = 256;
const MIN_WINDOW_SIZE = 32;
const CAPACITY_POLL_INTERVAL_MS = 2;

export class SendWindow {
  #size = Infinity;
  #inFlightCount = 0;
  #closedUntilMs = 0;
  #backoff = new Backoff();

  /** Returns the most transactions for one request. The last request may exceed the window. */
  getSize(): number {
    return Math.floor(this.#size);
  }

  hasCapacity(): boolean {
    return this.#inFlightCount < this.#size && performance.now() >= this.#closedUntilMs;
  }

  /** Counts `request`, which has one result for each transaction, and returns those results. */
  async trackRequest<T>(
    transactionCount: number,
    request: Promise<(T | ApiError)[]>,
  ): Promise<(T | ApiError)[]> {
    this.#inFlightCount += transactionCount;
    try {
      const results = await request.catch((error: unknown) => {
        if (!(error instanceof ApiError)) throw error;
        return Array<T | ApiError>(transactionCount).fill(error);
      });
      const errors = results.filter((result) => result instanceof ApiError);
      if (errors.length < transactionCount) this.#backoff = new Backoff();
      this.#size += GROWTH_PER_ACKNOWLEDGEMENT * (transactionCount - errors.length);
      this.#recordRefusals(errors.filter((error) => error.code === "overloaded"));
      return results;
    } finally {
      this.#inFlightCount -= transactionCount;
    }
  }

  #recordRefusals(refusals: ApiError[]): void {
    if (refusals[0] === undefined) return;
    const size = Math.min(this.#size, this.#inFlightCount + MAX_REFUSAL_BURST) - refusals.length;
    this.#size = Math.max(size, MIN_WINDOW_SIZE);
    const nowMs = performance.now();
    const isBudgetExhausted = size < Math.max(this.#inFlightCount, MIN_WINDOW_SIZE);
    if (isBudgetExhausted && nowMs >= this.#closedUntilMs) {
      this.#closedUntilMs = nowMs + this.#backoff.sampleDelayMs(refusals[0].retryAfterMs);
    }
  }
}

/**
 * The attempts that wait for capacity in a window, in order of arrival. Retries come first. A retry
 * waits only behind those with the same candidates, so a closed window delays no attempt that
 * another node can take.
 */
export class SendQueue {
  readonly #retries = new Map<string, Set<() => boolean>>();
  readonly #firstAttempts = new Set<() => boolean>();
  #timer: ReturnType<typeof setInterval> | undefined;

  /**
   * Calls `tryStart` whenever it is the first in its queue, until it returns true. `retryKey`
   * identifies the candidates of a retry, and is `undefined` for a first attempt.
   */
  async waitForTurn(retryKey: string | undefined, tryStart: () => boolean): Promise<void> {
    if (this.#timer === undefined && tryStart()) return;
    this.#timer ??= setInterval(this.#startAttempts.bind(this), CAPACITY_POLL_INTERVAL_MS);
    let queue = this.#firstAttempts;
    if (retryKey !== undefined) {
      queue = this.#retries.get(retryKey) ?? new Set();
      this.#retries.set(retryKey, queue);
    }
    await new Promise<void>((resolve) => {
      queue.add(() => {
        const hasStarted = tryStart();
        if (hasStarted) resolve();
        return hasStarted;
      });
    });
  }

  #startAttempts(): void {
    for (const [key, queue] of this.#retries) {
      if (drainQueue(queue)) this.#retries.delete(key);
    }
    if (drainQueue(this.#firstAttempts) && this.#retries.size === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
  }
}

/** Starts the attempts of `queue` until one cannot start, and returns whether it is empty. */
function drainQueue(queue: Set<() => boolean>): boolean {
  for (const tryStart of queue) {
    if (!tryStart()) return false;
    queue.delete(tryStart);
  }
  return true;
}
