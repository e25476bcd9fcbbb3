"""Scenarios for the operator's maintenance work: sweeps, full disks, resizing and backups."""

import contextlib
import json
import os
import select
import signal
import socket
import threading
import time
from pathlib import Path
from unittest import mock

from cluster import Check, Cluster, Skip, check_result, check_setup, map_concurrently, wait_until
from disks import SECTOR_SIZE, describe_status, destroy_last_sector, list_segment_paths, put_batch
from host import enter_network_namespace, run_ip
from proxy import start_cluster_behind_proxy
from s3 import KIB, MIB, Request, open_connection, read_response, write_request


def destroy_next_sector(cluster: Cluster, server: int) -> None:
    """Fills the sector after the end of the log with random bytes. It holds no acknowledged entry."""
    path = list_segment_paths(cluster, server)[-1]
    end_offset = -(-len(path.read_bytes().rstrip(b"\0")) // SECTOR_SIZE) * SECTOR_SIZE
    with path.open("r+b") as segment:
        segment.seek(end_offset)
        segment.write(os.urandom(SECTOR_SIZE))


def corrupt_last_shard(cluster: Cluster, server: int) -> None:
    with max(cluster.get_disk_path(server).glob("extents/*/*.container")).open("r+b") as container:
        container.seek(len(container.read().rstrip(b"\0")) - MIB)
        container.write(bytes(512))


def cut_power(cluster: Cluster, servers: list[int], destroys_sector: bool) -> None:
    cluster.stop_servers(servers)
    for server in servers if destroys_sector else []:
        destroy_next_sector(cluster, server)
    cluster.start_servers(servers)


def test_destroyed_sector_drops_requested_sweep(cluster: Cluster) -> None:
    """A requested sweep must find a corrupt shard, also after a power loss that destroys the sector being written. The control destroys none."""

    def count_damaged_shards() -> int:
        return int(cluster.list_disks()[3]["heal"]["sweep"]["damaged_shards"])

    for check, destroys_sector in (check_setup, False), (check_result, True):
        cluster.start_cluster(4)
        time.sleep(5)  # The first sweep of a new disk has ended by then.
        for index in range(40):
            cluster.put_object(f"sample{index:02}.bam", os.urandom(6 * MIB))
        cluster.restart_cluster()
        corrupt_last_shard(cluster, 3)
        cluster.require_command("heal", "throttle", "--min", 0.01, "--max", 0.01)
        cluster.require_command("heal", "sweep")
        check_setup(not count_damaged_shards(), "a sweep that has not reached the corrupt shard", "a damaged shard")
        cut_power(cluster, [3], destroys_sector)
        cluster.require_healthy()
        cluster.require_command("heal", "throttle", "--min", 1, "--max", 1)
        check(
            wait_until(count_damaged_shards, 30, 1),
            "a damaged shard within 30 s",
            f"pending_sweeps={cluster.get_status()['healing']['pending_sweeps']} {describe_status(cluster)}",
        )
        cluster.destroy_cluster()


def test_destroyed_sector_drops_damage_reports(cluster: Cluster) -> None:
    """An unrepairable object must prevent `healthy`, also after a power loss that destroys the sector being written. The control destroys none."""
    for check, destroys_sector in (check_setup, False), (check_result, True):
        cluster.start_cluster(4)
        time.sleep(5)
        for index in range(40):
            cluster.put_object(f"sample{index:02}.bam", os.urandom(6 * MIB))
        cluster.restart_cluster()
        for server in range(4):
            corrupt_last_shard(cluster, server)
        cluster.require_command("heal", "sweep")
        check_setup(wait_until(lambda: "unrepairable_objects" in describe_status(cluster), 40), "an unrepairable object", describe_status(cluster))
        time.sleep(3)  # for the storage of the repair queue
        cut_power(cluster, list(range(4)), destroys_sector)
        is_healthy = cluster.wait_until_healthy(20)
        time.sleep(10)
        description = describe_status(cluster)
        response = cluster.get_object("sample39.bam")
        check_setup(response.status != 200, "an unreadable object", response)
        check(not is_healthy, "a state other than healthy", f"{description}; GET: {response}")
        cluster.destroy_cluster()


def test_refused_upload_fails_next_request_through_proxy(cluster: Cluster) -> None:
    """After a PUT with `Expect: 100-continue` is refused, its connection must be closed, announce its end, or serve the next request.

    The client acts as boto3 does: it omits the body, and reuses a connection that is still open. The control connects directly.
    """
    enter_network_namespace()
    proxy_port = start_cluster_behind_proxy(cluster)
    cluster.put_object("manifest", b"current")
    cluster.require_command("bucket", "quota", "genomes", "1MiB")
    upload = Request("PUT", "sample.bam", bytes(5 * MIB), headers={"expect": "100-continue"})
    check_setup(wait_until(lambda: cluster.send_request(Request("PUT", upload.key, upload.body)).status == 403, 10), "a quota", "no refusal")
    time.sleep(3)  # Every server enforces the quota by then.
    for check, port in (check_setup, cluster.get_port(0)), (check_result, proxy_port):
        failures = []
        for idle_seconds in 0, 0.01, 0.1, 0.3, 1, 3:
            with open_connection(port, 5) as connection:
                connection.sendall(upload.encode_head(port))
                refusal = read_response(connection, "PUT")
                check_setup(refusal.status == 403, "403 QuotaExceeded", refusal)
                if refusal.headers.get("connection") == "close" or select.select([connection], [], [], idle_seconds)[0]:
                    continue
                write_request(connection, Request("GET", "manifest"))
                if (response := read_response(connection)).status != 200:
                    failures.append(f"{idle_seconds=}: {response}")
        check(not failures, f"a successful GET after a refused PUT through {port=}", failures)


def measure_slowest_reads(port: int, stop_event: threading.Event) -> list[float]:
    """Repeats a GET on each of 16 connections until stop_event is set or it fails. Returns each connection's longest wait in seconds."""

    def repeat_reads(_: int) -> float:
        max_seconds, status = 0.0, 200
        with open_connection(port, 30) as connection:
            while status == 200 and not stop_event.wait(0.01):
                start_time = time.monotonic()
                write_request(connection, Request("GET", "manifest"))
                status = read_response(connection).status
                max_seconds = max(max_seconds, time.monotonic() - start_time)
        return round(max_seconds, 1)

    return map_concurrently(repeat_reads, range(16), 16)


def test_proxy_holds_requests_of_unreachable_server(cluster: Cluster) -> None:
    """Requests to a server that becomes unreachable must end within 3 s, also if new connections to it fail at once, as after an ICMP error.

    In the control, new connections time out.
    """
    enter_network_namespace()
    run_ip("rule add preference 100 lookup local", "rule delete preference 0")
    proxy_port = start_cluster_behind_proxy(cluster)
    cluster.put_object("manifest", b"current")
    silent_loss = f"preference 10 ipproto tcp sport {cluster.get_port(3)} blackhole"
    refused_route = f"preference 11 ipproto tcp dport {cluster.get_port(3)} unreachable"

    def add_rules(rules: list[str]) -> None:
        run_ip(*(f"rule add {rule}" for rule in rules))

    for check, rules in (check_setup, [silent_loss]), (check_result, [silent_loss, refused_route]):
        time.sleep(3)  # for the health checks of the proxy
        stop_event = threading.Event()
        threading.Timer(1, add_rules, [rules]).start()
        threading.Timer(5, stop_event.set).start()
        waits = measure_slowest_reads(proxy_port, stop_event)
        run_ip(*(f"rule delete {rule}" for rule in rules))
        check(max(waits) < 3, "no wait of 3 s", f"longest wait of each client in seconds: {sorted(waits)}")


def test_proxy_holds_requests_of_unreachable_draining_server(cluster: Cluster) -> None:
    """Uploads to a draining server that becomes unreachable must end within 20 s, also if new connections to it fail at once.

    In the control, new connections time out.
    """
    enter_network_namespace()
    run_ip("rule add preference 100 lookup local", "rule delete preference 0")
    proxy_port = start_cluster_behind_proxy(cluster)
    silent_loss = f"preference 10 ipproto tcp sport {cluster.get_port(3)} blackhole"
    refused_route = f"preference 11 ipproto tcp dport {cluster.get_port(3)} unreachable"
    for check, rules in (check_setup, [silent_loss]), (check_result, [silent_loss, refused_route]):
        cluster.require_healthy()
        time.sleep(5)  # for the health checks of the proxy
        connections = [open_connection(proxy_port) for _ in range(8)]
        for index, connection in enumerate(connections):  # The proxy selects the server with the fewest connections.
            connection.sendall(Request("PUT", f"sample{index}", b"data").encode_head(proxy_port))
        cluster.run_command("drain", "server3", "--wait", "2s")
        run_ip(*(f"rule add {rule}" for rule in rules))
        for connection in connections:
            with contextlib.suppress(ConnectionError):
                connection.sendall(b"data")
        deadline = time.monotonic() + 30
        held_count = sum(not select.select([connection], [], [], max(0, deadline - time.monotonic()))[0] for connection in connections)
        run_ip(*(f"rule delete {rule}" for rule in rules))
        check(not held_count, "no upload that waits for 30 s", f"{held_count=}")
        cluster.require_command("drain", "server3", "--cancel")


def test_drain_ignores_virtual_host_download(cluster: Cluster) -> None:
    """`drain` must wait for a virtual-host download whose key starts with "-/". The control has another key."""
    cluster.start_cluster(4, extra_config="s3:\n  domains: [s3.test]\n")
    for check, key in (check_setup, "x/sample.bam"), (check_result, "-/sample.bam"):
        cluster.put_object(key, bytes(64 * MIB))
        # Request puts the bucket into the path. With a virtual host, that first segment belongs to the key.
        first_segment, _, rest = key.partition("/")
        with open_connection(cluster.get_port(3)) as connection, mock.patch("s3.BUCKET", first_segment):
            write_request(connection, Request("GET", rest, headers={"host": "genomes.s3.test"}))
            status_line = connection.recv(12, socket.MSG_PEEK)
            check_setup(status_line == b"HTTP/1.1 200", "a running download", status_line)
            result = cluster.run_command("drain", "server3", "--wait", "8s")
            check(result.returncode == 1, f"a drain that waits for the download of {key=}", result.stdout)
        cluster.require_command("drain", "server3", "--cancel")


def wait_for_purge_preparation(cluster: Cluster) -> None:
    """Returns when all disks have replaced their catalogs within 0.3 s, as the checkpoint of a purge's first phase does."""
    paths = [cluster.get_disk_path(server) / "log" / "catalog" for server in cluster.processes]
    start_time = time.time()

    def is_prepared() -> bool:
        modification_times = [path.stat().st_mtime for path in paths]
        return min(modification_times) > max(start_time, max(modification_times) - 0.3)

    check_setup(wait_until(is_prepared, 60, 0.001), "a purge within 60 s", "no common checkpoint")


def count_stored_tombstones(cluster: Cluster, key: str) -> int:
    location = json.loads(cluster.run_command("locate", f"genomes/{key}", "--json").stdout)
    return sum(disk["state"] == "ok" for disk in location["disks"])


def crash_around_purge(cluster: Cluster, server_count: int, interrupts_purge: bool) -> str:
    """Kills server3 during or after a purge, lets the logs be compacted, and leaves a healthy cluster. Returns the key of an object."""
    cluster.start_cluster(server_count, extra_config="heal:\n  tombstone_age: 15s\n")
    kept_key = next(iter(put_batch(cluster, 50 * server_count, 128 * KIB)))  # These objects keep the oldest segment.
    deleted_keys = sorted(put_batch(cluster, 3000, 1))
    cluster.restart_cluster()
    # Disks take turns to purge at multiples of tombstone_age on the wall clock. The turn must not be that of server3.
    turn = int(time.time() + 20) // 15 + 1
    turn += -turn % server_count == 3
    time.sleep(15 * turn - 20 - time.time())
    cluster.delete_keys(deleted_keys)
    time.sleep(15 * turn - 0.5 - time.time())
    wait_for_purge_preparation(cluster)
    time.sleep(0.02 if interrupts_purge else 3)
    cluster.stop_servers([3])
    time.sleep(3)
    check_setup(not count_stored_tombstones(cluster, deleted_keys[-1]), "a purge that the other disks have completed", "a tombstone")
    cluster.start_server(3)
    cluster.require_healthy()
    cluster.require_command("heal", "sweep")  # It copies the tombstones of server3 back to the other disks.
    time.sleep(1.5)
    cluster.stop_servers([3], signal.SIGTERM)  # This postpones the next purge.
    tombstone_count = count_stored_tombstones(cluster, deleted_keys[-1])
    check_setup(tombstone_count == (server_count - 1) * interrupts_purge, "tombstones only after an interruption", tombstone_count)
    body = os.urandom(128 * KIB)
    map_concurrently(lambda _: cluster.put_object("manifest", body), range(1500), 1)
    time.sleep(35)  # for the compaction of the log
    cluster.start_server(3)
    cluster.require_healthy()
    return kept_key


def destroy_three_manifests(cluster: Cluster, server_count: int) -> None:
    """Emulates a power loss of all servers, while the first three are writing Pebble's manifest."""
    cluster.stop_servers(list(cluster.processes))
    for server in range(3):
        destroy_last_sector(max((cluster.get_disk_path(server) / "index").glob("MANIFEST-*")))
    cluster.start_servers(range(server_count))


def check_recovery_after_purge(cluster: Cluster, check: Check, interrupts_purge: bool) -> None:
    kept_key = crash_around_purge(cluster, 4, interrupts_purge)
    destroy_three_manifests(cluster, 4)
    check(
        wait_until(lambda: cluster.get_object(kept_key).status == 200, 30, 1),
        "an acknowledged object to be readable within 30 s of the restart",
        f"{cluster.get_object(kept_key)}; phases: {[disk['heal']['phase'] for disk in cluster.list_disks()]}; {describe_status(cluster)}; "
        f"disks with an incomplete log: {sum('does not reproduce the index' in cluster.read_log(server) for server in range(4))}",
    )
    cluster.destroy_cluster()


def test_interrupted_purge_lets_power_loss_stop_set(cluster: Cluster) -> None:
    """A set returns to service after a power loss that destroys the sector of Pebble's manifest that 3 of 4 disks are writing.

    Earlier, one server crashed during a purge of tombstones, and the cluster was healthy again. In the control, it crashed after that purge.
    """
    check_recovery_after_purge(cluster, check_setup, False)
    check_recovery_after_purge(cluster, check_result, True)


def test_paused_download_loses_its_end(cluster: Cluster) -> None:
    """A download must survive a pause of its client below 15 minutes, also if the server's kernel holds all remaining bytes.

    In the control, the object is too large for the socket buffers. With the default tcp_rto_max_ms, a pause of 440 s has the same effect.
    """
    enter_network_namespace()
    setting_path = Path("/proc/sys/net/ipv4/tcp_rto_max_ms")
    if not setting_path.exists():
        raise Skip("needs Linux 6.15")
    setting_path.write_text("5000")
    cluster.start_cluster(4)
    bodies = {size: os.urandom(size) for size in (64 * MIB, 200 * KIB, 300 * KIB)}
    connections = {size: open_connection(cluster.get_port(0)) for size in bodies}
    for size, body in bodies.items():
        cluster.put_object(f"sample{size}", body)
        write_request(connections[size], Request("GET", f"sample{size}"))
    time.sleep(140)
    responses = {size: read_response(connection) for size, connection in connections.items()}
    failures = {size: str(response) for size, response in responses.items() if response.body != bodies[size]}
    check_setup(64 * MIB not in failures, "a complete download of 64 MiB", failures)
    check_result(not failures, "complete downloads", f"errors by size: {failures}")


def test_drain_ignores_unsent_end_of_download(cluster: Cluster) -> None:
    """`drain` must wait for a paused download whose remaining bytes are in the server's kernel, because a reboot loses them.

    In the control, the object is too large for the socket buffers.
    """
    cluster.start_cluster(4)
    for check, size in (check_setup, 64 * MIB), (check_result, 200 * KIB):
        cluster.put_object("sample.bam", bytes(size))
        with open_connection(cluster.get_port(3)) as connection:
            write_request(connection, Request("GET", "sample.bam"))
            time.sleep(2)
            received_count = len(connection.recv(size, socket.MSG_PEEK))
            check_setup(received_count < size, "an incomplete download", f"{received_count=}")
            result = cluster.run_command("drain", "server3", "--wait", "8s")
            check(result.returncode == 1, f"a drain that waits for the download of {size=}", result.stdout)
        cluster.require_command("drain", "server3", "--cancel")


def test_sigterm_ignores_unsent_end_of_download(cluster: Cluster) -> None:
    """SIGTERM must wait up to s3.drain_timeout for a paused download whose remaining bytes are in the server's kernel.

    In the control, the object is too large for the socket buffers.
    """
    cluster.start_cluster(4)
    for check, size in (check_setup, 64 * MIB), (check_result, 200 * KIB):
        body = os.urandom(size)
        cluster.put_object("sample.bam", body)
        with open_connection(cluster.get_port(3)) as connection:
            write_request(connection, Request("GET", "sample.bam"))
            time.sleep(2)
            received_count = len(connection.recv(size, socket.MSG_PEEK))
            check_setup(received_count < size, "an incomplete download", f"{received_count=}")
            cluster.signal_servers([3], signal.SIGTERM)
            time.sleep(8)
            check(not cluster.has_exited(3), f"a server that waits for the download of {size=}", "an exit")
            response = read_response(connection)
            check(response.body == body, f"a complete download of {size=}", response)
            check(wait_until(lambda: cluster.has_exited(3), 15, 0.1), "an exit within 15 s of the download's end", "a running server")
        cluster.start_server(3)
        cluster.require_healthy()
