"""Invitations, joins and revocations, and members that keep trying after their revocation."""

import contextlib
import dataclasses
import itertools
import json
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.mesh import MESH_PORT, format_keys
from bench.network import Daemon
from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.studio import Studio
from fault_injection.node_faults import copy_state_directory

ACCESS_TIMEOUT_S = 2
JOIN_TIMEOUT_S = 3
# How many of the latest tokens, names or members a random choice is made from.
RECENT_COUNT = 12


@dataclasses.dataclass
class Member:
    name: str
    # As `join` left it.
    state_directory: Path


class MembershipWorkload:
    def __init__(self, studio: Studio) -> None:
        # A token that join_again() keeps trying.
        self.contested_token: str | None = None
        # The only office that use_revoked_member() tries, if set.
        self.suspected_office: str | None = None
        # By token, in the order of their creation.
        self.token_ids: dict[str, str] = {}
        self._studio = studio
        self._indexes = itertools.count()
        self._tokens: list[str] = []
        self._names = list(studio.homes)
        self._revoked_members: list[Member] = []
        share = studio.network.directory / "private"
        share.mkdir()
        (share / "plan").write_text("for members only")
        for office in studio.offices:
            studio.mesh.add_table(office, "[[share]]", name="private", path=str(share), allow=["*"])
        for name in studio.homes:
            studio.history.record_operation(Operation(Kind.ISSUE, member=name))

    def run_member_lifecycle(self, host: str, generator: random.Random) -> bool:
        """Enrol a member, use it and revoke it. Return whether every step succeeded."""
        token = self._invite_member(generator)
        member = self.join_mesh(host, token, self.make_name()) if token else None
        if member is None:
            self._studio.stop_event.wait(0.2)
            return False
        with self._run_daemon(host, member, seeds=self._studio.offices):
            had_access = self._access_offices(host, member)
            self._studio.stop_event.wait(generator.uniform(0, 2))
            operation = Operation(Kind.REVOKE, member=member.name,
                                  node=generator.choice(self._studio.offices + self._studio.homes))
            self._studio.run_command(operation, "ca", "revoke", member.name,
                                     "--dir", self._studio.mesh.ca_directory)
            self._studio.history.record_operation(operation)
            if operation.succeeded:
                self._revoked_members.append(member)
                self._access_offices(host, member)
        return had_access and operation.succeeded

    def use_revoked_member(self, host: str, generator: random.Random) -> None:
        """A daemon that learns of its own revocation stops asking, which would test no office.

        So each attempt starts from a disk that predates it, with only the tested office as seed.
        """
        if not self._revoked_members:
            self._studio.stop_event.wait(0.2)
            return
        member = generator.choice(self._revoked_members[-generator.choice([1, 3, 100]):])
        office = self.suspected_office or generator.choice(self._studio.offices)
        with self._run_daemon(host, member, seeds=[office]):
            self._access_office(host, member, office)
        self._studio.stop_event.wait(0.1)

    def join_again(self, host: str, generator: random.Random) -> None:
        """Try a token that may be spent or cancelled, or a name that may be taken."""
        if (token := self.contested_token) and generator.random() < 0.25:
            self.join_mesh(host, token, self.make_name())
        elif self._tokens and generator.random() < 0.7:
            self.join_mesh(host, generator.choice(self._tokens[-RECENT_COUNT:]), self.make_name())
        elif token := self._invite_member(generator):
            names = generator.choice([self._names, self._names[-RECENT_COUNT:]])
            # Hosts that join in the same second compete for this name, through different offices.
            self.join_mesh(host, token, generator.choice(
                [generator.choice(names), f"contested-{int(time.monotonic())}"]))
        self._studio.stop_event.wait(generator.uniform(0.1, 0.5))

    def create_token(self, office: str, use_count: int) -> str | None:
        operation = Operation(Kind.INVITE, node=office, use_count=use_count)
        output = self._studio.run_command(operation, "ca", "invite", f"--uses={use_count}",
                                          "--json", timeout_s=JOIN_TIMEOUT_S)
        token: str | None = None
        if operation.succeeded:
            report = json.loads(output)
            token, operation.token = report["token"], report["id"]
            self.token_ids[report["token"]] = report["id"]
        self._studio.history.record_operation(operation)
        return token

    def make_name(self) -> str:
        return f"member-{next(self._indexes)}"

    def _invite_member(self, generator: random.Random) -> str | None:
        return self.create_token(generator.choice(self._studio.signing_offices),
                                 generator.choice([1, 1, 2, 5]))

    def join_mesh(self, host: str, token: str, name: str) -> Member | None:
        identity = f"identity-{next(self._indexes)}"
        config_file = self._studio.network.get_node_directory(host) / f"{identity}.toml"
        config_file.write_text(format_keys(state_dir=identity))
        operation = Operation(Kind.JOIN, node=host, member=name, identity=identity,
                              token=self.token_ids[token])
        self._studio.run_command(operation, "join", token, "--name", name, config_file=config_file,
                                 timeout_s=JOIN_TIMEOUT_S)
        self._studio.history.record_operation(operation)
        config_file.unlink()
        if token not in self._tokens:
            self._tokens.append(token)
        if not operation.succeeded:
            return None
        self._names.append(name)
        return Member(name, config_file.with_name(identity))

    @contextlib.contextmanager
    def _run_daemon(self, host: str, member: Member, seeds: list[str]) -> Iterator[None]:
        config_file = self._studio.mesh.get_config_file(host)
        config_file.write_text(format_keys(state_dir="state", seeds=[
            f"{self._studio.network.get_address(seed)}:{MESH_PORT}" for seed in seeds]))
        state_directory = self._studio.mesh.get_state_directory(host)
        copy_state_directory(member.state_directory, state_directory)
        command = self._studio.network.wrap_command(
            host, [self._studio.binary, "run", "--config", config_file])
        daemon = Daemon(command, config_file.with_name("vantage.log"))
        daemon.start()
        try:
            while not (state_directory / "vantage.sock").exists():
                daemon.check_running()
                time.sleep(0.01)
            yield
            daemon.check_running()
        finally:
            daemon.kill()

    def _access_offices(self, host: str, member: Member) -> bool:
        """Read the share of every office at once, and return whether any read succeeded."""
        with ThreadPoolExecutor() as executor:
            return any(list(executor.map(
                lambda office: self._access_office(host, member, office), self._studio.offices)))

    def _access_office(self, host: str, member: Member, office: str) -> bool:
        operation = Operation(Kind.ACCESS, node=host, target=f"{office}:private/plan",
                              member=member.name, identity=member.state_directory.name)
        destination = self._studio.network.get_node_directory(host) / f"plan-{office}"
        self._studio.run_command(operation, "get", "--quiet", operation.target, destination,
                                 timeout_s=ACCESS_TIMEOUT_S)
        self._studio.history.record_operation(operation)
        return operation.succeeded
