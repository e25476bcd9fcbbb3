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
#
# Environment:
#   SKERRY, SKERRY_CONFIG  the binary, and a configuration from `skerry init --hosts`
#   MACHINE_INDEX          servers come first, then generators
#   SERVER_COUNT (48), DISK_COUNT (12), GENERATOR_COUNT (8), RATE (40000), PHASE_SECONDS (30)
#   PAUSED_SERVER (1), REPLACED_SERVER (the next that shares sets with server 1),
#   REPLACED_DISK (a mount point; required by fill, and by fault, which empties it)
#   OUTPUT_DIRECTORY       for the log, and each generator's report; combine those with `skerry bench merge`
set -euo pipefail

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

start_server() {
  stop_server
  "$SKERRY" disk format --name "server$MACHINE_INDEX" >/dev/null
  "$SKERRY" server --name "server$MACHINE_INDEX" >"$OUTPUT_DIRECTORY/server.log" 2>&1 &
  echo $! >"$pid_file"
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

(($# >= 1)) || exit_with_usage
action=$1
shift
pid_file=$OUTPUT_DIRECTORY/server.pid
role=server
((MACHINE_INDEX < server_count)) || role=generator
case $role-$action in
server-start) start_server ;;
server-stop) stop_server ;;
server-fault) inject_fault "$1" ;;
server-load | server-fill | server-run | generator-stop) ;;
generator-start) "$SKERRY" status --wait-healthy 3m >/dev/null ;;
generator-load) run_generator pipeline --phase load "$@" ;;
generator-fill) fill_replaced_set ;;
generator-run) measure "$@" --duration "${phase}s" ;;
generator-fault)
  end=$((2 * phase + RECOVERY_SECONDS))
  measure "$@" --duration ${end}s --window "healthy=0s-${phase}s,fault=${phase}s-$((2 * phase))s,resumed=$((2 * phase))s-${end}s"
  ;;
*) exit_with_usage ;;
esac
