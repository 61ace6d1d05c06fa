/** Proofs of balances. `docs/specification.md` defines the state's tree and its manifest. */

import { sha256 } from "@noble/hashes/sha2.js";

import {
  type Hex,
  Reader,
  bytesToHex,
  concatBytes,
  decodeHex,
  encodeInteger,
  hashTagged,
} from "./encoding.js";
import { ACCOUNT_FEE_MARKER } from "./proposal.js";
import { VerificationError } from "./errors.js";
import { type SignedMessage, decodeCheckpoint } from "./statement.js";
import { type TrustedState, verifyCheckpoint } from "./verifier.js";

const MANIFEST_VERSION = 1;
const PAGE_TAG = 2;
const BRANCH_TAG = 3;
const BRANCH_COUNT = 3;
const ROW_BYTES = 48;
const TABLE_VARIANT = 4;
/** The length of the fields of each variant of a chunk id. */
const CHUNK_ID_BYTES = [0, 0, 4, 4, 4, 12];

/** A `GET /v1/accounts/{id}/proof` response. */
export interface BalanceProof {
  account: Hex;
  balance: string;
  page: Hex;
  branches: Hex[][];
  manifest: Hex;
  checkpoint: SignedMessage;
}

/** The balance after exactly the entries below `log_size`. */
export interface ProvenBalance {
  account: Hex;
  balance: string;
  log_size: number;
  timestamp_ms: number;
}

/** Returns the hashes of the balance table's chunks, or none if the version is unknown. */
function decodeTableHashes(manifest: Hex): Hex[] {
  return Reader.decode("the manifest", manifest, (reader) => {
    const version = reader.readNumber(4);
    reader.readBytes(32); // genesis_hash
    if (reader.readInteger(8) === 0n) {
      reader.readBytes(16 + 1); // transaction_fee, requires_join_approval
      if (reader.readNumber(1) === ACCOUNT_FEE_MARKER) reader.readBytes(16 + 1); // account_fee, has_stake_limits
      reader.readBytes(8); // epoch_duration_ms
    }
    reader.readBytes(68); // The rest of the parameters.
    reader.readBytes(56 + 8); // head, log_size
    reader.readBytes(32 * reader.readNumber(4)); // peaks
    reader.readBytes(32 + 8); // freeze_block_hash, queue_offset
    const hashes = [];
    for (let count = reader.readNumber(4); count > 0; count--) {
      const [variant, byteCount] = reader.readVariant([...CHUNK_ID_BYTES.entries()]);
      reader.readBytes(byteCount);
      const hash = reader.readHex(32);
      if (variant === TABLE_VARIANT) hashes.push(hash);
    }
    return version === MANIFEST_VERSION ? hashes : [];
  });
}

function hashNode(tag: number, parts: Uint8Array[]): Hex {
  return bytesToHex(sha256(concatBytes(Uint8Array.of(tag), ...parts)));
}

function isBalanceInState(proof: BalanceProof, stateRoot: Hex): boolean {
  const manifest = decodeHex("the manifest", proof.manifest);
  if (bytesToHex(hashTagged("handoff/state/v1", manifest)) !== stateRoot) return false;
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
  if (!rows.includes(expectedRow) || proof.branches.length !== BRANCH_COUNT) return false;
  let hash = hashNode(PAGE_TAG, [page]);
  for (const branch of proof.branches) {
    const children = branch.map((child) => decodeHex("a branch hash", child, 32));
    if (!children.map((child) => bytesToHex(child)).includes(hash)) return false;
    hash = hashNode(BRANCH_TAG, children);
  }
  return decodeTableHashes(proof.manifest).includes(hash);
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
