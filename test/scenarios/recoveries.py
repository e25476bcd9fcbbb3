"""Scenarios for a version that no disk can decode, a machine that is replaced without one of its disks, and exhausted disks with flash."""

import os
import signal
import subprocess
import time

from cluster import Cluster, check_result, check_setup, wait_until
from disks import SECTOR_SIZE, describe_status, fill_filesystem, get_free_mib, interrupt_log_write, is_readable_within, put_batch
from host import build_commit, enter_mount_namespace, run_program
from s3 import KIB, MIB, Request
from swaps import empty_directory, get_server_path, list_server_disks, set_flash

SERVER_COUNT, WRITING_COUNT, REPLACED_SERVER = 4, 2, 3


def upgrade_after_power_loss(cluster: Cluster, last_sector: bytes) -> None:
    """Upgrades a set in which, under commit 071869f, a power loss left last_sector on the disks that were writing the key "overwritten"."""
    current_binary, cluster.binary = cluster.binary, build_commit(cluster, "071869f")
    cluster.environment["SKERRY_ENCRYPTION"] = "false"
    cluster.start_cluster(SERVER_COUNT, parity=1)
    for key in "overwritten", "other":
        cluster.put_object(key, b"acknowledged")
    cluster.put_object("large", os.urandom(4 * MIB))
    cluster.restart_cluster()
    cluster.put_object("overwritten", os.urandom(40 * KIB))
    cluster.require_healthy()
    cluster.stop_servers(range(SERVER_COUNT))
    for server in range(SERVER_COUNT):
        interrupt_log_write(cluster, server, "overwritten", last_sector if server < WRITING_COUNT else None)
    cluster.start_servers(range(SERVER_COUNT))
    time.sleep(5)
    cluster.stop_servers(range(SERVER_COUNT))
    cluster.migrate_disks(current_binary)
    cluster.start_servers(range(SERVER_COUNT))
    check_setup(is_readable_within(cluster, "other", 30), "the upgrade to restart the set", describe_status(cluster))
    check_setup(wait_until(lambda: all(disk["voting"] for disk in cluster.list_disks()), 30), "all disks to vote", describe_status(cluster))


def test_undecodable_version_fails_listings(cluster: Cluster) -> None:
    """Only the key of an undecodable, unmarked version is unavailable, so its bucket can be listed. In the control, the last sector has zeros."""
    for check, last_sector in (check_setup, bytes(SECTOR_SIZE)), (check_result, os.urandom(SECTOR_SIZE)):
        upgrade_after_power_loss(cluster, last_sector)
        request = Request("GET", query={"list-type": 2})
        can_list = wait_until(lambda: "other" in cluster.send_request(request).find_all("Key"), 20, 1)
        check(can_list, "a listing with the key 'other' within 20 s", f"{cluster.send_request(request)}; {describe_status(cluster)}")
        cluster.destroy_cluster()


def test_undecodable_version_stops_rebuild(cluster: Cluster) -> None:
    """A replacement votes beside an undecodable, unmarked version, so its set survives another failure. In the control, the last sector has zeros."""
    for check, last_sector in (check_setup, bytes(SECTOR_SIZE)), (check_result, os.urandom(SECTOR_SIZE)):
        upgrade_after_power_loss(cluster, last_sector)
        cluster.stop_servers([REPLACED_SERVER], signal.SIGTERM)
        cluster.erase_disk(REPLACED_SERVER)
        cluster.start_server(REPLACED_SERVER)
        time.sleep(2)
        cluster.require_command("disk", "replace", f"server{REPLACED_SERVER}", cluster.get_disk_path(REPLACED_SERVER))
        is_voting = wait_until(lambda: cluster.list_disks()[REPLACED_SERVER]["voting"], 40)
        time.sleep(5)
        description = f"{is_voting=}; {describe_status(cluster)}; GET large: {cluster.get_object('large').status}"
        cluster.stop_servers([2])
        time.sleep(3)
        statuses = [cluster.get_object(key).status for key in ("other", "large")] + [cluster.send_request(Request("PUT", "new", b"data")).status]
        check(is_voting and statuses == [200] * 3, "a voting replacement", f"{description}; GET other, GET large and PUT without server2: {statuses}")
        cluster.destroy_cluster()


def move_server(cluster: Cluster, old_machine: tuple[str, int], new_machine: tuple[str, int]) -> None:
    """Runs `disk copy`, and starts the successor. A machine is a directory name and the server index of its ports."""
    old_entry, new_entry = (
        f"s3_port: {cluster.get_port(index)}, peer_port: {cluster.get_port(index) + 1}, disks: ['{name}/" for name, index in (old_machine, new_machine)
    )
    config_path = cluster.directory / "successor.yaml"
    config_path.touch(0o600)
    config_path.write_text(cluster.config_path.read_text().replace(old_entry, new_entry).replace(f"'{old_machine[0]}/", f"'{new_machine[0]}/"))
    cluster.require_command("disk", "copy", "--name", f"server{REPLACED_SERVER}", "--config", config_path)
    cluster.processes.pop(REPLACED_SERVER).wait(30)
    cluster.config_path.write_text(config_path.read_text())
    cluster.start_server(REPLACED_SERVER)
    check_setup(wait_until(lambda: list_server_disks(cluster, REPLACED_SERVER)[1]["voting"], 30), "a voting copy", describe_status(cluster))


def test_omitted_copy_restarts_replaced_machine(cluster: Cluster) -> None:
    """A replaced machine cannot start again or exclude its successor with a disk that was out of service during `disk copy`.

    That machine has itself received its disks from `disk copy`. In the control, it is the server's first machine.
    """
    for check, was_successor in (check_setup, False), (check_result, True):
        cluster.start_cluster(SERVER_COUNT, disk_count=2)
        cluster.put_object("sample", b"acknowledged")
        old_machine = f"server{REPLACED_SERVER}", REPLACED_SERVER
        if was_successor:
            move_server(cluster, old_machine, ("second", 8))
            old_machine = "second", 8
            cluster.require_healthy()
        old_directory, old_config_path = cluster.directory / old_machine[0], cluster.directory / "old.yaml"
        old_config_path.touch(0o600)
        old_config_path.write_text(cluster.config_path.read_text())
        (old_directory / "disk0").rename(old_directory / "detached")
        check_setup(wait_until(lambda: cluster.get_status()["state"] == "degraded", 10), "the state degraded", describe_status(cluster))
        move_server(cluster, old_machine, ("third", 9))
        (cluster.directory / "third/disk0").mkdir(exist_ok=True)
        cluster.require_command("disk", "replace", f"server{REPLACED_SERVER}", cluster.directory / "third/disk0")
        cluster.require_healthy()

        # The operator erases the working disk. The old machine later boots with the other one, during a reboot of its successor.
        empty_directory(old_directory / "disk1")
        (old_directory / "detached").rename(old_directory / "disk0")
        cluster.stop_servers([REPLACED_SERVER], signal.SIGTERM)
        old_process = subprocess.Popen(
            [cluster.binary, "server", "--name", f"server{REPLACED_SERVER}", "--config", old_config_path],
            env=cluster.environment,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        has_exited = wait_until(lambda: old_process.poll() is not None, 15)
        cluster.start_server(REPLACED_SERVER)
        is_healthy = cluster.wait_until_healthy(30)
        description = f"{has_exited=}; {is_healthy=}; {cluster.run_command('status').stdout[-900:]}; successor: {cluster.read_log(REPLACED_SERVER)[-400:]}"
        old_process.kill()
        old_process.wait()
        check(has_exited and is_healthy, "the replaced machine to exit, and its successor to rejoin", description)
        cluster.destroy_cluster()


def list_backlog_mib(cluster: Cluster) -> list[int]:
    """Returns the size of each server's log segments on flash."""
    return [sum(path.stat().st_size for path in get_server_path(cluster, server, "flash").glob("*/log/*.log")) // MIB for server in range(SERVER_COUNT)]


def test_large_flash_backlog_stops_exhausted_set(cluster: Cluster) -> None:
    """A set with flash serves reads and deletions after a restart, also if another program filled its hard disks just after a burst of writes.

    In the control, the burst has moved to the hard disks before.
    """
    enter_mount_namespace()
    for check, has_backlog in (check_setup, False), (check_result, True):
        cluster.initialize_cluster(SERVER_COUNT, parity=1)
        for server in range(SERVER_COUNT):
            run_program("mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", cluster.get_disk_path(server))
            flash_path = get_server_path(cluster, server, "flash")
            flash_path.mkdir()
            set_flash(cluster, server, flash_path)
        cluster.start_servers(range(SERVER_COUNT))
        cluster.create_bucket()
        keys = list(put_batch(cluster, 100, 100_000, key_size=20))
        while min(list_backlog_mib(cluster)) < 32 and len(keys) < 2000:
            keys += put_batch(cluster, 50, 100_000, key_size=20)
        time.sleep(0 if has_backlog else 25)
        for _ in range(2):  # The second round takes the released ballast.
            for server in range(SERVER_COUNT):
                fill_filesystem(cluster, server, 0)
            time.sleep(3)
        backlog_mib = list_backlog_mib(cluster)
        check_setup((sorted(backlog_mib)[-2] >= 24) == has_backlog, f"{has_backlog=} on two disks", backlog_mib)
        previous_response = cluster.get_object(keys[0])
        cluster.stop_servers(range(SERVER_COUNT), signal.SIGTERM)
        cluster.start_servers(range(SERVER_COUNT))
        can_read = wait_until(lambda: cluster.get_object(keys[0]).status == 200, 30)
        can_delete = wait_until(lambda: cluster.send_request(Request("DELETE", keys[1])).is_success(), 10)
        check(
            can_read and can_delete,
            "a GET and a DELETE to succeed after the restart",
            f"GET before: {previous_response.status}; {can_read=}; {can_delete=}; {backlog_mib=}; voting: {[disk['voting'] for disk in cluster.list_disks()]}; "
            f"free MiB: {[get_free_mib(cluster, server) for server in range(SERVER_COUNT)]}; {cluster.read_log(0)[-400:]}",
        )
        cluster.stop_servers(range(SERVER_COUNT))
        run_program("umount", *map(cluster.get_disk_path, range(SERVER_COUNT)))
        cluster.destroy_cluster()
