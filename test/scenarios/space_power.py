"""Scenarios for the recovery from a power loss that destroys a sector."""

import os
import time

from cluster import Cluster, check_result, check_setup, wait_until
from disks import (
    SECTOR_SIZE,
    describe_status,
    destroy_last_sector,
    destroy_manifests_after_purge,
    interrupt_overwrite,
    is_readable_within,
    list_segment_paths,
    put_batch,
)
from host import build_commit


def kill_during_recovery(cluster: Cluster, server: int) -> None:
    """Starts server, and kills it as soon as it has replaced its catalog. Its next step is to write the replayed entries to the index."""
    catalog_path = cluster.get_disk_path(server) / "log" / "catalog"
    previous_inode, deadline = catalog_path.stat().st_ino, time.monotonic() + 30
    cluster.start_server(server)
    while catalog_path.stat().st_ino == previous_inode:
        check_setup(time.monotonic() < deadline, "a new catalog within 30 s", "a timeout")
    cluster.stop_servers([server])


def test_power_loss_during_recovery_stops_set(cluster: Cluster) -> None:
    """A set returns to service after two power losses, also if the second interrupts the start that follows the first.

    The first destroys an unacknowledged sector at the end of each log, and the second the sector of Pebble's manifest that 5 of 8 disks are writing.
    In the control, the second comes after the start.
    """
    for check, interrupts_recovery in (check_setup, False), (check_result, True):
        cluster.start_cluster(8, parity=2, extra_config="heal:\n  tombstone_age: 3s\n")
        for key in "kept", "deleted":
            cluster.put_object(key, b"acknowledged")
        cluster.delete_keys(["deleted"])
        is_purged = wait_until(lambda: any(disk["heal"]["space"]["purged_tombstones"] for disk in cluster.list_disks()), 40)
        check_setup(is_purged, "a purge within 40 s", describe_status(cluster))
        cluster.restart_cluster()
        put_batch(cluster, 1000, 10, metadata_size=2000, key_size=1000)  # These entries lengthen the recovery.
        cluster.stop_servers(range(8))
        for server in range(8):
            destroy_last_sector(list_segment_paths(cluster, server)[-1])
        if interrupts_recovery:
            for server in range(8):
                kill_during_recovery(cluster, server)
        else:
            cluster.start_servers(range(8))
            cluster.require_healthy()
            cluster.stop_servers(range(8))
        for server in range(5):
            destroy_last_sector(max((cluster.get_disk_path(server) / "index").glob("MANIFEST-*")))
        cluster.start_servers(range(8))
        check(
            is_readable_within(cluster, "kept", 60),
            "an acknowledged object to be readable within 60 s of the restart",
            f"{cluster.get_object('kept')}; phases: {[disk['heal']['phase'] for disk in cluster.list_disks()]}; {describe_status(cluster)}",
        )
        cluster.destroy_cluster()


def test_upgrade_leaves_set_stopped(cluster: Cluster) -> None:
    """The upgrade restarts a set that commit 071869f stopped after a power loss destroyed the sector that half of its disks were writing."""
    current_binary, cluster.binary = cluster.binary, build_commit(cluster, "071869f")
    interrupt_overwrite(cluster, 8, os.urandom(SECTOR_SIZE))
    check_setup(not is_readable_within(cluster, "other", 5), "a set that commit 071869f has stopped", describe_status(cluster))
    cluster.stop_servers(range(16))
    cluster.migrate_disks(current_binary)
    cluster.start_servers(range(16))
    check_result(is_readable_within(cluster, "other", 30), "an unrelated key to be readable within 30 s of the upgrade", describe_status(cluster))


def test_upgrade_leaves_set_without_purge_epoch_stopped(cluster: Cluster) -> None:
    """The upgrade restarts a set in which commit 071869f has deleted the purge epoch of 5 of 8 disks."""
    current_binary, cluster.binary = cluster.binary, build_commit(cluster, "071869f")
    destroy_manifests_after_purge(cluster, has_earlier_power_loss=True)
    check_setup(not is_readable_within(cluster, "kept", 5), "a set that commit 071869f has stopped", describe_status(cluster))
    cluster.stop_servers(range(8))
    cluster.migrate_disks(current_binary)
    cluster.start_servers(range(8))
    check_result(is_readable_within(cluster, "kept", 20), "an acknowledged object to be readable within 20 s of the upgrade", describe_status(cluster))
