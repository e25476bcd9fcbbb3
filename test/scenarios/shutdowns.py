"""Scenarios for the ends of downloads across a reboot of their server and a reload of HAProxy."""

import http.client
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from closings import start_haproxy
from cluster import AUXILIARY_SERVER, Cluster, Skip, check_result, check_setup
from host import enter_network_namespace
from s3 import KIB, MIB, Request, open_connection, read_response, write_request
from scale import PacketRelay


def download_slowly(port: int, key: str, bytes_per_second: int, is_unlimited: threading.Event) -> bytes:
    """Reads bytes_per_second until is_unlimited is set. Returns the bytes received before any error."""
    with open_connection(port, 60) as connection:
        write_request(connection, Request("GET", key))
        response = http.client.HTTPResponse(connection)
        response.begin()
        chunks = []
        try:
            while chunk := response.read(16 * KIB):
                chunks.append(chunk)
                is_unlimited.wait(len(chunk) / bytes_per_second)
        except (OSError, http.client.HTTPException):
            pass
        return b"".join(chunks)


def test_reboot_after_drain_cuts_download_through_proxy(cluster: Cluster) -> None:
    """A reboot after `drain` must not end a slow download through HAProxy. In the control, the host still refuses connections."""
    server = 3
    relay = PacketRelay(cluster.get_port(server))
    cluster.start_cluster(4, extra_config="s3:\n  drain_delay: 2s\n")
    start_haproxy(cluster)
    body = os.urandom(8 * MIB)
    cluster.put_object("sample.bam", body)
    for loss_share, check in (0.0, check_setup), (1.0, check_result):
        time.sleep(2)
        is_unlimited = threading.Event()
        with ThreadPoolExecutor(12) as pool:  # `balance leastconn` gives each server 3 downloads.
            downloads = [pool.submit(download_slowly, cluster.get_port(AUXILIARY_SERVER), "sample.bam", 50 * KIB, is_unlimited) for _ in range(12)]
            try:
                time.sleep(3)
                cluster.require_command("drain", f"server{server}", "--wait", "100s")
                cluster.require_command("can-stop", f"server{server}")
                cluster.stop_servers([server], signal.SIGTERM)
                relay.set_fault(loss_share=loss_share)  # A rebooting host answers no packet.
                time.sleep(30)
            finally:
                is_unlimited.set()
        received = [download.result() for download in downloads]
        check(received == [body] * 12, f"12 downloads of {len(body)} bytes with {loss_share=}", [len(data) for data in received])
        relay.set_fault()
        cluster.start_server(server)
        cluster.require_healthy()


def test_proxy_reload_cuts_paused_download(cluster: Cluster) -> None:
    """A download that pauses near its end must survive a graceful reload of HAProxy. The controls start after it, or are too large for the socket buffers.

    PAUSE_SECONDS selects a pause with the default tcp_rto_max_ms.
    """
    enter_network_namespace()
    if "PAUSE_SECONDS" not in os.environ:
        setting_path = Path("/proc/sys/net/ipv4/tcp_rto_max_ms")
        if not setting_path.exists():
            raise Skip("needs Linux 6.15")
        setting_path.write_text("5000")
    cluster.start_cluster(4, extra_config="s3:\n  drain_delay: 2s\n")
    process = start_haproxy(cluster)
    bodies = {size: os.urandom(size) for size in (MIB, 32 * MIB)}
    for size, body in bodies.items():
        cluster.put_object(f"sample{size}", body)
    connections = {}
    for is_reloaded in True, False:
        for size in bodies:
            connections[is_reloaded, size] = open_connection(cluster.get_port(AUXILIARY_SERVER))
            write_request(connections[is_reloaded, size], Request("GET", f"sample{size}"))
        time.sleep(3)
        if is_reloaded:
            start_haproxy(cluster, "-sf", str(process.pid))
            time.sleep(3)
    time.sleep(float(os.environ.get("PAUSE_SECONDS", 140)))
    responses = {case: read_response(connection) for case, connection in connections.items()}
    failures = {(is_reloaded, size): str(response) for (is_reloaded, size), response in responses.items() if response.body != bodies[size]}
    check_setup(set(failures) <= {(True, MIB)}, "complete controls", failures)
    check_result(not failures, "a complete download across the reload", failures)
