"""Expected: A node with a damaged base snapshot fetches the state from its peers.

Actual: With less than 1 GiB free, a pruning node with a damaged base snapshot exits if it lacks the opening
balances.

--control leaves 2,000 MiB free.
"""

import shutil

from harness.common import IS_CONTROL
from harness.storage import Cluster, flip_byte, run_test, start_nodes, wait_until

SNAPSHOT_INTERVAL = 20_000


def check_cluster(cluster: Cluster) -> str | None:
    validators = [cluster.add_node() for _ in range(4)]
    cluster.create_genesis(validators)
    start_nodes(validators)
    cluster.commit_transfers(validators, 1000)
    cluster.mount_memory_file_system(cluster.directory / "disk", (2000 if IS_CONTROL else 900) << 20)
    node = cluster.add_node(
        role="observer",
        balances_file="absent.csv",
        data_directory="../disk/data",
        snapshot_interval=SNAPSHOT_INTERVAL,
        seeds=[other.peer_address for other in validators],
    )
    node.data_directory = cluster.directory / "disk" / "data"
    start_nodes([node])
    wait_until(
        lambda: cluster.commit_transfers(validators, SNAPSHOT_INTERVAL) and len(node.list_snapshots()) > 1,
        60,
        "no increment",
    )
    node.stop_process()
    # The runbook's remedy for a filling disk.
    node.update_settings(retained_log_entries=1000)
    flip_byte(node.list_snapshots()[0], 100)
    node.start_process()
    wait_until(lambda: not node.is_running() or node.is_ready(), 60, "the node neither exits nor becomes ready")
    if node.is_running():
        return None
    return (
        f"with {shutil.disk_usage(node.data_directory).free >> 20} MiB free, the node exits: "
        f"{node.read_last_log_line()}"
    )


run_test(check_cluster)
