"""Checks a history against the promises of peer distribution, mirrors and `any:`."""

import itertools
from collections.abc import Iterator

from fault_injection.commands.checker import check_target, group_operations, select_successes
from fault_injection.commands.history import Kind, Operation, Violation
from fault_injection.commands.studio import FILE_OFFICE
from fault_injection.releases.workload import ANYCAST_SOURCE, SOURCE

# A command fails unless its source answers its first attempt, which can take this long.
FIRST_ATTEMPT_S = 3


def check_history(operations: list[Operation]) -> list[Violation]:
    targets = group_operations(operations, "target")
    violations = list(check_target(targets[SOURCE]))
    # An office that lags may serve an older version.
    violations += [violation for violation in check_target(
        select_successes(operations, Kind.WRITE_SOURCE) + targets[ANYCAST_SOURCE])
        if violation.property_name == "one_version"]
    for gets in group_operations(select_successes(operations, Kind.GET), "version").values():
        if len({get.content for get in gets}) > 1:
            violations.append(Violation("version_digest", gets))
    for reads in group_operations(select_successes(operations, Kind.READ_MIRROR), "node").values():
        violations += [Violation("mirror_order", [first, second])
                       for first, second in itertools.pairwise(reads)
                       if int(second.version) < int(first.version)]
    violations += check_availability(operations)
    return violations + [Violation("recovery", [operation]) for operation in operations
                         if operation.kind == Kind.RECOVER and not operation.succeeded]


def check_availability(operations: list[Operation]) -> Iterator[Violation]:
    """Only a fault of its own node or of the origin, at its start, excuses a failed `get`."""
    faults = select_successes(operations, Kind.FAULT)
    for get in operations:
        if get.kind != Kind.GET or get.succeeded or get.error == "killed":
            continue
        if get.message.startswith("killed") or not any(
                fault.node in (get.node, FILE_OFFICE) and get.start_time < fault.end_time
                and fault.start_time < get.start_time + FIRST_ATTEMPT_S for fault in faults):
            yield Violation("availability", [get])
