/**
 * Fetches proofs from nodes that it does not trust. A call takes the first valid proof, and compares
 * it with every other node. A node is skipped if it sends an invalid proof, is in a lower generation,
 * withholds a consistency proof, or sends a proof that the comparison shows to be outdated.
 * Only a page within the log that the previous call has compared needs no comparison.
 * The state changes only when a call succeeds, and calls run one at a time. After two valid proofs
 * have conflicted, every call throws that conflict.
 */

import { parseAccount } from "./account.js";
import { type ProvenBalance, verifyBalance } from "./balance.js";
import {
  type Call,
  type CallResult,
  NoProofError,
  type ProofResult,
  createTooFewError,
  selectError,
} from "./call.js";
import type { Client, NodeClient } from "./client.js";
import { NodeComparison, isTimeout } from "./comparison.js";
import { findCursorError } from "./cursors.js";
import { PageFetcher } from "./entries.js";
import { ApiError, VerificationError, hasApiErrorCode } from "./errors.js";
import { findReplacement, getGenerationNumber } from "./forks.js";
import { type Handoff, HistoryReplacedError } from "./generation.js";
import {
  appendHandoffs,
  createPreimageAdder,
  decodeRecord,
  getRecords,
  replaceRecords,
} from "./history.js";
import type { Cursor, LogEntry, LogPage } from "./log.js";
import {
  Verification,
  checkLog,
  discardRecoveryClaim,
  fetchCheckpoint,
  fetchGenerations,
  fetchOlderHistory,
  fetchPage,
} from "./provider.js";
import { type ProvenValue, verifyStateValue } from "./state.js";
import { decodeCheckpoint } from "./statement.js";
import {
  type Receipt,
  type TrustedState,
  getLatestEpoch,
  getTrustedCheckpoint,
  verifyReceipt,
} from "./verifier.js";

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

interface Candidate<T> extends ProofResult<T> {
  source: Verification;
}

/** What the comparisons of one call have established. */
interface Progress {
  /** The nodes to compare. */
  nodes: readonly NodeClient[];
  /** The URLs of the nodes that may still supply the proof. */
  sourceUrls: Set<string>;
  attempts: Verification[];
  witnesses: Verification[];
  minGeneration: number;
  /** The newest epoch and the longest log in the first comparison whose proof was older. */
  minimum?: Extent;
}

interface Extent {
  epoch: number;
  logSize: number;
}

/** The node is not among the `sourceUrls`. */
class ExcludedNodeError extends Error {}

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

function raisePosition(minPosition: number | undefined, logSize = 0): number | undefined {
  return logSize > 0 ? Math.max(minPosition ?? 0, logSize - 1) : minPosition;
}

function measureExtent(verifications: readonly Verification[]): Extent {
  const states = verifications.map(({ state }) => state);
  return {
    epoch: Math.max(...states.map(({ current }) => current.epoch)),
    logSize: Math.max(...states.map((state) => getTrustedCheckpoint(state)?.log_size ?? 0)),
  };
}

function measureWitnesses(source: Verification, others: readonly Verification[]) {
  const { epoch, logSize: trustedLogSize } = measureExtent([source]);
  const witnessLogSizes = new Map([[source.node, trustedLogSize]]);
  for (const { node, checkpoint } of others) {
    if (checkpoint === undefined) continue;
    const { epoch: ownEpoch, log_size } = decodeCheckpoint(checkpoint.message);
    witnessLogSizes.set(node, ownEpoch < epoch ? trustedLogSize : log_size);
  }
  return { witnessLogSizes, trustedLogSize };
}

/** Returns `stale` if the proof of `source` has a key that is retired at `minimum`, or a shorter log. */
function findOutdatedError(
  source: Verification,
  { logSize = Infinity }: ProofResult<unknown>,
  minimum?: Extent,
): ApiError | undefined {
  const { node, claimedEpoch: epoch = Infinity } = source;
  if (!minimum || (epoch >= minimum.epoch && logSize >= minimum.logSize)) return undefined;
  const message = `${node.url} sent an outdated proof, expected one of epoch ${minimum.epoch} and ${minimum.logSize} entries`;
  return new ApiError("stale", message, true);
}

/**
 * Returns why the source has not proved a log that it must have: any that is longer than that of
 * `trusted`. Without a trusted log, a lagging node's checkpoint may be of any epoch, and thus pruned.
 */
function findWithheldProof(trusted: TrustedState, witnesses: readonly Verification[]): unknown {
  const known = getTrustedCheckpoint(trusted);
  const isRequired = ({ checkpoint, sourceError }: Verification) => {
    if (checkpoint === undefined || sourceError === undefined) return false;
    if (!known?.log_size) return !hasApiErrorCode(sourceError, "pruned");
    const { log_size, log_root } = decodeCheckpoint(checkpoint.message);
    return log_size >= known.log_size && log_root !== known.log_root;
  };
  return witnesses.find(isRequired)?.sourceError;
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
  /** This is `#state` with what failed calls and the running one have verified. */
  #trusted: TrustedState;
  /** The handoffs that lead from `#state` to `#trusted`. */
  readonly #newHandoffs: Handoff[] = [];
  /** Whether the history is known to cover the trusting period, as far as its limit allows. */
  #isHistoryComplete = false;
  /** The epoch of the last handoff whose missing preimage the nodes were asked for. */
  #preimageEpoch: number | undefined;
  /** These nodes are not asked for the history again, since each attempt verifies its signatures. */
  readonly #nodesWithInvalidHistory = new Set<NodeClient>();
  readonly #comparison: NodeComparison;
  readonly #minProviders: number;
  #conflict: VerificationError | undefined;
  /** The result of the last comparison, unless a call has failed since. */
  #lastComparison: Omit<CallResult<unknown>, "content" | "source"> | undefined;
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
   * They are those that `account` sent or received, or all entries without one. The nodes compare an
   * account's page, so only all of those that are compared can omit an entry. Continue from
   * `getNextCursor(page)`, or after the `ApiError` `history_replaced` from its `resumeFrom`.
   */
  fetchEntries(account: string | undefined, cursor: Cursor, waitMs = 0): Promise<Update & LogPage> {
    const context = {
      nodes: this.#listNodes(),
      minProviders: this.#minProviders,
      getTimeMs: this.getTimeMs,
      isCompared: () => this.#lastComparison !== undefined,
      discardComparison: () => (this.#lastComparison = undefined),
      runCall: <T>(call: Call<T>) => this.#runCall(call),
    };
    return this.#enqueueJob(async () => {
      const id = account === undefined ? undefined : parseAccount(account);
      try {
        return await new PageFetcher(context, id, cursor).fetchPage(waitMs);
      } catch (error) {
        if (!(error instanceof HistoryReplacedError)) throw error;
        throw findCursorError(cursor, getRecords(this.#trusted), error) ?? error;
      }
    });
  }

  /**
   * Returns the verified balance at a checkpoint that includes the entry at `minPosition`, and every
   * entry of the nodes' first responses. Without `minPosition`, nodes that all lie may present an old
   * balance. The error `not_found` is a node's word: it has no proof.
   */
  fetchBalance(account: string, minPosition?: number): Promise<Update & ProvenBalance> {
    return this.#enqueueCall(async (verification, provedSize) => {
      const { node, trusted } = verification;
      const expected = parseAccount(account);
      const proof = await node.getBalanceProof(expected, raisePosition(minPosition, provedSize));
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
      return { content: proven, logSize: proven.log_size };
    });
  }

  /**
   * Returns the verified value of `key` in the application's state map, at a checkpoint that includes
   * the entry at `minPosition`. Without it, nodes that all lie may present an old value.
   */
  fetchStateValue(key: string, minPosition?: number): Promise<Update & ProvenValue> {
    return this.#enqueueCall(async (verification, provedSize) => {
      const { node, trusted } = verification;
      const position = raisePosition(minPosition, provedSize);
      const proof = { ...(await node.getStateProof(key, position)), key };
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
      return { content: proven, logSize: proven.log_size };
    });
  }

  /** A URL that is listed twice is one node. */
  #listNodes(): NodeClient[] {
    return [...new Map(this.client.nodes.map((node) => [node.url, node])).values()];
  }

  #enqueueCall<T>(fetchProof: Call<T>["fetchProof"]): Promise<Update & T> {
    return this.#enqueueJob(() => this.#runCall({ fetchProof }));
  }

  #enqueueJob<T>(runJob: () => Promise<CallResult<T>>): Promise<Update & T> {
    const result = this.#queue.then(runJob).then(
      ({ content, uncompared: uncompared_providers }) => {
        const [state, handoffs] = [(this.#state = this.#trusted), this.#newHandoffs.splice(0)];
        return { ...content, state, handoffs, uncompared_providers };
      },
      (error: unknown) => {
        this.#lastComparison = undefined;
        throw error instanceof NoProofError ? error.cause : error;
      },
    );
    this.#queue = result.catch(() => undefined);
    return result;
  }

  #startProgress({ source }: { source?: NodeClient }, nodes: readonly NodeClient[]): Progress {
    const sourceUrls = new Set(
      nodes.map(({ url }) => url).filter((url) => url === (source?.url ?? url)),
    );
    return { nodes, sourceUrls, attempts: [], witnesses: [], minGeneration: 0 };
  }

  /** Advances `#trusted` to the proof of `call`. */
  async #runCall<T>(call: Call<T>): Promise<CallResult<T>> {
    if (this.#conflict !== undefined) throw this.#conflict;
    const progress = this.#startProgress(call, this.#listNodes());
    const { source, ...result } = await this.#selectProof(call, progress).catch(
      async (error: unknown) => {
        throw await this.#deferDuringRecovery(error, call, progress);
      },
    );
    this.#trusted = replaceRecords(source.state, source.records);
    this.#newHandoffs.push(...source.handoffs);
    return { ...result, source: source.node };
  }

  /**
   * No handoff proves a generation before its `first_trusted_epoch`, so this returns `stale` in place of
   * an `error` that may result from one. A conflict remains if it also exists without the nodes that
   * claim such a generation. So a false claim withholds only what its node could have withheld anyway.
   */
  async #deferDuringRecovery<T>(error: unknown, call: Call<T>, progress: Progress) {
    const cause = error instanceof NoProofError ? error.cause : error;
    const isFork = error === this.#conflict && !(error instanceof HistoryReplacedError);
    if (!isFork && !hasVerificationCode(cause, "invalid_consistency_proof")) return error;
    const all = [...progress.attempts, ...progress.witnesses];
    const proven = this.#findHighestGeneration(all);
    const responsive = all.filter(({ claimedEpoch }) => claimedEpoch !== undefined);
    const requests = [...new Set(responsive.map(({ node }) => node))].map(async (node) => {
      const number = (await fetchGenerations(node)).at(-1)?.number ?? 0;
      return number > proven ? [{ url: node.url, number }] : [];
    });
    const claims = (await Promise.all(requests)).flat();
    if (claims[0] === undefined) return error;
    const others = progress.nodes.filter(({ url }) => claims.every((claim) => claim.url !== url));
    this.#conflict = undefined;
    const repeatedError: unknown = await this.#selectProof(
      call,
      this.#startProgress({}, others),
    ).catch((error: unknown) => error);
    if (repeatedError === this.#conflict) return repeatedError;
    const message = `${claims[0].url} claims generation ${claims[0].number}, which no handoff proves yet, and ${(cause as Error).message}`;
    const staleError = new ApiError("stale", message, true);
    return isFork ? staleError : new NoProofError(staleError);
  }

  /** Asks for another proof whenever the comparison shows that the last one does not count. */
  async #selectProof<T>(call: Call<T>, progress: Progress) {
    const { attempts, sourceUrls } = progress;
    for (;;) {
      const candidate = await this.#fetchCandidate(call, progress);
      const { source, content } = candidate;
      // After a failed attempt, the comparison must decide whether that node has a conflict.
      if (candidate.isCompared && attempts.length === 1 && this.#lastComparison)
        return { source, content, ...this.#lastComparison };
      await this.#compareSource(source, progress);
      const { minGeneration, witnesses } = progress;
      if (source.getGenerationNumber() < minGeneration) continue;
      const isCurrent = (other: Verification) => other.getGenerationNumber() === minGeneration;
      // `source` shows that its generation contains the state, so a conflict is a fork.
      this.#conflict = [...attempts, ...witnesses].find(
        (other) => other.conflict && isCurrent(other),
      )?.conflict;
      if (this.#conflict !== undefined) throw this.#conflict;
      const current = witnesses.filter(isCurrent);
      // The minimum rises only once, since a busy chain always has a newer checkpoint.
      const extent = measureExtent([source, ...current]);
      if (progress.minimum === undefined && findOutdatedError(source, candidate, extent)) {
        progress.minimum = extent;
        continue;
      }
      source.error = findWithheldProof(this.#trusted, current);
      if (source.error === undefined) {
        const uncompared = this.#listUncompared(source, attempts, witnesses);
        source.error = await call.checkContent?.(content, source);
        if (source.error === undefined) {
          this.#lastComparison = { uncompared, ...measureWitnesses(source, current) };
          return { source, content, ...this.#lastComparison };
        }
      }
      sourceUrls.delete(source.node.url);
    }
  }

  /** Sets the `witnesses` and the `minGeneration` of `progress`. */
  async #compareSource(source: Verification, progress: Progress): Promise<void> {
    const { nodes, attempts } = progress;
    await this.#completeHistory(source.node);
    source.records = appendHandoffs(this.#trusted, source.handoffs);
    const needsRequest = ({ url }: NodeClient) =>
      url !== source.node.url &&
      !attempts.some(({ node, error }) => node.url === url && isTimeout(error));
    progress.witnesses = await this.#comparison.compareNodes(
      source.node,
      replaceRecords(source.state, source.records),
      nodes.filter(needsRequest),
      Math.max(Math.floor(nodes.length / 2), this.#minProviders - 1),
    );
    const all = [...attempts, ...progress.witnesses];
    await this.#sharePreimages(all, source);
    progress.minGeneration = Math.max(progress.minGeneration, this.#findHighestGeneration(all));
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
    throw createTooFewError(actual, this.#minProviders, uncompared);
  }

  /**
   * Returns the first valid proof of the highest known generation, and adds each attempt to `attempts`.
   * A conflict is final only after the other nodes were asked, since one may prove a higher generation.
   */
  async #fetchCandidate<T>(call: Call<T>, progress: Progress): Promise<Candidate<T>> {
    const { attempts, sourceUrls, minGeneration, minimum } = progress;
    const candidates: Candidate<T>[] = [];
    const getGeneration = () => Math.max(minGeneration, this.#findHighestGeneration(attempts));
    const isCurrent = (attempt: Verification) => attempt.getGenerationNumber() >= getGeneration();
    const listFallbacks = () => candidates.filter(({ source }) => isCurrent(source));
    const fetchProof = async (source: Verification) => {
      const result = await call.fetchProof(source, minimum?.logSize);
      const error = findOutdatedError(source, result, minimum);
      if (error) throw error;
      return result;
    };
    const runAttempt = async (node: NodeClient) => {
      if (!sourceUrls.has(node.url)) throw new ExcludedNodeError(`${node.url} is excluded`);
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
      if (result) candidates.push({ source, ...result });
      if (source.claimedEpoch !== undefined && !isExpiry(source.error) && !isCurrent(source))
        throw createGenerationError(source, getGeneration());
      if (!result) throw source.conflict ?? source.error;
      if (!result.isOutdated) return { source, ...result };
      throw new OutdatedCheckpointError();
    };
    const endsRetries = (error: unknown) =>
      error instanceof OutdatedCheckpointError ||
      error instanceof ExcludedNodeError ||
      hasApiErrorCode(error, "not_found") ||
      attempts.some(({ conflict }) => conflict === error);
    // A short trusting period lowers the limit, so that a slow node can renew the trust in time.
    const isFallbackTooOld = ({ source: { state } }: Candidate<T>) =>
      this.getTimeMs() - state.trusted_at_ms >
      Math.min(MAX_FALLBACK_AGE_MS, state.trusting_period_ms / 4);
    // Without any valid update, the only response is a `not_found`, which has no proof.
    const awaitsSilentNodes = () => listFallbacks().every(isFallbackTooOld);
    try {
      return await this.client.runWithFailover(
        runAttempt,
        isExpiry,
        endsRetries,
        awaitsSilentNodes,
      );
    } catch (error) {
      if (isExpiry(error)) throw error;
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
    const lastAttempts = [...new Map(attempts.map((attempt) => [attempt.node, attempt])).values()];
    const errors = lastAttempts.flatMap((attempt) =>
      attempt.claimedEpoch === undefined || isCurrent(attempt)
        ? (attempt.error ?? [])
        : createGenerationError(attempt, generation),
    );
    const hasLaterEpoch = getLatestEpoch(this.#trusted).epoch > 0;
    const mayBeFork = errors.some((error) =>
      hasVerificationCode(error, "invalid_signature", "wrong_predecessor"),
    );
    if (mayBeFork && hasLaterEpoch && records.length === 0 && !this.#isHistoryComplete)
      return this.#createMissingHistoryError();
    return new NoProofError(errors.length > 0 ? selectError(errors) : error);
  }

  /**
   * Completes the preimages of every history with those of the others, so that one node cannot lower
   * the state's generation by withholding one. Each node is also asked for that of the newest trusted
   * handoff: once for each handoff, and before a conflict or a claimed generation is decided.
   */
  async #sharePreimages(verifications: readonly Verification[], source?: Verification) {
    const hasConflict = verifications.some(({ conflict }) => conflict);
    const generation = this.#findHighestGeneration(verifications);
    const differs = verifications.some((other) => other.getGenerationNumber() < generation);
    const last = (source?.records ?? getRecords(this.#trusted)).at(-1);
    const epoch = last && decodeRecord(last).epoch;
    const isUnchecked =
      source?.claimsGeneration === true ||
      (this.#preimageEpoch !== epoch &&
        (source?.handoffs.length === 0 || source?.needsGeneration === true));
    if (!hasConflict && !differs && !isUnchecked) return;
    const proofs: Pick<Handoff, "generation_preimage">[] = verifications.flatMap(
      ({ records }) => records,
    );
    if (last && !last.generation_preimage && (hasConflict || isUnchecked)) {
      const responsive = verifications.filter(({ claimedEpoch }) => claimedEpoch !== undefined);
      const requests = [...new Set(responsive.map(({ node }) => node))].map((node) =>
        fetchPage(node, decodeRecord(last).epoch, 1).catch(() => []),
      );
      const handoffs = (await Promise.all(requests)).flat();
      if (handoffs.length > 0) this.#preimageEpoch = epoch;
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
        if (error instanceof ApiError && error.retryable)
          retryableError = discardRecoveryClaim(error);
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
