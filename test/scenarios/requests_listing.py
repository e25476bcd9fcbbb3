"""Scenarios for the listed clients beside a key that XML cannot represent."""

import os
import subprocess
import sys

from cluster import Cluster, check_result, check_setup, map_concurrently
from host import require_programs
from s3 import ACCESS_KEY, BUCKET, SECRET_KEY, Request

PYARROW_SCRIPT = """
import os, sys, pyarrow.fs as fs
print([entry.path for entry in fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"]).get_file_info(fs.FileSelector(sys.argv[1]))])
"""


def list_failing_clients(cluster: Cluster, expected_names: list[str]) -> dict[str, str]:
    """Returns the error of each client whose listing of run/ lacks one of expected_names."""
    address = f"127.0.0.1:{cluster.get_port(0)}"
    endpoint = f"http://{address}"
    environment = {
        "PATH": os.environ["PATH"],
        "HOME": str(cluster.directory),
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_REGION": "us-east-1",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ENDPOINT_URL": endpoint,
        "RCLONE_S3_ENDPOINT": endpoint,
        "RCLONE_S3_PROVIDER": "Other",
        "RCLONE_S3_ENV_AUTH": "true",
        "MC_HOST_store": f"http://{ACCESS_KEY}:{SECRET_KEY}@{address}",
    }
    commands = {
        "aws": ["aws", "s3", "ls", f"s3://{BUCKET}/run/"],
        "mc": ["mc", "ls", f"store/{BUCKET}/run/"],
        "rclone": ["rclone", "lsf", f":s3:{BUCKET}/run"],
        "s5cmd": ["s5cmd", "--endpoint-url", endpoint, "ls", f"s3://{BUCKET}/run/*.bam"],
        "pyarrow": [sys.executable, "-c", PYARROW_SCRIPT, f"{BUCKET}/run"],
    }
    results = map_concurrently(lambda command: subprocess.run(command, env=environment, capture_output=True, text=True, timeout=90), commands.values())
    return {
        client: f"exit code {result.returncode}: {result.stderr[-200:]}"
        for client, result in zip(commands, results, strict=True)
        if result.returncode or not all(name in result.stdout for name in expected_names)
    }


def test_control_character_blocks_listings(cluster: Cluster) -> None:
    """After a PUT of a key with an escape character, accepted or not, each listed client must still list the ordinary keys."""
    require_programs("aws", "mc", "rclone", "s5cmd")
    cluster.start_cluster(4)
    names = ["a.bam", "z.bam"]
    for name in names:
        cluster.put_object(f"run/{name}", b"data")
    for key, check in ("run/log.txt", check_setup), ("run/log\x1b[0m.txt", check_result):
        response = cluster.send_request(Request("PUT", key, b"data"))
        failures = list_failing_clients(cluster, names)
        check(not failures, f"every client to list {names} after a PUT of key={key!r} got {response}", failures)
