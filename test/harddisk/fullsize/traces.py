"""Divides the time of the emulated disks into classes, for a window or for the duration of a request."""

import bisect
import collections
import contextlib
import dataclasses
import gzip
from pathlib import Path

from fullsize.setup import ALLOCATION_GROUP_COUNT, DISK_BYTES

# A request for a small object, a range or an index block reads at most this much, with the kernel's read-ahead.
MAX_SMALL_READ_KIB = 256
# A larger flush of the log pre-writes a segment, or stores copied records.
MAX_COMMIT_KIB = 512
CLASSES = "small reads", "index lookups", "commits", "index scans", "index writes", "log scans", "large log writes", "shard reads", "shard writes"
IDLE = "idle"

Shares = collections.defaultdict[str, float]


def classify_command(kind: str, offset_gib: int, size_kib: int, groups: dict[str, int]) -> str:
    """The allocation group tells the directory. The filesystem's journal has no group of its own, and its flushes are small."""
    group = ((2 * offset_gib + 1) << 29) * ALLOCATION_GROUP_COUNT // DISK_BYTES
    next_group = ((offset_gib + 1) << 30) * ALLOCATION_GROUP_COUNT // DISK_BYTES  # Files begin at the start of their group.
    is_index, is_log = (groups[name] == max(group, next_group) for name in ("index", "log"))
    is_small = size_kib <= MAX_SMALL_READ_KIB
    if kind == "flush":
        if is_log and size_kib > MAX_COMMIT_KIB:
            return "large log writes"
        return "index writes" if is_index else "commits" if is_log or is_small else "shard writes"
    if is_index:
        return "index lookups" if is_small else "index scans"
    return "small reads" if is_small else "log scans" if is_log else "shard reads"


class DiskTrace:
    """The commands of one disk, which do not overlap. Times are Unix seconds by the clock of the disk's machine."""

    def __init__(self, path: Path, groups: dict[str, int]) -> None:
        self.commands: list[tuple[float, float, str]] = []
        # The trace of an emulator that was killed lacks its end.
        with contextlib.suppress(EOFError, ValueError), gzip.open(path, "rt") as file:
            for start, duration, kind, offset_gib, size_kib in map(str.split, file):
                name = classify_command(kind, int(offset_gib), int(size_kib), groups)
                self.commands.append((int(start) / 1e6, (int(start) + int(duration)) / 1e6, name))

    def divide_time(self, start_time: float, end_time: float) -> Shares:
        """Returns the seconds of each class and of IDLE."""
        seconds: Shares = collections.defaultdict(float)
        for index in range(max(0, bisect.bisect(self.commands, (start_time,)) - 1), bisect.bisect(self.commands, (end_time,))):
            start, end, name = self.commands[index]
            seconds[name] += max(0, min(end, end_time) - max(start, start_time))
        seconds[IDLE] = end_time - start_time - sum(seconds.values())
        return seconds


def average_shares(samples: list[Shares], factor: float) -> list[float]:
    """Returns factor times the mean of each of CLASSES and of IDLE."""
    return [factor * sum(sample[name] for sample in samples) / max(1, len(samples)) for name in (*CLASSES, IDLE)]


@dataclasses.dataclass(frozen=True)
class Request:
    start_time: float
    seconds: float
    operation: str
    key: str


def read_requests(path: Path, start_time: float) -> list[Request]:
    """Omits the warm-up, and the requests that were sent to the paused server."""
    with gzip.open(path, "rt") as file:
        rows = [line.rstrip("\n").split("\t") for line in file]
    requests = (Request(int(row[0]) / 1e6, int(row[1]) / 1e6, row[2], row[4]) for row in rows if len(row) == 5 and row[3] != "caught")
    return [request for request in requests if request.start_time >= start_time]
