"""Scenarios for quotas, lifecycle rules, access keys and secrets."""

import json
import os
import shutil
import signal
import threading
import time

from clients import start_partial_upload
from cluster import Cluster, JsonObject, check_result, check_setup, count_responses, map_concurrently, wait_until
from disks import add_server_field, destroy_on_filesystems, fill_filesystem, start_on_filesystems
from host import build_commit, enter_network_namespace, require_programs, run_ip
from procedures import REMOVED_SERVERS, replace_first_group, restart_servers_in_turn
from s3 import BUCKET, KIB, MIB, Request, build_lifecycle_rule, read_response, send_unsigned_get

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


def test_cut_off_coordinator_refuses_empty_bucket(cluster: Cluster) -> None:
    """Space that a deletion has freed must be usable through server7 while another server reaches only server7.

    That server is the coordinator of the quota of BUCKET. In the control, it is not."""
    coordinator, gateway, body = 1, 7, bytes(100 * KIB)
    start_with_separate_users(cluster, 8)
    cluster.require_command("bucket", "quota", BUCKET, "1MiB")
    for cut_server, check in (2, check_setup), (coordinator, check_result):
        peers = [peer for peer in range(8) if peer not in (cut_server, gateway)]
        keys = [f"key{index}" for index in range(10)]
        for key in keys:
            cluster.put_object(key, body, gateway)
        time.sleep(6)
        for peer in peers:
            set_link_rules(cluster, "add", cut_server, peer)
        time.sleep(5)
        cluster.delete_keys(keys)
        time.sleep(10)
        start_time = time.monotonic()
        response = cluster.send_request(Request("PUT", "new", body), gateway)
        check(
            response.is_success(),
            "a PUT into the empty bucket to succeed",
            f"{response} after {time.monotonic() - start_time:.1f} s, {response.find_all('Message')}; stored bytes: {sum_listed_bytes(cluster, gateway)}",
        )
        cluster.delete_keys(["new"])
        for peer in peers:
            set_link_rules(cluster, "del", cut_server, peer)
        cluster.require_healthy()


def test_drain_timeout_loses_audit_lines(cluster: Cluster) -> None:
    """Each upload that s3.drain_timeout aborts must have an audit line. In the control, the clients disconnect before SIGTERM."""
    upload_count = 30
    cluster.start_cluster(4, extra_config=cluster.audit_config + "s3:\n  drain_timeout: 1s\n")
    for is_running, check in (False, check_setup), (True, check_result):
        line_counts = []
        for attempt in range(12 if is_running else 6):
            prefix = f"{is_running}/{attempt}/"
            connections = [start_partial_upload(cluster, f"{prefix}{index}", bytes(MIB), 1) for index in range(upload_count)]
            time.sleep(0.5)
            for connection in [] if is_running else connections:
                connection.close()
            cluster.stop_servers([1], signal.SIGTERM)
            for connection in connections:
                connection.close()
            line_counts.append(sum(entry.get("key", "").startswith(prefix) for entry in cluster.read_audit_entries()))
            cluster.start_server(1)
            cluster.require_healthy()
        drop_count = sum(entry["operation"] == "LinesDropped" for entry in cluster.read_audit_entries())
        check(set(line_counts) == {upload_count}, f"{upload_count} lines after each restart", f"{line_counts}, and {drop_count} lines LinesDropped")


def test_crash_loses_lines_of_finished_deletions(cluster: Cluster) -> None:
    """A lifecycle deletion that has applied 2 s before a crash of its scanner must have an audit line. In the control, the scanner does not crash.

    A pause of two other servers keeps the scan within its first page."""
    for is_killed, check in (False, check_setup), (True, check_result):
        cluster.start_cluster(4, extra_config=cluster.audit_config)
        cluster.load_objects(3000, 100)
        keys = cluster.list_keys()
        cluster.require_success(build_lifecycle_rule())
        check_setup(wait_until(lambda: cluster.get_object(keys[300], 1).status == 404, 40, 0.002), "a scan within 40 s", "none")
        cluster.signal_servers([2, 3], signal.SIGSTOP)
        time.sleep(2)
        if is_killed:
            cluster.stop_servers([0])
        cluster.signal_servers([2, 3], signal.SIGCONT)
        time.sleep(6)
        missing_keys = set(keys[:200]) - {entry["key"] for entry in cluster.read_audit_entries() if entry["operation"] == "LifecycleDeleteObject"}
        check(not missing_keys, "a line for each of the first 200 deletions", f"{len(missing_keys)} without a line")
        cluster.destroy_cluster()


def test_restart_suspends_quota_of_upgraded_cluster(cluster: Cluster) -> None:
    """A server must enforce the quotas as soon as it has restarted, also in a cluster that began at format version 1.

    In the control, the current release has created the cluster."""
    current_binary, body = cluster.binary, bytes(MIB)
    first_binary = build_commit(cluster, "586ee3e")
    for initial_binary, check in (current_binary, check_setup), (first_binary, check_result):
        cluster.binary = initial_binary
        cluster.start_cluster(4)
        cluster.migrate_cluster(current_binary)
        cluster.require_command("upgrade", "finalize", "--yes", "--json")
        check_setup(wait_until(lambda: cluster.run_command("bucket", "quota", BUCKET, "1MiB").returncode == 0, 60), "a quota", "errors for 60 s")
        cluster.put_object("first", body)
        cluster.stop_servers([2], signal.SIGTERM)
        cluster.start_server(2)
        check_setup(wait_until(lambda: send_unsigned_get(cluster.get_port(2), "/-/health/ready").status == 200, 30, 0.05), "server2 to be ready", "a timeout")
        outcomes: list[str] = []
        start_time = time.monotonic()
        while len(outcomes) < 100 and "403 QuotaExceeded" not in outcomes:
            outcomes.append(str(cluster.send_request(Request("PUT", f"key{len(outcomes)}", body), 2)))
            time.sleep(0.05)
        check("200" not in outcomes, "403 for each PUT into the full bucket", f"{count_responses(outcomes)} in {time.monotonic() - start_time:.1f} s")
        cluster.destroy_cluster()


def test_removed_server_breaks_status_in_outage(cluster: Cluster) -> None:
    """`skerry status` with the root key must work without quorum, also while removed servers run. In the control, they are switched off."""
    cluster.start_cluster(4)
    replace_first_group(cluster)
    cluster.stop_servers([6, 7])
    time.sleep(5)
    results = [cluster.run_command("status") for _ in range(3)]
    cluster.stop_servers(REMOVED_SERVERS)
    control = cluster.run_command("status")
    check_setup(control.returncode == 0 and "unavailable" in control.stdout, "the state unavailable", control.stdout + control.stderr)
    check_result(all(result.returncode == 0 for result in results), "exit code 0", [(result.returncode, result.stderr[-300:]) for result in results])


def test_disk_outage_confirms_encryption(cluster: Cluster) -> None:
    """AES256 must not be reported while flash holds an object's name in plaintext, also after a brief outage of the disk that uses that flash."""
    key, disk_path = "confidential-name", cluster.get_disk_path(3)
    cluster.require_command("init", "--dir", cluster.directory, "--servers", 4, "--disks", 1, "--base-port", cluster.base_port, "--no-encryption")
    add_server_field(cluster, r"flash: '\1/flash'")
    flash_paths = [cluster.directory / f"server{server}" / "flash" for server in range(4)]
    for path in flash_paths:
        path.mkdir()
    cluster.start_servers(range(4))
    cluster.create_bucket()
    cluster.put_object(key, b"data")
    cluster.require_command("secret", "rotate", "encryption-key")
    restart_servers_in_turn(cluster, range(4))
    plaintext_directories = [list(path.glob("set*")) for path in flash_paths]
    for server in range(4):
        cluster.stop_servers([server], signal.SIGTERM)
        cluster.erase_disk(server)
        for directory in plaintext_directories[server] if server != 3 else []:
            shutil.rmtree(directory)
        cluster.start_server(server)
        check_setup(wait_until(lambda: send_unsigned_get(cluster.get_port(server), "/-/health/ready").status == 200, 30), "a ready server", "a timeout")
        time.sleep(2)
        cluster.require_command("disk", "replace", f"server{server}", cluster.get_disk_path(server))
        cluster.require_healthy()
    with cluster.config_path.open("a") as config:
        config.write("require_encryption: true\n")
    restart_servers_in_turn(cluster, range(4))
    for has_outage, check in (False, check_setup), (True, check_result):
        if has_outage:
            absent_path = disk_path.rename(disk_path.with_suffix(".absent"))
            time.sleep(4)
            absent_path.rename(disk_path)
            cluster.require_healthy()
        time.sleep(3)
        file_paths = [path for path in flash_paths[3].rglob("*") if path.is_file()]
        check_setup(any(key.encode() in path.read_bytes() for path in file_paths), "the object's name in plaintext on flash", file_paths)
        algorithm = cluster.get_object(key).headers.get("x-amz-server-side-encryption")
        check(algorithm is None, "no x-amz-server-side-encryption", algorithm)
