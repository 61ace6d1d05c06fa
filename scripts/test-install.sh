#!/usr/bin/env bash
# Installs `handoff` from this repository's last commit and from its packaged crates, builds the key-value
# example against those crates, and runs each binary's devnet through a handoff outside the checkout.
# Arguments go to `cargo install`.
set -euo pipefail
repository=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
work_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work_directory"' EXIT
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$work_directory/target}
cd "$work_directory"

# Runs the devnet of the program $2 in the root $1, and then the command $3 in its directory.
test_devnet() {
  local binary=$PWD/$1/bin/$2 manifest=$1/devnet/devnet.json
  "$binary" devnet --validators 4 --epoch-seconds 2 --churn 0 --directory "$1/devnet" &
  timeout 120 bash -c "until [[ -s $manifest ]]; do sleep 0.2; done"
  local url
  url=$(grep -m 1 -o 'http://[^"]*' "$manifest" | head -n 1)
  "$binary" wait --node "$url" --epoch 1 --timeout-seconds 120
  (cd "$1/devnet" && HANDOFF_NODE=$url "${3:-true}" "$binary")
  kill $! && wait $!
}

cargo install --git "file://$repository" --root from-git "$@" handoff-cli
test_devnet from-git handoff

git clone --quiet "$repository" source
rm -f "$CARGO_TARGET_DIR"/package/handoff*.crate
cargo package --manifest-path source/Cargo.toml --workspace --no-verify --allow-dirty
mkdir crates
for archive in "$CARGO_TARGET_DIR"/package/handoff*.crate; do tar -xzf "$archive" -C crates; done
rm -rf source
for directory in crates/handoff-[a-z]*; do
  name=$(basename "${directory%-*}")
  [[ $name == handoff-cli || $name == handoff-key-value ]] || echo "patch.crates-io.$name.path = '$PWD/$directory'"
done >patches.toml
cargo install --path crates/handoff-cli-[0-9]* --config patches.toml --root from-crates "$@"
test_devnet from-crates handoff

write_and_verify_key() {
  "$1" write --owner-key owner.key --put greeting=hello
  [[ $("$1" verify-state greeting --genesis genesis.json --field value) == hello ]]
}

# The same paths and target directory leave only the example to compile.
echo "patch.crates-io.handoff-cli.path = '$(echo "$PWD"/crates/handoff-cli-[0-9]*)'" >>patches.toml
cargo install --path crates/handoff-key-value-[0-9]* --config patches.toml --root example "$@"
test_devnet example handoff-key-value write_and_verify_key
