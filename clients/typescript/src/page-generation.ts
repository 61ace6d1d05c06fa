/**
 * No proof of a page covers its generation. With a higher one, all other nodes would refuse the next
 * cursor. With a lower one, or without `history_replaced`, the caller would miss a recovery.
 */

import { ApiError } from "./errors.js";
import { findNewestGeneration } from "./forks.js";
import type { Generation } from "./generation.js";
import type { Cursor } from "./log.js";
import { type Verification, fetchPage } from "./provider.js";
import { describeEpoch, getLatestEpoch } from "./verifier.js";

/** Throws `stale` unless a page from `cursor` may have the generation `actual`. */
export function checkPageGeneration(cursor: Cursor, actual: number, proven?: Generation): void {
  const recovery = proven && proven.number > cursor.generation ? proven : undefined;
  const expected = recovery?.number ?? cursor.generation;
  if (actual !== expected) {
    const message = `the page has generation ${actual}, expected ${expected} from the cursor and the handoffs`;
    throw new ApiError("stale", message, true);
  }
  if (recovery && recovery.log_size < cursor.position) {
    const message = `the page is from position ${cursor.position}, but generation ${expected} has replaced the log from position ${recovery.log_size}`;
    throw new ApiError("stale", message, true);
  }
}

/**
 * Returns the generation that the node's handoffs prove. If that is below `claimed`, this fetches the
 * newest handoff again, since a state may lack it or its preimage.
 */
export async function fetchProvenGeneration(
  { node, records, state }: Verification,
  claimed: number,
): Promise<Generation | undefined> {
  const [proven, latest] = [findNewestGeneration(records), getLatestEpoch(state)];
  if (claimed <= (proven?.number ?? 0) || latest.epoch === 0) return proven;
  const [handoff] = await fetchPage(node, latest.epoch, 1);
  const generation = handoff?.generation_preimage?.generation;
  const isTrusted =
    handoff && describeEpoch(handoff.message).statement_hash === latest.statement_hash;
  return isTrusted && generation && latest.epoch >= generation.first_trusted_epoch
    ? generation
    : proven;
}
