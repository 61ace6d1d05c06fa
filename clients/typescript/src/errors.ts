/** The errors that this package throws. */

import type { Cursor } from "./log.js";

/** The error codes of `docs/integrators/specification.md`. */
export type VerificationErrorCode =
  | "malformed"
  | "wrong_chain"
  | "trust_expired"
  | "future_timestamp"
  | "epoch_gap"
  | "wrong_predecessor"
  | "conflicting_handoff"
  | "conflicting_checkpoint"
  | "invalid_signature"
  | "retired_key"
  | "unknown_key"
  | "invalid_inclusion_proof"
  | "invalid_multiproof"
  | "invalid_page"
  | "invalid_consistency_proof"
  | "conflicting_log"
  | "invalid_balance_proof"
  | "invalid_state_proof"
  | "history_replaced"
  | "missing_history"
  | "unknown_trusted_hash";

/** Invalid input, or a proof that the trusted state refuses. */
export class VerificationError extends Error {
  override readonly name = "VerificationError";

  constructor(
    readonly code: VerificationErrorCode,
    message: string,
  ) {
    super(message);
  }
}

/**
 * A node's error response, or the code `unreachable` or `access_denied` if none arrived. The code
 * `chain_mismatch` means that a node belongs to another chain than the `Client`.
 */
export class ApiError extends Error {
  override readonly name = "ApiError";
  /** The code is `unreachable` because the request has timed out. */
  readonly isTimeout: boolean = false;
  /** With the code `history_replaced`: the cursor from which the entries must be read again. */
  readonly resumeFrom: Cursor | undefined;
  /** With the code `overloaded`: how long the node asks its clients to wait. */
  readonly retryAfterMs: number | undefined;

  constructor(
    readonly code: string,
    message: string,
    readonly retryable: boolean,
    /** The HTTP status, if the code is `unreachable` because a complete response was invalid. */
    readonly status?: number,
  ) {
    super(message);
  }
}

export function hasApiErrorCode(error: unknown, code: string): boolean {
  return error instanceof ApiError && error.code === code;
}

/** The transaction may have committed, or may still. Resubmit it or query its id: sign no other. */
export class UnknownOutcomeError extends Error {
  override readonly name = "UnknownOutcomeError";

  constructor(cause: Error) {
    super(
      `the transaction may have committed or may still; the last attempt failed with: ${cause.message}`,
      {
        cause,
      },
    );
  }
}
