"""Measures an office that sends one tree to many homes at once, without peers, beside lookups.

usage: PYTHONPATH=tools unshare --net python3 -m bench.many_readers DIRECTORY
"""

import argparse
import contextlib
import os
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from bench.local_transfers import enter_directory, run_shell, start_servers, write_tree

LOOKUP_INTERVAL_S = 0.01
LOOKUP_SIZE = 10_000
OFFICE_CONFIG = '[[service]]\nname = "lookup"\ntarget = "127.0.0.1:7200"\nallow = ["*"]\n'
HOME_CONFIG = '[[forward]]\nlisten = "127.0.0.1:9000"\nto = "lookup.office"\n'


def serve_lookups(listener: socket.socket) -> None:
    while True:
        with listener.accept()[0] as connection, contextlib.suppress(OSError):
            connection.recv(1)
            connection.sendall(bytes(LOOKUP_SIZE))


def time_lookup(times_s: list[float]) -> None:
    start_time, size = time.monotonic(), 0
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", 9000), 30) as client:
        client.sendall(b"?")
        size = len(client.makefile("rb").read(LOOKUP_SIZE))
    times_s.append(time.monotonic() - start_time if size == LOOKUP_SIZE else float("inf"))


def read_cpu_time(process_id: int | str) -> float:
    """Return the CPU seconds of a process or thread, and of its ended children."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def read_peak_size_mb(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/status").read_text().split("VmHWM:")[1].split()[0]) / 1000


def run_readers(commands: list[str], server_id: int, byte_count: int) -> Iterator[str]:
    start_time, start_cpu_s = time.monotonic(), read_cpu_time(server_id)
    start_loop_s = read_cpu_time(loop_id := f"{server_id}/task/{server_id}")
    readers = [subprocess.Popen(command.split()) for command in commands]
    times_s: list[float] = []
    lookups = []
    while any(reader.poll() is None for reader in readers):
        lookups.append(threading.Thread(target=time_lookup, args=(times_s,)))
        lookups[-1].start()
        time.sleep(LOOKUP_INTERVAL_S)
    elapsed_s, cpu_s = time.monotonic() - start_time, read_cpu_time(server_id) - start_cpu_s
    for lookup in lookups:
        lookup.join()
    yield f"elapsed_s={elapsed_s:.1f} cpu_s={cpu_s:.1f} cpu_s_per_gb={cpu_s / byte_count * 1e9:.2f}"
    yield f"main_thread_cpu_s={read_cpu_time(loop_id) - start_loop_s:.1f}"
    yield f"failed_reader_count={sum(reader.returncode != 0 for reader in readers)}"
    yield f"failed_lookup_count={times_s.count(float('inf'))}/{len(times_s)}"
    yield f"lookup_p99_ms={sorted(times_s)[len(times_s) * 99 // 100] * 1000:.1f}"
    yield f"peak_mb={read_peak_size_mb(server_id):.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="holds the source; the copies are in memory")
    parser.add_argument("steps", nargs="*", default=["rsync", "get", "unchanged"])
    parser.add_argument("--vantage", default="build/release/bin/vantage",
                        type=lambda path: Path(path).resolve())
    parser.add_argument("--readers", type=int, default=200)
    parser.add_argument("--homes", type=int, default=50)
    parser.add_argument("--office-cores", type=int, default=3)
    parser.add_argument("--share-config", default="peer_distribution = false",
                        help="must be empty for 0.2.1")
    options = parser.parse_intermixed_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[options.office_cores:])
    with (enter_directory(options.directory), tempfile.TemporaryDirectory(dir="/dev/shm") as copies,
          start_servers(options.vantage, options.homes + 1, cores[:options.office_cores],
                        f"{options.share_config}\n{OFFICE_CONFIG}", HOME_CONFIG) as server_ids):
        threading.Thread(target=serve_lookups, daemon=True,
                         args=(socket.create_server(("127.0.0.1", 7200), backlog=4096),)).start()
        write_tree(Path("share/build"), "build")
        tree_size = sum(path.stat().st_size for path in Path("share/build").glob("*/*/*"))
        for step in options.steps:
            if step != "unchanged":
                run_shell(f"find {copies} -mindepth 1 -maxdepth 1 | xargs -r -P8 -n5 rm -r")
            commands = [f"rsync -a rsync://127.0.0.1/share/build/ {copies}/{index}"
                        if step == "rsync" else
                        f"{options.vantage} get -q office:share/build {copies}/{index} "
                        f"--config home-{1 + index % options.homes}.toml"
                        for index in range(options.readers)]
            server_id = server_ids["rsync" if step == "rsync" else "office"]
            print(step, *run_readers(commands, server_id, options.readers * tree_size), flush=True)
            run_shell(f"ls -d {copies}/* | xargs -P8 -n1 diff -r share/build")


if __name__ == "__main__":
    main()
