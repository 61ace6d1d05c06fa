"""Expected: A standby that passes `config check`, and that `signer status` lists as healthy, takes over.

Actual: A standby with `role = "observer"` passes every check, and exits at the failover.

The standby has role = "observer". A refusal of that configuration before the failover passes too. --control uses the
default role.
"""

import signal
import time

from harness.common import IS_CONTROL, Verdict, poll_until, print_log, wait_until
from harness.machines import Cluster, run_main, start_validators

FAILOVER_TIMEOUT_S = 20


def run_test(cluster: Cluster) -> Verdict:
    peers = [cluster.create_node() for _ in range(2)]
    active = cluster.create_node(has_signer=True)
    validators = list(cluster.nodes)
    standby = cluster.create_node(standby_of=active, role="validator" if IS_CONTROL else "observer")
    cluster.create_genesis(validators)
    start_validators(validators)
    cluster.wait_for_commit(active)
    print_log("config check of the standby exits with", standby.try_cli("config", "check")[0])
    standby.start_process()
    wait_until(lambda: not standby.is_running() or standby.is_ready_standby(), 60, "the standby is ready or has exited")
    time.sleep(2)
    listed_nodes = active.run_cli("signer", "status")["nodes"]
    print_log(listed_nodes)
    if not any(not node["is_active"] and not node["is_lagging"] for node in listed_nodes):
        return False, "the signer lists no healthy standby"

    active.stop_process(signal.SIGKILL)
    time.sleep(1)
    if poll_until(lambda: cluster.commit_transfer(peers[0]), FAILOVER_TIMEOUT_S):
        return False, "a transfer committed after the failover"
    last_line = standby.log_path.read_text().splitlines()[-1]
    return (
        True,
        f"no transfer committed for {FAILOVER_TIMEOUT_S} s, and the standby's exit code is "
        f"{standby.process.poll()}: {last_line}",
    )


run_main(run_test)
