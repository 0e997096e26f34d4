"""A mesh of `vantage` daemons, set up only through the user interface and with default settings."""

import json
import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.network import Network
from bench.programs import VANTAGE, BenchError, Command, Json, run_checked

MESH_PORT = 7400
TCP_PORT = 443
FIRST_FORWARD_PORT = 9000
MAX_SEED_COUNT = 8


def format_keys(**fields: Any) -> str:
    """Return TOML lines. Strings, numbers, booleans and lists of them are written as in JSON."""
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())


class Mesh:
    """One daemon per local node of `network`. Add services and forwards, then call start()."""

    def __init__(self, network: Network, binary: Path = VANTAGE) -> None:
        self.network = network
        # Whether the offices take links over TCP.
        self.has_tcp = any(node.udp_limit_mbit >= 0 for node in network.scenario.nodes.values())
        self._binary = binary
        self._tables: dict[str, list[str]] = defaultdict(list)
        self._forward_counts: dict[str, int] = defaultdict(int)
        self._offices = [
            node.name for node in network.scenario.nodes.values() if node.role == "office"]
        self.ca_directory = network.directory / "mesh.ca"
        network.cluster.create_shared_directory(
            self.ca_directory,
            lambda: run_checked([binary, "ca", "init", "--dir", self.ca_directory]))
        # An office from a copy of the CA waits for all its seeds, so machine 0 issues the offices.
        self._office_directory = network.directory / "mesh.offices"
        network.cluster.create_shared_directory(self._office_directory, self._issue_offices)
        with ThreadPoolExecutor() as executor:
            list(executor.map(self._issue_identity, network.local_nodes))

    def get_state_directory(self, node: str) -> Path:
        return self.network.get_node_directory(node) / "state"

    def get_config_file(self, node: str) -> Path:
        return self.network.get_node_directory(node) / "vantage.toml"

    def add_table(self, node: str, header: str, **fields: Any) -> None:
        """Append a table, such as header="[limits]", to the node's configuration."""
        self._tables[node].append(f"\n{header}\n{format_keys(**fields)}")

    def add_service(self, node: str, name: str, port: int, traffic_class: str = "auto") -> None:
        """Offer the node's loopback `port` to every member."""
        self.add_table(node, "[[service]]", name=name, target=f"127.0.0.1:{port}", allow=["*"],
                       **{"class": traffic_class})

    def add_forward(self, node: str, destination: str) -> int:
        """Return the node's loopback port that leads to `destination`, which is SERVICE.NODE."""
        port = self.network.get_port(node, FIRST_FORWARD_PORT + self._forward_counts[node])
        self._forward_counts[node] += 1
        self.add_table(node, "[[forward]]", listen=f"127.0.0.1:{port}", to=destination)
        return port

    def start_daemons(self, extra_config: str = "") -> None:
        """Start every daemon, with the TOML tables in `extra_config` too, and return at once."""
        for node in self.network.local_nodes:
            seeds = random.Random(node).sample(self._offices,
                                               min(len(self._offices), MAX_SEED_COUNT))
            header = format_keys(state_dir="state", listen=self._get_mesh_address(node),
                                 seeds=[self._get_mesh_address(seed) for seed in seeds])
            if self.has_tcp and node in self._offices:
                header += format_keys(listen_tcp=f"{self.network.get_address(node)}:"
                                                 f"{self.network.get_port(node, TCP_PORT)}")
            config_file = self.get_config_file(node)
            config_file.write_text(header + "".join(self._tables[node]) + extra_config)
            self.network.add_daemon(node, "vantage", [self._binary, "run", "--config", config_file])
        self.network.start_daemons()

    def start(self, timeout_s: float = 60) -> None:
        """Start every daemon and wait until all are ready."""
        self.start_daemons()
        for node in self.network.local_nodes:
            self.wait_until_ready(node, timeout_s)

    def wait_until_ready(self, node: str, timeout_s: float = 60) -> None:
        deadline = time.monotonic() + timeout_s
        daemon = self.network.daemons[node][0]
        while time.monotonic() < deadline and not daemon.has_exited():
            try:
                if self.get_status(node)["ready"]:
                    return
            except BenchError:
                pass  # The daemon has not opened its socket yet.
            time.sleep(0.1)
        raise BenchError(f"{node} did not become ready; its log ends with:\n"
                         f"{daemon.log_file.read_text()[-2000:]}")

    def make_cli_command(self, node: str, *arguments: str) -> Command:
        """Return `vantage ARGUMENTS` for the node's daemon."""
        return [self._binary, *arguments, "--config", self.get_config_file(node)]

    def run_cli(self, node: str, *arguments: str) -> str:
        """Return the output of `vantage ARGUMENTS` for the node's daemon."""
        return self.network.run_command(node, self.make_cli_command(node, *arguments))

    def get_status(self, node: str) -> Json:
        status: Json = json.loads(self.run_cli(node, "status", "--json"))
        return status

    def _issue_offices(self) -> None:
        self._office_directory.mkdir()
        for office in self._offices:
            self._run_issue_command(office, self._office_directory / office)

    def _issue_identity(self, node: str) -> None:
        """Create the state directory of `node`. An office has already been issued."""
        if node in self._offices:
            (self._office_directory / node).rename(self.get_state_directory(node))
        else:
            self._run_issue_command(node, self.get_state_directory(node))

    def _run_issue_command(self, node: str, output_directory: Path) -> None:
        run_checked([self._binary, "ca", "issue", "--dir", self.ca_directory, "--name", node,
                     "--role", self.network.scenario.nodes[node].role, "--out", output_directory])

    def _get_mesh_address(self, node: str) -> str:
        return f"{self.network.get_address(node)}:{self.network.get_port(node, MESH_PORT)}"
