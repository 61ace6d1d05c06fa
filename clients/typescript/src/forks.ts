/**
 * Finds where another history leaves the trusted one, and orders the two by generation.
 *
 * A history has the highest generation that one of its handoffs proves. The first handoffs that
 * differ do not suffice, because a later recovery can continue a history that an earlier one discarded.
 * A handoff proves its generation only from that generation's `first_trusted_epoch` on: the discarded
 * history can have the same key for an earlier epoch, and anyone can replay what that key signed.
 */

import type { Hex } from "./encoding.js";
import {
  type Generation,
  type Handoff,
  HistoryReplacedError,
  computeGenerationId,
} from "./generation.js";
import {
  buildRecords,
  decodeRecord,
  extractMessage,
  getRecords,
  listTrustedRecords,
  verifyChain,
} from "./history.js";
import { decodeHandoffStatement } from "./statement.js";
import { verifyThresholdSignature } from "./threshold.js";
import { type HandoffRecord, type TrustedState, describeEpoch } from "./verifier.js";

const ORIGIN_ID = "00".repeat(32);

function listGenerations(records: readonly HandoffRecord[]): Generation[] {
  return records.flatMap(({ generation_preimage }) => generation_preimage?.generation ?? []);
}

/** Returns the highest generation that one of `records` proves. */
export function findNewestGeneration(records: readonly HandoffRecord[]): Generation | undefined {
  let newest: Generation | undefined;
  for (const record of records) {
    const generation = record.generation_preimage?.generation;
    if (generation === undefined || generation.number <= (newest?.number ?? 0)) continue;
    if (decodeRecord(record).epoch >= generation.first_trusted_epoch) newest = generation;
  }
  return newest;
}

export function getGenerationNumber(records: readonly HandoffRecord[]): number {
  return findNewestGeneration(records)?.number ?? 0;
}

/**
 * Returns how many entries the history of `records` shares with generation `number`. That is `Infinity`
 * unless they prove a higher generation, and 0 if `number` is no ancestor of the newest one.
 *
 * The result is `undefined` if a generation between the two is neither in `records` nor among the
 * unverified `ancestors`, which count only if their id is the `parent_id` of a proven generation.
 */
export function findSharedLogSize(
  records: readonly HandoffRecord[],
  number: number,
  ancestors: readonly Generation[] = [],
): number | undefined {
  let generation = findNewestGeneration(records);
  if (generation === undefined || generation.number <= number) return Infinity;
  const known = [...listGenerations(records), ...ancestors];
  const byId = new Map(known.map((known) => [computeGenerationId(known), known]));
  let logSize = Infinity;
  // Each step moves to a parent, and a chain of hashes has no cycle.
  while (generation.number > number) {
    logSize = Math.min(logSize, generation.log_size);
    if (generation.parent_id === ORIGIN_ID) return number === 0 ? logSize : 0;
    generation = byId.get(generation.parent_id);
    if (generation === undefined) return undefined;
  }
  return generation.number === number ? logSize : 0;
}

/**
 * Returns the fork if the first of `handoffs` that differs from the history of `state` enters the same
 * epoch. It throws unless that handoff has a valid signature. `handoffs` begin at the first of
 * `listTrustedRecords`. The records are the common ones, and the fork's up to its highest generation.
 */
export async function findFork(
  state: TrustedState,
  handoffs: readonly Handoff[],
  nowMs: number,
): Promise<{ epoch: number; records: HandoffRecord[] } | undefined> {
  const trusted = listTrustedRecords(state, nowMs);
  const index = trusted.findIndex(
    (record, index) => handoffs[index]?.message.toLowerCase() !== extractMessage(record),
  );
  const [record, other] = [trusted[index], handoffs[index]];
  if (record === undefined || other === undefined) return undefined;
  const { epoch, timestamp_ms } = decodeHandoffStatement(other.message);
  if (epoch !== decodeRecord(record).epoch) return undefined;
  const signer = { chain_id: state.chain_id, epoch: epoch - 1, group_key: record.signer_key };
  verifyThresholdSignature(signer, other);

  const claimed = buildRecords(record.signer_key, handoffs.slice(index));
  const number = getGenerationNumber(claimed);
  const laterCount = claimed.findIndex((claim) => getGenerationNumber([claim]) === number);
  const later = handoffs.slice(index + 1, index + 1 + laterCount);
  const lastHash = describeEpoch((later.at(-1) ?? other).message).statement_hash;
  const verifiedCount = await verifyChain(
    state,
    describeEpoch(other.message),
    later,
    lastHash,
  ).then(
    () => 1 + laterCount,
    () => 1,
  );
  const saved = getRecords(state);
  const records = [...saved.slice(0, saved.indexOf(record)), ...claimed.slice(0, verifiedCount)];
  const isConflict =
    timestamp_ms >= (record.min_conflict_timestamp_ms ?? 0) ||
    getGenerationNumber(records) !== getGenerationNumber(saved);
  return isConflict ? { epoch, records } : undefined;
}

/**
 * Returns the lowest `log_size` of the generations after the common ancestor of both histories. It is
 * unknown if one of them has no handoff there, as after two recoveries in one epoch.
 */
function findBranchLogSize(
  trusted: readonly HandoffRecord[],
  other: readonly HandoffRecord[],
): number | undefined {
  const known = listGenerations([...trusted, ...other]);
  const byId = new Map(known.map((generation) => [computeGenerationId(generation), generation]));
  const computeId = (generation?: Generation) =>
    generation ? computeGenerationId(generation) : ORIGIN_ID;
  let [newerId, olderId] = [
    computeId(findNewestGeneration(other)),
    computeId(findNewestGeneration(trusted)),
  ];
  let logSize = Infinity;
  const getNumber = (id: Hex) => byId.get(id)?.number ?? 0;
  // Each step moves to a parent, and a chain of hashes has no cycle.
  while (newerId !== olderId) {
    if (getNumber(olderId) > getNumber(newerId)) [newerId, olderId] = [olderId, newerId];
    const generation = byId.get(newerId);
    if (generation === undefined) return undefined;
    [newerId, logSize] = [generation.parent_id, Math.min(logSize, generation.log_size)];
  }
  return logSize;
}

/** Returns the error to throw if `other`, which conflicts with `trusted`, has a higher generation. */
export function findReplacement(
  trusted: readonly HandoffRecord[],
  other: readonly HandoffRecord[],
): HistoryReplacedError | undefined {
  const generation = getGenerationNumber(other);
  if (generation <= getGenerationNumber(trusted)) return undefined;
  const messages = new Set(other.map(extractMessage));
  const common = trusted.findLast((record) => messages.has(extractMessage(record)));
  const logSize = findBranchLogSize(trusted, other) ?? (common ? decodeRecord(common).log_size : 0);
  return new HistoryReplacedError(generation, logSize);
}
