/** Exponential backoff with jitter. */

const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1000;
/** A node's retry time is cut to this, so that one response cannot stop the client. */
const MAX_RETRY_AFTER_MS = 5000;

export class Backoff {
  #meanDelayMs = MIN_BACKOFF_MS / 2;

  /** Returns a delay of at least `retryAfterMs`, which is a node's retry time. */
  sampleDelayMs(retryAfterMs = 0): number {
    this.#meanDelayMs = Math.min(2 * this.#meanDelayMs, MAX_BACKOFF_MS);
    const minDelayMs = Math.min(retryAfterMs, MAX_RETRY_AFTER_MS);
    const jitterMs = Math.random() * Math.max(this.#meanDelayMs, minDelayMs / 4);
    return Math.max(minDelayMs, this.#meanDelayMs / 2) + jitterMs;
  }
}
