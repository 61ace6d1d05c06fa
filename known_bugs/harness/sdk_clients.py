"""Runs the Rust and TypeScript SDKs as processes that submit the lines of their standard input."""

import collections
import hashlib
import json
import pathlib
import random
import re
import struct
import subprocess
import threading
import time
from collections.abc import Sequence
from typing import Any

from nacl.bindings import crypto_sign

from harness.common import BINARY_DIRECTORY, Command, Json, KeyPair, require_value
from harness.loopback import Cluster

DIRECTORY = pathlib.Path(__file__).resolve().parent


def sign_action(cluster: Cluster, key: KeyPair, action: Json, encoded_action: bytes, expiry_ms: int = 60000) -> Json:
    nonce, expires_at_ms = random.getrandbits(64), int(time.time() * 1000) + expiry_ms
    body = key[0] + struct.pack("<QQ", nonce, expires_at_ms) + encoded_action
    signature = crypto_sign(hashlib.sha256(b"handoff/transaction/v1" + cluster.chain_id + body).digest(), key[1])[:64]
    return {
        "body": {"sender": key[0].hex(), "nonce": str(nonce), "expires_at_ms": expires_at_ms, "action": action},
        "signature": signature.hex(),
    }


def sign_transfer(
    cluster: Cluster, key: KeyPair, recipient: bytes, amount: int = 1, reference: str = "", **options: Any
) -> Json:
    encoded = (
        b"\0"
        + recipient
        + amount.to_bytes(16, "little")
        + struct.pack("<I", len(reference.encode()))
        + reference.encode()
    )
    return sign_action(
        cluster,
        key,
        {"type": "transfer", "recipient": recipient.hex(), "amount": str(amount), "reference": reference},
        encoded,
        **options,
    )


class SdkClient:
    """kind is http1 or http2 for the Rust SDK, or typescript."""

    def __init__(self, cluster: Cluster, kind: str, urls: Sequence[str]) -> None:
        genesis, self.kind = cluster.directory / "genesis.json", kind
        self.results: list[Json] = []
        command: Command = (
            ["node", DIRECTORY / "submit_lines.mjs", genesis]
            if kind == "typescript"
            else [BINARY_DIRECTORY / "rust-client", genesis, kind]
        )
        self.process = subprocess.Popen([*command, *urls], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.callback(self.process.kill)
        self.input = require_value(self.process.stdin, "stdin is a pipe")
        self.reader = threading.Thread(target=self.read_results, daemon=True)
        self.reader.start()

    def read_results(self) -> None:
        for line in require_value(self.process.stdout, "stdout is a pipe"):
            self.results.append(json.loads(line))

    def submit_value(self, value: object) -> None:
        self.input.write(json.dumps(value) + "\n")
        self.input.flush()

    def wait_for_exit(self) -> int:
        self.input.close()
        self.reader.join(150)
        return self.process.wait(5)

    def summarize_results(self) -> str:
        def describe(result: Json) -> str:
            return (
                "commit"
                if result["kind"] == "commit"
                else result["kind"] + ": " + re.sub(r"[0-9a-f]{64}|\d+", "N", result["detail"])[:170]
            )

        durations = sorted(result["duration_ms"] for result in self.results) or [0]
        return (
            f"{self.kind}: {dict(collections.Counter(map(describe, self.results)))}, median "
            f"{durations[len(durations) // 2]} ms, p99 {durations[len(durations) * 99 // 100]} ms, max "
            f"{durations[-1]} ms"
        )
