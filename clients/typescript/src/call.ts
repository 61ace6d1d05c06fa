/** One request of `LightClient` for a proof, and the choice of its error. */

import type { NodeClient } from "./client.js";
import { ApiError, VerificationError, hasApiErrorCode } from "./errors.js";
import type { Verification } from "./provider.js";

export interface UncomparedProvider {
  url: string;
  cause: string;
}

export interface ProofResult<T> {
  content: T;
  isOutdated?: boolean;
  /** The content lies within the log that the previous call has compared, and changes no state. */
  isCompared?: boolean;
  /** The content is current only if the log has no more entries than this. */
  logSize?: number | undefined;
}

export interface Call<T> {
  /**
   * Fetches and verifies one node's proof. `minLogSize` is set once the first comparison has proved
   * more than the first proof.
   */
  fetchProof: (verification: Verification, minLogSize?: number) => Promise<ProofResult<T>>;
  /** Runs after the comparison. It returns an error to ask another node, and throws to end the call. */
  checkContent?: (content: T, source: Verification) => Promise<ApiError | undefined>;
  /** Only this node may supply the proof. */
  source?: NodeClient;
}

export interface CallResult<T> {
  content: T;
  source: NodeClient;
  uncompared: UncomparedProvider[];
  /**
   * The nodes that have a valid checkpoint of the highest generation, each with the lowest `next_position`
   * of an honest empty page from now on. That is its log size, or the trusted one if its key is retired.
   */
  witnessLogSizes: Map<NodeClient, number>;
  trustedLogSize: number;
}

/** Each node that was asked has failed, and `cause` is the most informative of their errors. */
export class NoProofError extends Error {
  constructor(cause: unknown) {
    super("no node has supplied a valid proof", { cause });
  }
}

/** An unavailable node may have what another has pruned, or a valid proof in place of an invalid one. */
function rankError(error: unknown): number {
  const isRetryable = error instanceof ApiError && error.retryable;
  // This node works, and may have the response after its next checkpoint.
  if (isRetryable && error.code === "history_unavailable") return 5;
  if (hasApiErrorCode(error, "not_found")) return 4;
  if (isRetryable) return 3;
  if (hasApiErrorCode(error, "pruned")) return 2;
  return error instanceof VerificationError ? 1 : 0;
}

/** Returns the most informative of `errors`, and the last one among equals. */
export function selectError(errors: readonly unknown[]): unknown {
  return errors.reduce((best, error) => (rankError(error) >= rankError(best) ? error : best));
}

export function createTooFewError(
  actual: number,
  expected: number,
  uncompared: readonly UncomparedProvider[],
): ApiError {
  const causes = uncompared.map(({ url, cause }) => `; ${url}: ${cause}`).join("");
  const message = `only ${actual} providers were compared, expected at least ${expected}`;
  return new ApiError("too_few_providers", message + causes, true);
}
