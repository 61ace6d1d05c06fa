"""Changes one fact in a record of a real devnet, and requires the checker to name the violated promise.

`record.tar.xz` holds `run.json`, `exchanges.jsonl` and `log.jsonl` of a passing run without faults.
"""

from dataclasses import replace

import pytest
from editable_record import EditableRecord, extract_record, set_error

from promise_checker.record import Fault, Record


@pytest.fixture(scope="module")
def original(tmp_path_factory: pytest.TempPathFactory) -> Record:
    return extract_record("record.tar.xz", tmp_path_factory.mktemp("record"))


@pytest.fixture
def record(original: Record) -> EditableRecord:
    return EditableRecord(original)


def test_unchanged_record_passes(record: EditableRecord) -> None:
    assert record.list_violations() == []


@pytest.mark.parametrize("name", ["group_key", "validator_set_hash", "validators"])
def test_second_key_or_set_of_an_epoch_violates_p1(record: EditableRecord, name: str) -> None:
    record.repeat_exchange("epoch", lambda body: body["epoch"] == 0).body[name] = record.run.epochs[2][name]
    record.require_violation("P1", name)


def test_moved_transfer_violates_p2(record: EditableRecord) -> None:
    record.repeat_exchange("submit").body["position"] += 1
    record.require_violation("P2", "final position")


def test_lost_transfer_violates_p2(record: EditableRecord) -> None:
    position = record.repeat_exchange("submit").body["position"]
    record.entries[position]["transaction"]["body"]["nonce"] = "0"
    record.require_violation("P2", "final position")
    record.require_violation("P2", "root of")


def test_forked_entry_violates_p2(record: EditableRecord) -> None:
    record.repeat_exchange("entry").body["timestamp_ms"] += 1
    record.require_violation("P2", "differs from the final log")


def test_skipped_handoff_violates_p3(record: EditableRecord) -> None:
    del record.run.handoffs[0]
    record.require_violation("P3", "handoffs")


def test_transcript_below_the_dealer_threshold_violates_p3(record: EditableRecord) -> None:
    data = bytes.fromhex(record.run.transcripts[1])
    record.run.transcripts[1] = (b"\x01\x01\x00\x00\x00" + data[5:199] + data[5 + 194 * data[1] :]).hex()
    record.require_violation("P3", "dealers have stake")
    record.require_violation("P3", "not the sum")


def test_deferred_stake_change_violates_p4(record: EditableRecord) -> None:
    record.find_stake_change()["effective_epoch"] += 1
    record.require_violation("P4", "stake change outcome")


def test_lost_stake_change_violates_p4(record: EditableRecord) -> None:
    epoch = record.find_stake_change()["effective_epoch"]
    record.run.epochs[epoch]["validators"] = record.run.epochs[epoch - 1]["validators"]
    record.require_violation("P4", "validators")


@pytest.mark.parametrize("name", ["identity_proof", "consensus_proof", "encryption_proof"])
def test_accepted_join_with_another_validators_proof_violates_p4(record: EditableRecord, name: str) -> None:
    actions = (entry["transaction"]["body"]["action"] for entry in record.entries)
    join = next(action for action in actions if action["type"] == "join")
    join["keys"][name] = record.run.genesis["spec"]["validators"][0]["keys"][name]
    record.require_violation("P4", "invalid_key_proof")


def test_wrong_freeze_position_violates_p4(record: EditableRecord) -> None:
    record.run.epochs[1]["freeze_position"] -= 1
    record.require_violation("P4", "freeze_position")


@pytest.mark.parametrize("route", ["current_epoch", "account", "next_validators"])
def test_stale_read_violates_p5(record: EditableRecord, route: str) -> None:
    record.repeat_at_end(route)
    record.require_violation("P5", "stale")


def test_read_without_a_quorum_violates_p5(record: EditableRecord) -> None:
    record.run.faults.append(Fault("isolate", [], 0, 1e6, has_quorum=False))
    record.require_violation("P5", "no quorum")


def test_resubmission_at_a_new_position_violates_idempotence(record: EditableRecord) -> None:
    record.repeat_at_end("submit").body["position"] += 1
    record.require_violation("IDEMPOTENCE", "position")


def test_repeated_log_entry_violates_idempotence(record: EditableRecord) -> None:
    record.entries[1] = record.entries[0] | {"position": 1}
    record.require_violation("IDEMPOTENCE", "also has position 0")


def test_expired_status_of_a_committed_id_violates_expiry(record: EditableRecord) -> None:
    set_error(record.repeat_at_end("submit"), 400, "expired")
    record.require_violation("EXPIRY", "position of an expired id")


def test_execution_after_the_expiry_violates_expiry(record: EditableRecord) -> None:
    record.entries[0]["transaction"]["body"]["expires_at_ms"] = record.entries[0]["timestamp_ms"]
    record.require_violation("EXPIRY", "executed 0 ms")


def test_expiry_too_far_for_a_valid_transaction_violates_expiry(record: EditableRecord) -> None:
    set_error(record.repeat_at_end("submit"), 400, "expiry_too_far")
    record.require_violation("EXPIRY", "expiry_too_far")


def test_created_funds_violate_supply(record: EditableRecord) -> None:
    account = record.repeat_exchange("account").body
    account["balance"] = str(int(account["balance"]) + 1)
    record.require_violation("SUPPLY", "balance")


def test_successful_overdraft_violates_supply(record: EditableRecord) -> None:
    record.run.balances[record.entries[0]["transaction"]["body"]["sender"]] = "0"
    record.require_violation("SUPPLY", "transfer outcome")
    record.require_violation("SUPPLY", "balances_hash")


def test_wrong_sibling_violates_proof(record: EditableRecord) -> None:
    record.repeat_exchange("receipt", lambda body: body["proof"]).body["proof"][0] = "00" * 32
    record.require_violation("PROOF", "inclusion")


def test_signature_on_another_message_violates_proof(record: EditableRecord) -> None:
    record.repeat_exchange("checkpoint").body["signature"] = record.run.handoffs[0]["signature"]
    record.run.handoffs[0]["signature"] = record.run.handoffs[1]["signature"]
    record.require_violation("PROOF", "checkpoint signature")
    record.require_violation("PROOF", "handoff signature")


def test_handoff_from_another_genesis_violates_proof(record: EditableRecord) -> None:
    record.run.genesis["spec"]["created_at_ms"] += 1
    record.require_violation("PROOF", "previous_hash")


@pytest.mark.parametrize("route", ["entry", "receipt", "epoch", "transaction"])
def test_404_for_an_existing_item_violates_not_found(record: EditableRecord, route: str) -> None:
    set_error(record.repeat_at_end(route, lambda body: body.get("status") != "expired"), 404, "not_found")
    record.require_violation("NOT_FOUND", "")


@pytest.mark.parametrize(("route", "name"), [("log_page", "entries"), ("handoffs", "handoffs")])
def test_empty_page_of_existing_items_violates_not_found(record: EditableRecord, route: str, name: str) -> None:
    record.repeat_at_end(route, lambda body: body[name]).body[name] = []
    record.require_violation("NOT_FOUND", "existed")


@pytest.mark.parametrize(
    ("status", "code", "is_retryable", "text"),
    [(503, "busy", True, "undocumented"), (500, "stale", True, "HTTP status"), (503, "stale", False, "retryable")],
)
def test_undocumented_error_violates_errors(
    record: EditableRecord, status: int, code: str, is_retryable: bool, text: str
) -> None:
    set_error(record.repeat_exchange("account"), status, code, is_retryable)
    record.require_violation("ERRORS", text)


def test_transaction_without_a_final_status_violates_liveness(record: EditableRecord) -> None:
    exchange = record.repeat_exchange("submit")
    exchange.argument["body"]["nonce"] = "0"
    record.exchanges[-1] = replace(exchange, status=0, body="TimeoutError")
    record.require_violation("LIVENESS", "without a final status")


def test_fault_without_effect_is_reported(record: EditableRecord) -> None:
    record.run.planned_faults = ["kill", "wipe"]
    record.run.faults.append(Fault("kill", [record.repeat_exchange("account").node], 0, 1e6))
    record.require_violation("FAULT", "responded during kill")
    record.require_violation("FAULT", "wipe")
