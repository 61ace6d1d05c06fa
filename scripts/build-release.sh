#!/usr/bin/env bash
# Usage: scripts/build-release.sh RELEASE
# Builds the program and the TypeScript verifier of an earlier release from this repository's history,
# in target/release-RELEASE/source. The verifier of 0.6.0 is not built.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)

case ${1:-} in
  0.3.0) commit=c634743 package=handoff ;;
  0.4.0) commit=ac56dab package=handoff-cli ;;
  6d5550b) commit=6d5550b package=handoff-cli ;;
  0.5.0) commit=ceff588 package=handoff-cli ;;
  0.6.0) commit=b3072264 package=handoff-cli ;;
  *)
    echo "RELEASE: expected 0.3.0, 0.4.0, 6d5550b, 0.5.0 or 0.6.0, actual '${1:-}'" >&2
    exit 2
    ;;
esac
source_directory=$root/target/release-$1/source
[[ ! -e $source_directory/../complete ]] || exit 0

mkdir -p "$source_directory"
cd "$source_directory"
git -C "$root" archive "$commit" | tar -x
CARGO_INCREMENTAL=0 cargo build --locked --target-dir target --package "$package"
if [[ $1 != 0.6.0 ]]; then
  npm ci --ignore-scripts
  npm run build
fi
touch ../complete
