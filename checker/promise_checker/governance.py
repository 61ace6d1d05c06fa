"""The votes, admissions, operators, owner changes and parameter changes of docs/operators/governance.md."""

from .encoding import DEFAULT_EXTENSION, Json

VOTE_LIFETIME_MS = 7 * 24 * 60 * 60 * 1000
MAX_VOTES_PER_OWNER = 8
FREE_ENTRY_INTERVAL_MS = 60_000
MAX_FREE_ENTRY_COUNT = 64
OWNER_RESERVE_COUNT = 32
OPERATOR_PROTOCOL_VERSION = 6


def is_emergency(proposal: Json) -> bool:
    return proposal["type"] in ("drop", "remove", "freeze_now")


def is_allowed_for_operator(action: Json) -> bool:
    if "proposal" in action:
        return is_emergency(action["proposal"])
    return action["type"] in ("rotate_keys", "set_address", "set_metadata", "resume")


class Governance:
    def __init__(self, parameters: Json) -> None:
        self.parameters_by_epoch = {0: DEFAULT_EXTENSION | parameters}
        self.admissions: dict[str, int] = {}
        self.owner_lock_ends_ms: dict[str, int] = {}
        self.ownership_offers: dict[str, str] = {}
        self.operators: dict[str, str | None] = {}
        # The name and the contact of each owner.
        self.metadata: dict[str, tuple[str, str]] = {}
        # The effective epoch, the old owner and the new owner of each owner change, oldest first.
        self.owner_changes: list[tuple[int, str, str]] = []
        # The timestamp of the vote that passed each epoch's `freeze_now` proposal.
        self.freeze_request_times_ms: dict[int, int] = {}
        # The owner, the proposal and the timestamp of each vote, oldest first.
        self.votes: list[tuple[str, Json, int]] = []
        # The chain time at which each owner's allowance of free entries is full again.
        self.refill_times_ms: dict[str, int] = {}

    def consume_allowance(self, entry: Json) -> bool:
        """Returns whether the validator for which `entry` acts had a free entry left for its sender."""
        body, timestamp_ms = entry["transaction"]["body"], entry["timestamp_ms"]
        owner, max_count = body["sender"], MAX_FREE_ENTRY_COUNT
        if body["action"]["type"] == "operate":
            owner, max_count = body["action"]["account"], max_count - OWNER_RESERVE_COUNT
        refill_time_ms = max(self.refill_times_ms.get(owner, 0), timestamp_ms) + FREE_ENTRY_INTERVAL_MS
        if refill_time_ms > timestamp_ms + max_count * FREE_ENTRY_INTERVAL_MS:
            return False
        self.refill_times_ms[owner] = refill_time_ms
        return True

    def get_parameters(self, epoch: int) -> Json:
        return self.parameters_by_epoch[max(key for key in self.parameters_by_epoch if key <= epoch)]

    def change_parameters(self, epoch: int, changes: Json) -> None:
        self.parameters_by_epoch[epoch] = self.get_parameters(epoch) | changes

    def get_owner(self, epoch: int, account: str) -> str:
        """Returns the present owner of the member that the set of `epoch` names `account`."""
        for effective_epoch, old_owner, new_owner in self.owner_changes:
            if effective_epoch > epoch and account == old_owner:
                account = new_owner
        return account

    def change_owner(self, old_owner: str, effective_epoch: int, timestamp_ms: int) -> None:
        new_owner = self.ownership_offers.pop(old_owner)
        self.owner_changes.append((effective_epoch, old_owner, new_owner))
        self.owner_lock_ends_ms.pop(old_owner, None)
        self.owner_lock_ends_ms[new_owner] = timestamp_ms + VOTE_LIFETIME_MS
        self.votes = [vote for vote in self.votes if vote[0] != old_owner]
        self.remove_profile(old_owner)
        self.remove_profile(new_owner)

    def remove_profile(self, owner: str) -> None:
        self.operators.pop(owner, None)
        self.metadata.pop(owner, None)

    def set_operator(self, owner: str, operator: str | None) -> None:
        if self.operators.get(owner) not in (None, operator):
            self.votes = [vote for vote in self.votes if vote[0] != owner or not is_emergency(vote[1])]
        self.operators[owner] = operator

    def advance_owner_changes(self, epoch: int) -> None:
        """Records that the set of `epoch` names each member by its present owner."""
        self.owner_changes = [(min(start, epoch), old, new) for start, old, new in self.owner_changes]

    def remove_vote(self, owner: str, proposal: Json) -> bool:
        """Returns whether `owner` had voted for `proposal`."""
        old_count = len(self.votes)
        self.votes = [vote for vote in self.votes if vote[:2] != (owner, proposal)]
        return len(self.votes) < old_count

    def add_vote(self, entry: Json, validators: list[Json], protocol_version: int) -> bool:
        """Returns whether the vote in `entry` passes its proposal in `validators`."""
        body, timestamp_ms = entry["transaction"]["body"], entry["timestamp_ms"]
        owner, proposal = body["sender"], body["action"]["proposal"]
        stakes = {self.get_owner(entry["epoch"], member["account"]): int(member["stake"]) for member in validators}
        self.remove_vote(owner, proposal)
        self.votes = [
            (voter, subject, cast_at_ms)
            for voter, subject, cast_at_ms in self.votes
            if voter in stakes
            and timestamp_ms < cast_at_ms + VOTE_LIFETIME_MS
            and (subject["type"] != "drop" or subject["epoch"] > entry["epoch"])
        ]
        own_votes = [vote for vote in self.votes if vote[0] == owner]
        if protocol_version >= OPERATOR_PROTOCOL_VERSION:
            own_votes = [vote for vote in own_votes if is_emergency(vote[1]) == is_emergency(proposal)]
        if len(own_votes) == MAX_VOTES_PER_OWNER:
            self.votes.remove(own_votes[0])
        self.votes.append((owner, proposal, timestamp_ms))
        stake = sum(stakes[voter] for voter, subject, _ in self.votes if subject == proposal)
        has_passed = 3 * stake > 2 * sum(stakes.values())
        if has_passed:
            self.votes = [vote for vote in self.votes if vote[1] != proposal]
        return has_passed
