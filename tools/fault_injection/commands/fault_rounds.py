"""Rounds of overlapping faults. Each ends with every node repaired and ready.

Only one disk is lost per round, so the mesh always has a copy of what it has confirmed.
"""

import contextlib
import random
import time
from collections.abc import Callable

from bench.programs import BenchError
from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.membership_workload import MembershipWorkload
from fault_injection.commands.studio import FILE_OFFICE, OFFICES, SIGNING_OFFICES, Studio
from fault_injection.commands.transaction_workload import TransactionWorkload
from fault_injection.node_faults import NodeFaults

OUTAGES = ["kill", "pause", "cut", "cut_inbound", "cut_outbound"]


class FaultRounds:
    def __init__(self, studio: Studio, transfers: TransactionWorkload,
                 membership: MembershipWorkload, seed: int) -> None:
        self._studio = studio
        self._transfers = transfers
        self._membership = membership
        self._random = random.Random(seed)
        self._faults = NodeFaults(studio.network, studio.mesh, self._random)
        self._nodes = OFFICES + studio.homes
        self._repairs = contextlib.ExitStack()

    def run_rounds(self, round_count: int) -> None:
        """Every kind of round runs once, in random order, before any runs again."""
        rounds: list[Callable[[], None]] = []
        for _ in range(round_count):
            rounds = rounds or [
                self._fail_nodes, self._partition_office, self._restart_offices,
                self._lose_put_reply, self._fill_disk, lambda: self._replace_disk("kill_old_disk"),
                lambda: self._replace_disk("kill_empty_disk"),
                lambda: self._replace_disk("kill_damaged_disk")]
            time.sleep(self._random.uniform(3, 6))
            with self._repairs:
                rounds.pop(self._random.randrange(len(rounds)))()
            if not self._wait_until_ready():
                break
        print(f"faults={dict(self._faults.counts)}")

    def _apply_fault(self, node: str, fault: str) -> None:
        """It lasts until the end of the round."""
        self._repairs.callback(self._faults.apply_fault(node, fault))
        if fault == "kill" and self._random.random() < 0.5:
            self._faults.save_old_disk(node)

    def _fail_nodes(self) -> None:
        for node in self._random.sample(self._nodes, self._random.randint(1, 3)):
            self._apply_fault(node, self._random.choice(OUTAGES))
        time.sleep(self._random.choice([0.5, 2, 5, 15]))

    def _partition_office(self) -> None:
        """Members may still reach both sides. Each office has a site of the same name."""
        office = self._random.choice(OFFICES)
        sites = [site for site in OFFICES if site != office] + self._random.choice([[], ["homes"]])
        self._repairs.callback(self._faults.partition_sites(office, sites))
        time.sleep(self._random.uniform(3, 8))

    def _restart_offices(self) -> None:
        for node in self._random.choice([[FILE_OFFICE], OFFICES, self._nodes]):
            self._apply_fault(node, "kill")
        time.sleep(self._random.uniform(0, 3))

    def _lose_put_reply(self) -> None:
        """Other homes then overwrite that put, and its sender has to ask a restarted office."""
        if sender := self._transfers.wait_for_unacknowledged_put():
            self._apply_fault(sender, "cut")
            time.sleep(self._random.uniform(2, 5))
            self._faults.apply_fault(FILE_OFFICE, self._random.choice(
                ["kill", "kill", "kill_old_disk", "kill_empty_disk"]))()
            time.sleep(self._random.uniform(0, 3))

    def _fill_disk(self) -> None:
        self._repairs.enter_context(self._transfers.fill_disk())
        time.sleep(self._random.uniform(1, 3))

    def _replace_disk(self, fault: str) -> None:
        """A node restarts with a bad disk, mostly while those that could correct it are down."""
        node = self._random.choice(2 * SIGNING_OFFICES + OFFICES + self._studio.homes[:1])
        if fault == "kill_old_disk" and node in SIGNING_OFFICES and self._random.random() < 0.8:
            # The copy has a token that is spent only afterwards.
            token = self._membership.create_token(node, use_count=1)
            resume_node = self._faults.apply_fault(node, "pause")
            time.sleep(0.1)
            self._faults.save_old_disk(node)
            resume_node()
            self._membership.contested_token = token
            time.sleep(self._random.uniform(2, 5))
        failing_nodes: list[str] = self._random.choice([[], OFFICES, self._nodes, self._nodes])
        for other_node in failing_nodes:
            if other_node != node:
                self._apply_fault(other_node, self._random.choice(OUTAGES))
        if failing_nodes == self._nodes:
            for host in self._studio.member_hosts:
                self._apply_fault(host, "cut")
        self._membership.suspected_office = node if node in OFFICES else None
        if fault == "kill_damaged_disk":
            self._repairs.callback(self._faults.damage_disk(node))
        else:
            self._faults.apply_fault(node, fault)()
        time.sleep(self._random.uniform(6, 9))
        self._membership.suspected_office = None

    def _wait_until_ready(self) -> bool:
        operation = Operation(Kind.RECOVER)
        try:
            for node in self._nodes:
                self._studio.mesh.wait_until_ready(node)
        except BenchError as error:
            operation.succeeded, operation.message = False, str(error)
        self._studio.history.record_operation(operation)
        return operation.succeeded
