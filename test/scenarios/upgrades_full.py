"""Rebuilds of full sets, also after an upgrade from commit 071869f, and a migration."""

import signal
import time
from pathlib import Path

from cluster import Check, Cluster, check_result, check_setup, count_responses, wait_until
from disks import describe_status, destroy_on_filesystems, fill_cluster, put_batch, start_on_filesystems
from host import build_commit, require_programs, run_program
from manual import run_commands, start_minio
from s3 import Request, send_request

DISK_SIZE_MIB = 80


def replace_filesystem(cluster: Cluster, server: int, size_mib: int) -> None:
    path = cluster.get_disk_path(server)
    run_program("umount", "--lazy", path)
    time.sleep(2)
    run_program("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path)
    cluster.require_command("disk", "replace", f"server{server}", path)


def is_set_complete(cluster: Cluster) -> bool:
    return "4/4     4/4" in cluster.require_command("status")


def replace_disk_of_full_set(cluster: Cluster, filling_binary: Path, rebuilding_binary: Path) -> list[str]:
    """Fills 4 disks, restarts their servers, and replaces the disk of server2 by one of the same size. Returns the keys."""
    cluster.binary = filling_binary
    start_on_filesystems(cluster, [DISK_SIZE_MIB] * 4, parity=1)
    keys = fill_cluster(cluster, 8000, metadata_size=400, key_size=200)
    cluster.stop_servers(range(4), signal.SIGTERM)
    cluster.migrate_disks(rebuilding_binary)
    for server in range(4):
        cluster.start_server(server)
        time.sleep(3)
    replace_filesystem(cluster, 2, DISK_SIZE_MIB)
    return keys


def check_rebuild_of_full_set(cluster: Cluster, check: Check, filling_binary: Path, rebuilding_binary: Path) -> None:
    keys = replace_disk_of_full_set(cluster, filling_binary, rebuilding_binary)
    if wait_until(lambda: is_set_complete(cluster), 40, 1):
        destroy_on_filesystems(cluster)
        return
    healing = [line for line in cluster.require_command("heal").splitlines() if line.startswith("Healing")]
    cluster.require_command("cluster", "add", "--servers", 4, "--yes")
    cluster.start_servers(range(4, 8))
    check(
        wait_until(cluster.is_healthy, 40, 1),
        f"a replacement of the same size to receive all {len(keys)} objects, at the latest after a growth",
        f"{healing}; 40 s after `cluster add`: {describe_status(cluster)}; move: {cluster.get_status()['layout'].get('cause')}",
    )


def test_upgraded_full_set_cannot_rebuild(cluster: Cluster) -> None:
    """A set that commit 071869f has filled must rebuild a disk of the same size. The control fills it after the upgrade."""
    current_binary, previous_binary = cluster.binary, build_commit(cluster, "071869f")
    check_rebuild_of_full_set(cluster, check_setup, current_binary, current_binary)
    check_rebuild_of_full_set(cluster, check_result, previous_binary, current_binary)


def test_upgraded_full_set_replacement_lacks_shards(cluster: Cluster) -> None:
    """A replacement of the same size receives every shard of a set that commit 071869f has filled. The control fills it after the upgrade."""
    current_binary, previous_binary = cluster.binary, build_commit(cluster, "071869f")
    for check, filling_binary in (check_setup, current_binary), (check_result, previous_binary):
        replace_disk_of_full_set(cluster, filling_binary, current_binary)
        is_complete = wait_until(lambda: is_set_complete(cluster), 30, 1)
        check(is_complete, "4 complete disks within 30 s of the replacement", f"{describe_status(cluster)}; {cluster.list_disks()[2]['heal']}")
        destroy_on_filesystems(cluster)


def test_growth_waits_for_rebuild_without_space(cluster: Cluster) -> None:
    """A growth must relieve a set whose smallest disk is full, also after that disk was replaced. The control keeps the disk."""
    for check, is_replaced in (check_setup, False), (check_result, True):
        start_on_filesystems(cluster, [200, 200, 200, DISK_SIZE_MIB], parity=1, extra_config="heal: {garbage_grace: 2s}\n")
        responses = count_responses(put_batch(cluster, 2800, 50_000).values())
        check_setup(responses == {"200": 2800}, "2800 successful PUTs", responses)
        if is_replaced:
            replace_filesystem(cluster, 3, DISK_SIZE_MIB)
            time.sleep(10)
        cluster.require_command("cluster", "add", "--servers", 4, "--yes")
        cluster.start_servers(range(4, 8))
        is_healthy = wait_until(cluster.is_healthy, 80, 1)
        check(is_healthy, "a healthy cluster 80 s after the growth", f"{describe_status(cluster)}; move: {cluster.get_status()['layout'].get('cause')}")
        cluster.stop_servers(range(4, 8))
        destroy_on_filesystems(cluster)


def test_metadata_name_stops_migration(cluster: Cluster) -> None:
    """One object whose metadata name is no XML name must not stop the migration of its bucket. The control's name is an XML name."""
    require_programs("minio")
    cluster.start_cluster(4)
    minio_port = start_minio(cluster)
    for check, name in (check_setup, "gc-percent"), (check_result, "gc%"):
        for key, headers in (f"{name}-plain", {}), (f"{name}-annotated", {f"x-amz-meta-{name}": "41"}):
            response = send_request(minio_port, Request("PUT", key, b"reads", headers=headers))
            check_setup(response.is_success(), "MinIO to accept the object", response)
        result = run_commands(cluster, "skerry-copy copy minio:genomes skerry:genomes")
        check(
            cluster.get_object(f"{name}-plain").body == b"reads",
            "a copy of the object without metadata",
            f"exit code {result.returncode}: {result.stderr[-300:]}",
        )
