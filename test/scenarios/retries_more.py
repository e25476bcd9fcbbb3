"""DeleteObjects beside faults, and late writes beside upgrades, moves and purges."""

import os
import signal
import threading
import time

import moves
from cluster import Cluster, check_result, check_setup, map_concurrently, wait_until
from host import build_commit, find_previous_binary
from retries_late import TAGS, deliver_bytes, encode_request
from s3 import KIB, MIB, Request, build_bulk_delete, open_connection


def build_tag_change(key: str, value: bytes) -> Request:
    return Request("PUT", key, TAGS % value, {"tagging": ""})


def read_tags(cluster: Cluster, key: str) -> list[str]:
    return cluster.require_success(Request("GET", key, query={"tagging": ""})).find_all("Value")


def test_moving_key_fails_bulk_deletion_of_healthy_set(cluster: Cluster) -> None:
    """DeleteObjects deletes the keys of a healthy set, also beside keys that are moving into it from a set without quorum."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)
    cluster.load_objects(20000, 1024)
    moves.add_servers(cluster, range(4, 8))
    check_setup(wait_until(lambda: moves.get_layout(cluster)["remaining_slots"], 30, 0.05), "a move", moves.describe_layout(cluster))
    slot_count = moves.get_layout(cluster)["remaining_slots"]
    check_setup(wait_until(lambda: moves.get_layout(cluster)["remaining_slots"] <= slot_count * 0.7, 150, 0.05), "progress", moves.describe_layout(cluster))
    cluster.stop_servers([2, 3])
    keys = [f"key{index}" for index in range(1000)]
    probes = map_concurrently(lambda key: cluster.send_request(Request("PUT", key, b"data"), 4), keys, 200)
    healthy_keys = [key for key, probe in zip(keys, probes, strict=True) if probe.is_success()]
    check_setup(50 < len(healthy_keys) < 500, "some writable keys", len(healthy_keys))
    for requested_keys, check in (healthy_keys, check_setup), (keys, check_result):
        map_concurrently(lambda key: cluster.put_object(key, b"data", 4), healthy_keys)
        response = cluster.send_request(build_bulk_delete(requested_keys), 4, 120)
        remaining_count = sum(read.status != 404 for read in cluster.get_objects(healthy_keys, 4).values())
        check(
            remaining_count == 0,
            f"the deletion of all {len(healthy_keys)} keys of the healthy set",
            f"{remaining_count} remain; status {response.status}, {set(response.find_all('Message'))}"[:500],
        )


def test_bulk_deletion_survives_one_fault(cluster: Cluster) -> None:
    """One killed or paused server fails no key of a DeleteObjects through another."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)
    keys = [f"key{index}" for index in range(1000)]
    for round_index in range(12):
        map_concurrently(lambda key: cluster.put_object(key, b"data"), keys)
        victim = 1 + round_index % 3
        timer = threading.Timer(0.02, cluster.signal_servers, ([victim], signal.SIGSTOP if round_index % 2 else signal.SIGKILL))
        timer.start()
        response = cluster.send_request(build_bulk_delete(keys))
        timer.join()
        check_result(
            len(response.find_all("Deleted")) == 1000, "1000 deletions", (round_index, len(response.find_all("Deleted")), set(response.find_all("Message")))
        )
        cluster.stop_servers([victim])
        cluster.start_server(victim)
        cluster.require_healthy()
        time.sleep(3)


def test_delayed_tag_change_crosses_finalization(cluster: Cluster) -> None:
    """A delayed tag change does not undo a newer one, also if the upgrade is finalized before it arrives."""
    cluster.environment["GOMAXPROCS"] = "2"
    binary, cluster.binary = cluster.binary, find_previous_binary(cluster)
    cluster.start_cluster(4)
    cluster.binary = binary
    cluster.restart_cluster()
    for key, check in ("control", check_setup), ("finalized", check_result):
        cluster.put_object(key, b"data")
        delayed = encode_request(cluster, build_tag_change(key, b"old"))
        time.sleep(12)
        cluster.require_success(build_tag_change(key, b"new"), 1)
        if key == "finalized":
            cluster.require_command("upgrade", "finalize", "--yes", "--json")
        response = deliver_bytes(cluster, delayed)
        check(read_tags(cluster, key) == ["new"], "the newer tags", f"{read_tags(cluster, key)} after {response}")


def test_delayed_tag_change_crosses_migration(cluster: Cluster) -> None:
    """A delayed tag change does not undo a newer one that commit 071869f has stored. In the control, the migration precedes both."""
    cluster.environment["GOMAXPROCS"] = "2"
    binary, cluster.binary = cluster.binary, build_commit(cluster, "071869f")
    cluster.start_cluster(4)
    delayed_requests: dict[str, bytes] = {}
    for key in "migrated", "control":
        cluster.put_object(key, b"data")
        delayed_requests[key] = encode_request(cluster, build_tag_change(key, b"old"))
        time.sleep(12)
        cluster.require_success(build_tag_change(key, b"new"), 1)
        if key == "migrated":
            cluster.migrate_cluster(binary)
    for key, check in ("control", check_setup), ("migrated", check_result):
        response = deliver_bytes(cluster, delayed_requests[key])
        check(read_tags(cluster, key) == ["new"], "the newer tags", f"{read_tags(cluster, key)} after {response}")


def test_tag_time_survives_move(cluster: Cluster) -> None:
    cluster.start_cluster(4)
    keys = [f"key{index}" for index in range(30)]
    for index, key in enumerate(keys):
        cluster.put_object(key, os.urandom([10, 100 * KIB, MIB][index % 3]))
    delayed = [encode_request(cluster, Request("DELETE", key)) for key in keys]
    time.sleep(8)
    for key in keys:
        cluster.require_success(build_tag_change(key, b"new"))
    moves.add_servers(cluster, range(4, 8))
    check_setup(wait_until(lambda: moves.get_layout(cluster)["settled"], 90), "a settled layout", "")
    responses = [deliver_bytes(cluster, encoded).status for encoded in delayed]
    check_result(set(responses) == {503}, "503", responses)


def test_rewrite_hides_no_purged_deletion(cluster: Cluster) -> None:
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s, tombstone_age: 6s}\n")
    keys = [f"key{index}" for index in range(30)]
    delayed = [encode_request(cluster, Request("PUT", key, b"old")) for key in keys]
    time.sleep(8)
    cluster.delete_keys(keys)
    time.sleep(15)
    for key in keys:
        cluster.require_success(Request("DELETE", key, query=cluster.upload_parts(key, [os.urandom(MIB)]).query))
    responses = []
    for encoded in delayed:
        time.sleep(1)
        responses.append(deliver_bytes(cluster, encoded).status)
    check_result(set(responses) == {503}, "503", responses)


def test_abandoned_slow_body_erases_tags(cluster: Cluster) -> None:
    """A slowly delivered PUT whose disconnection follows 100 ms after its last byte erases no newer tags. A newer PUT is the control."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)
    for change, check in (Request("PUT", "control", b"new"), check_setup), (build_tag_change("tagged", b"new"), check_result):
        cluster.put_object(change.key, b"first")
        time.sleep(3)
        body = bytes(24 * KIB)
        with open_connection(cluster.get_port(0)) as connection:
            connection.sendall(Request("PUT", change.key, body).encode_head(cluster.get_port(0)))
            for index in range(24):
                time.sleep(0.5)
                if index == 18:
                    cluster.require_success(change, 1)
                connection.sendall(bytes(KIB))
            time.sleep(0.1)
        time.sleep(2)
        check(cluster.get_object(change.key).body != body, "the abandoned PUT not to apply", f"its body, and tags={read_tags(cluster, change.key)}")
