/**
 * Runs an operation on whichever node works.
 *
 * The client moves to the next node after a retryable error, and pauses after each round of nodes. It also
 * moves on from a silent node, whose attempt stays open. A node that responds is asked first the next
 * time, and a silent one last. A submission skips a node whose `SendWindow` is full, and waits while
 * all are. It also moves on once from a node that executes late, within a budget of transactions.
 */

import { Backoff } from "./backoff.js";
import type { NodeClient } from "./client.js";
import { ApiError, hasApiErrorCode } from "./errors.js";
import { HeartbeatMonitor } from "./heartbeats.js";
import { SendQueue, SendWindow } from "./window.js";

const MAX_CONCURRENT_ATTEMPTS = 3;
/** A hedge is an attempt that starts while another is open. After a burst, each costs ten successes. */
const MAX_HEDGE_BURST = 1024;
const HEDGES_PER_SUCCESS = 0.1;
/** Past either limit, a hedge starts only if the nodes of all open attempts stay silent this long. */
const SILENCE_CONFIRMATION_MS = 1000;
/** The burst of transactions that may leave nodes which are behind. Each then costs ten successes. */
const MAX_LAG_HEDGE_BURST = 8192;

interface Node {
  client: NodeClient;
  monitor: HeartbeatMonitor;
  window: SendWindow;
}

type Operation<T> = (node: NodeClient, window: SendWindow) => Promise<T>;

/** Calls `startAttempt` unless the node is to be skipped in this round. */
type Scheduler = (node: Node, startAttempt: () => void) => Promise<void> | void;

type Outcome<T> = { node: Node } & ({ value: T } | { error: unknown });

function createUnsentError(): ApiError {
  return new ApiError("overloaded", "the transaction was not sent: no node had capacity", true);
}

/** The attempts of one operation. */
class Attempts<T> {
  readonly openNodes = new Set<Node>();
  /** These nodes failed with an error that is not retryable. */
  readonly refusingNodes = new Set<Node>();
  /** This is the first success or final error. */
  outcome: Outcome<T> | undefined;
  /** This is the first error for which `endsRetries` holds. */
  terminalError: unknown;
  hasLeftLaggingNode = false;
  #permanentError: unknown;
  /** The last error of each node that may still succeed, oldest first. */
  readonly #transientErrors = new Map<Node, ApiError>();
  #notifyChange: (() => void) | undefined;

  constructor(
    private readonly isFinal: (error: unknown) => boolean,
    private readonly endsRetries: (error: unknown) => boolean,
    /** The count is 0 for a read. */
    readonly transactionCount = 0,
  ) {}

  /** Returns the shortest retry time of the overloaded nodes. */
  getRetryAfterMs(): number {
    const timesMs = [...this.#transientErrors.values()].flatMap(
      (error) => error.retryAfterMs ?? [],
    );
    return timesMs.length > 0 ? Math.min(...timesMs) : 0;
  }

  /** Returns whether only a full window keeps `node` from this operation. */
  isCandidate(node: Node): boolean {
    const error = this.#transientErrors.get(node);
    const hasFailed = this.refusingNodes.has(node) || (error && error.code !== "overloaded");
    return !hasFailed && !this.openNodes.has(node);
  }

  getLastError(): unknown {
    const transientError = [...this.#transientErrors.values()].at(-1);
    const error = this.terminalError ?? this.#permanentError ?? transientError;
    if (error === undefined) return createUnsentError();
    // An unavailable node may have what the others have pruned.
    return hasApiErrorCode(error, "pruned") ? (transientError ?? error) : error;
  }

  async runAttempt(node: Node, request: (onChange: () => void) => Promise<T>): Promise<void> {
    this.openNodes.add(node);
    try {
      const value = await request(() => this.#notifyChange?.());
      this.outcome ??= { node, value };
    } catch (error) {
      this.#transientErrors.delete(node);
      if (this.endsRetries(error)) this.terminalError ??= error;
      if (this.isFinal(error)) {
        this.outcome ??= { node, error };
      } else if (error instanceof ApiError && error.retryable) {
        this.#transientErrors.set(node, error);
      } else {
        this.#permanentError = error;
        this.refusingNodes.add(node);
      }
    }
    this.openNodes.delete(node);
    this.#notifyChange?.();
  }

  /** After a terminal error, it abandons nodes that stay silent, unless `awaitsSilentNodes` holds. */
  async waitForOpenNodes(awaitsSilentNodes: () => boolean): Promise<void> {
    const hasEnded = () => this.outcome !== undefined || this.openNodes.size === 0;
    const canReturn = () =>
      hasEnded() ||
      (this.terminalError !== undefined && !awaitsSilentNodes() && this.areOpenNodesSilent());
    do {
      await this.waitUntil(canReturn);
      if (!hasEnded()) await this.waitUntil(hasEnded, SILENCE_CONFIRMATION_MS);
    } while (!canReturn());
  }

  areOpenNodesSilent(): boolean {
    return [...this.openNodes].every(({ monitor }) => monitor.isSilent());
  }

  /** Returns when `isDone` holds, the operation has its outcome, or `timeoutMs` has passed. */
  async waitUntil(isDone: () => boolean, timeoutMs?: number): Promise<void> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    await new Promise<void>((resolve) => {
      if (timeoutMs !== undefined) timer = setTimeout(resolve, timeoutMs);
      this.#notifyChange = () => {
        if (this.outcome !== undefined || isDone()) resolve();
      };
      this.#notifyChange();
    });
    clearTimeout(timer);
  }
}

export class NodePool {
  /** They are in order of preference. The array is replaced and never changed. */
  #nodes: readonly Node[];
  #hedgeBudget = MAX_HEDGE_BURST;
  #lagHedgeBudget = MAX_LAG_HEDGE_BURST;
  readonly #queue = new SendQueue();

  constructor(
    clients: readonly NodeClient[],
    private readonly retryTimeoutMs: number,
  ) {
    this.#nodes = clients.map((client) => ({
      client,
      monitor: new HeartbeatMonitor(client.streamHeartbeats.bind(client)),
      window: new SendWindow(),
    }));
  }

  runOperation<T>(
    operation: (node: NodeClient) => Promise<T>,
    isFinal: (error: unknown) => boolean,
    endsRetries: (error: unknown) => boolean = () => false,
    awaitsSilentNodes: () => boolean = () => false,
  ): Promise<T> {
    const attempts = new Attempts<T>(isFinal, endsRetries);
    const startImmediately: Scheduler = (_node, startAttempt) => {
      startAttempt();
    };
    return this.#runRounds(
      (node) => operation(node),
      attempts,
      startImmediately,
      awaitsSilentNodes,
    );
  }

  /** Like `runOperation`, within the nodes' windows. `operation` counts its requests in the window. */
  runSubmission<T>(
    transactionCount: number,
    operation: Operation<T>,
    isFinal: (error: unknown) => boolean = () => false,
    endsRetries: (error: unknown) => boolean = () => false,
  ): Promise<T> {
    const attempts = new Attempts<T>(isFinal, endsRetries, transactionCount);
    const startedAtMs = performance.now();
    let isRetry = false;
    const waitForWindow: Scheduler = async (node, startAttempt) => {
      // Without the shorter timeout, sustained overload would send each transaction after its expiry.
      const deadlineMs = startedAtMs + this.retryTimeoutMs / (isRetry ? 1 : 2);
      const retryKey = isRetry ? this.#describeCandidates(node, attempts) : undefined;
      await this.#queue.waitForTurn(retryKey, () => {
        if (attempts.outcome !== undefined) return true;
        if (node.window.hasCapacity()) {
          isRetry = true;
          startAttempt();
          return true;
        }
        const hasAlternative = this.#nodes.some(
          (other) => attempts.isCandidate(other) && other.window.hasCapacity(),
        );
        if (hasAlternative || performance.now() < deadlineMs) return hasAlternative;
        if (!isRetry) attempts.terminalError ??= createUnsentError();
        return true;
      });
    };
    return this.#runRounds(operation, attempts, waitForWindow, () => false);
  }

  /** Returns the URLs of the nodes whose capacity ends the wait of `attempts` for `node`. */
  #describeCandidates<T>(node: Node, attempts: Attempts<T>): string {
    const candidates = this.#nodes.filter((other) => other === node || attempts.isCandidate(other));
    return String(candidates.map(({ client }) => client.url).sort());
  }

  async #runRounds<T>(
    operation: Operation<T>,
    attempts: Attempts<T>,
    scheduleAttempt: Scheduler,
    awaitsSilentNodes: () => boolean,
  ): Promise<T> {
    const [nodes, backoff] = [this.#nodes, new Backoff()];
    const deadlineMs = performance.now() + this.retryTimeoutMs;
    for (;;) {
      for (const node of nodes) await this.#tryNode(node, operation, attempts, scheduleAttempt);
      const backoffMs = backoff.sampleDelayMs(attempts.getRetryAfterMs());
      const hasEnded =
        attempts.outcome !== undefined ||
        attempts.terminalError !== undefined ||
        attempts.refusingNodes.size === nodes.length;
      if (hasEnded || performance.now() + backoffMs >= deadlineMs) break;
      await attempts.waitUntil(() => false, backoffMs);
    }
    await attempts.waitForOpenNodes(awaitsSilentNodes);
    const { outcome } = attempts;
    if (outcome === undefined) throw attempts.getLastError();
    if ("error" in outcome) throw outcome.error;
    this.#hedgeBudget = Math.min(this.#hedgeBudget + HEDGES_PER_SUCCESS, MAX_HEDGE_BURST);
    const refill = HEDGES_PER_SUCCESS * attempts.transactionCount;
    this.#lagHedgeBudget = Math.min(this.#lagHedgeBudget + refill, MAX_LAG_HEDGE_BURST);
    const { monitor } = outcome.node;
    if (!monitor.isSilent() && !monitor.isBehind())
      this.#rotateNodes(this.#nodes.indexOf(outcome.node));
    return outcome.value;
  }

  /** Returns when the node's attempt has ended, the node is silent, or a submission may leave it. */
  async #tryNode<T>(
    node: Node,
    operation: Operation<T>,
    attempts: Attempts<T>,
    scheduleAttempt: Scheduler,
  ): Promise<void> {
    const { openNodes } = attempts;
    if (attempts.outcome !== undefined || attempts.refusingNodes.has(node)) return;
    if (!openNodes.has(node)) {
      if (openNodes.size > 0 && !(await this.#acquireHedge(attempts))) return;
      const request = () => operation(node.client, node.window);
      await scheduleAttempt(node, () => {
        void attempts.runAttempt(node, (onChange) =>
          this.#nodes.length > 1 ? node.monitor.monitorRequest(request, onChange) : request(),
        );
      });
    }
    const { monitor } = node;
    await attempts.waitUntil(
      () => !openNodes.has(node) || monitor.isSilent() || this.#acquireLagHedge(node, attempts),
    );
    if ((monitor.isSilent() || monitor.isBehind()) && node === this.#nodes[0]) this.#rotateNodes(1);
  }

  /** Returns whether the submission of `attempts` leaves `node` because that is behind. */
  #acquireLagHedge<T>(node: Node, attempts: Attempts<T>): boolean {
    const { hasLeftLaggingNode, transactionCount } = attempts;
    if (hasLeftLaggingNode || transactionCount === 0 || !node.monitor.isBehind()) return false;
    if (this.#lagHedgeBudget < transactionCount || this.#hedgeBudget < 1) return false;
    this.#lagHedgeBudget -= transactionCount;
    return (attempts.hasLeftLaggingNode = true);
  }

  /** Returns whether another attempt may start while those of `attempts` are open. */
  async #acquireHedge<T>(attempts: Attempts<T>): Promise<boolean> {
    const { openNodes } = attempts;
    if (openNodes.size < MAX_CONCURRENT_ATTEMPTS && this.#hedgeBudget >= 1) {
      this.#hedgeBudget -= 1;
      return true;
    }
    await attempts.waitUntil(() => openNodes.size === 0, SILENCE_CONFIRMATION_MS);
    return attempts.outcome === undefined && attempts.areOpenNodesSilent();
  }

  #rotateNodes(firstIndex: number): void {
    this.#nodes = [...this.#nodes.slice(firstIndex), ...this.#nodes.slice(0, firstIndex)];
  }
}
