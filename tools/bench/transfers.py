"""Compares the time and traffic of `vantage get` with rsync over ssh and with a plain stream.

usage: PYTHONPATH=tools:clients/python python3 -m bench.transfers SCENARIO [WORKLOAD...]
"""

import argparse
import getpass
import os
import shutil
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from bench.interfaces import REPLY_SIZE, Testbed, make_parser, open_network, time_fetch
from bench.programs import Command, run_checked
from bench.systems import TUNNEL_SERVER_PORT, Ssh
from bench.transfer_workloads import WORKLOADS, list_files

LOOKUP_INTERVAL_S = 0.02
TIMEOUT_EXIT_CODE = 124
WARM_UP_SIZE = 50_000_000


def make_rsync_command(testbed: Testbed, source: Path, destination: Path,
                       *options: str) -> Command:
    network = testbed.network
    ssh = (f"ssh -q -F /dev/null -i {network.directory}/ssh.keys/key -p {TUNNEL_SERVER_PORT} "
           "-oBatchMode=yes -oStrictHostKeyChecking=no -oUserKnownHostsFile=/dev/null")
    remote = f"{getpass.getuser()}@{network.get_address(testbed.server)}:{source}/"
    return network.wrap_command(
        testbed.client,
        ["rsync", "--archive", "--delete", *options, "--rsh", ssh, remote, destination])


def time_command(command: Command, timeout_s: float) -> float:
    """Return the elapsed seconds, or infinity if the command was stopped after `timeout_s`."""
    start_time = time.monotonic()
    result = subprocess.run(["timeout", str(timeout_s), *command])
    if result.returncode == TIMEOUT_EXIT_CODE:
        return float("inf")
    result.check_returncode()
    return time.monotonic() - start_time


def report_run(testbed: Testbed, label: str, time_run: Callable[[], float],
               adds_lookups: bool) -> float:
    """Print and return the seconds that `time_run` measures, and print the IP bytes sent."""
    os.sync()
    start_bytes = testbed.network.get_sent_bytes()
    lookup_times = []
    with ThreadPoolExecutor() as executor:
        run = executor.submit(time_run)
        while adds_lookups and not wait([run], LOOKUP_INTERVAL_S).done:
            lookup_times.append(time_fetch(testbed.fetch_by_forward, REPLY_SIZE))
    end_bytes = testbed.network.get_sent_bytes()
    down_mb, up_mb = ((end_bytes[node] - start_bytes[node]) / 1e6
                      for node in (testbed.server, testbed.client))
    line = f"{label:28} {run.result():7.2f} s {down_mb:8.1f} MB down {up_mb:6.1f} MB up"
    if lookup_times:
        line += (f"; {len(lookup_times)} lookups: median "
                 f"{statistics.median(lookup_times) * 1e3:.0f} ms, "
                 f"slowest {max(lookup_times) * 1e3:.0f} ms")
    print(line, flush=True)
    return run.result()


def run_workload(testbed: Testbed, name: str, options: argparse.Namespace) -> None:
    workload = WORKLOADS[name]
    source = testbed.share / name
    old_tree, destination = (testbed.network.get_node_directory(testbed.client) / directory_name
                             for directory_name in ("old", "destination"))
    workload.write_trees(source, old_tree, options.bulk_mb * 1_000_000)
    for path in list_files(old_tree):
        # rsync would skip a file that was rewritten within the second of its creation.
        new_path = source / path.relative_to(old_tree)
        if not (options.same_times and new_path.exists()
                and new_path.stat().st_mtime_ns == path.stat().st_mtime_ns):
            os.utime(path, (0, 0))
    size = sum(path.stat().st_size for path in list_files(source))
    get_options, rsync_options = [], []
    if options.beside and workload.edit_file:
        get_options.append(f"--reuse={old_tree}")
        rsync_options.append(f"--link-dest={old_tree}")
    if options.max_rate_mbit:
        get_options.append(f"--max-rate-mbit={options.max_rate_mbit}")
        rsync_options.append(f"--bwlimit={options.max_rate_mbit * 125}KB")
    commands: dict[str, Command] = {"get": testbed.make_command(
        "get", "--quiet", "--delete", *get_options, f"{testbed.server}:files/{name}", destination)}
    if not options.no_rsync:
        commands["rsync"] = make_rsync_command(testbed, source, destination, *rsync_options)
    for _ in range(options.repeats):
        if not workload.edit_file:
            report_run(testbed, f"{name} stream",
                       lambda: time_fetch(testbed.fetch_by_forward, size), options.lookups)
        for program, command in commands.items():
            if workload.edit_file and not options.beside:
                shutil.copytree(old_tree, destination, copy_function=os.link)
            elapsed_s = report_run(testbed, f"{name} {program}",
                                   lambda: time_command(command, options.time_limit),
                                   options.lookups)
            if elapsed_s <= options.time_limit:
                run_checked(["diff", "--recursive", "--brief", source, destination])
            shutil.rmtree(destination)
    for tree in (source, old_tree):
        shutil.rmtree(tree, ignore_errors=True)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("workloads", nargs="*", default=list(WORKLOADS),
                        help=f"default: {' '.join(WORKLOADS)}")
    parser.add_argument("--time-limit", type=float, default=300, help="seconds for each transfer")
    parser.add_argument("--tcp", default="bbr", help="rsync's congestion control")
    parser.add_argument("--beside", action="store_true",
                        help="write an update beside the old tree, with --reuse and --link-dest")
    parser.add_argument("--same-times", action="store_true",
                        help="unchanged files keep their times, so that rsync does not read them")
    parser.add_argument("--max-rate-mbit", type=int, help="for get and for rsync")
    parser.add_argument("--no-rsync", action="store_true")
    parser.add_argument("--lookups", action="store_true",
                        help="time 10 KB requests meanwhile, which adds their traffic")
    options = parser.parse_intermixed_args()
    if unknown_names := set(options.workloads) - set(WORKLOADS):
        parser.error(f"unknown workloads: {' '.join(sorted(unknown_names))}")
    with open_network(options.scenario) as network:
        os.environ["XDG_CACHE_HOME"] = str(network.directory / "cache")
        network.set_congestion_control(options.tcp)
        Ssh(network)
        testbed = Testbed(network)
        # Lets the daemons measure the path, which would otherwise slow only the first run.
        time_fetch(testbed.fetch_by_forward, WARM_UP_SIZE)
        for name in options.workloads:
            run_workload(testbed, name, options)


if __name__ == "__main__":
    main()
