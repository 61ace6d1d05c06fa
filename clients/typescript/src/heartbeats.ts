/**
 * Notices a silent node by its heartbeats, with the timeout of the Rust SDK's `SilenceDetector`.
 *
 * A heartbeat is due when it would arrive over the fastest path seen so far. The node is silent once
 * the next one is overdue by 20 ms, the round trip and twice the longest recent gap. Each heartbeat
 * announces the interval to the next.
 */

const DEFAULT_INTERVAL_MS = 20;
const MAX_INTERVAL_MS = 1000;
/** The tolerance without a round trip or jitter. It does not grow with the announced interval. */
const MIN_TOLERANCE_MS = 20;
/** The shortest extension of a deadline. */
const TIMER_SLACK_MS = 5;
const STREAM_DURATION_MS = 2000;
/** This timeout applies until the round trip is known. */
const INITIAL_TIMEOUT_MS = 1000;
/** An open stream keeps a process from exiting, so it ends this long after the last request. */
const IDLE_TIMEOUT_MS = 100;
/** After a stream has failed or ended early, none is requested for this long. */
const RETRY_DELAY_MS = 1000;
const MAX_JITTER_MS = 1000;
/** The time constant of the jitter allowance's decay, which halves it in 7 s. */
const JITTER_DECAY_MS = 10_240;
/** The due times slip by this factor, which absorbs clock drift and a longer route. */
const DRIFT_FACTOR = 1.01;
/** A node is behind from this `lag_ms`. One with idle time executes a full block in a third of it. */
const MAX_LAG_MS = 200;

export interface Heartbeat {
  uptime_ms: number;
  height: number;
  /** The time to the next heartbeat. The default is 20. */
  interval_ms?: number;
  /** How long the node has known of a commit that it has not executed. The default is 0. */
  lag_ms?: number;
}

type OpenStream = (durationMs: number, signal: AbortSignal) => AsyncIterable<Heartbeat>;
type Timer = ReturnType<typeof setTimeout>;

export class HeartbeatMonitor {
  #isSilent = false;
  #isBehind = false;
  readonly #listeners = new Set<() => void>();
  #stream: AbortController | undefined;
  #retryAtMs = 0;
  #deadlineTimer: Timer | undefined;
  #idleTimer: Timer | undefined;
  #retryTimer: Timer | undefined;
  #roundTripMs = Infinity;
  #jitterMs = 0;
  #longestGapMs = 0;
  #newest: { uptimeMs: number; dueAtMs: number; receivedAtMs: number } | undefined;

  constructor(private readonly openStream: OpenStream) {}

  isSilent(): boolean {
    return this.#isSilent;
  }

  isBehind(): boolean {
    return this.#isBehind;
  }

  /** Follows the heartbeats during `request`, and calls `onChange` when the node becomes silent or behind. */
  async monitorRequest<T>(request: () => Promise<T>, onChange: () => void): Promise<T> {
    this.#listeners.add(onChange);
    clearTimeout(this.#idleTimer);
    this.#startStream();
    try {
      return await request();
    } finally {
      this.#listeners.delete(onChange);
      if (this.#listeners.size === 0) {
        clearTimeout(this.#retryTimer);
        this.#idleTimer = setTimeout(() => this.#stream?.abort(), IDLE_TIMEOUT_MS);
      }
    }
  }

  /** Opens a stream if a request needs one, but not before `#retryAtMs`. */
  #startStream(): void {
    if (this.#stream || this.#listeners.size === 0) return;
    clearTimeout(this.#retryTimer);
    const delayMs = this.#retryAtMs - performance.now();
    if (delayMs <= 0) void this.#followHeartbeats();
    else this.#retryTimer = setTimeout(this.#startStream.bind(this), delayMs);
  }

  async #followHeartbeats(): Promise<void> {
    const { signal } = (this.#stream = new AbortController());
    // A new connection takes two more round trips, for TCP and TLS.
    const timeoutMs = MIN_TOLERANCE_MS + 2 * this.#roundTripMs + this.#getToleranceMs();
    this.#setDeadline(performance.now() + (timeoutMs < Infinity ? timeoutMs : INITIAL_TIMEOUT_MS));
    try {
      do {
        const requestedAtMs = performance.now();
        this.#retryAtMs = requestedAtMs + RETRY_DELAY_MS;
        for await (const heartbeat of this.openStream(STREAM_DURATION_MS, signal)) {
          const { uptime_ms, interval_ms = DEFAULT_INTERVAL_MS, lag_ms = 0 } = heartbeat;
          this.#roundTripMs = Math.min(this.#roundTripMs, performance.now() - requestedAtMs);
          const intervalMs = Math.min(Math.max(interval_ms, 1), MAX_INTERVAL_MS);
          this.#recordHeartbeat(uptime_ms, intervalMs, performance.now());
          const wasBehind = this.#isBehind;
          this.#isBehind = lag_ms >= MAX_LAG_MS;
          if (this.#isBehind && !wasBehind) this.#notifyListeners();
        }
      } while (performance.now() >= this.#retryAtMs);
    } catch {
      // Older releases offer no heartbeats, and a request reports a lost connection by itself.
      if (signal.aborted) this.#retryAtMs = 0;
    }
    clearTimeout(this.#deadlineTimer);
    [this.#stream, this.#newest, this.#isSilent] = [undefined, undefined, false];
    this.#isBehind = false;
    this.#startStream();
  }

  #notifyListeners(): void {
    for (const listener of this.#listeners) listener();
  }

  #getToleranceMs(): number {
    return MIN_TOLERANCE_MS + this.#roundTripMs + this.#jitterMs;
  }

  #recordHeartbeat(uptimeMs: number, intervalMs: number, nowMs: number): void {
    const previous = this.#newest;
    let dueAtMs = nowMs;
    if (previous && uptimeMs >= previous.uptimeMs) {
      dueAtMs = Math.min(nowMs, previous.dueAtMs + (uptimeMs - previous.uptimeMs) * DRIFT_FACTOR);
      this.#longestGapMs = Math.max(this.#longestGapMs, nowMs - previous.receivedAtMs);
    }
    this.#newest = { uptimeMs, dueAtMs, receivedAtMs: nowMs };
    if (nowMs > dueAtMs + this.#getToleranceMs()) return;
    // A gap counts only now, because a lasting delay is not jitter.
    const excessMs = Math.min(this.#longestGapMs - intervalMs, this.#getToleranceMs());
    const allowanceMs = Math.min(2 * excessMs, MAX_JITTER_MS);
    this.#jitterMs = Math.max(allowanceMs, this.#jitterMs * (1 - intervalMs / JITTER_DECAY_MS));
    [this.#longestGapMs, this.#isSilent] = [0, false];
    this.#setDeadline(dueAtMs + intervalMs + this.#getToleranceMs());
  }

  /** A late timer shows that this process was stalled and may have unread heartbeats, so it waits again. */
  #setDeadline(deadlineMs: number): void {
    const reportSilence = () => {
      this.#isSilent = true;
      this.#notifyListeners();
    };
    clearTimeout(this.#deadlineTimer);
    this.#deadlineTimer = setTimeout(() => {
      const extensionMs = Math.max(performance.now() - deadlineMs, TIMER_SLACK_MS);
      this.#deadlineTimer = setTimeout(reportSilence, Math.min(extensionMs, MAX_JITTER_MS));
    }, deadlineMs - performance.now());
  }
}
