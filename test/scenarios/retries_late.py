"""Delayed requests that still undo newer writes, and live requests that the rules for late writes now harm."""

import os
import random
import statistics
import time

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, measure_seconds
from s3 import MIB, Request, Response, build_bucket_request, open_connection, read_response

TAGS = b"<Tagging><TagSet><Tag><Key>state</Key><Value>%s</Value></Tag></TagSet></Tagging>"


def deliver_bytes(cluster: Cluster, encoded: bytes) -> Response:
    with open_connection(cluster.get_port(0)) as connection:
        connection.sendall(encoded)
        return read_response(connection, "POST")


def encode_request(cluster: Cluster, request: Request) -> bytes:
    return request.encode_head(cluster.get_port(0)) + request.body


def test_delayed_completion_discards_later_part(cluster: Cluster) -> None:
    """A completion does not delete a part that began 20 s after the completion was sent. A delayed abort is the control."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)
    completion = cluster.upload_parts("sample", [os.urandom(5 * MIB)])
    abort = Request("DELETE", "control", query=cluster.upload_parts("control", [os.urandom(5 * MIB)]).query)
    delayed = [encode_request(cluster, request) for request in (abort, completion)]
    time.sleep(20)
    outcomes = []
    for request, encoded in zip((abort, completion), delayed, strict=True):
        cluster.require_success(Request("PUT", request.key, b"second", {**request.query, "partNumber": 2}), 1)
        outcomes.append((str(deliver_bytes(cluster, encoded)), str(cluster.send_request(Request("GET", request.key, query=request.query), 1))))
    check_setup(outcomes[0][1] == "200", "the part to survive a delayed abort", outcomes)
    check_result(outcomes[1][1] == "200", "the part to survive a delayed completion", f"(completion, ListParts)={outcomes[1]}")


def test_delayed_bucket_deletion_discards_later_rules(cluster: Cluster) -> None:
    """A DeleteBucket does not discard CORS rules that were stored 12 s after it was sent. Bucket tags are the control."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)
    rule = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
    for subresource, document, check in ("tagging", (TAGS % b"new").decode(), check_setup), ("cors", rule, check_result):
        delayed = encode_request(cluster, Request("DELETE"))
        time.sleep(12)
        cluster.require_success(build_bucket_request("PUT", subresource, document), 1)
        response, stored = deliver_bytes(cluster, delayed), cluster.send_request(Request("GET", query={subresource: ""}))
        check(stored.is_success(), f"the later {subresource} to remain", f"DeleteBucket {response}, GET {stored}")


def test_clock_lead_delays_other_clients(cluster: Cluster) -> None:
    """One request of a client whose clock is ahead does not delay the overwrites of a client with a correct clock."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)

    def measure_median() -> float:
        return statistics.median(measure_seconds(cluster.put_object, "manifest", b"data") for _ in range(30))

    control = measure_median()
    check_setup(control < 0.1, "a median below 0.1 s", control)
    cluster.require_success(Request("PUT", "other", b"data", clock_offset=5))
    time.sleep(30)
    median = measure_median()
    check_result(median < 0.1, f"a median near the control's {control:.4f} s", f"{median:.4f} s")


def test_concurrent_bucket_creations_succeed(cluster: Cluster) -> None:
    """Concurrent CreateBucket requests of an existing bucket all succeed."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(8)
    time.sleep(2)
    responses = map_concurrently(lambda index: cluster.send_request(Request("PUT"), index % 8), range(4000), 100)
    check_result(all(map(Response.is_success, responses)), "200", count_responses(responses))


def test_concurrent_overwrites_are_refused_as_late(cluster: Cluster) -> None:
    """Concurrent uploads of one key all succeed without any fault, also if the gateway reads them slowly. The control uses distinct keys."""
    cluster.environment["GOMAXPROCS"] = "1"
    body = os.urandom(24 * MIB)
    for keys, check in ([f"index{index}" for index in range(64)], check_setup), (["index"] * 64, check_result):
        cluster.start_cluster(4)
        start_time = time.monotonic()
        responses = map_concurrently(lambda key: cluster.send_request(Request("PUT", key, body), 0, 90), keys, len(keys))
        messages = {message for response in responses for message in response.find_all("Message")}
        summary = f"{count_responses(responses)} in {time.monotonic() - start_time:.1f} s {messages}"
        print(summary, flush=True)
        check(all(map(Response.is_success, responses)), "every PUT to succeed", summary)
        cluster.destroy_cluster()


def test_retries_of_concurrent_overwrites_are_refused(cluster: Cluster) -> None:
    """Each of 48 concurrent uploads of one key succeeds within the 3 attempts of the AWS SDKs. The control uses distinct keys."""
    cluster.environment["GOMAXPROCS"] = "1"
    body = os.urandom(24 * MIB)

    def put_with_retries(key: str) -> Response:
        for attempt in range(3):
            if (response := cluster.send_request(Request("PUT", key, body), 0, 90)).is_success():
                break
            time.sleep(random.uniform(0, 2**attempt))
        return response

    for keys, check in ([f"index{index}" for index in range(48)], check_setup), (["index"] * 48, check_result):
        cluster.start_cluster(4)
        responses = map_concurrently(put_with_retries, keys, len(keys))
        check(all(map(Response.is_success, responses)), "every PUT to succeed within 3 attempts", count_responses(responses))
        cluster.destroy_cluster()
