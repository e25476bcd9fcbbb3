#!/usr/bin/env bash
# Runs the simulation (test/simulation) on a deterministic Go runtime, one process per seed.
#
#   simulate.sh run [COUNT=1000] [FIRST=0]    run seeds; keep the trace of each that fails
#   simulate.sh replay SEED                   run one seed and keep its trace
#   simulate.sh verify [COUNT=100] [FIRST=0]  run each seed twice and compare the trace hashes
#   simulate.sh mutate [NAME...]              remove each safety rule, and require a seed to fail
#   simulate.sh mutate moves                  the same for the rules of moves, some of which a Go test must detect
#
# Environment:
#   JOBS              number of parallel processes (the number of cores)
#   OUTPUT_DIRECTORY  directory for the binary, results and traces (a new temporary one)
#   SCHEDULE          directed schedule that every seed runs (a random one or none)
set -euo pipefail

export SEED_TIMEOUT_SECONDS=600
# A mutation is tried with every 20th seed, and so with one geometry.
export MUTATION_SEED_STEP=20 MAX_MUTATION_SEED_COUNT=4000
export FIRST_MOVE_SEED=1000000

exit_with_usage() {
  sed -n '2,/^set /s/^# \?//p' "$0" >&2
  exit 2
}

# The overlay replaces files of the standard library for this build only. Argument: an optional mutation.
build_binary() {
  local sources=test/simulation/testdata/runtime overlay=$OUTPUT_DIRECTORY/overlay library file replacements
  library=$(go env GOROOT)/src
  replacements="\"$library/runtime/simulation.go\": \"$PWD/$sources/simulation.go\""
  while read -r file; do
    install -D -m 644 "$library/$file" "$overlay/$file"
    replacements+=", \"$library/$file\": \"$overlay/$file\""
  done < <(sed -n 's|^+++ b/||p' "$sources/hooks.patch")
  patch --silent --strip=1 --fuzz=0 --directory="$overlay" <"$sources/hooks.patch"
  if [[ $# -eq 1 ]]; then
    file=$(go run ./test/simulation/cmd/mutate "$1" "$overlay/mutation.go")
    replacements+=", \"$PWD/$file\": \"$overlay/mutation.go\""
  fi
  echo "{\"Replace\": {$replacements}}" >"$overlay/overlay.json"
  CGO_ENABLED=0 go test -c -vet=off -tags runtimeoverlay -overlay "$overlay/overlay.json" \
    -o "$OUTPUT_DIRECTORY/simulation.test" ./test/simulation
}

# The garbage collector is not deterministic, so it runs only at the memory limit.
execute_seed() {
  GOMAXPROCS=1 GOGC=off GOMEMLIMIT=4GiB GODEBUG=asyncpreemptoff=1 timeout --signal=QUIT "$SEED_TIMEOUT_SECONDS" \
    "$OUTPUT_DIRECTORY/simulation.test" -test.v -test.run='^TestSimulation$' -seed="$1" -seeds=1 -schedule="${SCHEDULE:-}" \
    -trace-file="$OUTPUT_DIRECTORY/$1.trace" >"$OUTPUT_DIRECTORY/$1.log" 2>&1
}

# Prints the summary of a seed that passes, and reports one that fails on stderr.
check_seed() {
  local prefix=$OUTPUT_DIRECTORY/$1
  if execute_seed "$1"; then
    grep -o 'summary .*' "$prefix.log"
    rm "$prefix.log" "$prefix.trace"
  else
    echo "FAILED seed=$1 $(grep -m 1 -oE '(VIOLATION|panic:|fatal error:|SIGQUIT).*' "$prefix.log")" >&2
  fi
}

# Arguments: seed count, first seed, name of the results file.
run_seeds() {
  local results=$OUTPUT_DIRECTORY/$3
  export -f execute_seed check_seed
  seq "$2" $(($2 + $1 - 1)) | xargs -P "$JOBS" -I {} bash -c 'check_seed {}' >"$results"
  awk '{ for (i = 5; i <= NF; i++) { split($i, pair, "="); totals[pair[1]] += pair[2] } }
    END { for (name in totals) printf "%12d %s\n", totals[name], name }' "$results" | sort -k 2
  echo "$(wc -l <"$results") of $1 seeds passed; output is in $OUTPUT_DIRECTORY"
  [[ $(wc -l <"$results") -eq $1 ]]
}

# Arguments: seed, pattern of the expected violations. The exit status 255 stops xargs.
search_violation() {
  local prefix=$OUTPUT_DIRECTORY/$1 violation
  if execute_seed "$1"; then
    rm "$prefix.log" "$prefix.trace"
  elif violation=$(grep -m 1 -oE "VIOLATION ($2)" "$prefix.log"); then
    echo "$(($1 % FIRST_MOVE_SEED / MUTATION_SEED_STEP + 1)) seeds: $violation" >>"$OUTPUT_DIRECTORY/detections"
    return 255
  fi
}

# Arguments: name of a mutation, pattern of the violations that detect it, first seed.
check_mutation() {
  local -x OUTPUT_DIRECTORY=$OUTPUT_DIRECTORY/$1
  build_binary "$1"
  : >"$OUTPUT_DIRECTORY/detections"
  export -f execute_seed search_violation
  seq "$3" "$MUTATION_SEED_STEP" $(($3 + MUTATION_SEED_STEP * MAX_MUTATION_SEED_COUNT - 1)) |
    xargs -P "$JOBS" -I {} bash -c "search_violation {} '$2'" 2>"$OUTPUT_DIRECTORY/errors" || true
  rm "$OUTPUT_DIRECTORY/simulation.test"
  if [[ -s $OUTPUT_DIRECTORY/detections ]]; then
    echo "detected $1 after $(sort -n "$OUTPUT_DIRECTORY/detections" | head -n 1)"
  else
    echo "MISSED $1 in $MAX_MUTATION_SEED_COUNT seeds" >&2
    return 1
  fi
}

# Arguments: name of a mutation, and DIRECTORY:NAME of the Go test that detects it.
check_mutation_by_test() {
  local prefix=$OUTPUT_DIRECTORY/$1 test_name=${2#*:} file
  mkdir -p "$OUTPUT_DIRECTORY"
  file=$(go run ./test/simulation/cmd/mutate "$1" "$prefix.go")
  echo "{\"Replace\": {\"$PWD/$file\": \"$prefix.go\"}}" >"$prefix.json"
  go test -count=1 -vet=off -overlay "$prefix.json" -run "^$test_name\$" "./internal/${2%:*}" >"$prefix.log" 2>&1 || true
  # A failed build is no detection.
  if grep -q "^--- FAIL: $test_name " "$prefix.log"; then
    echo "detected $1 by $test_name"
  else
    echo "MISSED $1; see $prefix.log" >&2
    return 1
  fi
}

# Runs the given command with a temporary Go build cache that links to the entries of the shared one.
# A mutation recompiles every dependent package, and all mutations together would leave tens of gigabytes in the shared cache.
run_with_temporary_cache() {
  local shared_cache
  shared_cache=$(go env GOCACHE)
  local -x GOCACHE
  GOCACHE=$(mktemp -d)
  # An entry that a concurrent build removes is compiled again.
  cp --recursive --symbolic-link "$shared_cache/." "$GOCACHE" || true
  (
    trap 'rm -rf "$GOCACHE"' EXIT
    "$@"
  )
}

# Arguments: names of mutations, or none for all.
check_mutations() {
  local table names name violations first_seed detected=$OUTPUT_DIRECTORY/detected-mutations
  # A build leaves most cores idle, so mutations overlap.
  local parallel_count=$(((JOBS + 7) / 8))
  local JOBS=$((parallel_count > 1 ? JOBS / 2 : JOBS))
  local -x SCHEDULE
  table=$(go run ./test/simulation/cmd/mutate)
  case $* in
  '') names=$(awk "\$3 < $FIRST_MOVE_SEED { print \$1 }" <<<"$table") ;;
  moves) names=$(awk "\$3 >= $FIRST_MOVE_SEED { print \$1 }" <<<"$table") ;;
  *) names=$* ;;
  esac
  # A file collects the results, because Bash forgets the exit statuses of old jobs.
  mkdir -p "$OUTPUT_DIRECTORY"
  : >"$detected"
  for name in $names; do
    read -r _ violations first_seed SCHEDULE <<<"$(awk -v name="$name" '$1 == name' <<<"$table")"
    while [[ $(jobs -pr | wc -l) -ge $parallel_count ]]; do sleep 0.2; done
    {
      if [[ $violations == *:Test* ]]; then
        run_with_temporary_cache check_mutation_by_test "$name" "$violations"
      else
        run_with_temporary_cache check_mutation "$name" "$violations" "$first_seed"
      fi
      echo "$name" >>"$detected"
    } &
  done
  wait
  [[ $(wc -l <"$detected") -eq $(wc -w <<<"$names") ]]
}

[[ ${1:-} == mutate || ${1:-} == run || ${1:-} == verify || ${1:-} == replay && $# -eq 2 ]] || exit_with_usage
OUTPUT_DIRECTORY=$(realpath -m "${OUTPUT_DIRECTORY:-$(mktemp -d)}")
export OUTPUT_DIRECTORY
JOBS=${JOBS:-$(nproc)}
cd "$(dirname "$0")/.."
# For the mutations, this fills the shared build cache with the packages that they do not change.
build_binary

case $1 in
run)
  run_seeds "${2:-1000}" "${3:-0}" results
  ;;
replay)
  trap 'cat "$OUTPUT_DIRECTORY/$2.log"; echo "the trace is in $OUTPUT_DIRECTORY/$2.trace"' EXIT
  execute_seed "$2" || exit
  ;;
mutate)
  check_mutations "${@:2}"
  ;;
verify)
  run_seeds "${2:-100}" "${3:-0}" results >/dev/null
  run_seeds "${2:-100}" "${3:-0}" repeated-results >/dev/null
  diff <(cut -d ' ' -f 2-4 "$OUTPUT_DIRECTORY/results" | sort) <(cut -d ' ' -f 2-4 "$OUTPUT_DIRECTORY/repeated-results" | sort)
  echo "both runs of ${2:-100} seeds have the same trace hashes"
  ;;
esac
