"""Expected: A standby takes over from an active node whose disk has stalled.

Actual: A node with a stalled disk keeps the lease, so a chain that needs the validator stops until `signer promote`.

One of four validators is stopped. The data directory of another's active node is on a FUSE mount, whose server gets
SIGSTOP. --control sends SIGSTOP to the active node itself instead.
"""

import time

from harness.common import IS_CONTROL, Verdict, poll_until, print_log, wait_until
from harness.loopback import Cluster, run_main, start_nodes

FAILOVER_TIMEOUT_S = 60


def run_test(cluster: Cluster) -> Verdict:
    peer, stopped_node, _ = [cluster.create_node() for _ in range(3)]
    active = cluster.create_node(has_remote_signer=True)
    validators, standby = list(cluster.nodes), cluster.create_node(standby_of=active)
    cluster.register_host_name([active, standby])
    cluster.create_genesis(validators)
    fuse_server = cluster.mount_fuse(active.data_directory.rename(active.directory / "backing"), active.data_directory)
    start_nodes(validators)
    wait_until(lambda: cluster.commit_transfer(active), 20, "a transfer commits")
    standby.start_node(prefix=["unshare", "--uts", "sh", "-c", 'hostname standby && exec "$@"', "sh"])
    wait_until(lambda: standby.is_ready() and standby.get_status()["is_standby"], 30, "the standby is ready")
    time.sleep(3)
    stopped_node.stop_node()
    time.sleep(3)
    wait_until(lambda: cluster.commit_transfer(peer), 20, "three validators commit a transfer")

    cluster.pause_process(active.process if IS_CONTROL else fuse_server)
    time.sleep(1)
    start_time = time.monotonic()
    if poll_until(lambda: cluster.commit_transfer(peer, timeout_s=5), FAILOVER_TIMEOUT_S):
        return False, f"a transfer committed {time.monotonic() - start_time + 1:.1f} s after the fault"
    print_log("signer status:", cluster.run_cli("signer", "status", "--config", standby.config))
    print_log("the active node's not_ready_reason:", active.get_status().get("not_ready_reason"))
    print_log("a peer's warnings:", peer.get_status()["warnings"])
    is_standby = standby.get_status()["is_standby"]
    cluster.run_cli("signer", "promote", "--config", standby.config, "--name", "standby:7400")
    is_resumed = bool(poll_until(lambda: cluster.commit_transfer(peer, timeout_s=5), 30))
    return True, (
        f"no transfer committed for {FAILOVER_TIMEOUT_S} s, and the healthy node had is_standby={is_standby}; "
        f"the chain resumed after a manual `signer promote`: {is_resumed}"
    )


run_main(run_test)
