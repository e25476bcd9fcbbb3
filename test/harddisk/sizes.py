"""Sweeps the object size, and compares each rate with that at one byte more. Each scenario returns a result for the JSON report."""

import argparse
import functools
from collections.abc import Iterable, Sequence
from typing import Protocol

import popular

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
# The path of a request changes above each of these: inline objects, small reads, shards in the log, hot keys, one stripe, one extent.
DEFAULT_SIZES_KIB = [1, 128, 256, 512, 1024, 8 * 1024, 128 * 1024, 1024 * 1024]
# Above MAX_TIMED_BYTES a window would complete too few requests, so each client makes one.
MAX_TIMED_BYTES, WINDOW_SECONDS = 16 * MIB, 2
# The workload of `skerry bench`, and the bytes that its keys hold. With 0 it has one key.
WORKLOADS = {
    "sizes-get-hot": ("get", 0),
    "sizes-get": ("get", 2 * GIB),
    "sizes-put-hot": ("hot-key", 0),
    "sizes-put": ("put", 2 * GIB),
    "sizes-update-hot": ("counter", 0),
    "sizes-update": ("counter", GIB // 2),
}


class Cluster(popular.Cluster, Protocol):
    options: argparse.Namespace


def estimate_memory_gib(scenario_names: Iterable[str], sizes_kib: Sequence[int]) -> int:
    """The emulated disks never forget a block, and a measurement writes about 3 GiB."""
    return 6 * len(sizes_kib) * sum(name in WORKLOADS and name != "sizes-get-hot" for name in scenario_names)


def measure_rate(cluster: Cluster, scenario_name: str, base_size: int, size: int) -> tuple[float, popular.Report]:
    """Returns the successful operations per second at size. base_size selects the numbers of clients and keys."""
    workload, data_set_bytes = WORKLOADS[scenario_name]
    key_count = min(max(data_set_bytes // base_size, 1), 10_000)
    client_count = min(max(GIB // base_size, 2), 300)
    is_timed = base_size <= MAX_TIMED_BYTES
    window = f"--warm-up 1s --duration {WINDOW_SECONDS}s" if is_timed else f"--warm-up 0s --duration 5m --max-operations {client_count}"
    data_set = f"{workload} --prefix {scenario_name}-{size} --keys {key_count} --size {size}"
    report, _ = popular.measure_workload(cluster, data_set, f"--clients {client_count} {window} --timeout 60s")
    operations = report["total"]["all"]
    seconds = WINDOW_SECONDS if is_timed else operations["max_ms"] / 1000
    if workload == "counter":
        return (operations["count"] - operations["conflicts"] - operations["failed"]) / seconds, report
    return operations["completed"] / seconds, report


def run_sweep(scenario_name: str, cluster: Cluster, _: None) -> popular.Report:
    rates, reports, ratios = {}, [], []
    for size_kib in cluster.options.sizes:
        (rate, report), (next_rate, next_report) = (measure_rate(cluster, scenario_name, size_kib * KIB, size_kib * KIB + extra) for extra in (0, 1))
        rates[f"{size_kib}KiB"], rates[f"{size_kib}KiB+1"] = (round(value, None if value >= 100 else 2) for value in (rate, next_rate))
        reports += [report, next_report]
        ratios.append(next_rate / rate if rate else 1)
    return popular.summarize_reports({**rates, "worst_ratio": round(min(ratios), 2)}, reports)


SCENARIOS = {name: functools.partial(run_sweep, name) for name in WORKLOADS}
