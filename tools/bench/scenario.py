"""What the runner needs to know of a scenario. The C++ reader parses the file."""

import json
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from bench.programs import LOAD_GENERATOR, REPOSITORY, BenchError, Json, run_checked

SCENARIO_DIRECTORY = REPOSITORY / "bench" / "scenarios"
CROSS_TRAFFIC = "cross"
ANYCAST_PREFIX = "any-"


@dataclass(frozen=True)
class Node:
    index: int
    name: str
    role: str
    address: str
    site: int
    site_has_bottleneck: bool
    nat: str
    udp_limit_mbit: float  # Negative if there is none.
    up_mbit: float
    down_mbit: float
    up_buffer_bytes: int
    down_buffer_bytes: int
    burst_bytes: int  # Zero unless the access link is a token bucket.


class Channel(NamedTuple):
    """The traffic from one client to one server that enters through one local port."""

    client: str
    server: str
    name: str  # The service's class, after ANYCAST_PREFIX if any server will do; or CROSS_TRAFFIC.


@dataclass(frozen=True)
class Route:
    nodes: list[str]  # From the client to the server.
    rtt_ms: float
    rate_mbit: float  # Of the narrowest link from the server to the client.


@dataclass(frozen=True)
class ReleaseSpec:
    origin: str
    size: int
    file_count: int
    start_times_s: dict[str, float]  # By fetching node.


class Scenario:
    def __init__(self, source: str | Path, *options: str) -> None:
        """`source` is a file or a name in bench/scenarios; `options` are flags like --no-loss."""
        file = Path(source) if Path(source).is_file() else SCENARIO_DIRECTORY / f"{source}.toml"
        if not file.is_file():
            names = ", ".join(sorted(str(path.relative_to(SCENARIO_DIRECTORY).with_suffix(""))
                                     for path in SCENARIO_DIRECTORY.rglob("*.toml")))
            raise BenchError(f"scenario {str(source)!r} is neither a file nor one of: {names}")
        self.arguments = [str(file), *options]
        description = self._run_query("describe")
        self.name: str = description["name"]
        self.seed: int = description["seed"]
        self.release = ReleaseSpec(**description["release"]) if description["release"] else None
        self.settle_s: float = description["settle_s"]
        self.warmup_s: float = description["warmup_s"]
        self.duration_s: float = description["duration_s"]
        self.drain_timeout_s: float = description["drain_timeout_s"]
        self.nodes = {fields["name"]: Node(**fields) for fields in description["nodes"]}
        self.node_names = list(self.nodes)
        # Sites with similar ranks are near each other.
        self.site_ranks: dict[int, int] = {
            site: rank for rank, site in enumerate(description["sites_by_proximity"])}
        distinct_traffic = dict.fromkeys(
            (tuple(traffic["clients"]), tuple(traffic["servers"]), traffic["channel"])
            for traffic in description["traffic"])
        self.channels = list(dict.fromkeys(
            Channel(self.node_names[client], self.node_names[server], name)
            for clients, servers, name in distinct_traffic
            for client in clients for server in servers if client != server))
        self.overlay_channels = [
            channel for channel in self.channels if channel.name != CROSS_TRAFFIC]

    @cached_property
    def routes(self) -> dict[tuple[str, str], Route]:
        """The route with the lowest round trip, by client and server, before any event."""
        routes = (Route(**fields) for fields in self._run_query("routes")["routes"])
        return {(route.nodes[0], route.nodes[-1]): route for route in routes}

    def plan_workloads(self, nodes: list[str], max_tcp_idle_count: int) -> list[Json]:
        """Return what the load generator of each node must do."""
        workloads: list[Json] = self._run_query(
            "plan", nodes=[self.nodes[node].index for node in nodes],
            max_tcp_idle_count=max_tcp_idle_count)["workloads"]
        return workloads

    def _run_query(self, subcommand: str, **request: object) -> Json:
        reply: Json = json.loads(
            run_checked([LOAD_GENERATOR, subcommand, *self.arguments], json.dumps(request)))
        return reply
