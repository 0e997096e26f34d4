"""Checks the history of one tree of a share against the contract of `get` and `put`.

The model of a tree maps each file's path to the digest of its content.
"""

import itertools
import math
from collections.abc import Iterator

from fault_injection.commands.history import Kind, Operation, Violation

Files = frozenset[tuple[str, str]]

# A put with one of these errors may take effect, at any later time. Any other has changed nothing.
INDEFINITE_ERRORS = ("killed", "outcome_unknown")


def check_tree(operations: list[Operation]) -> Iterator[Violation]:
    """`operations` end with a `get` of the whole tree and of everything that the share retains."""
    violations = [*check_reads(operations), *check_versions(operations)]
    yield from violations
    if not violations and not is_linearizable(operations):
        yield Violation("linearizability", sorted(operations, key=lambda each: each.start_time))
    yield from check_retention(operations)


def may_take_effect(operation: Operation) -> bool:
    return operation.kind == Kind.PUT and (operation.succeeded
                                           or operation.error in INDEFINITE_ERRORS)


def check_reads(operations: list[Operation]) -> Iterator[Violation]:
    puts = [operation for operation in operations if operation.kind == Kind.PUT]
    for read in operations:
        for file in read.files.items() if read.kind != Kind.PUT and read.succeeded else []:
            writers = [put for put in puts if file in put.files.items()]
            if not any(map(may_take_effect, writers)):
                yield Violation("failed_put_effect" if writers else "one_version", [*writers, read])
                break


def check_versions(operations: list[Operation]) -> Iterator[Violation]:
    versioned_operations = [operation for operation in operations if operation.version]
    for first, second in itertools.combinations(versioned_operations, 2):
        if (first.path, first.version) == (second.path, second.version) \
                and first.files != second.files:
            yield Violation("version_digest", [first, second])


def check_retention(operations: list[Operation]) -> Iterator[Violation]:
    """Each file of a confirmed put, and each that a get has returned, is current or retained."""
    successes = [operation for operation in operations if operation.succeeded]
    final_reads = sorted((operation for operation in successes if operation.kind == Kind.GET_TREE),
                         key=lambda operation: operation.start_time)[-1:]
    final_reads += [operation for operation in successes if operation.kind == Kind.GET_BEFORE]
    available_files = {file for read in final_reads for file in read.files.items()}
    for operation in successes:
        if not operation.files.items() <= available_files:
            yield Violation("retention", [operation, *final_reads])


def apply_operation(state: Files, operation: Operation) -> Files | None:
    """Return the next state, or None if `operation` cannot have taken effect in `state`."""
    scope = frozenset((path, digest) for path, digest in state
                      if not operation.path or f"{path}/".startswith(f"{operation.path}/"))
    if operation.kind == Kind.GET_TREE:
        return state if scope == operation.files.items() else None
    if operation.required_files is not None and scope != operation.required_files.items():
        return None
    kept_files = state - scope if operation.deletes else state
    return frozenset((dict(kept_files) | operation.files).items())


def is_linearizable(operations: list[Operation]) -> bool:
    """Search for a serial order that respects real time (Wing and Gong, with memoization)."""
    steps = [operation for operation in operations if may_take_effect(operation)
             or (operation.kind == Kind.GET_TREE and operation.succeeded)]
    initial_node: tuple[frozenset[int], Files] = (frozenset(range(len(steps))), frozenset())
    stack, visited_nodes = [initial_node], {initial_node}
    while stack:
        remaining_indices, state = stack.pop()
        deadline = min((steps[index].end_time for index in remaining_indices
                        if steps[index].succeeded), default=math.inf)
        if deadline == math.inf:
            return True
        for index in remaining_indices:
            if steps[index].start_time > deadline:
                continue
            next_state = apply_operation(state, steps[index])
            if next_state is None:
                continue
            node = (remaining_indices - {index}, next_state)
            if node not in visited_nodes:
                visited_nodes.add(node)
                stack.append(node)
    return False
