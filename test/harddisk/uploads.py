"""Uploads, downloads and copies of large objects in one set. Each run_* function returns a result for the JSON report."""

import collections
import contextlib
import signal
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

from processes import sleep, wait_until

Report = dict[str, Any]
Counters = collections.Counter[str]

# The pipeline has fewer keys than in the scenario cold, so that they load in seconds.
PIPELINE = "pipeline --keys 20000 --size 1KiB-64KiB --manifests 28 --files 4 --file-size 128MiB"
WARM_UP_SECONDS = 8
EXTRA_MEMORY_GIB = {"stream": 40, "puts": 32, "overload": 40, "parts": 24, "copy": 8, "completion": 8, "garbage": 32}
# Garbage collection and the writeback of metadata follow a load.
SETTLE_SECONDS = 10
GIB_PART_COUNT = 128


class Process(Protocol):
    pid: int

    def send_signal(self, number: int) -> None: ...


class Cluster(Protocol):
    servers: Sequence[Process | None]

    def set_delay(self, is_enabled: bool) -> None: ...
    def evict_all_files(self) -> None: ...
    def get_counters(self) -> list[Counters]: ...
    def get_free_bytes(self) -> int: ...
    def set_duty_cycle(self, duty_cycle: float | None) -> None: ...
    def start_generator(self, arguments: str) -> Process: ...
    def wait_for_report(self, generator: Process) -> Report: ...
    def run_generator(self, arguments: str) -> Report: ...
    def upload_parts(self, key: str, part: bytes, part_count: int) -> Callable[[], object]: ...
    def exclude_servers(self, count: int) -> contextlib.AbstractContextManager[Sequence[Process]]: ...


def read_peak_rss_mib(process: Process) -> int:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{process.pid}/status").read_text().splitlines())
    return int(status["VmHWM"].split()[0]) // 1024


def measure_transfers(cluster: Cluster, name: str, workload: str, count: int) -> tuple[dict[str, float], Report]:
    """Starts count transfers at once. The time ends with the last of them, and the counters are those of one disk and second."""
    before = cluster.get_counters()
    report = cluster.run_generator(f"{workload} --phase run --clients {count} --max-operations {count} --duration 5m --timeout 60s --audit-keys 0")
    total = sum(cluster.get_counters(), Counters()) - sum(before, Counters())
    transfers = report["total"]["all"]
    seconds = transfers["max_ms"] / 1000
    disk_seconds = len(before) * seconds
    rates = {
        "mb_per_second": round(transfers["bytes"] / seconds / 1e6),
        "p50_seconds": round(transfers["p50_ms"] / 1000, 1),
        "max_seconds": round(seconds, 1),
        "failures": transfers["failed"],
        "busy_ratio": round(total["busy_seconds"] / disk_seconds, 2),
        "seeks": round((total["read_seeks"] + total["write_seeks"]) / disk_seconds),
        "flushes": round(total["flushes"] / disk_seconds),
        "written_mb": round(total["write_bytes"] / disk_seconds / 1e6),
        "read_mb": round(total["read_bytes"] / disk_seconds / 1e6),
    }
    return {f"{name}_{key}": value for key, value in rates.items()}, report


def summarize_run(cluster: Cluster, rates: Mapping[str, float], reports: Sequence[Report]) -> Report:
    return {
        "rates": {**rates, "max_rss_mib": max(map(read_peak_rss_mib, filter(None, cluster.servers)))},
        "failures": sum(report["total"]["all"]["failed"] + report["total"]["caught"]["failed"] for report in reports),
        "attempt_errors": sum((Counters(report["errors"]) for report in reports), Counters()),
        "wrong_answers": sum(report["wrong_answers"] for report in reports),
    }


def measure_uploads(cluster: Cluster, workload: str, count: int) -> Report:
    cluster.set_delay(True)
    rates, report = measure_transfers(cluster, "upload", workload, count)
    cluster.set_delay(False)
    return summarize_run(cluster, rates, [report])


def run_puts(cluster: Cluster, _: int | None) -> Report:
    """200 concurrent PUTs of 50 MiB, without other load."""
    return measure_uploads(cluster, "put --size 50MiB", 200)


def run_parts(cluster: Cluster, _: int | None) -> Report:
    """Eight clients each upload 1 GiB with ten parts in flight, as the AWS CLI does."""
    return measure_uploads(cluster, "multipart --size 1GiB --part-concurrency 10", 8)


def run_stream(cluster: Cluster, _: int | None) -> Report:
    """32 clients each upload 256 MiB, one part at a time. They then download objects that were written so, each its own."""
    objects, client_count = "--keys 32 --size 256MiB", 32
    cluster.set_delay(True)
    upload_rates, upload_report = measure_transfers(cluster, "upload", f"multipart {objects}", client_count)
    cluster.set_delay(False)
    cluster.run_generator(f"get-once {objects} --phase load")
    sleep(SETTLE_SECONDS)
    cluster.evict_all_files()
    cluster.set_delay(True)
    download_rates, download_report = measure_transfers(cluster, "download", f"get-once {objects}", client_count)
    cluster.set_delay(False)
    return summarize_run(cluster, upload_rates | download_rates, [upload_report, download_report])


def measure_beside_pipeline(cluster: Cluster, rate: int | None, measure: Callable[[], tuple[dict[str, float], list[Report]]]) -> Report:
    """Calls measure, which returns its rates and reports, once the pipeline has warmed up."""
    cluster.run_generator(f"{PIPELINE} --phase load")
    cluster.evict_all_files()
    cluster.set_delay(True)
    start_time = int(time.time()) + 2
    pipeline = cluster.start_generator(
        f"{PIPELINE} --phase run --rate {rate} --start-at {start_time} --warm-up {WARM_UP_SECONDS}s --duration 10m --audit-keys 200"
    )
    sleep(start_time + WARM_UP_SECONDS - time.time())
    rates, reports = measure()
    pipeline.send_signal(signal.SIGINT)
    report = cluster.wait_for_report(pipeline)
    cluster.set_delay(False)
    rates |= {f"{name}_p99_ms": round(operation["p99_ms"]) for name, operation in report["total"]["operations"].items()}
    rates["pipeline_worst_p99_ms"] = round(report["total"]["worst_p99_ms"])
    series = {
        "worst_p99_ms_by_second": [round(second["worst_p99_ms"]) for second in report["seconds"]],
        "failures_by_second": [second["all"]["failed"] for second in report["seconds"]],
    }
    return summarize_run(cluster, rates, [*reports, report]) | {"phases": [], **series}


def run_overload(cluster: Cluster, rate: int | None) -> Report:
    """300 concurrent PUTs of 40 MiB beside the pipeline, with the same access key."""

    def measure_puts() -> tuple[dict[str, float], list[Report]]:
        rates, report = measure_transfers(cluster, "upload", "put --size 40MiB", 300)
        return rates, [report]

    return measure_beside_pipeline(cluster, rate, measure_puts)


def run_copy(cluster: Cluster, rate: int | None) -> Report:
    """CopyObject of 1 GiB that was uploaded in parts: without other load, and then beside the pipeline."""
    workloads = {name: f"copy --keys 1 --size 1GiB --prefix {name}" for name in ("idle", "loaded")}
    for workload in workloads.values():
        cluster.run_generator(f"{workload} --phase load")
    cluster.evict_all_files()
    cluster.set_delay(True)
    idle_rates, idle_report = measure_transfers(cluster, "idle", workloads["idle"], 1)
    cluster.set_delay(False)

    def measure_copy() -> tuple[dict[str, float], list[Report]]:
        rates, report = measure_transfers(cluster, "loaded", workloads["loaded"], 1)
        return idle_rates | rates, [idle_report, report]

    return measure_beside_pipeline(cluster, rate, measure_copy)


def run_completion(cluster: Cluster, rate: int | None) -> Report:
    """Beside the pipeline, two servers pause between the parts of an upload of 1 GiB and its completion."""
    complete_upload = cluster.upload_parts("completed", b"\x5a" * (8 << 20), GIB_PART_COUNT)
    with cluster.exclude_servers(2) as paused_servers:

        def measure_completion() -> tuple[dict[str, float], list[Report]]:
            for server in paused_servers:
                server.send_signal(signal.SIGSTOP)
            sleep(2)
            start_time = time.monotonic()
            complete_upload()
            seconds = time.monotonic() - start_time
            for server in paused_servers:
                server.send_signal(signal.SIGCONT)
            return {"completion_seconds": round(seconds, 1)}, []

        return measure_beside_pipeline(cluster, rate, measure_completion)


def run_garbage(cluster: Cluster, _: int | None, object_count: int = 6000) -> Report:
    """Objects of 1 MiB are overwritten. The rate is that at which their space returns, from 10 to 80%, at the lowest default duty cycle."""
    load = f"get --keys {object_count} --size 1MiB --clients 64 --phase load"
    cluster.run_generator(load)
    cluster.set_duty_cycle(0.1)
    cluster.run_generator(load)
    cluster.set_delay(True)
    overwrite_time, initial_free_bytes = time.monotonic(), cluster.get_free_bytes()
    samples = [(0.0, 0)]  # seconds and returned bytes, whenever those have grown

    # The space of the loads is no measure of the garbage: it includes what the filesystem has preallocated.
    def has_stopped_growing() -> bool:
        seconds, returned_bytes = time.monotonic() - overwrite_time, cluster.get_free_bytes() - initial_free_bytes
        if returned_bytes > samples[-1][1] + (1 << 20):
            samples.append((seconds, returned_bytes))
        return samples[-1][1] >= object_count << 20 and seconds > samples[-1][0] + SETTLE_SECONDS

    wait_until(has_stopped_growing, 900, "the space of the overwritten objects")
    start_seconds, end_seconds = (next(seconds for seconds, size in samples if size >= ratio * samples[-1][1]) for ratio in (0.1, 0.8))
    cluster.set_delay(False)
    cluster.set_duty_cycle(None)
    rates = {
        "first_seconds": round(start_seconds, 1),
        "objects_per_second": round(0.7 * object_count / max(end_seconds - start_seconds, 0.1)),
        "returned_mb": round(samples[-1][1] / 1e6),
    }
    return summarize_run(cluster, rates, [])


SCENARIOS = {
    "garbage": run_garbage,
    "stream": run_stream,
    "puts": run_puts,
    "parts": run_parts,
    "overload": run_overload,
    "copy": run_copy,
    "completion": run_completion,
}
