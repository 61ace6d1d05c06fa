#!/usr/bin/env bash
# Applies each planted bug to a copy of HEAD, and prints a seed that finds it.
#
# It first tries the bug's seed in seeds.txt. A change to the protocol changes what a seed does, so
# it then searches the seeds of the same parity from the lowest. Exits with 1 if a bug is not found.
#
# Usage: run.sh [NAME...]     By default it runs every bug in seeds.txt.
# Environment: SEED_COUNT (default 20000), THREADS (for each bug; default: a quarter of the cores),
# RECORD (if it is set, the seed that was found replaces the one in seeds.txt)
set -euo pipefail

directory=$(cd "$(dirname "$0")" && pwd)
root=$(git -C "$directory" rev-parse --show-toplevel)
export CARGO_TARGET_DIR=$root/target/planted-bugs
copy=$CARGO_TARGET_DIR/source
programs=$CARGO_TARGET_DIR/programs
max_search_count=4
names=("$@")
(($# > 0)) || mapfile -t names < <(cut -d ' ' -f 1 "$directory/seeds.txt")

# Builds the copy, and stores the simulator under the name $1.
build_simulator() {
  cargo build --quiet --locked --manifest-path "$copy/Cargo.toml" --profile planted-bugs \
    -p handoff-simulator --features memoize 2>"$CARGO_TARGET_DIR/build.log" ||
    { cat "$CARGO_TARGET_DIR/build.log" >&2; exit 2; }
  cp "$CARGO_TARGET_DIR/planted-bugs/handoff-simulate" "$programs/$1"
}

# Runs the command, and prints the first line of its lowest failing seed.
find_failure() {
  { "$@" --max-failures 1 2>/dev/null || true; } | sed -n '/^seed /p' | sort -k2n | sed -n 1p
}

# Deletes the program of the bug $1 if it finds that bug.
find_bug() {
  local name=$1 seed failure
  seed=$(sed -n "s/^$name //p" "$directory/seeds.txt")
  seed=${seed:-0}
  failure=$(find_failure "$programs/$name" --seed "$seed")
  [[ $failure ]] || failure=$(find_failure "$programs/$name" --seed $((seed % 2)) --stride 2 \
    --count "${SEED_COUNT:-20000}" --threads "${THREADS:-$((($(nproc) + 3) / 4))}")
  echo "$name: ${failure:-not found}"
  [[ $failure =~ ^seed\ ([0-9]+) ]] || return 1
  seed=${BASH_REMATCH[1]}
  if ! "$programs/unpatched" --seed "$seed" >/dev/null; then
    echo "$name: seed $seed also fails without the planted bug"
    return 1
  fi
  [[ ! ${RECORD:-} ]] || flock "$directory" sed -i "s/^$name .*/$name $seed/" "$directory/seeds.txt"
  rm "$programs/$name"
}

trap wait EXIT
mkdir -p "$programs"
git init --quiet "$copy"
git -C "$copy" fetch --quiet --update-shallow "$root" HEAD
git -C "$copy" reset --quiet --hard FETCH_HEAD
build_simulator unpatched

for argument in "${names[@]}"; do
  name=$(basename "$argument" .patch)
  git -C "$copy" reset --quiet --hard FETCH_HEAD
  git -C "$copy" apply "$directory/$name.patch"
  build_simulator "$name"
  while (($(jobs -pr | wc -l) >= max_search_count)); do sleep 0.2; done
  find_bug "$name" &
done
# Bash forgets a search's exit status if a later child reuses its process id.
wait
for argument in "${names[@]}"; do [[ ! -e $programs/$(basename "$argument" .patch) ]] || exit 1; done
