#!/usr/bin/env bash
# Usage: scripts/test-upgrade.sh HANDOFF_BINARY [SEED [POINT...]]
# For each POINT, kills a devnet of OLD_RELEASE (0.5.0 by default, 6d5550b, 0.4.0 or 0.3.0) there under load,
# starts HANDOFF_BINARY on its files, and checks the promises and the old clients. It builds OLD_RELEASE
# from this repository. OLD_BINARY replaces that build's program.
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

old_release=${OLD_RELEASE:-0.5.0}
"$root/scripts/build-release.sh" "$old_release"
old_tree=$root/target/release-$old_release/source
old_binary=${OLD_BINARY:-$old_tree/target/debug/handoff}
old_verifier=$old_tree/contracts/dist/tools/verify.js

# The churn of 0.3.0 ignores the stake limits: in a smaller set they reject joins while leaves succeed,
# until no validator is small enough for a fault.
for point in "${points[@]}"; do
  PYTHONPATH=$root/checker "$root/checker/.venv/bin/python" -m promise_checker devnet "$binary" \
    --upgrade-from "$old_binary" --upgrade-at "$point" --old-verifier "$old_verifier" --seed "$seed" \
    --validators 13 --epoch-seconds 2 --rate 200 --read-rate 50 --duration-seconds 0 --faults wipe
done
