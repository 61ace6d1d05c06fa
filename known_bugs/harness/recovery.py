"""Runs `handoff node` processes in private network and mount namespaces, commits transfers, and runs the recovery
commands.
"""

from __future__ import annotations

import hashlib
import http.client
import json
import os
import pathlib
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Sequence
from typing import Any

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from harness.common import BINARY_DIRECTORY, Json, Process, enter_namespaces, print_log
from harness.storage import get_recipient, wait_until

OPENING_BALANCE, RECIPIENT_COUNT = 10**12, 50
SENDER_KEY_PAIRS = [crypto_sign_seed_keypair(hashlib.sha256(b"sender %d" % index).digest()) for index in range(8)]


def get_program(name: str = "handoff") -> pathlib.Path:
    return BINARY_DIRECTORY / name


def try_command(*arguments: object, program: str = "handoff") -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [str(get_program(program)), *map(str, arguments)],
        capture_output=True,
        text=True,
        stdin=subprocess.DEVNULL,
        env={},
    )


def run_command(*arguments: object, program: str = "handoff") -> str:
    result = try_command(*arguments, program=program)
    if result.returncode:
        raise RuntimeError(
            f"exit code {result.returncode} from {[str(argument) for argument in arguments]}: "
            f"{result.stdout[-800:]} {result.stderr[-800:]}"
        )
    return result.stdout


def sign_transfer(chain_id: bytes, recipient: bytes | None = None, amount: int = 1, lifetime_ms: int = 120_000) -> Json:
    recipient, key_pair = recipient or get_recipient(random.randrange(RECIPIENT_COUNT)), random.choice(SENDER_KEY_PAIRS)
    nonce, expires_at_ms = random.getrandbits(63), int(time.time() * 1000) + lifetime_ms
    encoded_action = b"\0" + recipient + amount.to_bytes(16, "little") + struct.pack("<I", 0)
    digest = hashlib.sha256(
        b"handoff/transaction/v1" + chain_id + key_pair[0] + struct.pack("<QQ", nonce, expires_at_ms) + encoded_action
    ).digest()
    action = {"type": "transfer", "recipient": recipient.hex(), "amount": str(amount), "reference": ""}
    body = {"sender": key_pair[0].hex(), "nonce": str(nonce), "expires_at_ms": expires_at_ms, "action": action}
    return {"body": body, "signature": crypto_sign(digest, key_pair[1])[:64].hex()}


class Node:
    process: Process

    def __init__(self, cluster: Cluster, settings: Json) -> None:
        self.cluster, self.index, self.program = cluster, len(cluster.nodes), cluster.program
        self.directory = cluster.directory / f"node{self.index}"
        self.config, self.log, self.data_directory, self.owner_key, self.vote_counter = (
            self.directory / name for name in ("config.toml", "node.log", "data", "owner.key", "node.key.counter")
        )
        self.peer_address, self.api_port = f"127.0.0.1:{cluster.allocate_port()}", cluster.allocate_port()
        self.url = f"http://127.0.0.1:{self.api_port}"
        self.settings: Json = {
            "listen_address": self.peer_address,
            "api_address": f"127.0.0.1:{self.api_port}",
            "genesis_file": "../genesis.json",
            "balances_file": "../balances.csv",
        }
        self.directory.mkdir()
        self.update_settings(**settings)
        self.run_command("keys", "generate")
        self.account = run_command(
            "keys", "generate-owner", "--output", self.owner_key, "--field", "account", program=self.program
        ).strip()

    def update_settings(self, **settings: Any) -> None:
        """A value of None removes the key. The change applies from the next start."""
        self.settings.update(settings)

        def format_name(name: str) -> str:
            return "limits.snapshot_interval" if name == "snapshot_interval" else name

        def format_table(table: Json) -> str:
            return "".join(
                f"{format_name(name)} = {json.dumps(value)}\n"
                for name, value in table.items()
                if value is not None and name != "stores"
            )

        self.config.write_text(
            format_table(self.settings)
            + "".join("\n[[stores]]\n" + format_table(store) for store in self.settings.get("stores") or [])
        )

    def run_command(self, *arguments: object) -> str:
        return run_command(*arguments, "--config", self.config, program=self.program)

    def try_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return try_command(*arguments, "--config", self.config, program=self.program)

    def start_process(self, *options: str) -> None:
        with open(self.log, "a") as log:
            command = [str(get_program(self.program)), "node", "--config", str(self.config), *options]
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={"NO_COLOR": "1"}
            )
        self.cluster.processes.append(self.process)

    def is_running(self) -> bool:
        return hasattr(self, "process") and self.process.poll() is None

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(60)

    def send_request(self, path: str, body: Json | None = None, timeout_s: float = 15) -> tuple[int | None, Json]:
        """Returns (HTTP status, JSON body), or (0, {}) after a connection error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=timeout_s)
        try:
            connection.request("GET" if body is None else "POST", path, json.dumps(body) if body else None)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, ValueError, http.client.HTTPException):
            return 0, {}
        finally:
            connection.close()

    def fetch_status(self) -> Json:
        """Returns {} if the node does not respond."""
        return self.send_request("/v1/status", timeout_s=5)[1]

    def get_status(self) -> Json:
        return wait_until(self.fetch_status, 60, f"node {self.index} has no status")

    def wait_until_ready(self, timeout_s: float = 120) -> None:
        wait_until(lambda: self.fetch_status().get("is_ready"), timeout_s, f"node {self.index} is not ready")

    def wait_for_epoch(self, epoch: int, timeout_s: float = 120) -> None:
        wait_until(
            lambda: self.fetch_status().get("local_epoch", -1) >= epoch,
            timeout_s,
            f"node {self.index} does not reach epoch {epoch}",
        )

    def take_backup(self, name: str = "backup") -> None:
        """Copies the data directory of the paused process, which equals an atomic file system snapshot."""
        if is_running := self.is_running():
            self.process.send_signal(signal.SIGSTOP)
            os.waitpid(self.process.pid, os.WUNTRACED)
        shutil.copytree(self.data_directory, self.directory / name)
        if is_running:
            self.process.send_signal(signal.SIGCONT)

    def delete_data(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def restore_backup(self, name: str = "backup") -> None:
        self.delete_data()
        shutil.copytree(self.directory / name, self.data_directory)

    def read_log(self) -> str:
        return self.log.read_text(errors="replace") if self.log.exists() else ""


class Cluster:
    def __init__(self, program: str = "handoff") -> None:
        self.directory, self.program = pathlib.Path(tempfile.mkdtemp(prefix="handoff-recovery-")), program
        self.nodes: list[Node] = []
        self.processes: list[Process] = []
        self.next_port, self.report_count, self.chain_name = 20000, 0, "recovery"

    def allocate_port(self) -> int:
        self.next_port += 1
        return self.next_port

    def add_node(self, **settings: Any) -> Node:
        self.nodes.append(Node(self, settings))
        return self.nodes[-1]

    def create_genesis(
        self, validators: Sequence[Node], stakes: Sequence[int] | None = None, **parameters: Any
    ) -> None:
        directory, program = self.directory, self.program
        parameters = {"transaction_fee": "0"} | parameters
        for node, stake in zip(validators, stakes or [1000] * len(validators), strict=False):
            node.run_command(
                "genesis",
                "register",
                "--chain-name",
                self.chain_name,
                "--account",
                node.account,
                "--stake",
                stake,
                "--address",
                node.peer_address,
                "--output",
                node.directory / "registration.json",
            )
        accounts = (
            [key_pair[0].hex() for key_pair in SENDER_KEY_PAIRS]
            + [node.account for node in self.nodes]
            + [get_recipient(index).hex() for index in range(RECIPIENT_COUNT)]
        )
        (directory / "balances.csv").write_text(
            "account,balance\n" + "".join(f"{account},{OPENING_BALANCE}\n" for account in sorted(accounts))
        )
        (directory / "parameters.toml").write_text(
            "".join(f"{name} = {json.dumps(value)}\n" for name, value in parameters.items())
        )
        run_command(
            "genesis",
            "spec",
            "--chain-name",
            self.chain_name,
            "--balances",
            directory / "balances.csv",
            "--parameters",
            directory / "parameters.toml",
            "--output",
            directory / "spec.json",
            *(node.directory / "registration.json" for node in validators),
            program=program,
        )
        self.chain_name = json.loads((directory / "spec.json").read_text())["chain_name"]
        self.chain_id = hashlib.sha256(b"handoff/chain/v1" + self.chain_name.encode()).digest()
        for node in validators:
            node.run_command(
                "genesis", "deal", "--spec", directory / "spec.json", "--output", node.directory / "dealing.json"
            )
        run_command(
            "genesis",
            "finalize",
            "--spec",
            directory / "spec.json",
            "--output",
            directory / "genesis.json",
            *(node.directory / "dealing.json" for node in validators),
            program=program,
        )

    def commit_transfers(self, nodes: Sequence[Node], transfer_count: int, timeout_s: float = 90) -> None:
        for start in range(0, transfer_count, 1000):
            transactions = [sign_transfer(self.chain_id) for _ in range(min(1000, transfer_count - start))]

            def submit_batch() -> bool | list[Json]:
                status, body = random.choice(nodes).send_request(
                    "/v1/transactions/batch", {"transactions": transactions}
                )
                return status == 200 and all("position" in result for result in body["results"]) and body["results"]

            wait_until(submit_batch, timeout_s, "the batch does not commit")

    def force_handoff(self, validators: Sequence[Node]) -> None:
        """Freezes the current epoch by the votes of three of the running `validators`, and waits for the next one."""
        epoch = (
            wait_until(lambda: validators[0].send_request("/v1/epoch")[1].get("epoch", -1) + 1, 60, "no current epoch")
            - 1
        )
        for node in validators[:3]:
            run_command(
                "governance",
                "vote",
                "freeze-now",
                "--owner-key",
                node.owner_key,
                "--epoch",
                epoch,
                "--node",
                node.url,
                program=node.program,
            )
        for node in validators:
            node.wait_for_epoch(epoch + 1)

    def write_report(self, node: Node, *options: object) -> pathlib.Path:
        self.report_count += 1
        path = self.directory / f"report{self.report_count}-node{node.index}.json"
        node.run_command("recover", "report", "--output", path, *options)
        return path

    def write_reports(self, nodes: Sequence[Node], intact_nodes: Sequence[Node] = ()) -> list[pathlib.Path]:
        """Writes the reports with --intact after all others."""
        return [
            self.write_report(node, *["--intact"] * (node in intact_nodes))
            for node in sorted(nodes, key=lambda node: node in intact_nodes)
        ]

    def compute_plan(self, node: Node, reports: Sequence[pathlib.Path]) -> Json:
        return json.loads(node.run_command("recover", "plan", "--json", *reports))

    def apply_plan(self, nodes: Sequence[Node], plan: Json, reports: Sequence[pathlib.Path]) -> None:
        for node in nodes:
            node.run_command(
                "recover",
                "apply",
                "--plan-hash",
                plan["plan_hash"],
                *["--accept-loss"] * bool(plan["possible_loss"]),
                *reports,
            )

    def recover_chain(self, nodes: Sequence[Node], intact_nodes: Sequence[Node] = ()) -> Json:
        """Runs steps 2 to 5 of docs/operators/recovery.md on the stopped `nodes`, and returns the plan."""
        reports = self.write_reports(nodes, intact_nodes)
        plan = self.compute_plan(nodes[0], reports)
        print_log(
            "plan:",
            {
                name: plan.get(name)
                for name in ("epoch", "height", "log_size", "is_lossless", "possible_loss", "first_trusted_epoch")
            },
        )
        self.apply_plan(nodes, plan, reports)
        return plan

    def remove_all(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)


def start_nodes(nodes: Sequence[Node], *options: str) -> None:
    for node in nodes:
        node.start_process(*options)
    for node in nodes:
        node.wait_until_ready()


def stop_nodes(nodes: Sequence[Node], signal_number: int = signal.SIGTERM) -> None:
    running = [node for node in nodes if node.is_running()]
    for node in running:
        node.process.send_signal(signal_number)
    for node in running:
        node.process.wait(60)


def run_test(check_cluster: Callable[[Cluster], str | None], program: str = "handoff") -> None:
    """`check_cluster` returns the evidence of a bug, or None.

    The exit code is 1, 0, or 2 after a failure of the set-up.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = None
    try:
        enter_namespaces()
        cluster = Cluster(program)
        evidence = check_cluster(cluster)
    except Exception:
        for node in cluster.nodes if cluster else []:
            print(f"node {node.index}:", *node.read_log().splitlines()[-8:], sep="\n  ")
        traceback.print_exc()
        print("ERROR: the set-up failed", flush=True)
        sys.exit(2)
    finally:
        if cluster:
            cluster.remove_all()
    print(f"BUG: {evidence}" if evidence else "OK")
    sys.exit(1 if evidence else 0)
