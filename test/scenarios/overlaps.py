"""Scenarios for runs of skerry-copy that outlast a later one, with the script's real waiting times."""

import contextlib
import threading
from collections.abc import Iterator

from cluster import Cluster, check_result, check_setup
from host import require_programs
from inventories import delay_requests, start_step
from manual import extract_commands, run_commands, start_minio, write_inventory
from s3 import Request, send_request

BUCKETS = "minio:genomes", "skerry:genomes"
DESTINATION_LISTING = b"GET /genomes?list-type=2&prefix=&"


def run_step(cluster: Cluster, heading: str) -> None:
    result = run_commands(cluster, extract_commands(cluster, "migration.md", heading))
    check_setup(result.returncode == 0, f"the step {heading} to succeed", result.stderr[-300:])


def start_migration(cluster: Cluster) -> None:
    """Leaves two objects that are still to be copied."""
    require_programs("minio")
    cluster.start_cluster(4)
    minio_port = start_minio(cluster)
    run_step(cluster, "Copy")
    for key in "manifest", "obsolete":
        check_setup(send_request(minio_port, Request("PUT", key, b"old")).is_success(), "a PUT to MinIO", "an error")


@contextlib.contextmanager
def outlast_switch(cluster: Cluster, request_prefix: bytes, *arguments: str) -> Iterator[None]:
    """Delays a run at a request until the body has switched and the applications have written, and checks that their changes remain."""
    is_delayed, is_released = threading.Event(), threading.Event()
    with delay_requests(cluster.get_port(0), request_prefix, is_delayed, is_released) as proxy_port:
        process = start_step(cluster, 0, proxy_port, *arguments)
        check_setup(is_delayed.wait(60), f"the request {request_prefix!r}", "none")
        yield
        for key in "manifest", "result":
            cluster.put_object(key, b"only copy")
        cluster.require_success(Request("DELETE", "obsolete"))
        is_released.set()
        process.wait(90)
    responses = cluster.get_objects(["manifest", "result", "obsolete"])
    is_unchanged = responses["manifest"].body == responses["result"].body == b"only copy" and responses["obsolete"].status == 404
    description = ", ".join(f"{key}: {response}" for key, response in responses.items())
    check_result(is_unchanged and process.returncode == 1, "the applications' changes and exit code 1", f"{description}; exit code {process.returncode}")


def test_overlapping_switch_deletes_new_objects(cluster: Cluster) -> None:
    """A `switch` that outlasts a second one must not change the destination."""
    start_migration(cluster)
    with outlast_switch(cluster, DESTINATION_LISTING, "switch", *BUCKETS, "--inventory", *write_inventory(cluster)):
        run_step(cluster, "Switch")


def check_outlasting_copy(cluster: Cluster, request_prefix: bytes) -> None:
    start_migration(cluster)
    with outlast_switch(cluster, request_prefix, "copy", *BUCKETS):
        run_step(cluster, "Copy")
        write_inventory(cluster)
        run_step(cluster, "Switch")


def test_second_copy_conceals_running_copy(cluster: Cluster) -> None:
    """A `copy` that outlasts a second one and the switch must not change the destination."""
    check_outlasting_copy(cluster, DESTINATION_LISTING)


def test_delayed_upload_of_copy_restores_deleted_object(cluster: Cluster) -> None:
    """A PUT of a `copy` that arrives after the switch must not recreate an object that the applications have deleted."""
    check_outlasting_copy(cluster, b"PUT /genomes/obsolete")
