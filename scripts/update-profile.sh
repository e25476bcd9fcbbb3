#!/usr/bin/env bash
# Rewrites packaging/cpu.pgo, the CPU profile of `pipeline` that guides the compiler in release builds.
#
#   update-profile.sh DIRECTORY [BASE_PORT=9000]
set -euo pipefail

scripts=$(dirname "$0")
directory=${1:?a directory for the cluster, which is deleted afterwards}
base_port=${2:-9000}
workload=(pipeline --keys 20000 --files 4 --file-size 64MiB)

"$scripts/local-cluster.sh" start "$directory" skerry 16 4 "$base_port"
trap '"$scripts/local-cluster.sh" stop "$directory"' EXIT
source "$directory/local-cluster.env"
"$scripts/local-cluster.sh" bench "$directory" "${workload[@]}" --phase load
"$scripts/local-cluster.sh" bench "$directory" "${workload[@]}" --phase run --clients 1000 --warm-up 0s --duration 20s &
curl --no-progress-meter --fail --noproxy '*' --parallel --user "$SKERRY_ACCESS_KEY:$SKERRY_SECRET_KEY" --output "$directory/#1.pprof" \
  "http://127.0.0.1:[$base_port-$((base_port + 30)):2]/-/admin/pprof/profile?seconds=20"
wait $!
go tool pprof -proto -output "$scripts/../packaging/cpu.pgo" "$directory"/*.pprof
