"""One run: start the mesh and the workloads, inject faults, and require a recovery."""

import contextlib
import functools
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.network import EmulatedNetwork
from bench.scenario import Scenario
from fault_injection.commands.edited_tree_workload import EditedTreeWorkload
from fault_injection.commands.fault_rounds import FaultRounds
from fault_injection.commands.health import ShareHealth
from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.membership_workload import MembershipWorkload
from fault_injection.commands.studio import Studio
from fault_injection.commands.transaction_workload import TransactionWorkload
from fault_injection.commands.transfer_workload import LAYOUTS, TransferWorkload

# One iteration of a user's loop.
Step = Callable[[random.Random], object]

RECOVERY_TIMEOUT_S = 60


def repeat_step(studio: Studio, step: Step, generator: random.Random) -> None:
    while not studio.stop_event.is_set():
        step(generator)


@contextlib.contextmanager
def run_users(studio: Studio, seed: int, steps: list[Step]) -> Iterator[None]:
    """Repeat each step in a thread of its own, until the block ends."""
    with ThreadPoolExecutor(len(steps)) as executor:
        users = [executor.submit(repeat_step, studio, step, random.Random(f"{seed} {index}"))
                 for index, step in enumerate(steps)]
        try:
            yield
        finally:
            studio.stop_event.set()
        for user in users:
            user.result()


def list_membership_steps(studio: Studio, membership: MembershipWorkload) -> list[Step]:
    return [*(functools.partial(membership.run_member_lifecycle, host)
              for host in studio.member_hosts),
            *(functools.partial(step, host) for host in studio.revoked_member_hosts
              for step in (membership.use_revoked_member, membership.join_again))]


def record_recovery(studio: Studio, transfers: TransferWorkload, edited_tree: EditedTreeWorkload,
                    transactions: TransactionWorkload, membership: MembershipWorkload) -> None:
    """Without faults or other users, every kind of command must succeed."""
    operations = [transactions.finish_last_tree()]
    operations += [transfers.get_path(home, path) for home in studio.homes for path in LAYOUTS]
    operations.append(edited_tree.get_tree(random.Random(0)))
    failures = [operation.message for operation in operations if not operation.succeeded]
    deadline, generator = time.monotonic() + RECOVERY_TIMEOUT_S, random.Random(0)
    while not membership.run_member_lifecycle(studio.member_hosts[0], generator):
        if time.monotonic() >= deadline:
            failures.append("no member could join, read a share and be revoked")
            break
    studio.history.record_operation(
        Operation(Kind.RECOVER, succeeded=not failures, message="; ".join(failures)))


def run_campaign(directory: Path, round_count: int, seed: int, binary: Path) -> list[Operation]:
    """Return the history. `seed` selects the faults and commands, but not their interleaving."""
    scenario = Scenario(Path(__file__).with_name("topology.toml"))
    with contextlib.ExitStack() as stack, EmulatedNetwork(scenario, directory) as network:
        studio = Studio(network, binary)
        transfers, membership = TransferWorkload(studio), MembershipWorkload(studio)
        edited_tree, transactions = EditedTreeWorkload(studio), TransactionWorkload(studio, stack)
        share_health = ShareHealth(studio, stack)
        studio.mesh.start()
        rounds = FaultRounds(studio, transactions, membership, seed)
        steps: list[Step] = [
            transfers.change_sources, edited_tree.edit_tree, edited_tree.get_tree,
            *(functools.partial(transfers.run_random_transfer, home) for home in studio.homes),
            *(functools.partial(transactions.run_random_transfer, home, user)
              for home in studio.homes for user in range(2)),
            *list_membership_steps(studio, membership)]
        with run_users(studio, seed, steps):
            rounds.run_rounds(round_count)
        record_recovery(studio, transfers, edited_tree, transactions, membership)
        share_health.check_faults()
    return studio.history.operations
