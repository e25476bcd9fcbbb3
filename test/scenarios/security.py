"""Scenarios about access keys, policies, the audit log and encryption."""

import base64
import contextlib
import hmac
import json
import os
import re
import signal
import time
from pathlib import Path
from urllib.parse import quote

from cluster import Cluster, check_result, check_setup, parse_credentials, wait_until
from host import build_fault_binary, enter_mount_namespace, require_programs, run_program
from s3 import ACCESS_KEY, BUCKET, KIB, SECRET_KEY, Request, build_lifecycle_rule, send_unsigned_get

BUCKET_ARN = f"arn:aws:s3:::{BUCKET}"


def test_frozen_revoked_key(cluster: Cluster) -> None:
    """A server that was frozen with its clock must refuse a key that was revoked 10 s before it resumed."""
    server = 7
    fault_binary = build_fault_binary(cluster)
    cluster.initialize_cluster(8)
    cluster.start_servers(range(server))
    cluster.start_server(server, binary=fault_binary, variables={"SKERRY_TEST_INJECTION_PATH": str(cluster.directory / "injection")})
    cluster.create_bucket()
    cluster.put_object("patient.vcf", b"original")
    credentials = cluster.create_key("--role", "read-write")
    cluster.require_success(Request("GET", "patient.vcf", **credentials), server)

    request_path = cluster.directory / "injection.request"
    request_path.write_text('{"Freezes": true}')
    check_setup(wait_until(lambda: not request_path.exists(), 3, 0.01), f"server{server} to freeze", "the request is pending")
    cluster.require_command("key", "revoke", credentials["access_key"])
    time.sleep(10)
    cluster.signal_servers([server], signal.SIGCONT)
    resume_time, last_success_seconds = time.monotonic(), {}
    while (elapsed_seconds := time.monotonic() - resume_time) < 5:
        for request in Request("GET", "patient.vcf", **credentials), Request("PUT", "patient.vcf", b"modified", **credentials):
            if cluster.send_request(request, server).is_success():
                last_success_seconds[request.method] = round(elapsed_seconds, 2)
        time.sleep(0.05)
    check_result(not last_success_seconds, "no successful request with the revoked key", f"last success, in seconds after the resume: {last_success_seconds}")


def write_policy(cluster: Cluster, denied_action: str, denied_resource: str | list[str]) -> Path:
    """Returns the path of a policy that allows everything else in the bucket."""
    path = cluster.directory / "policy.json"
    path.write_text(
        json.dumps(
            {
                "Version": "2012-10-17",
                "Statement": [
                    {"Effect": "Allow", "Action": "s3:*", "Resource": [BUCKET_ARN, f"{BUCKET_ARN}/*"]},
                    {"Effect": "Deny", "Action": denied_action, "Resource": denied_resource},
                ],
            }
        )
    )
    return path


def test_lifecycle_overrides_deny(cluster: Cluster) -> None:
    """A key whose policy denies every action on raw/* must not delete raw/ through a lifecycle rule."""
    cluster.start_cluster(4)
    cluster.put_object("raw/sample", b"data")
    credentials = cluster.create_key("--policy", write_policy(cluster, "s3:*", f"{BUCKET_ARN}/raw/*"))
    deletion = cluster.send_request(Request("DELETE", "raw/sample", **credentials))
    check_setup(deletion.status == 403, "403 for DELETE", deletion)
    response = cluster.send_request(build_lifecycle_rule(**credentials))
    check_setup(response.is_success() or response.is_refusal(), "the rule to be accepted or refused", response)
    is_deleted = response.is_success() and wait_until(lambda: cluster.get_object("raw/sample").status == 404, 60)
    check_result(not is_deleted, "raw/sample to remain", "the rule was accepted and deleted it")


def test_ineffective_deny(cluster: Cluster) -> None:
    """A Deny of s3:Delete* on a bucket without /* protects no object, as in IAM.

    `key create` must refuse it, as it does for s3:DeleteObject, or warn on standard error."""
    cluster.start_cluster(4)
    cluster.put_object("key", b"data")
    control, creation = (
        cluster.run_command("key", "create", "--json", "--policy", write_policy(cluster, "s3:Delete*", resources))
        for resources in ([BUCKET_ARN, f"{BUCKET_ARN}/*"], [BUCKET_ARN])
    )
    check_setup(control.returncode == 0, "the policy with /* to be accepted", control.stderr[-300:])
    has_warning = len(creation.stderr.splitlines()) > len(control.stderr.splitlines())
    if creation.returncode == 0 and not has_warning:
        response = cluster.send_request(Request("DELETE", "key", **parse_credentials(creation.stdout)))
        check_result(response.status == 403, "a refusal of the policy, a warning, or 403 for DELETE", f"no warning, and {response} for DELETE")


def test_presigned_listing_prefix(cluster: Cluster) -> None:
    """A listing that boto3 presigns by default for one prefix must not list another. Signature Version 2 does not sign the prefix."""
    cluster.start_cluster(4)
    cluster.require_success(Request("PUT", "private/patient", b"data", headers={"x-amz-meta-donor": "donor-17"}))
    expires = int(time.time()) + 3600
    signature = base64.b64encode(hmac.digest(SECRET_KEY.encode(), f"GET\n\n\n{expires}\n/{BUCKET}/".encode(), "sha1"))
    target = f"/{BUCKET}?list-type=2&prefix=shared%2F&AWSAccessKeyId={ACCESS_KEY}&Signature={quote(signature, safe='')}&Expires={expires}"
    response = send_unsigned_get(cluster.get_port(0), target.replace("prefix=shared", "prefix=private") + "&metadata=true")
    if not response.is_success():
        response = send_unsigned_get(cluster.get_port(0), target.replace("prefix=shared", "prefix=private"))
    revealed = [text for text in ("private/patient", "donor-17") if text.encode() in response.body]
    check_result(not revealed, "no key or metadata of another prefix from the edited URL", f"{response} with {revealed}")


def test_revoked_key_has_no_owner(cluster: Cluster) -> None:
    """The description of a revoked key must be in the key list or the audit log, also without the audit line of its creation."""
    description = "variant-calling-team"
    cluster.start_cluster(4)
    credentials = cluster.create_key("--role", "read-only", "--description", description)
    cluster.put_object("sample.bam", b"reads")
    with cluster.config_path.open("a") as config:
        config.write(cluster.audit_config)
    cluster.restart_cluster()
    cluster.require_success(Request("GET", "sample.bam", **credentials))
    cluster.require_command("key", "revoke", credentials["access_key"])
    time.sleep(1)
    entries = cluster.read_audit_entries()
    check_setup(any(entry["operation"] == "GetObject" for entry in entries), "an audit line of the read", f"{len(entries)} other lines")
    usage = cluster.run_command("key", "list", "--help")
    flags = re.findall(r"--(?:all|[\w-]*revoked)\b", usage.stdout + usage.stderr)[:1]  # The list may show revoked keys only on request.
    key_list = cluster.require_command("key", "list", "--json", *flags)
    check_result(description in key_list + json.dumps(entries), "the description of the reader's key", "only its ID")


def test_audit_unsigned_requests(cluster: Cluster) -> None:
    """3,000 unsigned requests must not displace the history from an audit log that has room for 380,000 ordinary lines."""
    cluster.start_cluster(4, extra_config=cluster.audit_config)
    cluster.put_object("evidence", b"data")
    text = "<" * 1100
    target = f"/{text}/{text}?prefix={text}&uploadId={text}&partNumber={text}"
    for _ in range(3000):
        response = send_unsigned_get(cluster.get_port(0), target, {"Range": text, "x-amz-copy-source": text, "x-amz-copy-source-range": text})
        check_setup(response.status >= 400, "an error status for an unsigned request", response)
        time.sleep(0.002)
    time.sleep(1)
    entries = cluster.read_audit_entries()
    check_result(any(entry.get("key") == "evidence" for entry in entries), "the line of the signed PUT", f"only {len(entries)} other lines")


def test_audit_file_shipped(cluster: Cluster) -> None:
    """After the current audit file is moved to another system, later requests must be logged or counted as dropped."""
    request_count = 100
    cluster.start_cluster(4, extra_config=cluster.audit_config)
    cluster.put_object("key", b"data")
    time.sleep(0.5)
    (cluster.audit_directory / "server0.jsonl").unlink()  # as `rsync --remove-source-files` does
    time.sleep(2)
    for _ in range(request_count):
        cluster.require_success(Request("GET", "key"))
    time.sleep(2)
    logged_count = sum(entry["operation"] == "GetObject" for entry in cluster.read_audit_entries())
    dropped_count = cluster.sum_metric("skerry_audit_dropped_lines_total")
    check_result(
        logged_count + dropped_count >= request_count,
        f"{request_count} requests logged or counted as dropped",
        f"{logged_count} logged, {dropped_count:.0f} counted",
    )


def test_retired_key_remains(cluster: Cluster) -> None:
    """A disk that is removed after a rotation must not hold its data key wrapped under the retired encryption key."""
    require_programs("mkfs.xfs", "mkfs.ext4")
    enter_mount_namespace()
    images = {0: cluster.directory.parent / "xfs", 1: cluster.directory.parent / "ext4"}
    for server, image in images.items():
        cluster.get_disk_path(server).mkdir(parents=True)
        run_program("truncate", "--size", "400M", image)
        run_program(f"mkfs.{image.name}", "-q", image)
        run_program("mount", "-o", "loop", image, cluster.get_disk_path(server))

    def read_identity(server: int) -> bytes:
        return (cluster.get_disk_path(server) / "identity").read_bytes()

    cluster.start_cluster(4)
    old_identities = {server: read_identity(server) for server in images}
    for arguments in ["rotate", "encryption-key"], ["retire"]:
        cluster.require_command("secret", *arguments)
        cluster.restart_cluster()
    for index in range(200):
        cluster.put_object(f"later/{index}", os.urandom(100 * KIB))
    cluster.stop_servers(range(4), signal.SIGTERM)
    for server in images:
        check_setup(read_identity(server) != old_identities[server], f"a new identity file on server{server}", "it is unchanged")
        run_program("umount", cluster.get_disk_path(server))
    filesystems = [image.name for server, image in images.items() if old_identities[server] in image.read_bytes()]
    check_result(not filesystems, "no copy of the previous identity file on the device", f"found on {filesystems}")


def test_deleted_small_object_stays_on_disk(cluster: Cluster) -> None:
    """The content of a deleted object must leave the files of an idle disk within `erasure_limit`, also if it is small. The control has 1 MiB."""
    cluster.environment["SKERRY_ENCRYPTION"] = "false"
    cluster.start_cluster(4, extra_config="heal: {garbage_grace: 1s, tombstone_age: 5s, erasure_limit: 20s}\n")

    def count_files_with(marker: bytes) -> int:
        file_count = 0
        for path in cluster.directory.glob("server*/disk0/**/*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                file_count += marker in path.read_bytes()
        return file_count

    for size, check in (1024 * KIB, check_setup), (KIB, check_result):
        marker = os.urandom(32)
        cluster.put_object("patient.vcf", marker * (size // len(marker)))
        check_setup(count_files_with(marker), "the content in a file", "none")
        cluster.delete_keys(["patient.vcf"])
        check(wait_until(lambda: not count_files_with(marker), 60, 2), f"no content of {size=} after 60 s", f"{count_files_with(marker)} files")


def test_rotated_root_key_outlasts_retirement(cluster: Cluster) -> None:
    """The previous root key must be refused 3 s after `secret retire`, as a revoked key is. The control follows a further restart."""
    cluster.start_cluster(4)
    cluster.require_command("secret", "rotate", "root-key")
    for name in "SKERRY_ACCESS_KEY", "SKERRY_SECRET_KEY":
        del cluster.environment[name]
    cluster.restart_cluster()
    cluster.require_command("secret", "retire")
    time.sleep(4)
    response = cluster.send_request(Request("GET"))
    cluster.restart_cluster()
    control = cluster.send_request(Request("GET"))
    check_setup(control.status == 403, "403 after the second restart", control)
    check_result(response.status == 403, "403 after `secret retire`", response)
