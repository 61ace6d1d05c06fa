/**
 * Fetches one verified page for `LightClient`. No proof shows that an account's page is complete, so it
 * is compared with those of the other nodes:
 *
 * | Another node's page | Effect |
 * | --- | --- |
 * | Proves an entry that the page lacks | It replaces the page, and the comparison starts again |
 * | Lacks an entry of the page | That node is not compared |
 * | Is empty like the page, but ends below its node's checkpoint | That node is not compared |
 * | Agrees up to its `next_position` | It confirms the page up to that position |
 *
 * The result ends at the lowest confirmed position, so every compared node has confirmed all of it.
 */

import { verifyBacklogPage } from "./backlog.js";
import { type Call, type CallResult, NoProofError, createTooFewError } from "./call.js";
import type { NodeClient } from "./client.js";
import { isTimeout } from "./comparison.js";
import { checkCursor } from "./cursors.js";
import { type Hex, Reader } from "./encoding.js";
import { ApiError, hasApiErrorCode } from "./errors.js";
import type { Cursor, LogPage } from "./log.js";
import { type ReceiptPage, verifyPage } from "./page.js";
import { type Verification, checkLog, fetchCheckpoint, replaceNotFound } from "./provider.js";

/** What a page needs of its `LightClient`. */
export interface PageContext {
  nodes: readonly NodeClient[];
  minProviders: number;
  getTimeMs: () => number;
  /** Whether a page within the trusted log needs no comparison of the checkpoints. */
  isCompared: () => boolean;
  /** Makes the next page compare the checkpoints. */
  discardComparison: () => void;
  runCall: <T>(call: Call<T>) => Promise<CallResult<T>>;
}

/** `undefined` is a node's claim that a recovery has replaced the cursor. */
type Response = ReceiptPage | undefined;

/** Without a `response`, the node claims a recovery. */
type Comparison =
  | { result: "agrees_below"; position: number }
  | { result: "adds"; position: number; response: Response }
  | { result: "failed"; error: unknown };

const POSITION_DIGITS = 16;
/** Once a majority has confirmed a page, the others get this time, or as much again as the majority took. */
const MIN_WITNESS_TIMEOUT_MS = 1000;

/** Whether an empty page of `node` that ends at `end` would hold the cursor back. */
function isOutdated({ witnessLogSizes }: CallResult<LogPage>, node: NodeClient, end: number) {
  return end < (witnessLogSizes.get(node) ?? 0);
}

/**
 * `other` is unverified. It was requested after the page of `result` had arrived, so it cannot be empty
 * unless that page is. This throws if `node` does not count.
 */
function comparePage(
  result: CallResult<LogPage>,
  from: number,
  node: NodeClient,
  other: Response,
): Comparison {
  if (other === undefined) return { result: "adds", position: Infinity, response: other };
  const { entries, next_position } = result.content;
  const readPosition = (leaf: Hex) =>
    Reader.decode("a position", leaf.slice(0, POSITION_DIGITS), (reader) => reader.readNumber());
  const positions = new Set(entries.map(({ position }) => position));
  const otherPositions = new Set(other.leaves.map(readPosition));
  const added = [...otherPositions].find((position) => !positions.has(position));
  if (added !== undefined && (added < next_position || positions.size === 0))
    return { result: "adds", position: added, response: other };
  const claimedEnd = Number.isSafeInteger(other.next_position) ? other.next_position : from;
  if (entries[0] === undefined) {
    if (isOutdated(result, node, claimedEnd))
      throw createStaleError(
        node,
        `sent an empty page that ends at position ${claimedEnd}, below its log`,
      );
    const position = Math.max(Math.min(claimedEnd, result.trustedLogSize), from);
    return { result: "agrees_below", position };
  }
  const end = Math.min(Math.max(claimedEnd, entries[0].position + 1), next_position);
  const lacking = [...positions].find((position) => !otherPositions.has(position)) ?? end;
  if (lacking < end) throw createOmissionError(node, lacking);
  return { result: "agrees_below", position: end };
}

function createStaleError({ url }: NodeClient, cause: string): ApiError {
  return new ApiError("stale", `${url} ${cause}`, true);
}

function createOmissionError(node: NodeClient, position: number): ApiError {
  return createStaleError(node, `omits the account's entry at position ${position}`);
}

export class PageFetcher {
  constructor(
    private readonly context: PageContext,
    private readonly account: Hex | undefined,
    private readonly cursor: Cursor,
  ) {}

  async fetchPage(waitMs: number): Promise<CallResult<LogPage>> {
    const result = await this.#runCall((node, isRepeated) =>
      this.#requestPage(node, isRepeated ? 0 : waitMs),
    );
    return this.account === undefined ? result : this.#confirmPage(result);
  }

  async #requestPage(node: NodeClient, waitMs: number): Promise<Response> {
    try {
      const request = node.getReceiptPage(this.account, this.cursor, waitMs);
      return await replaceNotFound(node, "page", request);
    } catch (error) {
      if (hasApiErrorCode(error, "history_replaced")) return undefined;
      throw error;
    }
  }

  async #runCall(
    getResponse: (node: NodeClient, isRepeated: boolean) => Promise<Response> | Response,
    source?: NodeClient,
  ): Promise<CallResult<LogPage>> {
    const { context, cursor } = this;
    const result = await context.runCall<LogPage | undefined>({
      fetchProof: async (verification, minLogSize) =>
        this.#verifyResponse(
          verification,
          await getResponse(verification.node, minLogSize !== undefined),
        ),
      // No proof covers a page's generation. With a higher one, all other nodes would refuse the next cursor.
      checkContent: async (page, verification) => {
        const { node, records } = verification;
        await checkCursor(cursor, records, context.nodes);
        if (!page) return createStaleError(node, "claims a recovery that no handoff proves");
        const expected = Math.max(verification.getGenerationNumber(), cursor.generation);
        if (page.generation === expected) return undefined;
        const cause = `sent generation ${page.generation}, expected ${expected} from the cursor and the handoffs`;
        return createStaleError(node, cause);
      },
      ...(source && { source }),
    });
    // `checkContent` has refused every result without a page.
    return result as CallResult<LogPage>;
  }

  async #verifyResponse(verification: Verification, response: Response) {
    const [{ context, account, cursor }, { node, trusted }] = [this, verification];
    verification.needsGeneration = true;
    verification.claimsGeneration = response?.generation !== cursor.generation;
    if (response === undefined) {
      await verification.advanceToCheckpoint(await fetchCheckpoint(node));
      return { content: undefined };
    }
    const request = { from: cursor.position, account };
    const isTrustValid = context.getTimeMs() < trusted.trusted_at_ms + trusted.trusting_period_ms;
    const isSameGeneration =
      !verification.claimsGeneration && verification.getGenerationNumber() <= cursor.generation;
    if (context.isCompared() && isTrustValid && isSameGeneration) {
      const page = await verifyBacklogPage(node, trusted, response, request);
      if (page) return { content: page, isCompared: true };
    }
    await verification.followHandoffs(response.checkpoint);
    const { state, page } = verifyPage(verification.state, response, request, context.getTimeMs());
    await checkLog(node, trusted, response.checkpoint);
    verification.state = state;
    const claimsEnd = account === undefined && page.entries.length === 0;
    return { content: page, logSize: claimsEnd ? cursor.position : undefined };
  }

  /** Returns one comparison for each of `witnesses`. `agreeingCount` others have confirmed the page. */
  async #fetchComparisons(
    result: CallResult<LogPage>,
    witnesses: readonly NodeClient[],
    agreeingCount: number,
  ) {
    const { context, cursor } = this;
    const comparisons = new Map<NodeClient, Comparison>();
    const requiredCount = Math.max(context.minProviders, Math.floor(context.nodes.length / 2) + 1);
    const startTimeMs = performance.now();
    let timer: ReturnType<typeof setTimeout> | undefined;
    await new Promise((resolve) => {
      const fetchComparison = async (node: NodeClient) => {
        const silence = createStaleError(node, "has not confirmed the page in time");
        comparisons.set(node, { result: "failed", error: silence });
        try {
          const comparison = comparePage(
            result,
            cursor.position,
            node,
            await this.#requestPage(node, 0),
          );
          comparisons.set(node, comparison);
          if (comparison.result !== "agrees_below" || ++agreeingCount < requiredCount) return;
          timer ??= setTimeout(
            resolve,
            Math.max(performance.now() - startTimeMs, MIN_WITNESS_TIMEOUT_MS),
          );
        } catch (error) {
          comparisons.set(node, { result: "failed", error });
        }
      };
      void Promise.all(witnesses.map(fetchComparison)).then(resolve);
    });
    clearTimeout(timer);
    return [...comparisons];
  }

  /** Returns the confirmed part of the page of `first`, or of a more complete page. */
  async #confirmPage(first: CallResult<LogPage>): Promise<CallResult<LogPage>> {
    const [errors, repeatedNodes] = [new Map<string, unknown>(), new Set<NodeClient>()];
    let [result, ends]: [CallResult<LogPage>, number[] | undefined] = [first, undefined];
    while (ends === undefined) {
      const { content: page, source, witnessLogSizes } = result;
      // The source's checkpoint may be newer than its page, so it is asked again if they differ.
      const isSourceWitness =
        page.entries.length === 0 && isOutdated(result, source, page.next_position);
      const witnesses = [...witnessLogSizes.keys()].filter(
        ({ url }) => (isSourceWitness || url !== source.url) && !errors.has(url),
      );
      ends = isSourceWitness ? [] : [page.next_position];
      for (const [node, comparison] of await this.#fetchComparisons(
        result,
        witnesses,
        ends.length,
      )) {
        if (comparison.result === "agrees_below") {
          ends.push(comparison.position);
          continue;
        }
        if (comparison.result === "failed") {
          // The next comparison excludes a node that has become silent.
          if (isTimeout(comparison.error)) this.context.discardComparison();
          errors.set(node.url, comparison.error);
          continue;
        }
        const { position, response } = comparison;
        try {
          result = await this.#runCall(() => response, node);
          if (position < page.next_position)
            errors.set(source.url, createOmissionError(source, position));
        } catch (error) {
          if (!(error instanceof NoProofError)) throw error;
          // A comparison may have retired the key of that page's checkpoint.
          const isRetryable = error.cause instanceof ApiError && error.cause.retryable;
          if (!response || !isRetryable || repeatedNodes.has(node)) {
            errors.set(node.url, error.cause);
            continue;
          }
          repeatedNodes.add(node);
        }
        ends = undefined;
        break;
      }
    }
    return this.#truncatePage(result, ends, errors);
  }

  /** `ends` are the positions below which the agreeing nodes have confirmed the page. */
  #truncatePage(
    result: CallResult<LogPage>,
    ends: number[],
    errors: ReadonlyMap<string, unknown>,
  ): CallResult<LogPage> {
    const failures = [...errors]
      .filter(([url]) => result.uncompared.every((provider) => provider.url !== url))
      .map(([url, error]) => ({ url, cause: (error as Error).message }));
    const [uncompared, { minProviders }] = [[...result.uncompared, ...failures], this.context];
    if (ends.length < minProviders) throw createTooFewError(ends.length, minProviders, uncompared);
    const end = Math.min(...ends);
    const entries = result.content.entries.filter(({ position }) => position < end);
    return { ...result, content: { ...result.content, entries, next_position: end }, uncompared };
  }
}
