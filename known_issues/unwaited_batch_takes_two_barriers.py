"""Without a quorum, the answer to a `?wait=false` batch takes more than 5 s.

The batch has one new and one expired transfer, and arrives just after the quorum is lost.
--control sends two new transfers.
"""

import time

from harness import Cluster, run_test, start_nodes

MAX_LATENCY_S = 5


def check_cluster(cluster: Cluster, is_control: bool) -> str | None:
    nodes = [cluster.create_node() for _ in range(4)]
    cluster.create_genesis()
    start_nodes(nodes)
    batch = [cluster.sign_transfer(expiry_ms=expiry_ms) for expiry_ms in (280_000, 60_000 if is_control else -10_000)]
    for node in nodes[2:]:
        node.process.kill()
        node.process.wait(30)
    start_time = time.monotonic()
    results = nodes[0].fetch_json("/v1/transactions/batch?wait=false", {"transactions": batch})["results"]
    elapsed_s = time.monotonic() - start_time
    outcomes = [result.get("status") or result["error"]["code"] for result in results]
    summary = f"the batch was answered after {elapsed_s:.1f} s with {outcomes}"
    print(summary)
    return summary if elapsed_s > MAX_LATENCY_S else None


run_test(check_cluster)
