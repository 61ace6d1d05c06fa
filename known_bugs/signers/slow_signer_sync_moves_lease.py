"""Expected: A healthy node keeps the lease if its signer's disk is slow.

Actual: A slow disk of the signer moves the lease away from a healthy node.

Every fdatasync of the signer takes SYNC_DELAY_S, which is below the node's timeout of 3 s, and the quorum needs its
validator. --control stops the standby first.
"""

import time

from harness.common import IS_CONTROL, HarnessError, Verdict, print_log
from harness.machines import Cluster, run_main, start_standbys, start_validators

SYNC_DELAY_S = 1.0
FAULT_DURATION_S = 75


def run_test(cluster: Cluster) -> Verdict:
    peers = [cluster.create_node() for _ in range(2)]
    active = cluster.create_node(has_signer=True)
    validators, standby = list(cluster.nodes), cluster.create_node(standby_of=active)
    cluster.create_genesis(validators)
    start_validators(validators)
    cluster.wait_for_commit(active)
    start_standbys([standby])
    if IS_CONTROL:
        standby.stop_process()

    def count_lease_changes() -> int:
        return len(active.signer.find_log_lines("gave the lease to a node"))

    initial_count, trace_path = count_lease_changes(), cluster.directory / "strace.log"
    cluster.spawn_process(
        [
            "strace",
            "-f",
            "-p",
            str(active.signer.process.pid),
            "-e",
            "trace=fdatasync",
            "-e",
            f"inject=fdatasync:delay_exit={int(SYNC_DELAY_S * 1e6)}",
        ],
        trace_path,
    )
    time.sleep(2)
    commit_count, deadline = 0, time.monotonic() + FAULT_DURATION_S
    while time.monotonic() < deadline:
        commit_count += bool(cluster.commit_transfer(peers[0], timeout_s=15))
        time.sleep(0.1)
    if "DELAYED" not in trace_path.read_text():
        raise HarnessError("strace delayed no fdatasync")
    change_count = count_lease_changes() - initial_count
    print_log(active.get_summary(), "log_size:", peers[0].get_status().get("log_size"))
    return (
        change_count > 0,
        f"the lease moved {change_count} times in {FAULT_DURATION_S} s, and {commit_count} transfers were acknowledged",
    )


run_main(run_test)
