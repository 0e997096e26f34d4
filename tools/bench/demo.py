"""Shows the main job, requests beside bulk transfers, through Vantage and over plain TCP."""

import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.cli import run_main
from bench.load import Load
from bench.network import EmulatedNetwork, Network, can_emulate
from bench.programs import REPOSITORY, BenchError, Json
from bench.report import build_report, decode_number, format_table
from bench.runner import run_scenario
from bench.scenario import Scenario
from bench.systems import DirectTcp, Endpoint, System, Vantage

SCENARIO_FILE = REPOSITORY / "bench" / "demo.toml"
CLIENT = "home-0"
SERVER = "office"
HTTP_PORT = 8080
ASSET = b"0123456789" * 1000
CURL_COUNT = 9

INTRODUCTION = """\
Two homes pull large files from an office while they look up 10 KB assets there.
  direct path:     160 ms round trip, 1% loss, 10 Mbit/s
  through a relay:  80 ms round trip, 1% loss, 40 Mbit/s
Nobody tells Vantage about the relay or the rates. Each run takes {seconds:.0f} s.
"""
LOOPBACK_NOTICE = """\
The WAN emulator needs root, so the mesh runs on loopback, with no delay, loss or rate limit.
Plain TCP wins there. Run `sudo ./dev demo` to see Vantage on a WAN. Each run takes {seconds:.0f} s.
"""


def time_curl(network: Network, endpoint: Endpoint) -> float:
    """Return curl's median time for the asset in milliseconds, once bulk is at full rate."""
    time.sleep(network.scenario.settle_s + network.scenario.warmup_s)
    times_ms = []
    for _ in range(CURL_COUNT):
        output = network.run_command(CLIENT, [
            "curl", "--silent", "--show-error", "--fail", "--noproxy", "*", "--max-time", "10",
            "--write-out", " %{time_total}", f"http://{endpoint[0]}:{endpoint[1]}/asset"])
        body, seconds = output.split()
        if body.encode() != ASSET:
            raise BenchError(f"curl fetched {len(body)} bytes that differ from the asset")
        times_ms.append(float(seconds.replace(",", ".")) * 1000)
    return statistics.median(times_ms)


def run_system(system: System, http_endpoint: Endpoint) -> tuple[Json, float]:
    """Return the report and curl's median time."""
    network = system.network
    web_root = network.get_node_directory(SERVER) / "www"
    web_root.mkdir()
    (web_root / "asset").write_bytes(ASSET)
    network.start_background(SERVER, [
        sys.executable, "-m", "http.server", "--directory", web_root,
        "--bind", network.LISTEN_ADDRESS, str(network.get_port(SERVER, HTTP_PORT))])
    with ThreadPoolExecutor() as executor, Load(system) as load:
        curl_ms = executor.submit(time_curl, network, http_endpoint)
        return build_report("demo", [run_scenario(system, load)]), curl_ms.result()


def run_vantage(network: Network) -> tuple[Json, float]:
    system = Vantage(network)
    system.mesh.add_service(SERVER, "assets", network.get_port(SERVER, HTTP_PORT))
    return run_system(system, ("127.0.0.1", system.mesh.add_forward(CLIENT, f"assets.{SERVER}")))


def run_tcp(network: Network, congestion_control: str) -> tuple[Json, float]:
    return run_system(DirectTcp(network, congestion_control),
                      (network.get_address(SERVER), network.get_port(SERVER, HTTP_PORT)))


def format_row(name: str, report: Json, curl_ms: float) -> list[str]:
    label = report["metrics"]["labels"][0]
    return [name, *(f"{decode_number(label['time_ms'][key]):.0f} ms" for key in ("p50", "p99")),
            f"{curl_ms:.0f} ms", f"{report['metrics']['bulk']['goodput_mbit']:.1f} Mbit/s",
            f"{label['failed_count']} of {label['time_ms']['count']}"]


def main() -> int:
    scenario = Scenario(SCENARIO_FILE)
    is_emulated = can_emulate()
    print((INTRODUCTION if is_emulated else LOOPBACK_NOTICE).format(
        seconds=scenario.settle_s + scenario.duration_s))
    runs: dict[str, Callable[[Network], tuple[Json, float]]] = {
        "Vantage": run_vantage, "plain TCP": lambda network: run_tcp(network, "cubic")}
    if is_emulated:
        runs["plain TCP with BBR"] = lambda network: run_tcp(network, "bbr")
    rows = [["", "request p50", "request p99", "curl median", "bulk goodput", "failed requests"]]
    for name, run in runs.items():
        print(f"Running {name} ...", flush=True)
        with (tempfile.TemporaryDirectory(prefix="vantage-demo-") as directory,
              (EmulatedNetwork if is_emulated else Network)(scenario, Path(directory)) as network):
            rows.append(format_row(name, *run(network)))
    print(f"\n{format_table(rows)}")
    return 0


if __name__ == "__main__":
    run_main(main)
