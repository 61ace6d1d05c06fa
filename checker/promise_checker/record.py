"""What a run writes to disk, and the findings that checking it produces.

A record is a directory. `exchanges.jsonl` has every request and response, with each distinct response body
stored once. `log.jsonl` has the final log as API pages, and `run.json` has the rest.
Times are seconds on the checker's monotonic clock.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import orjson

from .encoding import Json

FORMAT_VERSION = 1
MAX_MESSAGES_PER_PROMISE = 10
SUBMIT_ROUTES = ("submit", "submit_without_wait")
BATCH_ROUTES = ("batch", "binary_batch")


@dataclass(slots=True)
class Exchange:
    node: str
    route: str
    argument: Any
    """The id, position, epoch or account in the URL, a list of them, or the JSON form of a POST's body."""
    expected_code: str | None
    """The error code that a deliberately invalid request must get."""
    start_time: float
    end_time: float = 0.0
    status: int = 0
    """0 if there was no response. `body` is then the name of the exception. A binary `body` is in hex."""
    headers: Json = field(default_factory=dict)
    body: Any = None

    def get_code(self) -> str | None:
        return self.body.get("code") if self.status >= 400 and isinstance(self.body, dict) else None

    def list_transactions(self) -> list[Json]:
        if self.route in BATCH_ROUTES:
            return list(self.argument["transactions"])
        return [self.argument] if self.route in SUBMIT_ROUTES else []

    def describe(self) -> str:
        return (
            f"{self.node} {self.route} {str(self.argument)[:64]} from {self.start_time:.3f} s "
            f"to {self.end_time:.3f} s, status {self.status} {self.get_code() or ''}"
        )


@dataclass(slots=True)
class Fault:
    """None of `nodes` runs between `down_time` and `up_time`."""

    kind: str
    nodes: list[str]
    down_time: float
    up_time: float = 0.0
    has_quorum: bool = True
    is_effective: bool = True
    """Whether the effect that is specific to `kind` was observed. `detail` describes it."""
    detail: str = ""


@dataclass
class Run:
    seed: int
    genesis: Json
    balances: dict[str, str]
    planned_faults: list[str] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    liveness_failures: list[str] = field(default_factory=list)
    epochs: list[Json] = field(default_factory=list)
    handoffs: list[Json] = field(default_factory=list)
    transcripts: list[str] = field(default_factory=list)
    has_all_routes: bool = False
    retained_log_entries: dict[str, int] | None = None
    """The setting of each node that has one, or None if the nodes' configurations are unknown."""
    upgrade_epochs: dict[str, int] = field(default_factory=dict)
    """For each validator of a rolling upgrade, an epoch that began while it ran the old program."""
    format_version: int = FORMAT_VERSION


@dataclass
class Record:
    run: Run
    exchanges: list[Exchange]
    iterate_entries: Callable[[], Iterable[Json]]


class Findings:
    """Counts evaluated and violated conditions by promise, and keeps the first messages."""

    def __init__(self) -> None:
        self.check_counts: Counter[str] = Counter()
        self.violation_counts: Counter[str] = Counter()
        self.messages: list[str] = []
        self.context: Exchange | str = "chain"

    def require(self, promise: str, condition: object, message: str) -> bool:
        self.check_counts[promise] += 1
        if not condition:
            self.violation_counts[promise] += 1
            if self.violation_counts[promise] <= MAX_MESSAGES_PER_PROMISE:
                context = self.context if isinstance(self.context, str) else self.context.describe()
                self.messages.append(f"{promise}: {message} [{context}]")
        return bool(condition)

    def require_equal(self, promise: str, name: str, expected: object, actual: object) -> bool:
        is_equal = expected == actual
        message = "" if is_equal else f"{name}: expected {str(expected)[:200]}, actual {str(actual)[:200]}"
        return self.require(promise, is_equal, message)


def read_lines(path: Path) -> Iterator[Any]:
    with path.open("rb") as file:
        yield from map(orjson.loads, file)


def read_record(directory: Path) -> Record:
    run_fields = orjson.loads((directory / "run.json").read_bytes())
    if run_fields["format_version"] != FORMAT_VERSION:
        raise ValueError(f"format_version: expected {FORMAT_VERSION}, actual {run_fields['format_version']}")
    run = Run(**run_fields | {"faults": [Fault(**fault) for fault in run_fields["faults"]]})
    bodies: list[Any] = []
    exchanges = []
    for line in read_lines(directory / "exchanges.jsonl"):
        if "new_body" in line:
            bodies.append(line["new_body"])
        else:
            exchanges.append(Exchange(**line | {"body": bodies[line["body"]]}))
    log_path = directory / "log.jsonl"
    return Record(run, exchanges, lambda: (e for page in read_lines(log_path) for e in page["entries"]))
