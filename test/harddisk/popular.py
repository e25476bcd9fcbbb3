"""Many clients of one object, and abandoned ranges. Each run_* function returns a result for the JSON report."""

import collections
from collections.abc import Mapping, Sequence
from typing import Any, Protocol

Report = dict[str, Any]
Counters = collections.Counter[str]

# The default of 16 servers that share 128 GiB. The other scenarios shrink the caches to model cold data.
OBJECT_CACHE_SIZE = "512MiB"
WINDOW = "--warm-up 1s --duration 4s"


class Cluster(Protocol):
    def set_delay(self, is_enabled: bool) -> None: ...
    def evict_all_files(self) -> None: ...
    def get_counters(self) -> list[Counters]: ...
    def run_generator(self, arguments: str) -> Report: ...


def measure_workload(cluster: Cluster, workload: str, load: str) -> tuple[Report, Counters]:
    """Loads the data of workload without delays. Returns the report of a run with load, and the sum of the disks' counters."""
    cluster.run_generator(f"{workload} --phase load")
    cluster.evict_all_files()
    cluster.set_delay(True)
    before = sum(cluster.get_counters(), Counters())
    report = cluster.run_generator(f"{workload} {load} --phase run --audit-keys 0")
    counters = sum(cluster.get_counters(), Counters()) - before
    cluster.set_delay(False)
    return report, counters


def summarize_reports(rates: Mapping[str, float], reports: Sequence[Report]) -> Report:
    return {
        "rates": rates,
        "failures": sum(report["total"]["all"]["failed"] for report in reports),
        "attempt_errors": sum((Counters(report["errors"]) for report in reports), Counters()),
        "wrong_answers": sum(report["wrong_answers"] for report in reports),
    }


def run_popular(cluster: Cluster, _: None) -> Report:
    """300 clients read one object, at sizes on both sides of each change of the read path."""
    reports = {}
    for size in "128KiB", "129KiB", "256KiB", "257KiB", "2MiB":
        reports[f"gets_{size}"] = measure_workload(cluster, f"get --keys 1 --size {size}", f"--clients 300 {WINDOW} --timeout 60s")[0]
    return summarize_reports({name: round(report["total"]["all"]["rate"]) for name, report in reports.items()}, list(reports.values()))


def run_genome(cluster: Cluster, _: None) -> Report:
    """300 clients download one file of 256 MiB at once."""
    report, counters = measure_workload(cluster, "download --keys 1 --size 256MiB", "--clients 300 --max-operations 300 --duration 5m --timeout 60s")
    downloads = report["total"]["all"]
    rates = {
        "mb_per_second": round(downloads["bytes"] / downloads["max_ms"] / 1000),
        "disk_bytes_per_byte": round(counters["read_bytes"] / downloads["bytes"], 4),
    }
    return summarize_reports(rates, [report])


def run_contended(cluster: Cluster, _: None) -> Report:
    """300 clients increment one counter with GET and If-Match."""
    rates, reports, seconds = {}, [], 5
    for size in "128KiB", "129KiB", "512KiB", "1MiB":
        report, counters = measure_workload(cluster, f"counter --size {size}", f"--clients 300 --warm-up 0s --duration {seconds}s --timeout 60s")
        update_count = report["counter"]["acknowledged"]
        rates[f"updates_{size}"] = round(update_count / seconds, 1)
        rates[f"mb_per_update_{size}"] = round(counters["nonzero_write_bytes"] / max(1, update_count) / 1e6, 1)
        reports.append(report)
    return summarize_reports(rates, reports)


def run_abandon(cluster: Cluster, _: None) -> Report:
    """Ranges of 64 KiB in 4 GiB: closed ones, and open-ended ones whose client disconnects."""
    rates, reports = {}, []
    for workload in "range", "range-abandon":
        report, counters = measure_workload(cluster, f"{workload} --keys 16 --size 256MiB", "--clients 64 --duration 5s")
        ranges = report["total"]["all"]
        rates[workload] = round(ranges["rate"])
        rates[f"{workload}_failures"] = ranges["failed"]
        rates[f"{workload}_kb_read"] = round(counters["read_bytes"] / ranges["completed"] / 1000)
        reports.append(report)
    return summarize_reports(rates, reports)


SCENARIOS = {"popular": run_popular, "genome": run_genome, "contended": run_contended, "abandon": run_abandon}
