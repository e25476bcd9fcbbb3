#!/usr/bin/env bash
# Prints the latency of one access key's pipeline, alone and while another key overloads the servers' processors.
# The servers run on the first half of the cores, and the load generators on the second.
#
#   bench-two-keys.sh DIRECTORY
#
# Environment, besides that of local-cluster.sh:
#   RATE       operations/s of the first key (10000); the second offers four times as many
#   BASE_PORT  first of 32 ports (9000)
set -euo pipefail

cluster=$(dirname "$0")/local-cluster.sh
directory=$(realpath -m -- "${1:?a directory for the cluster, which is deleted afterwards}")
rate=${RATE:-10000}
core_count=$(nproc)

run_pipeline() {
  taskset -c "$((core_count / 2))-$((core_count - 1))" "$directory/skerry" bench pipeline \
    --config "$directory/cluster.yaml" --keys 20000 --files 4 --audit-keys 100 --json "$@" 2>>"$directory/bench.log"
}

run_second_key() {
  SKERRY_ACCESS_KEY=$(jq -r .access_key <<<"$second_key") SKERRY_SECRET_KEY=$(jq -r .secret_key <<<"$second_key") \
    run_pipeline --prefix second "$@"
}

taskset -c "0-$((core_count / 2 - 1))" "$cluster" start "$directory" skerry 16 4 "${BASE_PORT:-9000}" >/dev/null
trap '"$cluster" stop "$directory"' EXIT
second_key=$("$directory/skerry" key create --config "$directory/cluster.yaml" --json)
run_pipeline --phase load >/dev/null
run_second_key --phase load >/dev/null

start_time=$(($(date +%s) + 2))
run_second_key --phase run --rate $((4 * rate)) --start-at $((start_time + 33)) --warm-up 0s --duration 30s >"$directory/second.json" &
run_pipeline --phase run --rate "$rate" --start-at $start_time --warm-up 3s --duration 60s --window alone=0s-30s --window overload=30s-60s |
  jq -r '.wrong_answers as $wrong | .windows[] | "first key, \(.name): p99 \(.worst_p99_ms | round) ms, \(.all.failed) failed, \($wrong) wrong"'
wait
jq -r '"second key: \(.total.all.rate | round)/s, \(.total.all.failed) failed, \(.wrong_answers) wrong"' "$directory/second.json"
