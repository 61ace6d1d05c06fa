/** Proofs of a key's value, or of its absence, in the state map of an application other than the ledger. */

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { type Hex, Reader, bytesToHex, createMalformedError } from "./encoding.js";
import { VerificationError } from "./errors.js";
import { decodeCheckpoint } from "./statement.js";
import { type TableProof, isPageInState } from "./table.js";
import { type TrustedState, verifyCheckpoint } from "./verifier.js";

/** A `GET /v1/state/{key}` response, which has no proof. */
export interface StateValue {
  value: string | null;
  log_size: number;
}

/** A `GET /v1/state/{key}/proof` response. */
export interface StateProof extends TableProof {
  key: string;
}

/** The value after exactly the entries below `log_size`. */
export interface ProvenValue {
  key: string;
  /** `value` is null if the key is proved to be absent. */
  value: Hex | null;
  log_size: number;
  timestamp_ms: number;
}

/** Returns the value that `page` shows for `key`, null for an absence, or `undefined` for neither. */
function findValue(page: Hex, key: string): Hex | null | undefined {
  if (/\p{Surrogate}/u.test(key)) {
    throw createMalformedError("key has an unpaired surrogate, which UTF-8 cannot encode");
  }
  // Lowercase hex has the order of its bytes, whereas text has that of UTF-16.
  const expectedKey = bytesToHex(utf8ToBytes(key));
  return Reader.decode("the page", page, (reader) => {
    if (!reader.readVariant([false, true])) return undefined;
    const readField = () => reader.readHex(reader.readNumber(4));
    const [rowKey, nextKey, value] = [readField(), readField(), readField()];
    if (rowKey === expectedKey) return key === "" ? null : value;
    return rowKey < expectedKey && (nextKey === "" || expectedKey < nextKey) ? null : undefined;
  });
}

function createProofError({ key }: StateProof, cause: string): VerificationError {
  const message = `the proof does not show the value of key ${JSON.stringify(key)}: ${cause}`;
  return new VerificationError("invalid_state_proof", message);
}

/** Verifies only that the table has `proof.page`. It suits a table that is not a state map. */
export function verifyStatePage(
  state: TrustedState,
  proof: StateProof,
  nowMs: number,
): TrustedState {
  if (!isPageInState(proof, decodeCheckpoint(proof.checkpoint.message).state_root)) {
    throw createProofError(proof, "the page does not lead to the checkpoint's state_root");
  }
  return verifyCheckpoint(state, proof.checkpoint, nowMs);
}

/** The checkpoint may be old: check the result's `key`, and its `log_size` or timestamp. */
export function verifyStateValue(
  state: TrustedState,
  proof: StateProof,
  nowMs: number,
): { state: TrustedState; proven: ProvenValue } {
  const nextState = verifyStatePage(state, proof, nowMs);
  const value = findValue(proof.page, proof.key);
  if (value === undefined) throw createProofError(proof, "the page covers other keys");
  const { log_size, timestamp_ms } = decodeCheckpoint(proof.checkpoint.message);
  return { state: nextState, proven: { key: proof.key, value, log_size, timestamp_ms } };
}
