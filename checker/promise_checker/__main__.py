"""Records a run on a new devnet or an existing cluster, and checks it. Exits with 1 on a violation."""

import argparse
import asyncio
import csv
import gc
import resource
import shutil
import signal
import sys
import tempfile
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path

import aiohttp
import orjson

from .audit import Audit, wait_for_recovery
from .check import check_record
from .client import Client, Endpoint, LivenessError, wait_until
from .devnet import Devnet, read_owner_key
from .encoding import compute_chain_id
from .faults import FAULT_KINDS, OPTIONAL_KINDS, PRUNING_KIND, SUSPENSION_KIND, FaultInjector
from .record import Run, read_record
from .upgrade import ROLLING_POINT, UPGRADE_POINTS, Upgrade, install_program
from .workload import Workload


def parse_fault_kinds(text: str) -> list[str]:
    kinds = {"all": FAULT_KINDS, "none": []}.get(text, text.split(","))
    if unknown := set(kinds) - {*FAULT_KINDS, *OPTIONAL_KINDS}:
        raise argparse.ArgumentTypeError(
            f"expected kinds among {[*FAULT_KINDS, *OPTIONAL_KINDS]}, actual {sorted(unknown)}"
        )
    return kinds


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promise_checker", description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)
    devnet = modes.add_parser("devnet", help="start a devnet and inject faults")
    devnet.add_argument("binary", type=Path, help="the handoff binary")
    devnet.add_argument("--validators", type=int, default=7)
    devnet.add_argument("--epoch-seconds", type=int, default=3)
    devnet.add_argument("--rate", type=int, default=100, help="the devnet's transfers per second")
    devnet.add_argument("--churn", type=int, default=1)
    devnet.add_argument(
        "--faults",
        type=parse_fault_kinds,
        default="all",
        help=f"all, none, or some of {','.join(FAULT_KINDS)} and of {','.join(OPTIONAL_KINDS)}, which `all` omits",
    )
    devnet.add_argument("--transaction-fee", type=int, default=0, help="a fee that the owners vote for first")
    devnet.add_argument("--upgrade-from", type=Path, help="an old binary that runs first, before the faults")
    devnet.add_argument("--upgrade-at", choices=[*UPGRADE_POINTS, ROLLING_POINT], default="active")
    devnet.add_argument("--old-verifier", type=Path, help="the old release's contracts/dist/tools/verify.js")
    attach = modes.add_parser("attach", help="use a running cluster, without faults")
    attach.add_argument("api_urls", nargs="+")
    attach.add_argument("--genesis", type=Path, required=True, help="genesis.json, with balances.csv beside it")
    attach.add_argument("--owner-key", type=Path, required=True, help="a funded account, which it spends from")
    attach.add_argument(
        "--validator-key",
        type=Path,
        action="append",
        default=[],
        help="an owner key whose stake it may change",
    )
    for mode in (devnet, attach):
        mode.add_argument("--all-routes", action="store_true", help="also use binary bodies, pages, profiles and more")
        mode.add_argument("--seed", type=int, default=1)
        mode.add_argument("--duration-seconds", type=float, default=20, help="the minimum time under load")
        mode.add_argument("--write-rate", type=float, default=20, help="operations per second, in total")
        mode.add_argument("--read-rate", type=float, default=100, help="requests per second, in total")
        mode.add_argument("--timeout-seconds", type=float, default=120, help="for each recovery or handoff")
        mode.add_argument("--directory", type=Path, help="a new directory that keeps the record and the logs")
    modes.add_parser("check", help="check a saved record").add_argument("directory", type=Path)
    arguments = parser.parse_args()
    if arguments.mode != "check" and arguments.directory and arguments.directory.exists():
        parser.error(f"--directory {arguments.directory} already exists")
    if arguments.mode == "devnet":
        if arguments.all_routes and arguments.upgrade_from:
            parser.error("--all-routes conflicts with --upgrade-from, whose program lacks those routes")
        if not arguments.all_routes and (arguments.transaction_fee or PRUNING_KIND in arguments.faults):
            parser.error(f"--transaction-fee and the fault {PRUNING_KIND} require --all-routes")
    return arguments


def create_run(seed: int, genesis_path: Path) -> Run:
    with genesis_path.with_name("balances.csv").open(encoding="utf-8-sig", newline="") as file:
        balances = {row["account"].lower(): row["balance"] for row in csv.DictReader(file)}
    return Run(seed, orjson.loads(genesis_path.read_bytes()), balances)


async def record_run(arguments: argparse.Namespace, directory: Path, devnet: Devnet | None) -> None:
    nodes: Sequence[Endpoint]
    list_key_paths: Callable[[], list[Path]]
    timeout_s = arguments.timeout_seconds
    if devnet:
        await wait_until("devnet.json", devnet.refresh_nodes, timeout_s)
        run = create_run(arguments.seed, devnet.directory / "genesis.json")
        run.planned_faults, run.retained_log_entries = arguments.faults, {}
        nodes, key_path = devnet.nodes, devnet.directory / "owner.key"
        list_key_paths = lambda: [node.owner_key_path for node in devnet.nodes]  # noqa: E731
    else:
        run = create_run(arguments.seed, arguments.genesis)
        nodes = [Endpoint(url, url.rstrip("/")) for url in arguments.api_urls]
        key_path, list_key_paths = arguments.owner_key, arguments.validator_key.copy
    run.has_all_routes = arguments.all_routes

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        with (directory / "exchanges.jsonl").open("wb") as output:
            client = Client(session, output, compute_chain_id(run.genesis).hex())
            workload = Workload(
                client,
                run,
                nodes,
                read_owner_key(key_path),
                lambda: list(map(read_owner_key, list_key_paths())),
            )
            try:
                # An abort cancels every request: the ports of stopped nodes can belong to other programs.
                async with asyncio.TaskGroup() as group:
                    watchers = [group.create_task(client.watch_chain_id())]
                    if devnet:
                        watchers.append(group.create_task(devnet.watch_nodes()))
                        watchers.append(group.create_task(devnet.stop_retired_nodes(client)))
                    await run_stages(arguments, directory, workload, run, devnet)
                    for watcher in watchers:
                        watcher.cancel()
            except* LivenessError as errors:
                run.liveness_failures += map(str, errors.exceptions)
            finally:
                for task in workload.tasks:
                    task.cancel()
    run.liveness_failures += devnet.list_crashes() if devnet else []
    (directory / "run.json").write_bytes(orjson.dumps(run))


async def run_stages(
    arguments: argparse.Namespace, directory: Path, workload: Workload, run: Run, devnet: Devnet | None
) -> None:
    """Continues after a timeout, so that the responses up to it are still checked."""
    audit = Audit(workload.client, run, workload, arguments.timeout_seconds)
    stages: list[Callable[[], Awaitable[None]]] = [
        partial(apply_load, arguments, workload, run, devnet),
        workload.drain,
        audit.audit_nodes,
        partial(audit.download_chain, directory / "log.jsonl"),
    ]
    for stage in stages:
        try:
            await stage()
        except LivenessError as error:
            workload.client.print_progress(str(error))
            run.liveness_failures.append(str(error))


async def apply_load(arguments: argparse.Namespace, workload: Workload, run: Run, devnet: Devnet | None) -> None:
    client, timeout_s = workload.client, arguments.timeout_seconds
    workload.has_votes = not (devnet and arguments.upgrade_from)
    workload.has_operators = bool(devnet and not arguments.upgrade_from)
    generators = [
        asyncio.create_task(workload.generate(workload.write_once, arguments.write_rate)),
        asyncio.create_task(workload.generate(workload.read_once, arguments.read_rate)),
    ]
    try:
        await wait_for_recovery(client, workload.nodes, timeout_s)
        if devnet and (fee := arguments.transaction_fee):
            await wait_until(f"a transaction_fee of {fee}", partial(workload.vote_for_fee, fee), timeout_s)
        if devnet and arguments.upgrade_from:
            injector = FaultInjector(client, run, devnet, workload, timeout_s)
            binaries = arguments.upgrade_from.resolve(), arguments.binary.resolve()
            await Upgrade(injector, *binaries, arguments.old_verifier).apply(arguments.upgrade_at)
        if devnet and run.planned_faults:
            await FaultInjector(client, run, devnet, workload, timeout_s).apply_all(arguments.duration_seconds)
        else:
            await asyncio.sleep(arguments.duration_seconds)
    finally:
        for generator in generators:
            generator.cancel()
        client.print_progress("the load has ended")


def check_directory(directory: Path) -> bool:
    # The record has millions of objects and no cycles, so collections would only cost time.
    gc.disable()
    findings, report = check_record(read_record(directory))
    text = orjson.dumps(report, option=orjson.OPT_INDENT_2)
    (directory / "report.json").write_bytes(text)
    print(text.decode())
    return not findings.messages


def main() -> int:
    arguments = parse_arguments()
    if arguments.mode == "check":
        return int(not check_directory(arguments.directory))
    directory = (arguments.directory or Path(tempfile.mkdtemp(prefix="promise-check-"))).resolve()
    directory.mkdir(parents=True, exist_ok=True)
    print(f"Recording seed {arguments.seed} in {directory}", flush=True)
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    devnet = None
    if arguments.mode == "devnet":
        names = ("validators", "epoch_seconds", "rate", "churn")
        options = [f"--{name.replace('_', '-')}={getattr(arguments, name)}" for name in names]
        if SUSPENSION_KIND in arguments.faults:
            options.append("--max-inactive-epochs=2")
        old_binary = arguments.upgrade_from and install_program(arguments.upgrade_from, directory)
        devnet = Devnet(old_binary or arguments.binary.resolve(), directory, options)
    try:
        asyncio.run(record_run(arguments, directory, devnet))
    finally:
        if devnet:
            devnet.stop()
    has_passed = check_directory(directory)
    if has_passed and not arguments.directory:
        shutil.rmtree(directory)
    return int(not has_passed)


if __name__ == "__main__":
    sys.exit(main())
