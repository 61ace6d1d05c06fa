#!/usr/bin/env python3
"""Runs the scripts of the open bugs as expected failures. README.md has the instructions."""

import argparse
import collections
import concurrent.futures
import enum
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parent
KNOWN_ISSUES_PATH = ROOT.parent / "docs/known-issues.md"
OUTPUT_DIRECTORY = ROOT.parent / "target/known-bugs"
INTERPRETERS = {".py": [sys.executable, "-B"], ".mjs": ["node"]}
# The end of these namespaces also ends each of the script's processes, mounts and network interfaces.
# They end with the runner at the latest.
UNSHARE_COMMAND = ["setpriv", "--pdeathsig=KILL", "unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
# The shell remains process 1, so that it reaps orphans.
INIT_SCRIPT = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit'
KILL_DELAY_S = 10


class Verdict(enum.StrEnum):
    SHOWN = "shown"
    NOT_SHOWN = "not shown"
    SETUP_FAILED = "set-up failed"
    NOT_STARTED = "not started"


def get_name(script: pathlib.Path) -> str:
    return f"{script.parent.name}/{script.stem}"


def list_scripts() -> list[pathlib.Path]:
    """Raises ValueError unless the known issues link exactly the existing scripts."""
    linked = {ROOT / path for path in re.findall(r"\.\./known_bugs/(\w+/\w+\.\w+)", KNOWN_ISSUES_PATH.read_text())}
    existing = {path for path in ROOT.glob("*/*") if path.suffix in INTERPRETERS and path.parent.name != "harness"}
    if mismatches := sorted(map(get_name, linked ^ existing)):
        raise ValueError(f"expected both a script and a row in {KNOWN_ISSUES_PATH} for each of {mismatches}")
    return sorted(linked)


def run_script(script: pathlib.Path, options: list[str], timeout_s: float, deadline: float) -> Verdict:
    start_time = time.monotonic()
    timeout_s = min(timeout_s, deadline - start_time)
    if timeout_s < 1:
        print(f"{Verdict.NOT_STARTED:13} {get_name(script)}", flush=True)
        return Verdict.NOT_STARTED
    log_path = OUTPUT_DIRECTORY / "logs" / f"{script.parent.name}-{script.stem}.log"
    command = [*UNSHARE_COMMAND, "sh", "-c", INIT_SCRIPT, "sh"]
    command += ["timeout", f"--kill-after={KILL_DELAY_S}", f"{timeout_s:.0f}"]
    command += [*INTERPRETERS[script.suffix], str(script), *options]
    defaults = {"HANDOFF_BIN": str(OUTPUT_DIRECTORY / "bin")}
    with log_path.open("w") as log_file, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        os.chmod(directory, 0o755)  # The workers of nginx are not root.
        environment = defaults | os.environ | {"PYTHONPATH": str(ROOT), "TMPDIR": directory}
        result = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, env=environment)
    lines = log_path.read_text(errors="replace").splitlines() or [""]
    # An uncaught exception, such as a failed import, also exits with 1.
    evidence = next((line for line in reversed(lines) if line.startswith("BUG")), None)
    if result.returncode == 1 and evidence:
        verdict = Verdict.SHOWN
    else:
        verdict = Verdict.NOT_SHOWN if result.returncode == 0 else Verdict.SETUP_FAILED
    duration_s = time.monotonic() - start_time
    print(f"{verdict:13} {get_name(script)} ({duration_s:.0f} s): {(evidence or lines[-1])[:300]}", flush=True)
    return verdict


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="substrings of GROUP/NAME; the default selects all scripts")
    parser.add_argument("--exclude", action="append", default=[], metavar="PATTERN", help="omit matching scripts")
    parser.add_argument("--list", action="store_true", help="print the selected scripts, and run none")
    parser.add_argument("--control", action="store_true", help="omit each script's trigger")
    parser.add_argument("--jobs", type=int, default=1, help="the number of concurrent scripts")
    parser.add_argument("--timeout-s", type=float, default=900, help="the timeout of one script")
    parser.add_argument("--total-timeout-s", type=float, default=float("inf"), help="the timeout of all scripts")
    return parser.parse_args()


def run_scripts() -> None:
    arguments = parse_arguments()
    scripts = [
        script
        for script in list_scripts()
        if any(pattern in get_name(script) for pattern in arguments.patterns or [""])
        and not any(pattern in get_name(script) for pattern in arguments.exclude)
    ]
    if not scripts:
        sys.exit(f"no script matches {arguments.patterns}")
    if arguments.list:
        print(*map(get_name, scripts), sep="\n")
        return
    (OUTPUT_DIRECTORY / "logs").mkdir(parents=True, exist_ok=True)
    options, deadline = ["--control"] * arguments.control, time.monotonic() + arguments.total_timeout_s
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        verdicts = pool.map(lambda script: run_script(script, options, arguments.timeout_s, deadline), scripts)
        counts = collections.Counter(verdicts)
    print("NOTE: known bugs:", ", ".join(f"{counts[verdict]} {verdict}" for verdict in Verdict))
    expected = Verdict.NOT_SHOWN if arguments.control else Verdict.SHOWN
    started_count = len(scripts) - counts[Verdict.NOT_STARTED]
    if 2 * counts[expected] < started_count:
        sys.exit(f"expected '{expected}' for at least half of {started_count} scripts, actual {counts[expected]}")


if __name__ == "__main__":
    run_scripts()
