"""Scenarios for uploads, downloads and self-copies that outlast faults."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, check_result, check_setup, count_responses, wait_until
from extents import finish_download, replace_disks, start_download
from moves import add_servers, describe_layout, get_layout, remove_servers
from s3 import BUCKET, KIB, MIB, Request, Response, open_connection, read_response


def describe_response(response: Response) -> str:
    return " ".join([str(response), *response.find_all("Message")])[:300]


def put_slowly(cluster: Cluster, gateway: int, key: str, body: bytes, fast_size: int, is_resumed: threading.Event, bytes_per_second: int) -> Response:
    """Sends fast_size bytes at once, then bytes_per_second until is_resumed is set, and then the rest."""
    port, chunk_size, view = cluster.get_port(gateway), bytes_per_second // 10, memoryview(body)
    with open_connection(port, 90) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(Request("PUT", key, body).encode_head(port))
            connection.sendall(view[:fast_size])
            offset = fast_size
            while not is_resumed.wait(0.1):
                connection.sendall(view[offset : offset + chunk_size])
                offset += chunk_size
            connection.sendall(view[offset:])
        return read_response(connection, "PUT")


def upload_during(cluster: Cluster, key: str, action: Callable[[], None], bytes_per_second: int = 500 * KIB) -> Response:
    """Runs action during one PUT of 64 MiB through server0, and verifies the object if the PUT succeeds."""
    body, is_resumed = os.urandom(64 * MIB), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        upload = pool.submit(put_slowly, cluster, 0, key, body, 12 * MIB, is_resumed, bytes_per_second)
        try:
            time.sleep(2)
            action()
        finally:
            is_resumed.set()
    response = upload.result()
    check_result(not response.is_success() or cluster.get_object(key).body == body, "the uploaded body", "other bytes")
    return response


def stop_with_approval(cluster: Cluster, servers: list[int]) -> None:
    cluster.require_command("can-stop", *(f"server{server}" for server in servers), "--wait", "1m")
    cluster.stop_servers(servers, signal.SIGTERM)


def test_approved_stop_fails_upload_that_omitted_server(cluster: Cluster) -> None:
    """A stop of m servers that `can-stop` approves in a healthy cluster fails no upload, also if it began while one server was down."""
    rack = [4, 5, 6, 7]
    cluster.start_cluster(16, extra_config="s3:\n  drain_delay: 1s\n")

    def stop_rack() -> None:
        if 15 not in cluster.processes:
            cluster.start_server(15)
        cluster.require_command("status", "--wait-healthy", "1m")
        time.sleep(3)
        stop_with_approval(cluster, rack)
        time.sleep(1)

    control = upload_during(cluster, "control", stop_rack)
    check_setup(control.is_success(), "200 for a PUT that began with all servers", describe_response(control))
    cluster.start_servers(rack)
    cluster.require_healthy()
    stop_with_approval(cluster, [15])
    response = upload_during(cluster, "sample", stop_rack)
    check_result(response.is_success(), "200 for a PUT that began while server15 was down", describe_response(response))


def test_healed_replacements_fail_running_upload(cluster: Cluster) -> None:
    """Disks that are replaced one at a time, each after `healthy` and `can-stop`, fail no running upload."""
    cluster.start_cluster(4, extra_config="s3:\n  drain_delay: 1s\n")

    def service_servers(erases_disks: bool) -> None:
        for server in 1, 2, 3:
            stop_with_approval(cluster, [server])
            time.sleep(1)
            if erases_disks:
                replace_disks(cluster, [server])
            else:
                cluster.start_server(server)
            cluster.require_command("status", "--wait-healthy", "2m")
            time.sleep(3)

    control = upload_during(cluster, "control", lambda: service_servers(False))
    check_setup(control.is_success(), "200 for a PUT across three restarts", describe_response(control))
    response = upload_during(cluster, "sample", lambda: service_servers(True))
    check_result(response.is_success(), "200 for a PUT across three healed replacements", describe_response(response))


def test_crashed_gateway_delays_retirement(cluster: Cluster) -> None:
    """The upload of a gateway that has crashed does not keep an empty set from retiring. In the control, the upload uses another gateway."""
    body = os.urandom(8 * MIB)
    for gateway, check in (2, check_setup), (3, check_result):
        cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
        is_resumed = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            pool.submit(put_slowly, cluster, gateway, "sample", body, 0, is_resumed, 50 * KIB)
            try:
                add_servers(cluster, range(4, 8))
                check_setup(remove_servers(cluster, range(4)).returncode == 0, "`cluster remove` to succeed", describe_layout(cluster))
                check_setup(
                    wait_until(lambda: not (layout := get_layout(cluster))["remaining_slots"] and not layout["moves"], 90),
                    "the end of all moves",
                    describe_layout(cluster),
                )
                cluster.stop_servers([3])
            finally:
                is_resumed.set()
        is_retired = wait_until(lambda: get_layout(cluster)["retired_servers"], 70, 1)
        check(is_retired, "retired servers within 70 s", describe_layout(cluster))
        cluster.destroy_cluster()


def sum_disk_bytes(cluster: Cluster) -> int:
    total = 0
    for path in cluster.directory.glob("server*/disk0/**/*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def test_self_copy_reencodes_after_each_conflict(cluster: Cluster) -> None:
    """With one server down, a self-copy beside tag changes succeeds, and stores the object's data at most twice more."""
    size = 64 * MIB
    cluster.start_cluster(4)
    body = os.urandom(size)
    for key in "healthy", "untagged", "sample":
        cluster.put_object(key, body)

    def copy_onto_source(key: str, changes_tags: bool) -> tuple[bool, str]:
        headers = {"x-amz-copy-source": f"{BUCKET}/{key}", "x-amz-metadata-directive": "REPLACE", "x-amz-meta-state": "final"}
        initial_bytes, start_time, added_bytes = sum_disk_bytes(cluster), time.monotonic(), 0
        with ThreadPoolExecutor(1) as pool:
            copy = pool.submit(cluster.send_request, Request("PUT", key, headers=headers), 0, 60)
            while not copy.done():
                if changes_tags:
                    document = f"<Tagging><TagSet><Tag><Key>time</Key><Value>{time.time()}</Value></Tag></TagSet></Tagging>"
                    cluster.require_success(Request("PUT", key, document.encode(), {"tagging": ""}), 1)
                time.sleep(0.05)
                added_bytes = sum_disk_bytes(cluster) - initial_bytes
                if added_bytes > 40 * size:
                    cluster.stop_servers([0])  # limits the space that the scenario uses
                    break
        return (
            copy.result().is_success() and added_bytes < 5 * size,
            f"{describe_response(copy.result())} after {time.monotonic() - start_time:.1f} s, with {added_bytes // MIB} MiB more on the disks",
        )

    is_met, description = copy_onto_source("healthy", True)
    check_setup(is_met, "200 beside tag changes with all servers", description)
    cluster.stop_servers([3], signal.SIGTERM)
    time.sleep(3)
    is_met, description = copy_onto_source("untagged", False)
    check_setup(is_met, "200 without server3 and without tag changes", description)
    is_met, description = copy_onto_source("sample", True)
    check_result(is_met, "200 and under 320 MiB more on the disks for a self-copy of 64 MiB", description)


def test_restarts_cut_download_of_paused_gateway(cluster: Cluster) -> None:
    """A download survives an overwrite and a pause of its gateway, also if other servers restart one at a time meanwhile."""
    cluster.start_cluster(8)
    body = os.urandom(64 * MIB)
    for servers, check in ([], check_setup), (range(1, 8), check_result):
        cluster.require_healthy()
        cluster.put_object("sample", body)
        download = start_download(cluster, "sample")
        time.sleep(2)
        cluster.signal_servers([0], signal.SIGSTOP)
        cluster.put_object("sample", b"new", server=1)
        for server in servers:
            cluster.stop_servers([server])
            cluster.start_server(server)
            time.sleep(3)
        time.sleep(80)
        cluster.signal_servers([0], signal.SIGCONT)
        received = finish_download(download)
        check(received == body, f"all {len(body)} bytes after restarts of servers={list(servers)}", f"{len(received)} bytes")


def test_resumed_gateway_fails_running_uploads(cluster: Cluster) -> None:
    """Uploads whose clients still send after a pause of their gateway succeed. The control pauses another server."""
    check_uploads_across_pause(cluster, float(os.environ.get("PAUSE_SECONDS", 7)))


def test_long_pause_fails_running_uploads(cluster: Cluster) -> None:
    """The same holds for a pause of 12 s."""
    check_uploads_across_pause(cluster, 12)


def check_uploads_across_pause(cluster: Cluster, pause_seconds: float) -> None:
    cluster.start_cluster(8)
    body = os.urandom(24 * MIB)
    for server, check in (1, check_setup), (0, check_result):
        cluster.require_healthy()
        is_resumed = threading.Event()
        with ThreadPoolExecutor(8) as pool:
            uploads = [pool.submit(put_slowly, cluster, 0, f"sample{server}/{index}", body, index * 300 * KIB, is_resumed, 500 * KIB) for index in range(8)]
            time.sleep(4)
            cluster.signal_servers([server], signal.SIGSTOP)
            time.sleep(pause_seconds)
            cluster.signal_servers([server], signal.SIGCONT)
            time.sleep(8)
            is_resumed.set()
        counts = count_responses(describe_response(upload.result()) for upload in uploads)
        check(set(counts) == {"200"}, f"200 for 8 uploads through server0 across a pause of server{server}", counts)
