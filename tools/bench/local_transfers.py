"""Times transfers between two daemons on loopback, where the disk and the CPU are the limit.

usage: unshare --net python3 tools/bench/local_transfers.py DIRECTORY [WORKLOAD...]
"""

import argparse
import contextlib
import functools
import os
import random
import shutil
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

# The number of directories, the files in each, and the range of their sizes.
TREES = {"tiny": (200, 200, 1000, 3000), "small": (200, 200, 2000, 48_000),
         "directories": (5000, 2, 1000, 3000), "huge": (1, 2, 500_000_000, 500_000_001)}
WORKLOADS = ["file", *TREES, "compressible"]
COMPRESSIBLE_TREE = "/usr/include /usr/lib/python3.11 /usr/lib/gcc/x86_64-linux-gnu"


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def write_tree(root: Path, name: str) -> None:
    if name == "compressible":
        run_shell(f"mkdir {root} && cp -rL {COMPRESSIBLE_TREE} {root} 2>/dev/null; true")
        return
    directory_count, file_count, min_size, max_size = TREES[name]
    for directory in (root / f"d{index // 100}/d{index}" for index in range(directory_count)):
        directory.mkdir(parents=True, exist_ok=True)
        for index in range(file_count):
            (directory / f"f{index}").write_bytes(os.urandom(random.randrange(min_size, max_size)))


def evict_pages(root: Path) -> None:
    run_shell(f"sync -f {root}")
    for path in filter(Path.is_file, root.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def start_servers(vantage: str) -> Iterator[None]:
    """Offer the directory "share" through an office and through rsync's unencrypted daemon."""
    Path("share").mkdir()
    run_shell(f"{vantage} ca init --dir ca 2>&1")
    Path("office.toml").write_text(
        'state_dir = "office"\nlisten = "127.0.0.1:7400"\nseeds = ["127.0.0.1:7400"]\n[[share]]\n'
        f'name = "share"\npath = "{Path.cwd()}/share"\nallow = ["*"]\nallow_write = ["*"]\n')
    Path("home.toml").write_text(
        'state_dir = "home"\nlisten = "127.0.0.1:7401"\nseeds = ["127.0.0.1:7400"]\n')
    Path("rsyncd.conf").write_text(f"uid = 0\ngid = 0\n[share]\npath = {Path.cwd()}/share\n")
    commands = [["rsync", "--daemon", "--no-detach", "--config=rsyncd.conf", "--address=127.0.0.1"]]
    for role in ("office", "home"):
        run_shell(f"{vantage} ca issue --dir ca --name {role} --role {role} --out {role} 2>&1")
        commands.append([vantage, "run", "--config", f"{role}.toml"])
    with contextlib.ExitStack() as stack:
        for command in commands:
            stack.callback(stack.enter_context(subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)).kill)
        run_shell(f"timeout 60 sh -c 'until {vantage} ls office:share --config home.toml 2>&1; "
                  "do sleep 0.2; done'")
        yield


def time_shell(command: str) -> float:
    start_time = time.monotonic()
    run_shell(command)
    return time.monotonic() - start_time


def time_file(make_command: Callable[[str], str]) -> Iterator[tuple[str, float]]:
    for arguments in ("put file office:share/", "get office:share/file copy"):
        times = []
        for _ in range(21):
            for path in ("file", "copy"):
                Path(path).write_bytes(os.urandom(10_000))
            times.append(time_shell(make_command(arguments)))
        yield arguments[:3], statistics.median(times)


def time_tree(make_command: Callable[[str], str], name: str,
              options: argparse.Namespace) -> Iterator[tuple[str, float]]:
    def time_step(command: str, source: str, copy: str) -> float:
        run_shell("sync -f .")
        elapsed_s = time_shell(command)
        run_shell(f"diff -r {source} {copy}")
        return elapsed_s

    get, put = (make_command(f"{arguments} --delete") for arguments in (
        f"get office:share/{name} {name}", f"put {name} office:share/{name}-copy"))
    time_get = functools.partial(time_step, get, f"share/{name}", name)
    time_put = functools.partial(time_step, put, name, f"share/{name}-copy")
    write_tree(Path("share", name), name)
    if options.rsync:
        evict_pages(Path("share", name))
        flags = "-az" if name == "compressible" else "-a"
        yield "rsync", time_step(f"rsync {flags} rsync://127.0.0.1/share/{name}/ {name}-rsync && "
                                 "sync -f .", f"share/{name}", f"{name}-rsync")
    evict_pages(Path("share", name))
    yield "get", time_get()
    yield "unchanged", time_get()
    if options.put:
        yield "put", time_put()
    if options.replace:
        write_tree(Path("share", name), name)
        yield "get_replaced", time_get()
        if options.put:
            yield "put_replaced", time_put()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="on the file system to measure")
    parser.add_argument("workloads", nargs="*", default=WORKLOADS, help=" ".join(WORKLOADS))
    parser.add_argument("--vantage", default="build/release/bin/vantage")
    parser.add_argument("--rate-mbit", type=int, help="for both directions together")
    parser.add_argument("--rsync", action="store_true", help="also time its first copy")
    parser.add_argument("--put", action="store_true", help="also upload each tree")
    parser.add_argument("--replace", action="store_true", help="also update every file")
    parser.add_argument("--wrapper", default="", help="runs each command, as `perf record` does")
    options = parser.parse_intermixed_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("run it under `unshare --net`")
    options.vantage = os.path.abspath(options.vantage)
    run_shell("ip link set lo up mtu 1500")
    if options.rate_mbit:
        run_shell(f"tc qdisc add dev lo root tbf rate {options.rate_mbit}mbit latency 50ms "
                  f"burst {max(70, options.rate_mbit // 4)}k")
    os.chdir(directory := tempfile.mkdtemp(dir=os.path.abspath(options.directory)))
    os.environ["XDG_CACHE_HOME"] = f"{directory}/cache"

    def make_command(arguments: str) -> str:
        return f"{options.wrapper} {options.vantage} {arguments} --quiet --config home.toml"

    try:
        with start_servers(options.vantage):
            for name in options.workloads:
                times = (time_file(make_command) if name == "file"
                         else time_tree(make_command, name, options))
                print(name, *(f"{step}={elapsed_s:.3f}" for step, elapsed_s in times), flush=True)
    finally:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
