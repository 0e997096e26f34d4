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


def read_idle_and_steal_s() -> tuple[float, float]:
    """Return how long this process's cores have been idle, and waiting for the hypervisor."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    idle_ticks = steal_ticks = 0
    for line in Path("/proc/stat").read_text().splitlines():
        name, *fields = line.split()
        if name in cores:
            idle, iowait, _irq, _softirq, steal = map(int, fields[3:8])
            idle_ticks += idle + iowait
            steal_ticks += steal
    return idle_ticks / TICKS_PER_SECOND, steal_ticks / TICKS_PER_SECOND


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
