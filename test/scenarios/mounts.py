"""Scenarios for hung, reordered and unmounted disks, and for the loss or change of flash."""

import json
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, check_result, check_setup, count_responses, wait_until
from disks import EXTENT_TABLE, RECORD_TABLE, add_server_field, flip_log_bits, run_sweep
from host import enter_mount_namespace, run_program
from s3 import KIB, MIB
from swaps import (
    FaultyDevice,
    create_image,
    describe_disks,
    empty_directory,
    freeze_filesystem,
    get_server_path,
    list_server_disks,
    mount_image,
    put_objects,
    set_flash,
)


def require_disk_state(cluster: Cluster, index: int, state: str, timeout: float = 60) -> None:
    is_reached = wait_until(lambda: list_server_disks(cluster, 3)[index]["state"] == state, timeout)
    check_setup(is_reached, f"state={state} for disk{index} of server3", describe_disks(cluster, 3))


def test_hung_sweep_blocks_replacement(cluster: Cluster) -> None:
    """A disk that hangs in a read of the sweep can be replaced. In the control, the disk hangs while no sweep runs."""
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    add_server_field(cluster, "media: hdd")
    mount_path = cluster.get_disk_path(3)
    devices = [FaultyDevice(cluster, name) for name in ("first", "second")]
    replacement_paths = [devices[1].path, create_image(cluster, "third")]
    empty_directory(mount_path)
    mount_image(devices[0].path, mount_path)
    cluster.start_servers(range(4))
    cluster.create_bucket()
    put_objects(cluster, 4, 8 * MIB)
    for check, device, replacement_path in zip((check_setup, check_result), devices, replacement_paths, strict=False):
        time.sleep(15)
        with device.suspend_requests():
            if check is check_result:
                cluster.require_command("heal", "sweep")
            cluster.put_object("manifest", b"body")
            require_disk_state(cluster, 0, "failed")
            run_program("umount", "--lazy", mount_path)
            mount_image(replacement_path, mount_path)
            result = cluster.run_command("disk", "replace", "server3", mount_path)
            is_healthy = cluster.wait_until_healthy(60)
            description = f"disk replace: {result.returncode} {result.stderr}; {describe_disks(cluster, 3)}; files: {os.listdir(mount_path)}"
            if not is_healthy and (stack_path := os.environ.get("STACK_PATH")):
                cluster.signal_servers([3], signal.SIGQUIT)
                time.sleep(2)
                Path(stack_path).write_text(cluster.read_log(3))
            check(is_healthy, "a healthy cluster within 60 s of `disk replace`", description)


def test_hung_rebuild_blocks_replacement(cluster: Cluster) -> None:
    """A new disk whose writes hang during its rebuild can be replaced. In the control, they hang after the rebuild."""
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    mount_path = cluster.get_disk_path(3)
    empty_directory(mount_path)
    mount_image(create_image(cluster, "original"), mount_path)
    cluster.start_servers(range(4))
    cluster.create_bucket()
    put_objects(cluster, 30, 8 * MIB)
    for index, check in enumerate((check_setup, check_result)):
        if check is check_result:
            run_program("umount", "--lazy", mount_path)
            mount_image(create_image(cluster, "defective"), mount_path)
            check_setup(wait_until(lambda: any(mount_path.glob("extents/*/*.container")), 40, 0.001), "the rebuild to start", "a timeout")
        with freeze_filesystem(mount_path):
            cluster.put_object("manifest", b"body")
            require_disk_state(cluster, 0, "failed")
            run_program("umount", "--lazy", mount_path)
            mount_image(create_image(cluster, f"replacement{index}"), mount_path)
            result = cluster.run_command("disk", "replace", "server3", mount_path)
            check(
                cluster.wait_until_healthy(60),
                "a healthy cluster within 60 s of `disk replace`",
                f"disk replace: {result.returncode} {result.stderr}; {describe_disks(cluster, 3)}",
            )


def test_hung_flash_blocks_its_replacement(cluster: Cluster) -> None:
    """After new flash is mounted in place of a hung device, `disk replace` returns the disks to service. The control's device does not hang."""
    enter_mount_namespace()
    cluster.initialize_cluster(4, 2, parity=1)
    mount_path = get_server_path(cluster, 3, "flash")
    mount_path.mkdir()

    def mount_flash(name: str) -> None:
        mount_image(create_image(cluster, name), mount_path)
        (mount_path / "skerry").mkdir()

    def replace_flash(name: str) -> tuple[bool, str, str]:
        run_program("umount", "--lazy", mount_path)
        for index in range(2):
            require_disk_state(cluster, index, "failed")
        mount_flash(name)
        results = [cluster.run_command("disk", "replace", "server3", get_server_path(cluster, 3, f"disk{index}")) for index in range(2)]
        return (
            cluster.wait_until_healthy(60),
            "a healthy cluster within 60 s of `disk replace`",
            f"disk replace: {[(result.returncode, result.stderr) for result in results]}; {describe_disks(cluster, 3)}",
        )

    mount_flash("first")
    set_flash(cluster, 3, mount_path / "skerry")
    cluster.start_servers(range(4))
    cluster.create_bucket()
    put_objects(cluster, 20, KIB)
    check_setup(*replace_flash("second"))
    with freeze_filesystem(mount_path):
        put_objects(cluster, 20, KIB)
        for index in range(2):
            require_disk_state(cluster, index, "failed")
        check_result(*replace_flash("third"))


def check_redundancy(cluster: Cluster, check: Callable[[bool, str, object], None], keys: list[str]) -> None:
    """Checks that a sweep finds no damage on server3. With READ_FIRST set, first reads keys without server2."""

    def count_damage() -> int:
        return int(cluster.list_disks()[3]["heal"]["sweep"]["damaged_shards"])

    previous_count = count_damage()
    if "READ_FIRST" in os.environ:  # A read repairs the shard, so it hides the damage from the sweep.
        cluster.require_command("can-stop", "server2")
        cluster.stop_servers([2])
        failures = [response for response in cluster.get_objects(keys).values() if response.status != 200]
        check(not failures, "every object to be readable after `healthy` and the loss of one server", count_responses(failures))
        cluster.start_server(2)
        cluster.require_healthy()
    run_sweep(cluster)
    check(count_damage() == previous_count, "no damaged shard after `healthy`", f"a sweep finds {count_damage() - previous_count}")


def check_repair_survives_flash_loss(cluster: Cluster, object_size: int, table: int) -> None:
    cluster.environment["SKERRY_ENCRYPTION"] = "false"
    for check, is_flash_lost in (check_setup, False), (check_result, True):
        cluster.initialize_cluster(4, parity=1)
        flash_path = get_server_path(cluster, 3, "flash")
        flash_path.mkdir()
        set_flash(cluster, 3, flash_path)
        cluster.start_servers(range(4))
        cluster.create_bucket()
        put_objects(cluster, 1200, 120 * KIB, "earlier")  # A new sweep verifies the first 64 MiB of the log at once.
        keys = put_objects(cluster, 1, object_size, "damaged")
        put_objects(cluster, 100, 120 * KIB, "later")
        cluster.restart_cluster()
        cluster.put_object("manifest", b"body")
        check_setup(wait_until(lambda: len(list(flash_path.glob("*/log/*.log"))) <= 1, 60), "the sealed segments to move to the disk", "a timeout")
        cluster.stop_servers([3], signal.SIGTERM)
        flip_count = flip_log_bits(
            cluster, 3, lambda entry: entry.shard_offset + 100 if entry.table == table and 4 * KIB < entry.shard_size < object_size + KIB else None
        )
        check_setup(flip_count == 1, "one corrupt shard", flip_count)
        cluster.start_server(3)
        cluster.require_healthy()
        for _ in range(2):
            run_sweep(cluster)
            damage_count = cluster.list_disks()[3]["heal"]["sweep"]["damaged_shards"]
            check_setup(damage_count == 1, "only the first sweep to find one damaged shard", damage_count)
        time.sleep(40)  # for checkpoints and an idle compaction
        if is_flash_lost:
            cluster.stop_servers([3])
            empty_directory(flash_path)
            cluster.start_server(3)
            require_disk_state(cluster, 0, "failed")
            cluster.require_command("disk", "replace", "server3", cluster.get_disk_path(3))
        cluster.require_healthy()
        time.sleep(20)
        check_redundancy(cluster, check, keys)
        cluster.destroy_cluster()


def test_flash_loss_restores_corrupt_log_extent(cluster: Cluster) -> None:
    """The loss of flash does not undo the repair of a 700 KiB object's shard under `healthy`. The control keeps its flash."""
    check_repair_survives_flash_loss(cluster, 700 * KIB, EXTENT_TABLE)


def test_flash_loss_restores_corrupt_inline_shard(cluster: Cluster) -> None:
    """The loss of flash does not undo the repair of a 20 KiB object's shard under `healthy`. The control keeps its flash."""
    check_repair_survives_flash_loss(cluster, 20 * KIB, RECORD_TABLE)


def restart_with_order(cluster: Cluster, source_indexes: list[int | None]) -> None:
    """Restarts server3 with the disk of path source_indexes[i] at path i. None leaves a path empty, and an omitted disk is deleted."""
    paths = [get_server_path(cluster, 3, f"disk{index}") for index in range(len(source_indexes))]
    cluster.stop_servers([3], signal.SIGTERM)
    unmounted_paths = [path.rename(path.with_suffix(".unmounted")) for path in paths]
    for path, source_index in zip(paths, source_indexes, strict=False):
        path.mkdir() if source_index is None else unmounted_paths[source_index].rename(path)
    run_program("rm", "-rf", *unmounted_paths)
    cluster.start_server(3)
    for index, source_index in enumerate(source_indexes):
        require_disk_state(cluster, index, "unformatted" if source_index is None else "online")
    time.sleep(5)  # The server announces its paths.


def lose_disk_and_shift_paths(cluster: Cluster, was_reordered: bool) -> int:
    """The drive at disk0 dies, and the next start finds the other drive at disk0. Returns the set of the dead drive."""
    cluster.start_cluster(4, disk_count=2)
    put_objects(cluster, 50, KIB)
    restart_with_order(cluster, [1, 0] if was_reordered else [0, 1])
    restart_with_order(cluster, [1, 0] if was_reordered else [0, 1])
    lost_set = list_server_disks(cluster, 3)[0]["set"]
    restart_with_order(cluster, [1, None])
    check_setup(list_server_disks(cluster, 3)[1]["set"] == lost_set, f"status to show set={lost_set} for the empty disk1", "another set")
    return int(lost_set)


def test_stale_path_declares_wrong_set(cluster: Cluster) -> None:
    """`declare-lost` for the empty path of a stopped server selects the dead drive's set. In the control, the order had never changed before."""
    for check, was_reordered in (check_setup, False), (check_result, True):
        lost_set = lose_disk_and_shift_paths(cluster, was_reordered)
        cluster.stop_servers([3])
        time.sleep(2)
        output = cluster.require_command("disk", "declare-lost", "server3", get_server_path(cluster, 3, "disk1"), "--yes", "--json")
        check(json.loads(output)["set"] == lost_set, f"a declaration in set {lost_set}", output)
        cluster.destroy_cluster()


def test_stale_path_takes_set_of_intact_disk(cluster: Cluster) -> None:
    """A new disk does not take the set of an intact one that is mounted late. In the control, the order had never changed before."""
    for check, was_reordered in (check_setup, False), (check_result, True):
        lose_disk_and_shift_paths(cluster, was_reordered)
        cluster.stop_servers([3], signal.SIGTERM)
        intact_path = cluster.get_disk_path(3)
        unmounted_path = intact_path.rename(intact_path.with_name("unmounted"))
        intact_path.mkdir()
        cluster.start_server(3)
        require_disk_state(cluster, 1, "unformatted")
        cluster.require_command("disk", "replace", "server3", get_server_path(cluster, 3, "disk1"))
        unmounted_path.rename(intact_path)
        check(cluster.wait_until_healthy(30), "a healthy cluster within 30 s", describe_disks(cluster, 3))
        cluster.destroy_cluster()


def test_format_reaches_bare_mount_point(cluster: Cluster) -> None:
    """Nothing is created in a mount point whose empty filesystem is unmounted 2 s after the start of a server without peers.

    The server's other disk is not mounted yet. In the control it is.
    """
    enter_mount_namespace()
    for check, is_other_mounted in (check_setup, True), (check_result, False):
        cluster.start_cluster(4, disk_count=2)
        cluster.stop_servers(range(4))
        mount_path = cluster.get_disk_path(3)
        empty_directory(mount_path)
        if not is_other_mounted:
            empty_directory(get_server_path(cluster, 3, "disk1"))
        mount_image(create_image(cluster, "new"), mount_path)
        cluster.start_server(3)
        time.sleep(2)
        run_program("umount", "--lazy", mount_path)
        cluster.start_servers(range(3))
        time.sleep(10)
        check(not os.listdir(mount_path), "an empty mount point", f"{os.listdir(mount_path)}; {describe_disks(cluster, 3)}")
        cluster.destroy_cluster()


def test_retried_flash_change_forgets_bad_sector(cluster: Cluster) -> None:
    """A shard that a change of `flash` found unreadable is repaired before `healthy`, also if the new directory is created late.

    In the control, the new directory exists at the start.
    """
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    devices = [FaultyDevice(cluster, f"flash{index}") for index in range(2)]
    flash_paths = [get_server_path(cluster, 3, f"flash{index}/skerry") for index in range(3)]
    for device, flash_path in zip(devices, flash_paths, strict=False):
        flash_path.parent.mkdir()
        mount_image(device.path, flash_path.parent)
        flash_path.mkdir()
    set_flash(cluster, 3, flash_paths[0])
    cluster.start_servers(range(4))
    cluster.create_bucket()
    for index, check in enumerate((check_setup, check_result)):
        time.sleep(5)  # The first scheduled sweep ends.
        keys = put_objects(cluster, 15, 700 * KIB, f"round{index}-")
        cluster.require_healthy()
        cluster.stop_servers([3], signal.SIGTERM)
        devices[index].damage_middle_block(max(flash_paths[index].glob("*/log/*.log"), key=lambda path: path.stat().st_size))
        set_flash(cluster, 3, flash_paths[index + 1])
        cluster.start_server(3)
        if check is check_result:
            require_disk_state(cluster, 0, "failed")
            flash_paths[2].mkdir(parents=True)
        cluster.require_healthy()
        warning_count = cluster.read_log(3).count("without its unreadable blocks")
        check_setup(warning_count == index + 1, "the server to log the unreadable block", warning_count)
        time.sleep(int(os.environ.get("REPAIR_SECONDS", 45)))
        cluster.require_healthy()
        check_redundancy(cluster, check, keys)
