"""Scenarios for servers with several disks: swaps, hung disks and flash."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import re
import signal
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import cast

from cluster import Check, Cluster, JsonObject, check_result, check_setup, count_responses, map_concurrently, wait_until
from host import enter_mount_namespace, leave_mount_namespace, require_programs, run_program
from s3 import KIB, MIB, Request, build_completion

BLOCK_SIZE, MAX_WRITE_SIZE, FIBMAP = 4096, 128 * KIB, 1
GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT = 3, 14, 15, 16, 17, 18, 20, 25, 26
OPCODES_WITHOUT_REPLY = 2, 36, 42
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_FLUSH = 0x8004587D, 2


class FaultyDevice:
    """An ext4 image behind FUSE, for a loop device. A read of a bad block fails with EIO until the block is written."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.image = os.open(create_image(cluster, name), os.O_RDWR)
        self.bad_blocks = mmap.mmap(-1, os.fstat(self.image).st_size // BLOCK_SIZE)
        self.hang_flag = mmap.mmap(-1, 1)
        self.path = cluster.directory / f"{name}.fuse"
        self.path.touch()
        channel = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={channel},rootmode=100000,user_id=0,group_id=0,allow_other".encode()
        result = ctypes.CDLL(None, use_errno=True).mount(b"image", bytes(self.path), b"fuse", 0, options)
        check_setup(result == 0, f"a FUSE mount at path={self.path}", os.strerror(ctypes.get_errno()))
        if os.fork() == 0:
            try:
                leave_mount_namespace()
                self.serve_requests(channel)
            finally:
                os._exit(0)
        os.close(channel)
        os.close(self.image)

    def serve_requests(self, channel: int) -> None:
        """Only I/O is ever suspended, because `mount` and `losetup` request the attributes of every loop device."""
        while True:
            request = os.read(channel, MAX_WRITE_SIZE + BLOCK_SIZE)
            _, opcode = struct.unpack_from("<II", request)
            if self.hang_flag[0] and opcode in (READ, WRITE, FSYNC):
                threading.Thread(target=self.send_reply, args=(channel, request, True)).start()
            elif opcode not in OPCODES_WITHOUT_REPLY:
                self.send_reply(channel, request, False)

    def send_reply(self, channel: int, request: bytes, is_suspended: bool) -> None:
        while is_suspended and self.hang_flag[0]:
            time.sleep(0.05)
        _, opcode, request_id = struct.unpack_from("<IIQ", request)
        error_number, reply = self.handle_request(opcode, request[40:])
        os.writev(channel, [struct.pack("<IiQ", 16 + len(reply), -error_number, request_id), reply])

    def handle_request(self, opcode: int, body: bytes) -> tuple[int, bytes]:
        if opcode in (READ, WRITE):
            _, offset, size = struct.unpack_from("<QQI", body)
            start, end = offset // BLOCK_SIZE, min(len(self.bad_blocks), -(-(offset + size) // BLOCK_SIZE))
            if opcode == READ:
                return (errno.EIO, b"") if any(self.bad_blocks[start:end]) else (0, os.pread(self.image, size, offset))
            self.bad_blocks[start:end] = bytes(end - start)
            return 0, struct.pack("<II", os.pwrite(self.image, body[40:], offset), 0)
        replies = {
            INIT: struct.pack("<IIIIHHI", 7, 26, 0, 1 << 5, 16, 12, MAX_WRITE_SIZE).ljust(64, b"\0"),
            GETATTR: struct.pack("<QII6Q10I", 3600, 0, 0, 1, len(self.bad_blocks) * BLOCK_SIZE, *[0] * 7, 0o100600, 1, 0, 0, 0, BLOCK_SIZE, 0),
            OPEN: struct.pack("<QII", 0, 1, 0),  # FOPEN_DIRECT_IO
            STATFS: bytes(80),
            RELEASE: b"",
            FSYNC: b"",
            FLUSH: b"",
        }
        return (0, replies[opcode]) if opcode in replies else (errno.ENOSYS, b"")

    @contextlib.contextmanager
    def suspend_requests(self) -> Iterator[None]:
        """No read or write of the device returns until the context ends."""
        self.hang_flag[0] = 1
        try:
            yield
        finally:
            self.hang_flag[0] = 0

    def damage_middle_block(self, file_path: Path) -> None:
        with file_path.open("rb") as file:
            os.fsync(file.fileno())
            [block] = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", file_path.stat().st_size // BLOCK_SIZE // 2)))
            check_setup(block, f"an allocated block in file_path={file_path}", "a hole")
            self.bad_blocks[block] = 1
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def create_image(cluster: Cluster, name: str) -> Path:
    require_programs("mkfs.ext4")
    image_path = cluster.directory / f"{name}.image"
    run_program("mkfs.ext4", "-q", "-b", BLOCK_SIZE, image_path, "400M")
    return image_path


def mount_image(image_path: Path, mount_path: Path) -> None:
    run_program("mount", "-o", "loop", image_path, mount_path)


def get_server_path(cluster: Cluster, server: int, name: str) -> Path:
    return cluster.directory / f"server{server}" / name


def empty_directory(path: Path) -> None:
    run_program("find", path, "-mindepth", 1, "-delete")


def set_flash(cluster: Cluster, server: int, flash_path: Path | None) -> None:
    """Sets the server's field `flash` in cluster.yaml, or removes it if flash_path is None."""
    field = f"flash: '{flash_path}', " if flash_path else ""
    config, match_count = re.subn(rf"(flash: \S+ )?(disks: \['server{server}/)", field + r"\2", cluster.config_path.read_text())
    check_setup(match_count == 1, f"one field `disks` of server{server} in cluster.yaml", match_count)
    cluster.config_path.write_text(config)


def list_server_disks(cluster: Cluster, server: int) -> list[JsonObject]:
    return cast(list[JsonObject], cluster.get_status()["servers"][server]["disks"])


def describe_disks(cluster: Cluster, server: int) -> str:
    description = str([f"{disk['state']} {disk.get('cause', '')}".strip() for disk in list_server_disks(cluster, server)])
    return description.replace(f"{cluster.directory}/", "")


def put_objects(cluster: Cluster, object_count: int, object_size: int, prefix: str = "object") -> list[str]:
    keys, body = [f"{prefix}{index}" for index in range(object_count)], os.urandom(object_size)
    map_concurrently(lambda key: cluster.put_object(key, body), keys)
    return keys


@contextlib.contextmanager
def freeze_filesystem(mount_path: Path) -> Iterator[None]:
    """Every system call that modifies the filesystem blocks until the context ends."""
    check_setup(os.path.ismount(mount_path), f"a filesystem at mount_path={mount_path}", "a plain directory")
    descriptor = os.open(mount_path, os.O_RDONLY)
    fcntl.ioctl(descriptor, FIFREEZE)
    try:
        yield
    finally:
        fcntl.ioctl(descriptor, FITHAW)
        os.close(descriptor)


def test_hung_disk_blocks_other_disks(cluster: Cluster) -> None:
    """A server that starts while the writes of one disk hang puts its other 5 disks into service.

    The order in which the disks open varies, so the start is repeated. In the control, that disk is read-only instead.
    """
    enter_mount_namespace()
    cluster.initialize_cluster(4, 6, parity=1)
    mount_path = get_server_path(cluster, 3, "disk0")
    mount_image(create_image(cluster, "hung"), mount_path)
    cluster.start_servers(range(4))
    cluster.create_bucket()

    def check_start(check: Check, timeout: float) -> None:
        cluster.start_server(3)
        are_online = wait_until(lambda: all(disk["state"] == "online" for disk in list_server_disks(cluster, 3)[1:]), timeout)
        check(are_online, f"disk1 to disk5 to be online within {timeout} s", describe_disks(cluster, 3))

    cluster.stop_servers([3], signal.SIGTERM)
    run_program("mount", "-o", "remount,ro", mount_path)
    check_start(check_setup, 30)
    run_program("mount", "-o", "remount,rw", mount_path)
    for _ in range(5):
        cluster.require_healthy()
        cluster.stop_servers([3], signal.SIGTERM)
        with freeze_filesystem(mount_path):
            check_start(check_result, 60)


def test_hung_disk_blocks_its_replacement(cluster: Cluster) -> None:
    """A new filesystem at the mount point of a hung disk is adopted. In the control, the previous disk does not hang."""
    enter_mount_namespace()
    cluster.initialize_cluster(4, 2, parity=1)
    mount_path = get_server_path(cluster, 3, "disk0")
    empty_directory(mount_path)
    mount_image(create_image(cluster, "first"), mount_path)
    cluster.start_servers(range(4))
    cluster.create_bucket()

    def check_replacement(check: Check, name: str) -> None:
        run_program("umount", "--lazy", mount_path)
        mount_image(create_image(cluster, name), mount_path)
        result = cluster.run_command("disk", "replace", "server3", mount_path)
        check(
            cluster.wait_until_healthy(70),
            "a healthy cluster within 70 s of the replacement",
            f"disk replace: {result.returncode} {result.stderr}; {describe_disks(cluster, 3)}",
        )

    put_objects(cluster, 20, KIB)
    check_replacement(check_setup, "second")
    with freeze_filesystem(mount_path):
        put_objects(cluster, 20, KIB)
        check_setup(wait_until(lambda: list_server_disks(cluster, 3)[0]["state"] == "failed", 40), "a failed disk", describe_disks(cluster, 3))
        check_replacement(check_result, "third")


def test_bad_sector_prevents_flash_removal(cluster: Cluster) -> None:
    """A disk whose log on flash has one unreadable sector returns to service when `flash` is removed. The control keeps `flash`."""
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    flash_path, device = get_server_path(cluster, 3, "flash/skerry"), FaultyDevice(cluster, "flash")
    flash_path.parent.mkdir()
    mount_image(device.path, flash_path.parent)
    flash_path.mkdir()
    set_flash(cluster, 3, flash_path)
    cluster.start_servers(range(4))
    cluster.create_bucket()
    for check, next_flash_path in (check_setup, flash_path), (check_result, None):
        put_objects(cluster, 100, 20 * KIB)
        cluster.stop_servers([3], signal.SIGTERM)
        device.damage_middle_block(max(flash_path.rglob("*.log")))
        set_flash(cluster, 3, next_flash_path)
        cluster.start_server(3)
        is_healthy = cluster.wait_until_healthy(40)
        result = cluster.run_command("disk", "replace", "server3", cluster.get_disk_path(3))
        check(is_healthy, "a healthy cluster within 40 s of the restart", f"{describe_disks(cluster, 3)}; disk replace exits with {result.returncode}")


def test_bad_sector_prevents_flash_addition(cluster: Cluster) -> None:
    """A disk whose index has one unreadable sector returns to service when `flash` is added. The control restarts without `flash`."""
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    flash_path, device = get_server_path(cluster, 3, "flash"), FaultyDevice(cluster, "disk")
    flash_path.mkdir()
    mount_image(device.path, cluster.get_disk_path(3))
    cluster.start_servers(range(4))
    cluster.create_bucket()
    for check, next_flash_path in (check_setup, None), (check_result, flash_path):
        put_objects(cluster, 300, KIB)
        cluster.stop_servers([3], signal.SIGTERM)
        device.damage_middle_block(max(cluster.get_disk_path(3).rglob("*.sst")))
        set_flash(cluster, 3, next_flash_path)
        cluster.start_server(3)
        is_healthy = cluster.wait_until_healthy(40)
        result = cluster.run_command("disk", "replace", "server3", cluster.get_disk_path(3))
        check(is_healthy, "a healthy cluster within 40 s of the restart", f"{describe_disks(cluster, 3)}; disk replace exits with {result.returncode}")


def test_failed_replace_discards_flash(cluster: Cluster) -> None:
    """A `disk replace` that fails because flash is not mounted modifies nothing: every object is readable once flash is mounted.

    After a power failure, flash is not mounted on any server. The control omits the command.
    """
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    images = {get_server_path(cluster, server, "flash"): create_image(cluster, f"flash{server}") for server in range(4)}
    for server, (mount_path, image_path) in enumerate(images.items()):
        mount_path.mkdir()
        mount_image(image_path, mount_path)
        (mount_path / "skerry").mkdir()
        set_flash(cluster, server, mount_path / "skerry")
    cluster.start_servers(range(4))
    cluster.create_bucket()
    for check, body in (check_setup, b"version 1"), (check_result, b"version 2"):
        cluster.put_object("manifest", body)
        cluster.stop_servers(range(4))
        run_program("umount", *images)
        cluster.start_servers(range(4))
        have_failed = wait_until(lambda: cluster.run_command("status", "--json").stdout.count('"state": "failed"') == 4, 30)
        check_setup(have_failed, "4 failed disks", cluster.run_command("status").stdout)
        for server in range(4) if check is check_result else []:
            result = cluster.run_command("disk", "replace", f"server{server}", cluster.get_disk_path(server))
            check_setup(result.returncode == 1, "disk replace to fail", result.stdout)
        for mount_path, image_path in images.items():
            mount_image(image_path, mount_path)
        is_healthy = cluster.wait_until_healthy(70)
        response = cluster.get_object("manifest")
        check(response.body == body, f"the acknowledged {body!r}", f"{response}; healthy: {is_healthy}")
        have_moved = wait_until(lambda: all(any(cluster.get_disk_path(server).glob("log/*.log")) for server in range(4)), 40)
        check_setup(have_moved, "the first segments to move to the disks", "a timeout")


def test_interrupted_format_is_not_resumed(cluster: Cluster) -> None:
    """An empty filesystem is adopted automatically, also if its server is killed while it formats it.

    In the control, the server is killed just after the format.
    """
    enter_mount_namespace()
    cluster.initialize_cluster(4, 2, parity=1)
    mount_path = cluster.get_disk_path(3)
    empty_directory(mount_path)
    mount_image(create_image(cluster, "original"), mount_path)
    cluster.start_servers(range(4))
    cluster.create_bucket()
    for index, (check, awaited_name) in enumerate([(check_setup, "identity")] + 3 * [(check_result, "log")]):
        run_program("umount", "--lazy", mount_path)
        mount_image(create_image(cluster, f"replacement{index}"), mount_path)
        check_setup(wait_until((mount_path / awaited_name).exists, 40, 0.0001), "the format to start", "a timeout")
        cluster.stop_servers([3])
        cluster.start_server(3)
        check(
            cluster.wait_until_healthy(40),
            "a healthy cluster within 40 s of the restart",
            f"{describe_disks(cluster, 3)}; files: {sorted(os.listdir(mount_path))}",
        )


def test_list_parts_omits_parts(cluster: Cluster) -> None:
    """A ListParts that overlaps a completion or an abort returns every acknowledged part, or NoSuchUpload. The control overlaps neither."""
    cluster.start_cluster(4, parity=1)
    part_count = 20

    def list_part_counts(action: str) -> list[int]:
        """Returns the part counts of all 200 responses."""
        upload_id = cluster.require_success(Request("POST", "object", query={"uploads": ""})).find_all("UploadId")[0]
        query = {"uploadId": upload_id}
        requests = [Request("PUT", "object", b"part", query | {"partNumber": number}) for number in range(1, part_count + 1)]
        etags = [response.headers["etag"] for response in map_concurrently(cluster.require_success, requests)]
        stop_event, part_counts = threading.Event(), []

        def poll_parts(server: int) -> None:
            while not stop_event.is_set():
                response = cluster.send_request(Request("GET", "object", query=query), server)
                if response.status == 200:
                    part_counts.append(len(response.find_all("PartNumber")))

        threads = [threading.Thread(target=poll_parts, args=(index % 4,)) for index in range(8)]
        for thread in threads:
            thread.start()
        cluster.send_request(
            {"none": Request("HEAD"), "completion": build_completion("object", upload_id, etags[:1]), "abort": Request("DELETE", "object", query=query)}[action]
        )
        stop_event.set()
        for thread in threads:
            thread.join()
        return part_counts

    for check, actions in (check_setup, ["none"]), (check_result, ["completion", "abort"]):
        wrong_counts = {action: [count for _ in range(300) for count in list_part_counts(action) if count != part_count] for action in actions}
        check(not any(wrong_counts.values()), f"{part_count} parts in every 200 response", f"part counts in 300 uploads each: {wrong_counts}")


def test_unmounted_disk_with_flash_acknowledges(cluster: Cluster) -> None:
    """An emptied disk acknowledges writes for at most 20 ms, also with flash. The control has no flash."""
    for check, has_flash in (check_setup, False), (check_result, True):
        cluster.initialize_cluster(4, parity=1)
        for server in range(4) if has_flash else []:
            get_server_path(cluster, server, "flash").mkdir()
            set_flash(cluster, server, get_server_path(cluster, server, "flash"))
        cluster.start_servers(range(4))
        cluster.create_bucket()
        delays = []
        for attempt in range(4):
            put_objects(cluster, 8, KIB)
            time.sleep(attempt / 4)
            paths = [cluster.get_disk_path(server) for server in range(4)]
            for path in paths:
                path.rename(path.with_name("removed"))
                path.mkdir()
            removal_time, delay = time.monotonic(), 0.0
            while (send_time := time.monotonic()) and cluster.send_request(Request("PUT", f"late{send_time}", b"body")).is_success():
                delay = send_time - removal_time
            delays.append(round(delay * 1000))
            for path in paths:
                path.with_name("removed").rename(path)
            cluster.require_healthy()
        check(max(delays) < 100, "no acknowledgment of a PUT that was sent over 100 ms after all disks had left", f"milliseconds: {delays}")
        cluster.destroy_cluster()


def evict_files(directory: Path, pattern: str) -> None:
    for path in directory.rglob(pattern):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test_replacement_inherits_hung_reads(cluster: Cluster) -> None:
    """After a disk with hung reads was replaced and the cluster is healthy, downloads survive the loss of another server.

    In the control, the replaced disk does not hang.
    """
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    cluster.config_path.write_text(cluster.config_path.read_text().replace("disks: [", "media: ssd, disks: ["))
    mount_path, device = cluster.get_disk_path(3), FaultyDevice(cluster, "second")
    empty_directory(mount_path)
    mount_image(create_image(cluster, "first"), mount_path)
    cluster.start_servers(range(4))
    cluster.create_bucket()
    keys = put_objects(cluster, 24, 8 * MIB)

    def check_replacement(check: Check, image_path: Path) -> None:
        check_setup(all(response.status == 200 for response in cluster.get_objects(keys).values()), "every download to succeed", "a failure")
        run_program("umount", "--lazy", mount_path)
        mount_image(image_path, mount_path)
        check_setup(
            wait_until((mount_path / "identity").exists, 30) and cluster.wait_until_healthy(40), "the new disk to be rebuilt", describe_disks(cluster, 3)
        )
        cluster.require_command("can-stop", "server2")
        cluster.stop_servers([2])
        responses = map_concurrently(lambda key: cluster.send_request(Request("GET", key), timeout=60), keys[:8])
        check(
            all(response.status == 200 for response in responses),
            "every download to succeed without server2",
            f"{count_responses(response for response in responses if response.status != 200)}; state={cluster.get_status()['state']}",
        )
        cluster.start_server(2)
        cluster.require_healthy()

    check_replacement(check_setup, device.path)
    time.sleep(25)  # The last checkpoint ends, so that only reads hang.
    cluster.get_objects(keys)  # A later read then does not update the access time.
    evict_files(mount_path, "*.container")
    with device.suspend_requests():
        check_replacement(check_result, create_image(cluster, "third"))


def exchange_mounts(images_by_path: dict[Path, Path]) -> None:
    """Mounts each of two images at the path of the other."""
    run_program("umount", "--lazy", *images_by_path)
    images_by_path.update(zip(images_by_path, reversed(list(images_by_path.values())), strict=False))
    for mount_path, image_path in images_by_path.items():
        mount_image(image_path, mount_path)


def test_exchanged_disks_overwrite_each_other(cluster: Cluster) -> None:
    """No acknowledged write is lost if the mount points of two hard disks are exchanged, on one server at a time and with `healthy` after each.

    A server writes the identity files of its disks in parallel, so they often have the same modification time. The scenario
    sets equal times, and the control different ones.
    """
    enter_mount_namespace()
    for check, time_difference in (check_setup, 1), (check_result, 0):
        cluster.initialize_cluster(4, 2, parity=1)
        mounts = [
            {get_server_path(cluster, server, f"disk{index}"): create_image(cluster, f"disk{server}-{index}") for index in range(2)} for server in range(4)
        ]
        for server in range(4):
            get_server_path(cluster, server, "flash").mkdir()
            set_flash(cluster, server, get_server_path(cluster, server, "flash"))
            for mount_path, image_path in mounts[server].items():
                empty_directory(mount_path)
                mount_image(image_path, mount_path)
        cluster.config_path.write_text(cluster.config_path.read_text().replace("flash: ", "media: hdd, flash: "))
        cluster.start_servers(range(4))
        cluster.create_bucket()
        keys = put_objects(cluster, 50, 20 * KIB, "earlier")
        cluster.stop_servers(range(4), signal.SIGTERM)
        for server in range(4):
            for index, mount_path in enumerate(mounts[server]):
                os.utime(mount_path / "identity", (0, 1_700_000_000 + index * time_difference))
        cluster.start_servers(range(4))
        cluster.require_healthy()
        time.sleep(2)  # for the first health check
        for server in range(4):
            exchange_mounts(mounts[server])
            time.sleep(2)
            cluster.require_healthy()
        keys += put_objects(cluster, 1200, 100 * KIB, "later")
        time.sleep(45)  # for a checkpoint of each disk
        cluster.require_healthy()
        cluster.stop_servers(range(4), signal.SIGTERM)
        cluster.start_servers(range(4))
        is_healthy = cluster.wait_until_healthy(20)
        failures = [response for response in cluster.get_objects(keys[::25]).values() if response.status != 200]
        check(
            is_healthy and not failures,
            "a healthy cluster and every object after a restart",
            f"{count_responses(failures)} for {len(keys[::25])} keys; disks: {[disk['state'] for disk in cluster.list_disks()]}",
        )
        cluster.stop_servers(range(4))
        run_program("umount", *(mount_path for images_by_path in mounts for mount_path in images_by_path))
        cluster.destroy_cluster()


def test_read_only_flash_cannot_be_changed(cluster: Cluster) -> None:
    """Changing `flash` moves the files off a device that has become read-only. In the control, the previous device is writable."""
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    flash_paths = [get_server_path(cluster, 3, f"flash{index}/skerry") for index in range(3)]
    for flash_path in flash_paths:
        flash_path.parent.mkdir()
        mount_image(create_image(cluster, flash_path.parent.name), flash_path.parent)
        flash_path.mkdir()
    set_flash(cluster, 3, flash_paths[0])
    cluster.start_servers(range(4))
    cluster.create_bucket()
    for index, (check, mode) in enumerate([(check_setup, "rw"), (check_result, "ro")]):
        put_objects(cluster, 20, 20 * KIB)
        cluster.stop_servers([3], signal.SIGTERM)
        run_program("mount", "-o", f"remount,{mode}", flash_paths[index].parent)
        set_flash(cluster, 3, flash_paths[index + 1])
        cluster.start_server(3)
        check(cluster.wait_until_healthy(40), "a healthy cluster within 40 s of the restart", describe_disks(cluster, 3))


def test_restored_image_is_not_detected(cluster: Cluster) -> None:
    """After an older image of a hard disk is mounted on a running server with flash, `healthy` means that another server can stop.

    In the control, the mount point is empty for 3 s in between.
    """
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    get_server_path(cluster, 3, "flash").mkdir()
    set_flash(cluster, 3, get_server_path(cluster, 3, "flash"))
    mount_path, image_path = cluster.get_disk_path(3), create_image(cluster, "original")
    empty_directory(mount_path)
    mount_image(image_path, mount_path)
    cluster.start_servers(range(4))
    cluster.create_bucket()
    for index, (check, mount_delay) in enumerate([(check_setup, 3), (check_result, 0), (check_result, 0)]):
        put_objects(cluster, 4, 8 * MIB, "earlier")
        time.sleep(12)  # for a checkpoint, and the move of sealed segments to the disk
        previous_image_path, image_path = image_path, cluster.directory / f"snapshot{index}.image"
        with freeze_filesystem(mount_path):
            run_program("cp", "--sparse=always", previous_image_path, image_path)
        cluster.require_healthy()
        keys = put_objects(cluster, 4, 8 * MIB, "later")
        time.sleep(12)
        run_program("umount", "--lazy", mount_path)
        time.sleep(mount_delay)
        mount_image(image_path, mount_path)
        time.sleep(5)
        cluster.run_command("disk", "replace", "server3", mount_path)  # succeeds only for a failed disk
        cluster.require_healthy()
        cluster.require_command("can-stop", "server2")
        cluster.stop_servers([2])
        failures = [response for response in cluster.get_objects(keys).values() if response.status != 200]
        check(not failures, "every object to be readable after `healthy` and the loss of one server", count_responses(failures))
        cluster.start_server(2)
        cluster.require_healthy()


def shut_down_filesystem(mount_path: Path) -> None:
    """Puts the filesystem into the state in which the kernel leaves it when its drive is removed."""
    check_setup(os.path.ismount(mount_path), f"a filesystem at mount_path={mount_path}", "a plain directory")
    descriptor = os.open(mount_path, os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_FLUSH))
    os.close(descriptor)


def test_removed_hard_disk_stays_online(cluster: Cluster) -> None:
    """`can-stop` refuses a second server 30 s after a drive was removed from a server with flash, under 5 small PUTs a second.

    The control has `media: ssd`.
    """
    enter_mount_namespace()
    for check, media in (check_setup, "ssd"), (check_result, "hdd"):
        cluster.initialize_cluster(4, parity=1)
        get_server_path(cluster, 3, "flash").mkdir()
        set_flash(cluster, 3, get_server_path(cluster, 3, "flash"))
        cluster.config_path.write_text(cluster.config_path.read_text().replace("flash: ", f"media: {media}, flash: "))
        empty_directory(cluster.get_disk_path(3))
        mount_image(create_image(cluster, "disk"), cluster.get_disk_path(3))
        cluster.start_servers(range(4))
        cluster.create_bucket()
        keys = put_objects(cluster, 4, 8 * MIB)
        time.sleep(8)  # The disk frees the unused space of its containers.
        shut_down_filesystem(cluster.get_disk_path(3))
        for _ in range(150):
            cluster.put_object("manifest", b"body")
            time.sleep(0.2)
        state, can_stop = cluster.get_status()["state"], cluster.run_command("can-stop", "server2").returncode == 0
        cluster.stop_servers([2])
        failures = [response for response in cluster.get_objects(keys).values() if response.status != 200]
        check(not can_stop, "`can-stop server2` to refuse", f"exit status 0 and state={state}; GET without server2: {count_responses(failures)}")
        cluster.stop_servers([0, 1, 3])
        run_program("umount", cluster.get_disk_path(3))
        cluster.destroy_cluster()


def test_unmounted_disk_receives_writes_of_its_clone(cluster: Cluster) -> None:
    """A write survives a restart after each hard disk was exchanged for its clone, on one server at a time and with `healthy` after each.

    There is no flash. In the control, each mount point is empty for 3 s in between.
    """
    enter_mount_namespace()
    cluster.initialize_cluster(4, parity=1)
    cluster.config_path.write_text(cluster.config_path.read_text().replace("disks: [", "media: hdd, disks: ["))
    image_paths = [create_image(cluster, f"disk{server}") for server in range(4)]
    for server, image_path in enumerate(image_paths):
        empty_directory(cluster.get_disk_path(server))
        mount_image(image_path, cluster.get_disk_path(server))
    cluster.start_servers(range(4))
    cluster.create_bucket()
    for check, mount_delay in (check_setup, 3), (check_result, 0):
        for _ in range(300):  # Small commits make the disks pre-write their segments.
            cluster.put_object("manifest", b"version 1")
        for server in range(4):
            mount_path, clone_path = cluster.get_disk_path(server), cluster.directory / f"clone{server}-{mount_delay}.image"
            with freeze_filesystem(mount_path):
                run_program("cp", "--sparse=always", image_paths[server], clone_path)
            run_program("umount", "--lazy", mount_path)
            time.sleep(mount_delay)
            mount_image(clone_path, mount_path)
            image_paths[server] = clone_path
            time.sleep(2)
            cluster.require_healthy()
        cluster.put_object("manifest", b"version 2")
        cluster.restart_cluster()
        response = cluster.get_object("manifest")
        check(response.body == b"version 2", "the acknowledged b'version 2'", response)
