"""Writes that are refused as late although no client has written their key."""

import contextlib
import os
import time

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently
from s3 import KIB, MIB, Request, Response, open_connection, read_response

KEY_COUNT, CHUNK_COUNT, CHUNK_BYTES, PAUSE_SECONDS = 5, 20, 256 * KIB, 1.5


def stream_object(cluster: Cluster, key: str) -> Response:
    chunk, port = os.urandom(CHUNK_BYTES), cluster.get_port(0)
    with open_connection(port) as connection:
        connection.sendall(Request("PUT", key, chunk * CHUNK_COUNT).encode_head(port))
        with contextlib.suppress(ConnectionError):
            for _ in range(CHUNK_COUNT):
                time.sleep(PAUSE_SECONDS)
                connection.sendall(chunk)
        return read_response(connection, "PUT")


def test_collection_refuses_upload_of_new_key(cluster: Cluster) -> None:
    """A streamed PUT of a key that never existed succeeds, also after an aborted multipart upload of that key."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)
    keys = [f"{group}/{index}" for group in ("control", "aborted") for index in range(KEY_COUNT)]
    for key in keys[KEY_COUNT:]:
        cluster.require_success(Request("DELETE", key, query=cluster.upload_parts(key, [os.urandom(MIB)]).query))
    responses = map_concurrently(lambda key: stream_object(cluster, key), keys, len(keys))
    control, aborted = responses[:KEY_COUNT], responses[KEY_COUNT:]
    check_setup(all(map(Response.is_success, control)), "PUTs without an aborted upload to succeed", count_responses(control))
    messages = {message for response in aborted for message in response.find_all("Message")}
    check_result(all(map(Response.is_success, aborted)), "PUTs after an aborted upload to succeed", f"{count_responses(aborted)} {messages}")


def test_delayed_abort_discards_later_parts(cluster: Cluster) -> None:
    """An abort does not delete a part that began more than 5 s after the abort was sent. A delayed DeleteBucket is the control."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)
    upload, port = cluster.upload_parts("sample", [b"first"]).query, cluster.get_port(0)
    delayed_heads = [request.encode_head(port) for request in (Request("DELETE"), Request("DELETE", "sample", query=upload))]
    time.sleep(20)
    cluster.require_success(Request("PUT", "sample", b"second", {**upload, "partNumber": 2}), 1)

    def deliver_request(head: bytes) -> tuple[Response, Response]:
        with open_connection(port) as connection:
            connection.sendall(head)
            return read_response(connection, "DELETE"), cluster.send_request(Request("GET", "sample", query=upload), 1)

    response, listing = deliver_request(delayed_heads[0])
    check_setup(response.status == 503 and listing.is_success(), "a delayed DeleteBucket to be refused", f"{response}, ListParts {listing}")
    response, listing = deliver_request(delayed_heads[1])
    check_result(listing.is_success(), "the later part to remain", f"abort {response}, ListParts {listing}")
