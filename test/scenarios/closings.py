"""Scenarios for the ends of downloads behind HAProxy, summed pauses of a gateway, and the backup's deletions."""

import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

from backups_copy import BACKUP, require_step, run_step, start_script
from cluster import AUXILIARY_SERVER, Cluster, Skip, check_result, check_setup, map_concurrently, wait_until
from host import enter_network_namespace, find_source_file, require_programs
from manual import write_inventory
from operator_backup import start_stores
from s3 import KIB, MIB, Request, Response, build_bucket_request, open_connection, read_response, send_request, write_request
from transfers import describe_response


def start_haproxy(cluster: Cluster, *arguments: str) -> subprocess.Popen[bytes]:
    """Starts packaging/haproxy.cfg without TLS, on the ports of AUXILIARY_SERVER."""
    require_programs("haproxy")
    port = cluster.get_port(AUXILIARY_SERVER)
    server_lines = "\n  ".join(f"server server{server} 127.0.0.1:{cluster.get_port(server)}" for server in cluster.processes)
    replacements = {"8999": str(port + 1), "bind :443.*": f"bind 127.0.0.1:{port}", r"ssl verify required ca-file \S+": "", "server node01 .*": server_lines}
    config = find_source_file(cluster, "packaging/haproxy.cfg").read_text()
    for pattern, replacement in replacements.items():
        config = re.sub(pattern, replacement, config)
    (cluster.directory / "haproxy.cfg").write_text(config)
    process = subprocess.Popen(
        ["haproxy", "-n", "200", "-f", cluster.directory / "haproxy.cfg", *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    check_setup(wait_until(lambda: send_request(port, Request("HEAD")).is_success(), 20), "a working proxy", "errors for 20 s")
    return process


def check_paused_downloads(cluster: Cluster, headers: dict[str, str]) -> None:
    """A download through HAProxy must survive a pause of its client below 15 minutes. The controls are direct, or too large for the socket buffers.

    PAUSE_SECONDS selects a pause with the default tcp_rto_max_ms.
    """
    enter_network_namespace()
    if "PAUSE_SECONDS" not in os.environ:
        setting_path = Path("/proc/sys/net/ipv4/tcp_rto_max_ms")
        if not setting_path.exists():
            raise Skip("needs Linux 6.15")
        setting_path.write_text("5000")
    cluster.start_cluster(4, extra_config="s3:\n  drain_delay: 2s\n")
    start_haproxy(cluster)
    bodies = {size: os.urandom(size) for size in (200 * KIB, 300 * KIB, MIB, 2 * MIB, 64 * MIB)}
    connections: dict[tuple[int, int], socket.socket] = {}
    for size, body in bodies.items():
        cluster.put_object(f"sample{size}", body)
        for server in 0, AUXILIARY_SERVER:
            connections[server, size] = open_connection(cluster.get_port(server))
            write_request(connections[server, size], Request("GET", f"sample{size}", headers=dict(headers)))
    time.sleep(float(os.environ.get("PAUSE_SECONDS", 140)))
    responses = {case: read_response(connection) for case, connection in connections.items()}
    failures = {(server, size): str(response) for (server, size), response in responses.items() if response.body != bodies[size]}
    check_setup(all(server == AUXILIARY_SERVER and size < 64 * MIB for server, size in failures), "complete controls", failures)
    check_result(not failures, "complete downloads through HAProxy", f"errors by server and size: {failures}")


def test_paused_download_through_proxy_loses_its_end(cluster: Cluster) -> None:
    """HAProxy keeps a persistent connection open for as long as a download may pause."""
    check_paused_downloads(cluster, {})


def test_paused_last_download_through_proxy_loses_its_end(cluster: Cluster) -> None:
    """HAProxy delivers the end of a paused download also if the client has asked it to close the connection afterwards."""
    check_paused_downloads(cluster, {"connection": "close"})


def pause_gateway(cluster: Cluster, seconds: float) -> None:
    cluster.signal_servers([0], signal.SIGSTOP)
    time.sleep(seconds)
    cluster.signal_servers([0], signal.SIGCONT)


def upload_across_short_pause(cluster: Cluster, key: str, size: int) -> Response:
    """Sends a PUT on a new connection at a constant rate, whose gateway pauses for 5 s."""
    request, chunk_size = Request("PUT", key, os.urandom(size)), size // 25 + 1
    with open_connection(cluster.get_port(0)) as connection:
        connection.sendall(request.encode_head(cluster.get_port(0)))
        for index, offset in enumerate(range(0, size, chunk_size)):
            if index == 5:
                pause_gateway(cluster, 5)
            connection.sendall(request.body[offset : offset + chunk_size])
            time.sleep(0.075)
        return read_response(connection, "PUT")


def test_earlier_pause_fails_later_upload(cluster: Cluster) -> None:
    """A pause of 5 s must not fail an upload of a new key, also if its gateway had paused for 30 s before it began. The control omits that pause."""
    cluster.start_cluster(4)
    for earlier_seconds, check in (0, check_setup), (30, check_result):
        pause_gateway(cluster, earlier_seconds)
        cluster.require_healthy()
        time.sleep(10)
        cluster.put_object(f"probe{earlier_seconds}", b"data")
        response = upload_across_short_pause(cluster, f"sample{earlier_seconds}", 2 * MIB)
        check(response.is_success(), f"200 for an upload that began 10 s after a pause of {earlier_seconds} s", describe_response(response))
        time.sleep(6)


def test_interrupted_backup_keeps_unlisted_object(cluster: Cluster) -> None:
    """A complete backup must record the deletion of a `p/q` beside `p` that only an interrupted run has copied. The control has no object `p`."""
    start_stores(cluster)
    cluster.require_success(Request("PUT"), AUXILIARY_SERVER)
    backup = (*BACKUP[:2], "minio:genomes")
    for prefix, parent_key, check in ("control", "other", check_setup), ("hidden", "hidden/0run", check_result):
        key = f"{prefix}/0run/patient.vcf"
        map_concurrently(lambda name: cluster.put_object(name, b"data"), [parent_key, key, *(f"{prefix}/{index}" for index in range(500))], 4)
        process = start_script(cluster, *backup)
        check_setup(wait_until((cluster.directory / f"minio/genomes/{prefix}/2/xl.meta").exists, 60, 0.02), "100 copies", "a timeout")
        process.terminate()
        process.communicate()
        check_setup(cluster.get_object(key, AUXILIARY_SERVER).status == 200, f"a copy of key={key}", "none")
        cluster.require_success(Request("DELETE", key))
        outputs = [require_step(cluster, *backup) for _ in range(2)]
        response = cluster.get_object(key, AUXILIARY_SERVER)
        check(response.status == 404, f"no current version of the deleted key={key} in the backup", f"{response} after {outputs}")


def test_return_to_versioned_minio_never_ends(cluster: Cluster) -> None:
    """The switch to a MinIO bucket with versioning must succeed if `p/q` has replaced an object `p`. The control has no versioning yet."""
    start_stores(cluster)
    cluster.require_success(Request("PUT"), AUXILIARY_SERVER)
    buckets = "skerry:genomes", "minio:genomes"
    for parent_key, check in ("control", check_setup), ("versioned", check_result):
        if parent_key == "versioned":
            document = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
            cluster.require_success(build_bucket_request("PUT", "versioning", document), AUXILIARY_SERVER)
        cluster.put_object(parent_key, b"deleted in Skerry", AUXILIARY_SERVER)
        cluster.put_object(f"{parent_key}/sample", b"data")
        require_step(cluster, "copy", "--overwrite", *buckets)
        require_step(cluster, "verify", *buckets)
        for _ in range(2):
            exit_code, output = run_step(cluster, "switch", *buckets, "--inventory", *write_inventory(cluster, "minio"))
            if exit_code == 0:
                break
        check(exit_code == 0, f"a successful switch with parent_key={parent_key}", output)
