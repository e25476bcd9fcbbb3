"""Scenarios for packaging/skerry-copy.py."""

import functools
import os
import subprocess
import sys
import threading
from unittest import mock
from urllib.parse import quote

from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, wait_until
from host import build_commit, find_source_file, require_programs
from s3 import ACCESS_KEY, SECRET_KEY, Request, send_unsigned_get


def start_stores(cluster: Cluster) -> None:
    """Starts Skerry and MinIO, and defines the profiles skerry and minio."""
    require_programs("minio")
    cluster.start_cluster(4)
    port = cluster.get_port(AUXILIARY_SERVER)
    variables = {
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": SECRET_KEY,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
        "HOME": str(cluster.directory),
    }
    subprocess.Popen(
        ["minio", "server", "--address", f"127.0.0.1:{port}", cluster.directory / "minio"],
        env=os.environ | variables,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    check_setup(wait_until(lambda: send_unsigned_get(port, "/minio/health/cluster").status == 200, 30), "MinIO to start", "a timeout")
    (cluster.directory / "aws.ini").write_text(
        "".join(
            f"[profile {name}]\nendpoint_url = http://127.0.0.1:{profile_port}\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"
            for name, profile_port in (("skerry", cluster.get_port(0)), ("minio", port))
        )
    )


def run_script(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    variables = {"AWS_CONFIG_FILE": str(cluster.directory / "aws.ini"), "AWS_EC2_METADATA_DISABLED": "true"}
    return subprocess.run(
        [sys.executable, find_source_file(cluster, "packaging/skerry-copy.py"), *arguments, "--workers", "2"],
        env=os.environ | variables,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def test_backup_fails_on_many_metadata_entries(cluster: Cluster) -> None:
    """The backup must copy an object whose metadata is within the limit of 2 KiB."""
    start_stores(cluster)
    for entry_count, check in (50, check_setup), (100, check_result):
        cluster.require_success(Request("PUT", "sample", b"data", headers={f"x-amz-meta-{index}": "v" for index in range(entry_count)}))
        result = run_script(cluster, "backup", "skerry:genomes", "minio:backup")
        check(result.returncode == 0, f"exit code 0 with {entry_count} metadata entries", result.stdout)


def test_backup_fails_on_hot_tagged_key(cluster: Cluster) -> None:
    """The backup must copy one version of a key that clients keep overwriting, also if it has tags."""
    start_stores(cluster)

    def overwrite_key(headers: dict[str, str], stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            cluster.send_request(Request("PUT", "manifest", os.urandom(1000), headers=headers))

    for headers, check in ({}, check_setup), ({"x-amz-tagging": "project=a"}, check_result):
        stop_event = threading.Event()
        for _ in range(4):
            threading.Thread(target=overwrite_key, args=(headers, stop_event), daemon=True).start()
        results = [run_script(cluster, "backup", "skerry:genomes", "minio:backup") for _ in range(3)]
        stop_event.set()
        check(all(result.returncode == 0 for result in results), f"exit code 0 with headers={headers}", [result.stdout for result in results])


def test_restore_drops_invalid_expires(cluster: Cluster) -> None:
    """A restore that exits with 0 must keep every header."""
    start_stores(cluster)
    for value, check in ("Thu, 01 Dec 2033 16:00:00 GMT", check_setup), ("never", check_result):
        cluster.require_success(Request("PUT", "sample", b"data", headers={"expires": value}))
        for arguments in ("backup", "skerry:genomes", "minio:backup"), ("restore", "--time=latest", "minio:backup", "skerry:genomes"):
            result = run_script(cluster, *arguments)
            check_setup(result.returncode == 0, f"{arguments[0]} to succeed", result.stdout)
        actual = cluster.get_object("sample").headers["expires"]
        check(actual == value, f"Expires: {value}", actual)


def test_backup_omits_non_utf8_key(cluster: Cluster) -> None:
    """The backup must copy an object of commit 071869f whose key is not UTF-8, or else exit with 1."""
    mock.patch("s3.quote", functools.partial(quote, errors="surrogateescape")).start()
    new_binary, cluster.binary = cluster.binary, build_commit(cluster, "071869f")
    start_stores(cluster)
    cluster.put_object("caf\u00e9.vcf", b"control")
    cluster.put_object("m\udcfcller.vcf", b"data")  # Latin-1
    cluster.migrate_cluster(new_binary)
    cluster.require_success(Request("GET", "m\udcfcller.vcf"))
    result = run_script(cluster, "backup", "skerry:genomes", "minio:backup")
    check_setup(" copied" in result.stdout, "a copy of the object with a UTF-8 key", result.stdout)
    check_result(result.returncode == 1 or "2 copied" in result.stdout, "two copies or exit code 1", f"exit code {result.returncode}, {result.stdout!r}")
