#!/usr/bin/env bash
# Prints the worst p99 of `pipeline` on a local cluster before and while one server runs for only a part of the time.
#
#   bench-starved.sh DIR [SERVERS=16] [RATE=10000] [BASE_PORT=9000]
#
# Environment:
#   SKERRY, EXTRA_CONFIG       as for local-cluster.sh
#   PROXY_CONFIG               path of packaging/haproxy.cfg; without it, the generator balances the requests itself
#   STOP_SECONDS, RUN_SECONDS  the starved server's cycle (0.030 and 0.010)
#   PHASE_SECONDS              length of each window (15)
set -euo pipefail
readonly DETECTION_SECONDS=3 WARM_UP_SECONDS=3
directory=${1:?usage: bench-starved.sh DIR [SERVERS] [RATE] [BASE_PORT]}
server_count=${2:-16} rate=${3:-10000} base_port=${4:-9000} phase=${PHASE_SECONDS:-15}
cluster_script=$(dirname "$0")/local-cluster.sh
data_flags=(--keys 20000 --files 4 --file-size 64MiB)

start_proxy() {
  local port=$((base_port + 2 * server_count)) server
  {
    sed -E "/server node01/d; s/ ssl| (crt|alpn|verify|ca-file) \S+//g; s/bind :443/bind 127.0.0.1:$port/; s/8999/$((port + 1))/" "$PROXY_CONFIG"
    for ((server = 0; server < server_count; server++)); do echo "  server server$server 127.0.0.1:$((base_port + 2 * server))"; done
  } >"$directory/haproxy.cfg"
  haproxy -db -n 1500 -f "$directory/haproxy.cfg" &
  target_flags=(--endpoint "http://127.0.0.1:$port")
  sleep 1
}

starve_process() {
  while kill -STOP "$1"; do
    sleep "${STOP_SECONDS:-0.030}"
    kill -CONT "$1"
    sleep "${RUN_SECONDS:-0.010}"
  done
}

"$cluster_script" start "$directory" skerry "$server_count" 1 "$base_port" >&2
trap 'jobs -p | xargs -r kill || true; "$cluster_script" stop "$directory"' EXIT
"$cluster_script" bench "$directory" pipeline "${data_flags[@]}" --phase load >/dev/null
source "$directory/local-cluster.env"
export SKERRY_ACCESS_KEY SKERRY_SECRET_KEY
target_flags=(--config "$directory/cluster.yaml")
[[ -z ${PROXY_CONFIG:-} ]] || start_proxy

start_at=$(($(date +%s) + 2))
starved_from=$((phase + DETECTION_SECONDS))
(sleep $((start_at - $(date +%s) + WARM_UP_SECONDS + phase)) && starve_process "$(sed -n 2p "$directory/pids")") &
"$directory/skerry" bench pipeline "${data_flags[@]}" "${target_flags[@]}" --phase run --rate "$rate" --start-at $start_at \
  --warm-up ${WARM_UP_SECONDS}s --duration $((starved_from + phase))s --window "healthy=0s-${phase}s" \
  --window "starved=${starved_from}s-$((starved_from + phase))s" --output "$directory/report.json" >"$directory/report.txt"
jq -r '[.windows[] | "\(.name): \(.worst_p99_ms) ms (\(.worst_operation)), \(.all.failed) failed"] | join("; ")' "$directory/report.json"
echo "overloaded: $(grep -l 'server is overloaded' "$directory"/server*.log | xargs -r -n 1 basename | paste -sd ' ')"
