"""Expected: Reads of pruned entries use the healthy store if another is slow.

Actual: While the first store takes 3 to 10 s to respond, every uncached read of a pruned entry fails, although the
second is healthy.
"""

import asyncio
import threading
import time

from harness.common import IS_CONTROL, SUBTREE_LENGTH
from harness.storage import Cluster, run_test, start_nodes, wait_until

SNAPSHOT_INTERVAL, DELAY_S, ADAPTATION_S, READ_COUNT = 5000, 4, 30, 10


class DelayProxy:
    """Forwards TCP connections, and holds each chunk from the client for `delay_s`."""

    def __init__(self, port: int, upstream_port: int) -> None:
        self.upstream_port, self.delay_s = upstream_port, 0
        loop = asyncio.new_event_loop()
        self.server = loop.run_until_complete(asyncio.start_server(self.handle_connection, "127.0.0.1", port))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_delayed: bool) -> None:
        try:
            while chunk := await reader.read(1 << 20):
                await asyncio.sleep(self.delay_s * is_delayed)
                writer.write(chunk)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    async def handle_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", self.upstream_port)
        await asyncio.gather(
            self.copy_stream(reader, upstream_writer, True), self.copy_stream(upstream_reader, writer, False)
        )


def check_cluster(cluster: Cluster) -> str | None:
    slow_server, healthy_server = cluster.start_minio_servers(2)
    proxy_port = cluster.allocate_port()
    proxy = DelayProxy(proxy_port, slow_server.port)
    stores = [slow_server.settings | {"endpoint": f"http://127.0.0.1:{proxy_port}"}, healthy_server.settings]
    node = cluster.add_node(stores=stores, retained_log_entries=1000, snapshot_interval=SNAPSHOT_INTERVAL)
    cluster.create_genesis([node], epoch_duration_ms=3000, min_validators=1)
    start_nodes([node])
    cluster.commit_transfers([node], SUBTREE_LENGTH + 2000)
    cluster.make_pruning_due([node], SNAPSHOT_INTERVAL)
    wait_until(lambda: node.get_oldest_position() == SUBTREE_LENGTH, 90, "the node does not prune")

    # In the control, the store never responds, which the node treats as an outage.
    proxy.delay_s = 3600 if IS_CONTROL else DELAY_S
    positions, started_at = iter(range(0, SUBTREE_LENGTH, 256)), time.monotonic()
    while time.monotonic() < started_at + ADAPTATION_S:
        node.send_request(f"/v1/log/{next(positions)}")
        time.sleep(0.5)
    statuses = [node.send_request(f"/v1/log/{next(positions)}")[0] for _ in range(READ_COUNT)]
    if statuses.count(200) > READ_COUNT // 2:
        return None
    errors = [store["error"] for store in node.get_status()["sync"]["stores"]]
    return (
        f"{ADAPTATION_S} s after the first store became slow, {READ_COUNT} reads have the statuses {statuses}, "
        f"although the second is healthy; the stores' errors are {errors}"
    )


run_test(check_cluster)
