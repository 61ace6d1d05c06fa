#!/usr/bin/env bash
# Times the verified restore of a log between processes. Four validators commit the entries, and an observer
# then starts with an empty disk three times. Each entry needs about 1,000 bytes in TMPDIR.
# With further program directories, the observer runs each in turn. A restore is stopped after 15 s.
# BUSY_LOOP_COUNT other processes compete for the cores during the restores.
#
# Usage: benchmark-restore.sh MILLIONS_OF_ENTRIES [PROGRAM_DIRECTORY...]
set -euo pipefail
million_count=$1 programs=$(realpath "${2:-$(dirname "$0")/../target/release}")
mapfile -t observer_programs < <(realpath "$programs" "${@:3}")
first_port=${FIRST_PORT:-7400}
directory=$(mktemp -d)
remove_network() {
  jobs -p | xargs --no-run-if-empty kill -KILL 2>/dev/null || true
  wait 2>/dev/null
  [[ -z ${LOG_DIRECTORY:-} ]] || cp "$directory"/*.log "$LOG_DIRECTORY"
  rm -rf "$directory"
}
trap remove_network EXIT
cd "$directory"

cat >scenario.toml <<END
seed = $RANDOM
validators = 4
epoch_seconds = 10
handoffs = $million_count
[load]
rate = 100000
accounts = 100000
batch_size = 100
END
echo 127.0.0.1 >hosts.txt
"$programs/handoff-bench" generate scenario.toml --hosts hosts.txt --nodes-per-host 5 --first-port "$first_port" --directory network
mapfile -t configs < <("$programs/handoff-bench" install network --host 127.0.0.1 --listen 127.0.0.1 --directory "$directory/host")
sed -i "s|^data_directory = .*|data_directory = \"$directory/observer\"|" "${configs[4]}"

start_node() {
  "${2:-$programs}/handoff" node --config "${configs[$1]}" 2>>"node$1.log" &
}

# Prints the result of the jq filter $2 for the status of node $1.
read_status() {
  curl --silent --fail --max-time 5 "http://127.0.0.1:$((first_port + 2 * $1 + 1))/v1/status" | jq "$2"
}

wait_for_status() {
  until [[ $(read_status "$1" "$2") == true ]]; do sleep 0.02; done
}

for index in 0 1 2 3; do start_node "$index"; done
"$programs/handoff-bench" drive network --report report.json --first-epoch 1 >drive.log 2>&1 &
driver_pid=$!
wait_for_status 0 ".log_size >= $million_count * 1e6"
kill "$driver_pid"
sleep 5
entry_count=$(read_status 0 .log_size)

for ((index = 0; index < ${BUSY_LOOP_COUNT:-0}; index++)); do (while :; do :; done) & done

for observer_program in "${observer_programs[@]}" "${observer_programs[@]}" "${observer_programs[@]}"; do
  start_time=$EPOCHREALTIME
  start_node 4 "$observer_program"
  wait_for_status 4 ".log_size >= $entry_count"
  installed_time=$EPOCHREALTIME
  deadline=$((SECONDS + 15))
  until missing_count=$(read_status 4 .missing_entry_count) && ((missing_count == 0 || SECONDS > deadline)); do sleep 0.02; done
  awk -v count="$((entry_count - missing_count))" -v start="$start_time" -v installed="$installed_time" -v end="$EPOCHREALTIME" 'BEGIN {
    printf "the state after %.2f s, and %d entries in a further %.2f s: %d entries/s\n", installed - start, count, end - installed, count / (end - installed) }'
  kill -KILL $!
  wait $! 2>/dev/null || true
  rm -r observer
done
