#!/usr/bin/env python3
"""Runs black-box fault scenarios against a skerry binary."""

import argparse
import collections
import contextlib
import enum
import importlib
import multiprocessing
import os
import shutil
import signal
import socket
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

sys.dont_write_bytecode = True

from cluster import MAX_SERVER_COUNT, Cluster, Failure, SetupError, Skip  # noqa: E402 (follows dont_write_bytecode)

# These measure time or saturate the processors.
EXCLUSIVE_MODULES = {"histories_outage", "load", "scale", "shares", "stress", "throttles"}
# These modules and scenarios use loop devices, and some of them FUSE or frozen filesystems, which can outlast a killed scenario.
LOOP_DEVICE_USERS = {
    "mounts",
    "swaps",
    "retired-key-remains",
    "sweep-does-not-repair-cached-shard",
    "resumed-copy-keeps-filled-sector",
    "hung-disk-stalls-copy",
    "dead-drive-ends-copy",
}
BLOCK_DEVICE_SCENARIOS = {"cold-index"}
SCENARIO_TIMEOUT = 300
MIN_FREE_BYTES = 20 << 30
MAX_MESSAGE_LENGTH = 4000  # A result must fit into the buffer of its pipe.
EXPECTED_FAILURES_PATH = Path(__file__).with_name("expected_failures.toml")
REGRESSIONS_PATH = Path(__file__).with_name("regressions.toml")
# These equal the constants of test/cluster/ports.go, so that the Go tests can run at the same time.
FIRST_BLOCK_PORT = 10240
PORT_BLOCK_SIZE = 200


class Outcome(enum.StrEnum):
    PASS = "pass"
    SKIP = "skip"
    FAILURE = "FAIL"
    SETUP_ERROR = "SETUP-ERROR"
    ERROR = "ERROR"
    EXPECTED_FAILURE = "expected-failure"
    UNEXPECTED_PASS = "unexpected-pass"
    INCONCLUSIVE = "inconclusive"


OUTCOMES_OF_EXPECTED_FAILURES = {Outcome.PASS: Outcome.UNEXPECTED_PASS, Outcome.FAILURE: Outcome.EXPECTED_FAILURE, Outcome.SETUP_ERROR: Outcome.INCONCLUSIVE}
FAILING_OUTCOMES = {Outcome.FAILURE, Outcome.SETUP_ERROR, Outcome.ERROR}


def load_scenarios() -> dict[str, Callable[[Cluster], None]]:
    """Returns the test_ functions of all modules beside this script by name. Those of EXCLUSIVE_MODULES come last."""
    module_names = {path.stem for path in Path(__file__).parent.glob("*.py")} - {Path(__file__).stem}
    scenarios: dict[str, Callable[[Cluster], None]] = {}
    for module in map(importlib.import_module, sorted(module_names, key=lambda name: (name in EXCLUSIVE_MODULES, name))):
        for function_name, function in vars(module).items():
            if function_name.startswith("test_"):
                name = function_name.removeprefix("test_").replace("_", "-")
                if name in scenarios:
                    sys.exit(f"scenario {name} is in both {scenarios[name].__module__}.py and {module.__name__}.py")
                scenarios[name] = function
    return scenarios


def read_scenario_names(path: Path) -> set[str]:
    listed_names = {name for names in tomllib.loads(path.read_text()).values() for name in names}
    if unknown_names := listed_names - set(SCENARIOS):
        sys.exit(f"unknown scenarios in {path.name}: {' '.join(sorted(unknown_names))}")
    return listed_names


SCENARIOS = load_scenarios()
EXPECTED_FAILURES = read_scenario_names(EXPECTED_FAILURES_PATH)
REGRESSIONS = read_scenario_names(REGRESSIONS_PATH)


def expand_modules(names: set[str]) -> set[str]:
    """Returns the scenarios that are in names, or whose module is."""
    return {name for name, function in SCENARIOS.items() if {name, function.__module__} & names}


def select_parent_directory(name: str) -> str | None:
    """Returns /dev/shm, or None for the default temporary directory."""
    if name in BLOCK_DEVICE_SCENARIOS or "TMPDIR" in os.environ or shutil.disk_usage("/dev/shm").free < MIN_FREE_BYTES:
        return None
    return "/dev/shm"


def get_max_concurrency(name: str, job_count: int) -> int:
    return 1 if SCENARIOS[name].__module__ in EXCLUSIVE_MODULES else job_count


def reserve_ports() -> socket.socket:
    """Returns a listener on the port that precedes those of one scenario. It excludes other test processes until it is closed."""
    first_ephemeral_port, last_ephemeral_port = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    # The Go tests start at the first block.
    for guard_port in reversed(range(FIRST_BLOCK_PORT, (1 << 16) - PORT_BLOCK_SIZE, PORT_BLOCK_SIZE)):
        if guard_port + PORT_BLOCK_SIZE > first_ephemeral_port and guard_port <= last_ephemeral_port:
            continue
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            guard = cleanup.enter_context(socket.create_server(("127.0.0.1", guard_port)))
            for offset in range(2 * MAX_SERVER_COUNT):
                socket.create_server(("127.0.0.1", guard_port + 1 + offset)).close()
            cleanup.pop_all()
            return guard
    sys.exit(f"no block of free ports from port {FIRST_BLOCK_PORT} outside the ephemeral range")


class ScenarioRun:
    """One scenario with its own process group, directory and ports."""

    def __init__(self, name: str, binary: Path, source_directory: Path, other_runs: list["ScenarioRun"]) -> None:
        self.name, self.start_time, self.port_guard = name, time.monotonic(), reserve_ports()
        self.directory = Path(tempfile.mkdtemp(prefix="skerry-scenario-", dir=select_parent_directory(name)))
        cluster = Cluster(binary, source_directory, self.directory, self.port_guard.getsockname()[1] + 1)
        self.results: multiprocessing.SimpleQueue[tuple[Outcome, str]] = multiprocessing.SimpleQueue()
        self.process = multiprocessing.get_context("fork").Process(target=self.execute_scenario, args=(cluster, other_runs))
        self.process.start()
        assert self.process.pid
        self.process_group = self.process.pid
        os.setpgid(self.process_group, 0)

    def execute_scenario(self, cluster: Cluster, other_runs: list["ScenarioRun"]) -> None:
        os.setpgid(0, 0)
        for run in self, *other_runs:
            run.port_guard.close()  # The parent process holds them.
        try:
            SCENARIOS[self.name](cluster)
            outcome, message = Outcome.PASS, ""
        except Skip as reason:
            outcome, message = Outcome.SKIP, str(reason)
        except Failure as failure:
            outcome, message = Outcome.FAILURE, str(failure)
        except SetupError as error:
            outcome, message = Outcome.SETUP_ERROR, str(error)
        except Exception as error:
            outcome, message = Outcome.ERROR, f"{type(error).__name__}: {error}"
        cluster.stop_servers(list(cluster.processes))
        self.results.put((outcome, message[:MAX_MESSAGE_LENGTH]))

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self.start_time

    def collect_result(self) -> tuple[Outcome, str]:
        """Kills the remaining processes of the scenario and removes its directory."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process_group, signal.SIGKILL)
        self.process.join()
        for _ in range(10):  # A killed server may still complete the creation of a file.
            shutil.rmtree(self.directory, ignore_errors=True)
            if not self.directory.exists():
                break
            time.sleep(0.2)
        self.port_guard.close()
        return (Outcome.SETUP_ERROR, "no result before the timeout") if self.results.empty() else self.results.get()


def run_scenarios(names: list[str], binary: Path, source_directory: Path, job_count: int) -> dict[str, Outcome]:
    """Prints each result when it arrives, and returns the outcomes by name."""
    pending = list(names)
    running: list[ScenarioRun] = []
    outcomes: dict[str, Outcome] = {}

    def report_result(name: str, seconds: float, outcome: Outcome, message: str) -> None:
        outcomes[name] = OUTCOMES_OF_EXPECTED_FAILURES.get(outcome, outcome) if name in EXPECTED_FAILURES else outcome
        print(outcomes[name], name, f"({seconds:.0f} s)", *message.split(), flush=True)

    try:
        while pending or running:
            while pending and len(running) < get_max_concurrency(pending[0], job_count):
                running.append(ScenarioRun(pending.pop(0), binary, source_directory, running))
            time.sleep(0.1)
            for run in list(running):
                if not run.process.is_alive() or run.get_elapsed_seconds() > SCENARIO_TIMEOUT:
                    report_result(run.name, run.get_elapsed_seconds(), *run.collect_result())
                    running.remove(run)
    finally:
        for run in running:
            run.collect_result()
    return outcomes


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Scenarios: " + " ".join(SCENARIOS))
    parser.add_argument("--binary", required=True, type=Path, metavar="PATH")
    parser.add_argument("--source", type=Path, default=".", metavar="DIRECTORY", help="the repository of the binary (default: the current directory)")
    parser.add_argument("--jobs", type=int, default=4, metavar="N", help="number of concurrent scenarios (default: %(default)s)")
    parser.add_argument("--expected-failures", action="store_true", help=f"run only the scenarios of {EXPECTED_FAILURES_PATH.name}")
    parser.add_argument("--regressions", action="store_true", help=f"run only the scenarios of {REGRESSIONS_PATH.name}")
    parser.add_argument("--unattended", action="store_true", help="omit the scenarios that run alone or use loop devices")
    parser.add_argument("names", nargs="*", metavar="NAME", help="scenarios or modules to run (default: all)")
    arguments = parser.parse_args()
    if unknown_names := {name for name in [*arguments.names, *EXCLUSIVE_MODULES, *LOOP_DEVICE_USERS] if not expand_modules({name})}:
        parser.error(f"unknown scenarios: {' '.join(sorted(unknown_names))}")
    if arguments.jobs < 1:
        parser.error(f"--jobs {arguments.jobs} is below 1")
    if not shutil.which(arguments.binary.resolve()):
        parser.error(f"--binary {arguments.binary} is not an executable file")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    for signal_number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(signal_number, lambda *_: sys.exit("interrupted"))

    selected_names = expand_modules(set(arguments.names or SCENARIOS))
    if arguments.expected_failures:
        selected_names &= EXPECTED_FAILURES
    if arguments.regressions:
        selected_names &= REGRESSIONS
    if arguments.unattended:
        selected_names -= expand_modules(EXCLUSIVE_MODULES | LOOP_DEVICE_USERS)
    names = [name for name in SCENARIOS if name in selected_names]
    outcomes = run_scenarios(names, arguments.binary.resolve(), arguments.source.resolve(), arguments.jobs)

    counts = collections.Counter(outcomes.values())
    for outcome, count in counts.items():
        is_expected = outcome in (Outcome.PASS, Outcome.EXPECTED_FAILURE)
        print(f"{outcome}: {count} of {len(names)}", *(name for name in names if outcomes[name] == outcome and not is_expected))
    if arguments.expected_failures and names and not counts[Outcome.EXPECTED_FAILURE]:
        sys.exit(f"no selected scenario of {EXPECTED_FAILURES_PATH.name} reproduced its bug")
    sys.exit(1 if FAILING_OUTCOMES & set(counts) else 0)


if __name__ == "__main__":
    main()
