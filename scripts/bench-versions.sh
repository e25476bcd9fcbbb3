#!/usr/bin/env bash
# Times the operations on versions in a new cluster on this host, and for Skerry also a restore and the expiry of a hot key.
#
#   bench-versions.sh DIRECTORY [skerry|minio]
#
# Environment, besides that of local-cluster.sh:
#   VERSIONS   versions of the hot key (1000000)
#   KEYS       keys of the large bucket (100000)
#   SERVERS    number of servers (16)
#   DISKS      disks of each server (4)
#   BASE_PORT  first port; each server uses two (9000)
#   FLAGS      further flags of test/versionbench; with --object-lock, only its operations are timed
set -euo pipefail

cluster=$(dirname "$0")/local-cluster.sh
directory=$(realpath -m -- "${1:?a directory for the cluster, which is deleted afterwards}")
product=${2:-skerry}
version_count=${VERSIONS:-1000000}
key_count=${KEYS:-100000}
server_count=${SERVERS:-16}
base_port=${BASE_PORT:-9000}
readonly EXPIRY_TIMEOUT_SECONDS=20

run_skerry() {
  "$directory/skerry" "$@" --config "$directory/cluster.yaml"
}

# Restores the large bucket to the time $2, at which every key differs.
measure_restore() {
  local start_ms=$(date +%s%3N) counts
  counts=$(run_skerry bucket restore "keys-$key_count" --time "$2" 2>/dev/null)
  echo "restore, $1: $((key_count * 1000 / ($(date +%s%3N) - start_ms))) keys/s; $counts"
}

count_hot_versions() {
  run_skerry bucket usage --json | jq --arg bucket "versions-$version_count" '.buckets[] | select(.bucket == $bucket).objects'
}

# The time starts with the first removal, because the servers look for new rules every 20 s.
measure_expiry() {
  curl --silent --show-error --fail-with-body --noproxy '*' --request PUT --aws-sigv4 aws:amz:us-east-1:s3 --user "$SKERRY_ACCESS_KEY:$SKERRY_SECRET_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --header 'content-type: application/xml' --data-binary '<LifecycleConfiguration><Rule>
      <Status>Enabled</Status><Filter/><NoncurrentVersionExpiration><NewerNoncurrentVersions>10</NewerNoncurrentVersions></NoncurrentVersionExpiration>
    </Rule></LifecycleConfiguration>' "http://127.0.0.1:$base_port/versions-$version_count?lifecycle="
  local deadline=$((SECONDS + 60)) initial_count count start_ms
  until initial_count=$(count_hot_versions) && ((initial_count < version_count || SECONDS >= deadline)); do sleep 0.5; done
  start_ms=$(date +%s%3N) deadline=$((SECONDS + EXPIRY_TIMEOUT_SECONDS))
  until count=$(count_hot_versions) && ((count <= 11 || SECONDS >= deadline)); do sleep 0.5; done
  echo "expiry: $(((initial_count - count) * 1000 / ($(date +%s%3N) - start_ms))) versions/s; $count remain"
}

"$cluster" start "$directory" "$product" "$server_count" "${DISKS:-4}" "$base_port" >/dev/null
trap '"$cluster" stop "$directory"' EXIT
source "$directory/local-cluster.env"
export SKERRY_ACCESS_KEY SKERRY_SECRET_KEY
time_before_load=$(date -u +%FT%T.%3NZ)
go run -C "$(dirname "$0")/.." ./test/versionbench --versions "1,$version_count" --keys "100,$key_count" ${FLAGS:-} \
  --endpoint "$(seq -s, -f 'http://127.0.0.1:%.0f' "$base_port" 2 $((base_port + 2 * server_count - 2)))"
if [[ $product == skerry && ${FLAGS:-} != *--object-lock* ]]; then
  time_after_load=$(date -u +%FT%T.%3NZ)
  measure_restore "adding markers" "$time_before_load"
  measure_restore "adding versions" "$time_after_load"
  measure_expiry
fi
