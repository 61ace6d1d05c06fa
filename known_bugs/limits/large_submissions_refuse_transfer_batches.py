"""Expected: A node accepts batches of transfers while large transactions wait for their commit.

Actual: 256 large transactions that wait for their commit make a node refuse batches of transfers.

Four validators run the key-value example, with a block interval of 100 ms. 320 clients each submit one 64 KB write
at a time to one node, on the single route. Another client submits one batch of 1,000 transfers at a time there.
--control has 100 such clients.
"""

import collections
import http.client
import json
import multiprocessing
import os
import random
import struct
import threading
import time
from typing import Any

from harness.common import BINARY_DIRECTORY, IS_CONTROL, HarnessError, KeyPair, Verdict, print_log
from harness.load import derive_keys, encode_batch, encode_transfer, encode_write, post_batch, sign_transaction
from harness.loopback import Cluster, Node, run_main, start_nodes

CLIENT_COUNT, PROCESS_COUNT, DURATION_S = 100 if IS_CONTROL else 320, 4, 6


def submit_writes(cluster: Cluster, node: Node, key: KeyPair, deadline: float) -> None:
    connection, action = (
        http.client.HTTPConnection(node.api_address, timeout=15),
        encode_write([(b"key%d" % index, b"v" * 8000) for index in range(8)]),
    )
    data, body = action[9:].hex(), None
    while time.monotonic() < deadline:
        if body is None:
            signed = sign_transaction(cluster.chain_id, key, action)
            nonce, expires_at_ms = struct.unpack("<QQ", signed[32:48])
            fields = {
                "sender": key[0].hex(),
                "nonce": str(nonce),
                "expires_at_ms": expires_at_ms,
                "action": {"type": "application", "work": 1024, "data": "DATA"},
            }
            body = json.dumps({"body": fields, "signature": signed[-64:].hex()}).replace("DATA", data)
        connection.request("POST", "/v1/transactions", body)
        result = json.load(connection.getresponse())
        if result.get("retryable"):
            time.sleep(result.get("retry_after_ms", 200) / 1000 * random.uniform(1, 1.5))
        else:
            body = None


def run_clients(*arguments: Any) -> None:
    random.seed(os.urandom(16))
    for _ in range(CLIENT_COUNT // PROCESS_COUNT):
        threading.Thread(target=submit_writes, args=arguments, daemon=True).start()
    time.sleep(DURATION_S + 2)


def run_test(cluster: Cluster) -> Verdict:
    cluster.program = BINARY_DIRECTORY / "handoff-key-value"
    nodes, (writer_key, payer_key) = [cluster.create_node() for _ in range(4)], derive_keys(2)
    cluster.create_genesis(
        nodes, balances={key[0].hex(): 10**9 for key in (writer_key, payer_key)}, block_interval_ms=100
    )
    start_nodes(nodes)
    bodies = [
        encode_batch(
            [sign_transaction(cluster.chain_id, payer_key, encode_transfer(writer_key[0])) for _ in range(1000)]
        )
        for _ in range(40)
    ]
    deadline = time.monotonic() + DURATION_S + 2
    for _ in range(PROCESS_COUNT):
        process = multiprocessing.get_context("fork").Process(
            target=run_clients, args=(cluster, nodes[0], writer_key, deadline), daemon=True
        )
        process.start()
        cluster.callback(process.kill)
    time.sleep(2)
    connection = http.client.HTTPConnection(nodes[0].api_address, timeout=15)
    counts: collections.Counter[object] = collections.Counter()
    while time.monotonic() < deadline and bodies:
        status, response = post_batch(connection, bodies.pop())
        counts[json.loads(response)["message"] if status and status != 200 else status] += 1
        time.sleep(0.15)
    print_log("log_size:", log_size := nodes[0].get_status()["log_size"])
    if log_size - 1000 * counts[200] < 500:
        raise HarnessError(f"only {log_size - 1000 * counts[200]} writes have committed, expected at least 500")
    return (
        counts[200] < counts.total() / 2,
        f"the results of {counts.total()} batches of transfers beside {CLIENT_COUNT} writers are {dict(counts)}",
    )


run_main(run_test)
