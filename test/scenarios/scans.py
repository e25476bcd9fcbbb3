"""Scenarios for sweeps and lifecycle scans that are interrupted."""

import os
import signal
import time

from cluster import Cluster, check_result, check_setup, wait_until
from s3 import MIB, build_lifecycle_rule


def test_outage_leaves_expired_objects(cluster: Cluster) -> None:
    """A lifecycle scan must delete every expired object, also if its set loses its quorum for 25 s meanwhile."""
    for paused_servers, check in ([], check_setup), ([1, 2], check_result):
        cluster.start_cluster(4)
        cluster.load_objects(5000, 100)
        first_key = cluster.list_keys()[0]
        cluster.require_success(build_lifecycle_rule())
        check_setup(wait_until(lambda: cluster.get_object(first_key).status == 404, 60, 0.005), "a lifecycle scan within 60 s", "no deletion")
        if paused_servers:
            cluster.signal_servers(paused_servers, signal.SIGSTOP)
            time.sleep(25)
            cluster.signal_servers(paused_servers, signal.SIGCONT)
            cluster.require_healthy()
        check(wait_until(lambda: not cluster.list_keys(), 60, 2), "no expired object after 60 s", f"{len(cluster.list_keys())} objects")
        cluster.destroy_cluster()


def test_restart_drops_requested_sweep(cluster: Cluster) -> None:
    """A requested sweep must find a corrupt shard, also if its server restarts before it has reached that shard."""

    def count_damaged_shards() -> int:
        return int(cluster.list_disks()[3]["heal"]["sweep"]["damaged_shards"])

    for restarted_servers, check in ([], check_setup), ([3], check_result):
        cluster.start_cluster(4)
        time.sleep(5)  # The first sweep of a new disk has ended by then.
        for index in range(40):
            cluster.put_object(f"sample{index:02}.bam", os.urandom(6 * MIB))
        cluster.restart_cluster()
        with max(cluster.get_disk_path(3).glob("extents/*/*.container")).open("r+b") as container:
            container.seek(len(container.read().rstrip(b"\0")) - MIB)
            container.write(bytes(512))
        cluster.require_command("heal", "throttle", "--min", 0.01, "--max", 0.01)
        cluster.require_command("heal", "sweep")
        check_setup(not count_damaged_shards(), "a sweep that has not reached the corrupt shard", "a damaged shard")
        cluster.stop_servers(restarted_servers)
        cluster.start_servers(restarted_servers)
        cluster.require_healthy()
        cluster.require_command("heal", "throttle", "--min", 1, "--max", 1)
        check(wait_until(count_damaged_shards, 30, 1), "a damaged shard within 30 s", f"pending_sweeps={cluster.get_status()['healing']['pending_sweeps']}")
        cluster.destroy_cluster()
