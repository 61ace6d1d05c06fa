#!/usr/bin/env bash
# Times a genesis load, a join from an empty disk, restarts, a catch-up and a recovery report under uniform traffic,
# and prints each node's peak memory. One validator runs throughout, and an observer takes the faults. The history is checked.
# For each account it needs about 170 bytes of memory, and 85 bytes in TMPDIR and 50 in OBSERVER_TMPDIR.
#
# Usage: benchmark-large-state.sh ACCOUNTS [PROGRAM_DIRECTORY]
set -euo pipefail
account_count=$1 programs=$(realpath "${2:-$(dirname "$0")/../target/release}")
first_port=${FIRST_PORT:-7400}
directory=$(mktemp -d) observer_directory=$(mktemp -d -p "${OBSERVER_TMPDIR:-${TMPDIR:-/tmp}}")
pids=()
remove_network() {
  jobs -p | xargs --no-run-if-empty kill -KILL 2>/dev/null || true
  wait 2>/dev/null
  [[ -z ${LOG_DIRECTORY:-} ]] || cp "$directory"/*.log "$LOG_DIRECTORY"
  rm -rf "$directory" "$observer_directory"
}
trap remove_network EXIT
cd "$directory"

cat >scenario.toml <<END
seed = $RANDOM
validators = 1
epoch_seconds = 10
handoffs = 19
[load]
rate = 12000
accounts = $account_count
sender_zipf = 0.0
recipient_zipf = 0.0
batch_size = 50
# The observer misses 4.8 million of these transfers, which is more than the validator's journal keeps.
[[load.burst]]
epoch = 8
at = "epoch_start"
duration_ms = 95000
rate = 80000
END
echo 127.0.0.1 >hosts.txt
"$programs/handoff-bench" generate scenario.toml --hosts hosts.txt --nodes-per-host 2 --first-port "$first_port" --directory network
mapfile -t configs < <("$programs/handoff-bench" install network --host 127.0.0.1 --listen 127.0.0.1 --directory "$directory/host")
sed -i "s|^data_directory = .*|data_directory = \"$observer_directory/data\"|" "${configs[1]}"

request_path() {
  curl --silent --fail --max-time 5 "http://127.0.0.1:$((first_port + 2 * $1 + 1))$2"
}

print_peak_memory() {
  awk -v name="$2" '/^VmHWM/ { printf "%s: peak of %.2f GiB\n", name, $2 / 2^20 }' "/proc/${pids[$1]}/status"
}

# Starts node $1, and prints the time until it is ready under the name $2.
time_start() {
  local start_time=$EPOCHREALTIME
  "$programs/handoff" node --config "${configs[$1]}" 2>>"node$1.log" &
  pids[$1]=$!
  until request_path "$1" /health/ready >/dev/null; do
    kill -0 "${pids[$1]}"
    sleep 0.1
  done
  awk -v name="$2" -v start="$start_time" -v end="$EPOCHREALTIME" 'BEGIN { printf "%s: ready after %.1f s\n", name, end - start }'
  print_peak_memory "$1" "$2"
}

kill_observer() {
  print_peak_memory 1 "observer"
  kill -KILL "${pids[1]}"
  wait "${pids[1]}" 2>/dev/null || true
}

wait_for_epoch() {
  until (($(request_path 0 /v1/epoch | jq .epoch || echo 0) >= $1)); do sleep 0.2; done
}

# Neither node needs the balances file after the validator's first start.
(until grep -qs "loaded the snapshot or genesis" node0.log; do sleep 0.1; done && rm host/balances.csv) &
time_start 0 "genesis load"
"$programs/handoff-bench" drive network --report report.json --first-epoch 1 >drive.log 2>&1 &
driver_pid=$!
wait_for_epoch 1
time_start 1 "empty disk"
# A node that is killed before that write downloads the state again.
until grep -qs "wrote a snapshot" node1.log; do sleep 0.2; done
wait_for_epoch 5
kill_observer
time_start 1 "restart"
wait_for_epoch 9
sleep 5
kill_observer
time_start 1 "restart at 80,000/s"
kill_observer
wait_for_epoch 18
time_start 1 "catch-up"
wait_for_epoch 20
print_peak_memory 0 "validator"
kill_observer
TIMEFORMAT="recover report: %1R s"
time "$programs/handoff" recover report --config "${configs[1]}" --output recovery.json >/dev/null
wait "$driver_pid" || { tail -n 30 drive.log && exit 1; }
tail -n 14 drive.log
