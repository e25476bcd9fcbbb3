"""The servers and emulated disks of one machine."""

import contextlib
import math
import os
import re
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disks import FORMAT_COMMANDS, Disk
from processes import BenchmarkError, Process, poll_condition, run_command
from s3 import send_http_request

from fullsize.setup import ALLOCATION_GROUP_COUNT, DISK_BYTES, FULL_MEMORY_BYTES, Event, EventLog, Setup

# The emulator keeps an uncompressed index and some writes in memory, and the rest in a temporary file.
FULL_EMULATOR_MEMORY_BYTES = 18 * 10**9
# Larger scales need flash. The emulator then holds no index, but what a rebuild writes.
MAX_EMULATOR_SCALE = 1.2
# The buffers of a server depend on the request rate and the rebuild, and not on the number of records.
UNSCALED_MEMORY_BYTES = 500 * 10**6
STOP_TIMEOUT_SECONDS = 120
# The inode numbers of an allocation group of DISK_BYTES / ALLOCATION_GROUP_COUNT have this many bits.
GROUP_INODE_BITS = 31


def create_memory_cgroup(cleanup: contextlib.ExitStack) -> Path:
    """With cgroup version 1, it is below that of this process. Version 2 forbids that, so it is below the root."""
    match = re.search(r"(?m)^\d+:memory:(.*)$", Path("/proc/self/cgroup").read_text())
    cgroup = Path(f"/sys/fs/cgroup/memory{match[1]}" if match else "/sys/fs/cgroup", f"skerry-full-size-{os.getpid()}")
    cgroup.mkdir()
    cleanup.callback(cgroup.rmdir)
    return cgroup


class SeededDisk:
    """An emulated disk with XFS and DISK_BYTES for each unit of scale, which ends with the ExitStack cleanup or with remove."""

    def __init__(self, cleanup: contextlib.ExitStack, name: str, mount_point: Path, tools: Path, directories: tuple[Path, Path], scale: float) -> None:
        work_directory, output_directory = directories
        self.name, self.mount_point, self.cleanup = name, mount_point, cleanup.enter_context(contextlib.ExitStack())
        size_factor, memory_bytes = math.ceil(scale), round(FULL_EMULATOR_MEMORY_BYTES * min(scale, MAX_EMULATOR_SCALE))
        flags = [f"-size={DISK_BYTES * size_factor}", f"-memory={memory_bytes}", f"-overflow={work_directory / name}.overflow"]
        flags.append(f"-trace={output_directory / name}.trace.gz")
        self.emulated = Disk(self.cleanup, tools / "emulator", work_directory / f"{name}.image", "datasheet", flags)
        # The reverse mapping would contradict the flags that xfs_db changes.
        format_command = FORMAT_COMMANDS["xfs"].replace(f"agcount={ALLOCATION_GROUP_COUNT}", f"agcount={ALLOCATION_GROUP_COUNT * size_factor}")
        run_command(*format_command.split(), "-m", "rmapbt=0", self.emulated.device)
        mount_point.mkdir(parents=True, exist_ok=True)
        self.mount_filesystem()
        self.cleanup.callback(run_command, "umount", "--lazy", mount_point, check=False)
        self.cleanup.callback(self.emulated.set_delay, False)

    def mount_filesystem(self) -> None:
        run_command("mount", "-t", "xfs", "-o", "noatime", self.emulated.device, self.mount_point)

    def remount_filesystem(self, while_unmounted: Callable[[], object] = lambda: None) -> None:
        """Empties the page cache, as a reboot does."""
        run_command("umount", self.mount_point)
        while_unmounted()
        self.mount_filesystem()

    def find_allocation_group(self, directory: str) -> int:
        """XFS places the files of a directory in its group."""
        return (self.mount_point / directory).stat().st_ino >> GROUP_INODE_BITS

    def remove(self) -> None:
        self.cleanup.close()


class Machine:
    def __init__(self, cleanup: contextlib.ExitStack, setup: Setup, events: EventLog, disks: dict[int, SeededDisk], memory_ratio: float) -> None:
        self.setup, self.events, self.disks = setup, events, disks
        self.flash_directories = {index: Path(setup.servers[index].flash) for index in disks if setup.servers[index].flash}
        for directory in self.flash_directories.values():
            directory.mkdir(parents=True, exist_ok=True)
            if any(directory.glob("set*")):
                raise BenchmarkError(f"flash directory {directory} has the files of another cluster")
            cleanup.callback(shutil.rmtree, directory)
        self.disk_cleanup = cleanup.enter_context(contextlib.ExitStack())
        self.cgroup = create_memory_cgroup(cleanup) if memory_ratio and disks else None
        self.environment = dict(os.environ)
        self.limit_memory(memory_ratio)
        self.server_cleanup = cleanup.enter_context(contextlib.ExitStack())
        self.processes: dict[int, Process] = {}

    def limit_memory(self, memory_ratio: float) -> None:
        """Requires that the servers are stopped."""
        if not self.cgroup:
            return
        server_bytes = round(FULL_MEMORY_BYTES * self.setup.scale * memory_ratio)
        extra_bytes = round(UNSCALED_MEMORY_BYTES * max(0, 1 - self.setup.scale))
        # A server sizes its caches by GOMEMLIMIT, and otherwise by its share of the cgroup's limit.
        self.environment = os.environ | ({"GOMEMLIMIT": str(server_bytes)} if extra_bytes else {})
        limit_path = next(path for name in ("memory.limit_in_bytes", "memory.max") if (path := self.cgroup / name).exists())
        limit_path.write_text(str((server_bytes + extra_bytes) * len(self.disks)))

    def select_local(self, indexes: list[int] | None) -> list[int]:
        return [index for index in self.disks if indexes is None or index in indexes]

    def run_seeder(self, command: str, index: int, *arguments: object) -> str:
        set_arguments = () if command == "forget" else ("--count", self.setup.count_records(), "--seed", self.setup.seed)
        return run_command(self.setup.tools / "seeder", command, self.disks[index].mount_point, *set_arguments, *arguments)

    def format_disks(self) -> None:
        for index, disk in self.disks.items():
            if not (disk.mount_point / "identity").exists():
                run_command(self.setup.binary, "disk", "format", "--config", self.setup.config_path, "--name", f"server{index}")
            self.run_seeder("reserve", index)

    def seed_disks(self) -> None:
        def seed_disk(index: int) -> None:
            disk, image_path, start_time = self.disks[index], self.setup.work_directory / f"server{index}.seeded", time.time()
            commands = self.run_seeder("write", index, "--image", image_path)

            def attach_files() -> None:
                run_command("xfs_db", "-x", disk.emulated.device, input_text=commands + "\n")
                disk.emulated.send_command(f"attach {image_path}")

            disk.remount_filesystem(attach_files)
            image_path.unlink()
            self.events.add_event("phase", name="seeding", server=index, seconds=time.time() - start_time)
            self.record_disk(index)

        with ThreadPoolExecutor(2) as executor:
            list(executor.map(seed_disk, self.disks))

    def list_flash_tables(self, index: int) -> list[Path]:
        return list(self.flash_directories[index].glob("*/index/*.sst")) if self.flash_directories else []

    def evict_flash_tables(self) -> None:
        """Requires that the servers are stopped."""
        for path in (path for index in self.disks for path in self.list_flash_tables(index)):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def record_disk(self, index: int) -> None:
        disk = self.disks[index]
        index_bytes = sum(path.stat().st_size for path in [*(disk.mount_point / "index").glob("*.sst"), *self.list_flash_tables(index)])
        groups = {directory: disk.find_allocation_group(directory) for directory in ("log", "index")}
        if self.flash_directories:
            groups["index"] = -1  # Its group on the disk has other files.
        self.events.add_event("disk", name=disk.name, server=index, groups=groups, index_bytes=index_bytes)

    def start_servers(self, indexes: list[int] | None = None) -> None:
        prefix = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', self.cgroup / "cgroup.procs"] if self.cgroup else []
        for index in self.select_local(indexes):
            arguments = [*prefix, self.setup.binary, "server", "--config", self.setup.config_path, "--name", f"server{index}"]
            self.processes[index] = Process(self.server_cleanup, self.setup.output_directory / f"server{index}.log", arguments, self.environment)

    def stop_servers(self, indexes: list[int] | None = None) -> None:
        stopped = [self.processes.pop(index) for index in self.select_local(indexes)]
        for process in stopped:
            process.terminate()
        if not poll_condition(lambda: all(map(Process.has_exited, stopped)), STOP_TIMEOUT_SECONDS):
            self.events.add_event("error", text=f"a server was killed {STOP_TIMEOUT_SECONDS} s after SIGTERM")
        for process in stopped:
            process.kill()
            process.wait_for_exit()

    def signal_server(self, index: int, number: int) -> None:
        if index in self.processes:
            self.processes[index].send_signal(number)

    def is_ready(self, index: int) -> bool:
        try:
            return send_http_request(self.setup.servers[index].get_address(), "GET", "/-/health/ready", timeout_seconds=2)[0].status == 200
        except OSError:
            return False

    def time_readiness(self, name: str, start_time: float, timeout_seconds: float, indexes: list[int] | None = None) -> None:
        """Records when each server was ready, or None after timeout_seconds."""
        pending = self.select_local(indexes)

        def poll_servers() -> bool:
            for index in [index for index in pending if self.is_ready(index)]:
                pending.remove(index)
                self.events.add_event("phase", name=name, server=index, seconds=time.time() - start_time)
            return not pending

        poll_condition(poll_servers, timeout_seconds, interval_seconds=0.2)
        for index in pending:
            self.events.add_event("phase", name=name, server=index, seconds=None)

    def set_delay(self, is_enabled: bool, indexes: list[int] | None = None) -> None:
        for index in self.select_local(indexes):
            self.disks[index].emulated.set_delay(is_enabled)

    def exchange_disk(self, index: int) -> None:
        """Its server is stopped meanwhile, so that the old emulator frees its memory first."""
        setup, old = self.setup, self.disks[index]
        self.stop_servers([index])
        old.remove()
        if self.flash_directories:  # The whole server is new.
            shutil.rmtree(self.flash_directories[index])
            self.flash_directories[index].mkdir()
        self.disks[index] = SeededDisk(
            self.disk_cleanup, f"{old.name}-new", old.mount_point, setup.tools, (setup.work_directory, setup.output_directory), setup.scale
        )
        self.set_delay(True, [index])
        self.start_servers([index])

    def submit_replacement(self, index: int) -> None:
        setup, mount_point = self.setup, self.disks[index].mount_point

        def format_disk() -> bool:
            run_command(setup.binary, "disk", "replace", "--config", setup.config_path, f"server{index}", mount_point, check=False)
            return (mount_point / "index").exists()

        if not poll_condition(format_disk, 120, interval_seconds=1):
            raise BenchmarkError(f"the disk of server{index} was not replaced within 120 s")
        self.record_disk(index)

    def report_exits(self) -> None:
        for index, process in self.processes.items():
            if process.has_exited():
                self.events.add_event("error", text=f"server{index}: {process.create_exit_error()}")

    def read_flash_counters(self, index: int) -> dict[str, float]:
        """The device's bytes include those of all its other users, and are 0 for tmpfs."""
        device = self.flash_directories[index].stat().st_dev
        counters = dict.fromkeys(("device_bytes", "descriptors"), 0.0)
        with contextlib.suppress(OSError):
            counters["device_bytes"] = 512 * int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[6])
        with contextlib.suppress(KeyError, OSError):
            counters["descriptors"] = len(os.listdir(f"/proc/{self.processes[index].pid}/fd"))
        return counters

    def read_counters(self) -> Event:
        """Processor times are in clock ticks."""
        names = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"
        ticks = dict(zip(names, map(int, Path("/proc/stat").read_text().split()[1:]), strict=False))
        sent_bytes = max(int(path.read_text()) for path in Path("/sys/class/net").glob("*/statistics/tx_bytes"))
        servers = {}
        for index, disk in self.disks.items():
            servers[index] = {"disk": disk.name, "emulator": disk.emulated.get_counters(), "ticks": 0, "resident_bytes": 0}
            with contextlib.suppress(KeyError, OSError):
                fields = Path(f"/proc/{self.processes[index].pid}/stat").read_text().split()
                servers[index] |= {"ticks": int(fields[13]) + int(fields[14]), "resident_bytes": int(fields[23]) * os.sysconf("SC_PAGESIZE")}
            if self.flash_directories:
                servers[index]["flash"] = self.read_flash_counters(index)
        available = re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())
        return {"time": time.time(), "ticks": ticks, "sent_bytes": sent_bytes, "servers": servers, "available_kib": int(available[1]) if available else 0}
