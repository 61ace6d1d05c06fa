"""A record of a real devnet, in which a test changes one fact."""

import tarfile
from collections.abc import Callable
from copy import deepcopy
from pathlib import Path
from typing import Any

from promise_checker.check import check_record
from promise_checker.encoding import Json
from promise_checker.record import Exchange, Record, read_record


class EditableRecord:
    def __init__(self, record: Record) -> None:
        self.run = deepcopy(record.run)
        self.exchanges = list(record.exchanges)
        self.entries = list(record.iterate_entries())

    def repeat_exchange(self, route: str, matches: Callable[[Any], object] = bool) -> Exchange:
        """Appends a copy of the first matching 200 response, with the same times."""
        exchange = deepcopy(next(e for e in self.exchanges if e.route == route and e.status == 200 and matches(e.body)))
        self.exchanges.append(exchange)
        return exchange

    def repeat_at_end(self, route: str, matches: Callable[[Any], object] = bool) -> Exchange:
        exchange = self.repeat_exchange(route, matches)
        exchange.start_time = exchange.end_time = 1e6
        return exchange

    def find_stake_change(self) -> Json:
        return next(entry for entry in self.entries if "effective_epoch" in entry)

    def require_violation(self, promise: str, text: str) -> None:
        messages = self.list_violations()
        assert any(message.startswith(f"{promise}:") and text in message for message in messages), messages

    def list_violations(self) -> list[str]:
        return check_record(Record(self.run, self.exchanges, lambda: self.entries))[0].messages


def extract_record(archive_name: str, directory: Path) -> Record:
    with tarfile.open(Path(__file__).with_name(archive_name)) as archive:
        archive.extractall(directory, filter="data")
    return read_record(directory)


def set_error(exchange: Exchange, status: int, code: str, is_retryable: bool = False) -> None:
    exchange.status, exchange.body = status, {"code": code, "message": "", "retryable": is_retryable}
