"""Runs `handoff node` processes in private network and mount namespaces, with MinIO and mounted stores.

A script may set HANDOFF_PROGRAM to the name of another node program.
"""

from __future__ import annotations

import concurrent.futures
import datetime
import hashlib
import hmac
import http.client
import json
import multiprocessing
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

from harness.common import BINARY_DIRECTORY, Command, Json, KeyPair, Process, T, encode_bytes, enter_namespaces

OPENING_BALANCE, RECIPIENT_COUNT = 10**15, 2000
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
SENDER_KEY_PAIRS = [crypto_sign_seed_keypair(hashlib.sha256(b"sender %d" % index).digest()) for index in range(16)]
OWNER_KEY_PAIRS = [crypto_sign_seed_keypair(hashlib.sha256(b"owner %d" % index).digest()) for index in range(16)]


def get_program() -> pathlib.Path:
    return BINARY_DIRECTORY / os.environ.get("HANDOFF_PROGRAM", "handoff")


def run_command(*arguments: object) -> str:
    result = subprocess.run(
        [str(get_program()), *map(str, arguments)],
        capture_output=True,
        text=True,
        stdin=subprocess.DEVNULL,
        env=CREDENTIALS,
    )
    if result.returncode:
        raise RuntimeError(f"exit code {result.returncode} from {arguments}: {result.stderr[-800:]}")
    return result.stdout


def poll_until(get_value: Callable[[], T], timeout_s: float, interval_s: float = 0.2) -> T | None:
    """Returns the first truthy result of `get_value`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if value := get_value():
            return value
        time.sleep(interval_s)
    return None


def wait_until(get_value: Callable[[], T | None], timeout_s: float, description: str, interval_s: float = 0.2) -> T:
    if value := poll_until(get_value, timeout_s, interval_s):
        return value
    raise TimeoutError(f"timeout after {timeout_s} s: {description}")


def send_request(port: int, path: str, body: Json | None = None, timeout_s: float = 15) -> tuple[int | None, Json]:
    """Returns (HTTP status, JSON body), or (0, {}) after a connection error."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    try:
        connection.request("GET" if body is None else "POST", path, json.dumps(body) if body else None)
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    except (OSError, ValueError, http.client.HTTPException):
        return 0, {}
    finally:
        connection.close()


def get_recipient(index: int) -> bytes:
    return hashlib.sha256(b"recipient %d" % index).digest()


def sign_action(
    chain_id: bytes,
    key_pair: KeyPair,
    action: Json,
    encoded_action: bytes,
    lifetime_ms: int = 120_000,
    expires_at_ms: int | None = None,
) -> Json:
    nonce, expires_at_ms = random.getrandbits(63), expires_at_ms or int(time.time() * 1000) + lifetime_ms
    digest = hashlib.sha256(
        b"handoff/transaction/v1" + chain_id + key_pair[0] + struct.pack("<QQ", nonce, expires_at_ms) + encoded_action
    ).digest()
    body = {"sender": key_pair[0].hex(), "nonce": str(nonce), "expires_at_ms": expires_at_ms, "action": action}
    return {"body": body, "signature": crypto_sign(digest, key_pair[1])[:64].hex()}


def sign_transfer(
    chain_id: bytes, recipient: bytes, lifetime_ms: int = 120_000, expires_at_ms: int | None = None
) -> Json:
    action = {"type": "transfer", "recipient": recipient.hex(), "amount": "1", "reference": ""}
    encoded_action = b"\0" + recipient + (1).to_bytes(16, "little") + struct.pack("<I", 0)
    return sign_action(chain_id, random.choice(SENDER_KEY_PAIRS), action, encoded_action, lifetime_ms, expires_at_ms)


def sign_write(chain_id: bytes, keys: Sequence[str], value_length: int) -> Json:
    """Signs a transaction of `handoff-key-value` that puts a random value at each of `keys`."""
    puts = [
        b"\0" + encode_bytes(key.encode()) + encode_bytes(os.urandom(value_length // 2).hex().encode()) for key in keys
    ]
    data, work = struct.pack("<I", len(keys)) + b"".join(puts), 128 * len(keys)
    action = {"type": "application", "work": work, "data": data.hex()}
    return sign_action(
        chain_id, random.choice(SENDER_KEY_PAIRS), action, b"\x0b" + struct.pack("<I", work) + encode_bytes(data)
    )


def commit_transaction(node: Node, transaction: Json) -> Json:
    def get_commit() -> Json | None:
        body = node.send_request("/v1/transactions", transaction)[1]
        return body if "position" in body else None

    return wait_until(get_commit, 60, "a transaction does not commit")


def commit_batch(
    chain_id: bytes, ports: Sequence[int], transfer_count: int, lifetime_ms: int
) -> list[tuple[int, str, str]]:
    """Commits `transfer_count` new transfers, and returns (position, id, recipient) for each."""
    transactions = [
        sign_transfer(chain_id, get_recipient(random.randrange(RECIPIENT_COUNT)), lifetime_ms)
        for _ in range(transfer_count)
    ]
    for _ in range(300):
        status, body = send_request(random.choice(ports), "/v1/transactions/batch", {"transactions": transactions})
        if status == 200 and all("position" in result for result in body["results"]):
            return [
                (result["position"], result["id"], transaction["body"]["action"]["recipient"])
                for transaction, result in zip(transactions, body["results"], strict=False)
            ]
        time.sleep(0.2)
    raise RuntimeError(f"the batch did not commit: HTTP {status} {str(body)[:300]}")


class Minio:
    """One MinIO server with one bucket."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.port, self.console_port = cluster, cluster.allocate_port(), cluster.allocate_port()
        self.directory = cluster.directory / f"minio{self.port}"
        self.directory.mkdir()
        self.settings: Json = {"url": "s3://bucket", "endpoint": f"http://127.0.0.1:{self.port}"}
        self.start_process()

    def start_process(self) -> None:
        environment = {
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "GOMAXPROCS": "2",
            "HOME": str(self.cluster.directory),
        }
        command: Command = [
            BINARY_DIRECTORY / "minio",
            "server",
            self.directory,
            "--address",
            f"127.0.0.1:{self.port}",
            "--console-address",
            f"127.0.0.1:{self.console_port}",
        ]
        self.process = self.cluster.spawn_process(command, self.directory.with_suffix(".log"), environment)

    def stop_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def create_bucket(self) -> None:
        wait_until(lambda: self.send_request("PUT", "")[0] in (200, 409), 90, "MinIO does not create the bucket")

    def send_request(self, method: str, key: str, body: bytes = b"") -> tuple[int, bytes]:
        """Sends a request with a version 4 signature.

        Returns (HTTP status, body), or (0, the error) without a complete response.
        """
        path, now = (
            "/bucket" + f"/{key}" * bool(key),
            datetime.datetime.now(datetime.UTC).strftime("%Y%m%dT%H%M%SZ"),
        )
        headers = {"host": f"127.0.0.1:{self.port}", "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": now}
        names, scope = ";".join(headers), f"{now[:8]}/us-east-1/s3/aws4_request"
        request = "\n".join(
            [method, path, "", *(f"{name}:{value}" for name, value in headers.items()), "", names, "UNSIGNED-PAYLOAD"]
        )
        signature = b"AWS4" + SECRET_KEY.encode()
        for part in [
            *scope.split("/"),
            "\n".join(["AWS4-HMAC-SHA256", now, scope, hashlib.sha256(request.encode()).hexdigest()]),
        ]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        )
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=20)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()


class Node:
    process: Process

    def __init__(self, cluster: Cluster, settings: Json) -> None:
        self.cluster, self.index = cluster, len(cluster.nodes)
        self.directory = cluster.directory / f"node{self.index}"
        self.config, self.log, self.data_directory = (
            self.directory / name for name in ("config.toml", "node.log", "data")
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
        run_command("keys", "generate", "--config", self.config)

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

    def start_process(self, *options: str) -> None:
        environment = CREDENTIALS | {"NO_COLOR": "1"}
        self.process = self.cluster.spawn_process(
            [get_program(), "node", "--config", self.config, *options], self.log, environment
        )

    def is_running(self) -> bool:
        return hasattr(self, "process") and self.process.poll() is None

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(30)

    def send_request(self, path: str, body: Json | None = None, timeout_s: float = 15) -> tuple[int | None, Json]:
        return send_request(self.api_port, path, body, timeout_s)

    def get_status(self) -> Json:
        return wait_until(
            lambda: self.send_request("/v1/status", timeout_s=5)[1], 30, f"node {self.index} has no status"
        )

    def get_oldest_position(self) -> int:
        return self.get_status()["oldest_position"]

    def list_snapshots(self) -> list[pathlib.Path]:
        """The first one is the base."""
        return sorted(self.data_directory.glob("snapshots/*.snapshot"))

    def read_last_log_line(self) -> str:
        return self.log.read_text().splitlines()[-1]

    def is_ready(self) -> bool | None:
        return self.send_request("/health/ready", timeout_s=5)[0] == 200

    def wait_until_ready(self, timeout_s: float = 90) -> None:
        wait_until(
            lambda: self.send_request("/v1/status", timeout_s=5)[1].get("is_ready"),
            timeout_s,
            f"node {self.index} is not ready",
        )


class Cluster:
    def __init__(self) -> None:
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="handoff-disks-"))
        self.nodes: list[Node] = []
        self.processes: list[Process] = []
        self.mount_points: list[pathlib.Path] = []
        self.next_port, self.chain_name = 20000, "storage"

    def allocate_port(self) -> int:
        self.next_port += 1
        return self.next_port

    def spawn_process(
        self, command: Command, log_path: pathlib.Path, environment: dict[str, str] | None = None
    ) -> Process:
        inherited = {name: value for name, value in os.environ.items() if name in ("PATH", "RUST_LOG")}
        with open(log_path, "a") as log:
            self.processes.append(
                subprocess.Popen(
                    list(map(str, command)),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=inherited | (environment or {}),
                )
            )
        return self.processes[-1]

    def mount_memory_file_system(self, mount_point: pathlib.Path, byte_count: int) -> None:
        mount_point.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={byte_count}", "tmpfs", mount_point], check=True)
        self.mount_points.append(mount_point)

    def start_minio_servers(self, count: int) -> list[Minio]:
        servers = [Minio(self) for _ in range(count)]
        for server in servers:
            server.create_bucket()
        return servers

    def add_node(self, **settings: Any) -> Node:
        self.nodes.append(Node(self, settings))
        return self.nodes[-1]

    def create_genesis(self, validators: Sequence[Node], **parameters: Any) -> None:
        directory, parameters = self.directory, {"transaction_fee": "0"} | parameters
        for node in validators:
            run_command(
                "genesis",
                "register",
                "--config",
                node.config,
                "--chain-name",
                self.chain_name,
                "--account",
                OWNER_KEY_PAIRS[node.index][0].hex(),
                "--stake",
                1000,
                "--address",
                node.peer_address,
                "--output",
                node.directory / "registration.json",
            )
        accounts = sorted(
            [public_key.hex() for public_key, _ in SENDER_KEY_PAIRS + OWNER_KEY_PAIRS]
            + [get_recipient(index).hex() for index in range(RECIPIENT_COUNT + 8)]
        )
        (directory / "balances.csv").write_text(
            "account,balance\n" + "".join(f"{account},{OPENING_BALANCE}\n" for account in accounts)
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
        )
        self.chain_name = json.loads((directory / "spec.json").read_text())["chain_name"]
        self.chain_id = hashlib.sha256(b"handoff/chain/v1" + self.chain_name.encode()).digest()
        for node in validators:
            run_command(
                "genesis",
                "deal",
                "--config",
                node.config,
                "--spec",
                directory / "spec.json",
                "--output",
                node.directory / "dealing.json",
            )
        run_command(
            "genesis",
            "finalize",
            "--spec",
            directory / "spec.json",
            "--output",
            directory / "genesis.json",
            *(node.directory / "dealing.json" for node in validators),
        )

    def commit_transfers(self, nodes: Sequence[Node], transfer_count: int, lifetime_ms: int = 120_000) -> int:
        sizes = [min(1000, transfer_count - start) for start in range(0, transfer_count, 1000)]
        ports = [node.api_port for node in nodes]
        with concurrent.futures.ProcessPoolExecutor(
            4, multiprocessing.get_context("fork"), signal.signal, (signal.SIGTERM, signal.SIG_DFL)
        ) as pool:
            batches = pool.map(
                commit_batch, [self.chain_id] * len(sizes), [ports] * len(sizes), sizes, [lifetime_ms] * len(sizes)
            )
            return sum(map(len, batches))

    def prune_first_journal_segment(self, nodes: Sequence[Node], node: Node) -> None:
        """Commits transfers until `node` depends on its snapshots."""
        first_segment = node.data_directory / "journal" / f"{0:020}.segment"
        wait_until(
            lambda: self.commit_transfers(nodes, 20_000, 15_000) and not first_segment.exists(),
            150,
            "the journal is not pruned",
        )

    def wait_for_handoff(self, node: Node) -> None:
        epoch = node.get_status()["local_epoch"]
        wait_until(lambda: node.get_status()["local_epoch"] > epoch, 60, "no handoff")

    def make_pruning_due(self, nodes: Sequence[Node], snapshot_interval: int) -> None:
        """Ends the epoch, and commits enough transfers for a snapshot after it."""
        self.wait_for_handoff(nodes[0])
        self.commit_transfers(nodes, 2 * snapshot_interval)

    def remove_all(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        for mount_point in self.mount_points:
            subprocess.run(["umount", "--lazy", "--quiet", mount_point])
        shutil.rmtree(self.directory, ignore_errors=True)


def flip_byte(path: pathlib.Path, offset: int) -> None:
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 0x10]), offset)


def start_nodes(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.start_process()
    for node in nodes:
        node.wait_until_ready()


def run_test(check_cluster: Callable[[Cluster], str | None]) -> None:
    """`check_cluster` returns the evidence of a bug, or None.

    The exit code is 1, 0, or 2 after a failure of the set-up.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster: Cluster | None = None
    try:
        enter_namespaces()
        cluster = Cluster()
        evidence = check_cluster(cluster)
    except Exception:
        for node in cluster.nodes if cluster else []:
            if node.log.exists():
                print(f"node {node.index}:", *node.log.read_text().splitlines()[-8:], sep="\n  ")
        traceback.print_exc()
        print("ERROR: the set-up failed", flush=True)
        sys.exit(2)
    finally:
        if cluster:
            cluster.remove_all()
    print(f"BUG: {evidence}" if evidence else "OK")
    sys.exit(1 if evidence else 0)
