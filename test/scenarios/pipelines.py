"""Scenarios for the audit log at a drain's timeout, and for copies whose access key is revoked."""

import os
import select
import signal
import time

from cluster import Cluster, check_result, check_setup, map_concurrently
from s3 import BUCKET, MIB, Request, open_connection, read_response, write_request


def count_unlogged_completions(cluster: Cluster, prefix: str, fault_signal: int | None) -> tuple[int, int]:
    """Drains server1 during 100 completions, after two peers got fault_signal. Returns how many have no audit line, and how many of those applied."""
    keys = [f"{prefix}{index}" for index in range(100)]
    completions = map_concurrently(lambda key: cluster.upload_parts(key, [os.urandom(MIB // 4)]), keys)
    connections = [open_connection(cluster.get_port(1)) for _ in keys]
    for connection, completion in zip(connections, completions, strict=True):
        write_request(connection, completion)
    select.select(connections, [], [], 10)
    if fault_signal == signal.SIGSTOP:
        cluster.signal_servers([2, 3], fault_signal)
    elif fault_signal:
        cluster.stop_servers([2, 3], fault_signal)
    time.sleep(0.2)
    cluster.stop_servers([1], signal.SIGTERM)
    for connection in connections:
        connection.close()
    cluster.signal_servers(list(cluster.processes), signal.SIGCONT)
    cluster.start_servers([server for server in range(4) if server not in cluster.processes])
    cluster.require_healthy()
    entries = cluster.read_audit_entries()
    check_setup(not any(entry["operation"] == "LinesDropped" for entry in entries), "no line LinesDropped", "at least one")
    missing_keys = set(keys) - {entry["key"] for entry in entries if entry["operation"] == "CompleteMultipartUpload"}
    return len(missing_keys), sum(response.status == 200 for response in cluster.get_objects(sorted(missing_keys)).values())


def test_drain_timeout_loses_lines_of_completions(cluster: Cluster) -> None:
    """X28: a completion that s3.drain_timeout aborts has an audit line, also while its set has no quorum. In the control, it has one."""
    cluster.start_cluster(4, extra_config=cluster.audit_config + "s3:\n  drain_timeout: 1s\n")
    for attempt, fault_signal in enumerate([None, signal.SIGSTOP, signal.SIGKILL, signal.SIGSTOP]):
        missing_count, applied_count = count_unlogged_completions(cluster, f"{attempt}/", fault_signal)
        check = check_result if fault_signal else check_setup
        check(missing_count == 0, f"100 lines with fault_signal={fault_signal!r}", f"missing_count={missing_count}, of which applied_count={applied_count}")


def count_copies_after_revocation(cluster: Cluster, prefix: str, is_slow: bool) -> int:
    """Pauses server0 near the end of 80 copies, and revokes their key. Returns how many are absent 4 s after the revocation, and then get 200."""
    credentials, keys = cluster.create_key(), [f"{prefix}{index}" for index in range(80)]
    cluster.require_success(Request("HEAD", "source", **credentials))
    connections = [open_connection(cluster.get_port(0)) for _ in keys]
    start_time = time.monotonic()
    for connection, key in zip(connections, keys, strict=True):
        write_request(connection, Request("PUT", key, headers={"x-amz-copy-source": f"{BUCKET}/source"}, **credentials))
    # Pauses of two peers make the copies last over 4 s, as a larger source would.
    while is_slow and time.monotonic() - start_time < 4.3:
        cluster.signal_servers([2, 3], signal.SIGSTOP)
        time.sleep(0.7)
        cluster.signal_servers([2, 3], signal.SIGCONT)
        time.sleep(0.02)
    while len(select.select(connections, [], [], 10)[0]) < 25:
        time.sleep(0.001)
    cluster.signal_servers([0], signal.SIGSTOP)
    cluster.require_command("key", "revoke", credentials["access_key"])
    time.sleep(4)
    absent_keys = {key for key in keys if cluster.send_request(Request("HEAD", key), 1).status == 404}
    cluster.signal_servers([0], signal.SIGCONT)
    applied_count = 0
    for connection, key in zip(connections, keys, strict=True):
        with connection:
            applied_count += read_response(connection).is_success() and key in absent_keys and cluster.get_object(key, 1).status == 200
    cluster.require_healthy()
    return applied_count


def test_revoked_key_commits_long_copy_after_pause(cluster: Cluster) -> None:
    """X15: no copy applies 4 s after the revocation of its key, also if its gateway pauses after the copy's first 4 s.

    In the control, it pauses within them."""
    cluster.start_cluster(4)
    cluster.put_object("source", os.urandom(3 * MIB))
    for attempt, (is_slow, check) in enumerate([(False, check_setup)] * 4 + [(True, check_result)] * 12):
        applied_count = count_copies_after_revocation(cluster, f"{attempt}/", is_slow)
        check(applied_count == 0, f"no copy to apply with is_slow={is_slow}", f"{applied_count} of 80 in attempt {attempt}")
