"""Creates a chain by the genesis ceremony, and runs its nodes as processes in private network and mount namespaces."""

from __future__ import annotations

import concurrent.futures
import contextlib
import hashlib
import http.client
import itertools
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Sequence
from typing import Any

from nacl.signing import SigningKey

from harness.common import BINARY_DIRECTORY, Command, HarnessError, Json, Process, Verdict, enter_namespaces, wait_until

OPENING_BALANCE = 10**12
S3_CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test-access-key", "AWS_SECRET_ACCESS_KEY": "test-secret-key"}


def run_main(test_function: Callable[[Cluster], Verdict]) -> None:
    """test_function takes a Cluster, and returns (whether the bug shows, evidence)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        enter_namespaces()
        with Cluster() as cluster:
            try:
                has_bug, evidence = test_function(cluster)
            except Exception:
                cluster.print_log_tails()
                raise
    except Exception:
        traceback.print_exc()
        print("ERROR: the set-up failed")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {evidence}")
    sys.exit(1 if has_bug else 0)


class Node:
    process: Process
    signer_address: str

    def __init__(
        self, cluster: Cluster, has_remote_signer: bool = False, standby_of: Node | None = None, role: str = "validator"
    ) -> None:
        index = len(cluster.nodes)
        self.cluster, self.name, self.ip_address = cluster, f"node{index}", f"127.0.0.{10 + index}"
        self.directory, self.program = cluster.directory / self.name, cluster.program
        self.environment: dict[str, str] = {}
        self.peer_address, self.api_address = f"{self.ip_address}:7400", f"{self.ip_address}:7480"
        self.registered_address, self.url = self.peer_address, f"http://{self.api_address}"
        self.config = self.key_config = self.directory / "config.toml"
        self.data_directory, self.log_path = self.directory / "data", self.directory / "node.log"
        self.has_remote_signer, self.standby_of = has_remote_signer, standby_of
        self.signer_address = standby_of.signer_address if standby_of else f"{self.ip_address}:7410"
        addresses = ["--listen-address", self.peer_address, "--api-address", self.api_address]
        arguments = [f"--seed={node.peer_address}" for node in cluster.nodes[:4]] + ["--role", role] * (
            role != "validator"
        )
        arguments += ["--remote-signer", self.signer_address] * bool(has_remote_signer or standby_of)
        cluster.run_cli("config", "init", "--config", self.config, *addresses, *arguments)
        if has_remote_signer:
            self.key_config = self.directory / "signer" / "config.toml"
            cluster.run_cli(
                "config",
                "init",
                "--config",
                self.key_config,
                "--signer-listen-address",
                self.signer_address,
                *addresses,
            )
        if not standby_of:
            cluster.run_cli("keys", "generate", "--config", self.key_config)
        if has_remote_signer:
            shutil.move(self.key_config.with_name("data"), self.data_directory)
        self.owner_key = self.directory / "owner.key"
        self.account = cluster.run_cli("keys", "generate-owner", "--output", self.owner_key)["account"]

    def set_config_value(self, name: str, value: object) -> None:
        """Replaces the key `name` in config.toml, or adds it at the top level."""
        line, text = f"{name} = {json.dumps(value)}", self.config.read_text()
        new_text, replacement_count = re.subn(rf"(?m)^{name} = .*$", line, text)
        self.config.write_text(new_text if replacement_count else f"{line}\n{text}")

    def add_store(self, **settings: Any) -> None:
        with self.config.open("a") as file:
            file.write(
                "\n[[stores]]\n" + "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
            )

    def install_genesis(self) -> None:
        for directory in {self.directory, self.key_config.parent}:
            for name in ("genesis.json", "balances.csv"):
                shutil.copy(self.cluster.directory / name, directory)
        if self.has_remote_signer:
            self.cluster.run_cli("signer", "init", "--config", self.key_config)
            self.start_signer()
        if self.has_remote_signer or self.standby_of:
            shutil.copy((self.standby_of or self).key_config.with_name("connection.key"), self.directory)

    def start_signer(self) -> None:
        self.signer_process = self.cluster.spawn_process(
            [self.program, "signer", "run", "--config", self.key_config], self.directory / "signer.log"
        )

    def start_node(self, *arguments: str | pathlib.Path, prefix: Sequence[str] = ()) -> None:
        command = [*prefix, self.program, "node", "--config", self.config, *arguments]
        self.process = self.cluster.spawn_process(command, self.log_path, self.environment)

    def stop_node(self, signal_number: int = signal.SIGTERM) -> None:
        self.process.send_signal(signal_number)
        self.process.wait(30)

    def send_request(self, path: str, body: Json | None = None, timeout_s: float = 12) -> tuple[int | None, Json]:
        """Returns (HTTP status, JSON body), or (None, {}) without a response."""
        connection = http.client.HTTPConnection(self.api_address, timeout=timeout_s)
        try:
            connection.request("POST" if body else "GET", path, json.dumps(body) if body else None)
            response = connection.getresponse()
            return response.status, json.load(response)
        except (OSError, ValueError, http.client.HTTPException):
            return None, {}
        finally:
            connection.close()

    def get_status(self) -> Json:
        return self.send_request("/v1/status", timeout_s=3)[1]

    def is_ready(self) -> bool | None:
        return self.get_status().get("is_ready")

    def is_voting(self) -> bool | None:
        status = self.get_status()
        return status.get("is_ready") and status["recovery"] == "recovered"


class Cluster(contextlib.ExitStack):
    def __init__(self) -> None:
        super().__init__()
        self.directory = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory(prefix="handoff-")))
        self.nodes: list[Node] = []
        self.file_numbers, self.program = itertools.count(), BINARY_DIRECTORY / "handoff"
        self.chain_name, self.sender_key = "test-chain", SigningKey.generate()
        self.sender, self.recipient = (
            bytes(self.sender_key.verify_key).hex(),
            bytes(SigningKey.generate().verify_key).hex(),
        )
        self.sender_key_file = self.directory / "sender.key"
        self.sender_key_file.touch(0o600)
        self.sender_key_file.write_text(
            json.dumps({"format_version": 1, "kind": "owner", "seeds": [bytes(self.sender_key).hex()]})
        )

    def try_cli(self, *arguments: object, timeout_s: float = 120) -> tuple[int, Json]:
        """Returns (exit code, last JSON line of standard output)."""
        result = subprocess.run(
            [self.program, *map(str, arguments), "--json"],
            capture_output=True,
            text=True,
            timeout=timeout_s,
            stdin=subprocess.DEVNULL,
            cwd=self.directory,
            env=os.environ | S3_CREDENTIALS,
        )
        try:
            return result.returncode, json.loads(result.stdout.rstrip("\n").split("\n")[-1])
        except ValueError:
            return result.returncode, {"error": {"message": result.stderr[-500:]}}

    def run_cli(self, *arguments: object, **options: Any) -> Json:
        exit_code, result = self.try_cli(*arguments, **options)
        if exit_code:
            raise HarnessError(f"handoff {arguments[0]} {arguments[1]} exited with {exit_code}: {result}")
        return result

    def allocate_path(self, prefix: str) -> pathlib.Path:
        return self.directory / f"{prefix}{next(self.file_numbers)}"

    def spawn_process(
        self, command: Command, log_path: pathlib.Path, environment: dict[str, str] | None = None
    ) -> Process:
        with open(log_path, "ab") as log_file:
            process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                cwd=self.directory,
                env=os.environ | S3_CREDENTIALS | (environment or {}),
            )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def print_log_tails(self, line_count: int = 6) -> None:
        for node in self.nodes:
            if node.log_path.exists():
                print(
                    f"--- {node.name}",
                    *(line[:400] for line in node.log_path.read_text().splitlines()[-line_count:]),
                    sep="\n",
                )

    def create_node(self, **options: Any) -> Node:
        self.nodes.append(Node(self, **options))
        return self.nodes[-1]

    def register_host_name(self, nodes: Sequence[Node]) -> None:
        """Registers the first of `nodes` under a name that resolves to all of them in this mount namespace."""
        hosts_file = self.directory / "hosts"
        hosts_file.write_text(
            "127.0.0.1 localhost\n" + "".join(f"{node.ip_address} validator.test\n" for node in nodes)
        )
        subprocess.run(["mount", "--bind", hosts_file, "/etc/hosts"], check=True)
        nodes[0].registered_address = "validator.test:7400"

    def mount_fuse(self, backing_directory: pathlib.Path, mount_point: pathlib.Path) -> Process:
        """Returns the FUSE server.

        While it has SIGSTOP, every access blocks, as on a hard NFS mount without its server.
        """
        mount_point.mkdir()
        server = self.spawn_process(["bindfs", "-f", backing_directory, mount_point], self.directory / "bindfs.log")
        wait_until(mount_point.is_mount, 10, f"{mount_point.name} is mounted")
        self.callback(lambda: subprocess.run(["umount", "--lazy", mount_point]))
        return server

    def pause_process(self, process: Process) -> None:
        process.send_signal(signal.SIGSTOP)
        self.callback(process.send_signal, signal.SIGCONT)

    def create_genesis(
        self,
        validators: Sequence[Node],
        stakes: Sequence[int] | None = None,
        balances: dict[str, int] | None = None,
        **parameters: Any,
    ) -> None:
        """Funds self.sender, each node's owner and the accounts in `balances`, and installs the genesis on every
        node.
        """
        balances_file, parameters_file, spec = (
            self.directory / name for name in ("balances.csv", "parameters.toml", "spec.json")
        )
        rows = dict.fromkeys([self.sender, self.recipient, *(node.account for node in self.nodes)], OPENING_BALANCE) | (
            balances or {}
        )
        balances_file.write_text("".join(f"{account},{balance}\n" for account, balance in rows.items()))
        parameters_file.write_text(
            "".join(
                f"{name} = {json.dumps(value)}\n" for name, value in ({"transaction_fee": "0"} | parameters).items()
            )
        )
        for node, stake in zip(validators, stakes or itertools.repeat(1000), strict=False):
            self.run_cli(
                "genesis",
                "register",
                "--config",
                node.key_config,
                "--chain-name",
                self.chain_name,
                "--account",
                node.account,
                "--stake",
                stake,
                "--address",
                node.registered_address,
                "--output",
                node.directory / "registration.json",
            )
        self.run_cli(
            "genesis",
            "spec",
            "--chain-name",
            self.chain_name,
            "--balances",
            balances_file,
            "--parameters",
            parameters_file,
            "--output",
            spec,
            *(node.directory / "registration.json" for node in validators),
        )
        self.chain_name = json.loads(spec.read_text())["chain_name"]
        self.chain_id = hashlib.sha256(b"handoff/chain/v1" + self.chain_name.encode()).digest()
        for node in validators:
            self.run_cli(
                "genesis",
                "deal",
                "--config",
                node.key_config,
                "--spec",
                spec,
                "--output",
                node.directory / "dealing.json",
            )
        self.run_cli(
            "genesis",
            "finalize",
            "--spec",
            spec,
            "--output",
            self.directory / "genesis.json",
            *(node.directory / "dealing.json" for node in validators),
        )
        for node in self.nodes:
            node.install_genesis()

    def sign_action(self, action: Json, encoded_action: bytes, expiry_ms: int = 60000) -> Json:
        nonce, expires_at_ms = int.from_bytes(os.urandom(8), "little"), int(time.time() * 1000) + expiry_ms
        encoded_body = (
            bytes.fromhex(self.sender)
            + nonce.to_bytes(8, "little")
            + expires_at_ms.to_bytes(8, "little")
            + encoded_action
        )
        digest = hashlib.sha256(b"handoff/transaction/v1" + self.chain_id + encoded_body).digest()
        return {
            "body": {"sender": self.sender, "nonce": str(nonce), "expires_at_ms": expires_at_ms, "action": action},
            "signature": self.sender_key.sign(digest).signature.hex(),
        }

    def sign_transfer(self, recipient: str | None = None, **options: Any) -> Json:
        recipient = recipient or self.recipient
        encoded_action = b"\0" + bytes.fromhex(recipient) + (1).to_bytes(16, "little") + bytes(4)
        return self.sign_action(
            {"type": "transfer", "recipient": recipient, "amount": "1", "reference": ""}, encoded_action, **options
        )

    def commit_transfer(self, node: Node, timeout_s: float = 12) -> Json | None:
        """Returns the result of a new transfer if it commits within timeout_s, and otherwise None."""
        result = node.send_request("/v1/transactions", self.sign_transfer(), timeout_s)[1]
        return result if result.get("status") == "committed" else None

    def fill_log(self, node: Node, entry_count: int) -> None:
        """Submits transfers until the log of `node` has at least entry_count entries."""

        def submit_batch(_: object) -> tuple[int | None, Json]:
            return node.send_request(
                "/v1/transactions/batch", {"transactions": [self.sign_transfer() for _ in range(1000)]}
            )

        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            wait_until(
                lambda: node.get_status()["log_size"] >= entry_count or not list(pool.map(submit_batch, range(2))),
                120,
                f"log_size reaches {entry_count}",
                interval_s=0,
            )


def start_nodes(nodes: Sequence[Node], timeout_s: float = 60) -> None:
    for node in nodes:
        node.start_node()
    for node in nodes:
        wait_until(node.is_voting, timeout_s, f"{node.name} votes")
