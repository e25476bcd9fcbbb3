"""Scenarios about the order of writes: delayed requests, failed writes and recreated buckets."""

import collections
import contextlib
import hashlib
import hmac
import json
import os
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from urllib.parse import quote

from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from host import enter_network_namespace, limit_cores, run_ip, start_released_cluster
from s3 import (
    BUCKET,
    KIB,
    MIB,
    Request,
    Response,
    build_bucket_request,
    build_bulk_delete,
    build_completion,
    build_lifecycle_rule,
    open_connection,
    read_response,
    send_request,
    write_request,
)

ROUND_TRIP_SECONDS = 0.1


class PresignedRequest(Request):
    def encode_head(self, port: int) -> bytes:
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope, path = f"{timestamp[:8]}/us-east-1/s3/aws4_request", quote(f"/{BUCKET}/{self.key}")
        query = (
            f"X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={quote(f'{self.access_key}/{scope}', safe='')}"
            f"&X-Amz-Date={timestamp}&X-Amz-Expires=3600&X-Amz-SignedHeaders=host"
        )
        canonical_request = "\n".join([self.method, path, query, f"host:127.0.0.1:{port}", "", "host", "UNSIGNED-PAYLOAD"])
        signature = f"AWS4{self.secret_key}".encode()
        for message in *scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical_request.encode()).hexdigest()}":
            signature = hmac.digest(signature, message.encode(), "sha256")
        return (
            f"{self.method} {path}?{query}&X-Amz-Signature={signature.hex()} HTTP/1.1\r\nhost: 127.0.0.1:{port}\r\ncontent-length: {len(self.body)}\r\n\r\n"
        ).encode()


class Relay:
    """A TCP relay to server0. While is_up is clear it buffers the clients' bytes, as a link outage or a stalled proxy does.

    It connects to the server at once, and passes a client's disconnection on close_delay seconds after the last byte."""

    def __init__(self, cluster: Cluster, close_delay: float = ROUND_TRIP_SECONDS) -> None:
        self.port, self.server_port, self.close_delay = cluster.get_port(AUXILIARY_SERVER), cluster.get_port(0), close_delay
        self.seconds_per_kib = 0.0
        self.extra_delays: collections.deque[float] = collections.deque()  # after the outage, one for each new connection
        self.is_up = threading.Event()
        self.is_up.set()
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, server = self.listener.accept()[0], open_connection(self.server_port, None)
            extra_delay = self.extra_delays.popleft() if self.extra_delays else 0
            threading.Thread(target=self.forward_requests, args=(client, server, extra_delay), daemon=True).start()
            threading.Thread(target=self.forward_responses, args=(client, server), daemon=True).start()

    def forward_requests(self, client: socket.socket, server: socket.socket, extra_delay: float) -> None:
        with contextlib.suppress(OSError), client, server:
            while data := client.recv(KIB):
                if not self.is_up.is_set():
                    self.is_up.wait()
                    time.sleep(extra_delay)
                time.sleep(self.seconds_per_kib)
                server.sendall(data)
            time.sleep(self.close_delay)
            server.shutdown(socket.SHUT_RDWR)

    def forward_responses(self, client: socket.socket, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := server.recv(64 * KIB):
                client.sendall(data)

    def abandon_requests(self, requests: list[Request], timeout: float) -> None:
        responses = map_concurrently(lambda request: send_request(self.port, request, timeout), requests, len(requests))
        check_setup(all(response.status == 0 for response in responses), "a timeout of every request", count_responses(responses))

    def end_outage(self) -> None:
        self.is_up.set()
        time.sleep(3)


def start_relayed_cluster(cluster: Cluster, **relay_options: float) -> Relay:
    cluster.start_cluster(4)
    relay = Relay(cluster, **relay_options)
    response = send_request(relay.port, Request("HEAD"))
    check_setup(response.is_success(), "HeadBucket through the relay to succeed", response)
    return relay


def put_objects(cluster: Cluster, keys: list[str], body: bytes) -> None:
    for key in keys:
        cluster.put_object(key, body, server=1)


def check_acknowledged_bodies(cluster: Cluster, keys: list[str], expected_body: bytes) -> None:
    """The key `control` has no trigger."""
    changed = {key: str(response) for key, response in cluster.get_objects(keys, server=1).items() if response.body != expected_body}
    check_setup("control" not in changed, f"{expected_body!r} for the control", changed)
    check_result(not changed, f"{expected_body!r} for every key", changed)


def overwrite_during_outage(cluster: Cluster, relay: Relay, writes: list[Request], client_timeout: float = 8) -> None:
    keys = [write.key for write in writes]
    put_objects(cluster, keys, b"version 0")
    relay.is_up.clear()
    relay.abandon_requests(writes, client_timeout)
    put_objects(cluster, keys, b"version 2")
    relay.end_outage()
    check_acknowledged_bodies(cluster, keys, b"version 2")


def test_delayed_presigned_write(cluster: Cluster) -> None:
    """A presigned PUT or DELETE that is delayed for 8 s on an open connection must not replace a later, acknowledged write."""
    writes = [Request("PUT", "control", b"version 1"), PresignedRequest("PUT", "put", b"version 1"), PresignedRequest("DELETE", "delete")]
    relay = start_relayed_cluster(cluster)
    cluster.require_success(PresignedRequest("PUT", "put", b"prompt"))
    overwrite_during_outage(cluster, relay, writes)


def test_slowly_delivered_body(cluster: Cluster) -> None:
    """A PUT whose body a congested link delivers at 2 KiB/s, after its client has timed out, must not replace a later, acknowledged write."""
    relay = start_relayed_cluster(cluster)
    for key, seconds_per_kib, size in ("control", 1.5, 8 * KIB), ("manifest", 0.5, 24 * KIB):
        relay.seconds_per_kib = seconds_per_kib
        relay.abandon_requests([Request("PUT", key, b"1" * size)], 8)
        put_objects(cluster, [key], b"version 2")
        time.sleep(9)
    check_acknowledged_bodies(cluster, ["control", "manifest"], b"version 2")


def test_clock_ahead_conceals_delay(cluster: Cluster) -> None:
    """A write that is delayed for 8 s must not replace a later, acknowledged write, also if its client's clock is 8 s ahead.

    The client's earlier requests have shown that offset."""
    relay = start_relayed_cluster(cluster)
    credentials = cluster.create_key("--role", "read-write") | {"clock_offset": 8}
    for index in range(3):
        request = Request("PUT", "earlier", str(index).encode(), **credentials)
        check_setup(wait_until(lambda: send_request(relay.port, request).is_success(), 5), "a retried PUT with clock_offset=8 to succeed", "errors")
    writes = [Request("PUT", "control", b"version 1"), Request("PUT", "put", b"version 1", **credentials), Request("DELETE", "delete", **credentials)]
    overwrite_during_outage(cluster, relay, writes)


def test_two_abandoned_attempts(cluster: Cluster) -> None:
    """Two identical abandoned PUTs that arrive 0.3 s apart, 8 s late, must not replace a later, acknowledged write.

    The relay passes each disconnection on after 1 s."""
    relay = start_relayed_cluster(cluster, close_delay=1)
    put_objects(cluster, ["control", "manifest"], b"version 0")
    relay.is_up.clear()
    relay.abandon_requests([Request("PUT", key, b"version 1") for key in ("control", "manifest")], 0.3)
    relay.extra_delays.append(0.3)
    relay.abandon_requests([Request("PUT", "manifest", b"version 1")], 8)
    put_objects(cluster, ["control", "manifest"], b"version 2")
    relay.end_outage()
    check_acknowledged_bodies(cluster, ["control", "manifest"], b"version 2")


def test_short_timeout_overwrite(cluster: Cluster) -> None:
    """A write that its client abandons after 2 s must not replace that client's later, acknowledged write."""
    relay = start_relayed_cluster(cluster)
    overwrite_during_outage(cluster, relay, [Request("PUT", "control", b"version 1")])
    overwrite_during_outage(cluster, relay, [Request("PUT", "put", b"version 1"), Request("DELETE", "delete")], client_timeout=2)


def test_delayed_write_erases_tags(cluster: Cluster) -> None:
    """A PUT or DELETE that is delayed for 8 s must not undo a later, acknowledged PutObjectTagging.

    The control changes the tags by a copy onto the same key."""
    relay = start_relayed_cluster(cluster)
    writes = [Request("PUT", "control", b"version 1"), Request("PUT", "put", b"version 1"), Request("DELETE", "delete")]
    keys = [write.key for write in writes]
    put_objects(cluster, keys, b"version 0")
    relay.is_up.clear()
    relay.abandon_requests(writes, 8)
    cluster.require_success(
        Request("PUT", "control", headers={"x-amz-copy-source": f"{BUCKET}/control", "x-amz-tagging-directive": "REPLACE", "x-amz-tagging": "retain=yes"})
    )
    for key in keys[1:]:
        request = build_bucket_request("PUT", "tagging", "<Tagging><TagSet><Tag><Key>retain</Key><Value>yes</Value></Tag></TagSet></Tagging>")
        request.key = key
        cluster.require_success(request)
    relay.end_outage()
    check_acknowledged_bodies(cluster, keys, b"version 0")


def test_paused_gateway_applies_late(cluster: Cluster) -> None:
    """If a read 17 s after a client's timeout shows that its PUT did not apply, the PUT must not apply when its gateway resumes.

    The relay hides the disconnection. The upload has run for 5 s when the gateway is paused; that of the control has just begun."""
    relay = start_relayed_cluster(cluster, close_delay=60)
    keys = ["control", "manifest"]
    put_objects(cluster, keys, b"version 0")
    time.sleep(25)
    with open_connection(relay.port, 5) as connection:
        connection.sendall(Request("PUT", "manifest", b"1" * 201 * KIB).encode_head(relay.port))
        for _ in range(10):
            connection.sendall(b"1" * 20 * KIB)
            time.sleep(0.5)
        cluster.signal_servers([0], signal.SIGSTOP)
        time.sleep(0.1)
        connection.sendall(b"1" * KIB)
        relay.abandon_requests([Request("PUT", "control", b"version 1")], 5)
    time.sleep(17)
    responses = cluster.get_objects(keys, server=1).values()
    check_setup(all(response.body == b"version 0" for response in responses), "version 0 during the pause", count_responses(responses))
    cluster.signal_servers([0], signal.SIGCONT)
    time.sleep(6)
    check_acknowledged_bodies(cluster, keys, b"version 0")


def test_skewed_client_without_prompt_retry(cluster: Cluster) -> None:
    """A client whose clock is 10 s ahead must be able to overwrite a key, at least within 4 attempts that are 4 s apart."""
    cluster.start_cluster(4)
    put_objects(cluster, ["control", "manifest"], b"version 0")
    time.sleep(6)
    cluster.put_object("control", b"version 1")
    responses: list[Response] = []
    while len(responses) < 4 and not any(response.is_success() for response in responses):
        responses.append(cluster.send_request(Request("PUT", "manifest", b"version 1", clock_offset=10)))
        time.sleep(4)
    check_result(responses[-1].is_success(), "a PUT with clock_offset=10 to succeed", count_responses(responses))


def test_slow_refusals_exhaust_attempts_of_skewed_client(cluster: Cluster) -> None:
    """A client whose clock is 10 s ahead and which retries at once must overwrite a key within the 3 attempts of the AWS SDKs.

    The set has no quorum during the first 3.3 s of each attempt. The control is a client with a correct clock."""
    cluster.start_cluster(4)

    def put_during_outage(key: str, clock_offset: int) -> Response:
        cluster.signal_servers([2, 3], signal.SIGSTOP)
        resumption = threading.Timer(3.3, cluster.signal_servers, ([2, 3], signal.SIGCONT))
        resumption.start()
        response = cluster.send_request(Request("PUT", key, b"version 1", clock_offset=clock_offset))
        resumption.join()
        return response

    for key, clock_offset, check in ("control", 0, check_setup), ("manifest", 10, check_result):
        cluster.require_healthy()
        cluster.put_object(key, b"version 0")
        responses: list[Response] = []
        while len(responses) < 3 and not any(response.is_success() for response in responses):
            responses.append(put_during_outage(key, clock_offset))
            time.sleep(0.5)
        check_setup(
            all(response.is_success() or b"signing time" in response.body for response in responses), "only refusals as late", count_responses(responses)
        )
        check(responses[-1].is_success(), f"a PUT with {clock_offset=} to succeed", count_responses(responses))


def recreate_bucket(cluster: Cluster) -> None:
    cluster.require_success(Request("DELETE"), server=1)
    cluster.require_success(Request("PUT"), server=1)


def test_completion_enters_recreated_bucket(cluster: Cluster) -> None:
    """A completion and the deletion of its upload's bucket must not both succeed, and the upload must not appear in a later bucket.

    There is no fault. Unused parts only lengthen the completion. The control creates the bucket again after the completion has ended."""
    cluster.start_cluster(4)

    def race_completion(is_recreated_at_once: bool) -> bool:
        """Returns whether the new bucket has the upload of the deleted one."""
        upload_id = str(cluster.upload_parts("sample.bam", [b"from the deleted bucket"] * 1000).query["uploadId"])
        completion = build_completion("sample.bam", upload_id, [hashlib.md5(b"from the deleted bucket").hexdigest()])
        with open_connection(cluster.get_port(0)) as connection:
            write_request(connection, completion)
            is_deleted = cluster.send_request(Request("DELETE"), server=1).is_success()
            if is_recreated_at_once:
                cluster.require_success(Request("PUT"), server=1)
            read_response(connection)
        cluster.require_success(Request("PUT"), server=1)
        is_visible = cluster.get_object("sample.bam").status == 200
        cluster.require_success(Request("DELETE", "sample.bam"))
        return is_deleted and is_visible

    for is_recreated_at_once, check in (False, check_setup), (True, check_result):
        count = sum(race_completion(is_recreated_at_once) for _ in range(10))
        check(count == 0, "an empty bucket after each successful DeleteBucket", f"{count} of 10 new buckets have the deleted bucket's upload")


def test_delayed_write_enters_recreated_bucket(cluster: Cluster) -> None:
    """A PUT or CreateMultipartUpload that timed out before its bucket was deleted must not appear in a later bucket of that name.

    Clocks are correct, and the requests are signed. In the control the outage ends before the bucket is created again."""
    relay = start_relayed_cluster(cluster)

    def list_keys_after_outage(object_key: str, is_recreated_during_outage: bool) -> list[str]:
        relay.is_up.clear()
        relay.abandon_requests([Request("PUT", object_key, b"from the deleted bucket"), Request("POST", "upload", query={"uploads": ""})], 16)
        cluster.require_success(Request("DELETE"), server=1)
        if not is_recreated_during_outage:
            relay.end_outage()
        cluster.require_success(Request("PUT"), server=1)
        relay.end_outage()
        return cluster.list_keys() + cluster.require_success(Request("GET", query={"uploads": ""})).find_all("Key")

    keys = list_keys_after_outage("control", False)
    check_setup(not keys, "an empty bucket in the control", keys)
    keys = list_keys_after_outage("object", True)
    check_result(not keys, "no object or upload in the new bucket", keys)


def test_delayed_rule_empties_recreated_bucket(cluster: Cluster) -> None:
    """A lifecycle rule whose request timed out before its bucket was deleted must not delete the objects of a later bucket of that name.

    In the control DeleteBucketLifecycle, instead of DeleteBucket, supersedes the request."""
    relay = start_relayed_cluster(cluster)
    relay.is_up.clear()
    relay.abandon_requests([build_lifecycle_rule()], 8)
    cluster.require_success(Request("DELETE", query={"lifecycle": ""}), server=1)
    relay.end_outage()
    response = cluster.send_request(Request("GET", query={"lifecycle": ""}))
    check_setup(response.status == 404, "no rule in the control", response)

    relay.is_up.clear()
    relay.abandon_requests([build_lifecycle_rule()], 8)
    recreate_bucket(cluster)
    keys = [f"result{index}" for index in range(10)]
    put_objects(cluster, keys, b"acknowledged")
    relay.end_outage()
    wait_until(lambda: not cluster.list_keys(), 30)
    check_result(cluster.list_keys() == keys, f"{len(keys)} acknowledged objects in the new bucket", cluster.list_keys())


def test_delayed_bucket_deletion_discards_upload(cluster: Cluster) -> None:
    """A DeleteBucket that is delayed for 8 s must not undo a later, acknowledged CreateBucket and the parts that were uploaded since.

    The control changes the bucket's tags too."""
    relay = start_relayed_cluster(cluster)

    def complete_upload_after_outage(*further_requests: Request) -> Response:
        relay.is_up.clear()
        relay.abandon_requests([Request("DELETE")], 8)
        for request in Request("PUT"), *further_requests:
            cluster.require_success(request)
        completion = cluster.upload_parts("sample.bam", [b"acknowledged part"])
        relay.end_outage()
        return cluster.send_request(completion)

    response = complete_upload_after_outage(Request("DELETE", query={"tagging": ""}))
    check_setup(response.is_success(), "the completion to succeed in the control", response)
    cluster.require_success(Request("DELETE", "sample.bam"))
    response = complete_upload_after_outage()
    check_result(response.is_success(), "the completion to succeed", response)


def list_connections(cluster: Cluster, server: int) -> set[tuple[int, ...]]:
    """Returns the local and the remote port of each TCP socket of server."""
    targets = set()
    for path in Path(f"/proc/{cluster.processes[server].pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(os.readlink(path))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {tuple(int(address.split(":")[1], 16) for address in row[1:3]) for row in rows if f"socket:[{row[9]}]" in targets}


def drop_packets(cluster: Cluster, senders: Sequence[int], receivers: Sequence[int]) -> None:
    """Affects the existing connections, in the scenario's network namespace."""
    receiving = {(remote, local) for server in receivers for local, remote in list_connections(cluster, server)}
    sending = {ports for server in senders for ports in list_connections(cluster, server)}
    run_ip("rule add priority 100 lookup local", *(f"rule add priority 1 sport {local} dport {remote} blackhole" for local, remote in sending & receiving))
    run_ip("rule del priority 0")  # activates all rules at once


def count_resurfaced_writes(cluster: Cluster, server_count: int) -> int:
    """Cuts 2 servers of a set with parity 2 off during conditional PUTs, and restarts them after the outcomes have been read."""
    minority, majority = [0, 1], range(2, server_count)
    enter_network_namespace()
    start_released_cluster(cluster, server_count, parity=2)
    keys = [f"manifest{index}" for index in range(400)]
    writes = [Request("PUT", key, b"failed", headers={"if-match": cluster.put_object(key, b"acknowledged").headers["etag"]}) for key in keys]
    drop_packets(cluster, minority, majority)
    responses = map_concurrently(lambda write: cluster.send_request(write, timeout=2), writes, len(writes))
    check_setup(not any(response.is_success() for response in responses), "no acknowledgment", count_responses(responses))
    cluster.stop_servers(minority)
    time.sleep(17)
    observed = cluster.get_objects(keys, server=2)
    check_setup(all(response.status == 200 for response in observed.values()), "200 for every GET", count_responses(observed.values()))
    cluster.start_servers(minority)
    cluster.require_healthy()
    time.sleep(5)
    current = cluster.get_objects(keys, server=2)
    cluster.destroy_cluster()
    return sum(current[key].status == 200 and current[key].body != observed[key].body for key in keys)


def test_high_parity_failed_write_resurfaces(cluster: Cluster) -> None:
    """With 6 servers and parity 2, a write that timed out and was absent 17 s later must not apply when 2 servers return.

    The control has 8 servers."""
    changed_count = count_resurfaced_writes(cluster, 8)
    check_setup(changed_count == 0, "no change in the control", changed_count)
    for _ in range(3):
        changed_count = count_resurfaced_writes(cluster, 6)
        check_result(changed_count == 0, "the versions that were read without the 2 servers", f"{changed_count} failed writes applied")


def test_high_parity_restart_without_parity_servers(cluster: Cluster) -> None:
    """With 6 servers and parity 2, any 4 servers must serve reads after a restart of the cluster. The control has 8 servers."""
    for server_count, check in (8, check_setup), (6, check_result):
        start_released_cluster(cluster, server_count, parity=2)
        cluster.put_object("manifest", b"acknowledged")
        cluster.stop_servers(range(server_count), signal.SIGTERM)
        cluster.start_servers(range(server_count - 2))
        is_readable = wait_until(lambda: cluster.get_object("manifest").status == 200, 40)
        check(is_readable, f"a GET to succeed within 40 s on {server_count - 2} of {server_count} servers", cluster.get_object("manifest"))
        cluster.destroy_cluster()


def test_high_parity_bucket_deletion(cluster: Cluster) -> None:
    """With 6 servers and parity 2, DeleteBucket must succeed while 2 servers are down, as PUT does. The control has 8 servers."""
    for server_count, check in (8, check_setup), (6, check_result):
        start_released_cluster(cluster, server_count, parity=2)
        cluster.stop_servers([2, 3])
        cluster.put_object("manifest", b"acknowledged")
        cluster.require_success(Request("DELETE", "manifest"))
        response = cluster.send_request(Request("DELETE"))
        check(response.is_success(), f"DeleteBucket to succeed on {server_count - 2} of {server_count} servers", response)
        cluster.destroy_cluster()


def measure_response(cluster: Cluster, request: Request, server: int = 0) -> tuple[float, Response]:
    start_time = time.monotonic()
    response = cluster.send_request(request, server)
    return time.monotonic() - start_time, response


def measure_partial_cut(cluster: Cluster, peer_count: int) -> tuple[float, dict[str, int]]:
    """Cuts server7 of 8 off from peer_count peers. Returns the longest duration and the failures of small requests through server0."""
    enter_network_namespace()
    cluster.start_cluster(8)
    keys = [f"manifest{index}" for index in range(40)]
    put_objects(cluster, keys, b"version 0")
    deadline = time.monotonic() + 10

    def repeat_request(request: Request) -> list[tuple[float, Response]]:
        results = []
        while time.monotonic() < deadline:
            results.append(measure_response(cluster, request))
            time.sleep(0.1)
        return results

    threading.Timer(3, drop_packets, (cluster, [7], range(7 - peer_count, 7))).start()
    batches = map_concurrently(repeat_request, [Request("PUT", key, b"version 1") for key in keys], len(keys))
    results = [result for batch in batches for result in batch]
    cluster.destroy_cluster()
    return max(seconds for seconds, _ in results), count_responses(response for _, response in results if not response.is_success())


def test_partly_disconnected_holder(cluster: Cluster) -> None:
    """A server that loses its links to more than `parity` peers must not delay small requests through another server by over 1.5 s.

    In the control it loses all links. The limit of 3 s allows for a busy machine."""
    for peer_count, check in (7, check_setup), (3, check_result):
        seconds, failures = measure_partial_cut(cluster, peer_count)
        check(seconds < 3 and not failures, f"no failure or delay with peer_count={peer_count}", f"a PUT took {seconds:.1f} s; failures: {failures}")


def test_bucket_deletion_waits_for_paused_server(cluster: Cluster) -> None:
    """One server that has just been paused must not delay DeleteBucket by over 1.5 s. The control is CreateBucket."""
    cluster.start_cluster(8)
    cluster.require_success(Request("DELETE"))
    for method, check in ("PUT", check_setup), ("DELETE", check_result):
        time.sleep(5)
        cluster.signal_servers([7], signal.SIGSTOP)
        seconds, response = measure_response(cluster, Request(method))
        cluster.signal_servers([7], signal.SIGCONT)
        check(seconds < 3 and response.is_success(), f"{method} of the bucket to succeed within 3 s", f"{response} after {seconds:.1f} s")


def test_write_without_quorum_waits_twice(cluster: Cluster) -> None:
    """A write to a set without quorum must get 503 after at most 4 s. The control is a read. The limit of 6 s allows for a busy machine."""
    cluster.start_cluster(4)
    for method, check in ("GET", check_setup), ("PUT", check_result):
        cluster.stop_servers([2, 3])
        time.sleep(1.8 - time.time() % 1)  # The signing time has whole seconds.
        results = map_concurrently(lambda index: measure_response(cluster, Request(method, f"key{index}")), range(8))
        durations = [round(seconds, 1) for seconds, _ in results]
        check(max(durations) < 6, f"an answer to each {method} within 6 s", durations)
        cluster.start_servers([2, 3])
        cluster.require_healthy()


def test_bulk_deletion_without_quorum_hangs(cluster: Cluster) -> None:
    """DeleteObjects for a set without quorum must end after about 4 s, however many keys it has. The control has 1 key."""
    cluster.start_cluster(8)
    cluster.stop_servers([5, 6, 7])
    for key_count, check in (1, check_setup), (400, check_result):
        seconds, response = measure_response(cluster, build_bulk_delete([f"key{index}" for index in range(key_count)]))
        check(seconds < 15, f"an answer for key_count={key_count} within 15 s", f"status {response.status} after {seconds:.0f} s")


def upload_slowly(cluster: Cluster, key: str, pause_seconds: float, run_at_half_time: Callable[[], object] = lambda: None) -> Response:
    """Sends 128 KiB after each pause, for about 12 s."""
    chunk_count = round(12 / pause_seconds)
    with open_connection(cluster.get_port(0)) as connection:
        connection.sendall(Request("PUT", key, bytes(chunk_count * 128 * KIB)).encode_head(cluster.get_port(0)))
        for index in range(chunk_count):
            if index == chunk_count // 2:
                run_at_half_time()
            time.sleep(pause_seconds)
            connection.sendall(bytes(128 * KIB))
        return read_response(connection)


def test_streamed_upload_refused_as_late(cluster: Cluster) -> None:
    """A PUT whose producer pauses for 1.5 s between chunks must succeed, also if its key was written 6 s before its last byte was sent.

    The same holds for a new key when the upload outlasts heal.tombstone_age. The control pauses for 0.5 s."""
    cluster.start_cluster(4, extra_config="heal: {tombstone_age: 5s}\n")
    cluster.require_success(Request("DELETE", "purged"))
    for pause_seconds, check in (0.5, check_setup), (1.5, check_result):
        responses = {
            "overwritten key": upload_slowly(cluster, "manifest", pause_seconds, lambda: cluster.put_object("manifest", b"other")),
            "new key": upload_slowly(cluster, f"new{pause_seconds}", pause_seconds),
        }
        check(
            all(response.is_success() for response in responses.values()),
            f"success with pause_seconds={pause_seconds}",
            {name: str(response) for name, response in responses.items()},
        )


def test_hot_key_starves_metadata_changes(cluster: Cluster) -> None:
    """A tag change and a conditional copy onto the same key must succeed while 64 clients use that key. The control is a conditional PUT."""
    limit_cores(4)
    cluster.start_cluster(4)
    arguments = "bench", "hot-key", "--config", cluster.config_path, "--bucket", BUCKET, "--keys", "1", "--size", "1KiB", "--clients", "64", "--duration", "60s"
    subprocess.Popen([cluster.binary, *arguments], env=cluster.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(3)
    [key] = cluster.list_keys()
    tag_change = build_bucket_request("PUT", "tagging", "<Tagging><TagSet></TagSet></Tagging>")
    tag_change.key = key
    self_copy = Request("PUT", key, headers={"if-match": "*", "x-amz-copy-source": f"{BUCKET}/{key}", "x-amz-metadata-directive": "REPLACE"})
    for requests, check in ([Request("PUT", key, headers={"if-match": "*"})], check_setup), ([tag_change, self_copy], check_result):
        results = [measure_response(cluster, request, server) for server in range(4) for request in requests]
        check(
            all(response.is_success() for _, response in results),
            "every request to succeed",
            f"{count_responses(response for _, response in results)}, after up to {max(seconds for seconds, _ in results):.1f} s",
        )


def test_running_put_enters_recreated_bucket(cluster: Cluster) -> None:
    """A PUT that is running while its bucket is deleted must fail, and must not appear in a later bucket of that name.

    The control creates the bucket again after the PUT has ended."""
    cluster.start_cluster(4)
    for key, check in ("control", check_setup), ("sample.bam", check_result):
        with open_connection(cluster.get_port(0)) as connection:
            connection.sendall(Request("PUT", key, bytes(32 * MIB)).encode_head(cluster.get_port(0)) + bytes(31 * MIB))
            deletion = cluster.send_request(Request("DELETE"), server=1)
            if key != "control":
                cluster.require_success(Request("PUT"), server=1)
            connection.sendall(bytes(MIB))
            response = read_response(connection)
        cluster.require_success(Request("PUT"), server=1)
        check(
            not (deletion.is_success() and cluster.list_keys()),
            "an empty bucket after a successful DeleteBucket",
            f"PUT {response}, keys {cluster.list_keys()}",
        )


def test_retried_completion_applies_twice(cluster: Cluster) -> None:
    """The retry of a completion whose object was already visible must not replace a later, acknowledged PUT.

    The first attempt's gateway is killed. In the control only its client disconnects."""
    cluster.start_cluster(4)

    def count_undone_writes(prefix: int, kills_gateway: bool) -> int:
        completions = map_concurrently(lambda index: cluster.upload_parts(f"{prefix}/{index}", [b"version 1"]), range(100))
        with contextlib.ExitStack() as stack:
            connections = [stack.enter_context(open_connection(cluster.get_port(0))) for _ in completions]
            for connection, completion in zip(connections, completions, strict=False):
                write_request(connection, completion)
            read_response(connections[0])
            if kills_gateway:
                cluster.stop_servers([0])
                cluster.start_server(0)
        time.sleep(2)
        cluster.require_healthy()
        applied = [completion for completion in completions if cluster.get_object(completion.key).status == 200]
        keys = [completion.key for completion in applied]
        put_objects(cluster, keys, b"version 2")
        map_concurrently(cluster.send_request, applied, 100)
        return sum(response.body == b"version 1" for response in cluster.get_objects(keys).values())

    for prefix, check in enumerate([check_setup] + [check_result] * 5):
        undone_count = count_undone_writes(prefix, check is check_result)
        check(undone_count == 0, "version 2 of every overwritten key", f"{undone_count} keys have version 1 again")


def test_stalled_set_fails_other_sets(cluster: Cluster) -> None:
    """Writes to a set that loses its quorum by a stall must not hold the small-request capacity that the keys of other sets need.

    The control kills the same servers instead of pausing them."""
    victims = [6, 7]
    cluster.start_cluster(4, extra_config="s3: {max_requests: 64}\n")
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    cluster.start_servers(range(4, 8))
    check_setup(wait_until(lambda: cluster.get_status()["layout"]["settled"], 60), "a settled layout", cluster.read_log(4)[-300:])
    keys, keys_by_set = [f"key{index}" for index in range(60)], collections.defaultdict(list)
    put_objects(cluster, keys, b"version 0")
    for key in keys:
        keys_by_set[json.loads(cluster.require_command("locate", f"{BUCKET}/{key}", "--json"))["set"]].append(key)
    writes = [Request("PUT", key, b"version 1", headers={"if-match": "*"}) for key in keys_by_set[1] * 10]
    for is_paused, check in (False, check_setup), (True, check_result):
        cluster.require_healthy()
        time.sleep(8)  # Restarted servers get their keys back gradually.
        map_concurrently(cluster.require_success, writes)
        if is_paused:
            cluster.signal_servers(victims, signal.SIGSTOP)
        else:
            cluster.stop_servers(victims)
        writer = threading.Thread(target=map_concurrently, args=(cluster.send_request, writes, len(writes)))
        writer.start()
        results = []
        while writer.is_alive():
            results.append(measure_response(cluster, Request("GET", keys_by_set[0][0])))
            time.sleep(0.1)
        check(
            all(response.is_success() for _, response in results),
            "every GET of the healthy set to succeed",
            f"{count_responses(response for _, response in results)}, after up to {max(seconds for seconds, _ in results):.1f} s",
        )
        if not is_paused:
            cluster.start_servers(victims)
