"""Scenarios for a `disk copy` that is interrupted and repeated."""

import os
import signal
import subprocess

from cluster import Cluster, check_result, check_setup, wait_until
from host import enter_mount_namespace, run_program
from s3 import MIB

SOURCE, SUCCESSOR_PORT_INDEX = 3, 8


def prepare_copy(cluster: Cluster) -> None:
    """Starts a cluster, and gives the successor of SOURCE a configuration and two empty filesystems."""
    cluster.start_cluster(4, disk_count=2)
    for index in range(20):
        cluster.put_object(f"sample{index}", os.urandom(MIB))
    for index in range(2):
        path = cluster.directory / f"successor/disk{index}"
        path.mkdir(parents=True)
        run_program("mount", "-t", "tmpfs", "-o", "size=500m", "tmpfs", path)
    entry_format = "s3_port: {}, peer_port: {}, disks: ['{}/"
    source_port, successor_port = cluster.get_port(SOURCE), cluster.get_port(SUCCESSOR_PORT_INDEX)
    (cluster.directory / "successor.yaml").write_text(
        cluster.config_path.read_text().replace(
            entry_format.format(source_port, source_port + 1, f"server{SOURCE}"), entry_format.format(successor_port, successor_port + 1, "successor")
        )
    )


def read_copy_log(cluster: Cluster) -> str:
    return (cluster.directory / "copy.log").read_text()


def start_blocked_copy(cluster: Cluster) -> subprocess.Popen[bytes]:
    """Returns a copy that has not closed the disks. A drain of server0 stands for the hours that real passes take."""
    cluster.require_command("drain", "server0", "--force")
    with (cluster.directory / "copy.log").open("w") as log:
        copy = subprocess.Popen(
            [cluster.binary, "disk", "copy", "--name", f"server{SOURCE}", "--config", cluster.directory / "successor.yaml"],
            env=cluster.environment,
            stdout=log,
            stderr=log,
        )
    check_setup(wait_until(lambda: "Waiting" in read_copy_log(cluster), 30), "the copy to wait", read_copy_log(cluster))
    return copy


def interrupt_copy(cluster: Cluster) -> None:
    copy = start_blocked_copy(cluster)
    copy.send_signal(signal.SIGTERM)
    copy.wait()


def complete_copy(cluster: Cluster, copy: subprocess.Popen[bytes]) -> None:
    cluster.require_command("drain", "server0", "--cancel")
    check_setup(copy.wait(60) == 0, "the copy to succeed", read_copy_log(cluster))
    cluster.processes.pop(SOURCE).wait(30)
    cluster.config_path.write_text((cluster.directory / "successor.yaml").read_text())
    cluster.start_server(SOURCE)


def destroy_copy(cluster: Cluster) -> None:
    cluster.stop_servers(list(cluster.processes))
    run_program("umount", *cluster.directory.glob("successor/disk*"))
    cluster.destroy_cluster()


def test_copy_discards_intact_disk(cluster: Cluster) -> None:
    """A repeated copy must not discard a disk that is in service at the switch, also if it opened just after the command's start."""
    enter_mount_namespace()

    def repeat_copy(has_late_disk: bool) -> tuple[bool, str]:
        prepare_copy(cluster)
        interrupt_copy(cluster)
        cluster.stop_servers([SOURCE], signal.SIGTERM)
        if has_late_disk:  # An empty, read-only filesystem hides the disk, like a mount that completes after the server's start.
            run_program("mount", "-t", "tmpfs", "-o", "ro", "tmpfs", cluster.get_disk_path(SOURCE))
        cluster.start_server(SOURCE)
        online_count = 7 if has_late_disk else 8
        has_started = wait_until(lambda: sum(disk["state"] == "online" for disk in cluster.list_disks()) == online_count, 30)
        check_setup(has_started, f"{online_count} online disks", cluster.read_log(SOURCE)[-300:])
        copy = start_blocked_copy(cluster)
        if has_late_disk:
            run_program("umount", "--lazy", cluster.get_disk_path(SOURCE))
        cluster.require_healthy()
        complete_copy(cluster, copy)
        is_healthy = cluster.wait_until_healthy(15)
        log = read_copy_log(cluster)
        destroy_copy(cluster)
        return is_healthy and "has no copy" not in log, f"is_healthy={is_healthy}; {log[:30]} ... {log[-250:]}"

    is_complete, description = repeat_copy(False)
    check_setup(is_complete, "copies of both disks", description)
    is_complete, description = repeat_copy(True)
    check_result(is_complete, "copies of both disks of a server that was healthy before the last pass", description)


def test_incomplete_copy_prevents_rebuild(cluster: Cluster) -> None:
    """A disk that fails between two runs of `disk copy` must be rebuilt on the new machine's filesystem without a further command."""
    enter_mount_namespace()

    def copy_without_disk(was_interrupted: bool) -> tuple[bool, str]:
        prepare_copy(cluster)
        if was_interrupted:
            interrupt_copy(cluster)
        cluster.erase_disk(SOURCE)
        check_setup(wait_until(lambda: cluster.get_status()["state"] == "degraded", 10), "the state degraded", "another state")
        complete_copy(cluster, start_blocked_copy(cluster))
        is_healthy = cluster.wait_until_healthy(15)
        problems = cluster.get_status()["problems"]
        destroy_copy(cluster)
        return is_healthy, str(problems)

    is_healthy, problems = copy_without_disk(False)
    check_setup(is_healthy, "the state healthy after a single run", problems)
    is_healthy, problems = copy_without_disk(True)
    check_result(is_healthy, "the state healthy after a repeated run", problems)
