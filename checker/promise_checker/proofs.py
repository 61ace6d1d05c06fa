"""Merkle trees and signatures. BLS12-381 comes from arkworks and Ed25519 from OpenSSL."""

import re
from bisect import bisect_left
from functools import cache
from hashlib import sha256

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar

from .encoding import Json, Transcript, compute_hash, encode_integer, encode_keys

DOMAIN_SEPARATION_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def hash_leaf(leaf: bytes) -> bytes:
    return sha256(b"\x00" + leaf).digest()


def hash_children(left: bytes, right: bytes) -> bytes:
    return sha256(b"\x01" + left + right).digest()


class MerkleTree:
    """An RFC 6962 tree that keeps every perfect subtree, so the root of any prefix takes O(log n)."""

    def __init__(self, leaf_hashes: list[bytes]) -> None:
        self.levels = [leaf_hashes]
        while len(level := self.levels[-1]) > 1:
            self.levels.append(list(map(hash_children, level[::2], level[1::2])))

    def compute_root(self, size: int) -> bytes | None:
        """Returns None if the tree has fewer than `size` leaves."""
        if size > len(self.levels[0]):
            return None
        root = None
        for height, level in enumerate(self.levels):
            if size >> height & 1:
                peak = level[(size >> height) - 1]
                root = peak if root is None else hash_children(peak, root)
        return root or sha256().digest()


def verify_inclusion(leaf: bytes, siblings: list[bytes], log_size: int, log_root: bytes) -> bool:
    node, index, last = hash_leaf(leaf), int.from_bytes(leaf[:8], "little"), log_size - 1
    if index > last:
        return False
    remaining = siblings[::-1]
    while last > 0:
        if index % 2 or index < last:
            if not remaining:
                return False
            sibling = remaining.pop()
            node = hash_children(sibling, node) if index % 2 else hash_children(node, sibling)
        index, last = index // 2, last // 2
    return not remaining and node == log_root


@cache
def verify_threshold_signature(chain_id: bytes, epoch: int, group_key: bytes, message: bytes, signature: bytes) -> bool:
    base_message = b"handoff/base/v1" + chain_id + encode_integer(epoch)
    if message == base_message or len(signature) != 144:
        return False
    try:
        key = G2Point.from_compressed_bytes(group_key)
        s = G1Point.from_compressed_bytes(signature[:48])
        r = G2Point.from_compressed_bytes(signature[48:])
    except ValueError:
        return False
    if s == G1Point.identity() or G2Point.identity() in (key, r):
        return False
    hashes = [G1Point.hash_to_curve(data, DOMAIN_SEPARATION_TAG) for data in (base_message, message)]
    return GT.pairing_check([-s, *hashes], [G2Point(), key, r])


def verify_key_is_dealer_sum(transcript: Transcript) -> bool:
    """Checks e(sum of the dealers' commitments, g2) = e(g1, group key)."""
    total = sum(map(G1Point.from_compressed_bytes, transcript.commitments), G1Point.identity())
    key = G2Point.from_compressed_bytes(transcript.group_key)
    return GT.pairing_check([-total, G1Point()], [G2Point(), key])


def verify_ed25519_signature(public_key: str, message: bytes, signature: str) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key)).verify(bytes.fromhex(signature), message)
    except InvalidSignature:
        return False
    return True


def verify_key_proofs(chain_id: bytes, account: str, proven: Json) -> bool:
    keys = proven["keys"]
    context = b"handoff/key-proof/v1" + chain_id + bytes.fromhex(account) + encode_keys(keys)
    consensus_key, encryption_key = bytes.fromhex(keys["consensus_key"]), bytes.fromhex(keys["encryption_key"])
    possession, schnorr = bytes.fromhex(proven["consensus_proof"]), bytes.fromhex(proven["encryption_proof"])
    stream_key = compute_hash(b"handoff/encryption-key-proof/v1" + context + encryption_key + schnorr[:48])
    stream = Cipher(algorithms.ChaCha20(stream_key, bytes(16)), None).encryptor().update(bytes(48))
    try:
        proof, commitment, point = map(G1Point.from_compressed_bytes, (possession, schnorr[:48], encryption_key))
        key, response = G2Point.from_compressed_bytes(consensus_key), Scalar.from_le_bytes(schnorr[48:])
    except ValueError:
        return False
    return (
        point != G1Point.identity()
        and key != G2Point.identity()
        and verify_ed25519_signature(keys["identity_key"], context, proven["identity_proof"])
        and GT.pairing_check([-proof, G1Point.hash_to_curve(consensus_key + context, POSSESSION_TAG)], [G2Point(), key])
        and G1Point() * response == commitment + point * Scalar.from_le_bytes_mod_order(stream)
    )


def verify_multiproof(leaves: list[bytes], hashes: list[bytes], log_size: int, log_root: bytes) -> bool:
    positions = [int.from_bytes(leaf[:8], "little") for leaf in leaves]
    if positions != sorted(set(positions)) or any(position >= log_size for position in positions):
        return False
    remaining = hashes[::-1]

    def fold_range(start: int, end: int) -> bytes:
        index = bisect_left(positions, start)
        if index == bisect_left(positions, end):
            return remaining.pop() if remaining else b""
        if end - start == 1:
            return hash_leaf(leaves[index])
        middle = start + (1 << (end - start - 1).bit_length() - 1)
        return hash_children(fold_range(start, middle), fold_range(middle, end))

    return fold_range(0, log_size) == log_root and not remaining


def verify_consistency(hashes: list[bytes], old: tuple[int, bytes], new: tuple[int, bytes]) -> bool:
    """`old` and `new` are the size and the root of two logs, and `old` is shorter and not empty."""
    (old_size, old_root), (new_size, new_root) = old, new
    if not hashes:
        return False
    subtree_size, remaining = old_size & -old_size, hashes[:0:-1]
    old_node = new_node = hashes[0]
    index, last = (old_size - 1) // subtree_size, (new_size - 1) // subtree_size
    while last > 0:
        if index % 2 or index < last:
            if not remaining:
                return False
            sibling = remaining.pop()
            old_node = hash_children(sibling, old_node) if index % 2 else old_node
            new_node = hash_children(sibling, new_node) if index % 2 else hash_children(new_node, sibling)
        index, last = index // 2, last // 2
    return not remaining and (old_node, new_node) == (old_root, new_root)


def verify_balance_proof(row: bytes, proof: Json, state_root: bytes) -> bool:
    page, manifest = bytes.fromhex(proof["page"]), bytes.fromhex(proof["manifest"])
    if row not in (page[start : start + len(row)] for start in range(0, len(page), len(row))):
        return False
    node = compute_hash(b"\x02" + page)
    for branch in proof["branches"]:
        if node.hex() not in branch:
            return False
        node = compute_hash(b"\x03" + bytes.fromhex("".join(branch)))
    # A chunk of balances is the variant 4, an index of four bytes and the hash.
    is_listed = re.search(b"\x04....%b" % re.escape(node), manifest, re.DOTALL) is not None
    return len(proof["branches"]) == 3 and is_listed and compute_hash(b"handoff/state/v1" + manifest) == state_root
