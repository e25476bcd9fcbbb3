"""Scenarios for finalizing an upgrade from commit 8726206."""

import signal
import time

from accounts import FIRST_USER_ID, set_link_rules
from cluster import Cluster, check_result, check_setup, count_responses, wait_until
from host import enter_network_namespace, find_previous_binary, require_programs, run_ip
from s3 import Request
from swaps import get_server_path, set_flash

SERVER_COUNT = 4


def start_upgraded_cluster(cluster: Cluster, has_flash: bool) -> None:
    """Creates a cluster with commit 8726206, and restarts one server at a time with the new binary."""
    new_binary, cluster.binary = cluster.binary, find_previous_binary(cluster)
    cluster.start_cluster(SERVER_COUNT, disk_count=2)
    if has_flash:
        for server in range(SERVER_COUNT):
            flash_path = get_server_path(cluster, server, "flash")
            flash_path.mkdir()
            set_flash(cluster, server, flash_path)
        cluster.restart_cluster()
    cluster.binary = new_binary
    for server in range(SERVER_COUNT):
        cluster.stop_servers([server], signal.SIGTERM)
        cluster.start_server(server)
        cluster.require_healthy()


def put_encrypted_objects(cluster: Cluster, server_count: int) -> dict[str, int]:
    headers = {"x-amz-server-side-encryption": "AES256"}
    return count_responses(cluster.send_request(Request("PUT", f"sample{server}", b"data", headers=headers), server) for server in range(server_count))


def test_finalize_beside_failed_disk_refuses_encrypted_uploads(cluster: Cluster) -> None:
    """With flash and one failed disk of 8, PUTs with AES256 keep working, whether or not `finalize` refuses. The control has no flash."""
    for has_flash, check in (False, check_setup), (True, check_result):
        start_upgraded_cluster(cluster, has_flash)
        cluster.get_disk_path(3).rename(cluster.directory / f"unmounted-{has_flash}")
        time.sleep(4)
        responses = put_encrypted_objects(cluster, 4)
        check_setup(responses == {"200": 4}, "4 successful PUTs before `finalize`", responses)
        result = cluster.run_command("upgrade", "finalize", "--yes")
        time.sleep(15)
        responses = put_encrypted_objects(cluster, 4)
        check(responses == {"200": 4}, "4 successful PUTs 15 s after `finalize`", f"{responses}; exit code {result.returncode}: {result.stderr}")
        cluster.destroy_cluster()


def test_crash_after_finalize_refuses_encrypted_uploads(cluster: Cluster) -> None:
    """PUTs with AES256 work without one server that crashes as `finalize` returns. In the control it crashes 3 s later."""
    for delay, check in (3, check_setup), (0, check_result):
        start_upgraded_cluster(cluster, False)
        time.sleep(3)
        cluster.require_command("upgrade", "finalize", "--yes")
        time.sleep(delay)
        cluster.stop_servers([3])
        time.sleep(8)
        responses = put_encrypted_objects(cluster, 3)
        check(responses == {"200": 3}, "3 successful PUTs without server3", responses)
        cluster.destroy_cluster()


def test_finalize_misses_cut_off_removed_server(cluster: Cluster) -> None:
    """`finalize` refuses beside a removed server of the previous release, also if that has no link to the answering server. The control has the link."""
    require_programs("setpriv")
    new_binary, previous_binary = cluster.binary, find_previous_binary(cluster)
    enter_network_namespace()
    run_ip("rule add priority 100 lookup local", "rule del priority 0")

    def start_as_own_user(server: int) -> None:
        capabilities = "+dac_override,+fowner"
        cluster.start_server(server, f"setpriv --reuid {FIRST_USER_ID + server} --inh-caps {capabilities} --ambient-caps {capabilities}".split())

    cluster.binary = previous_binary
    cluster.start_cluster(SERVER_COUNT, extra_config="heal: {garbage_grace: 1s}\n")
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    for server in range(4, 8):
        start_as_own_user(server)
    check_setup(wait_until(lambda: not cluster.get_status()["layout"]["joining_servers"], 30), "the added servers to join", "a timeout")
    cluster.require_command("cluster", "remove", "--yes", *(f"server{server}" for server in range(4, 8)))
    cluster.require_command("cluster", "wait")
    cluster.stop_servers([5, 6, 7])
    cluster.binary = new_binary
    for server in range(SERVER_COUNT):
        cluster.stop_servers([server], signal.SIGTERM)
        start_as_own_user(server)
        cluster.require_healthy()
    time.sleep(3)  # The removed server reconnects.
    command = "upgrade", "finalize", "--yes"  # server0 answers.
    result = cluster.run_command(*command)
    check_setup("server4" in result.stderr, "a refusal that names server4", result.stderr)
    set_link_rules(cluster, "add", 0, 4)
    time.sleep(10)
    result = cluster.run_command(*command)
    response = cluster.send_request(Request("PUT", "manifest", b"data"), 4)
    check_result(result.returncode != 0 or not response.is_success(), "a refusal by `finalize` or by server4", f"exit code 0, and {response} for a PUT")
