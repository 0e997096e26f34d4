"""Runs a scenario on Vantage and the baselines. The first system's summary is printed last."""

import argparse
import gzip
import json
import resource
import tempfile
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from bench.cli import retain_logs, run_main
from bench.cluster import DEFAULT_PORT, Cluster
from bench.history import HistoryRecorder
from bench.kernel_shaper import QDISC_NAMES
from bench.load import DEFAULT_MAX_TCP_IDLE_COUNT, Load
from bench.network import EmulatedNetwork, can_emulate
from bench.programs import VANTAGE, BenchError, Json
from bench.release import DEFAULT_COPY_DIRECTORY, Release
from bench.report import build_report, format_comparison, format_details, has_violation
from bench.runner import run_scenario
from bench.scenario import Scenario
from bench.systems import BASELINES, Vantage
from bench.time_breakdown import format_time_breakdown
from bench.timeline import TimelineRecorder
from bench.torrent import RELEASE_BASELINES

ALL_BASELINES = BASELINES | RELEASE_BASELINES
SYSTEM_NAMES = ["vantage", *ALL_BASELINES]
# Machines that share a scenario have no core to spare for the emulator's wake-ups.
DISTRIBUTED_TICK_US = 500


def parse_system_names(text: str) -> list[str]:
    """Return an empty list for "all", whose meaning depends on the scenario."""
    names = [] if text == "all" else list(dict.fromkeys(text.split(",")))
    if unknown := set(names) - set(SYSTEM_NAMES):
        raise argparse.ArgumentTypeError(f"{sorted(unknown)} not among {SYSTEM_NAMES}")
    return names


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./dev bench", description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("scenario", nargs="?", help="a file, or a name in bench/scenarios")
    source.add_argument("--merge", nargs="+", type=Path, metavar="FILE",
                        help="report on the --output files of a run instead")
    add = parser.add_argument
    add("--system", type=parse_system_names, default=["vantage"],
        help=f"'all', or a comma-separated list of {', '.join(SYSTEM_NAMES)} (default: vantage)")
    add("--no-loss", action="store_true", help="remove random loss")
    add("--no-bulk", action="store_true", help="remove bulk traffic, for the unloaded latency")
    add("--seed", type=int, help="replace the scenario's seed")
    add("--duration", type=float, metavar="SECONDS", help="replace the scenario's duration_s")
    add("--scale", type=float, help="multiply node counts")
    add("--data-dir", type=Path, help="where the scenario's traces and matrices are")
    add("--copy-dir", type=Path, default=DEFAULT_COPY_DIRECTORY, metavar="DIRECTORY",
        help="where the nodes write their copies of a release (default: %(default)s)")
    add("--kernel-shaper", choices=QDISC_NAMES,
        help="shape the nodes that have burst_kb with this qdisc instead of the emulator")
    add("--tick-us", type=int, metavar="MICROSECONDS",
        help="interval between the emulator's deliveries (default: 200, or "
             f"{DISTRIBUTED_TICK_US} on several machines)")
    add("--emulator-threads", type=int, metavar="COUNT",
        help="threads that move packets (default: by the link rates, up to half of the cores)")
    add("--office-cores", type=int, metavar="COUNT",
        help="give each office's daemon this many cores of its own")
    add("--keep-awake", action="store_true",
        help="keep the emulator's cores from halting, which lowers its timing error in a VM")
    add("--json", type=Path, metavar="FILE", help="also write the full report there")
    add("--time-breakdown", action="store_true",
        help="sample every node during the run, and report where the time went")
    add("--keep-logs", type=Path, metavar="DIRECTORY",
        help="keep each node's configuration, log and status in a new directory there")
    add("--vantage", type=Path, default=VANTAGE, metavar="FILE", help="the binary to test")
    add("--vantage-config", type=Path, metavar="FILE",
        help="TOML tables to append to every node's configuration")
    add("--max-tcp-idle", type=int, default=DEFAULT_MAX_TCP_IDLE_COUNT, metavar="COUNT",
        help="idle streams per node beyond which the client library holds them")
    add("--history-clients", type=int, default=0, metavar="COUNT",
        help="also run scripted applications on this many clients, for the history checker")
    add("--history-bulk", type=int, default=0, metavar="COUNT",
        help="transfers of up to 1 MB that each of those clients keeps going")
    add = parser.add_argument_group("several machines").add_argument
    add("--hosts", type=Path, metavar="FILE", help="all machines' addresses, one per line")
    add("--host-index", type=int, default=0, help="this machine's line in --hosts, from 0")
    add("--port", type=int, default=DEFAULT_PORT, help="TCP and UDP port between machines")
    add("--no-forwarding", action="store_true",
        help="send each packet directly to its destination's machine")
    add("--output", type=Path, metavar="FILE", help="write this machine's results for --merge")
    arguments = parser.parse_args()
    if arguments.hosts and not arguments.output:
        parser.error("--hosts requires --output")
    return arguments


def load_scenario(arguments: argparse.Namespace) -> Scenario:
    values = {"seed": arguments.seed, "duration": arguments.duration, "scale": arguments.scale,
              "data-dir": arguments.data_dir}
    flags = {"--no-loss": arguments.no_loss, "--no-bulk": arguments.no_bulk}
    return Scenario(arguments.scenario,
                    *(f"--{name}={value}" for name, value in values.items() if value is not None),
                    *(flag for flag, is_set in flags.items() if is_set))


def list_emulator_options(arguments: argparse.Namespace) -> list[str]:
    options = ["--no-forwarding"] if arguments.no_forwarding else []
    if arguments.emulator_threads is not None:
        options.append(f"--threads={arguments.emulator_threads}")
    if arguments.tick_us is not None:
        options.append(f"--tick-us={arguments.tick_us}")
    elif arguments.hosts:
        options.append(f"--tick-us={DISTRIBUTED_TICK_US}")
    return options


def run_systems(arguments: argparse.Namespace, directory: Path) -> dict[str, Json]:
    """Return this machine's results by system."""
    scenario = load_scenario(arguments)
    if not can_emulate():
        raise BenchError("the emulator needs root, network namespaces and /dev/net/tun")
    # The emulator holds three descriptors per node, and this process two.
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    cluster = (Cluster(arguments.hosts.read_text().split(), arguments.host_index, arguments.port)
               if arguments.hosts else Cluster())
    extra_config = arguments.vantage_config.read_text() if arguments.vantage_config else ""
    shares = {}
    for name in (arguments.system
                 or ["vantage", *(RELEASE_BASELINES if scenario.release else BASELINES)]):
        with EmulatedNetwork(scenario, directory / name, cluster, arguments.kernel_shaper,
                             list_emulator_options(arguments)) as network:
            network.reserve_emulator_cores(arguments.keep_awake)
            if arguments.office_cores is not None:
                network.reserve_office_cores(arguments.office_cores)
            system = (ALL_BASELINES[name](network) if name in ALL_BASELINES
                      else Vantage(network, arguments.vantage.resolve(), extra_config))
            history = (
                HistoryRecorder(system.mesh, arguments.history_clients, arguments.history_bulk)
                if isinstance(system, Vantage) and arguments.history_clients > 0 else None)
            with ExitStack() as stack:
                release = None if not scenario.release else stack.enter_context(
                    Release(system, scenario.release, arguments.copy_dir))
                load = stack.enter_context(Load(system, arguments.max_tcp_idle))
                timeline = (stack.enter_context(TimelineRecorder(system, release))
                            if arguments.time_breakdown else None)
                shares[name] = run_scenario(system, load, history, release, timeline)
    return shares


def read_shares(files: list[Path]) -> dict[str, list[Json]]:
    shares = defaultdict(list)
    for file in files:
        try:
            for name, share in json.loads(gzip.decompress(file.read_bytes())).items():
                shares[name].append(share)
        except (gzip.BadGzipFile, EOFError, ValueError) as error:
            raise BenchError(f"{file} is not a complete --output file: {error}") from error
    return shares


def print_reports(shares: dict[str, list[Json]], json_file: Path | None) -> int:
    """Return the exit status."""
    reports = [build_report(name, system_shares) for name, system_shares in shares.items()]
    for report, system_shares in zip(reports, shares.values()):
        if details := report.pop("details", None):
            report["time_breakdown"] = format_time_breakdown(report, details, system_shares)
    if json_file:
        json_file.write_text(json.dumps(reports, indent=1) + "\n")
    print(*map(format_details, reports), format_comparison(reports), sep="\n")
    print(reports[0]["headline"])
    return int(any(map(has_violation, reports)))


def run_and_report(arguments: argparse.Namespace, directory: Path) -> int:
    """Return the exit status."""
    shares = run_systems(arguments, directory)
    if arguments.output:
        arguments.output.write_bytes(gzip.compress(json.dumps(shares).encode()))
    if arguments.hosts:
        return 0
    return print_reports({name: [share] for name, share in shares.items()}, arguments.json)


def main() -> int:
    arguments = parse_arguments()
    if arguments.merge:
        return print_reports(read_shares(arguments.merge), arguments.json)
    if arguments.keep_logs:
        arguments.keep_logs.mkdir(parents=True, exist_ok=True)
        directory = tempfile.mkdtemp(prefix="run-", dir=arguments.keep_logs.resolve())
        print(f"logs: {directory}")
        return run_and_report(arguments, Path(directory))
    with tempfile.TemporaryDirectory(prefix="vantage-bench-") as directory:
        if exit_status := run_and_report(arguments, Path(directory)):
            retain_logs(directory)
    return exit_status


if __name__ == "__main__":
    run_main(main)
