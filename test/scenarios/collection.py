"""Scenarios for background work that rewrites or frees stored data: moves, transcoding and garbage collection."""

import collections
import contextlib
import json
import os
import signal
import socket
import time
from collections.abc import Callable, Iterator
from typing import cast

from cluster import Cluster, JsonObject, Result, check_result, check_setup, count_responses, map_concurrently, wait_until
from host import build_fault_binary, enter_mount_namespace, run_program
from s3 import BUCKET, KIB, MIB, Request, Response, open_connection, write_request

# These are the defaults of a server with 32 GiB or more. Half of stream_buffers serves uploads.
BUFFER_CONFIG = "memory: {stream_buffers: 2GiB, request_buffers: 2GiB}\n"
UPLOAD_BUFFER_MIB = 1024
SLOW_STRIPE_SECONDS = 3
# With 8 disks and parity 2, an extent has 5 data shards, and 6 after transcoding.
SERVERS, TRANSCODED_DATA_SHARDS = range(8), 6
OBJECT_AGE_SECONDS = 26 * 3600


def get_layout(cluster: Cluster) -> JsonObject:
    return cast(JsonObject, cluster.get_status()["layout"])


def list_extents(cluster: Cluster, key: str) -> list[JsonObject]:
    return cast(list[JsonObject], json.loads(cluster.run_command("locate", "--json", f"{BUCKET}/{key}").stdout).get("extents", []))


def measure_container_bytes(cluster: Cluster, server: int) -> int:
    total_bytes = 0
    for path in cluster.get_disk_path(server).glob("extents/*/*.container"):
        with contextlib.suppress(FileNotFoundError):
            total_bytes += path.stat().st_blocks * 512
    return total_bytes


def start_stalled_uploads(cluster: Cluster, server: int, upload_count: int) -> list[socket.socket]:
    """Returns connections that have each sent 1 MiB of a PUT, for which server holds a stripe buffer."""
    port, body, connections = cluster.get_port(server), bytes(32 * MIB), []
    for index in range(upload_count):
        connections.append(open_connection(port, timeout=60))
        connections[-1].sendall(Request("PUT", f"stalled/{index}", body).encode_head(port) + body[:MIB])
        time.sleep(0.005)
    return connections


def describe_damage(cluster: Cluster, key: str, expected_body: bytes) -> str | None:
    """Returns None if a GET returns expected_body, and otherwise the results of range GETs of 1 MiB."""
    response = cluster.get_object(key)
    if response.body == expected_body:
        return None
    range_counts = {"correct": 0, "206 with wrong bytes": 0, "failed": 0}
    for offset in range(0, len(expected_body), MIB):
        piece = cluster.send_request(Request("GET", key, headers={"range": f"bytes={offset}-{offset + MIB - 1}"}))
        is_correct = piece.body == expected_body[offset : offset + MIB]
        range_counts["failed" if piece.status != 206 else "correct" if is_correct else "206 with wrong bytes"] += 1
    extent_bytes = sum(extent["size"] for extent in list_extents(cluster, key))
    return f"key={key} size={len(expected_body)} extent_bytes={extent_bytes} GET: {response}; ranges: {range_counts}"


def move_objects(cluster: Cluster, has_stalled_uploads: bool, stops_servers: bool, set_size: int = 4) -> list[str]:
    """Doubles a cluster with stored objects, and returns describe_damage for each object that is not intact afterwards."""
    added_servers = range(set_size, 2 * set_size)
    failing_servers = added_servers[-1 if set_size < 8 else -2 :]  # From 8 disks on, an extent has a spare shard.
    # The low duty cycle only makes the copy of one extent last long enough to inject the fault during it.
    cluster.start_cluster(set_size, extra_config=BUFFER_CONFIG + "heal: {garbage_grace: 1s, min_duty_cycle: 0.02, max_duty_cycle: 0.02}\n")
    body = os.urandom(48 * MIB)
    keys = [f"sample{index}.bam" for index in range(10)]
    for key in keys:
        cluster.put_object(key, body)
    cluster.require_command("cluster", "add", "--servers", set_size, "--yes")
    upload_count = UPLOAD_BUFFER_MIB // set_size if has_stalled_uploads else 0
    connections_by_server = map_concurrently(lambda server: start_stalled_uploads(cluster, server, upload_count), range(set_size))
    time.sleep(SLOW_STRIPE_SECONDS)
    cluster.start_servers(added_servers)
    has_started = wait_until(lambda: measure_container_bytes(cluster, added_servers[0]) >= 4 * MIB // set_size, 45, 0.02)
    check_setup(has_started, "a copy to start within 45 s", get_layout(cluster))
    for connections in connections_by_server:
        for connection in connections[:2]:
            connection.close()
    has_advanced = wait_until(lambda: measure_container_bytes(cluster, added_servers[0]) >= 32 * MIB // set_size, 20, 0.02)
    check_setup(has_advanced, "the copy to advance", get_layout(cluster))
    if stops_servers:
        cluster.stop_servers(failing_servers)
    time.sleep(3)
    for connections in connections_by_server:
        for connection in connections:
            connection.close()
    if stops_servers:
        cluster.start_servers(failing_servers)
    cluster.require_healthy()
    cluster.require_command("heal", "throttle", "--min", 1, "--max", 1)
    check_setup(wait_until(lambda: not get_layout(cluster)["remaining_slots"], 60, 1), "the move to end", get_layout(cluster))
    damage = [description for key in keys if (description := describe_damage(cluster, key, body))]
    if damage:
        damage.append(f"state={cluster.get_status()['state']}")
    cluster.destroy_cluster()
    return damage


def test_move_truncates_stored_object(cluster: Cluster) -> None:
    """A move must keep every byte of a stored object, also if a destination server fails while uploads hold most stripe buffers."""
    for control in {"has_stalled_uploads": False, "stops_servers": True}, {"has_stalled_uploads": True, "stops_servers": False}:
        damage = move_objects(cluster, **control)
        check_setup(not damage, f"intact objects with {control}", damage)
    damage = move_objects(cluster, has_stalled_uploads=True, stops_servers=True)
    check_result(not damage, "intact objects after `cluster add`", damage)


@contextlib.contextmanager
def run_on_previous_day(cluster: Cluster, extra_config: str = "") -> Iterator[Callable[[list[str], bytes], list[Response]]]:
    """Runs a new cluster of cluster.fault_binary on tmpfs disks, with clocks that are 26 hours behind. Yields a function that stores objects."""
    cluster.initialize_cluster(len(SERVERS), extra_config=extra_config)
    for server in SERVERS:
        run_program("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", cluster.get_disk_path(server))
        variables = {"SKERRY_TEST_INJECTION_PATH": str(cluster.directory / f"clock{server}")}
        cluster.start_server(server, binary=cluster.fault_binary, variables=variables)
    cluster.create_bucket()
    for server in SERVERS:
        (cluster.directory / f"clock{server}.request").write_text(json.dumps({"ClockOffset": -OBJECT_AGE_SECONDS * 10**9}))
    time.sleep(5)
    yield lambda keys, body: map_concurrently(lambda key: cluster.require_success(Request("PUT", key, body, clock_offset=-OBJECT_AGE_SECONDS)), keys, 3)
    cluster.stop_servers(list(cluster.processes), signal.SIGTERM)


def measure_used_ratio(cluster: Cluster, server: int = 0) -> float:
    usage = os.statvfs(cluster.get_disk_path(server))
    return round(1 - usage.f_bavail / usage.f_blocks, 2)


def restart_with_used_ratio(cluster: Cluster, used_ratio: float, filler_mib: int = 0) -> None:
    """Resizes the disks so that the fullest has used_ratio, and starts the tested binary. A file of filler_mib enlarges each disk."""
    for server in SERVERS if filler_mib else []:
        run_program("fallocate", "-l", f"{filler_mib}M", cluster.get_disk_path(server) / "filler")
    usages = [os.statvfs(cluster.get_disk_path(server)) for server in SERVERS]
    used_bytes = max((usage.f_blocks - usage.f_bavail) * usage.f_frsize for usage in usages)
    for server in SERVERS:
        run_program("mount", "-o", f"remount,size={int(used_bytes / used_ratio)}", cluster.get_disk_path(server))
    cluster.start_servers(SERVERS)
    cluster.require_healthy()


def count_transcoded_objects(cluster: Cluster, keys: list[str]) -> int:
    extent_lists = map_concurrently(lambda key: list_extents(cluster, key), keys, 3)
    return sum({extent["data_shards"] for extent in extents} == {TRANSCODED_DATA_SHARDS} for extents in extent_lists)


def test_transcoding_fills_disks(cluster: Cluster) -> None:
    """Transcoding must leave clients the space to write, although its originals are freed only after the grace period."""

    def sample_puts(duration: float) -> tuple[bool, str]:
        states: collections.Counter[str]
        responses, states, deadline = [], collections.Counter(), time.monotonic() + duration
        while time.monotonic() < deadline:
            responses.append(cluster.send_request(Request("PUT", "manifest.json", bytes(KIB))))
            states[cluster.get_status()["state"]] += 1
            time.sleep(1)
        description = f"{count_responses(responses)} states={dict(states)} used_ratio={measure_used_ratio(cluster)}"
        return all(response.status != 507 for response in responses), description

    enter_mount_namespace()
    cluster.fault_binary = build_fault_binary(cluster)
    keys = [f"sample{index}.bam" for index in range(130)]
    with run_on_previous_day(cluster) as put_objects:
        put_objects(keys, os.urandom(8 * MIB))
    restart_with_used_ratio(cluster, 0.72)
    # Transcoding starts 60 s after the servers.
    has_space, description = sample_puts(10)
    check_setup(has_space or count_transcoded_objects(cluster, keys), "no 507 before transcoding", description)
    has_space_later, description = sample_puts(80)
    transcoded_count = count_transcoded_objects(cluster, keys)
    check_setup(transcoded_count, "transcoding to start within 90 s", description)
    check_result(
        has_space and has_space_later, "no 507 for PUTs of 1 KiB to disks that clients have filled to 72%", f"{description} transcoded_count={transcoded_count}"
    )


def run_with_control(cluster: Cluster, run_case: Callable[[Cluster, bool], Result]) -> list[Result]:
    """Returns the results of run_case(cluster, has_trigger) without and with the trigger, on two concurrent clusters."""
    enter_mount_namespace()
    control = Cluster(cluster.binary, cluster.source_directory, cluster.directory.parent / "control", cluster.get_port(len(SERVERS)))
    control.directory.parent.mkdir()
    control.fault_binary = cluster.fault_binary = build_fault_binary(cluster)
    return map_concurrently(lambda case: run_case(*case), [(control, False), (cluster, True)])


def test_outage_prevents_transcoding(cluster: Cluster) -> None:
    """A healthy set that is over 70% full must transcode the objects that were written while one of its servers was down."""

    def run_case(cluster: Cluster, has_outage: bool) -> bool:
        keys = [f"sample{index}.bam" for index in range(140)]
        with run_on_previous_day(cluster) as put_objects:
            cluster.stop_servers([3] if has_outage else [], signal.SIGTERM)
            put_objects(keys, os.urandom(8 * MIB))
        restart_with_used_ratio(cluster, 0.72)
        return wait_until(lambda: count_transcoded_objects(cluster, keys[:40]), 130, 10)

    has_control_started, has_started = run_with_control(cluster, run_case)
    check_setup(has_control_started, "transcoding without the outage", "no transcoded object")
    check_result(has_started, "transcoding to start within 130 s", f"none; state={cluster.get_status()['state']} used_ratio={measure_used_ratio(cluster)}")


def test_restart_ends_transcoding(cluster: Cluster) -> None:
    """After a restart, transcoding must continue with the objects that its pass had not reached."""
    keys = [f"sample{index}.bam" for index in range(40)]
    min_count = len(keys) - len(SERVERS)  # A restart may lose one unfinished copy on each server.

    def run_case(cluster: Cluster, restarts_cluster: bool) -> int:
        with run_on_previous_day(cluster, "heal: {garbage_grace: 1s}\n") as put_objects:
            put_objects(keys, os.urandom(8 * MIB))
            put_objects([f"work/{index}" for index in range(1100)], b"small")  # The index then has a second page.
        restart_with_used_ratio(cluster, 0.74, filler_mib=200)
        cluster.require_command("heal", "throttle", "--min", 0.02, "--max", 0.02)
        initial_bytes = measure_container_bytes(cluster, 0)
        has_started = wait_until(lambda: measure_container_bytes(cluster, 0) > initial_bytes + 4 * MIB, 80, 0.05)
        check_setup(has_started, "transcoding to start", f"used_ratio={measure_used_ratio(cluster)}")
        if restarts_cluster:
            cluster.restart_cluster()
        cluster.require_command("heal", "throttle", "--min", 1, "--max", 1)
        wait_until(lambda: count_transcoded_objects(cluster, keys) >= min_count, 90, 10)
        return count_transcoded_objects(cluster, keys)

    control_count, transcoded_count = run_with_control(cluster, run_case)
    check_setup(control_count >= min_count, f"at least {min_count} transcoded objects without the restart", control_count)
    check_result(
        transcoded_count >= min_count,
        f"at least {min_count} transcoded objects 90 s after the restart",
        f"transcoded_count={transcoded_count} control_count={control_count} used_ratio={measure_used_ratio(cluster)}",
    )


def test_downloads_retain_transcoded_original(cluster: Cluster) -> None:
    """Downloads that begin after an object was transcoded must not keep its former extents from being freed."""

    def run_case(cluster: Cluster, has_downloads: bool) -> float:
        """Returns the space of the object after transcoding, relative to its initial space."""
        with run_on_previous_day(cluster, "heal: {garbage_grace: 1s}\n") as put_objects:
            # Transcoding needs 2.7 times the object's size, and 14 MiB more, of the 159 MiB that each disk has free.
            put_objects(["reference.fa"], os.urandom(32 * MIB))
        restart_with_used_ratio(cluster, 0.72, filler_mib=380)
        connections: collections.deque[socket.socket]
        initial_bytes, connections = measure_container_bytes(cluster, 0), collections.deque()

        def wait_with_downloads(is_reached: Callable[[], object], timeout: float) -> bool:
            """Starts a download every 2 s, and abandons it 4 s later."""

            def poll_condition() -> object:
                if has_downloads:
                    connections.append(open_connection(cluster.get_port(1)))
                    write_request(connections[-1], Request("GET", "reference.fa"))
                if len(connections) > 2:
                    connections.popleft().close()
                return is_reached()

            return wait_until(poll_condition, timeout, 2)

        is_transcoded = wait_with_downloads(lambda: count_transcoded_objects(cluster, ["reference.fa"]), 150)
        check_setup(is_transcoded, "a transcoded object", f"used_ratio={measure_used_ratio(cluster)}")
        wait_with_downloads(lambda: measure_container_bytes(cluster, 0) <= initial_bytes, 80)
        return round(measure_container_bytes(cluster, 0) / initial_bytes, 2)

    control_ratio, space_ratio = run_with_control(cluster, run_case)
    check_setup(control_ratio <= 1, "the original to be freed without downloads", f"space_ratio={control_ratio}")
    check_result(space_ratio <= 1, "the original to be freed within 80 s", f"space_ratio={space_ratio} control_ratio={control_ratio}")


def test_failed_disk_delays_collection(cluster: Cluster) -> None:
    """The extents of deleted objects must be freed about 15 s plus garbage_grace later, also while a running server has a failed disk."""

    def delete_objects(has_failed_disk: bool) -> int:
        """Returns the MiB that remain in the containers of the intact disks after at most 60 s."""

        def measure_remaining_mib() -> int:
            return sum(measure_container_bytes(cluster, server) for server in SERVERS[:-1]) // MIB

        cluster.start_cluster(len(SERVERS), extra_config="heal: {garbage_grace: 1s}\n")
        keys, body = [f"sample{index}.bam" for index in range(80)], os.urandom(2 * MIB)
        for key in keys:
            cluster.put_object(key, body)
        if has_failed_disk:
            cluster.get_disk_path(SERVERS[-1]).rename(cluster.directory / "failed-disk")
        else:
            cluster.stop_servers(SERVERS[-1:])
        time.sleep(12)
        cluster.delete_keys(keys)
        wait_until(lambda: not measure_remaining_mib(), 60, 1)
        remaining_mib = measure_remaining_mib()
        cluster.destroy_cluster()
        return remaining_mib

    remaining_mib = delete_objects(has_failed_disk=False)
    check_setup(not remaining_mib, "empty containers while a server is stopped", f"remaining_mib={remaining_mib}")
    remaining_mib = delete_objects(has_failed_disk=True)
    check_result(not remaining_mib, "empty containers 60 s after the deletion of all objects", f"remaining_mib={remaining_mib}")
