"""Expected: The old set, which still has a quorum, continues the chain.

Actual: After a stall, the `Ready` of a joiner that died 45 s earlier activates a set without a quorum, and the chain
stops.

With --control, the joiner never signs `Ready`.
"""

import time

from harness.common import Verdict, poll_until, require_value
from harness.filtered_links import run_test
from harness.wan import Cluster

HUNG_DISK_MS, STALL_S = 3_600_000, 45


def test_old_ready(is_control: bool) -> Verdict:
    with Cluster([100] * 4, {}, spare_count=1) as cluster:
        observer, _, stalled_node, dead_node, joiner = cluster.nodes
        cluster.create_genesis()
        stalled_node.set_sync_delay(0)
        joiner.set_sync_delay(0)
        cluster.start_nodes()
        result = joiner.submit_action(
            {"type": "join", "stake": "100", "keys": joiner.prove_keys(), "address": joiner.address}
        )
        require_value(result.get("outcome") == "success", f"the join succeeds: {result}")

        # The joiner's hung disk only holds back its `Ready`, so that the script can stall the chain between that
        # signature and its commit.
        dead_node.stop_process()
        joiner.set_sync_delay(HUNG_DISK_MS)
        time.sleep(14)
        cluster.pass_proposal("freeze-now", "--epoch", 0)
        time.sleep(3)
        require_value(observer.get_status().get("phase") == "frozen", "the handoff waits for the joiner")
        stalled_node.set_sync_delay(HUNG_DISK_MS)
        time.sleep(0.3)
        if not is_control:
            joiner.set_sync_delay(0)
        time.sleep(4)
        joiner.stop_process()
        time.sleep(STALL_S)
        status = observer.get_status()
        require_value(
            (status.get("local_epoch"), status.get("phase")) == (0, "frozen"),
            "no transcript has committed during the stall",
        )
        waiting_for = (status.get("late_handoff") or {}).get("waiting_for")

        stalled_node.set_sync_delay(0)
        require_value(
            poll_until(lambda: observer.get_status().get("height", 0) > status["height"], 60),
            "the old set commits again",
        )
        time.sleep(8)
        has_committed = poll_until(lambda: observer.submit_transfer().get("status") == "committed", 30, 1)
        status = observer.get_status()
        return not has_committed, (
            f"during the stall the handoff waited for {waiting_for!r}; afterwards the node is in epoch "
            f"{status.get('local_epoch')}, phase {status.get('phase')}, "
            f"{'a transfer commits' if has_committed else 'no transfer commits for 30 s'}, and it warns "
            f"{status.get('warnings')}"
        )


run_test(test_old_ready)
