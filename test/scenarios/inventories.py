"""Scenarios for the markers and inventories of skerry-copy, and for canceling an addition of servers."""

import contextlib
import os
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, wait_until
from copyscript import relay_bytes
from host import find_source_file, require_programs
from manual import extract_commands, run_commands, start_minio, write_inventory
from moves import add_servers, remove_servers
from s3 import Request, send_request


@contextlib.contextmanager
def delay_requests(port: int, request_prefix: bytes, is_delayed: threading.Event, is_released: threading.Event) -> Iterator[int]:
    """Yields the port of a proxy that holds each request that starts with request_prefix until is_released is set."""

    def relay_requests(client: socket.socket, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := client.recv(1 << 20):
                if data.startswith(request_prefix):
                    is_delayed.set()
                    is_released.wait()
                server.sendall(data)

    def accept_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                server = socket.create_connection(("127.0.0.1", port))
                threading.Thread(target=relay_requests, args=(client, server), daemon=True).start()
                threading.Thread(target=relay_bytes, args=(server, client, None), daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        yield listener.getsockname()[1]


def start_step(cluster: Cluster, server: int, proxy_port: int, *arguments: str, script_path: Path | None = None) -> subprocess.Popen[bytes]:
    """Starts skerry-copy with the profiles of an earlier run_commands, but reaches server through proxy_port."""
    config_path = cluster.directory / "proxy-profiles"
    config_path.write_text((cluster.directory / ".aws/config").read_text().replace(f":{cluster.get_port(server)}\n", f":{proxy_port}\n"))
    environment = {"PATH": os.environ["PATH"], "HOME": str(cluster.directory), "AWS_CONFIG_FILE": str(config_path), "AWS_EC2_METADATA_DISABLED": "true"}
    script_path = script_path or find_source_file(cluster, "packaging/skerry-copy.py")
    return subprocess.Popen(["python3", script_path, *arguments], env=environment, cwd=cluster.directory, stdout=subprocess.DEVNULL)


def test_delayed_copy_restores_migration_marker(cluster: Cluster) -> None:
    """After "All objects are equal.", `switch` must refuse to change the destination, also if a `copy` with nothing to copy was delayed."""
    require_programs("minio")
    copy_commands, switch_commands = (extract_commands(cluster, "migration.md", heading) for heading in ("Copy", "Switch"))
    cluster.start_cluster(4)
    minio_port = start_minio(cluster)
    check_setup(send_request(minio_port, Request("PUT", "manifest", b"old")).is_success(), "a PUT to MinIO", "an error")
    time.sleep(1.1)  # The copy must have a later Last-Modified.

    def repeat_switch(has_delay: bool) -> tuple[bool, str]:
        result = run_commands(cluster, copy_commands.strip() + " --overwrite")
        check_setup(result.returncode == 0, "the step Copy to succeed", result.stderr[-300:])
        is_delayed, is_released = threading.Event(), threading.Event()
        if not has_delay:
            is_released.set()
        with delay_requests(cluster.get_port(0), b"PUT ", is_delayed, is_released) as proxy_port:
            copy = start_step(cluster, 0, proxy_port, "copy", "minio:genomes", "skerry:genomes")
            wait_until(lambda: (has_delay and is_delayed.is_set()) or copy.poll() is not None, 60)
            write_inventory(cluster)
            result = run_commands(cluster, switch_commands)
            is_released.set()
            copy.wait(60)
        if "has not ended" in result.stderr:  # The switch has noticed the copy.
            result = run_commands(cluster, switch_commands)
        check_setup("All objects are equal." in result.stdout, "the step Switch to succeed", result.stderr[-300:])
        cluster.put_object("result.vcf", b"only copy")
        result = run_commands(cluster, switch_commands)
        response = cluster.get_object("result.vcf")
        return result.returncode == 1 and response.body == b"only copy", f"exit code {result.returncode}, {result.stdout!r}; GET result.vcf: {response}"

    is_refused, description = repeat_switch(False)
    check_setup(is_refused, "a refusal without the delay", description)
    is_refused, description = repeat_switch(True)
    check_result(is_refused, "a refusal, and the application's object", description)


def test_killed_copy_leaves_inventory_valid(cluster: Cluster) -> None:
    """The switch back must refuse an inventory from the time of a `copy` that SIGTERM ended, or delete the keys that this copy added."""
    require_programs("minio")
    cluster.start_cluster(4)
    minio_port = start_minio(cluster)
    run_commands(cluster, "true")

    def switch_back(parent_key: str, is_terminated: bool) -> tuple[bool, str]:
        child_key = f"{parent_key}/q"
        cluster.put_object(parent_key, b"parent")
        cluster.put_object(child_key, b"child")
        is_delayed, is_released = threading.Event(), threading.Event()
        with delay_requests(cluster.get_port(AUXILIARY_SERVER), f"PUT /genomes/{child_key}?".encode(), is_delayed, is_released) as inner_port:
            is_last_delayed, is_last_released = threading.Event(), threading.Event()
            last_key = f"{parent_key}z"
            cluster.put_object(last_key, b"last")
            with delay_requests(inner_port, f"PUT /genomes/{last_key}?".encode(), is_last_delayed, is_last_released) as proxy_port:
                copy = start_step(cluster, AUXILIARY_SERVER, proxy_port, "copy", "--overwrite", "--workers", "1", "skerry:genomes", "minio:genomes")
                check_setup(is_delayed.wait(60), f"a PUT of {child_key}", "none")
                write_inventory(cluster)
                is_released.set()
                check_setup(is_last_delayed.wait(60), f"a PUT of {last_key}", "none")
                if is_terminated:
                    copy.terminate()
                else:
                    is_last_released.set()
                copy.wait(60)
        cluster.require_success(Request("DELETE", child_key))
        result = run_commands(cluster, "skerry-copy switch skerry:genomes minio:genomes --inventory genomes.*.keys")
        response = send_request(minio_port, Request("GET", child_key))
        return result.returncode == 1 or response.status == 404, f"{result.stdout!r}; GET {child_key} from MinIO: {response}"

    is_correct, description = switch_back("a", False)
    check_setup(is_correct, "a refusal after a complete copy", description)
    is_correct, description = switch_back("b", True)
    check_result(is_correct, "a refusal, or 404", description)


def test_cancellation_waits_during_retirement(cluster: Cluster) -> None:
    """`cluster remove` must cancel an addition within 5 s beside a partly started group, also while a third group retires."""

    def measure_cancellation(has_retirement: bool) -> float:
        cluster.start_cluster(4)
        add_servers(cluster, range(4, 8))
        cluster.require_command("cluster", "wait")
        # The lost disk keeps the retirement open. On hard disks, it takes days without a fault.
        cluster.stop_servers([3])
        cluster.require_command("disk", "declare-lost", "server3", cluster.get_disk_path(3), "--yes")
        if has_retirement:
            result = remove_servers(cluster, range(4, 8))
            check_setup(result.returncode == 0, "the retirement to start", result.stderr)
        for _ in range(2):
            cluster.require_command("cluster", "add", "--servers", 4, "--yes")
        cluster.start_servers([8, 9])
        time.sleep(3)
        start_time = time.monotonic()
        result = remove_servers(cluster, range(12, 16))
        seconds = time.monotonic() - start_time
        check_setup(result.returncode == 0, "the cancellation to succeed", result.stderr)
        cluster.destroy_cluster()
        return seconds

    seconds = measure_cancellation(False)
    check_setup(seconds < 5, "a cancellation within 5 s without a retirement", f"{seconds:.1f} s")
    seconds = measure_cancellation(True)
    check_result(seconds < 5, "a cancellation within 5 s", f"{seconds:.1f} s")
