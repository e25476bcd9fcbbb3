"""Scenarios for corrupt shards on full disks."""

import random
import signal
import time

from cluster import Cluster, check_result, check_setup, wait_until
from disks import (
    RECORD_TABLE,
    count_deleted_keys,
    describe_status,
    destroy_on_filesystems,
    fill_cluster,
    get_free_mib,
    list_acknowledged_keys,
    list_log_entries,
    list_segment_paths,
    put_batch,
    start_on_filesystems,
)
from s3 import KIB


def corrupt_segments(cluster: Cluster, server: int, segment_count: int, keys: list[str]) -> int:
    """Restarts server with one flipped bit in each of segment_count segments, in the header of one of keys. Returns the number of flipped bits."""
    cluster.stop_servers([server], signal.SIGTERM)
    flip_count = 0
    for path in list_segment_paths(cluster, server):
        segment = bytearray(path.read_bytes())
        for entry in list_log_entries(segment):
            header = segment[entry.header_offset : entry.shard_offset]
            if flip_count < segment_count and entry.table == RECORD_TABLE and entry.shard_size > KIB and any(key.encode() in header for key in keys):
                with path.open("r+b") as file:
                    file.seek(entry.header_offset + 6)
                    file.write(bytes([segment[entry.header_offset + 6] ^ 1]))
                flip_count += 1
                break
    cluster.start_server(server)
    check_setup(wait_until(lambda: cluster.run_command("status").stdout and cluster.list_disks()[server]["voting"], 30), "a voting disk", "a timeout")
    return flip_count


def test_corrupt_shards_keep_disk_full(cluster: Cluster) -> None:
    """A full disk regains its space from deletions, also after a sweep has found one flipped bit in each of 16 segments. The control has none."""
    cluster.environment["SKERRY_ENCRYPTION"] = "false"
    for check, segment_count in (check_setup, 0), (check_result, 16):
        start_on_filesystems(cluster, [300, 300, 300, 96], parity=1)
        keys = list_acknowledged_keys(put_batch(cluster, 1400, 128 * KIB))
        time.sleep(12)
        check_setup(corrupt_segments(cluster, 3, segment_count, keys) == segment_count, f"{segment_count} flipped bits", "fewer")
        check_setup(cluster.list_disks()[3]["full"], "a full disk of server3", describe_status(cluster))
        free_mib = [get_free_mib(cluster, 3)]
        cluster.require_command("heal", "sweep")
        time.sleep(20)
        free_mib.append(get_free_mib(cluster, 3))
        cluster.delete_keys(sorted(keys))
        check(
            cluster.wait_until_healthy(90),
            f"a healthy cluster within 90 s of the deletion of all {len(keys)} objects",
            f"{describe_status(cluster)}; free MiB before and after the sweep: {free_mib}, and now: {get_free_mib(cluster, 3)}; {cluster.read_log(3)[-300:]}",
        )
        destroy_on_filesystems(cluster)


def test_corrupt_shards_prevent_deletions(cluster: Cluster) -> None:
    """A full set accepts deletions after a sweep has found 16 flipped bits on each of two disks, all in different objects. The control has none."""
    cluster.environment["SKERRY_ENCRYPTION"] = "false"
    for check, segment_count in (check_setup, 0), (check_result, 16):
        start_on_filesystems(cluster, [96] * 4, parity=1)
        keys = fill_cluster(cluster, 128 * KIB)
        for server in 2, 3:
            check_setup(corrupt_segments(cluster, server, segment_count, keys[server::2]) == segment_count, f"{segment_count} flipped bits", "fewer")
        cluster.require_command("heal", "sweep")
        time.sleep(20)
        deleted_keys = random.sample(keys[1:], 500)
        can_delete = wait_until(lambda: count_deleted_keys(cluster, deleted_keys) == 500, 40, 2)
        free_mib = [get_free_mib(cluster, server) for server in range(4)]
        cluster.stop_servers(range(4), signal.SIGTERM)
        cluster.start_servers(range(4))
        time.sleep(15)
        can_read = wait_until(lambda: cluster.get_object(keys[0]).status == 200, 20, 1)
        can_delete_later = wait_until(lambda: count_deleted_keys(cluster, deleted_keys) == 500, 20, 2)
        check(
            can_delete and can_read,
            "deletions and reads to work",
            f"DeleteObjects succeeded within 40 s: {can_delete}; free MiB: {free_mib}; "
            f"after a restart, GET succeeded: {can_read}, DeleteObjects: {can_delete_later}; {describe_status(cluster)}",
        )
        destroy_on_filesystems(cluster)
