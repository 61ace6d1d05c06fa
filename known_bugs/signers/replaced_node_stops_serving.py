"""Expected: A node that cannot reach its signer follows the chain and serves clients.

Actual: A node that loses its link to the signer stops following the chain once its standby takes over, and its
status suggests stopping the voting node.

Only the link between the active node and the signer fails. --control stops the standby first.
"""

import time

from harness.common import IS_CONTROL, Verdict, poll_until, print_log
from harness.machines import Cluster, run_main, start_standbys, start_validators

SETTLING_DURATION_S = 15
COMMIT_TIMEOUT_S = 20


def run_test(cluster: Cluster) -> Verdict:
    peers = [cluster.create_node() for _ in range(3)]
    active = cluster.create_node(has_signer=True)
    validators, standby = list(cluster.nodes), cluster.create_node(standby_of=active)
    cluster.create_genesis(validators)
    start_validators(validators)
    cluster.wait_for_commit(active)
    start_standbys([standby])
    if IS_CONTROL:
        standby.stop_process()

    active.set_partition([active.signer])
    time.sleep(SETTLING_DURATION_S)
    cluster.wait_for_commit(peers[0])
    if poll_until(lambda: cluster.commit_transfer(active), COMMIT_TIMEOUT_S):
        return False, "a transfer committed through the node without a signer"
    status = active.get_status()
    print_log(status["not_ready_reason"])
    return True, (
        f"no transfer committed through the node for {COMMIT_TIMEOUT_S} s; it has {status['peer_count']} peers and "
        f"height {status['height']}, and a peer has height {peers[0].get_status()['height']}"
    )


run_main(run_test)
