"""Expected: The chain continues after all validators fail over to their standbys.

Actual: If the validators' active nodes crash together, their standbys take over, but the chain stays stopped until
an old node returns.

Each trial kills the active nodes under a light load, and then starts them as standbys. Each sync of a signer takes
20 ms, which makes the stall more frequent. --control kills one active node in each trial.
"""

import signal
import threading
import time

from harness.common import IS_CONTROL, Verdict, poll_until, print_log, wait_until
from harness.machines import Cluster, Node, run_main, start_standbys, start_validators

TRIAL_DURATION_S, RESUME_TIMEOUT_S, SYNC_DELAY_US = 100, 45, 20_000


def submit_transfers(cluster: Cluster, node: Node, is_stopped: threading.Event) -> None:
    while not is_stopped.is_set():
        if not cluster.commit_transfer(node, 2):
            time.sleep(0.1)


def run_test(cluster: Cluster) -> Verdict:
    active_nodes = [cluster.create_node(has_signer=True) for _ in range(4)]
    standbys = [cluster.create_node(standby_of=node) for node in active_nodes]
    cluster.create_genesis(active_nodes)
    start_validators(active_nodes)
    cluster.wait_for_commit(active_nodes[0])
    start_standbys(standbys)
    for node in active_nodes:
        cluster.spawn_process(
            [
                "strace",
                "-f",
                "-p",
                str(node.signer.process.pid),
                "-e",
                "trace=fdatasync",
                "-e",
                f"inject=fdatasync:delay_exit={SYNC_DELAY_US}",
            ],
            cluster.allocate_path("trace"),
        )
    is_stopped = threading.Event()
    cluster.callback(is_stopped.set)
    for node in active_nodes + standbys:
        threading.Thread(target=submit_transfers, args=(cluster, node, is_stopped), daemon=True).start()

    deadline, trial_count = time.monotonic() + TRIAL_DURATION_S, 0
    while time.monotonic() < deadline:
        time.sleep(1)
        indexes = [trial_count % 4] if IS_CONTROL else range(4)
        trial_count += 1
        for index in indexes:
            if active_nodes[index].get_status().get("is_standby"):
                active_nodes[index], standbys[index] = standbys[index], active_nodes[index]
        killed_nodes = [active_nodes[index] for index in indexes]
        for node in killed_nodes:
            node.process.send_signal(signal.SIGKILL)
        for node in killed_nodes:
            node.process.wait()
        killed_at, client_node = time.monotonic(), standbys[indexes[0]]
        if not poll_until(lambda: cluster.commit_transfer(client_node), RESUME_TIMEOUT_S):
            for node in standbys:
                print_log(
                    node.name,
                    node.get_summary(),
                    node.get_status().get("missing_validators"),
                    node.get_status().get("warnings"),
                )
            for node in killed_nodes:
                node.start_process()
            has_resumed = bool(poll_until(lambda: cluster.commit_transfer(client_node), 30))
            return (
                True,
                f"in trial {trial_count}, nothing committed for {RESUME_TIMEOUT_S} s after the failover; resumed "
                f"after the old nodes returned: {has_resumed}",
            )
        print_log(f"trial {trial_count}: a transfer committed after {time.monotonic() - killed_at:.1f} s")
        for index in indexes:
            wait_until(standbys[index].is_voting, 60, f"{standbys[index].name} votes")
            active_nodes[index], standbys[index] = standbys[index], active_nodes[index]
        start_standbys(killed_nodes)
    return False, f"the chain continued in {trial_count} trials"


run_main(run_test)
