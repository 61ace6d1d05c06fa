"""Print where the time of a distributed run went, beside the message delays, as Markdown tables.

The directory has the files of `reduce_log.py`. The periods are the 5 s before the first freeze under load, and the
3 s after each freeze.
"""

import argparse
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from floor import exchange_votes, read_round_trips
from traces import PHASE_EVENTS, BlockId, Clocks, Node, find_proposals, list_freezes, read_nodes

STEADY_MS = 5000
HANDOFF_MS = 3000
# The step that ends each phase of the gate, as the nodes log it.
GATE_STEPS = (
    "FreezeCommitted Dealt DealingsReceived CandidateSent CandidateReceived CandidateVerified Attested ReadySent "
    "TranscriptCertified TranscriptCommitted Endorsed SwitchSigned SwitchCommitted BoundaryCommitted CheckpointVerified"
)


@dataclass
class Block:
    proposed_ms: float
    leader_index: int
    # By node index: the end of each phase, and the earliest end that the message delays allow.
    ends: dict[int, list[Clocks]]
    floors_ms: dict[int, list[float]]


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(fraction * len(ordered)), len(ordered) - 1)]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for cells in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")
    print()


def compute_mean_clocks(intervals: Sequence[Clocks]) -> list[float]:
    """Return the mean time in each state, and then the mean idle time."""
    time, *states = (statistics.fmean(column) for column in zip(*intervals, strict=True))
    return [*states, time - sum(states)]


def join_blocks(
    nodes: list[Node], period_ms: tuple[float, float], round_trips_ms: list[list[float]]
) -> dict[BlockId, Block]:
    """Return the blocks that were proposed in the period. Only the running validators count toward their floors."""
    blocks, region_count = {}, len(round_trips_ms)
    for block_id, (leader_index, proposed_ms) in find_proposals(nodes).items():
        if not period_ms[0] <= proposed_ms < period_ms[1]:
            continue
        ends = {node.index: end for node in nodes if (end := node.list_phase_ends(block_id, proposed_ms))}
        fractions, stakes = [0.0] * region_count, [node.stakes.get(block_id[0], 0) for node in nodes]
        for node, stake in zip(nodes, stakes, strict=True):
            fractions[node.index % region_count] += 0 if node.is_stopped(proposed_ms) else stake / sum(stakes)
        if sum(fractions) > 2 / 3 and len(ends) > len(nodes) / 2:
            arrivals_ms = [round_trip_ms / 2 for round_trip_ms in round_trips_ms[leader_index % region_count]]
            prepared_ms = exchange_votes(round_trips_ms, fractions, arrivals_ms)
            committed_ms = exchange_votes(round_trips_ms, fractions, prepared_ms)
            phases_ms = [arrivals_ms, arrivals_ms, prepared_ms, prepared_ms, committed_ms, committed_ms]
            floors_ms = {index: [phase_ms[index % region_count] for phase_ms in phases_ms] for index in ends}
            blocks[block_id] = Block(proposed_ms, leader_index, ends, floors_ms)
    return blocks


def print_block_phases(blocks: list[Block]) -> None:
    """Print the median over the blocks of when half, 90% and all validators ended each phase, after the proposal."""
    rows = []
    for phase, name in enumerate(PHASE_EVENTS):
        cells, intervals = [], []
        for fraction in (0.5, 0.9, 1):
            times_ms = [
                get_quantile((ends[phase].time - block.proposed_ms for ends in block.ends.values()), fraction)
                for block in blocks
            ]
            floors_ms = [get_quantile((ends[phase] for ends in block.floors_ms.values()), fraction) for block in blocks]
            cells.append(f"{statistics.median(times_ms):.0f} ({statistics.median(floors_ms):.0f})")
        for block in blocks if phase > 0 else ():
            ordered = sorted(block.ends.values(), key=lambda ends: ends[phase])
            intervals += [ends[phase].subtract(ends[phase - 1]) for ends in ordered[: len(ordered) * 9 // 10]]
        rows.append([name, *cells, *(compute_mean_clocks(intervals) if intervals else [""] * 4)])
    print_table(["Phase", "Half (floor)", "90%", "Last", "Computing", "Disk", "Waiting for a core", "Idle"], rows)


def print_last_validators(blocks: list[Block], nodes: list[Node], period_ms: tuple[float, float]) -> None:
    """Print the validators that most often executed a block last, beside the median one."""
    last_counts = Counter(max(block.ends, key=lambda index: block.ends[index][-1]) for block in blocks)
    intervals = defaultdict(list)
    for block in blocks:
        for index, ends in block.ends.items():
            intervals[index].append(ends[-1].subtract(ends[0]))

    def describe_node(index: int) -> list[float]:
        samples = [sample for sample in nodes[index].samples if period_ms[0] - 1000 < sample["unix_us"] / 1000]
        first, last = samples[0], samples[round((period_ms[1] - period_ms[0]) / 1000)]
        stolen_percent = (last["cpu_ticks"]["steal"] - first["cpu_ticks"]["steal"]) * 1e6
        return [*compute_mean_clocks(intervals[index])[:3], stolen_percent / (last["unix_us"] - first["unix_us"])]

    medians = [statistics.median(column) for column in zip(*map(describe_node, intervals), strict=True)]
    rows = [[index, f"{count / len(blocks):.0%}", *describe_node(index)] for index, count in last_counts.most_common(4)]
    header = ["Validator", "Last", "Computing", "Disk", "Waiting for a core", "Stolen, % of a core"]
    print_table(header, [*rows, ["Median", "", *medians]])


def print_transfers(blocks: dict[BlockId, Block], nodes: list[Node]) -> None:
    """Print the phases of the middle tenth and of the slowest 1% of the transfers, at their origins."""
    transfers = []
    for node in nodes:
        submissions = defaultdict(list)
        for block_id, clocks in node.events["submitted"]:
            submissions[block_id].append(clocks)
        for block_id, responded in node.events["responded"]:
            submitted = submissions[block_id].pop()
            if (block := blocks.get(block_id)) and (ends := block.ends.get(node.index)):
                times_ms = [submitted.time, block.proposed_ms, *(end.time for end in ends[:-1]), responded.time]
                floors_ms = [-block.floors_ms[node.index][0], 0, *block.floors_ms[node.index]]
                transfers.append((responded.subtract(submitted), times_ms, floors_ms))
    transfers.sort()
    count, rows = len(transfers), []
    for name, selected in (
        ("Typical", transfers[count * 9 // 20 : count * 11 // 20]),
        (
            "Slowest 1%",
            transfers[count * 99 // 100 :],
        ),
    ):
        for label, index in (name, 1), ("Its floor", 2):
            means_ms = [statistics.fmean(column) for column in zip(*(row[index] for row in selected), strict=True)]
            rows.append([label, means_ms[-1] - means_ms[0], *(end - start for start, end in pairwise(means_ms))])
    print_table(["Transfer", "Total", "To the block", *PHASE_EVENTS], rows)


def print_gate_phases(nodes: list[Node], epoch: int) -> None:
    """Print when half, 90% and all of the running nodes ended each phase, after the first one saw the freeze."""
    ends = [
        {
            node.index: min(times)
            for node in nodes
            if (times := [end for block_id, end in node.events[name] if block_id[0] == epoch])
        }
        for name in GATE_STEPS.split()
    ]
    start_ms, rows = min(end.time for end in ends[0].values()), []
    for name, phase_ends in zip(GATE_STEPS.split(), ends, strict=True):
        running = {index: end for index, end in phase_ends.items() if end.time < start_ms + 5000}
        times_ms = [end.time - start_ms for end in running.values()]
        if times_ms:
            rows.append([name, len(running), *(round(get_quantile(times_ms, fraction)) for fraction in (0.5, 0.9, 1))])
    print_table(["Step of the gate", "Nodes", "Half", "90%", "Last"], rows)


def print_cpu_times(nodes: list[Node], period_ms: tuple[float, float]) -> None:
    """Print the mean percent of a core that each thread took. The rest of a host includes its network stack."""
    percents: dict[str, float] = defaultdict(float)
    for node in nodes:
        samples = [sample for sample in node.samples if period_ms[0] < sample["unix_us"] / 1000 < period_ms[1]]
        first, last = samples[0], samples[-1]
        divisor = (last["unix_us"] - first["unix_us"]) * len(nodes)
        for state, ticks in last["cpu_ticks"].items():
            name = {"idle": "idle", "iowait": "idle", "steal": "stolen"}.get(state, "the rest of the host")
            percents[name] += (ticks - first["cpu_ticks"][state]) * 1e6 / divisor
        for name, (running_ns, _) in last["threads"].items():
            percent = (running_ns - first["threads"].get(name, [0])[0]) / 10 / divisor
            percents[name] += percent
            percents["the rest of the host"] -= percent
    rows = sorted((row for row in percents.items() if row[1] >= 0.1), key=lambda row: -row[1])
    print_table([name for name, _ in rows], [[percent for _, percent in rows]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("matrix", type=Path, help="a CSV file of round trips in milliseconds")
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    nodes = read_nodes(arguments.directory)
    _, round_trips_ms = read_round_trips(arguments.matrix)
    freezes = list_freezes(nodes)
    steady_ms = (freezes[0][1] - STEADY_MS, freezes[0][1])
    print("## Percent of a core before the first freeze\n")
    print_cpu_times(nodes, steady_ms)
    for epoch, period_ms in [(None, steady_ms), *((epoch, (time, time + HANDOFF_MS)) for epoch, time in freezes)]:
        blocks = join_blocks(nodes, period_ms, round_trips_ms)
        leaders = Counter(block.leader_index for block in blocks.values())
        title = "Before the first freeze" if epoch is None else f"After the freeze of the set of epoch {epoch}"
        print(f"## {title}\n\nThe blocks of each leader: {dict(leaders)}\n")
        if not blocks:
            continue
        print_block_phases(list(blocks.values()))
        print_last_validators(list(blocks.values()), nodes, period_ms)
        print_transfers(blocks, nodes)
        if epoch is not None:
            print_gate_phases(nodes, epoch)


if __name__ == "__main__":
    main()
