"""A set with a lock quorum but no write quorum."""

import collections
import json
import os
import random
import threading
import time
from pathlib import Path

from cluster import Cluster, check_result, check_setup, map_concurrently
from host import enter_network_namespace, require_programs, run_program
from s3 import BUCKET, KIB, Request

SERVER_COUNT, BUSY_KEY_COUNT, OUTAGE_SECONDS = 8, 48, 45
MAX_MEGABYTES_PER_SECOND = 150  # The clients send at most 7 MB/s.
BODY = os.urandom(128 * KIB)


def limit_peer_links(cluster: Cluster) -> None:
    """Limits each direction of each peer port to 1 Gbit/s, which permits more than one such interface per server."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for server in range(SERVER_COUNT):
        for class_number, direction in enumerate(("sport", "dport"), 2 * server + 1):
            commands += [
                f"class add dev lo parent 1: classid 1:{class_number} htb rate 1gbit burst 1m cburst 1m quantum 65536",
                f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip {direction} {cluster.get_port(server) + 1} 0xffff flowid 1:{class_number}",
            ]
    for command in commands:
        run_program("tc", *command.split())


def read_loopback_bytes() -> int:
    return next(int(line.split()[1]) for line in Path("/proc/self/net/dev").read_text().splitlines() if "lo:" in line)


def measure_outage(cluster: Cluster, keys_by_set: dict[int, list[str]], removed_disk_count: int, seconds: int) -> tuple[bool, str]:
    """Removes disks of set 0 for a while. Returns whether every request for set 1 succeeded within 1.5 s and the traffic was bounded, and a summary."""
    paths = [Path(disk["path"]) for disk in cluster.list_disks() if disk["set"] == 0][-removed_disk_count:]
    for path in paths:
        path.rename(path.with_name("removed"))
    start_bytes, deadline = read_loopback_bytes(), time.monotonic() + seconds
    statuses, latencies = collections.Counter[int](), list[float]()

    def run_client(keys: list[str], is_measured: bool) -> None:
        while (start_time := time.monotonic()) < deadline:
            key = random.choice(keys)
            request = random.choice([Request("PUT", key, BODY[: 4 * KIB] if is_measured else BODY), Request("GET", key)])
            status = cluster.send_request(request, random.randrange(SERVER_COUNT)).status
            if is_measured:
                statuses[status] += 1
                latencies.append(time.monotonic() - start_time)
            time.sleep(0.1 if is_measured else 1)

    clients = [threading.Thread(target=run_client, args=([key], False)) for key in keys_by_set[0][:BUSY_KEY_COUNT]]
    clients += [threading.Thread(target=run_client, args=(keys_by_set[1], True)) for _ in range(6)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    megabytes_per_second = (read_loopback_bytes() - start_bytes) / seconds / 1e6
    for path in paths:
        path.with_name("removed").rename(path)
    cluster.require_healthy()
    latencies.sort()
    summary = (
        f"statuses={dict(statuses)} median_seconds={latencies[len(latencies) // 2]:.3f} max_seconds={latencies[-1]:.2f} "
        f"slow_count={sum(latency > 1.5 for latency in latencies)} megabytes_per_second={megabytes_per_second:.0f}"
    )
    return set(statuses) == {200} and latencies[-1] <= 1.5 and megabytes_per_second <= MAX_MEGABYTES_PER_SECOND, summary


def test_failed_rewrites_saturate_links(cluster: Cluster) -> None:
    """Requests for a set without a write quorum cause bounded traffic, and do not stall the keys of another set."""
    require_programs("tc")
    enter_network_namespace()
    limit_peer_links(cluster)
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(SERVER_COUNT, disk_count=2)
    keys_by_set: dict[int, list[str]] = {0: [], 1: []}

    def create_object(key: str) -> None:
        cluster.put_object(key, BODY)
        keys_by_set[json.loads(cluster.require_command("locate", f"{BUCKET}/{key}", "--json"))["set"]].append(key)

    map_concurrently(create_object, [f"manifest{index}" for index in range(130)])
    # With 4 of 8 disks there is no lock quorum either, so no recovery runs.
    is_unaffected, control = measure_outage(cluster, keys_by_set, 4, 20)
    check_setup(is_unaffected, "bounded traffic and latency while set 0 lacks 4 disks", control)
    is_unaffected, summary = measure_outage(cluster, keys_by_set, 3, OUTAGE_SECONDS)
    print(f"control: {control}; trigger: {summary}", flush=True)
    check_result(is_unaffected, "bounded traffic and latency while set 0 lacks 3 disks", summary)
