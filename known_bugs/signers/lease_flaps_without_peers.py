"""Expected: The lease stays with one of two nodes that both reach no other validator.

Actual: The lease moves every 1.9 s while a validator's two nodes reach no other validator.

The active node, its standby and their signer lose their uplink for OUTAGE_S, and still reach each other. --control
also separates the two nodes from each other.
"""

import time

from harness.common import IS_CONTROL, Verdict
from harness.machines import Cluster, run_main, start_standbys, start_validators

OUTAGE_S = 30


def run_test(cluster: Cluster) -> Verdict:
    peers = [cluster.create_node() for _ in range(3)]
    active = cluster.create_node(has_signer=True)
    validators, standby = list(cluster.nodes), cluster.create_node(standby_of=active)
    cluster.create_genesis(validators)
    start_validators(validators)
    cluster.wait_for_commit(active)
    start_standbys([standby])

    def count_lease_changes() -> int:
        return len(active.signer.find_log_lines("gave the lease to a node"))

    initial_count = count_lease_changes()
    active.set_partition(peers + [standby] * IS_CONTROL)
    standby.set_partition(peers)
    time.sleep(OUTAGE_S)
    change_count = count_lease_changes() - initial_count
    print(*active.signer.find_log_lines("gave the lease to a node"), sep="\n")
    return change_count > 2, f"the lease moved {change_count} times in an outage of {OUTAGE_S} s, expected at most 2"


run_main(run_test)
