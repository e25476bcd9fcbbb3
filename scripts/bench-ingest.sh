#!/usr/bin/env bash
# Prints the cost of a bulk load of objects of 64 to 96 bytes into one set on this host, and that of DeleteObjects.
#
#   bench-ingest.sh DIRECTORY [BASE_PORT=9000]
#
# Environment, besides that of local-cluster.sh:
#   DURATION  length of the load (30s)
#   CLIENTS   its clients (2000)
#   KEYS      objects that 16 clients then create and delete (500000)
#   DISKS     disks of each server, and so sets (1)
set -euo pipefail

cluster=$(dirname "$0")/local-cluster.sh
directory=$(realpath -m -- "${1:?a directory for the cluster, which is deleted afterwards}")

run_workload() {
  "$cluster" bench "$directory" "$@" --size 64-96 --warm-up 0s --audit-keys 1000 --json 2>"$directory/bench.log" || {
    tail -n 5 "$directory/bench.log" >&2
    return 1
  }
}

"$cluster" start "$directory" skerry 16 "${DISKS:-1}" "${2:-9000}" >/dev/null
trap '"$cluster" stop "$directory"' EXIT

run_workload put --clients "${CLIENTS:-2000}" --duration "${DURATION:-30s}" >"$directory/put.json"
source "$directory/local-cluster.env"
export SKERRY_ACCESS_KEY SKERRY_SECRET_KEY
{ "$directory/skerry" status --config "$directory/cluster.yaml" --json || true; } | jq -r --slurpfile reports "$directory/put.json" '
  $reports[0] as $put | $put.total.all as $all | [.servers[].disks[]] as $disks | (16 * $all.count) as $record_count
  | "PUT: \($all.rate | round)/s, p99 \($put.total.worst_p99_ms | round) ms, \($all.failed) failed, CPU \($put.cpu.server_us_per_operation | round) us;"
  + " for each record on a disk: \($disks | map(.written_bytes) | add / $record_count | round) B written,"
  + " \($disks | map(.used_bytes) | add / $record_count | round) B used, \($disks | map(.fsyncs) | add / $record_count * 1000 | round / 1000) fsyncs"'

run_workload bulk-delete --keys "${KEYS:-500000}" --duration 120s | jq -r --slurpfile reports "$directory/put.json" '
  (.cpu.server_us_per_operation / 1000) as $key_us
  | "DeleteObjects: \(.total.all.rate * 1000 | round) keys/s, p99 \(.total.worst_p99_ms | round) ms, \(.total.all.failed) failed,"
  + " CPU \($key_us | round) us a key, \($key_us / $reports[0].cpu.server_us_per_operation * 100 | round / 100) of a PUT"'
