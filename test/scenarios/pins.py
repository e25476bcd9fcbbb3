"""Scenarios for the migration, the backup, the repair of running uploads and the window of healing."""

import hashlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from backups_copy import BACKUP, require_step, run_step, start_script
from cluster import AUXILIARY_SERVER, Cluster, check_result, check_setup, map_concurrently, wait_until
from collection import measure_container_bytes
from extents import replace_disks
from manual import write_inventory
from operator_backup import start_stores
from s3 import KIB, MIB, Request
from scale import LinkFault, read_relayed_bytes, restart_with_empty_disks, start_relayed_cluster
from scale import replace_disks as replace_relayed_disks
from transfers import describe_response, put_slowly, stop_with_approval


def test_return_to_minio_keeps_deleted_unlisted_object(cluster: Cluster) -> None:
    """After "All objects are equal." on the way back, MinIO must not serve a deleted `p/q` beside an object `p` that still exists."""
    start_stores(cluster)
    cluster.require_success(Request("PUT"), AUXILIARY_SERVER)
    for parent_key, key, check in ("other", "control/sample", check_setup), ("run", "run/sample", check_result):
        for stored_key in parent_key, key:
            cluster.put_object(stored_key, b"original", AUXILIARY_SERVER)
        cluster.put_object(parent_key, b"original")  # Since the migration, the applications have deleted key in Skerry.
        require_step(cluster, "copy", "--overwrite", "skerry:genomes", "minio:genomes")
        require_step(cluster, "verify", "skerry:genomes", "minio:genomes")
        exit_code, output = run_step(cluster, "switch", "skerry:genomes", "minio:genomes", "--inventory", *write_inventory(cluster, "minio"))
        response = cluster.get_object(key, AUXILIARY_SERVER)
        check(exit_code == 0 and response.status == 404, f"404 from MinIO for the deleted key={key}", f"{response} after {output!r}")


def test_replacements_beside_outage_fail_running_upload(cluster: Cluster) -> None:
    """Disks that are replaced one at a time, each after `can-stop`, fail no running upload, also while two of 12 servers (parity 3) are down."""
    cluster.start_cluster(12, extra_config="s3:\n  drain_delay: 1s\n")
    body = os.urandom(180 * MIB)
    for stopped_servers, check in ([11], check_setup), ([10, 11], check_result):
        is_resumed = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            upload = pool.submit(put_slowly, cluster, 0, "sample", body, 140 * MIB, is_resumed, 300 * KIB)
            try:
                time.sleep(10)  # The upload finishes its first extent.
                stop_with_approval(cluster, stopped_servers)
                for server in 1, 2, 3, 4:
                    stop_with_approval(cluster, [server])
                    replace_disks(cluster, [server])
                    time.sleep(5)
            finally:
                is_resumed.set()
        response = upload.result()
        check(response.is_success(), f"200 for a PUT across four replacements with stopped_servers={stopped_servers}", describe_response(response))
        cluster.start_servers(stopped_servers)
        cluster.require_healthy()


def test_interrupted_backup_keeps_deleted_object(cluster: Cluster) -> None:
    """A complete backup must record the deletion of an object that only an interrupted run has copied, so that the store can expire it."""
    start_stores(cluster)
    cluster.require_success(Request("PUT"), AUXILIARY_SERVER)
    backup = (*BACKUP[:2], "minio:genomes")
    for prefix, check in ("complete", check_setup), ("interrupted", check_result):
        key = f"{prefix}//patient.vcf"
        stored_key = f".skerry-backup/objects/{hashlib.sha256(key.encode()).hexdigest()}"
        map_concurrently(lambda name: cluster.put_object(name, b"data"), [key, *(f"{prefix}/{index}" for index in range(500))], 4)
        process = start_script(cluster, *backup)
        if prefix == "interrupted":
            check_setup(wait_until((cluster.directory / "minio/genomes/interrupted/2/xl.meta").exists, 60, 0.02), "100 copies", "a timeout")
            process.terminate()
        process.communicate()
        check_setup(cluster.get_object(stored_key, AUXILIARY_SERVER).status == 200, f"a copy of key={key}", "none")
        cluster.require_success(Request("DELETE", key))
        outputs = [require_step(cluster, *backup) for _ in range(2)]
        response = cluster.get_object(stored_key, AUXILIARY_SERVER)
        check(response.status == 404, f"no current version of the deleted key={key} in the backup", f"{response} after {outputs}")


def test_rebuild_over_lossy_link_stores_nothing(cluster: Cluster) -> None:
    """A rebuild must keep what it receives over a link with 4% loss and 40 ms of jitter. The control has the jitter without the loss."""
    server = 7
    relay = start_relayed_cluster(cluster, 8)
    cluster.put_object("sample.bam", os.urandom(32 * MIB))  # Its shard has 6.4 MiB.
    for loss_share, check in (0.0, check_setup), (0.04, check_result):
        relay.set_fault()
        paths = restart_with_empty_disks(cluster, server)
        relay.fault_sender.send(LinkFault(delay=0.001, jitter=0.04, loss_share=loss_share))
        initial_bytes = read_relayed_bytes()
        replace_relayed_disks(cluster, server, paths)
        is_rebuilt = wait_until(lambda: measure_container_bytes(cluster, server) > 6 * MIB, 150, 2)
        description = f"stored_bytes={measure_container_bytes(cluster, server)} after the link carried {(read_relayed_bytes() - initial_bytes) / 1e6:.0f} MB"
        check(is_rebuilt, f"one shard of 6.4 MiB to be rebuilt within 150 s with loss_share={loss_share}", description)


def test_rebuild_stays_stalled_after_loss_ends(cluster: Cluster) -> None:
    """A rebuild over a link with 40 ms of jitter must continue after 5 s with 10% loss. The control has no loss."""
    server = 7
    relay = start_relayed_cluster(cluster, 8)
    cluster.put_object("sample.bam", os.urandom(128 * MIB))  # Its shard has 25.6 MiB.
    for loss_share, check in (0.0, check_setup), (0.1, check_result):
        relay.set_fault()
        paths = restart_with_empty_disks(cluster, server)
        relay.fault_sender.send(LinkFault(delay=0.001, jitter=0.04, loss_share=loss_share))
        replace_relayed_disks(cluster, server, paths)
        time.sleep(5)
        relay.fault_sender.send(LinkFault(delay=0.001, jitter=0.04))
        initial_bytes = read_relayed_bytes()
        is_rebuilt = wait_until(lambda: measure_container_bytes(cluster, server) > 25 * MIB, 150, 2)
        description = f"stored_bytes={measure_container_bytes(cluster, server)} after the link carried {(read_relayed_bytes() - initial_bytes) / 1e6:.0f} MB"
        check(is_rebuilt, f"one shard of 25.6 MiB to be rebuilt within 150 s after 5 s with loss_share={loss_share}", description)


def test_rebuild_of_medium_objects_stalls_on_lossy_link(cluster: Cluster) -> None:
    """A rebuild of 20 objects of 2 MiB must finish over a link with 4% loss and 40 ms of jitter. The control has the jitter without the loss."""
    server = 3
    relay = start_relayed_cluster(cluster, 4)
    for index in range(20):
        cluster.put_object(f"sample{index}", os.urandom(2 * MIB))
    for loss_share, check in (0.0, check_setup), (0.04, check_result):
        relay.set_fault()
        paths = restart_with_empty_disks(cluster, server)
        relay.fault_sender.send(LinkFault(delay=0.001, jitter=0.04, loss_share=loss_share))
        replace_relayed_disks(cluster, server, paths)
        is_rebuilt = wait_until(lambda: measure_container_bytes(cluster, server) > 13 * MIB, 150, 2)
        check(is_rebuilt, f"13 MiB of shards within 150 s with loss_share={loss_share}", f"stored_bytes={measure_container_bytes(cluster, server)}")
