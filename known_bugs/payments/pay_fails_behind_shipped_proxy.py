"""Expected: `handoff pay` pays a funded file through deploy/nginx.conf, at the latest in a repetition.

Actual: Through the shipped proxy, `handoff pay` and its `--dry-run` always fail for a file with a few thousand
recipients.

The chain has the default account fee, and the sender has the total of the rows, whose recipients all exist.
--control addresses the node without the proxy.
"""

import os
import time

from harness.common import IS_CONTROL, SOURCE_DIRECTORY, Verdict, print_log, wait_until
from harness.loopback import Cluster, Node, run_main, start_nodes

ROW_COUNT, AMOUNT, ATTEMPT_COUNT = 3000, 100, 4
PROXY_CONFIG = SOURCE_DIRECTORY / "deploy/nginx.conf"


def start_proxy(cluster: Cluster, node: Node) -> str:
    (cluster.directory / "handoff.conf").write_text(
        PROXY_CONFIG.read_text().replace("127.0.0.1:7480", node.api_address)
    )
    temporary_paths = "".join(
        f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (cluster.directory / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; error_log stderr; events { worker_connections 4096; }"
        f"http {{ access_log off; {temporary_paths} include handoff.conf; }}"
    )
    cluster.spawn_process(
        ["nginx", "-p", cluster.directory, "-c", "nginx.conf", "-e", "stderr"], cluster.directory / "nginx.log"
    )
    url = "http://127.0.0.1:8080"
    wait_until(lambda: cluster.try_cli("status", "--node", url)[0] == 0, 20, "the proxy responds")
    return url


def run_test(cluster: Cluster) -> Verdict:
    nodes = [cluster.create_node() for _ in range(4)]
    recipients = [os.urandom(32).hex() for _ in range(ROW_COUNT)]
    cluster.create_genesis(nodes, balances=dict.fromkeys(recipients, 1) | {cluster.sender: ROW_COUNT * AMOUNT})
    start_nodes(nodes)
    url = nodes[0].url if IS_CONTROL else start_proxy(cluster, nodes[0])
    (cluster.directory / "payments.csv").write_text(
        "recipient,amount\n" + "".join(f"{recipient},{AMOUNT}\n" for recipient in recipients)
    )
    arguments = [
        "pay",
        "payments.csv",
        "--journal",
        "payments.journal",
        "--owner-key",
        cluster.sender_key_file,
        "--node",
        url,
    ]
    print_log("--dry-run:", cluster.try_cli(*arguments, "--dry-run"))
    for _ in range(ATTEMPT_COUNT):
        # The proxy's burst allowance refills in 2 s.
        time.sleep(3)
        exit_code, result = cluster.try_cli(*arguments)
        print_log("pay:", exit_code, result)
        if exit_code == 0:
            break
    return (
        exit_code != 0,
        f"the last exit code is {exit_code}, and the log has {nodes[0].get_status()['log_size']} of {ROW_COUNT} rows",
    )


run_main(run_test)
