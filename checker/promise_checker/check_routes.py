"""Checks the responses that only a run with `--all-routes` requests, and the fees and pruning of such a run."""

from bisect import bisect_left
from functools import cache

from .binary import Reader, decode_transfer_results
from .check_responses import ResponseChecker
from .encoding import DEFAULT_EXTENSION, Json, compute_id, decode_checkpoint, encode_integer
from .governance import FREE_ENTRY_INTERVAL_MS, MAX_FREE_ENTRY_COUNT, OWNER_RESERVE_COUNT
from .proofs import hash_leaf, verify_balance_proof, verify_consistency, verify_multiproof
from .record import Exchange
from .state_history import HistoryReplay

ACCOUNT_ROUTES = ("account_entries", "account_proved_page", "past_balance", "balance_proof", "balance_proof_at")
POSITION_ROUTES = ("entry", "receipt", "log_page", "binary_log_page", "proved_page")
EPOCH_START_FIELDS = ("group_key", "validator_set_hash", "validators", "transcript_hash", "dealers", "start_position")


def list_tracked_accounts(exchanges: list[Exchange]) -> set[str]:
    accounts = {exchange.argument[0] for exchange in exchanges if exchange.route in ACCOUNT_ROUTES}
    return accounts | {t["body"]["sender"] for exchange in exchanges for t in exchange.list_transactions()}


@cache
def compute_min_stake(stakes: tuple[int, ...], weights: tuple[int, ...], min_weight: int) -> int:
    """Returns the least stake of any coalition with at least `min_weight`."""
    min_stakes = [0] + [sum(stakes)] * min_weight
    for stake, weight in zip(stakes, weights, strict=True):
        min_stakes = [min(old, min_stakes[max(index - weight, 0)] + stake) for index, old in enumerate(min_stakes)]
    return min_stakes[-1]


class RouteChecker(ResponseChecker):
    replay: HistoryReplay

    def get_log_sizes(self, exchange: Exchange) -> tuple[int, int]:
        """Returns the least and the greatest log size of the state behind the barrier of `exchange`."""
        return self.watermark.log_size, int(exchange.headers["log-size"])

    def check_exchange(self, exchange: Exchange) -> None:
        if exchange.status:
            self.require_equal("P1", "genesis hash", self.replay.genesis_hash.hex(), exchange.headers["genesis-hash"])
            self.require_equal("P2", "generation", "0", exchange.headers["generation"])
            if oldest_position := int(exchange.headers["oldest-position"]):
                self.check_pruned(exchange, oldest_position - 1)
        if exchange.get_code() == "pruned":
            self.check_pruned(exchange, exchange.argument if exchange.route in POSITION_ROUTES else 0)
        super().check_exchange(exchange)

    def check_pruned(self, exchange: Exchange, position: int) -> None:
        """Checks that the node of `exchange` may have deleted `position`."""
        if self.run.retained_log_entries is None:
            return
        count = self.run.retained_log_entries.get(exchange.node)
        # A node that catches up prunes by the log size of its peers.
        log_size = max(self.get_log_sizes(exchange))
        message = f"position {position} of {log_size} is pruned, with retained_log_entries {count}"
        self.require("RETENTION", count is not None and position < log_size - count, message)

    def check_absence(self, exchange: Exchange) -> None:
        if exchange.route == "balance_proof":
            self.check_uncredited(exchange.argument[0])
        elif exchange.route == "balance_proof_at":
            position = self.replay.first_credit_positions.get(exchange.argument[0])
            self.require("NOT_FOUND", position is None or position > exchange.argument[1], f"credited at {position}")
            self.check_uncredited(exchange.argument[0])
        elif exchange.route in ("epoch_start", "weights"):
            is_future = exchange.argument > self.watermark.epoch_and_phase[0]
            self.require("NOT_FOUND", is_future, f"the epoch existed: {self.watermark}")
        else:
            super().check_absence(exchange)

    def check_submission(self, exchange: Exchange, transaction: Json, result: Json) -> None:
        if result.get("error", {}).get("code") == "pruned":
            self.check_pruned(exchange, 0)
        if "position" in result:
            is_covered = result["position"] < int(exchange.headers["log-size"])
            self.require("P5", is_covered, f"handoff-log-size precedes position {result['position']}")
        if exchange.route == "submit_without_wait" and exchange.status == 202:
            self.require_equal("ERRORS", "status of a 202", "pending", result["status"])
            self.check_uncommitted(compute_id(self.replay.chain_id, transaction["body"]))
        else:
            super().check_submission(exchange, transaction, result)

    def check_unknown_account(self, exchange: Exchange, body: Json) -> None:
        sizes, governance = self.get_log_sizes(exchange), self.replay.governance
        # A node admits by the fee of the next epoch too.
        epochs = range(self.watermark.epoch_and_phase[0], int(exchange.headers["local-epoch"]) + 2)
        fee = max(int(governance.get_parameters(epoch)["transaction_fee"]) for epoch in epochs)
        if not fee or min(self.replay.balance_histories[body["sender"]].list_values(*sizes)) >= fee:
            self.check_uncredited(body["sender"])
        if body["action"]["type"] == "operate":
            owner = body["action"]["account"]
            states = self.replay.profile_history.list_values(*sizes)
            is_operator = all(owner in profiles and profiles[owner][0] == body["sender"] for profiles in states)
            used_ms = max(self.replay.refill_histories[owner].list_values(*sizes)) - self.watermark.timestamp_ms
            is_free = not fee or used_ms <= (MAX_FREE_ENTRY_COUNT - OWNER_RESERVE_COUNT - 1) * FREE_ENTRY_INTERVAL_MS
            self.require("OPERATOR", not (is_operator and is_free), "unknown_account for an operator with a free entry")

    def check_entry_at(self, position: int, entry: Json, is_receipt: bool = False) -> bytes:
        # A receipt omits the fee, which it does not prove.
        self.require_equal("SUPPLY", "fee", "0" if is_receipt else self.replay.fees[position], entry.get("fee", "0"))
        return super().check_entry_at(position, entry)

    def check_binary_batch(self, exchange: Exchange) -> None:
        results = decode_transfer_results(bytes.fromhex(exchange.body))
        self.require_equal("BINARY", "result count", len(exchange.list_transactions()), len(results))
        for transaction, result in zip(exchange.list_transactions(), results, strict=False):
            self.check_submission(exchange, transaction, result)

    def check_binary_log_page(self, exchange: Exchange) -> None:
        reader, start = Reader(bytes.fromhex(exchange.body)), exchange.argument
        end = start + reader.read_integer(4)
        hashes = [hash_leaf(reader.read(self.replay.leaf_sizes[position])) for position in range(start, end)]
        if self.require("BINARY", hashes == self.replay.leaf_hashes[start:end], "the leaves differ from the final log"):
            self.require_equal("BINARY", "cursor", (end, 0), (reader.read_integer(), reader.read_integer()))
            reader.require_end()
        self.require("NOT_FOUND", start < end or start >= self.watermark.log_size, f"empty page: {self.watermark}")

    def check_proved_leaves(self, page: Json) -> list[int]:
        """Returns the positions of the leaves."""
        leaves = [bytes.fromhex(leaf) for leaf in page["leaves"]]
        positions = [int.from_bytes(leaf[:8], "little") for leaf in leaves]
        log_size, log_root = self.check_signed_checkpoint(page["checkpoint"])
        hashes = [bytes.fromhex(item) for item in page["proof"]]
        self.require("MULTIPROOF", verify_multiproof(leaves, hashes, log_size, log_root), "invalid multiproof")
        fees = [self.replay.fees[position] for position in positions]
        self.require_equal("SUPPLY", "fees", fees, page.get("fees", ["0"] * len(leaves)))
        return positions

    def check_proved_page(self, exchange: Exchange) -> None:
        start, positions = exchange.argument, self.check_proved_leaves(exchange.body)
        self.require_equal("MULTIPROOF", "positions", list(range(start, exchange.body["next_position"])), positions)
        self.require("NOT_FOUND", positions or start >= self.watermark.log_size, f"empty page: {self.watermark}")

    def check_account_proved_page(self, exchange: Exchange) -> None:
        self.check_account_positions(exchange, self.check_proved_leaves(exchange.body))

    def check_account_entries(self, exchange: Exchange) -> None:
        for entry in exchange.body["entries"]:
            self.check_entry_at(entry["position"], entry)
        self.check_account_positions(exchange, [entry["position"] for entry in exchange.body["entries"]])

    def check_account_positions(self, exchange: Exchange, actual: list[int]) -> None:
        (account, start), end = exchange.argument, exchange.body["next_position"]
        positions = self.replay.account_positions[account]
        self.require("STREAM", end >= start, f"next_position {end} precedes {start}")
        end = end if actual else max(end, self.watermark.log_size)
        expected = positions[bisect_left(positions, start) : bisect_left(positions, end)]
        self.require_equal("STREAM", f"the account's positions below {end}", expected, actual)

    def check_past_balance(self, exchange: Exchange) -> None:
        account, log_size = exchange.argument
        self.require_equal("SUPPLY", "log_size", log_size, exchange.body["log_size"])
        expected = self.replay.balance_histories[account].list_values(log_size, log_size)
        self.require_equal("SUPPLY", f"balance after {log_size} entries", expected, [int(exchange.body["balance"])])

    def check_proved_balance(self, exchange: Exchange) -> int:
        """Returns the log size of the proof's checkpoint."""
        proof, account = exchange.body, exchange.argument[0]
        log_size, _ = self.check_signed_checkpoint(proof["checkpoint"])
        state_root = decode_checkpoint(bytes.fromhex(proof["checkpoint"]["message"])).state_root
        row = bytes.fromhex(account) + encode_integer(proof["balance"], 16)
        self.require("PROOF", verify_balance_proof(row, proof, state_root), "invalid balance proof")
        expected = self.replay.balance_histories[account].list_values(log_size, log_size)
        self.require_equal("SUPPLY", f"proved balance after {log_size} entries", expected, [int(proof["balance"])])
        return log_size

    def check_balance_proof(self, exchange: Exchange) -> None:
        self.check_proved_balance(exchange)
        balances = self.replay.balance_histories[exchange.argument[0]].list_values(*self.get_log_sizes(exchange))
        self.require("P5", int(exchange.body["balance"]) in balances, f"stale proved balance: {self.watermark}")

    def check_balance_proof_at(self, exchange: Exchange) -> None:
        log_size = self.check_proved_balance(exchange)
        self.require("MIN_POSITION", log_size > exchange.argument[1], f"the proof has log size {log_size}")

    def check_status_at(self, exchange: Exchange) -> None:
        self.check_status(exchange)
        log_size = exchange.body["log_size"]
        self.require("MIN_POSITION", log_size > exchange.argument, f"the status has log size {log_size}")

    def check_consistency_proof(self, exchange: Exchange) -> None:
        old_size, new_size, _ = exchange.argument
        old_root, new_root = map(self.replay.tree.compute_root, (old_size, new_size))
        hashes = [bytes.fromhex(item) for item in exchange.body["proof"]]
        is_valid = verify_consistency(hashes, (old_size, old_root or b""), (new_size, new_root or b""))
        self.require("PROOF", is_valid, "invalid consistency proof")

    def check_profiles(self, exchange: Exchange) -> None:
        items = exchange.body["profiles"]
        actual = {item["account"]: (item.get("operator"), item["name"], item["contact"]) for item in items}
        self.require_equal("OPERATOR", "order of the profiles", sorted(actual), [item["account"] for item in items])
        is_recent = actual in self.replay.profile_history.list_values(*self.get_log_sizes(exchange))
        self.require("OPERATOR", is_recent, f"the profiles were not current at or after {self.watermark}")

    def check_governance(self, exchange: Exchange) -> None:
        body, epoch = exchange.body, exchange.body["epoch"]
        self.require("P5", epoch >= self.watermark.epoch_and_phase[0], f"stale epoch {epoch}: {self.watermark}")
        expected = self.replay.governance.get_parameters(epoch)
        self.require_equal("P4", "parameters", expected, DEFAULT_EXTENSION | body["parameters"])
        items = body.get("suspended_validators", [])
        states = self.replay.suspension_history.list_values(*self.get_log_sizes(exchange))
        message = f"the suspended validators were not current at or after {self.watermark}"
        members = [{name: item[name] for name in ("account", "stake", "keys", "address")} for item in items]
        self.require("SUSPENSION", members in states, message)
        for item in items:
            accounts = self.run.epochs[item["first_epoch"] - 1].get("suspended_validators", [])
            message = f"the freeze before epoch {item['first_epoch']} suspended only {accounts}"
            self.require("SUSPENSION", item["account"] in accounts, message)

    def check_epoch_start(self, exchange: Exchange) -> None:
        for name in ("epoch", *EPOCH_START_FIELDS):
            self.require_equal("P1", name, self.run.epochs[exchange.argument][name], exchange.body[name])

    def check_weights(self, exchange: Exchange) -> None:
        weights, threshold = tuple(exchange.body["weights"]), exchange.body["threshold"]
        stakes = tuple(int(member["stake"]) for member in self.replay.sets[exchange.argument])
        forging_stake = compute_min_stake(stakes, weights, threshold)
        blocking_stake = compute_min_stake(stakes, weights, sum(weights) - threshold + 1)
        self.require("WEIGHTS", 2 * forging_stake > sum(stakes), f"{forging_stake} of {sum(stakes)} stake can sign")
        message = f"{sum(stakes) - blocking_stake} of {sum(stakes)} stake cannot sign"
        self.require("WEIGHTS", 3 * blocking_stake >= sum(stakes), message)
