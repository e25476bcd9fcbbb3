"""Scenarios for the fixes of late writes, hot keys and interrupted completions."""

import contextlib
import os
import select
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import moves
from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from host import build_commit
from retries_completion import GATEWAY, check_retries, restart_servers
from s3 import BUCKET, KIB, Request, Response, build_bucket_request, open_connection, read_response

TOMBSTONE_AGE, CLOCK_LAG = 20, 15
CHUNK_COUNT, PAUSE_SECONDS = 12, 1.6
PURGE_METRIC = "skerry_gc_purged_tombstones_total"


def test_checksum_change_of_hot_key_starves(cluster: Cluster) -> None:
    """A self-copy of a hot key succeeds, also if it names another checksum algorithm."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)
    cluster.put_object("manifest", b"first")
    stop = threading.Event()

    def overwrite_key(server: int) -> None:
        while not stop.is_set():
            cluster.send_request(Request("PUT", "manifest", os.urandom(200 * KIB)), server)

    writers = [threading.Thread(target=overwrite_key, args=(index % 4,)) for index in range(8)]
    for writer in writers:
        writer.start()
    try:
        for check, extra_headers in (check_setup, {}), (check_result, {"x-amz-checksum-algorithm": "SHA256"}):
            headers = {"x-amz-copy-source": f"/{BUCKET}/manifest", "x-amz-metadata-directive": "REPLACE"} | extra_headers
            responses = [cluster.send_request(Request("PUT", "manifest", headers=headers)) for _ in range(5)]
            check(all(map(Response.is_success, responses)), f"self-copies with {extra_headers=} to succeed", count_responses(responses))
    finally:
        stop.set()
        for writer in writers:
            writer.join()


def test_rewritten_tombstone_makes_completion_undecidable(cluster: Cluster) -> None:
    """A retried completion succeeds after a purge, also if an upload of another, deleted key was aborted since the crash."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4, extra_config=f"heal: {{tombstone_age: {TOMBSTONE_AGE}s, garbage_grace: 1s}}\n")
    for prefix, has_abort, check in ("control", False, check_setup), ("aborted", True, check_result):
        deleted_keys = [f"deleted-{prefix}/{index}" for index in range(4)]
        uploads = [cluster.upload_parts(key, [b"part"]).query for key in deleted_keys]
        time.sleep((-3 - time.time()) % TOMBSTONE_AGE)  # Purges start at multiples of TOMBSTONE_AGE. The second one takes these tombstones.
        cluster.delete_keys(deleted_keys)
        time.sleep(6)

        def crash_and_wait_for_purge() -> None:
            restart_servers(cluster, [GATEWAY])
            purged_count = cluster.sum_metric(PURGE_METRIC)
            crash_time = time.monotonic()
            if has_abort:
                map_concurrently(lambda index: cluster.require_success(Request("DELETE", deleted_keys[index], query=uploads[index]), 1), range(4))
            check_setup(wait_until(lambda: cluster.sum_metric(PURGE_METRIC) > purged_count, 3 * TOMBSTONE_AGE), "a purge", "none")
            print(f"purge {time.monotonic() - crash_time:.0f} s after the restart", flush=True)

        check_retries(cluster, prefix, crash_and_wait_for_purge, check, changes_keys=False)


def test_restart_of_upgraded_server_refuses_tag_changes(cluster: Cluster) -> None:
    """A tag change of an unchanged object succeeds from a clock that is behind, also after a restart in an upgraded cluster."""
    cluster.environment["GOMAXPROCS"] = "2"
    current_binary, cluster.binary = cluster.binary, build_commit(cluster, "071869f")
    cluster.start_cluster(4)
    keys = [f"sample{index}" for index in range(10)]
    for key in keys:
        cluster.put_object(key, b"data")
    cluster.migrate_cluster(current_binary)
    cluster.require_command("upgrade", "finalize", "--yes")
    time.sleep(2 * CLOCK_LAG)
    cluster.stop_servers([0], signal.SIGTERM)
    cluster.start_server(0)
    cluster.require_healthy()
    for server, server_keys, check in (1, keys[:5], check_setup), (0, keys[5:], check_result):
        responses = [cluster.send_request(Request("DELETE", key, query={"tagging": ""}, clock_offset=-CLOCK_LAG), server) for key in server_keys]
        messages = {message for response in responses for message in response.find_all("Message")}
        check(all(map(Response.is_success, responses)), f"tag changes through {server=} to succeed", f"{count_responses(responses)} {messages}")


def test_growth_refuses_small_streamed_upload(cluster: Cluster) -> None:
    """A streamed PUT of a key that never existed succeeds beside a growth, also if its body is small."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)
    port, is_moved = cluster.get_port(0), threading.Event()

    def stream_object(key: str, size: int) -> Response:
        with open_connection(port) as connection, contextlib.suppress(ConnectionError):
            connection.sendall(Request("PUT", key, bytes(size)).encode_head(port))
            for _ in range(CHUNK_COUNT):
                time.sleep(PAUSE_SECONDS)
                connection.sendall(bytes(size // CHUNK_COUNT))
            check_setup(is_moved.is_set(), "the move to end before the uploads", "a running move")
            return read_response(connection, "PUT")
        return Response(0, {}, b"ConnectionError")

    with ThreadPoolExecutor(20) as pool:
        uploads = [[pool.submit(stream_object, f"{size}/{index}", size) for index in range(10)] for size in (6000 * KIB, 60 * KIB)]
        time.sleep(3)
        moves.add_servers(cluster, range(4, 8))
        check_setup(moves.wait_until_copied(cluster), "a complete move", moves.describe_layout(cluster))
        is_moved.set()
    for futures, check, description in (uploads[0], check_setup, "large"), (uploads[1], check_result, "small"):
        responses = [future.result() for future in futures]
        messages = {message for response in responses for message in response.find_all("Message")}
        check(all(map(Response.is_success, responses)), f"{description} PUTs to succeed", f"{count_responses(responses)} {messages}")


def test_late_uploads_erase_tag_change(cluster: Cluster) -> None:
    """Uploads whose last bytes were delayed for 10 s do not erase a tag change that is acknowledged while they arrive.

    In the control, the tag change precedes the delivery, and the uploads get 503.
    """
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)

    def run_attempt(index: int, is_concurrent: bool) -> str:
        key, port = f"{is_concurrent}/{index}", cluster.get_port(0)
        cluster.put_object(key, b"first")
        tagging = build_bucket_request("PUT", "tagging", "<Tagging><TagSet><Tag><Key>retain</Key><Value>yes</Value></Tag></TagSet></Tagging>")
        tagging.key = key
        uploads = [(open_connection(port), os.urandom(200 * KIB)) for _ in range(30)]
        for connection, body in uploads:
            connection.sendall(Request("PUT", key, body).encode_head(port) + body[:-1])
        time.sleep(10 + 0.3 * (index % 8))  # The network holds the last byte of each upload.
        if not is_concurrent:
            response = cluster.send_request(tagging, 1)
        for connection, body in uploads:
            connection.sendall(body[-1:])
        if is_concurrent:
            select.select([connection for connection, _ in uploads], [], [], 10)
            response = cluster.send_request(tagging, 1)
        statuses = count_responses(read_response(connection, "PUT") for connection, _ in uploads)
        tags = cluster.require_success(Request("GET", key, query={"tagging": ""})).find_all("Key")
        return f"{key=}: tag change {response}, uploads {statuses}, {tags=}" if response.is_success() and not tags else ""

    for is_concurrent, check in (False, check_setup), (True, check_result):
        losses = list(filter(None, map_concurrently(lambda index: run_attempt(index, is_concurrent), range(24), 8)))
        check(not losses, "every acknowledged tag to remain", f"{len(losses)} of 24 are lost: {losses[:3]}")
