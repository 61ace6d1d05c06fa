"""Expected: After "Replacing the record" in docs/operators/remote-signer.md, the only node of a signer votes again.

Actual: Replacing `signer.record` as documented stops a chain whose quorum needs the validator.

One of four validators is stopped, so the quorum needs the validator with the remote signer. --control restarts the
signer with its old record.
"""

import time

from harness.common import IS_CONTROL, Verdict, poll_until
from harness.machines import Cluster, run_main, start_validators

RESUME_TIMEOUT_S = 45


def run_test(cluster: Cluster) -> Verdict:
    peer, stopped_node, _ = [cluster.create_node() for _ in range(3)]
    node = cluster.create_node(has_signer=True)
    cluster.create_genesis(cluster.nodes)
    start_validators(cluster.nodes)
    cluster.wait_for_commit(node)
    stopped_node.stop_process()
    time.sleep(3)
    cluster.wait_for_commit(peer)

    node.signer.stop_process()
    if not IS_CONTROL:
        node.signer.replace_record()
    node.signer.start_process()
    start_time = time.monotonic()
    if poll_until(lambda: cluster.commit_transfer(peer), RESUME_TIMEOUT_S):
        return False, f"a transfer committed {time.monotonic() - start_time:.1f} s after the signer started"
    print(*node.find_log_lines("signer's lease"), sep="\n")
    node.stop_process()
    node.start_process()
    is_resumed = bool(poll_until(lambda: cluster.commit_transfer(peer), RESUME_TIMEOUT_S))
    return True, (
        f"no transfer committed for {RESUME_TIMEOUT_S} s; resumed after a restart of the node: {is_resumed}; "
        f"recovery={node.get_status().get('recovery')}"
    )


run_main(run_test)
