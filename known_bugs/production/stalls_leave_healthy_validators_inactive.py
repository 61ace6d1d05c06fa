"""Expected: No validator that votes between and after two stalls is suspended or stays inactive.

Actual: In one locality, two stalls of 50 s in different epochs leave all healthy validators inactive permanently,
block every join, and get one suspended.

All disks hang once in epoch 0 and once in epoch 1. With --control, only one disk hangs.
"""

import time

from harness.common import Json, Verdict, poll_until, require_value
from harness.filtered_links import run_test
from harness.wan import Cluster

HUNG_DISK_MS, STALL_S, HEALTHY_S = 3_600_000, 50, 10


def test_repeated_stall(is_control: bool) -> Verdict:
    # Short terms only shorten the wait until the leader of the stall leads again.
    with Cluster([100] * 4, {"max_inactive_epochs": 2, "leader_term_rounds": 20}, spare_count=1) as cluster:
        *validators, joiner = cluster.nodes
        observer, stalled_nodes = validators[0], validators[-1:] if is_control else validators
        cluster.create_genesis()
        for node in validators:
            node.set_sync_delay(0)
        cluster.start_nodes()

        def get_governance() -> Json:
            return observer.send_request("/v1/governance")[1]

        def is_healthy() -> bool:
            statuses = [node.get_status() for node in validators]
            return all(status.get("is_ready") and not status["missing_validators"] for status in statuses)

        for epoch in range(2):
            time.sleep(3)
            for node in stalled_nodes:
                node.set_sync_delay(HUNG_DISK_MS)
            time.sleep(STALL_S)
            for node in stalled_nodes:
                node.set_sync_delay(0)
            require_value(poll_until(is_healthy, 30), "every validator is ready after the stall")
            poll_until(
                lambda: any(record["epoch_count"] > epoch for record in get_governance().get("inactive_epochs", [])),
                20,
                0.5,
            )
            require_value(is_healthy(), "no validator is missing at the freeze")
            cluster.pass_proposal("freeze-now", "--epoch", epoch)
            require_value(
                poll_until(lambda: observer.get_status().get("local_epoch") == epoch + 1, 30), "the handoff completes"
            )
            # An epoch's first placement is due after 2 s.
            time.sleep(HEALTHY_S)
            require_value(is_healthy(), "no validator is missing after the handoff")
            print(
                f"epoch {epoch + 1}: inactive_epochs are "
                f"{[record['epoch_count'] for record in get_governance().get('inactive_epochs', [])]}",
                flush=True,
            )

        governance = get_governance()
        inactive_count, suspended_count = (
            len(governance["inactive_validators"]),
            len(governance.get("suspended_validators", [])),
        )
        result = joiner.submit_action(
            {"type": "join", "stake": "10", "keys": joiner.prove_keys(), "address": joiner.address}
        )
        return inactive_count + suspended_count > 0, (
            f"of 4 running validators, {suspended_count} are suspended and {inactive_count} inactive, with "
            f"unproven stake {governance['unproven_stake']} "
            f"of {governance['pending_stake']}; a join with stake 10 gets "
            f"{result.get('reason') or result.get('outcome')}"
        )


run_test(test_repeated_stall)
