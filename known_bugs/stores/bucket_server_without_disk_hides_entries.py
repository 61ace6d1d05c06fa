"""Expected: A node keeps its entries while the server of its only bucket lacks its disk.

Actual: The node prunes into the bucket that is created again, and the disk's return hides those entries.

--control restarts the server with its disk.
"""

import subprocess
from collections.abc import Callable

from harness.common import IS_CONTROL, SUBTREE_LENGTH
from harness.storage import Cluster, Minio, poll_until, run_test, start_nodes, wait_until

SNAPSHOT_INTERVAL = 5000


def check_cluster(cluster: Cluster) -> str | None:
    server, disk_directory = Minio(cluster), cluster.directory / "disk"
    disk_directory.mkdir()
    cluster.mount_points.append(server.directory)

    def mount_disk() -> None:
        subprocess.run(["mount", "--bind", disk_directory, server.directory], check=True)

    def restart_server(change_disk: Callable[[], object]) -> None:
        server.stop_process()
        change_disk()
        server.start_process()
        server.create_bucket()

    def is_served(position: int) -> bool:
        return node.send_request(f"/v1/log/{position}")[0] == 200

    restart_server(mount_disk)
    node = cluster.add_node(
        stores=[server.settings], archives=[], retained_log_entries=1000, snapshot_interval=SNAPSHOT_INTERVAL
    )
    cluster.create_genesis([node], epoch_duration_ms=3000, min_validators=1)
    start_nodes([node])
    cluster.commit_transfers([node], SUBTREE_LENGTH + 2000)
    cluster.make_pruning_due([node], SNAPSHOT_INTERVAL)
    wait_until(lambda: node.get_oldest_position() == SUBTREE_LENGTH, 90, "the node does not prune")

    restart_server(lambda: IS_CONTROL or subprocess.run(["umount", server.directory], check=True))
    cluster.commit_transfers([node], SUBTREE_LENGTH)
    cluster.make_pruning_due([node], SNAPSHOT_INTERVAL)
    poll_until(lambda: node.get_oldest_position() == 2 * SUBTREE_LENGTH, 30)
    restart_server((lambda: None) if IS_CONTROL else mount_disk)
    wait_until(lambda: is_served(0), 30, "the store does not serve position 0")
    position = SUBTREE_LENGTH + 30_000
    if poll_until(lambda: is_served(position), 15):
        return None
    return f"the node pruned to {node.get_oldest_position()}, and position {position} is now unavailable"


run_test(check_cluster)
