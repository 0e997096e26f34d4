"""Measures what one core of a sender, a relay and a receiver carries on unshaped links.

usage: PYTHONPATH=tools unshare --net --map-root-user python3 -m bench.throughput
"""

import argparse
import socket
import tempfile
from pathlib import Path

from bench.cli import retain_logs, run_main
from bench.load import Load
from bench.mesh import MESH_PORT
from bench.network import Network
from bench.programs import VANTAGE, BenchError, Json, run_checked
from bench.report import build_report, format_table, has_violation
from bench.runner import run_scenario
from bench.scenario import Scenario
from bench.systems import Vantage

NODES = ["sender", "relay", "receiver"]
# The pairs that cannot reach each other, which leaves one route.
BLOCKED_PAIRS = {"direct": ("relay", "receiver"), "relayed": ("sender", "receiver")}
FILTER_RULES = """flush ruleset
table ip filter {{
  chain inbound {{
    type filter hook input priority filter;
    udp sport . udp dport {{ {0} . {1}, {1} . {0} }} drop;
    # A daemon would otherwise reach the blocked peer from another port.
    udp sport != {{ {2} }} drop;
  }}
}}"""


def measure_route(route: str, binary: Path) -> Json:
    with tempfile.TemporaryDirectory(prefix="vantage-bench-") as directory:
        with Network(Scenario("cpu/unshaped"), Path(directory)) as network:
            ports = (network.get_port(node, MESH_PORT) for node in BLOCKED_PAIRS[route])
            all_ports = ", ".join(str(network.get_port(node, MESH_PORT)) for node in NODES)
            run_checked(["nft", FILTER_RULES.format(*ports, all_ports)])
            system = Vantage(network, binary)
            with Load(system) as load:
                report = build_report(route, [run_scenario(system, load)])
        if has_violation(report) or report["metrics"]["bulk"]["failed_count"]:
            retain_logs(directory)
            raise BenchError(f"a stream or a daemon failed on route={route}:\n{report['text']}")
    return report


def format_row(report: Json) -> list[str]:
    rate_gbit = report["metrics"]["bulk"]["goodput_mbit"] / 1000
    cores = {daemon["node"]: daemon["cores"] for daemon in report["machines"][0]["daemons"]}
    return [report["system"], f"{rate_gbit:.2f}",
            *("-" if (node, report["system"]) == ("relay", "direct")
              else f"{rate_gbit / cores[node]:.2f} ({cores[node]:.2f})" for node in NODES)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--route", nargs="+", choices=BLOCKED_PAIRS, default=list(BLOCKED_PAIRS))
    parser.add_argument("--vantage", type=Path, default=VANTAGE, help="the binary to test")
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise BenchError("this replaces the firewall rules, so it needs a new network namespace")
    run_checked(["ip", "link", "set", "lo", "up"])
    rows = [format_row(measure_route(route, options.vantage.resolve())) for route in options.route]
    print("Verified payload in Gbit/s: in total, and per core of each daemon (cores used)")
    print(format_table([["route", "total", *NODES], *rows]))
    return 0


if __name__ == "__main__":
    run_main(main)
