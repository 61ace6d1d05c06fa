/** Log entries and their inclusion proofs in the Merkle tree of RFC 6962. */

import { type Hex, Reader, bytesToHex, decodeHex, hashTagged } from "./encoding.js";
import { type Transaction, readIdentifiedTransaction } from "./transaction.js";

const OUTCOME_TYPES = [
  "transferred",
  "stake_changed",
  "rejected",
  "displaced",
  "vote_recorded",
  "proposal_passed",
  "account_created",
  "application",
] as const;
const REJECTIONS = [
  "insufficient_balance",
  "already_validator",
  "not_validator",
  "stake_too_low",
  "too_many_validators",
  "too_few_validators",
  "duplicate_key",
  "invalid_key_proof",
  "stake_below_mean_share",
  "too_much_unproven_stake",
  "join_not_approved",
  "handoff_not_late",
  "no_effect",
  "invalid_parameters",
  "owner_in_use",
  "owner_changed_recently",
  "no_ownership_offer",
  "displacement_pending",
  "not_operator",
  "not_suspended",
] as const;

export type Rejection = (typeof REJECTIONS)[number];

/** What the application returned for an application transaction. A `code` of 0 is a success. */
export interface ApplicationResult {
  code: number;
  data: Hex;
}

/**
 * A rejected transaction is in the log too, and has a valid receipt: check `outcome`. It has a
 * `reason`, or the `result` of an application transaction.
 */
export type Outcome =
  | {
      outcome: "success";
      effective_epoch?: number;
      displaced?: Hex;
      vote?: "recorded" | "passed";
      /** What a transfer that created its recipient paid instead of the lower transaction fee. */
      account_fee?: string;
      result?: ApplicationResult;
    }
  | { outcome: "rejected"; reason?: Rejection; result?: ApplicationResult };

export type Commit = Outcome & { id: Hex; position: number; epoch: number };

export type LogEntry = Commit & {
  timestamp_ms: number;
  transaction: Transaction;
  /** What the sender paid, unless it is 0. It is null if unknown. A receipt does not prove it. */
  fee?: string | null;
};

/** Where a stream of entries continues. Store both fields. A stream starts with 0 in each. */
export interface Cursor {
  position: number;
  /** The generation in which the entries below `position` were read. */
  generation: number;
}

/** Only an empty page means that no entry followed when the request arrived. */
export interface LogPage {
  entries: LogEntry[];
  next_position: number;
  generation: number;
}

export function getNextCursor({ next_position, generation }: LogPage): Cursor {
  return { position: next_position, generation };
}

export function readOutcome(reader: Reader): Outcome {
  switch (reader.readVariant(OUTCOME_TYPES)) {
    case "transferred":
      return { outcome: "success" };
    case "stake_changed":
      return { outcome: "success", effective_epoch: reader.readNumber() };
    case "rejected":
      return { outcome: "rejected", reason: reader.readVariant(REJECTIONS) };
    case "displaced":
      return {
        outcome: "success",
        effective_epoch: reader.readNumber(),
        displaced: reader.readHex(32),
      };
    case "vote_recorded":
      return { outcome: "success", vote: "recorded" };
    case "proposal_passed":
      return { outcome: "success", effective_epoch: reader.readNumber(), vote: "passed" };
    case "account_created":
      return { outcome: "success", account_fee: String(reader.readInteger(16)) };
    case "application": {
      const result = { code: reader.readNumber(4), data: reader.readHex(reader.readNumber(4)) };
      return { outcome: result.code === 0 ? "success" : "rejected", result };
    }
  }
}

/** Decodes `leaf`, and verifies nothing. */
export function decodeLogEntry(chainId: Hex, leaf: Hex): LogEntry {
  return decodeLeaf(decodeHex("chain_id", chainId, 32), decodeHex("the log entry", leaf));
}

export function decodeLeaf(chainId: Uint8Array, leaf: Uint8Array): LogEntry {
  return Reader.decodeBytes("the log entry", leaf, (reader) => {
    const position = reader.readNumber();
    const epoch = reader.readNumber();
    const timestamp_ms = reader.readNumber();
    const [id, transaction] = readIdentifiedTransaction(reader, chainId);
    return { id, position, epoch, timestamp_ms, transaction, ...readOutcome(reader) };
  });
}

export function hashLeaf(leaf: Hex): Hex {
  return bytesToHex(hashLeafBytes(decodeHex("the log entry", leaf)));
}

export function hashLeafBytes(leaf: Uint8Array): Uint8Array {
  return hashTagged("\x00", leaf);
}

/** Returns `undefined` if `position` is not below `logSize` or `proof` has the wrong length. */
export function computeProofRoot(
  leafHash: Hex,
  position: number,
  logSize: number,
  proof: readonly Hex[],
): Hex | undefined {
  if (position >= logSize) return undefined;
  return foldProof(leafHash, BigInt(position), BigInt(logSize - 1), proof)?.root;
}

/**
 * Computes the roots of the first `oldSize` leaves and of all `newSize` leaves from a consistency
 * proof. Returns `undefined` unless `0 < oldSize <= newSize` and `proof` has the right length.
 */
export function computeConsistencyRoots(
  oldSize: number,
  newSize: number,
  [subtreeRoot, ...siblings]: readonly Hex[],
): { prefixRoot: Hex; root: Hex } | undefined {
  if (subtreeRoot === undefined || oldSize < 1 || oldSize > newSize) return undefined;
  const subtreeSize = BigInt(oldSize) & -BigInt(oldSize);
  const index = BigInt(oldSize - 1) / subtreeSize;
  return foldProof(subtreeRoot, index, BigInt(newSize - 1) / subtreeSize, siblings);
}

/** `prefixRoot` covers the leaves up to and including `leafIndex`. */
function foldProof(leafHash: Hex, leafIndex: bigint, lastIndex: bigint, proof: readonly Hex[]) {
  const siblings = proof.map((sibling) => decodeHex("a proof hash", sibling, 32));
  let root = decodeHex("the leaf hash", leafHash, 32);
  let prefixRoot = root;
  for (let index = leafIndex, last = lastIndex; last > 0n; index /= 2n, last /= 2n) {
    const isRightChild = index % 2n === 1n;
    if (!isRightChild && index === last) continue;
    const sibling = siblings.shift();
    if (sibling === undefined) return undefined;
    if (isRightChild) prefixRoot = hashNode(sibling, prefixRoot);
    root = isRightChild ? hashNode(sibling, root) : hashNode(root, sibling);
  }
  if (siblings.length > 0) return undefined;
  return { prefixRoot: bytesToHex(prefixRoot), root: bytesToHex(root) };
}

export function hashNode(left: Uint8Array, right: Uint8Array): Uint8Array {
  return hashTagged("\x01", left, right);
}
