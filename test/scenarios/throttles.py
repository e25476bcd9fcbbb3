"""Scenarios for the write limit, the wait behind wrong secrets, and quotas during an outage."""

import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently
from disks import add_server_field
from host import limit_cores
from s3 import BUCKET, MIB, Credentials, Request


def test_resumed_server_ignores_new_quota(cluster: Cluster) -> None:
    """A server that was paused at the creation of a quota must enforce it, if it resumes while set 0 is stopped. The control has no pause."""
    keys = [f"key{index}" for index in range(24)]
    for paused_servers, check in ([], check_setup), ([7], check_result):
        cluster.start_cluster(4)
        cluster.require_command("cluster", "add", "--servers", 4, "--yes")
        cluster.start_servers(range(4, 8))
        cluster.require_command("cluster", "wait")
        map_concurrently(lambda key: cluster.put_object(key, b"x"), keys)
        cluster.signal_servers(paused_servers, signal.SIGSTOP)
        time.sleep(2)
        cluster.require_command("bucket", "quota", BUCKET, "1MiB")
        time.sleep(7)
        cluster.stop_servers(range(4))
        cluster.signal_servers(paused_servers, signal.SIGCONT)
        time.sleep(10)
        requests = [Request("PUT", key, bytes(2 * MIB)) for key in keys]
        peer_responses = map_concurrently(lambda request: cluster.send_request(request, 4), requests, len(keys))
        check_setup(any(response.status == 403 for response in peer_responses), "server4 to enforce the quota", count_responses(peer_responses))
        responses = map_concurrently(lambda request: cluster.send_request(request, 7), requests, len(keys))
        check(not any(response.is_success() for response in responses), "server7 to refuse PUTs of twice the quota", count_responses(responses))
        cluster.destroy_cluster()


def test_wrong_secret_fails_retries_of_skewed_client(cluster: Cluster) -> None:
    """A client whose clock is 60 s behind must overwrite a key in three attempts beside 350 clients with a wrong root secret. The control has 100."""
    cluster.start_cluster(4)

    def send_wrong_secret(stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            cluster.send_request(Request("GET", "sample", secret_key="wrong"))

    for client_count, check in (100, check_setup), (350, check_result):
        key, stop_event = f"manifest{client_count}", threading.Event()
        with ThreadPoolExecutor(client_count) as pool:
            try:
                for _ in range(client_count):
                    pool.submit(send_wrong_secret, stop_event)
                time.sleep(1)
                cluster.put_object(key, b"first")
                responses = [cluster.send_request(Request("PUT", key, b"second", clock_offset=-60)) for _ in range(3)]
            finally:
                stop_event.set()
        check(any(response.is_success() for response in responses), f"a successful attempt with {client_count=}", count_responses(responses))


def measure_median_latency(cluster: Cluster, workload: str, options: str, credentials: Credentials) -> float:
    """Runs workload through all servers for 12 s, and returns its median latency in milliseconds."""
    endpoints = ",".join(f"http://127.0.0.1:{cluster.get_port(server)}" for server in cluster.processes)
    options += f" --access-key={credentials['access_key']} --secret-key={credentials['secret_key']}"
    options += " --keys 500 --phase run --duration 12s --warm-up 3s --audit-keys 5 --attempts 1"
    result = cluster.run_command("bench", workload, "--endpoint", endpoints, "--bucket", BUCKET, *options.split())
    medians = re.findall(rf"^ *{workload} +\d+ +[\d.]+ +[\d.]+ +([\d.]+)", result.stdout, re.M)
    check_setup(medians, f"a report of {workload}", result.stderr[-300:])
    return float(medians[0])


def test_small_key_lifts_write_limit_for_flood(cluster: Cluster) -> None:
    """Beside one key's flood of PUTs, another's 100 PUTs/s of 100 KiB must not double the median latency of its GETs. In the control, they have 1 KiB."""
    limit_cores(5)
    get_medians, put_medians = [], []
    for size in "1KiB", "100KiB":
        cluster.initialize_cluster(6)
        add_server_field(cluster, "media: hdd")
        cluster.start_servers(range(6))
        cluster.create_bucket()
        cluster.run_bench("get", "--keys", 500, "--phase", "load")
        heavy_key, small_key = cluster.create_key(), cluster.create_key()
        with ThreadPoolExecutor() as pool:
            flood = pool.submit(measure_median_latency, cluster, "put", "--size 64KiB --prefix bulk --clients 1200", heavy_key)
            puts = pool.submit(measure_median_latency, cluster, "put", f"--size {size} --prefix small --rate 100", small_key)
            get_medians.append(measure_median_latency(cluster, "get", "--rate 200", small_key))
        flood.result()
        put_medians.append(puts.result())
        cluster.destroy_cluster()
    print(f"{get_medians=} {put_medians=}", flush=True)
    check_result(get_medians[1] < 2 * get_medians[0], "under twice the control's median GET latency", f"{get_medians=} {put_medians=} in ms")
