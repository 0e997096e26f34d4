"""The options and the report of a campaign that records a history of commands."""

import argparse
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

from bench.programs import VANTAGE, BenchError
from fault_injection.commands.history import Operation, Violation

MAX_PRINTED_COUNT_PER_PROPERTY = 3


def run_command_line(name: str, description: str,
                     run_campaign: Callable[..., list[Operation]],
                     check_history: Callable[[list[Operation]], list[Violation]],
                     parents: Sequence[argparse.ArgumentParser] = ()) -> None:
    """`run_campaign` gets a directory, and each option as a keyword, also those of `parents`."""
    parser = argparse.ArgumentParser(prog=f"fault_injection.{name}", description=description,
                                     parents=parents)
    parser.add_argument("--rounds", dest="round_count", type=int, default=60,
                        help="number of rounds of faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", type=Path, default=VANTAGE, help="the vantage program to test")
    arguments = parser.parse_args()
    arguments.binary = arguments.binary.resolve()
    directory = Path(tempfile.mkdtemp(prefix=f"vantage-{name}-"))
    print(f"Logs and the history are in {directory}", flush=True)
    try:
        operations = run_campaign(directory, **vars(arguments))
    except BenchError as error:
        sys.exit(str(error))
    for kind in sorted({operation.kind for operation in operations}):
        outcomes = [operation.succeeded for operation in operations if operation.kind == kind]
        print(f"{kind}: {sum(outcomes)} of {len(outcomes)} succeeded")
    violation_counts: Counter[str] = Counter()
    for violation in check_history(operations):
        violation_counts[violation.property_name] += 1
        if violation_counts[violation.property_name] <= MAX_PRINTED_COUNT_PER_PROPERTY:
            print(f"{violation.property_name} is violated by:", *violation.operations, sep="\n  ")
    print(f"violations={dict(violation_counts)}")
    sys.exit(1 if violation_counts else 0)
