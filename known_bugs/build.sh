#!/usr/bin/env bash
# Fills target/known-bugs with the scripts' Python environment, their two Rust programs, and links to the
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

# The programs join a copy of the workspace, so that they use its lock file without entering the product.
rm -rf "$workspace/crates"
cp -pR Cargo.toml Cargo.lock crates "$workspace"
cp -pR known_bugs/harness/{mock_peer,rust_client} "$workspace/crates"
cd "$workspace"
for program in mock-peer rust-client; do
  rm -f "$output_directory/bin/$program"
  if CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_OPT_LEVEL=1 cargo build --release --target-dir target --package "$program"; then
    cp "target/release/$program" "$output_directory/bin"
  else
    echo "NOTE: $program does not build, so the set-up of the known bugs that use it fails"
  fi
done
