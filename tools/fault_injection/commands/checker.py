"""Checks a history against the promises of transfers and membership.

It knows nothing of the faults. A command that failed may have taken effect, at any later time,
except that a later, confirmed change of the policy or of a group excludes it.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from fault_injection.commands.history import Kind, Operation, Violation
from fault_injection.commands.transaction_checker import check_tree

# The property that a failed operation of each kind violates.
REQUIRED_SUCCESSES = {Kind.RECOVER: "recovery", Kind.READ_HEALTH: "health"}


def check_history(operations: list[Operation]) -> list[Violation]:
    violations = [*check_revocations(operations), *check_tokens(operations),
                  *check_names(operations), *check_listings(operations),
                  *check_policies(operations), *check_late_policies(operations),
                  *check_groups(operations)]
    for group in group_operations(operations, "target").values():
        violations += (check_tree(group) if group[0].kind in (Kind.PUT, Kind.GET_TREE)
                       else check_target(group))
    return violations + [Violation(REQUIRED_SUCCESSES[operation.kind], [operation])
                         for operation in operations
                         if operation.kind in REQUIRED_SUCCESSES and not operation.succeeded]


def group_operations(operations: Iterable[Operation], field: str) -> dict[str, list[Operation]]:
    groups = defaultdict(list)
    for operation in operations:
        groups[getattr(operation, field)].append(operation)
    return groups


def select_successes(operations: Iterable[Operation], *kinds: Kind) -> list[Operation]:
    return [operation for operation in operations
            if operation.kind in kinds and operation.succeeded]


def check_target(operations: list[Operation]) -> Iterator[Violation]:
    """Check that one path of a share is a linearizable register, whose writes are all distinct.

    It is unless two versions each have an operation that ended before one of the other's began.
    """
    # Per version, the operation that ended first and the one that started last.
    extremes = []
    for group in group_operations(operations, "content").values():
        write_time = min((operation.start_time for operation in group
                          if operation.kind == Kind.WRITE_SOURCE), default=math.inf)
        for read in select_successes(group, Kind.GET):
            if read.end_time < write_time:
                yield Violation("one_version", [read])
        successes = select_successes(group, Kind.WRITE_SOURCE, Kind.GET)
        if successes and write_time < math.inf:
            extremes.append((min(successes, key=lambda operation: operation.end_time),
                             max(successes, key=lambda operation: operation.start_time)))
    for (first, last), (other_first, other_last) in itertools.combinations(extremes, 2):
        if first.end_time < other_last.start_time and other_first.end_time < last.start_time:
            yield Violation("current_version", [first, other_last, other_first, last])


def check_revocations(operations: list[Operation]) -> Iterator[Violation]:
    revocations = group_operations(select_successes(operations, Kind.REVOKE), "member")
    accesses = group_operations(select_successes(operations, Kind.ACCESS), "identity")
    joins = select_successes(operations, Kind.JOIN)
    token_uses = group_operations(joins, "token")
    for join in joins:
        revocation = min((revocation for revocation in revocations[join.member]
                          if join.end_time < revocation.start_time),
                         key=lambda operation: operation.end_time, default=None)
        for property_name, attempts in [("revoked_access", accesses[join.identity]),
                                        ("revoked_token", token_uses[join.token])]:
            for attempt in attempts:
                if revocation and revocation.end_time < attempt.start_time:
                    yield Violation(property_name, [join, revocation, attempt])


def check_tokens(operations: list[Operation]) -> Iterator[Violation]:
    token_uses = group_operations(select_successes(operations, Kind.JOIN), "token")
    for invitation in select_successes(operations, Kind.INVITE):
        if len(token_uses[invitation.token]) > invitation.use_count:
            yield Violation("token_uses", [invitation, *token_uses[invitation.token]])
    for cancellation in select_successes(operations, Kind.CANCEL):
        for join in token_uses[cancellation.token]:
            if cancellation.end_time < join.start_time:
                yield Violation("cancelled_token", [cancellation, join])


def check_listings(operations: list[Operation]) -> Iterator[Violation]:
    changes = select_successes(operations, Kind.INVITE, Kind.JOIN, Kind.CANCEL)
    for listing in select_successes(operations, Kind.LIST_TOKENS):
        for change in changes:
            is_listed = {Kind.INVITE: change.token in listing.token_members,
                         Kind.JOIN: change.member in listing.token_members.get(change.token, []),
                         Kind.CANCEL: change.token in listing.cancelled_tokens}[change.kind]
            if change.end_time < listing.start_time and not is_listed:
                yield Violation("lost_entry", [change, listing])
                break


def check_policies(operations: list[Operation]) -> Iterator[Violation]:
    """Every document is applied once. Only nodes that keep their disks show the policy."""
    reports = select_successes(operations, Kind.APPLY_POLICY, Kind.SHOW_POLICY)
    for group in group_operations(reports, "policy_version").values():
        if len(documents := group_operations(group, "content")) > 1:
            yield Violation("policy_version", [same[0] for same in documents.values()])
    sequences = [select_successes(reports, Kind.APPLY_POLICY),
                 *group_operations(select_successes(reports, Kind.SHOW_POLICY), "node").values()]
    for sequence in sequences:
        for first, second in itertools.permutations(sequence, 2):
            if first.end_time < second.start_time and first.policy_version > second.policy_version:
                yield Violation("old_policy", [first, second])


def check_late_policies(operations: list[Operation]) -> Iterator[Violation]:
    commands = {operation.content: operation for operation in operations
                if operation.kind == Kind.APPLY_POLICY}
    confirmations = select_successes(operations, Kind.APPLY_POLICY)
    for reports in group_operations(select_successes(operations, Kind.SHOW_POLICY),
                                    "content").values():
        failure = commands.get(reports[0].content)
        if failure is None or failure.succeeded:
            continue
        for later in confirmations:
            if (failure.end_time < later.start_time
                    and later.policy_version < reports[0].policy_version):
                yield Violation("late_policy", [failure, later, reports[0]])
                break


def check_groups(operations: list[Operation]) -> Iterator[Violation]:
    """The operations on one member do not overlap."""
    changes: dict[str, Operation] = {}
    for operation in sorted(operations, key=lambda operation: operation.start_time):
        if operation.kind in (Kind.ADD_TO_GROUP, Kind.REMOVE_FROM_GROUP):
            changes[operation.member] = operation
        elif operation.kind == Kind.GROUP_ACCESS and (
                change := changes.get(operation.member)) and change.succeeded:
            if change.kind == Kind.REMOVE_FROM_GROUP and operation.succeeded:
                yield Violation("removed_access", [change, operation])
            if change.kind == Kind.ADD_TO_GROUP and "denied" in operation.message:
                yield Violation("lost_group", [change, operation])


def check_names(operations: list[Operation]) -> Iterator[Violation]:
    """Each holder of a name but the first needs a revocation of its own."""
    for group in group_operations(operations, "member").values():
        grants = sorted(select_successes(group, Kind.ISSUE, Kind.JOIN),
                        key=lambda operation: operation.end_time)
        first_grant_time = min((grant.start_time for grant in grants), default=math.inf)
        revocations = [operation for operation in group if operation.kind == Kind.REVOKE
                       and not (operation.succeeded and operation.end_time < first_grant_time)]
        for index, grant in enumerate(grants):
            if sum(revocation.start_time < grant.end_time for revocation in revocations) < index:
                yield Violation("unique_name", grants[:index + 1])
                break
