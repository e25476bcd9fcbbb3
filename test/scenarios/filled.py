"""Scenarios for the restart of a full set."""

import signal
import time
from pathlib import Path

import disks
from cluster import Cluster, check_result, wait_until
from host import build_commit, enter_mount_namespace, run_program
from s3 import KIB, Request


def check_recovery(cluster: Cluster, keys: list[str]) -> None:
    def describe() -> str:
        return f"free={[disks.get_free_mib(cluster, s) for s in range(4)]} {disks.describe_status(cluster)} {cluster.read_log(0)[-1200:]}"

    check_result(wait_until(lambda: cluster.get_object(keys[-1]).status == 200, 60, 1), "a read after the restart", describe())
    start, retry_count = time.time(), 0
    for index in range(0, len(keys), 200):
        batch, deadline = keys[index : index + 200], time.time() + 60
        while disks.count_deleted_keys(cluster, batch) != len(batch):
            retry_count += 1
            if time.time() > deadline:
                check_result(False, f"deletion of key {index} of {len(keys)}", describe())
            time.sleep(1)
    check_result(wait_until(lambda: cluster.send_request(Request("PUT", "new", bytes(100 * KIB))).is_success(), 90, 1), "a new PUT", describe())
    check_result(cluster.wait_until_healthy(70), "a healthy cluster", describe())
    print(
        f"keys={len(keys)} retry_count={retry_count} seconds={time.time() - start:.0f} rebuilds={cluster.read_log(0).count('rebuilding the index')}",
        describe()[:90],
        flush=True,
    )


def fill_and_restart(cluster: Cluster, binary: Path, object_size: int, **options: int) -> None:
    current, cluster.binary = cluster.binary, binary
    disks.start_on_filesystems(cluster, [160] * 4, parity=1, extra_config="heal:\n  tombstone_age: 20s\n  garbage_grace: 2s\n")
    keys = disks.fill_cluster(cluster, object_size, **options)
    print("filled", [disks.get_free_mib(cluster, s) for s in range(4)], flush=True)
    cluster.stop_servers(range(4))
    cluster.migrate_disks(current)
    cluster.start_servers(range(4))
    check_recovery(cluster, keys)


def test_filled_by_previous_release(cluster: Cluster) -> None:
    """A set that commit 071869f filled with small objects restarts and regains its space."""
    fill_and_restart(cluster, build_commit(cluster, "071869f"), 100, metadata_size=2000, key_size=1000)


def test_filled_with_metadata(cluster: Cluster) -> None:
    """A set that was filled with small objects restarts and regains its space."""
    fill_and_restart(cluster, cluster.binary, 100, metadata_size=2000, key_size=1000)


def test_filled_with_extents(cluster: Cluster) -> None:
    """A set that was filled with large objects restarts and regains its space."""
    fill_and_restart(cluster, cluster.binary, 1024 * KIB)


def test_restart_on_exhausted_filesystem(cluster: Cluster) -> None:
    """Disks in plain directories start on a filesystem that another program has filled while they ran."""
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    for server in range(4):
        parent = cluster.get_disk_path(server).parent
        run_program("cp", "-a", parent, f"{parent}.copy")
        run_program("mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", parent)
        run_program("cp", "-a", f"{parent}.copy/.", parent)
    cluster.start_servers(range(4))
    cluster.create_bucket()
    keys = disks.list_acknowledged_keys(disks.put_batch(cluster, 500, 128 * KIB))
    for is_running in True, True, True, False:
        if not is_running:
            cluster.stop_servers(range(4), signal.SIGTERM)
        for server in range(4):
            disks.fill_filesystem(cluster, server, 0)
        time.sleep(1.5)
    cluster.start_servers(range(4))
    check_recovery(cluster, keys)
