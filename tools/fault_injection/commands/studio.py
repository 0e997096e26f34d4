"""The mesh under test, and the commands that users run on it."""

import contextlib
import os
import signal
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


def suspend_process(process: subprocess.Popen[str], delay_s: float, duration_s: float) -> None:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(delay_s)
        return
    process.send_signal(signal.SIGSTOP)
    time.sleep(duration_s)
    process.send_signal(signal.SIGCONT)


class Studio:
    """The hosts named guest-N have no daemon of their own; members join on them."""

    def __init__(self, network: EmulatedNetwork, binary: Path,
                 signing_offices: list[str] = SIGNING_OFFICES) -> None:
        self.network = network
        self.binary = binary
        self.offices = [node.name for node in network.scenario.nodes.values()
                        if node.role == "office"]
        self.signing_offices = signing_offices
        self.homes = [name for name in network.local_nodes if name.startswith("home")]
        guests = [name for name in network.local_nodes if name.startswith("guest")]
        self.member_hosts, self.revoked_member_hosts = guests[:2], guests[2:]
        network.local_nodes = self.offices + self.homes
        self.mesh = Mesh(network, binary)
        for office in signing_offices:
            run_checked([binary, "ca", "delegate", "--dir", self.mesh.ca_directory,
                         self.mesh.get_state_directory(office)])
        self.history = History(network.directory / "history.jsonl")
        self.stop_event = threading.Event()

    def mount_share(self, path: Path, size: str, exit_stack: contextlib.ExitStack) -> None:
        """Give FILE_OFFICE a writable share on a tmpfs, with the name of `path`."""
        path.mkdir(parents=True)
        run_checked(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path])
        exit_stack.callback(run_checked, ["umount", "--lazy", path])
        self.mesh.add_table(FILE_OFFICE, "[[share]]", name=path.name, path=str(path), allow=["*"],
                            allow_write=["*"])

    def run_command(self, operation: Operation, *arguments: str | Path,
                    config_file: Path | None = None, timeout_s: float = COMMAND_TIMEOUT_S,
                    suspension: tuple[float, float] | None = None) -> str:
        """Run `vantage ARGUMENTS` on `operation.node`, store the outcome, and return stdout.

        The command is killed after `timeout_s`. `suspension` is the delay and the duration of a
        SIGSTOP, in seconds.
        """
        command = [self.binary, *arguments, "--config",
                   config_file or self.mesh.get_config_file(operation.node)]
        cache_directory = self.network.get_node_directory(operation.node) / "cache"
        with subprocess.Popen(self.network.wrap_command(operation.node, command), text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                              env=os.environ | {"XDG_CACHE_HOME": str(cache_directory)}) as process:
            if suspension:
                suspend_process(process, *suspension)
            try:
                stdout, stderr = process.communicate(timeout=timeout_s)
            except subprocess.TimeoutExpired:
                process.kill()
                # It may have just exited with 0.
                stdout, stderr = process.communicate()[0], f"killed: timeout_s={timeout_s}"
            operation.succeeded = process.returncode == 0
        operation.end_time = time.monotonic()
        operation.message = stderr.strip()
        return stdout.strip()
