"""Parts that race with the end of their upload."""

import hashlib
import random
import time

from cluster import Cluster, check_result, check_setup, map_concurrently
from s3 import Request, Response

SERVER_COUNT, PART_COUNT = 4, 8


def count_listed_refusals(cluster: Cluster, aborts: bool) -> int:
    """Returns the number of parts of one upload that got a 4xx although ListParts showed them."""
    upload = {"uploadId": cluster.require_success(Request("POST", "sample", query={"uploads": ""})).find_all("UploadId")[0]}
    parts = [Request("PUT", "sample", random.randbytes(16), upload | {"partNumber": number + 1}) for number in range(PART_COUNT)]
    requests = parts + [Request("GET", "sample", query=upload)] * 8 + [Request("DELETE", "sample", query=upload)] * aborts

    def send_after_delay(request: Request) -> Response:
        time.sleep(random.uniform(0, 0.005))
        return cluster.send_request(request, random.randrange(SERVER_COUNT))

    responses = map_concurrently(send_after_delay, requests, len(requests))
    listings = b"".join(response.body for response in responses[PART_COUNT:] if response.is_success())
    return sum(response.is_refusal() and hashlib.md5(part.body).hexdigest().encode() in listings for part, response in zip(parts, responses, strict=False))


def test_refused_part_is_listed(cluster: Cluster) -> None:
    """A part that gets 404 because of a concurrent abort is never visible."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(SERVER_COUNT)
    control_count = sum(count_listed_refusals(cluster, False) for _ in range(100))
    check_setup(control_count == 0, "no refused part without an abort", control_count)
    deadline, counts = time.monotonic() + 30, []
    while time.monotonic() < deadline:
        counts.append(count_listed_refusals(cluster, True))
    check_result(sum(counts) == 0, "ListParts to show no part that got 404", f"part_count={sum(counts)} in upload_count={len(counts)}")
