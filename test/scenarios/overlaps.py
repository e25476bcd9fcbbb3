"""Scenarios for runs of skerry-copy that outlast a later one, with the script's real waiting times."""

import contextlib
import email.utils
import re
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, wait_until
from copyscript import relay_bytes
from host import require_programs, run_program
from inventories import delay_requests, start_step
from manual import extract_commands, run_commands, start_minio, write_inventory
from s3 import KIB, Request, send_request

BUCKETS = "minio:genomes", "skerry:genomes"
DESTINATION_LISTING = b"GET /genomes?list-type=2&prefix=&"


def run_step(cluster: Cluster, heading: str) -> None:
    result = run_commands(cluster, extract_commands(cluster, "migration.md", heading))
    check_setup(result.returncode == 0, f"the step {heading} to succeed", result.stderr[-300:])


def start_migration(cluster: Cluster) -> None:
    """Leaves two objects that are still to be copied."""
    require_programs("minio")
    cluster.start_cluster(4)
    minio_port = start_minio(cluster)
    run_step(cluster, "Copy")
    for key in "manifest", "obsolete":
        check_setup(send_request(minio_port, Request("PUT", key, b"old")).is_success(), "a PUT to MinIO", "an error")


@contextlib.contextmanager
def outlast_switch(cluster: Cluster, request_prefix: bytes, *arguments: str, script_path: Path | None = None) -> Iterator[None]:
    """Delays a run at a request until the body has switched and the applications have written, and checks that their changes remain."""
    is_delayed, is_released = threading.Event(), threading.Event()
    with delay_requests(cluster.get_port(0), request_prefix, is_delayed, is_released) as proxy_port:
        process = start_step(cluster, 0, proxy_port, *arguments, script_path=script_path)
        check_setup(is_delayed.wait(60), f"the request {request_prefix!r}", "none")
        yield
        for key in "manifest", "result":
            cluster.put_object(key, b"only copy")
        cluster.require_success(Request("DELETE", "obsolete"))
        is_released.set()
        process.wait(90)
    responses = cluster.get_objects(["manifest", "result", "obsolete"])
    is_unchanged = responses["manifest"].body == responses["result"].body == b"only copy" and responses["obsolete"].status == 404
    description = ", ".join(f"{key}: {response}" for key, response in responses.items())
    check_result(is_unchanged and process.returncode == 1, "the applications' changes and exit code 1", f"{description}; exit code {process.returncode}")


def test_overlapping_switch_deletes_new_objects(cluster: Cluster) -> None:
    """A `switch` that outlasts a second one must not change the destination."""
    start_migration(cluster)
    with outlast_switch(cluster, DESTINATION_LISTING, "switch", *BUCKETS, "--inventory", *write_inventory(cluster)):
        run_step(cluster, "Switch")


def check_outlasting_copy(cluster: Cluster, request_prefix: bytes, script_path: Path | None = None) -> None:
    start_migration(cluster)
    with outlast_switch(cluster, request_prefix, "copy", *BUCKETS, script_path=script_path):
        run_step(cluster, "Copy")
        write_inventory(cluster)
        run_step(cluster, "Switch")


def test_second_copy_conceals_running_copy(cluster: Cluster) -> None:
    """A `copy` that outlasts a second one and the switch must not change the destination."""
    check_outlasting_copy(cluster, DESTINATION_LISTING)


def test_delayed_upload_of_copy_restores_deleted_object(cluster: Cluster) -> None:
    """A PUT of a `copy` that arrives after the switch must not recreate an object that the applications have deleted."""
    check_outlasting_copy(cluster, b"PUT /genomes/obsolete")


def test_copy_of_released_script_outlasts_switch(cluster: Cluster) -> None:
    """A `copy` by the script of commit 8726206, which has no lease, must not change the destination after the switch."""
    require_programs("git")
    script_path = cluster.directory.parent / "released-skerry-copy.py"
    script_path.write_text(run_program("git", "show", "8726206:packaging/skerry-copy.py", cwd=cluster.source_directory))
    check_outlasting_copy(cluster, b"PUT /genomes/manifest", script_path)


Relay = Callable[[socket.socket, socket.socket], None]


def relay_unchanged(source: socket.socket, destination: socket.socket) -> None:
    relay_bytes(source, destination, None)


@contextlib.contextmanager
def start_relays(port: int, relay_requests: Relay = relay_unchanged, relay_responses: Relay = relay_unchanged) -> Iterator[int]:
    """Yields the port of a proxy to port."""

    def accept_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                server = socket.create_connection(("127.0.0.1", port))
                threading.Thread(target=relay_requests, args=(client, server), daemon=True).start()
                threading.Thread(target=relay_responses, args=(server, client), daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        yield listener.getsockname()[1]


def test_trickled_upload_of_copy_restores_deleted_object(cluster: Cluster) -> None:
    """A PUT of a `copy` whose body a proxy trickles beyond the switch must not recreate an object that the applications have deleted."""
    start_migration(cluster)
    body_size = 1024 * KIB
    response = send_request(cluster.get_port(AUXILIARY_SERVER), Request("PUT", "obsolete", b"x" * body_size))
    check_setup(response.is_success(), "a PUT to MinIO", response)
    is_delayed, is_released = threading.Event(), threading.Event()

    def trickle_upload(client: socket.socket, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := client.recv(1 << 20):
                server.sendall(data)
                if data.startswith(b"PUT /genomes/obsolete") and not is_delayed.is_set():
                    body = client.makefile("rb").read(body_size - len(data.partition(b"\r\n\r\n")[2]))
                    is_delayed.set()
                    for offset in range(0, len(body), 128):
                        is_released.wait(0.03)
                        server.sendall(body[offset : offset + 128])

    with start_relays(cluster.get_port(0), relay_requests=trickle_upload) as proxy_port:
        process = start_step(cluster, 0, proxy_port, "copy", *BUCKETS)
        check_setup(is_delayed.wait(60), "a PUT of obsolete", "none")
        run_step(cluster, "Copy")
        write_inventory(cluster)
        run_step(cluster, "Switch")
        cluster.require_success(Request("DELETE", "obsolete"))
        is_released.set()
        process.wait(90)
    response = cluster.get_object("obsolete")
    check_result(response.status == 404, "404", response)


def test_minio_clock_ahead_prolongs_lease_of_copy(cluster: Cluster) -> None:
    """A delayed PUT of a `copy` to MinIO must not recreate a deleted object, also if the server that confirmed its lease is 10 minutes ahead."""
    require_programs("minio")
    cluster.start_cluster(4)
    minio_port = start_minio(cluster)
    cluster.put_object("obsolete", b"old")
    run_commands(cluster, "true")

    def advance_dates(server: socket.socket, client: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := server.recv(1 << 20):
                client.sendall(re.sub(rb"\r\nDate: [^\r]*", b"\r\nDate: " + email.utils.formatdate(time.time() + 600, usegmt=True).encode(), data))

    def run_step_back(commands: str) -> None:
        result = run_commands(cluster, commands)
        check_setup(result.returncode == 0, f"{commands!r} to succeed", result.stderr[-300:])

    delayed_requests: list[bytes] = []

    def capture_upload(client: socket.socket, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := client.recv(1 << 20):
                if data.startswith(b"PUT /genomes/obsolete"):
                    delayed_requests.append(data if data.endswith(b"old") else data + client.recv(1 << 20))
                else:
                    server.sendall(data)

    with start_relays(minio_port, capture_upload, advance_dates) as proxy_port:
        process = start_step(cluster, AUXILIARY_SERVER, proxy_port, "copy", "skerry:genomes", "minio:genomes")
        check_setup(wait_until(lambda: delayed_requests, 60), "a PUT of obsolete", "none")
        process.kill()
    run_step_back("skerry-copy copy skerry:genomes minio:genomes")
    write_inventory(cluster)
    run_step_back("skerry-copy switch skerry:genomes minio:genomes --inventory genomes.*.keys")
    check_setup(send_request(minio_port, Request("DELETE", "obsolete")).is_success(), "a DELETE in MinIO", "an error")
    with socket.create_connection(("127.0.0.1", minio_port)) as connection:
        connection.sendall(delayed_requests[0])
        wait_until(lambda: send_request(minio_port, Request("GET", "obsolete")).status != 404, 5)
    response = send_request(minio_port, Request("GET", "obsolete"))
    check_result(response.status == 404, "404", response)
