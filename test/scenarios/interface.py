"""Scenarios in which a bucket's configuration does not behave as its clients expect."""

import time

from cluster import Cluster, check_result, check_setup, count_responses
from s3 import BUCKET, KIB, MIB, Request, Response, build_lifecycle_rule, open_connection, read_response, write_request


def set_quota(cluster: Cluster, size: str) -> None:
    cluster.require_command("bucket", "quota", BUCKET, size)
    time.sleep(6)  # Each server measures every 5 s; see docs/quotas.md.


def test_quota_overshoot(cluster: Cluster) -> None:
    """One sequential client behind a round-robin load balancer must not store more than 1.5 times the quota."""
    server_count, quota_mib = 8, 20
    cluster.start_cluster(server_count)
    set_quota(cluster, f"{quota_mib}MiB")
    for stored_mib in range(2 * server_count * quota_mib):
        response = cluster.send_request(Request("PUT", f"key{stored_mib}", bytes(MIB)), stored_mib % server_count)
        if not response.is_success():
            break
    check_result(stored_mib <= 1.5 * quota_mib, f"at most {1.5 * quota_mib:.0f} MiB under a quota of {quota_mib} MiB", f"{stored_mib} MiB")
    check_setup(response.find_all("Code") == ["QuotaExceeded"], "QuotaExceeded", response)
    check_result(stored_mib >= quota_mib / 2, "no refusal below half of the quota", f"a refusal after {stored_mib} MiB")


def test_quota_overwrites(cluster: Cluster) -> None:
    """Overwrites of one small object must not get QuotaExceeded while all uploads in progress together need under half of the quota."""
    client_count, body = 300, bytes(16 * KIB)
    cluster.start_cluster(4)
    set_quota(cluster, "10MiB")
    responses: list[Response]
    connections, responses = [open_connection(cluster.get_port(0)) for _ in range(client_count)], []
    for _ in range(20):
        for connection in connections:
            write_request(connection, Request("PUT", "manifest", body))
        responses += map(read_response, connections)
    refusal_count = sum(response.find_all("Code") == ["QuotaExceeded"] for response in responses)
    check_result(refusal_count == 0, "no QuotaExceeded", f"{refusal_count} of {len(responses)} PUTs got it")
    check_setup(any(response.is_success() for response in responses), "successful PUTs", count_responses(responses))


def test_lifecycle_header_round_trip(cluster: Cluster) -> None:
    """GetBucketLifecycleConfiguration must return the header that the PUT accepted. Terraform's AWS provider polls until it does."""
    name = "x-amz-transition-default-minimum-object-size"
    value = "all_storage_classes_128K"
    cluster.start_cluster(4)
    cluster.require_success(build_lifecycle_rule("<Days>14</Days>", {name: value}))
    actual = cluster.require_success(Request("GET", query={"lifecycle": ""})).headers.get(name, "no such header")
    check_result(actual == value, f"{name}: {value}", actual)
