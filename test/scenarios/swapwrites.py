"""Scenarios for takeovers of completions, and writes across pauses and moves."""

import collections
import email.utils
import os
import select
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently
from s3 import BUCKET, KIB, MIB, Request, Response, build_bucket_request, open_connection, read_response, write_request


def complete_across_pause(cluster: Cluster, prefix: str, repeats_completion: bool) -> list[Response]:
    """Pauses server0 for 2.5 s during conditional completions of new keys, and returns its responses.

    With repeats_completion, server1 receives the same requests during the pause. Nothing else writes the keys.
    """
    port = cluster.get_port(0)
    completions = map_concurrently(lambda index: cluster.upload_parts(f"{prefix}-{index}", [b"commit"]), range(100))
    connections = [open_connection(port) for _ in completions]
    for connection, completion in zip(connections, completions, strict=True):
        completion.headers = {"if-none-match": "*"}
        connection.sendall(completion.encode_head(port) + completion.body[:-1])
    for connection, completion in zip(connections, completions, strict=True):
        connection.sendall(completion.body[-1:])
    select.select(connections, [], [], 10)
    cluster.signal_servers([0], signal.SIGSTOP)
    resume_time = time.monotonic() + 2.5
    if repeats_completion:
        map_concurrently(lambda completion: cluster.require_success(completion, 1), completions, len(completions))
    time.sleep(max(0, resume_time - time.monotonic()))
    cluster.signal_servers([0], signal.SIGCONT)
    responses = [read_response(connection, "POST") for connection in connections]
    for connection, completion, response in zip(connections, completions, responses, strict=True):
        connection.close()
        if response.status != 503:
            stored = cluster.get_object(completion.key, 1)
            check_setup(stored.body == b"commit", f"the completed object at key={completion.key!r} after response={response}", stored)
    cluster.require_healthy()
    return responses


def test_taken_over_completion_gets_412_for_its_own_object(cluster: Cluster) -> None:
    """A conditional completion whose repetition has succeeded returns the same result or 503, never 412. The control omits the repetition."""
    cluster.start_cluster(4)
    for repeats_completion, round_count, check in (False, 2, check_setup), (True, 10, check_result):
        for index in range(round_count):
            responses = complete_across_pause(cluster, f"{repeats_completion}-{index}", repeats_completion)
            check(not any(map(Response.is_refusal, responses)), f"no 4xx with repeats_completion={repeats_completion}", count_responses(responses))


def upload_across_pause(cluster: Cluster, key: str, size: int, pause_seconds: float) -> Response:
    """Sends a body in 16 pieces, 0.5 s apart, and pauses server0 after the first. The last piece is sent at least 7 s after the pause."""
    request, port = Request("PUT", key, os.urandom(size)), cluster.get_port(0)
    piece_size = size // 16
    with open_connection(port) as connection:
        connection.sendall(request.encode_head(port))
        for offset in range(0, size, piece_size):
            time.sleep(0.5)
            if offset == piece_size:
                cluster.signal_servers([0], signal.SIGSTOP)
                time.sleep(pause_seconds)
                cluster.signal_servers([0], signal.SIGCONT)
            connection.sendall(request.body[offset : offset + piece_size])
        return read_response(connection, "PUT")


def test_pause_before_last_read_fails_small_upload(cluster: Cluster) -> None:
    """An upload of a new key outlasts a pause of 2.5 s before the last read of its body. The controls have no pause, or a body above 128 KiB."""
    cluster.start_cluster(4)
    for size, pause_seconds, check in (64 * KIB, 0, check_setup), (MIB, 2.5, check_setup), (64 * KIB, 2.5, check_result):
        response = upload_across_pause(cluster, f"sample-{size}-{pause_seconds}", size, pause_seconds)
        check(response.is_success(), f"200 with size={size} pause_seconds={pause_seconds}", f"{response} {response.find_all('Message')}")


def change_checksum_beside(cluster: Cluster, write: Request) -> list[Response]:
    """Returns the responses to 4 self-copies that change the checksum algorithm of write.key, while one client repeats write every 20 ms."""
    is_stopped = threading.Event()

    def write_repeatedly() -> None:
        while not is_stopped.wait(0.02):
            cluster.require_success(write, 1)

    headers = {"x-amz-copy-source": f"/{BUCKET}/{write.key}"}
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(write_repeatedly)
        try:
            copies = [Request("PUT", write.key, headers=headers | {"x-amz-checksum-algorithm": name}) for name in ["SHA1", "SHA256"] * 2]
            responses = [cluster.send_request(copy, 2) for copy in copies]
        finally:
            is_stopped.set()
        writer.result()
    return responses


def test_tag_changes_starve_checksum_change(cluster: Cluster) -> None:
    """A self-copy that changes the checksum algorithm succeeds beside one client's tag changes. In the control, that client overwrites the key."""
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
    body = os.urandom(32 * MIB)
    tag_change = build_bucket_request("PUT", "tagging", "<Tagging><TagSet><Tag><Key>state</Key><Value>running</Value></Tag></TagSet></Tagging>")
    tag_change.key = "tagged"
    for write, check in (Request("PUT", "overwritten", body), check_setup), (tag_change, check_result):
        cluster.put_object(write.key, body)
        responses = change_checksum_beside(cluster, write)
        check(all(map(Response.is_success, responses)), f"200 for each self-copy of key={write.key!r}", count_responses(responses))


def count_late_applied_uploads(cluster: Cluster, prefix: str, resumes_briefly: bool) -> int:
    """Returns how many uploads are absent 17 s after their last byte was sent to the paused server0, and appear after it resumes."""
    port, body = cluster.get_port(0), os.urandom(200 * KIB)
    keys = [f"{prefix}{index}" for index in range(40)]
    connections = [open_connection(port) for _ in keys]
    for connection, key in zip(connections, keys, strict=True):
        connection.sendall(Request("PUT", key, body).encode_head(port) + body[:-KIB])
    time.sleep(0.5)
    cluster.signal_servers([0], signal.SIGSTOP)
    for connection in connections:
        connection.sendall(body[-KIB:])
    time.sleep(9)
    if resumes_briefly:
        cluster.signal_servers([0], signal.SIGCONT)
        time.sleep(0.05)
        cluster.signal_servers([0], signal.SIGSTOP)
    time.sleep(8)
    earlier = cluster.get_objects(keys, 1)
    cluster.signal_servers([0], signal.SIGCONT)
    for connection in connections:
        with connection:
            read_response(connection, "PUT")
    later = cluster.get_objects(keys, 1)
    cluster.require_healthy()
    return sum(earlier[key].status == 404 and later[key].status == 200 for key in keys)


def test_two_pauses_evade_long_stall_limit(cluster: Cluster) -> None:
    """An upload whose gateway stalls for 17 s after its last byte never applies, also if the gateway runs for 50 ms in between.

    The connections stay open, as behind a proxy that hides disconnections. The control has one uninterrupted pause.
    """
    cluster.start_cluster(4)
    for index, (resumes_briefly, check) in enumerate([(False, check_setup), (True, check_result), (True, check_result)]):
        applied_count = count_late_applied_uploads(cluster, f"sample{index}-", resumes_briefly)
        check(applied_count == 0, f"no upload to apply after 17 s with resumes_briefly={resumes_briefly}", f"{applied_count} of 40")


def count_successful_claims(cluster: Cluster, key: str, date: str, overwrites: bool) -> int:
    """Sends 3 concurrent self-copies that require key to be unmodified since date, and with overwrites a PUT. Returns how many copies succeed."""
    headers = {"x-amz-copy-source": f"/{BUCKET}/{key}", "x-amz-metadata-directive": "REPLACE", "x-amz-copy-source-if-unmodified-since": date}
    requests = [Request("PUT", key, headers=headers | {"x-amz-meta-owner": f"worker{index}"}) for index in range(3)]
    requests += [Request("PUT", key, b"new")] if overwrites else []
    connections = [open_connection(cluster.get_port(server)) for server in range(len(requests))]
    for connection, request in zip(connections, requests, strict=True):
        write_request(connection, request)
    responses = [read_response(connection, "PUT") for connection in connections]
    for connection in connections:
        connection.close()
    check_setup(all(response.status in (200, 412) for response in responses), "200 or 412", count_responses(responses))
    return sum(map(Response.is_success, responses[:3]))


def test_absorbed_self_copies_pass_one_date_condition(cluster: Cluster) -> None:
    """Of concurrent self-copies with the same If-Unmodified-Since, at most one succeeds, because it renews Last-Modified. The control has no overwrite."""
    cluster.start_cluster(4)
    body = os.urandom(200 * KIB)
    keys = {overwrites: [f"{overwrites}-{index}" for index in range(200)] for overwrites in (False, True)}
    map_concurrently(lambda key: cluster.put_object(key, body), keys[False] + keys[True])
    date = email.utils.formatdate(time.time() + 10, usegmt=True)
    time.sleep(20)  # The date is 10 s from every write.
    for overwrites, check in (False, check_setup), (True, check_result):
        counts = collections.Counter(count_successful_claims(cluster, key, date, overwrites) for key in keys[overwrites])
        check(max(counts) <= 1, f"at most 1 successful copy of each key with overwrites={overwrites}", f"keys by successful copies: {dict(counts)}")


def count_uploads_after_revocation(cluster: Cluster, prefix: str, pauses_after_last_read: bool) -> int:
    """Pauses server0 at the end of 5 s uploads, and revokes their key. Returns how many are absent 5 s after the revocation, and appear later."""
    port, body, credentials = cluster.get_port(0), os.urandom(200 * KIB), cluster.create_key()
    keys = [f"{prefix}{index}" for index in range(60)]
    connections = [open_connection(port) for _ in keys]
    for connection, key in zip(connections, keys, strict=True):
        connection.sendall(Request("PUT", key, body, **credentials).encode_head(port) + body[:-10])
    for offset in range(len(body) - 10, len(body)):
        time.sleep(0.5)
        if offset == len(body) - 1 and not pauses_after_last_read:
            cluster.signal_servers([0], signal.SIGSTOP)
        for connection in connections:
            connection.sendall(body[offset : offset + 1])
    if pauses_after_last_read:
        select.select(connections, [], [], 1)  # The first upload has ended, and the others are being committed.
    cluster.signal_servers([0], signal.SIGSTOP)
    cluster.require_command("key", "revoke", credentials["access_key"])
    time.sleep(5)
    earlier = cluster.get_objects(keys, 1)
    cluster.signal_servers([0], signal.SIGCONT)
    for connection in connections:
        with connection:
            read_response(connection, "PUT")
    later = cluster.get_objects(keys, 1)
    cluster.require_healthy()
    return sum(earlier[key].status == 404 and later[key].status == 200 for key in keys)


def test_revoked_key_commits_upload_after_pause(cluster: Cluster) -> None:
    """No upload applies 5 s after the revocation of its key, also if its gateway pauses just after the last read. In the control, it pauses before."""
    cluster.start_cluster(4)
    for index, (pauses_after_last_read, check) in enumerate([(False, check_setup)] + [(True, check_result)] * 6):
        applied_count = count_uploads_after_revocation(cluster, f"sample{index}-", pauses_after_last_read)
        check(applied_count == 0, f"no upload to apply with pauses_after_last_read={pauses_after_last_read}", f"{applied_count} of 60")
