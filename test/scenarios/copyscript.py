"""Defines the command skerry-copy and its AWS profiles for the commands of the manual."""

import contextlib
import socket
import threading
import time
from collections.abc import Iterator

from cluster import AUXILIARY_SERVER, Cluster
from host import find_source_file
from s3 import ACCESS_KEY, SECRET_KEY

BYTES_PER_SECOND = {"30Mi": 30 << 20, "10Ki": 10 << 10}


def relay_bytes(source: socket.socket, destination: socket.socket, bytes_per_second: int | None) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(min(1 << 20, (bytes_per_second or 1 << 30) // 10)):
            if bytes_per_second:
                time.sleep(len(data) / bytes_per_second)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def limit_downloads(port: int, bytes_per_second: int) -> Iterator[int]:
    """Yields the port of a proxy that limits the rate of the responses from port."""

    def accept_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                server = socket.create_connection(("127.0.0.1", port))
                for arguments in (client, server, None), (server, client, bytes_per_second):
                    threading.Thread(target=relay_bytes, args=arguments, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        yield listener.getsockname()[1]


@contextlib.contextmanager
def define_copy_script(cluster: Cluster, environment: dict[str, str]) -> Iterator[str]:
    """Yields shell code. A proxy applies the rate RCLONE_BWLIMIT of environment."""
    profiles = ""
    with contextlib.ExitStack() as stack:
        for name, server in ("skerry", 0), ("minio", AUXILIARY_SERVER), ("backup", AUXILIARY_SERVER):
            port = cluster.get_port(server)
            if limit := environment.get("RCLONE_BWLIMIT"):
                port = stack.enter_context(limit_downloads(port, BYTES_PER_SECOND[limit]))
            profiles += f"[profile {name}]\nendpoint_url = http://127.0.0.1:{port}\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"
        (cluster.directory / ".aws").mkdir(exist_ok=True)
        (cluster.directory / ".aws/config").write_text(profiles)
        yield f'skerry-copy() {{ python3 {find_source_file(cluster, "packaging/README.md").resolve().with_name("skerry-copy.py")} "$@"; }}\n'
