#!/usr/bin/env bash
# Runs a scenario of scenarios/http/ with CORES_PER_NODE cores (default 3) for each of its four nodes,
# from core FIRST_CORE (default 0), and the harness on the next HARNESS_CORES (default 12).
# The script prints one line of JSON. The seed is new in each run. REPORT names a file for the whole report.
#
# Usage: benchmark-http.sh SCENARIO [NODE_PROGRAM [BENCH_PROGRAM]]
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
scenario=$1 node_program=${2:-$root/target/release/handoff} bench_program=${3:-$root/target/release/handoff-bench}
first_core=${FIRST_CORE:-0} cores_per_node=${CORES_PER_NODE:-3}
harness_core=$((first_core + 4 * cores_per_node))

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
report=${REPORT:-$directory/report.json}
cat >"$directory/node" <<END
#!/usr/bin/env bash
[[ \$* =~ validator-([0-9]+) ]]
core=\$(($first_core + $cores_per_node * BASH_REMATCH[1]))
exec taskset -c "\$core-\$((core + $cores_per_node - 1))" "$node_program" "\$@"
END
chmod +x "$directory/node"

taskset -c "$harness_core-$((harness_core + ${HARNESS_CORES:-12} - 1))" \
  "$bench_program" run "$scenario" --seed "$RANDOM" --node-program "$directory/node" \
  --directory "$directory" --report "$report" >&2
jq -c '.checked.log_entries as $transfers | def us: . * 1e7 / $transfers | round / 10; {
  per_second: .committed_per_second | round, steady_p50_ms, steady_p99_ms, requests_per_transfer, unacknowledged,
  refused, refusal_p50_ms: .refusal_latency.p50_ms, refusal_p99_ms: .refusal_latency.p99_ms,
  reads_per_second: ((.read_latency.count // 0) / .load_seconds | round), read_p99_ms: .read_latency.p99_ms,
  http_us: [.thread_cpu_seconds | to_entries[] | select(.key | startswith("http")).value] | add | us,
  node_us: (.load_cpu_seconds / 4 | us), harness_us: .harness_cpu_seconds | us,
  thread_ns: .thread_cpu_seconds | map_values(. * 1e9 / 4 / $transfers | round | select(. >= 20)),
  written_bytes: ((.load_written_bytes // 0) / 4 / $transfers | round),
  max_rss_mib: .max_rss_mib | round, send_delay_p99_ms: .send_delay.p99_ms
}' "$report"
