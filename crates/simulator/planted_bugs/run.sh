#!/usr/bin/env bash
# Shows that the simulator detects each bug of bugs.txt. Exits with 1 if it misses one.
#
# Usage: run.sh [NAME...]           Each bug's scenario test must fail with the bug, and pass without it.
#        run.sh --seeds [NAME...]   Searches for a random seed that fails only with the bug.
#        run.sh --build             Only builds the simulator and its tests.
# Without a NAME, it runs every bug.
# Environment: SEED_COUNT (the length of a search, default 20000), THREADS (default: all cores)
set -euo pipefail
cd "$(dirname "$0")/../../.."

bugs=crates/simulator/planted_bugs/bugs.txt
simulator=target/planted-bugs/simulate/handoff-simulate
thread_count=${THREADS:-$(nproc)}
mode=scenarios
[[ ${1:-} != --seeds && ${1:-} != --build ]] || { mode=${1#--} && shift; }
names=("$@")
(($# > 0)) || mapfile -t names < <(cut -d ' ' -f 1 "$bugs")
unset HANDOFF_PLANTED_BUG

list_switches() {
  grep -rhzoP --include='*.rs' 'planted_bug!\(\K[^)]*' crates | tr '\0' '\n' | grep -oP '"\K[a-z-]+(?=")' | sort -u
}

# Prints column $2 of the bug $1.
get_field() {
  awk -v name="$1" -v column="$2" '$1 == name { print $column }' "$bugs"
}

# Runs the test $2 with the bug $1, or with none if that is empty. Fails unless its summary matches $3.
run_test() {
  local output
  output=$(HANDOFF_PLANTED_BUG=$1 "$scenarios" --exact "$2" 2>&1) || true
  grep -m 1 -A 1 -E '^Error: |panicked at' <<<"$output" | paste -sd ' ' | cut -c -400
  [[ $output == *"$3"* ]]
}

check_scenario() {
  local test failure
  test=$(get_field "$1" 3)
  if ! failure=$(run_test '' "$test" ' 1 passed; 0 failed'); then
    echo "error: $test is missing, or fails without $1: $failure"
  elif ! failure=$(run_test "$1" "$test" ' 0 passed; 1 failed'); then
    echo "error: $test does not detect $1"
  else
    echo "$1: $failure"
  fi
}

# Searches the seeds of the bug's parity from the lowest.
search_seeds() {
  local failure first_seed=0
  [[ $(get_field "$1" 2) == even ]] || first_seed=1
  failure=$({
    HANDOFF_PLANTED_BUG=$1 "$simulator" --seed "$first_seed" --stride 2 --count "${SEED_COUNT:-20000}" \
      --threads "$thread_count" --max-failures 1 2>/dev/null || true
  } | sed -n '/^seed /p' | sort -k2n | sed -n 1p)
  if [[ ! $failure =~ ^seed\ ([0-9]+) ]]; then
    echo "error: no seed detects $1"
  elif ! "$simulator" --seed "${BASH_REMATCH[1]}" --threads 1 >/dev/null; then
    echo "error: this seed also fails without $1: $failure"
  else
    echo "$1: $failure"
  fi
}

if ! diff <(cut -d ' ' -f 1 "$bugs" | sort) <(list_switches); then
  echo "error: $bugs (<) and the uses of planted_bug! (>) name different bugs" >&2
  exit 1
fi
for name in "${names[@]}"; do
  [[ $(get_field "$name" 1) ]] || { echo "error: $bugs has no bug named $name" >&2 && exit 2; }
done
# Cargo builds the simulator's binary together with its integration tests.
scenarios=$(
  RUSTFLAGS="${RUSTFLAGS:-} --cfg planted_bugs" cargo test --no-run --locked --target-dir target/planted-bugs \
    --profile simulate --package handoff-simulator --features memoize --test scenarios \
    --message-format json-render-diagnostics | grep -oP '"executable":"\K[^"]*/scenarios-[^"]*'
)
[[ $mode != build ]] || exit 0

results=$(mktemp -d)
trap 'wait; rm -r "$results"' EXIT
for name in "${names[@]}"; do
  if [[ $mode == seeds ]]; then
    search_seeds "$name" | tee "$results/$name"
  else
    while (($(jobs -pr | wc -l) >= thread_count)); do wait -n || true; done
    check_scenario "$name" | tee "$results/$name" &
  fi
done
wait
status=0
for name in "${names[@]}"; do
  grep -q "^$name: " "$results/$name" || status=1
done
exit "$status"
