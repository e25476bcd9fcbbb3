"""Slow uploads beside failed disks and restarts, and paused aborts and bucket deletions."""

import contextlib
import itertools
import os
import select
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import s3
from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from disks import fill_filesystem, replace_disk, start_on_filesystems
from moves import add_servers, describe_layout, get_layout
from s3 import KIB, MIB, Request, Response, open_connection, read_response
from transfers import describe_response, put_slowly, stop_with_approval


def test_rolling_restart_fails_restarted_extent(cluster: Cluster) -> None:
    """A PUT of 15 KiB/s through server0 survives approved restarts of server1 and then server2. In the control, it sends 500 KiB/s."""
    cluster.start_cluster(4, extra_config="s3:\n  drain_delay: 1s\n")
    body = os.urandom(64 * MIB)
    for check, bytes_per_second in (check_setup, 500 * KIB), (check_result, 15 * KIB):
        key, is_resumed = f"sample{bytes_per_second}", threading.Event()
        with ThreadPoolExecutor(1) as pool:
            upload = pool.submit(put_slowly, cluster, 0, key, body, 0, is_resumed, bytes_per_second)
            try:
                time.sleep(1)
                stop_with_approval(cluster, [1])
                time.sleep(14)  # The first 192 KiB arrive meanwhile.
                cluster.start_server(1)
                cluster.require_command("status", "--wait-healthy", "1m")
                time.sleep(16)  # The next 192 KiB arrive, and the 10 s for which new extents avoid a disk end.
                stop_with_approval(cluster, [2])
                time.sleep(3)
            finally:
                is_resumed.set()
        response = upload.result()
        check(response.is_success(), f"200 for a PUT with bytes_per_second={bytes_per_second}", describe_response(response))
        check(cluster.get_object(key).body == body, "the uploaded body", "other bytes")
        cluster.start_server(2)
        cluster.require_healthy()
        time.sleep(12)


def test_restart_hides_rebuild_from_move(cluster: Cluster) -> None:
    """A move waits for a rebuilding disk of its source, also after a restart of that disk's server. The control omits the restart."""
    cluster.start_cluster(4, extra_config="heal: {min_duty_cycle: 0.01, max_duty_cycle: 0.01}\n")
    cluster.load_objects(5000, "400KiB")
    cluster.restart_cluster()  # The disks report their sizes as of the last checkpoint.
    replace_disk(cluster, 3)
    check_setup(wait_until(lambda: cluster.list_disks()[3]["heal"]["phase"] == "healing extents", 150), "a rebuild of extents", "a timeout")
    add_servers(cluster, range(4, 8))
    check_setup(wait_until(lambda: "rebuild" in describe_layout(cluster), 30), "a move that waits for the rebuild", describe_layout(cluster))
    epoch = get_layout(cluster)["epoch"]
    for check in [check_setup] + [check_result] * 12:
        if check is check_result:
            cluster.stop_servers([3], signal.SIGTERM)
            cluster.start_server(3)
        has_moved = wait_until(lambda: get_layout(cluster)["epoch"] != epoch, 30 if check is check_setup else 9)
        heal = cluster.list_disks()[3]["heal"]
        check_setup(heal["remaining_bytes"] > 300 * MIB, "over 300 MiB left to rebuild", heal)
        check(not has_moved, "no move during the rebuild", f"{describe_layout(cluster)} with {heal['remaining_bytes'] // MIB} MiB left to rebuild")


def test_paused_abort_discards_newer_part(cluster: Cluster) -> None:
    """An abort whose gateway pauses discards no part that was sent 7 s after it. In the control, the pause precedes the aborts."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)
    for index, check in enumerate([check_setup] + [check_result] * 4):
        uploads = map_concurrently(lambda number: cluster.upload_parts(f"round{index}/{number}", [b"old"]), range(200))
        connections = [open_connection(cluster.get_port(0), 60) for _ in uploads]
        cluster.signal_servers([0], signal.SIGSTOP)
        for connection, upload in zip(connections, uploads, strict=True):
            connection.sendall(Request("DELETE", upload.key, query=upload.query).encode_head(cluster.get_port(0)))
        if check is check_result:  # The first response shows that the other aborts are running.
            cluster.signal_servers([0], signal.SIGCONT)
            select.select(connections, [], [], 10)
            cluster.signal_servers([0], signal.SIGSTOP)
        time.sleep(7)
        parts = map_concurrently(lambda upload: cluster.send_request(Request("PUT", upload.key, b"new", {**upload.query, "partNumber": 2}), 1), uploads)
        cluster.signal_servers([0], signal.SIGCONT)
        aborts = [read_response(connection, "DELETE") for connection in connections]
        for connection in connections:
            connection.close()
        cluster.require_healthy()
        outcomes = count_responses(
            f"abort {abort}, ListParts {cluster.send_request(Request('GET', upload.key, query=upload.query), 1)}"
            for upload, part, abort in zip(uploads, parts, aborts, strict=True)
            if part.is_success()
        )
        check(all(outcome.endswith("ListParts 200") for outcome in outcomes), "each acknowledged part to remain", outcomes)


def test_paused_bucket_deletion_discards_newer_upload(cluster: Cluster) -> None:
    """A DeleteBucket whose gateway pauses discards no upload that was created 7 s after it. In the control, the pause precedes the deletions."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)

    def send_to_bucket(bucket: str, request: Request) -> Response:
        s3.BUCKET = bucket
        return cluster.send_request(request, 1)

    for index, check in enumerate([check_setup] + [check_result] * 8):
        buckets = [f"round{index}-{number}" for number in range(100)]
        check_setup(all(send_to_bucket(bucket, Request("PUT")).is_success() for bucket in buckets), "new buckets", "an error")
        connections = [open_connection(cluster.get_port(0), 60) for _ in buckets]
        cluster.signal_servers([0], signal.SIGSTOP)
        for connection, s3.BUCKET in zip(connections, buckets, strict=True):
            connection.sendall(Request("DELETE").encode_head(cluster.get_port(0)))
        if check is check_result:  # The first response shows that the other deletions are running.
            cluster.signal_servers([0], signal.SIGCONT)
            select.select(connections, [], [], 10)
            cluster.signal_servers([0], signal.SIGSTOP)
        time.sleep(7)
        creations = [send_to_bucket(bucket, Request("POST", "sample", query={"uploads": ""})) for bucket in buckets]
        cluster.signal_servers([0], signal.SIGCONT)
        deletions = [read_response(connection, "DELETE") for connection in connections]
        for connection in connections:
            connection.close()
        cluster.require_healthy()
        outcomes = count_responses(
            f"DeleteBucket {deletion}, ListParts {send_to_bucket(bucket, Request('GET', 'sample', query={'uploadId': creation.find_all('UploadId')[0]}))}"
            for bucket, creation, deletion in zip(buckets, creations, deletions, strict=True)
            if creation.is_success()
        )
        check(all(outcome.endswith("ListParts 200") for outcome in outcomes), "each acknowledged upload to remain", outcomes)


def put_with_pauses(cluster: Cluster, key: str, body: bytes, pause_offsets: list[int]) -> Response:
    """Sends body through server0 at full speed, except for a pause of 12 s at each of pause_offsets."""
    with open_connection(cluster.get_port(0), 60) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(Request("PUT", key, body).encode_head(cluster.get_port(0)))
            for start, end in itertools.pairwise([0, *pause_offsets]):
                connection.sendall(body[start:end])
                time.sleep(12)
            connection.sendall(body[pause_offsets[-1] :])
        return read_response(connection, "PUT")


def check_upload_with_failed_disks(cluster: Cluster, server_count: int, upload: Callable[[bytes], Response]) -> None:
    """Runs upload with all disks as the control, and again after a quarter of them, the parity count, have failed."""
    cluster.start_cluster(server_count)
    body, failed_servers = os.urandom(48 * MIB), range(server_count - server_count // 4, server_count)
    control = upload(body)
    check_setup(control.is_success(), "200 with all disks", describe_response(control))
    for server in failed_servers:
        cluster.erase_disk(server)
    is_offline = wait_until(lambda: all(cluster.list_disks()[server]["state"] != "online" for server in failed_servers), 10)
    check_setup(is_offline, "offline disks", "a timeout")
    cluster.put_object("fast", body)
    time.sleep(12)
    response = upload(body)
    check_result(response.is_success(), f"200 without the disks of servers={list(failed_servers)}", describe_response(response))


def test_failed_disk_fails_paused_upload(cluster: Cluster) -> None:
    """With one failed disk of four, a PUT whose client pauses once for 12 s succeeds."""
    check_upload_with_failed_disks(cluster, 4, lambda body: put_with_pauses(cluster, "sample", body, [4 * MIB]))


def test_two_failed_disks_fail_paused_upload(cluster: Cluster) -> None:
    """With two failed disks of eight, a PUT whose client pauses twice for 12 s succeeds."""
    check_upload_with_failed_disks(cluster, 8, lambda body: put_with_pauses(cluster, "sample", body, [7 * MIB, 12 * MIB]))


def test_four_failed_disks_fail_paused_upload(cluster: Cluster) -> None:
    """With four failed disks of sixteen, a PUT whose client pauses four times for 12 s succeeds."""
    pause_offsets = [11 * MIB + 100 * KIB, 15 * MIB, 22 * MIB + 100 * KIB, 26 * MIB]
    check_upload_with_failed_disks(cluster, 16, lambda body: put_with_pauses(cluster, "sample", body, pause_offsets))


def test_failed_disk_fails_slow_upload(cluster: Cluster) -> None:
    """With one failed disk of four, a PUT that sends 15 KiB/s for its first 35 s succeeds."""

    def upload_slowly(body: bytes) -> Response:
        is_resumed = threading.Event()
        threading.Timer(35, is_resumed.set).start()
        return put_slowly(cluster, 0, "sample", body, 0, is_resumed, 15 * KIB)

    check_upload_with_failed_disks(cluster, 4, upload_slowly)


def test_almost_full_disk_fails_large_upload(cluster: Cluster) -> None:
    """With one almost full disk of four, a PUT of 120 MiB that starts at 5 MiB/s succeeds beside PUTs of 600 KiB. The control omits those."""
    start_on_filesystems(cluster, [1500, 1500, 1500, 300], parity=1)
    time.sleep(3)
    fill_filesystem(cluster, 3, 50 * MIB)
    body = os.urandom(120 * MIB)
    for check in check_setup, check_result:
        time.sleep(12)
        is_resumed = threading.Event()
        threading.Timer(3, is_resumed.set).start()
        with ThreadPoolExecutor(1) as pool:
            upload = pool.submit(put_slowly, cluster, 0, "sample", body, 0, is_resumed, 5 * MIB)
            while check is check_result and not is_resumed.wait(0.1):
                cluster.put_object("index", body[: 600 * KIB])
        check(upload.result().is_success(), "200 with three disks that have over 1 GiB free", describe_response(upload.result()))


def test_approved_stop_fails_upload_that_dropped_paused_server(cluster: Cluster) -> None:
    """A stop of m servers that `can-stop` approves fails no upload, also if another server paused for 1 s earlier. The control has no pause."""
    cluster.start_cluster(8, extra_config="s3:\n  drain_delay: 1s\n")

    def stop_rack(has_pause: bool) -> None:
        if has_pause:
            cluster.signal_servers([7], signal.SIGSTOP)
            time.sleep(1)
            cluster.signal_servers([7], signal.SIGCONT)
        time.sleep(3)
        cluster.require_command("status", "--wait-healthy", "1m")
        stop_with_approval(cluster, [4, 5])
        time.sleep(1)

    for check, has_pause in (check_setup, False), (check_result, True):
        body, is_resumed = os.urandom(120 * MIB), threading.Event()
        with ThreadPoolExecutor(1) as pool:
            upload = pool.submit(put_slowly, cluster, 0, f"sample-{has_pause}", body, 0, is_resumed, 7 * MIB)
            try:
                time.sleep(2)
                stop_rack(has_pause)
            finally:
                is_resumed.set()
        check(upload.result().is_success(), f"200 for a PUT of 7 MiB/s with has_pause={has_pause}", describe_response(upload.result()))
        cluster.start_servers([4, 5])
        cluster.require_healthy()
        time.sleep(12)
