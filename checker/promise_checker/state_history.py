"""A replay that also keeps the earlier states which the routes of `check_routes.py` report."""

from collections import defaultdict

from .encoding import Json, encode_body, encode_leaf
from .history import History
from .record import Findings, Run
from .replay import Replay

# The operator, the name and the contact of each owner that has one of them.
Profiles = dict[str, tuple[str | None, str, str]]


class HistoryReplay(Replay):
    def __init__(
        self, run: Run, findings: Findings, account_queries: dict[int, set[str]], tracked_accounts: set[str]
    ) -> None:
        """The balances and entries of `tracked_accounts` are kept for every log size."""
        super().__init__(run, findings, account_queries)
        self.balance_histories = {account: History(self.balances[account]) for account in tracked_accounts}
        self.account_positions: dict[str, list[int]] = {account: [] for account in tracked_accounts}
        self.profile_history: History[Profiles] = History({})
        self.suspension_history: History[list[Json]] = History([])
        self.refill_histories: defaultdict[str, History[int]] = defaultdict(lambda: History(0))
        self.fees: list[str | None] = []
        self.leaf_sizes: list[int] = []

    def execute_entry(self, entry: Json, position: int, effective_epoch: int) -> None:
        super().execute_entry(entry, position, effective_epoch)
        body, action = entry["transaction"]["body"], entry["transaction"]["body"]["action"]
        self.fees.append(entry.get("fee", "0"))
        self.leaf_sizes.append(len(encode_leaf(entry, encode_body(body))))
        owner = action["account"] if action["type"] == "operate" else body["sender"]
        for account in {body["sender"], owner, action.get("recipient")} & self.balance_histories.keys():
            self.balance_histories[account].record(self.balances[account], position + 1)
            self.account_positions[account].append(position)
        if action["type"] != "transfer":
            self.refill_histories[owner].record(self.governance.refill_times_ms.get(owner, 0), position + 1)
            self.record_validators(entry["epoch"], position + 1, has_entry=True)

    def advance_phase(self, epoch: int, is_frozen: bool, position: int) -> None:
        # An epoch without entries can end a profile or suspend a validator.
        for number in range(len(self.start_positions) - 1, epoch + 1):
            for has_frozen in (False, True) if number < epoch or is_frozen else (False,):
                super().advance_phase(number, has_frozen, position)
                self.record_validators(number, position, has_entry=False)

    def record_validators(self, epoch: int, log_size: int, has_entry: bool) -> None:
        operators, metadata = self.governance.operators, self.governance.metadata
        profiles = {
            owner: profile
            for owner in operators.keys() | metadata.keys()
            if any(profile := (operators.get(owner), *metadata.get(owner, ("", ""))))
            and self.has_validator(owner, epoch)
        }
        self.profile_history.record(profiles, log_size, has_entry)
        self.suspension_history.record([self.suspended[owner] for owner in sorted(self.suspended)], log_size, has_entry)
