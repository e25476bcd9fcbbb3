"""Scenarios for an upgrade from commit 8726206."""

import json
import signal
import time

from cluster import Cluster, check_result, check_setup, wait_until
from host import find_previous_binary
from s3 import Request, send_unsigned_get


def test_finalize_leaves_old_gateway_running(cluster: Cluster) -> None:
    """`finalize` must refuse while a removed server of the previous release passes requests on, or must end its service."""
    new_binary, cluster.binary = cluster.binary, find_previous_binary(cluster)
    previous_binary = cluster.binary
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s}\n")
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    cluster.start_servers(range(4, 8))
    check_setup(wait_until(lambda: not cluster.get_status()["layout"]["joining_servers"], 30), "the added servers to join", "a timeout")
    cluster.require_command("cluster", "remove", "--yes", *(f"server{server}" for server in range(4, 8)))
    cluster.require_command("cluster", "wait")
    cluster.binary = new_binary
    for server in range(4):
        cluster.stop_servers([server], signal.SIGTERM)
        cluster.start_server(server)
        cluster.require_healthy()
    time.sleep(3)  # The removed servers reconnect.
    result = cluster.run_command("upgrade", "finalize", "--yes", "--json")
    if result.returncode != 0:
        check_setup("server4" in result.stderr, "a refusal that names server4", result.stderr)
        return
    check_setup(json.loads(result.stdout)["format_version"] > 4, "a format version above 4", result.stdout)

    cluster.stop_servers([5], signal.SIGTERM)
    cluster.start_server(5, binary=previous_binary)
    time.sleep(10)
    control = cluster.send_request(Request("PUT", "manifest", b"data"), 5)
    check_setup(not control.is_success(), "the previous release to be refused after a restart", control)
    response = cluster.send_request(Request("PUT", "manifest", b"data"), 4)
    readiness = send_unsigned_get(cluster.get_port(4), "/-/health/ready").status
    check_result(not response.is_success(), "the previous release to be refused after `finalize`", f"PUT: {response}; readiness: {readiness}")
