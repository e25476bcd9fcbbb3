"""Scenarios for the limits of listings and writes, for quotas and wrong secrets."""

import re
import signal
import statistics
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, measure_seconds
from disks import add_server_field
from host import limit_cores
from s3 import ACCESS_KEY, BUCKET, KIB, MIB, SECRET_KEY, Credentials, Request

# The quota coordinator of BUCKET among server0 to server7.
COORDINATOR = 1


def parse_operation_rate(report: str, operation: str) -> float:
    rates = re.findall(rf"^ *{operation} +\d+ +([\d.]+)", report, re.M)
    return float(rates[0]) if rates else 0.0


def test_small_listings_starve_beside_gets(cluster: Cluster) -> None:
    """300 clients that list one key must reach a tenth of the rate of 300 GET clients. In the control, they run without those."""
    limit_cores(4)
    cluster.start_cluster(8)
    for workload in "get", "list-one":
        cluster.run_bench(workload, "--keys", 2000, "--phase", "load")

    def measure_rate(workload: str) -> float:
        endpoint = f"http://127.0.0.1:{cluster.get_port(0)}"
        options = ["--keys", "2000", "--phase", "run", "--clients", "300", "--duration", "10s", "--warm-up", "1s"]
        return parse_operation_rate(cluster.run_command("bench", workload, "--endpoint", endpoint, "--bucket", BUCKET, *options).stdout, workload)

    control_rate = measure_rate("list-one")
    get_rate, listing_rate = map_concurrently(measure_rate, ["get", "list-one"])
    check_setup(control_rate > get_rate / 10 > 0, "listings alone to reach a tenth of get_rate", f"{control_rate=} {get_rate=}")
    check_result(listing_rate > get_rate / 10, "listings to reach a tenth of get_rate", f"{listing_rate=} {get_rate=} {control_rate=}")


def test_absent_quota_coordinator_delays_uploads(cluster: Cluster) -> None:
    """Far below a quota, a stopped coordinator must not triple the latency of uploads. In the control, another server is stopped."""
    body = bytes(2 * MIB)

    def measure_median_latency() -> float:
        return statistics.median(measure_seconds(cluster.put_object, f"key{index}", body) for index in range(15))

    for server, check in (2, check_setup), (COORDINATOR, check_result):
        cluster.start_cluster(8)
        cluster.require_command("bucket", "quota", BUCKET, "1GiB")
        normal_latency = measure_median_latency()
        cluster.stop_servers([server], signal.SIGTERM)
        time.sleep(2)
        latency = measure_median_latency()
        check(latency < 3 * normal_latency, f"at most three times {normal_latency=:.3f} s without server{server}", f"{latency:.3f} s")
        cluster.destroy_cluster()


def test_absent_quota_coordinator_fails_other_set(cluster: Cluster) -> None:
    """Far below a quota, uploads to set 1 must succeed while set 0 and the coordinator are stopped. The control has no quota."""
    for quota, check in ("none", check_setup), ("2GiB", check_result):
        cluster.start_cluster(4)
        cluster.require_command("cluster", "add", "--servers", 4, "--yes")
        cluster.start_servers(range(4, 8))
        cluster.require_command("cluster", "wait")
        cluster.require_command("bucket", "quota", BUCKET, quota)
        candidates = [f"key{index}" for index in range(100)]
        map_concurrently(lambda key: cluster.put_object(key, b"x", 4), candidates)
        time.sleep(6)
        cluster.stop_servers(range(4))
        time.sleep(2)
        probes = map_concurrently(lambda key: cluster.send_request(Request("PUT", key, b"x"), 4), candidates, 100)
        keys = [key for key, response in zip(candidates, probes, strict=True) if response.is_success()]
        check_setup(keys, "a writable key in set 1", count_responses(probes))
        latencies = [round(measure_seconds(cluster.put_object, keys[0], bytes(3 * MIB), 4), 2) for _ in range(3)]
        requests = [Request("PUT", keys[index % len(keys)], bytes(200 * KIB)) for index in range(1400)]
        responses = map_concurrently(lambda request: cluster.send_request(request, 4), requests, 700)
        check(
            all(response.is_success() for response in responses) and latencies[-1] < 1,
            "only successes from 700 clients, and under 1 s for a lone upload",
            f"{count_responses(responses)}; {latencies=}",
        )
        cluster.destroy_cluster()


def measure_failure_share(cluster: Cluster, workload: str, options: str, servers: Sequence[int], credentials: Credentials) -> float:
    """Runs workload for 10 s, and returns the share of its operations that failed."""
    endpoints = ",".join(f"http://127.0.0.1:{cluster.get_port(server)}" for server in servers)
    options += f" --access-key={credentials.get('access_key', ACCESS_KEY)} --secret-key={credentials.get('secret_key', SECRET_KEY)}"
    options += " --keys 2000 --phase run --duration 10s --warm-up 2s --audit-keys 5 --attempts 1"
    result = cluster.run_command("bench", workload, "--endpoint", endpoints, "--bucket", BUCKET, *options.split())
    rows = re.findall(rf"^ *{workload} +(\d+) .* (\d+) +\d+ +\d+$", result.stdout, re.M)
    check_setup(rows, f"a report of {workload}", result.stderr[-300:])
    return int(rows[0][1]) / int(rows[0][0])


def test_gets_fail_listings_of_other_key(cluster: Cluster) -> None:
    """One key's 100 listings of one entry per second must succeed beside another's 300 GET clients. The control has one GET client."""
    limit_cores(4)
    cluster.start_cluster(8)
    credentials = cluster.create_key()
    for workload in "get", "list-one":
        cluster.run_bench(workload, "--keys", 2000, "--phase", "load")
    for client_count, check in (1, check_setup), (300, check_result):
        with ThreadPoolExecutor() as pool:
            pool.submit(measure_failure_share, cluster, "get", f"--clients {client_count}", [0], Credentials())
            failure_share = measure_failure_share(cluster, "list-one", "--rate 100", [0], credentials)
        check(failure_share <= 0.02, f"at most 2% failed listings with {client_count=}", f"{failure_share:.0%}")


def test_write_bound_set_fails_small_keys(cluster: Cluster) -> None:
    """Two keys' 50 PUTs per second through server1 must succeed while a third saturates the hard disks through the others.

    In the control, both loads of server1 have the same key.
    """
    limit_cores(4)
    for has_two_keys, check in (False, check_setup), (True, check_result):
        cluster.initialize_cluster(6)
        add_server_field(cluster, "media: hdd")
        cluster.start_servers(range(6))
        cluster.create_bucket()
        first_key = cluster.create_key()
        second_key = cluster.create_key() if has_two_keys else first_key
        with ThreadPoolExecutor() as pool:
            pool.submit(measure_failure_share, cluster, "put", "--size 100KiB --prefix bulk --clients 250", [0, 2, 3, 4, 5], Credentials())
            futures = [
                pool.submit(measure_failure_share, cluster, "put", f"--size 100KiB --prefix small{index} --rate 50", [1], credentials)
                for index, credentials in enumerate([first_key, second_key])
            ]
        failure_shares = [round(future.result(), 2) for future in futures]
        check(max(failure_shares) <= 0.1, f"at most 10% failed PUTs with {has_two_keys=}", f"{failure_shares=}")
        cluster.destroy_cluster()


def test_removed_quota_returns_from_disk(cluster: Cluster) -> None:
    """A quota that was removed while server7 was stopped must not refuse writes after a restart without set 0. In the control, server7 was running."""
    keys = [f"key{index}" for index in range(16)]
    for stopped_servers, check in ([], check_setup), ([7], check_result):
        cluster.start_cluster(4)
        cluster.require_command("cluster", "add", "--servers", 4, "--yes")
        cluster.start_servers(range(4, 8))
        cluster.require_command("cluster", "wait")
        cluster.require_command("bucket", "quota", BUCKET, "1MiB")
        map_concurrently(lambda key: cluster.put_object(key, bytes(60 * KIB)), keys)
        time.sleep(7)
        cluster.stop_servers(stopped_servers, signal.SIGTERM)
        cluster.require_command("bucket", "quota", BUCKET, "none")
        time.sleep(7)
        cluster.stop_servers(list(cluster.processes))
        cluster.start_servers(range(4, 8))
        time.sleep(6)
        responses = map_concurrently(lambda key: cluster.send_request(Request("PUT", key, bytes(100 * KIB)), 4), keys, len(keys))
        check(any(response.is_success() for response in responses), "the keys of set 1 to be writable", count_responses(responses))
        cluster.destroy_cluster()


def test_wrong_secret_fails_overwrites(cluster: Cluster) -> None:
    """Sequential overwrites with a short root secret must succeed beside 300 local clients with a wrong one. The control writes new keys."""
    cluster.start_cluster(4)
    stop_event = threading.Event()

    def send_wrong_secret() -> None:
        while not stop_event.is_set():
            cluster.send_request(Request("GET", "sample", secret_key="wrong"))

    with ThreadPoolExecutor(300) as pool:
        try:
            for _ in range(300):
                pool.submit(send_wrong_secret)
            time.sleep(1)
            for keys, check in ([f"key{index}" for index in range(4)], check_setup), (["manifest"] * 5, check_result):
                responses = [cluster.send_request(Request("PUT", key, b"body")) for key in keys]
                messages = {message for response in responses for message in response.find_all("Message")}
                check(all(response.is_success() for response in responses), f"PUTs of {keys=} to succeed", f"{count_responses(responses)} {messages}")
        finally:
            stop_event.set()
