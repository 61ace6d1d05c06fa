"""Expected: A node with an intact disk resumes the chain if no other node of its signer has voted.

Actual: A node with an intact disk cannot resume a stopped chain after seconds as the standby of a node that never
voted.

One of four validators is stopped, so the quorum needs the validator with the remote signer. Its node crashes, and a
replacement starts on an empty disk and cannot vote. The first node then restarts, and the replacement is stopped.
--control stops the replacement before the first node restarts.
"""

import signal
import time

from harness.common import IS_CONTROL, Json, Verdict, poll_until, wait_until
from harness.machines import Cluster, run_main, start_validators

RESUME_TIMEOUT_S = 45


def run_test(cluster: Cluster) -> Verdict:
    peer, stopped_node, _ = [cluster.create_node() for _ in range(3)]
    node = cluster.create_node(has_signer=True)
    validators = list(cluster.nodes)
    replacement = cluster.create_node(standby_of=node)
    cluster.create_genesis(validators)
    start_validators(validators)
    cluster.wait_for_commit(node)
    stopped_node.stop_process()
    time.sleep(3)
    cluster.wait_for_commit(peer)

    node.stop_process(signal.SIGKILL)
    replacement.start_process()
    wait_until(lambda: replacement.get_status().get("recovery"), 30, "the replacement reports its recovery state")
    time.sleep(5)
    if IS_CONTROL:
        replacement.stop_process()
    node.start_process()
    wait_until(lambda: node.get_status().get("recovery"), 30, "the first node reports its recovery state")
    time.sleep(3)
    if not IS_CONTROL:
        replacement.stop_process()

    def confirm_and_commit() -> Json | None:
        if node.get_status().get("recovery") == "awaiting_nonce_or_confirmation":
            node.try_cli("confirm-intact")
        return cluster.commit_transfer(peer)

    if poll_until(confirm_and_commit, RESUME_TIMEOUT_S):
        return False, "a transfer committed"
    print(*node.find_log_lines("signer's lease"), sep="\n")
    return (
        True,
        f"no transfer committed for {RESUME_TIMEOUT_S} s, and the first node has "
        f"recovery={node.get_status()['recovery']}",
    )


run_main(run_test)
