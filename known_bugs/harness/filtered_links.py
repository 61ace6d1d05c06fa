"""Creates a chain by the genesis ceremony on loopback, with a packet filter for each link and a mock peer."""

from __future__ import annotations

import concurrent.futures
import contextlib
import glob
import hashlib
import http.client
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import types
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Self

from nacl.signing import SigningKey

from harness.common import (
    BINARY_DIRECTORY,
    HarnessError,
    Json,
    Process,
    Verdict,
    encode_integer,
    encode_proven_keys,
    encode_string,
    enter_network_namespace,
    poll_until,
    require_value,
)

PROGRAM = str(BINARY_DIRECTORY / "handoff")
REGISTERED_CHAIN_NAME = "test"
CHAIN = types.SimpleNamespace()
FIRST_GROUP_ID = 41000
ACTION_INDICES = {
    "transfer": 0,
    "join": 1,
    "leave": 2,
    "set_stake": 3,
    "rotate_keys": 4,
    "set_address": 5,
    "withdraw": 6,
    "resume": 15,
}


def run_cli(*arguments: object, is_checked: bool = True, timeout_s: float = 90, program: str = PROGRAM) -> Json:
    result = subprocess.run(
        [program, *map(str, arguments), "--json"], capture_output=True, text=True, timeout=timeout_s
    )
    if is_checked and result.returncode:
        raise HarnessError(
            f"handoff {arguments[:2]} exited with {result.returncode}: {result.stdout[-400:]} {result.stderr[-400:]}"
        )
    return json.loads((result.stdout.splitlines() or ["{}"])[-1])


def sign_action(key: SigningKey, action: Json, expiry_ms: int = 60000) -> Json:
    body: Json = {
        "sender": bytes(key.verify_key).hex(),
        "nonce": str(random.getrandbits(63)),
        "expires_at_ms": int(time.time() * 1000) + expiry_ms,
        "action": action,
    }
    encoders: dict[str, Callable[[Any], bytes]] = {
        "recipient": bytes.fromhex,
        "amount": lambda value: encode_integer(value, 16),
        "reference": encode_string,
        "stake": encode_integer,
        "keys": encode_proven_keys,
        "address": encode_string,
        "epoch": encode_integer,
    }
    encoded = (
        bytes(key.verify_key)
        + encode_integer(body["nonce"])
        + encode_integer(body["expires_at_ms"])
        + bytes([ACTION_INDICES[action["type"]]])
        + b"".join(encode(action[name]) for name, encode in encoders.items() if name in action)
    )
    return {
        "body": body,
        "signature": key.sign(hashlib.sha256(b"handoff/transaction/v1" + CHAIN.id + encoded).digest()).signature.hex(),
    }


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
        self.peer_port, self.api_port = 10700 + index, 10800 + index
        self.address, self.api_url = f"127.0.0.1:{self.peer_port}", f"http://127.0.0.1:{self.api_port}"

    def run_cli(self, *arguments: object, **options: Any) -> Json:
        return run_cli(*arguments, program=self.program, **options)

    def create_files(self, seed_addresses: Sequence[str]) -> None:
        self.run_cli(
            "config",
            "init",
            "--config",
            self.config,
            "--listen-address",
            f"127.0.0.1:{self.peer_port}",
            "--api-address",
            f"127.0.0.1:{self.api_port}",
            *(f"--seed={address}" for address in seed_addresses),
        )
        self.config.write_text(f'witness_directory = "{self.witness_directory}"\n' + self.config.read_text())
        self.run_cli("keys", "generate", "--config", self.config)
        self.account = self.run_cli("keys", "generate-owner", "--output", self.owner_key)["account"]
        self.key = SigningKey(bytes.fromhex(json.loads(self.owner_key.read_text())["seeds"][0]))

    def set_clock_offset(self, offset_s: float) -> None:
        """Shifts the system clock of this node by offset_s. The first call must precede the start of the process."""
        path = self.directory / "clock_offset"
        path.with_suffix(".new").write_text(f"{offset_s:+}\n")
        path.with_suffix(".new").rename(path)
        library = require_value(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is installed")[0]
        self.environment |= {
            "LD_PRELOAD": library,
            "FAKETIME_TIMESTAMP_FILE": str(path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
            "FAKETIME_DISABLE_SHM": "1",
        }

    def start_process(self, *arguments: str) -> None:
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(
                [self.program, "node", "--config", self.config, *arguments],
                stdout=log,
                stderr=log,
                env=os.environ | self.environment,
                group=FIRST_GROUP_ID + self.index,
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
        connection = http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=timeout_s)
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


class Cluster:
    """The first len(stakes) nodes are genesis validators.

    The next spare_count are in no set. It runs in a new network namespace.
    """

    def __init__(
        self,
        stakes: Sequence[int],
        parameters: Json,
        spare_count: int = 0,
        program: str = PROGRAM,
        has_seeds: bool = False,
    ) -> None:
        self.has_seeds = has_seeds
        self.stakes, self.parameters, self.program = stakes, {"transaction_fee": "0"} | parameters, program
        enter_network_namespace()
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="handoff-peers-"))
        self.witness_directory = pathlib.Path(tempfile.mkdtemp(prefix="handoff-peers-", dir="/dev/shm"))
        self.nodes = [Node(self, index) for index in range(len(stakes) + spare_count)]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes:
            node.stop_process()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for node in self.nodes:
                if node.log.exists():
                    shutil.copy(node.log, f"{log_directory}/node{node.index}.log")
        shutil.rmtree(self.directory)
        shutil.rmtree(self.witness_directory)

    def create_genesis(self) -> None:
        path, run_command = self.directory.joinpath, self.nodes[0].run_cli
        for node in self.nodes:
            node.create_files([other.address for other in self.nodes if self.has_seeds and other is not node])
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

    def block_links(self, dropped_pairs: Sequence[tuple[int, int]] = ()) -> None:
        """Replaces the packet filter. (a, b) in dropped_pairs drops the packets from node a to node b."""
        rules = [
            f"meta skgid {FIRST_GROUP_ID + node.index} ct state new ct mark set {node.index + 1}" for node in self.nodes
        ]

        def match(dialer: int, listener: int) -> str:
            return f"ct mark {dialer + 1} meta l4proto tcp ct original proto-dst {self.nodes[listener].peer_port}"

        filters = [f"{match(a, b)} ct direction original drop" for a, b in dropped_pairs]
        filters += [f"{match(b, a)} ct direction reply tcp flags & rst == 0 drop" for a, b in dropped_pairs]
        lines = [
            "table ip faults",
            "delete table ip faults",
            "table ip faults {",
            "chain marks { type filter hook output priority 0;",
            *rules,
            "}",
            "chain filters { type filter hook input priority 0;",
            *filters,
            "}",
            "}",
        ]
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)

    def list_statuses(self) -> list[Json]:
        with concurrent.futures.ThreadPoolExecutor(len(self.nodes)) as pool:
            return list(pool.map(Node.get_status, self.nodes))

    def print_statuses(self) -> None:
        names = [
            "is_ready",
            "local_epoch",
            "phase",
            "height",
            "recovery",
            "record_freshness",
            "clock_offset_ms",
            "not_ready_reason",
        ]
        for node, status in zip(self.nodes, self.list_statuses(), strict=False):
            print(f"  node {node.index}:", *(status.get(name) for name in names), flush=True)


def count_commits(nodes: Sequence[Node], duration_s: float) -> int:
    """Submits transfers to each node in turn for duration_s, and returns the number of acknowledged ones."""
    commit_count, deadline = 0, time.monotonic() + duration_s
    while time.monotonic() < deadline:
        commit_count += sum("position" in json.dumps(node.submit_transfer(timeout_s=2)) for node in nodes)
        time.sleep(0.2)
    return commit_count


def measure_requests(
    nodes: Sequence[Node], duration_s: float, send_request: Callable[[Node], bool]
) -> tuple[list[float], int]:
    """Calls send_request(node) repeatedly for duration_s, in one thread for each node.

    Returns the sorted latencies of its true results, and the number of others.
    """
    latencies_s: list[float] = []
    failures: list[float] = []
    deadline = time.monotonic() + duration_s

    def repeat_request(node: Node) -> None:
        while (started_at := time.monotonic()) < deadline:
            (latencies_s if send_request(node) else failures).append(time.monotonic() - started_at)
            time.sleep(0.1)

    with concurrent.futures.ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(repeat_request, nodes))
    return sorted(latencies_s), len(failures)


def commit_transfer(node: Node) -> bool:
    return "position" in json.dumps(node.submit_transfer())


def describe_requests(latencies_s: Sequence[float], failure_count: int) -> str:
    median = f" in a median of {latencies_s[len(latencies_s) // 2]:.2f} s" if latencies_s else ""
    return f"{len(latencies_s)} succeeded{median}, and {failure_count} failed"


def read_line(process: subprocess.Popen[str]) -> str:
    return require_value(process.stdout, "stdout is a pipe").readline().strip()


@contextlib.contextmanager
def start_mock_peer(
    mode: str, cluster: Cluster, duration_s: float, *arguments: object
) -> Iterator[subprocess.Popen[str]]:
    process = subprocess.Popen(
        [BINARY_DIRECTORY / "mock-peer", mode, cluster.directory / "genesis.json", *map(str, (duration_s, *arguments))],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def run_test(test_function: Callable[[bool], Verdict]) -> None:
    """test_function(is_control) returns (has_bug, evidence).

    Exits with 1 for the bug, 0 without it and 2 for a harness failure.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, evidence = test_function("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if has_bug else "ok: ") + evidence)
    sys.exit(int(has_bug))
