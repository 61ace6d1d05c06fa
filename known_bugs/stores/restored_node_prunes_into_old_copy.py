"""Expected: A node keeps its entries while an old copy is in the place of its only store.

Actual: After a restore of its data directory from a backup, the node compares the store with the counter in that
backup. It prunes into a copy that is 90 s older than its last write, and the return of the disk hides those entries.

The control keeps the data directory.
"""

import shutil
import subprocess
import time

from harness.common import IS_CONTROL, SUBTREE_LENGTH
from harness.storage import Cluster, Minio, poll_until, run_test, start_nodes, wait_until

SNAPSHOT_INTERVAL = 5000


def check_cluster(cluster: Cluster) -> str | None:
    server, disk_directory = Minio(cluster), cluster.directory / "disk"
    disk_directory.mkdir()
    cluster.mount_points.append(server.directory)

    def restart_server(*commands: list[str]) -> None:
        server.stop_process()
        for command in commands:
            subprocess.run(command, check=True)
        server.start_process()
        server.create_bucket()

    mount_command = ["mount", "--bind", str(disk_directory), str(server.directory)]
    unmount_command = ["umount", str(server.directory)]
    restart_server(mount_command)
    wait_until(lambda: server.send_request("PUT", "confirmed")[0] == 200, 30, "MinIO refuses the confirmation")
    validator = cluster.add_node()
    observer = cluster.add_node(
        role="observer",
        seeds=[validator.peer_address],
        stores=[server.settings],
        archives=[],
        retained_log_entries=1000,
        snapshot_interval=SNAPSHOT_INTERVAL,
    )
    cluster.create_genesis([validator], epoch_duration_ms=3000, min_validators=1)
    start_nodes([validator, observer])
    wait_until(lambda: list(disk_directory.glob("bucket/*/counters/*")), 60, "the store has no counter")
    time.sleep(3)
    observer.stop_process()
    backup_directory = shutil.copytree(observer.data_directory, cluster.directory / "backup")
    restart_server(unmount_command, ["cp", "-a", f"{disk_directory}/.", str(server.directory)], mount_command)
    start_nodes([observer])
    time.sleep(90)
    observer.stop_process()

    if not IS_CONTROL:
        shutil.rmtree(observer.data_directory)
        shutil.copytree(backup_directory, observer.data_directory)
    restart_server(unmount_command)
    observer.start_process(*[] if IS_CONTROL else ["--restored"])
    observer.wait_until_ready()
    cluster.commit_transfers([observer], SUBTREE_LENGTH + 2000)
    cluster.make_pruning_due([observer], SNAPSHOT_INTERVAL)
    poll_until(lambda: observer.get_oldest_position() >= SUBTREE_LENGTH, 40)
    restart_server(mount_command)
    path = f"/v1/log/{SUBTREE_LENGTH // 2}"
    if poll_until(lambda: observer.send_request(path)[0] == 200, 25):
        return None
    return f"oldest_position is {observer.get_oldest_position()}, and {path} returns {observer.send_request(path)}"


run_test(check_cluster)
