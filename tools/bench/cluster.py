"""Coordinates the machines that share one scenario. They exchange only data, through machine 0."""

import base64
import heapq
import json
import selectors
import socket
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

from bench.programs import BenchError
from bench.scenario import Node, Scenario

DEFAULT_PORT = 7500
SETUP_TIMEOUT_S = 300.0
# How long a machine waits for machine 0 beyond a round's own timeout.
COORDINATOR_TIMEOUT_S = 10.0

T = TypeVar("T")


def place_nodes(scenario: Scenario, host_count: int) -> list[int]:
    """Return each node's host index, balancing the traffic that the machines will carry.

    A site behind a core bottleneck stays on one machine, because only one emulator can hold that
    queue. The other homes fill the machines site by site, nearby sites in turn: the
    packets for a machine and its neighbours then have similar delays, and travel in larger batches.
    """
    role_sizes = Counter(node.role for node in scenario.nodes.values())

    def estimate_load(group: list[Node]) -> float:
        # Homes and offices exchange the same bytes, so each role carries half of the load.
        return sum(0.5 / role_sizes[node.role] for node in group)

    sites: dict[int, list[Node]] = defaultdict(list)
    for node in scenario.nodes.values():
        sites[node.site].append(node)
    groups = []
    for nodes in sites.values():
        groups += [nodes] if nodes[0].site_has_bottleneck else [[node] for node in nodes]

    placement = [0] * len(scenario.nodes)
    loads = [(0.0, host_index) for host_index in range(host_count)]
    for group in sorted(groups, key=estimate_load, reverse=True):
        load, host_index = loads[0]
        heapq.heapreplace(loads, (load + estimate_load(group), host_index))
        for node in group:
            placement[node.index] = host_index
    movable_homes = [node for site in sorted(sites, key=scenario.site_ranks.__getitem__)
                     for node in sites[site]
                     if node.role == "home" and not node.site_has_bottleneck]
    host_indices = sorted(placement[node.index] for node in movable_homes)
    for node, host_index in zip(movable_homes, host_indices):
        placement[node.index] = host_index
    return placement


class _Peer:
    """A TCP connection that carries one JSON value per line. Its methods raise OSError."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection = connection
        self.received_count = 0
        self.values: deque[Any] = deque()  # Received and not yet taken.
        self._partial_line = b""

    def send_value(self, value: Any, timeout_s: float = SETUP_TIMEOUT_S) -> None:
        self.connection.settimeout(timeout_s)
        self.connection.sendall(json.dumps(value).encode() + b"\n")

    def read_values(self) -> None:
        """Read from the connection once."""
        if not (data := self.connection.recv(1 << 16)):
            raise ConnectionResetError("connection closed")
        *lines, self._partial_line = (self._partial_line + data).split(b"\n")
        self.values.extend(map(json.loads, lines))
        self.received_count += len(lines)

    def receive_value(self, deadline: float) -> Any:
        while not self.values:
            self.connection.settimeout(max(deadline - time.monotonic(), 0.001))
            self.read_values()
        return self.values.popleft()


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
        self._round_count = 1  # Sending the host index is the first round.
        if host_index > 0:
            self._connect_to_coordinator()
        elif self.is_distributed:
            self._accept_peers()

    def combine_values(self, value: Any, reduce: Callable[[list[Any]], T],
                       timeout_s: float | None = None) -> T:
        """Return, on every machine, what `reduce` makes on machine 0 of all machines' values.

        With `timeout_s`, a machine that is later than that is left out of this call, and still gets
        its result; without, it fails the run. Raises BenchError where machine 0 cannot be reached.
        """
        if self.host_index > 0:
            wait_s = timeout_s + COORDINATOR_TIMEOUT_S if timeout_s else SETUP_TIMEOUT_S
            try:
                self._peers[0].send_value(value)
                reply: T = self._peers[0].receive_value(time.monotonic() + wait_s)
                return reply
            except OSError as error:
                raise BenchError(f"lost contact with {self.hosts[0]}: {error}") from error
        values = self._gather_values(time.monotonic() + (timeout_s or SETUP_TIMEOUT_S))
        if timeout_s is None and (missing := set(range(1, len(self.hosts))) - values.keys()):
            raise BenchError(f"lost contact with host indices {sorted(missing)}")
        result = reduce([value, *values.values()])
        for host_index, peer in list(self._peers.items()):
            try:
                peer.send_value(result, timeout_s or SETUP_TIMEOUT_S)
            except OSError:
                self._peers.pop(host_index).connection.close()
        return result

    def have_all_finished(self, is_finished: bool, is_overdue: bool, timeout_s: float) -> bool:
        """Return whether every connected machine says `is_finished`, or machine 0 `is_overdue`.

        A machine that is later than `timeout_s` has not finished.
        """
        return self.combine_values(
            is_finished,
            lambda values: is_overdue or (len(values) > len(self._peers) and all(values)),
            timeout_s)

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

    def _gather_values(self, deadline: float) -> dict[int, Any]:
        """Return the next round's values that arrive by `deadline`, by host index."""
        self._round_count += 1
        with selectors.DefaultSelector() as selector:
            for host_index, peer in self._peers.items():
                if peer.received_count < self._round_count:
                    selector.register(peer.connection, selectors.EVENT_READ, host_index)
            while selector.get_map() and (ready := selector.select(deadline - time.monotonic())):
                for key, _ in ready:
                    try:
                        self._peers[key.data].read_values()
                        if self._peers[key.data].received_count == self._round_count:
                            selector.unregister(key.fileobj)
                    except OSError:
                        selector.unregister(key.fileobj)
                        self._peers.pop(key.data).connection.close()
        # A machine that was late first sends the values of the rounds that it missed.
        values = {host_index: peer.values[-1] for host_index, peer in self._peers.items()
                  if peer.received_count == self._round_count}
        for peer in self._peers.values():
            peer.values.clear()
        return values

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
