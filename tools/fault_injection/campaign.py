"""One run: start the mesh and its applications, inject faults, and check the history."""

import signal
import subprocess
import time
from pathlib import Path

from bench.mesh import Mesh
from bench.network import Daemon, EmulatedNetwork
from bench.programs import BINARY_DIRECTORY, BenchError
from bench.scenario import Scenario
from fault_injection.injector import Injector

SERVICE_PORT = 8000
RAMP_UP_S = 3
# Covers a script's idle period, then the acceptor's wait for two stall timeouts.
DRAIN_TIMEOUT_S = 60


def make_application_command(mesh: Mesh, node: str, seed: int) -> list[str]:
    """Add the node's service and forwards to `mesh`; return the command of its applications."""
    nodes = mesh.network.scenario.nodes
    mesh.add_service(node, "scripted-tcp", SERVICE_PORT)
    command = [str(BINARY_DIRECTORY / "vantage-scripted-load"), f"--node={nodes[node].index}",
               f"--seed={seed}", f"--listen-port={SERVICE_PORT}",
               f"--socket={mesh.get_state_directory(node) / 'vantage.sock'}",
               f"--history={mesh.network.directory / node}.history",
               "--requests-per-second=20", "--bulk-streams=3", "--max-bulk-size=12000000"]
    for server in nodes.values():
        if node.startswith("home") and server.name.startswith("office"):
            port = mesh.add_forward(node, f"scripted-tcp.{server.name}")
            command += ["--destination", str(server.index), server.name, str(port)]
    return command


def check_history(directory: Path, safety_only: bool) -> subprocess.CompletedProcess[str]:
    command = [BINARY_DIRECTORY / "vantage-check-history", *directory.glob("*.history")]
    return subprocess.run([*command, *["--safety-only"] * safety_only],
                          capture_output=True, text=True)


def send_signals(applications: list[Daemon], signal_number: int) -> None:
    for application in applications:
        application.send_signal(signal_number)


def run_campaign(directory: Path, fault_count: int, seed: int, safety_only: bool) -> str:
    """Return the checker's summary, or raise BenchError with the violations."""
    scenario = Scenario(Path(__file__).with_name("topology.toml"))
    with EmulatedNetwork(scenario, directory) as network:
        mesh = Mesh(network)
        applications = [
            network.start_background(node, make_application_command(mesh, node, seed))
            for node in scenario.node_names if not node.startswith("relay")]
        mesh.start()
        injector = Injector(network, mesh, seed)
        time.sleep(RAMP_UP_S)
        send_signals(applications, signal.SIGUSR1)
        time.sleep(RAMP_UP_S)
        injector.run(fault_count)
        (directory / "faults.history").write_text("\n".join(injector.history_lines) + "\n")
        time.sleep(RAMP_UP_S)
        send_signals(applications, signal.SIGUSR2)

        deadline = time.monotonic() + DRAIN_TIMEOUT_S
        while time.monotonic() < deadline:
            time.sleep(2)
            if "termination:" not in check_history(directory, safety_only=True).stdout:
                break
        for program in [*applications, *(daemons[0] for daemons in network.daemons.values())]:
            if program.has_exited():
                raise BenchError(f"a program exited by itself; {program.log_file} ends with:\n"
                                 f"{program.log_file.read_text()[-2000:]}")
    result = check_history(directory, safety_only)
    if result.returncode != 0:
        raise BenchError(f"the history in {directory} fails:\n{result.stdout}{result.stderr}")
    return f"faults={dict(injector.fault_counts)}\n{result.stdout.strip()}"
