#!/usr/bin/env bash
# Measures the time from a restart of all servers to the first PUT, right after an ingest of tiny objects.
# One server is stopped throughout, and each of the others is paused once for 5 s.
#
#   restart-after-ingest.sh DIR [SERVERS=16] [OBJECTS=2400000] [CLIENTS=4000] [BASE_PORT=9000]
#
# DIR must not exist. SKERRY selects the binary, as for local-cluster.sh.
set -euo pipefail
d=$1 n=${2:-16} objects=${3:-2400000} clients=${4:-4000} port=${5:-9000}
cluster=$(dirname "$0")/local-cluster.sh
"$cluster" start "$d" skerry "$n" 1 "$port"
trap '"$cluster" stop "$d"' EXIT
set -a && source "$d/local-cluster.env" && set +a
mapfile -t pids <"$d/pids"
kill "${pids[n - 1]}"
unset 'pids[n-1]'
target=()
for i in "${!pids[@]}"; do target+=(--endpoint "http://127.0.0.1:$((port + 2 * i))"); done
"$d/skerry" bench put "${target[@]}" --size 64B-96B --clients "$clients" --max-operations "$objects" --duration 15m --audit-keys 100 >"$d/load.txt" 2>&1 &
load_pid=$!
for ((i = 0; i < n - 1; i += n / 4 - 1)); do
  sleep 3
  kill -STOP "${pids[@]:i:n/4-1}"
  sleep 5
  kill -CONT "${pids[@]:i:n/4-1}"
done
wait $load_pid || true
cat "$d/load.txt"
kill "${pids[@]}"
for pid in "${pids[@]}"; do while grep -qs '^State:.[^ZX]' /proc/"$pid"/task/*/status; do sleep 0.1; done; done
start_time=$(date +%s%3N)
for i in "${!pids[@]}"; do
  "$d/skerry" server --config "$d/cluster.yaml" --name "server$i" </dev/null >>"$d/server$i.log" 2>&1 &
  echo $!
done >"$d/pids"
until "$d/skerry" bench put "${target[0]}" "${target[1]}" --size 64B --clients 1 --max-operations 1 --attempts 1 --timeout 1s --prefix probe >/dev/null 2>&1; do
  ((SECONDS < 1800))
  sleep 0.1
done
echo "first PUT after $(($(date +%s%3N) - start_time)) ms"
