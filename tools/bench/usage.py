"""CPU time and memory of processes and of the machine, from /proc."""

import contextlib
import os
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


@dataclass(frozen=True)
class Usage:
    cpu_s: float = 0
    rss_mb: float = 0
    # How long the main threads have been runnable without a core.
    run_queue_wait_s: float = 0

    def __add__(self, other: "Usage") -> "Usage":
        return Usage(self.cpu_s + other.cpu_s, self.rss_mb + other.rss_mb,
                     self.run_queue_wait_s + other.run_queue_wait_s)


class ProcessSnapshot:
    """The usage of every process at the time of construction."""

    def __init__(self) -> None:
        self._usage: dict[int, Usage] = {}
        self._children: dict[int, list[int]] = defaultdict(list)
        # Of the processes themselves, by command name.
        self.command_cpu_s: dict[str, float] = defaultdict(float)
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                # In proc(5), the fields after the command name start at number 3.
                head, _, tail = (directory / "stat").read_bytes().rpartition(b")")
                fields = tail.split()
                command = head.partition(b"(")[2].decode(errors="replace").partition("/")[0]
                self.command_cpu_s[command] += sum(map(int, fields[11:13])) / TICKS_PER_SECOND
                self._children[int(fields[1])].append(int(directory.name))
                self._usage[int(directory.name)] = Usage(
                    sum(map(int, fields[11:15])) / TICKS_PER_SECOND,
                    int(fields[21]) * PAGE_BYTES / 1e6,
                    int((directory / "schedstat").read_bytes().split()[1]) / 1e9)

    def get_tree_usage(self, pid: int) -> Usage:
        """Return the sum over the process and its descendants."""
        return sum(map(self.get_tree_usage, self._children[pid]), self._usage.get(pid, Usage()))


@dataclass(frozen=True)
class CoreTimes:
    busy_s: float
    idle_s: float  # Includes iowait_s.
    iowait_s: float
    steal_s: float


def read_core_times_s() -> CoreTimes:
    """Return the sums over this process's cores. Steal is time that the hypervisor withheld."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [map(int, fields[:8]) for name, *fields in map(
        str.split, Path("/proc/stat").read_text().splitlines()) if name in cores]
    user, nice, system, idle, iowait, irq, softirq, steal = map(sum, zip(*rows))
    return CoreTimes(*(ticks / TICKS_PER_SECOND for ticks in (
        user + nice + system + irq + softirq, idle + iowait, iowait, steal)))


def read_tcp_memory_fraction() -> float | None:
    """Return the machine's TCP memory over the amount at which the kernel starts to withhold it.

    The limit covers all network namespaces, but is visible only in the initial one.
    """
    with contextlib.suppress(FileNotFoundError):
        pressure_page_count = int(Path("/proc/sys/net/ipv4/tcp_mem").read_text().split()[1])
        for line in Path("/proc/net/sockstat").read_text().splitlines():
            if line.startswith("TCP:"):
                return int(line.split()[-1]) / pressure_page_count
    return None
