"""Overloads a shared link with one member, and prints the meshes that refuse another's requests.

Each seed gives one office, possibly a relay, one heavy member, and 1-30 light members that each use
at most half of an equal share of the link. See docs/internals/simulator.md.
"""

import argparse
import math
import os
import random
import statistics
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from simulator.check_recovery import MESSAGE_BYTES, format_table, run_scenario
from simulator.sweep import DEFAULT_PROGRAM, decode_number, parse_seed_range

START_S = 5
ONSET_S = 3
DURATION_S = 22
HEAVY_LOAD = 3


@dataclass(frozen=True)
class Case:
    seed: int
    light_count: int
    # Of the relay's link if `is_relayed`, and otherwise of the office's.
    link_mbit: float
    is_relayed: bool
    buffer_ms: int
    rtt_ms: int
    loss_percent: float
    has_bulk: bool
    is_upload: bool
    # The heavy member keeps this many connections busy. With 0, each request has a new one.
    connection_count: int
    heavy_bytes: int
    # Of an equal share of the link.
    light_load: float
    is_light_upload: bool


@dataclass(frozen=True)
class Outcome:
    # Of the light members: in the first ONSET_S of the overload, and afterwards.
    onset_refused_fraction: float
    refused_fraction: float
    median_floor_ratio: float
    p99_floor_ratio: float
    # The completed requests' large messages that cross the overloaded direction, as a fraction of
    # the link. It includes those that complete after DURATION_S.
    served_load: float
    # The goodput of the light members' bulk after the onset, as a fraction of the link.
    bulk_load: float


def generate_case(seed: int) -> Case:
    generator = random.Random(seed)

    def draw_log_uniform(low: float, high: float) -> float:
        return round(math.exp(generator.uniform(math.log(low), math.log(high))), 2)

    is_upload = generator.random() < 0.5
    return Case(
        seed=seed,
        light_count=round(draw_log_uniform(1, 30)),
        link_mbit=draw_log_uniform(10, 50),
        is_relayed=generator.random() < 0.5,
        buffer_ms=round(draw_log_uniform(50, 500)),
        rtt_ms=round(draw_log_uniform(20, 200)),
        loss_percent=draw_log_uniform(0.5, 2),
        has_bulk=generator.random() < 0.5,
        is_upload=is_upload,
        connection_count=round(draw_log_uniform(16, 128)) if generator.random() < 0.7 else 0,
        heavy_bytes=round(draw_log_uniform(5_000, 45_000)),
        light_load=draw_log_uniform(0.05, 0.5),
        is_light_upload=is_upload and generator.random() < 0.5)


def format_network(case: Case) -> str:
    rates_mbit = {"heavy": 200, "light": 50, "office": case.link_mbit}
    paths = [("heavy", "office"), ("light", "office")]
    if case.is_relayed:
        rates_mbit |= {"office": 200, "relay": case.link_mbit}
        paths = [(name, "relay") for name in ("heavy", "light", "office")]
    fraction = 0.5 if case.is_relayed else 1
    return "".join(format_table("node", {
        "name": name, "role": "office" if name in ("office", "relay") else "home", "site": name,
        "count": case.light_count if name == "light" else 1, "up_mbit": rate_mbit,
        "down_mbit": rate_mbit, "buffer_ms": case.buffer_ms,
    }) for name, rate_mbit in rates_mbit.items()) + "".join(format_table("path", {
        "between": path, "rtt_ms": case.rtt_ms * fraction,
        "loss_percent": case.loss_percent * fraction}) for path in paths)


def format_requests(label: str, source: str, size: int, is_upload: bool, **fields: object) -> str:
    return format_table("interactive", {
        "label": label, "from": f"{source}*", "to": "office*", "connection": "new",
        "request_bytes": size if is_upload else 200, "response_bytes": 200 if is_upload else size,
    } | fields)


def format_scenario(case: Case) -> str:
    bytes_per_s = case.link_mbit * 1e6 / 8
    light_rate = case.light_load * bytes_per_s / (case.light_count + 1) / MESSAGE_BYTES
    text = (f'name = "fair_share"\nseed = {case.seed}\nsettle_s = 10\nwarmup_s = 0\n'
            f"duration_s = {DURATION_S}\n" + format_network(case))
    for label, start_s, stop_s in (("before", 0, START_S), ("onset", START_S, START_S + ONSET_S),
                                   ("steady", START_S + ONSET_S, DURATION_S)):
        text += format_requests(label, "light", MESSAGE_BYTES, case.is_light_upload,
                                rate_per_s=light_rate, start_s=start_s, stop_s=stop_s)
    # Requests wait for a free connection of the pool, which makes a closed loop.
    pool = {"connection": "persistent", "pool_size": case.connection_count}
    text += format_requests("heavy", "heavy", case.heavy_bytes, case.is_upload, start_s=START_S,
                            rate_per_s=HEAVY_LOAD * bytes_per_s / case.heavy_bytes,
                            **(pool if case.connection_count > 0 else {}))
    if case.has_bulk:
        text += format_table("bulk", {"from": "light*", "to": "office*", "start_s": [0, 2],
                                      "direction": "push" if case.is_upload else "pull"})
    return text


def measure_case(program: str, case: Case) -> Outcome:
    metrics = run_scenario(program, format_scenario(case))
    labels = {label["label"]: label for label in metrics["labels"]}

    def compute_failed_fraction(label: str) -> float:
        return float(labels[label]["failed_count"] / max(1, labels[label]["time_ms"]["count"]))

    ratios = labels["steady"]["accepted_floor_ratio"]
    seconds = metrics["seconds"][START_S + ONSET_S:DURATION_S]
    light_load = case.light_load * case.light_count / (case.light_count + 1)
    served_load = HEAVY_LOAD * (1 - compute_failed_fraction("heavy"))
    if case.is_light_upload == case.is_upload:
        served_load += light_load * (1 - compute_failed_fraction("steady"))
    return Outcome(compute_failed_fraction("onset"), compute_failed_fraction("steady"),
                   decode_number(ratios["p50"]), decode_number(ratios["p99"]),
                   served_load,
                   statistics.mean(second["goodput_mbit"] for second in seconds) / case.link_mbit)


def describe_case(case: Case) -> str:
    flags = {"relayed": case.is_relayed, "bulk": case.has_bulk, "upload": case.is_upload,
             "light_upload": case.is_light_upload}
    return " ".join([f"lights={case.light_count}x{case.light_load} mbit={case.link_mbit:.0f}",
                     f"rtt_ms={case.rtt_ms} heavy={case.connection_count}x{case.heavy_bytes}",
                     *(name for name in flags if flags[name])])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=parse_seed_range, nargs="+", help="N or FIRST-LAST")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--program", default=DEFAULT_PROGRAM)
    parser.add_argument("--print-scenario", action="store_true",
                        help="print the first seed's scenario instead of running it")
    arguments = parser.parse_args()
    cases = [generate_case(seed) for seeds in arguments.seeds for seed in seeds]
    if arguments.print_scenario:
        print(format_scenario(cases[0]), end="")
        return 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = list(executor.map(lambda case: measure_case(arguments.program, case), cases))
    misses = [(case, outcome) for case, outcome in zip(cases, outcomes)
              if outcome.onset_refused_fraction + outcome.refused_fraction > 0]
    for case, outcome in misses:
        print(f"{case.seed:6} {describe_case(case)}: refused {outcome.onset_refused_fraction:.1%}"
              f" at the onset, then {outcome.refused_fraction:.1%};"
              f" median {outcome.median_floor_ratio:.1f}")
    print(f"{len(misses)} of {len(cases)} cases refuse a light member")
    for name in Outcome.__dataclass_fields__:
        values = sorted(getattr(outcome, name) for outcome in outcomes)
        print(f"  {name}: mean {statistics.mean(values):.3g},"
              f" median {statistics.median(values):.3g}, p90 {values[len(values) * 9 // 10]:.3g}")
    return 1 if misses else 0


if __name__ == "__main__":
    sys.exit(main())
