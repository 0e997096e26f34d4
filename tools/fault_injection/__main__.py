"""Command line of the fault campaign on real processes. Needs root."""

import argparse
import sys
import tempfile
from pathlib import Path

from bench.programs import BenchError
from fault_injection.campaign import run_campaign


def main() -> None:
    parser = argparse.ArgumentParser(prog="fault_injection", description=__doc__)
    parser.add_argument("--faults", type=int, default=300, help="number of faults to inject")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--anycast", action="store_true", help="send the streams to SERVICE.any")
    parser.add_argument("--tcp", action="store_true", help="block UDP at the homes")
    parser.add_argument("--firewalls", action="store_true",
                        help="keep opening, blocking and policing UDP at the homes")
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="vantage-faults-"))
    print(f"Logs and histories are in {directory}", flush=True)
    try:
        print(run_campaign(directory, arguments.faults, arguments.seed, safety_only=False,
                           is_anycast=arguments.anycast, blocks_udp=arguments.tcp,
                           changes_firewalls=arguments.firewalls))
    except BenchError as error:
        sys.exit(str(error))


main()
