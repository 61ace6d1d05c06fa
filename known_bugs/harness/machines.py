"""Creates a chain by the genesis ceremony, and runs each node and signer on a simulated machine.

A machine has its own network namespace, host name, boot id and /dev/shm. A bridge connects the machines."""

from __future__ import annotations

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
import uuid
from collections.abc import Callable, Sequence
from typing import Any

from nacl.signing import SigningKey

from harness.common import BINARY_DIRECTORY, Command, HarnessError, Json, Process, Verdict, require_value, wait_until

OPENING_BALANCE = 10**12
SUBNET = "10.90.0"


def run_command(*arguments: object, **options: Any) -> None:
    subprocess.run(list(map(str, arguments)), check=True, text=True, **options)


def enter_namespaces() -> None:
    """Executes the script again in new network and mount namespaces, and creates the bridge."""
    if os.environ.get("NAMESPACE_PROCESS_ID") != str(os.getpid()):
        run_command("unshare", "--net", "--mount", "true")
        os.environ["NAMESPACE_PROCESS_ID"] = str(os.getpid())
        os.execvp(
            "unshare", ["unshare", "--net", "--mount", "--propagation", "private", sys.executable, "-B", *sys.argv]
        )
    for path in ("/dev/shm", "/run"):
        run_command("mount", "-t", "tmpfs", "tmpfs", path)
    run_command(
        "ip",
        "-batch",
        "-",
        input=f"link set lo up\nlink add br0 type bridge\naddr add {SUBNET}.1/24 dev br0\nlink set br0 up\n",
    )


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
            finally:
                if log_directory := os.environ.get("LOG_DIRECTORY"):
                    os.makedirs(log_directory, exist_ok=True)
                    for path in cluster.directory.glob("*.log"):
                        shutil.copy(path, log_directory)
    except Exception:
        traceback.print_exc()
        print("ERROR: the set-up failed")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {evidence}")
    sys.exit(1 if has_bug else 0)


class Machine:
    process: Process
    subcommand: tuple[str, ...]

    def __init__(self, cluster: Cluster, name: str) -> None:
        index = len(cluster.machines)
        cluster.machines.append(self)
        self.cluster, self.name, self.ip_address = cluster, name, f"{SUBNET}.{10 + index}"
        self.directory, self.log_path = cluster.directory / name, cluster.directory / f"{name}.log"
        self.config, self.program = self.directory / "config.toml", cluster.program
        self.boot_id_path, self.memory_directory = (
            cluster.directory / f"{name}.random" / "boot_id",
            pathlib.Path("/run") / f"{name}.shm",
        )
        self.directory.mkdir()
        self.boot_id_path.parent.mkdir()
        self.reset_memory()
        run_command(
            "ip",
            "-batch",
            "-",
            input=(
                f"netns add {name}\nlink add v{index} type veth peer name eth0 netns {name}\nlink set v{index} master "
                "br0 up\n"
            ),
        )
        run_command(
            "ip",
            "-n",
            name,
            "-batch",
            "-",
            input=f"link set lo up\naddr add {self.ip_address}/24 dev eth0\nlink set eth0 up\n",
        )

    def reset_memory(self) -> None:
        """Has the effect of a reboot on the boot id and on /dev/shm. The machine must run no process."""
        self.boot_id_path.write_text(f"{uuid.uuid4()}\n")
        shutil.rmtree(self.memory_directory, ignore_errors=True)
        self.memory_directory.mkdir()
        self.memory_directory.chmod(0o1777)

    def build_prefix(self) -> list[str]:
        # The program takes a mount over the file alone for a container, whose boot id is unknown.
        script = (
            f"hostname {self.name} && mount --bind {self.boot_id_path.parent} /proc/sys/kernel/random && "
            f'mount --bind {self.memory_directory} /dev/shm && cd {self.directory} && exec "$@"'
        )
        return ["ip", "netns", "exec", self.name, "unshare", "--uts", "sh", "-c", script, "sh"]

    def try_cli(self, *arguments: object, **options: Any) -> tuple[int, Json]:
        return self.cluster.try_cli(*arguments, machine=self, **options)

    def run_cli(self, *arguments: object, **options: Any) -> Json:
        return self.cluster.run_cli(*arguments, machine=self, **options)

    def start_process(self, *arguments: str | pathlib.Path, environment: dict[str, str] | None = None) -> None:
        command = [*self.build_prefix(), self.program, *self.subcommand, "--config", self.config, *arguments]
        self.process = self.cluster.spawn_process(command, self.log_path, environment)

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        self.process.send_signal(signal_number)
        self.process.wait(30)

    def is_running(self) -> bool:
        return hasattr(self, "process") and self.process.poll() is None

    def set_partition(self, other_machines: Sequence[Machine]) -> None:
        """Drops all packets to and from other_machines. An empty list ends the partition."""
        addresses = ", ".join(machine.ip_address for machine in other_machines)
        rules = "flush ruleset\n" + bool(addresses) * (
            "table inet faults "
            f"{{\nchain input {{\ntype filter hook input priority 0\nip saddr {{ {addresses} }} drop\n}}\n"
            f"chain output {{\ntype filter hook output priority 0\nip daddr {{ {addresses} }} drop\n}}\n}}\n"
        )
        run_command("ip", "netns", "exec", self.name, "nft", "-f", "-", input=rules)

    def find_log_lines(self, pattern: str) -> list[str]:
        return [line for line in self.log_path.read_text().splitlines() if re.search(pattern, line)]

    def install_genesis(self) -> None:
        for name in ("genesis.json", "balances.csv"):
            shutil.copy(self.cluster.directory / name, self.directory)


class Signer(Machine):
    subcommand = ("signer", "run")

    def __init__(self, cluster: Cluster, name: str, api_address: str) -> None:
        super().__init__(cluster, name)
        self.address, self.record_path = f"{self.ip_address}:7410", self.directory / "signer.record"
        self.run_cli("config", "init", "--signer-listen-address", self.address, "--api-address", api_address)

    def replace_record(self) -> None:
        self.record_path.rename(self.cluster.allocate_path("old_record"))
        self.run_cli("signer", "init")


class Node(Machine):
    subcommand = ("node",)
    owner_key: pathlib.Path
    account: str

    def __init__(
        self, cluster: Cluster, has_signer: bool = False, standby_of: Node | None = None, role: str = "validator"
    ) -> None:
        super().__init__(cluster, f"node{len(cluster.nodes)}")
        self.peer_address, self.api_address = f"{self.ip_address}:7400", f"{self.ip_address}:7480"
        self.url, self.data_directory, self.standby_of = (
            f"http://{self.api_address}",
            self.directory / "data",
            standby_of,
        )
        self.optional_signer: Signer | None = (
            standby_of.signer
            if standby_of
            else Signer(cluster, f"signer{len(cluster.nodes)}", self.api_address)
            if has_signer
            else None
        )
        self.key_machine, self.registered_address = self.optional_signer or self, self.peer_address
        arguments = [f"--seed={node.peer_address}" for node in cluster.nodes[:4]] + ["--role", role] * (
            role != "validator"
        )
        arguments += ["--remote-signer", self.signer.address] if self.optional_signer else []
        self.run_cli(
            "config", "init", "--listen-address", self.peer_address, "--api-address", self.api_address, *arguments
        )
        if standby_of:
            self.owner_key, self.account = standby_of.owner_key, standby_of.account
            cluster.register_host_name([standby_of, self])
            return
        self.key_machine.run_cli("keys", "generate")
        if has_signer:
            shutil.move(self.signer.directory / "data", self.data_directory)
        self.owner_key = self.directory / "owner.key"
        self.account = self.run_cli("keys", "generate-owner", "--output", self.owner_key)["account"]

    @property
    def signer(self) -> Signer:
        return require_value(self.optional_signer, f"{self.name} has a signer")

    def install_genesis(self) -> None:
        super().install_genesis()
        if self.optional_signer and not self.standby_of:
            self.signer.install_genesis()
            self.signer.run_cli("signer", "init")
            self.signer.start_process()
        if self.optional_signer:
            shutil.copy(self.signer.directory / "connection.key", self.directory)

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

    def get_summary(self) -> Json:
        status = self.get_status()
        names = (
            "local_epoch",
            "phase",
            "height",
            "is_ready",
            "is_standby",
            "recovery",
            "record_freshness",
            "not_ready_reason",
        )
        return {name: status.get(name) for name in names}

    def is_voting(self) -> bool | None:
        status = self.get_status()
        return status.get("is_ready") and status["recovery"] == "recovered" and not status.get("is_standby")

    def is_ready_standby(self) -> bool | None:
        status = self.get_status()
        return status.get("is_ready") and status.get("is_standby")

    def prove_keys(self) -> pathlib.Path:
        path = self.cluster.allocate_path("keys")
        self.key_machine.run_cli(
            "keys", "prove", "--chain-name", self.cluster.chain_name, "--account", self.account, "--output", path
        )
        return path

    def rotate_keys(self, keys_path: pathlib.Path, *arguments: object) -> int:
        """Returns the effective epoch."""
        return self.run_cli(
            "validator",
            "rotate-keys",
            "--node",
            self.url,
            "--owner-key",
            self.owner_key,
            "--keys",
            keys_path,
            *arguments,
        )["effective_epoch"]


class Cluster(contextlib.ExitStack):
    def __init__(self) -> None:
        super().__init__()
        self.directory = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory(prefix="handoff-")))
        self.nodes: list[Node] = []
        self.machines: list[Machine] = []
        self.file_numbers = itertools.count()
        self.program = BINARY_DIRECTORY / "handoff"
        self.chain_name, self.sender_key = "test-chain", SigningKey.generate()
        self.sender, self.recipient = (
            bytes(self.sender_key.verify_key).hex(),
            bytes(SigningKey.generate().verify_key).hex(),
        )
        self.hosts_file = self.directory / "hosts"
        self.hosts_file.write_text("127.0.0.1 localhost\n")
        run_command("mount", "--bind", self.hosts_file, "/etc/hosts")

    def try_cli(self, *arguments: object, machine: Machine | None = None, timeout_s: float = 120) -> tuple[int, Json]:
        """Returns (exit code, last JSON line of standard output)."""
        command = [*machine.build_prefix(), machine.program] if machine else [self.program]
        result = subprocess.run(
            [*command, *map(str, arguments), "--json"],
            capture_output=True,
            text=True,
            timeout=timeout_s,
            stdin=subprocess.DEVNULL,
            cwd=self.directory,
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
                env=os.environ | (environment or {}),
            )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def print_log_tails(self, line_count: int = 6) -> None:
        for machine in self.machines:
            if machine.log_path.exists():
                print(
                    f"--- {machine.name}",
                    *(line[:400] for line in machine.log_path.read_text().splitlines()[-line_count:]),
                    sep="\n",
                )

    def create_node(self, **options: Any) -> Node:
        self.nodes.append(Node(self, **options))
        return self.nodes[-1]

    def register_host_name(self, nodes: Sequence[Node]) -> None:
        """Registers the first of `nodes` under a name that resolves to all of them."""
        host_name = f"{nodes[0].name}.validator.test"
        with self.hosts_file.open("a") as file:
            file.writelines(f"{node.ip_address} {host_name}\n" for node in nodes)
        nodes[0].registered_address = f"{host_name}:7400"

    def create_genesis(
        self, validators: Sequence[Node], stakes: Sequence[int] | None = None, **parameters: Any
    ) -> None:
        """Funds self.sender and each node's owner, installs the genesis on every machine, and starts the signers."""
        balances_file, parameters_file, spec = (
            self.directory / name for name in ("balances.csv", "parameters.toml", "spec.json")
        )
        accounts = dict.fromkeys([self.sender, self.recipient, *(node.account for node in self.nodes)])
        balances_file.write_text("".join(f"{account},{OPENING_BALANCE}\n" for account in accounts))
        parameters_file.write_text(
            "".join(
                f"{name} = {json.dumps(value)}\n" for name, value in ({"transaction_fee": "0"} | parameters).items()
            )
        )
        for node, stake in zip(validators, stakes or itertools.repeat(1000), strict=False):
            node.key_machine.run_cli(
                "genesis",
                "register",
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
            node.key_machine.run_cli("genesis", "deal", "--spec", spec, "--output", node.directory / "dealing.json")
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

    def sign_transfer(self, expiry_ms: int = 60000) -> Json:
        nonce, expires_at_ms = int.from_bytes(os.urandom(8), "little"), int(time.time() * 1000) + expiry_ms
        encoded_action = b"\0" + bytes.fromhex(self.recipient) + (1).to_bytes(16, "little") + bytes(4)
        encoded_body = (
            bytes.fromhex(self.sender)
            + nonce.to_bytes(8, "little")
            + expires_at_ms.to_bytes(8, "little")
            + encoded_action
        )
        digest = hashlib.sha256(b"handoff/transaction/v1" + self.chain_id + encoded_body).digest()
        action = {"type": "transfer", "recipient": self.recipient, "amount": "1", "reference": ""}
        return {
            "body": {"sender": self.sender, "nonce": str(nonce), "expires_at_ms": expires_at_ms, "action": action},
            "signature": self.sender_key.sign(digest).signature.hex(),
        }

    def commit_transfer(self, node: Node, timeout_s: float = 5) -> Json | None:
        """Returns the result of a new transfer if it commits within timeout_s, and otherwise None."""
        result = node.send_request("/v1/transactions", self.sign_transfer(), timeout_s)[1]
        return result if result.get("status") == "committed" else None

    def wait_for_commit(self, node: Node, timeout_s: float = 30) -> Json:
        return wait_until(lambda: self.commit_transfer(node), timeout_s, f"a transfer commits through {node.name}")


def start_validators(nodes: Sequence[Node], timeout_s: float = 60) -> None:
    for node in nodes:
        node.start_process()
    for node in nodes:
        wait_until(node.is_voting, timeout_s, f"{node.name} votes")


def start_standbys(nodes: Sequence[Node], timeout_s: float = 60) -> None:
    """Returns once each active node has had time to offer its record to the signer."""
    for node in nodes:
        node.start_process()
    for node in nodes:
        wait_until(node.is_ready_standby, timeout_s, f"{node.name} is a ready standby")
    time.sleep(2)
