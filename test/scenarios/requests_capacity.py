"""Scenarios for slow readers of ordinary listing pages."""

import contextlib
import time

from cluster import Cluster, check_result, check_setup
from s3 import Request
from stress import put_long_keys, send_timed_request, send_without_reading, start_sized_cluster

LISTING_QUERY = {"list-type": "2"}


def test_unread_pages_block_listing(cluster: Cluster) -> None:
    """80 unread pages of 1,000 keys of 220 bytes must not fail a prompt client's listing with the same access key. The control has 20."""
    start_sized_cluster(cluster, 4, "2GiB")
    put_long_keys(cluster, 220)
    with contextlib.ExitStack() as stack:
        for added_count, check in (20, check_setup), (60, check_result):
            for _ in range(added_count):
                send_without_reading(cluster, stack, Request("GET", query=LISTING_QUERY))
            time.sleep(2)
            response, description = send_timed_request(cluster, Request("GET", query=LISTING_QUERY))
            check(response.is_success(), "the listing to succeed", description)


def test_three_keys_exhaust_reserve(cluster: Cluster) -> None:
    """The unread pages of three access keys must not fail the listing of a fourth that holds nothing. The control has one such key."""
    start_sized_cluster(cluster, 4, "2GiB")
    put_long_keys(cluster, 220)
    probe = Request("GET", query=LISTING_QUERY, **cluster.create_key())
    with contextlib.ExitStack() as stack:
        for page_counts, check in ([80], check_setup), ([8, 8], check_result):
            for page_count in page_counts:
                request = Request("GET", query=LISTING_QUERY, **cluster.create_key())
                for _ in range(page_count):
                    send_without_reading(cluster, stack, request)
            time.sleep(2)
            response, description = send_timed_request(cluster, probe)
            check(response.is_success(), "the listing of the idle key to succeed", description)
