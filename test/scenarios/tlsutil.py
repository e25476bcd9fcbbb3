"""Certificates and clusters that serve S3 over their own TLS."""

import contextlib
import ssl
from pathlib import Path

from cluster import Cluster, check_setup
from host import require_programs, run_program
from s3 import Request, Response, open_connection, read_response, write_request

SERVER_NAMES = "IP:127.0.0.1,DNS:localhost,DNS:s3.test,DNS:*.s3.test"


def create_certificate(directory: Path, name: str, issuer: str | None, extension: str, not_after: str = "20400101000000Z") -> Path:
    """Writes NAME.key and NAME.crt, and returns the latter. Without issuer, the certificate is self-signed. Needs OpenSSL 3.4."""
    require_programs("openssl")
    issuer_flags = ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"] if issuer else []
    usage = ["keyUsage=keyCertSign"] if "CA:TRUE" in extension else ["basicConstraints=CA:FALSE"]
    run_program(
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-subj",
        f"/CN={name}",
        "-keyout",
        f"{name}.key",
        "-out",
        f"{name}.crt",
        "-not_before",
        "20200101000000Z",
        "-not_after",
        not_after,
        "-addext",
        extension,
        "-addext",
        *usage,
        *issuer_flags,
        cwd=directory,
    )
    return directory / f"{name}.crt"


def create_authority(directory: Path, name: str, issuer: str | None = None, **options: str) -> Path:
    return create_certificate(directory, name, issuer, "basicConstraints=critical,CA:TRUE", **options)


def install_chain(directory: Path, names: list[str]) -> None:
    """Replaces tls.crt and tls.key. names starts with the leaf."""
    (directory / "tls.key").write_bytes((directory / f"{names[0]}.key").read_bytes())
    (directory / "tls.crt").write_bytes(b"".join((directory / f"{name}.crt").read_bytes() for name in names))


def send_tls_request(cluster: Cluster, request: Request, server: int = 0, timeout: float = 30) -> Response:
    context = ssl.create_default_context(cafile=cluster.directory / "root.crt")
    try:
        with context.wrap_socket(open_connection(cluster.get_port(server), timeout), server_hostname="127.0.0.1") as connection:
            with contextlib.suppress(ConnectionError):
                write_request(connection, request)
            return read_response(connection, request.method)
    except OSError as error:
        return Response(0, {}, repr(error).encode())


def start_tls_cluster(cluster: Cluster, server_count: int, extra_config: str = "", disk_count: int = 1, **intermediate_options: str) -> None:
    """The chain is root, intermediate and leaf. extra_config continues the s3 section."""
    s3_config = "s3:\n  tls_certificate: tls.crt\n  tls_key: tls.key\n"
    cluster.initialize_cluster(server_count, disk_count, extra_config=s3_config + extra_config)
    cluster.environment["SSL_CERT_FILE"] = str(create_authority(cluster.directory, "root"))
    create_authority(cluster.directory, "intermediate", "root", **intermediate_options)
    create_certificate(cluster.directory, "leaf", "intermediate", f"subjectAltName={SERVER_NAMES}")
    install_chain(cluster.directory, ["leaf", "intermediate"])
    cluster.start_servers(range(server_count))
    cluster.require_healthy()
    response = send_tls_request(cluster, Request("PUT"))
    check_setup(response.is_success(), "CreateBucket over TLS to succeed", response)
