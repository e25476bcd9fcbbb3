"""Scenarios for the write limit with two steadily writing access keys."""

import time

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently
from s3 import KIB, Credentials, Request, Response
from stress import start_delay_proxies


def write_steadily(cluster: Cluster, server: int, credentials: Credentials, seconds: int) -> list[Response]:
    """Sends 100 PUTs a second. Each twentieth has 1 byte and uses credentials; the others have 64 KiB and use the root key."""
    start_time = time.monotonic()

    def write_when_due(index: int) -> Response:
        time.sleep(max(0, start_time + index / 100 - time.monotonic()))
        key = f"{server}-{index}"
        return cluster.send_request(Request("PUT", key, bytes(64 * KIB)) if index % 20 else Request("PUT", key, b"x", **credentials), server)

    return map_concurrently(write_when_due, range(100 * seconds), 400)


def test_steady_second_key_fails_writes(cluster: Cluster) -> None:
    """With commits of 200 ms, another key's 5 PUTs of 1 byte a second must not fail any PUT. In the control, all use one access key."""
    cluster.initialize_cluster(6, extra_config="bind_address: 127.0.0.2\n")
    start_delay_proxies(cluster, 6, 0.1)
    cluster.start_servers(range(6))
    cluster.create_bucket()
    for server, credentials, check in (0, Credentials(), check_setup), (1, cluster.create_key(), check_result):
        responses = write_steadily(cluster, server, credentials, 20)
        failure_seconds = sorted({index // 100 for index, response in enumerate(responses) if not response.is_success()})
        check(not failure_seconds, "2000 successful PUTs", f"{count_responses(responses)}, failures in seconds {failure_seconds}")
