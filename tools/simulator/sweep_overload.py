"""Overloads each kind of bottleneck by several factors, and checks promise P5.

Each run offers 10 KB requests at 0.3 of the bottleneck's nominal rate, then at the given multiple
of it, and then at 0.4. A row has the median seed and, in parentheses, the worst.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple, dataclass

from matplotlib.figure import Figure

from simulator.sweep import DEFAULT_PROGRAM, decode_number

# Label, start and end in seconds, and load. None stands for the load under test.
PHASES = (("before", 0, 12, 0.3), ("onset", 12, 13, None), ("early", 13, 16, None),
          ("steady", 16, 24, None), ("recovery", 24, 27, 0.4), ("after", 27, 29, 0.4))
DETOUR = """
[[node]]
name = "relay"
role = "office"
site = "c"
up_mbit = 100
down_mbit = 100
buffer_ms = 100
[[path]]
between = ["a", "c"]
rtt_ms = 40
[[path]]
between = ["b", "c"]
rtt_ms = 50
"""


@dataclass(frozen=True)
class Bottleneck:
    """Every home is a client of every server."""

    home_count: int
    home_mbit: int
    server_count: int
    server_mbit: int
    is_upload: bool = False
    is_relayed: bool = False
    rtt_ms: int = 80
    loss_percent: float = 0
    cpu_us: int = 0
    # The requests per second that make a load of 1.
    nominal_rate: float = 125


BOTTLENECKS = {
    "cpu": Bottleneck(40, 50, 1, 200, cpu_us=100, nominal_rate=750),
    "uplink": Bottleneck(19, 50, 1, 10),
    "uplink_lossy": Bottleneck(19, 50, 1, 10, rtt_ms=200, loss_percent=1),
    "uplink_fast": Bottleneck(19, 50, 1, 50, rtt_ms=40, nominal_rate=625),
    "downlink": Bottleneck(1, 10, 1, 100),
    "downlink_shared": Bottleneck(1, 10, 8, 100),
    "downlink_relayed": Bottleneck(1, 10, 4, 100, is_relayed=True, rtt_ms=240),
    "upload": Bottleneck(1, 10, 1, 100, is_upload=True),
    "upload_shared": Bottleneck(19, 50, 1, 10, is_upload=True),
    "upload_relayed": Bottleneck(19, 50, 1, 10, is_upload=True, is_relayed=True, rtt_ms=240),
}


@dataclass(frozen=True)
class RunResult:
    # In the steady phase, as a fraction of the nominal rate.
    served_load: float
    # Of accepted requests, from 1 s to 4 s after the onset, and from then on.
    early_p99: float
    steady_p99: float
    # The 99.9th percentile beyond the round trip, from 1 s after the onset.
    refusal_ms: float
    # The slowest outcome of the whole run.
    slowest_s: float
    # Before the overload, and from 3 s after its end.
    needless_refusal_count: float


def format_scenario(bottleneck: Bottleneck, load: float) -> str:
    text = f'name = "overload"\nsettle_s = 10\nwarmup_s = 0\nduration_s = {PHASES[-1][2]}\n'
    for name, role, site, count, rate_mbit in (
            ("home", "home", "a", bottleneck.home_count, bottleneck.home_mbit),
            ("server", "office", "b", bottleneck.server_count, bottleneck.server_mbit)):
        text += (f'[[node]]\nname = "{name}"\nrole = "{role}"\nsite = "{site}"\ncount = {count}\n'
                 f"up_mbit = {rate_mbit}\ndown_mbit = {rate_mbit}\nbuffer_ms = 300\n")
    text += (f'[[path]]\nbetween = ["a", "b"]\nrtt_ms = {bottleneck.rtt_ms}\n'
             f"loss_percent = {bottleneck.loss_percent}\n")
    request_bytes, response_bytes = (10_000, 200) if bottleneck.is_upload else (200, 10_000)
    for label, start_s, stop_s, phase_load in PHASES:
        rate = (phase_load or load) * bottleneck.nominal_rate / bottleneck.home_count
        text += (f'[[interactive]]\nlabel = "{label}"\nfrom = "home*"\nto = "server*"\n'
                 f'rate_per_s = {rate}\nconnection = "new"\nrequest_bytes = {request_bytes}\n'
                 f"response_bytes = {response_bytes}\nstart_s = {start_s}\nstop_s = {stop_s}\n")
    return text + (DETOUR if bottleneck.is_relayed else "")


def run_overload(program: str, bottleneck: Bottleneck, load: float, seed: int) -> RunResult:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(format_scenario(bottleneck, load))
        file.flush()
        output = subprocess.check_output(
            [program, file.name, "--json", f"--seed={seed}", f"--cpu-us={bottleneck.cpu_us}"])
    labels = {label["label"]: label for label in json.loads(output)["labels"]}
    early, steady, before = labels["early"], labels["steady"], labels["before"]
    floor_ms = before["time_ms"]["p50"] / before["floor_ratio"]["p50"]
    slowest_ms = max(
        max(decode_number(label["accepted_floor_ratio"]["max"]) * floor_ms,
            label["refusal_excess_ms"]["max"] + floor_ms) for label in labels.values())
    return RunResult(
        served_load=load * (1 - steady["failed_count"] / steady["time_ms"]["count"]),
        early_p99=decode_number(early["accepted_floor_ratio"]["p99"]),
        steady_p99=decode_number(steady["accepted_floor_ratio"]["p99"]),
        refusal_ms=max(0, *(label["refusal_excess_ms"]["p999"] for label in (early, steady))),
        slowest_s=slowest_ms / 1000,
        needless_refusal_count=before["refused_count"] + labels["after"]["refused_count"])


def format_row(name: str, load: float, results: list[RunResult]) -> str:
    row = f"{name:17}{load:5.1f}"
    for index, values in enumerate(zip(*map(astuple, results))):
        select_worst: Callable[[Iterable[float]], float] = min if index == 0 else max
        row += f"{statistics.median(values):.3g} ({select_worst(values):.3g})".rjust(19)
    return row


def plot_served_load(loads: list[float], served_loads: dict[str, list[float]], file: str) -> None:
    figure = Figure(figsize=(8, 4), layout="constrained")
    panel = figure.add_subplot(xlabel="offered load / nominal rate", xscale="log",
                               ylabel="served load / nominal rate", ylim=(0, 1.1))
    for name, series in served_loads.items():
        panel.plot(loads, series, label=name, marker=".", linewidth=1)
    panel.minorticks_off()
    panel.set_xticks(loads, [f"{load:g}" for load in loads])
    panel.legend(ncols=4, fontsize="small", loc="lower center")
    figure.savefig(file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bottlenecks", nargs="+", choices=BOTTLENECKS, default=list(BOTTLENECKS))
    parser.add_argument("--loads", nargs="+", type=float, default=[0.7, 1.2, 2, 4, 10])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--program", default=DEFAULT_PROGRAM)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--plot", help="an SVG or PNG file for served against offered load")
    arguments = parser.parse_args()
    print(f"{'bottleneck':17} load" + "".join(title.rjust(19) for title in (
        "served", "p99 in 1-4 s", "p99 from 4 s", "refusal - R, ms", "slowest, s",
        "needless refusals")))
    served_loads: dict[str, list[float]] = {}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        rows = [(name, load, [
            executor.submit(run_overload, arguments.program, BOTTLENECKS[name], load, seed)
            for seed in arguments.seeds
        ]) for name in arguments.bottlenecks for load in arguments.loads]
        for name, load, futures in rows:
            results = [future.result() for future in futures]
            print(format_row(name, load, results), flush=True)
            served_loads.setdefault(name, []).append(
                statistics.median(result.served_load for result in results))
    if arguments.plot:
        plot_served_load(arguments.loads, served_loads, arguments.plot)


if __name__ == "__main__":
    main()
