"""Scenarios for packaging/skerry-copy.py."""

import os
import signal
import subprocess
import sys

from cluster import AUXILIARY_SERVER, Cluster, Skip, check_result, check_setup, map_concurrently, wait_until
from host import find_source_file
from manual import write_inventory
from operator_backup import start_stores
from s3 import Request

BACKUP = ("backup", "skerry:genomes", "minio:backup")


def start_script(cluster: Cluster, *arguments: str) -> subprocess.Popen[str]:
    return subprocess.Popen(
        [sys.executable, find_source_file(cluster, "packaging/skerry-copy.py"), *arguments, "--workers", "2"],
        env=os.environ | {"AWS_CONFIG_FILE": str(cluster.directory / "aws.ini"), "AWS_EC2_METADATA_DISABLED": "true"},
        cwd=cluster.directory,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def run_step(cluster: Cluster, *arguments: str) -> tuple[int, str]:
    process = start_script(cluster, *arguments)
    output = process.communicate()[0]
    return process.returncode, output


def require_step(cluster: Cluster, *arguments: str) -> str:
    exit_code, output = run_step(cluster, *arguments)
    check_setup(exit_code == 0, f"{arguments[0]} to succeed", output)
    return output


def count_backed_up_objects(cluster: Cluster, prefix: str) -> int:
    return len(list((cluster.directory / "minio/backup" / prefix).glob("*/xl.meta")))


def test_interrupted_backup_starts_again(cluster: Cluster) -> None:
    """A backup that is repeated after an interruption must not copy the stored objects again."""
    start_stores(cluster)
    for prefix, check in ("complete", check_setup), ("interrupted", check_result):
        map_concurrently(lambda key: cluster.put_object(key, b"data"), [f"{prefix}/{index}" for index in range(500)], 4)
        process = start_script(cluster, *BACKUP)
        if prefix == "interrupted":
            check_setup(wait_until(lambda: count_backed_up_objects(cluster, "interrupted") >= 400, 60, 0.02), "400 copies", "a timeout")
            process.terminate()
        process.communicate()
        stored_count = count_backed_up_objects(cluster, prefix)
        output = require_step(cluster, *BACKUP)
        check("500 copied" not in output, f"no second copy of the {stored_count} stored objects", output)


def test_overlapping_backup_replaces_newer_manifest(cluster: Cluster) -> None:
    """The restore must return what the last backup has copied, also if an earlier run ends after it."""
    start_stores(cluster)
    for prefix, check in ("sequential", check_setup), ("overlapping", check_result):
        map_concurrently(lambda key: cluster.put_object(key, b"old"), [f"{prefix}/{index}" for index in range(200)], 4)
        earlier = start_script(cluster, *BACKUP)
        if prefix == "overlapping":
            check_setup(wait_until(lambda: count_backed_up_objects(cluster, "overlapping") >= 50, 60, 0.02), "50 copies", "a timeout")
            earlier.send_signal(signal.SIGSTOP)
        else:
            earlier.wait()
        keys = [f"{prefix}/0", f"{prefix}/added"]
        for key in keys:
            cluster.put_object(key, b"new")
        later_exit_code, _ = run_step(cluster, *BACKUP)
        earlier.send_signal(signal.SIGCONT)
        earlier.communicate()
        cluster.delete_keys(keys)
        require_step(cluster, "restore", "--time=latest", "minio:backup", "skerry:genomes")
        responses = [cluster.get_object(key) for key in keys]
        check(later_exit_code != 0 or all(response.body == b"new" for response in responses), "b'new' for both keys", list(map(str, responses)))


def test_switch_resurrects_deleted_object(cluster: Cluster) -> None:
    """After "All objects are equal." on the way back, MinIO must not serve an object that was deleted in Skerry."""
    start_stores(cluster)
    cluster.require_success(Request("PUT"), AUXILIARY_SERVER)
    for parent_key, check in ("other", check_setup), ("run", check_result):
        for key in parent_key, "run/sample":  # MinIO still has these objects, which the applications have deleted in Skerry.
            cluster.put_object(key, b"deleted", AUXILIARY_SERVER)
        require_step(cluster, "copy", "--overwrite", "skerry:genomes", "minio:genomes")
        require_step(cluster, "verify", "skerry:genomes", "minio:genomes")
        exit_code, output = run_step(cluster, "switch", "skerry:genomes", "minio:genomes", "--inventory", *write_inventory(cluster, "minio"))
        keys = cluster.require_success(Request("GET"), AUXILIARY_SERVER).find_all("Key")
        check(exit_code != 0 or not keys, "no object in MinIO", f"{keys} after {output!r}")


def test_switch_fails_on_normalized_header(cluster: Cluster) -> None:
    """The migration must end for an object whose header MinIO stores literally and Skerry normalizes."""
    start_stores(cluster)
    cluster.require_success(Request("PUT"), AUXILIARY_SERVER)
    for encoding, cache_control, check in ("gzip", "no-cache", check_setup), ("gzip, aws-chunked", "", check_result):
        for name, value in ("content-encoding", encoding), ("cache-control", cache_control):
            cluster.require_success(Request("PUT", name, b"data", headers={name: value}), AUXILIARY_SERVER)
        require_step(cluster, "copy", "--overwrite", "minio:genomes", "skerry:genomes")
        inventory = write_inventory(cluster, "minio")
        results = [run_step(cluster, "switch", "minio:genomes", "skerry:genomes", "--inventory", *inventory) for _ in range(2)]
        check(any(exit_code == 0 for exit_code, _ in results), "one of two runs to succeed", results[-1])


def test_backup_crashes_with_debian_boto3(cluster: Cluster) -> None:
    """With Debian 12's python3-boto3, one object's header must not prevent the restore of the others. DEBIAN_PYTHONPATH may name unpacked packages."""
    sys.executable, os.environ["PYTHONPATH"] = "/usr/bin/python3", os.environ.get("DEBIAN_PYTHONPATH", "")
    if subprocess.run([sys.executable, "-c", "import boto3"], capture_output=True).returncode != 0:
        raise Skip("python3-boto3 is not installed")
    start_stores(cluster)
    for bucket, value, check in ("control", "Thu, 01 Dec 2033 16:00:00 GMT", check_setup), ("backup", "never", check_result):
        cluster.put_object("other", b"data")
        cluster.require_success(Request("PUT", "sample", b"data", headers={"expires": value}))
        _, backup_output = run_step(cluster, "backup", "skerry:genomes", f"minio:{bucket}")
        cluster.delete_keys(["other"])
        _, restore_output = run_step(cluster, "restore", "--time=latest", f"minio:{bucket}", "skerry:genomes")
        check(cluster.get_object("other").status == 200, "the other object to be restored", (backup_output[-70:], restore_output))
