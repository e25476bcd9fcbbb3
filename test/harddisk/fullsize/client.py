"""The load generator, Prometheus and the console."""

import base64
import contextlib
import http.client
import itertools
import json
import os
import re
import threading
import time
from collections.abc import Callable, Iterator

from processes import BenchmarkError, Process, poll_condition, run_command
from s3 import send_http_request, send_signed_request

from fullsize.setup import BUCKET, REPLACED_SERVER, Event, EventLog, Setup

SCRAPE_INTERVAL_SECONDS, MONITOR_TIMEOUT_SECONDS = 15, 10
# These are the pauses of internal/api/console/assets/main.js.
CONSOLE_INTERVAL_SECONDS = {"status": 2, "traffic": 2.5, "load": 5, "contention": 10}
# One set has 28 of a cluster's 1,000 manifests. The files exceed the page cache.
PIPELINE = "pipeline --manifests 28 --files 256"
LIFECYCLE_RULE = (
    "<LifecycleConfiguration><Rule><ID>expiry</ID><Status>Enabled</Status><Filter><Prefix></Prefix></Filter>"
    "<Expiration><Days>3650</Days></Expiration></Rule></LifecycleConfiguration>"
)


def omit_histogram(fields: Event) -> Event:
    return {name: value for name, value in fields.items() if name != "buckets"}


class Client:
    def __init__(self, cleanup: contextlib.ExitStack, setup: Setup, events: EventLog) -> None:
        self.cleanup, self.setup, self.events, self.run_numbers = cleanup, setup, events, itertools.count(1)

    def send_s3_request(self, method: str, key: str, parameters: dict[str, str] | None = None, body: str = "") -> None:
        setup = self.setup
        send_signed_request(setup.servers[0].get_address(), setup.access_key, setup.secret_key, method, f"/{BUCKET}/{key}", parameters, body)

    def can_write(self) -> bool:
        try:
            self.send_s3_request("PUT", "bench/probe")
        except (BenchmarkError, OSError, http.client.HTTPException):
            return False
        return True

    def fetch_page(self, index: int, path: str) -> str | None:
        """Returns None after an error or a timeout."""
        credentials = base64.b64encode(f"{self.setup.access_key}:{self.setup.secret_key}".encode()).decode()
        headers = {"Authorization": f"Basic {credentials}"}
        with contextlib.suppress(OSError, http.client.HTTPException):
            response, content = send_http_request(self.setup.servers[index].get_address(), "GET", path, None, headers, MONITOR_TIMEOUT_SECONDS)
            return content if response.status == 200 else None
        return None

    def fetch_status(self) -> Event:
        """Records a summary, and returns it. It is empty if the server does not answer."""
        if not (content := self.fetch_page(0, "/-/console/api/status")):
            return {}
        status = json.loads(content)
        (self.setup.output_directory / "status.json").write_text(content)
        disks = [server["disks"][0] if server.get("disks") else {} for server in status["servers"]]
        summary = {
            "state": status["state"],
            "voting_count": sum(disk.get("voting", False) for disk in disks),
            "corrupt_count": sum(disk.get("corrupt_count", 0) + disk.get("heal", {}).get("sweep", {}).get("damaged_shards", 0) for disk in disks),
            "positions": [disk.get("position") for disk in disks],
            "index": {name: disks[0].get(name, 0) for name in ("index_bytes", "index_memory_bytes", "record_count")},
            "evicted_bytes": [disk.get("index_evicted_bytes", 0) for disk in disks],
            "replaced": {"voting": disks[REPLACED_SERVER].get("voting", False), **disks[REPLACED_SERVER].get("heal", {})},
        }
        self.events.add_event("status", **summary)
        return summary

    def wait_for_status(self, is_reached: Callable[[Event], bool], timeout_seconds: float) -> bool:
        return poll_condition(lambda: bool((status := self.fetch_status()) and is_reached(status)), timeout_seconds, interval_seconds=1)

    def set_duty_cycle(self, duty_cycle: str) -> None:
        """The value "default" restores the configured limits."""
        limits = ("--min", duty_cycle, "--max", duty_cycle) if duty_cycle != "default" else ()
        run_command(self.setup.binary, "heal", "throttle", "--config", self.setup.config_path, *limits)

    def load_manifests(self) -> None:
        if not self.wait_for_status(lambda status: status["state"] == "healthy", 120):
            raise BenchmarkError("the empty cluster was not healthy within 120 s")
        generator = self.start_generator("load", f"{PIPELINE} --phase load")
        if generator.wait_for_exit():
            raise generator.create_exit_error()

    def start_generator(self, name: str, arguments: str, is_seeded: bool = True) -> Process:
        setup = self.setup
        # Seeds that are equal modulo the number of small objects give the same key popularity and a different order of operations.
        seed = setup.seed + next(self.run_numbers) * (setup.count_records() // 100 * 89)
        seeded = f"--seeded-objects {setup.count_records()} --data-seed {setup.seed}" if is_seeded else ""
        endpoints = ",".join(f"http://{server.get_address()}" for server in setup.servers)
        command = [setup.tools / "skerry", "bench", *f"{arguments} {seeded} --seed {seed} --bucket {BUCKET} --endpoint {endpoints}".split()]
        environment = os.environ | {"SKERRY_ACCESS_KEY": setup.access_key, "SKERRY_SECRET_KEY": setup.secret_key}
        return Process(self.cleanup, setup.work_directory / f"{name}.log", [*command, "--output", setup.work_directory / f"{name}.json"], environment)

    def record_report(self, name: str, generator: Process, timeout_seconds: float) -> None:
        """Records the generator's report without its histograms, or else its error."""
        if not poll_condition(generator.has_exited, timeout_seconds):
            generator.terminate()  # It then writes what it has measured.
            poll_condition(generator.has_exited, 30)
            generator.kill()
        try:
            report = json.loads(generator.log_path.with_suffix(".json").read_text(), object_hook=omit_histogram)
        except (OSError, ValueError):
            self.events.add_event("error", text=f"{name}: {generator.create_exit_error()}")
            return
        report["seconds"] = [round(second["worst_p99_ms"]) for second in report.get("seconds") or []]
        self.events.add_event("report", name=name, report=report)

    def scrape_server(self, index: int) -> None:
        start_time = time.time()
        page = self.fetch_page(index, "/-/metrics")
        body_cache = {name: float(value) for name, value in re.findall(r"(?m)^skerry_body_cache_(\w+)\S* (\S+)$", page or "")}
        self.events.add_event("scrape", server=index, seconds=time.time() - start_time, is_answered=page is not None, body_cache=body_cache)

    @contextlib.contextmanager
    def run_monitoring(self, first_scrape_time: float) -> Iterator[None]:
        """Keeps a console open, and scrapes all servers at once every SCRAPE_INTERVAL_SECONDS."""
        is_stopped = threading.Event()

        def scrape_periodically(index: int) -> None:
            for scrape_time in itertools.count(first_scrape_time, SCRAPE_INTERVAL_SECONDS):
                if is_stopped.wait(scrape_time - time.time()):
                    return
                self.scrape_server(index)

        def poll_console(name: str) -> None:
            while not is_stopped.is_set():
                if name == "status":
                    self.fetch_status()
                elif name != "load":
                    self.fetch_page(0, f"/-/console/api/{name}")
                elif content := self.fetch_page(0, "/-/admin/load"):  # The console gathers the same, and shows less of it.
                    disks = [resource for resource in json.loads(content)["resources"] if resource["resource"] == "disk"]
                    self.events.add_event("load", owners={disk["server"]: {owner["name"]: owner["share"] for owner in disk["owners"]} for disk in disks})
                is_stopped.wait(CONSOLE_INTERVAL_SECONDS[name])

        threads = [threading.Thread(target=scrape_periodically, args=[index]) for index in range(len(self.setup.servers))]
        threads += [threading.Thread(target=poll_console, args=[name]) for name in CONSOLE_INTERVAL_SECONDS]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            for thread in threads:
                thread.join()
