"""Expected: Validators with fast disks are not listed as `stalled`.

Actual: While the quorum waits for one slow disk, the healthy validators report themselves as `stalled`, and all
stake as missing.

--control delays no sync.
"""

import time

from harness.common import Verdict, require_value
from harness.filtered_links import run_test
from harness.wan import Cluster

SYNC_DELAY_MS, OBSERVATION_S = 4000, 70


def test_slow_disk_in_quorum(is_control: bool) -> Verdict:
    with Cluster([100] * 4, {}) as cluster:
        *healthy_nodes, dead_node, slow_node = cluster.nodes
        cluster.create_genesis()
        slow_node.set_sync_delay(0)
        cluster.start_nodes()
        cluster.start_load(healthy_nodes[0], 20)
        slow_node.set_sync_delay(0 if is_control else SYNC_DELAY_MS)
        time.sleep(8)
        dead_node.stop_process()
        healthy_accounts = {node.account for node in healthy_nodes}
        heights, false_statuses, deadline = set(), [], time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            status = require_value(healthy_nodes[0].get_status(), "the healthy node responds")
            heights.add(status["height"])
            if any(
                missing["account"] in healthy_accounts and missing["reason"] == "stalled"
                for missing in status["missing_validators"]
            ):
                false_statuses.append(status)
            time.sleep(0.25)
        require_value(len(heights) > 3, "the chain commits")
        if not false_statuses:
            return False, "no healthy validator was listed as stalled"
        status = max(false_statuses, key=lambda status: int(status["missing_stake"]))
        return (
            True,
            f"{len(false_statuses)} samples list a healthy validator as stalled; not_ready_reason is "
            f"{status['not_ready_reason']!r}, and the warnings are {status['warnings']}",
        )


run_test(test_slow_disk_in_quorum)
