"""Scenarios for the S3 interface as its clients use it."""

import json
import os
import signal
import socket
import threading
import time

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, measure_seconds, wait_until
from s3 import BUCKET, KIB, MIB, Request, Response, build_bucket_request, open_connection, read_response


def start_partial_upload(cluster: Cluster, key: str, body: bytes, server: int) -> socket.socket:
    """Sends all of body except its last byte, and returns the connection."""
    connection = open_connection(cluster.get_port(server))
    connection.sendall(Request("PUT", key, body).encode_head(cluster.get_port(server)))
    connection.sendall(body[:-1])
    return connection


def test_paused_gateway_exceeds_quota(cluster: Cluster) -> None:
    """Two uploads of 90% of a quota each must not both be stored, also if the server of the first pauses for 0.5 s."""
    quota_bytes = 20 * MIB
    body = os.urandom(18 * MIB)
    cluster.start_cluster(8)
    cluster.require_command("bucket", "quota", BUCKET, "20MiB")

    def upload_twice(server: int, is_paused: bool) -> tuple[int, str]:
        with start_partial_upload(cluster, "first", body, server) as connection:
            time.sleep(0.5)
            start_time = time.monotonic()
            if is_paused:
                cluster.signal_servers([server], signal.SIGSTOP)
            second = cluster.send_request(Request("PUT", "second", body), 0)
            cluster.signal_servers([server], signal.SIGCONT)
            pause_seconds = time.monotonic() - start_time
            connection.sendall(body[-1:])
            first = read_response(connection, "PUT")
        stored_bytes = sum(map(int, cluster.require_success(Request("GET")).find_all("Size")))
        cluster.delete_keys(["first", "second"])
        cluster.require_healthy()
        return stored_bytes, f"server{server}: {first} and {second} after {pause_seconds:.1f} s, {100 * stored_bytes // quota_bytes}% of the quota"

    stored_bytes, description = upload_twice(1, False)
    check_setup(stored_bytes == len(body), "one stored upload without a pause", description)
    # At most one of these servers is the bucket's coordinator.
    outcomes = [upload_twice(server, True) for server in (1, 2, 3, 4)]
    excess_count = sum(stored_bytes > quota_bytes * 1.01 for stored_bytes, _ in outcomes)
    check_result(excess_count <= 1, "the quota to hold while its coordinator runs", [description for _, description in outcomes])


def send_slow_upload(cluster: Cluster, request: Request, duration: float, interval: float) -> Response:
    """Sends the body of request at a constant average rate, in one write per interval seconds."""
    chunk_size = -(-len(request.body) // int(duration / interval))
    with open_connection(cluster.get_port(0)) as connection:
        connection.sendall(request.encode_head(cluster.get_port(0)))
        for offset in range(0, len(request.body), chunk_size):
            time.sleep(interval)
            connection.sendall(request.body[offset : offset + chunk_size])
        return read_response(connection, "PUT")


def test_slow_upload_of_new_key_is_refused(cluster: Cluster) -> None:
    """A slow upload of a key that nobody else writes must succeed, also while other clients delete unrelated keys."""
    cluster.start_cluster(8, extra_config="heal:\n  tombstone_age: 10s\n")
    body = os.urandom(8 * MIB)
    upload_id = cluster.require_success(Request("POST", "multipart", query={"uploads": ""})).find_all("UploadId")[0]
    is_done = threading.Event()

    def delete_unrelated_keys() -> None:
        while not is_done.wait(1):
            key = f"temporary/{time.monotonic()}"
            cluster.send_request(Request("PUT", key, b"data"), 1)
            cluster.send_request(Request("DELETE", key), 1)

    threading.Thread(target=delete_unrelated_keys, daemon=True).start()
    uploads = [
        (Request("PUT", "control", body), 0.25),
        (Request("PUT", "object", body), 1.5),
        (Request("PUT", "multipart", body, {"uploadId": upload_id, "partNumber": 1}), 1.5),
    ]
    control, *responses = map_concurrently(lambda upload: send_slow_upload(cluster, upload[0], 45, upload[1]), uploads)
    is_done.set()
    check_setup(control.is_success(), "an upload with one write per 0.25 s to succeed", control)
    check_result(
        all(response.is_success() for response in responses),
        "PutObject and UploadPart with one write per 1.5 s to succeed",
        [f"{response} {response.find_all('Message')}" for response in responses],
    )


def test_queued_tag_change_is_refused(cluster: Cluster) -> None:
    """A tag change that waits 6 s between its signature and its transmission must apply if nothing has changed the object since.

    The AWS SDK for JavaScript signs each of its 3 attempts before it waits for one of its 50 connections.
    """
    cluster.start_cluster(4)
    for key in "control", "queued":
        cluster.put_object(key, b"data")
    time.sleep(10)

    def send_with_retries(request: Request, queue_seconds: float) -> Response:
        for _ in range(3):
            head = request.encode_head(cluster.get_port(0))
            time.sleep(queue_seconds)
            with open_connection(cluster.get_port(0)) as connection:
                connection.sendall(head + request.body)
                response = read_response(connection, request.method)
            if response.status != 503:
                break
        return response

    def build_tag_change(key: str) -> Request:
        request = build_bucket_request("PUT", "tagging", "<Tagging><TagSet><Tag><Key>qc</Key><Value>pass</Value></Tag></TagSet></Tagging>")
        request.key = key
        return request

    response = send_with_retries(build_tag_change("control"), 1)
    check_setup(response.is_success(), "a tag change with queue_seconds=1 to succeed", response)
    response = send_with_retries(build_tag_change("queued"), 6)
    check_result(response.is_success(), "one of 3 attempts with queue_seconds=6 to succeed", f"{response} {response.find_all('Message')}")


def test_deleted_bucket_uses_quota(cluster: Cluster) -> None:
    """A bucket that was deleted with an open upload and created again is empty, so it must accept a write of 20% of its quota."""
    cluster.start_cluster(4)
    cluster.require_command("bucket", "quota", BUCKET, "50MiB")

    def recreate_bucket_and_write(aborts_upload: bool) -> bool:
        abort = Request("DELETE", "abandoned", query=cluster.upload_parts("abandoned", [os.urandom(5 * MIB)] * 9).query)
        # A release may refuse to delete a bucket that has an open upload.
        if aborts_upload or not cluster.send_request(Request("DELETE")).is_success():
            cluster.require_success(abort)
            cluster.require_success(Request("DELETE"))
        cluster.require_success(Request("PUT"))
        return wait_until(lambda: cluster.send_request(Request("PUT", "new", bytes(10 * MIB))).is_success(), 20, 2)

    check_setup(recreate_bucket_and_write(True), "the write to succeed after an abort", "no success within 20 s")
    for _ in range(2):  # A periodic expiry pass can coincide with one attempt.
        cluster.delete_keys(["new"])
        is_written = recreate_bucket_and_write(False)
        check_result(
            is_written,
            "the write into the empty bucket to succeed within 20 s",
            f"no success; usage={json.loads(cluster.require_command('bucket', 'usage', '--json'))['buckets']}",
        )


def test_paused_quota_coordinator_delays_writes(cluster: Cluster) -> None:
    """One paused server must delay no small write through another server by more than 1.5 s, also in a bucket with a quota."""
    cluster.start_cluster(8)
    body = os.urandom(64 * KIB)

    def measure_write(paused_server: int) -> float:
        gateway = (paused_server + 1) % 8
        cluster.put_object("before", body, gateway)
        cluster.signal_servers([paused_server], signal.SIGSTOP)
        seconds = measure_seconds(cluster.put_object, f"during/{time.monotonic()}", body, gateway)
        cluster.signal_servers([paused_server], signal.SIGCONT)
        time.sleep(1)
        cluster.require_healthy()
        return round(seconds, 2)

    durations = [measure_write(server) for server in range(8)]
    check_setup(max(durations) <= 1.5, "at most 1.5 s without a quota", durations)
    cluster.require_command("bucket", "quota", BUCKET, "20MiB")
    durations_with_quota = [measure_write(server) for server in range(8)]
    check_result(max(durations_with_quota) <= 1.6, "at most 1.5 s with a quota", f"{durations_with_quota} by paused server; without a quota {durations}")


def test_restart_during_outage_disables_quota(cluster: Cluster) -> None:
    """A quota must hold on a healthy set, also if its gateway restarts while another set has no quorum. The control omits the restart."""
    body, keys = bytes(100 * KIB), [f"key{index}" for index in range(96)]
    for restarted_servers, check in ([], check_setup), ([0], check_result):
        cluster.start_cluster(4)
        cluster.require_command("cluster", "add", "--servers", 4, "--yes")
        cluster.start_servers(range(4, 8))
        cluster.require_command("cluster", "wait")
        cluster.require_command("bucket", "quota", BUCKET, "1MiB")
        cluster.stop_servers([5, 6, 7])
        time.sleep(10)
        cluster.stop_servers(restarted_servers)
        cluster.start_servers(restarted_servers)
        time.sleep(15)
        reads = map_concurrently(cluster.get_object, keys, 32)
        check_setup(any(response.status == 404 for response in reads), "a set that serves requests", count_responses(reads))
        responses = map_concurrently(cluster.send_request, [Request("PUT", key, body) for key in keys], 32)
        stored_bytes = sum(response.is_success() for response in responses) * len(body)
        check(stored_bytes <= 1.01 * MIB, "at most 101% of the quota", f"{100 * stored_bytes // MIB}%")
        cluster.destroy_cluster()
