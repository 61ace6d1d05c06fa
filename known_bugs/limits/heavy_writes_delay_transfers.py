"""Expected: Large application transactions delay no transfer and no read.

Actual: A backlog of writes with 512 operations delays every transfer and read on every node by over a second.

Four validators of the key-value example get a backlog of writes with 512 small operations, on three of the nodes.
The fourth node gets only one transfer and one read at a time. --control sends as many writes of the same size, each
with one operation.
"""

import collections
import concurrent.futures
import random
import statistics
import time
from collections.abc import Callable

from harness.common import BINARY_DIRECTORY, IS_CONTROL, Json, Verdict, print_log
from harness.load import derive_keys, encode_write, generate_text, sign_transaction, start_load
from harness.loopback import Cluster, run_main, start_nodes

KEY_COUNT, WARM_UP_S, MEASUREMENT_S = 3_000_000, 20, 25
MAX_ADDED_LATENCY_S = 0.5


def build_write() -> bytes:
    if IS_CONTROL:
        return encode_write([(b"%x" % random.randrange(1000), generate_text(7900))])
    return encode_write([(b"%x" % random.randrange(KEY_COUNT), b"v") for _ in range(512)])


def measure_requests(
    send_request: Callable[[], tuple[int | None, Json]], duration_s: float
) -> tuple[float, dict[object, int]]:
    """Returns the median latency of the successful requests, and the count of each result."""
    counts: collections.Counter[object] = collections.Counter()
    latencies, deadline = [], time.monotonic() + duration_s
    while (start_time := time.monotonic()) < deadline:
        status, body = send_request()
        counts[body.get("code", status)] += 1
        if status == 200:
            latencies.append(time.monotonic() - start_time)
        time.sleep(0.1)
    return round(statistics.median(latencies or [duration_s]), 3), dict(counts)


def run_test(cluster: Cluster) -> Verdict:
    cluster.program = BINARY_DIRECTORY / "handoff-key-value"
    nodes, keys = [cluster.create_node() for _ in range(4)], derive_keys(20)
    cluster.create_genesis(nodes, balances={key[0].hex(): 10**9 for key in keys})
    start_nodes(nodes)
    probes = [
        lambda: nodes[3].send_request("/v1/transactions", cluster.sign_transfer()),
        lambda: nodes[3].send_request("/v1/epoch"),
    ]

    def measure_probes(duration_s: float) -> list[tuple[float, dict[object, int]]]:
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            return list(pool.map(lambda probe: measure_requests(probe, duration_s), probes))

    idle_results = measure_probes(5)

    def build_batch() -> list[bytes]:
        return [sign_transaction(cluster.chain_id, random.choice(keys), build_write()) for _ in range(10)]

    start_load(cluster, nodes[:3], build_batch, WARM_UP_S + MEASUREMENT_S + 5, 2, 6, batch_rate=30)
    time.sleep(WARM_UP_S)
    initial_size = nodes[0].get_status()["log_size"]
    loaded_results = measure_probes(MEASUREMENT_S)
    rate = (nodes[0].get_status()["log_size"] - initial_size) // MEASUREMENT_S
    print_log("transfers and reads, idle:", idle_results, "under load:", loaded_results)
    (idle_s, _), (loaded_s, counts) = idle_results[0], loaded_results[0]
    return loaded_s > idle_s + MAX_ADDED_LATENCY_S, (
        f"at {rate} transactions/s, a transfer's median latency went from {idle_s} to {loaded_s} s "
        f"(results {counts}), and a read's from {idle_results[1][0]} to {loaded_results[1][0]} s"
    )


run_main(run_test)
