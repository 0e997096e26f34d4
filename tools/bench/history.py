"""Runs scripted applications beside a scenario's load, and has the history checker judge them."""

import signal
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence

from bench.mesh import Mesh
from bench.programs import BINARY_DIRECTORY, BenchError, Json

HISTORY_HEADER = "vantage-history 1"
SERVICE_PORT = 8000
# As kAnyNode in tools/checker/history.h.
ANY_SERVER_INDEX = 2**32 - 1
# The longest period for which a script ignores its stream.
MAX_IDLE_S = 15
# A restarted daemon is due to be ready after this long.
READY_TIME_NS = 3 * 10**9
# The applications keep running during a pause, so the daemon resumes to a backlog of new streams.
BACKLOG_TIME_NS = 3 * 10**9
FAULT_TYPES = {"kill": "crash", "pause": "pause", "isolate": "cut"}
REPAIR_ACTIONS = ("restart", "resume", "heal")
FINAL_EVENT_TYPES = ("close", "reset", "error")
MAX_REPORTED_VIOLATION_COUNT = 20


def make_scripted_command(mesh: Mesh, node: str, servers: Sequence[str],
                          *options: str) -> list[str]:
    """Add the node's service and forwards to `mesh`; return the command of its applications."""
    nodes = mesh.network.scenario.nodes
    mesh.add_service(node, "scripted-tcp", SERVICE_PORT)
    command = [str(BINARY_DIRECTORY / "vantage-scripted-load"), f"--node={nodes[node].index}",
               f"--listen-port={SERVICE_PORT}",
               f"--socket={mesh.get_state_directory(node) / 'vantage.sock'}",
               f"--history={mesh.network.directory / node}.history", *options]
    for server in servers:
        port = mesh.add_forward(node, f"scripted-tcp.{server}")
        index = ANY_SERVER_INDEX if server == "any" else nodes[server].index
        command += ["--destination", str(index), server, str(port)]
    return command


def format_fault(node_index: int, fault_type: str, begin_ns: int, end_ns: int) -> list[str]:
    """Return the history lines of a crash, pause or cut that was repaired at `end_ns`."""
    duration_ns = end_ns - begin_ns + (READY_TIME_NS if fault_type == "crash" else 0)
    lines = [f"{begin_ns} {node_index} {fault_type} 0 opener {duration_ns} 0 -"]
    if fault_type == "pause":
        lines.append(f"{end_ns} {node_index} overload 0 opener {BACKLOG_TIME_NS} 0 -")
    return lines


class HistoryRecorder:
    """Scripted applications on `client_count` evenly spaced clients, and on their servers.

    Create it before the daemons start. Each client opens one short stream per second, and keeps
    `bulk_stream_count` transfers of up to 1 MB going.
    """

    def __init__(self, mesh: Mesh, client_count: int, bulk_stream_count: int) -> None:
        self._network = network = mesh.network
        servers: dict[str, dict[str, None]] = defaultdict(dict)
        for channel in network.scenario.overlay_channels:
            servers[channel.client][channel.server] = None
        clients = list(servers)[::max(len(servers) // client_count, 1)][:client_count]
        endpoints = {*clients, *(server for client in clients for server in servers[client])}
        self._applications = {
            node: network.start_background(node, make_scripted_command(
                mesh, node, list(servers[node]) if node in clients else [],
                f"--node-count={len(network.scenario.nodes)}", "--requests-per-second=1",
                f"--bulk-streams={bulk_stream_count}"))
            for node in network.local_nodes if node in endpoints}
        self._open_faults: dict[int, tuple[str, int]] = {}  # Type and start, by node index.
        self._fault_lines: list[str] = []

    def get_stop_time_s(self) -> float:
        """Return when to stop opening streams, so that they end about when the scenario does."""
        duration_s = self._network.scenario.duration_s
        return max(duration_s - MAX_IDLE_S, duration_s / 2)

    def start_opening(self) -> None:
        for application in self._applications.values():
            application.send_signal(signal.SIGUSR1)

    def stop_opening(self) -> None:
        for application in self._applications.values():
            application.send_signal(signal.SIGUSR2)

    def record_event(self, event: Json) -> None:
        """Call this as a scenario event is applied."""
        for index in event["nodes"]:
            if self._network.scenario.node_names[index] not in self._applications:
                continue
            if event["action"] in FAULT_TYPES or event["action"] == "restart":
                self._open_faults.setdefault(
                    index, (FAULT_TYPES.get(event["action"], "crash"), time.monotonic_ns()))
            if event["action"] in REPAIR_ACTIONS:
                self._close_fault(index)

    def is_finished(self) -> bool:
        """Return whether every local side of a stream has ended."""
        last_types = {(stream, side): event_type for _, _, event_type, stream, side, *_
                      in map(str.split, self._read_lines())}
        return all(event_type in FINAL_EVENT_TYPES for event_type in last_types.values())

    def collect_history(self, convert_time: Callable[[int], int]) -> Json:
        """Return this machine's part, for check_histories(). `convert_time` gives scenario time."""
        for node, application in self._applications.items():
            if application.has_exited():
                raise BenchError(f"vantage-scripted-load on {node} exited; its log ends with:\n"
                                 f"{application.log_file.read_text()[-2000:]}")
        for index in list(self._open_faults):
            self._close_fault(index)
        fields = (line.split(maxsplit=1) for line in self._read_lines() + self._fault_lines)
        return {"node_count": len(self._network.scenario.nodes),
                "nodes": [self._network.scenario.nodes[node].index for node in self._applications],
                "lines": [f"{convert_time(int(time_ns))} {rest}" for time_ns, rest in fields]}

    def _close_fault(self, index: int) -> None:
        if fault := self._open_faults.pop(index, None):
            self._fault_lines += format_fault(index, *fault, time.monotonic_ns())

    def _read_lines(self) -> list[str]:
        """Leave out each file's header, and a last line that is still being written."""
        return [line for file in self._network.directory.glob("*.history")
                for line in file.read_text().split("\n")[1:-1]]


def find_lost_streams(parts: list[Json]) -> set[str]:
    """Return the IDs of the streams that have one side on a machine without a part."""
    nodes = {node for part in parts for node in part["nodes"]}
    lost_streams = set()
    for part in parts:
        for _, _, event_type, stream, _, value, *_ in map(str.split, part["lines"]):
            # The high 24 bits of an ID are the opener's index plus a multiple of the node count.
            if (event_type == "open" and int(value) not in nodes or event_type == "accept"
                    and (int(stream) >> 40) % part["node_count"] not in nodes):
                lost_streams.add(stream)
    return lost_streams


def check_histories(parts: list[Json], is_complete: bool) -> Json:
    """Run the checker on the machines' parts. `is_complete` is false if a machine was lost."""
    lost_streams = set() if is_complete else find_lost_streams(parts)
    lines = [line for part in parts for line in part["lines"]
             if line.split()[3] not in lost_streams]
    with tempfile.NamedTemporaryFile("w") as file:
        print(HISTORY_HEADER, *lines, sep="\n", file=file, flush=True)
        result = subprocess.run([BINARY_DIRECTORY / "vantage-check-history", file.name],
                                capture_output=True, text=True)
    if result.returncode not in (0, 1):
        raise BenchError(f"vantage-check-history failed: {result.stderr.strip()}")
    *violations, summary = result.stdout.splitlines()
    return {"summary": summary, "lost_stream_count": len(lost_streams),
            "violation_counts": dict(Counter(line.partition(":")[0] for line in violations)),
            "first_violations": violations[:MAX_REPORTED_VIOLATION_COUNT]}
