"""Scenarios for quotas, lifecycle rules, access keys and secrets."""

import json
import os
import signal
import threading
import time

from clients import start_partial_upload
from cluster import Cluster, JsonObject, check_result, check_setup, count_responses, map_concurrently, wait_until
from disks import destroy_on_filesystems, fill_filesystem, start_on_filesystems
from host import enter_network_namespace, require_programs, run_ip
from s3 import BUCKET, KIB, MIB, Request, read_response

FIRST_USER_ID = 61300


def get_usage(cluster: Cluster) -> JsonObject:
    usage: JsonObject = json.loads(cluster.require_command("bucket", "usage", "--json"))["buckets"][0]
    return usage


def sum_listed_bytes(cluster: Cluster, server: int = 0) -> int:
    total_bytes, marker = 0, ""
    while keys := (page := cluster.require_success(Request("GET", query={"marker": marker}), server)).find_all("Key"):
        total_bytes += sum(map(int, page.find_all("Size")))
        marker = keys[-1]
    return total_bytes


def test_small_writes_ignore_running_upload(cluster: Cluster) -> None:
    """An upload that has reserved 99% of a quota must keep that space from small writes. In the control, it ends before they start."""
    quota_bytes, server_count = 100 * MIB, 8
    body = os.urandom(99 * MIB)
    for is_running, check in (False, check_setup), (True, check_result):
        cluster.start_cluster(server_count)
        cluster.require_command("bucket", "quota", BUCKET, "100MiB")
        with start_partial_upload(cluster, "large", body, 0) as connection:
            if not is_running:
                connection.sendall(body[-1:])
                large = read_response(connection, "PUT")
            deadline = time.monotonic() + 50

            def put_small_objects(server: int) -> list[str]:
                outcomes: list[str] = []
                while time.monotonic() < deadline:
                    outcomes.append(str(cluster.send_request(Request("PUT", f"small/{server}/{len(outcomes)}", bytes(16 * KIB)), server)))
                    time.sleep(0.2)
                return outcomes

            outcomes = [outcome for results in map_concurrently(put_small_objects, range(server_count)) for outcome in results]
            if is_running:
                connection.sendall(body[-1:])
                large = read_response(connection, "PUT")
        percentage = 100 * sum_listed_bytes(cluster) / quota_bytes
        check(percentage <= 101.5, "at most 101% of the quota", f"{percentage:.1f}%; large upload: {large}; small writes: {count_responses(outcomes)}")
        cluster.destroy_cluster()


def test_full_disk_disables_quota(cluster: Cluster) -> None:
    """A quota and `bucket usage` must work with one full disk. In the control, it is the last disk of the set instead of the first."""
    quota_bytes = 20 * MIB
    for full_server, check in (7, check_setup), (0, check_result):
        start_on_filesystems(cluster, [300] * 8, parity=2)
        cluster.require_command("bucket", "quota", BUCKET, "20MiB")
        fill_filesystem(cluster, full_server, 0)
        time.sleep(3)
        outcomes = []
        for index in range(600):
            outcomes.append(str(cluster.send_request(Request("PUT", f"key{index}", bytes(100 * KIB)), 1)))
            if outcomes.count("403 QuotaExceeded") == 3:
                break
        time.sleep(6)
        stored_bytes, usage = sum_listed_bytes(cluster, 1), get_usage(cluster)
        check(
            stored_bytes <= 1.01 * quota_bytes and usage["bytes"] == stored_bytes,
            "at most 101% of the quota, and that usage",
            f"{100 * stored_bytes // quota_bytes}% ({stored_bytes} bytes); {usage=}; {count_responses(outcomes)}; state={cluster.get_status()['state']}",
        )
        destroy_on_filesystems(cluster)


def test_new_quota_ignores_running_upload(cluster: Cluster) -> None:
    """A quota must count an upload that began before `bucket quota`. In the control, the upload begins after the command."""
    body = os.urandom(18 * MIB)
    for is_set_first, check in (True, check_setup), (False, check_result):
        cluster.start_cluster(4)
        if is_set_first:
            cluster.require_command("bucket", "quota", BUCKET, "20MiB")
        with start_partial_upload(cluster, "first", body, 1) as connection:
            cluster.require_command("bucket", "quota", BUCKET, "20MiB")
            time.sleep(6)
            second = cluster.send_request(Request("PUT", "second", body), 1)
            connection.sendall(body[-1:])
            first = read_response(connection, "PUT")
        check(sum_listed_bytes(cluster) == len(body), "one of two uploads of 90% of the quota to be stored", f"{first} and {second}")
        cluster.destroy_cluster()


def start_with_separate_users(cluster: Cluster, server_count: int) -> None:
    """Starts a cluster in a network namespace. Each server has its own user ID, which set_link_rules needs."""
    require_programs("setpriv")
    enter_network_namespace()
    run_ip("rule add priority 100 lookup local", "rule del priority 0")
    cluster.initialize_cluster(server_count)
    for server in range(server_count):
        capabilities = "+dac_override,+fowner"
        cluster.start_server(server, f"setpriv --reuid {FIRST_USER_ID + server} --inh-caps {capabilities} --ambient-caps {capabilities}".split())
    cluster.create_bucket()


def set_link_rules(cluster: Cluster, action: str, first_server: int, second_server: int) -> None:
    """Cuts the link between two servers if action is "add", and restores it if action is "del"."""
    for source, destination in (first_server, second_server), (second_server, first_server):
        user_id = FIRST_USER_ID + source
        run_ip(f"rule {action} priority 1 uidrange {user_id}-{user_id} dport {cluster.get_port(destination) + 1} blackhole")


def test_cut_link_doubles_quota(cluster: Cluster) -> None:
    """Two uploads of 90% of a quota, which start 3 measurements apart, must not both be stored while one link is cut.

    The links to the servers that do not coordinate the quota are the controls."""
    body = os.urandom(18 * MIB)
    start_with_separate_users(cluster, 8)
    cluster.require_command("bucket", "quota", BUCKET, "20MiB")
    outcomes = {}
    for peer in range(7):
        set_link_rules(cluster, "add", 7, peer)
        time.sleep(5)
        with start_partial_upload(cluster, "first", body, 7) as connection:
            time.sleep(16)
            second = cluster.send_request(Request("PUT", "second", body), peer)
            connection.sendall(body[-1:])
            outcomes[peer] = f"{read_response(connection, 'PUT')} and {second}"
        set_link_rules(cluster, "del", 7, peer)
        cluster.require_healthy()
        cluster.delete_keys(["first", "second"])
    check_setup("200 and 403 QuotaExceeded" in outcomes.values(), "the quota to hold with some link", outcomes)
    check_result("200 and 200" not in outcomes.values(), "one stored upload with each link", outcomes)


def test_resumed_server_exceeds_quota(cluster: Cluster) -> None:
    """A bucket that became full during the pause of a server must stay within its quota when that server resumes.

    In the control, the server has the last disk of the set instead of the first."""
    quota_bytes, body = 200 * MIB, bytes(100 * KIB)
    for paused_server, check in (7, check_setup), (0, check_result):
        cluster.start_cluster(8)
        cluster.require_command("bucket", "quota", BUCKET, "200MiB")
        cluster.signal_servers([paused_server], signal.SIGSTOP)
        time.sleep(2)
        map_concurrently(lambda index: cluster.send_request(Request("PUT", f"small{index}", body), 1), range(quota_bytes // len(body) + 16))
        check_setup(sum_listed_bytes(cluster, 1) >= 0.99 * quota_bytes, "a full bucket", sum_listed_bytes(cluster, 1))
        deadline = time.monotonic() + 8
        threading.Timer(2, cluster.signal_servers, ([paused_server], signal.SIGCONT)).start()

        def put_large_objects(client: int) -> list[str]:
            outcomes: list[str] = []
            while time.monotonic() < deadline:
                outcomes.append(str(cluster.send_request(Request("PUT", f"large/{client}/{len(outcomes)}", bytes(8 * MIB)), 1 + client % 6)))
            return outcomes

        outcomes = [outcome for results in map_concurrently(put_large_objects, range(8)) for outcome in results]
        percentage = 100 * sum_listed_bytes(cluster, 1) / quota_bytes
        check(percentage <= 101, "at most 101% of the quota", f"{percentage:.0f}%; PUTs into the full bucket: {count_responses(outcomes)}")
        cluster.destroy_cluster()
