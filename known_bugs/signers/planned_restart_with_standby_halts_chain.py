"""Expected: After a clean stop of all processes, the chain resumes once a quorum runs with intact disks.

Actual: After a planned stop of all processes, a validator with a standby keeps the chain stopped.

One of three validators has a remote signer and a standby. The signer stops first, then every node. The signer and
its two nodes start a few seconds before the other validators, which start while the first node holds the lease.
--control starts the standby after the other validators.
"""

import time

from harness.common import IS_CONTROL, Json, Verdict, poll_until, print_log, wait_until
from harness.machines import Cluster, run_main, start_standbys, start_validators

HEAD_START_S = 8
RESUME_TIMEOUT_S = 60


def run_test(cluster: Cluster) -> Verdict:
    peers = [cluster.create_node() for _ in range(2)]
    active = cluster.create_node(has_signer=True)
    validators, standby = list(cluster.nodes), cluster.create_node(standby_of=active)
    cluster.create_genesis(validators)
    start_validators(validators)
    cluster.wait_for_commit(active)
    start_standbys([standby])
    cluster.wait_for_commit(standby)

    active.signer.stop_process()
    time.sleep(3)
    for node in [standby, active, *peers]:
        node.stop_process()

    active.signer.start_process()
    active.start_process()
    wait_until(lambda: active.get_status().get("recovery"), 30, "the first node reports its recovery state")
    print_log("the first node after its start:", active.get_summary())
    if not IS_CONTROL:
        standby.start_process()
    time.sleep(HEAD_START_S)
    # If the lease alternates, the peers start just after it has returned to the first node.
    if poll_until(lambda: active.get_status().get("is_standby"), 4):
        poll_until(lambda: active.get_status().get("is_standby") is False, 4, interval_s=0.02)
    for node in peers + [standby] * IS_CONTROL:
        node.start_process()

    def confirm_and_commit() -> Json | None:
        for node in cluster.nodes:
            if node.get_status().get("recovery") == "awaiting_nonce_or_confirmation":
                node.try_cli("confirm-intact")
        return cluster.commit_transfer(peers[0])

    start_time = time.monotonic()
    if poll_until(confirm_and_commit, RESUME_TIMEOUT_S):
        return False, f"a transfer committed {time.monotonic() - start_time:.1f} s after the last validator started"
    print(*active.find_log_lines("signer's lease"), sep="\n")
    print_log("a peer's warnings:", peers[0].get_status()["warnings"])
    summary = active.get_summary()
    standby.try_cli("signer", "promote")
    is_resumed = bool(poll_until(lambda: cluster.commit_transfer(peers[0]), 30))
    return True, (
        f"no transfer committed for {RESUME_TIMEOUT_S} s, and the first node had recovery={summary['recovery']}, "
        f"is_standby={summary['is_standby']}; resumed after `signer promote`: {is_resumed}"
    )


run_main(run_test)
