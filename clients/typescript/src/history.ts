/**
 * The handoffs that a light client has verified, with the keys that signed them. A trusted state has
 * no retired key, so only these records can show that a node's earlier handoff conflicts.
 */

import { type SignedMessage, decodeHandoffStatement } from "./statement.js";
import { type EpochKey, verifyThresholdSignature } from "./threshold.js";
import { type TrustedState, describeEpoch, getLatestEpoch } from "./verifier.js";

/** It is the largest page of `/v1/handoffs`, so one request covers all records. */
const MAX_RECORD_COUNT = 1000;

export interface HandoffRecord {
  signer: EpochKey;
  message: string;
  /** From this time on, the signer's holders may have unbonded, so its signature proves nothing. */
  expiresAtMs: number;
}

/** Returns `records` followed by `handoffs`, which were verified from `state`. */
export function appendRecords(
  records: readonly HandoffRecord[],
  state: TrustedState,
  handoffs: readonly SignedMessage[],
): HandoffRecord[] {
  const added = handoffs.map(({ message }, index) => {
    const previous = handoffs[index - 1];
    const { epoch, group_key } = previous ? describeEpoch(previous.message) : getLatestEpoch(state);
    return {
      signer: { chain_id: state.chain_id, epoch, group_key },
      message: message.toLowerCase(),
      expiresAtMs: decodeHandoffStatement(message).timestamp_ms + state.trusting_period_ms,
    };
  });
  return [...records, ...added].slice(-MAX_RECORD_COUNT);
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
