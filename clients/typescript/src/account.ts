/** The checksummed form of an account: its 32 bytes in Bech32m with the prefix `handoff`. */

import { bech32m } from "@scure/base";

import { type Hex, bytesToHex, decodeHex } from "./encoding.js";
import { VerificationError } from "./errors.js";

const PREFIX = "handoff";

export function formatChecksummedAccount(account: Hex): string {
  return bech32m.encode(PREFIX, bech32m.toWords(decodeHex("account", account, 32)));
}

/**
 * Accepts hex and the checksummed form, in any case and with surrounding whitespace. Returns
 * lower-case hex. `name` appears in errors.
 */
export function parseAccount(text: string, name = "account"): Hex {
  const normalized = text.trim().toLowerCase();
  if (!normalized.startsWith("h")) return bytesToHex(decodeHex(name, normalized, 32));
  const decoded = bech32m.decodeUnsafe(normalized);
  const bytes = decoded?.prefix === PREFIX ? bech32m.fromWordsUnsafe(decoded.words) : undefined;
  if (bytes?.length !== 32) {
    throw new VerificationError("malformed", `${name} ${JSON.stringify(text)} is mistyped`);
  }
  return bytesToHex(bytes);
}

/** 64 zeros are a common placeholder, so only the checksummed form selects the fee account. */
export function parseRecipient(text: string): Hex {
  if (/^0{64}$/.test(text.trim())) {
    throw new VerificationError(
      "malformed",
      "nobody can spend from the all-zero account; to destroy the amount, pass " +
        formatChecksummedAccount(text.trim()),
    );
  }
  return parseAccount(text, "recipient");
}
