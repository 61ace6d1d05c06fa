#!/usr/bin/env bash
# Fills target/known-bugs with the scripts' Python environment, the mock peer, and links to the
# programs that other CI stages build.
set -euo pipefail
cd "$(dirname "$0")/.."
output_directory=$PWD/target/known-bugs
workspace=$output_directory/workspace
mkdir -p "$output_directory/bin" "$workspace"

python3 -m venv "$output_directory/venv"
"$output_directory/venv/bin/pip" install --quiet --requirement known_bugs/requirements.txt

ln -sf "$PWD"/target/release/{handoff,handoff-key-value} "$output_directory/bin"
ln -sf "$PWD/target/release-0.5.0/source/target/debug/handoff" "$output_directory/bin/handoff-0.5.0"
ln -sf "$(type -p minio || echo "$PWD/target/minio/bin/minio")" "$output_directory/bin/minio"

# The mock peer joins a copy of the workspace, so that it uses the lock file without entering the product.
rm -rf "$workspace/crates" "$output_directory/bin/mock-peer"
cp -pR Cargo.toml Cargo.lock crates "$workspace"
cp -pR known_bugs/harness/mock_peer "$workspace/crates"
cd "$workspace"
if CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_OPT_LEVEL=1 cargo build --release --target-dir target --package mock-peer; then
  cp target/release/mock-peer "$output_directory/bin"
else
  echo "NOTE: mock-peer does not build, so the set-up of the known bugs that use it fails"
fi
