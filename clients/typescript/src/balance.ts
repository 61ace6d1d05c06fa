/** Proofs of balances. */

import { type Hex, bytesToHex, concatBytes, decodeHex, encodeInteger } from "./encoding.js";
import { VerificationError } from "./errors.js";
import { decodeCheckpoint } from "./statement.js";
import { type TableProof, isPageInState } from "./table.js";
import { type TrustedState, verifyCheckpoint } from "./verifier.js";

const ROW_BYTES = 48;

/** A `GET /v1/accounts/{id}/proof` response. */
export interface BalanceProof extends TableProof {
  account: Hex;
  balance: string;
  /** It is present if `page` could also be a row of a state map, and shows that the table is none. */
  first_page?: Pick<TableProof, "page" | "branches">;
}

/** The balance after exactly the entries below `log_size`. */
export interface ProvenBalance {
  account: Hex;
  balance: string;
  log_size: number;
  timestamp_ms: number;
}

/** Whether `page` is a vacant slot, or a row of three fields that each have a length. */
function isStateMapPage(hex: Hex): boolean {
  const page = decodeHex("the page", hex);
  if (page[0] !== 1) return page[0] === 0 && page.length === 1;
  const view = new DataView(page.buffer, page.byteOffset, page.length);
  let offset = 1;
  for (let fieldIndex = 0; fieldIndex < 3; fieldIndex++) {
    if (offset + 4 > page.length) return false;
    offset += 4 + view.getUint32(offset, true);
  }
  return offset === page.length;
}

/** Whether `proof` shows a page of the state that no state map has. A map's row can contain any bytes. */
function excludesStateMap(proof: BalanceProof, stateRoot: Hex): boolean {
  if (!isStateMapPage(proof.page)) return true;
  if (!proof.first_page) return false;
  const { page, branches } = proof.first_page;
  return !isStateMapPage(page) && isPageInState({ ...proof, page, branches }, stateRoot);
}

function isBalanceInState(proof: BalanceProof, stateRoot: Hex): boolean {
  const page = decodeHex("the page", proof.page);
  const expectedRow = bytesToHex(
    concatBytes(
      decodeHex("account", proof.account, 32),
      encodeInteger("balance", proof.balance, 16),
    ),
  );
  const rows = Array.from({ length: Math.floor(page.length / ROW_BYTES) }, (_, index) =>
    bytesToHex(page.subarray(index * ROW_BYTES, (index + 1) * ROW_BYTES)),
  );
  return (
    rows.includes(expectedRow) &&
    isPageInState(proof, stateRoot) &&
    excludesStateMap(proof, stateRoot)
  );
}

/** The checkpoint may be old: check the result's `account`, and its `log_size` or timestamp. */
export function verifyBalance(
  state: TrustedState,
  proof: BalanceProof,
  nowMs: number,
): { state: TrustedState; proven: ProvenBalance } {
  const { state_root, log_size, timestamp_ms } = decodeCheckpoint(proof.checkpoint.message);
  if (!isBalanceInState(proof, state_root)) {
    throw new VerificationError(
      "invalid_balance_proof",
      `the proof does not show a balance of ${proof.balance} for account ${proof.account} in the checkpoint's state`,
    );
  }
  const [account, balance] = [proof.account.toLowerCase(), String(BigInt(proof.balance))];
  return {
    state: verifyCheckpoint(state, proof.checkpoint, nowMs),
    proven: { account, balance, log_size, timestamp_ms },
  };
}
