"""The load generator catches faults that a proxy plants in its streams. Runs on loopback."""

import contextlib
import socket
import socketserver
import struct
import threading

import pytest

from bench.load import Load
from bench.network import Network
from bench.report import build_report
from bench.runner import run_scenario
from bench.systems import DirectTcp
from emulation import make_lookups, make_node, make_path, make_scenario, make_traffic

REQUEST_BYTES = 200
RESPONSE_BYTES = 10000
RESET_ON_CLOSE = struct.pack("ii", 1, 0)


def run_load(directory, workloads, make_system=DirectTcp):
    scenario = make_scenario(directory, make_node("home"), make_node("office", "office"),
                             make_path("home", "office", 10), *workloads, settle_s=0, duration_s=1)
    with Network(scenario, directory) as network:
        system = make_system(network)
        with Load(system) as load:
            return build_report("test", [run_scenario(system, load)])


def flip_bit(data, offset):
    return data[:offset] + bytes([data[offset] ^ 4]) + data[offset + 1:]


def forward_exchange(server_endpoint, request):
    with socket.create_connection(server_endpoint) as server, server.makefile("rb") as reader:
        server.sendall(request)
        with contextlib.suppress(ConnectionResetError):
            return reader.read(RESPONSE_BYTES)
    return None


def run_through_proxy(directory, make_response):
    """`make_response(request, forward)` returns the bytes for the client, or None for a reset."""
    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            response = make_response(self.rfile.read(REQUEST_BYTES),
                                     lambda request: forward_exchange(proxy.target, request))
            if response is None:
                self.request.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, RESET_ON_CLOSE)
                self.request.close()
            else:
                self.wfile.write(response)

    class ProxiedTcp(DirectTcp):
        def get_endpoint(self, channel):
            proxy.target = super().get_endpoint(channel)
            return proxy.server_address

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            return run_load(directory, [make_lookups()], ProxiedTcp)
        finally:
            proxy.shutdown()


def get_fault_counts(report):
    return {name: count for name, count in report["stream_counts"].items()
            if count and not name.startswith("idle_")}


def test_every_kind_of_workload_verifies_without_faults(tmp_path):
    report = run_load(tmp_path, [
        make_lookups("new"), make_lookups("persistent", connection="persistent", pool_size=2),
        make_lookups("large", request_bytes=300_000, response_bytes=[1, 600_000]),
        make_traffic("bulk", streams=1, direction="pull"),
        make_traffic("bulk", streams=1, direction="push"), make_traffic("idle", streams=20)])
    metrics = report["metrics"]
    assert get_fault_counts(report) == {}
    assert report["stream_counts"]["idle_tcp"] == 20
    assert metrics["idle_failed_count"] == 0
    assert {label["label"]: label["failed_count"] for label in metrics["labels"]} == {
        "new": 0, "persistent": 0, "large": 0}
    assert (metrics["bulk"]["stream_count"], metrics["bulk"]["failed_count"]) == (2, 0)
    assert metrics["bulk"]["lowest_share"] > 0


def test_faithful_proxy_causes_no_fault(tmp_path):
    report = run_through_proxy(tmp_path, lambda request, forward: forward(request))
    assert get_fault_counts(report) == {}
    assert report["metrics"]["labels"][0]["failed_count"] == 0


@pytest.mark.parametrize("make_response, expected_faults", [
    pytest.param(lambda request, forward: flip_bit(forward(request), RESPONSE_BYTES - 1),
                 ["corrupt"], id="corrupt_response"),
    pytest.param(lambda request, forward: forward(flip_bit(request, 100)),
                 ["corrupt", "reset"], id="corrupt_request"),
    pytest.param(lambda request, forward: (forward(request)[:5000] * 2),
                 ["corrupt"], id="duplicated_block"),
    pytest.param(lambda request, forward: forward(request) + b"x", ["corrupt"], id="excess_byte"),
    pytest.param(lambda request, forward: forward(request)[:-1], ["truncated"], id="truncated"),
    pytest.param(lambda request, forward: None, ["reset"], id="reset")])
def test_planted_fault_fails_every_request(tmp_path, make_response, expected_faults):
    report = run_through_proxy(tmp_path, make_response)
    label = report["metrics"]["labels"][0]
    assert label["failed_count"] == label["time_ms"]["count"] > 0
    assert get_fault_counts(report) == dict.fromkeys(expected_faults, label["failed_count"])
    assert report["headline"].startswith("headline inf ")


def test_replayed_request_is_counted_by_the_server(tmp_path):
    report = run_through_proxy(
        tmp_path, lambda request, forward: forward(request) and forward(request))
    request_count = report["metrics"]["labels"][0]["time_ms"]["count"]
    assert get_fault_counts(report) == {"duplicated": request_count}
