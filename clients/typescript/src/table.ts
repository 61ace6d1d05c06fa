/** Proofs of a page of the application's table. `docs/integrators/specification.md` defines the tree and the manifest. */

import { sha256 } from "@noble/hashes/sha2.js";

import { type Hex, Reader, bytesToHex, concatBytes, decodeHex, hashTagged } from "./encoding.js";
import { readAddedParameters } from "./proposal.js";
import type { SignedMessage } from "./statement.js";

const MANIFEST_VERSION = 1;
const PAGE_TAG = 2;
const BRANCH_TAG = 3;
const BRANCH_COUNT = 3;
const TABLE_VARIANT = 4;
/** The length of the fields of each variant of a chunk id. */
const CHUNK_ID_BYTES = [0, 0, 4, 4, 4, 12];

export interface TableProof {
  page: Hex;
  branches: Hex[][];
  manifest: Hex;
  checkpoint: SignedMessage;
}

/** Returns the hashes of the table's chunks, or none if the version is unknown. */
function decodeTableHashes(manifest: Hex): Hex[] {
  return Reader.decode("the manifest", manifest, (reader) => {
    const version = reader.readNumber(4);
    reader.readBytes(32); // genesis_hash
    if (reader.readInteger(8) === 0n) {
      reader.readBytes(16 + 1); // transaction_fee, requires_join_approval
      readAddedParameters(reader); // account_fee, max_inactive_epochs, has_stake_limits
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

export function isPageInState(proof: TableProof, stateRoot: Hex): boolean {
  const manifest = decodeHex("the manifest", proof.manifest);
  if (bytesToHex(hashTagged("handoff/state/v1", manifest)) !== stateRoot) return false;
  if (proof.branches.length !== BRANCH_COUNT) return false;
  let hash = hashNode(PAGE_TAG, [decodeHex("the page", proof.page)]);
  for (const branch of proof.branches) {
    const children = branch.map((child) => decodeHex("a branch hash", child, 32));
    if (!children.map((child) => bytesToHex(child)).includes(hash)) return false;
    hash = hashNode(BRANCH_TAG, children);
  }
  return decodeTableHashes(proof.manifest).includes(hash);
}
