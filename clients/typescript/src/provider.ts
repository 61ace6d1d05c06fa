/** Fetches one node's proofs for `LightClient`, and verifies them against one trusted state. */

import type { NodeClient } from "./client.js";
import { ApiError, VerificationError, hasApiErrorCode } from "./errors.js";
import { findFork, getGenerationNumber } from "./forks.js";
import { type Generation, type Handoff, copyGeneration, parseHandoff } from "./generation.js";
import { type Genesis, createTrustedState } from "./genesis.js";
import {
  MAX_RECORD_COUNT,
  appendHandoffs,
  decodeRecord,
  findMissingHandoff,
  getRecords,
  listTrustedRecords,
  prependHandoffs,
} from "./history.js";
import { type SignedMessage, decodeCheckpoint, decodeHandoffStatement } from "./statement.js";
import { verifyThresholdSignature } from "./threshold.js";
import {
  type HandoffRecord,
  type TrustedState,
  areCheckpointsInConflict,
  describeEpoch,
  getLatestEpoch,
  getTrustedCheckpoint,
  verifyCheckpoint,
  verifyConsistency,
  verifyHandoffs,
} from "./verifier.js";

const PAGE_SIZE = 100;
const HANDOFF_WAIT_MS = 1000;
const MAX_GENERATION_COUNT = 1024;

/** This module throws these codes only for proofs with valid signatures. */
export function isConflict(error: unknown): error is VerificationError {
  return (
    error instanceof VerificationError &&
    ["conflicting_handoff", "conflicting_checkpoint", "conflicting_log"].includes(error.code)
  );
}

/** Reserves `not_found` for an absent entry or account. For `resource`, it becomes `stale`. */
export async function replaceNotFound<T>(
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

/** No node can announce a recovery, so its `history_replaced` becomes `stale`. */
export function discardRecoveryClaim<T>(error: T): T | ApiError {
  if (!(error instanceof ApiError)) return error;
  if (error.code !== "history_replaced") return Object.assign(error, { resumeFrom: undefined });
  return new ApiError("stale", `no handoff proves the provider's claim: ${error.message}`, true);
}

/** Returns the unverified generations of the node's history, or none if the request fails. */
export async function fetchGenerations(node: NodeClient): Promise<Generation[]> {
  try {
    const { generations } = await node.requestJson<{ generations: Generation[] }>(
      "/v1/generations",
    );
    return generations.slice(0, MAX_GENERATION_COUNT).map(copyGeneration);
  } catch {
    return [];
  }
}

export function fetchCheckpoint(node: NodeClient): Promise<SignedMessage> {
  return replaceNotFound(node, "checkpoint", node.getCheckpoint());
}

/** Returns at most `limit` handoffs, and verifies no signature. */
export async function fetchPage(
  node: NodeClient,
  from: number,
  limit: number,
  waitMs = 0,
): Promise<Handoff[]> {
  const page = await replaceNotFound(node, "handoffs", node.getHandoffs(from, limit, waitMs));
  return page.slice(0, limit).map(parseHandoff);
}

/** Verifies that the logs of the trusted checkpoint and of the verified `signed` do not diverge. */
export async function checkLog(node: NodeClient, trusted: TrustedState, signed: SignedMessage) {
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
export async function fetchOlderHistory(
  node: NodeClient,
  state: TrustedState,
  nowMs: number,
): Promise<TrustedState> {
  const missing = findMissingHandoff(state);
  if (missing === undefined) return state;
  const isExpired = ({ message }: SignedMessage) =>
    nowMs >= decodeHandoffStatement(message).timestamp_ms + state.trusting_period_ms;
  const [newest] = await fetchPage(node, missing.epoch, 1);
  if (newest && isExpired(newest) && describeEpoch(newest.message).statement_hash === missing.hash)
    return state;
  const count = Math.min(missing.epoch, MAX_RECORD_COUNT);
  const page = await fetchPage(node, missing.epoch - count + 1, count);
  const signerIndex = Math.max(page.findLastIndex(isExpired), count < missing.epoch ? 0 : -1);
  const signerHandoff = page[signerIndex];
  const signer = signerHandoff
    ? describeEpoch(signerHandoff.message)
    : createTrustedState(await node.requestJson<Genesis>("/v1/genesis")).current;
  return prependHandoffs(state, signer, page.slice(signerIndex + 1), missing.hash);
}

/** What one node has proved from the state `trusted`. It remains comparable after a failure. */
export class Verification {
  /** The state lacks `handoffs` in its history. */
  state: TrustedState;
  /** They are consecutive, and begin after the latest epoch of `trusted`. */
  readonly handoffs: Handoff[] = [];
  /** The verified handoffs of the node's history, which determine its generation. */
  records: HandoffRecord[];
  /** The cause of a failure. */
  error: unknown;
  /** The conflict is set if a valid proof of the node contradicts `trusted`. */
  conflict: VerificationError | undefined;
  /** The epoch that the node's checkpoint names. It is unverified. */
  claimedEpoch: number | undefined;
  /** Whether the call's result depends on the generation even without a conflict. */
  needsGeneration = false;
  /** Whether the node's response names another generation than the request. */
  claimsGeneration = false;
  /** The node's checkpoint, once its signature is verified. Its key may be retired. */
  checkpoint: SignedMessage | undefined;
  /** Why the source of the call has not proved that its log extends that of `checkpoint`. */
  sourceError: unknown;
  #claimedCheckpoint: SignedMessage | undefined;

  constructor(
    readonly node: NodeClient,
    readonly trusted: TrustedState,
    private readonly getTimeMs: () => number,
  ) {
    [this.state, this.records] = [trusted, getRecords(trusted)];
  }

  getGenerationNumber(): number {
    return getGenerationNumber(this.records);
  }

  /**
   * Verifies the handoffs that lead to `checkpoint`. It verifies each page before it requests the next,
   * so a node cannot send an endless chain. Short pages share one timeout, so a node cannot take one
   * for each handoff.
   */
  async followHandoffs(checkpoint: SignedMessage, maxCount = Infinity): Promise<void> {
    const { node, trusted } = this;
    const { epoch } = decodeCheckpoint(checkpoint.message);
    [this.claimedEpoch, this.#claimedCheckpoint] = [epoch, checkpoint];
    if (epoch < trusted.current.epoch) {
      throw new ApiError(
        "stale",
        `${node.url}: the checkpoint is of epoch ${epoch}, expected at least ${trusted.current.epoch}`,
        true,
      );
    }
    const lastEpoch = Math.min(epoch, getLatestEpoch(trusted).epoch + maxCount);
    let shortPageDurationMs = 0;
    while (getLatestEpoch(this.state).epoch < lastEpoch) {
      if (shortPageDurationMs > node.timeoutMs) {
        const message = `${node.url}: short pages of handoffs took more than ${node.timeoutMs} ms`;
        throw Object.assign(new ApiError("unreachable", message, true), { isTimeout: true });
      }
      const from = getLatestEpoch(this.state).epoch + 1;
      const limit = Math.min(lastEpoch - from + 1, PAGE_SIZE);
      const startTimeMs = performance.now();
      const page = await fetchPage(node, from, limit, HANDOFF_WAIT_MS);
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
      this.state = verifyHandoffs(this.state, page, this.getTimeMs());
      if (getLatestEpoch(this.state).epoch < from) {
        throw new ApiError(
          "history_unavailable",
          `${node.url}: the handoff to epoch ${from} is missing`,
          true,
        );
      }
      this.handoffs.push(...page);
      this.records = appendHandoffs(trusted, this.handoffs);
    }
  }

  /** Verifies `checkpoint`, and that its log extends the trusted one if it is higher. */
  async advanceToCheckpoint(checkpoint: SignedMessage): Promise<void> {
    await this.followHandoffs(checkpoint);
    this.state = verifyCheckpoint(this.state, checkpoint, this.getTimeMs());
    this.checkpoint = checkpoint;
    // A node that lags changes nothing, and cannot prove anything about a longer log.
    if (this.state.checkpoint !== this.trusted.checkpoint)
      await checkLog(this.node, this.trusted, checkpoint);
  }

  /**
   * Throws if the node's checkpoint shows that it does not follow the trusted chain. It verifies only
   * the first signature after `trusted`, because a call that fails saves no progress.
   */
  async checkChain(): Promise<void> {
    const checkpoint = await fetchCheckpoint(this.node);
    await this.followHandoffs(checkpoint, 1);
    if (this.handoffs.length === 0) verifyCheckpoint(this.state, checkpoint, this.getTimeMs());
  }

  /** Records `error`, and distinguishes a conflict from a lagging node and an invalid proof. */
  async diagnoseFailure(error: unknown): Promise<void> {
    this.error = discardRecoveryClaim(error);
    if (isConflict(error)) {
      this.conflict = error;
    } else if (error instanceof VerificationError || hasApiErrorCode(error, "stale")) {
      // A failed request or an invalid handoff proves no conflict, so `error` remains the cause.
      await this.#fetchFork().catch(() => undefined);
      if (this.conflict === undefined) this.#compareRetiredCheckpoint();
    }
  }

  /** A forger can retire a key with one handoff, so that key's checkpoint still proves a conflict. */
  #compareRetiredCheckpoint(): void {
    const [signed, { trusted }] = [this.#claimedCheckpoint, this];
    if (signed === undefined) return;
    const checkpoint = decodeCheckpoint(signed.message);
    const { epoch, height, timestamp_ms } = checkpoint;
    if (epoch >= trusted.current.epoch) return;
    const record = listTrustedRecords(trusted, this.getTimeMs()).find(
      (record) => decodeRecord(record).epoch === epoch + 1,
    );
    if (record === undefined || timestamp_ms < (record.min_conflict_timestamp_ms ?? 0)) return;
    try {
      const signer = { chain_id: trusted.chain_id, epoch, group_key: record.signer_key };
      verifyThresholdSignature(signer, signed);
    } catch {
      return;
    }
    this.checkpoint = signed;
    this.records = this.records.filter((record) => decodeRecord(record).epoch <= epoch);
    const known = getTrustedCheckpoint(trusted);
    if (known === undefined || !areCheckpointsInConflict(known, checkpoint)) return;
    this.conflict = new VerificationError(
      "conflicting_checkpoint",
      `the checkpoint of ${this.node.url} at height ${height} contradicts the one at height ${known.height}`,
    );
  }

  async #fetchFork(): Promise<void> {
    const { node, trusted } = this;
    const nowMs = this.getTimeMs();
    const records = listTrustedRecords(trusted, nowMs);
    if (records[0] === undefined) return;
    const from = decodeRecord(records[0]).epoch;
    const handoffs = await fetchPage(node, from, records.length);
    // A later handoff of the fork may have a higher generation.
    const nextEpoch = from + records.length;
    const laterCount = Math.min((this.claimedEpoch ?? 0) - nextEpoch + 1, MAX_RECORD_COUNT);
    if (laterCount > 0)
      handoffs.push(...(await fetchPage(node, nextEpoch, laterCount).catch(() => [])));
    const fork = await findFork(trusted, handoffs, nowMs);
    if (fork === undefined) return;
    this.records = fork.records;
    this.conflict = new VerificationError(
      "conflicting_handoff",
      `${node.url} has another valid handoff to epoch ${fork.epoch}: the chain was restored from a backup, or a key is compromised`,
    );
  }
}
