"""The events of all nodes, as `reduce_log.py` wrote them, joined by block."""

import bisect
import gc
import json
import lzma
from collections import defaultdict
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple

from reduce_log import CELL_US

# An epoch and a round.
BlockId = tuple[int, int]

# The events that end the phases of a block on each validator.
PHASE_EVENTS = {
    "Proposal": "has the payload",
    "Prepare vote": "voting prepare",
    "Prepare certificate": "certified prepare",
    "Commit vote": "voting commit",
    "Commit certificate": "certified commit",
    "Execution": "executed",
}
# A node that needs longer for a block is stopped.
MAX_BLOCK_MS = 2500


class Clocks(NamedTuple):
    """A time, and how long the node had been in each state until then. All are in milliseconds."""

    time: float
    computing: float
    disk: float
    core: float

    def subtract(self, other: "Clocks") -> "Clocks":
        return Clocks(*(own - others for own, others in zip(self, other, strict=True)))


@dataclass
class Node:
    index: int
    # The events of each name, in the order of their times.
    events: dict[str, list[tuple[BlockId, Clocks]]]
    # By epoch.
    stakes: dict[int, int]
    samples: list[dict[str, Any]]

    def __post_init__(self) -> None:
        self.highest_blocks = {
            name: list(accumulate((block for block, _ in self.events[name]), max)) for name in PHASE_EVENTS.values()
        }

    def find_phase_end(self, name: str, block: BlockId) -> Clocks | None:
        """Return the first event of `name` for `block` or a later block of its epoch, which covers it."""
        index = bisect.bisect_left(self.highest_blocks[name], block)
        is_found = index < len(self.highest_blocks[name]) and self.highest_blocks[name][index][0] == block[0]
        return self.events[name][index][1] if is_found else None

    def is_stopped(self, time_ms: float) -> bool:
        """Return whether the node executes nothing for a while from `time_ms` on."""
        executions = self.events["executed"]
        index = bisect.bisect(executions, time_ms + MAX_BLOCK_MS / 5, key=lambda event: event[1].time)
        return index == len(executions) or executions[index][1].time > time_ms + MAX_BLOCK_MS

    def list_phase_ends(self, block: BlockId, proposed_ms: float) -> list[Clocks] | None:
        """Return the end of each phase, or None if the node is stopped or no voter of the block's epoch."""
        ends = [end for name in PHASE_EVENTS.values() if (end := self.find_phase_end(name, block))]
        if len(ends) < len(PHASE_EVENTS) or ends[-1].time > proposed_ms + MAX_BLOCK_MS:
            return None
        # A certificate that arrives before the node's own vote ends that vote's phase too.
        return list(accumulate(reversed(ends), min))[::-1]


def read_node(path: Path) -> Node:
    with lzma.open(path, "rt") as file:
        content = json.load(file)
    names, epochs, rounds, *differences = content["columns"]
    totals = ([total * CELL_US / 1000 for total in accumulate(column)] for column in differences)
    events = defaultdict(list)
    for name, epoch, round_number, *clocks in zip(names, epochs, rounds, *totals, strict=True):
        events[name].append(((epoch, round_number), Clocks(*clocks)))
    stakes = {int(epoch): stake for epoch, stake in content["stakes"].items()}
    return Node(int(path.name.removeprefix("node-").removesuffix(".json.xz")), events, stakes, content["samples"])


def read_nodes(directory: Path) -> list[Node]:
    # Millions of events make each collection slow, and none is garbage.
    gc.disable()
    return sorted(map(read_node, directory.rglob("node-*.json.xz")), key=lambda node: node.index)


def find_proposals(nodes: list[Node]) -> dict[BlockId, tuple[int, float]]:
    """Return the proposer and the time of each block. A takeover's block replaces an earlier one of its round."""
    proposals = sorted((end.time, block, node.index) for node in nodes for block, end in node.events["proposed"])
    return {block: (index, time) for time, block, index in proposals}


def list_freezes(nodes: list[Node]) -> list[tuple[int, float]]:
    """Return each epoch whose set was frozen under load, and when the first node saw that."""
    load_start_ms = min(end.time for node in nodes for _, end in node.events["submitted"][10:11])
    load_end_ms = max(end.time for node in nodes for _, end in node.events["submitted"][-10:-9])
    ends = [(end.time, epoch) for node in nodes for (epoch, _), end in node.events["FreezeCommitted"]]
    first_times_ms = {epoch: time for time, epoch in sorted(ends, reverse=True)}
    return sorted((epoch, time) for epoch, time in first_times_ms.items() if load_start_ms < time < load_end_ms)
