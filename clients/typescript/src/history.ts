/**
 * The handoffs that a light client has verified, with the keys that signed them. The verifier uses
 * no retired key, so only these records can show that a node's earlier handoff conflicts.
 */

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { type Hex, bytesToHex, createMalformedError } from "./encoding.js";
import { HANDOFF_TAG, type SignedMessage, decodeHandoffStatement } from "./statement.js";
import { type EpochKey, verifyThresholdSignature } from "./threshold.js";
import {
  type HandoffHistory,
  SIGNATURE_DIGITS,
  type TrustedEpoch,
  type TrustedState,
  describeEpoch,
  getLatestEpoch,
  restoreTrust,
} from "./verifier.js";

/** It is the largest page of `/v1/handoffs`, so one request covers all records. */
export const MAX_RECORD_COUNT = 1000;
const HANDOFF_TAG_HEX = bytesToHex(utf8ToBytes(HANDOFF_TAG));

export interface HandoffRecord {
  signer: EpochKey;
  message: string;
  /** An earlier handoff is no conflict. */
  minConflictTimestampMs: number;
}

function buildRecords(
  signer: TrustedEpoch,
  handoffs: readonly SignedMessage[],
): HandoffHistory["records"] {
  return handoffs.map(({ message, signature }, index) => {
    const previous = handoffs[index - 1];
    const { group_key } = previous ? describeEpoch(previous.message) : signer;
    const handoff = (message.slice(HANDOFF_TAG_HEX.length) + signature).toLowerCase();
    return { signer_key: group_key, handoff };
  });
}

/** Returns the history of `state` followed by `handoffs`, which were verified from `state`. */
export function appendHandoffs(
  state: TrustedState,
  handoffs: readonly SignedMessage[],
): HandoffHistory | undefined {
  if (handoffs.length === 0) return state.history;
  const added = buildRecords(getLatestEpoch(state), handoffs);
  return {
    format_version: 1,
    records: [...getSavedRecords(state), ...added].slice(-MAX_RECORD_COUNT),
  };
}

/** Returns the newest ancestor of `state` that its history lacks, unless that is full or complete. */
export function findMissingHandoff(state: TrustedState): { epoch: number; hash: Hex } | undefined {
  const [records, latest] = [getSavedRecords(state), getLatestEpoch(state)];
  const first = records[0] && decodeHandoffStatement(extractMessage(records[0].handoff));
  const epoch = first ? first.epoch - 1 : latest.epoch;
  const hash = first?.previous_hash ?? latest.statement_hash;
  return epoch > 0 && records.length < MAX_RECORD_COUNT ? { epoch, hash } : undefined;
}

/**
 * Returns the history of `state` preceded by `handoffs`. It throws unless they lead from `signer` to
 * `hash`, which is that of `findMissingHandoff`. No hash covers their signatures, which evidence needs.
 *
 * A trusted hash may have selected this history over another. So only a handoff that is no older than
 * the last of `handoffs` conflicts with them, as that of a later recovery is.
 */
export async function prependHandoffs(
  state: TrustedState,
  signer: TrustedEpoch,
  handoffs: readonly SignedMessage[],
  hash: Hex,
): Promise<HandoffHistory> {
  const { current } = restoreTrust({ ...state, current: signer, next: null }, handoffs, hash, 0);
  const last = handoffs.at(-1);
  if (last === undefined || current.epoch !== signer.epoch + handoffs.length) {
    throw createMalformedError(
      `expected each handoff from epoch ${signer.epoch + 1} to ${current.epoch} once`,
    );
  }
  let previous = signer;
  for (const handoff of handoffs) {
    verifyThresholdSignature({ ...previous, chain_id: state.chain_id }, handoff);
    previous = describeEpoch(handoff.message);
    // Up to `MAX_RECORD_COUNT` verifications must not block the event loop.
    await new Promise((resolve) => setTimeout(resolve));
  }
  const min_conflict_timestamp_ms = decodeHandoffStatement(last.message).timestamp_ms;
  const older = buildRecords(signer, handoffs).map((record) => ({
    ...record,
    min_conflict_timestamp_ms,
  }));
  return {
    format_version: 1,
    records: [...older, ...getSavedRecords(state)].slice(-MAX_RECORD_COUNT),
  };
}

function extractMessage(handoff: string): string {
  return HANDOFF_TAG_HEX + handoff.slice(0, -SIGNATURE_DIGITS);
}

/** The records must end at the latest epoch, which `verifyHandoffs` advances without them. */
function getSavedRecords(state: TrustedState): HandoffHistory["records"] {
  const records = state.history?.records ?? [];
  const last = records.at(-1);
  const lastHash = last && describeEpoch(extractMessage(last.handoff)).statement_hash;
  return lastHash === getLatestEpoch(state).statement_hash ? records : [];
}

/** Omits the handoffs before the trusting period, because their signers may have unbonded. */
export function listRecords(state: TrustedState, nowMs: number): HandoffRecord[] {
  return getSavedRecords(state).flatMap(({ signer_key, handoff, min_conflict_timestamp_ms }) => {
    const message = extractMessage(handoff);
    const { epoch, timestamp_ms } = decodeHandoffStatement(message);
    const signer = { chain_id: state.chain_id, epoch: epoch - 1, group_key: signer_key };
    const record = { signer, message, minConflictTimestampMs: min_conflict_timestamp_ms ?? 0 };
    return nowMs < timestamp_ms + state.trusting_period_ms ? [record] : [];
  });
}

/**
 * Returns the epoch of the first of `handoffs` that differs from the record at its index, if both
 * enter that epoch. It throws unless the record's signer has signed that handoff.
 */
export function findConflictingEpoch(
  records: readonly HandoffRecord[],
  handoffs: readonly SignedMessage[],
): number | undefined {
  for (const [index, { signer, message, minConflictTimestampMs }] of records.entries()) {
    const handoff = handoffs[index];
    if (handoff === undefined || handoff.message.toLowerCase() === message) continue;
    verifyThresholdSignature(signer, handoff);
    const { epoch, timestamp_ms } = decodeHandoffStatement(handoff.message);
    return epoch === signer.epoch + 1 && timestamp_ms >= minConflictTimestampMs ? epoch : undefined;
  }
  return undefined;
}
