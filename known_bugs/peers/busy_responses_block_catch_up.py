"""Expected: A lagging validator catches up although a peer exceeds its request budget.

Actual: A peer without stake keeps a lagging validator from catching up, by exceeding its own request budget.

--control sends responses of the same size instead of requests.
"""

import concurrent.futures
import contextlib
import threading
import time

from harness.common import Verdict, poll_until, require_value
from harness.filtered_links import Cluster, Node, commit_transfer, read_line, run_test, start_mock_peer

CONNECTION_COUNT, BYTES_PER_SECOND, PARTITION_DURATION_S, CATCH_UP_TIMEOUT_S, MAX_PARTITION_COUNT = (
    8,
    12_000_000,
    10,
    30,
    4,
)
SYNC_STREAM = 5
# Request::Chunk of the epoch state at height 0, and the same size of a Response that matches no request.
REQUEST, RESPONSE = bytes([0]) + bytes(8) + bytes([1]) + bytes(9), bytes([1]) + bytes(18)


def submit_transfers(node: Node, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        commit_transfer(node)


def check_catch_up(is_control: bool) -> Verdict:
    with Cluster([100] * 4, {}) as cluster, contextlib.ExitStack() as stack:
        *running_nodes, lagging_node = cluster.nodes
        cluster.block_links()  # The filter marks each connection when it is opened.
        cluster.start_chain()
        stop_event, pool = threading.Event(), stack.enter_context(concurrent.futures.ThreadPoolExecutor(3))
        stack.callback(stop_event.set)
        for node in running_nodes:
            pool.submit(submit_transfers, node, stop_event)
        message_file, targets = cluster.directory / "message", [f"{lagging_node.address}=-"] * CONNECTION_COUNT
        message_file.write_bytes(RESPONSE if is_control else REQUEST)
        peer = stack.enter_context(
            start_mock_peer(
                "flood", cluster, 180, SYNC_STREAM, message_file, BYTES_PER_SECOND / CONNECTION_COUNT, 0, *targets
            )
        )
        require_value(read_line(peer) == "connected", "the mock peer connects")
        durations_s: list[float] = []
        for _ in range(MAX_PARTITION_COUNT):
            cluster.block_links([pair for index in range(3) for pair in ((index, 3), (3, index))])
            time.sleep(PARTITION_DURATION_S)
            require_value(not lagging_node.get_status().get("is_ready"), "the partition isolates the validator")
            cluster.block_links()
            started_at = time.monotonic()
            if not poll_until(lambda: lagging_node.get_status().get("is_ready"), CATCH_UP_TIMEOUT_S):
                heights = [node.get_status().get("height") for node in (lagging_node, running_nodes[0])]
                peer.kill()
                started_at = time.monotonic()
                require_value(
                    poll_until(lambda: lagging_node.get_status().get("is_ready"), 20),
                    "the validator catches up without the mock peer",
                )
                return True, (
                    f"{CATCH_UP_TIMEOUT_S} s after partition {len(durations_s) + 1} the validator is at height "
                    f"{heights[0]} of {heights[1]}; "
                    f"it is ready {time.monotonic() - started_at:.1f} s after the peer's exit"
                )
            durations_s.append(round(time.monotonic() - started_at, 1))
        return False, f"the validator was ready {durations_s} s after the partitions"


run_test(check_catch_up)
