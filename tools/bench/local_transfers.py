"""Times transfers between two daemons on loopback, where the disk and the CPU are the limit.

usage: unshare --net python3 tools/bench/local_transfers.py DIRECTORY [WORKLOAD...]
"""

import argparse
import contextlib
import functools
import os
import random
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

# The number of directories, the files in each, and the range of their sizes.
TREES = {"tiny": (200, 200, 1000, 3000), "small": (200, 200, 2000, 48_000),
         "directories": (5000, 2, 1000, 3000), "huge": (1, 2, 500_000_000, 500_000_001),
         "build": (10, 200, 2000, 58_000)}
WORKLOADS = ["file", *TREES]


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def write_tree(root: Path, name: str) -> None:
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
def enter_directory(parent: str) -> Iterator[None]:
    """Work in a temporary directory, and on the loopback interface of a new network namespace."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("run it under `unshare --net`")
    run_shell("ip link set lo up mtu 1500")
    with tempfile.TemporaryDirectory(dir=os.path.abspath(parent)) as directory:
        os.chdir(directory)
        os.environ["XDG_CACHE_HOME"] = f"{directory}/cache"
        yield


@contextlib.contextmanager
def start_servers(vantage: str, home_count: int = 1, office_cores: Sequence[int] = (),
                  office_config: str = "", home_config: str = "") -> Iterator[dict[str, int]]:
    """Offer the directory "share" through an office and through rsync's unencrypted daemon.

    Yield the process IDs by name. `home_config` is for the first home.
    """
    Path("share").mkdir()
    run_shell(f"{vantage} ca init --dir ca 2>&1")
    configs = {"office": f'[[share]]\nname = "share"\npath = "{Path.cwd()}/share"\nallow = ["*"]\n'
                         f'allow_write = ["*"]\n{office_config}'}
    configs |= {f"home-{index}": "" if index else home_config for index in range(home_count)}
    Path("rsyncd.conf").write_text("uid = 0\ngid = 0\nreverse lookup = no\nlisten backlog = 512\n"
                                   f"[share]\npath = {Path.cwd()}/share\n")
    commands = {"rsync": "rsync --daemon --no-detach --config=rsyncd.conf --address=127.0.0.1"}
    for index, (name, config) in enumerate(configs.items()):
        Path(f"{name}.toml").write_text(
            f'state_dir = "{name}"\nlisten = "127.0.0.1:{7400 + index}"\n'
            f'seeds = ["127.0.0.1:7400"]\n{config}')
        role = name.split("-")[0]
        run_shell(f"{vantage} ca issue --dir ca --name {name} --role {role} --out {name} 2>&1")
        commands[name] = f"{vantage} run --config {name}.toml"
    for name in ("office", "rsync") if office_cores else ():
        commands[name] = f"taskset -c {','.join(map(str, office_cores))} {commands[name]}"
    with contextlib.ExitStack() as stack:
        process_ids = {}
        for name, command in commands.items():
            process = stack.enter_context(subprocess.Popen(
                command.split(), stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
            process_ids[name] = process.pid
        for name in list(configs)[1:]:
            run_shell(f"timeout 60 sh -c 'until {vantage} ls office:share --config {name}.toml "
                      "2>&1; do sleep 0.2; done'")
        yield process_ids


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
        yield "rsync", time_step(f"rsync -a rsync://127.0.0.1/share/{name}/ {name}-rsync && "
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


def time_existing_tree(make_command: Callable[[str], str],
                       workload: str) -> Iterator[tuple[str, float]]:
    """Copy /TREE, or with /TREE:/OLD_TREE write it beside the latter, as `rsync -z` does."""
    source, _, old_tree = workload.partition(":")
    run_shell(f"cp -rLp {source} share/tree 2>/dev/null; true")
    run_shell(f"cp -rLp {old_tree} old" if old_tree else "mkdir old")
    commands = {
        "rsync": "rsync -az --link-dest=../old rsync://127.0.0.1/share/tree/ copy",
        "get": make_command("get office:share/tree copy" + " --reuse old" * bool(old_tree))}
    for name, command in commands.items():
        evict_pages(Path("share/tree"))
        evict_pages(Path("old"))
        yield name, time_shell(f"{command} && sync -f .")
        run_shell("diff -r share/tree copy && rm -r copy")
    run_shell("rm -r share/tree old")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="on the file system to measure")
    parser.add_argument("workloads", nargs="*", default=WORKLOADS,
                        help=" ".join([*WORKLOADS, "/TREE", "/TREE:/OLD_TREE"]))
    parser.add_argument("--vantage", default="build/release/bin/vantage",
                        type=lambda path: Path(path).resolve())
    parser.add_argument("--rate-mbit", type=int, help="for both directions together")
    parser.add_argument("--rsync", action="store_true", help="also time its first copy")
    parser.add_argument("--put", action="store_true", help="also upload each tree")
    parser.add_argument("--replace", action="store_true", help="also update every file")
    parser.add_argument("--wrapper", default="", help="runs each command, as `perf record` does")
    options = parser.parse_intermixed_args()

    def make_command(arguments: str) -> str:
        return f"{options.wrapper} {options.vantage} {arguments} --quiet --config home-0.toml"

    with enter_directory(options.directory), start_servers(options.vantage):
        if options.rate_mbit:
            run_shell(f"tc qdisc add dev lo root tbf rate {options.rate_mbit}mbit latency 50ms "
                      f"burst {max(70, options.rate_mbit // 4)}k")
        for name in options.workloads:
            times = (time_file(make_command) if name == "file"
                     else time_existing_tree(make_command, name) if name.startswith("/")
                     else time_tree(make_command, name, options))
            print(name, *(f"{step}={elapsed_s:.3f}" for step, elapsed_s in times), flush=True)


if __name__ == "__main__":
    main()
