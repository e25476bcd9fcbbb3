"""What all machines of a run share, and the event log that each of them writes."""

import dataclasses
import json
import threading
import time
from pathlib import Path
from typing import Any

SERVER_COUNT = 16
BUCKET = "skerry-bench"
PAUSED_SERVER, REPLACED_SERVER = 1, 2
FULL_RECORD_COUNT = 50_000_000
# A twelfth of a server's 128 GiB.
FULL_MEMORY_BYTES = (128 << 30) // 12
DISK_BYTES = 20 * 10**12
ALLOCATION_GROUP_COUNT = 20  # as in disks.FORMAT_COMMANDS

Event = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Server:
    host: str
    port: int
    disk: str
    flash: str

    def get_address(self) -> str:
        return f"{self.host}:{self.port}"


@dataclasses.dataclass(frozen=True)
class Setup:
    binary: Path
    # tools has the programs emulator, seeder and skerry, which generates the load.
    tools: Path
    config_path: Path
    work_directory: Path
    output_directory: Path
    scale: float
    seed: int
    access_key: str
    secret_key: str
    servers: list[Server]

    def count_records(self) -> int:
        return max(1, round(FULL_RECORD_COUNT * self.scale / 10_000)) * 10_000


class EventLog:
    """A file with one JSON object per line. It is safe for concurrent use."""

    def __init__(self, path: Path) -> None:
        self.path, self.lock = path, threading.Lock()
        path.write_text("")

    def add_event(self, kind: str, **fields: object) -> None:
        with self.lock, self.path.open("a") as file:
            print(json.dumps({"kind": kind, "time": time.time(), **fields}), file=file)
