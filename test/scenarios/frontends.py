"""Clients behind the shipped HAProxy with TLS on both sides, signed headers, and metric values.

It needs haproxy, OpenSSL 3.4, boto3 and rclone.
"""

import collections
import contextlib
import functools
import os
import re
import socket
import ssl
import subprocess
import threading
import time
from urllib.parse import urlsplit

from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, map_concurrently, wait_until
from host import find_source_file, require_programs
from s3 import ACCESS_KEY, BUCKET, SECRET_KEY, Request, open_connection
from tlsutil import send_tls_request, start_tls_cluster

SERVER_COUNT = 4
PROXY = AUXILIARY_SERVER


def start_tls_cluster_with_proxy(cluster: Cluster) -> None:
    """Changes only the addresses and file names of packaging/haproxy.cfg."""
    require_programs("haproxy")
    start_tls_cluster(cluster, SERVER_COUNT, "  drain_delay: 2s\n")
    directory, port = cluster.directory, cluster.get_port(PROXY)
    (directory / "s3.pem").write_bytes((directory / "tls.crt").read_bytes() + (directory / "tls.key").read_bytes())
    server_lines = "\n  ".join(
        f"server server{index} 127.0.0.1:{cluster.get_port(index)} verifyhost localhost sni str(localhost)" for index in range(SERVER_COUNT)
    )
    replacements = {
        "8999": str(port + 1),
        "bind :443": f"bind 127.0.0.1:{port}",
        "/etc/haproxy/s3.pem": str(directory / "s3.pem"),
        "/etc/haproxy/skerry-ca.pem": str(directory / "root.crt"),
        "server node01 .*": server_lines,
    }
    config = find_source_file(cluster, "packaging/haproxy.cfg").read_text()
    for pattern, replacement in replacements.items():
        config = re.sub(pattern, replacement, config)
    (directory / "haproxy.cfg").write_text(config)
    subprocess.Popen(["haproxy", "-n", "200", "-f", directory / "haproxy.cfg"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    check_setup(wait_until(lambda: send_tls_request(cluster, Request("HEAD"), PROXY).status == 200, 10), "HAProxy to forward requests", "no 200")


class TlsClient:
    """A TLS connection that can close its sending side and still read the response."""

    def __init__(self, cluster: Cluster, server: int) -> None:
        self.connection = open_connection(cluster.get_port(server))
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        context = ssl.create_default_context(cafile=cluster.directory / "root.crt")
        self.session = context.wrap_bio(self.incoming, self.outgoing, server_hostname="127.0.0.1")
        while not self.session.version():
            try:
                self.session.do_handshake()
            except ssl.SSLWantReadError:
                self.send_bytes(b"")
                self.incoming.write(self.connection.recv(1 << 16))
        self.send_bytes(b"")

    def send_bytes(self, data: bytes) -> None:
        if data:
            self.session.write(data)
        self.connection.sendall(self.outgoing.read())

    def close_and_read_status(self) -> int:
        """Returns 0 if there is no response."""
        with self.connection, contextlib.suppress(OSError, IndexError):
            self.connection.shutdown(socket.SHUT_WR)
            while data := self.connection.recv(1 << 16):
                self.incoming.write(data)
            return int(self.session.read(12).split()[1])
        return 0


def test_proxy_answers_400_for_applied_write(cluster: Cluster) -> None:
    """G8: a PUT that gets a 4xx never applies, also if its client closes its sending side behind the shipped HAProxy."""
    start_tls_cluster_with_proxy(cluster)
    for server, check in (0, check_setup), (PROXY, check_result):
        outcomes: collections.Counter[tuple[int, int]] = collections.Counter()
        for index in range(200):
            request = Request("PUT", f"{server}/{index}", b"data")
            client = TlsClient(cluster, server)
            client.send_bytes(request.encode_head(cluster.get_port(server)) + request.body)
            time.sleep(index * 50e-6)
            status = client.close_and_read_status()
            time.sleep(0.03)
            outcomes[status, send_tls_request(cluster, Request("HEAD", request.key)).status] += 1
        check(not any(400 <= put < 500 and head == 200 for put, head in outcomes), "no object after a 4xx", f"(PUT, HEAD) statuses {dict(outcomes)}")


def test_abandoned_presigned_write_passes_proxy(cluster: Cluster) -> None:
    """G7: a presigned PUT that arrives 8 s late, 50 ms before the end of its connection, does not replace a newer write."""
    import boto3
    from botocore.config import Config

    start_tls_cluster_with_proxy(cluster)

    def deliver_late_write(server: int, key: str) -> bytes:
        s3 = boto3.session.Session().client(
            "s3", "us-east-1", endpoint_url=f"https://127.0.0.1:{cluster.get_port(server)}",
            aws_access_key_id=ACCESS_KEY, aws_secret_access_key=SECRET_KEY, config=Config(signature_version="s3v4"),
        )  # fmt: skip
        url = urlsplit(s3.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": key}))
        client = TlsClient(cluster, server)
        time.sleep(7)  # The request and the FIN wait in the network.
        check_setup(send_tls_request(cluster, Request("PUT", key, b"new"), 1).status == 200, "the newer PUT to succeed", key)
        time.sleep(1)
        client.send_bytes(f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: 3\r\n\r\nold".encode())
        time.sleep(0.05)
        client.close_and_read_status()
        time.sleep(1)
        return send_tls_request(cluster, Request("GET", key)).body

    for server, check in (0, check_setup), (PROXY, check_result):
        bodies = map_concurrently(functools.partial(deliver_late_write, server), [f"{server}/{index}" for index in range(4)])
        check(set(bodies) == {b"new"}, "the newer write to remain", bodies)


def test_long_metadata_name_through_proxy(cluster: Cluster) -> None:
    """S15: an object whose metadata is within 2 KiB can be read through the shipped HAProxy."""
    start_tls_cluster_with_proxy(cluster)
    for name_length, check in (244, check_setup), (245, check_result):
        response = send_tls_request(cluster, Request("PUT", "key", b"data", headers={"x-amz-meta-" + "a" * name_length: "1"}))
        check_setup(response.status == 200, "the direct PUT to succeed", response)
        response = send_tls_request(cluster, Request("GET", "key"), PROXY)
        check(response.status == 200, f"200 with name_length={name_length}", response)


def test_proxy_refuses_long_metadata_name(cluster: Cluster) -> None:
    """S15: an object whose metadata is within 2 KiB can be written through the shipped HAProxy."""
    start_tls_cluster_with_proxy(cluster)
    for name_length, check in (244, check_setup), (245, check_result):
        response = send_tls_request(cluster, Request("PUT", "key", b"data", headers={"x-amz-meta-" + "a" * name_length: "1"}), PROXY)
        check(response.status == 200, f"200 with name_length={name_length}", response)


def test_tab_in_signed_header(cluster: Cluster) -> None:
    """S17: rclone can store a metadata value that contains a tab."""
    require_programs("rclone")
    cluster.start_cluster(SERVER_COUNT)
    source_path = cluster.directory / "source"
    source_path.write_text("data")
    environment = {"PATH": os.environ["PATH"], "RCLONE_CONFIG": os.devnull, "RCLONE_S3_PROVIDER": "Other", "RCLONE_S3_ACCESS_KEY_ID": ACCESS_KEY}
    environment |= {"RCLONE_S3_SECRET_ACCESS_KEY": SECRET_KEY, "RCLONE_S3_ENDPOINT": f"http://127.0.0.1:{cluster.get_port(0)}"}
    for value, check in ("ID:1  SM:a", check_setup), ("ID:1\tSM:a", check_result):
        command = ["rclone", "copyto", "-I", "--retries=1", "-M", f"--metadata-set=rg={value}", str(source_path), f":s3:{BUCKET}/key"]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        check(result.returncode == 0, f"an upload with value={value!r} to succeed", result.stderr[-160:])


def test_head_errors_count_as_sent_bytes(cluster: Cluster) -> None:
    """T12: skerry_s3_sent_bytes_total counts response bodies, which HEAD does not have."""
    cluster.start_cluster(SERVER_COUNT)
    cluster.put_object("present", b"data")
    for key, check in ("present", check_setup), ("absent", check_result):
        for _ in range(10):
            cluster.send_request(Request("HEAD", key))
        time.sleep(0.5)
        byte_count = cluster.sum_metric("skerry_s3_sent_bytes_total")
        check(byte_count == 0, f"0 bytes after HEAD requests for key={key}", byte_count)


def measure_memory_under_listings(cluster: Cluster, prefix: str, client_count: int, limit_mib: int) -> tuple[int, str]:
    """Returns the largest RssAnon of a server in MiB, and a description. Ends after 20 s, or beyond limit_mib."""
    stop_event, statuses = threading.Event(), []

    def list_repeatedly(index: int) -> None:
        request = Request("GET", query={"list-type": 2, "prefix": prefix, "start-after": f"{prefix}{index % 90:05}"})
        while not stop_event.wait(0.5):
            statuses.append(cluster.send_request(request, index % SERVER_COUNT, 60).status)

    for index in range(client_count):
        threading.Thread(target=list_repeatedly, args=(index,), daemon=True).start()
    start_time, peak_mib = time.monotonic(), 0
    while time.monotonic() < start_time + 20 and peak_mib <= limit_mib:
        time.sleep(0.2)
        peak_mib = max(peak_mib, *(cluster.read_process_counter(server, "status", "RssAnon") >> 10 for server in cluster.processes))
    stop_event.set()
    return peak_mib, f"{peak_mib} MiB after {time.monotonic() - start_time:.0f} s, statuses {dict(collections.Counter(statuses))}"


def test_prompt_listings_exceed_memory(cluster: Cluster) -> None:
    """A15: servers with 512 MiB stay near that memory while 600 clients list objects that have 1,900 bytes of metadata. They may refuse them."""
    cluster.environment["GOMEMLIMIT"] = "512MiB"
    cluster.start_cluster(SERVER_COUNT, disk_count=12)
    cases = ("control/", 10, check_setup), ("trigger/", 1900, check_result)
    for prefix, metadata_size, _ in cases:
        headers = {"x-amz-meta-a": "m" * metadata_size}
        map_concurrently(cluster.require_success, [Request("PUT", f"{prefix}{index:05}".ljust(100, "k"), b"x", headers=headers) for index in range(2000)], 16)
    for prefix, metadata_size, check in cases:
        peak_mib, description = measure_memory_under_listings(cluster, prefix, 600, 1024)
        print(f"metadata_size={metadata_size}: {description}", flush=True)
        check(peak_mib <= 1024, f"at most 1,024 MiB of anonymous memory with GOMEMLIMIT=512MiB and metadata_size={metadata_size}", description)
        time.sleep(5)
