"""Runs a load generator on each local endpoint of a scenario."""

import select
import sys
from collections import Counter, defaultdict
from typing import Self

from bench.programs import LOAD_GENERATOR, Json, JsonProcess
from bench.scenario import CROSS_TRAFFIC
from bench.systems import SERVER_PORT, System

# Leaves room for requests under a limit of 20,000 descriptors per process.
DEFAULT_MAX_TCP_IDLE_COUNT = 12000


class Load:
    """A context manager that ends the load generators. They listen once it is entered."""

    def __init__(self, system: System,
                 max_tcp_idle_count: int = DEFAULT_MAX_TCP_IDLE_COUNT) -> None:
        self.processes: list[JsonProcess] = []
        self._system = system
        self._max_tcp_idle_count = max_tcp_idle_count

    def __enter__(self) -> Self:
        network = self._system.network
        channels: dict[str, list[Json]] = defaultdict(list)
        endpoints = set()
        for channel in network.scenario.channels:
            endpoints |= {channel.client, channel.server}
            if channel.client in self._system.local_nodes:
                address, port = (self._system.get_direct_endpoint(channel.server)
                                 if channel.name == CROSS_TRAFFIC
                                 else self._system.get_endpoint(channel))
                channels[channel.client].append({
                    "server": network.scenario.nodes[channel.server].index, "name": channel.name,
                    "address": address, "port": port})
        nodes = sorted(endpoints & self._system.local_nodes)
        has_library = any(map(self._system.get_socket_path, nodes))
        workloads = network.scenario.plan_workloads(
            nodes, self._max_tcp_idle_count if has_library else sys.maxsize)
        for node in nodes:
            self.processes.append(JsonProcess(f"vantage-loadgen on {node}", network.wrap_command(
                node, [LOAD_GENERATOR, "run", *network.scenario.arguments])))
        for node, workload, process in zip(nodes, workloads, self.processes):
            process.send_message({
                "workload": workload, "channels": channels[node],
                "address": network.LISTEN_ADDRESS, "port": network.get_port(node, SERVER_PORT),
                "socket_path": str(self._system.get_socket_path(node) or "")})
        for process in self.processes:
            process.receive_message()
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.close()

    def start_traffic(self, origin_ns: int) -> None:
        """`origin_ns` is the scenario's time zero on the monotonic clock."""
        for process in self.processes:
            process.send_message({"origin_ns": origin_ns})

    def is_finished(self) -> bool:
        """Return whether every local client has finished its plan."""
        poller = select.poll()
        for process in self.processes:
            assert process.process.stdout
            poller.register(process.process.stdout, select.POLLIN)
        return len(poller.poll(0)) == len(self.processes)

    def collect_results(self) -> tuple[list[Json], Counter[str]]:
        """End the run, and return each node's raw results and the total stream counts."""
        for process in self.processes:
            process.close_input()
        results = []
        counts: Counter[str] = Counter()
        for process in self.processes:
            while "results" not in (message := process.receive_message()):
                pass
            results.append(message["results"])
            counts.update(message["counts"])
        return results, counts
