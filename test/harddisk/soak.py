"""The cold workload for a long time, beside every kind of background work."""
import base64
import collections
import os
import re
import statistics

from clusters import SERVER_COUNT, send_http_request
from scenarios import MIB, PipelineRun, enable_delay, fill_caches

WINDOW_SECONDS = 10
# The disks hold about 0.5 GB each, so this cycle verifies as many bytes per second as the default does on a disk with 5 TB.
SETTINGS = "heal:\n  sweep_cycle: 2m\n  tombstone_age: 2m\n"
METRICS = {"scrubbed_bytes": "skerry_sweep_verified_bytes_total", "purged_tombstones": "skerry_gc_purged_tombstones_total",
           "removed_extents": "skerry_gc_removed_extents_total"}
ACTIVITIES = "checkpoints", "compacted_segments", *METRICS


class LogObserver:
    """Counts a disk's checkpoints, each of which replaces the catalog, and its compacted segments, which are deleted."""

    def __init__(self, directory):
        self.directory = directory
        self.catalog_time, self.segments = self.read_state()

    def read_state(self):
        return (self.directory / "catalog").stat().st_mtime_ns, set(self.directory.glob("*.log"))

    def count_changes(self):
        catalog_time, segments = self.read_state()
        changes = collections.Counter(checkpoints=int(catalog_time != self.catalog_time), compacted_segments=len(self.segments - segments))
        self.catalog_time, self.segments = catalog_time, segments
        return changes


def sum_metrics(cluster):
    credentials = base64.b64encode(f"{cluster.access_key}:{cluster.secret_key}".encode()).decode()
    text = "\n".join(send_http_request(port, "GET", "/-/metrics", headers={"Authorization": f"Basic {credentials}"})[1] for port in cluster.ports)
    return collections.Counter({name: sum(map(float, re.findall(rf"(?m)^{metric}{{.*}} (\S+)$", text))) for name, metric in METRICS.items()})


def run_soak(cluster, rate):
    """The pipeline deletes only inline objects, so this also creates and deletes an object of 1 MiB every 2 s."""
    arguments, warm_up_report = fill_caches(cluster, cluster.cold_key_count)
    seconds = 60 * cluster.options.soak_minutes
    windows = " ".join(f"--window at{start}={start}s-{start + WINDOW_SECONDS}s" for start in range(0, seconds, WINDOW_SECONDS))
    run = PipelineRun(cluster, f"{arguments} {windows}", rate, seconds)
    with enable_delay(cluster):
        with run.measure_window():
            observers = [LogObserver(disk.mount_point / "log") for disk in cluster.disks]
            metrics_before = sum_metrics(cluster)
            changes_by_window = collections.defaultdict(collections.Counter)
            for second in range(seconds):
                run.sleep_until(second)
                if second % 2 == 0:
                    cluster.send_s3_request("PUT", f"soak/{second // 2}", body=os.urandom(MIB))
                else:
                    cluster.send_s3_request("DELETE", f"soak/{second // 2}")
                for observer in observers:
                    changes_by_window[second // WINDOW_SECONDS] += observer.count_changes()
        activity = sum(changes_by_window.values(), sum_metrics(cluster) - metrics_before)
        result = run.wait_for_result([warm_up_report])
    window_p99s = [window["worst_p99_ms"] for window in cluster.wait_for_report(run.generator)["windows"]]
    return result | {
        "rates": {"median_window_p99_ms": round(statistics.median(window_p99s)), "max_window_p99_ms": round(max(window_p99s)),
                  **{f"{name}_per_disk": round(activity[name] / SERVER_COUNT) for name in ACTIVITIES}},
        "windows": [{"worst_p99_ms": p99, **changes_by_window[index]} for index, p99 in enumerate(window_p99s)],
    }
