/**
 * Fetches one verified page for `LightClient`. No proof shows that an account's page is complete, so it
 * is compared with those of the other nodes:
 *
 * | Another node's page | Effect |
 * | --- | --- |
 * | Proves an entry that the page lacks | It replaces the page, and the comparison starts again |
 * | Lacks an entry of the page | That node is not compared |
 * | Agrees up to its `next_position` | It confirms the page up to that position |
 *
 * The result ends at the highest position that more than half of the agreeing nodes have confirmed, and
 * at least `minProviders`.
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

type Comparison = { result: "agrees_below" | "lacks" | "adds"; position: number };

const POSITION_DIGITS = 16;

/** `other` is unverified. It was requested after `page` had arrived, so it cannot be empty unless `page` is. */
function comparePage(page: LogPage, from: number, other: ReceiptPage): Comparison {
  const readPosition = (leaf: Hex) =>
    Reader.decode("a position", leaf.slice(0, POSITION_DIGITS), (reader) => reader.readNumber());
  const positions = new Set(page.entries.map(({ position }) => position));
  const otherPositions = new Set(other.leaves.map(readPosition));
  const added = [...otherPositions].find((position) => !positions.has(position));
  if (added !== undefined && (added < page.next_position || positions.size === 0))
    return { result: "adds", position: added };
  const minEnd = page.entries[0] ? page.entries[0].position + 1 : from;
  const claimedEnd = Number.isSafeInteger(other.next_position) ? other.next_position : from;
  const end = Math.min(Math.max(claimedEnd, minEnd), page.next_position);
  const lacking = [...positions].find((position) => !otherPositions.has(position)) ?? end;
  return lacking < end
    ? { result: "lacks", position: lacking }
    : { result: "agrees_below", position: end };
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

  /** Returns the confirmed part of the page of `first`, or of a more complete page. */
  async #confirmPage(first: CallResult<LogPage>): Promise<CallResult<LogPage>> {
    const [errors, repeatedNodes] = [new Map<string, unknown>(), new Set<NodeClient>()];
    let [result, ends]: [CallResult<LogPage>, number[] | undefined] = [first, undefined];
    while (ends === undefined) {
      const { content: page, source, responsiveNodes } = result;
      const witnesses = responsiveNodes.filter(({ url }) => url !== source.url && !errors.has(url));
      const fetchComparison = async (node: NodeClient) => {
        try {
          const response = await this.#requestPage(node, 0);
          const comparison = response && comparePage(page, this.cursor.position, response);
          return { node, response, comparison };
        } catch (error) {
          // The next comparison excludes a node that has become silent.
          if (isTimeout(error)) this.context.discardComparison();
          errors.set(node.url, error);
          return [];
        }
      };
      const responses = (await Promise.all(witnesses.map(fetchComparison))).flat();
      ends = [page.next_position];
      for (const { node, response, comparison } of responses) {
        if (comparison?.result === "agrees_below") {
          ends.push(comparison.position);
          continue;
        }
        if (comparison?.result === "lacks") {
          errors.set(node.url, createOmissionError(node, comparison.position));
          continue;
        }
        try {
          result = await this.#runCall(() => response, node);
          if (comparison && comparison.position < page.next_position)
            errors.set(source.url, createOmissionError(source, comparison.position));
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
    const requiredCount = Math.max(minProviders, Math.floor(ends.length / 2) + 1);
    const end = ends.sort((first, second) => second - first)[requiredCount - 1];
    if (end === undefined) throw createTooFewError(ends.length, minProviders, uncompared);
    const entries = result.content.entries.filter(({ position }) => position < end);
    return { ...result, content: { ...result.content, entries, next_position: end }, uncompared };
  }
}
