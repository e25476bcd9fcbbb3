"""Completions that a fault interrupts, and that are retried after another client has changed their key."""

import collections
import random
import select
import signal
import time
from collections.abc import Callable

import moves
from cluster import Check, Cluster, check_result, check_setup, map_concurrently
from s3 import Request, Response, open_connection

KEY_COUNT, GATEWAY = 90, 0


def send_with_retries(cluster: Cluster, request: Request, server: int) -> Response:
    for _ in range(8):
        if (response := cluster.send_request(request, server)).status not in (0, 503):
            break
        time.sleep(1)
    return response


def check_retries(cluster: Cluster, prefix: str, inject_fault: Callable[[], object], check: Check, changes_keys: bool = True) -> None:
    """Runs inject_fault beside KEY_COUNT completions. Each retry must succeed, and each upload must apply exactly once."""
    keys = [f"{prefix}/{index}" for index in range(KEY_COUNT)]
    if changes_keys:
        map_concurrently(lambda key: cluster.put_object(key, b"old", 1), keys[::2])
    completions = map_concurrently(lambda key: cluster.upload_parts(key, [b"part"]), keys)
    connections = [open_connection(cluster.get_port(GATEWAY)) for _ in keys]
    for connection, completion in zip(connections, completions, strict=True):
        connection.sendall(completion.encode_head(cluster.get_port(GATEWAY)) + completion.body[:-1])
    time.sleep(0.1)
    cluster.signal_servers([GATEWAY], signal.SIGSTOP)  # for a few milliseconds, so that all completions start together
    for connection, completion in zip(connections, completions, strict=True):
        connection.sendall(completion.body[-1:])
    cluster.signal_servers([GATEWAY], signal.SIGCONT)
    select.select(connections, [], [], 10)
    inject_fault()
    takeovers: list[str] = []

    def retry_completion(index: int) -> str:
        key = keys[index]
        before = send_with_retries(cluster, Request("GET", key), 1)
        check_setup(before.status in (200, 404), "a readable key", before)
        expected: bytes | None = b"part"
        if changes_keys and index % 3:
            # The condition proves that the completion has not applied between the GET and this change.
            condition = {"if-match": before.headers["etag"]} if before.status == 200 else {"if-none-match": "*"}
            is_deletion = index % 3 == 2 and before.status == 200
            change = Request("DELETE" if is_deletion else "PUT", key, b"" if is_deletion else b"new", headers=None if before.body == b"part" else condition)
            if not cluster.send_request(change, 2).is_success():
                return "undetermined"
            if before.body == b"part":
                expected = None if is_deletion else b"new"
        start_time = time.monotonic()
        response = send_with_retries(cluster, completions[index], 3)
        if time.monotonic() - start_time > 2:
            takeovers.append("applied" if before.body == b"part" else "not applied")
        if not response.is_success():
            return f"GET {before.status}, completion {response} {response.find_all('Message')}"
        after = send_with_retries(cluster, Request("GET", key), 1)
        return "correct" if (None if after.status == 404 else after.body) == expected else f"before {before}, after {after}, expected {expected!r}"

    outcomes = collections.Counter(map_concurrently(retry_completion, range(KEY_COUNT), KEY_COUNT))
    for connection in connections:
        connection.close()
    print(prefix, dict(outcomes), "takeovers:", dict(collections.Counter(takeovers)), flush=True)
    check(outcomes.keys() <= {"correct", "undetermined"}, "each retry to succeed and each upload to apply once", f"{prefix}: {dict(outcomes)}")


def restart_servers(cluster: Cluster, servers: list[int]) -> None:
    cluster.stop_servers(servers)
    cluster.start_servers(servers)
    cluster.require_healthy()


def test_completions_survive_crashes(cluster: Cluster) -> None:
    """Retried completions apply once after a pause, or after a crash of one, two or all servers."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)

    def replace_disk() -> None:
        cluster.stop_servers([GATEWAY])
        cluster.erase_disk(GATEWAY)
        cluster.start_server(GATEWAY)
        time.sleep(2)
        cluster.require_command("disk", "replace", f"server{GATEWAY}", cluster.get_disk_path(GATEWAY))
        cluster.require_healthy()

    check_retries(cluster, "control", lambda: None, check_setup)
    deadline = time.monotonic() + 90
    while (now := time.monotonic()) < deadline:
        check_retries(cluster, f"gateway{now}", lambda: restart_servers(cluster, [GATEWAY]), check_result)
        check_retries(cluster, f"two{now}", lambda: restart_servers(cluster, [GATEWAY, random.randint(1, 3)]), check_result)
        check_retries(cluster, f"all{now}", lambda: restart_servers(cluster, [0, 1, 2, 3]), check_result)
        check_retries(cluster, f"pause{now}", lambda: cluster.signal_servers([GATEWAY], signal.SIGSTOP), check_result)
        keys = [f"pause{now}/{index}" for index in range(KEY_COUNT)]
        before = list(map(str, cluster.get_objects(keys, 1).values()))
        cluster.signal_servers([GATEWAY], signal.SIGCONT)
        time.sleep(6)
        cluster.require_healthy()
        after = list(map(str, cluster.get_objects(keys, 1).values()))
        check_result(before == after, "no change after the pause", (before, after))
        restart_servers(cluster, [GATEWAY])
    check_retries(cluster, "replaced", replace_disk, check_result)


def test_growth_makes_interrupted_completion_undecidable(cluster: Cluster) -> None:
    """A completion of a new key succeeds when it is retried after its gateway's crash, also if the key has moved to an added set."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)

    def crash_and_grow() -> None:
        restart_servers(cluster, [GATEWAY])
        moves.add_servers(cluster, range(4, 8))
        check_setup(moves.wait_until_copied(cluster), "a complete move", moves.describe_layout(cluster))

    check_retries(cluster, "control", lambda: restart_servers(cluster, [GATEWAY]), check_setup, changes_keys=False)
    check_retries(cluster, "growth", crash_and_grow, check_result, changes_keys=False)


def test_completions_apply_once_after_growth(cluster: Cluster) -> None:
    """As above, with keys that other clients change."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4)

    def crash_and_grow() -> None:
        restart_servers(cluster, [GATEWAY])
        moves.add_servers(cluster, range(4, 8))

    check_retries(cluster, "moving", crash_and_grow, check_result)


def test_purge_makes_interrupted_completion_undecidable(cluster: Cluster) -> None:
    """A completion of a new key succeeds when it is retried after its gateway's crash, also if another key was deleted and purged."""
    cluster.environment["GOMAXPROCS"] = "2"
    cluster.start_cluster(4, extra_config="heal: {tombstone_age: 5s}\n")

    def crash_and_send(method: str) -> None:
        restart_servers(cluster, [GATEWAY])
        cluster.require_success(Request(method, "unrelated-" + method), 1)
        time.sleep(16)

    check_retries(cluster, "control", lambda: crash_and_send("PUT"), check_setup, changes_keys=False)
    time.sleep(12)
    check_retries(cluster, "purge", lambda: crash_and_send("DELETE"), check_result, changes_keys=False)
