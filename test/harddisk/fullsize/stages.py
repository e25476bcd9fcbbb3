"""The stages of a run. Every machine goes through all of them, and does its own part of each."""

import argparse
import contextlib
import gzip
import itertools
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from processes import poll_condition

from fullsize.barrier import Barrier
from fullsize.client import LIFECYCLE_RULE, PIPELINE, Client
from fullsize.machine import Machine
from fullsize.setup import PAUSED_SERVER, REPLACED_SERVER

GENERATOR_START_SECONDS, WARM_UP_SECONDS, FAULT_SECONDS, INGEST_SECONDS = 4, 5, 30, 60
FIRST_SCRAPE_SECONDS = 7
# A request has three attempts of 5 s, and an audit follows the run.
GENERATOR_END_SECONDS = 60
# With default caches, an index may fill 5/8 of a server's memory. This leaves it 2.9 of its 5.8 GB.
HALF_INDEX_MEMORY_RATIO = 0.405
CATCH_UP_STATE_NAME = "replica/progress"


class Stages:
    def __init__(self, machine: Machine, client: Client | None, barrier: Barrier, options: argparse.Namespace) -> None:
        self.machine, self.client, self.barrier, self.options, self.events = machine, client, barrier, options, machine.events

    def begin_stage(self, name: str) -> float:
        self.machine.report_exits()
        start_time = self.barrier.wait_for_parties()
        print(f"{time.strftime('%T')} {name}", flush=True)
        return start_time

    @contextlib.contextmanager
    def record_window(self, name: str) -> Iterator[None]:
        before = self.machine.read_counters()
        yield
        self.events.add_event("window", name=name, before=before, after=self.machine.read_counters(), clock_offset=self.barrier.clock_offset)

    def seed_cluster(self) -> None:
        """The empty cluster runs once, so that its disks have joined their set and have the bucket."""
        self.machine.format_disks()
        self.begin_stage("first start")
        self.machine.start_servers()
        if self.client:
            self.client.load_manifests()
        self.begin_stage("seeding")
        self.machine.stop_servers()
        self.machine.seed_disks()

    def time_start(self, name: str) -> None:
        """Starts the stopped servers, whose page caches are empty."""
        self.machine.evict_flash_tables()
        self.machine.set_delay(True)
        start_time, timeout_seconds = self.begin_stage(name) - self.barrier.clock_offset, self.options.start_timeout
        with self.record_window(name), ThreadPoolExecutor(1) as executor:
            self.machine.start_servers()
            readiness = executor.submit(self.machine.time_readiness, f"{name}: ready", start_time, timeout_seconds)
            if self.client:
                is_serving = poll_condition(self.client.can_write, timeout_seconds, interval_seconds=0.5)
                self.events.add_event("phase", name=f"{name}: first PUT", seconds=time.time() - start_time if is_serving else None)
            readiness.result()

    def run_closed_loop(self, name: str, arguments: str, seconds: int, is_seeded: bool = True) -> None:
        self.begin_stage(name)
        if self.client:
            generator = self.client.start_generator(name, f"{arguments} --phase run --warm-up 0s --duration {seconds}s --audit-keys 0", is_seeded)
            self.client.record_report(name, generator, seconds + GENERATOR_END_SECONDS)

    def restart_servers(self, name: str, memory_ratio: float = 1) -> None:
        self.begin_stage("stopping")
        self.machine.stop_servers()
        for disk in self.machine.disks.values():
            disk.remount_filesystem()
        self.machine.limit_memory(memory_ratio * self.options.memory_ratio)
        self.time_start(name)

    def warm_caches(self, seconds: int) -> None:
        self.begin_stage("delays off")
        self.machine.set_delay(False)
        self.run_closed_loop("warm-up", "get-popular --clients 256", seconds)
        self.begin_stage("delays on")
        self.machine.set_delay(True)

    def fill_caches(self) -> None:
        """Also reads and verifies objects of all sizes. The lifecycle rule comes last, so that its scan has the delays."""
        self.begin_stage("delays off")
        self.machine.set_delay(False)
        self.run_closed_loop("verification", "get --clients 16", 3)
        self.warm_caches(self.options.warm_up_seconds)
        if self.options.flash:  # The cached bodies then come from flash, like most of those of a cache that is days old.
            self.restart_servers("restart with cached bodies")
            self.warm_caches(WARM_UP_SECONDS)
        if self.client:
            self.client.fetch_status()
            self.client.send_s3_request("PUT", "", {"lifecycle": ""}, LIFECYCLE_RULE)

    def measure_pipeline(
        self,
        name: str,
        seconds: int,
        is_monitored: bool = True,
        pauses_server: bool = False,
        begin_healing: Callable[[], None] | None = None,
        load_factor: int = 1,
        zipf_exponent: str = "0.99",
    ) -> None:
        """The machine of REPLACED_SERVER calls begin_healing at the start of the window."""
        warm_up_time = int(self.begin_stage(name)) + GENERATOR_START_SECONDS
        start_time, setup = warm_up_time + WARM_UP_SECONDS, self.machine.setup
        trace_path = setup.work_directory / f"{name}.requests"
        with contextlib.ExitStack() as monitoring:
            if self.client:
                load = f"--rate {load_factor * self.options.rate} --start-at {warm_up_time} --warm-up {WARM_UP_SECONDS}s --duration {seconds}s"
                generator = self.client.start_generator(
                    name, f"{PIPELINE} --phase run {load} --zipf-exponent {zipf_exponent} --audit-keys 100 --trace {trace_path}"
                )
                if is_monitored:
                    monitoring.enter_context(self.client.run_monitoring(start_time + FIRST_SCRAPE_SECONDS))
            self.barrier.sleep_until(start_time)
            with self.record_window(name):
                if pauses_server:
                    self.machine.signal_server(PAUSED_SERVER, signal.SIGSTOP)
                if begin_healing and REPLACED_SERVER in self.machine.disks:
                    begin_healing()
                self.barrier.sleep_until(start_time + seconds)
            self.machine.signal_server(PAUSED_SERVER, signal.SIGCONT)
        if self.client:
            self.client.record_report(name, generator, GENERATOR_END_SECONDS)
            with (
                contextlib.suppress(FileNotFoundError),
                trace_path.open("rb") as trace,
                gzip.open(setup.output_directory / f"{name}.requests.gz", "wb") as copy,
            ):
                shutil.copyfileobj(trace, copy)

    def measure_faults(self, name: str, pair_count: int) -> None:
        for number in range(1, pair_count + 1):
            self.measure_pipeline(f"{name}-unmonitored-{number}", FAULT_SECONDS, is_monitored=False, pauses_server=True)
            self.measure_pipeline(f"{name}-{number}", FAULT_SECONDS, pauses_server=True)

    def modify_replaced_disk(self, name: str, command: str, *arguments: str) -> None:
        """Stops REPLACED_SERVER, and runs a command of the seeder on its disk."""
        self.begin_stage(name)
        if REPLACED_SERVER in self.machine.disks:
            self.machine.set_delay(False, [REPLACED_SERVER])
            self.machine.stop_servers([REPLACED_SERVER])
            self.machine.run_seeder(command, REPLACED_SERVER, *arguments)
            self.machine.set_delay(True, [REPLACED_SERVER])

    def run_healthy(self) -> None:
        self.measure_pipeline("healthy-unmonitored", FAULT_SECONDS, is_monitored=False)
        self.measure_pipeline("healthy", FAULT_SECONDS)

    def run_extents(self) -> None:
        """The main job, in the phase that takes most of a rebuild's time."""
        self.modify_replaced_disk("dropping extents", "drop-extents")
        self.begin_stage("starting the rebuild")
        self.machine.start_servers([REPLACED_SERVER])
        self.wait_for_rebuild()
        if not self.options.load_factors:
            self.measure_faults("fault-extents", self.options.repeats)
            return
        options = self.options
        for number, duty_cycle, exponent, factor in itertools.product(
            range(1, options.repeats + 1), options.duty_cycles, options.zipf_exponents, options.load_factors
        ):
            variants = [f"zipf{exponent}"] * (exponent != "0.99") + [f"duty{duty_cycle}"] * (duty_cycle != "default")
            name = "-".join([f"fault-extents-{factor}x", *variants, str(number)])
            if self.client and options.duty_cycles != ["default"]:
                self.client.set_duty_cycle(duty_cycle)
            self.measure_pipeline(name, FAULT_SECONDS, pauses_server=True, load_factor=factor, zipf_exponent=exponent)

    def run_half_index(self) -> None:
        """The main job on servers with so little memory that half of the index fits. Their other caches shrink too."""
        self.restart_servers("restart with less memory", HALF_INDEX_MEMORY_RATIO)
        self.warm_caches(self.options.warm_up_seconds // 2)
        self.wait_for_rebuild()
        for number in range(1, self.options.repeats + 1):
            self.measure_pipeline(f"fault-half-index-{number}", FAULT_SECONDS, pauses_server=True)
        self.restart_servers("restart with all memory")
        self.warm_caches(self.options.warm_up_seconds // 2)

    def wait_for_rebuild(self) -> None:
        self.begin_stage("waiting for the rebuild")
        self.machine.set_delay(False)  # A real rebuild inspects the records while it copies them.
        if self.client and not self.client.wait_for_status(lambda status: status["replaced"].get("repaired_bytes", 0) > 0, self.options.start_timeout):
            self.events.add_event("error", text="the rebuild of the extents did not begin")
        self.begin_stage("delays on")
        self.machine.set_delay(True)

    def run_comparison(self) -> None:
        for number in range(1, self.options.repeats + 1):
            self.modify_replaced_disk("deleting cursors", "forget", CATCH_UP_STATE_NAME)
            self.measure_pipeline(f"comparison-{number}", self.options.comparison_seconds, begin_healing=lambda: self.machine.start_servers([REPLACED_SERVER]))

    def run_records(self) -> None:
        self.begin_stage("replacing the disk")
        if REPLACED_SERVER in self.machine.disks:
            self.machine.exchange_disk(REPLACED_SERVER)
        self.measure_pipeline("records", self.options.records_seconds, begin_healing=lambda: self.machine.submit_replacement(REPLACED_SERVER))
        self.measure_faults("fault-records", 1)

    def run_ingest(self) -> None:
        for number in range(1, self.options.repeats + 1):
            self.run_closed_loop(f"ingest-{number}", f"put --size 64-96 --clients 2000 --prefix ingest-{number}", INGEST_SECONDS, is_seeded=False)
            self.restart_servers(f"restart after ingest-{number}")


# In execution order. Each leaves the set with the damage that it has done.
OPTIONAL_STAGES = {
    "healthy": Stages.run_healthy,
    "extents": Stages.run_extents,
    "half-index": Stages.run_half_index,
    "comparison": Stages.run_comparison,
    "records": Stages.run_records,
    "ingest": Stages.run_ingest,
}
