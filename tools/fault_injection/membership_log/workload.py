"""The further users of the membership log: cancellations, groups, policies and listings."""

import json
import random
import time
import uuid

from fault_injection.commands.history import Kind, Operation
from fault_injection.commands.membership_workload import JOIN_TIMEOUT_S, MembershipWorkload
from fault_injection.commands.studio import COMMAND_TIMEOUT_S, Studio

RECOVERY_TIMEOUT_S = 60


def choose_timeout(generator: random.Random) -> float:
    """A command that is killed early leaves its request to an office that is slow or paused."""
    return generator.choice([generator.uniform(0, 1), COMMAND_TIMEOUT_S, COMMAND_TIMEOUT_S])


class LogWorkload:
    def __init__(self, studio: Studio, membership: MembershipWorkload) -> None:
        self._studio = studio
        self._membership = membership
        share = studio.network.directory / "leads"
        share.mkdir()
        for office in studio.offices:
            studio.mesh.add_table(office, "[[share]]", name="leads", path=str(share),
                                  allow=["group:leads"])

    def change_group(self, home: str, generator: random.Random) -> None:
        """Half of the commands repeat the previous one."""
        kind, action = generator.choice([(Kind.ADD_TO_GROUP, "add"),
                                         (Kind.REMOVE_FROM_GROUP, "remove")])
        change = Operation(kind, node=generator.choice(self._studio.offices), member=home)
        self._studio.run_command(change, "group", action, "leads", home,
                                 timeout_s=choose_timeout(generator))
        self._studio.history.record_operation(change)
        for _ in range(generator.randint(1, 12) if change.succeeded else 1):
            access = Operation(Kind.GROUP_ACCESS, node=home, member=home)
            office = generator.choice(self._studio.offices)
            self._studio.run_command(access, "ls", f"{office}:leads", timeout_s=JOIN_TIMEOUT_S)
            self._studio.history.record_operation(access)
            self._studio.stop_event.wait(0.5)

    def cancel_token(self, generator: random.Random) -> None:
        """The token has uses left, which other users then try."""
        self._studio.stop_event.wait(generator.uniform(1, 4))
        token = self._membership.create_token(generator.choice(self._studio.offices), use_count=50)
        if token is None:
            return
        self.join_with_token(token)
        operation = Operation(Kind.CANCEL, node=generator.choice(self._studio.offices),
                              token=self._membership.token_ids[token])
        self._studio.run_command(operation, "ca", "cancel", operation.token)
        self._studio.history.record_operation(operation)
        self.join_with_token(token)

    def apply_policy(self, generator: random.Random) -> None:
        self._studio.stop_event.wait(generator.uniform(1, 4))
        document = f"# {uuid.uuid4().hex}"
        path = self._studio.network.directory / f"{uuid.uuid4().hex}.toml"
        path.write_text(document)
        operation = Operation(Kind.APPLY_POLICY, node=generator.choice(self._studio.offices),
                              content=document)
        output = self._studio.run_command(operation, "policy", "apply", path, "--json",
                                          timeout_s=choose_timeout(generator))
        operation.policy_version = json.loads(output)["version"] if operation.succeeded else 0
        self._studio.history.record_operation(operation)
        path.unlink()

    def show_policy(self, generator: random.Random) -> None:
        self._studio.stop_event.wait(1)
        self._studio.history.record_operation(
            self._read_policy(generator.choice(self._studio.homes)))

    def join_with_token(self, token: str, name: str | None = None) -> bool:
        return self._membership.join_mesh(self._studio.member_hosts[0], token,
                                          name or self._membership.make_name()) is not None

    def require_join(self, office: str) -> bool:
        """Record whether a member joins through `office` in time, and then that office's tokens."""
        recovery = Operation(Kind.RECOVER, node=office, message="no member could join")
        while True:
            listing = Operation(Kind.LIST_TOKENS, node=office)
            # An office that has committed this token has every earlier entry.
            token = self._membership.create_token(office, use_count=1)
            recovery.succeeded = token is not None and self.join_with_token(token)
            if recovery.succeeded or time.monotonic() > recovery.start_time + RECOVERY_TIMEOUT_S:
                break
            time.sleep(0.2)
        self._studio.history.record_operation(recovery)
        if recovery.succeeded:
            self._list_tokens(listing)
        return recovery.succeeded

    def require_latest_policy(self) -> None:
        """Record whether every node gets the last confirmed policy, or a later one, in time."""
        version = max(operation.policy_version for operation in self._studio.history.operations)
        for node in self._studio.network.local_nodes:
            recovery = Operation(Kind.RECOVER, node=node, message=f"policy {version} is missing")
            while ((report := self._read_policy(node)).policy_version < version
                   and time.monotonic() < recovery.start_time + RECOVERY_TIMEOUT_S):
                time.sleep(0.2)
            recovery.succeeded = report.policy_version >= version
            self._studio.history.record_operation(report)
            self._studio.history.record_operation(recovery)

    def _read_policy(self, node: str) -> Operation:
        operation = Operation(Kind.SHOW_POLICY, node=node)
        output = self._studio.run_command(operation, "policy", "show", "--json",
                                          timeout_s=JOIN_TIMEOUT_S)
        if operation.succeeded:
            report = json.loads(output)
            operation.policy_version, operation.content = report["version"], report["document"]
        return operation

    def _list_tokens(self, operation: Operation) -> None:
        output = self._studio.run_command(operation, "ca", "invitations", "--json")
        for token in json.loads(output)["invitations"] if operation.succeeded else []:
            operation.token_members[token["id"]] = token["members"]
            if token["state"] == "cancelled":
                operation.cancelled_tokens.append(token["id"])
        self._studio.history.record_operation(operation)
