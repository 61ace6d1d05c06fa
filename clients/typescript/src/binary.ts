/** The binary bodies of a batch and of its results, which `docs/integrators/api.md` specifies. */

import { Reader, concatBytes, decodeHex, encodeInteger, parseExactJson } from "./encoding.js";
import { type Commit, readOutcome } from "./log.js";
import { type Transaction, encodeTransactionBody } from "./transaction.js";

export const BINARY_CONTENT_TYPE = "application/vnd.handoff.binary";

/** Returns one item of a batch: the length, and then the transaction's encoding. */
export function encodeBatchItem({ body, signature }: Transaction): Uint8Array {
  const [encodedBody, signatureBytes] = [
    encodeTransactionBody(body),
    decodeHex("signature", signature, 64),
  ];
  const length = encodeInteger("a length", encodedBody.length + signatureBytes.length, 4);
  return concatBytes(length, encodedBody, signatureBytes);
}

/** Returns the encoded body within the result of `encodeBatchItem`. */
export function extractBody(item: Uint8Array): Uint8Array {
  return item.subarray(4, -64);
}

export function encodeBatch(items: readonly Uint8Array[]): Uint8Array {
  return concatBytes(encodeInteger("a count", items.length, 4), ...items);
}

function readCommit(reader: Reader): Commit & { status: string } {
  const [id, position, epoch] = [reader.readHex(32), reader.readNumber(), reader.readNumber()];
  const outcome = readOutcome(reader);
  const status = outcome.outcome === "rejected" ? "rejected" : "committed";
  return { status, id, position, epoch, ...outcome };
}

function readJson(reader: Reader): unknown {
  return parseExactJson(reader.readString());
}

/** Returns each result as the JSON of the same request would have it. */
export function decodeResults(bytes: Uint8Array): unknown[] {
  return Reader.decodeBytes("the response", bytes, (reader) => {
    const results = [];
    for (let count = reader.readNumber(4); count > 0; count--) {
      results.push(reader.readVariant([readCommit, readJson])(reader));
    }
    return results;
  });
}
