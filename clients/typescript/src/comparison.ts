/** Compares the result of one node with the newest checkpoints of all the others. */

import type { NodeClient } from "./client.js";
import { ApiError } from "./errors.js";
import {
  Verification,
  checkLog,
  discardRecoveryClaim,
  fetchCheckpoint,
  isConflict,
} from "./provider.js";
import type { TrustedState } from "./verifier.js";

/** Once a majority agrees, a node that has not responded for this long is abandoned. */
const SILENCE_TIMEOUT_MS = 5000;

export function isTimeout(error: unknown): boolean {
  return error instanceof ApiError && error.isTimeout;
}

export class NodeComparison {
  /** The time of each node's first request that has no response yet. It lasts across calls. */
  readonly #silentSinceMs = new Map<NodeClient, number>();

  constructor(private readonly getTimeMs: () => number) {}

  async #verifyNode(verification: Verification, source: NodeClient): Promise<void> {
    const { node, trusted } = verification;
    if (!this.#silentSinceMs.has(node)) this.#silentSinceMs.set(node, performance.now());
    try {
      const checkpoint = await fetchCheckpoint(node);
      this.#silentSinceMs.delete(node);
      await verification.advanceToCheckpoint(checkpoint);
    } catch (error) {
      if (!isTimeout(error)) this.#silentSinceMs.delete(node);
      await verification.diagnoseFailure(error);
    }
    const { checkpoint, conflict, state } = verification;
    if (!checkpoint || conflict || state.checkpoint !== trusted.checkpoint) return;
    // The node lags, so only `source` can prove that the two logs do not diverge.
    await checkLog(source, trusted, checkpoint).catch((error: unknown) => {
      verification.error = discardRecoveryClaim(error);
      if (isConflict(error)) verification.conflict = error;
      else verification.sourceError = verification.error;
    });
  }

  /**
   * Verifies each of `nodes` from `state`, which `source` has supplied, so no handoff is verified twice.
   * The call waits for every node until `requiredCount` of them agree, and then abandons the silent ones.
   */
  async compareNodes(
    source: NodeClient,
    state: TrustedState,
    nodes: readonly NodeClient[],
    requiredCount: number,
  ): Promise<Verification[]> {
    const finished: Verification[] = [];
    const openRequests = new Map<NodeClient, Promise<void>>();
    for (const node of nodes) {
      const verification = new Verification(node, state, this.getTimeMs);
      const request = this.#verifyNode(verification, source).then(() => {
        openRequests.delete(node);
        finished.push(verification);
      });
      openRequests.set(node, request);
    }
    const getRemainingMs = (node: NodeClient) =>
      (this.#silentSinceMs.get(node) ?? Infinity) + SILENCE_TIMEOUT_MS - performance.now();
    while (openRequests.size > 0) {
      const hasMajority = finished.filter(({ error }) => !error).length >= requiredCount;
      const waitMs = Math.max(...[...openRequests.keys()].map(getRemainingMs));
      if (hasMajority && waitMs <= 0) break;
      let timer: ReturnType<typeof setTimeout> | undefined;
      const timeout = new Promise((resolve) => {
        if (hasMajority && waitMs < Infinity) timer = setTimeout(resolve, waitMs);
      });
      await Promise.race([timeout, ...openRequests.values()]);
      clearTimeout(timer);
    }
    return [...finished];
  }
}
