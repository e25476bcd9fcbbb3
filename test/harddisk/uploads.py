"""Many concurrent uploads into one set. Each run_* function returns a result for the JSON report."""

import collections
import signal
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

Report = dict[str, Any]
Counters = collections.Counter[str]

# The pipeline has fewer keys than in the scenario cold, so that they load in seconds.
PIPELINE = "pipeline --keys 20000 --size 1KiB-64KiB --manifests 28 --files 4 --file-size 128MiB"
WARM_UP_SECONDS = 8
EXTRA_MEMORY_GIB = {"puts": 32, "overload": 40, "parts": 24}


class Process(Protocol):
    pid: int

    def send_signal(self, number: int) -> None: ...


class Cluster(Protocol):
    servers: Sequence[Process]

    def set_delay(self, is_enabled: bool) -> None: ...
    def evict_all_files(self) -> None: ...
    def get_counters(self) -> list[Counters]: ...
    def start_generator(self, arguments: str) -> Process: ...
    def wait_for_report(self, generator: Process) -> Report: ...
    def run_generator(self, arguments: str) -> Report: ...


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
        "written_mb": round(total["write_bytes"] / disk_seconds / 1e6),
        "read_mb": round(total["read_bytes"] / disk_seconds / 1e6),
    }
    return {f"{name}_{key}": value for key, value in rates.items()}, report


def summarize_run(cluster: Cluster, rates: Mapping[str, float], reports: Sequence[Report]) -> Report:
    return {
        "rates": {**rates, "max_rss_mib": max(map(read_peak_rss_mib, cluster.servers))},
        "failures": sum(report["total"]["all"]["failed"] + report["total"]["caught"]["failed"] for report in reports),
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


def run_overload(cluster: Cluster, rate: int | None) -> Report:
    """300 concurrent PUTs of 40 MiB beside the pipeline, with the same access key."""
    cluster.run_generator(f"{PIPELINE} --phase load")
    cluster.evict_all_files()
    cluster.set_delay(True)
    start_time = int(time.time()) + 2
    pipeline = cluster.start_generator(
        f"{PIPELINE} --phase run --rate {rate} --start-at {start_time} --warm-up {WARM_UP_SECONDS}s --duration 10m --audit-keys 200"
    )
    time.sleep(start_time + WARM_UP_SECONDS - time.time())
    rates, upload_report = measure_transfers(cluster, "upload", "put --size 40MiB", 300)
    pipeline.send_signal(signal.SIGINT)
    report = cluster.wait_for_report(pipeline)
    cluster.set_delay(False)
    rates |= {f"{name}_p99_ms": round(operation["p99_ms"]) for name, operation in report["total"]["operations"].items()}
    rates["pipeline_worst_p99_ms"] = round(report["total"]["worst_p99_ms"])
    series = {
        "worst_p99_ms_by_second": [round(second["worst_p99_ms"]) for second in report["seconds"]],
        "failures_by_second": [second["all"]["failed"] for second in report["seconds"]],
    }
    return summarize_run(cluster, rates, [upload_report, report]) | {"phases": [], **series}


SCENARIOS = {"puts": run_puts, "parts": run_parts, "overload": run_overload}
