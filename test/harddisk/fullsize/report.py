"""Prints the measurements of all machines as Markdown tables."""

import collections
import json
import math
import os
import statistics
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from processes import BenchmarkError, run_command

from fullsize.setup import PAUSED_SERVER, REPLACED_SERVER, Event
from fullsize.traces import CLASSES, IDLE, DiskTrace, Request, Shares, average_shares, read_requests

Row = Sequence[object]
OPERATION_GROUPS = {
    "GET": ("index-get",),
    "HEAD, LIST": ("index-head", "index-head-absent", "index-list"),
    "range": ("file-range",),
    "write": ("index-put", "index-delete", "manifest-put", "manifest-cas"),
}


def format_cell(value: object) -> str:
    if isinstance(value, tuple):
        return "; ".join(map(format_cell, value))
    if isinstance(value, float):
        return "timeout" if math.isinf(value) else f"{value:,.{0 if abs(value) >= 10 else 1 if abs(value) >= 0.95 else 2}f}"
    return f"{value:,}" if isinstance(value, int) else str(value)


def print_table(header: Row, rows: Iterable[Row]) -> None:
    for row in header, ["---"] * len(header), *rows:
        print(f"| {' | '.join(map(format_cell, row))} |")
    print()


def compute_spread(values: Iterable[float]) -> tuple[float, ...]:
    """Returns the values that half, 90% and all of values do not exceed."""
    ordered = sorted(values)
    return tuple(float(ordered[math.ceil(fraction * len(ordered)) - 1]) for fraction in (0.5, 0.9, 1))


def compute_change(window: Event, *path: str) -> float:
    before, after = window["before"], window["after"]
    for name in path:
        before, after = before[name], after[name]
    return float(after - before)


def compute_rate(window: Event, *path: str) -> float:
    return compute_change(window, *path) / compute_change(window, "time")


class Results:
    def __init__(self, directory: Path, seeder: Path) -> None:
        self.directory, self.seeder = directory, seeder
        self.events: dict[str, list[Event]] = collections.defaultdict(list)
        for path in sorted(directory.rglob("machine*.jsonl")):
            for event in map(json.loads, path.read_text().splitlines()):
                self.events[event["kind"]].append(event)
        if not self.events["run"]:
            raise BenchmarkError(f"{directory} has no measurements")
        self.reports = {event["name"]: event["report"] for event in self.events["report"]}
        # Each machine has one event for a window.
        self.windows: dict[str, list[Event]] = collections.defaultdict(list)
        for event in sorted(self.events["window"], key=lambda event: float(event["time"])):
            self.windows[event["name"]].append(event)
        self.traces = {disk["name"]: DiskTrace(path, disk["groups"]) for disk in self.events["disk"] for path in directory.rglob(f"{disk['name']}.trace.gz")}

    def list_servers(self, name: str) -> Iterator[tuple[int, Event]]:
        """Yields each server, and the window of its machine."""
        for window in self.windows[name]:
            for index in window["after"]["servers"]:
                yield int(index), window

    def get_bounds(self, name: str) -> tuple[float, float]:
        """By the client's clock."""
        window = self.windows[name][0]
        return window["before"]["time"] + window["clock_offset"], window["after"]["time"] + window["clock_offset"]

    def select_events(self, kind: str, name: str) -> list[Event]:
        start_time, end_time = self.get_bounds(name)
        return [event for event in self.events[kind] if start_time <= event["time"] <= end_time]

    def divide_disk_times(self, name: str, start_time: float, end_time: float) -> dict[int, Shares]:
        """Returns the shares of each server's disk. The paused server is omitted."""
        return {
            index: self.traces[window["after"]["servers"][str(index)]["disk"]].divide_time(
                start_time - window["clock_offset"], end_time - window["clock_offset"]
            )
            for index, window in self.list_servers(name)
            if index != PAUSED_SERVER or not name.startswith("fault")
        }

    def list_phases(self) -> Iterator[Row]:
        for name in dict.fromkeys(event["name"] for event in sorted(self.events["phase"], key=lambda event: float(event["time"]))):
            times = {
                event.get("server", "client"): math.inf if event["seconds"] is None else event["seconds"]
                for event in self.events["phase"]
                if event["name"] == name
            }
            yield name, *compute_spread(times.values()), max(times, key=times.__getitem__)

    def compute_rebuild_rate(self, name: str) -> float:
        """Live writes reach all disks equally, so the median disk's written bytes estimate them."""
        rates = {index: compute_rate(window, "servers", str(index), "emulator", "nonzero_write_bytes") for index, window in self.list_servers(name)}
        return (rates[REPLACED_SERVER] - statistics.median(rates.values())) / 1e6

    def list_latencies(self) -> Iterator[Row]:
        for name, report in self.reports.items():
            total, operations = report["total"], report["total"].get("operations") or {}
            worst = max(operations, key=lambda operation: float(operations[operation]["p99_ms"]), default="")
            yield (
                name,
                float(total["all"]["rate"]),
                float(total["all"]["p50_ms"]),
                f"{format_cell(float(total['worst_p99_ms']))} ({worst})",
                tuple(
                    float(max(p99s)) for group in OPERATION_GROUPS.values() if (p99s := [operations[name]["p99_ms"] for name in group if name in operations])
                ),
                total["all"]["failed"],
                report["wrong_answers"],
                float(report.get("longest_outage", {}).get("seconds", 0)),
                self.compute_rebuild_rate(name) if name in self.windows else "",
            )

    def list_healing(self) -> Iterator[Row]:
        for name in self.windows:
            # The first second may show a cached status from before the window.
            samples = [event for event in self.select_events("status", name) if "phase" in event["replaced"] and event["time"] > self.get_bounds(name)[0] + 1]
            if len(samples) < 2 or all(sample["replaced"]["phase"] == "idle" for sample in samples):
                continue
            first, last, heal = samples[0], samples[-1], samples[-1]["replaced"]
            record_rate = (heal["repaired_objects"] - first["replaced"]["repaired_objects"]) / (last["time"] - first["time"])
            voting_seconds = next((sample["time"] - self.get_bounds(name)[0] for sample in samples if sample["replaced"]["voting"]), "no")
            yield name, heal["phase"], voting_seconds, record_rate, f"{heal.get('progress', 0):.2%}", heal.get("eta_ns", 0) / 3600e9

    def list_disk_times(self) -> Iterator[Row]:
        for name in self.windows:
            start_time, end_time = self.get_bounds(name)
            shares = self.divide_disk_times(name, start_time, end_time)
            replaced = shares.pop(REPLACED_SERVER)
            yield name, *map(round, average_shares(list(shares.values()), 100 / (end_time - start_time)))
            if not name.startswith(("healthy", "restart")):
                yield f"{name}, rebuilt disk", *map(round, average_shares([replaced], 100 / (end_time - start_time)))

    def list_owners(self) -> Iterator[Row]:
        for name in self.windows:
            disks = [owners for event in self.select_events("load", name) for server, owners in event["owners"].items() if server != f"server{REPLACED_SERVER}"]
            shares = {owner: sum(disk.get(owner, 0) for disk in disks) / len(disks) for owner in {owner for disk in disks for owner in disk}}
            if shares:
                yield name, ", ".join(f"{owner} {share:.0%}" for owner, share in sorted(shares.items(), key=lambda item: -item[1]) if share >= 0.005)

    def list_machine_times(self) -> Iterator[Row]:
        ticks_per_second = os.sysconf("SC_CLK_TCK")
        for name, all_windows in self.windows.items():
            windows, servers = [window for window in all_windows if window["after"]["servers"]], list(self.list_servers(name))

            def count_cores(*states: str, windows: list[Event] = windows) -> tuple[float, ...]:
                return compute_spread(sum(compute_rate(window, "ticks", state) for state in states) / ticks_per_second for window in windows)

            late_count, count = (
                sum(compute_change(window, "servers", str(index), "emulator", counter) for index, window in servers) for counter in ("late_timers", "timers")
            )
            scrapes = [event["seconds"] for event in self.select_events("scrape", name) if event["server"] != PAUSED_SERVER]
            yield (
                name,
                count_cores("user", "nice", "system", "irq", "softirq"),
                compute_spread(max(0, compute_rate(window, "servers", str(index), "ticks")) / ticks_per_second for index, window in servers),
                count_cores("steal"),
                compute_spread(compute_rate(window, "sent_bytes") / 1e6 for window in windows),
                compute_spread(window["after"]["servers"][str(index)]["resident_bytes"] / 1e9 for index, window in servers),
                compute_spread(size / 1e9 for size in statuses[-1]["evicted_bytes"]) if (statuses := self.select_events("status", name)) else "",
                compute_spread(scrapes) if scrapes else "",
                f"{late_count / max(1, count):.1%}",
            )

    def list_flash_use(self) -> Iterator[Row]:
        """The rates of the body caches are those between the first and the last scrape of a window."""
        for name in self.windows:
            rates: dict[str, float] = collections.defaultdict(float)
            servers = [(str(index), window) for index, window in self.list_servers(name) if index not in (PAUSED_SERVER, REPLACED_SERVER)]
            scrapes = [event for event in self.select_events("scrape", name) if event.get("body_cache")]
            if not scrapes or "flash" not in servers[0][1]["after"]["servers"][servers[0][0]]:
                continue
            for index in {event["server"] for event in scrapes}:
                samples = [event for event in scrapes if event["server"] == index]
                for counter, value in samples[-1]["body_cache"].items() if len(samples) > 1 else ():
                    rates[counter] += (value - samples[0]["body_cache"][counter]) / (samples[-1]["time"] - samples[0]["time"])
            yield (
                name,
                *(rates[counter] for counter in ("hits_total", "misses_total", "read_errors_total")),
                rates["written_bytes_total"] / 1e6,
                statistics.median(compute_rate(window, "servers", index, "flash", "device_bytes") for index, window in servers) / 1e6,
                max(window["after"]["servers"][index]["flash"]["descriptors"] for index, window in servers),
            )

    def attribute_requests(self, name: str, requests: list[Request], uses_holder: bool) -> list[Shares]:
        """A GET reads its holder's disk. Other requests, and GETs whose holder is paused or rebuilt, get the mean of all disks."""
        holders = run_command(self.seeder, "holders", input_text="".join(f"{request.key}\n" for request in requests)).split()
        attributed = []
        for request, position in zip(requests, map(int, holders), strict=True):
            shares = self.divide_disk_times(name, request.start_time, request.start_time + request.seconds)
            if not name.startswith("healthy"):
                del shares[REPLACED_SERVER]
            holder = self.events["status"][0]["positions"].index(position)
            means = average_shares([shares[holder]] if uses_holder and holder in shares else list(shares.values()), 1)
            attributed.append(collections.defaultdict(float, zip((*CLASSES, IDLE), means, strict=True)))
        return attributed

    def list_slowest_requests(self) -> Iterator[Row]:
        for name in self.windows:
            for path in self.directory.rglob(f"{name}.requests.gz"):
                requests = sorted(read_requests(path, self.get_bounds(name)[0]), key=lambda request: -request.seconds)
                for group, operations in OPERATION_GROUPS.items():
                    selected = [request for request in requests if request.operation in operations]
                    if slowest := selected[: len(selected) // 100]:
                        means = average_shares(self.attribute_requests(name, slowest, uses_holder=group == "GET"), 1000)
                        yield f"{name}: {group}", round(sum(means)), *map(round, means)


def print_report(directory: Path, seeder: Path) -> None:
    """Raises BenchmarkError after the report if an answer was wrong or a shard was corrupt."""
    results = Results(directory, seeder)
    events, run = results.events, results.events["run"][0]
    print(f"{run['version']}: {run['record_count']:,} records a disk, seed {run['seed']}, {run['rate']} requests/s, {len(events['run'])} machines\n")
    for disk in events["disk"][:1]:
        print(f"Index of a disk: {disk['index_bytes'] / 1e9:.2f} GB, or {disk['index_bytes'] / run['record_count']:.0f} B a record with its extents.")
    print(f"It may fill {max((status['index']['index_memory_bytes'] for status in events['status']), default=0) / 1e9:.2f} GB of memory.\n")
    print_table(("Phase, seconds", "Half", "90%", "Last", "Last server"), results.list_phases())
    latency_header = (
        "Load",
        "Requests/s",
        "Median, ms",
        "Worst p99, ms",
        f"p99 of {'; '.join(OPERATION_GROUPS)}",
        "Failed",
        "Wrong",
        "Unwritable, s",
        "Rebuild, MB/s",
    )
    print_table(latency_header, results.list_latencies())
    print_table(("Healing", "Last phase", "Votes after, s", "Objects/s", "Progress", "Its own estimate, h"), results.list_healing())
    print_table(("Mean disk, % of the time", *CLASSES, IDLE), results.list_disk_times())
    print_table(("Owners of the scheduled disk time", "Shares"), results.list_owners())
    machine_header = (
        "Median; 90%; last machine",
        *("Busy cores", "Server's cores", "Stolen cores", "Sent, MB/s", "Resident, GB", "Index read again, GB", "Scrape, s", "Late timers"),
    )
    print_table(machine_header, results.list_machine_times())
    if flash_rows := list(results.list_flash_use()):
        flash_header = "Flash", "The set's cache hits/s", "Misses/s", "Read errors/s", "Written, MB/s", "Median device's writes, MB/s", "Most descriptors"
        print_table(flash_header, flash_rows)
    print_table(("Slowest 1%: mean ms, and the disk's work meanwhile", "Latency", *CLASSES, IDLE), results.list_slowest_requests())
    for text in dict.fromkeys(event["text"] for event in events["error"]):
        print(f"Error: {text}")
    wrong_answers = [example for report in results.reports.values() for example in report.get("wrong_answer_examples") or []]
    corrupt_count = max((status["corrupt_count"] for status in events["status"]), default=0)
    if wrong_answers or corrupt_count:
        raise BenchmarkError(f"corrupt_count={corrupt_count}, wrong answers: {wrong_answers[:5]}")
