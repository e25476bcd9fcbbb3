"""Scenarios for the limit on failed logins and for the audit log's rate limits."""

import signal
import subprocess
import threading
import time

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from s3 import BUCKET, Request, build_bulk_delete, send_unsigned_get
from stress import run_clients


def run_status_command(cluster: Cluster) -> subprocess.CompletedProcess[str]:
    environment = {name: value for name, value in cluster.environment.items() if name != "SKERRY_CONFIG"}
    return subprocess.run([cluster.binary, "status", "--endpoint", f"http://127.0.0.1:{cluster.get_port(0)}"], env=environment, capture_output=True, text=True)


def test_stale_client_locks_out_root_key(cluster: Cluster) -> None:
    """After a restart, the correct root key must work beside a client at the same address that sends a wrong secret 20 times a second.

    In the control, that client runs too, but no server restarts."""
    cluster.start_cluster(4)

    def send_wrong_secret(_: int, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.05):
            cluster.send_request(Request("HEAD", secret_key="outdated-secret"))

    with run_clients(send_wrong_secret, 1):
        for restarted_servers, check in ([], check_setup), ([0], check_result):
            cluster.stop_servers(restarted_servers, signal.SIGTERM)
            cluster.start_servers(restarted_servers)
            check_setup(wait_until(lambda: send_unsigned_get(cluster.get_port(0), "/-/health/ready").status == 200, 60), "a ready server", "none")
            time.sleep(12)
            result = run_status_command(cluster)
            responses = [cluster.send_request(Request("GET")) for _ in range(3)]
            check(
                result.returncode == 0 and all(response.is_success() for response in responses),
                "`skerry status` and 3 listings with the correct root key to succeed",
                f"exit code {result.returncode}, stderr={result.stderr[-250:]!r}, listings: {count_responses(responses)}",
            )


def test_denied_deletions_displace_audit_log(cluster: Cluster) -> None:
    """Denied requests of a key without access to the bucket must not displace an earlier audit line. The control sends DeleteObject."""
    cluster.start_cluster(4, extra_config=cluster.audit_config)
    policy_path = cluster.directory / "policy.json"
    policy_path.write_text('{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Action":"s3:GetObject","Resource":"arn:aws:s3:::other/readme"}]}')
    credentials = cluster.create_key("--policy", policy_path)
    cluster.put_object("audited-write", b"data")
    keys = [f"{index:04}".ljust(1000, "x") for index in range(1000)]
    for request, check in (Request("DELETE", keys[0], **credentials), check_setup), (build_bulk_delete(keys, **credentials), check_result):
        start_time = time.monotonic()
        are_denied = map_concurrently(lambda request: b"AccessDenied" in cluster.send_request(request).body, [request] * 160, 3)
        check_setup(all(are_denied), "160 denials", sum(are_denied))
        elapsed_seconds = time.monotonic() - start_time
        time.sleep(1)
        has_line = any(b"audited-write" in path.read_bytes() for path in cluster.audit_directory.iterdir())
        check(has_line, "the audit line of the earlier PUT", f"none after 160 denied requests in {elapsed_seconds:.0f} s")


def test_anonymous_requests_displace_denials(cluster: Cluster) -> None:
    """Each denied request of a valid key must have an audit line beside anonymous requests. The control has no anonymous client."""
    cluster.start_cluster(4, extra_config=cluster.audit_config)
    credentials = cluster.create_key("--role", "read-only")

    def send_anonymous_requests(_: int, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.002):
            send_unsigned_get(cluster.get_port(0), f"/{BUCKET}/{'a' * 500}")

    for client_count, check in (0, check_setup), (3, check_result):
        keys = {f"denied-{client_count}-{index}".ljust(900, "x") for index in range(1000)}
        with run_clients(send_anonymous_requests, client_count):
            time.sleep(2 * client_count)
            responses = map_concurrently(lambda key: cluster.send_request(Request("DELETE", key, **credentials)), keys, 2)
        check_setup(all(response.status == 403 for response in responses), "status 403", count_responses(responses))
        time.sleep(1)
        missing_keys = keys - {entry.get("key") for entry in cluster.read_audit_entries()}
        check(not missing_keys, "1000 audit lines of the authenticated key", f"{len(missing_keys)} are missing")
