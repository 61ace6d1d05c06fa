"""Payment files, backups and recoveries for the scripts about `handoff pay`."""

import json
import os
import shutil
import subprocess
from collections.abc import Sequence

from harness.common import Command, Json, Process
from harness.loopback import OPENING_BALANCE, Cluster, Node, start_nodes


def write_payments(cluster: Cluster, name: str, row_count: int, amount: int = 1) -> None:
    (cluster.directory / f"{name}.csv").write_text(
        "recipient,amount,reference\n"
        + "".join(f"{cluster.recipient},{amount},{name} {index}\n" for index in range(row_count))
    )


def start_payment(
    cluster: Cluster, name: str, nodes: Sequence[Node], environment: dict[str, str] | None = None
) -> Process:
    """Starts `handoff pay` for NAME.csv. Its results go to NAME.jsonl."""
    command: Command = [
        cluster.program,
        "pay",
        f"{name}.csv",
        "--journal",
        f"{name}.journal",
        "--owner-key",
        cluster.sender_key_file,
        "--json",
        *(f"--node={node.url}" for node in nodes),
    ]
    with open(cluster.directory / f"{name}.jsonl", "w") as results, open(cluster.directory / f"{name}.log", "w") as log:
        process = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=results,
            stderr=log,
            cwd=cluster.directory,
            env=os.environ | (environment or {}),
        )
    cluster.callback(process.wait)
    cluster.callback(process.kill)
    return process


def wait_for_payment(cluster: Cluster, name: str, process: Process) -> tuple[int, list[Json], str]:
    """Returns (exit code, the result of each row, the last line of standard error)."""
    exit_code = process.wait(180)
    results = [json.loads(line) for line in (cluster.directory / f"{name}.jsonl").read_text().splitlines()]
    return exit_code, results, "".join((cluster.directory / f"{name}.log").read_text().splitlines()[-1:])


def run_payment(cluster: Cluster, name: str, nodes: Sequence[Node]) -> tuple[int, list[Json], str]:
    return wait_for_payment(cluster, name, start_payment(cluster, name, nodes))


def get_received_amount(cluster: Cluster, node: Node) -> int:
    return int(node.send_request(f"/v1/accounts/{cluster.recipient}")[1]["balance"]) - OPENING_BALANCE


def stop_nodes(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.stop_node()


def take_backups(nodes: Sequence[Node], name: str = "backup") -> None:
    """Leaves the nodes stopped."""
    stop_nodes(nodes)
    for node in nodes:
        shutil.copytree(node.data_directory, node.directory / name)


def recover_from_backups(cluster: Cluster, nodes: Sequence[Node], name: str = "backup") -> Json:
    """Restores every node, follows docs/operators/recovery.md, and returns the plan."""
    stop_nodes(nodes)
    reports = [cluster.allocate_path("report") for _ in nodes]
    for node, report in zip(nodes, reports, strict=False):
        shutil.rmtree(node.data_directory)
        shutil.copytree(node.directory / name, node.data_directory)
        cluster.run_cli("recover", "report", "--config", node.config, "--output", report)
    plan = cluster.run_cli("recover", "plan", "--config", nodes[0].config, *reports)
    for node in nodes:
        cluster.run_cli(
            "recover", "apply", "--config", node.config, *reports, "--plan-hash", plan["plan_hash"], "--accept-loss"
        )
    start_nodes(nodes, 120)
    cluster.run_cli("wait", "--epoch", plan["first_trusted_epoch"], "--node", nodes[0].url)
    return plan
