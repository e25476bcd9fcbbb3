"""Scenarios for date conditions of self-copies, and for writes across pauses and assumed freezes."""

import contextlib
import email.utils
import os
import signal
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from cluster import Cluster, check_result, check_setup, count_responses, measure_seconds
from s3 import BUCKET, KIB, MIB, Request, Response, build_bulk_delete, open_connection, read_response


def copy_beside_overwrites(cluster: Cluster, key: str, conditions: dict[str, str]) -> list[Response]:
    """Returns the responses to 10 self-copies of key with conditions, while 32 clients overwrite it with 200 KiB."""
    is_stopped, body = threading.Event(), os.urandom(200 * KIB)

    def overwrite_repeatedly(index: int) -> None:
        while not is_stopped.is_set():
            cluster.send_request(Request("PUT", key, body), index % 4)

    cluster.put_object(key, body)
    headers = {"x-amz-copy-source": f"/{BUCKET}/{key}", "x-amz-metadata-directive": "REPLACE"} | conditions
    with ThreadPoolExecutor(32) as pool:
        writers = pool.map(overwrite_repeatedly, range(32))
        try:
            time.sleep(0.5)
            responses = [cluster.send_request(Request("PUT", key, headers=headers), index % 4) for index in range(10)]
        finally:
            is_stopped.set()
        list(writers)
    return responses


def test_date_condition_starves_self_copy(cluster: Cluster) -> None:
    """A self-copy whose If-Unmodified-Since holds for every version succeeds beside overwrites. The control has no condition."""
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
    condition = {"x-amz-copy-source-if-unmodified-since": email.utils.formatdate(time.time() + 3600, usegmt=True)}
    for conditions, check in ({}, check_setup), (condition, check_result):
        responses = copy_beside_overwrites(cluster, "manifest", conditions)
        check(all(map(Response.is_success, responses)), f"200 for each self-copy with conditions={conditions}", count_responses(responses))


def upload_across_pauses(cluster: Cluster, prefix: str, pause_durations: list[float]) -> list[Response]:
    """Returns the responses to 4 uploads of 6 MiB to new keys. server0 pauses in their middle, and runs for 45 ms between two pauses."""
    port, body = cluster.get_port(0), os.urandom(6 * MIB)
    piece_size = 64 * KIB

    def upload_slowly(index: int) -> Response:
        with open_connection(port, 60) as connection:
            with contextlib.suppress(ConnectionError):
                connection.sendall(Request("PUT", f"{prefix}-{index}", body).encode_head(port))
                for offset in range(0, len(body), piece_size):
                    connection.sendall(body[offset : offset + piece_size])
                    time.sleep(0.15)
            return read_response(connection, "PUT")

    with ThreadPoolExecutor(4) as pool:
        responses = pool.map(upload_slowly, range(4))
        time.sleep(2)
        for seconds in pause_durations:
            cluster.signal_servers([0], signal.SIGSTOP)
            time.sleep(seconds)
            cluster.signal_servers([0], signal.SIGCONT)
            time.sleep(0.045)
        return list(responses)


def test_second_pause_fails_running_uploads(cluster: Cluster) -> None:
    """Uploads outlast pauses of their gateway of 6 s and 3 s in quick succession. The control has one pause of 9 s."""
    cluster.start_cluster(4)
    for index, (pause_durations, check) in enumerate([([9.0], check_setup)] + [([6.0, 3.0], check_result)] * 3):
        responses = upload_across_pauses(cluster, f"sample{index}", pause_durations)
        messages = {message for response in responses for message in response.find_all("Message")}
        check(all(map(Response.is_success, responses)), f"200 with pause_durations={pause_durations}", f"{count_responses(responses)} {messages}")
        cluster.require_healthy()
        time.sleep(10)  # Earlier pauses then no longer add up.


def deliver_delayed_put_after_upload(cluster: Cluster, key: str, peers: list[int]) -> tuple[Response, bytes]:
    """Signs a PUT, begins an upload of the same key 6 s later, and delivers the PUT after that upload's acknowledgment.

    peers restart while the upload waits for its body. Returns the response to the PUT and the start of the stored object.
    """
    time.sleep(1.05 - time.time() % 1)
    delayed = Request("PUT", key, b"old")
    delayed_bytes = delayed.encode_head(cluster.get_port(1)) + delayed.body
    time.sleep(6)
    upload = Request("PUT", key, b"new" + os.urandom(200 * KIB))
    with open_connection(cluster.get_port(0), 60) as connection:
        connection.sendall(upload.encode_head(cluster.get_port(0)) + upload.body[:KIB])
        time.sleep(5)
        cluster.stop_servers(peers)
        cluster.start_server(peers[0])
        time.sleep(2)
        cluster.start_servers(peers[1:])
        cluster.require_healthy()
        connection.sendall(upload.body[KIB:])
        response = read_response(connection, "PUT")
    check_setup(response.is_success(), "200 for the upload", f"{response} {response.find_all('Message')}")
    with open_connection(cluster.get_port(1)) as connection:
        connection.sendall(delayed_bytes)
        response = read_response(connection, "PUT")
    return response, cluster.get_object(key, 2).body[:3]


def test_assumed_freeze_backdates_upload(cluster: Cluster) -> None:
    """A delayed PUT does not replace an upload that began 6 s after it, also if all peers of its gateway restart. In the control, one keeps running."""
    cluster.start_cluster(4)
    for peers, check in ([1, 2], check_setup), ([1, 2, 3], check_result):
        response, content = deliver_delayed_put_after_upload(cluster, f"manifest{len(peers)}", peers)
        check(content == b"new", f"the newer upload after a restart of servers={peers}", f"content={content!r} after response={response}")


def deliver_delayed_put_after_copy(cluster: Cluster, key: str, overlaps_commit: bool) -> tuple[Response, bytes]:
    """Signs a PUT, and delivers it after a self-copy that began 8 s later and a slow upload of key have been acknowledged.

    With overlaps_commit, the upload ends during the self-copy, and otherwise after it.
    """
    cluster.put_object(key, os.urandom(64 * MIB))
    time.sleep(4)
    delayed = Request("PUT", key, b"old")
    delayed_bytes = delayed.encode_head(cluster.get_port(1)) + delayed.body
    upload = Request("PUT", key, b"new" + os.urandom(200 * KIB))
    copy = Request("PUT", key, headers={"x-amz-copy-source": f"/{BUCKET}/{key}", "x-amz-checksum-algorithm": "SHA256"})
    with open_connection(cluster.get_port(0)) as connection, ThreadPoolExecutor(1) as pool:
        connection.sendall(upload.encode_head(cluster.get_port(0)) + upload.body[:-20])
        for offset in range(-20, -1):
            time.sleep(0.42)
            connection.sendall(upload.body[offset : offset + 1])
        copy_result = pool.submit(cluster.require_success, copy, 2)
        wait([copy_result], 0.1 if overlaps_commit else None)
        connection.sendall(upload.body[-1:])
        response = read_response(connection, "PUT")
        check_setup(response.is_success(), "200 for the upload", response)
        copy_result.result()
    with open_connection(cluster.get_port(1)) as connection:
        connection.sendall(delayed_bytes)
        response = read_response(connection, "PUT")
    return response, cluster.get_object(key, 2).body[:3]


def test_absorbed_self_copy_leaves_no_start_time(cluster: Cluster) -> None:
    """A delayed PUT does not apply after a self-copy that began 8 s later, also if a slow upload ends during that copy. In the control, it ends afterwards."""
    cluster.start_cluster(4)
    for overlaps_commit, check in (False, check_setup), (True, check_result):
        response, content = deliver_delayed_put_after_copy(cluster, f"manifest-{overlaps_commit}", overlaps_commit)
        check(content == b"new", f"the upload's content with overlaps_commit={overlaps_commit}", f"content={content!r} after response={response}")


def measure_overwrites_after_pauses(cluster: Cluster, pause_seconds: float) -> list[float]:
    """Pauses all servers 10 times beside bulk deletions of one proxied client. Returns that client's median overwrite time at each server 8 s later."""
    proxy_header, is_stopped, servers = {"x-forwarded-for": "192.0.2.1"}, threading.Event(), list(cluster.processes)

    def delete_repeatedly(index: int) -> None:
        request = build_bulk_delete([f"absent{index}-{number}" for number in range(300)], "<ETag>00</ETag>")
        request.headers = (request.headers or {}) | proxy_header
        while not is_stopped.is_set():
            cluster.send_request(request, index % len(servers))

    with ThreadPoolExecutor(16) as pool:
        deleters = pool.map(delete_repeatedly, range(16))
        try:
            for _ in range(10):
                time.sleep(0.4)
                cluster.signal_servers(servers, signal.SIGSTOP)
                time.sleep(pause_seconds)
                cluster.signal_servers(servers, signal.SIGCONT)
        finally:
            is_stopped.set()
        list(deleters)
    time.sleep(8)
    overwrite = Request("PUT", "manifest", b"manifest", headers=proxy_header)
    return [round(statistics.median(measure_seconds(cluster.require_success, overwrite, server) for _ in range(7)), 3) for server in servers]


def test_pause_is_taken_for_clock_lead(cluster: Cluster) -> None:
    """After pauses of 3.1 s of a gateway, its clients overwrite a key as fast as before. The control has pauses of 0.9 s.

    One pause of a gateway in about 100 meets the race, so all four servers pause together.
    """
    cluster.start_cluster(4)
    for pause_seconds, check in [(0.9, check_setup)] + [(3.1, check_result)] * 5:
        medians = measure_overwrites_after_pauses(cluster, pause_seconds)
        check(max(medians) < 0.2, f"median overwrites under 0.2 s with pause_seconds={pause_seconds}", f"seconds by server: {medians}")
