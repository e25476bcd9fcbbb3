#!/usr/bin/env bash
# Runs one machine's part of a pipeline benchmark on separate machines. Run each step on all of them at once.
#
#   machine-cluster.sh start            (re)start this machine's server, after formatting empty disks
#   machine-cluster.sh stop             stop it
#   machine-cluster.sh load [FLAG...]   write the data set
#   machine-cluster.sh fill             write about FILL_GIB (48) of large objects to the set of the replaced disk
#   machine-cluster.sh run TIME [FLAG...]    measure for PHASE_SECONDS, from the Unix time TIME plus a warm-up
#   machine-cluster.sh fault TIME [FLAG...]  the same, then as long with a paused server and a replaced disk,
#                                            then 10 s after the resume
#   machine-cluster.sh uploads TIME [FLAG...]  like run, beside multipart uploads of UPLOAD_MIB_PER_SECOND (820)
#   machine-cluster.sh locks [FLAG...]  run HOLDLOCKS (a build of test/faults/cmd/holdlocks) in place of the server;
#                                       the disks must be empty
#
# Then, on one machine, with the reports of all generators from one step:
#
#   machine-cluster.sh report FILE...   print each window's p99 and its ratio to the first window's,
#                                       also for the set HEALING_SET, which fault prints on the replaced server
#
# Environment:
#   SKERRY, SKERRY_CONFIG  the binary, and a configuration from `skerry init --hosts`
#   MACHINE_INDEX          servers come first, then generators
#   SERVER_COUNT (48), DISK_COUNT (12), GENERATOR_COUNT (8), RATE (40000), PHASE_SECONDS (30)
#   PAUSED_SERVER (1), REPLACED_SERVER (the next that shares sets with server 1),
#   REPLACED_DISK (a mount point; required by fill, and by fault, which empties it)
#   OUTPUT_DIRECTORY       for the log, and each generator's report
set -euo pipefail
export SKERRY_ALLOW_DIRECTORIES=true

readonly WARM_UP_SECONDS=10 RECOVERY_SECONDS=10
server_count=${SERVER_COUNT:-48}
phase=${PHASE_SECONDS:-30}
group_count=$(((server_count + 15) / 16))
replaced_server=${REPLACED_SERVER:-$((1 + group_count))}

exit_with_usage() {
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
}

sleep_until() {
  sleep "$(awk -v until="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (until > now ? until - now : 0) }')"
}

stop_server() {
  [[ -e $pid_file ]] || return 0
  local pid
  pid=$(<"$pid_file")
  while kill "$pid" 2>/dev/null; do sleep 0.2; done
  rm "$pid_file"
}

prepare_disks() {
  stop_server
  "$SKERRY" disk format --name "server$MACHINE_INDEX" >/dev/null
}

hold_locks() {
  prepare_disks
  "$HOLDLOCKS" --config "$SKERRY_CONFIG" --name "server$MACHINE_INDEX" "$@"
}

start_server() {
  prepare_disks
  "$SKERRY" server --name "server$MACHINE_INDEX" >"$OUTPUT_DIRECTORY/server.log" 2>&1 &
  echo $! >"$pid_file"
}

# The exit status of `skerry status` is not 0 during a rebuild.
print_healing_set() {
  { "$SKERRY" status --json || true; } |
    jq -r --arg path "$REPLACED_DISK" --argjson server "$replaced_server" \
      '.servers[$server].disks[] | select(.path == $path) | "HEALING_SET=\(.set)"'
}

inject_fault() {
  local fault_time=$(($1 + WARM_UP_SECONDS + phase))
  if ((MACHINE_INDEX == ${PAUSED_SERVER:-1})); then
    sleep_until $fault_time
    kill -STOP "$(<"$pid_file")"
    sleep_until $((fault_time + phase))
    kill -CONT "$(<"$pid_file")"
  elif ((MACHINE_INDEX == replaced_server)); then
    sleep_until $fault_time
    mv "$REPLACED_DISK" "$REPLACED_DISK.removed"
    mkdir "$REPLACED_DISK"
    "$SKERRY" disk replace "server$MACHINE_INDEX" "$REPLACED_DISK"
    sleep_until $((fault_time + phase - 1))
    "$SKERRY" heal || true
    sleep_until $((fault_time + phase + RECOVERY_SECONDS))
    rm -rf "$REPLACED_DISK.removed"
    print_healing_set
  fi
}

run_generator() {
  "$SKERRY" bench run --config "$SKERRY_CONFIG" --process-count "${GENERATOR_COUNT:-8}" \
    --process-index $((MACHINE_INDEX - server_count)) "$@"
}

# The data set alone is rebuilt within seconds. Only one set's share of these keys is written.
fill_replaced_set() {
  local object_mib=32 set_count=$((group_count * ${DISK_COUNT:-12}))
  run_generator get --phase load --prefix fill --only-disk "server$replaced_server:$REPLACED_DISK" --timeout 30s \
    --size ${object_mib}MiB --keys $((${FILL_GIB:-48} * 1024 * set_count / object_mib))
}

measure() {
  local start_time=$1
  shift
  run_generator pipeline --phase run --rate "${RATE:-40000}" --seed "$start_time" --start-at "$start_time" --warm-up ${WARM_UP_SECONDS}s \
    --output "$OUTPUT_DIRECTORY/report-$start_time.json" "$@"
}

measure_beside_uploads() {
  local object_mib=64 upload_rate
  upload_rate=$(jq -n "${UPLOAD_MIB_PER_SECOND:-820} / $object_mib")
  run_generator multipart --phase run --size ${object_mib}MiB --rate "$upload_rate" --start-at "$1" --warm-up ${WARM_UP_SECONDS}s \
    --duration "${phase}s" --audit-keys 2 --output "$OUTPUT_DIRECTORY/uploads-$1.json" &
  measure "$@" --duration "${phase}s"
  wait $!
}

print_report() {
  "$SKERRY" bench merge --json "$@" | jq -r --arg set "${HEALING_SET:-}" '
    def format_p99($first): "\(round) ms (\(. / $first * 100 | round / 100)x)";
    def format_row($first): "worst p99 \(.worst_p99_ms | format_p99($first.worst_p99_ms)), "
      + "p99 of all operations \(.all.p99_ms | format_p99($first.all.p99_ms)), \(.all.rate | round)/s, \(.all.failed) failed";
    (.windows // [.total]) as $windows
    | ($windows[] | "\(.name): \(format_row($windows[0]))"),
      ($windows[] | select($set != "") | "\(.name), set \($set): \(.sets[$set] | format_row($windows[0].sets[$set]))"),
      "longest time unwritable: \(.longest_outage.seconds * 1000 | round) ms",
      "wrong answers: \(.wrong_answers)"'
}

(($# >= 1)) || exit_with_usage
action=$1
shift
if [[ $action == report ]]; then
  print_report "$@"
  exit
fi
pid_file=$OUTPUT_DIRECTORY/server.pid
role=server
((MACHINE_INDEX < server_count)) || role=generator
case $role-$action in
server-start) start_server ;;
server-stop) stop_server ;;
server-fault) inject_fault "$1" ;;
server-locks) hold_locks "$@" ;;
server-load | server-fill | server-run | server-uploads | generator-stop | generator-locks) ;;
generator-start) "$SKERRY" status --wait-healthy 3m >/dev/null ;;
generator-load) run_generator pipeline --phase load "$@" ;;
generator-fill) fill_replaced_set ;;
generator-run) measure "$@" --duration "${phase}s" ;;
generator-uploads) measure_beside_uploads "$@" ;;
generator-fault)
  end=$((2 * phase + RECOVERY_SECONDS))
  measure "$@" --duration ${end}s --window "healthy=0s-${phase}s,fault=${phase}s-$((2 * phase))s,resumed=$((2 * phase))s-${end}s"
  ;;
*) exit_with_usage ;;
esac
