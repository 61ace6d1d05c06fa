#!/usr/bin/env bash
# Usage: scripts/benchmark-clients.sh HANDOFF_BINARY
# Times `handoff pay`, the three deposit loops and the TypeScript SDK's submissions on a devnet of four validators.
# Each deposit loop reads 100,000 deposits that lie among 300,000 other entries, while the chain keeps committing.
# Needs jq, and `npm ci` before it.
set -euo pipefail

# shellcheck source=scripts/export-binary.sh
source "$(dirname "$0")/export-binary.sh"
readonly ROW_COUNT=100000
repository=$PWD
examples=$repository/clients/typescript/dist/examples
cargo build --quiet --release -p handoff-client --example credit_deposits
npm run --silent build

handoff() { "$HANDOFF_BINARY" "$@"; }

# Usage: write_payments ROW_COUNT INTERVAL ACCOUNT. Every INTERVAL-th row pays ACCOUNT, and each other row a new account.
write_payments() {
  awk -v count="$1" -v interval="$2" -v account="$3" 'BEGIN {
    print "recipient,amount,reference"
    for (row = 1; row <= count; row++) printf "%s,1,invoice %d\n", row % interval ? sprintf("%064x", row) : account, row
  }'
}

# Usage: time_command LABEL COMMAND... The command's output goes to output.jsonl.
time_command() {
  local TIMEFORMAT="$1: %R s for $ROW_COUNT, with %U + %S s of CPU time"
  time "${@:2}" >output.jsonl
}

# Usage: check_output FILTER. Fails unless the jq filter yields ROW_COUNT different positions from output.jsonl.
check_output() {
  local actual_count
  actual_count=$(jq "$1" output.jsonl | sort -u | wc -l)
  ((actual_count == ROW_COUNT)) || { echo "found $actual_count positions, expected $ROW_COUNT" >&2 && exit 1; }
}

directory=$(mktemp -d)
cd "$directory"
"$HANDOFF_BINARY" devnet --validators 4 --rate 200 --churn 0 --epoch-seconds 3600 --directory . >devnet.log 2>&1 &
devnet_pid=$!
trap 'kill $devnet_pid; wait $devnet_pid; rm -rf "$directory"' EXIT
until [[ -e devnet.json ]]; do
  kill -0 $devnet_pid
  sleep 0.1
done
mapfile -t urls < <(jq -r '.nodes[].api_url' devnet.json)
HANDOFF_NODE=$(jq -r '[.nodes[].api_url] | join(",")' devnet.json)
export HANDOFF_NODE

echo "a passphrase for a benchmark" >passphrase
chmod 600 passphrase
account=$(handoff keys generate-owner --output hot.key --passphrase-file passphrase --field account)
write_payments $((4 * ROW_COUNT)) 4 "$account" >deposits.csv
handoff pay deposits.csv --journal deposits.journal --owner-key owner.key >/dev/null 2>&1
handoff verify-balance "$account" --genesis genesis.json >/dev/null
handoff light-client --state light.json --genesis genesis.json --once >/dev/null

time_command "Rust, verified deposits" "$repository/target/release/examples/credit_deposits" light.json "$account" "${urls[@]}"
check_output .position
time_command "CLI, verified deposits" handoff verify-entries "$account" --deposits --state light.json --json
check_output '.deposits[].position'
time_command "TypeScript, verified deposits" node "$examples/credit-deposits.js" light.json "$account" "${urls[@]}"
check_output .position

write_payments $ROW_COUNT $((ROW_COUNT + 1)) "$account" >payments.csv
time_command "CLI, payments with an encrypted key" \
  handoff pay payments.csv --journal payments.journal --owner-key hot.key --passphrase-file passphrase --json
check_output 'select(.status == "paid").position'
node "$examples/submission-benchmark.js" genesis.json owner.key "${urls[@]}"
