"""The mesh under test, and the commands that users run on it."""

import os
import subprocess
import threading
import time
from pathlib import Path

from bench.mesh import Mesh
from bench.network import EmulatedNetwork
from bench.programs import run_checked
from fault_injection.commands.history import History, Operation

OFFICES = ["london", "paris", "tokyo"]
SIGNING_OFFICES = OFFICES[:2]
# It has the shares that homes transfer to and from.
FILE_OFFICE = OFFICES[0]
# Longer than any fault and the recovery from it.
COMMAND_TIMEOUT_S = 90


class Studio:
    """The hosts named guest-N have no daemon of their own; members join on them."""

    def __init__(self, network: EmulatedNetwork, binary: Path) -> None:
        self.network = network
        self.binary = binary
        self.homes = [name for name in network.local_nodes if name.startswith("home")]
        guests = [name for name in network.local_nodes if name.startswith("guest")]
        self.member_hosts, self.revoked_member_hosts = guests[:2], guests[2:]
        network.local_nodes = OFFICES + self.homes
        self.mesh = Mesh(network, binary)
        for office in SIGNING_OFFICES:
            run_checked([binary, "ca", "delegate", "--dir", self.mesh.ca_directory,
                         self.mesh.get_state_directory(office)])
        self.history = History(network.directory / "history.jsonl")
        self.stop_event = threading.Event()

    def run_command(self, operation: Operation, *arguments: str | Path,
                    config_file: Path | None = None, timeout_s: float = COMMAND_TIMEOUT_S) -> str:
        """Run `vantage ARGUMENTS` on `operation.node`, store the outcome, and return stdout.

        The command is killed after `timeout_s`.
        """
        command = [self.binary, *arguments, "--config",
                   config_file or self.mesh.get_config_file(operation.node)]
        cache_directory = self.network.get_node_directory(operation.node) / "cache"
        try:
            result = subprocess.run(self.network.wrap_command(operation.node, command),
                                    capture_output=True, text=True, timeout=timeout_s,
                                    env=os.environ | {"XDG_CACHE_HOME": str(cache_directory)})
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(command, 1, "", f"killed: timeout_s={timeout_s}")
        operation.end_time = time.monotonic()
        operation.succeeded = result.returncode == 0
        operation.message = result.stderr.strip()
        return result.stdout.strip()
