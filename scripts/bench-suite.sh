#!/usr/bin/env bash
# Runs the single-operation benchmarks on a cluster from local-cluster.sh, and
# prints a Markdown table row for each.
#
#   bench-suite.sh CLUSTER_DIR OUTPUT_DIR [NAME_PATTERN]
#
# Environment:
#   KEYS      number of 4 KiB keys (20000)
#   DURATION  length of each measurement (10s)
set -euo pipefail

cluster_directory=${1:?usage: bench-suite.sh CLUSTER_DIR OUTPUT_DIR [NAME_PATTERN]}
output_directory=${2:?usage: bench-suite.sh CLUSTER_DIR OUTPUT_DIR [NAME_PATTERN]}
name_pattern=${3:-.}
cluster_script=$(dirname "$0")/local-cluster.sh
small=(--keys "${KEYS:-20000}")
exit_code=0

run_benchmark() {
  local name=$1 output=$output_directory/$1
  shift
  [[ $name =~ $name_pattern ]] || return 0
  rm -f "$output.json"
  "$cluster_script" bench "$cluster_directory" "$@" --warm-up 2s --timeout 30s --duration "${DURATION:-10s}" \
    --output "$output.json" >"$output.txt" 2>&1 || {
    echo "$name failed: see $output.txt" >&2
    exit_code=1
  }
  [[ ! -f $output.json ]] || jq -r --arg name "$name" '
    [(.total.all | .rate, .mib_per_second, .p50_ms, .p99_ms | . * 10 | round / 10),
     (.cpu.server_us_per_operation | round), .total.all.failed, .wrong_answers]
    | "| \($name) | \(join(" | ")) |"' "$output.json"
}

mkdir -p "$output_directory"
echo "| Benchmark | Operations/s | MiB/s | p50 ms | p99 ms | Server CPU µs | Failed | Wrong |"
echo "|---|--:|--:|--:|--:|--:|--:|--:|"

run_benchmark small-load get "${small[@]}" --phase load
if [[ small-get-cold =~ $name_pattern ]]; then
  "$cluster_script" restart "$cluster_directory"
  sleep 10 # MinIO passes its health check before it serves all requests.
fi
run_benchmark small-get-cold get-once "${small[@]}" --phase run
for workload in get head list list-one list-delimiter copy put; do
  run_benchmark "small-$workload" "$workload" "${small[@]}" --phase run
done
run_benchmark bulk-delete bulk-delete "${small[@]}" --clients 4
run_benchmark hot-key hot-key
run_benchmark counter counter
run_benchmark medium-put put --size 128KiB-8MiB --clients 64 --max-operations 2000
run_benchmark medium-get get --size 128KiB-8MiB --clients 64 --keys 1000
run_benchmark large-put put --size 64MiB --clients 16 --max-operations 160
run_benchmark large-get get --size 64MiB --clients 16 --keys 32
run_benchmark file-multipart multipart --max-operations 32
run_benchmark file-download download
run_benchmark file-range range --phase run
run_benchmark file-range-abandon range-abandon --phase run
exit $exit_code
