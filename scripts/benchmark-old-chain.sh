#!/usr/bin/env bash
# Times a recovery report, a restart, look-ups by id and a join on a chain of the given age, with the files
# that the example `old_chain` describes. It needs wrk. TMPDIR should be a tmpfs: a year's archive takes
# 15 GB there, and five pruned years take 6 GB.
#
# Usage: benchmark-old-chain.sh DAYS archive|pruned [PROGRAM_DIRECTORY]
set -euo pipefail
day_count=$1 layout=$2 programs=$(realpath "${3:-$(dirname "$0")/../target/release}")
first_port=${FIRST_PORT:-7400}
directory=$(mktemp -d)
remove_network() {
  jobs -p | xargs --no-run-if-empty kill -KILL 2>/dev/null || true
  wait 2>/dev/null
  [[ -z ${LOG_DIRECTORY:-} ]] || cp "$directory"/*.log "$LOG_DIRECTORY"
  find "$directory" -mindepth 4 -maxdepth 4 -print0 | xargs -0 -P 16 -n 64 rm -rf
  rm -rf "$directory"
}
trap remove_network EXIT
cd "$directory"
mkdir store witnesses
touch store/confirmed
"$programs/examples/old_chain" . "$day_count" "$layout" "127.0.0.1:$first_port"

# Writes the configuration $2.toml for the node with index $1, and appends $3.
write_config() {
  cat >"$2.toml" <<END
listen_address = "127.0.0.1:$((first_port + 2 * $1))"
api_address = "127.0.0.1:$((first_port + 2 * $1 + 1))"
witness_directory = "witnesses"
data_directory = "$2"
key_file = "$2.key"
$3
END
}
pruning=$'retained_log_entries = 1000\narchives = []\n'
observer="role = 'observer'"$'\n'"seeds = ['127.0.0.1:$first_port', '127.0.0.1:$((first_port + 2))']"$'\n'
[[ $layout == archive ]] || observer+=$pruning$'[[stores]]\nurl = "store"'
write_config 0 validator "$pruning"
write_config 1 data "$observer"
write_config 2 joiner "$observer"
url=http://127.0.0.1:$((first_port + 3)) joiner_url=http://127.0.0.1:$((first_port + 5))

# Runs the command after $1, and prints its duration under the name $1.
time_command() {
  local start_time=$EPOCHREALTIME
  "${@:2}" >>commands.log
  awk -v name="$1" -v start="$start_time" -v end="$EPOCHREALTIME" 'BEGIN { printf "%s: %.2f s\n", name, end - start }'
}

wait_for_url() {
  until curl --silent --fail --max-time 5 --output /dev/null "$1"; do
    kill -0 "$node_pid"
    sleep 0.02
  done
}

# Starts the node named $2 with the options after it, and waits for a response from the URL $1.
start_node() {
  "$programs/handoff" node --config "$2.toml" "${@:3}" 2>>"$2.log" &
  node_pid=$!
  wait_for_url "$1"
}

kill_node() {
  kill -KILL "$node_pid"
  wait "$node_pid" 2>/dev/null || true
}

# Requests the paths in the file $2 in turn over $3 connections, and prints the result under the name $1.
measure_requests() {
  cat >"$2.lua" <<END
local paths, index = {}, 0
for path in io.lines("$2") do paths[#paths + 1] = path end
function request() index = index % #paths + 1; return wrk.format("GET", paths[index]) end
function done(summary, latency)
  io.stderr:write(string.format("$1: p50 %.2f ms, p99 %.2f ms, %d requests, %d errors\n", latency:percentile(50) / 1000,
    latency:percentile(99) / 1000, summary.requests, summary.errors.status + summary.errors.timeout))
end
END
  { wrk --threads 1 --connections "$3" --duration 3s --script "$2.lua" "$url" >/dev/null; } 2>&1
}

"$programs/handoff" keys generate --config joiner.toml >>commands.log
# The validator has no safety record, so a recovery starts the chain.
"$programs/handoff" recover report --config validator.toml --output validator.json >>commands.log
for index in 1 2 3; do
  time_command "recover report" "$programs/handoff" recover report --config data.toml --output "data$index.json"
done
reports=(validator.json data3.json)
time_command "recover plan" "$programs/handoff" recover plan --config data.toml "${reports[@]}"
"$programs/handoff" recover plan --config data.toml "${reports[@]}" --json >plan.json
jq --compact-output '{is_lossless, unverified_positions}' plan.json
for name in validator data; do
  time_command "recover apply" "$programs/handoff" recover apply --config "$name.toml" "${reports[@]}" \
    --accept-loss --plan-hash "$(jq -r .plan_hash plan.json)"
done
start_node "http://127.0.0.1:$((first_port + 1))/health/ready" validator
start_node "$url/health/ready" data
"$programs/handoff" wait --node "$url" --epoch "$(jq .first_trusted_epoch plan.json)" >>commands.log
old_position=$(if [[ $layout == archive ]]; then echo 0; else jq '.log_size - 100000' plan.json; fi)
until [[ $layout == archive ]] || (($(curl --silent "$url/v1/status" | jq .oldest_position) > old_position)); do sleep 0.2; done

for _ in 1 2 3; do
  kill_node
  time_command "restart until ready" start_node "$url/health/ready" data
  time_command "  and until an old receipt" wait_for_url "$url/v1/receipts/$old_position"
done
awk '/^VmHWM/ { printf "peak of %d MiB\n", $2 / 1024 }' "/proc/$node_pid/status"

shuf ids.txt | sed 's|^|/v1/transactions/|' >stored
# An id begins with its expiry time, which an absent one shares with a stored one.
sed -E 's|(/[0-9a-f]{12})[0-9a-f]{8}|\100000000|' stored >absent
seq 1000 | sed "s|.*|/v1/log/$old_position|" >entries
measure_requests "look-up of a stored id" stored 1
measure_requests "entry by position" entries 1
measure_requests "200 concurrent absent ids" absent 200 &
measure_requests "entry by position beside those" entries 1
wait $!

trusted_hash=$("$programs/handoff" trusted-hash --node "$url" --json | jq -r .trusted_hash)
time_command "join until ready" start_node "$joiner_url/health/ready" joiner --trusted-hash "$trusted_hash"
if [[ $layout == pruned ]]; then
  time_command "  and until an old receipt" wait_for_url "$joiner_url/v1/receipts/$old_position"
fi
