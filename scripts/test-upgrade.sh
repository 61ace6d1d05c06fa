#!/usr/bin/env bash
# Usage: scripts/test-upgrade.sh HANDOFF_BINARY [SEED [POINT...]]
# For each POINT, kills a devnet of OLD_RELEASE (0.3.0 by default, 0.4.0 or 6d5550b) there under load, starts
# HANDOFF_BINARY on its files, and checks the promises and the old clients. It builds OLD_RELEASE from
# this repository, unless OLD_BINARY is set.
# Run checker/run.sh once first: it creates the Python environment.
set -euo pipefail

if (($# == 0)) || [[ ! -x $1 ]]; then
  echo "usage: $0 HANDOFF_BINARY [SEED [POINT...]]" >&2
  exit 2
fi
binary=$(realpath "$1")
seed=${2:-1}
points=("${@:3}")
((${#points[@]})) || points=(active frozen key_committed switch lagging)
root=$(cd "$(dirname "$0")/.." && pwd)

old_release=${OLD_RELEASE:-0.3.0}
case $old_release in
  0.3.0) old_commit=c634743 old_package=handoff ;;
  0.4.0) old_commit=ac56dab old_package=handoff-cli ;;
  6d5550b) old_commit=6d5550b old_package=handoff-cli ;;
  *)
    echo "OLD_RELEASE: expected 0.3.0, 0.4.0 or 6d5550b, actual $old_release" >&2
    exit 2
    ;;
esac
old_tree=$root/target/release-$old_release/source
old_verifier=$old_tree/contracts/dist/tools/verify.js
if [[ ! -f $old_verifier ]]; then
  mkdir -p "$old_tree"
  git -C "$root" archive "$old_commit" | tar -x -C "$old_tree"
  (cd "$old_tree" && npm ci --ignore-scripts && npm run build)
fi
if [[ -z ${OLD_BINARY:-} ]]; then
  cargo build --locked --manifest-path "$old_tree/Cargo.toml" --target-dir "$old_tree/target" -p "$old_package"
  OLD_BINARY=$old_tree/target/debug/handoff
fi

# The churn of 0.3.0 ignores the stake limits: in a smaller set they reject joins while leaves succeed,
# until no validator is small enough for a fault.
for point in "${points[@]}"; do
  PYTHONPATH=$root/checker "$root/checker/.venv/bin/python" -m promise_checker devnet "$binary" \
    --upgrade-from "$OLD_BINARY" --upgrade-at "$point" --old-verifier "$old_verifier" --seed "$seed" \
    --validators 13 --epoch-seconds 2 --rate 200 --read-rate 50 --duration-seconds 0 --faults wipe
done
