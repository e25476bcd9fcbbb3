"""Scenarios about deployment, health reporting and changes of the layout."""

import collections
import contextlib
import os
import re
import shutil
import signal
import threading
import time
from pathlib import Path
from typing import cast

from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from host import build_commit, enter_network_namespace, find_source_file, install_system_call_filter, list_allowed_system_calls, run_ip, run_program
from s3 import KIB, MIB, Request, build_bulk_delete, send_unsigned_get


def test_rebuild_progress(cluster: Cluster) -> None:
    """A rebuild must not show a progress of 75% while 75% of its bytes remain.

    One low estimate of the remaining work raises the progress permanently. That is a race, so the rebuild is repeated."""
    server, shard_bytes = 3, 128 * MIB
    cluster.start_cluster(8, parity=2)
    cluster.load_objects(1500, KIB)
    body = os.urandom(16 * MIB)
    map_concurrently(lambda index: cluster.put_object(f"zipped/{index}", body), range(48), 2)  # last by time and by name

    def check_progress() -> bool:
        """Returns True once the rebuild has ended."""
        status = cluster.get_status()
        heal = status["servers"][server]["disks"][0].get("heal", {})
        progress, remaining_bytes = heal.get("progress") or 0, heal.get("remaining_bytes", 0)
        check_result(
            progress < 0.75 or remaining_bytes < 0.75 * shard_bytes,
            "a progress in proportion to the work",
            f"{progress:.0%} with {remaining_bytes // MIB} of {shard_bytes // MIB} MiB left, in rebuild {rebuild_number}",
        )
        return cast(bool, status["state"] == "healthy")

    for rebuild_number in range(1, 21):  # noqa: B007 (check_progress reads it)
        cluster.stop_servers([server])
        cluster.erase_disk(server)
        cluster.start_server(server)
        replacement = "disk", "replace", f"server{server}", cluster.get_disk_path(server)
        check_setup(wait_until(lambda: cluster.run_command(*replacement).returncode == 0, 30), "`disk replace` to succeed", "errors for 30 s")
        check_setup(wait_until(check_progress, 60, 0.01), "the rebuild to end within 60 s", "not healthy")


def test_replaced_machine_returns(cluster: Cluster) -> None:
    """The previous machine, started with empty disks while its successor restarts, must not keep the successor out."""
    server = 3
    cluster.start_cluster(8)
    cluster.put_object("key", b"body")
    previous_config_path = shutil.copy(cluster.config_path, cluster.directory / "previous.yaml")
    previous_port, port = cluster.get_port(server), cluster.get_port(AUXILIARY_SERVER)
    config = cluster.config_path.read_text().replace(f"'server{server}/", "'successor/")
    cluster.config_path.write_text(config.replace(f"{previous_port}, peer_port: {previous_port + 1}", f"{port}, peer_port: {port + 1}"))
    cluster.require_command("disk", "copy", "--name", f"server{server}")
    check_setup(wait_until(lambda: cluster.has_exited(server), 20), "the previous process to exit", "it runs")
    cluster.start_server(server)
    cluster.require_healthy()

    cluster.erase_disk(server)  # of the previous machine
    cluster.stop_servers([server])
    cluster.start_server(server, variables={"SKERRY_CONFIG": str(previous_config_path)})
    cluster.processes[AUXILIARY_SERVER] = cluster.processes.pop(server)
    time.sleep(4)
    cluster.start_server(server)
    check_result(
        cluster.wait_until_healthy(20),
        "a healthy cluster with the successor within 20 s",
        f"the problems {[problem['kind'] for problem in cluster.get_status()['problems']]}",
    )


def start_server_as_user(cluster: Cluster, server: int, user_id: int) -> None:
    config_path = shutil.copy(cluster.config_path, cluster.directory / f"server{server}.yaml")
    run_program("chown", "-R", user_id, cluster.directory / f"server{server}", config_path)
    cluster.start_server(server, variables={"SKERRY_CONFIG": str(config_path)}, user=user_id)


def test_ready_while_partitioned(cluster: Cluster) -> None:
    """A server that is cut off from another group, and fails requests that its peers serve, must not report that it is ready."""
    isolated_user_id, added_user_id = 61001, 61002  # Routing rules select the connections of a process by its user ID.
    added_servers = range(4, 8)
    enter_network_namespace()
    run_ip("rule add priority 100 lookup local", "rule del priority 0")
    cluster.start_cluster(4)
    cluster.require_command("cluster", "add", "--servers", len(added_servers), "--yes")
    cluster.binary = Path(shutil.copy(cluster.binary, cluster.directory / "skerry"))
    for path in cluster.binary, cluster.directory, cluster.directory.parent:
        os.chmod(path, 0o755)
    cluster.stop_servers([0])
    start_server_as_user(cluster, 0, isolated_user_id)
    for server in added_servers:
        start_server_as_user(cluster, server, added_user_id)
    check_setup(wait_until(lambda: cluster.get_status()["layout"]["settled"], 60), "a settled layout", cluster.read_log(4)[-300:])
    writes = [Request("PUT", f"key{index}", bytes(MIB if index % 2 else 1)) for index in range(20)]
    map_concurrently(cluster.require_success, writes)

    def count_statuses(server: int) -> dict[int, int]:
        requests = [*writes, *(Request("GET", write.key) for write in writes), Request("GET")]
        return dict(collections.Counter(map_concurrently(lambda request: cluster.send_request(request, server).status, requests, len(requests))))

    for user_id, server in (added_user_id, 0), *((isolated_user_id, server) for server in added_servers):
        run_ip(f"rule add priority 1 uidrange {user_id}-{user_id} dport {cluster.get_port(server) + 1} blackhole")
    time.sleep(12)
    control_counts = count_statuses(1)
    check_setup(set(control_counts) == {200}, "server1 to serve every request", control_counts)
    status_counts = count_statuses(0)
    ready_servers = [server for server in range(8) if send_unsigned_get(cluster.get_port(server), "/-/health/ready").status == 200]
    check_result(set(status_counts) == {200} or 0 not in ready_servers, "server0 to serve or to report not ready", f"ready, with the statuses {status_counts}")
    check_result(set(ready_servers) >= set(range(1, 8)), "the other servers to stay ready", f"ready servers: {ready_servers}")


def test_unreadable_object_stops_move(cluster: Cluster) -> None:
    """Unreadable objects must not keep the readable ones on the servers that are being removed."""
    readable_count, damaged_count = 1000, 20
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
    for index in range(0, readable_count, readable_count // damaged_count):
        cluster.put_object(f"sample{index:04}.bam", os.urandom(2 * MIB))
    time.sleep(1)
    for server in 0, 1:
        for path in cluster.get_disk_path(server).glob("extents/*/*"):
            with path.open("r+b") as container:
                container.write(bytes(path.stat().st_size))
    check_setup(not cluster.get_object("sample0000.bam").is_success(), "an unreadable object", "200")
    map_concurrently(lambda index: cluster.put_object(f"sample{index:04}.json", os.urandom(KIB)), range(readable_count))
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    cluster.start_servers(range(4, 8))
    check_setup(wait_until(lambda: not cluster.get_status()["layout"]["joining_servers"], 20), "the servers to join", cluster.read_log(4)[-300:])
    cluster.require_command("cluster", "remove", *(f"server{server}" for server in range(4)), "--yes")

    def count_moved_records() -> int:
        return cast(int, cluster.list_disks()[-1]["record_count"])

    is_moved = wait_until(lambda: count_moved_records() >= 0.9 * readable_count, 60)
    causes = [move.get("cause", "")[:100] for move in cluster.get_status()["layout"].get("moves") or []]
    check_result(
        is_moved, f"90% of the {readable_count} readable objects on the new servers within 60 s", f"{count_moved_records()} records there; causes: {causes}"
    )


def test_blocked_log(cluster: Cluster) -> None:
    """A server whose standard error is not being read must keep serving across the restart of a peer."""
    cluster.initialize_cluster(4)
    _, log_descriptor = os.pipe()
    cluster.start_server(0, stderr=log_descriptor)
    cluster.start_servers([1, 2, 3])
    cluster.create_bucket()
    nonblocking_descriptor = os.open(f"/proc/self/fd/{log_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(nonblocking_descriptor, b"\n")
    cluster.put_object("key", b"data")
    cluster.stop_servers([3])
    time.sleep(1)
    cluster.start_server(3)
    time.sleep(10)
    responses = map_concurrently(lambda index: cluster.send_request(Request("PUT", f"key{index}", b"data"), timeout=5), range(20), 20)
    check_result(all(response.is_success() for response in responses), "20 successful PUTs with every process running", count_responses(responses))


def test_hung_audit_start(cluster: Cluster) -> None:
    """A server whose audit file cannot be opened in time must serve, or exit with an error. A FIFO simulates a hung filesystem."""
    cluster.start_cluster(4, extra_config=cluster.audit_config)
    cluster.stop_servers([0])
    audit_path = cluster.audit_directory / "server0.jsonl"
    audit_path.unlink()
    os.mkfifo(audit_path)
    log_offset = len(cluster.read_log(0))
    cluster.start_server(0)
    has_reacted = wait_until(lambda: cluster.has_exited(0) or cluster.send_request(Request("GET"), timeout=2).is_success(), 30)
    check_result(has_reacted, "server0 to serve or to exit within 30 s", f"no response; its log is {cluster.read_log(0)[log_offset:][-300:]!r}")


def test_unit_blocks_mincore(cluster: Cluster) -> None:
    """The systemd unit must allow every system call that the source makes by its number.

    Without mincore(2), index reads from the page cache queue behind the seeks of a hard disk."""
    allowed_calls = list_allowed_system_calls(cluster)
    paths = [
        path
        for name in ("cmd", "internal")
        for path in find_source_file(cluster, name).rglob("*.go")
        if not path.name.endswith("_test.go") and "testutil" not in path.parts
    ]
    used_calls = {name.lower() for path in paths for name in re.findall(r"\b(?:unix|syscall)\.SYS_(\w+)", path.read_text())}
    check_result(used_calls <= allowed_calls, "SystemCallFilter to allow the calls in the source", f"it blocks {sorted(used_calls - allowed_calls)}")


def test_unit_audit_rotation(cluster: Cluster) -> None:
    """Under the SystemCallFilter of the systemd unit, a rotation of the audit log must lose no line."""
    request_count = 150  # with lines of 200 KB, which fill three files of 8 MiB
    allowed_calls = list_allowed_system_calls(cluster)
    cluster.initialize_cluster(4, extra_config=cluster.audit_config)
    cluster.start_server(0, preexec_fn=lambda: install_system_call_filter(allowed_calls))
    cluster.start_servers([1, 2, 3])
    cluster.create_bucket()
    for _ in range(request_count):
        cluster.require_success(build_bulk_delete(f"{index:01000}" for index in range(200)))
    time.sleep(1)
    line_count = sum(entry["operation"] == "DeleteObjects" for entry in cluster.read_audit_entries())
    errors = re.findall(r"audit log.*error=(.*)", cluster.read_log(0).replace(f"{cluster.audit_directory}/", ""))
    check_result(line_count >= request_count, f"{request_count} audit lines", f"{line_count}; errors: {errors}")
    check_setup(len(list(cluster.audit_directory.glob("server0*"))) > 1, "a rotation", "one file")


def test_status_of_previous_release(cluster: Cluster) -> None:
    """`status`, which the changelog says to run before an upgrade, must not report false states of the previous release."""
    current_binary, cluster.binary = cluster.binary, build_commit(cluster, "586ee3e")
    cluster.start_cluster(4)
    cluster.binary = current_binary
    false_statements = set(re.findall(r"can take 0 more failures|Resizing:.*|-\d{12,}", cluster.run_command("status").stdout))
    check_result(not false_statements, "a correct status or an error", sorted(false_statements))


def test_status_omits_briefly_paused_server(cluster: Cluster) -> None:
    """`status` must wait for a server that pauses for 0.9 s. The control pauses it for 0.1 s."""
    cluster.start_cluster(4)
    for pause_seconds, check in (0.1, check_setup), (0.9, check_result):
        cluster.require_healthy()
        resumption = threading.Timer(pause_seconds, cluster.signal_servers, ([3], signal.SIGCONT))
        cluster.signal_servers([3], signal.SIGSTOP)
        resumption.start()
        state = cluster.get_status()["state"]
        resumption.join()
        check(state == "healthy", f"the state healthy with {pause_seconds=}", state)
