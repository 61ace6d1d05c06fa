/** The HTTP API with failover. Responses are a node's word: `LightClient` verifies them. */

import { base64 } from "@scure/base";

import { parseAccount } from "./account.js";
import type { BalanceProof } from "./balance.js";
import { type BatchResult, submitBatches } from "./batch.js";
import {
  BINARY_CONTENT_TYPE,
  decodeResults,
  encodeBatch,
  encodeBatchItem,
  extractBody,
} from "./binary.js";
import { ChainCheck } from "./chain-check.js";
import { type Hex, bytesToHex, decodeHex, parseExactJson } from "./encoding.js";
import { ApiError, UnknownOutcomeError, hasApiErrorCode } from "./errors.js";
import { NodePool } from "./failover.js";
import type { Handoff } from "./generation.js";
import type { Heartbeat } from "./heartbeats.js";
import { IdCheck, compareIds } from "./id-check.js";
import type { Commit, Cursor, LogPage } from "./log.js";
import type { ValidatorProfile } from "./operator.js";
import { MAX_RECEIPT_PAGE_SIZE, type ReceiptPage } from "./page.js";
import type { StateProof, StateValue } from "./state.js";
import type { SignedMessage } from "./statement.js";
import { type Transaction, encodeTransactionBody } from "./transaction.js";
import type { Receipt } from "./verifier.js";
import type { SendWindow } from "./window.js";

const MAX_RESPONSE_BYTES = 32 << 20;
const MAX_HEARTBEAT_STREAM_BYTES = 128 << 10;

export interface ClientOptions {
  /** For one request to one node, not counting a long poll. The default is 15 s. */
  attemptTimeoutMs?: number;
  /** No attempt starts this long after the first, once each node was tried. The default is 60 s. */
  retryTimeoutMs?: number;
  /**
   * Requests use only nodes of this chain. With several nodes, every request but those of a
   * `LightClient` requires it. With one node, the default is the hash of its first response.
   */
  genesisHash?: Hex;
}

export type TransactionStatus =
  | { status: "unknown" | "pending" | "expired"; id: Hex }
  | ({ status: "committed" | "rejected" } & Commit);

/** A receipt that also proves its entry in the log of `prefix.log_size` entries. */
export interface PrefixReceipt extends Receipt {
  prefix: { log_size: number; proof: Hex[] };
}

export interface AccountInfo {
  account: Hex;
  balance: string;
  /** Present if the account does not exist, and the transfer that creates it pays this as its fee. */
  account_fee?: string;
  log_size: number;
}

/** Node.js may stop applying the `signal` of `fetch` to the body after a garbage collection. */
function limitBody(
  response: Response,
  maxBytes: number,
  signal: AbortSignal,
): ReadableStream<Uint8Array> | undefined {
  let byteCount = 0;
  const limiter = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, controller) {
      byteCount += chunk.length;
      if (byteCount > maxBytes) throw new Error(`the response exceeds ${maxBytes} bytes`);
      controller.enqueue(chunk);
    },
  });
  return response.body?.pipeThrough(limiter, { signal });
}

/** An error never quotes `text`, because any part of a malformed URL may be the password. */
function parseNodeUrl(text: string): { url: string; headers: Record<string, string> } {
  if (!/^https?:\/\/[^/?#\\]+(?:\/[^?#@]*)?$/.test(text) || !URL.canParse(text)) {
    throw new TypeError(
      "invalid node URL: expected http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH], " +
        "with punctuation in USER and PASSWORD percent-encoded",
    );
  }
  const { origin, pathname, username, password } = new URL(text);
  const url = origin + pathname.replace(/\/+$/, "");
  if (username + password === "") return { url, headers: {} };
  const credentials = new TextEncoder().encode(decodeURIComponent(`${username}:${password}`));
  return { url, headers: { authorization: `Basic ${base64.encode(credentials)}` } };
}

/** `fetch` removes the segments `.` and `..` in any encoding, and would request another route. */
function buildStatePath(key: string): string {
  if (["", ".", ".."].includes(key)) {
    throw new RangeError(`the key ${JSON.stringify(key)} cannot be a segment of a URL's path`);
  }
  return `/v1/state/${encodeURIComponent(key)}`;
}

interface ErrorBody {
  code?: string;
  message?: string;
  retryable?: boolean;
  resume_from?: Cursor;
  retry_after_ms?: number;
}

function createApiError(url: string, code: string, body: ErrorBody): ApiError {
  const error = new ApiError(code, `${url}: ${body.message ?? code}`, body.retryable === true);
  const retryAfterMs = Number.isFinite(body.retry_after_ms) ? body.retry_after_ms : undefined;
  return Object.assign(error, { resumeFrom: body.resume_from, retryAfterMs });
}

/** One node. No call is retried. */
export class NodeClient {
  /** The URL without its credentials. */
  readonly url: string;
  readonly #headers: Record<string, string>;
  readonly #idCheck = new IdCheck();

  constructor(
    url: string,
    readonly timeoutMs = 15_000,
    private readonly chainCheck?: ChainCheck,
  ) {
    ({ url: this.url, headers: this.#headers } = parseNodeUrl(url));
  }

  /** Requests any route. A `body` makes the request a POST. The result's type is not checked. */
  async requestJson<T>(path: string, body?: unknown, waitMs = 0, generation = 0): Promise<T> {
    const json = body === undefined ? undefined : JSON.stringify(body);
    return (await this.#sendRequest(path, json, waitMs, generation)) as T;
  }

  /**
   * A `body` of bytes is a binary batch, and the result is then a list. Any other is JSON.
   * `checkResult` throws if the result of a successful response is invalid.
   */
  async #sendRequest(
    path: string,
    body?: string | Uint8Array,
    waitMs = 0,
    generation = 0,
    checkResult?: (result: unknown, headers: Headers) => void,
  ): Promise<unknown> {
    const isBinary = body instanceof Uint8Array;
    const url = this.url + path;
    // Without the header the generation is 0, and a browser sends no preflight request.
    const headers = {
      ...this.#headers,
      ...(generation !== 0 && { "handoff-generation": String(generation) }),
    };
    const post = {
      method: "POST",
      headers: {
        ...headers,
        ...this.chainCheck?.getSubmissionHeaders(),
        "content-type": isBinary ? BINARY_CONTENT_TYPE : "application/json",
      },
      body: body as BodyInit,
    };
    let status: number | undefined;
    try {
      const signal = AbortSignal.timeout(this.timeoutMs + waitMs);
      const response = await fetch(url, {
        headers,
        ...(body !== undefined && post),
        signal,
        redirect: "error",
      });
      if ([401, 403].includes(response.status)) {
        await response.body?.cancel();
        const message = `${url}: status ${response.status}; check the credentials in the node URL`;
        throw new ApiError("access_denied", message, false);
      }
      const bytes = await new Response(
        limitBody(response, MAX_RESPONSE_BYTES, signal),
      ).arrayBuffer();
      status = response.status;
      this.chainCheck?.checkResponse(this.url, response);
      const value =
        response.ok && isBinary
          ? decodeResults(new Uint8Array(bytes))
          : parseExactJson(new TextDecoder().decode(bytes));
      if (response.ok) {
        checkResult?.(value, response.headers);
        return value;
      }
      const { code } = value as ErrorBody;
      if (code === undefined) throw new Error(`status ${response.status} without an error code`);
      throw createApiError(url, code, value as ErrorBody);
    } catch (error) {
      if (error instanceof ApiError) throw error;
      const cause = (error as Error).cause ?? error;
      const message = `${url}: ${(cause as Error).message}`;
      throw Object.assign(new ApiError("unreachable", message, true, status), {
        isTimeout: (cause as Error).name === "TimeoutError",
      });
    }
  }

  /** Waits for the commit. After a retryable error the transaction may still commit. */
  async submitTransaction(transaction: Transaction): Promise<Commit> {
    const checkCommit = (commit: unknown, headers: Headers) => {
      const encodedBody = encodeTransactionBody(transaction.body);
      this.#idCheck.checkId(headers, transaction, encodedBody, (commit as Commit).id);
    };
    const json = JSON.stringify(transaction);
    return (await this.#sendRequest("/v1/transactions", json, 0, 0, checkCommit)) as Commit;
  }

  /** Throws `not_found` if the node does not know `id`, which must be in lowercase. */
  async getTransactionStatus(id: Hex): Promise<TransactionStatus> {
    const checkStatus = (status: unknown) => {
      compareIds((status as TransactionStatus).id, id);
    };
    const path = `/v1/transactions/${id}`;
    return (await this.#sendRequest(path, undefined, 0, 0, checkStatus)) as TransactionStatus;
  }

  /** Waits for the commits of at most 1,000 transactions, and returns one result for each. */
  async submitBatch(transactions: readonly Transaction[]): Promise<(Commit | ApiError)[]> {
    const path = "/v1/transactions/batch";
    type Item = (Commit & { error?: undefined }) | { error: ErrorBody & { code: string } };
    const url = this.url + path;
    const encodings = transactions.map((transaction) => {
      try {
        return encodeBatchItem(transaction);
      } catch (error) {
        return createApiError(url, "invalid_request", { message: (error as Error).message });
      }
    });
    const items = encodings.filter((encoding) => encoding instanceof Uint8Array);
    const checkResults = (value: unknown, headers: Headers) => {
      const results = value as Item[];
      if (results.length !== items.length)
        throw new Error(`the response has ${results.length} results, expected ${items.length}`);
      let resultIndex = 0;
      for (const [index, transaction] of transactions.entries()) {
        const encoding = encodings[index];
        if (!(encoding instanceof Uint8Array)) continue;
        const result = results[resultIndex++];
        if (!result?.error)
          this.#idCheck.checkId(headers, transaction, extractBody(encoding), result?.id);
      }
    };
    const results = (await this.#sendRequest(
      path,
      encodeBatch(items),
      0,
      0,
      checkResults,
    )) as Item[];
    const responses = results.map((item) =>
      item.error ? createApiError(url, item.error.code, item.error) : item,
    );
    for (const [index, encoding] of encodings.entries()) {
      if (encoding instanceof ApiError) responses.splice(index, 0, encoding);
    }
    return responses;
  }

  /** Yields the node's heartbeats for `durationMs`, and none if it refuses the request. */
  async *streamHeartbeats(durationMs: number, signal: AbortSignal): AsyncGenerator<Heartbeat> {
    const url = `${this.url}/v1/heartbeats?wait_ms=${durationMs}`;
    const response = await fetch(url, { headers: this.#headers, signal, redirect: "error" });
    const reader = limitBody(response, MAX_HEARTBEAT_STREAM_BYTES, signal)?.getReader();
    const decoder = new TextDecoder();
    let partialLine = "";
    for (let chunk; (chunk = (await reader?.read())?.value);) {
      const lines = (partialLine + decoder.decode(chunk)).split("\n");
      partialLine = lines.pop() ?? "";
      if (response.ok) yield* lines.map((line) => JSON.parse(line) as Heartbeat);
    }
  }

  /** Waits up to `waitMs` for the handoff that enters epoch `from`. */
  async getHandoffs(from: number, limit: number, waitMs = 0): Promise<Handoff[]> {
    const path = `/v1/handoffs?from=${from}&limit=${limit}&wait_ms=${waitMs}`;
    return (await this.requestJson<{ handoffs: Handoff[] }>(path, undefined, waitMs)).handoffs;
  }

  getCheckpoint(): Promise<SignedMessage> {
    return this.requestJson("/v1/checkpoint");
  }

  getBalanceProof(account: Hex, minPosition?: number): Promise<BalanceProof> {
    const query = minPosition === undefined ? "" : `?min_position=${minPosition}`;
    return this.requestJson(`/v1/accounts/${account}/proof${query}`);
  }

  getStateProof(key: string, minPosition?: number): Promise<StateProof> {
    const query = minPosition === undefined ? "" : `?min_position=${minPosition}`;
    return this.requestJson(`${buildStatePath(key)}/proof${query}`);
  }

  async getConsistencyProof(oldSize: number, newSize: number): Promise<Hex[]> {
    const path = `/v1/consistency-proof?old_size=${oldSize}&new_size=${newSize}`;
    return (await this.requestJson<{ proof: Hex[] }>(path)).proof;
  }

  getReceipt(position: number): Promise<Receipt> {
    return this.requestJson(`/v1/receipts/${position}`);
  }

  /** Returns the unverified page of `account`, or of the whole log without one. */
  getReceiptPage(account: Hex | undefined, cursor: Cursor, waitMs = 0): Promise<ReceiptPage> {
    const prefix = account === undefined ? "" : `/accounts/${account}`;
    const query = `from=${cursor.position}&limit=${MAX_RECEIPT_PAGE_SIZE}&wait_ms=${waitMs}`;
    return this.requestJson(`/v1${prefix}/receipts?${query}`, undefined, waitMs, cursor.generation);
  }

  getPrefixReceipt(position: number, logSize: number): Promise<PrefixReceipt> {
    return this.requestJson(`/v1/receipts/${position}?log_size=${logSize}`);
  }
}

export class Client {
  readonly nodes: readonly NodeClient[];
  readonly #pool: NodePool;
  readonly #hasChainCheck: boolean;

  constructor(urls: readonly string[], options: ClientOptions = {}) {
    if (urls.length === 0) throw new TypeError("urls must name at least one node");
    const { attemptTimeoutMs, genesisHash } = options;
    this.#hasChainCheck = genesisHash !== undefined || urls.length === 1;
    const chainCheck = this.#hasChainCheck ? new ChainCheck(genesisHash) : undefined;
    const nodes = urls.map((url) => new NodeClient(url, attemptTimeoutMs, chainCheck));
    this.#pool = new NodePool(nodes, options.retryTimeoutMs ?? 60_000);
    this.nodes = nodes;
  }

  /** Any one node may be the only one that responds, so comparing the nodes would not suffice. */
  #requireChainCheck(): void {
    if (this.#hasChainCheck) return;
    throw new TypeError(
      "a Client with several nodes needs the option genesisHash: pass computeGenesisHash(genesis), " +
        "or the output of `handoff status --field genesis_hash` for a node that you trust",
    );
  }

  /**
   * Returns the first success of `operation` on any node. An error for which `isFinal` holds is
   * thrown at once. A node that fails with any other error that is not retryable is not asked again.
   * While a node is silent, `operation` also runs on another. After an error for which
   * `endsRetries` holds, each other node is asked once, and that error is thrown unless one succeeds.
   * A silent node then gets its full timeout only if `awaitsSilentNodes` holds.
   * This needs no `genesisHash`, so `operation` must verify the responses.
   */
  runWithFailover<T>(
    operation: (node: NodeClient) => Promise<T>,
    isFinal: (error: unknown) => boolean,
    endsRetries?: (error: unknown) => boolean,
    awaitsSilentNodes?: () => boolean,
  ): Promise<T> {
    return this.#pool.runOperation(operation, isFinal, endsRetries, awaitsSilentNodes);
  }

  /** Requests any `GET` route with failover. Throws `chain_mismatch` if only other chains respond. */
  async getJson<T>(path: string, waitMs = 0, generation = 0): Promise<T> {
    return this.#runRead((node) => node.requestJson<T>(path, undefined, waitMs, generation));
  }

  #runRead<T>(read: (node: NodeClient) => Promise<T>): Promise<T> {
    this.#requireChainCheck();
    return this.#pool.runOperation(
      read,
      // After `history_replaced`, only a node of the discarded history could serve the cursor.
      (error) => hasApiErrorCode(error, "not_found") || hasApiErrorCode(error, "history_replaced"),
      // These describe the request, so an unavailable node would repeat them.
      (error) => hasApiErrorCode(error, "invalid_request") || hasApiErrorCode(error, "too_large"),
    );
  }

  /**
   * Waits for the commit, whose `outcome` may be `rejected`. Resubmission is idempotent. Throws
   * `ApiError` only if the transaction can never commit, and `UnknownOutcomeError` otherwise.
   */
  async submitTransaction(transaction: Transaction): Promise<Commit> {
    this.#requireChainCheck();
    // A node of another chain responds with `invalid_transaction` too, so that is final only from every node.
    const refusingNodes = new Set<NodeClient>();
    const isInvalid = (error: unknown) => hasApiErrorCode(error, "invalid_transaction");
    const isFinal = (error: unknown) =>
      hasApiErrorCode(error, "expired") || refusingNodes.size === this.nodes.length;
    const submitToNode = async (node: NodeClient, window: SendWindow) => {
      const request = Promise.all([node.submitTransaction(transaction)]);
      const [result] = (await window.trackRequest(1, request)) as [Commit | ApiError];
      if (!(result instanceof ApiError)) return result;
      if (isInvalid(result)) refusingNodes.add(node);
      throw result;
    };
    try {
      return await this.#pool.runSubmission(1, submitToNode, isFinal, isInvalid);
    } catch (error) {
      throw isFinal(error) ? error : new UnknownOutcomeError(error as Error);
    }
  }

  /**
   * Submits any number of transactions in batches. Like `Promise.allSettled`, it returns for each what
   * `submitTransaction` would have returned or thrown. The transactions commit in any order.
   */
  async submitBatch(transactions: readonly Transaction[]): Promise<BatchResult[]> {
    this.#requireChainCheck();
    return submitBatches(this.#pool, this.nodes.length, transactions);
  }

  /** Only `expired` shows that the transaction can never commit. */
  async getTransactionStatus(id: Hex): Promise<TransactionStatus> {
    try {
      const lowercaseId = bytesToHex(decodeHex("id", id, 32));
      return await this.#runRead((node) => node.getTransactionStatus(lowercaseId));
    } catch (error) {
      if (error instanceof ApiError && error.code === "not_found") return { status: "unknown", id };
      throw error;
    }
  }

  async getAccount(account: string): Promise<AccountInfo> {
    return this.getJson(`/v1/accounts/${parseAccount(account)}`);
  }

  /** Returns each validator's operator key, name and contact, as one node reports them. */
  async getValidatorProfiles(): Promise<ValidatorProfile[]> {
    return (await this.getJson<{ profiles: ValidatorProfile[] }>("/v1/validators/profiles"))
      .profiles;
  }

  /** Returns the present value of `key` in an application other than the ledger, without a proof. */
  async getStateValue(key: string): Promise<StateValue> {
    return this.getJson(buildStatePath(key));
  }

  /** Returns the balance after exactly the entries below `logSize`. */
  async getBalance(account: string, logSize: number): Promise<AccountInfo> {
    return this.getJson(`/v1/accounts/${parseAccount(account)}/balance?log_size=${logSize}`);
  }

  /** Like `getLog`, with only the entries that `account` sent or received. */
  async getAccountEntries(
    account: string,
    from: Cursor | number,
    limit = 100,
    waitMs = 0,
  ): Promise<LogPage> {
    return this.#getPage(`/v1/accounts/${parseAccount(account)}/entries`, from, limit, waitMs);
  }

  /**
   * Returns consecutive entries, after waiting up to `waitMs` for the first. Continue from
   * `getNextCursor(page)`, or after the `ApiError` `history_replaced` from its `resumeFrom`. A number
   * is a position of generation 0.
   */
  getLog(from: Cursor | number, limit = 100, waitMs = 0): Promise<LogPage> {
    return this.#getPage("/v1/log", from, limit, waitMs);
  }

  #getPage(route: string, from: Cursor | number, limit: number, waitMs: number): Promise<LogPage> {
    const { position, generation } =
      typeof from === "object" ? from : { position: from, generation: 0 };
    return this.getJson(
      `${route}?from=${position}&limit=${limit}&wait_ms=${waitMs}`,
      waitMs,
      generation,
    );
  }
}
