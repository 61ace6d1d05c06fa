"""Expected: A peer without stake raises the median commit latency at most tenfold.

Actual: A peer without stake raises the whole chain's commit latency 3 to 70 times, by requesting stream receipts.

--control sends the same messages without a request for a receipt.
"""

import contextlib
import time

from harness.common import Verdict, require_value
from harness.filtered_links import (
    Cluster,
    commit_transfer,
    describe_requests,
    measure_requests,
    read_line,
    run_test,
    start_mock_peer,
)

CONNECTION_COUNT, BYTES_PER_SECOND_PER_NODE, DURATION_S, MAX_LATENCY_FACTOR = 6, 12_000_000, 10, 10
CONSENSUS_STREAM = 1
# Message::GatewayStream with an empty segment, with and without the number of a receipt.
WITH_RECEIPT, WITHOUT_RECEIPT = bytes([1]) + bytes(12) + bytes([1]) + bytes(4), bytes([1]) + bytes(13)


def check_latency(is_control: bool) -> Verdict:
    with Cluster([100] * 4, {}) as cluster, contextlib.ExitStack() as stack:
        cluster.start_chain()
        base_latencies_s, failure_count = measure_requests(cluster.nodes, 4, commit_transfer)
        require_value(base_latencies_s and not failure_count, "the chain commits before the flood")
        message_file = cluster.directory / "message"
        message_file.write_bytes(WITHOUT_RECEIPT if is_control else WITH_RECEIPT)
        for node in cluster.nodes:
            targets, rate = [f"{node.address}=-"] * CONNECTION_COUNT, BYTES_PER_SECOND_PER_NODE / CONNECTION_COUNT
            peer = stack.enter_context(
                start_mock_peer("flood", cluster, DURATION_S + 20, CONSENSUS_STREAM, message_file, rate, 1, *targets)
            )
            require_value(read_line(peer) == "connected", "the mock peer connects")
        time.sleep(2)
        latencies_s, failure_count = measure_requests(cluster.nodes, DURATION_S, commit_transfer)
        max_median_s = MAX_LATENCY_FACTOR * base_latencies_s[len(base_latencies_s) // 2]
        has_bug = failure_count > len(latencies_s) or latencies_s[len(latencies_s) // 2] > max_median_s
        return (
            has_bug,
            f"transfers before: {describe_requests(base_latencies_s, 0)}; during the flood: "
            f"{describe_requests(latencies_s, failure_count)}",
        )


run_test(check_latency)
