/**
 * Excludes the nodes that remain on a history which a recovery with a loss has discarded. Their proofs
 * are valid and conflict with the recovered chain's, so a report of them would halt the contract.
 *
 * The holder of a stolen key can sign any generation, so a higher one does not suffice, and the claims
 * are not verified. A discarded history has also stopped. A node is therefore excluded only until its
 * checkpoint advances, and a false claim delays the report of an honest node once.
 */

import { ApiError, type Generation, type NodeClient, decodeCheckpoint } from "@handoff/client";

import { collectResults, logFailure } from "./log.js";

type Claim = Pick<Generation, "number" | "first_trusted_epoch">;

const ORIGIN: Claim = { number: 0, first_trusted_epoch: 0 };

interface NodeState {
  /** The highest generation that the node has claimed. */
  claim: Claim;
  /** The height of the node's highest checkpoint in that generation, if it is known. */
  height: number | undefined;
  /** A node is `live` if its checkpoint has advanced after an exclusion in that generation. */
  status: "included" | "excluded" | "live";
}

/** A node of release 0.6.0 lacks `/v1/generations`, so only its handoffs name its generation. */
async function fetchClaim(node: NodeClient, epoch: number): Promise<Claim> {
  let failure: ApiError | undefined;
  const { generations } = await node
    .requestJson<{ generations?: Generation[] }>("/v1/generations")
    .catch((error: unknown) => {
      if (!(error instanceof ApiError)) throw error;
      failure = error;
      return { generations: undefined };
    });
  const claim =
    generations?.at(-1) ??
    (await node.getHandoffs(Math.max(epoch, 1), 2)).at(-1)?.generation_preimage?.generation;
  if (claim === undefined && failure?.retryable) throw failure;
  return claim && [claim.number, claim.first_trusted_epoch].every(Number.isSafeInteger)
    ? claim
    : ORIGIN;
}

export class GenerationMonitor {
  readonly #states = new Map<NodeClient, NodeState>();
  /** The nodes whose last request for a claim has failed. */
  readonly #failedNodes = new Set<NodeClient>();

  constructor(private readonly nodes: NodeClient[]) {}

  isExcluded(node: NodeClient): boolean {
    return this.#states.get(node)?.status === "excluded";
  }

  /** Returns whether `node` is included, and may have a higher generation than is known. */
  isClaimMissing(node: NodeClient): boolean {
    return this.#failedNodes.has(node) && !this.isExcluded(node);
  }

  listIncludedNodes(): NodeClient[] {
    return this.nodes.filter((node) => !this.isExcluded(node));
  }

  /** Every included node claims that the keys before this epoch may have signed a discarded history. */
  getFirstTrustedEpoch(): number {
    const states = [...this.#states.values()].filter(({ status }) => status !== "excluded");
    return states.length === 0
      ? 0
      : Math.min(...states.map(({ claim }) => claim.first_trusted_epoch));
  }

  /** Includes each excluded node that has advanced or has changed its generation. */
  async checkExcludedNodes(): Promise<void> {
    await this.#updateStates(this.nodes.filter((node) => this.isExcluded(node)));
  }

  /** Excludes the nodes of lower generations, and returns whether there is a new one. */
  async excludeDiscardedNodes(): Promise<boolean> {
    await this.#updateStates(this.listIncludedNodes());
    const highest = Math.max(...[...this.#states.values()].map(({ claim }) => claim.number));
    // A node without a claim counts as generation 0, until it responds with a higher one.
    for (const node of this.nodes) {
      if (highest > 0 && !this.#states.has(node))
        this.#states.set(node, { claim: ORIGIN, height: undefined, status: "included" });
    }
    const discarded = [...this.#states].filter(
      ([, { claim, status }]) => status === "included" && claim.number < highest,
    );
    for (const [node, state] of discarded) {
      state.status = "excluded";
      if (this.#failedNodes.has(node)) state.height = undefined;
      const cause = `the node has shown generation ${state.claim.number}, but another has ${highest}`;
      logFailure(node.url, `${cause}; it is ignored until its checkpoint advances`);
    }
    return discarded.length > 0;
  }

  async #updateStates(nodes: NodeClient[]): Promise<void> {
    const updateState = async (node: NodeClient) => {
      this.#failedNodes.add(node);
      const { epoch, height } = decodeCheckpoint((await node.getCheckpoint()).message);
      const state = this.#states.get(node);
      if (state !== undefined) {
        if (state.status === "excluded" && height > (state.height ?? height)) state.status = "live";
        state.height = Math.max(height, state.height ?? height);
      }
      const claim = await fetchClaim(node, epoch);
      if (state === undefined || claim.number > state.claim.number)
        this.#states.set(node, { claim, height, status: "included" });
      this.#failedNodes.delete(node);
    };
    await collectResults(nodes, ({ url }) => url, updateState);
  }
}
