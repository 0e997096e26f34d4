"""The systems under test. Each leads a local TCP port on a client to the load server's port."""

import getpass
import json
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from bench.mesh import FIRST_FORWARD_PORT, Mesh
from bench.network import Network
from bench.programs import VANTAGE, BenchError, Command, run_checked
from bench.scenario import ANYCAST_PREFIX, Channel, ReleaseSpec, Route

SERVER_PORT = 7000
TUNNEL_SERVER_PORT = 7100
# Relay and source ports stay below the ephemeral range, which starts at 32768.
FIRST_RELAY_PORT = 10000

Endpoint = tuple[str, int]


class System(ABC):
    """The constructor prepares this machine's share of the system, and starts nothing."""

    def __init__(self, network: Network, congestion_control: str = "cubic") -> None:
        self.network = network
        self.channels = network.scenario.overlay_channels
        self.pairs = list(dict.fromkeys(
            (channel.client, channel.server) for channel in self.channels))
        self.local_nodes = set(network.local_nodes)
        network.set_congestion_control(congestion_control)

    @abstractmethod
    def get_endpoint(self, channel: Channel) -> Endpoint:
        """Return where the channel's client, a local node, connects to."""

    def start_daemons(self) -> None:
        self.network.start_daemons()

    def prepare_release(self, spec: ReleaseSpec, build: Path,
                        copies: dict[str, Path]) -> dict[str, Command]:
        """Offer `build` at the origin. Return the command that writes each local node's copy."""
        raise BenchError(f"{type(self).__name__} cannot run a scenario with a [release] table")

    def get_socket_path(self, node: str) -> Path | None:
        """Return the daemon's socket for the client library, if the system has one."""
        return None

    def save_diagnostics(self) -> None:
        """Write the system's own view of the finished run to the node directories."""

    def get_direct_endpoint(self, server: str) -> Endpoint:
        return self.network.get_address(server), self.network.get_port(server, SERVER_PORT)


class DirectTcp(System):
    def __init__(self, network: Network, congestion_control: str = "cubic") -> None:
        super().__init__(network, congestion_control)
        network.enlarge_tcp_buffers()

    def get_endpoint(self, channel: Channel) -> Endpoint:
        return self.get_direct_endpoint(channel.server)


class Vantage(System):
    def __init__(self, network: Network, binary: Path = VANTAGE, extra_config: str = "") -> None:
        super().__init__(network)
        self.mesh = Mesh(network, binary)
        for server, name in sorted({(channel.server, channel.name) for channel in self.channels}):
            self.mesh.add_service(server, f"load-{name}", network.get_port(server, SERVER_PORT),
                                  traffic_class=name.removeprefix(ANYCAST_PREFIX))
        forwards = dict.fromkeys(
            self._get_forward(channel) for channel in self.channels
            if channel.client in self.local_nodes)
        self._ports = {forward: self.mesh.add_forward(*forward) for forward in forwards}
        self._extra_config = extra_config

    def start_daemons(self) -> None:
        self.mesh.start_daemons(self._extra_config)

    def prepare_release(self, spec: ReleaseSpec, build: Path,
                        copies: dict[str, Path]) -> dict[str, Command]:
        self.mesh.add_table(spec.origin, "[[share]]", name="builds", path=str(build.parent),
                            allow=["*"])
        return {node: ["env", f"XDG_CACHE_HOME={self.network.get_node_directory(node)}/cache",
                       *self.mesh.make_cli_command(
                           node, "get", "--json", f"{spec.origin}:builds/{build.name}", str(copy))]
                for node, copy in copies.items()}

    @staticmethod
    def _get_forward(channel: Channel) -> tuple[str, str]:
        """Return the node of the channel's forward, and its destination."""
        server = "any" if channel.name.startswith(ANYCAST_PREFIX) else channel.server
        return channel.client, f"load-{channel.name}.{server}"

    def get_endpoint(self, channel: Channel) -> Endpoint:
        return "127.0.0.1", self._ports[self._get_forward(channel)]

    def get_socket_path(self, node: str) -> Path:
        return self.mesh.get_state_directory(node) / "vantage.sock"

    def save_diagnostics(self) -> None:
        for node in self.network.local_nodes:
            if self.network.daemons[node][0].is_responsive():
                try:
                    status = self.mesh.get_status(node)
                except BenchError as error:
                    status = {"error": str(error)}
                (self.network.get_node_directory(node) / "status.json").write_text(
                    json.dumps(status, indent=1))


class HaProxy(DirectTcp):
    """Split TCP with BBR: a proxy on each relay of the best route."""

    def __init__(self, network: Network) -> None:
        super().__init__(network, "bbr")
        # A port for each remainder of a route that starts at a relay.
        remainders = sorted({tuple(route.nodes[index:])
                             for route in network.scenario.routes.values()
                             for index in range(1, len(route.nodes) - 1)})
        self._ports = {nodes: FIRST_RELAY_PORT + index for index, nodes in enumerate(remainders)}
        for relay in {nodes[0] for nodes in remainders} & self.local_nodes:
            lines = ["global", "maxconn 8000", "defaults", "mode tcp", "timeout connect 10s",
                     "timeout client 1h", "timeout server 1h"]
            for nodes, port in self._ports.items():
                if nodes[0] == relay:
                    address, next_port = self._get_first_endpoint(nodes[1:])
                    lines += [f"listen route-{port}", f"bind :{port}",
                              f"server next {address}:{next_port}"]
            config_file = network.get_node_directory(relay) / "haproxy.cfg"
            config_file.write_text("\n".join(lines) + "\n")
            network.add_daemon(relay, "haproxy", ["haproxy", "-db", "-f", config_file])

    def get_endpoint(self, channel: Channel) -> Endpoint:
        route = self.network.scenario.routes[channel.client, channel.server]
        return self._get_first_endpoint(tuple(route.nodes[1:]))

    def _get_first_endpoint(self, nodes: tuple[str, ...]) -> Endpoint:
        if len(nodes) == 1:
            return self.get_direct_endpoint(nodes[0])
        return self.network.get_address(nodes[0]), self._ports[nodes]


class TunnelSystem(System):
    """Multiplexes all streams between a client and a server over one tunnel."""

    def get_endpoint(self, channel: Channel) -> Endpoint:
        return "127.0.0.1", self.get_local_port(channel.server)

    def get_local_port(self, server: str) -> int:
        return FIRST_FORWARD_PORT + self.network.scenario.nodes[server].index

    def list_local_servers(self) -> set[str]:
        return {server for _, server in self.pairs} & self.local_nodes


def create_ssh_key(network: Network) -> Path:
    """Return a new private key, which serves as both the host's and the user's."""
    key_file = network.directory / "ssh.keys" / "key"
    key_file.parent.mkdir()
    network.cluster.create_shared_directory(key_file.parent, lambda: run_checked(
        ["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key_file]))
    Path("/run/sshd").mkdir(exist_ok=True)
    return key_file


def make_sshd_command(key_file: Path, port: int) -> Command:
    # sshd's children leave its process group; a PID namespace ends them with it.
    return ["unshare", "--pid", "--kill-child", "/usr/sbin/sshd", "-D", "-e",
            "-f", "/dev/null", "-p", str(port), "-h", key_file,
            f"-oAuthorizedKeysFile={key_file}.pub", "-oStrictModes=no", "-oPidFile=none",
            "-oUsePAM=yes", "-oAuthenticationMethods=publickey", "-oMaxStartups=1000"]


def make_ssh_command(key_file: Path, port: int) -> Command:
    return ["ssh", "-F", "/dev/null", "-i", key_file, "-p", str(port),
            "-oIdentitiesOnly=yes", "-oBatchMode=yes", "-oConnectionAttempts=30",
            "-oStrictHostKeyChecking=no", "-oUserKnownHostsFile=/dev/null"]


class Ssh(TunnelSystem):
    """`ssh -L` on the direct path."""

    def __init__(self, network: Network) -> None:
        super().__init__(network)
        key_file = create_ssh_key(network)
        for server in self.list_local_servers():
            network.add_daemon(server, "sshd", make_sshd_command(key_file, TUNNEL_SERVER_PORT))
        for client, server in self.pairs:
            if client in self.local_nodes:
                network.add_daemon(client, "ssh", [
                    *make_ssh_command(key_file, TUNNEL_SERVER_PORT), "-N",
                    "-L", f"127.0.0.1:{self.get_local_port(server)}:127.0.0.1:{SERVER_PORT}",
                    f"{getpass.getuser()}@{network.get_address(server)}"])


class Kcptun(TunnelSystem):
    """kcptun in `fast` mode with FEC 10+3, end to end through UDP forwarders on the best route.

    Each tunnel's window is the bandwidth-delay product of its share of the route.
    """

    OPTIONS = ("--mode=fast", "--datashard=10", "--parityshard=3", "--nocomp", "--quiet")
    PACKET_BYTES = 1350
    MIN_WINDOW = 32

    def __init__(self, network: Network) -> None:
        super().__init__(network)
        routes = network.scenario.routes
        for server in self.list_local_servers():
            # The smaller of the two windows applies, so the client's decides.
            network.add_daemon(server, "kcptun", [
                "kcptun-server", *self.OPTIONS, f"--listen=:{TUNNEL_SERVER_PORT}",
                f"--target=127.0.0.1:{SERVER_PORT}", "--sndwnd=16384", "--rcvwnd=16384"])
        self._tunnel_counts = Counter(node for route in routes.values() for node in route.nodes)
        for index, ((client, server), route) in enumerate(routes.items()):
            port = FIRST_RELAY_PORT + 2 * index
            addresses = {node: f"{network.get_address(node)}:{port}" for node in route.nodes}
            addresses[server] = f"{network.get_address(server)}:{TUNNEL_SERVER_PORT}"
            for relay, next_node in pairwise(route.nodes[1:]):
                if relay in self.local_nodes:
                    # The fixed source port lets a tunnel survive the forwarder's restart.
                    network.add_daemon(relay, "socat", [
                        "socat", f"UDP4-LISTEN:{port},rcvbuf=4000000",
                        f"UDP4-SENDTO:{addresses[next_node]},bind=:{port + 1},rcvbuf=4000000"])
            if client in self.local_nodes:
                network.add_daemon(client, "kcptun", [
                    "kcptun-client", *self.OPTIONS, f"--remoteaddr={addresses[route.nodes[1]]}",
                    f"--localaddr=127.0.0.1:{self.get_local_port(server)}",
                    f"--sndwnd={self._compute_window(route, route.nodes)}",
                    f"--rcvwnd={self._compute_window(route, route.nodes[::-1])}"])

    def _compute_window(self, route: Route, names: list[str]) -> int:
        """Return the window in packets for data that crosses the route's nodes in that order."""
        nodes = self.network.scenario.nodes
        rate_mbit = min(route.rate_mbit,
                        *(nodes[name].up_mbit / self._tunnel_counts[name] for name in names[:-1]),
                        *(nodes[name].down_mbit / self._tunnel_counts[name] for name in names[1:]))
        return max(self.MIN_WINDOW, round(rate_mbit * 125 * route.rtt_ms / self.PACKET_BYTES))


BASELINES: dict[str, Callable[[Network], System]] = {
    "cubic": DirectTcp,
    "bbr": lambda network: DirectTcp(network, "bbr"),
    "haproxy": HaProxy,
    "ssh": Ssh,
    "kcptun": Kcptun,
}
