"""Measures on loopback what idle mirrors cost their office, and how soon they follow a change.

usage: PYTHONPATH=tools python3 -m bench.mirrors [--homes N] [--mirrors N] [--files N]
"""

import argparse
import resource
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from bench.cli import run_main
from bench.mesh import Mesh
from bench.network import Network
from bench.programs import BenchError, run_checked
from bench.scenario import Scenario
from bench.usage import ProcessSnapshot, Usage

IDLE_TIME_S = 15
TIMEOUT_S = 300
FILES_PER_DIRECTORY = 200
SCENARIO = """name = "mirrors"
duration_s = 1
node = [{{name = "office", role = "office", {link}}},
        {{name = "home", role = "home", count = {home_count}, {link}}}]
"""
LINK = 'site = "a", up_mbit = 1, down_mbit = 1, buffer_ms = 1'


def time_condition(condition: Callable[[], bool]) -> float:
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() > start_time + TIMEOUT_S:
            raise BenchError(f"the mirrors are not current after timeout={TIMEOUT_S} s")
        time.sleep(0.02)
    return time.monotonic() - start_time


def write_build(root: Path, file_count: int) -> None:
    for index in range(file_count):
        path = root / str(index // FILES_PER_DIRECTORY) / str(index)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{index:2000}")


def measure_idle(network: Network, node: str) -> Usage:
    daemon = network.daemons[node][0]
    first = daemon.get_usage(ProcessSnapshot())
    time.sleep(IDLE_TIME_S)
    last = daemon.get_usage(ProcessSnapshot())
    return Usage((last.cpu_s - first.cpu_s) / IDLE_TIME_S, last.rss_mb)


def measure_rsync_poll(source: Path, copy: Path) -> float:
    """Return the CPU seconds of both ends of an rsync that finds no change."""
    first = resource.getrusage(resource.RUSAGE_CHILDREN)
    run_checked(["rsync", "--archive", "--delete", "--dry-run", f"{source}/", copy])
    last = resource.getrusage(resource.RUSAGE_CHILDREN)
    return last.ru_utime + last.ru_stime - first.ru_utime - first.ru_stime


def run_mirrors(network: Network, mirror_count: int, file_count: int) -> None:
    share = network.directory / "share"
    write_build(share / "1", file_count)
    (share / "latest").symlink_to("1")
    mesh = Mesh(network)
    mesh.add_table("office", "[[share]]", name="builds", path=str(share), allow=["*"])
    homes = network.local_nodes[1:]
    copies = []
    for home in homes:
        for index in range(mirror_count):
            copies.append(network.get_node_directory(home) / f"copy-{index}")
            mesh.add_table(home, "[[mirror]]", path=str(copies[-1]), delete=True,
                           **{"from": "office:builds/latest"})
    mesh.start()

    def wait_until_current() -> None:
        for home in homes:
            time_condition(lambda: all(mirror["state"] == "current"
                                       for mirror in mesh.get_status(home)["mirrors"]))

    def time_change(label: str, text: str) -> None:
        def has_text(copy: Path) -> bool:
            return (copy / "0/0").read_text() == text

        first_s = time_condition(lambda: any(map(has_text, copies)))
        last_s = first_s + time_condition(lambda: all(map(has_text, copies)))
        print(f"{label}: first copy {first_s:.2f} s, last {last_s:.2f} s")
        wait_until_current()

    wait_until_current()
    office = measure_idle(network, "office")
    print(f"{len(copies)} mirrors of {file_count} files: idle office {office.cpu_s:.4f} cores, "
          f"{office.rss_mb:.0f} MB; one poll by rsync "
          f"{measure_rsync_poll(share / '1', copies[0]):.3f} CPU s")
    shutil.copytree(share / "1", share / "2")
    (share / "2/0/0").write_text("second")
    (share / "next").symlink_to("2")
    (share / "next").replace(share / "latest")
    time_change("moved symlink", "second")
    (share / "2/0/0").write_text("third")
    time_change("edited file", "third")
    for copy in copies:
        run_checked(["diff", "--recursive", "--brief", share / "2", copy])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=1)
    parser.add_argument("--mirrors", type=int, default=1, help="at each home")
    parser.add_argument("--files", type=int, default=10, help="of 2 KB")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="vantage-bench-") as directory:
        file = Path(directory, "scenario.toml")
        file.write_text(SCENARIO.format(home_count=options.homes, link=LINK))
        with Network(Scenario(file), Path(directory)) as network:
            run_mirrors(network, options.mirrors, options.files)
    return 0


if __name__ == "__main__":
    run_main(main)
