/**
 * Decides from the verified handoffs whether a recovery has replaced entries below a cursor. A node's
 * `history_replaced` only causes this check. Its `resume_from` is never used.
 */

import type { NodeClient } from "./client.js";
import { ApiError } from "./errors.js";
import { findSharedLogSize, getGenerationNumber } from "./forks.js";
import type { HistoryReplacedError } from "./generation.js";
import type { Cursor } from "./log.js";
import { fetchGenerations } from "./provider.js";
import type { HandoffRecord } from "./verifier.js";

/** Returns `history_replaced` if `generation` has replaced the log of `cursor` from a lower position. */
function createReplacedError(cursor: Cursor, generation: number, position: number) {
  if (cursor.generation >= generation || cursor.position <= position) return undefined;
  const message = `the cursor is at position ${cursor.position} of generation ${cursor.generation}, but a recovery has replaced that log from position ${position}: discard what you read from there on, and resume at that position in generation ${generation}`;
  const resumeFrom = { position, generation };
  return Object.assign(new ApiError("history_replaced", message, false), { resumeFrom });
}

/**
 * Returns the error with `resumeFrom`, if the recovery that has replaced the trusted `records`, or an
 * earlier one, has also replaced entries below `cursor`.
 */
export function findCursorError(
  cursor: Cursor,
  records: readonly HandoffRecord[],
  { generation, log_size }: HistoryReplacedError,
): ApiError | undefined {
  const sharedSize = findSharedLogSize(records, cursor.generation) ?? 0;
  return createReplacedError(cursor, generation, Math.min(log_size, sharedSize));
}

/**
 * Throws unless every generation since that of `cursor` has kept the entries below it. It asks `nodes`
 * only for the generations that have no handoff in `records`.
 */
export async function checkCursor(
  cursor: Cursor,
  records: readonly HandoffRecord[],
  nodes: readonly NodeClient[],
): Promise<void> {
  if (cursor.position === 0) return;
  const generation = getGenerationNumber(records);
  const fetchSharedLogSize = async (node: NodeClient) => {
    const logSize = findSharedLogSize(records, cursor.generation, await fetchGenerations(node));
    if (logSize === undefined) throw new Error(`${node.url} lacks a generation`);
    return logSize;
  };
  const logSize =
    findSharedLogSize(records, cursor.generation) ??
    (await Promise.any(nodes.map(fetchSharedLogSize)).catch(() => {
      const message = `no provider serves the generations from ${cursor.generation} to ${generation} at /v1/generations, so a recovery may have replaced entries below position ${cursor.position}`;
      throw new ApiError("stale", message, true);
    }));
  const error = createReplacedError(cursor, generation, logSize);
  if (error) throw error;
}
