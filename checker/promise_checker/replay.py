"""Replays the log from genesis by the rules of docs/protocol/ledger.md, in one pass.

The handoff phase is derived from timestamps, not from the published freeze position. Unbondings are never
released, so the log must be shorter than the unbonding period. The log does not list the placements that
show inactivity, so `too_much_unproven_stake` is taken as reported, as are the reason of a rejected vote and
the suspensions that are within their limits.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable

from .encoding import (
    Json,
    compute_chain_id,
    compute_digest,
    compute_genesis_hash,
    compute_set_hash,
    decode_signature,
    decode_statement,
    encode_body,
    encode_leaf,
    format_id,
)
from .governance import OPERATOR_PROTOCOL_VERSION, Governance, is_allowed_for_operator
from .proofs import MerkleTree, hash_leaf, verify_ed25519_signature, verify_key_proofs
from .record import Findings, Run
from .suspension import find_suspension_error

# Past this position, only every SIGNATURE_SAMPLE_INTERVAL-th transfer signature is verified.
FULLY_VERIFIED_ENTRY_COUNT = 20_000
SIGNATURE_SAMPLE_INTERVAL = 97
LATE_HANDOFF_AGE_MS = 5000
MAX_UNBONDINGS_PER_EPOCH = 16
FEE_ACCOUNT = "00" * 32
MAX_VALIDATORS = 1024
FREE_ACCOUNT_COUNT = 1_100_000
ACCOUNTS_PER_SUPPLY = 10**10
PROFILE_ACTION_TYPES = ("set_operator", "set_metadata", "operate")

Outcome = tuple[str, str | None, int | None]
AccountState = tuple[int, int, list[tuple[int, int]]]
SUCCESS: Outcome = ("success", None, None)
OVERDRAFT: Outcome = ("rejected", "insufficient_balance", None)


def get_outcome(result: Json) -> Outcome:
    return result["outcome"], result.get("reason"), result.get("effective_epoch")


class Replay:
    def __init__(self, run: Run, findings: Findings, account_queries: dict[int, set[str]]) -> None:
        """`account_queries` maps a log size to the accounts whose state is kept for that size."""
        self.run, self.findings, self.account_queries = run, findings, account_queries
        self.chain_id = compute_chain_id(run.genesis)
        self.genesis_hash = compute_genesis_hash(run.genesis)
        self.governance = Governance(run.genesis["spec"]["parameters"])
        # The parameters of the epoch of the entry that is being executed.
        self.parameters = self.governance.get_parameters(0)
        # For each epoch, its frozen sets before a drop, each with the position of that drop.
        self.superseded_sets: defaultdict[int, list[tuple[list[Json], int]]] = defaultdict(list)
        self.balances = defaultdict(int, {account: int(value) for account, value in run.balances.items()})
        self.credited_accounts = set(run.balances)
        # The log does not show the block in which the free accounts end, so the first payment does.
        self.default_account_fee = 0
        self.unbondings: defaultdict[str, list[tuple[int, int]]] = defaultdict(list)
        self.pending = {v["account"]: v | {"keys": v["keys"]["keys"]} for v in run.genesis["spec"]["validators"]}
        self.suspended: dict[str, Json] = {}
        # Accounts of the genesis have position -1.
        self.first_credit_positions = dict.fromkeys([*self.balances, *self.pending], -1)
        self.sets = [self.get_pending_set()]
        self.pending_hash = compute_set_hash(self.sets[0])
        # The last log size at which each superseded pending set was current.
        self.superseded_at: dict[str, int] = {}
        # The effective epoch of each join that displaced a member, and the stake of that member.
        self.displacements: dict[str, tuple[int, int]] = {}
        # The members with an accepted change since the latest freeze, and those of them that a join has displaced.
        self.changed_accounts: set[str] = set()
        self.departing_accounts: set[str] = set()
        # The members that have joined since the latest freeze or replacement of a frozen set.
        self.joined_accounts: set[str] = set()
        self.start_positions = [0]
        self.freeze_positions: list[int] = []
        self.positions: dict[str, int] = {}
        self.outcomes: list[Outcome] = []
        self.leaf_hashes: list[bytes] = []
        # A freeze can change an account without an entry, so each state follows the number of freezes before it.
        self.account_states: defaultdict[tuple[int, str], list[tuple[int, AccountState]]] = defaultdict(list)
        self.handoff_entry_count = 0
        self.stake_change_count = 0
        self.tree = MerkleTree([])

    def get_pending_set(self) -> list[Json]:
        return [self.pending[account] for account in sorted(self.pending)]

    def select_members(self, owner: str) -> dict[str, Json]:
        """Returns the suspended set if it has the validator of `owner`, and otherwise the pending set."""
        return self.suspended if owner in self.suspended else self.pending

    def is_registered(self, owner: str) -> bool:
        return owner in self.select_members(owner)

    def get_stake(self, account: str) -> int:
        return int(self.select_members(account)[account]["stake"]) if self.is_registered(account) else 0

    def find_epoch(self, position: int) -> int:
        return bisect_right(self.start_positions, position) - 1

    def compute_supply(self) -> int:
        unbonding = sum(amount for items in self.unbondings.values() for amount, _ in items)
        return sum(self.balances.values()) + sum(map(self.get_stake, self.pending | self.suspended)) + unbonding

    def execute_log(self, entries: Iterable[Json]) -> None:
        findings, supply = self.findings, self.compute_supply()
        previous = (0, 0)
        for position, entry in enumerate(entries):
            epoch, timestamp_ms = entry["epoch"], entry["timestamp_ms"]
            if epoch >= len(self.run.epochs):
                break
            findings.context = f"log position {position}"
            self.save_account_states(position)
            if entry["position"] != position:
                findings.require_equal("P2", "position", position, entry["position"])
            if epoch < previous[0] or timestamp_ms < previous[1]:
                findings.require("P3", False, f"(epoch, timestamp_ms) decreased from {previous}")
            if epoch != previous[0]:
                self.parameters = self.governance.get_parameters(epoch)
            previous = epoch, timestamp_ms
            is_frozen = self.is_frozen(entry)
            self.handoff_entry_count += is_frozen
            if len(self.freeze_positions) < epoch + is_frozen or len(self.start_positions) <= epoch:
                self.advance_phase(epoch, is_frozen, position)
            self.execute_entry(entry, position, epoch + 1 + is_frozen)
        findings.context = "chain"
        size, last = len(self.leaf_hashes), self.run.epochs[-1]
        if previous[1] - self.run.genesis["spec"]["created_at_ms"] >= self.parameters["unbonding_period_ms"]:
            raise ValueError("the log spans more than unbonding_period_ms, which the replay does not support")
        self.save_account_states(size)
        self.advance_phase(last["epoch"], last["phase"] != "active", size)
        self.tree = MerkleTree(self.leaf_hashes)
        findings.require_equal("SUPPLY", "supply", supply, self.compute_supply())

    def is_frozen(self, entry: Json) -> bool:
        epoch, timestamp_ms = self.run.epochs[entry["epoch"]], int(entry["timestamp_ms"])
        requested_at_ms = self.governance.freeze_request_times_ms.get(entry["epoch"])
        if requested_at_ms is None:
            return bool(timestamp_ms >= (epoch["start_timestamp_ms"] or 0) + self.parameters["epoch_duration_ms"])
        # A requested freeze is in the block after its vote, which may have the same timestamp.
        is_reported = epoch["phase"] != "active" and entry["position"] >= epoch["freeze_position"]
        return timestamp_ms > requested_at_ms or bool(is_reported)

    def advance_phase(self, epoch: int, is_frozen: bool, position: int) -> None:
        while len(self.freeze_positions) < epoch + is_frozen:
            self.suspend_members(len(self.freeze_positions), position)
            self.freeze_positions.append(position)
            self.sets.append(self.get_pending_set())
            if self.departing_accounts:
                self.remove_members(sorted(self.departing_accounts), len(self.sets), position)
                self.save_account_states(position)
            self.changed_accounts.clear()
            self.joined_accounts.clear()
        while len(self.start_positions) <= epoch:
            self.start_positions.append(position)

    def suspend_members(self, epoch: int, position: int) -> None:
        """Applies the suspensions that the freeze of `epoch` reports. No run suspends more than MAX_VALIDATORS."""
        if epoch >= len(self.run.epochs) or not (accounts := self.run.epochs[epoch].get("suspended_validators")):
            return
        stakes, parameters = {owner: self.get_stake(owner) for owner in self.pending}, self.get_pending_parameters()
        error = find_suspension_error(
            self.run.epochs[epoch], parameters, stakes, self.changed_accounts, len(self.departing_accounts)
        )
        self.findings.require("P4", error is None, f"the freeze of epoch {epoch} suspends validators, but {error}")
        for account in self.pending.keys() & accounts:
            self.suspended[account] = self.pending.pop(account)
            self.displacements.pop(account, None)
        self.update_pending_hash(position)

    def update_pending_hash(self, position: int) -> None:
        self.superseded_at[self.pending_hash] = position
        self.pending_hash = compute_set_hash(self.get_pending_set())

    def save_account_states(self, log_size: int) -> None:
        for account in self.account_queries.get(log_size, ()):
            state = self.balances[account], self.get_stake(account), list(self.unbondings[account])
            self.account_states[log_size, account].append((len(self.freeze_positions), state))

    def list_account_states(self, account: str, response: Json) -> list[AccountState]:
        """Returns the state at the head of `response`, or two if a freeze has the timestamp of its `freeze_now`."""
        epoch, timestamp_ms = response["epoch"], response["timestamp_ms"]
        states = self.account_states[response["log_size"], account]
        if len(states) < 2 or epoch >= len(self.run.epochs):
            return [state for _, state in states[-1:]]
        (_, state_before), (freeze_count, state_after) = states
        freeze_ms = self.run.epochs[epoch]["freeze_timestamp_ms"]
        if epoch + 1 != freeze_count:
            return [state_after if epoch >= freeze_count else state_before]
        if timestamp_ms == freeze_ms == self.governance.freeze_request_times_ms.get(epoch):
            return [state_before, state_after]
        return [state_after if timestamp_ms >= freeze_ms else state_before]

    def execute_entry(self, entry: Json, position: int, effective_epoch: int) -> None:
        findings, body = self.findings, entry["transaction"]["body"]
        encoded_body = encode_body(body)
        digest = compute_digest(self.chain_id, encoded_body)
        self.leaf_hashes.append(hash_leaf(encode_leaf(entry, encoded_body)))
        if entry["id"] != (transaction_id := format_id(body["expires_at_ms"], digest)):
            findings.require_equal("PROOF", "id", transaction_id, entry["id"])
        if (first_position := self.positions.setdefault(transaction_id, position)) != position:
            findings.require("IDEMPOTENCE", False, f"the id also has position {first_position}")
        if not 0 < (lifetime_ms := body["expires_at_ms"] - entry["timestamp_ms"]) <= self.parameters["max_expiry_ms"]:
            findings.require("EXPIRY", False, f"executed {lifetime_ms} ms before its expiry")

        sender, action, actual = body["sender"], body["action"], get_outcome(entry)
        is_transfer = action["type"] == "transfer"
        if position < FULLY_VERIFIED_ENTRY_COUNT or position % SIGNATURE_SAMPLE_INTERVAL == 0 or not is_transfer:
            message, signature = decode_signature(self.genesis_hash, digest, entry["transaction"]["signature"])
            is_valid = verify_ed25519_signature(sender, message, signature)
            findings.require("PROOF", is_valid, "invalid transaction signature")
        if not self.charge_fee(entry):
            findings.require_equal("SUPPLY", "outcome without the fee", OVERDRAFT, actual)
        elif is_transfer:
            expected = self.execute_paid_transfer(entry)
            if expected == SUCCESS:
                self.first_credit_positions.setdefault(action["recipient"], position)
            if expected != actual:
                findings.require_equal("SUPPLY", "transfer outcome", expected, actual)
        else:
            self.execute_validator_action(entry, effective_epoch)
        self.outcomes.append(SUCCESS if actual == SUCCESS else actual)

    def execute_validator_action(self, entry: Json, effective_epoch: int) -> None:
        findings, body, actual = self.findings, entry["transaction"]["body"], get_outcome(entry)
        sender, action = body["sender"], body["action"]
        if action["type"] in PROFILE_ACTION_TYPES:
            is_active = self.get_protocol_version(entry) >= OPERATOR_PROTOCOL_VERSION
            findings.require("PROOF", is_active, f"executed {action['type']} before its protocol version")
        if action["type"] == "operate":
            findings.require("PROOF", is_allowed_for_operator(action["action"]), "the action needs the owner key")
            is_operator = self.is_operator(entry)
            findings.require_equal("P4", "operator's authorization", is_operator, actual[1] != "not_operator")
            if is_operator:
                body = {"sender": action["account"], "action": action["action"]}
                self.execute_validator_action(entry | {"transaction": {"body": body}}, effective_epoch)
        elif action["type"] in PROFILE_ACTION_TYPES:
            expected = SUCCESS if self.has_validator(sender, entry["epoch"]) else ("rejected", "not_validator", None)
            findings.require_equal("P4", "profile change outcome", expected, actual)
            if expected == SUCCESS and "operator" in action:
                self.governance.set_operator(sender, action["operator"])
            elif expected == SUCCESS:
                self.governance.metadata[sender] = action["name"], action["contact"]
        elif action["type"] in ("withdraw", "vote", "retract_vote"):
            if entry["outcome"] == "success":
                self.execute_decision(entry, effective_epoch)
        else:
            reason = self.find_rejection(entry)
            expected = ("rejected", reason, None) if reason else ("success", None, effective_epoch)
            is_offer = action["type"] == "set_owner" and not reason
            findings.require_equal("P4", "stake change outcome", SUCCESS if is_offer else expected, actual)
            if not reason:
                self.execute_stake_change(entry, effective_epoch)

    def get_protocol_version(self, entry: Json) -> int:
        """Returns 0 for the epoch of a node that does not report its version."""
        return int(self.run.epochs[entry["epoch"]].get("protocol_version", 0))

    def has_validator(self, owner: str, current_epoch: int) -> bool:
        epochs = range(max(current_epoch - 1, 0), current_epoch + 2)
        return self.is_registered(owner) or any(self.find_account(owner, epoch) for epoch in epochs)

    def is_operator(self, entry: Json) -> bool:
        """Returns whether the sender of an `operate` operates the validator that it names."""
        sender, owner = entry["transaction"]["body"]["sender"], entry["transaction"]["body"]["action"]["account"]
        return self.governance.operators.get(owner) == sender and self.has_validator(owner, entry["epoch"])

    def is_member(self, account: str, epoch: int) -> bool:
        return any(member["account"] == account for members in self.sets[epoch : epoch + 1] for member in members)

    def find_account(self, owner: str, epoch: int) -> str | None:
        """Returns the account by which the set of `epoch` names the validator of `owner`."""
        accounts = (member["account"] for members in self.sets[epoch : epoch + 1] for member in members)
        return next((account for account in accounts if self.governance.get_owner(epoch, account) == owner), None)

    def is_free(self, entry: Json) -> bool:
        sender, action = entry["transaction"]["body"]["sender"], entry["transaction"]["body"]["action"]
        if action["type"] == "operate":
            return self.is_operator(entry)
        if action["type"] in PROFILE_ACTION_TYPES:
            return self.has_validator(sender, entry["epoch"])
        if action["type"] in ("vote", "retract_vote"):
            return self.find_account(sender, entry["epoch"]) is not None
        if action["type"] == "withdraw" and len(self.sets) > entry["epoch"] + 1:
            return self.find_account(sender, entry["epoch"] + 1) is not None
        if action["type"] == "accept_ownership":
            return bool(self.governance.ownership_offers.get(action["account"]) == sender)
        if sender in self.suspended:
            return action["type"] in ("resume", "rotate_keys")
        return action["type"] in ("withdraw", "rotate_keys") and sender in self.pending

    def charge_fee(self, entry: Json) -> bool:
        """Returns whether the sender has paid what `entry` costs."""
        fee = int(self.parameters["transaction_fee"])
        if fee and self.is_free(entry) and self.governance.consume_allowance(entry):
            fee = 0
        is_paid = fee == 0 or self.execute_transfer(entry["transaction"]["body"]["sender"], FEE_ACCOUNT, fee) == SUCCESS
        # Only an entry of release 0.4.0 has a fee of null, and only such an entry may be unpaid.
        if (reported_fee := entry.get("fee", "0")) is None:
            has_upgrade = any(fault.kind.startswith("upgrade_") for fault in self.run.faults)
            self.findings.require("SUPPLY", has_upgrade, "fee is null, but no earlier release has run")
        else:
            expected = int(entry.get("account_fee", fee)), True
            if (actual := (int(reported_fee), is_paid)) != expected:
                self.findings.require_equal("SUPPLY", "fee and its payment", expected, actual)
        return is_paid

    def execute_paid_transfer(self, entry: Json) -> Outcome:
        """Executes a transfer whose sender has paid the transaction fee, and charges the rest of an account fee."""
        sender, action = entry["transaction"]["body"]["sender"], entry["transaction"]["body"]["action"]
        recipient, amount, remaining_fee = action["recipient"], int(action["amount"]), 0
        fee, account_fee = int(self.parameters["transaction_fee"]), int(self.parameters["account_fee"])
        if recipient not in self.credited_accounts:
            has_free_accounts = len(self.credited_accounts) < len(self.run.balances) + FREE_ACCOUNT_COUNT
            if "account_fee" in entry and not (account_fee or self.default_account_fee or has_free_accounts):
                self.default_account_fee = -(-self.compute_supply() // ACCOUNTS_PER_SUPPLY)
            remaining_fee = max((account_fee or self.default_account_fee) - fee, 0)
        if self.balances[sender] < amount + remaining_fee:
            return OVERDRAFT
        expected_fee = str(fee + remaining_fee) if remaining_fee else None
        if entry.get("account_fee") != expected_fee:
            self.findings.require_equal("SUPPLY", "account_fee", expected_fee, entry.get("account_fee"))
        if remaining_fee:
            self.execute_transfer(sender, FEE_ACCOUNT, remaining_fee)
        return self.execute_transfer(sender, recipient, amount)

    def execute_stake_change(self, entry: Json, effective_epoch: int) -> None:
        """Applies an accepted stake change."""
        sender, action = entry["transaction"]["body"]["sender"], entry["transaction"]["body"]["action"]
        if action["type"] == "set_owner":
            self.governance.ownership_offers.pop(sender, None)
            if action["owner"] != sender:
                self.governance.ownership_offers[sender] = action["owner"]
            return
        if action["type"] == "accept_ownership":
            self.governance.change_owner(action["account"], effective_epoch, entry["timestamp_ms"])
            self.displacements[sender] = self.displacements.pop(action["account"], (0, 0))
            if action["account"] in self.departing_accounts:
                self.departing_accounts ^= {action["account"], sender}
            if action["account"] in self.joined_accounts:
                self.joined_accounts.add(sender)
            else:
                self.joined_accounts.discard(sender)
        if action["type"] in ("join", "resume"):
            self.joined_accounts.add(sender)
            self.governance.admissions.pop(sender, None)
            if not self.is_in_epoch_set(sender, entry["epoch"]) and sender not in self.suspended:
                self.governance.owner_lock_ends_ms.pop(sender, None)
            if not self.has_validator(sender, entry["epoch"]):
                self.governance.remove_profile(sender)
        self.changed_accounts.add(sender)
        displaced = self.select_displaced(entry)
        self.findings.require_equal("P4", "displaced validator", displaced, entry.get("displaced"))
        if displaced:
            self.displacements[sender] = effective_epoch, self.get_stake(displaced)
            if displaced in self.changed_accounts:
                self.departing_accounts.add(displaced)
            else:
                self.remove_members([displaced], effective_epoch, entry["position"])
        self.apply_stake_change(sender, action, effective_epoch, entry["position"])

    def execute_decision(self, entry: Json, effective_epoch: int) -> None:
        """Applies an accepted withdrawal, vote or retraction."""
        sender, action = entry["transaction"]["body"]["sender"], entry["transaction"]["body"]["action"]
        expected: tuple[str | None, int | None] = "recorded", None
        if action["type"] == "withdraw":
            self.drop_members(entry, action["epoch"], [self.find_account(sender, action["epoch"]) or ""])
            expected = None, action["epoch"]
        elif action["type"] == "retract_vote":
            self.findings.require("P4", self.governance.remove_vote(sender, action["proposal"]), "no vote to retract")
        elif not self.find_account(sender, entry["epoch"]):
            self.findings.require("P4", False, "the voter is not a current validator")
        elif self.governance.add_vote(entry, self.sets[entry["epoch"]], self.get_protocol_version(entry)):
            expected = "passed", self.execute_proposal(entry, action["proposal"], effective_epoch)
        self.findings.require_equal("P4", "vote outcome", expected, (entry.get("vote"), entry.get("effective_epoch")))

    def execute_proposal(self, entry: Json, proposal: Json, effective_epoch: int) -> int:
        """Returns the epoch in which `proposal` takes effect."""
        if proposal["type"] == "drop":
            self.drop_members(entry, proposal["epoch"], proposal["accounts"])
            return int(proposal["epoch"])
        if proposal["type"] == "admit":
            self.governance.admissions[proposal["account"]] = int(proposal["stake"])
            return int(entry["epoch"])
        if proposal["type"] == "freeze_now":
            is_active = proposal["epoch"] == entry["epoch"] == effective_epoch - 1
            self.findings.require("P4", is_active, f"froze epoch {proposal['epoch']}, which is not active")
            self.governance.freeze_request_times_ms[entry["epoch"]] = entry["timestamp_ms"]
        elif proposal["type"] == "remove":
            owners = [self.find_removed_owner(account, entry["epoch"]) for account in proposal["accounts"]]
            self.remove_members(owners, effective_epoch, entry["position"])
        elif proposal["type"] == "set_parameters":
            self.governance.change_parameters(effective_epoch, proposal["changes"])
        return effective_epoch

    def find_removed_owner(self, account: str, current_epoch: int) -> str:
        epochs = (epoch for epoch in (current_epoch, current_epoch + 1) if self.is_member(account, epoch))
        owners = (self.governance.get_owner(epoch, account) for epoch in epochs)
        return next((owner for owner in owners if self.is_registered(owner)), account)

    def get_pending_parameters(self) -> Json:
        return self.governance.get_parameters(len(self.sets))

    def is_set_full(self) -> bool:
        return len(self.pending.keys() - self.departing_accounts) >= int(
            self.get_pending_parameters()["max_validators"]
        )

    def remove_members(self, accounts: list[str], effective_epoch: int, position: int) -> None:
        for account in accounts:
            if self.is_registered(account):
                self.apply_stake_change(account, {"type": "leave"}, effective_epoch, position)

    def drop_members(self, entry: Json, epoch: int, accounts: list[str]) -> None:
        outgoing, position = self.run.epochs[entry["epoch"]], entry["position"]
        age_ms = entry["timestamp_ms"] - (outgoing["freeze_timestamp_ms"] or entry["timestamp_ms"])
        is_late = epoch == entry["epoch"] + 1 and age_ms >= min(
            self.parameters["epoch_duration_ms"], LATE_HANDOFF_AGE_MS
        )
        statements = [decode_statement(bytes.fromhex(h["message"])) for h in self.run.handoffs[epoch - 1 : epoch]]
        is_open = all(position < statement.log_size for statement in statements)
        if accounts == [FEE_ACCOUNT]:
            accounts = [member["account"] for members in self.sets[epoch : epoch + 1] for member in members]
        dropped = [account for account in accounts if self.is_member(account, epoch)]
        message = f"dropped {accounts} from epoch {epoch} outside a late handoff with those members"
        if self.findings.require("P4", is_late and is_open and dropped, message):
            self.superseded_sets[epoch].append((self.sets[epoch], position))
            remaining = [member for member in self.sets[epoch] if member["account"] not in dropped]
            replacement = [] if remaining else self.select_replacement(epoch)
            self.sets[epoch] = remaining or replacement
            kept_owners = {member["account"] for member in replacement}
            owners = [self.governance.get_owner(epoch, account) for account in dropped]
            if replacement:
                self.joined_accounts.clear()
                self.governance.advance_owner_changes(epoch)
            self.remove_members([owner for owner in owners if owner not in kept_owners], epoch + 1, position)
            for account in {*dropped, *owners, *kept_owners}:
                self.unbondings[account] = [(amount, min(start, epoch)) for amount, start in self.unbondings[account]]

    def select_replacement(self, epoch: int) -> list[Json]:
        """Returns the current validators that have joined again, or whose pending node is not in `epoch`'s set."""
        frozen, current = (
            {self.governance.get_owner(number, member["account"]): member for member in self.sets[number]}
            for number in (epoch, epoch - 1)
        )
        owners = [
            owner
            for owner in sorted(self.pending.keys() & current.keys())
            if owner in self.joined_accounts
            or any(frozen.get(owner, {}).get(name) != self.pending[owner][name] for name in ("keys", "address"))
        ]
        remaining = set(owners) - self.departing_accounts
        stake, total_stake = (sum(int(current[owner]["stake"]) for owner in group) for group in (remaining, current))
        self.findings.require("P4", 3 * stake > 2 * total_stake, f"replaced epoch {epoch}'s set without a quorum")
        return [self.pending[owner] for owner in owners]

    def select_displaced(self, entry: Json) -> str | None:
        """Returns the member that `entry` displaces, if it is a join or a resumption into a full set."""
        sender, action = entry["transaction"]["body"]["sender"], entry["transaction"]["body"]["action"]
        if action["type"] not in ("join", "resume") or not self.is_set_full():
            return None
        owners = {self.governance.get_owner(len(self.sets) - 1, member["account"]) for member in self.sets[-1]}
        owners -= self.departing_accounts if len(self.pending) < MAX_VALIDATORS else self.changed_accounts
        smallest = min(sorted(owners & self.pending.keys()), key=self.get_stake, default="")
        return smallest if 0 < self.get_stake(smallest) < int(action.get("stake", self.get_stake(sender))) else None

    def execute_transfer(self, sender: str, recipient: str, amount: int) -> Outcome:
        if self.balances[sender] < amount:
            return OVERDRAFT
        self.credited_accounts.add(recipient)
        self.balances[sender] -= amount
        self.balances[recipient] += amount
        return SUCCESS

    def find_rejection(self, entry: Json) -> str | None:
        sender, action = entry["transaction"]["body"]["sender"], entry["transaction"]["body"]["action"]
        reported_reason: str | None = entry.get("reason")
        parameters = self.get_pending_parameters()
        has_limits = parameters["has_stake_limits"]
        is_join = action["type"] == "join"
        if action["type"] == "accept_ownership":
            is_offered = self.governance.ownership_offers.get(action["account"]) == sender
            return self.find_owner_rejection(entry, action["account"], sender) if is_offered else "no_ownership_offer"
        is_resumption, is_suspended = action["type"] == "resume", sender in self.suspended
        if is_resumption:
            if not is_suspended:
                return "not_suspended"
            action, is_join = {"type": "join", "stake": self.get_stake(sender)}, True
        elif is_join == self.is_registered(sender):
            return "already_validator" if is_join else "not_validator"
        elif is_suspended and action["type"] == "leave":
            return None
        remaining_accounts = self.pending.keys() - self.departing_accounts - {sender}
        if action["type"] == "leave" and len(remaining_accounts) < parameters["min_validators"]:
            return "too_few_validators"
        entry_epoch, displaced_stake = self.displacements.get(sender, (0, 0))
        is_displacement_pending = entry_epoch >= len(self.sets) and int(action.get("stake", 0)) <= displaced_stake
        if action["type"] == "leave" and is_displacement_pending:
            return "displacement_pending"
        if "stake" in action:
            if int(action["stake"]) < int(parameters["min_stake"]):
                return "stake_too_low"
            stake, current_set = int(action["stake"]), self.sets[entry["epoch"]]
            min_stake = sum(int(member["stake"]) for member in current_set) // len(current_set) // 100
            if has_limits and stake < min_stake and (is_join or stake < self.get_stake(sender)):
                return "stake_below_mean_share"
            if is_displacement_pending:
                return "displacement_pending"
            is_approved = is_resumption or stake <= self.governance.admissions.get(sender, 0)
            if is_join and parameters["requires_join_approval"] and not is_approved:
                return "join_not_approved"
            if is_join and self.is_set_full() and not self.select_displaced(entry):
                return "too_many_validators"
            if int(action["stake"]) - self.get_stake(sender) > self.balances[sender]:
                return "insufficient_balance"
        has_limits &= is_resumption or not is_suspended
        limit_reason = reported_reason if has_limits and reported_reason == "too_much_unproven_stake" else None
        if limit_reason and action["type"] in ("join", "leave", "set_stake", "set_address"):
            return limit_reason
        if "owner" in action and not (action["owner"] == sender and sender in self.governance.ownership_offers):
            return self.find_owner_rejection(entry, sender, action["owner"])
        if "keys" not in action:
            return None
        # The replay does not track which keys are in use, so `duplicate_key` is taken as reported.
        if reported_reason == "duplicate_key":
            return reported_reason
        return limit_reason if verify_key_proofs(self.chain_id, sender, action["keys"]) else "invalid_key_proof"

    def is_in_epoch_set(self, account: str, current_epoch: int) -> bool:
        epochs = range(max(current_epoch - 1, 0), current_epoch + 2)
        return any(self.is_member(account, epoch) or self.find_account(account, epoch) for epoch in epochs)

    def find_owner_rejection(self, entry: Json, old_owner: str, new_owner: str) -> str | None:
        if self.is_in_epoch_set(new_owner, entry["epoch"]) or self.is_registered(new_owner):
            return "owner_in_use"
        is_locked = entry["timestamp_ms"] < self.governance.owner_lock_ends_ms.get(old_owner, 0)
        return "owner_changed_recently" if is_locked else None

    def apply_stake_change(self, sender: str, action: Json, effective_epoch: int, position: int) -> None:
        old_stake, members = self.get_stake(sender), self.select_members(action.get("account", sender))
        if action["type"] == "resume":
            self.pending[sender] = members.pop(sender)
        elif action["type"] == "leave":
            del members[sender]
            self.departing_accounts.discard(sender)
            self.governance.ownership_offers.pop(sender, None)
            self.displacements.pop(sender, None)
        elif action["type"] == "accept_ownership":
            members[sender] = members.pop(action["account"]) | {"account": sender}
            old_stake = self.get_stake(sender)
        else:
            fields: Json = {name: action[name] for name in ("stake", "address") if name in action}
            if "keys" in action:
                fields["keys"] = action["keys"]["keys"]
            members[sender] = members.get(sender, {"account": sender}) | fields
        increase = self.get_stake(sender) - old_stake
        if increase >= 0:
            self.balances[sender] -= increase
        else:
            unbondings = self.unbondings[sender]
            if sum(epoch == effective_epoch for _, epoch in unbondings) >= MAX_UNBONDINGS_PER_EPOCH:
                increase -= unbondings.pop()[0]
            unbondings.append((-increase, effective_epoch))
        self.stake_change_count += 1
        self.update_pending_hash(position)
