/**
 * The handoffs that a light client has verified, with the keys that signed them. The verifier uses
 * no retired key, so only these records can show that a node's earlier handoff conflicts.
 */

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { bytesToHex } from "./encoding.js";
import { HANDOFF_TAG, type SignedMessage, decodeHandoffStatement } from "./statement.js";
import { type EpochKey, verifyThresholdSignature } from "./threshold.js";
import {
  type HandoffHistory,
  SIGNATURE_DIGITS,
  type TrustedState,
  describeEpoch,
  getLatestEpoch,
} from "./verifier.js";

/** It is the largest page of `/v1/handoffs`, so one request covers all records. */
const MAX_RECORD_COUNT = 1000;
const HANDOFF_TAG_HEX = bytesToHex(utf8ToBytes(HANDOFF_TAG));

export interface HandoffRecord {
  signer: EpochKey;
  message: string;
}

/** Returns the history of `state` followed by `handoffs`, which were verified from `state`. */
export function appendHandoffs(
  state: TrustedState,
  handoffs: readonly SignedMessage[],
): HandoffHistory | undefined {
  if (handoffs.length === 0) return state.history;
  const added = handoffs.map(({ message, signature }, index) => {
    const previous = handoffs[index - 1];
    const { group_key } = previous ? describeEpoch(previous.message) : getLatestEpoch(state);
    const handoff = (message.slice(HANDOFF_TAG_HEX.length) + signature).toLowerCase();
    return { signer_key: group_key, handoff };
  });
  return {
    format_version: 1,
    records: [...getSavedRecords(state), ...added].slice(-MAX_RECORD_COUNT),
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
  return getSavedRecords(state).flatMap(({ signer_key, handoff }) => {
    const message = extractMessage(handoff);
    const { epoch, timestamp_ms } = decodeHandoffStatement(message);
    const signer = { chain_id: state.chain_id, epoch: epoch - 1, group_key: signer_key };
    return nowMs < timestamp_ms + state.trusting_period_ms ? [{ signer, message }] : [];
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
  for (const [index, { signer, message }] of records.entries()) {
    const handoff = handoffs[index];
    if (handoff === undefined || handoff.message.toLowerCase() === message) continue;
    verifyThresholdSignature(signer, handoff);
    const { epoch } = decodeHandoffStatement(handoff.message);
    return epoch === signer.epoch + 1 ? epoch : undefined;
  }
  return undefined;
}
