# The steps of .ci/run. Each recipe is one Bash script.

# These have timeouts in real time, or delay a step that has. The other steps get only the processor time that these leave.
real_time_steps := build build-static build-releases test rollback newest-haproxy race race-healing-processes race-servers regression-scenarios open-bug-scenarios
background_steps := lint-go lint-python typecheck-python build-race build-simulation race-healing race-virtual-time transfer \
	mutations-by-tests mutations-by-seeds slot-move-seeds machine-move-seeds seeds version-seeds pack-seeds determinism vet tidy format-go
steps := $(real_time_steps) $(background_steps)

core_count := $(shell nproc)
# The packages that run each test in its own process. test/load would take 20 minutes with the race detector.
virtual_time_packages := $(shell grep -rlF --include=main_test.go 'virtualtime.Main(m)' internal | sed -E 's|(.*)/.*|skerry/\1|')
# Each takes 6 to 10 minutes on one core, so the step race starts them first.
slowest_race_packages := ./internal/object/access ./internal/api/admin ./internal/maintenance/quota ./test/simulation
# These have no type annotations yet.
unchecked_python_files := $(addprefix ./test/clients/testdata/,boto3_operations.py deltalake_appends.py pyarrow_files.py) \
	$(addprefix ./test/harddisk/,clusters.py disks.py disturbances.py features.py healing.py processes.py scenarios.py seek-model.py soak.py)
python_files := $(filter-out $(unchecked_python_files),$(shell find . -name '*.py'))
# The scenarios would otherwise build these one by one, within their timeouts.
releases := 8726206 071869f 586ee3e
$(foreach commit,$(releases),$(eval export BINARY_$(commit) := $(BUILD_DIRECTORY)/$(commit)/skerry))
# Two steps of the simulation run at a time, and a seed takes up to 4 GiB.
export JOBS := $(shell echo $$(($(core_count) < 16 ? $(core_count) : $(core_count) / 2)))
race_package_count := $(shell echo $$((($(core_count) + 2) / 3)))
scenario_count := $(shell echo $$(($(core_count) / 2 + 3)))
regression_scenario_count := $(shell echo $$(($(core_count) / 4 + 2)))

SHELL := .ci/run-step
.SHELLFLAGS = $@ $(if $(filter $@,$(real_time_steps)),other,idle)
.ONESHELL:
.PHONY: all $(steps)
all: $(steps)

# The order of a whole run. Concurrent builds would compile the same packages twice, and real-time steps would slow each other.
ifeq ($(MAKECMDGOALS),)
vet lint-go transfer mutations-by-tests build-static: build
build-releases: build-static
newest-haproxy: rollback
race race-healing-processes: test build-race
race-servers: test
open-bug-scenarios: race
race-healing race-virtual-time: build-race
slot-move-seeds: build-simulation
seeds: slot-move-seeds
machine-move-seeds: seeds
version-seeds: machine-move-seeds
determinism: version-seeds
pack-seeds: mutations-by-seeds
mutations-by-seeds: build-simulation
endif

build:
	go build -o "$$BUILD_DIRECTORY/skerry" ./cmd/skerry

build-static:
	CGO_ENABLED=0 go build -o "$$BUILD_DIRECTORY/skerry-static" ./cmd/skerry

build-race:
	go build -race -o "$$BUILD_DIRECTORY/skerry-race" ./cmd/skerry

build-releases:
	for commit in $(releases); do
		git archive --prefix="$$commit/" "$$commit" | tar -x -C "$$BUILD_DIRECTORY"
		CGO_ENABLED=0 go -C "$$BUILD_DIRECTORY/$$commit" build -buildvcs=false ./cmd/skerry
	done

# `go test` does not build the simulation's deterministic runtime.
build-simulation:
	scripts/simulate.sh build

format-go:
	gofmt -l . | diff /dev/null -

tidy:
	go mod tidy -diff

vet:
	go vet ./...

lint-go:
	golangci-lint run

lint-python:
	set +x
	"$$PYTHON_LINT_DIRECTORY/bin/ruff" format --no-cache --check $(python_files)
	"$$PYTHON_LINT_DIRECTORY/bin/ruff" check --no-cache $(python_files)

# Each directory has its own module names.
typecheck-python:
	set +x
	for directory in $(sort $(dir $(python_files))); do
		printf '%s\n' $(python_files) | grep "^$${directory}[^/]*$$" |
			xargs "$$PYTHON_LINT_DIRECTORY/bin/mypy" --strict --follow-imports silent --cache-dir /dev/null
	done

# This is the README's test command.
test: build
	export SKERRY_TEST_BINARY=$$BUILD_DIRECTORY/skerry
	go test -timeout 30m ./...

# Only the real previous release shows that it can read what this tree writes before an upgrade is finalized.
rollback: build build-releases
	export SKERRY_TEST_BINARY=$$BUILD_DIRECTORY/skerry
	go test ./test/compatibility -run 'Version[14]Release' -version4-binary "$$BINARY_8726206" -version1-binary "$$BINARY_586ee3e"

# The step test uses Debian's HAProxy, which is the oldest supported one.
newest-haproxy: build
	scripts/install-newest-haproxy.sh "$$BUILD_DIRECTORY/haproxy"
	export SKERRY_TEST_BINARY=$$BUILD_DIRECTORY/skerry PATH=$$BUILD_DIRECTORY/haproxy/bin:$$PATH
	go test -count 1 ./test/clients ./test/faults -run 'Proxy|RollingRestart'

# test/healing has its own steps, and test/events would take several minutes. The other omitted packages of test/ run their servers as processes without the race detector.
race: build
	export SKERRY_TEST_BINARY=$$BUILD_DIRECTORY/skerry
	packages=$$(go list $(slowest_race_packages) ./test/... ./... | grep -vE '^skerry/test/(clients|cluster|compatibility|events|faults|healing|load|operations)$$' |
		grep -vxF $(addprefix -e ,$(virtual_time_packages)))
	go test -race -timeout 40m -p $(race_package_count) $$packages

# The longest step.
race-healing: build
	export SKERRY_TEST_BINARY=$$BUILD_DIRECTORY/skerry
	go test -race -timeout 120m ./test/healing -parallel $(JOBS) -skip '^TestProcesses'

race-healing-processes: build
	export SKERRY_TEST_BINARY=$$BUILD_DIRECTORY/skerry
	go test -race -timeout 40m ./test/healing -run '^TestProcesses'

race-virtual-time:
	go test -race -timeout 40m -p $(race_package_count) $(virtual_time_packages)

# A killed server reports no race in its exit status, so the reports go to files. These tests tolerate slow servers.
race-servers: build-race
	export SKERRY_TEST_BINARY=$$BUILD_DIRECTORY/skerry-race GORACE=log_path=$$BUILD_DIRECTORY/race-report
	go test ./test/faults -run '^Test(CompletionSurvives|ExactlyOneCreation|InterruptedPut|ReadRepairs|RestartedServerAnswers|UploadOfADeletedBucket)'
	find "$$BUILD_DIRECTORY" -maxdepth 1 -name 'race-report.*' -exec tail -v -n +1 {} + | diff /dev/null -

transfer:
	go test -timeout 40m ./test/transfer -run Rebuild -measure -files 1 -small 300

# The scenarios mostly sleep.
regression-scenarios: build-static build-releases
	test/scenarios/run.py --binary "$$BUILD_DIRECTORY/skerry-static" --regressions --jobs $(regression_scenario_count)

open-bug-scenarios: build-static build-releases
	test/scenarios/run.py --binary "$$BUILD_DIRECTORY/skerry-static" --expected-failures --unattended --jobs $(scenario_count)

seeds:
	scripts/simulate.sh run 1000

slot-move-seeds:
	scripts/simulate.sh run 64 1000000

machine-move-seeds:
	scripts/simulate.sh run 40 2000000

version-seeds:
	scripts/simulate.sh run 2 5000000
	scripts/simulate.sh run 50 3000000

# Plain ones, one with slot moves, and some with versions.
pack-seeds:
	scripts/simulate.sh run 8 9000015
	scripts/simulate.sh run 1 10000015
	scripts/simulate.sh run 3 12000015

determinism:
	scripts/simulate.sh verify 20

mutations-by-tests:
	scripts/simulate.sh mutate tests

mutations-by-seeds:
	scripts/simulate.sh mutate seeds
