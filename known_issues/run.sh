#!/usr/bin/env bash
# Usage: known_issues/run.sh PATH_TO_HANDOFF
# Lints and type-checks the expected-failure tests in this directory, then runs them in parallel.
# Fails unless each one shows its bug. Requires root, bindfs, gcc, ip and nft.
set -euo pipefail

if (($# != 1)); then
  echo "usage: $0 PATH_TO_HANDOFF" >&2
  exit 2
fi
binary=$(realpath --canonicalize-existing "$1")
cd "$(dirname "$0")"

output_directory=$(dirname "$PWD")/target/known-issues
python=$output_directory/venv/bin/python
[[ -x $python ]] || python3 -m venv "$output_directory/venv"
"$python" -m pip install --quiet --disable-pip-version-check --requirement requirements.txt
"$python" -m ruff format --check --no-cache
"$python" -m ruff check --no-cache
"$python" -m mypy --strict --cache-dir "$output_directory/mypy-cache" .

declare -A pids
for script in *.py; do
  [[ $script != harness.py ]] || continue
  timeout --kill-after 30 300 "$python" "$script" "$binary" &>"$output_directory/$script.log" &
  pids[$script]=$!
done

failure_count=0
for script in "${!pids[@]}"; do
  exit_code=0
  wait "${pids[$script]}" || exit_code=$?
  # Python and unshare also exit with 1 after their own errors, so the `BUG:` line is required too.
  if ((exit_code == 1)) && evidence=$(grep '^BUG: ' "$output_directory/$script.log"); then
    echo "$script: $evidence"
  else
    echo "error: $script exited with $exit_code; expected exit code 1 and a 'BUG:' line. Its output:" >&2
    cat "$output_directory/$script.log" >&2
    failure_count=$((failure_count + 1))
  fi
done
((failure_count == 0))
