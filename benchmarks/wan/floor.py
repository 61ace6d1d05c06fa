"""Compute the message-delay floor of a round-trip matrix, and compare reports with it.

Node `n` is in region `n` modulo the number of regions, and clients are beside their nodes. A one-way
delay is half a round trip, and processing takes no time. A transfer takes:

    client to node and back      one round trip within a region
    node to leader               one delay
    the next proposal            up to the block interval, uniformly
    the proposal                 one delay to each region
    prepare and commit votes     each: to an aggregator, between aggregators until more than 2/3 of
                                 stake has arrived, and back to the validators of the region

Leaders come from the best-placed regions that together hold more than 1/3 of stake, by stake.
"""

import argparse
import bisect
import csv
import json
import statistics
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DEFAULT_BLOCK_INTERVAL_MS = 25
QUORUM = 2 / 3
PREFERRED_FRACTION = 1 / 3
INTERVAL_STEP_COUNT = 100
WARM_UP_MS = 2000
# The same window around a freeze or a switch as in the report's handoff figures.
WINDOW_MS = (-1000, 2000)


@dataclass
class Region:
    name: str
    stake_fraction: float
    quorum_round_trip_ms: float
    # Equally likely latencies under a leader in this region.
    latencies_ms: list[float]

    @property
    def floor_ms(self) -> float:
        return statistics.median(self.latencies_ms)


def find_quantile(samples: list[tuple[float, float]], fraction: float) -> float:
    """Return the lowest value up to which the (value, weight) `samples` exceed `fraction` of their weight."""
    missing_weight = fraction * sum(weight for _, weight in samples)
    for value, weight in sorted(samples):
        missing_weight -= weight
        if missing_weight < 0:
            return value
    raise ValueError(f"fraction is {fraction}, expected less than 1")


def exchange_votes(round_trips_ms: list[list[float]], fractions: list[float], sent_ms: list[float]) -> list[float]:
    """Return when each region's validators have the certificate of the votes cast at `sent_ms`.

    `fractions` are each region's running stake, as fractions of all stake.
    """
    indices = range(len(fractions))
    certified_ms = []
    for receiver in indices:
        arrivals = [
            (sent_ms[i] + (round_trips_ms[i][i] + round_trips_ms[i][receiver]) / 2, fractions[i]) for i in indices
        ]
        certified_ms.append(find_quantile(arrivals, QUORUM / sum(fractions)) + round_trips_ms[receiver][receiver] / 2)
    return certified_ms


def read_round_trips(matrix_path: Path) -> tuple[list[str], list[list[float]]]:
    """Return the regions' names, and their round trips in milliseconds."""
    header, *rows = csv.reader(matrix_path.read_text(encoding="utf-8-sig").splitlines())
    return header[1:], [[float(cell) for cell in row[1:]] for row in rows]


def read_scenario(scenario_path: Path) -> dict[str, Any]:
    return tomllib.loads(scenario_path.read_text(encoding="utf-8-sig"))


def list_stakes(scenario: dict[str, Any]) -> list[float]:
    """Return the validators' relative stakes at genesis."""
    distribution = scenario.get("stake", {})
    exponent = distribution.get("exponent", 0)
    return distribution.get("values") or [rank**-exponent for rank in range(1, scenario["validators"] + 1)]


def compute_regions(matrix_path: Path, scenario_path: Path) -> list[Region]:
    """Return the floor under a leader in each region, for the scenario's genesis stakes."""
    (names, round_trips_ms), scenario = read_round_trips(matrix_path), read_scenario(scenario_path)
    stakes, region_count = list_stakes(scenario), len(names)
    fractions = [sum(stakes[index::region_count]) / sum(stakes) for index in range(region_count)]
    interval_ms = scenario.get("parameters", {}).get("block_interval_ms", DEFAULT_BLOCK_INTERVAL_MS)
    waits_ms = [interval_ms * (step + 0.5) / INTERVAL_STEP_COUNT for step in range(INTERVAL_STEP_COUNT)]
    regions = []
    for leader, name in enumerate(names):
        proposed_ms = [round_trip_ms / 2 for round_trip_ms in round_trips_ms[leader]]
        prepared_ms = exchange_votes(round_trips_ms, fractions, proposed_ms)
        committed_ms = exchange_votes(round_trips_ms, fractions, prepared_ms)
        minima_ms = [row[i] + row[leader] / 2 + committed_ms[i] for i, row in enumerate(round_trips_ms)]
        latencies_ms = [minima_ms[node % region_count] + wait_ms for node in range(len(stakes)) for wait_ms in waits_ms]
        quorum_ms = find_quantile(list(zip(round_trips_ms[leader], fractions, strict=True)), QUORUM)
        regions.append(Region(name, fractions[leader], quorum_ms, latencies_ms))
    return regions


def select_preferred_regions(regions: list[Region]) -> list[Region]:
    preferred: list[Region] = []
    for region in sorted(regions, key=lambda region: region.quorum_round_trip_ms):
        if sum(other.stake_fraction for other in preferred) <= PREFERRED_FRACTION:
            preferred.append(region)
    return preferred


def describe_floor(regions: list[Region]) -> str:
    """Return the percentiles under leaders that are sampled by stake from `regions`."""
    samples = [(latency_ms, region.stake_fraction) for region in regions for latency_ms in region.latencies_ms]
    return f"p50 {find_quantile(samples, 0.5):.0f} ms, p99 {find_quantile(samples, 0.99):.0f} ms"


def list_steady_medians(report: dict[str, Any], region_count: int) -> list[tuple[int, float]]:
    """Return the leader's region and the p50 of each bucket outside the handoff windows."""
    events_ms = [
        handoff["freeze_time_ms"] + offset_ms
        for handoff in report["handoffs"]
        for offset_ms in (0, handoff["switch_ms"])
    ]
    leaders = [leader for leader in report["leaders"] if leader["node_index"] is not None]
    change_times_ms = [leader["time_ms"] for leader in leaders]
    medians = []
    for bucket in report["latency_series"]:
        time_ms = bucket["time_ms"]
        is_in_window = any(WINDOW_MS[0] <= time_ms - event < WINDOW_MS[1] for event in events_ms)
        is_warm = time_ms >= report["load_start_time_ms"] + WARM_UP_MS
        if is_warm and not is_in_window and bucket["p50_ms"] is not None:
            leader = leaders[max(bisect.bisect(change_times_ms, time_ms) - 1, 0)]
            medians.append((leader["node_index"] % region_count, bucket["p50_ms"]))
    return medians


def print_comparison(regions: list[Region], report_paths: list[Path]) -> None:
    medians: list[tuple[int, float]] = []
    for path in report_paths:
        report = json.loads(path.read_text(encoding="utf-8"))
        own_medians = list_steady_medians(report, len(regions))
        medians += own_medians
        floor_ms = statistics.mean(regions[index].floor_ms for index, _ in own_medians)
        ratio = report["steady_p50_ms"] / floor_ms
        print(f"{path.name}: steady p50 is {ratio:.2f} x the floor of its leaders, {floor_ms:.0f} ms")
    for index, region in enumerate(regions):
        if samples := [median for other, median in medians if other == index]:
            p50_ms = statistics.median(samples)
            ratio = p50_ms / region.floor_ms
            print(f"{region.name}: p50 {p50_ms:.0f} ms, {ratio:.2f} x, {len(samples)} buckets")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("matrix", type=Path, help="a CSV file of round trips in milliseconds")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("reports", type=Path, nargs="*", help="written by `handoff-bench drive`")
    arguments = parser.parse_args()
    regions = compute_regions(arguments.matrix, arguments.scenario)
    for region in regions:
        print(
            f"{region.name}: {region.stake_fraction:.1%} of stake, quorum within "
            f"{region.quorum_round_trip_ms:.0f} ms, {describe_floor([region])}"
        )
    preferred = select_preferred_regions(regions)
    print(f"floor under leaders in {', '.join(region.name for region in preferred)}: {describe_floor(preferred)}")
    print_comparison(regions, arguments.reports)


if __name__ == "__main__":
    main()
