"""Expected: A node with a full disk prunes into the directory that replaces its failed store, and starts.

Actual: The directory stays provisional, since its marker does not fit on the disk, and every start fails.

--control replaces the store with a bucket.
"""

import re
import shutil
import subprocess
import time

from harness.common import IS_CONTROL, SUBTREE_LENGTH
from harness.storage import Cluster, poll_until, run_test, start_nodes

SNAPSHOT_INTERVAL, START_COUNT = 5000, 4


def check_cluster(cluster: Cluster) -> str | None:
    old_store, new_store = cluster.directory / "old", cluster.directory / "new"
    old_store.mkdir()
    disk_directory = cluster.directory / "disk"
    disk_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g,mode=700", "tmpfs", disk_directory], check=True)
    cluster.mount_points.append(disk_directory)
    node = cluster.add_node(
        data_directory=str(disk_directory),
        stores=[{"url": str(old_store)}],
        archives=[],
        retained_log_entries=1000,
        snapshot_interval=SNAPSHOT_INTERVAL,
    )
    node.data_directory = disk_directory
    cluster.create_genesis([node], epoch_duration_ms=3000, min_validators=1)
    start_nodes([node])
    cluster.wait_for_handoff(node)
    time.sleep(3)
    shutil.rmtree(old_store)
    old_store.write_text("")
    cluster.commit_transfers([node], 7 * SUBTREE_LENGTH + 2000)
    cluster.make_pruning_due([node], SNAPSHOT_INTERVAL)
    assert node.get_oldest_position() == 0

    def resize_disk() -> bool:
        subprocess.run(
            ["mount", "-o", f"remount,size={shutil.disk_usage(node.data_directory).used}", node.data_directory],
            check=False,
        )
        return True

    # Each start and exit can free some space, which a longer run would use up.
    for _ in range(3):
        if not node.is_running():
            node.start_process()
            poll_until(lambda: not node.is_running() or node.send_request("/v1/status")[1].get("is_ready"), 30)
        assert poll_until(lambda: resize_disk() and not node.is_running(), 60), "the node does not exit"
    resize_disk()

    new_store.mkdir()
    node.update_settings(stores=[cluster.start_minio_servers(1)[0].settings if IS_CONTROL else {"url": str(new_store)}])

    def measure_log_bytes() -> int:
        return sum(path.stat().st_size for path in disk_directory.glob("history/*.entries"))

    initial_bytes = measure_log_bytes()
    for _ in range(START_COUNT):
        node.log.write_text("")
        node.start_process()
        poll_until(lambda: not node.is_running(), 30)
        status, log = node.send_request("/v1/status")[1], node.log.read_text()
        if measure_log_bytes() < initial_bytes * 3 / 4:
            return None
        node.stop_process()
        for name in set(re.findall(r"history/store-progress-\w+", str(status) + log)):
            (disk_directory / name).unlink(missing_ok=True)
    return f"after {START_COUNT} starts, the node has pruned nothing"


run_test(check_cluster)
