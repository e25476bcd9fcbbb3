"""Scenarios for `can-stop` and `finalize`."""

import signal
import time

from cluster import Cluster, check_result, check_setup, wait_until
from host import enter_network_namespace, find_previous_binary, run_ip, run_program
from operator_status import FIRST_USER_ID, put_new_objects
from procedures import restart_servers_in_turn
from s3 import Request


def test_can_stop_ignores_unreachable_gateway(cluster: Cluster) -> None:
    """No request may fail after an approved stop, also if the one cut link is between the answering server and a server of another set."""
    enter_network_namespace()
    cluster.directory.parent.chmod(0o755)
    run_program("cp", cluster.binary, cluster.directory.parent / "skerry")
    cluster.binary = cluster.directory.parent / "skerry"
    run_ip("rule add priority 100 lookup local", "rule delete priority 0")

    def start_servers(servers: range) -> None:
        cluster.directory.chmod(0o755)
        cluster.config_path.chmod(0o644)
        for server in servers:  # Routing rules select a server by its user ID.
            run_program("chown", "--recursive", FIRST_USER_ID + server, cluster.directory / f"server{server}")
            cluster.start_server(server, user=FIRST_USER_ID + server)

    def run_can_stop(answering_server: int) -> int:
        config_path = cluster.environment.pop("SKERRY_CONFIG")
        result = cluster.run_command("can-stop", "server1", "--wait", "15s", "--endpoint", f"http://127.0.0.1:{cluster.get_port(answering_server)}")
        cluster.environment["SKERRY_CONFIG"] = config_path
        check_setup("stop server1" in result.stdout, "a verdict", result.stderr)
        return result.returncode

    cluster.initialize_cluster(4)
    start_servers(range(4))
    cluster.create_bucket()
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    start_servers(range(4, 8))
    cluster.require_command("cluster", "wait")
    cluster.require_healthy()
    for source, destination in (0, 4), (4, 0):
        user_id = FIRST_USER_ID + source
        run_ip(f"rule add priority 10 uidrange {user_id}-{user_id} dport {cluster.get_port(destination) + 1} blackhole")
    time.sleep(15)
    before = put_new_objects(cluster, 4, 24)
    check_setup(set(before) == {"200"}, "all PUTs to succeed before the stop", before)
    check_setup(run_can_stop(2) == 1, "a refusal from server2, which reaches all servers", "an approval")
    exit_code, default_exit_code = run_can_stop(0), cluster.run_command("can-stop", "server1").returncode
    cluster.stop_servers([1], signal.SIGTERM)
    time.sleep(2)
    after = put_new_objects(cluster, 4, 24)
    check_result(
        exit_code == 1 or set(after) == {"200"},
        "a refusal from server0",
        f"exit code {exit_code} ({default_exit_code} without --endpoint); PUTs through server4 after the stop: {after}",
    )


def test_finalize_misses_paused_removed_server(cluster: Cluster) -> None:
    """A removed server of the previous release must not serve writes after `finalize`, also if it was paused for 2 s at that time."""
    new_binary, cluster.binary = cluster.binary, find_previous_binary(cluster)
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    cluster.start_servers(range(4, 8))
    check_setup(wait_until(lambda: not cluster.get_status()["layout"]["joining_servers"], 30), "the added servers to join", "a timeout")
    cluster.require_command("cluster", "remove", "--yes", *(f"server{server}" for server in range(4, 8)))
    cluster.require_command("cluster", "wait")
    cluster.binary = new_binary
    restart_servers_in_turn(cluster, range(4))
    time.sleep(3)  # The removed servers reconnect.
    cluster.stop_servers([5, 6, 7])
    control = cluster.run_command("upgrade", "finalize", "--yes")
    check_setup("server4" in control.stderr, "a refusal while server4 runs", control.stdout)
    cluster.signal_servers([4], signal.SIGSTOP)
    time.sleep(1.5)
    result = cluster.run_command("upgrade", "finalize", "--yes")
    cluster.signal_servers([4], signal.SIGCONT)
    time.sleep(15)
    response = cluster.send_request(Request("PUT", "manifest", b"data"), 4)
    check_result(result.returncode != 0 or not response.is_success(), "the previous release to be refused after `finalize`", f"PUT: {response}")
