"""Scenarios for deletions on disks that have lost their reserve."""

import random
import time

from cluster import Cluster, check_result, check_setup, wait_until
from disks import (
    CHECKPOINT_SECONDS,
    count_deleted_keys,
    describe_status,
    destroy_on_filesystems,
    fill_filesystem,
    get_free_mib,
    list_acknowledged_keys,
    put_batch,
    start_on_filesystems,
)


def delete_until_refused(cluster: Cluster, keys: list[str]) -> list[str]:
    """Deletes keys in batches of 100, and repeats each batch for up to 35 s. Returns the remaining keys."""
    while keys and wait_until(lambda: count_deleted_keys(cluster, keys[:100]) == len(keys[:100]), 35, 0.5):
        keys = keys[100:]
    return keys


def is_readable_after_restart(cluster: Cluster) -> bool:
    cluster.stop_servers(range(4))
    cluster.start_servers(range(4))
    return wait_until(lambda: cluster.get_object("absent").status == 404, 30)


def test_scattered_deletions_exhaust_reserve(cluster: Cluster) -> None:
    """All objects can be deleted in random order after another program has taken the reserve and the released ballast.

    The control deletes them in the order of their PUTs, which empties whole segments.
    """
    for check, is_shuffled in (check_setup, False), (check_result, True):
        start_on_filesystems(cluster, [200] * 4, parity=1)
        keys = list_acknowledged_keys(put_batch(cluster, 10_000, 16_000, key_size=200, thread_count=16))
        time.sleep(CHECKPOINT_SECONDS + 2)
        for _ in range(2):
            for server in range(4):
                fill_filesystem(cluster, server, 0)
            time.sleep(3)
        if is_shuffled:
            random.shuffle(keys)
        check_setup(is_readable_after_restart(cluster), "reads after the first restart", describe_status(cluster))
        keys = delete_until_refused(cluster, keys)
        can_read = is_readable_after_restart(cluster)
        check(
            not keys and can_read,
            "every deletion to succeed, and reads after a restart",
            f"{len(keys)} objects are left; reads work after a restart: {can_read}; log: {cluster.read_log(3)[-350:]}; "
            f"free MiB: {[get_free_mib(cluster, server) for server in range(4)]}; {describe_status(cluster)}",
        )
        destroy_on_filesystems(cluster)
