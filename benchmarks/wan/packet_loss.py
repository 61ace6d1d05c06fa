"""Run a scenario over real TCP with packet loss, in network namespaces on this machine.

Each validator and each spare has a host of its own in one of the regions of `regions.csv`, and each
region has one driver. Loss and jitter apply to every packet between two nodes, in both directions
and also within a region. The drivers' packets are only delayed. One line is printed for each run.
"""

import argparse
import csv
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from namespaces import Link, create_network, get_address

DRIVER_PORT = 7300
# The load and the stakes of `scenarios/reference.toml`.
SCENARIO = """
seed = {seed}
validators = {validators}
epoch_seconds = 15
handoffs = {handoffs}
stake = {{ distribution = "zipf", exponent = 0.6 }}
churn = {{ joins = {churn}, leaves = {churn}, stake_changes = {churn} }}

[load]
rate = {rate}
accounts = 100000
sender_zipf = 1.0
recipient_zipf = 1.1
"""
PAUSE = """
[[fault]]
epoch = {epoch}
at = "freeze"
action = "pause"
select = "largest"
count = {count}
duration_ms = 6000
"""
REPORT_FIELDS = [
    "steady_p50_ms",
    "steady_p99_ms",
    "handoff_p99_ms",
    "worst_window_p99_ms",
    "term_timeout_count",
    "takeover_count",
    "unacknowledged",
    "load_cpu_seconds",
]


def read_round_trips_ms(path: Path) -> list[list[float]]:
    with path.open(newline="") as file:
        return [[float(cell) for cell in row[1:]] for row in list(csv.reader(file))[1:]]


def build_scenario(options: argparse.Namespace) -> str:
    pauses = [PAUSE.format(epoch=epoch, count=options.paused) for epoch in range(options.handoffs)]
    return SCENARIO.format(**vars(options)) + "".join(pauses if options.paused else [])


def write_hosts(path: Path, host_indices: range) -> Path:
    path.write_text("".join(f"{get_address(index)}\n" for index in host_indices))
    return path


def run_scenario(options: argparse.Namespace, programs: Path, loss_percent: float, directory: Path) -> dict[str, Any]:
    """Return driver 0's report, with the forwarder's counts as `forwarder`."""
    round_trips_ms = read_round_trips_ms(options.regions)
    region_count = len(round_trips_ms)
    # The first hosts are the drivers, so every host's region is its index modulo `region_count`.
    node_indices = range(region_count, region_count + options.validators + 2 * options.churn)

    def build_link(source: int, destination: int) -> Link:
        delay_ms = round_trips_ms[source % region_count][destination % region_count] / 2
        if source in node_indices and destination in node_indices:
            return Link(delay_ms, options.jitter_ms, loss_percent / 100)
        return Link(delay_ms)

    hosts = range(node_indices.stop)
    links = [[build_link(source, destination) for destination in hosts] for source in hosts]
    bench, files, report_path = programs / "handoff-bench", directory / "network", directory / "0.json"
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(build_scenario(options))
    hosts_path = write_hosts(directory / "hosts.txt", node_indices)
    generate = [bench, "generate", scenario_path, "--hosts", hosts_path, "--directory", files]
    subprocess.run(list(map(str, generate)), check=True, stdout=subprocess.DEVNULL)
    with (
        (directory / "output.log").open("w") as log,
        create_network(links, options.mtu, options.seed) as network,
    ):
        for index in node_indices:
            host = ["host", files, "--host", get_address(index), "--directory", directory / str(index)]
            network.start_process(index, [bench, *host, "--first-epoch", options.first_epoch], log)
        drivers = []
        for index in range(region_count):
            near_hosts = write_hosts(directory / f"{index}.txt", node_indices[index::region_count])
            drive = [
                *("drive", files, "--report", directory / f"{index}.json"),
                *("--first-epoch", options.first_epoch, "--submit-hosts", near_hosts),
                *("--drivers", region_count, "--driver-index", index),
                *("--first-driver", f"{get_address(0)}:{DRIVER_PORT}"),
            ]
            drivers.append(network.start_process(index, [bench, *drive], log))
        exit_codes = [driver.wait() for driver in drivers]
    if any(exit_codes):
        output = (directory / "output.log").read_text()
        raise RuntimeError(f"the drivers exited with {exit_codes}:\n{output[-4000:]}")
    report: dict[str, Any] = json.loads(report_path.read_text())
    return report | {"forwarder": network.statistics}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("programs", type=Path, nargs="+", help="directories with handoff and handoff-bench")
    add_option("--validators", type=int, default=25)
    add_option("--regions", type=Path, default=Path(__file__).parent / "regions.csv")
    add_option("--loss-percent", type=float, nargs="+", default=[0, 0.1, 1])
    add_option("--jitter-ms", type=float, default=0)
    add_option("--mtu", type=int, default=1500)
    add_option("--rate", type=int, default=4000, help="transfers a second")
    add_option("--handoffs", type=int, default=3)
    add_option("--first-epoch", type=int, default=1, help="the epoch in which the load starts")
    add_option("--churn", type=int, default=1, help="joins, leaves and stake changes in each epoch")
    add_option("--paused", type=int, default=0, help="the largest validators that each freeze pauses")
    add_option("--seed", type=int, default=int(time.time()) % 100_000)
    add_option("--directory", type=Path, help="for the nodes' data; default: the temporary one")
    add_option("--reports", type=Path, help="a directory that gets each run's whole report")
    options = parser.parse_args()
    for loss_percent in options.loss_percent:
        for program_index, programs in enumerate(options.programs):
            with tempfile.TemporaryDirectory(dir=options.directory) as directory:
                report = run_scenario(options, programs.resolve(), loss_percent, Path(directory))
            if options.reports:
                options.reports.mkdir(parents=True, exist_ok=True)
                name = f"{options.seed}-{program_index}-{loss_percent}.json"
                (options.reports / name).write_text(json.dumps(report))
            summary = {"programs": str(programs), "seed": options.seed, "loss_percent": loss_percent}
            figures = {field: report[field] for field in [*REPORT_FIELDS, "forwarder"]}
            print(json.dumps(summary | figures), flush=True)


if __name__ == "__main__":
    main()
