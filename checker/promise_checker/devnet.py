"""Starts `handoff devnet`, and signals and restarts its nodes. Linux only.

A process is signalled only while its command line is that of the node in devnet.json. The devnet does not own
a node that was restarted here, so this module stops such a node once it has retired.
"""

import asyncio
import contextlib
import fcntl
import os
import signal
import subprocess
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import orjson
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .client import Client, Endpoint, LivenessError, wait_until

STOP_TIMEOUT_S = 60
RETIREMENT_POLL_INTERVAL_S = 3


@cache
def read_owner_key(path: Path) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(orjson.loads(path.read_bytes())["seeds"][0]))


@dataclass(eq=False)
class Node(Endpoint):
    pid: int
    account: str
    command: list[str]
    data_directory: Path
    log_path: Path
    owner_key_path: Path
    process: subprocess.Popen[bytes] | None = None
    is_faulted: bool = False
    is_killed: bool = False
    is_removed: bool = False

    def send_signal(self, number: signal.Signals) -> None:
        self.is_killed |= number == signal.SIGKILL
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            arguments = Path(f"/proc/{self.pid}/cmdline").read_text().split("\0")
            if arguments[: len(self.command)] == self.command:
                os.kill(self.pid, number)

    def read_thread_states(self) -> set[str]:
        """Returns the state letters of the threads that have not exited."""
        states = set()
        # The process can exit during the listing, and a thread before its file is read.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for path in Path(f"/proc/{self.pid}/task").glob("*/stat"):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    states.add(path.read_text().rpartition(") ")[2][0])
        return states - {"Z", "X"}

    def is_directory_locked(self) -> bool:
        try:
            with (self.data_directory / "lock").open("rb") as lock:
                fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        except FileNotFoundError:
            pass
        return False

    async def wait_until_stopped(self, number: signal.Signals) -> None:
        """Waits for the effect of SIGSTOP or SIGKILL."""

        async def is_stopped() -> bool:
            if number == signal.SIGSTOP:
                return self.read_thread_states() <= {"T"}
            # A restart needs the lock, which can outlast the last listed thread.
            return not self.read_thread_states() and not self.is_directory_locked()

        await wait_until(f"{self.name} to stop on {number.name}", is_stopped, STOP_TIMEOUT_S)

    def start(self, *arguments: str) -> None:
        if self.process:
            self.process.wait()
        if not self.is_removed:
            with self.log_path.open("ab") as log:
                self.process = subprocess.Popen([*self.command, *arguments], stdout=log, stderr=log)
            self.pid, self.is_killed = self.process.pid, False

    def stop_own_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()


class Devnet:
    def __init__(self, binary: Path, directory: Path, arguments: list[str]) -> None:
        self.directory = directory / "devnet"
        self.nodes: list[Node] = []
        self.known_names: set[str] = set()
        self.exit_codes: dict[str, int] = {}
        with (directory / "devnet.log").open("wb") as log:
            command = [str(binary), "devnet", "--directory", str(self.directory), *arguments]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    async def refresh_nodes(self) -> bool:
        """Updates `nodes` in place from devnet.json. Returns false until that file exists."""
        if self.process.poll() is not None:
            raise LivenessError(f"the devnet exited with code {self.process.returncode}: see devnet.log")
        path = self.directory / "devnet.json"
        if not path.exists():
            return False
        listed = {node["name"]: node for node in orjson.loads(path.read_bytes())["nodes"]}
        for node in list(self.nodes):
            if node.name not in listed:
                self.remove_node(node)
            elif node.process and not node.is_killed and node.process.poll() is not None:
                self.exit_codes[node.name] = node.process.returncode
        for name in sorted(listed.keys() - self.known_names):
            self.known_names.add(name)
            n = listed[name]
            paths = Path(n["data_directory"]), Path(n["log"]), Path(n["owner_key"])
            self.nodes.append(Node(n["name"], n["api_url"], n["pid"], n["account"], n["command"], *paths))
        return True

    def remove_node(self, node: Node) -> None:
        node.is_removed = True
        node.send_signal(signal.SIGCONT)
        node.stop_own_process()
        self.nodes.remove(node)

    async def stop_retired_nodes(self, client: Client) -> None:
        """Stops a restarted leaver one interval after it has retired, so that the devnet sees that status too."""
        former_members: set[Node] = set()
        retired_nodes: set[Node] = set()
        while True:
            await asyncio.sleep(RETIREMENT_POLL_INTERVAL_S)
            for node in [node for node in self.nodes if node.process]:
                if node.is_faulted or node.is_removed:
                    continue
                if node in retired_nodes:
                    self.remove_node(node)
                elif data := await client.download(node, "/v1/status"):
                    status = orjson.loads(data)
                    if status["validator"]:
                        former_members.add(node)
                    # A node that has yet to join reports the same fields as a leaver.
                    elif node in former_members and status["has_retired"] and status["is_disk_removable"]:
                        retired_nodes.add(node)

    async def watch_nodes(self) -> None:
        while True:
            await self.refresh_nodes()
            await asyncio.sleep(0.1)

    def list_crashes(self) -> list[str]:
        return [f"{name} exited with code {code}" for name, code in self.exit_codes.items()] + [
            f"{path.parent.name}: {line}"
            for path in sorted(self.directory.glob("nodes/*/node.log"))
            for line in path.read_text(errors="replace").splitlines()
            if "panicked" in line
        ]

    def stop(self) -> None:
        for node in self.nodes:
            node.send_signal(signal.SIGCONT)
            node.stop_own_process()
        self.process.terminate()
        self.process.wait(STOP_TIMEOUT_S)
