"""A minimal S3 client for one bucket on 127.0.0.1. It never retries."""

import base64
import contextlib
import hashlib
import hmac
import http.client
import re
import secrets
import socket
import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import TypedDict, Unpack, cast
from urllib.parse import quote

ACCESS_KEY, SECRET_KEY = "reproductions", secrets.token_hex(16)
BUCKET = "genomes"
KIB, MIB = 1 << 10, 1 << 20


class Credentials(TypedDict, total=False):
    """Keyword arguments of Request. Without them, it uses the root key."""

    access_key: str
    secret_key: str
    clock_offset: int


@dataclass
class Response:
    status: int  # 0 after a transport error, which body then describes
    headers: Mapping[str, str]  # with case-insensitive names
    body: bytes

    def find_all(self, element: str) -> list[str]:
        return re.findall(f"<{element}>(.*?)</{element}>", self.body.decode(errors="replace"), re.S)

    def is_success(self) -> bool:
        """A copy or completion may report an error in the body of a 200 response."""
        return 200 <= self.status < 300 and b"<Error>" not in self.body[-4096:]

    def is_refusal(self) -> bool:
        is_signature_error = b"SignatureDoesNotMatch" in self.body
        return (400 <= self.status < 500 or self.status == 501) and not is_signature_error

    def __str__(self) -> str:
        if self.status == 0:
            return self.body.decode()
        if not self.is_success():
            return " ".join([str(self.status), *self.find_all("Code")])
        return f"{self.status} {self.body[:24]!r}" if self.body and not self.body.startswith(b"<") else str(self.status)


@dataclass
class Request:
    method: str
    key: str = ""
    body: bytes = b""
    query: Mapping[str, str | int] = field(default_factory=dict)
    headers: dict[str, str] | None = None  # with lower-case names
    access_key: str = ACCESS_KEY
    secret_key: str = SECRET_KEY
    clock_offset: int = 0  # seconds that are added to the signing time

    def encode_head(self, port: int) -> bytes:
        """Returns the request line and the headers, signed with Signature Version 4."""
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() + self.clock_offset))
        path = quote(f"/{BUCKET}/{self.key}" if self.key else f"/{BUCKET}")
        query = "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted(self.query.items()))
        headers = {"host": f"127.0.0.1:{port}", "x-amz-date": timestamp, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}
        headers |= self.headers or {}
        signed_names = sorted(name for name in headers if name == "host" or name.startswith("x-amz-"))
        canonical_request = "\n".join(
            [self.method, path, query, *(f"{name}:{headers[name]}" for name in signed_names), "", ";".join(signed_names), "UNSIGNED-PAYLOAD"]
        )
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        string_to_sign = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical_request.encode()).hexdigest()}"
        signature = f"AWS4{self.secret_key}".encode()
        for message in *scope.split("/"), string_to_sign:
            signature = hmac.digest(signature, message.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={self.access_key}/{scope}, SignedHeaders={';'.join(signed_names)}, Signature={signature.hex()}"
        headers["content-length"] = str(len(self.body))
        request_line = f"{self.method} {path}{'?' if query else ''}{query} HTTP/1.1"
        return "\r\n".join([request_line, *(f"{name}: {value}" for name, value in headers.items()), "", ""]).encode()


def build_bucket_request(method: str, subresource: str, document: str, headers: dict[str, str] | None = None, **credentials: Unpack[Credentials]) -> Request:
    body = document.encode()
    digest = base64.b64encode(hashlib.md5(body).digest()).decode()
    return Request(method, "", body, {subresource: ""}, {"content-md5": digest} | (headers or {}), **credentials)


def build_bulk_delete(keys: Iterable[str], condition: str = "", **credentials: Unpack[Credentials]) -> Request:
    objects = "".join(f"<Object><Key>{key}</Key>{condition}</Object>" for key in keys)
    return build_bucket_request("POST", "delete", f"<Delete>{objects}</Delete>", **credentials)


def build_lifecycle_rule(
    expiration: str = "<Date>2020-01-01T00:00:00Z</Date>", headers: dict[str, str] | None = None, **credentials: Unpack[Credentials]
) -> Request:
    """With the default expiration, the rule deletes every object of the bucket."""
    rule = f"<Rule><ID>expiry</ID><Status>Enabled</Status><Filter></Filter><Expiration>{expiration}</Expiration></Rule>"
    return build_bucket_request("PUT", "lifecycle", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>", headers, **credentials)


def build_completion(key: str, upload_id: str, etags: list[str]) -> Request:
    parts = "".join(f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>" for number, etag in enumerate(etags, 1))
    return Request("POST", key, f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode(), {"uploadId": upload_id})


def open_connection(port: int, timeout: float | None = 30, address: str = "127.0.0.1") -> socket.socket:
    connection = socket.create_connection((address, port), timeout)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def write_request(connection: socket.socket, request: Request) -> None:
    connection.sendall(request.encode_head(connection.getpeername()[1]))
    connection.sendall(request.body)


def read_response(connection: socket.socket, method: str = "GET") -> Response:
    try:
        with http.client.HTTPResponse(connection, method=method) as response:
            response.begin()
            return Response(response.status, cast(Mapping[str, str], response.headers), response.read())
    except (OSError, http.client.HTTPException) as error:
        return Response(0, {}, repr(error).encode())


def send_request(port: int, request: Request, timeout: float = 30) -> Response:
    """As in the AWS SDKs, timeout limits each read, not the whole response."""
    try:
        with open_connection(port, timeout) as connection:
            with contextlib.suppress(ConnectionError):  # A server may respond and close before the body ends.
                write_request(connection, request)
            return read_response(connection, request.method)
    except OSError as error:
        return Response(0, {}, repr(error).encode())


def send_unsigned_get(port: int, target: str, headers: dict[str, str] | None = None, timeout: float = 30) -> Response:
    try:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout)) as connection:
            connection.request("GET", target, headers=headers or {})
            response = connection.getresponse()
            return Response(response.status, cast(Mapping[str, str], response.headers), response.read())
    except (OSError, http.client.HTTPException) as error:
        return Response(0, {}, repr(error).encode())
