"""Scenarios with degraded peer links. They need root, `ip` and /dev/net/tun, and run in a private network namespace."""

import base64
import fcntl
import heapq
import itertools
import json
import multiprocessing
import os
import random
import re
import select
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypedDict, Unpack

from cluster import Cluster, ClusterOptions, check_result, check_setup, wait_until
from host import enter_network_namespace, run_ip
from s3 import ACCESS_KEY, BUCKET, SECRET_KEY, send_unsigned_get

MEGABIT = 125_000  # bytes
SERVER_LIMITS = {"GOMAXPROCS": "2", "GOMEMLIMIT": "800MiB"}
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


@dataclass
class LinkFault:
    """Applies to each direction separately. Times are in seconds."""

    delay: float = 0
    jitter: float = 0  # upper limit of a uniform further delay; the packets of a connection keep their order
    loss_share: float = 0
    bytes_per_second: float = 0  # shared by all peers; 0 is unlimited
    max_queue_delay: float = 0.1
    max_packet_size: int = 1 << 16
    directions: tuple[str, ...] = ("inbound", "outbound")


class LinkFaultFields(TypedDict, total=False):
    loss_share: float
    bytes_per_second: float
    max_packet_size: int


class PacketRelay:
    """Relays the packets of peer_port through a TUN device. The server with the highest index accepts all its connections there."""

    def __init__(self, peer_port: int, mtu: int = 9000) -> None:
        enter_network_namespace()
        self.peer_port, self.device = peer_port, os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH22x", b"relay", IFF_TUN | IFF_NO_PI))
        for setting, value in ("relay/route_localnet", 1), ("relay/accept_local", 1), ("relay/rp_filter", 0), ("all/rp_filter", 0):
            Path("/proc/sys/net/ipv4/conf", setting).write_text(str(value))
        run_ip(
            f"link set relay up mtu {mtu} txqueuelen 10000",
            "route add 127.0.0.1 dev relay src 127.0.0.1 table 100",
            "rule add priority 30000 lookup local",
            "rule del priority 0",
            *(f"rule add priority 10 iif lo {field} {peer_port} lookup 100" for field in ("sport", "dport")),
        )
        self.fault_receiver, self.fault_sender = multiprocessing.Pipe(False)
        multiprocessing.get_context("fork").Process(target=self.relay_packets, daemon=True).start()

    def set_fault(self, **fields: Unpack[LinkFaultFields]) -> None:
        self.fault_sender.send(LinkFault(**fields))

    def relay_packets(self) -> None:
        last_due_times: dict[bytes, float]
        idle_times: dict[str, float]
        pending: list[tuple[float, int, bytes]]
        fault, pending, sequence, idle_times, last_due_times = LinkFault(), [], itertools.count(), {}, {}
        while True:
            timeout = max(0, pending[0][0] - time.monotonic()) if pending else None
            readable = select.select([self.device, self.fault_receiver.fileno()], [], [], timeout)[0]
            if self.fault_receiver.fileno() in readable:
                fault = self.fault_receiver.recv()
            for _ in range(64):
                try:
                    packet = os.read(self.device, 1 << 16)
                except BlockingIOError:
                    break
                ports, due_time = packet[20:24], time.monotonic()
                direction = "inbound" if int.from_bytes(ports[2:], "big") == self.peer_port else "outbound"
                if direction in fault.directions:
                    if len(packet) > fault.max_packet_size or random.random() < fault.loss_share:
                        continue
                    if fault.bytes_per_second:
                        if idle_times.get(direction, 0) - due_time > fault.max_queue_delay:
                            continue
                        due_time = idle_times[direction] = max(due_time, idle_times.get(direction, 0)) + len(packet) / fault.bytes_per_second
                    due_time += fault.delay + random.random() * fault.jitter
                due_time = last_due_times[ports] = max(due_time, last_due_times.get(ports, 0))
                heapq.heappush(pending, (due_time, next(sequence), packet))
            while pending and pending[0][0] <= time.monotonic():
                os.write(self.device, heapq.heappop(pending)[2])


def start_relayed_cluster(cluster: Cluster, server_count: int, **options: Unpack[ClusterOptions]) -> PacketRelay:
    """Returns the relay of the peer links of the last server."""
    relay = PacketRelay(cluster.get_port(server_count - 1) + 1)
    cluster.environment |= SERVER_LIMITS
    cluster.start_cluster(server_count, **options)
    return relay


def start_bench(cluster: Cluster, workload: str, servers: Sequence[int], *arguments: object) -> subprocess.Popen[bytes]:
    endpoints = ",".join(f"http://127.0.0.1:{cluster.get_port(server)}" for server in servers)
    return subprocess.Popen(
        [cluster.binary, "bench", workload, "--phase", "run", "--json", "--endpoint", endpoints, "--bucket", BUCKET, *map(str, arguments)],
        env=cluster.environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )


def restart_with_empty_disks(cluster: Cluster, server: int) -> list[Path]:
    """Returns the paths of the disks, which stay out of service until replace_disks."""
    cluster.require_healthy()
    cluster.stop_servers([server], signal.SIGTERM)
    paths = sorted(cluster.get_disk_path(server).parent.glob("disk*"))
    for path in paths:
        shutil.rmtree(path)
        path.mkdir()
    cluster.start_server(server)
    time.sleep(4)
    return paths


def replace_disks(cluster: Cluster, server: int, paths: list[Path]) -> None:
    for path in paths:
        is_replaced = wait_until(lambda: cluster.run_command("disk", "replace", f"server{server}", path).returncode == 0 or any(path.iterdir()), 20)
        check_setup(is_replaced, f"`disk replace` of {path.name} to succeed within 20 s", "failures")


def count_repaired_objects(cluster: Cluster, server: int) -> int:
    """Asks the server itself, because its peers may take it for unreachable."""
    headers = {"Authorization": "Basic " + base64.b64encode(f"{ACCESS_KEY}:{SECRET_KEY}".encode()).decode()}
    response = send_unsigned_get(cluster.get_port(server), "/-/metrics", headers)
    check_setup(response.status == 200, f"the metrics of server{server}", response)
    return int(sum(map(float, re.findall(r"^skerry_heal_repaired_objects_total{.*} (\S+)$", response.body.decode(), re.M))))


def read_relayed_bytes() -> int:
    return next(int(line.split()[1]) for line in Path("/proc/self/net/dev").read_text().splitlines() if "relay:" in line)


def measure_rebuild(cluster: Cluster, relay: PacketRelay, megabits_per_second: int, expected_count: int, timeout: float) -> tuple[bool, str]:
    """Replaces the disks of the last server. Returns whether it rebuilt expected_count objects within timeout seconds, and a description."""
    server = max(cluster.processes)
    relay.set_fault()
    paths = restart_with_empty_disks(cluster, server)
    relay.set_fault(bytes_per_second=megabits_per_second * MEGABIT)
    initial_bytes, start_time = read_relayed_bytes(), time.monotonic()
    replace_disks(cluster, server, paths)
    is_reached = wait_until(lambda: count_repaired_objects(cluster, server) >= expected_count, timeout, 2)
    description = (
        f"{count_repaired_objects(cluster, server)} objects rebuilt in {time.monotonic() - start_time:.0f} s, "
        f"in which the link carried {(read_relayed_bytes() - initial_bytes) / 1e6:.0f} MB; "
        f"problems: {sorted({problem['kind'] for problem in cluster.get_status().get('problems') or []})}"
    )
    return is_reached, description


def test_rebuild_over_slow_link(cluster: Cluster) -> None:
    """A rebuild over a slow link must progress at about the rate of the link, and not discard what it receives.

    One disk at 10 Mbit/s stands for 12 disks at 100 Mbit/s. The link can carry all 1,000 objects in 105 s."""
    relay = start_relayed_cluster(cluster, 8)
    cluster.load_objects(1000, "128KiB")
    is_reached, description = measure_rebuild(cluster, relay, 200, 1000, 40)
    check_setup(is_reached, "1000 objects to be rebuilt within 40 s at 200 Mbit/s", description)
    is_reached, description = measure_rebuild(cluster, relay, 10, 400, 160)
    check_result(is_reached, "400 of 1000 objects of 128 KiB to be rebuilt within 160 s at 10 Mbit/s", description)


def test_rebuild_expires_leases(cluster: Cluster) -> None:
    """No lease may expire while only healing saturates the link of a server. The link has 10 Mbit/s and a queue of 100 ms."""
    server = 15
    relay = start_relayed_cluster(cluster, 16)
    cluster.load_objects(600, "128KiB")
    paths = restart_with_empty_disks(cluster, server)
    relay.set_fault(bytes_per_second=10 * MEGABIT)

    def count_expiries() -> int:
        return sum(cluster.read_log(peer).count("lease expired") for peer in cluster.processes)

    initial_count = count_expiries()
    time.sleep(30)
    check_setup(count_expiries() == initial_count, "no lease expiry in 30 s without healing", count_expiries() - initial_count)
    replace_disks(cluster, server, paths)
    time.sleep(30)
    check_result(count_expiries() == initial_count, "no lease expiry in 30 s of healing", f"{count_expiries() - initial_count} expiries")


def check_latency_beside_fault(cluster: Cluster, **fault: Unpack[LinkFaultFields]) -> None:
    """Compares the latency through the other servers, from 10 s after the start of fault, with that of a simultaneous cluster without it."""
    data_flags = "--keys", 2000, "--manifests", 200, "--files", 2, "--file-size", "16MiB"
    relay = start_relayed_cluster(cluster, 8)
    control = Cluster(cluster.binary, cluster.source_directory, cluster.directory.parent / "control", cluster.get_port(8))
    control.environment |= SERVER_LIMITS
    control.directory.parent.mkdir()
    try:
        control.start_cluster(8)
        for target in cluster, control:
            target.run_bench("pipeline", "--phase", "load", *data_flags)
        relay.set_fault(**fault)
        benches = [
            start_bench(target, "pipeline", range(7), "--rate", 400, "--warm-up", "10s", "--duration", "40s", *data_flags) for target in (cluster, control)
        ]
        actual, normal = (json.loads(bench.communicate(timeout=100)[0])["total"] for bench in benches)
    finally:
        control.stop_servers(list(control.processes))
    check_setup(normal["all"]["p99_ms"] < 50, "a p99 below 50 ms without the fault", normal["all"]["p99_ms"])
    violations = []
    for name, operation in actual["operations"].items():
        normal_p99 = normal["operations"][name]["p99_ms"]
        exceeds_p99 = operation["count"] >= 500 and operation["p99_ms"] > 1.5 * normal_p99 + 40  # The 40 ms allow for scheduling noise.
        if exceeds_p99 or operation["max_ms"] > 1500 + normal["all"]["max_ms"]:
            violations.append(f"{name} p99={operation['p99_ms']:.0f} ms (control: {normal_p99:.0f} ms) max={operation['max_ms']:.0f} ms")
    check_result(not violations, "each operation's p99 within 1.5 times that of the control, and no delay above 1.5 s", "; ".join(violations))


def test_lossy_peer_is_readmitted(cluster: Cluster) -> None:
    """Requests through other servers must keep avoiding a server whose links lose 30% of their packets."""
    check_latency_beside_fault(cluster, loss_share=0.3)


def test_mtu_mismatch_peer_is_readmitted(cluster: Cluster) -> None:
    """Requests through other servers must keep avoiding a server whose switch port drops packets of the full MTU of 9,000 bytes."""
    check_latency_beside_fault(cluster, max_packet_size=8950)
