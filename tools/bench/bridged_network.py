"""Hosts that the kernel connects by itself, for rates beyond the emulator's."""

import os
import subprocess
import time
from collections.abc import Set
from pathlib import Path

from bench.network import Network
from bench.programs import Command, run_checked
from bench.scenario import Scenario

# The tokens of this long may leave at once, which covers the error of the kernel's timer.
BURST_S = 0.002


class BridgedNetwork(Network):
    """Gives each node a network namespace with a veth pair to one bridge. Needs root.

    The caller must be in a network namespace of its own, which holds the bridge. Paths have no
    delay or loss, and `tbf` shapes only the offices. Their programs run on `office_cores`, and
    those of the homes on `home_cores`.
    """

    LISTEN_ADDRESS = "0.0.0.0"

    def __init__(self, scenario: Scenario, directory: Path, office_cores: Set[int],
                 home_cores: Set[int]) -> None:
        super().__init__(scenario, directory)
        self._cores = {"office": office_cores, "home": home_cores}
        # Each of these processes only keeps a namespace alive.
        self._holders = {node: subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", "unshare", "--net", "sleep", "infinity"])
            for node in scenario.node_names}
        run_checked(["ip", "link", "add", "bridge0", "up", "type", "bridge"])
        for node in scenario.node_names:
            self._connect_node(node)

    def close(self) -> None:
        super().close()
        for holder in self._holders.values():
            with holder:
                holder.kill()

    def get_address(self, node: str) -> str:
        return self.scenario.nodes[node].address

    def get_port(self, node: str, port: int) -> int:
        return port

    def wrap_command(self, node: str, command: Command) -> Command:
        cores = self._cores[self.scenario.nodes[node].role]
        return ["taskset", "--cpu-list", ",".join(map(str, cores)),
                "nsenter", f"--net={self._get_namespace_path(node)}", *command]

    def _get_namespace_path(self, node: str) -> str:
        return f"/proc/{self._holders[node].pid}/ns/net"

    def _connect_node(self, name: str) -> None:
        node = self.scenario.nodes[name]
        while os.readlink(self._get_namespace_path(name)) == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        port = f"port{node.index}"
        run_checked(["ip", "link", "add", port, "master", "bridge0", "up", "type", "veth",
                     "peer", "name", "wan0", "netns", str(self._holders[name].pid)])
        run_checked(self.wrap_command(name, ["ip", "-batch", "-"]),
                    "link set lo up\nlink set wan0 addrgenmode none\n"
                    f"address add {node.address}/8 dev wan0\nlink set wan0 up\n")
        if node.role == "office":
            self.run_command(name, make_shaper_command("wan0", node.up_mbit, node.up_buffer_bytes))
            run_checked(make_shaper_command(port, node.down_mbit, node.down_buffer_bytes))


def make_shaper_command(device: str, rate_mbit: float, buffer_bytes: int) -> Command:
    return (f"tc qdisc add dev {device} root tbf rate {rate_mbit}mbit "
            f"burst {rate_mbit * 1e6 / 8 * BURST_S:.0f} limit {buffer_bytes}").split()
