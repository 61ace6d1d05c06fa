"""Replays small logs of withdrawals and votes, and compares the encodings with the test vectors."""

import json
import struct
from pathlib import Path
from types import SimpleNamespace
from typing import cast

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from promise_checker import encoding
from promise_checker.check_responses import ResponseChecker
from promise_checker.encoding import Json
from promise_checker.record import Exchange, Findings, Run
from promise_checker.replay import Replay

VECTORS_DIRECTORY = Path(__file__).parents[2] / "vectors"
KEYS = [Ed25519PrivateKey.from_private_bytes(bytes([index]) * 32) for index in range(5)]
ACCOUNTS = [encoding.get_account(key) for key in KEYS[:4]]
FREEZE_MS, LATE_MS = 1000, 2000
WITHDRAWAL = {"type": "withdraw", "epoch": 1}
DROP = {"type": "vote", "proposal": {"type": "drop", "epoch": 1, "accounts": [ACCOUNTS[3]]}}
RECORDED: Json = {"vote": "recorded"}
PASSED: Json = {"vote": "passed", "effective_epoch": 1}


def read_vectors(name: str) -> Json:
    return cast(Json, json.loads((VECTORS_DIRECTORY / name).read_text()))


def replay_log(
    steps: list[tuple[int, Json, Json]], timestamp_ms: int, transcript_log_size: int, account_fee: int = 0
) -> Replay:
    """Each step is the index of a sender, its action, and the fields of its outcome, which is a success by default."""
    genesis = read_vectors("genesis.json")
    spec = genesis["spec"]
    spec["validators"] = [spec["validators"][0] | {"account": account, "stake": "100"} for account in ACCOUNTS]
    spec["parameters"]["epoch_duration_ms"] = FREEZE_MS
    spec["parameters"]["account_fee"] = str(account_fee)
    balances = {ACCOUNTS[0]: "100"} if account_fee else {}
    epoch = {"epoch": 0, "phase": "key_committed", "start_timestamp_ms": 0, "freeze_timestamp_ms": FREEZE_MS}
    epoch |= {"freeze_position": transcript_log_size, "protocol_version": 6}
    handoff = {"message": struct.pack("<220xQ72x", transcript_log_size).hex()}
    run = SimpleNamespace(genesis=genesis, balances=balances, epochs=[epoch], handoffs=[handoff], faults=[])
    replay, entries = Replay(cast(Run, run), Findings(), {}), []
    for position, (sender, action, outcome) in enumerate(steps):
        transaction = encoding.sign_action(replay.chain_id, KEYS[sender], action, position, 9000)
        entry = {"id": encoding.compute_id(replay.chain_id, transaction["body"]), "position": position, "epoch": 0}
        entries.append(
            entry | {"outcome": "success", "timestamp_ms": timestamp_ms, "transaction": transaction} | outcome
        )
    replay.execute_log(entries)
    return replay


@pytest.mark.parametrize("file_name", ["governance.json", "account_fee.json", "operator.json", "suspension.json"])
def test_encodings_match_the_vectors(file_name: str) -> None:
    vectors, genesis = read_vectors(file_name), read_vectors("genesis.json")
    for vector in vectors["entries"]:
        body = encoding.encode_body(vector["entry"]["transaction"]["body"])
        assert encoding.encode_leaf(vector["entry"], body).hex() == vector["leaf"]
    genesis["spec"]["parameters"] = vectors["parameters"]
    assert encoding.compute_genesis_hash(genesis).hex() == vectors["genesis_hash"]


def test_exactly_the_first_transfer_to_an_account_pays_the_account_fee() -> None:
    transfer = {"type": "transfer", "recipient": "ab" * 32, "amount": "5", "reference": ""}
    paid: Json = {"account_fee": "30", "fee": "30"}
    replay = replay_log([(0, transfer, paid), (0, transfer, {})], 0, 2, account_fee=30)
    assert (replay.findings.messages, replay.balances[ACCOUNTS[0]]) == ([], 60)
    for first, second in (({}, {}), (paid, paid), ({"account_fee": "30"}, {})):
        replay = replay_log([(0, transfer, first), (0, transfer, second)], 0, 2, account_fee=30)
        assert "fee" in replay.findings.messages[0]
    assert "transfer outcome" in replay_log([(0, transfer, paid)], 0, 1, account_fee=96).findings.messages[0]


def test_drop_is_valid_only_in_a_late_handoff_before_its_transcript() -> None:
    votes = [(0, DROP, RECORDED), (1, DROP, RECORDED), (2, DROP, PASSED)]
    withdrawal: list[tuple[int, Json, Json]] = [(3, WITHDRAWAL, {"effective_epoch": 1})]
    leave: tuple[int, Json, Json] = (3, {"type": "leave"}, {"effective_epoch": 2})
    for steps in (withdrawal, votes, [leave, *withdrawal]):
        replay = replay_log(steps, LATE_MS, len(steps))
        assert replay.findings.messages == []
        assert [member["account"] for member in replay.sets[1]] == sorted(ACCOUNTS[:3])
        assert replay.unbondings[ACCOUNTS[3]] == [(100, 1)]
        for timestamp_ms, log_size in ((LATE_MS - 1, len(steps)), (LATE_MS, len(steps) - 1)):
            assert "outside a late handoff" in replay_log(steps, timestamp_ms, log_size).findings.messages[0]


@pytest.mark.parametrize("accounts", [sorted(ACCOUNTS), ["00" * 32]])
def test_drop_of_every_member_needs_a_quorum_that_has_changed_its_nodes(accounts: list[str]) -> None:
    drop = {"type": "vote", "proposal": {"type": "drop", "epoch": 1, "accounts": accounts}}
    votes = [(0, drop, RECORDED), (1, drop, RECORDED), (2, drop, PASSED)]
    relocation: Json = {"type": "set_address", "address": "moved.invalid:1"}
    changes: list[tuple[int, Json, Json]] = [(sender, relocation, {"effective_epoch": 2}) for sender in range(3)]
    replay = replay_log(changes + votes, LATE_MS, 6)
    assert replay.findings.messages == []
    assert [member["account"] for member in replay.sets[1]] == sorted(replay.pending) == sorted(ACCOUNTS[:3])
    assert "without a quorum" in replay_log(changes[1:] + votes, LATE_MS, 5).findings.messages[0]


def test_proposal_must_pass_exactly_at_the_deciding_vote() -> None:
    for last_vote in ((1, DROP, PASSED), (2, DROP, RECORDED)):
        replay = replay_log([(0, DROP, RECORDED), (1, DROP, RECORDED), last_vote], LATE_MS, 3)
        assert "vote outcome" in replay.findings.messages[0]


def test_only_the_new_owner_can_withdraw_after_it_accepts() -> None:
    steps: list[tuple[int, Json, Json]] = [
        (3, {"type": "set_owner", "owner": encoding.get_account(KEYS[4])}, {}),
        (4, {"type": "accept_ownership", "account": ACCOUNTS[3]}, {"effective_epoch": 2}),
    ]
    replay = replay_log([*steps, (4, WITHDRAWAL, {"effective_epoch": 1})], LATE_MS, 3)
    assert (replay.findings.messages, sorted(replay.pending)) == ([], sorted(ACCOUNTS[:3]))
    replay = replay_log([*steps, (3, WITHDRAWAL, {"effective_epoch": 1})], LATE_MS, 3)
    assert "outside a late handoff" in replay.findings.messages[0]
    assert "stake change outcome" in replay_log(steps[1:], LATE_MS, 1).findings.messages[0]


def test_operator_acts_only_until_its_revocation_which_ends_its_votes() -> None:
    def list_messages(steps: list[tuple[int, Json, Json]]) -> str:
        appointment: Json = {"type": "set_operator", "operator": encoding.get_account(KEYS[4])}
        return "".join(replay_log([(0, appointment, {}), *steps], LATE_MS, 9).findings.messages)

    vote: Json = {"type": "operate", "account": ACCOUNTS[0], "action": DROP}
    revocation: tuple[int, Json, Json] = (0, {"type": "set_operator", "operator": None}, {})
    votes = [(4, vote, RECORDED), (1, DROP, RECORDED)]
    assert list_messages([*votes, (2, DROP, PASSED)]) == ""
    assert list_messages([*votes, revocation, (2, DROP, RECORDED)]) == ""
    assert "vote outcome" in list_messages([*votes, revocation, (2, DROP, PASSED)])
    assert list_messages([revocation, (4, vote, {"outcome": "rejected", "reason": "not_operator"})]) == ""
    assert "authorization" in list_messages([revocation, (4, vote, RECORDED)])
    assert "authorization" in list_messages([(4, vote | {"account": ACCOUNTS[1]}, RECORDED)])
    assert "owner key" in list_messages([(4, vote | {"action": {"type": "leave"}}, {"effective_epoch": 2})])


def test_epoch_freezes_early_only_after_its_proposal_has_passed() -> None:
    vote = {"type": "vote", "proposal": {"type": "freeze_now", "epoch": 0}}
    leave: tuple[int, Json, Json] = (3, {"type": "leave"}, {"effective_epoch": 2})
    votes = [(0, vote, RECORDED), (1, vote, RECORDED), (2, vote, PASSED)]
    assert replay_log([*votes, leave], FREEZE_MS - 1, 3).findings.messages == []
    assert "stake change outcome" in replay_log([*votes[:2], leave], FREEZE_MS - 1, 2).findings.messages[0]


def test_displaced_member_stays_until_a_freeze_has_included_its_change() -> None:
    replay = replay_log([], 0, 0)
    replay.governance.change_parameters(2, {"max_validators": 4})
    member, joiner = ACCOUNTS[3], encoding.get_account(KEYS[4])
    join = read_vectors("genesis.json")["spec"]["validators"][0] | {"type": "join", "stake": "95"}
    for sender, action, displaced in ((member, {"type": "set_stake", "stake": "90"}, None), (joiner, join, member)):
        transaction = {"body": {"sender": sender, "action": action}}
        replay.execute_stake_change({"epoch": 0, "position": 0, "transaction": transaction, "displaced": displaced}, 2)
    replay.advance_phase(2, True, 0)
    stakes = [{validator["account"]: validator["stake"] for validator in members} for members in replay.sets[2:]]
    assert [(stake.get(member), stake[joiner]) for stake in stakes] == [("90", "95"), (None, "95")]
    assert (replay.findings.messages, replay.unbondings[member]) == ([], [(10, 2), (90, 3)])


def test_account_of_a_departing_member_changes_exactly_at_the_freeze() -> None:
    bonded: Json = {"bonded_stake": "100", "unbondings": []}
    unbonded: Json = {"bonded_stake": "0", "unbondings": [{"amount": "100", "effective_epoch": 2}]}
    run, member = replay_log([], 0, 0).run, ACCOUNTS[3]
    for timestamp_ms, expected in ((FREEZE_MS - 1, bonded), (FREEZE_MS, unbonded), (LATE_MS, unbonded)):
        for state in (bonded, unbonded):
            replay = Replay(run, Findings(), {0: {member}})
            replay.departing_accounts.add(member)
            replay.execute_log([])
            body = state | {"balance": "0", "log_size": 0, "epoch": 0, "timestamp_ms": timestamp_ms}
            exchange = Exchange("node", "account", member, None, 0.0, body=body)
            ResponseChecker(run, replay, replay.findings).check_account(exchange)
            assert (replay.findings.messages == []) == (state == expected)


def test_fee_of_null_is_a_violation_in_a_run_without_an_upgrade() -> None:
    replay = replay_log([(0, DROP, RECORDED | {"fee": None})], LATE_MS, 1)
    assert "fee is null" in "".join(replay.findings.messages)


def test_unproven_stake_rejection_is_accepted_only_for_the_documented_actions() -> None:
    replay, reason = replay_log([], 0, 0), "too_much_unproven_stake"
    validator, other_validator = read_vectors("genesis.json")["spec"]["validators"][:2]
    owner, new_owner = validator["account"], encoding.get_account(KEYS[4])
    replay.pending[owner] = validator
    replay.governance.ownership_offers[owner] = new_owner
    for has_limits in (True, False):
        replay.governance.change_parameters(len(replay.sets), {"has_stake_limits": has_limits})
        for sender, action, expected in (
            (owner, {"type": "set_address", "address": "node:1"}, reason if has_limits else None),
            (owner, {"type": "rotate_keys", "keys": validator["keys"]}, reason if has_limits else None),
            (owner, {"type": "rotate_keys", "keys": other_validator["keys"]}, "invalid_key_proof"),
            (owner, {"type": "set_owner", "owner": new_owner}, None),
            (new_owner, {"type": "accept_ownership", "account": owner}, None),
        ):
            transaction = {"body": {"sender": sender, "action": action}}
            entry = {"epoch": 0, "timestamp_ms": 0, "reason": reason, "transaction": transaction}
            assert replay.find_rejection(entry) == expected
