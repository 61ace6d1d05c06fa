/**
 * Fetches proofs from nodes that it does not trust. A node that sends an invalid proof is skipped.
 * The state changes only when a call succeeds, and calls run one at a time. After two valid proofs
 * have conflicted, every call throws that conflict.
 */

import { parseAccount } from "./account.js";
import { type ProvenBalance, verifyBalance } from "./balance.js";
import type { Client, NodeClient } from "./client.js";
import { ApiError, VerificationError, hasApiErrorCode } from "./errors.js";
import { type Genesis, createTrustedState } from "./genesis.js";
import {
  MAX_RECORD_COUNT,
  appendHandoffs,
  findConflictingEpoch,
  findMissingHandoff,
  listRecords,
  prependHandoffs,
} from "./history.js";
import type { LogEntry } from "./log.js";
import { type SignedMessage, decodeCheckpoint, decodeHandoffStatement } from "./statement.js";
import {
  MAX_CLOCK_DRIFT_MS,
  type Receipt,
  type TrustedState,
  describeEpoch,
  getLatestEpoch,
  getTrustedCheckpoint,
  verifyCheckpoint,
  verifyConsistency,
  verifyHandoffs,
  verifyReceipt,
} from "./verifier.js";

const PAGE_SIZE = 100;
const HANDOFF_WAIT_MS = 1000;
/** A node whose newest checkpoint is older may be partitioned from the chain. */
const MAX_CHECKPOINT_AGE_MS = 5000;
/** A silent node may be slow, so an update waits for it if the other checkpoints are older. */
const MAX_FALLBACK_AGE_MS = 120_000;

export interface Update {
  state: TrustedState;
  /** The handoffs that this call verified, oldest first. */
  handoffs: SignedMessage[];
}

export interface VerifiedReceipt extends Update {
  entry: LogEntry;
  receipt: Receipt;
}

/** A valid update, which counts only if no other node has a newer one. */
class OutdatedUpdateError<T extends Update> extends Error {
  constructor(readonly update: T) {
    super(`the checkpoint is older than ${MAX_CHECKPOINT_AGE_MS} ms`);
  }
}

/** This module throws these codes only for proofs with valid signatures. */
function isConflict(error: unknown): error is VerificationError {
  return (
    error instanceof VerificationError &&
    ["conflicting_handoff", "conflicting_checkpoint", "conflicting_log"].includes(error.code)
  );
}

/** No other node can repair these. */
function isFinalError(error: unknown): boolean {
  return (
    isConflict(error) || (error instanceof VerificationError && error.code === "trust_expired")
  );
}

/** Omits the other fields of a node's response, which no signature covers. */
function copySignedMessage({ message, signature }: SignedMessage): SignedMessage {
  return { message, signature };
}

/** Reserves `not_found` for an absent entry or account. For `resource`, it becomes `stale`. */
async function replaceNotFound<T>(
  node: NodeClient,
  resource: string,
  request: Promise<T>,
): Promise<T> {
  try {
    return await request;
  } catch (error) {
    if (!hasApiErrorCode(error, "not_found")) throw error;
    throw new ApiError("stale", `${node.url} serves no ${resource}`, true);
  }
}

/**
 * Lowers a `trusted_at_ms` that `restoreTrust` took from a fast clock, since it fails every handoff.
 * The new value is the stored checkpoint's timestamp, because `nowMs` would renew expired trust.
 */
function clampTrustStart(state: TrustedState, nowMs: number): TrustedState {
  const checkpointMs = getTrustedCheckpoint(state)?.timestamp_ms;
  if (checkpointMs === undefined) return state;
  const isAhead = state.trusted_at_ms > Math.max(nowMs, checkpointMs) + MAX_CLOCK_DRIFT_MS;
  return isAhead ? { ...state, trusted_at_ms: checkpointMs } : state;
}

/**
 * Verifies each page before it requests the next, so a node cannot send an endless chain. Short
 * pages share one timeout, so a node cannot take one for each handoff.
 */
async function fetchHandoffs(
  node: NodeClient,
  trusted: TrustedState,
  checkpoint: SignedMessage,
  nowMs: number,
  maxCount = Infinity,
): Promise<Update> {
  const { epoch } = decodeCheckpoint(checkpoint.message);
  if (epoch < trusted.current.epoch) {
    throw new ApiError(
      "stale",
      `${node.url}: the checkpoint is of epoch ${epoch}, expected at least ${trusted.current.epoch}`,
      true,
    );
  }
  let state = clampTrustStart(trusted, nowMs);
  const handoffs = [];
  const lastEpoch = Math.min(epoch, getLatestEpoch(trusted).epoch + maxCount);
  let shortPageDurationMs = 0;
  while (getLatestEpoch(state).epoch < lastEpoch) {
    if (shortPageDurationMs > node.timeoutMs) {
      const message = `${node.url}: short pages of handoffs took more than ${node.timeoutMs} ms`;
      throw Object.assign(new ApiError("unreachable", message, true), { isTimeout: true });
    }
    const from = getLatestEpoch(state).epoch + 1;
    const limit = Math.min(lastEpoch - from + 1, PAGE_SIZE);
    const startTimeMs = performance.now();
    const request = node.getHandoffs(from, limit, HANDOFF_WAIT_MS);
    const page = (await replaceNotFound(node, "handoffs", request)).slice(0, limit);
    if (page.length < limit) shortPageDurationMs += performance.now() - startTimeMs;
    // `verifyHandoffs` skips a handoff of a known epoch without verifying its signature.
    for (const [index, { message }] of page.entries()) {
      const actual = decodeHandoffStatement(message).epoch;
      if (actual === from + index) continue;
      throw new VerificationError(
        "epoch_gap",
        `${node.url}: expected the handoff to epoch ${from + index}, found the handoff to epoch ${actual}`,
      );
    }
    state = verifyHandoffs(state, page, nowMs);
    if (getLatestEpoch(state).epoch < from) {
      throw new ApiError(
        "history_unavailable",
        `${node.url}: the handoff to epoch ${from} is missing`,
        true,
      );
    }
    handoffs.push(...page.map(copySignedMessage));
  }
  return { state, handoffs };
}

/**
 * Throws if the checkpoint of `node` shows that it does not follow the trusted chain. It verifies only
 * the first signature after `trusted`, because a call that fails saves no progress.
 */
async function checkChain(node: NodeClient, trusted: TrustedState, nowMs: number): Promise<void> {
  const checkpoint = await replaceNotFound(node, "checkpoint", node.getCheckpoint());
  const { state, handoffs } = await fetchHandoffs(node, trusted, checkpoint, nowMs, 1);
  if (handoffs.length === 0) verifyCheckpoint(state, checkpoint, nowMs);
}

/** Verifies that the logs of the trusted checkpoint and of the verified `signed` do not diverge. */
async function checkLog(node: NodeClient, trusted: TrustedState, signed: SignedMessage) {
  const known = getTrustedCheckpoint(trusted);
  if (known === undefined) return;
  const received = decodeCheckpoint(signed.message);
  const [shorter, longer] =
    known.log_size <= received.log_size ? [known, received] : [received, known];
  if (shorter.log_size === 0 || shorter.log_size === longer.log_size) return;
  try {
    verifyConsistency(
      shorter,
      longer,
      await node.getConsistencyProof(shorter.log_size, longer.log_size),
    );
  } catch (error) {
    if (!(error instanceof ApiError) || error.retryable) throw error;
    // A node's `not_found` must not be read as the absence of an entry.
    throw new ApiError(
      error.code === "pruned" ? "pruned" : "history_unavailable",
      `${error.message}; add a node that can prove its log from position ${shorter.log_size} on, or start from a new state`,
      false,
    );
  }
}

/** Adds the handoffs that precede a trusted hash or a state of an earlier release to the history. */
async function fetchOlderHistory(
  node: NodeClient,
  state: TrustedState,
  nowMs: number,
): Promise<TrustedState> {
  const missing = findMissingHandoff(state);
  if (missing === undefined) return state;
  const isExpired = ({ message }: SignedMessage) =>
    nowMs >= decodeHandoffStatement(message).timestamp_ms + state.trusting_period_ms;
  const [newest] = await node.getHandoffs(missing.epoch, 1);
  if (newest && isExpired(newest) && describeEpoch(newest.message).statement_hash === missing.hash)
    return state;
  const count = Math.min(missing.epoch, MAX_RECORD_COUNT);
  const page = (await node.getHandoffs(missing.epoch - count + 1, count)).slice(0, count);
  const signerIndex = Math.max(page.findLastIndex(isExpired), count < missing.epoch ? 0 : -1);
  const signerHandoff = page[signerIndex];
  const signer = signerHandoff
    ? describeEpoch(signerHandoff.message)
    : createTrustedState(await node.requestJson<Genesis>("/v1/genesis")).current;
  return {
    ...state,
    history: await prependHandoffs(state, signer, page.slice(signerIndex + 1), missing.hash),
  };
}

export class LightClient {
  #state: TrustedState;
  /** Whether the history is known to cover the trusting period, as far as its limit allows. */
  #isHistoryComplete = false;
  /** These nodes are not asked for the history again, since each attempt verifies its signatures. */
  readonly #nodesWithInvalidHistory = new Set<NodeClient>();
  #conflict: VerificationError | undefined;
  #queue: Promise<unknown> = Promise.resolve();

  constructor(
    state: TrustedState,
    private readonly client: Client,
    private readonly getTimeMs: () => number = Date.now,
  ) {
    this.#state = state;
  }

  /** Returns the state to save, for example with `JSON.stringify`. */
  getState(): TrustedState {
    return this.#state;
  }

  /**
   * Follows the handoffs to a recent checkpoint, or else to the newest one that any node has. Call it
   * within each trusting period, which counts from the `trusted_at_ms` of the resulting state.
   */
  updateState(): Promise<Update> {
    const fetchUpdate = async (node: NodeClient) => {
      const checkpoint = await replaceNotFound(node, "checkpoint", node.getCheckpoint());
      const ageMs = this.getTimeMs() - decodeCheckpoint(checkpoint.message).timestamp_ms;
      const { state, handoffs } = await fetchHandoffs(
        node,
        this.#state,
        checkpoint,
        this.getTimeMs(),
      );
      const verified = verifyCheckpoint(state, checkpoint, this.getTimeMs());
      // A node that lags changes nothing, and cannot prove anything about a longer log.
      if (verified.checkpoint !== state.checkpoint) await checkLog(node, state, checkpoint);
      const update = { state: verified, handoffs };
      if (ageMs > MAX_CHECKPOINT_AGE_MS) throw new OutdatedUpdateError(update);
      return update;
    };
    return this.#applyUpdate(fetchUpdate);
  }

  /** Returns the verified entry at `position`. Check its `id` and its `outcome`. */
  fetchReceipt(position: number): Promise<VerifiedReceipt> {
    return this.#applyUpdate(async (node) => {
      const { leaf, proof, checkpoint } = await node.getReceipt(position);
      const receipt = { leaf, proof, checkpoint: copySignedMessage(checkpoint) };
      const update = await fetchHandoffs(node, this.#state, receipt.checkpoint, this.getTimeMs());
      const { state, entry } = verifyReceipt(update.state, receipt, this.getTimeMs());
      if (entry.position !== position) {
        throw new VerificationError(
          "invalid_inclusion_proof",
          `${node.url} sent the receipt of position ${entry.position}, expected ${position}`,
        );
      }
      await checkLog(node, update.state, receipt.checkpoint);
      return { state, handoffs: update.handoffs, entry, receipt };
    });
  }

  /**
   * Returns the verified balance at a checkpoint that includes the entry at `minPosition`. Without
   * it, a node may present an old balance. The error `not_found` is a node's word: it has no proof.
   */
  fetchBalance(account: string, minPosition?: number): Promise<Update & ProvenBalance> {
    return this.#applyUpdate(async (node) => {
      const expected = parseAccount(account);
      const proof = await node.getBalanceProof(expected, minPosition);
      const update = await fetchHandoffs(node, this.#state, proof.checkpoint, this.getTimeMs());
      const { state, proven } = verifyBalance(update.state, proof, this.getTimeMs());
      const minLogSize = (minPosition ?? -1) + 1;
      if (proven.account !== expected || proven.log_size < minLogSize) {
        throw new VerificationError(
          "invalid_balance_proof",
          `${node.url} sent account ${proven.account} at log size ${proven.log_size}, expected ${expected} at ${minLogSize} or later`,
        );
      }
      await checkLog(node, update.state, proof.checkpoint);
      return { state, handoffs: update.handoffs, ...proven };
    });
  }

  /** Returns a conflict if `node` has another signed handoff for an epoch that this client verified. */
  async #findHandoffConflict(node: NodeClient): Promise<VerificationError | undefined> {
    const records = listRecords(this.#state, this.getTimeMs());
    if (records[0] === undefined) return undefined;
    const handoffs = await node.getHandoffs(records[0].signer.epoch + 1, records.length);
    const epoch = findConflictingEpoch(records, handoffs);
    if (epoch === undefined) return undefined;
    return new VerificationError(
      "conflicting_handoff",
      `${node.url} has another valid handoff to epoch ${epoch}: the chain was restored from a backup, or a key is compromised`,
    );
  }

  /**
   * Asks `validNodes`, and then each other node once. A failure leaves the update valid, and the next
   * call tries again.
   */
  async #completeHistory(validNodes: ReadonlySet<NodeClient>): Promise<void> {
    if (this.#isHistoryComplete) return;
    const fetchHistory = async (node: NodeClient) => {
      if (this.#nodesWithInvalidHistory.has(node)) return undefined;
      try {
        return await fetchOlderHistory(node, this.#state, this.getTimeMs());
      } catch (error) {
        if (
          error instanceof VerificationError &&
          ["invalid_signature", "malformed"].includes(error.code)
        )
          this.#nodesWithInvalidHistory.add(node);
        return undefined;
      }
    };
    const fetchFromOtherNode = async (node: NodeClient) => {
      const result = validNodes.has(node) ? undefined : await fetchHistory(node);
      if (result === undefined) throw new Error(`${node.url} supplied no valid history`);
      return result;
    };
    let state: TrustedState | undefined;
    for (const node of validNodes) state ??= await fetchHistory(node);
    state ??= await this.client
      .runWithFailover(fetchFromOtherNode, isFinalError, () => true)
      .catch(() => undefined);
    if (state !== undefined) [this.#state, this.#isHistoryComplete] = [state, true];
  }

  #applyUpdate<T extends Update>(fetchUpdate: (node: NodeClient) => Promise<T>): Promise<T> {
    const outdatedUpdates: T[] = [];
    const validNodes = new Set<NodeClient>();
    const runAttempt = async (node: NodeClient) => {
      try {
        const update = await fetchUpdate(node).catch(async (error: unknown) => {
          if (hasApiErrorCode(error, "not_found"))
            await checkChain(node, this.#state, this.getTimeMs());
          throw error;
        });
        validNodes.add(node);
        return update;
      } catch (error) {
        if (error instanceof OutdatedUpdateError) {
          validNodes.add(node);
          outdatedUpdates.push(error.update as T);
        } else if (isConflict(error)) {
          this.#conflict ??= error;
        } else if (error instanceof VerificationError || hasApiErrorCode(error, "stale")) {
          // A failed request or an invalid handoff proves no conflict, so `error` remains the cause.
          const conflict = await this.#findHandoffConflict(node).catch(() => undefined);
          this.#conflict ??= conflict;
        }
        throw this.#conflict ?? error;
      }
    };
    const checkConflict = () => {
      if (this.#conflict !== undefined) throw this.#conflict;
    };
    const endsRetries = (error: unknown) =>
      error instanceof OutdatedUpdateError || hasApiErrorCode(error, "not_found");
    // A short trusting period lowers the limit, so that a slow node can renew the trust in time.
    const isFallbackTooOld = ({ state }: T) =>
      this.getTimeMs() - state.trusted_at_ms >
      Math.min(MAX_FALLBACK_AGE_MS, state.trusting_period_ms / 4);
    // Without any valid update, the only answer is a `not_found`, which has no proof.
    const awaitsSilentNodes = () => outdatedUpdates.every(isFallbackTooOld);
    const selectNewestUpdate = (error: unknown) => {
      const [newest] = outdatedUpdates.sort(
        (first, second) => second.state.trusted_at_ms - first.state.trusted_at_ms,
      );
      if (newest === undefined || isFinalError(error)) throw error;
      return newest;
    };
    const result = this.#queue.then(async () => {
      checkConflict();
      const update = await this.client
        .runWithFailover(runAttempt, isFinalError, endsRetries, awaitsSilentNodes)
        .catch(selectNewestUpdate);
      checkConflict();
      const history = appendHandoffs(this.#state, update.handoffs);
      this.#state = { ...update.state, ...(history && { history }) };
      await this.#completeHistory(validNodes);
      return { ...update, state: this.#state };
    });
    this.#queue = Promise.allSettled([result]);
    return result;
  }
}
