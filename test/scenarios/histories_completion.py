"""Completions whose gateway crashes."""

import signal
import time

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently
from s3 import Request, Response, open_connection, read_response, write_request

SERVER_COUNT, KEY_COUNT, GATEWAY = 10, 100, 0
REQUEST_LIST_LIFETIME = 60


def test_interrupted_completion_fails_permanently(cluster: Cluster) -> None:
    """A completion whose gateway crashed succeeds when it is retried seconds later, also if the key was overwritten meanwhile."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(SERVER_COUNT)
    # Only the number of gateways through which a key was written distinguishes the control keys.
    keys = [f"{group}/{index}" for index in range(KEY_COUNT) for group in ("control", "shared")]
    for key in keys:
        map_concurrently(lambda server: cluster.put_object(key, b"old", server), range(SERVER_COUNT if key.startswith("shared") else 2), SERVER_COUNT)
    completions = map_concurrently(lambda key: cluster.upload_parts(key, [b"part"]), keys)
    time.sleep(REQUEST_LIST_LIFETIME + 1)

    connections = [open_connection(cluster.get_port(GATEWAY)) for _ in completions]
    for connection, completion in zip(connections, completions, strict=False):
        write_request(connection, completion)
    read_response(connections[0])
    cluster.stop_servers([GATEWAY], signal.SIGKILL)
    cluster.start_server(GATEWAY)
    cluster.require_healthy()
    map_concurrently(lambda key: cluster.put_object(key, b"new", 1), keys)

    def retry_completion(completion: Request) -> Response:
        for _ in range(8):
            if (response := cluster.send_request(completion, 2)).is_success():
                break
            time.sleep(1)
        return response

    responses = map_concurrently(retry_completion, completions, len(completions))
    control, shared = responses[0::2], responses[1::2]
    check_setup(all(map(Response.is_success, control)), "the completions of the control keys to succeed", count_responses(control))
    messages = {message for response in shared for message in response.find_all("Message")}
    check_result(all(map(Response.is_success, shared)), "every completion to succeed within 8 attempts", f"{count_responses(shared)} {messages}")
