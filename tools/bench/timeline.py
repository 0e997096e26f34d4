"""Samples what a machine and its nodes do during a run, for time_breakdown.py."""

import contextlib
import json
import os
import socket
import struct
import threading
import time
from collections import defaultdict
from pathlib import Path
from random import Random
from typing import NamedTuple, Self

from bench.network import EmulatedNetwork
from bench.programs import Json
from bench.release import Release
from bench.systems import System
from bench.usage import TICKS_PER_SECOND, read_core_times_s

USAGE_INTERVAL_S = 1.0
STATUS_INTERVAL_S = 2.0
READINESS_INTERVAL_S = 0.25
CALL_TIMEOUT_S = 5.0
PIECE_SERVICE = "vantage-pieces"
# A source that sends less between two samples sends only announcements of its pieces.
MIN_PIECE_BYTES = 8192
# Of docs/internals/local-protocol.md.
HELLO_FRAME, CALL_FRAME, RESULT_FRAME = 1, 2, 5
FRAME_HEADER = struct.Struct(">IQ")


class MachineSample(NamedTuple):
    """Totals since the machine's start, over the cores of the run."""

    time_s: float
    busy_s: float
    iowait_s: float
    steal_s: float
    emulator_cpu_s: float


class UsageSample(NamedTuple):
    """Totals of one node since its start."""

    time_s: float
    daemon_cpu_s: float
    event_loop_cpu_s: float
    run_queue_wait_s: float  # Of the event loop.
    fetch_cpu_s: float
    blocked_sample_count: int  # Samples with a thread in uninterruptible sleep, as for a disk.
    sent_bytes: int
    received_bytes: int
    sent_packet_count: int = 0
    received_packet_count: int = 0
    # The sums of the packets' waits in the queues of the node's access link.
    uplink_queue_s: float = 0
    downlink_queue_s: float = 0


class StatusSample(NamedTuple):
    """What a daemon said about itself. Sources and readers are those of peer distribution."""

    time_s: float
    stream_count: int
    pending_session_count: int
    link_count: int
    cpu_wait_ms: float
    bulk_limit_mbit: float | None
    is_uplink_saturated: bool
    source_count: int
    sending_source_count: int
    reader_count: int
    fetched_bytes: int | None  # None until the fetch has its manifest.
    relayed_bytes: int


def call_daemon(socket_path: Path, command: str) -> Json:
    """Run a control command that has no arguments. Raises OSError.

    A `vantage` process or a client library's thread per call would cost more than the call.
    """
    def encode_frame(frame_type: int, channel: int, payload: bytes) -> bytes:
        return FRAME_HEADER.pack(frame_type << 24 | len(payload), channel) + payload

    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(CALL_TIMEOUT_S)
        connection.connect(str(socket_path))
        connection.sendall(
            encode_frame(HELLO_FRAME, 0, b"VNTG\0\1")
            + encode_frame(CALL_FRAME, 1, bytes([len(command)]) + command.encode() + b"\2{}"))
        with connection.makefile("rb") as reader:
            header = reader.read(FRAME_HEADER.size)
            if len(header) < FRAME_HEADER.size or header[0] != RESULT_FRAME:
                raise ConnectionError(f"command={command} got the frame header {header.hex()}")
            size = int.from_bytes(header[1:4])
            if len(payload := reader.read(size)) < size:
                raise ConnectionError(f"command={command} got {len(payload)} of {size} bytes")
    reply: Json = json.loads(payload)
    return reply


def read_stat_fields(directory: str) -> list[bytes]:
    """Return the fields of proc(5)'s stat file from number 3 on."""
    return Path(directory, "stat").read_bytes().rpartition(b")")[2].split()


def read_cpu_s(pid: int) -> float:
    return sum(map(int, read_stat_fields(f"/proc/{pid}")[11:13])) / TICKS_PER_SECOND


def has_blocked_thread(pid: int) -> bool:
    return any(read_stat_fields(entry.path)[0] == b"D" for entry in os.scandir(f"/proc/{pid}/task"))


def raise_priority() -> None:
    """Of the calling thread, to below the emulator's. Else a full machine gets few samples."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))


class TimelineRecorder:
    """A context manager that samples on threads of its own, from start() on."""

    def __init__(self, system: System, release: Release | None) -> None:
        assert isinstance(system.network, EmulatedNetwork)
        self._network = system.network
        self._system = system
        self._release = release
        self._origin_ns = 0
        self._is_stopped = threading.Event()
        self._threads: list[threading.Thread] = []
        self._machine_samples: list[MachineSample] = []
        self._usage_samples: dict[str, list[UsageSample]] = defaultdict(list)
        self._status_samples: dict[str, list[StatusSample]] = defaultdict(list)
        self._start_time_s = 0.0
        self._ready_times_s: dict[str, float] = {}
        # The bytes of each source's stream at the previous sample, by node and source.
        self._source_bytes: dict[str, dict[str, int]] = defaultdict(dict)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stop()

    def start(self, origin_ns: int) -> None:
        """Call it just before the daemons start. `origin_ns` is the scenario's time zero."""
        self._origin_ns = origin_ns
        self._start_time_s = self._read_time_s()
        self._threads = [threading.Thread(target=self._sample_statuses, args=(node, path))
                         for node in self._network.local_nodes
                         if (path := self._system.get_socket_path(node))]
        self._threads.append(threading.Thread(target=self._sample_usages))
        for thread in self._threads:
            thread.start()

    def collect_timeline(self) -> Json:
        """Stop sampling. Times are the scenario's, and each sample becomes a JSON array."""
        self._stop()
        return {"start_time_s": self._start_time_s, "machine": self._machine_samples,
                "nodes": {node: {"ready_time_s": self._ready_times_s.get(node),
                                 "usage": self._usage_samples[node],
                                 "status": self._status_samples[node]}
                          for node in self._network.local_nodes}}

    def _stop(self) -> None:
        self._is_stopped.set()
        for thread in self._threads:
            thread.join()

    def _read_time_s(self) -> float:
        return round((time.monotonic_ns() - self._origin_ns) / 1e9, 3)

    def _wait_for_tick(self, interval_s: float, phase_s: float = 0) -> bool:
        """Return False once sampling has stopped."""
        return not self._is_stopped.wait((phase_s - self._read_time_s()) % interval_s)

    def _sample_usages(self) -> None:
        raise_priority()
        while self._wait_for_tick(USAGE_INTERVAL_S):
            self._sample_usage()

    def _sample_usage(self) -> None:
        time_s = self._read_time_s()
        cores = read_core_times_s()
        self._machine_samples.append(MachineSample(
            time_s, cores.busy_s, cores.iowait_s, cores.steal_s,
            read_cpu_s(self._network.emulator.process.pid)))
        for index, *link_totals in self._network.call_emulator("list_counters")["counters"]:
            node = self._network.scenario.node_names[index]
            samples = self._usage_samples[node]
            sample = samples[-1] if samples else UsageSample(0, 0, 0, 0, 0, 0, 0, 0)
            is_blocked = False
            # A process that has ended keeps the totals of its last sample.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (daemons := self._network.daemons.get(node)) and (pid := daemons[0].get_pid()):
                    run_ns, wait_ns, _ = Path(f"/proc/{pid}/schedstat").read_bytes().split()
                    sample = sample._replace(
                        daemon_cpu_s=read_cpu_s(pid), event_loop_cpu_s=round(int(run_ns) / 1e9, 4),
                        run_queue_wait_s=round(int(wait_ns) / 1e9, 4))
                    is_blocked = has_blocked_thread(pid)
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if self._release and (pid := self._release.get_fetch_pid(node)):
                    sample = sample._replace(fetch_cpu_s=read_cpu_s(pid))
                    is_blocked |= has_blocked_thread(pid)
            samples.append(UsageSample(
                time_s, sample.daemon_cpu_s, sample.event_loop_cpu_s, sample.run_queue_wait_s,
                sample.fetch_cpu_s, sample.blocked_sample_count + is_blocked,
                *(round(total, 2) for total in link_totals)))

    def _sample_statuses(self, node: str, socket_path: Path) -> None:
        """Each node has a thread and a phase of its own, so that a late one delays no other."""
        raise_priority()
        phase_s = Random(node).uniform(0, STATUS_INTERVAL_S)
        while self._wait_for_tick(READINESS_INTERVAL_S, phase_s):
            with contextlib.suppress(OSError):
                if call_daemon(socket_path, "status")["ready"]:
                    self._ready_times_s[node] = self._read_time_s()
                    break
        while self._wait_for_tick(STATUS_INTERVAL_S, phase_s):
            with contextlib.suppress(OSError):
                self._status_samples[node].append(self._read_status(node, socket_path))

    def _read_status(self, node: str, socket_path: Path) -> StatusSample:
        status = call_daemon(socket_path, "status")
        fetched_bytes = None
        if self._release and self._release.get_fetch_pid(node):
            for transfer in call_daemon(socket_path, "transfers")["transfers"]:
                if transfer["role"] == "command" and transfer["total_bytes"] is not None:
                    fetched_bytes = transfer["finished_bytes"]
        piece_streams = [each for each in status["streams"] if each["service"] == PIECE_SERVICE]
        sources = {each["peer"]: each["bytes_received"] for each in piece_streams if each["opener"]}
        previous_sources, self._source_bytes[node] = self._source_bytes[node], sources
        bulk_limit_mbit = status["cpu"]["bulk_limit_mbit"]
        return StatusSample(
            self._read_time_s(), status["stream_count"],
            sum(not session["established"] for session in status["sessions"]), status["link_count"],
            round(status["cpu"]["wait_ms"], 1), bulk_limit_mbit and round(bulk_limit_mbit, 1),
            status["access"]["uplink_saturated"], len(sources),
            sum(size - previous_sources.get(peer, 0) >= MIN_PIECE_BYTES
                for peer, size in sources.items()),
            len(piece_streams) - len(sources), fetched_bytes, status["counters"]["relayed_bytes"])
