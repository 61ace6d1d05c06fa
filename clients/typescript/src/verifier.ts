/**
 * The verifier of `docs/integrators/specification.md`. It does no I/O and reads no clock. Each operation
 * returns a new state or throws a `VerificationError`, and never modifies its arguments.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

import {
  type Hex,
  bytesToHex,
  createMalformedError,
  decodeHex,
  parseJsonFile,
} from "./encoding.js";
import { VerificationError } from "./errors.js";
import type { GenerationPreimage } from "./generation.js";
import {
  type LogEntry,
  computeConsistencyRoots,
  computeProofRoot,
  decodeLogEntry,
  hashLeaf,
} from "./log.js";
import {
  CHECKPOINT_TAG,
  type Checkpoint,
  type SignedMessage,
  decodeCheckpoint,
  decodeHandoffStatement,
} from "./statement.js";
import { verifyThresholdSignature } from "./threshold.js";

export const MAX_CLOCK_DRIFT_MS = 10 * 60 * 1000;
export const NO_CHECKPOINT = "00";
const CHECKPOINT_TAG_HEX = bytesToHex(utf8ToBytes(CHECKPOINT_TAG));
export const SIGNATURE_DIGITS = 2 * 144;

export interface TrustedEpoch {
  epoch: number;
  group_key: Hex;
  validator_set_hash: Hex;
  statement_hash: Hex;
}

/** Plain JSON with lower-case hex, in the format of the Rust verifier's state. */
export interface TrustedState {
  format_version: 1;
  chain_id: Hex;
  trusting_period_ms: number;
  trusted_at_ms: number;
  current: TrustedEpoch;
  next: TrustedEpoch | null;
  checkpoint: Hex;
  /** Only `LightClient` writes and reads it. */
  history?: HandoffHistory;
}

/** Consecutive handoffs, oldest first. `handoff` is a message without its tag, and the signature. */
export interface HandoffHistory {
  format_version: 1;
  records: HandoffRecord[];
}

export interface HandoffRecord {
  signer_key: Hex;
  handoff: Hex;
  /** A trusted hash has selected this handoff, so an older one of its generation is no conflict. */
  min_conflict_timestamp_ms?: number;
  generation_preimage?: GenerationPreimage;
}

/** The authenticated fields of a `GET /v1/receipts/{position}` response. */
export interface Receipt {
  leaf: Hex;
  proof: Hex[];
  checkpoint: SignedMessage;
}

/** Parses a state that this package or the Rust verifier has saved. */
export function parseTrustedState(text: string): TrustedState {
  const state = parseJsonFile("the state file", text.toLowerCase()) as Partial<TrustedState>;
  const numbers = [state.trusting_period_ms, state.trusted_at_ms, state.current?.epoch];
  if (state.format_version !== 1 || !numbers.every(Number.isSafeInteger) || !state.checkpoint) {
    throw createMalformedError("expected a trusted state of format_version 1");
  }
  return state as TrustedState;
}

/** Returns the newest epoch whose key is known. */
export function getLatestEpoch(state: TrustedState): TrustedEpoch {
  return state.next ?? state.current;
}

function findEpoch({ current, next }: TrustedState, epoch: number): TrustedEpoch | undefined {
  return [current, next ?? undefined].find((trusted) => trusted?.epoch === epoch);
}

/**
 * Returns the state that an operation at `nowMs` starts from, unless its trust has expired.
 *
 * `restoreTrust` with a fast clock leaves a `trusted_at_ms` that fails every handoff. The stored
 * checkpoint's timestamp replaces it, because `nowMs` would renew expired trust.
 */
function checkExpiry(trusted: TrustedState, nowMs: number): TrustedState {
  if (!Number.isFinite(nowMs)) throw new TypeError(`nowMs is ${nowMs}, expected Unix milliseconds`);
  const checkpointMs = getTrustedCheckpoint(trusted)?.timestamp_ms ?? Infinity;
  const isAhead = trusted.trusted_at_ms > Math.max(nowMs, checkpointMs) + MAX_CLOCK_DRIFT_MS;
  const state = isAhead ? { ...trusted, trusted_at_ms: checkpointMs } : trusted;
  const expiryMs = state.trusted_at_ms + state.trusting_period_ms;
  if (nowMs < expiryMs) return state;
  throw new VerificationError(
    "trust_expired",
    `trust in the key of epoch ${state.current.epoch} expired at ${expiryMs} ms, and the time is ${nowMs} ms`,
  );
}

function checkTimestamp(timestampMs: number, nowMs: number): void {
  if (timestampMs <= nowMs + MAX_CLOCK_DRIFT_MS) return;
  throw new VerificationError(
    "future_timestamp",
    `the proof's timestamp is ${timestampMs} ms, but the time is only ${nowMs} ms`,
  );
}

function checkChain(state: TrustedState, chainId: Hex): void {
  if (chainId === state.chain_id) return;
  throw new VerificationError(
    "wrong_chain",
    `the proof is for chain ${chainId}, expected ${state.chain_id}`,
  );
}

/** Returns the epoch that a handoff's `message` enters, and verifies nothing. */
export function describeEpoch(message: Hex): TrustedEpoch {
  const { epoch, group_key, validator_set_hash } = decodeHandoffStatement(message);
  const statement_hash = bytesToHex(sha256(decodeHex("message", message)));
  return { epoch, group_key, validator_set_hash, statement_hash };
}

/** Checks everything but the signature. Returns `state` itself if `message` is already verified. */
function appendStatement(state: TrustedState, message: Hex): TrustedState {
  const { chain_id, previous_hash, timestamp_ms } = decodeHandoffStatement(message);
  const entered = describeEpoch(message);
  const { epoch, statement_hash } = entered;
  const latest = getLatestEpoch(state);
  checkChain(state, chain_id);
  if (epoch <= latest.epoch) {
    const knownHash = findEpoch(state, epoch)?.statement_hash ?? statement_hash;
    if (knownHash === statement_hash) return state;
    throw new VerificationError(
      "conflicting_handoff",
      `the handoff to epoch ${epoch} has hash ${statement_hash}, but ${knownHash} is already trusted`,
    );
  }
  if (epoch !== latest.epoch + 1) {
    throw new VerificationError(
      "epoch_gap",
      `expected the handoff to epoch ${latest.epoch + 1}, found the handoff to epoch ${epoch}`,
    );
  }
  if (previous_hash !== latest.statement_hash) {
    throw new VerificationError(
      "wrong_predecessor",
      `the handoff to epoch ${epoch} follows statement ${previous_hash}, expected ${latest.statement_hash}`,
    );
  }
  return {
    ...state,
    trusted_at_ms: Math.max(state.trusted_at_ms, timestamp_ms),
    current: latest,
    next: entered,
  };
}

/** Follows consecutive `handoffs`, oldest first. Those that are already verified are skipped. */
export function verifyHandoffs(
  trusted: TrustedState,
  handoffs: readonly SignedMessage[],
  nowMs: number,
): TrustedState {
  let state = checkExpiry(trusted, nowMs);
  for (const handoff of handoffs) {
    const extended = appendStatement(state, handoff.message);
    if (extended !== state)
      verifyThresholdSignature({ ...getLatestEpoch(state), chain_id: state.chain_id }, handoff);
    state = extended;
  }
  checkTimestamp(state.trusted_at_ms, nowMs);
  return state;
}

/** Returns the highest verified checkpoint. */
export function getTrustedCheckpoint({ checkpoint }: TrustedState): Checkpoint | undefined {
  if (checkpoint === NO_CHECKPOINT) return undefined;
  return decodeCheckpoint(CHECKPOINT_TAG_HEX + checkpoint.slice(2, -SIGNATURE_DIGITS));
}

/** Returns whether no chain can contain both checkpoints. At equal heights, all fields must be equal. */
export function areCheckpointsInConflict<
  T extends Pick<Checkpoint, "epoch" | "height" | "log_size" | "log_root">,
>(first: T, second: T): boolean {
  const [low, high] = first.height <= second.height ? [first, second] : [second, first];
  return (
    (low.height === high.height && JSON.stringify(low) !== JSON.stringify(high)) ||
    (low.log_size === high.log_size && low.log_root !== high.log_root) ||
    low.log_size > high.log_size ||
    low.epoch > high.epoch
  );
}

/**
 * Verifies that the log of `longer` extends the non-empty log of `shorter`. It verifies no
 * signature. The code `conflicting_log` means that `proof` is valid and shows the opposite.
 */
export function verifyConsistency(
  shorter: Pick<Checkpoint, "log_size" | "log_root">,
  longer: Pick<Checkpoint, "log_size" | "log_root">,
  proof: readonly Hex[],
): void {
  const roots = computeConsistencyRoots(shorter.log_size, longer.log_size, proof);
  if (roots?.root !== longer.log_root) {
    throw new VerificationError(
      "invalid_consistency_proof",
      `the proof does not lead from ${shorter.log_size} entries to the root of the log of ${longer.log_size} entries`,
    );
  }
  if (roots.prefixRoot !== shorter.log_root) {
    throw new VerificationError(
      "conflicting_log",
      `the log of ${longer.log_size} entries does not extend the log of ${shorter.log_size} entries: the chain was restored from a backup, or a key is compromised`,
    );
  }
}

/** Verifies a checkpoint. The first one under the next key retires the current key. */
export function verifyCheckpoint(
  trusted: TrustedState,
  signed: SignedMessage,
  nowMs: number,
): TrustedState {
  const checkpoint = decodeCheckpoint(signed.message);
  const { epoch, height, timestamp_ms } = checkpoint;
  const state = checkExpiry(trusted, nowMs);
  checkChain(state, checkpoint.chain_id);
  if (epoch < state.current.epoch) {
    throw new VerificationError(
      "retired_key",
      `the key of epoch ${epoch} is retired, since epoch ${state.current.epoch} has started`,
    );
  }
  const signer = findEpoch(state, epoch);
  if (signer === undefined) {
    throw new VerificationError(
      "unknown_key",
      `the key of epoch ${epoch} is unknown: verify the handoffs after epoch ${getLatestEpoch(state).epoch}`,
    );
  }
  const encoding =
    `01${signed.message.slice(CHECKPOINT_TAG_HEX.length)}${signed.signature}`.toLowerCase();
  if (encoding !== state.checkpoint)
    verifyThresholdSignature({ ...signer, chain_id: state.chain_id }, signed);
  checkTimestamp(timestamp_ms, nowMs);
  const known = getTrustedCheckpoint(state);
  if (known !== undefined && areCheckpointsInConflict(known, checkpoint)) {
    throw new VerificationError(
      "conflicting_checkpoint",
      `the checkpoint at height ${height} contradicts the trusted one at height ${known.height}`,
    );
  }
  const next = signer === state.next ? null : state.next;
  // The newest proof replaces the local time of `restoreTrust`, unless that expires the trust.
  const isNewest = next === null && (known === undefined || known.height <= height);
  const isRecent = nowMs < timestamp_ms + state.trusting_period_ms;
  return {
    ...state,
    trusted_at_ms:
      isNewest && isRecent ? timestamp_ms : Math.max(state.trusted_at_ms, timestamp_ms),
    current: signer,
    next,
    checkpoint: known === undefined || known.height < height ? encoding : state.checkpoint,
  };
}

/** Verifies that the returned entry is in the log. Its `outcome` may still be `rejected`. */
export function verifyReceipt(
  state: TrustedState,
  receipt: Receipt,
  nowMs: number,
): { state: TrustedState; entry: LogEntry } {
  const entry = decodeLogEntry(state.chain_id, receipt.leaf);
  const { log_size, log_root } = decodeCheckpoint(receipt.checkpoint.message);
  if (
    computeProofRoot(hashLeaf(receipt.leaf), entry.position, log_size, receipt.proof) !== log_root
  ) {
    throw new VerificationError(
      "invalid_inclusion_proof",
      `the proof does not show the entry at position ${entry.position} of the checkpoint's log`,
    );
  }
  return { state: verifyCheckpoint(state, receipt.checkpoint, nowMs), entry };
}

/**
 * Starts a new trusting period at the statement whose hash is `trustedHash`. The caller has learned
 * from a source that it trusts that this statement began the current epoch.
 */
export function restoreTrust(
  expired: TrustedState,
  handoffs: readonly SignedMessage[],
  trustedHash: Hex,
  nowMs: number,
): TrustedState {
  const isTrusted = (state: TrustedState) =>
    getLatestEpoch(state).statement_hash === trustedHash.toLowerCase();
  const state = handoffs.reduce(
    (state, { message }) => (isTrusted(state) ? state : appendStatement(state, message)),
    expired,
  );
  if (!isTrusted(state)) {
    throw new VerificationError(
      "unknown_trusted_hash",
      `neither the trusted state nor any of the handoffs has the hash ${trustedHash}`,
    );
  }
  const restored = { ...state, trusted_at_ms: nowMs, current: getLatestEpoch(state), next: null };
  // A history holds only handoffs whose signatures are verified. `LightClient` fetches them.
  delete restored.history;
  return restored;
}
