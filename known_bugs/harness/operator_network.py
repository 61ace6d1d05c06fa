"""Creates a loopback network with the commands of docs/operators/launch.md."""

from __future__ import annotations

import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from collections.abc import Callable, Sequence
from typing import Any

from harness.common import BINARY_DIRECTORY, Command, HarnessError, Json, Process, Verdict

OPENING_BALANCE = 10**12


def get_api_url(index: int) -> str:
    return f"http://127.0.0.1:{7480 + index}"


def get_peer_address(index: int) -> str:
    return f"127.0.0.1:{7400 + index}"


def get_status(index: int) -> Json:
    """Returns the status of node `index`, or {} if the request fails."""
    try:
        with urllib.request.urlopen(f"{get_api_url(index)}/v1/status", timeout=5) as response:
            return json.load(response)
    except OSError:
        return {}


def wait_until(predicate: Callable[[], object], timeout_seconds: float) -> bool:
    """Returns whether `predicate` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(0.2)
    return False


class Network:
    def __init__(self) -> None:
        self.program = str(BINARY_DIRECTORY / "handoff")
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="procedures-"))
        self.witness_directory = pathlib.Path(tempfile.mkdtemp(prefix="procedures-", dir="/dev/shm"))
        self.processes: dict[str, Process] = {}
        self.accounts: dict[int, str] = {}

    def run_command(
        self, *arguments: object, node_index: int = 1, must_succeed: bool = True
    ) -> subprocess.CompletedProcess[str]:
        command = [self.program, *map(str, arguments)]
        result = subprocess.run(
            command,
            cwd=self.directory,
            env=os.environ | {"HANDOFF_NODE": get_api_url(node_index)},
            capture_output=True,
            text=True,
            timeout=120,
        )
        if must_succeed and result.returncode:
            raise HarnessError(f"{arguments[:2]} exited with {result.returncode}: {result.stderr[-400:]}")
        return result

    def read_field(self, field_name: str, *arguments: object, **options: Any) -> str:
        return self.run_command(*arguments, "--field", field_name, **options).stdout.strip()

    def edit_config(self, index: int, edit_text: Callable[[str], str]) -> None:
        path = self.directory / f"node{index}/config.toml"
        path.write_text(edit_text(path.read_text()))

    def create_node(self, index: int, *init_options: object) -> None:
        config_path = f"node{index}/config.toml"
        self.run_command(
            "config",
            "init",
            "--config",
            config_path,
            "--seed",
            get_peer_address(1),
            "--listen-address",
            get_peer_address(index),
            "--api-address",
            f"127.0.0.1:{7480 + index}",
            *init_options,
        )
        self.edit_config(index, lambda text: f'witness_directory = "{self.witness_directory}"\n{text}')
        self.run_command("keys", "generate", "--config", config_path)
        self.accounts[index] = self.read_field("account", "keys", "generate-owner", "--output", f"owner{index}.key")

    def create_genesis(self, validator_indexes: Sequence[int], epoch_duration_ms: int) -> None:
        for index in validator_indexes:
            self.run_command(
                "genesis",
                "register",
                "--config",
                f"node{index}/config.toml",
                "--chain-name",
                "example",
                "--account",
                self.accounts[index],
                "--stake",
                1000,
                "--address",
                get_peer_address(index),
                "--output",
                f"registration{index}.json",
            )
        (self.directory / "balances.csv").write_text(
            "".join(f"{account},{OPENING_BALANCE}\n" for account in self.accounts.values())
        )
        (self.directory / "parameters.toml").write_text(
            f'epoch_duration_ms = {epoch_duration_ms}\ntransaction_fee = "1"\n'
        )
        self.run_command(
            "genesis",
            "spec",
            "--chain-name",
            "example",
            "--balances",
            "balances.csv",
            "--parameters",
            "parameters.toml",
            "--output",
            "spec.json",
            *(f"registration{index}.json" for index in validator_indexes),
        )
        for index in validator_indexes:
            self.run_command(
                "genesis",
                "deal",
                "--config",
                f"node{index}/config.toml",
                "--spec",
                "spec.json",
                "--output",
                f"dealing{index}.json",
            )
        self.chain_name = self.read_field(
            "chain_name",
            "genesis",
            "finalize",
            "--spec",
            "spec.json",
            "--output",
            "genesis.json",
            *(f"dealing{index}.json" for index in validator_indexes),
        )

    def start_process(self, process_name: str, command: Command) -> None:
        with (self.directory / f"{process_name}.log").open("a") as log_file:
            self.processes[process_name] = subprocess.Popen(
                command, cwd=self.directory, stdout=log_file, stderr=log_file
            )

    def stop_process(self, process_name: str) -> None:
        process = self.processes.pop(process_name)
        process.terminate()
        try:
            process.wait(15)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()

    def start_nodes(self) -> None:
        for index in self.accounts:
            for file_name in ["genesis.json", "balances.csv"]:
                shutil.copy(self.directory / file_name, self.directory / f"node{index}")
            self.start_process(f"node{index}", [self.program, "node", "--config", f"node{index}/config.toml"])
        for index in self.accounts:
            self.run_command("wait", "--timeout-seconds", 60, node_index=index)

    def prove_keys(self, index: int, output_path: str, must_succeed: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run_command(
            "keys",
            "prove",
            "--config",
            f"node{index}/config.toml",
            "--account",
            self.accounts[index],
            "--chain-name",
            self.chain_name,
            "--output",
            output_path,
            must_succeed=must_succeed,
        )

    def delete_network(self) -> None:
        for process_name in list(self.processes):
            self.stop_process(process_name)
        shutil.rmtree(self.directory)
        shutil.rmtree(self.witness_directory)


def run_scenario(scenario: Callable[[Network], Verdict]) -> None:
    """Runs `scenario(network)`, which returns `(has_bug, verdict)`, and exits with the reproduction's exit code."""
    network = None
    try:
        network = Network()
        has_bug, verdict = scenario(network)
        exit_code, verdict = int(has_bug), f"{'BUG' if has_bug else 'OK'}: {verdict}"
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        exit_code, verdict = 2, f"SETUP FAILED: {error!r}"
    finally:
        if network:
            network.delete_network()
    print(verdict, flush=True)
    sys.exit(exit_code)
