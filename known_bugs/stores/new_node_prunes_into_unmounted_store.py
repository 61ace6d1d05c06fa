"""Expected: A node keeps its entries while the disk of its only store is absent.

Actual: A node that has never used a store prunes into the bare mount point, and the mount hides those entries.

--control mounts the disk before the first start.
"""

import subprocess

from harness.common import IS_CONTROL, SUBTREE_LENGTH
from harness.storage import Cluster, poll_until, run_test, start_nodes

SNAPSHOT_INTERVAL = 5000


def check_cluster(cluster: Cluster) -> str | None:
    disk_directory, mount_point = cluster.directory / "disk", cluster.directory / "mount"
    disk_directory.mkdir()
    mount_point.mkdir()
    cluster.mount_points.append(mount_point)

    def mount_disk() -> None:
        subprocess.run(["mount", "--bind", disk_directory, mount_point], check=True)

    if IS_CONTROL:
        mount_disk()
    node = cluster.add_node(
        stores=[{"url": str(mount_point)}], archives=[], retained_log_entries=1000, snapshot_interval=SNAPSHOT_INTERVAL
    )
    cluster.create_genesis([node], epoch_duration_ms=3000, min_validators=1)
    start_nodes([node])
    cluster.commit_transfers([node], SUBTREE_LENGTH + 2000)
    cluster.make_pruning_due([node], SNAPSHOT_INTERVAL)
    poll_until(lambda: node.get_oldest_position() == SUBTREE_LENGTH, 30)
    node.stop_process()
    if not IS_CONTROL:
        mount_disk()
    start_nodes([node])
    if poll_until(lambda: node.send_request("/v1/log/30000")[0] == 200, 10):
        return None
    return f"the node pruned to {node.get_oldest_position()}, and position 30000 is unavailable after the mount"


run_test(check_cluster)
