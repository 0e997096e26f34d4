"""Measures how fast an office answers thousands of gets of one tree, which then stay open.

usage: PYTHONPATH=tools:clients/python unshare --net python3 -m bench.reader_crowd DIRECTORY
"""

import argparse
import asyncio
import contextlib
import os
import time
from pathlib import Path

import vantage

from bench.local_transfers import enter_directory, run_shell, start_servers, write_tree
from bench.many_readers import read_cpu_time, read_peak_size_mb

# The messages of docs/internals/transfer-protocol.md. This is a `get` of share/build.
REQUEST_PAYLOAD = b"\3\0\5share\5build" + bytes(41)
REQUEST = bytes([1, len(REQUEST_PAYLOAD)]) + REQUEST_PAYLOAD
HEADER_TYPE = 6
# An office accepts 64.
READERS_PER_HOME = 60


async def time_header(client: vantage.AsyncClient, delay_s: float,
                      stack: contextlib.AsyncExitStack) -> float:
    await asyncio.sleep(delay_s)
    start_time = time.monotonic()
    stream = await stack.enter_async_context(await client.connect("vantage-share.office", REQUEST))
    data = b""
    with contextlib.suppress(vantage.VantageError):
        while data[:1] != bytes([HEADER_TYPE]):
            # Each message before the header has a size of one byte.
            if len(data) >= 2 and len(data) >= 2 + data[1]:
                data = data[2 + data[1]:]
            elif not (data := data + await stream.read(timeout=60)):
                return float("inf")
        return time.monotonic() - start_time
    return float("inf")


async def run_crowd(home_count: int, rate: float, office_id: int) -> None:
    async with contextlib.AsyncExitStack() as stack:
        clients = [await stack.enter_async_context(
            await vantage.AsyncClient.open(f"home-{index}/vantage.sock"))
            for index in range(home_count)]
        loop_id = f"{office_id}/task/{office_id}"
        start_cpu_s, start_loop_s = read_cpu_time(office_id), read_cpu_time(loop_id)
        count = home_count * READERS_PER_HOME
        times_s = sorted(await asyncio.gather(*(
            time_header(clients[index % home_count], index / rate, stack)
            for index in range(count))))
        loop_s = read_cpu_time(loop_id) - start_loop_s
        other_s = read_cpu_time(office_id) - start_cpu_s - loop_s
        print(f"reader_count={count} failed_count={times_s.count(float('inf'))} "
              f"p50_ms={times_s[count // 2] * 1e3:.0f} "
              f"p99_ms={times_s[count * 99 // 100] * 1e3:.0f} "
              f"loop_us_per_reader={loop_s / count * 1e6:.0f} "
              f"other_us_per_reader={other_s / count * 1e6:.0f} "
              f"peak_mb={read_peak_size_mb(office_id):.0f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="holds the source")
    parser.add_argument("--vantage", default="build/release/bin/vantage",
                        type=lambda path: Path(path).resolve())
    parser.add_argument("--homes", type=int, default=50)
    parser.add_argument("--rate", type=float, default=1000, help="new readers per second")
    parser.add_argument("--office-cores", type=int, default=2)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[options.office_cores:])
    with (enter_directory(options.directory),
          start_servers(options.vantage, options.homes, cores[:options.office_cores]) as ids):
        write_tree(Path("share/build"), "build")
        run_shell(f"{options.vantage} get -q --dry-run office:share/build copy "
                  "--config home-0.toml")
        asyncio.run(run_crowd(options.homes, options.rate, ids["office"]))


if __name__ == "__main__":
    main()
