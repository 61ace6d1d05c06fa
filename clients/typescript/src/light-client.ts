/**
 * Fetches proofs from nodes that it does not trust. A call takes the first valid proof, and compares
 * it with every other node. A node that sends an invalid proof or is in a lower generation is skipped.
 * Only a page within the log that the previous call has compared needs no comparison.
 * The state changes only when a call succeeds, and calls run one at a time. After two valid proofs
 * have conflicted, every call throws that conflict.
 */

import { parseAccount } from "./account.js";
import { verifyBacklogPage } from "./backlog.js";
import { type ProvenBalance, verifyBalance } from "./balance.js";
import type { Client, NodeClient } from "./client.js";
import { NodeComparison, isTimeout } from "./comparison.js";
import { ApiError, VerificationError, hasApiErrorCode } from "./errors.js";
import { findNewestGeneration, findReplacement, getGenerationNumber } from "./forks.js";
import type { Handoff } from "./generation.js";
import {
  appendHandoffs,
  createPreimageAdder,
  decodeRecord,
  getRecords,
  replaceRecords,
} from "./history.js";
import type { Cursor, LogEntry, LogPage } from "./log.js";
import { checkPageGeneration, fetchProvenGeneration } from "./page-generation.js";
import { verifyPage } from "./page.js";
import {
  Verification,
  checkLog,
  fetchCheckpoint,
  fetchOlderHistory,
  fetchPage,
} from "./provider.js";
import { type ProvenValue, verifyStateValue } from "./state.js";
import { decodeCheckpoint } from "./statement.js";
import { type Receipt, type TrustedState, getLatestEpoch, verifyReceipt } from "./verifier.js";

/** A node whose newest checkpoint is older may be partitioned from the chain. */
const MAX_CHECKPOINT_AGE_MS = 5000;
/** A silent node may be slow, so an update waits for it if the other checkpoints are older. */
const MAX_FALLBACK_AGE_MS = 120_000;

export interface LightClientOptions {
  /** A call throws `too_few_providers` unless it has compared this many nodes. The default is 1. */
  minProviders?: number;
}

export interface Update {
  state: TrustedState;
  /** The handoffs that this call verified, oldest first. */
  handoffs: Handoff[];
  /** The nodes that this call did not compare: those that failed, were silent or are in a lower generation. */
  uncompared_providers: { url: string; cause: string }[];
}

export interface VerifiedReceipt extends Update {
  entry: LogEntry;
  receipt: Receipt;
}

/** Fetches and verifies one node's proof, and returns its content. */
type FetchProof<T> = (verification: Verification) => Promise<ProofResult<T>>;

interface ProofResult<T> {
  content: T;
  isOutdated?: boolean;
  /** The content lies within the log that the previous call has compared, and changes no state. */
  isCompared?: boolean;
}

interface Candidate<T> extends ProofResult<T> {
  source: Verification;
}

/** A valid checkpoint, which counts only if no other node has a newer one. */
class OutdatedCheckpointError extends Error {
  constructor() {
    super(`the checkpoint is older than ${MAX_CHECKPOINT_AGE_MS} ms`);
  }
}

function hasVerificationCode(error: unknown, ...codes: string[]): boolean {
  return error instanceof VerificationError && codes.includes(error.code);
}

/** No other node can repair it. */
function isExpiry(error: unknown): boolean {
  return hasVerificationCode(error, "trust_expired");
}

/** After a node's `history_replaced`, only a node of the discarded history could serve the cursor. */
function isFinal(error: unknown): boolean {
  return isExpiry(error) || hasApiErrorCode(error, "history_replaced");
}

function createGenerationError(verification: Verification, expected: number): ApiError {
  const [{ url }, actual] = [verification.node, verification.getGenerationNumber()];
  const message = `${url} is in generation ${actual}, which generation ${expected} replaces`;
  return new ApiError("stale", message, true);
}

/**
 * If the first checkpoint is more than 5 s old, `updateState` asks each other node once and takes the
 * newest. A silent node gets its full timeout if the newest checkpoint is older than 2 minutes or a
 * quarter of the trusting period.
 *
 * `not_found` has no proof, so it is thrown only after every node has responded or timed out, and later
 * calls wait meanwhile. It does not count from a node whose checkpoint is unavailable, is of another
 * chain or has a retired key.
 */
export class LightClient {
  #state: TrustedState;
  /** This is `#state` with the handoffs and preimages that failed calls have added to its history. */
  #trusted: TrustedState;
  /** Whether the history is known to cover the trusting period, as far as its limit allows. */
  #isHistoryComplete = false;
  /** Whether the nodes were asked for a preimage that the saved history may lack. */
  #hasRequestedPreimage = false;
  /** These nodes are not asked for the history again, since each attempt verifies its signatures. */
  readonly #nodesWithInvalidHistory = new Set<NodeClient>();
  readonly #comparison: NodeComparison;
  readonly #minProviders: number;
  #conflict: VerificationError | undefined;
  /** The `uncompared_providers` of the previous call, if that call has succeeded. */
  #uncomparedProviders: Update["uncompared_providers"] | undefined;
  #queue: Promise<unknown> = Promise.resolve();

  constructor(
    state: TrustedState,
    private readonly client: Client,
    private readonly getTimeMs: () => number = Date.now,
    { minProviders = 1 }: LightClientOptions = {},
  ) {
    const nodeCount = this.#listNodes().length;
    if (!Number.isInteger(minProviders) || minProviders < 1 || minProviders > nodeCount)
      throw new TypeError(`minProviders is ${minProviders}, expected 1 to ${nodeCount}`);
    [this.#state, this.#trusted, this.#minProviders] = [state, state, minProviders];
    this.#comparison = new NodeComparison(getTimeMs);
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
    return this.#enqueueCall(async (verification) => {
      const checkpoint = await fetchCheckpoint(verification.node);
      const ageMs = this.getTimeMs() - decodeCheckpoint(checkpoint.message).timestamp_ms;
      await verification.advanceToCheckpoint(checkpoint);
      return { content: {}, isOutdated: ageMs > MAX_CHECKPOINT_AGE_MS };
    });
  }

  /** Returns the verified entry at `position`. Check its `id` and its `outcome`. */
  fetchReceipt(position: number): Promise<VerifiedReceipt> {
    return this.#enqueueCall(async (verification) => {
      const { node, trusted } = verification;
      const { leaf, proof, checkpoint } = await node.getReceipt(position);
      // No signature covers the other fields of the response.
      const { message, signature } = checkpoint;
      const receipt = { leaf, proof, checkpoint: { message, signature } };
      await verification.followHandoffs(checkpoint);
      const { state, entry } = verifyReceipt(verification.state, receipt, this.getTimeMs());
      if (entry.position !== position) {
        throw new VerificationError(
          "invalid_inclusion_proof",
          `${node.url} sent the receipt of position ${entry.position}, expected ${position}`,
        );
      }
      await checkLog(node, trusted, checkpoint);
      verification.state = state;
      return { content: { entry, receipt } };
    });
  }

  /**
   * Returns up to 5,000 verified entries from `cursor` on, after waiting up to `waitMs` for the first.
   * They are those that `account` sent or received, or all entries without one. Continue from
   * `getNextCursor(page)`, or after the `ApiError` `history_replaced` from its `resumeFrom`.
   */
  async fetchEntries(
    account: string | undefined,
    cursor: Cursor,
    waitMs = 0,
  ): Promise<Update & LogPage> {
    const result = await this.#enqueueCall(async (verification) => {
      const { node, trusted } = verification;
      const request = {
        from: cursor.position,
        account: account === undefined ? undefined : parseAccount(account),
      };
      const response = await node.getReceiptPage(request.account, cursor, waitMs);
      const isTrustValid = this.getTimeMs() < trusted.trusted_at_ms + trusted.trusting_period_ms;
      const isSameGeneration =
        response.generation === cursor.generation &&
        verification.getGenerationNumber() <= cursor.generation;
      if (this.#uncomparedProviders && isTrustValid && isSameGeneration) {
        const page = await verifyBacklogPage(node, trusted, response, request);
        if (page) return { content: page, isCompared: true };
      }
      await verification.followHandoffs(response.checkpoint);
      const { state, page } = verifyPage(verification.state, response, request, this.getTimeMs());
      await checkLog(node, trusted, response.checkpoint);
      verification.needsGeneration = true;
      const claimed = page.generation === cursor.generation ? 0 : page.generation;
      checkPageGeneration(
        cursor,
        page.generation,
        await fetchProvenGeneration(verification, claimed),
      );
      verification.state = state;
      return { content: page };
    });
    // The comparison may have supplied a preimage that the page's node has withheld.
    const proven = findNewestGeneration(getRecords(result.state));
    if (proven && proven.number > result.generation)
      checkPageGeneration(cursor, result.generation, proven);
    return result;
  }

  /**
   * Returns the verified balance at a checkpoint that includes the entry at `minPosition`. Without
   * it, a node may present an old balance. The error `not_found` is a node's word: it has no proof.
   */
  fetchBalance(account: string, minPosition?: number): Promise<Update & ProvenBalance> {
    return this.#enqueueCall(async (verification) => {
      const { node, trusted } = verification;
      const expected = parseAccount(account);
      const proof = await node.getBalanceProof(expected, minPosition);
      await verification.followHandoffs(proof.checkpoint);
      const { state, proven } = verifyBalance(verification.state, proof, this.getTimeMs());
      const minLogSize = (minPosition ?? -1) + 1;
      if (proven.account !== expected || proven.log_size < minLogSize) {
        throw new VerificationError(
          "invalid_balance_proof",
          `${node.url} sent account ${proven.account} at log size ${proven.log_size}, expected ${expected} at ${minLogSize} or later`,
        );
      }
      await checkLog(node, trusted, proof.checkpoint);
      verification.state = state;
      return { content: proven };
    });
  }

  /**
   * Returns the verified value of `key` in the application's state map, at a checkpoint that includes
   * the entry at `minPosition`. Without it, a node may present an old value.
   */
  fetchStateValue(key: string, minPosition?: number): Promise<Update & ProvenValue> {
    return this.#enqueueCall(async (verification) => {
      const { node, trusted } = verification;
      const proof = { ...(await node.getStateProof(key, minPosition)), key };
      await verification.followHandoffs(proof.checkpoint);
      const { state, proven } = verifyStateValue(verification.state, proof, this.getTimeMs());
      const minLogSize = (minPosition ?? -1) + 1;
      if (proven.log_size < minLogSize) {
        throw new VerificationError(
          "invalid_state_proof",
          `${node.url} sent log size ${proven.log_size}, expected ${minLogSize} or later`,
        );
      }
      await checkLog(node, trusted, proof.checkpoint);
      verification.state = state;
      return { content: proven };
    });
  }

  /** A URL that is listed twice is one node. */
  #listNodes(): NodeClient[] {
    return [...new Map(this.client.nodes.map((node) => [node.url, node])).values()];
  }

  #enqueueCall<T>(fetchProof: FetchProof<T>): Promise<Update & T> {
    const result = this.#queue.then(() => this.#runCall(fetchProof));
    this.#queue = result.then(
      ({ uncompared_providers }) => (this.#uncomparedProviders = uncompared_providers),
      () => (this.#uncomparedProviders = undefined),
    );
    return result;
  }

  /** Repeats the call whenever the comparison shows that its source is in a lower generation. */
  async #runCall<T>(fetchProof: FetchProof<T>): Promise<Update & T> {
    if (this.#conflict !== undefined) throw this.#conflict;
    const attempts: Verification[] = [];
    for (let minGeneration = 0; ;) {
      const { source, content, isCompared } = await this.#fetchCandidate(
        fetchProof,
        attempts,
        minGeneration,
      );
      // After a failed attempt, the comparison must decide whether that node has a conflict.
      if (isCompared && attempts.length === 1) {
        const uncompared_providers = this.#uncomparedProviders ?? [];
        return { ...content, state: this.#state, handoffs: [], uncompared_providers };
      }
      await this.#completeHistory(source.node);
      source.records = appendHandoffs(this.#trusted, source.handoffs);
      const nodes = this.#listNodes();
      const needsRequest = ({ url }: NodeClient) =>
        url !== source.node.url &&
        !attempts.some(({ node, error }) => node.url === url && isTimeout(error));
      const witnesses = await this.#comparison.compareNodes(
        source.node,
        replaceRecords(source.state, source.records),
        nodes.filter(needsRequest),
        Math.max(Math.floor(nodes.length / 2), this.#minProviders - 1),
      );
      const all = [...attempts, ...witnesses];
      await this.#sharePreimages(all, source);
      minGeneration = Math.max(minGeneration, this.#findHighestGeneration(all));
      if (source.getGenerationNumber() < minGeneration) continue;
      // `source` shows that its generation contains the state, so a conflict is a fork.
      this.#conflict = all.find(
        (other) => other.conflict && other.getGenerationNumber() === minGeneration,
      )?.conflict;
      if (this.#conflict !== undefined) throw this.#conflict;
      const uncompared_providers = this.#listUncompared(source, attempts, witnesses);
      this.#state = this.#trusted = replaceRecords(source.state, source.records);
      return { ...content, state: this.#state, handoffs: source.handoffs, uncompared_providers };
    }
  }

  #findHighestGeneration(verifications: readonly Verification[]): number {
    const numbers = verifications.map((verification) => verification.getGenerationNumber());
    return Math.max(getGenerationNumber(getRecords(this.#trusted)), ...numbers);
  }

  /** Throws if fewer than `minProviders` nodes were compared. */
  #listUncompared(source: Verification, attempts: Verification[], witnesses: Verification[]) {
    const [nodes, generation] = [this.#listNodes(), source.getGenerationNumber()];
    const uncompared = nodes.flatMap(({ url }) => {
      const hasUrl = ({ node }: Verification) => node.url === url;
      const witness = witnesses.find(hasUrl);
      if (hasUrl(source) || (witness && !witness.error)) return [];
      const error =
        witness && witness.getGenerationNumber() < generation
          ? createGenerationError(witness, generation)
          : (witness ?? attempts.findLast(hasUrl))?.error;
      return [{ url, cause: error instanceof Error ? error.message : "it is silent" }];
    });
    const actual = nodes.length - uncompared.length;
    if (actual >= this.#minProviders) return uncompared;
    const causes = uncompared.map(({ url, cause }) => `; ${url}: ${cause}`).join("");
    const message = `only ${actual} providers were compared, expected at least ${this.#minProviders}`;
    throw new ApiError("too_few_providers", message + causes, true);
  }

  /**
   * Returns the first valid proof of the highest known generation, and adds each attempt to `attempts`.
   * A conflict is final only after the other nodes were asked, since one may prove a higher generation.
   */
  async #fetchCandidate<T>(
    fetchProof: FetchProof<T>,
    attempts: Verification[],
    minGeneration: number,
  ): Promise<Candidate<T>> {
    const candidates: Candidate<T>[] = [];
    const getGeneration = () => Math.max(minGeneration, this.#findHighestGeneration(attempts));
    const isCurrent = (attempt: Verification) => attempt.getGenerationNumber() >= getGeneration();
    const listFallbacks = () => candidates.filter(({ source }) => isCurrent(source));
    const runAttempt = async (node: NodeClient) => {
      const source = new Verification(node, this.#trusted, this.getTimeMs);
      const result = await fetchProof(source)
        .catch(async (error: unknown) => {
          // A recovered node may lack the entry because the trusted history was replaced.
          if (hasApiErrorCode(error, "not_found")) {
            if (isCurrent(source)) await source.checkChain();
            else await source.advanceToCheckpoint(await fetchCheckpoint(node));
          }
          throw error;
        })
        .catch((error: unknown) => source.diagnoseFailure(error));
      attempts.push(source);
      // A preimage that arrives later can show that this node's generation is the highest.
      if (result) candidates.push({ source, content: result.content });
      if (source.claimedEpoch !== undefined && !isExpiry(source.error) && !isCurrent(source))
        throw createGenerationError(source, getGeneration());
      if (!result) throw source.conflict ?? source.error;
      if (!result.isOutdated) return { source, ...result };
      throw new OutdatedCheckpointError();
    };
    const endsRetries = (error: unknown) =>
      error instanceof OutdatedCheckpointError ||
      hasApiErrorCode(error, "not_found") ||
      attempts.some(({ conflict }) => conflict === error);
    // A short trusting period lowers the limit, so that a slow node can renew the trust in time.
    const isFallbackTooOld = ({ source: { state } }: Candidate<T>) =>
      this.getTimeMs() - state.trusted_at_ms >
      Math.min(MAX_FALLBACK_AGE_MS, state.trusting_period_ms / 4);
    // Without any valid update, the only response is a `not_found`, which has no proof.
    const awaitsSilentNodes = () => listFallbacks().every(isFallbackTooOld);
    try {
      return await this.client.runWithFailover(runAttempt, isFinal, endsRetries, awaitsSilentNodes);
    } catch (error) {
      if (isFinal(error)) throw error;
      await this.#sharePreimages(attempts);
      const [newest] = listFallbacks().sort(
        (first, second) => second.source.state.trusted_at_ms - first.source.state.trusted_at_ms,
      );
      if (newest !== undefined) return newest;
      throw this.#selectError(error, attempts, getGeneration());
    }
  }

  /** Returns the cause of a call without a valid proof. A response of a lower generation does not count. */
  #selectError(error: unknown, attempts: readonly Verification[], generation: number): unknown {
    const isCurrent = (attempt: Verification) => attempt.getGenerationNumber() === generation;
    const records = getRecords(this.#trusted);
    const conflicting = attempts.find((attempt) => attempt.conflict && isCurrent(attempt));
    if (conflicting) {
      this.#conflict = findReplacement(records, conflicting.records) ?? conflicting.conflict;
      return this.#conflict;
    }
    const hasLaterEpoch = getLatestEpoch(this.#trusted).epoch > 0;
    const mayBeFork = hasVerificationCode(error, "invalid_signature", "wrong_predecessor");
    if (mayBeFork && hasLaterEpoch && records.length === 0 && !this.#isHistoryComplete)
      return this.#createMissingHistoryError();
    const origin = attempts.find((attempt) =>
      error instanceof OutdatedCheckpointError
        ? !attempt.error
        : (attempt.conflict ?? attempt.error) === error,
    );
    if (origin?.claimedEpoch === undefined || isCurrent(origin)) return error;
    return attempts.findLast(isCurrent)?.error ?? createGenerationError(origin, generation);
  }

  /**
   * Completes the preimages of every history with those of the others, so that one node cannot lower
   * the state's generation by withholding one. Each node is also asked for that of the newest trusted
   * handoff: at the client's first call, and before a conflict is decided.
   */
  async #sharePreimages(verifications: readonly Verification[], source?: Verification) {
    const hasConflict = verifications.some(({ conflict }) => conflict);
    const generation = this.#findHighestGeneration(verifications);
    const differs = verifications.some((other) => other.getGenerationNumber() < generation);
    const isUnchecked =
      !this.#hasRequestedPreimage &&
      (source?.handoffs.length === 0 || source?.needsGeneration === true);
    if (!hasConflict && !differs && !isUnchecked) return;
    const last = (source?.records ?? getRecords(this.#trusted)).at(-1);
    const proofs: Pick<Handoff, "generation_preimage">[] = verifications.flatMap(
      ({ records }) => records,
    );
    if (last && !last.generation_preimage && (hasConflict || isUnchecked)) {
      const responsive = verifications.filter(({ claimedEpoch }) => claimedEpoch !== undefined);
      const requests = [...new Set(responsive.map(({ node }) => node))].map((node) =>
        fetchPage(node, decodeRecord(last).epoch, 1).catch(() => []),
      );
      const handoffs = (await Promise.all(requests)).flat();
      this.#hasRequestedPreimage ||= handoffs.length > 0;
      proofs.push(...handoffs);
    }
    const addPreimages = createPreimageAdder(
      new Set(proofs.flatMap(({ generation_preimage }) => generation_preimage ?? [])),
    );
    this.#trusted = replaceRecords(this.#trusted, addPreimages(getRecords(this.#trusted)));
    for (const verification of verifications)
      verification.records = addPreimages(verification.records);
  }

  #createMissingHistoryError(): VerificationError {
    const { epoch } = getLatestEpoch(this.#trusted);
    return new VerificationError(
      "missing_history",
      `the state lacks the handoffs that lead to its epoch ${epoch}, and no provider serves them, so a recovery may have discarded that epoch: add a provider that serves /v1/handoffs and /v1/genesis, or start a new state from a trusted hash`,
    );
  }

  /** Asks `source`, and then each other node once. After a failure, the call must verify nothing. */
  async #completeHistory(source: NodeClient): Promise<void> {
    if (this.#isHistoryComplete) return;
    let retryableError: ApiError | undefined;
    const fetchHistory = async (node: NodeClient) => {
      if (this.#nodesWithInvalidHistory.has(node)) return undefined;
      try {
        return await fetchOlderHistory(node, this.#trusted, this.getTimeMs());
      } catch (error) {
        if (error instanceof ApiError && error.retryable) retryableError = error;
        if (hasVerificationCode(error, "invalid_signature", "malformed"))
          this.#nodesWithInvalidHistory.add(node);
        return undefined;
      }
    };
    const fetchFromOtherNode = async (node: NodeClient) => {
      const result = node === source ? undefined : await fetchHistory(node);
      if (result === undefined) throw new Error(`${node.url} supplied no valid history`);
      return result;
    };
    const state =
      (await fetchHistory(source)) ??
      (await this.client
        .runWithFailover(fetchFromOtherNode, isExpiry, () => true)
        .catch(() => undefined));
    if (state === undefined) throw retryableError ?? this.#createMissingHistoryError();
    [this.#trusted, this.#isHistoryComplete] = [state, true];
  }
}
