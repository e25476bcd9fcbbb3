"""Scenarios that adapt public bug reports about other object stores."""

import collections
import functools
import os
import random
import re
import socket
import time
from unittest import mock
from urllib.parse import quote

from cluster import Cluster, check_result, check_setup, count_responses, map_concurrently, measure_seconds
from host import require_programs
from manual import extract_commands, run_commands, start_minio
from s3 import KIB, MIB, Request, Response, open_connection, read_response, send_request, write_request


def decode_character_references(text: str) -> str:
    return re.sub(r"&#(x?)(\w+);", lambda match: chr(int(match[2], 16 if match[1] else 10)), text)


def list_keys_by_next_marker(cluster: Cluster, prefix: str) -> list[str] | None:
    """Paginates ListObjects without encoding-type. Returns None if the server refuses a page."""
    keys: list[str]
    keys, marker = [], ""
    while True:
        response = cluster.send_request(Request("GET", query={"prefix": prefix, "marker": marker}))
        if response.is_refusal():
            return None
        check_setup(response.is_success(), f"ListObjects with marker={marker!r} to succeed", response)
        keys += map(decode_character_references, response.find_all("Key"))
        if response.find_all("IsTruncated") == ["false"]:
            return keys
        marker = decode_character_references(response.find_all("NextMarker")[0])


def test_marker_skips_keys(cluster: Cluster) -> None:
    """ListObjects must return every ordinary key, or an error, if the last key of a page contains a control character."""
    cluster.start_cluster(4)

    def count_omitted_keys(prefix: str, boundary_name: str) -> int:
        keys = [f"{prefix}a{index:03}" for index in range(999)] + [f"{prefix}b{index:03}" for index in range(500)]
        map_concurrently(lambda key: cluster.put_object(key, b"data"), [*keys, prefix + boundary_name])
        listed_keys = list_keys_by_next_marker(cluster, prefix)
        return 0 if listed_keys is None else len(set(keys) - set(listed_keys))

    omitted_count = count_omitted_keys("printable/", "b-")
    check_setup(omitted_count == 0, "a complete listing without a control character", f"{omitted_count} omitted keys")
    omitted_count = count_omitted_keys("unprintable/", "b\x1b")
    check_result(omitted_count == 0, "all 1499 ordinary keys", f"{omitted_count} are omitted, and the last page has IsTruncated=false")


def test_backup_deletes_unlisted_objects(cluster: Cluster) -> None:
    """If the step Back up of backup.md exits with 0, the backup must have every object, also if one prefix contains a control character."""
    require_programs("minio", "rclone")
    backup_commands = extract_commands(cluster, "backup.md", "Back up")
    cluster.start_cluster(4)
    backup_port = start_minio(cluster)
    keys = [f"a{index:03}" for index in range(999)] + [f"b{index:03}" for index in range(100)]
    map_concurrently(lambda key: cluster.put_object(key, b"data"), keys)

    def count_missing_objects() -> int:
        statuses = map_concurrently(lambda key: send_request(backup_port, Request("HEAD", key)).status, keys)
        check_setup(set(statuses) <= {200, 404}, "200 or 404 for each HEAD in the backup", set(statuses))
        return statuses.count(404)

    backup = run_commands(cluster, backup_commands)
    check_setup(backup.returncode == 0 and count_missing_objects() == 0, "a complete first backup", backup.stderr[-300:])
    keys.append("b\x1b/sample")  # Its common prefix is the last entry of the first page.
    cluster.put_object(keys[-1], b"data")
    backup = run_commands(cluster, backup_commands)
    missing_count = count_missing_objects()
    check_result(
        missing_count == 0 or backup.returncode != 0,
        "a complete second backup, or an exit code other than 0",
        f"exit code 0, with {missing_count} of {len(keys)} objects absent from the backup",
    )


def test_invalid_utf8_key(cluster: Cluster) -> None:
    """A key that is not valid UTF-8 must be refused, or the step Back up of backup.md must copy its object or fail."""
    require_programs("minio", "rclone")
    backup_commands = extract_commands(cluster, "backup.md", "Back up")
    cluster.start_cluster(4)
    backup_port = start_minio(cluster)

    def count_objects(port: int) -> int:
        response = send_request(port, Request("GET", query={"encoding-type": "url"}))
        check_setup(response.is_success(), f"ListObjects on port={port} to succeed", response)
        return sum(not key.startswith(".skerry-backup") for key in response.find_all("Key"))  # skerry-copy keeps its manifest there.

    def upload_and_back_up(encoding: str) -> int:
        """Sends a PUT whose key is percent-encoded from encoding. Returns the exit code of the backup."""
        with mock.patch("s3.quote", functools.partial(quote, encoding=encoding)):
            response = cluster.send_request(Request("PUT", "données/sample", b"data"))
        check_setup(response.is_success() or response.is_refusal(), f"200 or a refusal with encoding={encoding}", response)
        return run_commands(cluster, backup_commands).returncode

    exit_code = upload_and_back_up("utf-8")
    check_setup(exit_code == 0 and count_objects(backup_port) == 1, "a backup of the key in UTF-8", f"exit code {exit_code}")
    exit_code = upload_and_back_up("latin-1")
    stored_count, backup_count = count_objects(cluster.get_port(0)), count_objects(backup_port)
    check_result(
        backup_count == stored_count or exit_code != 0,
        "a refused upload, a complete backup, or an exit code other than 0",
        f"exit code 0, with {backup_count} of {stored_count} objects in the backup",
    )


def test_sparse_part_numbers(cluster: Cluster) -> None:
    """GetObject with each partNumber that GetObjectAttributes lists must return that part, also if the upload skipped numbers."""
    cluster.start_cluster(4)
    bodies = [os.urandom(size) for size in (5 * MIB, 6 * MIB, KIB)]

    def list_mismatches(key: str, part_numbers: list[int]) -> list[str]:
        upload_id = cluster.require_success(Request("POST", key, query={"uploads": ""})).find_all("UploadId")[0]
        elements = ""
        for part_number, body in zip(part_numbers, bodies, strict=False):
            response = cluster.require_success(Request("PUT", key, body, {"uploadId": upload_id, "partNumber": part_number}))
            elements += f"<Part><PartNumber>{part_number}</PartNumber><ETag>{response.headers['etag']}</ETag></Part>"
        document = f"<CompleteMultipartUpload>{elements}</CompleteMultipartUpload>"
        cluster.require_success(Request("POST", key, document.encode(), {"uploadId": upload_id}))
        check_setup(cluster.get_object(key).body == b"".join(bodies), f"the concatenated parts in key={key}", "other bytes")
        attributes = cluster.require_success(Request("GET", key, query={"attributes": ""}, headers={"x-amz-object-attributes": "ObjectParts"}))
        listed_numbers = attributes.find_all("PartNumber")
        check_setup(len(listed_numbers) == len(bodies), f"{len(bodies)} listed parts", listed_numbers)
        responses = [cluster.send_request(Request("GET", key, query={"partNumber": number})) for number in listed_numbers]
        return [
            f"partNumber={number} of {len(body)} bytes: "
            + (f"{response.status} with {len(response.body)} other bytes" if response.is_success() else str(response))
            for number, body, response in zip(listed_numbers, bodies, responses, strict=False)
            if response.body != body
        ]

    mismatches = list_mismatches("consecutive", [1, 2, 3])
    check_setup(not mismatches, "the bytes of each part with consecutive numbers", mismatches)
    mismatches = list_mismatches("sparse", [1, 3, 7])
    check_result(not mismatches, "the bytes of each listed part", mismatches)


def test_refused_499_applies(cluster: Cluster) -> None:
    """A PUT that gets a 4xx response must not apply, also if its client half-closes the connection after the request.

    The half-close must arrive during the commit, so its delay varies from 0 to the median latency of a PUT."""
    cluster.start_cluster(4)
    keys = [f"manifest{index}" for index in range(400)]
    median_seconds = sorted(measure_seconds(cluster.put_object, key, b"acknowledged") for key in keys)[len(keys) // 2]

    def overwrite_and_half_close(key: str) -> Response:
        with open_connection(cluster.get_port(0)) as connection:
            write_request(connection, Request("PUT", key, b"overwritten"))
            time.sleep(random.uniform(0, median_seconds))
            connection.shutdown(socket.SHUT_WR)
            return read_response(connection)

    responses = {key: overwrite_and_half_close(key) for key in keys}
    refused_keys = [key for key, response in responses.items() if response.is_refusal()]
    stored = cluster.get_objects(refused_keys)
    check_setup(all(response.status == 200 for response in stored.values()), "200 for every GET", count_responses(stored.values()))
    applied_counts = collections.Counter(str(responses[key]) for key in refused_keys if stored[key].body != b"acknowledged")
    check_result(not applied_counts, f"none of the {len(refused_keys)} PUTs with a 4xx response to apply", f"applied: {dict(applied_counts)}")
