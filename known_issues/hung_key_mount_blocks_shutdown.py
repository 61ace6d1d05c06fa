"""While the key file's mount hangs, a node ignores SIGTERM, and stays ready.

Requires bindfs. --control does not stop the FUSE server.
"""

import signal
import subprocess
import time

from harness import Cluster, poll_until, run_test, start_nodes, wait_until

TIMEOUT_S = 25


def check_cluster(cluster: Cluster, is_control: bool) -> str | None:
    nodes = [cluster.create_node() for _ in range(4)]
    cluster.create_genesis()
    node = nodes[0]
    backing_directory, mount_point = node.directory / "backing", node.directory / "secrets"
    backing_directory.mkdir()
    mount_point.mkdir()
    (node.directory / "node.key").rename(backing_directory / "node.key")
    node.set_config_values(
        key_file=str(mount_point / "node.key"), vote_counter_file=str(node.directory / "node.key.counter")
    )
    server = cluster.spawn_process(["bindfs", "-f", backing_directory, mount_point], cluster.directory / "bindfs.log")
    wait_until(mount_point.is_mount, 10, "the FUSE mount exists")
    cluster.callback(subprocess.run, ["umount", "--lazy", str(mount_point)])
    start_nodes(nodes)
    cluster.callback(server.send_signal, signal.SIGCONT)
    if not is_control:
        server.send_signal(signal.SIGSTOP)
    time.sleep(4)
    node.process.terminate()
    if poll_until(lambda: node.process.poll() is not None, TIMEOUT_S):
        return None
    ready_status = node.send_request("/health/ready")[0]
    transfer_status = node.send_request("/v1/transactions", cluster.sign_transfer())[0]
    return f"{TIMEOUT_S} s after SIGTERM, /health/ready is {ready_status} and a transfer gets {transfer_status}"


run_test(check_cluster)
