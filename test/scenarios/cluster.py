"""Local clusters and the assertions that the scenarios share."""

import base64
import collections
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypedDict, TypeVar, Unpack, cast

from s3 import ACCESS_KEY, BUCKET, SECRET_KEY, Credentials, Request, Response, build_bulk_delete, build_completion, send_request, send_unsigned_get

MAX_SERVER_COUNT = 16
# Other programs use the ports of this server, in scenarios with fewer servers.
AUXILIARY_SERVER = MAX_SERVER_COUNT - 1

Item = TypeVar("Item")
Result = TypeVar("Result")
JsonObject = dict[str, Any]
Check = Callable[[object, str, object], None]  # check_setup or check_result


class ClusterOptions(TypedDict, total=False):
    disk_count: int
    parity: int
    extra_config: str


class ProcessOptions(TypedDict, total=False):
    stderr: int
    user: int
    preexec_fn: Callable[[], None]


class Failure(Exception):
    """The fault that the scenario tests is present."""


class SetupError(Exception):
    """A precondition or a control failed, so the scenario has not tested its fault."""


class Skip(Exception):
    """The scenario cannot run on this host."""


def check_result(is_met: object, expected: str, actual: object) -> None:
    if not is_met:
        raise Failure(f"expected {expected}; actual: {actual}")


def check_setup(is_met: object, expected: str, actual: object) -> None:
    if not is_met:
        raise SetupError(f"expected {expected}; actual: {actual}")


def wait_until(is_reached: Callable[[], object], timeout: float, interval: float = 0.25) -> bool:
    """Returns whether is_reached() became true within timeout seconds."""
    deadline = time.monotonic() + timeout
    while not is_reached():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def measure_seconds(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item], thread_count: int = 8) -> list[Result]:
    with ThreadPoolExecutor(thread_count) as pool:
        return list(pool.map(function, items))


def parse_credentials(output: str) -> Credentials:
    key = json.loads(output)
    return {"access_key": key["access_key"], "secret_key": key["secret_key"]}


def count_responses(responses: Iterable[object]) -> dict[str, int]:
    return dict(collections.Counter(map(str, responses)))


class Cluster:
    """Runs one cluster at a time below parent_directory, on at most 2 * MAX_SERVER_COUNT ports from base_port."""

    fault_binary: Path  # Set by the scenarios that call build_fault_binary.

    def __init__(self, binary: Path, source_directory: Path, parent_directory: Path, base_port: int) -> None:
        self.binary, self.source_directory, self.base_port = binary, source_directory, base_port
        self.directory = parent_directory / "cluster"
        self.config_path = self.directory / "cluster.yaml"
        self.audit_directory = self.directory / "audit"
        self.audit_config = f"audit:\n  directory: {self.audit_directory}\n  max_size: 128MiB\n"
        self.environment = os.environ | {"SKERRY_ACCESS_KEY": ACCESS_KEY, "SKERRY_SECRET_KEY": SECRET_KEY, "SKERRY_CONFIG": str(self.config_path)}
        self.environment |= {"SKERRY_SKIP_DEFAULT_DRAIN_DELAY": "true", "SKERRY_ALLOW_DIRECTORIES": "true"}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def get_port(self, server: int) -> int:
        return self.base_port + 2 * server

    def get_disk_path(self, server: int) -> Path:
        return self.directory / f"server{server}" / "disk0"

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *map(str, arguments)], env=self.environment, capture_output=True, text=True)

    def require_command(self, *arguments: object) -> str:
        result = self.run_command(*arguments)
        check_setup(result.returncode == 0, f"`skerry {arguments[0]}` to succeed", result.stderr[-300:])
        return result.stdout

    def get_status(self) -> JsonObject:
        return cast(JsonObject, json.loads(self.require_command("status", "--json")))

    def list_disks(self) -> list[JsonObject]:
        return [disk for server in self.get_status()["servers"] for disk in server["disks"]]

    def is_healthy(self) -> bool:
        result = self.run_command("status", "--json")
        return result.returncode == 0 and json.loads(result.stdout)["state"] == "healthy"

    def wait_until_healthy(self, timeout: float) -> bool:
        return wait_until(self.is_healthy, timeout)

    def require_healthy(self) -> None:
        check_setup(self.wait_until_healthy(60), "a healthy cluster within 60 s", self.read_log(0)[-300:])

    def sum_metric(self, name: str, excluded_label: str | None = None) -> float:
        """Returns the sum over all running servers and all series that do not have excluded_label."""
        headers = {"Authorization": "Basic " + base64.b64encode(f"{ACCESS_KEY}:{SECRET_KEY}".encode()).decode()}
        total = 0.0
        for server in self.processes:
            response = send_unsigned_get(self.get_port(server), "/-/metrics", headers)
            check_setup(response.status == 200, f"the metrics of server{server}", response)
            series = re.findall(rf"^{name}(?:{{(.*)}})? (\S+)$", response.body.decode(), re.M)
            total += sum(float(value) for labels, value in series if excluded_label not in labels.split(","))
        return total

    def create_key(self, *arguments: object) -> Credentials:
        """Returns the credentials as keyword arguments of Request."""
        return parse_credentials(self.require_command("key", "create", "--json", *arguments))

    def initialize_cluster(self, server_count: int, disk_count: int = 1, parity: int | None = None, extra_config: str = "") -> None:
        for port in range(self.base_port, self.get_port(server_count)):
            socket.create_server(("127.0.0.1", port)).close()  # raises OSError if another process listens on port
        self.require_command(
            "init",
            "--dir",
            self.directory,
            "--servers",
            server_count,
            "--disks",
            disk_count,
            "--base-port",
            self.base_port,
            *(["--parity", parity] if parity else []),
        )
        with self.config_path.open("a") as config:
            config.write(extra_config)

    def start_cluster(self, server_count: int, **options: Unpack[ClusterOptions]) -> None:
        self.initialize_cluster(server_count, **options)
        self.start_servers(range(server_count))
        self.create_bucket()

    def destroy_cluster(self) -> None:
        self.stop_servers(list(self.processes))
        shutil.rmtree(self.directory)

    def start_server(
        self,
        server: int,
        prefix: Sequence[str] = (),
        binary: Path | None = None,
        variables: dict[str, str] | None = None,
        **popen_options: Unpack[ProcessOptions],
    ) -> None:
        with (self.directory / f"server{server}.log").open("a") as log:
            popen_options.setdefault("stderr", log.fileno())
            self.processes[server] = subprocess.Popen(
                [*prefix, binary or self.binary, "server", "--name", f"server{server}"],
                env=self.environment | (variables or {}),
                stdout=log,
                **popen_options,
            )

    def start_servers(self, servers: Sequence[int]) -> None:
        for server in servers:
            self.start_server(server)

    def restart_cluster(self) -> None:
        servers = list(self.processes)
        self.stop_servers(servers, signal.SIGTERM)
        self.start_servers(servers)
        self.require_healthy()

    def migrate_disks(self, binary: Path) -> None:
        """Changes the release of a stopped cluster, whose format version may precede 4."""
        self.binary = binary
        self.require_command("upgrade", "migrate", "--yes")

    def migrate_cluster(self, binary: Path) -> None:
        """Is restart_cluster with migrate_disks during the stop."""
        servers = list(self.processes)
        self.stop_servers(servers, signal.SIGTERM)
        self.migrate_disks(binary)
        self.start_servers(servers)
        self.require_healthy()

    def erase_disk(self, server: int) -> None:
        shutil.rmtree(self.get_disk_path(server))
        self.get_disk_path(server).mkdir()

    def signal_servers(self, servers: Sequence[int], signal_number: int) -> None:
        for server in servers:
            self.processes[server].send_signal(signal_number)

    def stop_servers(self, servers: Sequence[int], signal_number: int = signal.SIGKILL) -> None:
        self.signal_servers(servers, signal_number)
        for server in servers:
            self.processes.pop(server).wait()

    def has_exited(self, server: int) -> bool:
        return self.processes[server].poll() is not None

    def read_log(self, server: int) -> str:
        return (self.directory / f"server{server}.log").read_text()

    def read_audit_entries(self) -> list[JsonObject]:
        return [json.loads(line) for path in self.audit_directory.glob("*.jsonl") for line in path.read_bytes().splitlines()]

    def read_process_counter(self, server: int, file_name: str, field: str) -> int:
        text = Path(f"/proc/{self.processes[server].pid}/{file_name}").read_text()
        return int(re.findall(rf"^{field}:\s*(\d+)", text, re.M)[0])

    def send_request(self, request: Request, server: int = 0, timeout: float = 30) -> Response:
        return send_request(self.get_port(server), request, timeout)

    def require_success(self, request: Request, server: int = 0, timeout: float = 60) -> Response:
        response = self.send_request(request, server, timeout)
        check_setup(response.is_success(), f"{request.method} with key={request.key!r} query={request.query} to succeed", response)
        return response

    def create_bucket(self) -> None:
        self.require_healthy()
        self.require_success(Request("PUT"))

    def put_object(self, key: str, body: bytes, server: int = 0) -> Response:
        return self.require_success(Request("PUT", key, body), server)

    def get_object(self, key: str, server: int = 0) -> Response:
        return self.send_request(Request("GET", key), server)

    def get_objects(self, keys: list[str], server: int = 0) -> dict[str, Response]:
        """Returns the responses by key."""
        return dict(zip(keys, map_concurrently(lambda key: self.get_object(key, server), keys), strict=False))

    def upload_parts(self, key: str, parts: list[bytes]) -> Request:
        """Returns the request that completes the upload."""
        upload_id = self.require_success(Request("POST", key, query={"uploads": ""})).find_all("UploadId")[0]
        requests = [Request("PUT", key, part, {"uploadId": upload_id, "partNumber": number}) for number, part in enumerate(parts, 1)]
        etags = [response.headers["etag"] for response in map_concurrently(self.require_success, requests)]
        return build_completion(key, upload_id, etags)

    def run_bench(self, workload: str, *arguments: object, servers: Sequence[int] | None = None) -> str:
        endpoints = ",".join(f"http://127.0.0.1:{self.get_port(server)}" for server in servers or self.processes)
        return self.require_command("bench", workload, "--endpoint", endpoints, "--bucket", BUCKET, *arguments)

    def load_objects(self, key_count: int, object_size: int | str) -> None:
        """Writes key_count objects below the prefix work/."""
        self.run_bench("get", "--phase", "load", "--prefix", "work", "--keys", key_count, "--size", object_size, "--timeout", "30s")

    def list_keys(self) -> list[str]:
        keys: list[str] = []
        while page := self.require_success(Request("GET", query={"marker": keys[-1] if keys else ""})).find_all("Key"):
            keys += page
        return keys

    def delete_keys(self, keys: list[str]) -> None:
        for start in range(0, len(keys), 1000):
            self.require_success(build_bulk_delete(keys[start : start + 1000]))
