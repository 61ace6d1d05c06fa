"""Expected: A joiner on a link of 3 Mbit/s fetches a state of 25 MB, which that link carries in 70 s.

Actual: On a link of 3 Mbit/s, a catch-up requests the same chunks repeatedly and discards the responses, so it makes
almost no progress.

--control uses a link of 30 Mbit/s.
"""

import concurrent.futures
import json
import os
import subprocess
import time

from harness.common import IS_CONTROL, Json
from harness.storage import (
    Cluster,
    commit_transaction,
    get_program,
    poll_until,
    run_test,
    sign_write,
    start_nodes,
    wait_until,
)

os.environ["HANDOFF_PROGRAM"] = "handoff-key-value"
RATE_MBIT, WRITE_COUNT, TIMEOUT_S = 30 if IS_CONTROL else 3, 384, 165


def run_shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def check_cluster(cluster: Cluster) -> str | None:
    holder = cluster.spawn_process(["unshare", "--net", "sleep", "900"], cluster.directory / "holder.log")
    wait_until(
        lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, "no namespace"
    )
    prefix = ["nsenter", "--target", str(holder.pid), "--net"]
    run_shell(
        f"ip link add near type veth peer name far netns {holder.pid} && ip address add 10.0.0.1/24 dev near && "
        "ip link set near up"
    )
    run_shell(
        " ".join(prefix) + " sh -c 'ip link set lo up && ip address add 10.0.0.2/24 dev far && ip link set far up'"
    )
    run_shell(f"tc qdisc add dev near root tbf rate {RATE_MBIT}mbit burst 32kb latency 100ms")
    validators = [cluster.add_node() for _ in range(4)]
    for node in validators:
        node.peer_address = node.peer_address.replace("127.0.0.1", "10.0.0.1")
        node.update_settings(listen_address=node.peer_address)
    cluster.create_genesis(validators)
    start_nodes(validators)

    def commit_write(index: int) -> Json:
        return commit_transaction(
            validators[0], sign_write(cluster.chain_id, [f"{index}/{key}" for key in range(8)], 8000)
        )

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(commit_write, range(WRITE_COUNT)))
    time.sleep(2)

    joiner = cluster.add_node(
        role="observer", balances_file="absent.csv", retained_log_entries=1, listen_address="10.0.0.2:7400"
    )
    joiner.process = cluster.spawn_process([*prefix, get_program(), "node", "--config", joiner.config], joiner.log)

    def read_status() -> Json:
        return json.loads(
            subprocess.run(
                [*prefix, get_program(), "status", "--json", "--node", joiner.url], capture_output=True, text=True
            ).stdout.splitlines()[0]
        )

    if poll_until(lambda: read_status().get("height"), TIMEOUT_S, 2):
        return None
    sync, sent_bytes = (
        read_status()["sync"],
        json.loads(run_shell("tc -json -statistics qdisc show dev near"))[0]["bytes"],
    )
    return (
        f"after {TIMEOUT_S} s and {sent_bytes // 10**6} MB on the link, the joiner still lacks "
        f"{sync['missing_chunk_count']} chunks of a state with 6 large ones"
    )


run_test(check_cluster)
