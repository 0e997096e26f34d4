"""Checks generated scenarios, with every lookup at 10 KB, and prints those that miss a condition.

The basic generator's scenarios must keep promise P4. The wide generator's must keep a minimum
goodput ratio and share, and beat ledbat_delay_only in latency or goodput.

Unrecognized options, such as --set=erasure_coding=false, go to the runs under test.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from simulator.sweep import (
    DEFAULT_PROGRAM,
    decode_number,
    format_distribution,
    parse_seed_range,
    summarize_metrics,
)

Metrics = dict[str, Any]

# The P4 ratios are p99 of a request's time over the best route's round trip.
PROMISED_RATIO = 1.5
# Where an empty network exceeds this ratio, the limit is a multiple of its ratio instead.
MAX_UNLOADED_RATIO = 1.3
UNLOADED_FACTOR = 1.2
MIN_GOODPUT_RATIO = 0.6
MIN_SHARE = 0.25

# The options of each generator's reference run.
REFERENCE_OPTIONS = {
    "basic": ["--no-bulk"],
    "wide": ["--set=link_control=false", "--set=controller=ledbat_delay_only"],
}


@dataclass
class ScenarioResult:
    seed: int
    # The output of vantage-sim --json; None if the simulator crashed or the file is missing.
    tested: Metrics | None
    reference: Metrics | None


def get_lookup_ratio(metrics: Metrics, field: str) -> float:
    lookups = next(label for label in metrics["labels"] if label["label"] == "lookup")
    return decode_number(lookups[field]["p99"])


def find_promise_misses(tested: Metrics, unloaded: Metrics) -> dict[str, str]:
    unloaded_ratio = get_lookup_ratio(unloaded, "lossless_rtt_ratio")
    has_room = unloaded_ratio <= MAX_UNLOADED_RATIO
    lossless_limit = PROMISED_RATIO if has_room else UNLOADED_FACTOR * unloaded_ratio
    return {
        condition: f"{ratio:.2f} > {limit:.2f}"
        for condition, ratio, limit in [
            ("P4 without loss", get_lookup_ratio(tested, "lossless_rtt_ratio"), lossless_limit),
            ("P4 with loss", get_lookup_ratio(tested, "lossy_rtt_ratio"), lossless_limit + 1),
        ]
        if ratio > limit
    }


def find_robustness_misses(tested: Metrics, ledbat: Metrics) -> dict[str, str]:
    misses = {}
    bulk = tested["bulk"]
    goodput_ratio, ledbat_goodput_ratio = bulk["goodput_ratio"], ledbat["bulk"]["goodput_ratio"]
    latency, ledbat_latency = decode_number(tested["headline"]), decode_number(ledbat["headline"])
    if goodput_ratio < MIN_GOODPUT_RATIO:
        misses["goodput ratio"] = f"{goodput_ratio:.2f}"
    if bulk["lowest_share"] < MIN_SHARE:
        misses["lowest share"] = f"{bulk['lowest_share']:.2f}"
    if latency > ledbat_latency and goodput_ratio < ledbat_goodput_ratio:
        misses["worse than ledbat_delay_only"] = (
            f"{latency:.2f} at {goodput_ratio:.2f}, "
            f"against {ledbat_latency:.2f} at {ledbat_goodput_ratio:.2f}"
        )
    return misses


def find_misses(generator: str, result: ScenarioResult) -> dict[str, str]:
    """Returns the measured value by the name of each missed condition."""
    if result.tested is None or result.reference is None:
        return {"no result": "of the tested run" if result.tested is None else "of the reference"}
    check = find_promise_misses if generator == "basic" else find_robustness_misses
    return check(result.tested, result.reference)


def get_file_names(generator: str, seed: int) -> list[str]:
    return [f"{generator}-{seed}-{run}.json" for run in ("tested", "reference")]


def parse_result(seed: int, outputs: list[str]) -> ScenarioResult:
    return ScenarioResult(seed, *(json.loads(output or "null") for output in outputs))


def run_scenario(arguments: argparse.Namespace, options: list[str], seed: int) -> ScenarioResult:
    def run_simulator(*run_options: str) -> str:
        command = [arguments.program, *run_options]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout

    generator = arguments.generator
    scenario = run_simulator(f"--random={seed}", f"--generator={generator}", "--print-scenario")
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(scenario.replace("response_bytes = [1000, 20000]", "response_bytes = 10000"))
        file.flush()
        outputs = [
            run_simulator(file.name, "--json", *run_options)
            for run_options in (options, REFERENCE_OPTIONS[generator])
        ]
    if arguments.save:
        arguments.save.mkdir(parents=True, exist_ok=True)
        for name, output in zip(get_file_names(generator, seed), outputs):
            (arguments.save / name).write_text(output)
    return parse_result(seed, outputs)


def load_results(directory: Path, generator: str, seeds: range) -> list[ScenarioResult]:
    outputs = {file.name: file.read_text() for file in directory.rglob(f"{generator}-*.json")}
    return [
        parse_result(seed, [outputs.get(name, "") for name in get_file_names(generator, seed)])
        for seed in seeds
    ]


def print_distributions(results: list[ScenarioResult]) -> None:
    runs = [summarize_metrics(str(run.seed), run.tested, 0) for run in results if run.tested]
    if not runs:
        return
    ratios = sorted((run.goodput_ratio for run in runs), reverse=True)
    print("p99 latency ratio:", format_distribution(sorted(run.p99_latency_ratio for run in runs)))
    print("goodput ratio:    ", format_distribution(ratios), f" mean {statistics.mean(ratios):.3f}")
    print("failed streams in:", " ".join(run.name for run in runs if run.failed_count) or "none")


def print_report(generator: str, results: list[ScenarioResult]) -> int:
    """Returns the number of scenarios that miss a condition."""
    misses = {run.seed: found for run in results if (found := find_misses(generator, run))}
    for seed, values in misses.items():
        print(f"{seed:6} ", "; ".join(f"{name} {value}" for name, value in values.items()))
    print_distributions(results)
    print(f"{len(misses)} of {len(results)} scenarios miss a condition")
    for condition, count in Counter(name for found in misses.values() for name in found).items():
        print(f"  {condition}: {count}")
    return len(misses)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("seeds", type=parse_seed_range, help="generated scenarios: FIRST-LAST")
    parser.add_argument("--generator", choices=list(REFERENCE_OPTIONS), default="basic")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--program", default=DEFAULT_PROGRAM)
    storage = parser.add_mutually_exclusive_group()
    storage.add_argument("--save", type=Path, help="write each run's JSON to this directory")
    storage.add_argument("--load", type=Path, help="run nothing; read what --save wrote below here")
    arguments, options = parser.parse_known_args()
    if arguments.load:
        results = load_results(arguments.load, arguments.generator, arguments.seeds)
    else:
        with ThreadPoolExecutor(arguments.jobs) as executor:
            results = list(
                executor.map(lambda seed: run_scenario(arguments, options, seed), arguments.seeds)
            )
    return 1 if print_report(arguments.generator, results) else 0


if __name__ == "__main__":
    sys.exit(main())
