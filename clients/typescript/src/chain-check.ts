/**
 * Checks that the nodes of one `Client` belong to one chain. Otherwise a failover could answer
 * `expired` for a committed transaction, or move a cursor to a position of another log.
 */

import type { NodeClient } from "./client.js";
import { ApiError } from "./errors.js";

/** The first read waits this long for the identities of the nodes that it does not use. */
export const IDENTITY_TIMEOUT_MS = 1000;
/** The minimum interval between requests to the unused nodes whose identity is unknown. */
const IDENTITY_RETRY_INTERVAL_MS = 1000;

/** The fields of `/v1/status` that identify a chain. Release 0.3.0 has no `genesis_hash`. */
const IDENTITY_FIELDS = ["chain_id", "genesis_hash"] as const;
type ChainIdentity = Partial<Record<(typeof IDENTITY_FIELDS)[number], string>>;

/** A proxy may answer with its own page. Statuses 408, 429 and 5xx are temporary failures. */
function isRouteDenied({ retryable, status }: ApiError): boolean {
  return !retryable || (status !== undefined && status < 500 && ![408, 429].includes(status));
}

export class ChainCheck {
  /** The key is a node's URL. */
  readonly #identities = new Map<string, ChainIdentity>();
  /** The last identity request to each of these nodes timed out, so no read waits for the next. */
  readonly #silentNodes = new Set<NodeClient>();
  #identityRequests: Promise<unknown> | undefined;
  #nextRequestTimeMs = 0;

  /** The timeout of `nodes` is `IDENTITY_TIMEOUT_MS`. */
  constructor(
    private readonly nodes: readonly NodeClient[],
    private readonly genesisHash?: string,
  ) {}

  /** Runs `read`, unless `node` differs from `genesisHash` or from a node that has identified itself. */
  async runRead<T>(node: NodeClient, read: () => Promise<T>): Promise<T> {
    if (this.nodes.length === 1 && this.genesisHash === undefined) return read();
    if (performance.now() >= this.#nextRequestTimeMs) this.#requestMissingIdentities();
    await this.#identityRequests;
    if (await this.#checkNode(node)) return read();
    // The node may have started between the two requests.
    return read().finally(() => this.#checkNode(node));
  }

  #requestMissingIdentities(): void {
    this.#nextRequestTimeMs = performance.now() + IDENTITY_RETRY_INTERVAL_MS;
    const requests = [];
    for (const node of this.nodes.filter(({ url }) => !this.#identities.has(url))) {
      const isSilent = this.#silentNodes.has(node);
      const request = this.#fetchIdentity(node).then(
        () => this.#silentNodes.delete(node),
        (error: unknown) => {
          if (error instanceof ApiError && error.isTimeout) this.#silentNodes.add(node);
          else this.#silentNodes.delete(node);
        },
      );
      if (!isSilent) requests.push(request);
    }
    this.#identityRequests = Promise.all(requests);
  }

  /** Returns false if the status route fails, and there is no identity to compare it with anyway. */
  async #checkNode(node: NodeClient): Promise<boolean> {
    let identity;
    try {
      // Another chain's node may take over a URL, so `genesisHash` is compared for each request.
      const cached = this.genesisHash === undefined ? this.#identities.get(node.url) : undefined;
      identity = cached ?? (await this.#fetchIdentity(node));
    } catch (error) {
      const isTimeout = error instanceof ApiError && error.isTimeout;
      if (isTimeout || this.#identities.size > 0 || this.genesisHash !== undefined) throw error;
      return false;
    }
    if (this.genesisHash !== undefined && identity.genesis_hash !== this.genesisHash) {
      const actual = identity.genesis_hash;
      throw actual
        ? new ApiError(
            "chain_mismatch",
            `${node.url} has genesis_hash ${actual}, expected ${this.genesisHash}`,
            false,
          )
        : new ApiError("unreachable", `${node.url} reports no genesis_hash in /v1/status`, true);
    }
    for (const [otherUrl, other] of this.#identities) {
      for (const field of IDENTITY_FIELDS) {
        const [value, otherValue] = [identity[field], other[field]];
        if (!value || !otherValue || value === otherValue) continue;
        throw new ApiError(
          "chain_mismatch",
          `${node.url} has ${field} ${value}, but ${otherUrl} has ${otherValue}; list only nodes of one chain`,
          false,
        );
      }
    }
    return true;
  }

  /** The identity is empty if a proxy denies the route. That may be temporary, so it is not cached. */
  async #fetchIdentity(node: NodeClient): Promise<ChainIdentity> {
    const status = await node.requestJson<ChainIdentity>("/v1/status").catch((error: unknown) => {
      if (error instanceof ApiError && isRouteDenied(error)) return {};
      throw error;
    });
    const identity: ChainIdentity = { ...status };
    if (IDENTITY_FIELDS.some((field) => identity[field])) this.#identities.set(node.url, identity);
    return identity;
  }
}
