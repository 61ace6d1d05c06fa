"""One of a client's four nodes is at its connection limit, and some of the client's transfers have an unfunded
sender.
"""

import resource
import socket
import threading
import time

from nacl.bindings import crypto_sign_keypair

from harness.common import IS_CONTROL, HarnessError, Verdict
from harness.loopback import OPENING_BALANCE, Cluster, Node, start_nodes
from harness.sdk_clients import SdkClient, sign_transfer

CONNECTION_LIMIT = 4096
TRANSFER_RATE = 30
LOAD_DURATION_S = 40
MAX_MEDIAN_MS = 3000


def hold_connections(node: Node) -> None:
    """Other clients keep all connections of `node` open, with one request on each every 20 s."""
    host, port = node.api_address.split(":")
    connections = [socket.create_connection((host, int(port))) for _ in range(CONNECTION_LIMIT)]

    def send_requests() -> None:
        while True:
            for connection in connections:
                connection.sendall(b"GET /health/live HTTP/1.1\r\nhost: node\r\n\r\n")
            for connection in connections:
                connection.recv(9000)
            time.sleep(20)

    threading.Thread(target=send_requests, daemon=True).start()


def run_scenario(cluster: Cluster, client_kind: str) -> Verdict:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    nodes, funded_key, unfunded_key = (
        [cluster.create_node() for _ in range(4)],
        crypto_sign_keypair(),
        crypto_sign_keypair(),
    )
    cluster.create_genesis(nodes, balances={funded_key[0].hex(): OPENING_BALANCE})
    start_nodes(nodes)
    hold_connections(nodes[0])
    if nodes[0].send_request("/v1/status")[0] != 429:
        raise HarnessError("node0 is not at its connection limit")
    client, recipient, funded_nonces = (
        SdkClient(cluster, client_kind, [node.url for node in nodes]),
        bytes.fromhex(cluster.recipient),
        set(),
    )
    for _ in range(4):
        client.submit_value([sign_transfer(cluster, funded_key, recipient) for _ in range(1000)])
    time.sleep(3)
    start_time = time.monotonic()
    for index in range(TRANSFER_RATE * LOAD_DURATION_S):
        time.sleep(max(0, start_time + index / TRANSFER_RATE - time.monotonic()))
        transfer = sign_transfer(cluster, funded_key, recipient)
        funded_nonces.add(transfer["body"]["nonce"])
        client.submit_value(transfer)
        client.submit_value(sign_transfer(cluster, funded_key if IS_CONTROL else unfunded_key, recipient))
    client.wait_for_exit()
    client.results = [result for result in client.results if result["nonce"] in funded_nonces]
    if len(client.results) != len(funded_nonces):
        raise HarnessError(f"the client returned {len(client.results)} results, expected {len(funded_nonces)}")
    median_ms = sorted(result["duration_ms"] for result in client.results)[len(client.results) // 2]
    has_bug = median_ms > MAX_MEDIAN_MS or any(result["kind"] != "commit" for result in client.results)
    return has_bug, f"the valid transfers through {client.summarize_results()}"
