"""Command line of the fault campaign for transfers and membership. Needs root."""

import argparse
import sys
import tempfile
from collections import Counter
from pathlib import Path

from bench.programs import VANTAGE, BenchError
from fault_injection.commands.campaign import run_campaign
from fault_injection.commands.checker import check_history

MAX_PRINTED_COUNT_PER_PROPERTY = 3


def main() -> None:
    parser = argparse.ArgumentParser(prog="fault_injection.commands", description=__doc__)
    parser.add_argument("--rounds", type=int, default=60, help="number of rounds of faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binary", type=Path, default=VANTAGE, help="the vantage program to test")
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="vantage-commands-"))
    print(f"Logs and the history are in {directory}", flush=True)
    try:
        operations = run_campaign(directory, arguments.rounds, arguments.seed,
                                  arguments.binary.resolve())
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


main()
