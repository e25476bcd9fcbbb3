"""Scenarios for the rotation of the root key."""

import json
import signal
import time
from collections.abc import Sequence

from cluster import Cluster, check_result, check_setup, wait_until
from host import find_previous_binary
from procedures import ADDED_SERVERS, REMOVED_SERVERS, replace_first_group, restart_servers_in_turn
from s3 import ACCESS_KEY, Credentials, Request, build_lifecycle_rule, open_connection, read_response


def retire_root_key(cluster: Cluster, servers: Sequence[int] = range(4)) -> None:
    """Runs steps 1 to 4 of secrets.md, and waits for the revocation delay."""
    cluster.require_command("secret", "rotate", "root-key")
    restart_servers_in_turn(cluster, servers)
    cluster.require_command("secret", "retire")
    time.sleep(4)


def test_retired_root_key_rule_deletes_objects(cluster: Cluster) -> None:
    """A lifecycle rule must stop deleting when the root key that stored it is revoked."""
    cluster.start_cluster(4)
    application = cluster.create_key("--role", "read-write")
    stored_admin = cluster.create_key("--role", "admin")
    for author, check in (stored_admin, check_setup), (Credentials(), check_result):
        cluster.require_success(build_lifecycle_rule(**author))
        if author:
            cluster.require_command("key", "revoke", author["access_key"])
            time.sleep(4)
        else:
            retire_root_key(cluster)
        check_setup(cluster.send_request(Request("GET", **author)).status == 403, "403 for the revoked key", "another status")
        cluster.require_success(Request("PUT", "later", b"data", **application))
        restart_servers_in_turn(cluster, range(4))  # step 5
        is_deleted = wait_until(lambda: cluster.send_request(Request("GET", "later", **application)).status == 404, 30)
        check(not is_deleted, "an object that was written after the revocation to remain", "404")


def test_retired_root_key_completes_request(cluster: Cluster) -> None:
    """A request whose body arrives over 3 s after the revocation of the root key must fail."""
    cluster.start_cluster(4)
    stored_admin = cluster.create_key("--role", "admin")
    cluster.require_command("secret", "rotate", "root-key")
    restart_servers_in_turn(cluster, range(4))
    for author, check in (stored_admin, check_setup), (Credentials(), check_result):
        requests = [Request("PUT", "small", b"data", **author), Request("PUT", "large", bytes(4 << 20), **author), build_lifecycle_rule(**author)]
        connections = [open_connection(cluster.get_port(0)) for _ in requests]
        for request, connection in zip(requests, connections, strict=True):
            connection.sendall(request.encode_head(cluster.get_port(0)) + request.body[:-1])
        cluster.require_command(*(("key", "revoke", author["access_key"]) if author else ("secret", "retire")))
        time.sleep(4)
        statuses = []
        for request, connection in zip(requests, connections, strict=True):
            connection.sendall(request.body[-1:])
            statuses.append(read_response(connection).status)
        check(200 not in statuses, "no request to succeed", statuses)


def test_retired_root_key_is_listed(cluster: Cluster) -> None:
    """`key list` must omit a revoked root key like any revoked key."""
    cluster.start_cluster(4)
    stored_id = cluster.create_key("--role", "admin")["access_key"]
    cluster.require_command("key", "revoke", stored_id)
    retire_root_key(cluster)
    listing = cluster.require_command("key", "list", "--json")
    check_setup(stored_id not in listing, "no revoked stored key", listing)
    check_result(ACCESS_KEY not in listing, "no revoked root key", json.loads(listing))


def test_removed_server_accepts_retired_root_key(cluster: Cluster) -> None:
    """A removed server that was switched off during a rotation must not accept the revoked root key when it boots again."""
    cluster.start_cluster(4)
    application = cluster.create_key("--role", "read-write")
    cluster.put_object("sample", b"original")
    replace_first_group(cluster)
    outdated_path = cluster.directory / "outdated.yaml"
    outdated_path.touch(0o600)
    outdated_path.write_text(cluster.config_path.read_text())
    cluster.stop_servers(REMOVED_SERVERS, signal.SIGTERM)
    retire_root_key(cluster, ADDED_SERVERS)
    restart_servers_in_turn(cluster, ADDED_SERVERS)
    request = Request("PUT", "sample", b"overwritten")
    control = cluster.send_request(request, ADDED_SERVERS[0])
    check_setup(control.status == 403, "403 from a member", control)
    cluster.start_server(0, variables={"SKERRY_CONFIG": str(outdated_path)})
    time.sleep(6)
    response = cluster.send_request(request, 0)
    stored = cluster.send_request(Request("GET", "sample", **application), ADDED_SERVERS[0])
    check_result(not response.is_success(), "a refusal", f"PUT: {response}; GET from a member: {stored}; problems={cluster.get_status()['problems']}")


def test_retire_during_upgrade_keeps_root_key(cluster: Cluster) -> None:
    """If `secret retire` reports the root key as revoked, every server must reject it, also one of the previous release."""
    new_binary, cluster.binary = cluster.binary, find_previous_binary(cluster)
    cluster.start_cluster(4)
    cluster.require_command("secret", "rotate", "root-key")
    restart_servers_in_turn(cluster, range(4))
    cluster.binary = new_binary
    restart_servers_in_turn(cluster, range(3))
    result = cluster.run_command("secret", "retire")
    if result.returncode == 0 and "is revoked" in result.stdout:
        time.sleep(4)
        statuses = [cluster.send_request(Request("PUT", "sample", b"data"), server).status for server in range(4)]
        check_setup(statuses[:3] == [403] * 3, "403 from the upgraded servers", statuses)
        check_result(statuses[3] == 403, "403 from server3", f"{statuses} after {result.stdout!r}")


def test_outdated_file_restores_retired_secrets(cluster: Cluster) -> None:
    """`secret rotate` must refuse a copy of cluster.yaml that still has a retired cluster secret."""
    cluster.start_cluster(4)
    initial_config = cluster.config_path.read_text()
    cluster.require_command("secret", "rotate", "cluster-secret")
    rotating_config = cluster.config_path.read_text()
    restart_servers_in_turn(cluster, range(4))
    cluster.require_command("secret", "retire")
    restart_servers_in_turn(cluster, range(4))

    def is_retired_secret_accepted() -> bool:
        """Returns whether server3 serves a write with the initial file, which has only the retired cluster secret."""
        initial_path = cluster.directory / "initial.yaml"
        initial_path.touch(0o600)
        initial_path.write_text(initial_config)
        cluster.stop_servers([3], signal.SIGTERM)
        cluster.start_server(3, variables={"SKERRY_CONFIG": str(initial_path)})
        is_accepted = wait_until(lambda: cluster.send_request(Request("PUT", "sample", b"data"), 3).is_success(), 8)
        restart_servers_in_turn(cluster, [3])
        return is_accepted

    check_setup(not is_retired_secret_accepted(), "a refusal after the rotation", "200")
    cluster.config_path.write_text(rotating_config)
    result = cluster.run_command("secret", "rotate", "root-key")
    if result.returncode == 0:
        restart_servers_in_turn(cluster, range(4))
        check_result(not is_retired_secret_accepted(), "a refusal of the retired cluster secret", f"200 after {result.stdout!r}")
