"""One run that tests only the membership log, with any number of offices, which all sign."""

import contextlib
import functools
import itertools
import random
from pathlib import Path

from bench.mesh import format_keys
from bench.network import EmulatedNetwork
from bench.scenario import Scenario
from fault_injection.commands.campaign import list_membership_steps, run_users
from fault_injection.commands.history import Operation
from fault_injection.commands.membership_workload import MembershipWorkload
from fault_injection.commands.studio import Studio
from fault_injection.membership_log.rounds import LogRounds
from fault_injection.membership_log.workload import LogWorkload
from fault_injection.state_disk import StateDisk


def write_scenario(path: Path, offices: list[str], generator: random.Random) -> Scenario:
    """Each office has a site of the same name."""
    nodes: list[dict[str, object]] = [
        {"name": office, "role": "office", "site": office} for office in offices]
    for name in ("home", "guest"):
        nodes.append({"name": name, "role": "home", "site": "homes", "count": 3})
    path.write_text(
        format_keys(name="log_faults", seed=1, settle_s=0, duration_s=36000, warmup_s=0)
        + "".join(f"[[node]]\n{format_keys(up_mbit=100, down_mbit=100, buffer_ms=100, **node)}"
                  for node in nodes)
        + "".join(f"[[path]]\n{format_keys(between=sites, rtt_ms=generator.randint(10, 120))}"
                  for sites in itertools.combinations([*offices, "homes"], 2)))
    return Scenario(path)


def run_campaign(directory: Path, round_count: int, seed: int, binary: Path,
                 office_count: int) -> list[Operation]:
    """Return the history. `office_count` is at least 3."""
    offices = [f"office{index}" for index in range(office_count)]
    scenario = write_scenario(directory / "topology.toml", offices, random.Random(seed))
    with contextlib.ExitStack() as stack, EmulatedNetwork(scenario, directory) as network:
        studio = Studio(network, binary, signing_offices=offices)
        disks = {office: stack.enter_context(contextlib.closing(
            StateDisk(studio.mesh.get_state_directory(office)))) for office in offices}
        membership = MembershipWorkload(studio)
        workload = LogWorkload(studio, membership)
        rounds = LogRounds(studio, membership, workload, disks, seed)
        studio.mesh.start()
        with run_users(studio, seed, [
                *list_membership_steps(studio, membership), workload.cancel_token,
                workload.apply_policy, workload.apply_policy, workload.show_policy,
                *(functools.partial(workload.change_group, home) for home in studio.homes)]):
            rounds.run_rounds(round_count)
        workload.require_latest_policy()
        for daemons in network.daemons.values():
            daemons[0].check_running()
    return studio.history.operations
