#!/usr/bin/python3
"""Runs many scenarios through vantage-sim in parallel and prints them worst first.

Unrecognized options, such as --no-loss or --set=controller=bbr, go to every run.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
DEFAULT_PROGRAM = str(ROOT / "build/release/bin/vantage-sim")
TARGET_LATENCY_RATIO = 1.2
TARGET_GOODPUT_RATIO = 0.85


@dataclass
class RunSummary:
    name: str
    p99_latency_ratio: float = math.inf
    goodput_ratio: float = 0
    failed_count: int = 1
    details: str = ""

    def compute_shortfall(self) -> float:
        """Returns the larger of the factors by which the run misses the two targets."""
        goodput_factor = TARGET_GOODPUT_RATIO / max(self.goodput_ratio, 1e-3)
        return max(self.p99_latency_ratio / TARGET_LATENCY_RATIO, goodput_factor)


def decode_number(value: float | None) -> float:
    return math.inf if value is None else value


def summarize_metrics(name: str, metrics: dict[str, Any], elapsed_s: float) -> RunSummary:
    bulk = metrics["bulk"]
    labels = metrics["labels"]
    failed_count = metrics["corrupt_count"] + metrics["idle_failed_count"] + bulk["failed_count"]
    failed_count += sum(label["failed_count"] for label in labels)
    details = (
        f"{bulk['lowest_share']:6.2f} {bulk['jain_index']:6.3f} {bulk['longest_stall_ms']:8.0f} "
        f"{decode_number(metrics['slowest_request_ms']):10.0f} {elapsed_s:6.1f}  "
    )
    details += " ".join(
        f"{label['label']}={decode_number(label['floor_ratio']['p99']):.2f}" for label in labels
    )
    goodput_ratio = bulk["goodput_ratio"] if bulk["stream_count"] else 1
    p99_latency_ratio = decode_number(metrics["headline"])
    return RunSummary(name, p99_latency_ratio, goodput_ratio, failed_count, details)


def run_simulation(name: str, command: list[str], timeout_s: float) -> RunSummary:
    start = time.monotonic()
    try:
        process = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
    except subprocess.TimeoutExpired:
        return RunSummary(name, details=f"no result after timeout_s={timeout_s}")
    if not process.stdout:
        return RunSummary(name, details=f"exit {process.returncode}: {process.stderr.strip()}")
    return summarize_metrics(name, json.loads(process.stdout), time.monotonic() - start)


def parse_seed_range(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def list_runs(arguments: argparse.Namespace) -> dict[str, list[str]]:
    """Returns the arguments of vantage-sim by the name of each run."""
    runs = {f"random-{seed}": [f"--random={seed}"] for seed in arguments.random or []}
    files = arguments.scenarios
    if not files and not runs:
        files = sorted(file for file in (ROOT / "bench/scenarios").glob("*.toml")
                       if not file.name.startswith("release_"))
    for file in files:
        if arguments.seeds:
            runs |= {f"{file.stem}/{n}": [str(file), f"--seed={n}"] for n in arguments.seeds}
        else:
            runs[file.stem] = [str(file)]
    return runs


def format_distribution(worst_last: list[float]) -> str:
    return "  ".join(
        f"{name} {worst_last[math.ceil(fraction * len(worst_last)) - 1]:.3f}"
        for name, fraction in [("p10", 0.1), ("p50", 0.5), ("p90", 0.9), ("worst", 1)]
    )


def print_report(summaries: list[RunSummary]) -> None:
    print(f"{'run':24} headline goodput failed  share   jain stall_ms slowest_ms wall_s  labels")
    for run in sorted(summaries, key=RunSummary.compute_shortfall, reverse=True):
        print(
            f"{run.name:24} {run.p99_latency_ratio:8.3f} {run.goodput_ratio:7.3f} "
            f"{run.failed_count:6} {run.details}"
        )
    print("headline:      ",
          format_distribution(sorted(run.p99_latency_ratio for run in summaries)))
    ratios = sorted((run.goodput_ratio for run in summaries), reverse=True)
    print("goodput ratio: ", format_distribution(ratios))
    met_count = sum(run.compute_shortfall() <= 1 for run in summaries)
    print(
        f"{met_count} of {len(summaries)} runs reach {TARGET_LATENCY_RATIO} "
        f"at {TARGET_GOODPUT_RATIO}; "
        f"{sum(run.failed_count > 0 for run in summaries)} have failures"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenarios", nargs="*", type=Path, help="default: bench/scenarios/*.toml")
    parser.add_argument("--random", type=parse_seed_range, help="generated scenarios: FIRST-LAST")
    parser.add_argument("--seeds", type=parse_seed_range, help="seeds of each file: FIRST-LAST")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--timeout", type=float, default=600, help="seconds per run")
    parser.add_argument("--program", default=DEFAULT_PROGRAM)
    arguments, shared_options = parser.parse_known_args()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [
            executor.submit(
                run_simulation,
                name,
                [arguments.program, "--json", *options, *shared_options],
                arguments.timeout,
            )
            for name, options in list_runs(arguments).items()
        ]
    summaries = [future.result() for future in futures]
    print_report(summaries)
    return 1 if any(run.failed_count for run in summaries) else 0


if __name__ == "__main__":
    sys.exit(main())
