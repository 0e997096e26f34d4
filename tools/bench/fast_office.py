"""Measures an office on a 10 Gbit/s link whose homes all pull, beside lookups, and plain TCP.

usage: PYTHONPATH=tools unshare --net python3 -m bench.fast_office
"""

import argparse
import os
import socket
import tempfile
from pathlib import Path

from bench.bridged_network import BridgedNetwork
from bench.cli import retain_logs, run_main
from bench.load import Load
from bench.programs import VANTAGE, BenchError, Json, run_checked
from bench.report import build_report, decode_number, format_table, has_violation
from bench.runner import run_scenario
from bench.scenario import Scenario
from bench.systems import DirectTcp, Vantage

SYSTEM_NAMES = ["vantage", "tcp"]


def measure_system(name: str, options: argparse.Namespace) -> Json:
    cores = sorted(os.sched_getaffinity(0))
    if not 0 < options.office_cores < len(cores):
        raise BenchError(f"--office-cores is {options.office_cores}; expected 1 to "
                         f"{len(cores) - 1}, which leaves the homes a core")
    with tempfile.TemporaryDirectory(prefix="vantage-bench-") as directory:
        with BridgedNetwork(Scenario(options.scenario), Path(directory),
                            set(cores[:options.office_cores]),
                            set(cores[options.office_cores:])) as network:
            system = (Vantage(network, options.vantage.resolve()) if name == "vantage"
                      else DirectTcp(network))
            with Load(system) as load:
                report = build_report(name, [run_scenario(system, load)])
        if has_violation(report):
            retain_logs(directory)
            raise BenchError(f"data was wrong or a daemon exited with system={name}:\n"
                             + report["text"])
    run_checked(["ip", "link", "delete", "bridge0"])
    return report


def format_row(report: Json) -> list[str]:
    metrics, machine = report["metrics"], report["machines"][0]
    lookups = metrics["labels"][0]
    office, homes = ([daemon for daemon in machine["daemons"] if daemon["role"] == role]
                     for role in ("office", "home"))
    return [report["system"], f"{metrics['bulk']['goodput_mbit'] / 1000:.2f}",
            *(f"{decode_number(lookups['time_ms'][key]):.1f}" for key in ("p50", "p99")),
            str(lookups["failed_count"] + metrics["bulk"]["failed_count"]),
            f"{sum(daemon['cores'] for daemon in office):.2f}",
            f"{sum(daemon['rss_mb'] for daemon in office):.0f}",
            f"{sum(daemon['cores'] for daemon in homes):.2f}", f"{machine['steal_cores']:.2f}"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--system", nargs="+", choices=SYSTEM_NAMES, default=SYSTEM_NAMES)
    parser.add_argument("--scenario", default="cpu/fast_office")
    parser.add_argument("--office-cores", type=int, default=8,
                        help="cores for the office's daemon and server; the homes get the others")
    parser.add_argument("--vantage", type=Path, default=VANTAGE, help="the binary to test")
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise BenchError("this adds network devices, so it needs a new network namespace")
    rows = [format_row(measure_system(name, options)) for name in options.system]
    print(format_table([["system", "payload Gbit/s", "lookup p50 ms", "p99 ms", "failed",
                         "office cores", "office MB", "home cores", "steal"], *rows]))
    return 0


if __name__ == "__main__":
    run_main(main)
