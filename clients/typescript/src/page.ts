/** Pages of entries with one Merkle multiproof. `docs/integrators/specification.md` defines the checks. */

import { parseAccount } from "./account.js";
import { type Hex, bytesToHex, createMalformedError, decodeHex } from "./encoding.js";
import { VerificationError } from "./errors.js";
import { type LogEntry, type LogPage, decodeLeaf, hashLeafBytes, hashNode } from "./log.js";
import { type SignedMessage, decodeCheckpoint } from "./statement.js";
import { type TrustedState, verifyCheckpoint } from "./verifier.js";

export const MAX_RECEIPT_PAGE_SIZE = 5000;

/** The response of `/v1/receipts` or `/v1/accounts/{id}/receipts`. */
export interface ReceiptPage {
  leaves: Hex[];
  proof: Hex[];
  checkpoint: SignedMessage;
  next_position: number;
  generation: number;
  fees?: (string | null)[];
}

/** What a page must match. Without `account`, which is lower-case hex, that is the whole log. */
export interface PageRequest {
  from: number;
  account?: Hex | undefined;
}

/** A successful transfer from another account. */
export interface Deposit {
  position: number;
  id: Hex;
  sender: Hex;
  amount: bigint;
  reference: string;
}

interface Leaf {
  position: number;
  hash: Uint8Array;
}

/** Returns `undefined` unless the positions increase and are below `logSize`, and `proof` fits them. */
function computeMultiproofRoot(leaves: Leaf[], logSize: number, proof: Hex[]): Hex | undefined {
  const getPosition = (index: number) => leaves[index]?.position ?? logSize;
  if (leaves.some(({ position }, index) => position >= getPosition(index + 1))) return undefined;
  let [leafIndex, proofIndex] = [0, 0];
  // `maxSize` is a power of two, and at least `end - start`.
  const computeRoot = (start: number, end: number, maxSize: number): Uint8Array | undefined => {
    if (getPosition(leafIndex) >= end) {
      const hash = proof[proofIndex++];
      return hash === undefined ? undefined : decodeHex("a proof hash", hash, 32);
    }
    if (end - start === 1) return leaves[leafIndex++]?.hash;
    let leftSize = maxSize / 2;
    while (leftSize >= end - start) leftSize /= 2;
    const left = computeRoot(start, start + leftSize, leftSize);
    const right = left && computeRoot(start + leftSize, end, leftSize);
    return left && right && hashNode(left, right);
  };
  const root = computeRoot(0, logSize, 2 ** 53);
  return root && proofIndex === proof.length ? bytesToHex(root) : undefined;
}

function involvesAccount({ transaction: { body } }: LogEntry, account: Hex): boolean {
  const { sender, action } = body;
  if (action.type === "operate" && action.account === account) return true;
  return sender === account || (action.type === "transfer" && action.recipient === account);
}

/** Returns why `page` does not match `request`. Its positions increase and are below `logSize`. */
function findPageError(page: LogPage, logSize: number, request: PageRequest): string | undefined {
  const [{ entries, next_position }, { from, account }] = [page, request];
  const maxPosition = Math.max(from, logSize);
  if (!Number.isInteger(next_position) || next_position < from || next_position > maxPosition)
    return `next_position is ${next_position}, expected ${from} to ${maxPosition}`;
  for (const entry of entries) {
    if (entry.position < from || entry.position >= next_position)
      return `it has position ${entry.position}, and its next_position is ${next_position}`;
    if (account !== undefined && !involvesAccount(entry, account))
      return `the entry at position ${entry.position} is not one of ${account}`;
  }
  if (account === undefined && entries.length !== next_position - from)
    return `it has ${entries.length} entries, expected ${next_position - from}`;
  return undefined;
}

/**
 * Verifies that the entries are in the log and match `request`. Their `outcome` may be `rejected`. A
 * page of an account may omit entries, which a proved balance exposes. No proof covers a `fee`.
 */
export function verifyPage(
  state: TrustedState,
  response: ReceiptPage,
  request: PageRequest,
  nowMs: number,
): { state: TrustedState; page: LogPage } {
  const page = openPage(state.chain_id, response, request);
  return { state: verifyCheckpoint(state, response.checkpoint, nowMs), page };
}

/** Verifies a page against the `log_root` of its checkpoint, which the caller must authenticate. */
export function openPage(chainIdHex: Hex, response: ReceiptPage, request: PageRequest): LogPage {
  const { proof, checkpoint, next_position, generation, fees = [] } = response;
  if (fees.length > 0 && fees.length !== response.leaves.length) {
    const counts = `${fees.length} fees, expected ${response.leaves.length}`;
    throw createMalformedError(`the page has ${counts}`);
  }
  const [entries, leaves]: [LogEntry[], Leaf[]] = [[], []];
  const chainId = decodeHex("chain_id", chainIdHex, 32);
  for (const [index, text] of response.leaves.entries()) {
    const bytes = decodeHex("the log entry", text);
    const [entry, fee] = [decodeLeaf(chainId, bytes), fees[index]];
    if (fee !== undefined && fee !== "0") entry.fee = fee;
    entries.push(entry);
    leaves.push({ position: entry.position, hash: hashLeafBytes(bytes) });
  }
  const { log_size, log_root } = decodeCheckpoint(checkpoint.message);
  if (computeMultiproofRoot(leaves, log_size, proof) !== log_root) {
    const message = `the proof does not show the ${entries.length} entries in the checkpoint's log`;
    throw new VerificationError("invalid_multiproof", message);
  }
  const page = { entries, next_position, generation };
  const cause = findPageError(page, log_size, request);
  if (cause !== undefined) {
    const message = `the page from position ${request.from} is invalid: ${cause}`;
    throw new VerificationError("invalid_page", message);
  }
  return page;
}

/** Returns the entries that have increased the balance of `account`. It verifies nothing. */
export function listDeposits(entries: readonly LogEntry[], account: string): Deposit[] {
  const recipient = parseAccount(account);
  return entries.flatMap(({ position, id, outcome, transaction }) => {
    const { sender, action } = transaction.body;
    const isIncoming = action.type === "transfer" && action.recipient === recipient;
    if (!isIncoming || outcome !== "success" || sender === recipient) return [];
    return { position, id, sender, amount: BigInt(action.amount), reference: action.reference };
  });
}
