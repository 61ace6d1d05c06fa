"""The limits on the suspensions of one freeze, from docs/protocol/ledger.md."""

from .encoding import Json

SUSPENSION_PROTOCOL_VERSION = 6
MAX_SUSPENSIONS_PER_EPOCH = 128


def find_suspension_error(
    epoch: Json, parameters: Json, stakes: dict[str, int], changed_accounts: set[str], departing_count: int
) -> str | None:
    """`epoch` has `suspended_validators`, `parameters` are the next epoch's, and `stakes` are the pending set's."""
    accounts, version = epoch["suspended_validators"], epoch.get("protocol_version", 0)
    epoch_count, min_count = parameters["max_inactive_epochs"], parameters["min_validators"]
    if version < SUSPENSION_PROTOCOL_VERSION or not 0 < epoch_count <= epoch["epoch"] + 1:
        return f"max_inactive_epochs is {epoch_count}, under version {version}"
    if accounts != sorted(set(accounts)) or len(accounts) > MAX_SUSPENSIONS_PER_EPOCH:
        return f"expected at most {MAX_SUSPENSIONS_PER_EPOCH} accounts in increasing order"
    if protected_accounts := set(accounts) - (stakes.keys() - changed_accounts):
        return f"{sorted(protected_accounts)} have an accepted change, or are not pending validators"
    if (remaining_count := len(stakes) - departing_count - len(accounts)) < min_count:
        return f"{remaining_count} validators remain, expected at least {min_count}"
    stake, total_stake = sum(stakes[account] for account in accounts), sum(stakes.values())
    is_bounded = 6 * stake <= total_stake or (len(accounts) == 1 and 3 * stake < total_stake)
    return None if is_bounded else f"they hold {stake} of {total_stake} stake"
