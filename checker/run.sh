#!/usr/bin/env bash
# Usage: checker/run.sh PATH_TO_HANDOFF [OPTIONS]
# Lints, type-checks and tests the checker, then checks a devnet under faults.
# OPTIONS are those of `python -m promise_checker devnet --help`. Without any, the run is short and fits two cores.
set -euo pipefail

if (($# == 0)); then
  echo "usage: $0 PATH_TO_HANDOFF [--validators N] [--duration-seconds S] [--seed N] ..." >&2
  exit 2
fi
binary=$1
shift
if (($# == 0)); then
  set -- --validators 7 --epoch-seconds 2 --rate 50 --read-rate 50 --duration-seconds 0 \
    --faults long_kill,pause,wipe,rollback,isolate,restart_all_active,power_loss_all
fi

checker_directory=$(cd "$(dirname "$0")" && pwd)
python=$checker_directory/.venv/bin/python
(
  cd "$checker_directory"
  [[ -x $python ]] || python3 -m venv .venv
  "$python" -m pip install --quiet --disable-pip-version-check --requirement requirements.txt
  "$python" -m ruff format --check
  "$python" -m ruff check
  "$python" -m mypy
  "$python" -m pytest --quiet
)
PYTHONPATH=$checker_directory exec "$python" -m promise_checker devnet "$binary" "$@"
