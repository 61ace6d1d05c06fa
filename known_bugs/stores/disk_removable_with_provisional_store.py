"""Expected: `wait --disk-removable` succeeds only if the log survives the removal of the leaver's disk.

Actual: A store on that disk confirms the bare export of a file server, whose disk then returns and hides the entries.

--control restarts the file server with its disk.
"""

import shutil
import subprocess
from collections.abc import Callable

from harness.common import IS_CONTROL, SUBTREE_LENGTH
from harness.storage import (
    OWNER_KEY_PAIRS,
    Cluster,
    get_program,
    poll_until,
    run_test,
    sign_action,
    start_nodes,
    wait_until,
)

SNAPSHOT_INTERVAL = 5000


def check_cluster(cluster: Cluster) -> str | None:
    disk_directory, export_directory, mount_point, local_store = (
        cluster.directory / name for name in ("disk", "export", "mount", "local")
    )
    for directory in (disk_directory, export_directory, local_store):
        directory.mkdir()

    def mount_disk() -> None:
        subprocess.run(["mount", "--bind", disk_directory, export_directory], check=True)

    mount_disk()
    server_process = cluster.mount_directory(export_directory, mount_point)
    cluster.mount_points.append(export_directory)

    def restart_server(change_disk: Callable[[], object]) -> None:
        nonlocal server_process
        subprocess.run(["umount", "--lazy", mount_point], check=True)
        server_process.kill()
        server_process.wait()
        change_disk()
        server_process = cluster.mount_directory(export_directory, mount_point)

    settings = {"archives": [], "retained_log_entries": 1000, "snapshot_interval": SNAPSHOT_INTERVAL}
    leaver = cluster.add_node(stores=[{"url": str(local_store)}, {"url": str(mount_point)}], **settings)
    validator = cluster.add_node(**settings)
    cluster.create_genesis(cluster.nodes, epoch_duration_ms=3000, min_validators=1)
    start_nodes(cluster.nodes)
    wait_until(
        lambda: all(store["unpublished_entry_count"] == 0 for store in leaver.get_status()["sync"]["stores"]),
        30,
        "the stores do not respond",
    )
    cluster.wait_for_handoff(leaver)
    restart_server(lambda: IS_CONTROL or subprocess.run(["umount", export_directory], check=True))
    cluster.commit_transfers(cluster.nodes, 2 * SUBTREE_LENGTH - 2 * SNAPSHOT_INTERVAL)
    cluster.make_pruning_due(cluster.nodes, SNAPSHOT_INTERVAL)
    cluster.make_pruning_due(cluster.nodes, SNAPSHOT_INTERVAL // 2 + 500)
    wait_until(lambda: leaver.get_oldest_position() >= SUBTREE_LENGTH, 60, "the leaver does not prune")
    validator.send_request(
        "/v1/transactions", sign_action(cluster.chain_id, OWNER_KEY_PAIRS[leaver.index], {"type": "leave"}, b"\2")
    )
    result = subprocess.run(
        [get_program(), "wait", "--node", leaver.url, "--retired", "--disk-removable", "--timeout-seconds", "45"],
        capture_output=True,
        text=True,
        check=False,
    )
    if result.returncode:
        return None
    leaver.stop_process()
    shutil.rmtree(leaver.data_directory)
    shutil.rmtree(local_store)
    restart_server((lambda: None) if IS_CONTROL else mount_disk)
    validator.stop_process()
    validator.update_settings(stores=[{"url": str(mount_point)}])
    start_nodes([validator])
    if poll_until(lambda: validator.send_request("/v1/log/30000")[0] == 200, 20):
        return None
    return "the disk counted as removable, and position 30000 is now unavailable"


run_test(check_cluster)
