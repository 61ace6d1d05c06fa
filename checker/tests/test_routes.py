"""Like `test_violations.py`, with the record of a run with `--all-routes` and `--transaction-fee 3`."""

from copy import deepcopy

import pytest
from editable_record import EditableRecord, extract_record, set_error

from promise_checker.check_routes import compute_min_stake
from promise_checker.history import History
from promise_checker.record import Record


@pytest.fixture(scope="module")
def original(tmp_path_factory: pytest.TempPathFactory) -> Record:
    return extract_record("all_routes.tar.xz", tmp_path_factory.mktemp("record"))


@pytest.fixture
def record(original: Record) -> EditableRecord:
    return EditableRecord(original)


def invert_byte(text: str, index: int) -> str:
    data = bytearray.fromhex(text)
    data[index] ^= 0xFF
    return data.hex()


def test_unchanged_record_passes(record: EditableRecord) -> None:
    assert record.list_violations() == []


def test_history_has_both_values_at_a_change_without_an_entry() -> None:
    history = History("a")
    history.record("b", 5)
    history.record("c", 9, has_entry=False)
    values = [history.list_values(size, size) for size in (4, 5, 9, 10)]
    assert values == [["a"], ["b"], ["b", "c"], ["c"]]


def test_moved_position_in_a_binary_result_violates_p2(record: EditableRecord) -> None:
    exchange = record.repeat_exchange("binary_batch", lambda body: body[8:10] == "00")
    exchange.body = invert_byte(exchange.body, 4 + 1 + 32)
    record.require_violation("P2", "final position")


def test_missing_binary_result_violates_binary(record: EditableRecord) -> None:
    record.repeat_exchange("binary_batch").body = "00000000"
    record.require_violation("BINARY", "result count")


@pytest.mark.parametrize(("index", "text"), [(30, "leaves differ"), (-16, "cursor")])
def test_changed_binary_page_violates_binary(record: EditableRecord, index: int, text: str) -> None:
    exchange = record.repeat_exchange("binary_log_page", lambda body: body[:2] != "00")
    exchange.body = invert_byte(exchange.body, index)
    record.require_violation("BINARY", text)


@pytest.mark.parametrize("route", ["proved_page", "account_proved_page"])
@pytest.mark.parametrize("name", ["leaves", "proof"])
def test_changed_leaf_or_hash_violates_multiproof(record: EditableRecord, route: str, name: str) -> None:
    items = record.repeat_exchange(route, lambda body: body["leaves"] and body["proof"]).body[name]
    items[0] = invert_byte(items[0], -1)
    record.require_violation("MULTIPROOF", "invalid multiproof")


def test_unused_hash_and_skipped_position_violate_multiproof(record: EditableRecord) -> None:
    page = record.repeat_exchange("proved_page", lambda body: body["leaves"]).body
    page["proof"].append("00" * 32)
    page["next_position"] += 1
    record.require_violation("MULTIPROOF", "invalid multiproof")
    record.require_violation("MULTIPROOF", "positions")


def test_hidden_entry_of_an_account_violates_stream(record: EditableRecord) -> None:
    del record.repeat_exchange("account_entries", lambda body: len(body["entries"]) > 1).body["entries"][0]
    record.require_violation("STREAM", "positions")


def test_empty_page_of_an_account_with_entries_violates_stream(record: EditableRecord) -> None:
    exchange = record.repeat_at_end("account_entries", lambda body: body["entries"])
    exchange.body |= {"entries": [], "next_position": exchange.argument[1]}
    record.require_violation("STREAM", "positions")


def test_omitted_fee_violates_supply(record: EditableRecord) -> None:
    del record.repeat_exchange("entry", lambda body: "fee" in body).body["fee"]
    del record.repeat_exchange("proved_page", lambda body: "fees" in body).body["fees"]
    record.require_violation("SUPPLY", "fee:")
    record.require_violation("SUPPLY", "fees:")


@pytest.mark.parametrize("route", ["past_balance", "balance_proof", "balance_proof_at"])
def test_changed_balance_violates_supply(record: EditableRecord, route: str) -> None:
    body = record.repeat_exchange(route).body
    body["balance"] = str(int(body["balance"]) + 1)
    record.require_violation("SUPPLY", "balance after")


@pytest.mark.parametrize("name", ["page", "manifest"])
def test_changed_balance_proof_violates_proof(record: EditableRecord, name: str) -> None:
    body = record.repeat_exchange("balance_proof").body
    body[name] = invert_byte(body[name], -1)
    record.require_violation("PROOF", "balance proof")


@pytest.mark.parametrize("index", [0, -1])
def test_changed_consistency_proof_violates_proof(record: EditableRecord, index: int) -> None:
    record.repeat_exchange("consistency_proof").body["proof"][index] = "00" * 32
    record.require_violation("PROOF", "consistency proof")


def test_response_below_min_position_is_reported(record: EditableRecord) -> None:
    exchange = record.repeat_exchange("status_at")
    exchange.argument = exchange.body["log_size"]
    record.require_violation("MIN_POSITION", "log size")


@pytest.mark.parametrize("name", ["operator", "name", "contact"])
def test_changed_profile_violates_operator(record: EditableRecord, name: str) -> None:
    record.repeat_exchange("profiles", lambda body: body["profiles"]).body["profiles"][0][name] = "11" * 32
    record.require_violation("OPERATOR", "not current")


def test_stale_profiles_violate_operator(record: EditableRecord) -> None:
    record.repeat_at_end("profiles").body["profiles"] = []
    record.require_violation("OPERATOR", "not current")


def test_refusal_of_an_operator_with_a_free_entry_violates_operator(record: EditableRecord) -> None:
    for exchange in deepcopy(record.exchanges):
        if exchange.route == "submit" and exchange.argument["body"]["action"]["type"] == "operate":
            set_error(exchange, 400, "unknown_account")
            record.exchanges.append(exchange)
    record.require_violation("OPERATOR", "free entry")


def test_refusal_of_a_sender_that_can_pay_violates_not_found(record: EditableRecord) -> None:
    set_error(record.repeat_exchange("submit", lambda body: body.get("outcome") == "success"), 400, "unknown_account")
    record.require_violation("NOT_FOUND", "credited")


def test_suspension_without_a_freeze_is_reported(record: EditableRecord) -> None:
    suspension = record.run.epochs[0]["validators"][0] | {"first_epoch": 1}
    record.repeat_exchange("governance").body["suspended_validators"] = [suspension]
    record.require_violation("SUSPENSION", "not current")
    record.require_violation("SUSPENSION", "suspended only")


@pytest.mark.parametrize("retained_count", [None, 10**6])
def test_pruned_entry_that_the_node_must_keep_violates_retention(
    record: EditableRecord, retained_count: int | None
) -> None:
    exchange = record.repeat_at_end("entry")
    set_error(exchange, 410, "pruned")
    record.run.retained_log_entries = {exchange.node: retained_count} if retained_count else {}
    record.require_violation("RETENTION", "is pruned")


@pytest.mark.parametrize(("change", "text"), [(-1, "can sign"), (1, "cannot sign")])
def test_wrong_threshold_violates_weights(record: EditableRecord, change: int, text: str) -> None:
    record.repeat_exchange("weights", lambda body: body["epoch"] == 0).body["threshold"] += change
    record.require_violation("WEIGHTS", text)


def test_min_stake_is_that_of_the_cheapest_coalition() -> None:
    assert [compute_min_stake((5, 4, 4), (3, 2, 2), weight) for weight in (2, 3, 4, 5, 7)] == [4, 5, 8, 9, 13]


@pytest.mark.parametrize(("version", "text"), [(5, "5 follows 6"), (7, "selected"), (8, "8 follows 6")])
def test_unselected_version_is_reported(record: EditableRecord, version: int, text: str) -> None:
    record.run.epochs[1]["protocol_version"] = version
    record.require_violation("VERSION", text)


def test_activation_with_a_quarter_of_outdated_stake_is_reported(record: EditableRecord) -> None:
    record.run.epochs[0]["next_protocol_version"] = record.run.epochs[1]["protocol_version"] = 7
    record.run.upgrade_epochs = {record.run.epochs[1]["validators"][0]["account"]: 1}
    record.require_violation("VERSION", "ran the old program")
