"""Scenarios for the selection of the configuration file and of servers by host name."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, wait_until
from host import enter_mount_namespace, enter_network_namespace, require_programs, run_program
from s3 import Request


def define_hosts(cluster: Cluster, hosts: list[str]) -> None:
    """Resolves hosts to 127.0.0.1 for the scenario's processes. Their wildcard listeners stay in a private network namespace."""
    enter_mount_namespace()
    enter_network_namespace()
    path = cluster.directory.parent / "hosts"
    path.write_text(f"127.0.0.1 localhost {' '.join(hosts)}\n")
    run_program("mount", "--bind", path, "/etc/hosts")


def set_host(cluster: Cluster, server: int, host: str) -> None:
    port = cluster.get_port(server)
    config, match_count = re.subn(rf"hosts: \[[^\]]*\], s3_port: {port},", f"hosts: [{host}], s3_port: {port},", cluster.config_path.read_text())
    check_setup(match_count == 1, f"one entry with s3_port={port}", match_count)
    cluster.config_path.write_text(config)


def test_host_name_selects_other_server(cluster: Cluster) -> None:
    """`can-stop HOST` must judge the server on HOST, or refuse the name, also if HOST has the form server<i>."""
    host_format = "{}{}.example.org"
    define_hosts(cluster, [host_format.format(prefix, number) for prefix in ("node", "server") for number in range(1, 5)])

    def stop_second_host(prefix: str) -> tuple[bool, str]:
        cluster.initialize_cluster(4, extra_config="s3: {allow_http: true}\n")
        for server in range(4):
            set_host(cluster, server, host_format.format(prefix, server + 1))
        if cluster.run_command("status").returncode != 0:
            return True, "the configuration is refused"
        cluster.start_servers(range(4))
        cluster.create_bucket()
        cluster.stop_servers([2])  # the third host
        result = cluster.run_command("can-stop", f"{prefix}2")
        cluster.stop_servers([1], signal.SIGTERM)  # the second host
        responses = map_concurrently(lambda index: cluster.send_request(Request("PUT", f"key{index}", b"data")), range(8))
        cluster.destroy_cluster()
        return result.returncode != 0, f"exit code {result.returncode}, {result.stdout!r}; PUTs without that host: {count_responses(responses)}"

    is_refused, description = stop_second_host("node")
    check_setup(is_refused and "PUTs" in description, "`can-stop node2` to refuse while node3 is down", description)
    is_refused, description = stop_second_host("server")
    check_result(is_refused, "`can-stop server2` to refuse while the host server3 is down", description)


def test_readded_host_is_unknown(cluster: Cluster) -> None:
    """A host that was removed and added again as in docs/layout.md must be accepted by `drain` and `can-stop`."""
    enter_network_namespace()

    def add_hosts(mount_name: str) -> None:
        # Loopback hosts count as one machine, which cannot list a disk twice. These addresses exist only in the private namespace.
        cluster.require_command("cluster", "add", "--yes", "--hosts", "192.0.2.{1...4}", "--mounts", cluster.directory / mount_name)

    def start_added_server(server: int) -> None:
        directory = cluster.get_disk_path(server)
        directory.mkdir(parents=True)
        script = f'mount --bind {directory} {cluster.directory}/disk && "$1" disk format --name server{server} && exec "$@"'
        cluster.start_server(server, prefix=["unshare", "--mount", "sh", "-c", script, "sh"])

    def run_commands(is_readded: bool) -> dict[str, str]:
        cluster.start_cluster(4, extra_config="s3: {allow_http: true}\n")
        (cluster.directory / "disk").mkdir()
        first_server = 4
        if is_readded:
            add_hosts("mistyped")
            cluster.require_command("cluster", "remove", "--yes", *(f"server{server}" for server in range(4, 8)))
            cluster.config_path.write_text(cluster.config_path.read_text().replace("192.0.2.{1...4}", "192.0.2.{101...104}"))
            first_server = 8
        add_hosts("disk")
        for server in range(first_server, first_server + 4):
            start_added_server(server)
        has_joined = wait_until(lambda: not cluster.get_status()["layout"]["joining_servers"], 30)
        check_setup(has_joined, "the added servers to join", cluster.read_log(first_server)[-300:])
        cluster.require_healthy()
        commands = [["drain", "192.0.2.1", "--force"], ["drain", "192.0.2.1", "--cancel"]]
        results = {" ".join(command): cluster.run_command(*command) for command in commands}
        environment = {name: value for name, value in cluster.environment.items() if name != "SKERRY_CONFIG"}
        results["can-stop --endpoint"] = subprocess.run(
            [cluster.binary, "can-stop", "192.0.2.1", "--wait", "10s", "--endpoint", f"http://127.0.0.1:{cluster.get_port(0)}"],
            env=environment,
            capture_output=True,
            text=True,
        )
        cluster.destroy_cluster()
        return {command: result.stderr for command, result in results.items() if result.returncode != 0}

    run_program("ip", "address", "add", "192.0.2.0/24", "dev", "lo")
    failures = run_commands(False)
    check_setup(not failures, "the commands to accept a host that was added once", failures)
    failures = run_commands(True)
    check_result(not failures, "the commands to accept a host that was added again", failures)


def test_installation_fails_in_private_directory(cluster: Cluster) -> None:
    """`runuser -u USER -- skerry disk format` of packaging/README.md must work in root's home directory, which has mode 0700."""
    require_programs("runuser")
    enter_mount_namespace()
    parent = cluster.directory.parent
    parent.chmod(0o755)
    binary = shutil.copy(cluster.binary, parent / "skerry")
    (parent / "etc").mkdir()
    run_program("cp", "--recursive", "/etc/passwd", "/etc/group", "/etc/pam.d", "/etc/security", parent / "etc")
    run_program("mount", "--bind", parent / "etc", "/etc")
    cluster.require_command("init", "--dir", "/etc/skerry", "--hosts", "node{1...4}", "--mounts", parent / "disk", "--allow-http")
    run_program("chown", "--recursive", "nobody", "/etc/skerry")

    def format_disk(directory_mode: int) -> subprocess.CompletedProcess[str]:
        shutil.rmtree(parent / "disk", ignore_errors=True)
        (parent / "disk").mkdir()
        shutil.chown(parent / "disk", "nobody")
        working_directory = Path(parent, f"root{directory_mode:o}")
        working_directory.mkdir()
        working_directory.chmod(directory_mode)
        return subprocess.run(
            ["runuser", "-u", "nobody", "--", binary, "disk", "format", "--name", "node1", "--allow-directories"],
            cwd=working_directory,
            env={"PATH": os.environ["PATH"]},
            capture_output=True,
            text=True,
        )

    result = format_disk(0o755)
    check_setup(result.returncode == 0, "exit code 0 in a directory with mode 0755", result.stderr)
    result = format_disk(0o700)
    check_result(result.returncode == 0, "exit code 0 in a directory with mode 0700", f"{result.returncode}, {result.stderr!r}")
