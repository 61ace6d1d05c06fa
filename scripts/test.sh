#!/usr/bin/env bash
# Runs the Rust tests, with a bounded number of concurrent clusters (.config/nextest.toml).
# Arguments go to `cargo nextest run`. Without any, the documentation tests run too.
# If cargo-nextest is missing, it is installed under target/.
set -euo pipefail
cd "$(dirname "$0")/.."

PATH=$PATH:$PWD/target/tools/bin
type cargo-nextest &>/dev/null || cargo install --locked --root target/tools cargo-nextest@0.9.143

status=0
cargo nextest run --locked --workspace "$@" || status=$?
(($# > 0)) || cargo test --locked --workspace --doc || status=$?
exit "$status"
