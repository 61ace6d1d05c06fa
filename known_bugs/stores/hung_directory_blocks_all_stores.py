"""Expected: A bucket serves old entries while the file system of the directory stores hangs.

Actual: A hung directory store exhausts the stores' threads, after which the node reads nothing from its healthy
bucket either.

32 clients read account pages when the file system hangs.
"""

import concurrent.futures
import os
import signal
import time

from harness.common import IS_CONTROL, SUBTREE_LENGTH, Json
from harness.storage import Cluster, get_recipient, poll_until, run_test, start_nodes, wait_until

SNAPSHOT_INTERVAL, CLIENT_COUNT, OBSERVATION_S = 5000, 32, 60
# One directory has the same effect after about 17 minutes. Several use up the threads sooner.
DIRECTORY_COUNT = 3


def check_cluster(cluster: Cluster) -> str | None:
    [server] = cluster.start_minio_servers(1)
    source_directory, mount_point = cluster.directory / "source", cluster.directory / "mount"
    names = [f"store{index}" for index in range(DIRECTORY_COUNT)]
    for name in names:
        (source_directory / name).mkdir(parents=True)
    file_server = cluster.mount_directory(source_directory, mount_point)
    stores = [{"url": str(mount_point / name)} for name in names] + [server.settings]
    server.send_request("PUT", "confirmed")
    node = cluster.add_node(stores=stores, archives=[], retained_log_entries=1000, snapshot_interval=SNAPSHOT_INTERVAL)
    cluster.create_genesis([node], epoch_duration_ms=5000, min_validators=1)
    start_nodes([node])
    cluster.commit_transfers([node], 2 * SUBTREE_LENGTH)
    cluster.make_pruning_due([node], SNAPSHOT_INTERVAL)
    wait_until(lambda: node.get_oldest_position() == 2 * SUBTREE_LENGTH, 90, "the node does not prune")

    def read_page(index: int, start: int, limit: int) -> tuple[int | None, Json]:
        return node.send_request(f"/v1/accounts/{get_recipient(index).hex()}/entries?from={start}&limit={limit}")

    for index in range(CLIENT_COUNT):
        wait_until(lambda: read_page(index, 0, 1)[0] == 200, 20, "no account page")
    # In the control, the file system fails each request at once instead of hanging.
    file_server.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(lambda index: read_page(index, 10_000, 20), range(CLIENT_COUNT)))
    wait_until(
        lambda: all(store["error"] for store in node.get_status()["sync"]["stores"][:DIRECTORY_COUNT]),
        40,
        "a directory store has no error",
    )

    started_at, position = time.monotonic(), SUBTREE_LENGTH
    while time.monotonic() < started_at + OBSERVATION_S:
        time.sleep(3)
        position += 1024
        path = f"/v1/log/{position}"
        if not poll_until(lambda: node.send_request(path)[0] == 200, 70, 1):
            status, body = node.send_request(path)
            thread_count = len(os.listdir(f"/proc/{node.process.pid}/task"))
            assert server.send_request("GET", server.find_subtree_key(1))[0] == 200, "MinIO does not serve subtree 1"
            return (
                f"with one client, {path} has failed for 70 s ({status} {body.get('code')}), although MinIO is "
                f"healthy; the node has {thread_count} threads"
            )
    return None


run_test(check_cluster)
