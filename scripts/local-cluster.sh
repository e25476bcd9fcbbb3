#!/usr/bin/env bash
# Runs a Skerry or MinIO cluster on this host, for benchmarks.
#
#   local-cluster.sh start DIR skerry|minio [SERVERS=16] [DISKS=4] [BASE_PORT=9000]
#   local-cluster.sh bench DIR WORKLOAD [FLAG...]  run `skerry bench`, with the servers' CPU time
#   local-cluster.sh fault DIR WORKLOAD [FLAG...]  the same, pausing a server and replacing a disk
#   local-cluster.sh scrape DIR WORKLOAD [FLAG...] the same with a paused server, and then also scrapes of all others
#   local-cluster.sh rebuild DIR [WORKLOAD [FLAG...]]
#                                                  replace a Skerry disk; print objects/s, and p99 before and during
#   local-cluster.sh restart DIR                   restart all servers, which empties their caches
#   local-cluster.sh stop DIR                      stop all servers and delete DIR
#
# Environment:
#   SKERRY          binary to use; by default `start` builds the working tree
#   SERVER_FLAGS    additional flags for each server
#   EXTRA_CONFIG    start: YAML to append to cluster.yaml
#   PHASE_SECONDS   fault, scrape, rebuild: length of each window (30)
#   PAUSED_SERVER   fault, scrape: index of the paused server (1), or "holder" for the
#                   lock holder of the hottest pipeline manifest
#   WIPED_SERVER    fault, rebuild: index of the server whose disk0 is replaced (the next that shares its sets)
set -euo pipefail

readonly READY_TIMEOUT_SECONDS=120 EXIT_TIMEOUT_SECONDS=60 REBUILD_TIMEOUT_SECONDS=600 WARM_UP_SECONDS=5 RECOVERY_SECONDS=10
readonly SCRAPE_INTERVAL_SECONDS=15

exit_with_error() {
  echo "local-cluster.sh: $*" >&2
  exit 1
}

exit_with_usage() {
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
}

wait_until() {
  local deadline=$((SECONDS + $1))
  shift
  until "$@"; do
    ((SECONDS < deadline)) || exit_with_error "timeout in: $*; see $directory/server*.log"
    sleep 0.2
  done
}

sleep_until() {
  local milliseconds=$(($1 * 1000 - $(date +%s%3N)))
  ((milliseconds <= 0)) || sleep "${milliseconds}e-3"
}

load_settings() {
  [[ -f $directory/local-cluster.env ]] || exit_with_error "$directory was not created by 'start'"
  source "$directory/local-cluster.env"
  export SKERRY_ACCESS_KEY SKERRY_SECRET_KEY
  skerry=${SKERRY:-$directory/skerry}
  config_file=$directory/cluster.yaml
}

format_address() {
  echo "127.0.0.1:$((base_port + 2 * $1))"
}

# Prints the PIDs that still belong to this cluster's servers.
list_running_pids() {
  local pid
  for pid in $(<"$directory/pids"); do
    if grep -qsF "$directory/" "/proc/$pid/cmdline"; then echo "$pid"; fi
  done
}

# A process loses its command line early in its exit, but holds its ports until its last thread has ended.
has_exited() {
  ! grep -qs '^State:.[^ZX]' /proc/"$1"/task/*/status
}

is_server_ready() {
  (($(jobs -rp | wc -l) == server_count)) || exit_with_error "a server exited; see $directory/server*.log"
  local path=/-/health/ready
  [[ $product == skerry ]] || path=/minio/health/cluster
  curl --silent --fail --noproxy '*' --max-time 5 --output /dev/null "http://$(format_address "$1")$path"
}

exec_skerry() {
  exec "$skerry" server --config "$config_file" --name "server$1" ${SERVER_FLAGS:-}
}

exec_minio() {
  local disk server urls=()
  # Ordered by disk and then by server, so that each set spans the servers.
  for ((disk = 0; disk < disk_count; disk++)); do
    for ((server = 0; server < server_count; server++)); do
      urls+=("http://127.0.0.1:$((base_port + 2 * server))$directory/server$server/disk$disk")
    done
  done
  MINIO_ROOT_USER=$SKERRY_ACCESS_KEY MINIO_ROOT_PASSWORD=$SKERRY_SECRET_KEY \
    MINIO_CI_CD=1 MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off \
    _MINIO_SERVER_LOCAL=$(format_address "$1") \
    exec minio server --certs-dir "$directory/certificates" --address "$(format_address "$1")" ${SERVER_FLAGS:-} "${urls[@]}"
}

start_servers() {
  local server
  for ((server = 0; server < server_count; server++)); do
    "exec_$product" "$server" </dev/null >>"$directory/server$server.log" 2>&1 &
    echo $!
  done >"$directory/pids"
  for ((server = 0; server < server_count; server++)); do
    wait_until $READY_TIMEOUT_SECONDS is_server_ready "$server"
  done
  [[ $product == minio ]] || "$skerry" status --config "$config_file" --wait-healthy ${READY_TIMEOUT_SECONDS}s >/dev/null
}

stop_servers() {
  local pid pids
  pids=$(list_running_pids)
  for pid in $pids; do kill "-$1" "$pid"; done
  for pid in $pids; do wait_until $EXIT_TIMEOUT_SECONDS has_exited "$pid"; done
}

create_cluster() {
  [[ ${1:-} =~ ^(skerry|minio)$ && ${2:-0}${3:-0}${4:-0} =~ ^[0-9]+$ ]] || exit_with_usage
  [[ ! -e $directory ]] || exit_with_error "$directory already exists"
  mkdir -p -m 700 "$directory"
  : >"$directory/pids"
  printf '%s\n' "product=$1" "server_count=${2:-16}" "disk_count=${3:-4}" "base_port=${4:-9000}" \
    SKERRY_ACCESS_KEY=benchmark "SKERRY_SECRET_KEY=$(od -An -N20 -tx1 /dev/urandom | tr -d ' \n')" >"$directory/local-cluster.env"
  if [[ -n ${SKERRY:-} ]]; then
    cp "$SKERRY" "$directory/skerry"
  else
    CGO_ENABLED=0 go build -C "$(dirname "$0")/.." -o "$directory/skerry" ./cmd/skerry
  fi
  load_settings
  if [[ $product == skerry ]]; then
    "$skerry" init --dir "$directory" --servers "$server_count" --disks "$disk_count" --base-port "$base_port" >/dev/null
    echo "${EXTRA_CONFIG:-}" >>"$config_file"
  fi
  start_servers
  echo "$product is ready: $server_count servers x $disk_count disks, first endpoint http://$(format_address 0)"
}

exec_bench() {
  local server flags=(--server-pid "$(paste -sd, "$directory/pids")")
  if [[ $product == skerry ]]; then
    flags+=(--config "$config_file")
  else
    for ((server = 0; server < server_count; server++)); do
      flags+=(--endpoint "http://$(format_address "$server")")
    done
  fi
  exec "$skerry" bench "$@" "${flags[@]}"
}

replace_disk() {
  local path=$directory/server$1/disk0
  mv "$path" "$path.removed"
  mkdir "$path"
  # MinIO detects an empty disk by itself.
  [[ $product == minio ]] || "$skerry" disk replace --config "$config_file" "server$1" "$path" >&2
  rm -rf "$path.removed"
}

run_fault_test() {
  local phase=${PHASE_SECONDS:-30} paused=${PAUSED_SERVER:-1} pids start_at
  if [[ $paused == holder ]]; then
    paused=$("$skerry" locate --config "$config_file" --json skerry-bench/bench/pipeline-manifests/000000 | jq -er '.holder | ltrimstr("server")')
  fi
  mapfile -t pids <"$directory/pids"
  paused_pid=${pids[paused]}
  start_at=$(($(date +%s) + 3))
  exec_bench "$@" --phase run --start-at $start_at --warm-up ${WARM_UP_SECONDS}s \
    --duration $((2 * phase + RECOVERY_SECONDS))s --window "healthy=0s-${phase}s" --window "fault=${phase}s-$((2 * phase))s" \
    --window "resumed=$((2 * phase))s-$((2 * phase + RECOVERY_SECONDS))s" &
  bench_pid=$!
  trap 'kill -CONT $paused_pid; kill $bench_pid 2>/dev/null' EXIT

  sleep_until $((start_at + WARM_UP_SECONDS + phase))
  kill -0 $bench_pid 2>/dev/null || exit_with_error "skerry bench exited before the fault"
  kill -STOP "$paused_pid"
  replace_disk "${WIPED_SERVER:-$(((paused + (server_count + 15) / 16) % server_count))}"
  sleep_until $((start_at + WARM_UP_SECONDS + 2 * phase))
  kill -CONT "$paused_pid"
  [[ $product == minio ]] || "$skerry" status --config "$config_file" >&2
  trap - EXIT
  wait $bench_pid
}

# Scrapes all servers except server $1 at once.
scrape_servers() {
  local server urls=()
  for ((server = 0; server < server_count; server++)); do
    ((server == $1)) || urls+=("http://$(format_address "$server")/-/metrics")
  done
  curl --silent --show-error --fail --noproxy '*' --max-time 10 --no-progress-meter --parallel --parallel-immediate \
    --config <(echo "user = $SKERRY_ACCESS_KEY:$SKERRY_SECRET_KEY") "${urls[@]}" >/dev/null
}

run_scrape_test() {
  local phase=${PHASE_SECONDS:-30} paused=${PAUSED_SERVER:-1} pids start_at second
  mapfile -t pids <"$directory/pids"
  paused_pid=${pids[paused]}
  start_at=$(($(date +%s) + 3))
  exec_bench "$@" --phase run --start-at $start_at --warm-up ${WARM_UP_SECONDS}s --duration $((2 * phase))s \
    --window "unobserved=0s-${phase}s" --window "scraped=${phase}s-$((2 * phase))s" &
  bench_pid=$!
  trap 'kill -CONT $paused_pid; kill $bench_pid 2>/dev/null' EXIT
  sleep_until $((start_at + 1))
  kill -STOP "$paused_pid"
  for ((second = phase + 1; second < 2 * phase; second += SCRAPE_INTERVAL_SECONDS)); do
    sleep_until $((start_at + WARM_UP_SECONDS + second))
    scrape_servers "$paused" || echo "a scrape failed" >&2
  done
  wait $bench_pid
  kill -CONT "$paused_pid"
  trap - EXIT
}

sum_cpu_ticks() {
  sed 's|.*|/proc/&/stat|' "$directory/pids" | xargs awk '{ ticks += $14 + $15 } END { print ticks }'
}

# Prints the number of repaired objects, and fails until disk0 of server $1 is rebuilt.
count_rebuilt_objects() {
  { "$skerry" status --config "$config_file" --json 2>/dev/null || true; } |
    jq ".servers[$1].disks[0].heal | select(.phase == \"idle\") | .repaired_objects" | grep .
}

# Prints the rate and the CPU time of one rebuild, and sets rebuild_milliseconds.
time_rebuild() {
  local server=${WIPED_SERVER:-2} start_time start_ticks object_count
  start_time=$(date +%s%3N) start_ticks=$(sum_cpu_ticks)
  replace_disk "$server"
  object_count=$(wait_until $REBUILD_TIMEOUT_SECONDS count_rebuilt_objects "$server")
  rebuild_milliseconds=$(($(date +%s%3N) - start_time))
  ((object_count > 0)) || exit_with_error "the disk held no objects; run 'bench' with --phase load first"
  echo "rebuilt $object_count objects in $rebuild_milliseconds ms: $((object_count * 1000 / rebuild_milliseconds)) objects/s," \
    "$((($(sum_cpu_ticks) - start_ticks) * 1000000 / $(getconf CLK_TCK) / object_count)) us of server CPU each, including any client load"
}

run_rebuild_test() {
  local phase=${PHASE_SECONDS:-30} start_at
  start_at=$(($(date +%s) + 3))
  exec_bench "$@" --phase run --start-at $start_at --warm-up ${WARM_UP_SECONDS}s --duration $((2 * phase))s \
    --output "$directory/rebuild.json" >"$directory/rebuild.txt" &
  bench_pid=$!
  trap 'kill $bench_pid 2>/dev/null' EXIT
  sleep_until $((start_at + WARM_UP_SECONDS + phase))
  kill -0 $bench_pid 2>/dev/null || exit_with_error "skerry bench exited before the rebuild"
  time_rebuild
  trap - EXIT
  wait $bench_pid || exit_with_error "skerry bench failed; see $directory/rebuild.txt"
  jq -r --argjson phase "$phase" --argjson duration $(((rebuild_milliseconds + 999) / 1000)) '
    def compute_p99: [.[].operations[]?.buckets // {} | to_entries[]] | sort_by(.key | tonumber) | (map(.value) | add) as $total
      | first(foreach .[] as $bucket (0; . + $bucket.value; select(. >= 0.99 * $total) | $bucket.key | tonumber / 1000));
    (.seconds[:$phase] | compute_p99) as $before | (.seconds[$phase:$phase + $duration] | compute_p99) as $during
    | "p99 before \($before) ms, during \($during) ms: ratio \($during / $before * 100 | round / 100)"' "$directory/rebuild.json"
  ((rebuild_milliseconds <= phase * 1000)) || exit_with_error "the load ended before the rebuild; raise PHASE_SECONDS=$phase"
}

(($# >= 2)) || exit_with_usage
action=$1
directory=$(realpath -m -- "$2")
shift 2
case $action in
start) create_cluster "$@" ;;
bench) load_settings && exec_bench "$@" ;;
fault) load_settings && run_fault_test "$@" ;;
scrape) load_settings && run_scrape_test "$@" ;;
rebuild) load_settings && if (($# > 0)); then run_rebuild_test "$@"; else time_rebuild; fi ;;
restart) load_settings && stop_servers TERM && start_servers ;;
stop) load_settings && stop_servers KILL && rm -rf "$directory" ;;
*) exit_with_usage ;;
esac
