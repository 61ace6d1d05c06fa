"""The canonical encodings and hashes of docs/integrators/specification.md, computed from the API's JSON."""

import struct
from hashlib import sha256
from typing import Any, NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

Json = dict[str, Any]

ACTION_TYPES = ["transfer", "join", "leave", "set_stake", "rotate_keys", "set_address"]
ACTION_TYPES += ["withdraw", "set_owner", "vote", "retract_vote", "accept_ownership", "application"]
ACTION_TYPES += ["set_operator", "set_metadata", "operate", "resume"]
BOUND_FLAG = 0x80
PROPOSAL_TYPES = ["drop", "remove", "admit", "set_parameters", "freeze_now", "require_bound_signatures"]
REJECTION_REASONS = [
    "insufficient_balance",
    "already_validator",
    "not_validator",
    "stake_too_low",
    "too_many_validators",
    "too_few_validators",
    "duplicate_key",
    "invalid_key_proof",
    "stake_below_mean_share",
    "too_much_unproven_stake",
    "join_not_approved",
    "handoff_not_late",
    "no_effect",
    "invalid_parameters",
    "owner_in_use",
    "owner_changed_recently",
    "no_ownership_offer",
    "displacement_pending",
    "not_operator",
    "not_suspended",
]
PARAMETER_SIZES = {
    "epoch_duration_ms": 8,
    "unbonding_period_ms": 8,
    "trusting_period_ms": 8,
    "checkpoint_interval_ms": 8,
    "max_expiry_ms": 8,
    "min_stake": 8,
    "min_validators": 2,
    "max_validators": 2,
    "leader_term_rounds": 8,
    "block_interval_ms": 8,
    "min_round_timeout_ms": 8,
}
EXTENSION_SIZES = {"transaction_fee": 16, "requires_join_approval": 1, "has_stake_limits": 1}
DEFAULT_EXTENSION: Json = {
    "transaction_fee": "0",
    "requires_join_approval": False,
    "has_stake_limits": True,
    "account_fee": "0",
    "max_inactive_epochs": 0,
}
# The marker and the size of each parameter that precedes has_stake_limits if it is present.
ADDED_PARAMETERS = {"account_fee": (b"\x02", 16), "max_inactive_epochs": (b"\x03", 4)}
FIXED_PARAMETERS = ("unbonding_period_ms", "trusting_period_ms", "max_expiry_ms")
CONTRIBUTION_BYTES = 194


class Statement(NamedTuple):
    tag: bytes
    chain_id: bytes
    epoch: int
    validator_set_hash: bytes
    group_key: bytes
    transcript_hash: bytes
    log_size: int
    log_root: bytes
    timestamp_ms: int
    previous_hash: bytes


class Checkpoint(NamedTuple):
    tag: bytes
    chain_id: bytes
    epoch: int
    height: int
    block_hash: bytes
    log_size: int
    log_root: bytes
    state_root: bytes
    timestamp_ms: int


class Transcript(NamedTuple):
    dealer_indices: list[int]
    commitments: list[bytes]
    group_key: bytes


def decode_statement(message: bytes) -> Statement:
    return Statement(*struct.unpack("<20s32sQ32s96s32sQ32sQ32s", message))


def decode_checkpoint(message: bytes) -> Checkpoint:
    return Checkpoint(*struct.unpack("<21s32sQQ32sQ32s32sQ", message))


def decode_transcript(data: bytes) -> Transcript:
    end = 5 + CONTRIBUTION_BYTES * int.from_bytes(data[1:5], "little")
    contributions = [struct.unpack_from("<H48s", data, i) for i in range(5, end, CONTRIBUTION_BYTES)]
    return Transcript([c[0] for c in contributions], [c[1] for c in contributions], data[end : end + 96])


def compute_hash(data: bytes) -> bytes:
    return sha256(data).digest()


def encode_integer(value: int | str, byte_count: int = 8) -> bytes:
    return int(value).to_bytes(byte_count, "little")


def encode_string(text: str) -> bytes:
    data = text.encode()
    return encode_integer(len(data), 4) + data


def encode_keys(keys: Json) -> bytes:
    return bytes.fromhex(keys["identity_key"] + keys["consensus_key"] + keys["encryption_key"])


def encode_proven_keys(keys: Json) -> bytes:
    proofs = keys["identity_proof"] + keys["consensus_proof"] + keys["encryption_proof"]
    return encode_keys(keys["keys"]) + bytes.fromhex(proofs)


def encode_added_parameters(values: Json) -> bytes:
    items = ADDED_PARAMETERS.items()
    return b"".join(marker + encode_integer(values[name], size) for name, (marker, size) in items if name in values)


def encode_proposal(proposal: Json) -> bytes:
    data = bytes([PROPOSAL_TYPES.index(proposal["type"])])
    if proposal["type"] == "require_bound_signatures":
        return data
    if proposal["type"] == "admit":
        return data + bytes.fromhex(proposal["account"]) + encode_integer(proposal["stake"])
    if proposal["type"] == "set_parameters":
        for name, size in (PARAMETER_SIZES | EXTENSION_SIZES).items():
            if name == "has_stake_limits":
                data += encode_added_parameters(proposal["changes"])
            if name not in FIXED_PARAMETERS:
                value = proposal["changes"].get(name)
                data += b"\x00" if value is None else b"\x01" + encode_integer(value, size)
        return data
    if proposal["type"] == "freeze_now":
        return data + encode_integer(proposal["epoch"])
    if proposal["type"] == "drop":
        data += encode_integer(proposal["epoch"])
    return data + encode_integer(len(proposal["accounts"]), 4) + bytes.fromhex("".join(proposal["accounts"]))


def encode_body(body: Json) -> bytes:
    prefix = bytes.fromhex(body["sender"]) + struct.pack("<QQ", int(body["nonce"]), body["expires_at_ms"])
    return prefix + encode_action(body["action"])


def encode_action(action: Json) -> bytes:
    data = bytes([ACTION_TYPES.index(action["type"])])
    if action["type"] == "transfer":
        amount = encode_integer(action["amount"], 16)
        return data + bytes.fromhex(action["recipient"]) + amount + encode_string(action["reference"])
    # Every stake change has a subset of these fields, in this order.
    if "stake" in action:
        data += encode_integer(action["stake"])
    if "keys" in action:
        data += encode_proven_keys(action["keys"])
    if "address" in action:
        data += encode_string(action["address"])
    if "epoch" in action:
        data += encode_integer(action["epoch"])
    if "owner" in action:
        data += bytes.fromhex(action["owner"])
    if "account" in action:
        data += bytes.fromhex(action["account"])
    if "proposal" in action:
        data += encode_proposal(action["proposal"])
    if "operator" in action:
        data += b"\x01" + bytes.fromhex(action["operator"]) if action["operator"] else b"\x00"
    if "name" in action:
        data += encode_string(action["name"]) + encode_string(action["contact"])
    if "action" in action:
        data += encode_action(action["action"])
    return data


def decode_signature(genesis_hash: bytes, digest: bytes, signature: str) -> tuple[bytes, str]:
    """Returns the message and the signature that Ed25519 must accept."""
    data = bytes.fromhex(signature)
    if data[-1] < BOUND_FLAG:
        return digest, signature
    return compute_bound_message(genesis_hash, digest), (data[:-1] + bytes([data[-1] - BOUND_FLAG])).hex()


def compute_bound_message(genesis_hash: bytes, digest: bytes) -> bytes:
    return sha256(b"handoff/bound-transaction/v1" + genesis_hash + digest).digest()


def compute_digest(chain_id: bytes, encoded_body: bytes) -> bytes:
    return sha256(b"handoff/transaction/v1" + chain_id + encoded_body).digest()


def format_id(expires_at_ms: int, digest: bytes) -> str:
    return (expires_at_ms.to_bytes(6, "big") + digest[:26]).hex()


def compute_id(chain_id: bytes, body: Json) -> str:
    return format_id(body["expires_at_ms"], compute_digest(chain_id, encode_body(body)))


def get_expiry_ms(transaction_id: str) -> int:
    return int(transaction_id[:12], 16)


def get_account(key: Ed25519PrivateKey) -> str:
    return key.public_key().public_bytes_raw().hex()


def sign_action(chain_id: bytes, key: Ed25519PrivateKey, action: Json, nonce: int, expires_at_ms: int) -> Json:
    body = {"sender": get_account(key), "nonce": str(nonce), "expires_at_ms": expires_at_ms, "action": action}
    return {"body": body, "signature": key.sign(compute_digest(chain_id, encode_body(body))).hex()}


def bind_signature(chain_id: bytes, genesis_hash: bytes, key: Ed25519PrivateKey, body: Json) -> Json:
    signature = key.sign(compute_bound_message(genesis_hash, compute_digest(chain_id, encode_body(body))))
    return {"body": body, "signature": (signature[:-1] + bytes([signature[-1] | BOUND_FLAG])).hex()}


def encode_leaf(entry: Json, encoded_body: bytes) -> bytes:
    if entry["outcome"] == "rejected":
        outcome = bytes([2, REJECTION_REASONS.index(entry["reason"])])
    elif "displaced" in entry:
        outcome = b"\x03" + encode_integer(entry["effective_epoch"]) + bytes.fromhex(entry["displaced"])
    elif "vote" in entry:
        outcome = b"\x05" + encode_integer(entry["effective_epoch"]) if entry["vote"] == "passed" else b"\x04"
    elif "effective_epoch" in entry:
        outcome = b"\x01" + encode_integer(entry["effective_epoch"])
    elif "account_fee" in entry:
        outcome = b"\x06" + encode_integer(entry["account_fee"], 16)
    else:
        outcome = b"\x00"
    prefix = struct.pack("<QQQ", entry["position"], entry["epoch"], entry["timestamp_ms"])
    return prefix + encoded_body + bytes.fromhex(entry["transaction"]["signature"]) + outcome


def compute_set_hash(validators: list[Json]) -> str:
    """`validators` must be in ascending order of account."""
    encoded = b"".join(
        bytes.fromhex(v["account"]) + encode_integer(v["stake"]) + encode_keys(v["keys"]) + encode_string(v["address"])
        for v in validators
    )
    return sha256(b"handoff/validator-set/v1" + encode_integer(len(validators), 4) + encoded).hexdigest()


def compute_chain_id(genesis: Json) -> bytes:
    return compute_hash(b"handoff/chain/v1" + genesis["spec"]["chain_name"].encode())


def compute_transcript_hash(transcript: bytes) -> bytes:
    return compute_hash(b"handoff/transcript/v1" + transcript)


def compute_genesis_hash(genesis: Json) -> bytes:
    spec = genesis["spec"]
    data = encode_integer(spec["format_version"], 4) + encode_string(spec["chain_name"])
    data += encode_integer(spec["created_at_ms"])
    if (parameters := DEFAULT_EXTENSION | spec["parameters"]) != parameters | DEFAULT_EXTENSION:
        data += bytes(8)
        for name, size in EXTENSION_SIZES.items():
            if name == "has_stake_limits":
                data += encode_added_parameters({key: value for key, value in parameters.items() if int(value)})
            data += encode_integer(parameters[name], size)
    data += b"".join(encode_integer(spec["parameters"][name], size) for name, size in PARAMETER_SIZES.items())
    data += encode_integer(len(spec["validators"]), 4)
    for validator in spec["validators"]:
        data += bytes.fromhex(validator["account"]) + encode_integer(validator["stake"])
        data += encode_proven_keys(validator["keys"]) + encode_string(validator["address"])
    data += bytes.fromhex(spec["balances_hash"])
    if "protocol_version" in spec:
        data += encode_integer(spec["protocol_version"], 1)
    spec_hash = compute_hash(b"handoff/genesis-spec/v1" + data)
    transcript_hash = compute_transcript_hash(bytes.fromhex(genesis["transcript"]))
    return compute_hash(b"handoff/genesis/v1" + spec_hash + transcript_hash)


def compute_balances_hash(balances: dict[str, str]) -> str:
    rows = (bytes.fromhex(account) + encode_integer(balance, 16) for account, balance in balances.items())
    return sha256(b"handoff/balances/v1" + b"".join(rows)).hexdigest()
