#!/usr/bin/env bash
# Overwrites 10,000 objects of 129 KiB at the lowest default duty cycle, and prints how fast its garbage is collected.
#
#   bench-garbage.sh DIR [RATE=3000]
#
# The most popular keys, which get 30% of the overwrites at the default RATE, are stored inline and leave no extents.
# DIR needs 30 MB for each overwrite per second. SKERRY selects the binary, as for local-cluster.sh.
set -euo pipefail
directory=$1 rate=${2:-3000} base_port=${BASE_PORT:-9000} server_count=16
# The first extents are removed about 45 s after their overwrite.
readonly start_seconds=55 window_seconds=20
cluster_script=$(dirname "$0")/local-cluster.sh

sum_metric() {
  for ((index = 0; index < server_count; index++)); do
    curl --silent --show-error --fail --noproxy '*' --config <(echo "user = $SKERRY_ACCESS_KEY:$SKERRY_SECRET_KEY") \
      "http://127.0.0.1:$((base_port + 2 * index))/-/metrics"
  done | awk -v name="$1" 'index($1, name) == 1 { sum += $NF } END { printf "%d\n", sum }'
}

trap '"$cluster_script" stop "$directory"' EXIT
EXTRA_CONFIG='heal: {max_duty_cycle: 0.1}' "$cluster_script" start "$directory" skerry "$server_count" 1 "$base_port" >/dev/null
source "$directory/local-cluster.env"
"$cluster_script" bench "$directory" hot-key --keys 10000 --size 129KiB --rate "$rate" --duration "$((start_seconds + window_seconds))s" --audit-keys 0 &
sleep "$start_seconds"
removed_count=$(sum_metric skerry_gc_removed_extents_total)
pending_count=$(sum_metric skerry_gc_pending_extents)
sleep "$window_seconds"
result="removed $((($(sum_metric skerry_gc_removed_extents_total) - removed_count) / window_seconds)) extents/s;"
result+=" pending $pending_count, then $(sum_metric skerry_gc_pending_extents)"
wait
echo "$result"
