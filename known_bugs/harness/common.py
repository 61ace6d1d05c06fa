"""The types, polling functions and encoders that all harnesses share."""

import ctypes
import os
import pathlib
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias, TypeVar

Json: TypeAlias = dict[str, Any]
Process: TypeAlias = subprocess.Popen[bytes]
Command: TypeAlias = Sequence[str | pathlib.Path]
# The public key and the secret key.
KeyPair: TypeAlias = tuple[bytes, bytes]
# Whether the bug shows, and the evidence.
Verdict: TypeAlias = tuple[bool, str]
T = TypeVar("T")

IS_CONTROL = "--control" in sys.argv
BINARY_DIRECTORY = pathlib.Path(os.environ["HANDOFF_BIN"])
SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
SUBTREE_LENGTH = 65536


class HarnessError(Exception):
    pass


def print_log(*values: object) -> None:
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def enter_namespaces() -> None:
    """Executes the script again in new namespaces, with only the loopback interface and an empty /dev/shm."""
    if os.environ.get("NAMESPACE_PROCESS_ID") != str(os.getpid()):
        subprocess.run(["unshare", "--net", "--mount", "true"], check=True)
        os.environ["NAMESPACE_PROCESS_ID"] = str(os.getpid())
        os.execvp(
            "unshare", ["unshare", "--net", "--mount", "--propagation", "private", sys.executable, "-B", *sys.argv]
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


def poll_until(predicate: Callable[[], T], timeout_s: float, interval_s: float = 0.1) -> T | None:
    """Returns the first true value of predicate, or None after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval_s)
    return None


def wait_until(predicate: Callable[[], T | None], timeout_s: float, description: str, interval_s: float = 0.1) -> T:
    if value := poll_until(predicate, timeout_s, interval_s):
        return value
    raise HarnessError(f"timeout after {timeout_s} s: {description}")


def require_value(value: T | None, description: str) -> T:
    if not value:
        raise HarnessError(f"precondition failed: {description}")
    return value


def encode_integer(value: int | str, byte_count: int = 8) -> bytes:
    return int(value).to_bytes(byte_count, "little")


def encode_string(text: str) -> bytes:
    return encode_integer(len(text.encode()), 4) + text.encode()


def encode_proven_keys(proven: Json) -> bytes:
    names = ["identity", "consensus", "encryption"]
    return bytes.fromhex(
        "".join([proven["keys"][f"{name}_key"] for name in names] + [proven[f"{name}_proof"] for name in names])
    )


def enter_network_namespace() -> None:
    """Moves this process to a new network namespace with only loopback. Needs CAP_SYS_ADMIN."""
    if ctypes.CDLL(None, use_errno=True).unshare(0x40000000):
        raise HarnessError(f"unshare(CLONE_NEWNET) failed with errno {ctypes.get_errno()}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def encode_bytes(value: bytes) -> bytes:
    return encode_integer(len(value), 4) + value
