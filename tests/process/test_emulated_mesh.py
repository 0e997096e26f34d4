"""Vantage daemons on the emulated WAN."""

import random
import sys

from bench.load import Load
from bench.mesh import Mesh
from bench.network import EmulatedNetwork
from bench.report import build_report
from bench.runner import run_scenario
from bench.systems import Vantage
from emulation import (make_lookups, make_node, make_path, make_scenario, make_traffic,
                       requires_emulator)

pytestmark = requires_emulator

HTTP_PORT = 8080
NODES = [make_node("home", up_mbit=20, down_mbit=20), make_node("relay", "office"),
         make_node("office", "office")]
RELAYED_PATHS = [make_path("home", "relay", 30, loss_percent=1),
                 make_path("relay", "office", 30, loss_percent=1)]


def test_curl_fetches_through_a_relay_when_no_direct_path_exists(tmp_path):
    asset = random.Random(1).randbytes(500_000)
    (tmp_path / "asset").write_bytes(asset)
    with EmulatedNetwork(make_scenario(tmp_path, *NODES, *RELAYED_PATHS), tmp_path) as network:
        server = network.start_background("office", [
            sys.executable, "-u", "-m", "http.server", "--directory", tmp_path, str(HTTP_PORT)])
        mesh = Mesh(network)
        mesh.add_service("office", "assets", HTTP_PORT)
        port = mesh.add_forward("home", "assets.office")
        mesh.start()
        # The retries cover the start of the HTTP server and the spread of the office's record.
        network.run_command("home", [
            "curl", "--silent", "--show-error", "--fail", "--noproxy", "*", "--max-time", "60",
            "--retry", "20", "--retry-delay", "1", "--retry-all-errors",
            "--output", tmp_path / "copy", f"http://127.0.0.1:{port}/asset"])
        assert (tmp_path / "copy").read_bytes() == asset
        assert network.get_sent_bytes()["relay"] > len(asset)
        assert "GET /asset" in server.log_file.read_text()


def test_workload_verifies_with_idle_streams_on_tcp_and_on_the_client_library(tmp_path):
    scenario = make_scenario(
        tmp_path, *NODES, *RELAYED_PATHS, make_path("home", "office", 150), make_lookups(),
        make_traffic("bulk", streams=1, direction="pull"), make_traffic("idle", streams=50),
        settle_s=8, duration_s=4)
    with EmulatedNetwork(scenario, tmp_path) as network:
        system = Vantage(network)
        with Load(system, max_tcp_idle_count=20) as load:
            report = build_report("vantage", [run_scenario(system, load)])
    assert report["stream_counts"] == {"reset": 0, "truncated": 0, "corrupt": 0, "duplicated": 0,
                                       "idle_tcp": 20, "idle_library": 30}
    assert report["headline"].endswith("failed 0 corrupt 0")
    assert report["metrics"]["bulk"]["goodput_mbit"] > 0
