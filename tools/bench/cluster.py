"""Coordinates the machines that share one scenario. They exchange only data, through machine 0."""

import base64
import contextlib
import heapq
import json
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TextIO, TypeVar

from bench.programs import BenchError
from bench.scenario import Node, Scenario

DEFAULT_PORT = 7500
SETUP_TIMEOUT_S = 300.0

T = TypeVar("T")


def place_nodes(scenario: Scenario, host_count: int) -> list[int]:
    """Return each node's host index, balancing the traffic that the machines will carry.

    A site behind a core bottleneck stays on one machine, because only one emulator can hold that
    queue.
    """
    capacity = {role: sum(node.up_mbit + node.down_mbit for node in scenario.nodes.values()
                          if node.role == role) for role in ("home", "office")}
    groups: dict[int | str, list[Node]] = defaultdict(list)
    for node in scenario.nodes.values():
        groups[node.site if node.site_has_bottleneck else node.name].append(node)

    def estimate_load(group: list[Node]) -> float:
        # Homes and offices exchange the same bytes, so each role carries half of the load.
        return sum((node.up_mbit + node.down_mbit) / capacity[node.role] for node in group)

    placement = [0] * len(scenario.nodes)
    loads = [(0.0, host_index) for host_index in range(host_count)]
    for group in sorted(groups.values(), key=estimate_load, reverse=True):
        load, host_index = loads[0]
        heapq.heapreplace(loads, (load + estimate_load(group), host_index))
        for node in group:
            placement[node.index] = host_index
    return placement


class _Peer:
    """A TCP connection that carries one JSON value per line."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._connection = connection
        self._reader: TextIO = connection.makefile("r")

    def send_value(self, value: Any) -> None:
        self._connection.settimeout(SETUP_TIMEOUT_S)
        self._connection.sendall(json.dumps(value).encode() + b"\n")

    def receive_value(self, deadline: float) -> Any:
        self._connection.settimeout(max(deadline - time.monotonic(), 0.001))
        line = self._reader.readline()
        if not line.endswith("\n"):
            raise ConnectionResetError("connection closed")
        return json.loads(line)

    def close(self) -> None:
        self._reader.close()
        self._connection.close()


class Cluster:
    """The machines of a run. The default is this machine alone."""

    def __init__(self, hosts: Sequence[str] = ("localhost",), host_index: int = 0,
                 port: int = DEFAULT_PORT) -> None:
        if not 0 <= host_index < len(hosts):
            raise BenchError(f"host_index={host_index} is not below host_count={len(hosts)}")
        self.hosts = list(hosts)
        self.host_index = host_index
        self.port = port
        self.is_distributed = len(hosts) > 1
        self._peers: dict[int, _Peer] = {}
        if host_index > 0:
            self._connect_to_coordinator()
        elif self.is_distributed:
            self._accept_peers()

    def combine_values(self, value: Any, reduce: Callable[[list[Any]], T],
                       timeout_s: float | None = None) -> T:
        """Return, on every machine, what `reduce` makes on machine 0 of all machines' values.

        With `timeout_s`, a machine that is later than that is left out from then on; without, it
        fails the run. Raises BenchError where machine 0 cannot be reached.
        """
        deadline = time.monotonic() + (timeout_s or SETUP_TIMEOUT_S)
        if self.host_index > 0:
            try:
                self._peers[0].send_value(value)
                reply: T = self._peers[0].receive_value(deadline + (timeout_s or 0))
                return reply
            except OSError as error:
                raise BenchError(f"lost contact with {self.hosts[0]}: {error}") from error
        values = [value]
        for host_index, peer in list(self._peers.items()):
            try:
                values.append(peer.receive_value(deadline))
            except OSError as error:
                if timeout_s is None:
                    raise BenchError(
                        f"lost contact with {self.hosts[host_index]}: {error}") from error
                self._peers.pop(host_index).close()
        result = reduce(values)
        for peer in self._peers.values():
            with contextlib.suppress(OSError):  # The next call detects it.
                peer.send_value(result)
        return result

    def create_shared_directory(self, directory: Path, create_files: Callable[[], object]) -> None:
        """Call `create_files` on machine 0, and copy `directory` to the others with mode 0600."""
        def read_files(_: list[None]) -> dict[str, str]:
            create_files()
            return {str(path.relative_to(directory)): base64.b64encode(path.read_bytes()).decode()
                    for path in directory.rglob("*") if path.is_file()}

        files = self.combine_values(None, read_files)
        if self.host_index > 0:
            for name, content in files.items():
                (directory / name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                (directory / name).touch(mode=0o600)
                (directory / name).write_bytes(base64.b64decode(content))

    def _connect_to_coordinator(self) -> None:
        deadline = time.monotonic() + SETUP_TIMEOUT_S
        while 0 not in self._peers:
            try:
                self._peers[0] = _Peer(socket.create_connection((self.hosts[0], self.port), 10))
            except OSError as error:
                if time.monotonic() > deadline:
                    raise BenchError(f"connect to {self.hosts[0]}:{self.port}: {error}") from error
                time.sleep(0.5)
        self._peers[0].send_value(self.host_index)

    def _accept_peers(self) -> None:
        deadline = time.monotonic() + SETUP_TIMEOUT_S
        with socket.create_server(("", self.port), backlog=len(self.hosts)) as listener:
            while missing := set(range(1, len(self.hosts))) - self._peers.keys():
                listener.settimeout(max(deadline - time.monotonic(), 0.001))
                try:
                    peer = _Peer(listener.accept()[0])
                    host_index = peer.receive_value(deadline)
                except TimeoutError:
                    raise BenchError(f"host indices {sorted(missing)} did not connect within "
                                     f"{SETUP_TIMEOUT_S} s") from None
                if host_index not in missing:
                    raise BenchError(f"host_index={host_index} is out of range or used twice")
                self._peers[host_index] = peer
