"""Single HTTP and S3 requests."""

import hashlib
import hmac
import http.client
import time
import urllib.parse
from collections.abc import Mapping

from processes import BenchmarkError

Body = bytes | memoryview | str | None
Reply = tuple[http.client.HTTPResponse, str]


def send_http_request(
    address: str, method: str, target: str, body: Body = None, headers: Mapping[str, str] | None = None, timeout_seconds: float = 60
) -> Reply:
    connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
    try:
        connection.request(method, target, body, headers or {})
        response = connection.getresponse()
        return response, response.read().decode()
    finally:
        connection.close()


def send_signed_request(
    address: str, access_key: str, secret_key: str, method: str, path: str, parameters: Mapping[str, object] | None = None, body: Body = b""
) -> Reply:
    """Sends a request with a SigV4 signature, and raises BenchmarkError if it is refused. path must need no escaping."""
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    query = urllib.parse.urlencode(sorted((parameters or {}).items()), quote_via=urllib.parse.quote)
    headers = {"host": address, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
    header_names, scope = ";".join(headers), f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    canonical_request = "\n".join([method, path, query, *map(":".join, headers.items()), "", header_names, "UNSIGNED-PAYLOAD"])
    string_to_sign = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical_request.encode()).hexdigest()}"
    signature = f"AWS4{secret_key}".encode()
    for message in *scope.split("/"), string_to_sign:
        signature = hmac.digest(signature, message.encode(), "sha256")
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={access_key}/{scope}, SignedHeaders={header_names}, Signature={signature.hex()}"
    response, content = send_http_request(address, method, f"{path}?{query}".rstrip("?"), body, headers)
    if response.status >= 300 or "<Error>" in content:
        raise BenchmarkError(f"{method} {path}: status {response.status}: {content[:300]}")
    return response, content
