"""Checks each response against the verified chain, and against what had committed before its request.

The *watermark* of a request is the highest log size, epoch, phase and chain time in any response that ended
before the request started. A response behind the read barrier must be at or above it.
"""

from dataclasses import dataclass
from operator import attrgetter
from struct import error as struct_error

from .check_chain import is_signed_by_epoch
from .encoding import (
    Json,
    compute_id,
    compute_set_hash,
    decode_checkpoint,
    encode_body,
    encode_leaf,
    get_expiry_ms,
)
from .proofs import hash_leaf, verify_inclusion
from .record import SUBMIT_ROUTES, Exchange, Findings, Run
from .replay import Replay, get_outcome

PHASES = ["active", "frozen", "key_committed", "ended"]
# The status and `retryable` of each code, from docs/integrators/api.md.
ERROR_CODES = {
    "invalid_request": (400, False),
    "invalid_transaction": (400, False),
    "expiry_too_far": (400, False),
    "expired": (400, False),
    "unknown_account": (400, False),
    "not_found": (404, False),
    "unknown_route": (404, False),
    "method_not_allowed": (405, False),
    "request_timeout": (408, True),
    "pruned": (410, False),
    "too_large": (413, False),
    "overloaded": (429, True),
    "internal": (500, True),
    "stale": (503, True),
    "history_unavailable": (503, True),
    "commit_timeout": (503, True),
}
# Fields of an epoch that are null until their event and constant afterwards.
EPOCH_EVENT_FIELDS = (
    "freeze_position",
    "freeze_timestamp_ms",
    "next_protocol_version",
    "transcript_timestamp_ms",
    "end_timestamp_ms",
)


@dataclass
class Watermark:
    log_size: int = 0
    timestamp_ms: int = 0
    epoch_and_phase: tuple[int, int] = (0, 0)

    def include(self, exchange: Exchange) -> None:
        headers = exchange.headers
        self.log_size = max(self.log_size, int(headers.get("log-size", 0)))
        self.timestamp_ms = max(self.timestamp_ms, int(headers.get("timestamp-ms", 0)))
        self.epoch_and_phase = max(self.epoch_and_phase, (int(headers.get("local-epoch", 0)), 0))
        if exchange.status != 200 or not isinstance(body := exchange.body, dict):
            return
        for result in (body, *body.get("results", ()), *body.get("entries", ())):
            self.log_size = max(self.log_size, result.get("position", -1) + 1, result.get("log_size", 0))
        if exchange.route == "current_epoch" and body.get("phase") in PHASES:
            self.epoch_and_phase = max(self.epoch_and_phase, (body["epoch"], PHASES.index(body["phase"])))


class ResponseChecker:
    def __init__(self, run: Run, replay: Replay, findings: Findings) -> None:
        self.run, self.replay, self.findings = run, replay, findings
        self.require, self.require_equal = findings.require, findings.require_equal
        self.watermark = Watermark()
        self.checkpoint_messages: dict[int, str] = {}
        self.acknowledged_positions: dict[str, int] = {}
        self.unresolved_ids: set[str] = set()
        self.resolved_ids: set[str] = set()
        self.signed_log_size = 0

    def check_all(self, exchanges: list[Exchange]) -> None:
        unfinished = sorted(exchanges, key=attrgetter("end_time"), reverse=True)
        for exchange in sorted(exchanges, key=attrgetter("start_time")):
            while unfinished and unfinished[-1].end_time < exchange.start_time:
                self.watermark.include(unfinished.pop())
            self.findings.context = exchange
            try:
                self.check_exchange(exchange)
            except (AttributeError, LookupError, TypeError, ValueError, struct_error) as error:
                self.require("ERRORS", False, f"the response does not match the schema: {error!r}")
        self.findings.context = "end of the run"
        unresolved_ids = sorted(self.unresolved_ids - self.resolved_ids)
        self.require_equal("LIVENESS", "transactions without a final status", [], unresolved_ids)
        last_position = max(self.acknowledged_positions.values(), default=None)
        if self.require("LIVENESS", last_position is not None, "no transaction was acknowledged"):
            message = f"no verified checkpoint covers position {last_position}"
            self.require("PROOF", (last_position or 0) < self.signed_log_size, message)

    def check_exchange(self, exchange: Exchange) -> None:
        if exchange.route in SUBMIT_ROUTES and not exchange.expected_code:
            self.unresolved_ids.add(compute_id(self.replay.chain_id, exchange.argument["body"]))
        if exchange.status == 0:
            return
        self.require_equal("P1", "chain id", self.replay.chain_id.hex(), exchange.headers["chain-id"])
        if exchange.status >= 400:
            expected_status, _ = self.check_error(exchange.body)
            self.require_equal("ERRORS", "HTTP status", expected_status, exchange.status)
            if exchange.body["retryable"] or exchange.get_code() == "pruned":
                return
        if exchange.expected_code:
            self.require_equal("ERRORS", "code", exchange.expected_code, exchange.get_code())
            if exchange.route == "submit":
                transaction_id = compute_id(self.replay.chain_id, exchange.argument["body"])
                is_absent = transaction_id not in self.replay.positions
                self.require("PROOF", is_absent, "an invalid transaction is in the log")
        elif exchange.route in SUBMIT_ROUTES:
            result = {"error": exchange.body} if exchange.status >= 400 else exchange.body
            self.check_submission(exchange, exchange.argument, result)
        elif exchange.get_code() == "not_found":
            self.check_absence(exchange)
        elif self.require_equal("ERRORS", "code of a valid request", None, exchange.get_code()):
            getattr(self, f"check_{exchange.route}")(exchange)

    def check_error(self, error: Json) -> tuple[int, bool]:
        self.require("ERRORS", error["code"] in ERROR_CODES, f"undocumented code {error['code']}")
        self.require("ERRORS", error["code"] != "internal", f"internal error: {error['message']}")
        status, is_retryable = ERROR_CODES[error["code"]]
        self.require_equal("ERRORS", "retryable", is_retryable, error["retryable"])
        return status, is_retryable

    def check_absence(self, exchange: Exchange) -> None:
        """Checks a 404 or an empty page."""
        route, argument, watermark = exchange.route, exchange.argument, self.watermark
        if route == "transaction":
            self.check_uncommitted(argument)
            is_unexpired = get_expiry_ms(argument) > watermark.timestamp_ms
            self.require("EXPIRY", is_unexpired, f"not_found for an id that had expired: {watermark}")
        elif route in ("entry", "receipt", "log_page"):
            self.require("NOT_FOUND", argument >= watermark.log_size, f"the position existed: {watermark}")
        else:
            is_future = route in ("epoch", "handoffs") and argument > watermark.epoch_and_phase[0]
            self.require("NOT_FOUND", is_future, f"the item existed: {watermark}")

    def check_uncommitted(self, transaction_id: str) -> None:
        position = self.replay.positions.get(transaction_id)
        is_correct = position is None or position >= self.watermark.log_size
        self.require("NOT_FOUND", is_correct, f"the id had committed at {position}: {self.watermark}")

    def check_batch(self, exchange: Exchange) -> None:
        for transaction, result in zip(exchange.argument["transactions"], exchange.body["results"], strict=True):
            self.check_submission(exchange, transaction, result)

    def check_submission(self, exchange: Exchange, transaction: Json, result: Json) -> None:
        transaction_id = compute_id(self.replay.chain_id, transaction["body"])
        if "error" not in result:
            self.check_transaction_status(exchange, transaction_id, result)
            return
        _, is_retryable = self.check_error(result["error"])
        code = result["error"]["code"]
        if code == "expired":
            self.check_expired(exchange, transaction_id)
        elif code == "unknown_account":
            self.resolved_ids.add(transaction_id)
            self.check_uncommitted(transaction_id)
            self.check_unknown_account(exchange, transaction["body"])
        elif code == "expiry_too_far":
            lifetime_ms = get_expiry_ms(transaction_id) - self.watermark.timestamp_ms
            is_too_far = lifetime_ms > self.replay.parameters["max_expiry_ms"]
            self.require("EXPIRY", is_too_far, f"expiry_too_far {lifetime_ms} ms after the chain's time")
        else:
            self.require("ERRORS", is_retryable or code == "pruned", f"a valid transaction got {code}")

    def check_unknown_account(self, exchange: Exchange, body: Json) -> None:
        self.check_uncredited(body["sender"])

    def check_uncredited(self, account: str) -> None:
        position = self.replay.first_credit_positions.get(account)
        is_unknown = position is None or position >= self.watermark.log_size
        self.require("NOT_FOUND", is_unknown, f"the account was credited at {position}: {self.watermark}")

    def check_transaction(self, exchange: Exchange) -> None:
        if exchange.body["status"] == "pending":
            self.check_uncommitted(exchange.argument)
        else:
            self.check_transaction_status(exchange, exchange.argument, exchange.body)

    def check_transaction_status(self, exchange: Exchange, transaction_id: str, result: Json) -> None:
        self.require_equal("P2", "id", transaction_id, result["id"])
        if result["status"] == "expired":
            self.check_expired(exchange, transaction_id)
            return
        self.resolved_ids.add(transaction_id)
        position = result["position"]
        if transaction_id in self.acknowledged_positions:
            self.require_equal("IDEMPOTENCE", "position", self.acknowledged_positions[transaction_id], position)
        self.acknowledged_positions.setdefault(transaction_id, position)
        if self.require_equal("P2", "final position", position, self.replay.positions.get(transaction_id)):
            outcome = self.replay.outcomes[position]
            self.require_equal("P2", "outcome", outcome, get_outcome(result))
            status = "committed" if outcome[0] == "success" else "rejected"
            self.require_equal("P2", "status", status, result["status"])
            self.require_equal("P2", "epoch", self.replay.find_epoch(position), result["epoch"])

    def check_expired(self, exchange: Exchange, transaction_id: str) -> None:
        self.resolved_ids.add(transaction_id)
        self.require_equal("EXPIRY", "position of an expired id", None, self.replay.positions.get(transaction_id))
        remaining_ms = get_expiry_ms(transaction_id) - int(exchange.headers["timestamp-ms"])
        self.require("EXPIRY", remaining_ms <= 0, f"expired {remaining_ms} ms early by the node's chain time")

    def check_entry(self, exchange: Exchange) -> None:
        self.check_entry_at(exchange.argument, exchange.body)

    def check_log_page(self, exchange: Exchange) -> None:
        entries = exchange.body["entries"]
        if not entries:
            self.check_absence(exchange)
        for position, entry in enumerate(entries, exchange.argument):
            self.check_entry_at(position, entry)
        self.require_equal("P2", "next_position", exchange.argument + len(entries), exchange.body["next_position"])

    def check_entry_at(self, position: int, entry: Json, is_receipt: bool = False) -> bytes:
        leaf = encode_leaf(entry, encode_body(entry["transaction"]["body"]))
        is_equal = self.replay.leaf_hashes[position : position + 1] == [hash_leaf(leaf)]
        is_equal = is_equal and self.replay.positions.get(entry["id"]) == position
        self.require("P2", is_equal, f"the entry at {position} differs from the final log")
        return leaf

    def check_receipt(self, exchange: Exchange) -> None:
        receipt = exchange.body
        leaf = self.check_entry_at(exchange.argument, receipt["entry"], is_receipt=True)
        self.require_equal("PROOF", "leaf", leaf.hex(), receipt["leaf"])
        log_size, log_root = self.check_signed_checkpoint(receipt["checkpoint"])
        siblings = [bytes.fromhex(sibling) for sibling in receipt["proof"]]
        self.require("PROOF", verify_inclusion(leaf, siblings, log_size, log_root), "invalid inclusion proof")

    def check_checkpoint(self, exchange: Exchange) -> None:
        self.check_signed_checkpoint(exchange.body)

    def check_signed_checkpoint(self, signed: Json) -> tuple[int, bytes]:
        checkpoint = decode_checkpoint(bytes.fromhex(signed["message"]))
        epoch, size = self.run.epochs[checkpoint.epoch], checkpoint.log_size
        self.require_equal("PROOF", "prefix", (b"handoff/checkpoint/v1", self.replay.chain_id), checkpoint[:2])
        if self.require("PROOF", is_signed_by_epoch(signed, epoch, self.replay), "invalid checkpoint signature"):
            self.signed_log_size = max(self.signed_log_size, size)
        self.require_equal("P2", f"root of {size} entries", self.replay.tree.compute_root(size), checkpoint.log_root)
        first_message = self.checkpoint_messages.setdefault(checkpoint.height, signed["message"])
        self.require("P2", first_message == signed["message"], f"two checkpoints at height {checkpoint.height}")
        end_ms = epoch["end_timestamp_ms"] or checkpoint.timestamp_ms
        is_in_epoch = epoch["start_timestamp_ms"] <= checkpoint.timestamp_ms <= end_ms
        self.require("P3", is_in_epoch, f"the key of epoch {checkpoint.epoch} signed outside its epoch")
        return size, checkpoint.log_root

    def check_handoffs(self, exchange: Exchange) -> None:
        if not exchange.body["handoffs"]:
            self.check_absence(exchange)
        for number, handoff in enumerate(exchange.body["handoffs"], exchange.argument):
            final = self.run.handoffs[number - 1]
            self.require_equal("P3", "epoch", number, handoff["epoch"])
            self.require_equal("P1", "message", final["message"], handoff["message"])
            self.require_equal("P1", "group_key", self.run.epochs[number]["group_key"], handoff["group_key"])
            is_signed = is_signed_by_epoch(handoff, self.run.epochs[number - 1], self.replay)
            self.require("PROOF", is_signed, "invalid handoff signature")

    def check_epoch(self, exchange: Exchange) -> None:
        self.require_equal("P1", "epoch", exchange.argument, exchange.body["epoch"])
        self.check_epoch_fields(exchange.body)

    def check_current_epoch(self, exchange: Exchange) -> None:
        self.require("P5", exchange.body["phase"] != "ended", "the current epoch has ended")
        self.check_epoch_fields(exchange.body)

    def check_epoch_fields(self, epoch: Json) -> None:
        if not self.require("P3", epoch["epoch"] < len(self.run.epochs), "the epoch is not in the final chain"):
            return
        # Release 0.5.0 and earlier ones name no version.
        epoch = {"protocol_version": 4, "next_protocol_version": None} | epoch
        # A selected version can be withdrawn until the transcript commits.
        changing_names = {"phase", "next_protocol_version"} if epoch["phase"] == "frozen" else {"phase"}
        final_epoch = self.run.epochs[epoch["epoch"]]
        expected = [] if epoch["phase"] == "active" else final_epoch.get("suspended_validators", [])
        self.require_equal("P1", "suspended_validators", expected, epoch.get("suspended_validators", []))
        changing_names.add("suspended_validators")
        for name, value in final_epoch.items():
            if name not in changing_names and not (name in EPOCH_EVENT_FIELDS and epoch[name] is None):
                self.require_equal("P1", name, value, epoch[name])
        if epoch["phase"] != "ended":
            state = epoch["epoch"], PHASES.index(epoch["phase"])
            self.require("P5", state >= self.watermark.epoch_and_phase, f"stale phase {state}: {self.watermark}")

    def check_next_validators(self, exchange: Exchange) -> None:
        replay, epoch = self.replay, exchange.body["current_epoch"]
        frozen, pending = exchange.body["frozen"], exchange.body["pending"]
        state = epoch, PHASES.index("key_committed" if frozen else "active")
        self.require("P5", state >= self.watermark.epoch_and_phase, f"stale phase {state}: {self.watermark}")
        recent_sets = [s for s, position in replay.superseded_sets[epoch + 1] if position >= self.watermark.log_size]
        if frozen and frozen["validators"] not in recent_sets:
            self.require_equal("P4", "frozen set", replay.sets[epoch + 1], frozen["validators"])
        self.require_equal("P4", "pending epoch", epoch + 1 + bool(frozen), pending["epoch"])
        set_hash = compute_set_hash(pending["validators"])
        is_recent = replay.superseded_at.get(set_hash, -1) >= self.watermark.log_size
        message = f"the pending set was not current at or after {self.watermark}"
        self.require("P4", is_recent or set_hash == replay.pending_hash, message)

    def check_account(self, exchange: Exchange) -> None:
        account, watermark = exchange.body, self.watermark
        is_current = account["log_size"] >= watermark.log_size and account["epoch"] >= watermark.epoch_and_phase[0]
        self.require("P5", is_current, f"stale account at log size {account['log_size']}: {watermark}")
        unbondings = [(int(item["amount"]), item["effective_epoch"]) for item in account["unbondings"]]
        actual = int(account["balance"]), int(account["bonded_stake"]), unbondings
        states = self.replay.list_account_states(exchange.argument, account)
        expected = actual if actual in states else next(iter(states), None)
        self.require_equal("SUPPLY", "(balance, bonded_stake, unbondings)", expected, actual)

    def check_status(self, exchange: Exchange) -> None:
        self.require_equal("P5", "scope", "local", exchange.body["scope"])
        self.require_equal("P5", "fields of a set or key", set(), {"group_key", "validators"} & set(exchange.body))
