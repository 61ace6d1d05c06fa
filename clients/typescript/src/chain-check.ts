/**
 * Checks that the nodes of one `Client` belong to one chain. Otherwise a failover could answer
 * `expired` for a committed transaction, or move a cursor to a position of another log.
 *
 * A URL keeps the first identity that it reports, but its node may be replaced at any time. So a
 * submission names the expected genesis hash, which a node of another chain refuses, and each response
 * is compared by its headers. A node before release 0.5.0 has no such header, so its status stands in.
 */

import type { HeaderExchange, NodeClient } from "./client.js";
import { ApiError, hasApiErrorCode } from "./errors.js";

/** The first read waits this long for the identities of the nodes that it does not use. */
export const IDENTITY_TIMEOUT_MS = 1000;
/** The minimum interval between requests to the unused nodes whose identity is unknown. */
const IDENTITY_RETRY_INTERVAL_MS = 1000;

/** The fields of `/v1/status` that identify a chain. Release 0.3.0 has no `genesis_hash`. */
const IDENTITY_FIELDS = ["chain_id", "genesis_hash"] as const;
type ChainIdentity = Partial<Record<(typeof IDENTITY_FIELDS)[number], string>>;

const CHAIN_ID_HEADER = "handoff-chain-id";
const GENESIS_HASH_HEADER = "handoff-genesis-hash";

/** A proxy may answer with its own page. Statuses 408, 429 and 5xx are temporary failures. */
function isRouteDenied({ retryable, status }: ApiError): boolean {
  return !retryable || (status !== undefined && status < 500 && ![408, 429].includes(status));
}

export class ChainCheck {
  /** The key is a node's URL. */
  readonly #identities = new Map<string, ChainIdentity>();
  /** The last identity request to each of these nodes timed out, so no read waits for the next. */
  readonly #silentNodes = new Set<NodeClient>();
  /** These URLs have sent `GENESIS_HASH_HEADER`. The CORS rules of older nodes refuse it in a request. */
  readonly #urlsWithHeader = new Set<string>();
  #identityRequests: Promise<unknown> | undefined;
  #nextRequestTimeMs = 0;

  /** The timeout of `nodes` is `IDENTITY_TIMEOUT_MS`. */
  constructor(
    private readonly nodes: readonly NodeClient[],
    private readonly genesisHash?: string,
  ) {}

  /** Fails if `node` differs from `genesisHash`, or from the first identity of any node. */
  async requestJson<T>(node: NodeClient, path: string, body?: unknown, waitMs = 0): Promise<T> {
    let hasStatus = true;
    if (this.nodes.length > 1 || this.genesisHash !== undefined) {
      if (performance.now() >= this.#nextRequestTimeMs) this.#requestMissingIdentities();
      await this.#identityRequests;
      hasStatus = await this.#checkNode(node);
    }
    const expectedHash = this.#urlsWithHeader.has(node.url) ? this.#getGenesisHash() : undefined;
    const exchange: HeaderExchange = expectedHash
      ? { postHeaders: { [GENESIS_HASH_HEADER]: expectedHash } }
      : {};
    const request = node.requestJson<T>(path, body, waitMs, exchange);
    const isFinal = await request.then(
      () => true,
      (error: unknown) => !(error instanceof ApiError && error.retryable),
    );
    const identity = this.#recordHeaders(node, exchange);
    if (identity.chain_id ?? identity.genesis_hash) this.#checkIdentity(node, identity);
    if (identity.genesis_hash !== undefined || !isFinal) return request;
    const expectsHash = this.#getGenesisHash() !== undefined;
    // Without `hasStatus`, the node may have started between the two requests.
    if (expectsHash || !hasStatus || identity.chain_id !== undefined) {
      const status = await this.#fetchIdentity(node).catch((error: unknown) => {
        if (expectsHash) throw error;
        return {};
      });
      this.#checkIdentity(node, status);
    }
    return request;
  }

  /** Fails if `genesisHash` is set and `node` does not report it. */
  async checkGenesisHash(node: NodeClient): Promise<void> {
    if (this.genesisHash !== undefined) await this.#checkNode(node);
  }

  /** Without `genesisHash`, nothing shows which of two nodes belongs to the intended chain. */
  isFinalError(error: unknown): boolean {
    return this.genesisHash === undefined && hasApiErrorCode(error, "chain_mismatch");
  }

  #getGenesisHash(): string | undefined {
    const identities = [...this.#identities.values()];
    return this.genesisHash ?? identities.find(({ genesis_hash }) => genesis_hash)?.genesis_hash;
  }

  /** A known identity changes only by gaining a field. */
  #recordIdentity({ url }: NodeClient, identity: ChainIdentity): void {
    // With `genesisHash`, a URL that served another chain may be corrected later.
    if (this.genesisHash !== undefined && identity.genesis_hash !== this.genesisHash) return;
    const known = this.#identities.get(url);
    const isEmpty = IDENTITY_FIELDS.every((field) => !identity[field]);
    if (isEmpty || known?.genesis_hash !== undefined) return;
    if (known === undefined || known.chain_id === identity.chain_id)
      this.#identities.set(url, identity);
  }

  #recordHeaders(node: NodeClient, { responseHeaders }: HeaderExchange): ChainIdentity {
    const chain_id = responseHeaders?.get(CHAIN_ID_HEADER);
    const genesis_hash = responseHeaders?.get(GENESIS_HASH_HEADER);
    const identity = { ...(chain_id && { chain_id }), ...(genesis_hash && { genesis_hash }) };
    if (genesis_hash) {
      this.#urlsWithHeader.add(node.url);
      this.#recordIdentity(node, identity);
    }
    return identity;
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
    if (this.genesisHash !== undefined && !identity.genesis_hash) {
      throw new ApiError("unreachable", `${node.url} reports no genesis_hash in /v1/status`, true);
    }
    this.#checkIdentity(node, identity);
    return true;
  }

  #checkIdentity(node: NodeClient, identity: ChainIdentity): void {
    const actual = identity.genesis_hash;
    if (this.genesisHash !== undefined && actual && actual !== this.genesisHash) {
      throw new ApiError(
        "chain_mismatch",
        `${node.url} has genesis_hash ${actual}, expected ${this.genesisHash}`,
        false,
      );
    }
    for (const [otherUrl, other] of this.#identities) {
      for (const field of IDENTITY_FIELDS) {
        const [value, otherValue] = [identity[field], other[field]];
        if (!value || !otherValue || value === otherValue) continue;
        throw new ApiError(
          "chain_mismatch",
          `${node.url} has ${field} ${value}, but ${otherUrl} has reported ${otherValue}; list only nodes of one chain`,
          false,
        );
      }
    }
  }

  /** The identity is empty if a proxy denies the route. That may be temporary, so it is not cached. */
  async #fetchIdentity(node: NodeClient): Promise<ChainIdentity> {
    const exchange: HeaderExchange = {};
    const status = await node
      .requestJson<ChainIdentity>("/v1/status", undefined, 0, exchange)
      .catch((error: unknown) => {
        if (error instanceof ApiError && isRouteDenied(error)) return {};
        throw error;
      });
    const identity: ChainIdentity = { ...status };
    this.#recordHeaders(node, exchange);
    this.#recordIdentity(node, identity);
    return identity;
  }
}
