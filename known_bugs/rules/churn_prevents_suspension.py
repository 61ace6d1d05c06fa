"""Expected: A dead validator is suspended after `max_inactive_epochs`.

Actual: In one locality, a dead validator is never suspended while a small validator is replaced in each short epoch.

Three running validators hold 66% of the stake, and the dead one 19%. max_inactive_epochs is 2, and an epoch lasts 4
s. --control replaces no validator.
"""

import time

from harness.common import HarnessError
from harness.governance import Network, Owner, run_test, wait_until

OBSERVATION_S, JOINER_STAKE, MAX_JOINER_COUNT = 80, 150, 30


def test_suspension(is_control: bool) -> str | None:
    with Network() as network:
        *stable, dead, replaced = nodes = network.create_nodes(5)
        node, owners = stable[0], [Owner() for _ in range(MAX_JOINER_COUNT)]
        network.create_genesis(
            dict.fromkeys(stable, 220) | {dead: 190, replaced: JOINER_STAKE},
            {owner.account: JOINER_STAKE for owner in owners},
            {"epoch_duration_ms": 4000, "max_inactive_epochs": 2},
        )
        network.start_nodes(nodes)
        dead.kill_process()
        deadline, first_epoch, replacement_count = time.monotonic() + OBSERVATION_S, node.get_epoch(), 0
        while time.monotonic() < deadline:
            if node.get_json("/v1/governance").get("suspended_validators"):
                return None
            if is_control:
                time.sleep(1)
                continue
            joiner = network.create_node()
            joiner.owner = owners.pop()
            network.start_nodes([joiner])
            node.commit_action(replaced.owner, "leave")
            result = node.submit_action(
                joiner.owner, "join", stake=JOINER_STAKE, keys=joiner.prove_keys(), address=joiner.address
            )
            if result.get("reason") == "too_much_unproven_stake":
                # A placement has made the dead validator inactive, so its suspension must follow.
                wait_until(
                    lambda: node.get_json("/v1/governance").get("suspended_validators"),
                    30,
                    "the inactive validator is suspended",
                )
                return None
            if result.get("outcome") != "success":
                raise HarnessError(f"the join returned {result}, expected success")
            node.wait_for_epoch(result["effective_epoch"])
            time.sleep(0.5)
            replaced.kill_process()
            replaced, replacement_count = joiner, replacement_count + 1
        governance = node.get_json("/v1/governance")
        if not governance.get("suspended_validators"):
            return (
                f"the dead validator is still a member after {OBSERVATION_S} s, {node.get_epoch() - first_epoch} "
                f"handoffs and {replacement_count} "
                f"replacements; inactive_validators is {governance.get('inactive_validators')}, and "
                f"inactive_epochs {governance.get('inactive_epochs', [])}"
            )
    return None


run_test(test_suspension)
