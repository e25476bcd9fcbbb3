"""Scenarios for `status` and `can-stop`."""

import os
import shutil
import signal
import time
from pathlib import Path

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from host import enter_network_namespace, run_ip, run_program
from operations import start_server_as_user
from s3 import MIB, Request

FIRST_USER_ID = 61000


def put_new_objects(cluster: Cluster, server: int, object_count: int = 12) -> dict[str, int]:
    prefix = os.urandom(4).hex()
    requests = [Request("PUT", f"{prefix}/{index}", bytes(MIB)) for index in range(object_count)]
    return count_responses(map_concurrently(lambda request: cluster.send_request(request, server), requests, object_count))


def test_can_stop_ignores_cut_link(cluster: Cluster) -> None:
    """No request may fail after a stop that `can-stop` has approved, also if the link between two other servers is cut."""
    enter_network_namespace()
    cluster.directory.parent.chmod(0o755)
    run_program("cp", cluster.binary, cluster.directory.parent / "skerry")
    cluster.binary = cluster.directory.parent / "skerry"
    run_ip("rule add priority 100 lookup local", "rule delete priority 0")

    def stop_server(has_cut_link: bool) -> tuple[bool, str]:
        cluster.initialize_cluster(4)
        cluster.directory.chmod(0o755)
        cluster.config_path.chmod(0o644)
        for server in range(4):  # Routing rules select a server by its user ID.
            run_program("chown", "--recursive", FIRST_USER_ID + server, cluster.directory / f"server{server}")
            cluster.start_server(server, user=FIRST_USER_ID + server)
        cluster.create_bucket()
        if has_cut_link:
            for source, destination in (1, 2), (2, 1):
                user_id = FIRST_USER_ID + source
                run_ip(f"rule add priority 10 uidrange {user_id}-{user_id} dport {cluster.get_port(destination) + 1} blackhole")
        time.sleep(10)
        responses = [put_new_objects(cluster, server) for server in range(4)]
        check_setup(all(set(counts) == {"200"} for counts in responses), "all PUTs to succeed before the stop", responses)
        cluster.wait_until_healthy(10)
        status = cluster.get_status()
        result = cluster.run_command("can-stop", "server3", "--wait", "5s")
        cluster.stop_servers([3], signal.SIGTERM)
        time.sleep(5)
        responses = [put_new_objects(cluster, server) for server in range(3)]
        cluster.destroy_cluster()
        is_correct = all(set(counts) == {"200"} for counts in responses) if result.returncode == 0 else has_cut_link
        return is_correct, (
            f"state={status['state']} failure_tolerance={status['failure_tolerance']} problems={status['problems']}; "
            f"can-stop: exit code {result.returncode}; PUTs through server0 to server2 afterwards: {responses}"
        )

    is_correct, description = stop_server(False)
    check_setup(is_correct, "a correct verdict with all links", description)
    is_correct, description = stop_server(True)
    check_result(is_correct, "a correct verdict without the link between server1 and server2", description)


def test_status_ignores_cut_link(cluster: Cluster) -> None:
    """The status must list a problem while two servers cannot reach each other, also if a third one answers."""
    enter_network_namespace()
    cluster.start_cluster(4)
    cluster.binary = Path(shutil.copy(cluster.binary, cluster.directory / "skerry"))
    for path in cluster.binary, cluster.directory, cluster.directory.parent:
        path.chmod(0o755)
    cluster.stop_servers([1, 2], signal.SIGTERM)
    for server in 1, 2:
        start_server_as_user(cluster, server, FIRST_USER_ID + server)
    cluster.require_healthy()
    initial_count = len(cluster.get_status()["problems"])
    run_ip("rule add priority 100 lookup local", "rule delete priority 0")
    for source, destination in (1, 2), (2, 1):
        user_id = FIRST_USER_ID + source
        run_ip(f"rule add priority 10 uidrange {user_id}-{user_id} dport {cluster.get_port(destination) + 1} blackhole")
    is_reported = wait_until(lambda: len(cluster.get_status()["problems"]) > initial_count, 20, 1)
    check_result(is_reported, "a problem within 20 s", f"none, and failure_tolerance={cluster.get_status()['failure_tolerance']}")
