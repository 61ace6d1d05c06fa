#!/usr/bin/env bash
# Enables each bug of bugs.txt in the simulator, and prints a seed that fails only with that bug.
#
# It first tries the recorded seeds. A change to the protocol changes what a seed does, so it then
# searches the seeds of the same parity from the lowest. Exits with 1 if a bug is not detected.
#
# Usage: run.sh [--build | --record] [NAME...]     By default it runs every bug that has a seed.
#   --build    only builds the simulator
#   --record   writes the seeds that it finds to bugs.txt
# Environment: SEED_COUNT (the length of a search, default 20000), THREADS (default: all cores)
set -euo pipefail
cd "$(dirname "$0")/../../.."

bugs=crates/simulator/planted_bugs/bugs.txt
simulator=target/planted-bugs/simulate/handoff-simulate
thread_count=${THREADS:-$(nproc)}
mode=
[[ ${1:-} != --* ]] || { mode=$1 && shift; }
names=("$@")
(($# > 0)) || mapfile -t names < <(awk '$2 != "-" { print $1 }' "$bugs")

list_switches() {
  grep -rhzoP --include='*.rs' 'planted_bug!\(\K[^)]*' crates | tr '\0' '\n' | grep -oP '"\K[a-z-]+(?=")' | sort -u
}

get_seed() {
  awk -v name="$1" '$1 == name { print $2 + 0; is_known = 1 } END { exit !is_known }' "$bugs" ||
    { echo "error: $bugs has no bug named $1" >&2 && return 1; }
}

# Runs the simulator with the bug $1 and the other arguments, and stores the lowest failing seed's line.
find_failure() {
  { "$simulator" --planted-bug "$@" --max-failures 1 2>/dev/null || true; } |
    sed -n '/^seed /p' | sort -k2n | sed -n 1p >"$results/$1"
}

# Creates $results/$1.detected if the seed that failed with the bug $1 passes without it.
confirm_failure() {
  local failure
  failure=$(<"$results/$1")
  echo "$1: ${failure:-not detected}"
  [[ $failure =~ ^seed\ ([0-9]+) ]] || return 0
  if "$simulator" --seed "${BASH_REMATCH[1]}" --threads 1 >/dev/null; then
    echo "${BASH_REMATCH[1]}" >"$results/$1.detected"
  else
    echo "$1: seed ${BASH_REMATCH[1]} also fails without the planted bug"
  fi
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
[[ $mode != --build ]] || exit 0

results=$(mktemp -d)
trap 'wait; rm -r "$results"' EXIT
for name in "${names[@]}"; do
  seed=$(get_seed "$name")
  wait_for_thread
  find_failure "$name" --seed "$seed" --threads 1 &
done
wait
for name in "${names[@]}"; do
  [[ ! -s $results/$name ]] || continue
  echo "$name: the recorded seed passes, so a search begins; --record stores its result"
  find_failure "$name" --seed $(($(get_seed "$name") % 2)) --stride 2 --count "${SEED_COUNT:-20000}" \
    --threads "$thread_count"
done
for name in "${names[@]}"; do
  wait_for_thread
  confirm_failure "$name" &
done
wait

status=0
for name in "${names[@]}"; do
  if [[ ! -e $results/$name.detected ]]; then
    status=1
  elif [[ $mode == --record ]]; then
    sed -i -E "s/^$name [^ ]+/$name $(<"$results/$name.detected")/" "$bugs"
  fi
done
exit "$status"
