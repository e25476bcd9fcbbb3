"""Measurements of healing beyond those of scenarios.py. Each run_* function returns a result for the JSON report."""
import signal
import time

from processes import sleep, wait_until
from scenarios import (PAUSED_SERVER, REPLACED_SERVER, PipelineRun, compute_rebuilt_bytes, count_errors, divide_counters, enable_delay,
                       fill_caches, start_rebuild, subtract_counters, sum_counters)

# None selects the configured limits.
CURVE_DUTY_CYCLES = 0.01, 0.04, 0.08, None, 1
CURVE_STEP_SECONDS, CURVE_SETTLE_SECONDS = 18, 3


def average_sources(counters, seconds):
    sources = [disk for index, disk in enumerate(counters) if index not in (PAUSED_SERVER, REPLACED_SERVER)]
    return divide_counters(sum_counters(sources), len(sources) * seconds)


def run_curve(cluster, rate):
    """The fault of scenarios.run_fault, at each of CURVE_DUTY_CYCLES."""
    cluster.wait_until_healthy()
    arguments, warm_up_report = fill_caches(cluster, cluster.cold_key_count)
    start_rebuild(cluster)
    cluster.set_duty_cycle(CURVE_DUTY_CYCLES[0])
    starts = [index * CURVE_STEP_SECONDS for index in range(len(CURVE_DUTY_CYCLES))]
    windows = " ".join(f"--window step{start}={start + CURVE_SETTLE_SECONDS}s-{start + CURVE_STEP_SECONDS}s" for start in starts)
    run = PipelineRun(cluster, f"{arguments} {windows}", rate, len(starts) * CURVE_STEP_SECONDS)
    window_counters = []
    with enable_delay(cluster):
        run.sleep_until(0)
        cluster.servers[PAUSED_SERVER].send_signal(signal.SIGSTOP)
        for start, duty_cycle in zip(starts, CURVE_DUTY_CYCLES):
            if start > 0:
                cluster.set_duty_cycle(duty_cycle)
            run.sleep_until(start + CURVE_SETTLE_SECONDS)
            before, start_time = cluster.get_counters(), time.monotonic()
            run.sleep_until(start + CURVE_STEP_SECONDS)
            window_counters.append((subtract_counters(cluster.get_counters(), before), time.monotonic() - start_time))
        cluster.servers[PAUSED_SERVER].send_signal(signal.SIGCONT)
        report = cluster.wait_for_report(run.generator)
    cluster.set_duty_cycle(None)
    points = [{
        "duty_cycle": duty_cycle, "mb_per_second": round(compute_rebuilt_bytes(counters) / seconds / 1e6, 1),
        "worst_p99_ms": window["worst_p99_ms"], "p99_ms": {name: operation["p99_ms"] for name, operation in window["operations"].items()},
        "per_source_second": average_sources(counters, seconds), "target_per_second": divide_counters(counters[REPLACED_SERVER], seconds),
    } for duty_cycle, window, (counters, seconds) in zip(CURVE_DUTY_CYCLES, report["windows"], window_counters)]
    return {"curve": points, **count_errors([warm_up_report, report])}


def run_scrub(cluster, _):
    """Sweeps all disks without client load."""
    cluster.wait_until_healthy()
    cluster.evict_all_files()
    with enable_delay(cluster):
        before, start_time = cluster.get_counters(), time.monotonic()
        start_bytes = cluster.get_heal_status(REPLACED_SERVER)["sweep"]["verified_bytes"]
        cluster.run_admin_command("heal", "sweep")
        wait_until(lambda: cluster.get_heal_status(REPLACED_SERVER)["sweep"]["pending_requests"] == 0, 400, "the end of the sweep")
        seconds = time.monotonic() - start_time
        counters = subtract_counters(cluster.get_counters(), before)
    verified_bytes = cluster.get_heal_status(REPLACED_SERVER)["sweep"]["verified_bytes"] - start_bytes
    return {"rates": {"verified_mb_per_second": round(verified_bytes / seconds / 1e6, 1), "seconds": round(seconds, 1)},
            "per_disk_second": divide_counters(counters[REPLACED_SERVER], seconds)}


def run_rebuild(cluster, _):
    """Rebuilds a disk without client load, from its replacement to the state healthy, and checks each ETA from 10% on."""
    cluster.wait_until_healthy()
    cluster.evict_all_files()
    samples = []

    def sample_progress():
        samples.append({"seconds": round(time.monotonic() - start_time, 1), **cluster.get_heal_status(REPLACED_SERVER)})
        sleep(0.5)
        return samples[-1]["phase"] == "idle"

    with enable_delay(cluster):
        cluster.replace_disk(REPLACED_SERVER)
        cluster.set_delay(True)
        before, start_time = cluster.get_counters(), time.monotonic()
        wait_until(sample_progress, 400, "the end of the rebuild")
        cluster.wait_until_healthy()
        seconds = time.monotonic() - start_time
        counters = subtract_counters(cluster.get_counters(), before)
    eta_ratios = [sample.get("eta_ns", 0) / 1e9 / (seconds - sample["seconds"]) for sample in samples if seconds / 10 <= sample["seconds"] < seconds - 3]
    first_extent_sample = next(sample for sample in samples if sample["phase"] in ("healing extents", "idle"))
    extent_bytes = samples[-1]["repaired_bytes"] - first_extent_sample["repaired_bytes"]
    return {"rates": {
        "seconds": round(seconds, 1), "mb_per_second": round(compute_rebuilt_bytes(counters) / seconds / 1e6, 1),
        "records_per_second": round(first_extent_sample["repaired_objects"] / first_extent_sample["seconds"]),
        "extent_mb_per_second": round(extent_bytes / (samples[-1]["seconds"] - first_extent_sample["seconds"]) / 1e6, 1),
        "min_eta_ratio": round(min(eta_ratios), 2), "max_eta_ratio": round(max(eta_ratios), 2),
    }, "per_source_second": average_sources(counters, seconds), "target_per_second": divide_counters(counters[REPLACED_SERVER], seconds),
        "samples": [{name: sample.get(name) for name in ("seconds", "phase", "progress", "eta_ns", "repaired_objects", "repaired_bytes")} for sample in samples]}
