"""Expected: Without a fault, a node admits only the large transactions that commit before their clients time out.

Actual: The leader drops a busy node's large transactions, which then time out while the blocks are empty.

VALIDATOR_COUNT validators run the key-value example. CLIENT_COUNT clients each submit one batch of 20 writes at a
time to one node. Each write declares the largest `work`, so it has the weight of 64 KiB and needs no disk space.
--control has three clients.
"""

import collections
import http.client
import itertools
import random
import re
import struct
import threading
import time

from harness.common import BINARY_DIRECTORY, IS_CONTROL, HarnessError, Verdict, print_log
from harness.load import derive_keys, encode_batch, encode_write, post_batch, sign_transaction
from harness.loopback import Cluster, run_main, start_nodes

VALIDATOR_COUNT, CLIENT_COUNT, BATCH_LENGTH, DURATION_S = 32, 3 if IS_CONTROL else 24, 20, 45


def run_test(cluster: Cluster) -> Verdict:
    cluster.program = BINARY_DIRECTORY / "handoff-key-value"
    nodes, keys = [cluster.create_node() for _ in range(VALIDATOR_COUNT)], derive_keys(20)
    cluster.create_genesis(nodes, balances={key[0].hex(): 10**9 for key in keys})
    start_nodes(nodes, 90)
    action = encode_write([(b"key", b"value")])
    action = action[:1] + struct.pack("<I", 65536) + action[5:]
    results, transfer_latencies, deadline = [], [], time.monotonic() + DURATION_S

    def submit_batches() -> None:
        connection = http.client.HTTPConnection(nodes[0].api_address, timeout=20)
        while (start_time := time.monotonic()) < deadline:
            status, body = post_batch(
                connection,
                encode_batch(
                    [sign_transaction(cluster.chain_id, random.choice(keys), action) for _ in range(BATCH_LENGTH)]
                ),
            )
            codes = [code.decode() for code in re.findall(rb'"code":"(\w+)"', body)]
            codes = (
                codes + ["committed"] * (BATCH_LENGTH - len(codes))
                if status == 200
                else (codes or ["no response"]) * BATCH_LENGTH
            )
            results.append((time.monotonic() - start_time, codes))
            if "overloaded" in codes:
                time.sleep(0.2)

    threads = [threading.Thread(target=submit_batches) for _ in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    log_sizes = []
    while any(thread.is_alive() for thread in threads):
        start_time = time.monotonic()
        cluster.commit_transfer(nodes[0])
        transfer_latencies.append(time.monotonic() - start_time)
        log_sizes.append(nodes[0].get_status().get("log_size", 0))
        time.sleep(max(0, start_time + 1 - time.monotonic()))
    print_log("entries in each second:", [later - earlier for earlier, later in itertools.pairwise(log_sizes)])
    counts = collections.Counter(code for _, codes in results for code in codes)
    if max(transfer_latencies) > 3:
        raise HarnessError(
            f"a transfer took {max(transfer_latencies):.1f} s, so the machine is too slow for {VALIDATOR_COUNT} "
            "validators"
        )
    return counts["commit_timeout"] > 0, (
        f"the writes' results are {dict(counts)}; the slowest batch took "
        f"{max(latency for latency, _ in results):.1f} s, "
        f"and the slowest transfer on that node {max(transfer_latencies):.2f} s"
    )


run_main(run_test)
