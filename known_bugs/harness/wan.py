"""Creates a chain by the genesis ceremony, with one network namespace for each node and a delay for each link."""

from __future__ import annotations

import concurrent.futures
import fcntl
import hashlib
import http.client
import json
import mmap
import os
import pathlib
import random
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Self

from nacl.signing import SigningKey

from harness.common import HarnessError, Json, Process, enter_network_namespace, poll_until, require_value
from harness.filtered_links import CHAIN, PROGRAM, REGISTERED_CHAIN_NAME, run_cli, sign_action

MAX_HOSTS = 64
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def create_host(index: int, mtu: int) -> tuple[int, int]:
    """Moves this process to a new namespace with a TUN device at 10.0.0.(index + 1).

    Returns the descriptors of the namespace and the device.
    """
    enter_network_namespace()
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN_NO_PI))
    subprocess.run(
        ["ip", "-batch", "-"],
        text=True,
        check=True,
        input=f"address add 10.0.0.{index + 1}/24 dev wan\nlink set wan mtu {mtu} txqueuelen 10000 up\n",
    )
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), device


def compile_source(name: str, output_path: pathlib.Path, *options: str) -> None:
    subprocess.run(["gcc", "-O2", *options, "-o", output_path, pathlib.Path(__file__).with_name(name)], check=True)


def map_in_parallel(function: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        return list(pool.map(function, items))


class Node:
    process: Process

    def __init__(self, cluster: Cluster, index: int) -> None:
        self.cluster, self.index, self.program = cluster, index, cluster.program
        self.environment: dict[str, str] = {}
        self.directory = cluster.directory / f"node{index}"
        self.config, self.log, self.owner_key = (
            self.directory / name for name in ("config.toml", "node.log", "owner.key")
        )
        self.witness_directory = cluster.witness_directory / f"node{index}"
        self.ip_address, self.api_port = f"10.0.0.{index + 1}", 7480
        self.address, self.api_url = f"{self.ip_address}:7400", f"http://{self.ip_address}:{self.api_port}"
        self.namespace, self.device = create_host(index, cluster.mtu)

    def run_cli(self, *arguments: object, **options: Any) -> Json:
        return run_cli(*arguments, program=self.program, **options)

    def create_files(self, seeds: Sequence[Node]) -> None:
        self.run_cli(
            "config",
            "init",
            "--config",
            self.config,
            "--listen-address",
            self.address,
            "--api-address",
            f"{self.ip_address}:{self.api_port}",
            *(f"--seed={seed.address}" for seed in seeds if seed is not self),
        )
        self.config.write_text(f'witness_directory = "{self.witness_directory}"\n' + self.config.read_text())
        self.run_cli("keys", "generate", "--config", self.config)
        self.account = self.run_cli("keys", "generate-owner", "--output", self.owner_key)["account"]
        self.key = SigningKey(bytes.fromhex(json.loads(self.owner_key.read_text())["seeds"][0]))

    def set_sync_delay(self, delay_ms: int) -> None:
        """Delays each sync of this node by delay_ms. The first call must precede the start of the process."""
        path, library = self.directory / "sync_delay", self.cluster.directory / "slow_sync.so"
        path.with_suffix(".new").write_text(str(delay_ms))
        path.with_suffix(".new").rename(path)
        if not library.exists():
            compile_source("slow_sync.c", library, "-shared", "-fPIC")
        self.environment |= {"LD_PRELOAD": str(library), "SYNC_DELAY_FILE": str(path)}

    def start_process(self, *arguments: str) -> None:
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(
                [
                    "nsenter",
                    f"--net=/proc/{os.getpid()}/fd/{self.namespace}",
                    self.program,
                    "node",
                    "--config",
                    self.config,
                    *arguments,
                ],
                stdout=log,
                stderr=log,
                env=os.environ | self.environment,
            )

    def is_running(self) -> bool:
        return hasattr(self, "process") and self.process.poll() is None

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.send_signal(signal.SIGCONT)
            self.process.wait()

    def send_request(self, path: str, body: Json | None = None, timeout_s: float = 12) -> tuple[int | None, Json]:
        """Returns (status, JSON body), or (None, {}) without a response."""
        connection = http.client.HTTPConnection(self.ip_address, self.api_port, timeout=timeout_s)
        try:
            connection.request("GET" if body is None else "POST", path, json.dumps(body) if body else None)
            response = connection.getresponse()
            text = response.read()
            return response.status, json.loads(text) if text[:1] in b"{[" and text else {"text": text.decode()}
        except (OSError, http.client.HTTPException):
            return None, {}
        finally:
            connection.close()

    def get_status(self, timeout_s: float = 2) -> Json:
        return self.send_request("/v1/status", timeout_s=timeout_s)[1]

    def submit_action(self, action: Json, timeout_s: float = 12, key: SigningKey | None = None) -> Json:
        return self.send_request("/v1/transactions", sign_action(key or self.key, action), timeout_s)[1]

    def submit_transfer(self, timeout_s: float = 12) -> Json:
        return self.submit_action(
            {"type": "transfer", "recipient": self.account, "amount": "1", "reference": ""}, timeout_s
        )

    def prove_keys(self) -> Json:
        path = self.directory / f"keys{random.getrandbits(40)}.json"
        self.run_cli(
            "keys",
            "prove",
            "--config",
            self.config,
            "--chain-name",
            CHAIN.name,
            "--account",
            self.account,
            "--output",
            path,
        )
        proven = json.loads(path.read_text())
        while "identity_proof" not in proven:
            proven = proven["keys"]
        return {name: proven[name] for name in ("keys", "identity_proof", "consensus_proof", "encryption_proof")}


class Cluster:
    """The first len(stakes) nodes are genesis validators.

    The next spare_count are in no set. It runs in a new network namespace.
    """

    def __init__(
        self, stakes: Sequence[int], parameters: Json, spare_count: int = 0, program: str = PROGRAM, mtu: int = 9000
    ) -> None:
        self.stakes, self.parameters, self.program = stakes, {"transaction_fee": "0"} | parameters, program
        self.mtu, self.has_ended = mtu, threading.Event()
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="handoff-production-"))
        self.witness_directory = pathlib.Path(tempfile.mkdtemp(prefix="handoff-production-", dir="/dev/shm"))
        self.nodes = [Node(self, index) for index in range(len(stakes) + spare_count)]
        devices = [node.device for node in self.nodes] + [create_host(len(self.nodes), mtu)[1]]
        settings_path = self.witness_directory / "links"
        settings_path.write_bytes(bytes(4 * MAX_HOSTS * (MAX_HOSTS + 1)))
        with open(settings_path, "r+b") as file:
            self.link_settings = memoryview(mmap.mmap(file.fileno(), 0)).cast("i")
        compile_source("forwarder.c", self.directory / "forwarder")
        self.forwarder = subprocess.Popen(
            [self.directory / "forwarder", settings_path, *map(str, devices)], pass_fds=devices
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.has_ended.set()
        for node in self.nodes:
            node.stop_process()
        self.forwarder.kill()
        self.forwarder.wait()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for node in self.nodes:
                if node.log.exists():
                    shutil.copy(node.log, f"{log_directory}/node{node.index}.log")
        shutil.rmtree(self.directory)
        shutil.rmtree(self.witness_directory)

    def create_genesis(self) -> None:
        path, run_command = self.directory.joinpath, self.nodes[0].run_cli
        map_in_parallel(lambda node: node.create_files(self.nodes[:4]), self.nodes)
        validators = self.nodes[: len(self.stakes)]
        for node, stake in zip(validators, self.stakes, strict=False):
            run_command(
                "genesis",
                "register",
                "--config",
                node.config,
                "--chain-name",
                REGISTERED_CHAIN_NAME,
                "--account",
                node.account,
                "--stake",
                stake,
                "--address",
                node.address,
                "--output",
                path(f"registration{node.index}.json"),
            )
        path("balances.csv").write_text("".join(f"{node.account},{10**15}\n" for node in self.nodes))
        path("parameters.toml").write_text(
            "".join(f"{name} = {json.dumps(value)}\n" for name, value in self.parameters.items())
        )
        run_command(
            "genesis",
            "spec",
            "--chain-name",
            REGISTERED_CHAIN_NAME,
            "--balances",
            path("balances.csv"),
            "--parameters",
            path("parameters.toml"),
            "--output",
            path("spec.json"),
            *(path(f"registration{node.index}.json") for node in validators),
        )
        # `genesis spec` appends a hash to the name in the registrations.
        CHAIN.name = json.loads(path("spec.json").read_text())["chain_name"]
        CHAIN.id = hashlib.sha256(b"handoff/chain/v1" + CHAIN.name.encode()).digest()
        for node in validators:
            run_command(
                "genesis",
                "deal",
                "--config",
                node.config,
                "--spec",
                path("spec.json"),
                "--output",
                path(f"dealing{node.index}.json"),
            )
        run_command(
            "genesis",
            "finalize",
            "--spec",
            path("spec.json"),
            "--output",
            path("genesis.json"),
            *(path(f"dealing{node.index}.json") for node in validators),
        )
        for node in self.nodes:
            for name in ("genesis.json", "balances.csv"):
                shutil.copy(path(name), node.directory)

    def start_nodes(self, nodes: Sequence[Node] | None = None, timeout_s: float = 60) -> None:
        nodes = nodes or self.nodes
        for node in nodes:
            node.start_process()
        for node in nodes:
            require_value(
                poll_until(lambda: node.get_status().get("is_ready"), timeout_s),
                f"node {node.index} is ready within {timeout_s} s",
            )

    def start_chain(self, nodes: Sequence[Node] | None = None, timeout_s: float = 60) -> None:
        self.create_genesis()
        self.start_nodes(nodes, timeout_s)

    def set_round_trips(self, get_round_trip_ms: Callable[[int, int], float | None]) -> None:
        """get_round_trip_ms(source_index, destination_index) returns None for a link that drops all packets."""
        for source in range(len(self.nodes)):
            for destination in range(len(self.nodes)):
                round_trip_ms = get_round_trip_ms(source, destination)
                self.link_settings[source * MAX_HOSTS + destination] = (
                    -1 if round_trip_ms is None else int(round_trip_ms * 500)
                )

    def pass_proposal(self, *arguments: object) -> Json:
        """Votes with the largest owners until the proposal has passed."""
        for node in sorted(self.nodes[: len(self.stakes)], key=lambda node: -self.stakes[node.index]):
            gateway = next(other for other in self.nodes if other.is_running() and other.get_status().get("is_ready"))
            result = run_cli("governance", "vote", *arguments, "--owner-key", node.owner_key, "--node", gateway.api_url)
            if "passed" in json.dumps(result):
                return result
        raise HarnessError(f"the proposal {arguments} has not passed")

    def start_load(self, node: Node, transfers_per_second: float, batch_size: int = 1) -> None:
        """Submits transfers to node from a thread, until the cluster ends."""

        def submit_batches() -> None:
            while not self.has_ended.is_set():
                next_time = time.monotonic() + batch_size / transfers_per_second
                transfer = {"type": "transfer", "recipient": node.account, "amount": "1", "reference": ""}
                body = {"transactions": [sign_action(node.key, transfer) for _ in range(batch_size)]}
                threading.Thread(target=node.send_request, args=("/v1/transactions/batch", body), daemon=True).start()
                time.sleep(max(0, next_time - time.monotonic()))

        threading.Thread(target=submit_batches, daemon=True).start()
