"""Scenarios that generate load or measure time. They run one at a time."""

import collections
import itertools
import json
import os
import random
import resource
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from cluster import Cluster, Skip, check_result, check_setup, count_responses, map_concurrently, measure_seconds, wait_until
from host import limit_cores, require_programs, run_program, start_proxy
from s3 import KIB, MIB, Request, Response, build_bulk_delete, open_connection, read_response, send_request, write_request


def pause_server(cluster: Cluster, server: int, seconds: float) -> None:
    cluster.signal_servers([server], signal.SIGSTOP)
    time.sleep(seconds)
    cluster.signal_servers([server], signal.SIGCONT)


def count_purged_tombstones(cluster: Cluster) -> int:
    return sum(disk.get("heal", {}).get("space", {}).get("purged_tombstones", 0) for disk in cluster.list_disks())


def probe_keys(cluster: Cluster, keys: list[str], is_done: Callable[[], object]) -> tuple[list[Response], float, str]:
    """Sends 20 GETs per second to server0 until is_done(). Returns the failed responses, the median latency and a summary."""

    def probe_key(key: str) -> tuple[Response, float]:
        start_time = time.monotonic()
        return cluster.send_request(Request("GET", key), timeout=5), time.monotonic() - start_time

    futures: list[Future[tuple[Response, float]]] = []
    with ThreadPoolExecutor(128) as pool:
        while not futures or not is_done():
            futures.append(pool.submit(probe_key, keys[len(futures) % len(keys)]))
            time.sleep(0.05)
    responses, latencies = zip(*(future.result() for future in futures), strict=False)
    failures, median_seconds = [response for response in responses if not response.is_success()], statistics.median(latencies)
    summary = f"{len(failures)} of {len(responses)} GETs failed {count_responses(failures)}, median {median_seconds * 1000:.0f} ms"
    return failures, median_seconds, summary


def measure_upload_traffic(cluster: Cluster, has_pauses: bool) -> tuple[float, str]:
    """Returns the peer bytes per object byte of single-part PUTs of 64 MiB on a new cluster, and a summary."""
    server_count, upload_count, chunk_count, chunk = 16, 12, 64, os.urandom(MIB)
    body = chunk * chunk_count
    cluster.start_cluster(server_count)

    def count_peer_bytes() -> float:
        return cluster.sum_metric("skerry_peer_sent_bytes_total", excluded_label='class="heal"')

    initial_bytes = count_peer_bytes()
    for index in range(upload_count):
        pause = threading.Thread(target=pause_server, args=(cluster, 4 + index, 0.4))
        port = cluster.get_port(index)  # A gateway that has just met a pause leaves a spare shard, so each is used once.
        with open_connection(port) as connection:
            connection.sendall(Request("PUT", f"key{index}", body).encode_head(port))
            for chunk_index in range(chunk_count):
                if has_pauses and chunk_index == chunk_count * 3 // 4:
                    pause.start()
                connection.sendall(chunk)
            response = read_response(connection)
        check_setup(response.is_success(), f"the PUT of key{index} to succeed", response)
        if has_pauses:
            pause.join()
            time.sleep(1)  # for the peers to see that the server is responsive again
    ratio = (count_peer_bytes() - initial_bytes) / (upload_count * len(body))
    summary = f"{ratio:.2f} per object byte, {cluster.sum_metric('skerry_extent_reencodings_total'):.0f} re-encodings in {upload_count} uploads"
    for index in range(upload_count):
        response = cluster.get_object(f"key{index}")
        check_result(response.body == body, f"the uploaded bytes of key{index}", response)
    cluster.destroy_cluster()
    return ratio, summary


def test_upload_reencoding(cluster: Cluster) -> None:
    """A pause of one server for 400 ms must not make the gateway read back and rewrite a large single-part upload.

    Each upload meets one pause. The traffic class `heal` is not counted, so that a spare shard may be left to healing."""
    control_ratio, control_summary = measure_upload_traffic(cluster, has_pauses=False)
    check_setup(control_ratio <= 1.6, "at most 1.6 peer bytes per object byte without pauses", control_summary)
    ratio, summary = measure_upload_traffic(cluster, has_pauses=True)
    check_result(
        ratio <= 1.25 * control_ratio,
        "at most 1.25 times the peer bytes of the same uploads without pauses",
        f"{ratio / control_ratio:.2f} times ({summary}; without pauses: {control_summary})",
    )


def test_bulk_delete_storm(cluster: Cluster) -> None:
    """Concurrent DeleteObjects requests may be delayed or refused, but must not fail unrelated GETs."""
    server_count, request_count = 16, 64
    limit_cores(4)
    cluster.start_cluster(server_count)
    keys = [f"manifest{index}" for index in range(50)]
    map_concurrently(lambda key: cluster.put_object(key, b"data"), keys)
    requests = [build_bulk_delete(f"work/{batch}/{index}" for index in range(1000)) for batch in range(request_count + 1)]
    control_seconds = measure_seconds(cluster.require_success, requests.pop())
    start_time = time.monotonic()
    with ThreadPoolExecutor(request_count) as pool:
        futures = [pool.submit(cluster.send_request, request, index % server_count, 60) for index, request in enumerate(requests)]
        failures, _, summary = probe_keys(cluster, keys, lambda: all(future.done() for future in futures))
    deleted_count = sum(len(future.result().find_all("Deleted")) for future in futures)
    summary += f"; {deleted_count} keys deleted in {time.monotonic() - start_time:.0f} s; one request alone took {control_seconds:.2f} s"
    check_result(not failures, f"no failed GET beside {request_count} DeleteObjects requests of 1,000 keys", summary)
    check_result(deleted_count >= 1000, "at least 1,000 deleted keys", summary)


def test_purge_503(cluster: Cluster) -> None:
    """PUTs of new keys must succeed while one server at a time pauses for up to 400 ms and the set purges tombstones."""
    cluster.start_cluster(8, extra_config="heal: {tombstone_age: 1s}\n")

    def create_tombstones() -> None:
        while not bench.done():
            key = f"deleted/{time.monotonic_ns()}"
            cluster.send_request(Request("PUT", key, b"data"))
            cluster.send_request(Request("DELETE", key))
            time.sleep(0.05)

    with ThreadPoolExecutor() as pool:
        bench = pool.submit(
            cluster.run_bench,
            "put",
            "--size",
            64,
            "--clients",
            256,
            "--duration",
            "30s",
            "--warm-up",
            "0s",
            "--attempts",
            1,
            "--timeout",
            "30s",
            "--json",
            servers=[0, 1],
        )
        pool.submit(create_tombstones)
        paused_servers = itertools.cycle(range(2, 8))
        while not bench.done():
            pause_server(cluster, next(paused_servers), random.uniform(0.15, 0.4))
            time.sleep(random.uniform(0.3, 0.5))
    report = json.loads(bench.result())
    check_result(not report["errors"], f"all {report['total']['all']['count']} PUTs to succeed", report["errors"])
    check_setup(count_purged_tombstones(cluster), "a purge during the PUTs", "purged_tombstones=0")


def test_purge_latency(cluster: Cluster) -> None:
    """A tombstone purge is background work, and must not raise the p99 of a steady load fivefold and above 100 ms."""
    limit_cores(4)
    cluster.start_cluster(8, extra_config="heal: {tombstone_age: 20s}\n")
    workload = "pipeline", "--keys", 2000, "--files", 2, "--file-size", "16MiB"
    cluster.run_bench(*workload, "--phase", "load")
    cluster.delete_keys([f"work/{index}" for index in range(64_000)])
    initial_count = count_purged_tombstones(cluster)
    report = json.loads(cluster.run_bench(*workload, "--phase", "run", "--rate", 2000, "--warm-up", "2s", "--duration", "46s", "--json"))
    purged_count = count_purged_tombstones(cluster) - initial_count
    check_setup(purged_count, "a purge during the load", "purged_tombstones is unchanged")
    latencies = [second["all"]["p99_ms"] for second in report["seconds"]]
    max_latency = max(100, 5 * statistics.median(latencies))
    check_result(
        max(latencies) <= max_latency,
        f"a p99 of at most {max_latency:.0f} ms in every second",
        f"{max(latencies):.0f} ms, against a median of {statistics.median(latencies):.0f} ms; purged_tombstones={purged_count}",
    )


def test_lost_group(cluster: Cluster) -> None:
    """Requests for a group without quorum must not delay or fail requests for a healthy group."""
    attempts_per_second = 833  # a gateway's 833 requests/s, a third of them for the lost group, with 3 attempts each
    duration, client_timeout = 12, 5
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < 8192:
        raise Skip(f"needs 8192 file descriptors, but the hard limit is {hard_limit}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster.start_cluster(4)
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    cluster.start_servers(range(4, 8))
    cluster.require_command("cluster", "wait")
    keys = [f"key{index}" for index in range(200)]
    map_concurrently(lambda key: cluster.put_object(key, b"data"), keys)
    cluster.stop_servers([6, 7])
    time.sleep(2)
    healthy_keys = [key for key, response in zip(keys, map_concurrently(cluster.get_object, keys, len(keys)), strict=False) if response.is_success()]
    lost_keys = sorted(set(keys) - set(healthy_keys))
    check_setup(healthy_keys and lost_keys, "keys in both groups", f"{len(healthy_keys)} readable keys")

    def request_lost_keys() -> collections.deque[socket.socket]:
        connections: collections.deque[socket.socket]
        connections, start_time = collections.deque(), time.monotonic()
        for index in range(attempts_per_second * duration):
            time.sleep(max(0, start_time + index / attempts_per_second - time.monotonic()))
            connections.append(open_connection(cluster.get_port(0)))
            write_request(connections[-1], Request("GET", lost_keys[index % len(lost_keys)]))
            if len(connections) > client_timeout * attempts_per_second:
                connections.popleft().close()
        return connections  # which stay open until the last probe has ended

    with ThreadPoolExecutor() as pool:
        sender = pool.submit(request_lost_keys)
        failures, median_seconds, summary = probe_keys(cluster, healthy_keys, sender.done)
    for connection in sender.result():
        connection.close()
    check_result(not failures and median_seconds < 0.1, "GETs of the healthy group to succeed, with a median below 100 ms", summary)


def test_list_uploads_delimiter(cluster: Cluster) -> None:
    """ListMultipartUploads with a delimiter must not read every upload below the common prefixes."""
    upload_count, client_count = 50_000, 16
    cluster.start_cluster(4)

    def create_uploads(client: int) -> None:
        with open_connection(cluster.get_port(client % 4)) as connection:
            for index in range(client, upload_count, client_count):
                write_request(connection, Request("POST", f"run{index % 3}/{index}", query={"uploads": ""}))
                response = read_response(connection)
                check_setup(response.is_success(), "CreateMultipartUpload to succeed", response)

    map_concurrently(create_uploads, range(client_count), client_count)
    page_seconds, delimiter_seconds = (
        min(measure_seconds(cluster.require_success, Request("GET", query={"uploads": ""} | query)) for _ in range(3)) for query in ({}, {"delimiter": "/"})
    )
    check_result(
        delimiter_seconds <= 5 * page_seconds,
        "3 common prefixes to take at most as long as 5 full pages",
        f"{delimiter_seconds * 1000:.0f} ms, against {page_seconds * 1000:.0f} ms for a page",
    )


def evict_index(cluster: Cluster, server: int) -> int:
    """Removes the index from the page cache, as a reboot does. Returns its size in bytes."""
    paths = list(cluster.get_disk_path(server).glob("index/*.sst"))
    for path in paths:
        with path.open("rb") as table:
            os.posix_fadvise(table.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return sum(path.stat().st_size for path in paths)


def test_cold_index(cluster: Cluster) -> None:
    """From 20 s after a rebooted cluster is healthy, lookups must not read the index from the device, which costs a seek each.

    Any cache may hold the index. If the warm-up applies only to hard disks, configure the disks as such here."""
    servers, lookup_count = range(4), 2000
    if run_program("stat", "--file-system", "--format=%T", cluster.directory.parent).strip() == "tmpfs":
        raise Skip("needs TMPDIR on a block device")
    cluster.start_cluster(len(servers))
    cluster.load_objects(100_000, 64)
    keys = cluster.list_keys()

    def count_device_bytes() -> int:
        return sum(cluster.read_process_counter(server, "io", "read_bytes") for server in servers)

    for _ in range(3):  # A compaction after the first reboot may rewrite this small index, and so cache it.
        cluster.stop_servers(servers, signal.SIGTERM)
        index_bytes = sum(evict_index(cluster, server) for server in servers)
        cluster.start_servers(servers)
        cluster.require_healthy()
        time.sleep(20)
        warm_up_bytes = count_device_bytes()
        map_concurrently(cluster.require_success, [Request("HEAD", key) for key in random.sample(keys, lookup_count)])
        lookup_bytes = count_device_bytes() - warm_up_bytes
        summary = f"{lookup_bytes // MIB} of {index_bytes // MIB} MiB; the servers had read {warm_up_bytes // MIB} MiB since their start"
        check_setup(warm_up_bytes + lookup_bytes > index_bytes / 10 > 0, "device reads of an evicted index", summary)
        check_result(lookup_bytes <= index_bytes / 10, f"{lookup_count} HEADs to read at most 10% of the index from the device", summary)


def measure_slowest_head(cluster: Cluster, *command: str) -> float:
    """Returns the longest latency of the HEAD requests that overlap the command."""
    latencies: list[float] = []
    with ThreadPoolExecutor(1) as pool:
        execution = pool.submit(cluster.require_command, *command)
        while not latencies or not execution.done():
            latencies.append(measure_seconds(cluster.require_success, Request("HEAD", "probe")))
            time.sleep(0.002)
    execution.result()
    return max(latencies)


def test_lock_listing(cluster: Cluster) -> None:
    """`skerry locks --contended`, which an open console repeats every 10 s, must not delay requests in proportion to the cache."""
    server_count, key_count = 4, 800_000
    cluster.start_cluster(server_count, extra_config="memory: {object_cache: 8GiB}\n")  # the default of a server with 128 GiB
    cluster.put_object("probe", b"data")

    def cache_keys(server: int) -> None:
        """Deletions with a false condition change nothing, and make the holders cache the locks."""
        for batch in range(key_count // server_count // 1000):
            response = cluster.send_request(build_bulk_delete((f"{server}/{batch}/{index}" for index in range(1000)), "<ETag>0</ETag>"), server)
            check_setup(response.status == 200, "200 for DeleteObjects", response.status)

    map_concurrently(cache_keys, range(server_count))
    time.sleep(5)  # for garbage collections to end
    control_seconds, listing_seconds = (
        statistics.median(measure_slowest_head(cluster, *command) for _ in range(7)) for command in (["peers"], ["locks", "--contended"])
    )
    max_seconds = 2 * control_seconds + 0.01
    check_result(
        listing_seconds <= max_seconds,
        f"no HEAD above {max_seconds * 1000:.0f} ms with {key_count // server_count} keys per server",
        f"{listing_seconds * 1000:.0f} ms, against {control_seconds * 1000:.0f} ms during `skerry peers`",
    )


def test_rotating_latch(cluster: Cluster) -> None:
    """A temporary lack of CPU time must not leave disks without seeks in the hard-disk mode, which batches uploads for 160 ms.

    TMPDIR must not be on a hard disk."""
    limit_cores(1)
    cluster.start_cluster(4)
    cluster.put_object("large", os.urandom(32 * MIB))
    body = os.urandom(200 * KIB)

    def measure_median_put() -> float:
        return statistics.median(map_concurrently(lambda index: measure_seconds(cluster.put_object, f"key{index}", body), range(120)))

    def download_with_busy_processes() -> None:
        busy_processes = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(12)]
        deadline = time.monotonic() + 15
        while time.monotonic() < deadline:
            map_concurrently(lambda index: cluster.get_object("large", index % 4).status, range(24), 24)
        for process in busy_processes:
            process.kill()
            process.wait()

    control_seconds = measure_median_put()
    max_seconds = max(2 * control_seconds, 0.1)
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:  # Not every period without CPU time changes the mode.
        download_with_busy_processes()
        if measure_median_put() > max_seconds:
            time.sleep(30)
            seconds = measure_median_put()
            check_result(
                seconds <= max_seconds,
                f"a median of at most {max_seconds * 1000:.0f} ms for PUTs of 200 KiB, 30 s after the load",
                f"{seconds * 1000:.0f} ms, against {control_seconds * 1000:.0f} ms before it",
            )


def test_pipeline_through_proxy_on_576_disks(cluster: Cluster) -> None:
    """`pipeline` through the shipped HAProxy on 48 servers of 12 disks must give no wrong answer and end `healthy`,
    while one server is paused for 30 s and a disk in one of its sets is rebuilt. It needs 100 ports. PIPELINE_RATE sets the requests per second.
    """
    require_programs("haproxy")
    server_count, rate = 48, os.environ.get("PIPELINE_RATE", "1000")
    cluster.start_cluster(server_count, disk_count=12)
    cluster.require_healthy()
    port = cluster.get_port(server_count)
    start_proxy(cluster, f"127.0.0.1:{port}", [f"127.0.0.1:{cluster.get_port(server)}" for server in range(server_count)], max_connections=9000)
    check_setup(wait_until(lambda: send_request(port, Request("HEAD")).is_success(), 20), "a working proxy", "errors for 20 s")
    workload = ["bench", "pipeline", "--endpoint", f"http://127.0.0.1:{port}", "--keys", "30000", "--files", "16", "--file-size", "16MiB"]
    cluster.require_command(*workload, "--phase", "load")
    cluster.require_healthy()
    disks = cluster.list_disks()
    replaced = disks[0]
    paused_server = next(int(disk["server"].removeprefix("server")) for disk in disks[1:] if disk["set"] == replaced["set"])

    report_path = cluster.directory / "pipeline.json"
    run_arguments = ["--phase", "run", "--rate", rate, "--warm-up", "0s", "--duration", "50s", "--output", str(report_path)]
    bench = subprocess.Popen([cluster.binary, *workload, *run_arguments], env=cluster.environment)
    time.sleep(10)
    with ThreadPoolExecutor() as pool:
        pause = pool.submit(pause_server, cluster, paused_server, 30)
        time.sleep(2)
        removed_path = cluster.directory / "removed-disk"
        os.rename(replaced["path"], removed_path)
        os.mkdir(replaced["path"])
        cluster.require_command("disk", "replace", replaced["server"], replaced["path"])
        check_setup(not pause.done() and bench.poll() is None, "a replacement during the pause and the load", "a later one")
    exit_code = bench.wait()
    shutil.rmtree(removed_path)
    check_setup(report_path.exists(), "the report of `skerry bench`", f"exit code {exit_code}")
    report = json.loads(report_path.read_text())
    is_correct = exit_code == 0 and not report["wrong_answers"] and not report["audit_failures"] and report["audited_keys"]
    check_result(is_correct, "no wrong answer", {name: report.get(name) for name in ("wrong_answer_examples", "audit_failures", "audited_keys", "errors")})
    check_result(cluster.wait_until_healthy(90), "a healthy cluster within 90 s of the load's end", cluster.get_status()["problems"])
    check_setup(cluster.sum_metric("skerry_heal_repaired_objects_total"), "a rebuild that repairs objects", "none")
