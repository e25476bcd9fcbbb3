#!/usr/bin/env bash
# Runs the simulation (test/simulation) on a deterministic Go runtime, one process per seed.
#
#   simulate.sh run [COUNT=1000] [FIRST=0]    run seeds; keep the trace of each that fails
#   simulate.sh replay SEED                   run one seed and keep its trace
#   simulate.sh verify [COUNT=100] [FIRST=0]  run each seed twice and compare the trace hashes
#   simulate.sh mutate [NAME...]              remove each safety rule, and require its Go test or a seed to fail
#   simulate.sh mutate GROUP                  the same for tests or seeds (the mutations that these detect), moves, versions or packs
#   simulate.sh build                         only fill Go's build cache
#
# Environment:
#   JOBS              number of parallel processes (the number of cores)
#   OUTPUT_DIRECTORY  directory for the binary, results and traces (a temporary one, kept after a failure)
#   SCHEDULE          directed schedule that every seed runs (a random one or none)
set -euo pipefail

# The limit in real time is only for a process that hangs without using the processor.
export MAX_SEED_CPU_SECONDS=600 SEED_TIMEOUT_SECONDS=3600
# A mutation is tried with every 20th seed, and so with one geometry.
export MUTATION_SEED_STEP=20 MAX_MUTATION_SEED_COUNT=4000
# A search also ends after this many other failures, such as panics, which may precede the expected violation in every seed.
export MAX_OTHER_FAILURE_COUNT=50
export FIRST_MOVE_SEED=1000000

exit_with_usage() {
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
}

# Writes the changed files of the standard library to the overlay.
write_runtime_overlay() {
  local sources=test/simulation/testdata/runtime library file
  library=$(go env GOROOT)/src
  install -D -m 644 "$sources/simulation.go" "$overlay$library/runtime/simulation.go"
  while read -r file; do
    install -D -m 644 "$library/$file" "$overlay$library/$file"
  done < <(sed -n 's|^+++ b/||p' "$sources/hooks.patch")
  patch --silent --strip=1 --fuzz=0 --no-backup-if-mismatch --directory="$overlay$library" <"$sources/hooks.patch"
}

# Runs `go test` with the given arguments, as if each file under $overlay were at the same path under /.
run_go_test_with_overlay() {
  echo "{\"Replace\": {$(find "$overlay" -type f -printf '"/%P": "%p"\n' | paste -s -d ,)}}" >"$overlay.json"
  go test -vet=off -overlay "$overlay.json" "$@"
}

# Arguments: the mutations to include.
build_simulation() {
  local overlay=$OUTPUT_DIRECTORY/simulation-overlay
  rm -rf "$overlay"
  write_runtime_overlay
  if [[ $# -gt 0 ]]; then
    go run ./test/simulation/cmd/mutate write "$overlay$PWD" "$@"
  fi
  CGO_ENABLED=0 run_go_test_with_overlay -c -tags runtimeoverlay -o "$OUTPUT_DIRECTORY/simulation.test" ./test/simulation
}

# Arguments: flags of the test binary. The overlay makes SIGXCPU print the stacks, as SIGQUIT does.
run_simulation_binary() (
  ulimit -S -t "$MAX_SEED_CPU_SECONDS"
  GOMAXPROCS=1 GOGC=off GOMEMLIMIT=4GiB GODEBUG=asyncpreemptoff=1 timeout --signal=QUIT "$SEED_TIMEOUT_SECONDS" "$OUTPUT_DIRECTORY/simulation.test" "$@"
)

# Arguments: seed, path of the log and the trace without their extensions.
execute_seed() {
  run_simulation_binary -test.v -test.run='^TestSimulation$' -seed="$1" -seeds=1 -schedule="${SCHEDULE:-}" -trace-file="$2.trace" >"$2.log" 2>&1
}

# Arguments: those of execute_seed.
describe_failure() {
  echo "seed=$1 $(grep -m 1 -oE '(VIOLATION|panic:|fatal error:|SIGQUIT|SIGXCPU).*' "$2.log")"
}

# Prints the summary of a seed that passes, and reports one that fails on stderr.
check_seed() {
  local prefix=$OUTPUT_DIRECTORY/$1
  if execute_seed "$1" "$prefix"; then
    grep -o 'summary .*' "$prefix.log"
    rm "$prefix.log" "$prefix.trace"
  else
    echo "FAILED $(describe_failure "$1" "$prefix")" >&2
  fi
}

# Arguments: seed count, first seed, name of the results file.
run_seeds() {
  local results=$OUTPUT_DIRECTORY/$3
  export -f run_simulation_binary execute_seed describe_failure check_seed
  seq "$2" $(($2 + $1 - 1)) | xargs -P "$JOBS" -I {} bash -c 'check_seed {}' >"$results"
  awk '{ for (i = 5; i <= NF; i++) { split($i, pair, "="); totals[pair[1]] += pair[2] } }
    END { for (name in totals) printf "%12d %s\n", totals[name], name }' "$results" | sort -k 2
  echo "$(wc -l <"$results") of $1 seeds passed"
  [[ $(wc -l <"$results") -eq $1 ]]
}

# Arguments: name of a mutation, pattern of the violations that detect it, seed, optional schedule.
search_violation() {
  local -x SKERRY_MUTATION=$1 SCHEDULE=${4:-}
  local prefix=$OUTPUT_DIRECTORY/$1-$3 detections=$OUTPUT_DIRECTORY/$1.detections failures=$OUTPUT_DIRECTORY/$1.failures violation
  if [[ -e $detections ]] || [[ -e $failures && $(wc -l <"$failures") -ge $MAX_OTHER_FAILURE_COUNT ]]; then
    return
  fi
  if execute_seed "$3" "$prefix"; then
    rm "$prefix.log" "$prefix.trace"
  elif violation=$(grep -m 1 -oE "VIOLATION ($2)" "$prefix.log"); then
    echo "after $(($3 % FIRST_MOVE_SEED / MUTATION_SEED_STEP + 1)) seeds: $violation" >>"$detections"
  else
    describe_failure "$3" "$prefix" >>"$failures"
  fi
}

# Prints arguments for search_violation. The undetected mutations take turns, so that few seeds run after a detection.
# Arguments: rows of the table of mutations.
list_searches() {
  local index name row violations first_seed schedule
  local -A pending
  for row; do pending[${row%% *}]=$row; done
  for ((index = 0; index < MAX_MUTATION_SEED_COUNT && ${#pending[@]} > 0; index++)); do
    for name in "${!pending[@]}"; do
      read -r _ violations first_seed schedule <<<"${pending[$name]}"
      echo "$name $violations $((first_seed + index * MUTATION_SEED_STEP))${schedule:+ $schedule}"
      [[ ! -e $OUTPUT_DIRECTORY/$name.detections ]] || unset "pending[$name]"
    done
  done
}

# Arguments: rows of the table of mutations.
check_mutations_by_seeds() {
  build_simulation "${@%% *}"
  export -f run_simulation_binary execute_seed describe_failure search_violation
  list_searches "$@" | xargs -P "$JOBS" -L 1 bash -c 'search_violation "$@"' _
}

# Arguments: name of a mutation, and DIRECTORY:NAME of the Go test that detects it.
run_mutation_test() {
  local prefix=$OUTPUT_DIRECTORY/$1 test_name=${2#*:}
  cd "internal/${2%:*}"
  SKERRY_MUTATION=$1 "$OUTPUT_DIRECTORY/binaries$PWD/package.test" -test.run "^$test_name\$" -test.timeout 30m >"$prefix.log" 2>&1 || true
  if grep -q "^--- FAIL: $test_name " "$prefix.log"; then
    echo "by $test_name" >"$prefix.detections"
  fi
}

# Arguments: rows of the table of mutations.
check_mutations_by_tests() {
  local overlay=$OUTPUT_DIRECTORY/test-overlay packages
  rm -rf "$overlay"
  go run ./test/simulation/cmd/mutate write "$overlay$PWD" "${@%% *}"
  mapfile -t packages < <(printf '%s\n' "$@" | sed -E 's|^\S+ ([^:]+):.*|./internal/\1|' | sort -u)
  # `go test -c` refuses packages with equal names, so each binary is copied instead of run.
  run_go_test_with_overlay -exec "bash -c 'install -D \"\$0\" \"\$OUTPUT_DIRECTORY/binaries\$PWD/package.test\"'" "${packages[@]}" >/dev/null
  export -f run_mutation_test
  # The tests of test/load take the longest, and sort first.
  printf '%s\n' "$@" | cut -d ' ' -f 1,2 | LC_ALL=C sort -k 2 | xargs -P "$JOBS" -L 1 bash -c 'run_mutation_test "$@"' _
}

# Arguments: names of mutations or of their groups.
check_mutations() {
  local table rows name missed_count=0
  table=$(go run ./test/simulation/cmd/mutate list "$@")
  rm -f "$OUTPUT_DIRECTORY"/*.{detections,failures}
  mapfile -t rows < <(grep ':Test' <<<"$table")
  [[ ${#rows[@]} -eq 0 ]] || check_mutations_by_tests "${rows[@]}"
  mapfile -t rows < <(grep -v ':Test' <<<"$table")
  [[ ${#rows[@]} -eq 0 ]] || check_mutations_by_seeds "${rows[@]}"
  while read -r name _; do
    if [[ -e $OUTPUT_DIRECTORY/$name.detections ]]; then
      echo "detected $name $(sort -n -k 2 "$OUTPUT_DIRECTORY/$name.detections" | head -n 1)"
    else
      echo "MISSED $name $(head -n 1 "$OUTPUT_DIRECTORY/$name.failures" 2>/dev/null)" >&2
      missed_count=$((missed_count + 1))
    fi
  done <<<"$table"
  [[ $missed_count -eq 0 ]]
}

clean_temporary_directory() {
  if [[ $? -eq 0 && $command != replay ]]; then
    rm -rf "$OUTPUT_DIRECTORY"
  else
    rm -rf "$OUTPUT_DIRECTORY"/{binaries,simulation.test,*-overlay}
    echo "the logs and traces are in $OUTPUT_DIRECTORY" >&2
  fi
}

command=${1:-}
[[ $command =~ ^(build|mutate|run|verify)$ || $command == replay && $# -eq 2 ]] || exit_with_usage
if [[ -z ${OUTPUT_DIRECTORY:-} ]]; then
  OUTPUT_DIRECTORY=$(mktemp -d)
  trap clean_temporary_directory EXIT
fi
OUTPUT_DIRECTORY=$(realpath -m "$OUTPUT_DIRECTORY")
export OUTPUT_DIRECTORY
mkdir -p "$OUTPUT_DIRECTORY"
JOBS=${JOBS:-$(nproc)}
cd -P "$(dirname "$0")/.."
[[ $command == mutate ]] || build_simulation

case $command in
run)
  run_seeds "${2:-1000}" "${3:-0}" results
  ;;
replay)
  status=0
  execute_seed "$2" "$OUTPUT_DIRECTORY/$2" || status=$?
  cat "$OUTPUT_DIRECTORY/$2.log"
  exit "$status"
  ;;
mutate)
  check_mutations "${@:2}"
  ;;
verify)
  run_simulation_binary -test.run='^TestRuntime'
  run_seeds "${2:-100}" "${3:-0}" results >/dev/null
  run_seeds "${2:-100}" "${3:-0}" repeated-results >/dev/null
  diff <(cut -d ' ' -f 2-4 "$OUTPUT_DIRECTORY/results" | sort) <(cut -d ' ' -f 2-4 "$OUTPUT_DIRECTORY/repeated-results" | sort)
  echo "both runs of ${2:-100} seeds have the same trace hashes"
  ;;
esac
