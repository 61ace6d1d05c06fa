#!/usr/bin/env bash
# Enables each bug of bugs.txt in the simulator, and prints a seed that fails only with that bug.
#
# The script first tries the bug's recorded seeds, newest first. A change to the protocol changes what a seed does,
# so it then searches the seeds of the same parity from the lowest. Exits with 1 if a bug is not detected,
# or if a seed also fails without its bug.
# target/planted-bugs/bugs.txt receives the table with the new seeds. Copy it over bugs.txt to record them.
#
# Usage: run.sh [NAME...]     By default it runs every bug that has a seed.
#        run.sh --build       Only builds the simulator.
# Environment: SEED_COUNT (the length of a search, default 20000), THREADS (default: all cores)
set -euo pipefail
cd "$(dirname "$0")/../../.."

bugs=crates/simulator/planted_bugs/bugs.txt
updated_bugs=target/planted-bugs/bugs.txt
simulator=target/planted-bugs/simulate/handoff-simulate
MAX_RECORDED_SEEDS=6
thread_count=${THREADS:-$(nproc)}
names=("$@")
(($# > 0)) || mapfile -t names < <(awk '$2 != "-" { print $1 }' "$bugs")

list_switches() {
  grep -rhzoP --include='*.rs' 'planted_bug!\(\K[^)]*' crates | tr '\0' '\n' | grep -oP '"\K[a-z-]+(?=")' | sort -u
}

list_seeds() {
  awk -v name="$1" '$1 == name { gsub(/,/, "\n", $2); sub(/-/, "0", $2); print $2 }' "$bugs"
}

# Runs the simulator with the bug $1 and the other arguments, and stores the lowest failing seed's line.
find_failure() {
  { "$simulator" --planted-bug "$@" --max-failures 1 2>/dev/null || true; } |
    sed -n '/^seed /p' | sort -k2n | sed -n 1p >"$results/$1"
}

get_failed_seed() {
  sed -E 's/^seed ([0-9]+).*/\1/' "$results/$1"
}

# Whether a seed has failed with the bug $1, and passes without it.
is_detected() {
  [[ -s $results/$1 ]] || return 1
  ! "$simulator" --seed "$(get_failed_seed "$1")" --threads 1 >/dev/null || return 0
  echo "error: this seed also fails without $1: $(<"$results/$1")" | tee -a "$results/errors"
  return 1
}

try_recorded_seeds() {
  local seed
  for seed in $(list_seeds "$1"); do
    find_failure "$1" --seed "$seed" --threads 1
    ! is_detected "$1" || return 0
  done
  : >"$results/$1"
}

search_seeds() {
  local seed=$(($(list_seeds "$1" | sed -n 1p) % 2)) end_seed=$((2 * ${SEED_COUNT:-20000}))
  while true; do
    find_failure "$1" --seed "$seed" --stride 2 --count $(((end_seed - seed + 1) / 2)) --threads "$thread_count"
    [[ -s $results/$1 ]] && ! is_detected "$1" || return 0
    seed=$(($(get_failed_seed "$1") + 2))
  done
}

wait_for_thread() {
  while (($(jobs -pr | wc -l) >= thread_count)); do wait -n || true; done
}

if ! diff <(cut -d ' ' -f 1 "$bugs" | sort) <(list_switches); then
  echo "error: $bugs (<) and the uses of planted_bug! (>) name different bugs" >&2
  exit 1
fi
RUSTFLAGS="${RUSTFLAGS:-} --cfg planted_bugs" cargo build --locked --target-dir target/planted-bugs \
  --profile simulate --package handoff-simulator --features memoize
[[ ${1:-} != --build ]] || exit 0

results=$(mktemp -d)
trap 'wait; rm -r "$results"' EXIT
for name in "${names[@]}"; do
  [[ $(list_seeds "$name") ]] || { echo "error: $bugs has no bug named $name" >&2 && exit 2; }
  wait_for_thread
  try_recorded_seeds "$name" &
done
wait
for name in "${names[@]}"; do
  [[ ! -s $results/$name ]] || continue
  echo "$name: the recorded seeds pass, so a search begins"
  search_seeds "$name"
done

status=0
[[ ! -e $results/errors ]] || status=1
cp "$bugs" "$updated_bugs"
for name in "${names[@]}"; do
  [[ -s $results/$name ]] || { echo "error: no seed detects $name" && status=1 && continue; }
  echo "$name: $(<"$results/$name")"
  ! grep -qxF "$(get_failed_seed "$name")" <(list_seeds "$name") || continue
  seeds=$({ get_failed_seed "$name" && list_seeds "$name"; } | sed -n "1,${MAX_RECORDED_SEEDS}p" | paste -sd ,)
  sed -i -E "s/^$name [^ ]+/$name $seeds/" "$updated_bugs"
done
cmp -s "$bugs" "$updated_bugs" || echo "NOTE: the next run needs no search after: cp $updated_bugs $bugs"
exit "$status"
