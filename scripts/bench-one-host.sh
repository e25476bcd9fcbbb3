#!/usr/bin/env bash
# Prints the saturated rates of 16 servers x 4 disks on this host, a line per workload.
#
#   bench-one-host.sh DIRECTORY [skerry|minio]
#
# DURATION (30s) is the length of each measurement. The other settings are those of local-cluster.sh.
set -euo pipefail

cluster=$(dirname "$0")/local-cluster.sh
directory=${1:?a directory for the cluster, which is deleted afterwards}

measure() {
  "$cluster" bench "$directory" "$@" --warm-up 2s --duration "${DURATION:-30s}" --audit-keys 1000 --json 2>/dev/null |
    jq -r --arg name "$*" '"\($name): \(.total.all | "\(.rate | round)/s, \(100 * (.conflicts // 0) / .count * 100 | round / 100)% conflicts"), "
      + "worst p99 \(.total.worst_p99_ms | round) ms, failed \(.total.all.failed), wrong \(.wrong_answers)"'
}

"$cluster" start "$directory" "${2:-skerry}" >/dev/null
trap '"$cluster" stop "$directory"' EXIT
measure pipeline --clients 1000
measure put --size 4KiB
measure get --size 4KiB
measure hot-key
measure counter
measure get --size 64MiB --keys 32 --clients 16
# The limit keeps the data within the memory of a tmpfs.
measure put --size 64MiB --clients 16 --max-operations 400
