"""Scenarios for `disk copy` with bad sectors, new disks beside added servers, and exhausted disks with flash."""

import contextlib
import os
import signal
import time
from pathlib import Path

from cluster import Check, Cluster, check_result, check_setup, count_responses, wait_until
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
from host import enter_mount_namespace, run_program
from moves import read_copy_log, start_disk_copy
from s3 import KIB, MIB, Request
from swaps import FaultyDevice, describe_disks, empty_directory, get_server_path, list_server_disks, mount_image, put_objects, set_flash

SOURCE, SUCCESSOR_PORT_INDEX = 3, 8


def start_on_faulty_device(cluster: Cluster) -> tuple[FaultyDevice, list[str]]:
    """Starts 4 servers with large and small objects. Returns the device of SOURCE and the keys."""
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    device = FaultyDevice(cluster, "source")
    empty_directory(cluster.get_disk_path(SOURCE))
    mount_image(device.path, cluster.get_disk_path(SOURCE))
    cluster.start_servers(range(4))
    cluster.create_bucket()
    time.sleep(5)  # The first scheduled sweep ends.
    keys = put_objects(cluster, 60, 8 * MIB, "large") + put_objects(cluster, 300, 20 * KIB, "small")
    cluster.require_healthy()
    cluster.restart_cluster()  # seals the containers and the log segment
    return device, keys


def find_largest_file(cluster: Cluster, pattern: str) -> Path:
    return max(cluster.get_disk_path(SOURCE).glob(pattern), key=lambda path: path.stat().st_size)


def switch_to_copy(cluster: Cluster) -> None:
    copy = start_disk_copy(cluster, SOURCE, SUCCESSOR_PORT_INDEX)
    check_setup(copy.wait(90) == 0, "the copy to succeed", read_copy_log(cluster, SOURCE))
    cluster.processes.pop(SOURCE).wait(30)
    cluster.config_path.write_text((cluster.directory / f"successor{SOURCE}.yaml").read_text())
    cluster.start_server(SOURCE)


def check_copy_is_repaired(cluster: Cluster, check: Check, keys: list[str]) -> None:
    """Checks that every object is readable without server2, 15 s after the copy is healthy and has no pending sweep."""
    check_setup("without its unreadable blocks" in cluster.read_log(SOURCE), "the source to log a bad sector", "no such line")
    cluster.require_healthy()
    check_setup(wait_until(lambda: cluster.get_status()["healing"]["pending_sweeps"] == 0, 60), "no pending sweep", describe_status(cluster))
    time.sleep(15)
    cluster.require_healthy()
    sweep = list_server_disks(cluster, SOURCE)[0]["heal"]["sweep"]
    cluster.require_command("can-stop", "server2")
    cluster.stop_servers([2])
    failures = [response for response in cluster.get_objects(keys).values() if response.status != 200]
    check(not failures, "every object to be readable after `healthy`, `can-stop server2` and the stop of server2", f"{count_responses(failures)}; {sweep}")
    cluster.stop_servers(list(cluster.processes))
    run_program("umount", cluster.get_disk_path(SOURCE), cluster.directory / "source.fuse", "--lazy")
    cluster.destroy_cluster()


def check_resumed_copy(cluster: Cluster, check: Check, restarts_source: bool) -> None:
    device, keys = start_on_faulty_device(cluster)
    time.sleep(31)  # A repeated copy skips only files that were 30 s old.
    device.damage_middle_block(find_largest_file(cluster, "extents/*/*.container"))
    cluster.require_command("drain", "server0", "--force")  # stands for the hours that real passes take
    copy = start_disk_copy(cluster, SOURCE, SUCCESSOR_PORT_INDEX)
    check_setup(wait_until(lambda: "Waiting" in read_copy_log(cluster, SOURCE), 60), "the copy to wait", read_copy_log(cluster, SOURCE))
    copy.terminate()
    copy.wait()
    cluster.require_command("drain", "server0", "--cancel")
    device.bad_blocks[:] = bytes(len(device.bad_blocks))  # A marginal sector is readable at the next attempt.
    if restarts_source:
        cluster.stop_servers([SOURCE], signal.SIGTERM)
        cluster.start_server(SOURCE)
        cluster.require_healthy()
        check_setup(wait_until(lambda: cluster.get_status()["healing"]["pending_sweeps"] == 0, 60), "no pending sweep", describe_status(cluster))
    switch_to_copy(cluster)
    check_copy_is_repaired(cluster, check, keys)


def test_resumed_copy_keeps_filled_sector(cluster: Cluster) -> None:
    """A sector that was unreadable only in the first run of `disk copy` is repaired in the copy. In the control, the source does not restart."""
    check_resumed_copy(cluster, check_setup, False)
    check_resumed_copy(cluster, check_result, True)


def test_unstarted_servers_block_disk_replacement(cluster: Cluster) -> None:
    """Two new disks of a restarted server are rebuilt, also while added servers have not started yet. The control adds none."""
    for check, has_addition in (check_setup, False), (check_result, True):
        cluster.start_cluster(8, disk_count=2, parity=2)
        put_objects(cluster, 50, KIB)
        if has_addition:
            cluster.require_command("cluster", "add", "--servers", 8, "--yes")
        cluster.stop_servers([3], signal.SIGTERM)
        paths = [get_server_path(cluster, 3, f"disk{index}") for index in range(2)]
        for path in paths:
            empty_directory(path)
        cluster.start_server(3)
        time.sleep(10)
        results = [cluster.run_command("disk", "replace", "server3", path) for path in paths]
        check(
            wait_until(lambda: all(disk["voting"] for disk in list_server_disks(cluster, 3)), 30),
            "both disks to vote within 30 s of `disk replace`",
            f"disk replace: {[(result.returncode, result.stderr) for result in results]}; {describe_disks(cluster, 3)}",
        )
        cluster.destroy_cluster()


def fill_active_segment(cluster: Cluster, log_pattern: str) -> list[str]:
    """Writes small objects until the newest log segment of server0 is almost complete. Returns their keys."""
    keys: list[str] = []
    rollover_counts: list[int] = []
    previous_name = ""
    while len(rollover_counts) < 5 or len(keys) < 2 * rollover_counts[-1] - rollover_counts[-2] - 3:
        keys.append(f"sample{len(keys)}")
        cluster.put_object(keys[-1], os.urandom(60_000))
        name = max(path.name for path in (cluster.directory / "server0").glob(log_pattern))
        if name != previous_name and len(rollover_counts) < 5:
            previous_name = name
            rollover_counts.append(len(keys))
    return keys


def test_flash_backlog_consumes_start_ballast(cluster: Cluster) -> None:
    """A set with flash serves reads and deletions after another program has filled its hard disks and it has restarted. The control has no flash."""
    enter_mount_namespace()
    for check, has_flash in (check_setup, False), (check_result, True):
        cluster.initialize_cluster(4, parity=1)
        for server in range(4):
            run_program("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", cluster.get_disk_path(server))
            if has_flash:
                flash_path = get_server_path(cluster, server, "flash")
                flash_path.mkdir()
                set_flash(cluster, server, flash_path)
        cluster.start_servers(range(4))
        cluster.create_bucket()
        keys = fill_active_segment(cluster, "flash/*/log/*.log" if has_flash else "disk0/log/*.log")
        time.sleep(CHECKPOINT_SECONDS + 2)
        for _ in range(2):  # The second round takes the released ballast.
            for server in range(4):
                fill_filesystem(cluster, server, 0)
            time.sleep(3)
        previous_response = cluster.get_object(keys[0])
        cluster.stop_servers(range(4), signal.SIGTERM)
        cluster.start_servers(range(4))
        can_read = wait_until(lambda: cluster.get_object(keys[0]).status == 200, 45)
        can_delete = wait_until(lambda: cluster.send_request(Request("DELETE", keys[1])).is_success(), 20)
        check(
            can_read and can_delete,
            "a GET and a DELETE to succeed after the restart",
            f"GET before: {previous_response.status}; after: {can_read}; DELETE: {can_delete}; {describe_status(cluster)}; "
            f"free MiB: {[get_free_mib(cluster, server) for server in range(4)]}; voting: {[disk['voting'] for disk in cluster.list_disks()]}",
        )
        cluster.stop_servers(range(4))
        run_program("umount", *map(cluster.get_disk_path, range(4)))
        cluster.destroy_cluster()


def check_copy_beside_fault(cluster: Cluster, check: Check, fault: str) -> None:
    """Applies fault ("none", "hang" or "errors") to one of two disks of SOURCE while its first container is copied."""
    enter_mount_namespace()
    cluster.initialize_cluster(4, 2, parity=1)
    device, mount_path = FaultyDevice(cluster, "source"), cluster.get_disk_path(SOURCE)
    empty_directory(mount_path)
    mount_image(device.path, mount_path)
    cluster.start_servers(range(4))
    cluster.create_bucket()
    put_objects(cluster, 60, 8 * MIB)
    cluster.restart_cluster()
    for path in mount_path.glob("extents/*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    copy = start_disk_copy(cluster, SOURCE, SUCCESSOR_PORT_INDEX)
    has_started = wait_until(lambda: any(cluster.directory.glob(f"successor{SOURCE}/disk0/extents/*/*")), 30, 0.001)
    check_setup(has_started, "the copy of a container to start", read_copy_log(cluster, SOURCE))
    with device.suspend_requests() if fault == "hang" else contextlib.nullcontext():
        if fault == "errors":
            device.bad_blocks[:] = b"\1" * len(device.bad_blocks)
        wait_until(lambda: copy.poll() is not None, 90)
        description = f"exit code: {copy.poll()}; {read_copy_log(cluster, SOURCE)[-330:]}; {describe_disks(cluster, SOURCE)}"
        check(copy.poll() == 0, "the copy of the other disk to succeed within 90 s", description)
    cluster.stop_servers(list(cluster.processes))
    run_program("umount", "--lazy", mount_path, cluster.directory / "source.fuse")
    cluster.destroy_cluster()


def test_hung_disk_stalls_copy(cluster: Cluster) -> None:
    """`disk copy` continues without a disk that hangs in one of its reads. The control has no fault."""
    check_copy_beside_fault(cluster, check_setup, "none")
    check_copy_beside_fault(cluster, check_result, "hang")


def test_dead_drive_ends_copy(cluster: Cluster) -> None:
    """`disk copy` continues without a drive whose reads all start to fail. The control has no fault."""
    check_copy_beside_fault(cluster, check_setup, "none")
    check_copy_beside_fault(cluster, check_result, "errors")


def test_idle_tail_compaction_consumes_reserve(cluster: Cluster) -> None:
    """An exhausted set still accepts deletions after it has been idle for 15 s since its start. The control deletes at once."""
    for check, idle_seconds in (check_setup, 0), (check_result, 15):
        start_on_filesystems(cluster, [200] * 4, parity=1)
        keys = list_acknowledged_keys(put_batch(cluster, 800, 128 * KIB, key_size=10))
        time.sleep(CHECKPOINT_SECONDS + 2)
        for _ in range(2):  # The second round takes the released ballast.
            for server in range(4):
                fill_filesystem(cluster, server, 0)
            time.sleep(3)
        cluster.stop_servers(range(4))
        cluster.start_servers(range(4))
        check_setup(wait_until(lambda: cluster.get_object("absent").status == 404, 30), "reads after the restart", describe_status(cluster))
        start_free_mib = [get_free_mib(cluster, server) for server in range(4)]
        time.sleep(idle_seconds)
        idle_free_mib = [get_free_mib(cluster, server) for server in range(4)]
        can_delete = wait_until(lambda: count_deleted_keys(cluster, keys[:100]) == 100, 40, 1)
        description = f"free MiB after the start: {start_free_mib}, after {idle_seconds} s without requests: {idle_free_mib}; {describe_status(cluster)}"
        check(can_delete, "the deletion of 100 objects within 40 s", description)
        destroy_on_filesystems(cluster)
