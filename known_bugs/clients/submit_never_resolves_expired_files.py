"""Expected: `handoff submit` returns the position of each committed file, also after its expiry.

Actual: Through the shipped proxy, `handoff submit` of over about 600 expired files always exits with 6, although all
have committed.

--control submits the files before their expiry.
"""

import collections
import json
import subprocess
import time

from harness.common import IS_CONTROL, SOURCE_DIRECTORY, Command, HarnessError, Verdict, print_log
from harness.loopback import Cluster, Node, run_main, start_nodes

FILE_COUNT = 1000
PROXY_URL = "http://127.0.0.1:8080"
REPETITION_COUNT = 3


def start_proxy(cluster: Cluster, node: Node) -> None:
    shipped_text = (SOURCE_DIRECTORY / "deploy/nginx.conf").read_text().replace("127.0.0.1:7480", node.api_address)
    path = cluster.directory / "nginx.conf"
    path.write_text(
        f"daemon off; master_process off; pid {path}.pid; error_log /dev/null; events {{ worker_connections 1000; }}\n"
        f"http {{ access_log off; client_body_temp_path {path}.body; proxy_temp_path {path}.proxy;\n{shipped_text}}}"
    )
    cluster.spawn_process(["nginx", "-e", "/dev/null", "-c", path], cluster.directory / "nginx.log")


def run_test(cluster: Cluster) -> Verdict:
    nodes = [cluster.create_node() for _ in range(4)]
    cluster.create_genesis(nodes)
    start_nodes(nodes)
    start_proxy(cluster, nodes[0])
    transfers = [cluster.sign_transfer(expiry_ms=200_000 if IS_CONTROL else 10_000) for _ in range(FILE_COUNT)]
    results = nodes[0].send_request("/v1/transactions/batch", {"transactions": transfers})[1].get("results", [])
    if [result.get("status") for result in results] != ["committed"] * FILE_COUNT:
        raise HarnessError("the transfers did not commit")
    for index, transfer in enumerate(transfers):
        (cluster.directory / f"w{index}.json").write_text(json.dumps(transfer))
    time.sleep(11)
    command: Command = [
        cluster.program,
        "submit",
        "--json",
        "--node",
        PROXY_URL,
        *(f"w{index}.json" for index in range(FILE_COUNT)),
    ]
    resolved_files, exit_codes = set(), []
    for _ in range(REPETITION_COUNT):
        start_time = time.monotonic()
        result = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True, timeout=200)
        lines = list(map(json.loads, result.stdout.splitlines()))
        resolved_files |= {line["file"] for line in lines if "position" in line}
        counts = collections.Counter(
            "committed" if "position" in line else line["error"]["message"][-70:] for line in lines
        )
        print_log(f"exit code {result.returncode} after {time.monotonic() - start_time:.1f} s: {dict(counts)}")
        exit_codes.append(result.returncode)
        if result.returncode == 0:
            break
        time.sleep(5)
    return (
        exit_codes[-1] != 0,
        f"exit codes {exit_codes}; {len(resolved_files)} of {FILE_COUNT} committed files got their position in any run",
    )


run_main(run_test)
