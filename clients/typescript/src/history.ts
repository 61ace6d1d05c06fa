/**
 * The handoffs that a light client has verified, with the keys that signed them. The verifier uses
 * no retired key, so only these records can show that a node's earlier handoff conflicts.
 */

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { type Hex, bytesToHex, createMalformedError } from "./encoding.js";
import { type GenerationPreimage, type Handoff, hashGenerationPreimage } from "./generation.js";
import { HANDOFF_TAG, type HandoffStatement, decodeHandoffStatement } from "./statement.js";
import { verifyThresholdSignature } from "./threshold.js";
import {
  type HandoffRecord,
  SIGNATURE_DIGITS,
  type TrustedEpoch,
  type TrustedState,
  describeEpoch,
  getLatestEpoch,
  restoreTrust,
} from "./verifier.js";

/** The limit is the largest page of `/v1/handoffs`, so one request covers all records. */
export const MAX_RECORD_COUNT = 1000;
const HANDOFF_TAG_HEX = bytesToHex(utf8ToBytes(HANDOFF_TAG));

export function extractMessage({ handoff }: HandoffRecord): Hex {
  return HANDOFF_TAG_HEX + handoff.slice(0, -SIGNATURE_DIGITS);
}

export function decodeRecord(record: HandoffRecord): HandoffStatement {
  return decodeHandoffStatement(extractMessage(record));
}

/** Returns the records of the consecutive `handoffs`, of which `signerKey` has signed the first. */
export function buildRecords(signerKey: Hex, handoffs: readonly Handoff[]): HandoffRecord[] {
  return handoffs.map(({ message, signature, generation_preimage }, index) => {
    const previous = handoffs[index - 1];
    return {
      signer_key: previous ? decodeHandoffStatement(previous.message).group_key : signerKey,
      handoff: (message.slice(HANDOFF_TAG_HEX.length) + signature).toLowerCase(),
      ...(generation_preimage && { generation_preimage }),
    };
  });
}

/** The records must end at the latest epoch, which `verifyHandoffs` advances without them. */
export function getRecords(state: TrustedState): HandoffRecord[] {
  const records = state.history?.records ?? [];
  const last = records.at(-1);
  const lastHash = last && describeEpoch(extractMessage(last)).statement_hash;
  return lastHash === getLatestEpoch(state).statement_hash ? records : [];
}

/** Returns `state` with the newest of `records` as its history. */
export function replaceRecords(state: TrustedState, records: HandoffRecord[]): TrustedState {
  if (records.length === 0) return state;
  return { ...state, history: { format_version: 1, records: records.slice(-MAX_RECORD_COUNT) } };
}

/** Returns the records of `state` followed by `handoffs`, which were verified from `state`. */
export function appendHandoffs(state: TrustedState, handoffs: readonly Handoff[]): HandoffRecord[] {
  return [...getRecords(state), ...buildRecords(getLatestEpoch(state).group_key, handoffs)];
}

/** Returns a function that adds to each record the one of `preimages` whose hash it has. */
export function createPreimageAdder(preimages: Iterable<GenerationPreimage>) {
  const byHash = new Map(
    [...preimages].map((preimage) => [hashGenerationPreimage(preimage), preimage]),
  );
  return (records: HandoffRecord[]): HandoffRecord[] =>
    records.map((record) => {
      if (record.generation_preimage || byHash.size === 0) return record;
      const generation_preimage = byHash.get(decodeRecord(record).transcript_hash);
      return generation_preimage ? { ...record, generation_preimage } : record;
    });
}

/** Returns the newest ancestor of `state` that its history lacks, unless that is full or complete. */
export function findMissingHandoff(state: TrustedState): { epoch: number; hash: Hex } | undefined {
  const [records, latest] = [getRecords(state), getLatestEpoch(state)];
  const first = records[0] && decodeRecord(records[0]);
  const epoch = first ? first.epoch - 1 : latest.epoch;
  const hash = first?.previous_hash ?? latest.statement_hash;
  return epoch > 0 && records.length < MAX_RECORD_COUNT ? { epoch, hash } : undefined;
}

/** Throws unless each of `handoffs` follows the previous one, or `signer`, and has its signature. */
export async function verifyChain(
  state: TrustedState,
  signer: TrustedEpoch,
  handoffs: readonly Handoff[],
  lastHash: Hex,
): Promise<void> {
  const start = { ...state, current: signer, next: null };
  const { current } = restoreTrust(start, handoffs, lastHash, 0);
  if (current.epoch !== signer.epoch + handoffs.length) {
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
}

/**
 * Returns `state` with `handoffs` before its history. It throws unless they lead from `signer` to
 * `hash`, which is that of `findMissingHandoff`. No hash covers their signatures, which evidence needs.
 *
 * A trusted hash may have selected this history over another of the same generation. So only a
 * handoff of that generation that is no older than the last of `handoffs` conflicts with them.
 */
export async function prependHandoffs(
  state: TrustedState,
  signer: TrustedEpoch,
  handoffs: readonly Handoff[],
  hash: Hex,
): Promise<TrustedState> {
  await verifyChain(state, signer, handoffs, hash);
  const last = handoffs.at(-1);
  if (last === undefined) return state;
  const min_conflict_timestamp_ms = decodeHandoffStatement(last.message).timestamp_ms;
  const older = buildRecords(signer.group_key, handoffs).map((record) => ({
    ...record,
    min_conflict_timestamp_ms,
  }));
  return replaceRecords(state, [...older, ...getRecords(state)]);
}

/** Omits the handoffs before the trusting period, because their signers may have unbonded. */
export function listTrustedRecords(state: TrustedState, nowMs: number): HandoffRecord[] {
  const isTrusted = (record: HandoffRecord) =>
    nowMs < decodeRecord(record).timestamp_ms + state.trusting_period_ms;
  return getRecords(state).filter(isTrusted);
}
