"""Degrades and restores the paths of generated meshes, and prints the distribution of the results.

Each seed gives 1-3 offices, one home or a region of homes, and relays that keep good paths. Under
open sessions the homes' paths narrow, lengthen or get policed, and later recover. Each comparison
runs the same seeds. See docs/internals/simulator.md.

Unrecognized options, such as --no-bulk or --set=controller=bbr, go to every run.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from simulator.degradation_scenario import CHANGES, PHASES, Case, format_scenario, generate_case
from simulator.sweep import DEFAULT_PROGRAM, decode_number, parse_seed_range

Metrics = dict[str, Any]

TARGET_LATENCY_RATIO = 1.3
TARGET_GOODPUT_RATIO = 0.85
# Shifts every timer, and so every later random draw, without a change in behaviour.
PLACEBO_OPTION = "--wakeup-us=1"


@dataclass(frozen=True)
class Variant:
    name: str
    command: list[str]
    # The paths are degraded from the start, which shows what the degraded network allows.
    is_static: bool = False


@dataclass(frozen=True)
class RunResult:
    # By label: the phases, and "bystander".
    p50_ratios: dict[str, float]
    p99_ratios: dict[str, float]
    goodput_ratios: dict[str, float]  # By phase.
    refused_count: int
    failed_count: int  # Requests and streams, without the refused ones.
    stalled_count: int

    def meets_target(self) -> bool:
        return (self.p99_ratios["degraded"] <= TARGET_LATENCY_RATIO
                and self.goodput_ratios["degraded"] >= TARGET_GOODPUT_RATIO
                and self.refused_count + self.failed_count + self.stalled_count == 0)

    def format_summary(self) -> str:
        return (f"{self.p99_ratios['degraded']:6.2f} at {self.goodput_ratios['degraded']:.2f}, "
                f"{self.refused_count:4} refused, {self.stalled_count:2} stalled")


def summarize_run(metrics: Metrics) -> RunResult:
    def get_ratios(percentile: str) -> dict[str, float]:
        return {label["label"]: decode_number(label["floor_ratio"][percentile])
                for label in metrics["labels"]}

    def compute_goodput_ratio(seconds: list[Metrics]) -> float:
        goodput_mbit, fair_mbit = (math.fsum(second[key] for second in seconds)
                                   for key in ("goodput_mbit", "fair_mbit"))
        return goodput_mbit / fair_mbit if fair_mbit else 1

    groups = [*metrics["labels"], metrics["bulk"]]
    refused_count = sum(group["refused_count"] for group in groups)
    return RunResult(
        p50_ratios=get_ratios("p50"),
        p99_ratios=get_ratios("p99"),
        goodput_ratios={phase: compute_goodput_ratio(metrics["seconds"][start_s:stop_s])
                        for phase, (start_s, stop_s) in PHASES.items()},
        refused_count=refused_count,
        failed_count=sum(group["failed_count"] for group in groups) - refused_count,
        stalled_count=metrics["bulk"]["stalled_count"])


def run_case(variant: Variant, case: Case) -> RunResult:
    with tempfile.NamedTemporaryFile("w", prefix=f"seed-{case.seed}-", suffix=".toml") as file:
        file.write(format_scenario(case, variant.is_static))
        file.flush()
        output = subprocess.check_output([*variant.command, file.name, "--json"])
    return summarize_run(json.loads(output))


def format_quantiles(worst_last: list[float]) -> str:
    return " ".join(f"{worst_last[math.ceil(fraction * len(worst_last)) - 1]:6.2f}"
                    for fraction in (0.5, 0.9, 1))


def print_distribution(name: str, results: list[RunResult]) -> None:
    print(f"\n{name:12}{'median T/floor':>20} {'p99 T/floor':>20} {'goodput ratio':>20}")
    print(f"{'of the seeds':12}" + "   p50    p90  worst " * 3)
    for label in [*PHASES, "bystander"]:
        columns = [sorted(run.p50_ratios[label] for run in results),
                   sorted(run.p99_ratios[label] for run in results)]
        if label in PHASES:
            columns.append(sorted((run.goodput_ratios[label] for run in results), reverse=True))
        print(f"{label:12}" + " ".join(map(format_quantiles, columns)))
    for event, counts in [("refusals", [run.refused_count for run in results]),
                          ("other failures", [run.failed_count for run in results]),
                          ("stalls of 3 s", [run.stalled_count for run in results])]:
        print(f"{event}: {sum(counts)}, in {sum(map(bool, counts))} seeds")
    print(f"{sum(run.meets_target() for run in results)} of {len(results)} seeds reach "
          f"{TARGET_LATENCY_RATIO} at {TARGET_GOODPUT_RATIO} while degraded, with none of these")


def print_groups(cases: list[Case], results: dict[str, list[RunResult]]) -> None:
    groups: dict[str, Callable[[Case], bool]] = {
        "one home": lambda case: case.home_count == 1,
        "region": lambda case: case.home_count > 1,
        "relayed": lambda case: case.is_relayed}
    members = {change: [case.change == change for case in cases] for change in CHANGES}
    members |= {name: list(map(is_member, cases)) for name, is_member in groups.items()}
    print(f"\n{'degraded, medians':18}" + "".join(f"{name:>16}" for name in results))
    for group, flags in members.items():
        rows = [[run for run, flag in zip(runs, flags) if flag] for runs in results.values()]
        if any(flags):
            print(f"{group:12}{sum(flags):6}" + "".join(
                f"{statistics.median(run.p99_ratios['degraded'] for run in row):8.2f} at "
                f"{statistics.median(run.goodput_ratios['degraded'] for run in row):.2f}"
                for row in rows))


def print_paired_counts(name: str, tested: list[RunResult], other: list[RunResult]) -> None:
    def count_changes(pairs: list[tuple[float, float]]) -> str:
        return (f"{sum(first > 1.05 * second for first, second in pairs):4} higher, "
                f"{sum(second > 1.05 * first for first, second in pairs):4} lower")

    print(f"\nseeds in which tested is over 5% higher or lower than {name}")
    runs = list(zip(tested, other))
    for phase in PHASES:
        latencies = [(first.p99_ratios[phase], second.p99_ratios[phase]) for first, second in runs]
        goodputs = [(first.goodput_ratios[phase], second.goodput_ratios[phase])
                    for first, second in runs]
        print(f"{phase:12}p99 {count_changes(latencies)};  goodput {count_changes(goodputs)}")


def list_variants(arguments: argparse.Namespace, options: list[str]) -> list[Variant]:
    command = [arguments.program, *options]
    variants = [Variant("tested", command)]
    if arguments.baseline:
        variants.append(Variant("baseline", [arguments.baseline, *options]))
    if arguments.placebo:
        variants.append(Variant("placebo", [*command, PLACEBO_OPTION]))
    if arguments.static:
        variants.append(Variant("static", command, is_static=True))
    return variants


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("seeds", type=parse_seed_range, nargs="+", help="N or FIRST-LAST")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--program", default=DEFAULT_PROGRAM)
    parser.add_argument("--baseline", metavar="PROGRAM", help="compare with another vantage-sim")
    parser.add_argument("--placebo", action="store_true", help=f"compare with {PLACEBO_OPTION}")
    parser.add_argument("--static", action="store_true",
                        help="compare with paths that are degraded from the start")
    parser.add_argument("--print-scenario", action="store_true",
                        help="print the first seed's scenario instead of running it")
    arguments, options = parser.parse_known_args()
    cases = [generate_case(seed) for seeds in arguments.seeds for seed in seeds]
    if arguments.print_scenario:
        print(format_scenario(cases[0], arguments.static), end="")
        return 0
    variants = list_variants(arguments, options)
    results: dict[str, list[RunResult]] = {variant.name: [] for variant in variants}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [[executor.submit(run_case, variant, case) for variant in variants]
                   for case in cases]
        for case, case_futures in zip(cases, futures):
            for runs, future in zip(results.values(), case_futures):
                runs.append(future.result())
            print(f"{case.seed:6} {case.format_description():36}",
                  " |".join(runs[-1].format_summary() for runs in results.values()), flush=True)
    for name, runs in results.items():
        print_distribution(name, runs)
    for variant in variants[1:]:
        print_paired_counts(variant.name, results["tested"], results[variant.name])
    print_groups(cases, results)
    return 0


if __name__ == "__main__":
    sys.exit(main())
