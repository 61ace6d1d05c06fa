/**
 * Pages within a log that `LightClient` already trusts. A consistency proof with that log authenticates
 * them, so a backlog costs one comparison of the nodes and one signature, and not one for each page.
 */

import type { NodeClient } from "./client.js";
import type { LogPage } from "./log.js";
import { type PageRequest, type ReceiptPage, openPage } from "./page.js";
import { checkLog } from "./provider.js";
import { decodeCheckpoint } from "./statement.js";
import { type TrustedState, getTrustedCheckpoint } from "./verifier.js";

/**
 * Returns `undefined` unless the page has entries and all are in the trusted log. It throws nothing,
 * because the page's checkpoint is unverified, and so proves no conflict.
 */
export async function verifyBacklogPage(
  node: NodeClient,
  trusted: TrustedState,
  response: ReceiptPage,
  request: PageRequest,
): Promise<LogPage | undefined> {
  try {
    const known = getTrustedCheckpoint(trusted);
    if (!known || response.leaves.length === 0 || response.next_position > known.log_size) return;
    const { log_size, log_root } = decodeCheckpoint(response.checkpoint.message);
    if (log_size === known.log_size && log_root !== known.log_root) return;
    await checkLog(node, trusted, response.checkpoint);
    return openPage(trusted.chain_id, response, request);
  } catch {
    return undefined;
  }
}
