"""Rounds of faults that aim at the quorum rule of the membership log.

Fewer than half of the voters lose or roll back their disks in one round, which the log survives.
"""

import contextlib
import random
import time

from bench.programs import locate_volatile_record
from fault_injection.commands.fault_rounds import OUTAGES
from fault_injection.commands.health import require_health
from fault_injection.commands.membership_workload import MembershipWorkload
from fault_injection.commands.studio import Studio
from fault_injection.membership_log.workload import LogWorkload
from fault_injection.node_faults import NodeFaults
from fault_injection.state_disk import StateDisk

DISK_FAULTS = ["kill_old_disk", "kill_empty_disk", "rollback", "rollback"]
MAX_VOTER_COUNT = 5
# The log drops one of five voters that is down for 120 s, counted from the timeout of its links.
LONG_OUTAGE_S = 150


class LogRounds:
    def __init__(self, studio: Studio, membership: MembershipWorkload, workload: LogWorkload,
                 disks: dict[str, StateDisk], seed: int) -> None:
        self._studio = studio
        self._membership = membership
        self._workload = workload
        self._disks = disks
        self._mesh = studio.mesh
        self._random = random.Random(seed)
        self._faults = NodeFaults(studio.network, studio.mesh, self._random)
        # Without one that is in a long outage.
        self._offices = list(studio.offices)
        self._repairs = contextlib.ExitStack()

    def run_rounds(self, round_count: int) -> None:
        """The first five rounds are one of each short kind. The next two may be long outages."""
        rounds = [self._hide_entry, self._restart_offices, self._fail_minority, self._fail_offices,
                  self._fill_disks]
        self._require_joins()
        for office in self._offices:
            self._save_disk(office)
        for index in range(round_count):
            with self._repairs:
                if index % 20 == 5 and len(self._offices) >= MAX_VOTER_COUNT:
                    self._drop_voter()
                elif index % 20 == 6:
                    self._isolate_office()
                else:
                    (rounds[index] if index < len(rounds) else self._random.choice(rounds))()
            if not self._require_joins():
                break
            time.sleep(self._random.uniform(3, 5))
            self._save_disk(self._random.choice(self._offices))
        print(f"faults={dict(self._faults.counts)}")

    def _require_joins(self) -> bool:
        return all(self._workload.require_join(office) for office in self._offices)

    def _get_minority_size(self) -> int:
        return (min(len(self._offices), MAX_VOTER_COUNT) - 1) // 2

    def _save_disk(self, office: str) -> None:
        resume_office = self._faults.apply_fault(office, "pause")
        self._disks[office].take_snapshot()
        self._faults.save_old_disk(office)
        resume_office()

    def _apply_fault(self, office: str, fault: str, repairs: contextlib.ExitStack) -> None:
        """It lasts until `repairs` is closed."""
        if fault == "partition":
            others = [other for other in self._offices if other != office]
            repairs.callback(self._faults.partition_sites(office, others))
        elif fault == "rollback":
            repairs.callback(self._faults.apply_fault(office, "kill"))
            self._faults.count_fault(office, fault)
            self._disks[office].restore_snapshot()
        else:
            repairs.callback(self._faults.apply_fault(office, fault))
        if fault in ("kill", "rollback") and self._random.random() < 0.5:
            self._faults.count_fault(office, "reboot")
            locate_volatile_record(self._mesh.get_state_directory(office)).unlink(missing_ok=True)

    def _fail_minority(self) -> None:
        """Joins must continue."""
        offices = self._random.sample(self._offices, len(self._offices))
        for office in offices[:self._get_minority_size()]:
            self._apply_fault(office, self._random.choice([*OUTAGES, "partition", *DISK_FAULTS]),
                              self._repairs)
        time.sleep(self._random.choice([0.5, 2, 5]))
        self._workload.require_join(offices[-1])

    def _fail_offices(self) -> None:
        offices = self._random.sample(self._offices, self._random.randint(1, len(self._offices)))
        for index, office in enumerate(offices):
            faults = DISK_FAULTS if index < self._get_minority_size() else [*OUTAGES, "partition"]
            with contextlib.ExitStack() as immediate_repairs:
                self._apply_fault(office, self._random.choice(faults),
                                  self._random.choice([self._repairs] * 2 + [immediate_repairs]))
            time.sleep(self._random.uniform(0, 0.5))
        time.sleep(self._random.choice([0.5, 2, 5, 9]))

    def _fill_disks(self) -> None:
        """The outage outlasts the interval at which a failed save is replaced."""
        offices = self._random.sample(self._offices, self._random.randint(1, len(self._offices)))
        for office in offices:
            self._faults.count_fault(office, "full_disk")
            self._repairs.enter_context(self._disks[office].fill_disk())
        time.sleep(15)
        # An office that does not vote may have nothing to write.
        for office in offices if len(self._offices) <= MAX_VOTER_COUNT else []:
            self._require_cause(office, "cannot save its state")

    def _require_cause(self, office: str, pattern: str) -> None:
        """If `office` cannot commit a token, its health must match `pattern`."""
        if self._membership.create_token(office, use_count=1) is None:
            require_health(self._studio, office, pattern)

    def _isolate_office(self) -> None:
        office = self._random.choice(self._offices)
        self._apply_fault(office, "cut", self._repairs)
        self._require_cause(office, "cut off|no quorum")

    def _restart_offices(self) -> None:
        """Joins must resume. Of four offices one stays down, and one is rolled back."""
        offices = self._random.sample(self._offices, len(self._offices))
        if len(offices) == 4:
            self._apply_fault(offices.pop(), "kill", self._repairs)
        with contextlib.ExitStack() as restarts:
            for index, office in enumerate(offices):
                self._apply_fault(office, "kill" if index else "rollback", restarts)
        self._workload.require_join(offices[0])

    def _hide_entry(self) -> None:
        """A join is repeated while only the offices run that missed it or have forgotten it."""
        count = self._get_minority_size()
        offices = self._random.sample(self._offices, len(self._offices))
        rolled_back, stale = offices[:max(count, 1)], offices[len(offices) - count:]
        tokens = [self._membership.create_token(offices[0], use_count=1) for _ in range(2)]
        if tokens[0] is None or tokens[1] is None:
            return
        for office in rolled_back:
            self._save_disk(office)
        name = self._membership.make_name()
        with contextlib.ExitStack() as early_repairs:
            for office in stale:
                self._apply_fault(office, self._random.choice(["cut", "cut", "kill"]),
                                  early_repairs)
            any(self._workload.join_with_token(tokens[0], name) for _ in range(3))
            for office in offices:
                if office in rolled_back:
                    self._apply_fault(office, "rollback", early_repairs)
                elif office not in stale:
                    self._apply_fault(office, self._random.choice(["cut", "kill"]), self._repairs)
        for _ in range(2):
            time.sleep(2)
            self._workload.join_with_token(tokens[0])
            self._workload.join_with_token(tokens[1], name)

    def _drop_voter(self) -> None:
        """The remaining offices then recover without it, also from a rollback."""
        office = self._offices.pop(self._random.randrange(len(self._offices)))
        with contextlib.ExitStack() as outage:
            self._apply_fault(office, self._random.choice(["kill", "cut"]), outage)
            time.sleep(LONG_OUTAGE_S)
            for run_round in (self._hide_entry, self._restart_offices, self._hide_entry):
                with self._repairs:
                    run_round()
                self._require_joins()
        self._offices.append(office)
        # A rollback to this smaller set of voters would count against its smaller minority.
        self._require_joins()
        time.sleep(5)
        for office in self._offices:
            self._save_disk(office)
