"""Follows the logs and the threads of the programs that one command starts."""

import os
import re
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO, NamedTuple

LOAD_NAME = "load"
TICK_S = 1 / os.sysconf("SC_CLK_TCK")


class ThreadSample(NamedTuple):
    """The seconds are totals since the thread started."""

    time_s: float
    user_s: float
    system_s: float
    runnable_s: float
    is_in_disk_wait: bool


@dataclass
class Process:
    # The index of a replica, or LOAD_NAME.
    name: str
    started_at_s: float
    # By thread id and name.
    threads: dict[tuple[str, str], list[ThreadSample]] = field(default_factory=lambda: defaultdict(list))


def list_descendants(process_id: int) -> Iterator[int]:
    with suppress(OSError):
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            with suppress(OSError):
                path = Path(f"/proc/{process_id}/task/{thread_id}/children")
                for child_id in map(int, path.read_text().split()):
                    yield child_id
                    if identify_process(child_id) in (None, LOAD_NAME):
                        yield from list_descendants(child_id)


def identify_process(process_id: int) -> str | None:
    with suppress(OSError):
        command = Path(f"/proc/{process_id}/cmdline").read_text().replace("\0", " ")
        if match := re.search(r"replica run .*replica-(\d+)/", command):
            return match[1]
        if re.match(r"\S*heronfield(-testkit)? (bench|chaos) ", command):
            return LOAD_NAME
    return None


def sample_thread(directory: str) -> tuple[str, ThreadSample]:
    with open(f"{directory}/stat") as stat, open(f"{directory}/schedstat") as schedule:
        name, _, rest = stat.read().partition("(")[2].rpartition(")")
        runnable_ns = int(schedule.read().split()[1])
    fields = rest.split()
    user_s, system_s = int(fields[11]) * TICK_S, int(fields[12]) * TICK_S
    sample = ThreadSample(time.time(), user_s, system_s, runnable_ns / 1e9, fields[0] == "D")
    return name.rstrip("-0123456789"), sample


class ProcessSampler:
    def __init__(self, root_id: int) -> None:
        self.root_id = root_id
        self.processes: dict[int, Process] = {}
        # An open log stays readable after the command has deleted it.
        self.log_files: dict[tuple[str, int], BinaryIO] = {}
        self.logs: dict[str, bytearray] = defaultdict(bytearray)

    def sample_processes(self) -> None:
        for process_id in [self.root_id, *list_descendants(self.root_id)]:
            if name := identify_process(process_id):
                # The process or one of its threads may end at any moment.
                with suppress(OSError):
                    self.sample_process(process_id, name)
        self.read_logs()

    def sample_process(self, process_id: int, name: str) -> None:
        if process_id not in self.processes:
            log_path = f"/proc/{process_id}/fd/2"
            key = (name, os.stat(log_path).st_ino)
            if key not in self.log_files:
                self.log_files[key] = open(log_path, "rb")
            self.processes[process_id] = Process(name, time.time())
        threads = self.processes[process_id].threads
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            thread_name, sample = sample_thread(f"/proc/{process_id}/task/{thread_id}")
            threads[thread_id, thread_name].append(sample)

    def read_logs(self) -> None:
        for (name, _), file in self.log_files.items():
            # A restart may have truncated the log.
            if os.fstat(file.fileno()).st_size < file.tell():
                file.seek(0)
            self.logs[name] += file.read()
