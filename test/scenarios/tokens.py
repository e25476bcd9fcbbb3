"""Scenarios for overlapping migration steps, quotas in an outage, and clients with wrong clocks."""

import signal
import threading
import time

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently
from host import require_programs
from inventories import delay_requests, start_step
from manual import extract_commands, run_commands, start_minio, write_inventory
from moves import add_servers
from s3 import BUCKET, KIB, MIB, Request, Response, open_connection, read_response, send_request


def test_running_copy_overwrites_object_after_switch(cluster: Cluster) -> None:
    """A `copy` that is still running at the switch must not change the destination after "All objects are equal.". The control starts it later."""
    require_programs("minio")
    copy_commands, switch_commands = (extract_commands(cluster, "migration.md", heading) for heading in ("Copy", "Switch"))
    cluster.start_cluster(4)
    minio_port = start_minio(cluster)
    for key in "manifest", "obsolete":
        check_setup(send_request(minio_port, Request("PUT", key, b"old")).is_success(), "a PUT to MinIO", "an error")
    time.sleep(1.1)  # The copy must have a later Last-Modified.
    for is_overlapping, check in (False, check_setup), (True, check_result):
        result = run_commands(cluster, copy_commands.strip() + " --overwrite")
        check_setup(result.returncode == 0, "the step Copy to succeed", result.stderr[-300:])
        is_delayed, is_released = threading.Event(), threading.Event()
        # The proxy delays the listing of the destination's objects, but not that of its markers.
        with delay_requests(cluster.get_port(0), b"GET /genomes?list-type=2&prefix=&", is_delayed, is_released) as proxy_port:
            if is_overlapping:
                copy = start_step(cluster, 0, proxy_port, "copy", "minio:genomes", "skerry:genomes")
                check_setup(is_delayed.wait(60), "a listing of the destination", "none")
            write_inventory(cluster)
            if "All objects are equal." not in (result := run_commands(cluster, switch_commands)).stdout:
                check_setup(is_overlapping, "the step Switch to succeed", result.stderr[-300:])
                return
            cluster.put_object("manifest", b"only copy")
            cluster.require_success(Request("DELETE", "obsolete"))
            is_released.set()
            if not is_overlapping:
                copy = start_step(cluster, 0, proxy_port, "copy", "minio:genomes", "skerry:genomes")
            copy.wait(60)
        manifest, obsolete = cluster.get_object("manifest"), cluster.get_object("obsolete")
        description = f"copy exited with {copy.returncode}; GET manifest: {manifest}; GET obsolete: {obsolete}"
        check(manifest.body == b"only copy" and obsolete.status == 404, f"the application's changes with {is_overlapping=}", description)


def start_two_groups(cluster: Cluster) -> list[str]:
    """Returns keys that exist in both erasure sets."""
    keys = [f"key{index}" for index in range(24)]
    cluster.start_cluster(4)
    add_servers(cluster, range(4, 8))
    cluster.require_command("cluster", "wait")
    map_concurrently(lambda key: cluster.put_object(key, b"x"), keys)
    return keys


def put_above_quota(cluster: Cluster, keys: list[str], server: int) -> dict[str, int]:
    return count_responses(map_concurrently(lambda key: cluster.send_request(Request("PUT", key, bytes(2 * MIB)), server), keys, len(keys)))


def test_resumed_server_ignores_lowered_quota(cluster: Cluster) -> None:
    """A server that was paused while a quota was lowered must enforce it, if it resumes while set 0 is stopped. The control has no pause."""
    for paused_servers, check in ([], check_setup), ([7], check_result):
        keys = start_two_groups(cluster)
        cluster.require_command("bucket", "quota", BUCKET, "1TB")
        cluster.signal_servers(paused_servers, signal.SIGSTOP)
        time.sleep(2)
        cluster.require_command("bucket", "quota", BUCKET, "1MiB")
        time.sleep(7)
        cluster.stop_servers(range(4))
        cluster.signal_servers(paused_servers, signal.SIGCONT)
        time.sleep(10)
        responses = {server: put_above_quota(cluster, keys, server) for server in (4, 7)}
        check(not any("200" in counts for counts in responses.values()), f"no PUT of twice the quota with {paused_servers=}", responses)
        cluster.destroy_cluster()


def test_resumed_server_ignores_quota_of_restarted_peers(cluster: Cluster) -> None:
    """A server that has missed a new quota must take it over from peers that restarted during the outage. In the control, it restarts too."""
    for is_resumed, check in (False, check_setup), (True, check_result):
        keys = start_two_groups(cluster)
        cluster.signal_servers([7], signal.SIGSTOP)
        time.sleep(2)
        cluster.require_command("bucket", "quota", BUCKET, "1MiB")
        time.sleep(8)
        cluster.stop_servers(range(7))
        if is_resumed:
            cluster.signal_servers([7], signal.SIGCONT)
        else:
            cluster.stop_servers([7])
            cluster.start_server(7)
        cluster.start_servers(range(4, 7))
        time.sleep(15)
        responses = {server: put_above_quota(cluster, keys, server) for server in (4, 7)}
        check(not any("200" in counts for counts in responses.values()), f"no PUT of twice the quota with {is_resumed=}", responses)
        cluster.destroy_cluster()


def upload_steadily(cluster: Cluster, request: Request, seconds: int) -> Response:
    chunk_size = len(request.body) // (20 * seconds)
    with open_connection(cluster.get_port(0)) as connection:
        connection.sendall(request.encode_head(cluster.get_port(0)))
        for offset in range(0, len(request.body), chunk_size):
            time.sleep(0.05)
            connection.sendall(request.body[offset : offset + chunk_size])
        return read_response(connection, "PUT")


def test_slow_uploads_displace_refusals(cluster: Cluster) -> None:
    """Two clients whose clock is 120 s behind upload the same file in 8 s, 4 s apart. Each retries at once. In the control, their contents differ."""
    cluster.start_cluster(4)

    def upload_with_retries(arguments: tuple[str, bytes, int]) -> list[int]:
        key, body, delay = arguments
        time.sleep(delay)
        statuses: list[int] = []
        while len(statuses) < 5 and 200 not in statuses:
            statuses.append(upload_steadily(cluster, Request("PUT", key, body, clock_offset=-120), 8).status)
        return statuses

    for key, second_byte, check in ("different", b"b", check_setup), ("equal", b"a", check_result):
        cluster.put_object(key, b"first")
        statuses = map_concurrently(upload_with_retries, [(key, b"a" * 8000 * KIB, 0), (key, second_byte * 8000 * KIB, 4)])
        check(all(200 in attempts[:3] for attempts in statuses), f"success within 3 attempts with {key=}", statuses)


def test_delayed_request_lowers_clock_lead(cluster: Cluster) -> None:
    """An abandoned PUT of a client whose clock is known to be 14 s ahead must not replace a newer one, also after another of its PUTs was delayed."""
    cluster.start_cluster(4)
    port = cluster.get_port(0)
    for client_address, has_second_request, check in ("192.0.2.1", False, check_setup), ("192.0.2.2", True, check_result):
        key, headers = f"manifest-{client_address}", {"x-forwarded-for": client_address}
        cluster.require_success(Request("PUT", f"first-{client_address}", b"x", headers=headers, clock_offset=14))
        time.sleep(1.05 - time.time() % 1)
        delayed_bytes = Request("PUT", key, b"old", headers=headers, clock_offset=14).encode_head(port) + b"old"
        time.sleep(4)
        second_bytes = Request("PUT", f"second-{client_address}", b"x", headers=headers, clock_offset=14).encode_head(port) + b"x"
        time.sleep(2)
        cluster.put_object(key, b"new", 1)
        time.sleep(8)
        for request_bytes in [second_bytes] * has_second_request + [delayed_bytes]:
            with open_connection(port) as connection:
                connection.sendall(request_bytes)
                time.sleep(0.05)
        time.sleep(1)
        content = cluster.get_object(key, 2).body
        check(content == b"new", f"the newer content with {has_second_request=}", content)
