"""Expected: `handoff pay` pays a file over an uplink of 1 Mbit/s, which carries about 500 transfers a second.

Actual: Over an uplink of 1 Mbit/s, the uploads of `handoff pay` time out, and it pays almost nothing.

The payer runs in a network namespace of its own, behind a token bucket filter. --control pays 2,000 rows over the
same link.
"""

import os
import subprocess
import time

from harness.common import IS_CONTROL, Command, HarnessError, Verdict, print_log, wait_until
from harness.loopback import Cluster, run_main, start_nodes

ROW_COUNT = 2000 if IS_CONTROL else 12_000
UPLINK = "1mbit"
NODE_ADDRESS, PAYER_ADDRESS = "10.0.0.1", "10.0.0.2"


def create_payer_namespace(cluster: Cluster) -> list[str]:
    """Returns the command prefix that runs a program behind the uplink."""
    holder = cluster.spawn_process(["unshare", "--net", "sleep", "infinity"], cluster.directory / "namespace.log")
    wait_until(
        lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
        10,
        "the namespace exists",
    )
    prefix = ["nsenter", "--target", str(holder.pid), "--net"]
    subprocess.run(
        f"ip link add outer type veth peer name inner netns {holder.pid} && ip address add {NODE_ADDRESS}/24 dev outer"
        " && ip link set outer up",
        shell=True,
        check=True,
    )
    subprocess.run(
        [
            *prefix,
            "sh",
            "-c",
            f"ip address add {PAYER_ADDRESS}/24 dev inner && ip link set inner up"
            f" && tc qdisc add dev inner root tbf rate {UPLINK} burst 16k latency 200ms",
        ],
        check=True,
    )
    return prefix


def run_test(cluster: Cluster) -> Verdict:
    prefix = create_payer_namespace(cluster)
    node, *_ = nodes = [cluster.create_node() for _ in range(4)]
    node.api_address = f"{NODE_ADDRESS}:7480"
    node.set_config_value("api_address", node.api_address)
    cluster.create_genesis(nodes)
    start_nodes(nodes)
    rows = "".join(f"{cluster.recipient},100,Salary for March 2027 employee {index:06}\n" for index in range(ROW_COUNT))
    (cluster.directory / "payments.csv").write_text("recipient,amount,reference\n" + rows)
    arguments: Command = [
        "pay",
        "payments.csv",
        "--journal",
        "payments.journal",
        "--owner-key",
        cluster.sender_key_file,
        "--node",
        f"http://{node.api_address}",
    ]
    start_time = time.monotonic()
    result = subprocess.run(
        [*prefix, cluster.program, *arguments], cwd=cluster.directory, capture_output=True, text=True, timeout=600
    )
    duration_s, log_size = time.monotonic() - start_time, node.get_status()["log_size"]
    print_log(*result.stderr.splitlines()[-2:])
    if not cluster.commit_transfer(node):
        raise HarnessError("the chain has stopped")
    return (
        result.returncode != 0,
        f"pay exited with {result.returncode} after {duration_s:.0f} s, and the log has {log_size} of {ROW_COUNT} rows",
    )


run_main(run_test)
