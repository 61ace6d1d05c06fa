"""Creates a local chain by the genesis ceremony, runs its nodes as processes, and signs transactions."""

from __future__ import annotations

import concurrent.futures
import contextlib
import hashlib
import itertools
import json
import os
import pathlib
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import types
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from nacl.signing import SigningKey

from harness.common import (
    BINARY_DIRECTORY,
    HarnessError,
    Json,
    Process,
    T,
    encode_bytes,
    encode_integer,
    encode_proven_keys,
    encode_string,
)

REGISTERED_CHAIN_NAME = "rules-test"
# The name and the id of the latest chain that create_genesis has created.
CHAIN = types.SimpleNamespace()
ACTIONS = [
    "transfer",
    "join",
    "leave",
    "set_stake",
    "rotate_keys",
    "set_address",
    "withdraw",
    "set_owner",
    "vote",
    "retract_vote",
    "accept_ownership",
    "application",
    "set_operator",
    "set_metadata",
    "operate",
    "resume",
]
PROPOSALS = ["drop", "remove", "admit", "set_parameters", "freeze_now", "require_bound_signatures"]
PARAMETER_SIZES = {
    "epoch_duration_ms": 8,
    "checkpoint_interval_ms": 8,
    "min_stake": 8,
    "min_validators": 2,
    "max_validators": 2,
    "leader_term_rounds": 8,
    "block_interval_ms": 8,
    "min_round_timeout_ms": 8,
    "transaction_fee": 16,
    "requires_join_approval": 1,
}
PORT_BLOCKS = range(12100, 12800, 20)
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def encode_changes(changes: Json) -> bytes:
    def encode_field(name: str, size: int, prefix: bytes = b"\1", absent: bytes = b"\0") -> bytes:
        return prefix + encode_integer(changes[name], size) if name in changes else absent

    return (
        b"".join(encode_field(name, size) for name, size in PARAMETER_SIZES.items())
        + encode_field("account_fee", 16, b"\2", b"")
        + encode_field("max_inactive_epochs", 4, b"\3", b"")
        + encode_field("has_stake_limits", 1)
    )


def encode_variant(names: Sequence[str], value: Json) -> bytes:
    """The fields of each action and each proposal are a subsequence of `encoders`."""
    encoders: dict[str, Callable[[Any], bytes]] = {
        "recipient": bytes.fromhex,
        "amount": lambda amount: encode_integer(amount, 16),
        "reference": encode_string,
        "owner": bytes.fromhex,
        "account": bytes.fromhex,
        "stake": encode_integer,
        "keys": encode_proven_keys,
        "address": encode_string,
        "epoch": encode_integer,
        "changes": encode_changes,
        "accounts": lambda accounts: encode_integer(len(accounts), 4) + bytes.fromhex("".join(accounts)),
        "proposal": lambda proposal: encode_variant(PROPOSALS, proposal),
        "action": lambda action: encode_variant(ACTIONS, action),
        "operator": lambda operator: b"\1" + bytes.fromhex(operator) if operator else b"\0",
        "name": encode_string,
        "contact": encode_string,
        "work": lambda work: encode_integer(work, 4),
        "data": lambda data: encode_bytes(bytes.fromhex(data)),
    }
    return bytes([names.index(value["type"])]) + b"".join(
        encode(value[name]) for name, encode in encoders.items() if name in value
    )


def send_request(url: str, body: Json | None = None, timeout_s: float = 15) -> tuple[int | None, Json]:
    """Returns (status, parsed body). The status is None if there is no response."""
    data = None if body is None else json.dumps(body).encode()
    try:
        try:
            response = OPENER.open(url, data, timeout=timeout_s)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            text = response.read()
    except Exception as error:
        return None, {"message": str(error)}
    try:
        return response.status, json.loads(text)
    except ValueError:
        return response.status, {"text": text.decode(errors="replace")}


def poll_until(predicate: Callable[[], T], timeout_s: float, interval_s: float = 0.05) -> T | None:
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval_s)
    return None


def wait_until(predicate: Callable[[], T | None], timeout_s: float, description: str) -> T:
    if value := poll_until(predicate, timeout_s):
        return value
    raise HarnessError(f"timeout after {timeout_s} s: {description}")


def map_in_parallel(function: Callable[[Any], Any], items: Iterable[Any], thread_count: int = 4) -> list[Any]:
    with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
        return list(pool.map(function, items))


def try_cli(*arguments: object, program: str = "handoff") -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [BINARY_DIRECTORY / program, *map(str, arguments), "--json"], capture_output=True, text=True, timeout=170
    )


def run_cli(*arguments: object, **options: Any) -> Json:
    result = try_cli(*arguments, **options)
    if result.returncode:
        raise HarnessError(
            f"handoff {arguments[:2]} exited with {result.returncode}: {result.stdout[-300:]} {result.stderr[-300:]}"
        )
    return json.loads(result.stdout.splitlines()[-1])


def write_key_file(path: pathlib.Path, kind: str, seed: bytes) -> pathlib.Path:
    path.touch(0o600)
    path.write_text(json.dumps({"format_version": 1, "kind": kind, "seeds": [seed.hex()]}))
    return path


class Owner:
    def __init__(self) -> None:
        self.key = SigningKey.generate()
        self.account = bytes(self.key.verify_key).hex()

    def sign_action(self, action_type: str, lifetime_ms: int = 120_000, **fields: Any) -> Json:
        fields = {name: str(value) if name in ("stake", "amount") else value for name, value in fields.items()}
        if action_type == "transfer":
            fields.setdefault("reference", "")
        body: Json = {
            "sender": self.account,
            "nonce": str(random.getrandbits(64)),
            "expires_at_ms": int(time.time() * 1000) + lifetime_ms,
            "action": dict(type=action_type, **fields),
        }
        encoded = (
            bytes.fromhex(self.account)
            + encode_integer(body["nonce"])
            + encode_integer(body["expires_at_ms"])
            + encode_variant(ACTIONS, body["action"])
        )
        digest = hashlib.sha256(b"handoff/transaction/v1" + CHAIN.id + encoded).digest()
        return {"body": body, "signature": self.key.sign(digest).signature.hex()}

    def write_key_file(self, path: pathlib.Path) -> pathlib.Path:
        return write_key_file(path, "owner", bytes(self.key))


class Identity:
    """An owner, node keys and a configuration. No process runs for it unless it is a Node."""

    def __init__(self, network: Network, name: str, address: str) -> None:
        self.network, self.name, self.address, self.owner = network, name, address, Owner()
        self.directory = network.directory / name
        self.config = self.directory / "config.toml"
        self.directory.mkdir()

    def prove_keys(self, owner: Owner | None = None) -> Json:
        path = self.network.allocate_path()
        self.network.run_cli(
            "keys",
            "prove",
            "--config",
            self.config,
            "--chain-name",
            CHAIN.name,
            "--account",
            (owner or self.owner).account,
            "--output",
            path,
        )
        return json.loads(path.read_text())["keys"]


class Node(Identity):
    process: Process

    def __init__(self, network: Network, name: str) -> None:
        super().__init__(network, name, network.allocate_address())
        self.log, api_address = self.directory / "node.log", network.allocate_address()
        self.url, self.program = f"http://{api_address}", network.node_program
        seeds = [f"--seed={node.address}" for node in network.nodes[:4]]
        network.run_cli(
            "config",
            "init",
            "--config",
            self.config,
            "--listen-address",
            self.address,
            "--api-address",
            api_address,
            *seeds,
        )
        self.config.write_text(
            "".join(
                line for line in self.config.read_text().splitlines(True) if not line.startswith("retained_log_entries")
            )
        )
        self.set_option("witness_directory", json.dumps(str(network.witness_directory)))
        network.run_cli("keys", "generate", "--config", self.config)

    def set_option(self, name: str, value: object) -> None:
        """Sets a top-level key of the configuration. `value` is TOML."""
        self.config.write_text(f"{name} = {value}\n" + re.sub(rf"(?m)^{name} = .*\n", "", self.config.read_text()))

    def start_process(self) -> None:
        for name in ("genesis.json", "balances.csv"):
            shutil.copy(self.network.directory / name, self.directory)
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(
                [BINARY_DIRECTORY / self.program, "node", "--config", self.config], stdout=log, stderr=log
            )

    def kill_process(self, signal_number: int = signal.SIGKILL) -> None:
        if hasattr(self, "process"):
            self.process.send_signal(signal_number)
            self.process.wait()

    def has_exited(self) -> bool:
        return self.process.poll() is not None

    def find_log_lines(self, pattern: str) -> list[str]:
        return [line for line in self.log.read_text(errors="replace").splitlines() if re.search(pattern, line)]

    def get_response(self, path: str, **options: Any) -> tuple[int | None, Json]:
        return send_request(self.url + path, **options)

    def get_json(self, path: str, timeout_s: float = 30) -> Json:
        """Retries until the status is 200."""

        def get_body() -> Json | None:
            status, body = self.get_response(path)
            return body if status == 200 else None

        return wait_until(get_body, timeout_s, f"GET {path} on {self.name} returns 200")

    def get_status(self) -> Json:
        return self.get_response("/v1/status")[1]

    def get_epoch(self) -> int:
        return self.get_status().get("local_epoch", -1)

    def submit_transaction(self, transaction: Json, timeout_s: float = 40) -> Json:
        """Resubmits after each retryable error, and returns the last response body."""
        deadline = time.monotonic() + timeout_s
        while True:
            status, body = send_request(self.url + "/v1/transactions", transaction)
            if (status is not None and not body.get("retryable")) or time.monotonic() > deadline:
                return body
            time.sleep(0.1)

    def submit_action(self, sender: Owner, action_type: str, **fields: Any) -> Json:
        return self.submit_transaction(sender.sign_action(action_type, **fields))

    def commit_action(self, sender: Owner, action_type: str, **fields: Any) -> Json:
        result = self.submit_action(sender, action_type, **fields)
        if result.get("outcome") != "success":
            raise HarnessError(f"{action_type} returned {result}, expected success")
        return result

    def pass_proposal(self, owners: Sequence[Owner], proposal_type: str, **fields: Any) -> Json:
        for owner in owners:
            result = self.commit_action(owner, "vote", proposal=dict(type=proposal_type, **fields))
            if result["vote"] == "passed":
                return result
        raise HarnessError(f"the {proposal_type} proposal has not passed after {len(owners)} votes")

    def wait_for_epoch(self, epoch: int, timeout_s: float = 60) -> None:
        wait_until(lambda: self.get_epoch() >= epoch, timeout_s, f"{self.name} enters epoch {epoch}")


class Network(contextlib.ExitStack):
    """Owns the files and processes of one chain. A listener on the first port of a block reserves that block."""

    def __init__(self, node_program: str = "handoff", cli_program: str | None = None) -> None:
        super().__init__()
        self.directory = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.witness_directory = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.nodes: list[Node] = []
        self.node_program, self.cli_program = node_program, cli_program or node_program
        self.file_numbers, self.ports = itertools.count(), self.generate_ports()
        self.callback(self.kill_nodes)

    def kill_nodes(self) -> None:
        for node in self.nodes:
            node.kill_process()

    def run_cli(self, *arguments: object) -> Json:
        return run_cli(*arguments, program=self.cli_program)

    def generate_ports(self) -> Iterator[int]:
        for first_port in random.sample(PORT_BLOCKS, len(PORT_BLOCKS)):
            with contextlib.suppress(OSError):
                self.enter_context(socket.create_server(("127.0.0.1", first_port)))
                for port in range(first_port + 1, first_port + PORT_BLOCKS.step):
                    with contextlib.suppress(OSError):
                        socket.create_server(("127.0.0.1", port)).close()
                        yield port

    def allocate_address(self) -> str:
        return f"127.0.0.1:{next(self.ports)}"

    def allocate_path(self) -> pathlib.Path:
        return self.directory / f"file{next(self.file_numbers)}.json"

    def create_node(self) -> Node:
        self.nodes.append(Node(self, f"node{len(self.nodes)}"))
        return self.nodes[-1]

    def create_nodes(self, node_count: int) -> list[Node]:
        return [self.create_node() for _ in range(node_count)]

    def create_stopped_identity(self) -> Identity:
        """Its address is a port that this process has bound without listening, so each connection is refused."""
        bound_socket = self.enter_context(socket.socket())
        bound_socket.bind(("127.0.0.1", 0))
        identity = Identity(self, f"identity{next(self.file_numbers)}", f"127.0.0.1:{bound_socket.getsockname()[1]}")
        shutil.copy(self.nodes[0].config, identity.config)
        write_key_file(identity.directory / "node.key", "node", os.urandom(32))
        return identity

    def create_genesis(
        self,
        stakes: dict[Identity, int],
        balances: dict[str, int],
        parameters: Json,
        spec_arguments: Sequence[str] = (),
    ) -> None:
        """`stakes` maps each Identity to its stake, and `balances` maps each account to its balance.

        Only a Node deals.
        """
        spec, balances_file, parameters_file = (
            self.directory / name for name in ("spec.json", "balances.csv", "parameters.toml")
        )
        balances_file.write_text("".join(f"{account},{balance}\n" for account, balance in balances.items()))
        parameters_file.write_text(
            "".join(
                f"{name} = {json.dumps(value)}\n" for name, value in ({"transaction_fee": "0"} | parameters).items()
            )
        )

        def register_member(member: Identity) -> pathlib.Path:
            path = self.allocate_path()
            self.run_cli(
                "genesis",
                "register",
                "--config",
                member.config,
                "--chain-name",
                REGISTERED_CHAIN_NAME,
                "--account",
                member.owner.account,
                "--stake",
                stakes[member],
                "--address",
                member.address,
                "--output",
                path,
            )
            return path

        def write_dealing(node: Node) -> pathlib.Path:
            path = self.allocate_path()
            self.run_cli("genesis", "deal", "--config", node.config, "--spec", spec, "--output", path)
            return path

        self.run_cli(
            "genesis",
            "spec",
            "--chain-name",
            REGISTERED_CHAIN_NAME,
            "--balances",
            balances_file,
            "--parameters",
            parameters_file,
            "--output",
            spec,
            *spec_arguments,
            *map_in_parallel(register_member, stakes),
        )
        # `genesis spec` appends a hash to the name in the registrations.
        CHAIN.name = json.loads(spec.read_text())["chain_name"]
        CHAIN.id = hashlib.sha256(b"handoff/chain/v1" + CHAIN.name.encode()).digest()
        dealings = map_in_parallel(write_dealing, [member for member in stakes if isinstance(member, Node)])
        self.run_cli("genesis", "finalize", "--spec", spec, "--output", self.directory / "genesis.json", *dealings)

    def start_nodes(self, nodes: Sequence[Node], timeout_s: float = 60) -> None:
        for node in nodes:
            node.start_process()
        for node in nodes:
            wait_until(lambda: node.get_status().get("is_ready"), timeout_s, f"{node.name} is ready")


def run_test(test_function: Callable[[bool], str | None]) -> None:
    """`test_function(is_control)` returns the evidence of the bug, or None if the product behaved correctly."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        evidence = test_function("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {evidence}" if evidence else "OK")
    sys.exit(1 if evidence else 0)
