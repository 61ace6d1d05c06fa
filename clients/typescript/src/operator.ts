/** What a validator's operator key may do, and the limits of a validator's metadata. */

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { type Hex, createMalformedError } from "./encoding.js";
import type { Action } from "./transaction.js";

export const MAX_NAME_BYTES = 64;
export const MAX_CONTACT_BYTES = 128;
const FORBIDDEN_CHARACTER = /[\p{Cc}\p{Surrogate}\u061c\u200e\u200f\u2028-\u202e\u2066-\u2069]/u;

/** `name` and `contact` are the validator's own text, which nobody verifies. Either may be empty. */
export interface ValidatorProfile {
  /** The validator's present owner. */
  account: Hex;
  operator: Hex | null;
  name: string;
  contact: string;
}

/** Whether an `operate` action may contain `action`. */
export function isAllowedForOperator(action: Action): boolean {
  if ("proposal" in action) return ["drop", "remove", "freeze_now"].includes(action.proposal.type);
  return ["rotate_keys", "set_address", "set_metadata", "resume"].includes(action.type);
}

export function checkMetadataText(field: string, text: string, maxByteCount: number): void {
  const codePoint = FORBIDDEN_CHARACTER.exec(text)?.[0].codePointAt(0);
  if (codePoint !== undefined) {
    const digits = codePoint.toString(16).toUpperCase().padStart(4, "0");
    throw createMalformedError(`${field} contains U+${digits}, expected no control character`);
  }
  const byteCount = utf8ToBytes(text).length;
  if (byteCount > maxByteCount) {
    throw createMalformedError(
      `${field} has ${byteCount} bytes, above the limit of ${maxByteCount}`,
    );
  }
}
