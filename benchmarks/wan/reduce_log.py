"""Reduce one node's trace log and its host's samples to the events that `timeline.py` reads.

Each event has the time on the first driver's clock, and how long the node had been in each state until
then. So the difference between two events divides their interval. The node's state is the first that applies:

    computing    an actor runs
    disk         the journal writes or syncs
    core         an actor has an input or an expired timer, and does not run
    idle         all actors wait for a message or a timer
"""

import argparse
import json
import lzma
import re
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

STATES = ("computing", "disk", "core")
# The resolution of the states.
CELL_US = 20
# The other actors have a low priority, or no response waits for them.
ACTOR_NAMES = ("Replica", "Journal", "Verifier", "Executor", "Payload", "Keys")
LINE_PATTERN = re.compile(r"(\S+Z) +\w+ (\S+): ([^=]*?)((?: \w+=\S*)*)$")


@dataclass
class Line:
    unix_us: int
    target: str
    message: str
    fields: dict[str, str]


def parse_lines(log_path: Path) -> Iterator[Line]:
    with log_path.open(encoding="utf-8", errors="replace") as log:
        for text in log:
            if match := LINE_PATTERN.match(text):
                fields = dict(field.split("=", 1) for field in match[4].split())
                yield Line(round(datetime.fromisoformat(match[1]).timestamp() * 1e6), match[2], match[3], fields)


def list_intervals(line: Line) -> Iterator[tuple[str, int, int]]:
    """Yield the state, the start and the end of each part of the steps in `line`."""
    origin_us, actor_name = line.unix_us - int(line.fields["age_us"]), line.fields["actor"]
    for step in line.fields["steps"].split(";")[:-1]:
        due_us, start_us, end_us, cpu_us = map(int, step.split(","))
        computed_us = min(start_us + cpu_us, end_us)
        yield "core", origin_us + due_us, origin_us + start_us
        yield "computing", origin_us + start_us, origin_us + computed_us
        yield "disk" if actor_name == "Journal" else "core", origin_us + computed_us, origin_us + end_us


def compute_state_cells(lines: list[Line], origin_us: int) -> bytearray:
    """Return one byte for each cell since `origin_us`, which is 1 + its state's index, or 0 if it is idle."""
    intervals: dict[str, list[tuple[int, int]]] = {state: [] for state in STATES}
    for line in lines:
        if line.message == "steps" and line.fields["actor"] in ACTOR_NAMES:
            for state, start_us, end_us in list_intervals(line):
                intervals[state].append(((start_us - origin_us) // CELL_US, (end_us - origin_us) // CELL_US))
    cells = bytearray((lines[-1].unix_us - origin_us) // CELL_US + 1)
    for index, state in reversed(list(enumerate(STATES))):
        for start, end in intervals[state]:
            if start >= 0:
                cells[start:end] = bytes([index + 1]) * (end - start)
    return cells


def list_events(lines: list[Line]) -> Iterator[tuple[int, str, int, int]]:
    """Yield the time, the name, the epoch and the round of each event. A step of the gate has round 0."""
    epoch = 0
    for line in lines:
        name = line.fields.get("step") or f"{line.message} {line.fields.get('kind', '')}".strip().lower()
        # An execution ends in the epoch in which it began.
        if name == "committing":
            epoch = int(line.fields["epoch"])
        if line.fields.get("round", "").isdigit() or line.fields.get("epoch", "").isdigit():
            block = int(line.fields.get("epoch", epoch)), int(line.fields.get("round", 0))
            if name == "responded":
                yield line.unix_us - int(line.fields["latency_us"]), "submitted", *block
            yield line.unix_us, name, *block


def find_clock_offset(samples: list[dict[str, Any]]) -> tuple[int, int]:
    """Return the time and the offset of the probe with the shortest round trip."""
    _, offset_us, unix_us = min((*probe, sample["unix_us"]) for sample in samples for probe in sample["probes"])
    return unix_us, offset_us


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("log", type=Path, help="node.log, in a directory whose name ends in the node's number")
    parser.add_argument("samples", type=Path, help="written by sample_host.py")
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    lines = list(parse_lines(arguments.log))
    samples = [json.loads(text) for text in arguments.samples.read_text().splitlines()]
    third = len(samples) // 3
    (first_us, first_offset_us), (last_us, last_offset_us) = map(find_clock_offset, (samples[:third], samples[-third:]))
    drift = (last_offset_us - first_offset_us) / (last_us - first_us)
    cells = compute_state_cells(lines, lines[0].unix_us)
    # Differences between consecutive events compress better than totals.
    rows, previous_cell, previous_time = [], 0, 0
    for unix_us, name, epoch, round_number in sorted(list_events(lines)):
        cell = max(0, (unix_us - lines[0].unix_us) // CELL_US)
        time = round(unix_us + first_offset_us + drift * (unix_us - first_us)) // CELL_US
        counts = [cells.count(index + 1, previous_cell, cell) for index in range(len(STATES))]
        rows.append((name, epoch, round_number, time - previous_time, *counts))
        previous_cell, previous_time = cell, time
    stakes = {line.fields["epoch"]: int(line.fields["stake"]) for line in lines if line.message == "has stake"}
    content = {"columns": list(zip(*rows, strict=True)), "stakes": stakes, "samples": samples}
    number = re.sub(r"\D", "", arguments.log.parent.name)
    with lzma.open(arguments.output_directory / f"node-{int(number)}.json.xz", "wt", preset=2) as output:
        json.dump(content, output, separators=(",", ":"))


if __name__ == "__main__":
    main()
