"""Scenarios for access keys and the audit log."""

import base64
import dataclasses
import json
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from unittest import mock
from urllib.parse import quote

from cluster import Cluster, check_result, check_setup, wait_until
from s3 import ACCESS_KEY, Credentials, Request, Response, build_bucket_request, build_lifecycle_rule, open_connection, read_response, send_unsigned_get

MAX_REVOCATION_SECONDS = 3


def format_basic_authorization(credentials: Credentials) -> str:
    return "Basic " + base64.b64encode(f"{credentials['access_key']}:{credentials['secret_key']}".encode()).decode()


def send_admin_query(cluster: Cluster, name: str, credentials: Credentials, server: int = 0) -> Response:
    return send_unsigned_get(cluster.get_port(server), f"/-/admin/{name}", {"Authorization": format_basic_authorization(credentials)})


def send_admin_command_head(cluster: Cluster, name: str, credentials: Credentials, body: bytes) -> socket.socket:
    """Returns a connection on which the caller still has to send body."""
    connection = open_connection(cluster.get_port(0))
    connection.sendall(
        (
            f"POST /-/admin/{name} HTTP/1.1\r\nHost: 127.0.0.1:{cluster.get_port(0)}\r\n"
            f"Authorization: {format_basic_authorization(credentials)}\r\nContent-Length: {len(body)}\r\n\r\n"
        ).encode()
    )
    return connection


def test_revoked_admin_key_runs_command(cluster: Cluster) -> None:
    """An admin command whose body arrives more than 3 s after the revocation or expiry of its key is refused."""
    cluster.start_cluster(4)
    body = json.dumps({"role": "admin", "description": "late command"}).encode()
    keys = {"revoked": cluster.create_key("--role", "admin"), "expired": cluster.create_key("--role", "admin", "--expires-in", "5s")}
    connections = {name: send_admin_command_head(cluster, "keys/create", key, body) for name, key in keys.items()}
    time.sleep(1)
    cluster.require_command("key", "revoke", keys["revoked"]["access_key"])
    time.sleep(10 * MAX_REVOCATION_SECONDS)
    statuses = {}
    for name, key in keys.items():
        with send_admin_command_head(cluster, "keys/create", key, body) as control:
            control.sendall(body)
            response = read_response(control, "POST")
        check_setup(response.status == 401, f"401 for a new request with the {name} key", response)
        connections[name].sendall(body)
        statuses[name] = read_response(connections[name], "POST").status
    created_count = cluster.require_command("key", "list", "--json").count("late command")
    check_result(
        created_count == 0,
        "no key from a command whose body arrives 25 s or more after its admin key has ended",
        f"statuses={statuses}, created_count={created_count}",
    )


def test_revoked_monitor_key_without_quorum(cluster: Cluster) -> None:
    """A server that had a quorum for 30 s after the revocation of a monitor key refuses that key in a later outage."""
    cluster.start_cluster(4)
    key = cluster.create_key("--role", "monitor")
    for server in 2, 3:
        response = send_admin_query(cluster, "config", key, server)
        check_setup(response.status == 200, "200 before the revocation", response)
    time.sleep(1)
    cluster.require_command("key", "revoke", key["access_key"])
    time.sleep(10 * MAX_REVOCATION_SECONDS)
    response = send_admin_query(cluster, "config", key, 2)
    check_setup(response.status == 401, "401 from a server with a quorum", response)
    cluster.signal_servers([0, 1, 2], signal.SIGSTOP)
    response = send_admin_query(cluster, "config", key, 3)
    check_result(response.status in (401, 503), "401 or 503 for the revoked key", response.status)


def count_unaudited_lifecycle_deletions(cluster: Cluster, interrupt_scan: Callable[[int], None]) -> int:
    """Expires objects for a few seconds, and meanwhile calls interrupt_scan with the index of the scanning server."""
    cluster.start_cluster(4, extra_config=cluster.audit_config)
    cluster.load_objects(40000, "100")
    keys = set(cluster.list_keys())
    cluster.require_success(build_lifecycle_rule())

    def list_scanning_servers() -> list[int]:
        return [server for server in range(4) if b"LifecycleDeleteObject" in (cluster.audit_directory / f"server{server}.jsonl").read_bytes()]

    check_setup(wait_until(list_scanning_servers, 60, 0.05), "a lifecycle deletion within 60 s", "none")
    interrupt_scan(list_scanning_servers()[0])
    cluster.require_healthy()
    cluster.require_success(Request("DELETE", query={"lifecycle": ""}))
    time.sleep(5)
    deleted_keys = keys - set(cluster.list_keys())
    time.sleep(1)
    entries = cluster.read_audit_entries()
    cluster.destroy_cluster()
    check_setup(all(entry["operation"] != "LinesDropped" for entry in entries), "no dropped lines", "LinesDropped")
    return len(deleted_keys - {entry["key"] for entry in entries if entry["operation"] == "LifecycleDeleteObject"})


def check_lifecycle_audit_lines(cluster: Cluster, interrupt_scan: Callable[[int], None], attempt_count: int) -> None:
    unaudited_count = count_unaudited_lifecycle_deletions(cluster, lambda server: None)
    check_setup(unaudited_count == 0, "an audit line for each deleted object without a fault", f"unaudited_count={unaudited_count}")
    for attempt in range(attempt_count):  # The fault may occur between two pages of the scan.
        unaudited_count = count_unaudited_lifecycle_deletions(cluster, interrupt_scan)
        check_result(unaudited_count == 0, "an audit line for each deleted object", f"unaudited_count={unaudited_count} in attempt={attempt}")


def test_restart_loses_lifecycle_audit_lines(cluster: Cluster) -> None:
    """Each lifecycle deletion has an audit line, also if the scanning server is restarted with SIGTERM."""

    def restart_server(server: int) -> None:
        cluster.stop_servers([server], signal.SIGTERM)
        cluster.start_server(server)

    check_lifecycle_audit_lines(cluster, restart_server, attempt_count=5)


def test_outage_loses_lifecycle_audit_lines(cluster: Cluster) -> None:
    """Each lifecycle deletion has an audit line, also if the set loses its quorum for 25 s while the scanning server runs."""

    def pause_peers(server: int) -> None:
        peers = [(server + 1) % 4, (server + 2) % 4]
        cluster.signal_servers(peers, signal.SIGSTOP)
        time.sleep(25)
        cluster.signal_servers(peers, signal.SIGCONT)

    check_lifecycle_audit_lines(cluster, pause_peers, attempt_count=3)


def count_logged_admin_actions(cluster: Cluster, log_level: str) -> int:
    cluster.initialize_cluster(4)
    for server in range(4):
        with (cluster.directory / f"server{server}.log").open("a") as log:
            cluster.processes[server] = subprocess.Popen(
                [cluster.binary, "server", "--name", f"server{server}", "--log-level", log_level], env=cluster.environment, stdout=log, stderr=log
            )
    cluster.require_healthy()
    cluster.create_key("--role", "admin")
    time.sleep(1)
    action_count = sum(cluster.read_log(server).count("admin action") for server in range(4))
    cluster.destroy_cluster()
    return action_count


def test_log_level_omits_admin_actions(cluster: Cluster) -> None:
    """Admin actions appear in the server's log at every --log-level."""
    check_setup(count_logged_admin_actions(cluster, "info") > 0, "an `admin action` line at level info", "none")
    action_counts = {level: count_logged_admin_actions(cluster, level) for level in ("warn", "error")}
    check_result(all(action_counts.values()), "an `admin action` line for `key create`", f"action_counts={action_counts}")


def test_audit_omits_requests_and_keys(cluster: Cluster) -> None:
    """A console logout has an audit line, and the line of a request that is refused for its clock skew names the claimed key."""
    cluster.start_cluster(4, extra_config=cluster.audit_config)
    cluster.send_request(Request("GET", "wrong-secret", secret_key="wrong"))
    cluster.send_request(Request("GET", "skewed", clock_offset=-1000))
    with open_connection(cluster.get_port(0)) as connection:
        connection.sendall(b"POST /-/console/logout HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n")
        read_response(connection, "POST")
    time.sleep(1)
    entries = cluster.read_audit_entries()
    claimed_keys = {entry.get("key"): entry.get("access_key") for entry in entries}
    check_setup(claimed_keys.get("wrong-secret") == ACCESS_KEY, "access_key in the line of a wrong signature", claimed_keys)
    logout_count = sum(entry["operation"] == "POST /-/console/logout" for entry in entries)
    check_result(
        claimed_keys.get("skewed") == ACCESS_KEY and logout_count == 1,
        f"access_key={ACCESS_KEY} and logout_count=1",
        f"access_key={claimed_keys.get('skewed')} and logout_count={logout_count}",
    )


def test_audit_merges_non_utf8_keys(cluster: Cluster) -> None:
    """Different objects have different audit lines, also if their keys are not UTF-8. Such keys may be refused instead."""
    cluster.start_cluster(4, extra_config=cluster.audit_config)

    def count_distinct_names(encoding: str) -> tuple[int, int]:
        """Returns the number of stored objects and that of the distinct audit lines of their downloads."""
        with mock.patch("s3.quote", lambda text, safe="/": quote(text, safe, encoding)):
            keys = [key for key in ("M\u00fcller.bam", "M\u00f6ller.bam") if cluster.send_request(Request("PUT", key, key.encode())).is_success()]
            responses = [cluster.get_object(key) for key in keys]
        check_setup([response.body.decode() for response in responses] == keys, "each object's own content", list(map(str, responses)))
        time.sleep(1)
        request_ids = {response.headers["x-amz-request-id"] for response in responses}
        lines = {
            json.dumps(entry | {"time": 0, "duration_ns": 0, "request_id": 0})
            for entry in cluster.read_audit_entries()
            if entry.get("request_id") in request_ids
        }
        return len(keys), len(lines)

    counts = count_distinct_names("utf-8")
    check_setup(counts == (2, 2), "2 objects and 2 distinct lines for UTF-8 keys", counts)
    object_count, line_count = count_distinct_names("latin-1")
    check_result(line_count == object_count, f"{object_count} distinct lines for Latin-1 keys", f"line_count={line_count}")


def test_tag_of_disabled_rule(cluster: Cluster) -> None:
    """A key that may neither delete nor overwrite an object cannot give it a tag that the filter of a disabled rule names."""
    cluster.start_cluster(4)
    cluster.put_object("raw/sample.bam", b"data")
    policy_path = cluster.directory / "policy.json"
    policy_path.write_text(json.dumps({"Version": "2012-10-17", "Statement": {"Effect": "Allow", "Action": "s3:PutObjectTagging", "Resource": "*"}}))
    tag = "<Tag><Key>temporary</Key><Value>true</Value></Tag>"
    tagging = Request(
        "PUT", "raw/sample.bam", f"<Tagging><TagSet>{tag}</TagSet></Tagging>".encode(), {"tagging": ""}, **cluster.create_key("--policy", policy_path)
    )

    def store_rule(status: str) -> None:
        rule = f"<Rule><Status>{status}</Status><Filter>{tag}</Filter><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule>"
        cluster.require_success(build_bucket_request("PUT", "lifecycle", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>"))

    store_rule("Enabled")
    response = cluster.send_request(tagging)
    check_setup(response.status == 403, "403 while the rule is enabled", response)
    store_rule("Disabled")
    response = cluster.send_request(tagging)
    store_rule("Enabled")
    is_deleted = wait_until(lambda: cluster.get_object("raw/sample.bam").status == 404, 45, 1)
    check_result(not is_deleted, "the object to remain after the rule is enabled again", f"PutObjectTagging returned {response}, and GET returns 404")


def test_revoked_keys_fill_table(cluster: Cluster) -> None:
    """Creating and revoking keys does not use up the key table while the number of valid keys stays constant."""
    cluster.start_cluster(4)
    # Large policies stand for the IDs of about 47,000 revoked keys, whose creation would take too long.
    policy_path = cluster.directory / "policy.json"
    statement = {"Sid": "x" * 2000, "Effect": "Allow", "Action": "s3:GetObject", "Resource": "*"}
    policy_path.write_text(json.dumps({"Version": "2012-10-17", "Statement": statement}))
    last_key = cluster.create_key("--policy", policy_path)
    for _ in range(600):
        result = cluster.run_command("key", "create", "--json", "--policy", policy_path)
        if result.returncode != 0:
            break
        last_key = json.loads(result.stdout)
    cluster.require_command("key", "revoke", last_key["access_key"])
    cluster.require_command("key", "revoke", cluster.create_key()["access_key"])
    for revoked_count in range(1, 250):
        result = cluster.run_command("key", "create", "--json")
        check_result(result.returncode == 0, "`key create` to succeed", f"after revoked_count={revoked_count}: {result.stderr}")
        cluster.require_command("key", "revoke", json.loads(result.stdout)["access_key"])


def test_aes256_stored_in_plaintext(cluster: Cluster) -> None:
    """An upload that is acknowledged with AES256 is not stored in plaintext, also if one disk was left out of the conversion."""
    cluster.require_command("init", "--dir", cluster.directory, "--servers", 4, "--disks", 1, "--base-port", cluster.base_port, "--no-encryption")
    cluster.start_servers(range(4))
    cluster.create_bucket()
    cluster.require_command("secret", "rotate", "encryption-key")
    cluster.restart_cluster()
    for server in range(3):  # The disk of server3 stays unencrypted.
        cluster.stop_servers([server], signal.SIGTERM)
        cluster.erase_disk(server)
        cluster.start_server(server)
        time.sleep(3)
        cluster.run_command("disk", "replace", f"server{server}", cluster.get_disk_path(server))
        cluster.require_healthy()
    upload = Request("PUT", "sample.vcf", b"plaintext marker" * 100, headers={"x-amz-server-side-encryption": "AES256"})
    response = cluster.send_request(upload)
    check_setup(response.status == 501, "501 without require_encryption", response)
    with cluster.config_path.open("a") as config:
        config.write("require_encryption: true\n")
    cluster.stop_servers([0], signal.SIGTERM)
    cluster.start_server(0)
    cluster.wait_until_healthy(20)
    statuses = [cluster.send_request(dataclasses.replace(upload, key=f"sample{index}.vcf")).status for index in range(8)]
    time.sleep(1)
    servers = [server for server in range(4) if any(b"plaintext marker" in path.read_bytes() for path in cluster.get_disk_path(server).glob("log/*"))]
    check_result(not servers, "a refusal, or no plaintext on any disk", f"statuses={statuses}, plaintext on servers={servers}")
