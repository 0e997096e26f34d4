"""One run: publish builds to homes that serve each other, inject faults, and require a recovery."""

import contextlib
import functools
import random
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from bench.network import EmulatedNetwork
from bench.scenario import Scenario
from fault_injection.commands.campaign import RECOVERY_TIMEOUT_S, run_users
from fault_injection.commands.fault_rounds import OUTAGES
from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.studio import FILE_OFFICE, OFFICES, Studio
from fault_injection.node_faults import NodeFaults
from fault_injection.releases.workload import SOURCE, ReleaseWorkload

# A node that is ready counts as reachable after this long.
RECONNECTION_S = 5


def run_round(studio: Studio, faults: NodeFaults, generator: random.Random) -> None:
    """Fail up to three homes, and in half of the rounds the origin or another office."""
    time.sleep(generator.uniform(1, 6))
    nodes = generator.sample(studio.homes, generator.randint(1, 3))
    nodes += generator.choice([[], [], [], [FILE_OFFICE], [FILE_OFFICE], OFFICES[1:2]])
    start_time = time.monotonic()
    with contextlib.ExitStack() as repairs:
        for node in nodes:
            repairs.callback(faults.apply_fault(node, generator.choice([*OUTAGES, "kill"])))
        time.sleep(generator.choice([0.5, 2, 5, 15]))
    for node in nodes:
        studio.mesh.wait_until_ready(node)
        studio.history.record_operation(
            Operation(Kind.FAULT, start_time, time.monotonic() + RECONNECTION_S, node=node))


def record_recovery(studio: Studio, description: str, condition: Callable[[], bool]) -> None:
    operation = Operation(Kind.RECOVER, message=description)
    while not condition() and operation.succeeded:
        operation.succeeded = time.monotonic() < operation.start_time + RECOVERY_TIMEOUT_S
        time.sleep(0.2)
    studio.history.record_operation(operation)


def has_released_copies(studio: Studio, node: str) -> bool:
    version_count: int = studio.mesh.get_status(node)["peer_distribution"]["version_count"]
    return version_count == 0


def check_recovery(studio: Studio, workload: ReleaseWorkload) -> None:
    for node in workload.mirrors:
        record_recovery(studio, f"the mirror of {node} is current",
                        functools.partial(workload.is_mirror_current, node))
    for home in studio.homes:
        copies = studio.network.get_node_directory(home) / "copies"
        workload.get_build(home, SOURCE, copies / "first")
        shutil.rmtree(copies)
    for home in set(studio.homes) - set(workload.mirrors):
        record_recovery(studio, f"{home} has closed its deleted copies",
                        functools.partial(has_released_copies, studio, home))


def run_campaign(directory: Path, round_count: int, seed: int, binary: Path) -> list[Operation]:
    """Return the history. `seed` selects the faults and commands, but not their interleaving."""
    with EmulatedNetwork(Scenario(Path(__file__).with_name("topology.toml")), directory) as network:
        studio = Studio(network, binary)
        workload = ReleaseWorkload(studio)
        studio.mesh.start()
        generator = random.Random(seed)
        faults = NodeFaults(network, studio.mesh, generator)
        with run_users(studio, seed, [
                workload.publish_later_build, workload.observe_mirrors,
                *(functools.partial(workload.run_random_get, home) for home in studio.homes)]):
            for _ in range(round_count):
                run_round(studio, faults, generator)
        print(f"faults={dict(faults.counts)}")
        check_recovery(studio, workload)
        for daemons in network.daemons.values():
            daemons[0].check_running()
    return studio.history.operations
