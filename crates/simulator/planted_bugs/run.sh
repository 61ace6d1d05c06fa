#!/usr/bin/env bash
# Applies each planted bug to a copy of HEAD, and prints a seed that finds it.
#
# It first tries the bug's seed in seeds.txt. A change to the protocol changes what a seed does, so
# it then searches the seeds of the same parity from the lowest. Exits with 1 if a bug is not found.
#
# Usage: run.sh [NAME...]     By default it runs every bug in seeds.txt.
# Environment: SEED_COUNT (default 10000), THREADS (default: all cores), RECORD (if it is set, the
# seed that was found replaces the one in seeds.txt)
set -euo pipefail

directory=$(cd "$(dirname "$0")" && pwd)
root=$(git -C "$directory" rev-parse --show-toplevel)
export CARGO_TARGET_DIR=$root/target/planted-bugs
copy=$CARGO_TARGET_DIR/source
names=("$@")
(($# > 0)) || mapfile -t names < <(cut -d ' ' -f 1 "$directory/seeds.txt")

build_simulator() {
  cargo build --quiet --locked --manifest-path "$copy/Cargo.toml" --profile planted-bugs \
    -p handoff-simulator --features memoize 2>"$CARGO_TARGET_DIR/build.log" ||
    { cat "$CARGO_TARGET_DIR/build.log" >&2; exit 2; }
}

# Prints the first line of each failure, in the order of the seeds.
list_failures() {
  { "$CARGO_TARGET_DIR/planted-bugs/handoff-simulate" "$@" ${THREADS:+--threads "$THREADS"} \
    --max-failures 1 2>/dev/null || true; } | sed -n '/^seed /p' | sort -k2n
}

git init --quiet "$copy"
git -C "$copy" fetch --quiet --update-shallow "$root" HEAD
git -C "$copy" reset --quiet --hard FETCH_HEAD
build_simulator
cp "$CARGO_TARGET_DIR/planted-bugs/handoff-simulate" "$CARGO_TARGET_DIR/unpatched"

exit_code=0
for argument in "${names[@]}"; do
  name=$(basename "$argument" .patch)
  git -C "$copy" reset --quiet --hard FETCH_HEAD
  git -C "$copy" apply "$directory/$name.patch"
  build_simulator
  seed=$(sed -n "s/^$name //p" "$directory/seeds.txt")
  failures=$(list_failures --seed "${seed:=0}")
  [[ $failures ]] ||
    failures=$(list_failures --seed $((seed % 2)) --stride 2 --count "${SEED_COUNT:-10000}")
  failure=${failures%%$'\n'*}
  echo "$name: ${failure:-not found}"
  seed=${failure#seed }
  seed=${seed%%:*}
  if [[ ! $failure ]]; then
    exit_code=1
  elif ! "$CARGO_TARGET_DIR/unpatched" --seed "$seed" >/dev/null; then
    echo "$name: seed $seed also fails without the planted bug"
    exit_code=1
  elif [[ ${RECORD:-} ]]; then
    sed -i "s/^$name .*/$name $seed/" "$directory/seeds.txt"
  fi
done
exit "$exit_code"
