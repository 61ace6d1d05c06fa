"""Calls a devnet through a client that openapi-python-client generates from its document.

`HANDOFF_BINARY` is the path of the `handoff` binary.
"""

import importlib
import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx
import pytest

BINARY = os.environ["HANDOFF_BINARY"]
TIMEOUT_SECONDS = 120
RECIPIENT = "ab" * 32


def run_command(*arguments: object) -> None:
    subprocess.run([BINARY, *map(str, arguments)], check=True, timeout=TIMEOUT_SECONDS)


def remove_nulls(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: remove_nulls(field) for name, field in value.items() if field is not None}
    return [remove_nulls(item) for item in value] if isinstance(value, list) else value


@dataclass
class Devnet:
    directory: Path
    url: str
    document: dict[str, Any]
    client: Any
    models: Any

    def call_operation(self, operation_id: str, **arguments: Any) -> Any:
        """Retries while the error is retryable. Asserts that the model keeps the whole response."""
        operation = importlib.import_module(f"generated.api.default.{operation_id}")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            response = operation.sync_detailed(client=self.client, **arguments)
            if not getattr(response.parsed, "retryable", False) or time.monotonic() > deadline:
                break
            time.sleep(0.1)
        if response.headers["content-type"] == "application/json":
            expected = remove_nulls(json.loads(response.content))
            assert remove_nulls(response.parsed.to_dict()) == expected
        return response.parsed

    def sign_transfer(self, amount: int, *options: object) -> Any:
        path = self.directory / f"transfer-{time.monotonic_ns()}.json"
        run_command(
            *("transfer", "--node", self.url, "--owner-key", self.directory / "devnet/owner.key"),
            *("--recipient", RECIPIENT, "--amount", amount, "--output", path, *options),
        )
        return self.models.Transaction.from_dict(json.loads(path.read_text()))


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    directory = tmp_path_factory.mktemp("openapi")
    options = ["--validators", "4", "--epoch-seconds", "2", "--rate", "10", "--churn", "0"]
    process = subprocess.Popen([BINARY, "devnet", *options, "--directory", directory / "devnet"])
    try:
        manifest = directory / "devnet/devnet.json"
        while not manifest.exists():
            assert process.poll() is None, "the devnet exited"
            time.sleep(0.1)
        url = json.loads(manifest.read_text())["nodes"][0]["api_url"]
        run_command("wait", "--node", url, "--epoch", 1)
        generate = ["openapi-python-client", "generate", "--fail-on-warning", "--meta", "none"]
        paths = ["--url", f"{url}/openapi.json", "--output-path", str(directory / "generated")]
        subprocess.run([*generate, *paths], check=True)
        sys.path.append(str(directory))
        client = importlib.import_module("generated").Client(url, timeout=httpx.Timeout(30))
        models = importlib.import_module("generated.models")
        yield Devnet(directory, url, httpx.get(f"{url}/openapi.json").json(), client, models)
    finally:
        process.terminate()
        process.wait()


def test_each_outcome_of_a_submission_has_its_own_model(devnet: Devnet) -> None:
    transfer, overdraft = devnet.sign_transfer(1), devnet.sign_transfer(2**127)
    expired = devnet.sign_transfer(1, "--expires-at-ms", 1)
    commit = devnet.call_operation("submit_transaction", body=transfer)
    assert isinstance(commit, devnet.models.TransactionStatusCommitted)
    assert devnet.call_operation("get_transaction", id=commit.id) == commit
    assert devnet.call_operation("get_entry", position=commit.position).transaction == transfer
    assert devnet.call_operation("get_log", handoff_generation=0).generation == 0
    assert devnet.call_operation("submit_transaction", body=expired).code == "expired"

    batch = devnet.models.Batch([transfer, overdraft, expired])
    results = devnet.call_operation("submit_batch", body=batch).results
    assert [type(result).__name__ for result in results] == [
        "TransactionStatusCommitted",
        "TransactionStatusRejected",
        "BatchItemError",
    ]


def test_every_read_operation_returns_its_model(devnet: Devnet) -> None:
    commit = devnet.call_operation("submit_transaction", body=devnet.sign_transfer(1))
    run_command("wait", "--node", devnet.url, "--epoch", commit.epoch + 1)
    for path, item in devnet.document["paths"].items():
        if "get" in item:
            identifier = RECIPIENT if path.startswith("/v1/accounts") else commit.id
            values = {"id": identifier, "epoch": 1, "position": commit.position}
            arguments = {name: values[name] for name in re.findall(r"{(\w+)}", path)}
            if path == "/v1/consistency-proof":
                arguments = {"old_size": 1, "new_size": commit.position + 1}
            result = devnet.call_operation(item["get"]["operationId"], **arguments)
            assert result is not None, path
            assert not isinstance(result, devnet.models.ApiError), path


def test_the_change_token_fits_its_declared_width(devnet: Devnet) -> None:
    properties = devnet.document["components"]["schemas"]["Status"]["properties"]
    assert properties["change_token"]["format"] == "int64"
    status = devnet.call_operation("get_status", changed_from=2**32 - 1)
    assert isinstance(status, devnet.models.Status)
