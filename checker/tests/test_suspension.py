"""Replays a freeze that reports suspensions, and the changes of a suspended validator."""

import pytest
from test_governance import ACCOUNTS, replay_log

from promise_checker.encoding import Json
from promise_checker.record import Findings
from promise_checker.replay import Replay


def replay_freeze(accounts: list[str], parameters: Json, changed_accounts: set[str]) -> Replay:
    """Returns a replay of four equal validators, in which the freeze of epoch 1 has suspended `accounts`."""
    run = replay_log([], 0, 0).run
    run.epochs.append({"epoch": 1, "protocol_version": 6, "suspended_validators": sorted(accounts)})
    replay = Replay(run, Findings(), {})
    replay.governance.change_parameters(0, {"max_inactive_epochs": 2} | parameters)
    replay.advance_phase(1, False, 0)
    replay.changed_accounts |= changed_accounts
    replay.advance_phase(1, True, 0)
    return replay


@pytest.mark.parametrize(
    ("accounts", "parameters", "changed_accounts", "expected"),
    [
        (ACCOUNTS[:1], {"max_inactive_epochs": 0}, set(), "max_inactive_epochs is 0"),
        (ACCOUNTS[:1], {"max_inactive_epochs": 3}, set(), "max_inactive_epochs is 3"),
        (ACCOUNTS[:1], {}, {ACCOUNTS[0]}, "have an accepted change"),
        (ACCOUNTS[:1], {"min_validators": 4}, set(), "3 validators remain"),
        (ACCOUNTS[:2], {}, set(), "they hold 200 of 400 stake"),
    ],
)
def test_suspension_beyond_a_limit_is_a_violation(
    accounts: list[str], parameters: Json, changed_accounts: set[str], expected: str
) -> None:
    assert expected in replay_freeze(accounts, parameters, changed_accounts).findings.messages[0]


def test_suspended_validator_keeps_its_stake_and_changes_no_set_until_it_resumes() -> None:
    owner, replay = ACCOUNTS[0], replay_freeze(ACCOUNTS[:1], {}, set())
    assert [member["account"] for member in replay.sets[2]] == sorted(ACCOUNTS[1:])
    accepted: Json = {"outcome": "success", "effective_epoch": 3}
    for action, outcome, pending_count in (
        ({"type": "set_stake", "stake": "90"}, accepted, 3),
        ({"type": "join", "stake": "90"}, {"outcome": "rejected", "reason": "already_validator"}, 3),
        ({"type": "resume"}, accepted, 4),
        ({"type": "resume"}, {"outcome": "rejected", "reason": "not_suspended"}, 4),
    ):
        entry = {"epoch": 1, "position": 0, "transaction": {"body": {"sender": owner, "action": action}}}
        replay.execute_validator_action(entry | outcome, 3)
        assert (len(replay.pending), replay.get_stake(owner), replay.compute_supply()) == (pending_count, 90, 400)
    assert replay.findings.messages == []
