"""Expected: A node whose signer is on another machine needs no confirmation after a reboot.

Actual: If the signer stopped first, a node needs `confirm-intact` after a reboot, although its signer is on another
machine.

The quorum needs the validator. The signer's machine shuts down three seconds before the node's, and both boot again.
--control shuts the node's machine down first.
"""

import time

from harness.common import IS_CONTROL, Verdict, poll_until
from harness.machines import Cluster, run_main, start_validators

RESUME_TIMEOUT_S = 45


def run_test(cluster: Cluster) -> Verdict:
    peers = [cluster.create_node() for _ in range(2)]
    node = cluster.create_node(has_signer=True)
    cluster.create_genesis(cluster.nodes)
    start_validators(cluster.nodes)
    cluster.wait_for_commit(node)
    time.sleep(1)

    for machine in [node, node.signer] if IS_CONTROL else [node.signer, node]:
        machine.stop_process()
        machine.reset_memory()
        time.sleep(3)
    node.signer.start_process()
    node.start_process()
    if poll_until(lambda: cluster.commit_transfer(peers[0]), RESUME_TIMEOUT_S):
        return False, "a transfer committed without a confirmation"
    recovery_state = node.get_status().get("recovery")
    node.try_cli("confirm-intact")
    is_resumed = bool(poll_until(lambda: cluster.commit_transfer(peers[0]), RESUME_TIMEOUT_S))
    return (
        True,
        f"no transfer committed for {RESUME_TIMEOUT_S} s with recovery={recovery_state}; resumed after "
        f"confirm-intact: {is_resumed}",
    )


run_main(run_test)
