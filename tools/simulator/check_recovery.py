"""Disturbs generated meshes, and prints those whose requests do not recover.

Each seed gives one office, 1-230 homes, possibly a relay, and one disturbance of an access link.
The requests that start 3 s after its end are compared with those of an undisturbed run at the final
rates. See docs/internals/simulator.md.
"""

import argparse
import json
import math
import os
import random
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any

from simulator.sweep import DEFAULT_PROGRAM, decode_number, parse_seed_range

Metrics = dict[str, Any]

# A drop lasts, and a dip ends. After a deep drop, the requests alone exceed the link.
DISTURBANCES = ("drop", "deep_drop", "dip", "overload", "cross_traffic")
START_S = 8
RECOVERY_S = 3
MEASURED_S = 10
MESSAGE_BYTES = 10_000
MAX_REQUESTS_PER_S = 200
PROMISED_RATIO = 1.5
REFERENCE_FACTOR = 1.2
MAX_GOODPUT_LOSS = 0.2
# Guarantee P5: under overload, accepted requests take under this multiple of their idle time.
OVERLOADED_RATIO = 1.5


@dataclass(frozen=True)
class Case:
    seed: int
    home_count: int
    # By node name. Both directions have the same rate.
    rates_mbit: dict[str, float]
    buffer_ms: int
    rtt_ms: int
    loss_percent: float
    has_shapers: bool
    has_bulk: bool
    is_upload: bool
    disturbance: str
    # The node whose access link is disturbed.
    location: str
    duration_s: float
    # The rate during a drop or a dip.
    low_mbit: float
    # Of the narrowest link at its final rate.
    load: float
    overload: float
    recovery_s: float = RECOVERY_S
    checks_goodput: bool = False

    def compute_request_rate(self, location_mbit: float) -> float:
        """Returns the requests per second and home that fill the narrowest link."""
        rates_mbit = self.rates_mbit | {self.location: location_mbit}
        return min(rate / (1 if name == "home" else self.home_count)
                   for name, rate in rates_mbit.items()) * 1e6 / 8 / MESSAGE_BYTES

    def get_final_mbit(self) -> float:
        is_lasting = self.disturbance in ("drop", "deep_drop")
        return self.low_mbit if is_lasting else self.rates_mbit[self.location]

    def compute_end_time(self) -> float:
        """Returns when the disturbance ends, or the data in flight at a lasting drop has passed."""
        slowdown = self.rates_mbit[self.location] / self.get_final_mbit()
        if slowdown == 1:
            return START_S + self.duration_s + self.buffer_ms / 1000
        feedback_ms = self.rtt_ms + 50
        return START_S + min(self.buffer_ms, feedback_ms) * slowdown / 1000


def generate_case(seed: int) -> Case:
    generator = random.Random(seed)

    def draw_log_uniform(low: float, high: float) -> float:
        return round(math.exp(generator.uniform(math.log(low), math.log(high))), 2)

    disturbance = generator.choice(DISTURBANCES)
    location = generator.choice(["office", "office", "home", "relay"])
    rates_mbit = {"home": draw_log_uniform(10, 200), "office": draw_log_uniform(20, 200)}
    if location == "relay" or generator.random() < 0.15:
        rates_mbit["relay"] = draw_log_uniform(20, 200)
    # The disturbed link is the narrowest, so that the disturbance has an effect.
    rates_mbit |= {name: 200 for name in rates_mbit if name not in ("home", location)}
    return Case(
        seed=seed,
        home_count=round(draw_log_uniform(1, 4 if location == "home" else 230)),
        rates_mbit=rates_mbit,
        buffer_ms=round(draw_log_uniform(50, 500)),
        rtt_ms=round(draw_log_uniform(20, 250)),
        loss_percent=draw_log_uniform(0.5, 3),
        has_shapers=generator.random() < 0.5,
        has_bulk=generator.random() < 0.6,
        is_upload=generator.random() < 0.4,
        disturbance=disturbance,
        location=location,
        duration_s=draw_log_uniform(0.5, 4),
        low_mbit=max(5, round(rates_mbit[location] / draw_log_uniform(2, 12), 1)),
        load=draw_log_uniform(1.3, 2) if disturbance == "deep_drop" else draw_log_uniform(0.1, 0.4),
        overload=draw_log_uniform(1.5, 5))


def format_table(kind: str, fields: dict[str, Any]) -> str:
    return f"[[{kind}]]\n" + "".join(f"{key} = {json.dumps(fields[key])}\n" for key in fields)


def format_network(case: Case) -> str:
    text = ""
    for name, rate_mbit in (case.rates_mbit | {"cloud": 1000}).items():
        text += format_table("node", {
            "name": name, "role": "office" if name in ("office", "relay") else "home",
            "site": name, "count": case.home_count if name == "home" else 1, "up_mbit": rate_mbit,
            "down_mbit": rate_mbit, "buffer_ms": case.buffer_ms,
        } | ({"burst_kb": 32} if case.has_shapers else {}))
    paths = [("home", "office", 1.0)]
    if "relay" in case.rates_mbit:
        paths = [("home", "relay", 0.5), ("relay", "office", 0.5)]
    for first, second, fraction in paths:
        text += format_table("path", {"between": [first, second], "rtt_ms": case.rtt_ms * fraction,
                                      "loss_percent": case.loss_percent * fraction})
    return text + format_table("path", {"between": ["cloud", case.location], "rtt_ms": 10,
                                        "loss_percent": 0})


def format_requests(case: Case, label: str, rate: float, start_s: float, stop_s: float) -> str:
    return format_table("interactive", {
        "label": label, "from": "home*", "to": "office*", "rate_per_s": rate, "connection": "new",
        "request_bytes": MESSAGE_BYTES if case.is_upload else 200,
        "response_bytes": 200 if case.is_upload else MESSAGE_BYTES,
        "start_s": start_s, "stop_s": stop_s})


def format_rate_change(case: Case, time_s: float, rate_mbit: float) -> str:
    return format_table("event", {"at_s": time_s, "action": "set_rate", "node": f"{case.location}*",
                                  "up_mbit": rate_mbit, "down_mbit": rate_mbit})


def format_disturbance(case: Case) -> str:
    initial_mbit, stop_s = case.rates_mbit[case.location], START_S + case.duration_s
    if case.disturbance == "overload":
        rate = case.overload * case.compute_request_rate(initial_mbit)
        return format_requests(case, "overload", rate, START_S, stop_s)
    if case.disturbance == "cross_traffic":
        is_sending = case.is_upload == (case.location == "home")
        return format_table("bulk", {
            "from": f"{case.location}*", "to": "cloud*", "overlay": False, "start_s": START_S,
            "stop_s": stop_s, "direction": "push" if is_sending else "pull"})
    return format_rate_change(case, START_S, case.low_mbit) + (
        format_rate_change(case, stop_s, initial_mbit) if case.disturbance == "dip" else "")


def format_scenario(case: Case, is_disturbed: bool) -> str:
    measured_start_s = case.compute_end_time() + case.recovery_s
    duration_s = measured_start_s + MEASURED_S
    rate = case.load * case.compute_request_rate(case.get_final_mbit())
    if case.load < 1:
        rate = min(rate, MAX_REQUESTS_PER_S / case.home_count)
    text = (f'name = "recovery"\nseed = {case.seed}\nsettle_s = 10\nwarmup_s = 0\n'
            f"duration_s = {duration_s}\n" + format_network(case)
            + format_requests(case, "before", rate, 0, measured_start_s)
            + format_requests(case, "after", rate, measured_start_s, duration_s))
    if case.has_bulk:
        text += format_table("bulk", {"from": "home*", "to": "office*", "start_s": [0, 2],
                                      "direction": "push" if case.is_upload else "pull"})
    # An event, unlike a lower initial rate, keeps the size of the buffer.
    return text + (format_disturbance(case) if is_disturbed
                   else format_rate_change(case, -10, case.get_final_mbit()))


def run_scenario(program: str, scenario: str) -> Metrics:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(scenario)
        file.flush()
        metrics: Metrics = json.loads(subprocess.check_output([program, file.name, "--json"]))
    return metrics


def get_measured_requests(metrics: Metrics) -> Metrics:
    return next(label for label in metrics["labels"] if label["label"] == "after")


def compute_goodput_mbit(case: Case, metrics: Metrics) -> float:
    start_s = case.compute_end_time() + case.recovery_s
    seconds = metrics["seconds"][math.ceil(start_s):math.floor(start_s + MEASURED_S)]
    return float(sum(second["goodput_mbit"] for second in seconds) / len(seconds))


def find_misses(case: Case, disturbed: Metrics, reference: Metrics) -> dict[str, str]:
    """Returns the measured value and its limit by the name of each missed condition."""
    after, expected = get_measured_requests(disturbed), get_measured_requests(reference)

    def compare_ratio(field: str, percentile: str) -> tuple[float, float]:
        # A reference that has collapsed itself must not excuse the disturbed run.
        reference_ratio = expected[field][percentile] or 0
        return (decode_number(after[field][percentile]),
                max(PROMISED_RATIO, REFERENCE_FACTOR * reference_ratio))

    conditions = {
        "median": compare_ratio("accepted_floor_ratio", "p50"),
        "failures": (
            after["failed_count"] - after["refused_count"] + disturbed["bulk"]["failed_count"], 0),
    }
    if case.load > 1:
        conditions["median"] = (conditions["median"][0], OVERLOADED_RATIO)
    else:
        conditions["refusals"] = (after["refused_count"], 0)
        conditions["p99"] = compare_ratio("lossless_rtt_ratio", "p99")
        if case.checks_goodput and (expected_mbit := compute_goodput_mbit(case, reference)) > 0:
            conditions["goodput_loss"] = (
                1 - compute_goodput_mbit(case, disturbed) / expected_mbit, MAX_GOODPUT_LOSS)
    return {name: f"{value:.3g} > {limit:.3g}"
            for name, (value, limit) in conditions.items() if value > limit}


def check_case(program: str, case: Case) -> dict[str, str]:
    return find_misses(case, run_scenario(program, format_scenario(case, is_disturbed=True)),
                       run_scenario(program, format_scenario(case, is_disturbed=False)))


def describe_case(case: Case) -> str:
    flags = {"relayed": "relay" in case.rates_mbit, "shapers": case.has_shapers,
             "bulk": case.has_bulk, "upload": case.is_upload}
    return " ".join([f"{case.disturbance} at {case.location}, homes={case.home_count}",
                     f"mbit={case.rates_mbit[case.location]:.0f}/{case.get_final_mbit():.0f}",
                     f"rtt_ms={case.rtt_ms}", *(name for name in flags if flags[name])])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=parse_seed_range, nargs="+", help="N or FIRST-LAST")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--program", default=DEFAULT_PROGRAM)
    parser.add_argument("--recovery-s", type=float, default=RECOVERY_S,
                        help="time from the disturbance's end to the measured requests")
    parser.add_argument("--goodput", action="store_true", help="also compare the goodput of bulk")
    parser.add_argument("--print-scenario", action="store_true",
                        help="print the first seed's disturbed scenario instead of running it")
    arguments = parser.parse_args()
    options = {"recovery_s": arguments.recovery_s, "checks_goodput": arguments.goodput}
    cases = [replace(generate_case(seed), **options) for seeds in arguments.seeds for seed in seeds]
    if arguments.print_scenario:
        print(format_scenario(cases[0], is_disturbed=True), end="")
        return 0
    miss_count = 0
    condition_counts: Counter[str] = Counter()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(lambda case: check_case(arguments.program, case), cases)
        for case, misses in zip(cases, results):
            if misses:
                miss_count += 1
                condition_counts.update(misses.keys())
                print(f"{case.seed:6} {describe_case(case)}:",
                      "; ".join(f"{name} {value}" for name, value in misses.items()), flush=True)
    print(f"{miss_count} of {len(cases)} cases miss a condition")
    for condition, count in condition_counts.items():
        print(f"  {condition}: {count}")
    return 1 if miss_count else 0


if __name__ == "__main__":
    sys.exit(main())
