/**
 * Checks that a node's response to a submission has the ids of the submitted transactions. A node
 * could otherwise return the id and the position of another entry, whose receipt is valid.
 *
 * An id depends on the chain id, which the response names. A transaction's signature is valid for only
 * one chain id, so one verification for each node authenticates that header.
 */

import { GENESIS_HASH_HEADER } from "./chain-check.js";
import type { Hex } from "./encoding.js";
import { type Transaction, computeEncodedId, hasValidSignature } from "./transaction.js";

const CHAIN_ID_HEADER = "handoff-chain-id";

export function compareIds(actual: unknown, expected: Hex): void {
  if (actual === expected) return;
  throw new Error(`the response has the transaction id ${String(actual)}, expected ${expected}`);
}

export class IdCheck {
  /** The last chain id that a signature has confirmed. */
  #chainId: Hex | undefined;

  /** `actual` is the id with which the node has accepted `transaction`, whose body is `encodedBody`. */
  checkId(
    headers: Headers,
    transaction: Transaction,
    encodedBody: Uint8Array,
    actual: unknown,
  ): void {
    const chainId = headers.get(CHAIN_ID_HEADER);
    if (chainId === null)
      throw new Error(`the response lacks the header ${CHAIN_ID_HEADER}, which a proxy must pass`);
    if (chainId !== this.#chainId) {
      const genesisHash = headers.get(GENESIS_HASH_HEADER);
      if (
        !hasValidSignature(genesisHash === null ? chainId : { chainId, genesisHash }, transaction)
      )
        throw new Error(`the response accepts a signature that is invalid on chain ${chainId}`);
      this.#chainId = chainId;
    }
    compareIds(actual, computeEncodedId(chainId, transaction.body, encodedBody));
  }
}
