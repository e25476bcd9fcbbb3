"""Scenarios about re-encoded uploads and the lock holder's body cache."""

import contextlib
import json
import os
import socket
import time
from collections.abc import Callable, Iterator
from typing import cast

from cluster import Cluster, JsonObject, check_result, check_setup, map_concurrently
from host import run_program
from s3 import BUCKET, KIB, MIB, Request, Response, open_connection, read_response

# With 4 disks and parity 1, an extent has 3 data shards and requires every disk.
SERVER_COUNT, FAILING_SERVER = 4, 3
STRIPE_SIZE, ENCODED_STRIPE_SIZE = 3 * MIB, 4 * MIB
# These are the defaults of a server with 32 GiB or more. Half of stream_buffers serves uploads.
BUFFER_CONFIG = "memory:\n  stream_buffers: 2GiB\n  request_buffers: 2GiB\n"
STRIPE_BUFFER_COUNT, FREE_STRIPE_BUFFER_COUNT = 1024 * MIB // ENCODED_STRIPE_SIZE, 2
SLOW_STRIPE_SECONDS = 3
UploadFunction = Callable[[Cluster, bytes, contextlib.AbstractContextManager[None], Callable[[], object]], Response]


def start_upload(cluster: Cluster, request: Request, sent_size: int) -> socket.socket:
    """Returns a connection to server0 on which the first sent_size bytes of the body have been sent."""
    connection = open_connection(cluster.get_port(0), timeout=60)
    connection.sendall(request.encode_head(cluster.get_port(0)) + request.body[:sent_size])
    return connection


@contextlib.contextmanager
def stall_uploads(cluster: Cluster, upload_count: int) -> Iterator[None]:
    """Each upload sends 256 KiB, for which server0 allocates a stripe buffer, and then sends nothing."""
    body = bytes(2 * STRIPE_SIZE)
    with contextlib.ExitStack() as connections:
        for index in range(upload_count):
            connections.enter_context(start_upload(cluster, Request("PUT", f"stalled/{index}", body), 256 * KIB))
            time.sleep(0.005)
        time.sleep(SLOW_STRIPE_SECONDS + 1)
        yield


def count_reencodings(cluster: Cluster) -> float:
    return cluster.sum_metric("skerry_extent_reencodings_total")


def describe_damage(cluster: Cluster, key: str, expected_body: bytes) -> str | None:
    """Returns None if a GET returns expected_body, and otherwise the results of HEAD, GET and range GETs of 1 MiB."""
    response = cluster.get_object(key, server=1)
    if response.body == expected_body:
        return None
    range_counts = {"correct": 0, "206 with wrong bytes": 0, "failed": 0}
    for offset in range(0, len(expected_body), MIB):
        piece = cluster.send_request(Request("GET", key, headers={"range": f"bytes={offset}-{offset + MIB - 1}"}), server=1)
        is_correct = piece.body == expected_body[offset : offset + MIB]
        range_counts["failed" if piece.status != 206 else "correct" if is_correct else "206 with wrong bytes"] += 1
    size = cluster.send_request(Request("HEAD", key), server=1).headers.get("content-length")
    location = cluster.run_command("locate", "--json", "--verify", f"{BUCKET}/{key}")
    extent_bytes = sum(extent["size"] for extent in json.loads(location.stdout).get("extents", []))
    return (
        f"HEAD has size={size}; `locate --verify` has extent_bytes={extent_bytes} and exit_status={location.returncode}; "
        f"GET: {response}; ranges of 1 MiB: {range_counts}; cluster state={cluster.get_status()['state']}"
    )


def restart_failed_server(cluster: Cluster) -> None:
    cluster.start_server(FAILING_SERVER)
    cluster.require_healthy()


def upload_with_put(cluster: Cluster, body: bytes, stalled_uploads: contextlib.AbstractContextManager[None], inject_fault: Callable[[], object]) -> Response:
    """Calls inject_fault after 24 MiB, and returns the response. A PUT that starts slowly holds no stripe buffer under memory pressure."""
    with stalled_uploads, start_upload(cluster, Request("PUT", "sample.bam", body), 64 * KIB) as connection:
        time.sleep(1)
        connection.sendall(body[64 * KIB : 24 * MIB])
        time.sleep(1)
        inject_fault()
        connection.sendall(body[24 * MIB :])
        return read_response(connection, "PUT")


def upload_with_parts(cluster: Cluster, body: bytes, stalled_uploads: contextlib.AbstractContextManager[None], inject_fault: Callable[[], object]) -> Response:
    """Enters stalled_uploads and calls inject_fault between the last UploadPart and the completion. Returns the completion's response."""
    completion = cluster.upload_parts("sample.bam", [body[offset : offset + 16 * MIB] for offset in range(0, len(body), 16 * MIB)])
    with stalled_uploads:
        inject_fault()
        return cluster.send_request(completion, timeout=60)


def run_upload(cluster: Cluster, upload_body: UploadFunction, has_stalled_uploads: bool, stops_server: bool) -> tuple[Response, str | None]:
    """Uploads one object to a new cluster. Returns the response, and describe_damage if that is a success."""
    cluster.start_cluster(SERVER_COUNT, extra_config=BUFFER_CONFIG)
    body = os.urandom(32 * MIB)
    stalled_uploads = stall_uploads(cluster, STRIPE_BUFFER_COUNT - FREE_STRIPE_BUFFER_COUNT if has_stalled_uploads else 0)
    response = upload_body(cluster, body, stalled_uploads, lambda: cluster.stop_servers([FAILING_SERVER] if stops_server else []))
    if stops_server:
        check_setup(count_reencodings(cluster) > 0, "at least one re-encoding", f"none, and the response {response}")
        restart_failed_server(cluster)
    damage = describe_damage(cluster, "sample.bam", body) if response.is_success() else None
    cluster.destroy_cluster()
    return response, damage


def check_reencoded_upload(cluster: Cluster, upload_body: UploadFunction) -> None:
    for control in {"has_stalled_uploads": False, "stops_server": True}, {"has_stalled_uploads": True, "stops_server": False}:
        response, damage = run_upload(cluster, upload_body, **control)
        check_setup(response.is_success() and not damage, f"an intact object with {control}", damage or response)
    response, damage = run_upload(cluster, upload_body, has_stalled_uploads=True, stops_server=True)
    check_result(not damage, f"the uploaded bytes after the response {response}", damage)
    check_setup(response.is_success(), "the upload to succeed with 3 of 4 servers", response)


def test_reencoded_put_truncated(cluster: Cluster) -> None:
    """An acknowledged PUT must be intact if a server failed during it while stalled uploads held most stripe buffers."""
    check_reencoded_upload(cluster, upload_with_put)


def test_reencoded_part_truncated(cluster: Cluster) -> None:
    """A completed upload must be intact if a server failed before its completion while stalled uploads held most stripe buffers."""
    check_reencoded_upload(cluster, upload_with_parts)


# While the preferred holders are drained, server0 holds the locks of the key table in both sets.
PREFERRED_KEY_TABLE_HOLDERS, KEY_TABLE_HOLDER = ("server3", "server2"), "server0"
TOKEN_STEP = 1 << 13
MAX_REVOCATION_SECONDS = 3


def list_locks(cluster: Cluster) -> list[JsonObject]:
    """Returns the 10,000 newest locks."""
    return cast(list[JsonObject], json.loads(cluster.run_command("locks", "--json", "--limit", 10000).stdout)["locks"])


def find_key_table_holders(cluster: Cluster) -> dict[int, str]:
    return {lock["set"]: lock["holder"] for lock in list_locks(cluster) if lock["resource"] == "access key table"}


def find_unused_keys(cluster: Cluster, key_count: int) -> list[list[str]]:
    """Returns, for each of two sets, at least key_count absent object keys whose lock holder is KEY_TABLE_HOLDER."""
    keys_by_set: tuple[set[str], set[str]]
    keys_by_set, batch_index = (set(), set()), 0
    while min(map(len, keys_by_set)) < key_count:
        batch_index += 1
        check_setup(batch_index <= 10, f"{key_count} keys per set in 10 batches", list(map(len, keys_by_set)))
        cluster.delete_keys([f"filler/{batch_index}/{index}" for index in range(5000)])
        for lock in list_locks(cluster):
            if lock["holder"] == KEY_TABLE_HOLDER and lock.get("key", "").startswith("filler/"):
                keys_by_set[lock["set"]].add(lock["key"])
    return [sorted(keys) for keys in keys_by_set]


def release_locks(cluster: Cluster) -> None:
    """Makes KEY_TABLE_HOLDER release its locks, and with them the records that it caches outside the body cache."""
    cluster.require_command("drain", KEY_TABLE_HOLDER, "--force")
    cluster.require_command("drain", KEY_TABLE_HOLDER, "--cancel")


def raise_token_counter(cluster: Cluster, unused_keys: list[str], minimum_counter: int) -> int:
    """Writes unused_keys, each of which takes one token, until the next counter of their set is at least minimum_counter. Returns it."""
    for _ in range(100):
        key = unused_keys.pop()
        cluster.put_object(key, b"")
        version = json.loads(cluster.run_command("locate", "--json", f"{BUCKET}/{key}").stdout)["version"]
        next_counter = int(version.split(".")[0]) // TOKEN_STEP + 1
        if next_counter >= minimum_counter:
            break
        map_concurrently(lambda key: cluster.put_object(key, b""), [unused_keys.pop() for _ in range((minimum_counter - next_counter) // 2)])
    check_setup(next_counter >= minimum_counter, f"next_counter >= {minimum_counter}", next_counter)
    return next_counter


def list_access_keys(cluster: Cluster, server: int) -> str:
    environment = {name: value for name, value in cluster.environment.items() if name != "SKERRY_CONFIG"}
    return run_program(cluster.binary, "key", "list", "--endpoint", f"http://127.0.0.1:{cluster.get_port(server)}", env=environment)


def revoke_after_eviction(cluster: Cluster, token_offset: int) -> list[str]:
    """Revokes a key with a token in set 1 that is token_offset above that of its creation in set 0. Returns the requests that accept or list it."""
    cluster.start_cluster(SERVER_COUNT, disk_count=2, extra_config="memory:\n  object_cache: 1GiB\n")
    for server_name in PREFERRED_KEY_TABLE_HOLDERS:
        cluster.require_command("drain", server_name, "--force")
    cluster.put_object("patient.vcf", b"original")
    unused_keys = find_unused_keys(cluster, 3200)
    release_locks(cluster)

    creation_counter = raise_token_counter(cluster, unused_keys[0], raise_token_counter(cluster, unused_keys[1], 0) + 10)
    credentials = cluster.create_key("--role", "read-write")
    holders = find_key_table_holders(cluster)
    check_setup(holders == {0: KEY_TABLE_HOLDER, 1: KEY_TABLE_HOLDER}, f"{KEY_TABLE_HOLDER} to hold both key table locks", holders)

    while holders := find_key_table_holders(cluster):
        check_setup(len(unused_keys[0]) >= 100, "the key table to be evicted by objects of 128 KiB", holders)
        map_concurrently(lambda key: cluster.put_object(key, bytes(128 * KIB)), [unused_keys[0].pop() for _ in range(100)])

    revocation_counter = creation_counter + token_offset
    next_counter = raise_token_counter(cluster, unused_keys[1], revocation_counter)
    check_setup(next_counter == revocation_counter, f"next_counter={revocation_counter} in set 1", next_counter)
    cluster.require_command("key", "revoke", credentials["access_key"])
    time.sleep(MAX_REVOCATION_SECONDS + 1)
    release_locks(cluster)

    findings = []
    for server in cluster.processes:
        response = cluster.send_request(Request("GET", "patient.vcf", **credentials), server)
        check_setup(response.status in (200, 403), f"200 or 403 from server{server}", response)
        if response.status == 200:
            findings.append(f"GET on server{server}: {response}")
    for server in cluster.processes:
        listed_count = sum(credentials["access_key"] in list_access_keys(cluster, server) for _ in range(20))
        if listed_count:
            findings.append(f"`key list` on server{server} shows it in {listed_count} of 20 calls")
    cluster.destroy_cluster()
    return findings


def test_body_cache_mixes_sets(cluster: Cluster) -> None:
    """A revoked key must stay refused and unlisted if the key table in set 1 gets a version that it formerly had in set 0."""
    findings = revoke_after_eviction(cluster, token_offset=1)
    check_setup(not findings, "a refused and unlisted key with token_offset=1", findings)
    findings = revoke_after_eviction(cluster, token_offset=0)
    check_result(not findings, f"a refused and unlisted key {MAX_REVOCATION_SECONDS} s after its revocation", findings)
