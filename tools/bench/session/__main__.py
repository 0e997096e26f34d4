"""Times the parts of an artist's session that are neither lookups nor pulls, on real programs.

usage: PYTHONPATH=tools python3 -m bench.session CASE
"""

import argparse
import math
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from bench.cli import run_main
from bench.programs import VANTAGE
from bench.session.display import measure_display
from bench.session.multiplexed import measure_http2, measure_ssh
from bench.session.replies import measure_replies
from bench.session.smb import measure_smb
from bench.session.testbed import (APPLICATION_PORT, HTTP2_PORT, HTTP_PORT, SECOND_OFFICE_JOBS,
                                   TCP_VARIANTS, Conditions, Measurement, Testbed, open_network)
from bench.session.vnc import measure_vnc


@dataclass(frozen=True)
class Case:
    measure: Callable[[Testbed], Measurement]
    port: int
    rtt_ms: float
    # The variant that the default class is compared with.
    baseline: str


CASES = {
    "display": Case(measure_display, APPLICATION_PORT, 40, "interactive"),
    "vnc": Case(measure_vnc, APPLICATION_PORT, 60, "interactive"),
    "replies": Case(measure_replies, HTTP_PORT, 60, "bbr"),
    "http2": Case(measure_http2, HTTP2_PORT, 60, "bbr"),
    "smb": Case(measure_smb, APPLICATION_PORT, 40, "bbr"),
    "ssh": Case(measure_ssh, APPLICATION_PORT, 60, "bbr"),
}


def format_measurement(measurement: Measurement) -> str:
    latencies = sorted(measurement.latencies_s) or [math.inf]
    percentiles = "  ".join(
        f"p{percent} {latencies[math.ceil(len(latencies) * percent / 100) - 1] * 1e3:6.1f} ms"
        for percent in (50, 90, 99))
    return (f"{len(measurement.latencies_s):5} samples  {percentiles}  "
            f"bulk {measurement.bulk_mbit:5.1f} Mbit/s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--variants", nargs="+", choices=["auto", "interactive", *TCP_VARIANTS],
                        help="the service's class, or plain TCP's congestion control")
    parser.add_argument("--down-mbit", type=float, default=100, help="the home's downlink")
    parser.add_argument("--rtt-ms", type=float, help="default: 40 for display, else 60")
    parser.add_argument("--loss-percent", type=float, default=0.5, help="in each direction")
    parser.add_argument("--jitter-ms", type=float, default=0, help="reorders the home's packets")
    parser.add_argument("--burst-kb", type=float, default=0,
                        help="shape the home's access link with a Linux tbf of this depth")
    parser.add_argument("--second-office", choices=SECOND_OFFICE_JOBS,
                        help="add an office, half a round trip from the first, for this job")
    parser.add_argument("--reply-kb", type=int, default=250, help="the size for replies")
    parser.add_argument("--persistent", action="store_true",
                        help="replies uses one connection, not a new one per request")
    parser.add_argument("--duration", type=float, default=30, help="seconds after the warm-up")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each variant, alternately")
    parser.add_argument("--loopback-tcp", choices=TCP_VARIANTS,
                        help="between the office's servers and its daemon; default: the machine's")
    parser.add_argument("--vantage", type=Path, default=VANTAGE, help="test another build")
    options = parser.parse_args()
    case = CASES[options.case]
    conditions = Conditions(options.down_mbit, options.rtt_ms or case.rtt_ms, options.loss_percent,
                            options.duration, options.jitter_ms, options.burst_kb,
                            options.second_office, options.reply_kb, options.persistent)
    for variant in (options.variants or ["auto", case.baseline]) * options.repeats:
        with open_network(conditions, options.loopback_tcp) as network:
            testbed = Testbed(network, options.vantage, variant, case.port, conditions)
            print(f"{options.case:8}{variant:12}{format_measurement(case.measure(testbed))}",
                  flush=True)
    return 0


run_main(main)
