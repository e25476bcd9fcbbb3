"""Scenarios for large objects: extents, multipart uploads, copies and garbage collection."""

import contextlib
import hashlib
import http.client
import itertools
import os
import random
import signal
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from s3 import BUCKET, KIB, MIB, Request, Response, build_completion, open_connection, read_response, write_request


def put_at_rate(cluster: Cluster, key: str, body: bytes, bytes_per_second: int, timeout: float) -> Response:
    """Sends a PUT through server 0 at a steady rate. timeout limits each send and the wait for the response."""
    chunk_size = 16 * KIB
    try:
        with open_connection(cluster.get_port(0), timeout) as connection:
            connection.sendall(Request("PUT", key, body).encode_head(cluster.get_port(0)))
            start_time = time.monotonic()
            with contextlib.suppress(ConnectionError):  # A server may respond and close before the body ends.
                for offset in range(0, len(body), chunk_size):
                    time.sleep(max(0, start_time + offset / bytes_per_second - time.monotonic()))
                    connection.sendall(body[offset : offset + chunk_size])
            return read_response(connection, "PUT")
    except OSError as error:
        return Response(0, {}, repr(error).encode())


def test_slow_uploads_deadlock_gateway(cluster: Cluster) -> None:
    """Concurrent uploads at 80 KiB/s get a response, and their server accepts large uploads after they have disconnected."""
    cluster.start_cluster(16)
    body = os.urandom(3 * MIB)

    def put_slowly(upload_count: int) -> list[Response]:
        return map_concurrently(lambda index: put_at_rate(cluster, f"slow/{upload_count}/{index}", body, 80 * KIB, 30), range(upload_count), upload_count)

    control = put_slowly(30)
    check_setup(all(response.is_success() for response in control), "30 concurrent slow uploads to succeed", count_responses(control))
    responses = put_slowly(100)
    time.sleep(5)
    probe = Request("PUT", "probe", body[: 256 * KIB])
    cluster.require_success(probe, server=1)
    later = cluster.send_request(probe, timeout=30)
    check_result(
        all(response.status for response in responses) and later.is_success(),
        "a response to each of 100 slow uploads, and 200 for a PUT of 256 KiB after they have disconnected",
        f"{count_responses(responses)}; the later PUT: {later}",
    )


def put_with_slowdown(cluster: Cluster, key: str, body: bytes, fast_size: int, is_resumed: threading.Event) -> Response:
    """Sends fast_size bytes of a PUT at once, then 8 KiB/s until the event is_resumed is set, and then the rest."""
    with open_connection(cluster.get_port(0), 60) as connection:
        connection.sendall(Request("PUT", key, body).encode_head(cluster.get_port(0)))
        with contextlib.suppress(ConnectionError):
            connection.sendall(body[:fast_size])
            offset = fast_size
            while not is_resumed.wait(0.5):
                connection.sendall(body[offset : offset + 4 * KIB])
                offset += 4 * KIB
            connection.sendall(body[offset:])
        return read_response(connection, "PUT")


def test_slowed_uploads_block_other_uploads(cluster: Cluster) -> None:
    """An upload gets a response within the queue limit of 15 s, also while the uploads of other clients have slowed down."""
    cluster.start_cluster(16, extra_config="memory:\n  stream_buffers: 2GiB\n")  # the default from 16 GiB of memory
    body = os.urandom(34 * MIB)

    def put_beside_slowed_uploads(fast_size: int) -> Response:
        is_resumed = threading.Event()
        with ThreadPoolExecutor(24) as pool:
            for index in range(24):
                pool.submit(put_with_slowdown, cluster, f"slowed/{index}", body, fast_size, is_resumed)
                time.sleep(0.4)
            time.sleep(5)
            response = cluster.send_request(Request("PUT", "probe", body[: 16 * MIB]), timeout=40)
            is_resumed.set()
        return response

    control = put_beside_slowed_uploads(MIB)
    check_setup(control.is_success(), "200 for a PUT beside 24 uploads that slowed down after 1 MiB", control)
    response = put_beside_slowed_uploads(23 * MIB)
    check_result(response.status in (200, 503), "200 or 503 within 40 s for a PUT beside 24 uploads that slowed down after 23 MiB", response)


def start_download(cluster: Cluster, key: str) -> http.client.HTTPResponse:
    """Returns a response of server 0 whose body is unread."""
    with open_connection(cluster.get_port(0), 60) as connection:
        write_request(connection, Request("GET", key))
        response = http.client.HTTPResponse(connection)
        response.begin()
    check_setup(response.status == 200, f"200 for the GET of key={key}", response.status)
    return response


def finish_download(response: http.client.HTTPResponse) -> bytes:
    try:
        return response.read()
    except http.client.IncompleteRead as error:
        return error.partial


def test_paused_gateway_truncates_download(cluster: Cluster) -> None:
    """A download survives an overwrite and a pause of its gateway, also if the pause begins in the download's first second."""
    cluster.start_cluster(8)
    body = os.urandom(64 * MIB)
    for key in "control", "recent":
        cluster.put_object(key, body)
    control = start_download(cluster, "control")
    time.sleep(3)
    recent = start_download(cluster, "recent")
    time.sleep(0.3)
    cluster.signal_servers([0], signal.SIGSTOP)
    for key in "control", "recent":
        cluster.put_object(key, b"new", server=1)
    time.sleep(75)
    cluster.signal_servers([0], signal.SIGCONT)
    received = finish_download(control)
    check_setup(received == body, "the whole body of a download that began 3.3 s before the pause", f"{len(received)} bytes")
    received = finish_download(recent)
    check_result(received == body, f"all {len(body)} bytes of a download that began 0.3 s before the pause", f"{len(received)} bytes")


def replace_disks(cluster: Cluster, servers: Sequence[int]) -> None:
    """Starts stopped servers with empty disks."""
    for server in servers:
        cluster.erase_disk(server)
    cluster.start_servers(servers)
    for server in servers:
        arguments = "disk", "replace", f"server{server}", cluster.get_disk_path(server)
        check_setup(wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 30), "`disk replace` to succeed", cluster.read_log(server)[-300:])


def test_self_copy_lacks_redundancy(cluster: Cluster) -> None:
    """An acknowledged copy onto its own key is readable without any m further disks, as is any other copy."""
    cluster.start_cluster(16)
    body = os.urandom(16 * MIB)
    cluster.stop_servers([15])
    time.sleep(2)
    cluster.put_object("object", body)
    cluster.stop_servers([13, 14])
    time.sleep(2)
    headers = {"x-amz-copy-source": f"{BUCKET}/object", "x-amz-metadata-directive": "REPLACE", "x-amz-meta-state": "final"}
    cluster.require_success(Request("PUT", "control", headers=headers))
    is_acknowledged = cluster.send_request(Request("PUT", "object", headers=headers)).is_success()
    cluster.stop_servers([9, 10, 11, 12])
    cluster.start_servers([15])
    replace_disks(cluster, range(9, 15))
    check_setup(wait_until(lambda: cluster.get_object("control").body == body, 60), "the copy to another key to be readable", cluster.get_object("control"))
    is_readable = wait_until(lambda: cluster.get_object("object").body == body, 20)
    check_result(is_readable or not is_acknowledged, "the acknowledged copy onto its own key to be readable", cluster.get_object("object"))


def is_upload_listed(cluster: Cluster, key: str, server: int) -> bool:
    return key in cluster.require_success(Request("GET", query={"uploads": "", "prefix": key}), server).find_all("Key")


def test_repeated_completion_applies_twice(cluster: Cluster) -> None:
    """A completion whose object was visible does not write it again when it is repeated after a crash of its gateway."""
    cluster.start_cluster(8)
    completion = cluster.upload_parts("control", [b"old"])
    cluster.require_success(completion)
    cluster.put_object("control", b"new", server=1)
    cluster.require_success(completion, server=1)
    check_setup(cluster.get_object("control").body == b"new", "a repeated completion to change nothing without a crash", cluster.get_object("control"))
    deadline, delay = time.monotonic() + 150, 0.002
    for attempt in itertools.count():
        if time.monotonic() > deadline:
            return  # The object was never visible before the upload was completed.
        key = f"object/{attempt}/"
        completion = cluster.upload_parts(key, [b"old"])
        with open_connection(cluster.get_port(0)) as connection:
            write_request(connection, completion)
            time.sleep(delay)
            cluster.signal_servers([0], signal.SIGSTOP)
            is_visible = cluster.get_object(key, server=1).body == b"old"
            if is_visible and is_upload_listed(cluster, key, server=1):
                cluster.stop_servers([0])
                break
            cluster.signal_servers([0], signal.SIGCONT)
            read_response(connection)
        delay *= 0.9 if is_visible else 1.1
    cluster.put_object(key, b"new", server=1)
    response = cluster.send_request(completion, server=1)
    current = cluster.get_object(key, server=1)
    check_result(
        current.body == b"new", "b'new' after GET b'old', PUT b'new' and the repeated completion", f"completion: {response}; GET: {current}; attempt={attempt}"
    )


def test_refused_part_is_in_object(cluster: Cluster) -> None:
    """An UploadPart that gets 404 is not part of the object of a concurrent completion."""
    cluster.start_cluster(8)
    body = os.urandom(KIB)
    with ThreadPoolExecutor(1) as pool:
        for attempt in range(2000):
            key = f"object/{attempt}"
            upload_id = cluster.require_success(Request("POST", key, query={"uploads": ""})).find_all("UploadId")[0]
            part = pool.submit(cluster.send_request, Request("PUT", key, body, {"uploadId": upload_id, "partNumber": 1}))
            time.sleep(1 if attempt == 0 else random.random() * 0.003)
            completion = cluster.send_request(build_completion(key, upload_id, [hashlib.md5(body).hexdigest()]), server=1)
            check_setup(attempt > 0 or (part.result().is_success() and completion.is_success()), "200 for a part and a later completion", completion)
            check_result(
                not part.result().is_refusal() or cluster.get_object(key).body != body,
                "no object with the bytes of a refused part",
                f"UploadPart: {part.result()}; completion: {completion}; GET returns the part; attempt={attempt}",
            )


def test_queued_upload_replaces_newer_write(cluster: Cluster) -> None:
    """An upload that waits in the admission queue never replaces a write that began over 5 s after its last byte was sent."""
    cluster.start_cluster(8, extra_config="memory:\n  request_buffers: 8MiB\n")  # admits 4 uploads instead of 1,024
    other_body = os.urandom(52 * MIB)
    # The receive buffer of the server holds all of the first body. Most of the others stays in the send buffer of the client.
    old_bodies = {"control": os.urandom(130 * KIB), "overwritten": os.urandom(MIB), "deleted": os.urandom(MIB)}
    with ThreadPoolExecutor(4) as pool:
        connections = {key: open_connection(cluster.get_port(0)) for key in old_bodies}
        write_request(connections["control"], Request("PUT", "first", other_body))  # enlarges the receive buffer
        check_setup((response := read_response(connections["control"])).is_success(), "200 for a PUT", response)
        for index in range(4):
            pool.submit(put_at_rate, cluster, f"other/{index}", other_body, 4 * MIB, 30)
        time.sleep(1)
        start_time = time.monotonic()
        for key, body in old_bodies.items():
            with contextlib.suppress(ConnectionError):  # A server may refuse the request at once.
                write_request(connections[key], Request("PUT", key, body))
        check_setup(time.monotonic() - start_time < 1, "the socket buffers to accept the bodies within 1 s", time.monotonic() - start_time)
        time.sleep(9)
        cluster.put_object("control", b"new", server=1)
        cluster.put_object("overwritten", b"new", server=1)
        cluster.require_success(Request("DELETE", "deleted"), server=1)
        responses = {key: str(read_response(connection)) for key, connection in connections.items()}
    replaced_keys = [key for key, body in old_bodies.items() if cluster.get_object(key).body == body]
    check_setup("control" not in replaced_keys, "no late overwrite by a body that was wholly in the receive buffer", responses)
    check_result(not replaced_keys, "no PUT to replace a write that began 9 s after its last byte was sent", f"the old body in {replaced_keys}; {responses}")


def test_completion_reencodes_whole_upload(cluster: Cluster) -> None:
    """The traffic of a completion, and so its duration, must not grow with its upload if two servers have stopped. The control stops one."""
    parts = [os.urandom(16 * MIB)] * 4
    for stopped_servers, check in ([7], check_setup), ([6, 7], check_result):
        cluster.start_cluster(8)
        completion = cluster.upload_parts("sample.bam", parts)
        cluster.require_healthy()
        cluster.stop_servers(stopped_servers)
        initial_bytes = cluster.sum_metric("skerry_peer_sent_bytes_total", 'class="heal"')
        cluster.require_success(completion)
        ratio = (cluster.sum_metric("skerry_peer_sent_bytes_total", 'class="heal"') - initial_bytes) / sum(map(len, parts))
        check(ratio < 0.5, "under 0.5 peer bytes per uploaded byte", f"{ratio:.2f}")
        cluster.destroy_cluster()
