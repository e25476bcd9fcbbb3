"""Scenarios for exhausted disks with flash, and for clients with wrong clocks."""

import os
import signal
import time

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from disks import describe_status, fill_filesystem, put_batch
from host import enter_mount_namespace, run_program
from recoveries import SERVER_COUNT, list_backlog_mib
from s3 import KIB, MIB, Request, open_connection, read_response
from swaps import get_server_path, set_flash


def discard_cluster(cluster: Cluster) -> None:
    cluster.stop_servers(list(cluster.processes))
    run_program("umount", *map(cluster.get_disk_path, range(SERVER_COUNT)))
    cluster.destroy_cluster()


def fill_disks_beside_backlog(cluster: Cluster, free_mib_steps: list[int], attempt_count: int = 6) -> list[str]:
    """Starts a set with flash and writes a backlog of 32 MiB. Another program then leaves each of free_mib_steps for 1.5 s. Returns the keys."""
    cluster.initialize_cluster(SERVER_COUNT, parity=1)
    for server in range(SERVER_COUNT):
        run_program("mount", "-t", "tmpfs", "-o", "size=150m", "tmpfs", cluster.get_disk_path(server))
        flash_path = get_server_path(cluster, server, "flash")
        flash_path.mkdir()
        set_flash(cluster, server, flash_path)
    cluster.start_servers(range(SERVER_COUNT))
    cluster.create_bucket()
    keys = list(put_batch(cluster, 100, 100_000, key_size=20))
    while min(list_backlog_mib(cluster)) < 32 and len(keys) < 2000:
        keys += put_batch(cluster, 50, 100_000, key_size=20)
    for free_mib in free_mib_steps:
        for server in range(SERVER_COUNT):
            fill_filesystem(cluster, server, free_mib * MIB)
        time.sleep(1.5)
    has_backlog = sorted(list_backlog_mib(cluster))[-2] >= 24
    if not has_backlog and attempt_count > 1:  # A segment has moved to the hard disks just before they were filled.
        discard_cluster(cluster)
        return fill_disks_beside_backlog(cluster, free_mib_steps, attempt_count - 1)
    check_setup(has_backlog, "a backlog of 24 MiB on two disks", list_backlog_mib(cluster))
    return keys


def test_gradual_fill_beside_flash_backlog_refuses_deletions(cluster: Cluster) -> None:
    """A set with a backlog on flash serves deletions and reads, also if another program fills its hard disks in two steps. The control has one step."""
    enter_mount_namespace()
    for free_mib_steps, check in ([0, 0], check_setup), ([14, 0, 0], check_result):
        keys = fill_disks_beside_backlog(cluster, free_mib_steps)
        can_delete = wait_until(lambda: cluster.send_request(Request("DELETE", keys[0])).is_success(), 30)
        description = f"{can_delete=}; backlog_mib={list_backlog_mib(cluster)}; {describe_status(cluster)}"
        cluster.stop_servers([3], signal.SIGTERM)
        time.sleep(3)
        statuses = count_responses(response.status for response in cluster.get_objects(keys[1:25]).values())
        check(can_delete and set(statuses) == {"200"}, f"DELETE and GET to succeed with {free_mib_steps=}", f"{description}; GET without server3: {statuses}")
        discard_cluster(cluster)


def deliver_abandoned_put_after_upload(cluster: Cluster, client_address: str, pause_seconds: float) -> bytes:
    """A client whose clock is 8 s ahead uploads an object while its gateway pauses. Its next PUT is delayed by 8 s, overtaken and abandoned.

    Returns the content of that PUT's key.
    """
    port, key, headers = cluster.get_port(0), f"manifest-{client_address}", {"x-forwarded-for": client_address}
    upload = Request("PUT", f"sample-{client_address}", os.urandom(MIB), headers=headers, clock_offset=8)
    with open_connection(port) as connection:
        connection.sendall(upload.encode_head(port) + upload.body[:KIB])
        time.sleep(0.2)
        cluster.signal_servers([0], signal.SIGSTOP)
        time.sleep(pause_seconds)
        cluster.signal_servers([0], signal.SIGCONT)
        time.sleep(0.2)
        connection.sendall(upload.body[KIB:])
        response = read_response(connection, "PUT")
    check_setup(response.is_success(), "200 for the upload", response)
    time.sleep(1.05 - time.time() % 1)
    delayed = Request("PUT", key, b"old", headers=headers, clock_offset=8)
    delayed_bytes = delayed.encode_head(port) + delayed.body
    time.sleep(7)
    cluster.put_object(key, b"new", 1)
    time.sleep(1)
    with open_connection(port) as connection:
        connection.sendall(delayed_bytes)
        time.sleep(0.05)
    time.sleep(1)
    return cluster.get_object(key, 2).body


def test_short_pause_discards_real_clock_lead(cluster: Cluster) -> None:
    """An abandoned PUT does not replace a newer one, also if its client's earlier upload met a pause of 0.8 s. The control has a pause of 0.1 s."""
    cluster.start_cluster(4)
    for client_address, pause_seconds, check in ("192.0.2.1", 0.1, check_setup), ("192.0.2.2", 0.8, check_result):
        content = deliver_abandoned_put_after_upload(cluster, client_address, pause_seconds)
        check(content == b"new", f"the newer content with {pause_seconds=}", content)


def count_deletion_attempts(cluster: Cluster, clock_offsets: list[int], has_invocation_id: bool) -> dict[str, int]:
    """One client for each of clock_offsets deletes one key for 8 s, and retries a 503 after 50 ms. Returns a histogram of the attempts; 11 is a failure."""
    deadline = time.monotonic() + 8

    def delete_repeatedly(index: int) -> list[int]:
        attempt_counts = []
        while time.monotonic() < deadline:
            headers = {"amz-sdk-invocation-id": os.urandom(16).hex()} if has_invocation_id else None
            request, attempt_count = Request("DELETE", "lock", headers=headers, clock_offset=clock_offsets[index]), 1
            while attempt_count <= 10 and not cluster.send_request(request, index % 4).is_success():
                attempt_count += 1
                time.sleep(0.05)
            attempt_counts.append(attempt_count)
            cluster.send_request(Request("PUT", "lock", b"owner"), index % 4)
        return attempt_counts

    results = map_concurrently(delete_repeatedly, range(len(clock_offsets)), len(clock_offsets))
    return count_responses(sorted(count for counts in results for count in counts))


def test_clients_with_one_wrong_clock_displace_refusals(cluster: Cluster) -> None:
    """Each of 8 clients whose clock is 10 s behind deletes a shared key within 3 attempts. In the control, an SDK's header tells their requests apart."""
    cluster.start_cluster(4)
    for has_invocation_id, check in (True, check_setup), (False, check_result):
        histogram = count_deletion_attempts(cluster, [-10] * 8, has_invocation_id)
        check(max(map(int, histogram)) <= 3, f"at most 3 attempts with {has_invocation_id=}", f"deletions by attempt count: {histogram}")
