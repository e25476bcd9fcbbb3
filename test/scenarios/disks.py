"""Scenarios for full disks, log damage and rebuilds."""

import base64
import collections
import contextlib
import mmap
import os
import re
import signal
import struct
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import cast

from cluster import Check, Cluster, check_result, check_setup, count_responses, map_concurrently, measure_seconds, wait_until
from host import enter_mount_namespace, require_programs, run_program
from s3 import ACCESS_KEY, BUCKET, KIB, MIB, SECRET_KEY, Request, Response, build_bulk_delete, open_connection, send_unsigned_get

CHECKPOINT_SECONDS = 10


def start_on_filesystems(cluster: Cluster, sizes_mib: list[int], parity: int | None, extra_config: str = "") -> None:
    """Starts one server for each of sizes_mib, whose disk is a tmpfs of that size."""
    enter_mount_namespace()
    cluster.initialize_cluster(len(sizes_mib), parity=parity, extra_config=extra_config)
    for server, size_mib in enumerate(sizes_mib):
        run_program("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", cluster.get_disk_path(server))
    cluster.start_servers(range(len(sizes_mib)))
    cluster.create_bucket()


def destroy_on_filesystems(cluster: Cluster) -> None:
    servers = list(cluster.processes)
    cluster.stop_servers(servers)
    for server in servers:
        run_program("umount", cluster.get_disk_path(server))
    cluster.destroy_cluster()


def add_server_field(cluster: Cluster, field: str) -> None:
    """Adds a field such as "media: hdd" to each server in cluster.yaml. In field, \\1 is the server's name."""
    config, match_count = re.subn(r"disks: \['(server\d+)/", rf"{field}, \g<0>", cluster.config_path.read_text())
    check_setup(match_count, "a field `disks` in cluster.yaml", "no match")
    cluster.config_path.write_text(config)


def get_free_mib(cluster: Cluster, server: int) -> float:
    usage = os.statvfs(cluster.get_disk_path(server))
    return round(usage.f_bavail * usage.f_frsize / MIB, 1)


def describe_status(cluster: Cluster) -> str:
    status = cluster.get_status()
    return f"state={status['state']} problems={sorted({problem['kind'] for problem in status['problems']})}"


def put_batch(cluster: Cluster, object_count: int, object_size: int, metadata_size: int = 0, key_size: int = 120, thread_count: int = 8) -> dict[str, Response]:
    """Writes objects with random keys and metadata, which the index cannot compress, and returns the responses by key."""
    body, keys = os.urandom(object_size), [os.urandom(key_size // 2).hex() for _ in range(object_count)]

    def put_object(key: str) -> Response:
        headers = {"x-amz-meta-sample": os.urandom(metadata_size // 2).hex()} if metadata_size else None
        return cluster.send_request(Request("PUT", key, body, headers=headers))

    return dict(zip(keys, map_concurrently(put_object, keys, thread_count), strict=False))


def list_acknowledged_keys(responses: dict[str, Response]) -> list[str]:
    return [key for key, response in responses.items() if response.is_success()]


def fill_cluster(cluster: Cluster, object_size: int, **options: int) -> list[str]:
    """Writes objects until a PUT fails and another fails after the next checkpoint. Returns the acknowledged keys."""
    keys = []
    while True:
        acknowledged_keys = list_acknowledged_keys(put_batch(cluster, 64, object_size, thread_count=16, **options))
        keys += acknowledged_keys
        if len(acknowledged_keys) < 64:
            time.sleep(CHECKPOINT_SECONDS + 2)
            if not cluster.send_request(Request("PUT", "probe", bytes(object_size))).is_success():
                return keys


def count_deleted_keys(cluster: Cluster, keys: list[str]) -> int:
    return len(cluster.send_request(build_bulk_delete(keys)).find_all("Deleted"))


def test_full_set_refuses_deletions(cluster: Cluster) -> None:
    """A set that clients have filled with PUTs accepts deletions, and its objects stay readable after a restart.

    No other program writes to the filesystems. The control fills them with few large objects, so that the index is small.
    """
    for check, object_size, metadata_size in (check_setup, 128 * KIB, 0), (check_result, 100, 2000):
        start_on_filesystems(cluster, [160] * 4, parity=1)
        keys = fill_cluster(cluster, object_size, metadata_size=metadata_size, key_size=1000)
        can_delete = wait_until(lambda: count_deleted_keys(cluster, keys[:100]) == 100, 30, 3)
        free_mib = [get_free_mib(cluster, server) for server in range(4)]
        cluster.stop_servers(range(4))
        cluster.start_servers(range(4))
        can_read = wait_until(lambda: cluster.get_object(keys[-1]).status == 200, 40, 1)
        check(
            can_delete and can_read,
            f"deletions and reads to work after {len(keys)} PUTs of {object_size} bytes",
            f"DeleteObjects succeeded within 30 s: {can_delete}; free MiB: {free_mib}; "
            f"GET succeeded within 40 s of a restart: {can_read}; {describe_status(cluster)}",
        )
        destroy_on_filesystems(cluster)


def check_recovery_of_full_disk(cluster: Cluster, check: Check, keys: list[str]) -> None:
    """Deletes keys, which are all objects, and expects the full disk of server3 to regain its space."""
    check_setup(cluster.list_disks()[3]["full"] or get_free_mib(cluster, 3) < 1, "a full disk of server3", describe_status(cluster))
    cluster.delete_keys(keys)
    check(
        cluster.wait_until_healthy(90),
        f"a healthy cluster within 90 s of the deletion of all {len(keys)} objects",
        f"{describe_status(cluster)}; free MiB: {[get_free_mib(cluster, server) for server in range(4)]}",
    )


def test_full_disk_stays_full_after_restart(cluster: Cluster) -> None:
    """A full disk that has missed writes of small objects regains its space from deletions, also after a restart of its server."""
    for check, is_restarted in (check_setup, False), (check_result, True):
        start_on_filesystems(cluster, [600, 600, 600, 128], parity=1)
        keys = list_acknowledged_keys(put_batch(cluster, 2400, 128 * KIB))
        time.sleep(2 * CHECKPOINT_SECONDS)  # for the compaction of the log's padding
        if is_restarted:
            cluster.stop_servers([3], signal.SIGTERM)
            cluster.start_server(3)
            time.sleep(3 * CHECKPOINT_SECONDS)
        check_recovery_of_full_disk(cluster, check, keys)
        destroy_on_filesystems(cluster)


def test_full_disk_stays_full_after_uploads(cluster: Cluster) -> None:
    """A full disk regains its space from deletions, however many large objects the rest of its set has accepted meanwhile."""
    start_on_filesystems(cluster, [1500, 1500, 1500, 128], parity=1, extra_config="heal:\n  garbage_grace: 2s\n")
    responses = put_batch(cluster, 5500, 129 * KIB, metadata_size=1800, key_size=900)
    check_setup(len(list_acknowledged_keys(responses)) == 5500, "every PUT to succeed", count_responses(responses.values()))
    time.sleep(CHECKPOINT_SECONDS)
    cluster.delete_keys(list(responses))
    check_setup(wait_until(lambda: get_free_mib(cluster, 0) > 1300, 60), "space to return on the disk of server0", get_free_mib(cluster, 0))
    check_result(
        wait_until(lambda: get_free_mib(cluster, 3) > 32, 150),
        "space to return on the disk of server3 within a further 150 s",
        f"{get_free_mib(cluster, 3)} MiB free without any object; {describe_status(cluster)}",
    )


def test_full_disk_reports_unrepairable_objects(cluster: Cluster) -> None:
    """Objects that are readable and only wait for space on one disk are not reported as unrepairable."""
    start_on_filesystems(cluster, [600, 600, 600, 128], parity=1)
    keys = list_acknowledged_keys(put_batch(cluster, 80, 4 * MIB))
    time.sleep(5)
    check_setup(cluster.list_disks()[3]["full"], "a full disk of server3", describe_status(cluster))
    statuses = {response.status for response in cluster.get_objects(keys).values()}
    check_setup(statuses == {200}, "every object to be readable", statuses)
    status = cluster.get_status()
    check_result(
        "unrepairable_objects" not in [problem["kind"] for problem in status["problems"]],
        "no problem unrepairable_objects while every object is readable",
        f"unrepairable_count={status['healing']['unrepairable_count']}",
    )


@contextlib.contextmanager
def run_overwrites(cluster: Cluster, object_size: int) -> Iterator[list[int]]:
    """Overwrites 16 keys through all servers, at most 400 times a second in total. Yields the list of response statuses."""
    stop_event, statuses, body = threading.Event(), [], os.urandom(object_size)

    def overwrite_key(index: int) -> None:
        while not stop_event.wait(0.04):
            statuses.append(cluster.send_request(Request("PUT", f"manifest{index}", body), index % 4).status)

    threads = [threading.Thread(target=overwrite_key, args=(index,)) for index in range(16)]
    for thread in threads:
        thread.start()
    try:
        yield statuses
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def replace_disk(cluster: Cluster, server: int) -> None:
    cluster.stop_servers([server])
    cluster.erase_disk(server)
    cluster.start_server(server)
    cluster.require_command("disk", "replace", f"server{server}", cluster.get_disk_path(server))


def test_rebuild_never_ends_under_writes(cluster: Cluster) -> None:
    """A rebuild ends while clients keep overwriting 16 objects of 128 KiB. The control has the same request rate with 16 bytes."""
    cluster.initialize_cluster(4, parity=1)
    add_server_field(cluster, "media: hdd")
    cluster.start_servers(range(4))
    cluster.create_bucket()
    cluster.run_bench("get", "--phase", "load", "--keys", 10_000, "--size", "129KiB", "--clients", 128, "--timeout", "30s")
    with run_overwrites(cluster, 16):
        replace_disk(cluster, 3)
        control_seconds = measure_seconds(cluster.require_healthy)
    with run_overwrites(cluster, 128 * KIB) as statuses:
        replace_disk(cluster, 3)
        is_healthy = cluster.wait_until_healthy(120)
        heal = cluster.list_disks()[3]["heal"]
    idle_seconds = measure_seconds(cluster.wait_until_healthy, 20)
    check_result(
        is_healthy,
        f"a healthy cluster within 120 s; the control took {control_seconds:.0f} s",
        f"phase={heal['phase']!r} progress={heal.get('progress')} remaining_objects={heal['remaining_objects']} "
        f"at {len(statuses) // 120} PUTs/s; healthy {idle_seconds:.0f} s after the load stopped",
    )


LogEntry = collections.namedtuple("LogEntry", "header_offset shard_offset shard_size table")
LOG_PREFIX_SIZE, SECTOR_SIZE, EXTENT_TABLE, RECORD_TABLE = 24, 4096, 1, 3


def list_log_entries(segment: bytes | bytearray) -> list[LogEntry]:
    """Returns the puts and relocations in the bytes of an unencrypted segment. docs/disk-format.md has the encoding."""
    entries, offset = [], 0
    while offset + LOG_PREFIX_SIZE <= len(segment) and segment[offset + 4]:
        kind_and_header_size, shard_size = struct.unpack_from("<II", segment, offset + 4)
        header_offset = offset + LOG_PREFIX_SIZE
        shard_offset = header_offset + (kind_and_header_size >> 8)
        if kind_and_header_size & 0x7F in (1, 2):
            entries.append(LogEntry(header_offset, shard_offset, shard_size, segment[header_offset]))
        offset = shard_offset + shard_size
    return entries


def list_segment_paths(cluster: Cluster, server: int) -> list[Path]:
    return sorted((cluster.get_disk_path(server) / "log").glob("*.log"))


def flip_log_bits(cluster: Cluster, server: int, select_offset: Callable[[LogEntry], int | None]) -> int:
    """Flips one bit at select_offset(entry) for each entry, unless that is None. Returns the number of flipped bits."""
    flip_count = 0
    for path in list_segment_paths(cluster, server):
        segment = bytearray(path.read_bytes())
        for offset in filter(None, map(select_offset, list_log_entries(segment))):
            segment[offset] ^= 1
            flip_count += 1
        path.write_bytes(segment)
    return flip_count


def test_damaged_header_causes_endless_compaction(cluster: Cluster) -> None:
    """After a sweep has met one flipped bit in the header of an extent's log entry, the idle disk stops writing.

    The control is the disk of server2, whose flipped bit is in the header of a small object's entry.
    """
    cluster.environment["SKERRY_ENCRYPTION"] = "false"
    cluster.start_cluster(4, parity=1, extra_config="heal:\n  tombstone_age: 5s\n")
    cluster.put_object("large", os.urandom(200 * KIB))
    cluster.put_object("small", os.urandom(20 * KIB))
    cluster.require_healthy()
    for server, table in (2, RECORD_TABLE), (3, EXTENT_TABLE):
        cluster.stop_servers([server], signal.SIGTERM)
        flip_count = flip_log_bits(cluster, server, lambda entry: entry.header_offset + 6 if entry.table == table and entry.shard_size > KIB else None)
        check_setup(flip_count == 1, f"one entry with a shard in table={table}", flip_count)
        cluster.start_server(server)
        cluster.require_healthy()
    damaged_paths = {server: list_segment_paths(cluster, server)[0] for server in (2, 3)}
    cluster.require_command("heal", "sweep")
    cluster.delete_keys(list(put_batch(cluster, 4000, 10, key_size=1000)))
    time.sleep(6 * CHECKPOINT_SECONDS)
    before = cluster.list_disks()
    time.sleep(2 * CHECKPOINT_SECONDS)
    written_mib = [(disk["written_bytes"] - earlier["written_bytes"]) // MIB for earlier, disk in zip(before, cluster.list_disks(), strict=False)]
    check_setup(max(written_mib[:3]) < 20 and not damaged_paths[2].exists(), "idle disks on the other servers", written_mib)
    check_result(
        written_mib[3] < 20,
        "an idle disk 60 s after the last request",
        f"MiB written in 20 s: {written_mib}; the damaged segment exists: {damaged_paths[3].exists()}; {describe_status(cluster)}",
    )


def fill_filesystem(cluster: Cluster, server: int, free_bytes: int) -> Path:
    """Grows a file of another program until the disk's filesystem has free_bytes, and returns its path."""
    path = cluster.get_disk_path(server) / "filler"
    usage = os.statvfs(path.parent)
    with path.open("ab", buffering=0) as file, contextlib.suppress(OSError):
        file.write(bytes(max(0, usage.f_bavail * usage.f_frsize - free_bytes)))
    return path


@contextlib.contextmanager
def keep_filesystem_full(cluster: Cluster, server: int, free_bytes: int) -> Iterator[None]:
    """Repeats fill_filesystem, which also takes the space that compaction frees. Deletes the file at the end."""
    stop_event, filler_path = threading.Event(), fill_filesystem(cluster, server, free_bytes)

    def repeat_fill() -> None:
        while not stop_event.wait(0.01):
            usage = os.statvfs(filler_path)
            if (excess_bytes := free_bytes - usage.f_bavail * usage.f_frsize) > 0:
                os.truncate(filler_path, filler_path.stat().st_size - excess_bytes)
            fill_filesystem(cluster, server, free_bytes)

    thread = threading.Thread(target=repeat_fill)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
        filler_path.unlink()


def list_corrupt_keys(cluster: Cluster, keys: list[str]) -> list[str]:
    """Returns the keys for which `locate` reports a corrupt shard."""
    headers = {"Authorization": "Basic " + base64.b64encode(f"{ACCESS_KEY}:{SECRET_KEY}".encode()).decode()}
    responses = map_concurrently(lambda key: send_unsigned_get(cluster.get_port(0), f"/-/admin/locate?bucket={BUCKET}&key={key}", headers), keys, 64)
    check_setup(all(response.status == 200 for response in responses), "locate to succeed", {response.status for response in responses})
    return [key for key, response in zip(keys, responses, strict=False) if b'"corrupt"' in response.body]


def test_queue_overflow_drops_corrupt_inline_shards(cluster: Cluster) -> None:
    """Corrupt shards of small objects that `locate` has found are repaired before `healthy`, also if more than 4,096 had to wait for space."""
    cluster.environment["SKERRY_ENCRYPTION"] = "false"
    for check, key_count in (check_setup, 3_000), (check_result, 9_000):
        start_on_filesystems(cluster, [300] * 4, parity=1)
        keys = list_acknowledged_keys(put_batch(cluster, key_count, 8 * KIB, key_size=16))
        with keep_filesystem_full(cluster, 3, 12 * MIB):  # A later compaction would find the corrupt shards by itself.
            time.sleep(3 * CHECKPOINT_SECONDS)
        cluster.stop_servers([3], signal.SIGTERM)
        flip_log_bits(cluster, 3, lambda entry: entry.shard_offset if entry.table == RECORD_TABLE and entry.shard_size >= 8 * KIB else None)
        cluster.start_server(3)
        cluster.require_healthy()
        with keep_filesystem_full(cluster, 3, 12 * MIB):
            check_setup(wait_until(lambda: cluster.list_disks()[3]["full"], 10), "a full disk of server3", describe_status(cluster))
            reported_keys = list_corrupt_keys(cluster, keys)
        check_setup(len(reported_keys) > 0.9 * key_count, f"locate to find about {key_count} corrupt shards", len(reported_keys))
        cluster.require_healthy()
        time.sleep(CHECKPOINT_SECONDS)
        corrupt_keys = list_corrupt_keys(cluster, reported_keys)
        check(not corrupt_keys, "every reported shard to be repaired after `healthy`", f"{len(corrupt_keys)} of {len(reported_keys)} are still corrupt")
        destroy_on_filesystems(cluster)


def run_sweep(cluster: Cluster) -> None:
    cluster.require_command("heal", "sweep")
    check_setup(wait_until(lambda: cluster.get_status()["healing"]["pending_sweeps"] == 0, 60), "the sweep to end", describe_status(cluster))
    cluster.require_healthy()


def test_sweep_does_not_repair_cached_shard(cluster: Cluster) -> None:
    """The sweep repairs a small object's shard that is corrupt on the medium, also while the page cache holds it intact."""
    require_programs("mkfs.ext4")
    enter_mount_namespace()
    cluster.environment["SKERRY_ENCRYPTION"] = "false"
    cluster.initialize_cluster(4, parity=1)
    image_path = cluster.directory / "image"
    run_program("mkfs.ext4", "-q", "-b", 4096, image_path, "200M")
    run_program("mount", "-o", "loop", image_path, cluster.get_disk_path(3))
    cluster.start_servers(range(4))
    cluster.create_bucket()

    def count_damage_of_sweep() -> int:
        previous_count = cluster.list_disks()[3]["heal"]["sweep"]["damaged_shards"]
        run_sweep(cluster)
        return cast(int, cluster.list_disks()[3]["heal"]["sweep"]["damaged_shards"] - previous_count)

    for check, is_cached in (check_setup, False), (check_result, True):
        body = os.urandom(20 * KIB)
        cluster.put_object(f"cached-{is_cached}", body)
        cluster.require_healthy()
        for path in list_segment_paths(cluster, 3):
            with path.open("rb") as file:
                file.read()
                if not is_cached:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with image_path.open("r+b") as image_file, mmap.mmap(image_file.fileno(), 0) as image:
            offset = image.find(body[8 * KIB : 8 * KIB + 16])
            check_setup(offset >= 0, "the shard in the image", offset)
            image[offset] ^= 1
        damage_counts = [count_damage_of_sweep() for _ in range(3)]
        check_setup(damage_counts[0] == 1, "the first sweep to find one damaged shard", damage_counts)
        check(
            damage_counts == [1, 0, 0], "the first sweep to repair the shard", f"three sweeps found {damage_counts} damaged shards; {describe_status(cluster)}"
        )


def test_flash_loss_restores_freed_shard(cluster: Cluster) -> None:
    """After the loss of flash and `disk replace`, `healthy` means that another disk can be lost, also if a shard was repaired before."""
    for check, is_flash_lost in (check_setup, False), (check_result, True):
        cluster.initialize_cluster(4, parity=1)
        add_server_field(cluster, r"flash: \1/flash")
        for server in range(4):
            (cluster.get_disk_path(server).parent / "flash").mkdir()
        cluster.start_servers(range(4))
        cluster.create_bucket()
        body = os.urandom(9 * MIB)
        for key in "first", "second":
            cluster.put_object(key, body)
        cluster.restart_cluster()
        check_setup(wait_until(lambda: list_segment_paths(cluster, 3), 30), "the first segment to move to the disk", "no segment")
        [container_path] = cluster.get_disk_path(3).rglob("*.container")
        with container_path.open("r+b") as file:
            file.write(b"corruption")
        run_sweep(cluster)
        time.sleep(4)  # The disk frees the space of the corrupt shard.
        if is_flash_lost:
            cluster.stop_servers([3])
            run_program("find", cluster.get_disk_path(3).parent / "flash", "-mindepth", 1, "-delete")
            cluster.start_server(3)
            cluster.require_command("disk", "replace", "server3", cluster.get_disk_path(3))
        cluster.require_healthy()
        cluster.stop_servers([2])
        response = cluster.get_object("first")
        check(response.body == body, "a readable object after `healthy` and the loss of one server", response)
        cluster.destroy_cluster()


def interrupt_log_write(cluster: Cluster, server: int, key: str, last_sector: bytes | None) -> None:
    """Leaves the log as a power loss does during the write of key's entry.

    The group's last sector becomes last_sector. If that is None, the disk has written nothing of the group.
    """
    path = list_segment_paths(cluster, server)[-1]
    segment = path.read_bytes()
    [entry] = [
        entry for entry in list_log_entries(segment) if entry.table == RECORD_TABLE and key.encode() in segment[entry.header_offset : entry.shard_offset]
    ]
    offset = entry.header_offset if last_sector is None else entry.shard_offset + entry.shard_size - 1
    path.write_bytes(segment[: offset - offset % SECTOR_SIZE] + (last_sector or b""))


def interrupt_overwrite(cluster: Cluster, writing_count: int, last_sector: bytes | None) -> None:
    """Restarts 16 servers with the disks that a power loss leaves during an overwrite of the key "overwritten".

    The first writing_count disks were writing the last sector of that PUT's group, and the others had not begun. So no disk has acknowledged it.
    """
    cluster.environment["SKERRY_ENCRYPTION"] = "false"
    cluster.start_cluster(16, parity=4)
    for key in "overwritten", "other":
        cluster.put_object(key, b"acknowledged")
    cluster.restart_cluster()
    cluster.put_object("overwritten", os.urandom(40 * KIB))
    cluster.require_healthy()
    cluster.stop_servers(range(16))
    for server in range(16):
        interrupt_log_write(cluster, server, "overwritten", last_sector if server < writing_count else None)
    cluster.start_servers(range(16))
    check_setup(wait_until(lambda: all(cluster.read_log(server).count("server started") == 3 for server in range(16)), 60), "all servers to start", "a timeout")
    check_setup(not any("rebuilding the index" in cluster.read_log(server) for server in range(16)), "no checkpoint after the overwrite", "an index rebuild")


def is_readable_within(cluster: Cluster, key: str, timeout: float) -> bool:
    return wait_until(lambda: cluster.get_object(key).body == b"acknowledged", timeout, 1)


def test_destroyed_sector_loses_previous_version(cluster: Cluster) -> None:
    """A power loss that destroys the sector that each disk is writing leaves the key's acknowledged version readable.

    In the control, that sector has zeros.
    """
    for check, last_sector in (check_setup, bytes(SECTOR_SIZE)), (check_result, os.urandom(SECTOR_SIZE)):
        interrupt_overwrite(cluster, 16, last_sector)
        check_setup(is_readable_within(cluster, "other", 60), "the other key to be readable", describe_status(cluster))
        check(
            is_readable_within(cluster, "overwritten", 60),
            "the acknowledged version within 60 s of the restart",
            f"{cluster.get_object('overwritten')}; {describe_status(cluster)}",
        )
        cluster.destroy_cluster()


def test_destroyed_sector_stops_set(cluster: Cluster) -> None:
    """A set returns to service after a power loss that destroys the sector that half of its disks are writing.

    In the control, that sector has zeros.
    """
    for check, last_sector in (check_setup, bytes(SECTOR_SIZE)), (check_result, os.urandom(SECTOR_SIZE)):
        interrupt_overwrite(cluster, 8, last_sector)
        check(
            is_readable_within(cluster, "other", 60),
            "an unrelated key to be readable within 60 s of the restart",
            f"GET: {cluster.get_object('other')}; DELETE of the interrupted key: {cluster.send_request(Request('DELETE', 'overwritten'))}; "
            f"{sum(disk['voting'] for disk in cluster.list_disks())} disks vote; {describe_status(cluster)}",
        )
        cluster.destroy_cluster()


def test_log_garbage_exceeds_limit(cluster: Cluster) -> None:
    """Under overwrites of 2 MiB of live data, the log stays within 25% of that plus 32 MiB, and the active segment."""
    cluster.start_cluster(4, parity=1)
    sizes_mib = []
    with run_overwrites(cluster, 128 * KIB):
        for _ in range(30):
            time.sleep(1)
            with contextlib.suppress(FileNotFoundError):
                sizes_mib.append(sum(path.stat().st_size for path in list_segment_paths(cluster, 3)) // MIB)
    check_result(max(sizes_mib) <= 64, "a log of at most 64 MiB", f"MiB in each second: {sizes_mib}")


def destroy_last_sector(path: Path) -> None:
    """Replaces the sector that the next append to path would write by random bytes."""
    size = path.stat().st_size
    with path.open("r+b") as file:
        file.seek(size - size % SECTOR_SIZE)
        file.write(os.urandom(SECTOR_SIZE))


def destroy_manifests_after_purge(cluster: Cluster, has_earlier_power_loss: bool) -> None:
    """Starts 8 servers with the key "kept", and restarts them after a power loss has destroyed 5 manifests."""
    cluster.start_cluster(8, parity=2, extra_config="heal:\n  tombstone_age: 3s\n")
    for key in "kept", "deleted":
        cluster.put_object(key, b"acknowledged")
    if has_earlier_power_loss:
        cluster.stop_servers(range(8))
        for server in range(8):
            destroy_last_sector(list_segment_paths(cluster, server)[-1])
        cluster.start_servers(range(8))
        cluster.require_healthy()
    cluster.delete_keys(["deleted"])
    is_purged = wait_until(lambda: any(disk["heal"]["space"]["purged_tombstones"] for disk in cluster.list_disks()), 40)
    check_setup(is_purged, "a purge within 40 s", describe_status(cluster))
    run_sweep(cluster)
    cluster.stop_servers(range(8))
    for server in range(5):
        destroy_last_sector(max((cluster.get_disk_path(server) / "index").glob("MANIFEST-*")))
    cluster.start_servers(range(8))


def test_second_power_loss_stops_set(cluster: Cluster) -> None:
    """A set returns to service after a power loss that destroys the sector of Pebble's manifest that 5 of 8 disks are writing.

    An earlier power loss has destroyed an unacknowledged sector at the end of each log, and the cluster was healthy again. The control omits it.
    """
    for check, has_earlier_power_loss in (check_setup, False), (check_result, True):
        destroy_manifests_after_purge(cluster, has_earlier_power_loss)
        check(
            is_readable_within(cluster, "kept", 60),
            "an acknowledged object to be readable within 60 s of the restart",
            f"{cluster.get_object('kept')}; phases: {[disk['heal']['phase'] for disk in cluster.list_disks()]}; {describe_status(cluster)}",
        )
        cluster.destroy_cluster()


def test_reencoding_truncates_part(cluster: Cluster) -> None:
    """A completion after the loss of two disks keeps every byte, also if other uploads pause meanwhile. The control has no other uploads."""
    cluster.start_cluster(8, parity=2, extra_config="memory:\n  stream_buffers: 256MiB\n")
    body = os.urandom(108 * MIB)
    completions = [cluster.upload_parts(f"object{index}", [body[: 100 * MIB], body[100 * MIB :]]) for index in range(4)]
    cluster.stop_servers([6, 7])
    time.sleep(5)

    def send_paused_upload(key: str) -> None:
        with open_connection(cluster.get_port(0)) as connection, contextlib.suppress(OSError):
            connection.sendall(Request("PUT", key, body).encode_head(cluster.get_port(0)) + body[:MIB])
            time.sleep(10)

    for completion, delay in zip(completions, [None, 0.02, 0.05, 0.1], strict=False):
        threads = [threading.Timer(delay or 0, send_paused_upload, [f"paused{index}"]) for index in range(32 if delay else 0)]
        for thread in threads:
            thread.start()
        is_acknowledged = cluster.send_request(completion, timeout=60).is_success()
        for thread in threads:
            thread.join()
        if not is_acknowledged:
            cluster.require_success(completion)
        response = cluster.get_object(completion.key, 1)
        (check_result if delay else check_setup)(response.body == body, f"the {len(body)} bytes of the completed upload", response)
        time.sleep(2)


def test_sigterm_hangs_on_exhausted_filesystem(cluster: Cluster) -> None:
    """SIGTERM must end a server within 70 s, also if another program has filled its filesystem during uploads."""
    for fills_filesystem, check in (False, check_setup), (True, check_result):
        start_on_filesystems(cluster, [1500, 1500, 1500, 600], parity=1)
        with run_overwrites(cluster, 200 * KIB):
            time.sleep(2)
            for _ in range(50):  # The server frees its ballast after the first ENOSPC.
                if fills_filesystem:
                    with contextlib.suppress(OSError), (cluster.get_disk_path(3) / "filler").open("ab", 0) as filler:
                        while filler.write(bytes(MIB)):
                            pass
                time.sleep(0.1)
        cluster.signal_servers([3], signal.SIGTERM)
        check(wait_until(lambda: cluster.has_exited(3), 70), f"an exit within 70 s with fills_filesystem={fills_filesystem}", cluster.read_log(3)[-200:])
        destroy_on_filesystems(cluster)
