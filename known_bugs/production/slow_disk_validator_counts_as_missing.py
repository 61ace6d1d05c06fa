"""Expected: No status lists a validator that can vote as missing for long.

Actual: A validator with syncs of 500 ms counts as `not_voting` and missing while the quorum does not need it.

--control delays no sync.
"""

import time

from harness.common import Verdict, poll_until, require_value
from harness.filtered_links import run_test
from harness.wan import Cluster

SYNC_DELAY_MS, OBSERVATION_S = 500, 25


def test_slow_disk(is_control: bool) -> Verdict:
    with Cluster([100] * 4, {}) as cluster:
        observer, stopped_node, slow_node = cluster.nodes[0], cluster.nodes[2], cluster.nodes[3]
        cluster.create_genesis()
        slow_node.set_sync_delay(0)
        cluster.start_nodes()
        slow_node.set_sync_delay(0 if is_control else SYNC_DELAY_MS)
        cluster.start_load(observer, 60)
        time.sleep(5)
        samples = []
        for _ in range(OBSERVATION_S):
            missing_validators = observer.get_status().get("missing_validators", [])
            samples.append(any(validator["account"] == slow_node.account for validator in missing_validators))
            time.sleep(1)
        warnings, (ready_code, _) = observer.get_status().get("warnings"), slow_node.send_request("/health/ready")
        records = observer.send_request("/v1/epochs/0/participation")[1]["validators"]
        vote_fraction = next(record["vote_fraction"] for record in records if record["account"] == slow_node.account)

        # Without a third validator, no block commits unless the slow one votes.
        stopped_node.stop_process()
        time.sleep(2)
        for _ in range(3):
            require_value(
                poll_until(lambda: observer.submit_transfer().get("status") == "committed", 40),
                "a transfer commits with the slow validator's votes",
            )
        evidence = (
            f"the validator was listed as missing in {sum(samples)} of {OBSERVATION_S} samples, with "
            f"vote_fraction {vote_fraction} and /health/ready {ready_code}; "
            f"another node warned {warnings}; with the same disk it then completed the quorum for 3 transfers"
        )
        return sum(samples) > OBSERVATION_S // 2, evidence


run_test(test_slow_disk)
