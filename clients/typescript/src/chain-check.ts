/**
 * Binds requests to one chain. A node of another chain would return a cursor of another log, or
 * respond with `expired` for a transaction that has committed.
 *
 * The node behind a URL may be replaced at any time. So a submission names the expected genesis hash,
 * which a node of another chain refuses, and each response must carry the same hash. A read omits the
 * request header, which would cost a browser a CORS preflight.
 */

import { type Hex, bytesToHex, decodeHex } from "./encoding.js";
import { ApiError } from "./errors.js";

export const GENESIS_HASH_HEADER = "handoff-genesis-hash";
/** A proxy sends these statuses and those from 500 itself, and they describe no chain. */
const PROXY_STATUSES = [408, 429];

export class ChainCheck {
  #genesisHash: Hex | undefined;

  /** Without `genesisHash`, the first response that has a hash sets it. */
  constructor(genesisHash?: Hex) {
    if (genesisHash !== undefined)
      this.#genesisHash = bytesToHex(decodeHex("genesisHash", genesisHash, 32));
  }

  getSubmissionHeaders(): Record<string, string> {
    return this.#genesisHash === undefined ? {} : { [GENESIS_HASH_HEADER]: this.#genesisHash };
  }

  checkResponse(url: string, { headers, status }: Response): void {
    const actual = headers.get(GENESIS_HASH_HEADER) ?? undefined;
    const expected = (this.#genesisHash ??= actual);
    if (actual === expected) return;
    if (actual !== undefined) {
      const message = `${url} belongs to another chain: its genesis hash is ${actual}, expected ${String(expected)}`;
      throw new ApiError("chain_mismatch", message, false);
    }
    if (status >= 500 || PROXY_STATUSES.includes(status)) return;
    throw new Error(
      `the response lacks the header ${GENESIS_HASH_HEADER}, which nodes send since 0.5.0 and a proxy must pass`,
    );
  }
}
