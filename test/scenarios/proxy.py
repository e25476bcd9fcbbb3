"""Scenarios for clients behind packaging/haproxy.cfg."""

import os
import signal
import socket
import subprocess
import time
from unittest import mock

from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, wait_until
from host import require_programs, start_proxy
from s3 import ACCESS_KEY, BUCKET, MIB, SECRET_KEY, Request, open_connection, read_response, send_request, write_request

SAM_TEXT = "@HD\tVN:1.6\n@SQ\tSN:chr1\tLN:1000\nread1\t0\tchr1\t1\t60\t4M\t*\t0\t0\tACGT\tIIII\n"


def start_cluster_behind_proxy(cluster: Cluster) -> int:
    """Returns the port of the proxy."""
    require_programs("haproxy")
    cluster.start_cluster(4)
    proxy_port = cluster.get_port(AUXILIARY_SERVER)
    start_proxy(cluster, f"127.0.0.1:{proxy_port}", [f"127.0.0.1:{cluster.get_port(server)}" for server in cluster.processes])
    check_setup(wait_until(lambda: send_request(proxy_port, Request("HEAD")).is_success(), 20), "a working proxy", "errors for 20 s")
    return proxy_port


def test_samtools_write_through_proxy(cluster: Cluster) -> None:
    """samtools must store a BAM file through the proxy, as it does directly."""
    require_programs("samtools")
    proxy_port = start_cluster_behind_proxy(cluster)
    for key, port, check in ("direct.bam", cluster.get_port(0), check_setup), ("proxied.bam", proxy_port, check_result):
        environment = os.environ | {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "HTS_S3_HOST": f"127.0.0.1:{port}",
            "HTS_S3_ADDRESS_STYLE": "path",
        }
        result = subprocess.run(
            ["samtools", "view", "-b", "-o", f"s3+http://{BUCKET}/{key}", "-"], input=SAM_TEXT, env=environment, capture_output=True, text=True, timeout=60
        )
        response = cluster.get_object(key)
        check(
            result.returncode == 0 and response.status == 200,
            f"exit code 0 and a stored key={key}",
            f"exit code {result.returncode}, stderr={result.stderr[-200:]!r}, GET: {response}",
        )


def test_many_metadata_entries_through_proxy(cluster: Cluster) -> None:
    """An object with 120 metadata entries, which are within the limit of 2 KiB, must be readable through the proxy."""
    proxy_port = start_cluster_behind_proxy(cluster)
    for entry_count, check in (20, check_setup), (120, check_result):
        cluster.require_success(Request("PUT", "sample", b"data", headers={f"x-amz-meta-k{index}": "v" for index in range(entry_count)}))
        with mock.patch("http.client._MAXHEADERS", 1000):
            check_setup(cluster.get_object("sample").body == b"data", "a direct GET to succeed", "an error")
            response = send_request(proxy_port, Request("GET", "sample"))
        check(response.body == b"data", f"a GET with entry_count={entry_count} to succeed", response)


def test_proxy_truncates_download_after_pause(cluster: Cluster) -> None:
    """A download through the proxy must survive a pause of its server for 2 s, as a direct one does."""
    proxy_port = start_cluster_behind_proxy(cluster)
    body = os.urandom(64 * MIB)
    cluster.put_object("sample.bam", body)
    for port, check in (cluster.get_port(3), check_setup), (proxy_port, check_result):
        cluster.require_healthy()
        time.sleep(2)  # for the health checks of the proxy
        connections = [open_connection(port) for _ in cluster.processes]
        for connection in connections:  # The proxy selects the server with the fewest connections.
            write_request(connection, Request("GET", "sample.bam"))
            connection.recv(1, socket.MSG_PEEK)
        cluster.signal_servers([3], signal.SIGSTOP)
        time.sleep(2)
        cluster.signal_servers([3], signal.SIGCONT)
        failures = [str(response) for response in map(read_response, connections) if response.body != body]
        check(not failures, f"complete downloads from {port=}", failures)
