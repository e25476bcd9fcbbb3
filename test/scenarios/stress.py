"""Scenarios with many, slow or stalled clients."""

import asyncio
import contextlib
import multiprocessing
import os
import resource
import socket
import threading
import time
from collections.abc import Callable, Iterator
from typing import Unpack

from cluster import Cluster, ClusterOptions, check_result, check_setup, count_responses, map_concurrently, measure_seconds
from host import limit_cores
from s3 import KIB, MIB, Credentials, Request, Response, build_bulk_delete, open_connection, read_response, send_request, write_request


def start_sized_cluster(cluster: Cluster, server_count: int, memory: str, **options: Unpack[ClusterOptions]) -> None:
    """The memory limits and the connection limit get the defaults of servers with that much memory."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster.environment["GOMEMLIMIT"] = memory
    cluster.start_cluster(server_count, **options)


def send_timed_request(cluster: Cluster, request: Request, server: int = 0, timeout: float = 30) -> tuple[Response, str]:
    start_time = time.monotonic()
    response = cluster.send_request(request, server, timeout)
    return response, f"{response} after {time.monotonic() - start_time:.1f} s"


def send_after_delay(cluster: Cluster, request: Request, delay: float) -> Response:
    time.sleep(delay)
    return cluster.send_request(request)


def send_without_reading(cluster: Cluster, stack: contextlib.ExitStack, request: Request) -> socket.socket:
    """The connection stays open until stack closes."""
    connection = stack.enter_context(open_connection(cluster.get_port(0)))
    write_request(connection, request)
    return connection


@contextlib.contextmanager
def run_clients(function: Callable[[int, threading.Event], None], client_count: int) -> Iterator[None]:
    """Runs function(index, stop_event) on client_count threads, and sets stop_event at the end of the block."""
    stop_event = threading.Event()

    def run_client(index: int) -> None:
        with contextlib.suppress(OSError):
            function(index, stop_event)

    threads = [threading.Thread(target=run_client, args=(index,), daemon=True) for index in range(client_count)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop_event.set()
        for thread in threads:
            thread.join(5)


def put_long_keys(cluster: Cluster, key_length: int, headers: dict[str, str] | None = None) -> list[str]:
    keys = [f"long/{index:04}".ljust(key_length, "x") for index in range(1000)]
    map_concurrently(lambda key: cluster.require_success(Request("PUT", key, b"x", headers=headers)), keys)
    return keys


def test_decelerated_uploads_block_fast_upload(cluster: Cluster) -> None:
    """Uploads that start fast and continue at 16 KiB/s must not block another access key's upload."""
    start_sized_cluster(cluster, 8, "2GiB")
    probe = Request("PUT", "fast", os.urandom(MIB), **cluster.create_key())

    def upload_slowly(index: int, stop_event: threading.Event) -> None:
        with open_connection(cluster.get_port(0)) as connection:
            connection.sendall(Request("PUT", f"slow{index}", bytes(64 * MIB)).encode_head(cluster.get_port(0)))
            stop_event.wait(0.3 * index)
            connection.sendall(bytes(12 * MIB))
            while not stop_event.wait(0.25):
                connection.sendall(bytes(4 * KIB))

    for upload_count, check in (3, check_setup), (6, check_result):
        with run_clients(upload_slowly, upload_count):
            time.sleep(8)
            response, description = send_timed_request(cluster, probe, timeout=40)
            cluster.require_success(probe, 1)
            check(response.is_success(), f"a PUT of 1 MiB to succeed beside {upload_count} slow uploads", description)
        time.sleep(2)


def test_stalled_clients_block_bulk_deletes(cluster: Cluster) -> None:
    """Four clients that do not read their DeleteObjects responses must not make other DeleteObjects requests fail."""
    cluster.start_cluster(6)
    keys = [f"{index:04}".ljust(900, "x") for index in range(1000)]
    with contextlib.ExitStack() as stack:
        for added_count, check in (3, check_setup), (1, check_result):
            for _ in range(added_count):
                connection = send_without_reading(cluster, stack, build_bulk_delete(keys))
                status_line = connection.recv(12, socket.MSG_PEEK)
                check_setup(status_line == b"HTTP/1.1 200", "the start of a 200 response", status_line)
            response, description = send_timed_request(cluster, build_bulk_delete(["one"]))
            check(response.is_success(), "DeleteObjects of one key to succeed on an idle server", description)


def test_stalled_listings_block_large_documents(cluster: Cluster) -> None:
    """One access key's unread listings must not make another key's requests with large XML documents fail."""
    start_sized_cluster(cluster, 6, "2GiB")
    credentials = cluster.create_key()
    put_long_keys(cluster, 1000)
    probe = build_bulk_delete([f"{index:04}".ljust(150, "x") for index in range(1000)], **credentials)
    with contextlib.ExitStack() as stack:
        for added_count, check in (10, check_setup), (20, check_result):
            for _ in range(added_count):
                send_without_reading(cluster, stack, Request("GET", query={"list-type": "2"}))
            time.sleep(3)
            outcomes = map_concurrently(lambda request: send_timed_request(cluster, request), [probe, Request("GET", query={"list-type": "2"}, **credentials)])
            check(
                all(response.is_success() for response, _ in outcomes),
                "the other key's DeleteObjects and listing to succeed",
                [description for _, description in outcomes],
            )


def test_stalled_listings_exceed_memory(cluster: Cluster) -> None:
    """A server with 512 MiB must stay near that memory while 850 clients do not read their listings. It may refuse them."""
    start_sized_cluster(cluster, 6, "512MiB")
    put_long_keys(cluster, 700)
    cluster.put_object("large", os.urandom(8 * MIB))
    for request, check in (Request("GET", "large"), check_setup), (Request("GET", query={"list-type": "2"}), check_result):
        with contextlib.ExitStack() as stack:
            for _ in range(850):
                connection = send_without_reading(cluster, stack, request)
                connection.settimeout(0.1)
                with contextlib.suppress(OSError):
                    connection.recv(1, socket.MSG_PEEK)
            resident_mib = cluster.read_process_counter(0, "status", "RssAnon") >> 10
            check(resident_mib <= 768, "at most 768 MiB of anonymous memory with GOMEMLIMIT=512MiB", f"{resident_mib} MiB")


def run_bench_beside_occasional_writes(
    cluster: Cluster, credentials: Credentials, workload: str, *arguments: object, **options: list[int]
) -> dict[str, dict[str, float]]:
    """Returns the count, the failure count and the p50 in ms by operation, beside 2 PUTs of 1 byte per second with credentials."""

    def write_occasionally(server: int, stop_event: threading.Event) -> None:
        while not stop_event.wait(3):
            cluster.send_request(Request("PUT", f"occasional{server}", b"x", **credentials), server)

    with run_clients(write_occasionally, len(cluster.processes)):
        output = cluster.run_bench(workload, *arguments, "--warm-up", "6s", "--duration", "15s", **options)
    rows = [line.split() for line in output.splitlines()]
    return {row[0]: {"count": int(row[1]), "failed": int(row[8]), "p50": float(row[4])} for row in rows if len(row) == 11 and row[1].isdigit()}


def test_second_key_fails_writes_under_load(cluster: Cluster) -> None:
    """Two PUTs of 1 byte per second of another access key must not fail the writes of a load that is served without them."""
    limit_cores(6)
    cluster.start_cluster(6)
    for credentials, check in (Credentials(), check_setup), (cluster.create_key(), check_result):
        results = run_bench_beside_occasional_writes(cluster, credentials, "pipeline", "--clients", 3000, "--keys", 2000, "--files", 2, "--file-size", "16MiB")
        writes = results["index-put"]
        check(writes["failed"] <= writes["count"] / 50, "at most 2% failed PUTs", f"PUT {writes}, GET {results['index-get']}")


def start_delay_proxies(cluster: Cluster, server_count: int, delay: float) -> None:
    """Forwards all ports from 127.0.0.1 to 127.0.0.2. The bytes of peer ports arrive after delay seconds, at an unlimited rate."""

    async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, stream_delay: float) -> None:
        pending: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def write_when_due() -> None:
            while (entry := await pending.get())[1]:
                await asyncio.sleep(entry[0] - time.monotonic())
                writer.write(entry[1])
            writer.close()

        task = asyncio.create_task(write_when_due())
        with contextlib.suppress(OSError):
            while data := await reader.read(MIB):
                pending.put_nowait((time.monotonic() + stream_delay, data))
        pending.put_nowait((0, b""))
        await task

    async def forward_connection(client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter) -> None:
        port = client_writer.get_extra_info("sockname")[1]
        stream_delay = delay * ((port - cluster.base_port) % 2)
        with contextlib.closing(client_writer), contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection("127.0.0.2", port)
            await asyncio.gather(copy_stream(client_reader, writer, stream_delay), copy_stream(reader, client_writer, stream_delay))

    async def serve_ports() -> None:
        ports = range(cluster.base_port, cluster.get_port(server_count))
        listeners = [await asyncio.start_server(forward_connection, "127.0.0.1", port, backlog=4096) for port in ports]
        await listeners[0].serve_forever()

    threading.Thread(target=asyncio.run, args=(serve_ports(),), daemon=True).start()


def test_second_key_fails_writes_of_slow_set(cluster: Cluster) -> None:
    """With commits of 70 ms and idle processors, another key's two PUTs per second must not fail 100 PUTs of 64 KiB per second."""
    cluster.initialize_cluster(6, extra_config="bind_address: 127.0.0.2\n")
    start_delay_proxies(cluster, 6, 0.033)
    cluster.start_servers(range(6))
    cluster.create_bucket()
    for credentials, check in (Credentials(), check_setup), (cluster.create_key(), check_result):
        writes = run_bench_beside_occasional_writes(cluster, credentials, "put", "--rate", 100, "--size", "64KiB", "--audit-keys", 100, servers=[0])["put"]
        check(writes["failed"] <= writes["count"] / 50, "at most 2% failed PUTs", writes)


def test_concurrent_uploads_deadlock_gateway(cluster: Cluster) -> None:
    """After 150 concurrent uploads at 512 KiB/s have ended or disconnected, their server must accept a PUT of 200 KiB."""
    start_sized_cluster(cluster, 16, "2GiB")
    body = bytes(4 * MIB)

    def upload_slowly(index: int, stop_event: threading.Event) -> None:
        with open_connection(cluster.get_port(0), timeout=5) as connection:
            connection.sendall(Request("PUT", f"slow{index}", body).encode_head(cluster.get_port(0)))
            for _ in range(len(body) // (64 * KIB)):
                stop_event.wait(0.125)
                connection.sendall(bytes(64 * KIB))
            read_response(connection)

    for upload_count, check in (30, check_setup), (150, check_result):
        with run_clients(upload_slowly, upload_count):
            time.sleep(14)
        time.sleep(5)
        response, description = send_timed_request(cluster, Request("PUT", "probe", bytes(200 * KIB)))
        check(response.is_success(), f"a PUT of 200 KiB to succeed after {upload_count} slow uploads", description)


def test_slow_small_uploads_starve_requests(cluster: Cluster) -> None:
    """One access key's slow uploads of 100 KiB must not make another key's small requests fail."""
    start_sized_cluster(cluster, 6, "1GiB")
    probe = Request("GET", "small", **cluster.create_key())
    cluster.put_object("small", b"x")
    for size, check in (200 * KIB, check_setup), (100 * KIB, check_result):
        with contextlib.ExitStack() as stack:
            for index in range(1850):
                connection = stack.enter_context(open_connection(cluster.get_port(0)))
                connection.sendall(Request("PUT", f"slow{index}", bytes(size)).encode_head(cluster.get_port(0)) + bytes(KIB))
            time.sleep(2)
            responses = [send_after_delay(cluster, probe, 0.25) for _ in range(20)]
            check(
                all(response.is_success() for response in responses), f"20 GETs to succeed beside 1850 slow uploads of {size} bytes", count_responses(responses)
            )
        time.sleep(3)


def test_long_downloads_starve_other_key(cluster: Cluster) -> None:
    """An access key without a running download must not get SlowDown while another key's downloads fill the capacity."""
    start_sized_cluster(cluster, 6, "1GiB")
    probe = Request("GET", "medium", **cluster.create_key())
    cluster.put_object("medium", os.urandom(200 * KIB))
    cluster.put_object("large", bytes(400 * MIB))

    def download_steadily(index: int, stop_event: threading.Event) -> None:
        with socket.socket() as connection:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 * KIB)
            connection.settimeout(30)
            connection.connect(("127.0.0.1", cluster.get_port(0)))
            write_request(connection, Request("GET", "large"))
            due_time = time.monotonic()
            while not stop_event.wait(max(0, due_time - time.monotonic())) and (data := connection.recv(256 * KIB)):
                due_time += len(data) / (10 * MIB)

    for download_count, check in (24, check_setup), (32, check_result):
        with run_clients(download_steadily, download_count):
            time.sleep(3)
            response, description = send_timed_request(cluster, probe)
            check(response.is_success(), f"the other key's GET of 200 KiB to succeed beside {download_count} downloads at 10 MiB/s", description)


def test_bulk_deletes_refuse_small_requests(cluster: Cluster) -> None:
    """With 36 sets and commits of 100 ms, 40 concurrent DeleteObjects requests must not make small GETs fail."""
    cluster.initialize_cluster(6, disk_count=36, extra_config="bind_address: 127.0.0.2\n")
    start_delay_proxies(cluster, 6, 0.05)
    cluster.start_servers(range(6))
    cluster.create_bucket()
    cluster.put_object("small", b"x")

    def delete_repeatedly(_: object, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.05):
            cluster.send_request(build_bulk_delete([os.urandom(8).hex() for _ in range(100)]))

    for client_count, check in (4, check_setup), (40, check_result):
        with run_clients(delete_repeatedly, client_count):
            time.sleep(4)
            responses = map_concurrently(lambda index: send_after_delay(cluster, Request("GET", "small"), index / 4), range(60), 60)
            check(
                all(response.is_success() for response in responses), f"60 GETs to succeed beside {client_count} deleting clients", count_responses(responses)
            )


def test_listings_delay_other_key(cluster: Cluster) -> None:
    """One access key's listings must not raise the p99 of another key's small GETs above 200 ms. The control has 2 listing clients."""
    limit_cores(4)
    cluster.start_cluster(6)
    probe = Request("GET", put_long_keys(cluster, 100)[0], **cluster.create_key())

    def list_repeatedly(index: int, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            cluster.send_request(Request("GET", query={"list-type": "2"}), index % 6)

    for client_count, check in (2, check_setup), (600, check_result):
        with run_clients(list_repeatedly, client_count):
            time.sleep(3)
            # A separate process keeps the listing threads from delaying the measurement.
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                latencies = pool.starmap(measure_seconds, [(send_request, cluster.get_port(0), probe)] * 200)
        p99_seconds = sorted(latencies)[-3]
        check(p99_seconds <= 0.2, f"a p99 of at most 200 ms beside {client_count} listing clients", f"{p99_seconds * 1000:.0f} ms")
