"""Expected: The other validators' audits of a connected validator that sends no vote fail.

Actual: With the default parameters, no vote audit fails if the best location holds at most 1/3 of the stake.

--control gives the best location 49% of the stake.
"""

from harness.common import Verdict, poll_until, require_value
from harness.filtered_links import run_test
from harness.wan import Cluster

ROUND_TRIPS_MS = [[2, 100, 140], [100, 2, 230], [140, 230, 2]]
REGIONS = [0, 0, 1, 1, 2, 2, 0]
HUNG_DISK_MS, TIMEOUT_S = 3_600_000, 150


def test_vote_audit(is_control: bool) -> Verdict:
    # Region 0 is the best location. It holds 26% of the stake, or 49% in the control.
    with Cluster([300 if is_control else 60, 60, 100, 100, 100, 100, 20], {}) as cluster:
        *auditors, silent_node = cluster.nodes
        cluster.set_round_trips(lambda source, destination: ROUND_TRIPS_MS[REGIONS[source]][REGIONS[destination]])
        cluster.create_genesis()
        silent_node.set_sync_delay(0)
        cluster.start_nodes()
        # An unchanged program sends no vote while its disk hangs. Its pongs reveal that too, so only the log shows
        # the audit's result.
        silent_node.set_sync_delay(HUNG_DISK_MS)

        def count_failed_audits() -> int:
            return sum("a validator has sent no vote on request" in node.log.read_text() for node in auditors)

        poll_until(lambda: count_failed_audits() == len(auditors), TIMEOUT_S, 1)
        require_value(auditors[0].submit_transfer().get("status") == "committed", "the chain commits")
        records = auditors[0].send_request("/v1/epochs/0/participation")[1]["validators"]
        leader_stake = sum(int(record["stake"]) for record in records if record["led_term_count"])
        require_value(3 * leader_stake > sum(cluster.stakes), "leaders with more than 1/3 of the stake have led")
        return count_failed_audits() == 0, (
            f"{count_failed_audits()} of {len(auditors)} audits have failed within {TIMEOUT_S} s, after "
            f"{sum(record['led_term_count'] for record in records)} terms of leaders with {leader_stake} of "
            f"{sum(cluster.stakes)} stake"
        )


run_test(test_vote_audit)
