"""One run: start the mesh and its applications, inject faults, and check the history."""

import signal
import subprocess
import time
from pathlib import Path

from bench.history import make_scripted_command
from bench.mesh import Mesh
from bench.network import Daemon, EmulatedNetwork
from bench.programs import BINARY_DIRECTORY, BenchError
from bench.scenario import Scenario
from fault_injection.injector import Injector

RAMP_UP_S = 3
# Covers a script's idle period, then the acceptor's wait for two stall timeouts.
DRAIN_TIMEOUT_S = 60


def make_application_command(mesh: Mesh, node: str, seed: int, is_anycast: bool) -> list[str]:
    offices = [name for name in mesh.network.scenario.node_names if name.startswith("office")]
    servers = (["any"] if is_anycast else offices) if node.startswith("home") else []
    return make_scripted_command(mesh, node, servers, f"--seed={seed}", "--requests-per-second=20",
                                 "--bulk-streams=3", "--max-bulk-size=12000000")


def check_history(directory: Path, safety_only: bool) -> subprocess.CompletedProcess[str]:
    command = [BINARY_DIRECTORY / "vantage-check-history", *directory.glob("*.history")]
    return subprocess.run([*command, *["--safety-only"] * safety_only],
                          capture_output=True, text=True)


def have_streams_ended(directory: Path) -> bool:
    # The checker rejects a history whose last line is still being written, and prints no verdict.
    verdict = check_history(directory, safety_only=True).stdout
    return verdict != "" and "termination:" not in verdict


def send_signals(applications: list[Daemon], signal_number: int) -> None:
    for application in applications:
        application.send_signal(signal_number)


def run_campaign(directory: Path, fault_count: int, seed: int, safety_only: bool,
                 is_anycast: bool = False, blocks_udp: bool = False,
                 changes_firewalls: bool = False) -> str:
    """Return the checker's summary, or raise BenchError with the violations."""
    scenario = Scenario(Path(__file__).with_name("topology.toml"))
    with EmulatedNetwork(scenario, directory) as network:
        mesh = Mesh(network)
        mesh.has_tcp = blocks_udp or changes_firewalls
        for node in scenario.node_names:
            if blocks_udp and node.startswith("home"):
                network.limit_udp(node, 0)
        applications = [
            network.start_background(node, make_application_command(mesh, node, seed, is_anycast))
            for node in scenario.node_names if not node.startswith("relay")]
        mesh.start()
        injector = Injector(network, mesh, seed)
        if changes_firewalls:
            injector.start_firewall_changes(seed)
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
            if have_streams_ended(directory):
                break
        for program in [*applications, *(daemons[0] for daemons in network.daemons.values())]:
            program.check_running()
    result = check_history(directory, safety_only)
    if result.returncode != 0:
        raise BenchError(f"the history in {directory} fails:\n{result.stdout}{result.stderr}")
    return f"faults={dict(injector.faults.counts)}\n{result.stdout.strip()}"
