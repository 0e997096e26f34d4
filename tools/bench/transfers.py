"""Times `vantage get` beside rsync over ssh, for a large file and a tree of small files.

usage: PYTHONPATH=tools:clients/python python3 -m bench.transfers SCENARIO
"""

import getpass
import os
import random
import shutil
import statistics
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import vantage
from bench.interfaces import (REPLY_SIZE, Testbed, make_parser, open_network, time_fetch,
                              write_file)
from bench.programs import BenchError, Command, run_checked
from bench.systems import TUNNEL_SERVER_PORT, Ssh

FILES_PER_DIRECTORY = 200
MAX_SMALL_FILE_SIZE = 4000
LOOKUP_INTERVAL_S = 0.02


def write_tree(root: Path, file_count: int) -> None:
    generator = random.Random(1)
    for index in range(file_count):
        directory = root / f"directory-{index // FILES_PER_DIRECTORY}"
        directory.mkdir(parents=True, exist_ok=True)
        (directory / f"asset-{index}.bin").write_bytes(
            generator.randbytes(generator.randrange(MAX_SMALL_FILE_SIZE)))


def sum_file_sizes(root: Path) -> int:
    return sum(path.stat().st_size for path in root.rglob("*") if path.is_file())


def make_rsync_command(testbed: Testbed, name: str, destination: Path) -> Command:
    network = testbed.network
    ssh = (f"ssh -q -F /dev/null -i {network.directory}/ssh.keys/key -p {TUNNEL_SERVER_PORT} "
           "-oBatchMode=yes -oStrictHostKeyChecking=no -oUserKnownHostsFile=/dev/null")
    source = f"{getpass.getuser()}@{network.get_address(testbed.server)}:{testbed.share / name}"
    return network.wrap_command(
        testbed.client, ["rsync", "--archive", "--partial", "--rsh", ssh, source, destination])


def time_transfer(command: Command, source: Path, destination: Path, time_limit_s: float,
                  time_lookup: Callable[[], float] | None = None) -> str:
    """Run a command that copies `source` into `destination`, and return a line of results.

    A transfer that is stopped at the time limit is rated by the bytes that have arrived.
    """
    destination.mkdir()
    os.sync()
    lookup_times = []
    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        ended = False
        while not ended and time.monotonic() < start_time + time_limit_s:
            if time_lookup:
                lookup_times.append(time_lookup())
            time.sleep(LOOKUP_INTERVAL_S)
            ended = process.poll() is not None
        elapsed_s = time.monotonic() - start_time
        process.terminate()
    if ended:
        if process.returncode != 0:
            raise BenchError(f"{command} exited with status {process.returncode}")
        run_checked(["diff", "--recursive", "--brief", source, destination / source.name])
    else:
        time.sleep(1)  # rsync's other processes outlive the one that was started here.
    size = sum_file_sizes(destination)
    shutil.rmtree(destination)
    line = (f"{size / 1e6:8.1f} MB {elapsed_s:6.1f} s {size * 8e-6 / elapsed_s:6.1f} Mbit/s "
            f"{'complete' if ended else 'stopped'}")
    if lookup_times:
        line += (f"; {len(lookup_times)} lookups: median "
                 f"{statistics.median(lookup_times) * 1e3:.0f} ms, "
                 f"slowest {max(lookup_times) * 1e3:.0f} ms")
    return line


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--file-count", type=int, default=200_000, help="files in the tree")
    parser.add_argument("--time-limit", type=float, default=60, help="seconds for each transfer")
    parser.add_argument("--tcp", nargs="*", default=["cubic", "bbr"], help="rsync's controllers")
    options = parser.parse_args()
    with open_network(options.scenario) as network:
        Ssh(network)
        testbed = Testbed(network)
        write_file(testbed.share / "file", options.bulk_mb * 1_000_000)
        write_tree(testbed.share / "tree", options.file_count)
        destination = network.get_node_directory(testbed.client) / "destination"
        with vantage.Client(testbed.socket_path) as client:
            def time_lookup() -> float:
                return time_fetch(lambda size: testbed.fetch_by_python(client, size), REPLY_SIZE)

            for name in ["file", "tree"] * options.repeats:
                arguments = (testbed.share / name, destination, options.time_limit)
                get = testbed.make_command("get", f"{testbed.server}:files/{name}",
                                           f"{destination}/")
                print(f"{name} get         {time_transfer(get, *arguments, time_lookup)}",
                      flush=True)
                for algorithm in options.tcp:
                    network.set_congestion_control(algorithm)
                    rsync = make_rsync_command(testbed, name, destination)
                    print(f"{name} rsync {algorithm:5} {time_transfer(rsync, *arguments)}",
                          flush=True)


if __name__ == "__main__":
    main()
