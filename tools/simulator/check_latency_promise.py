"""Checks promise P4 on generated scenarios, with every lookup at 10 KB, and prints the misses.

Unrecognized options, such as --set=erasure_coding=false, go to the runs with bulk.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from simulator.sweep import DEFAULT_PROGRAM, decode_number, parse_seed_range

# All ratios are p99 of a request's time over the best route's round trip.
PROMISED_RATIO = 1.5
# Where an empty network exceeds this ratio, the limit is a multiple of its ratio instead.
MAX_UNLOADED_RATIO = 1.3
UNLOADED_FACTOR = 1.2


@dataclass
class PromiseResult:
    seed: int
    limit: float
    lossless_ratio: float
    lossy_ratio: float

    def misses_without_loss(self) -> bool:
        return self.lossless_ratio > self.limit

    def misses_with_loss(self) -> bool:
        return self.lossy_ratio > self.limit + 1


def run_simulator(program: str, *options: str) -> str:
    """Returns the output even if streams failed, which makes the exit code nonzero."""
    return subprocess.run([program, *options], stdout=subprocess.PIPE, text=True).stdout


def measure_ratios(program: str, *options: str) -> tuple[float, float]:
    """Returns the ratio of the lookups that lost no packet, and that of the others."""
    labels = json.loads(run_simulator(program, "--json", *options))["labels"]
    lookups = next(label for label in labels if label["label"] == "lookup")
    return (
        decode_number(lookups["lossless_rtt_ratio"]["p99"]),
        decode_number(lookups["lossy_rtt_ratio"]["p99"]),
    )


def check_scenario(program: str, seed: int, options: list[str]) -> PromiseResult:
    scenario = run_simulator(program, f"--random={seed}", "--print-scenario")
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(scenario.replace("response_bytes = [1000, 20000]", "response_bytes = 10000"))
        file.flush()
        unloaded_ratio, _ = measure_ratios(program, file.name, "--no-bulk")
        ratios = measure_ratios(program, file.name, *options)
    has_room = unloaded_ratio <= MAX_UNLOADED_RATIO
    limit = PROMISED_RATIO if has_room else UNLOADED_FACTOR * unloaded_ratio
    return PromiseResult(seed, limit, *ratios)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("seeds", type=parse_seed_range, help="generated scenarios: FIRST-LAST")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--program", default=DEFAULT_PROGRAM)
    arguments, options = parser.parse_known_args()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(
            executor.map(
                lambda seed: check_scenario(arguments.program, seed, options), arguments.seeds
            )
        )
    misses = [run for run in results if run.misses_without_loss() or run.misses_with_loss()]
    print("  seed  limit lossless  lossy")
    for run in misses:
        print(f"{run.seed:6} {run.limit:6.2f} {run.lossless_ratio:8.2f} {run.lossy_ratio:6.2f}")
    print(
        f"{len(misses)} of {len(results)} scenarios miss P4: "
        f"{sum(run.misses_without_loss() for run in misses)} without loss, "
        f"{sum(run.misses_with_loss() for run in misses)} with loss"
    )
    return 1 if misses else 0


if __name__ == "__main__":
    sys.exit(main())
