"""Route choice and NAT traversal with real daemons on the emulated WAN."""

import json
import time

import pytest
from cluster import wait_until
from emulation import make_node, make_path, make_scenario, requires_emulator

from bench.mesh import Mesh
from bench.network import EmulatedNetwork
from bench.programs import BenchError

pytestmark = requires_emulator

NAT_MAPPING_LIFETIME_S = 30


def run_ping(mesh, source, destination):
    return json.loads(mesh.run_cli(source, "ping", destination, "--json"))


def wait_for_route(mesh, source, destination, expected_relays):
    """Return the first ping report whose route has `expected_relays`."""
    def find_report():
        try:
            report = run_ping(mesh, source, destination)
        except BenchError:
            return None
        return report if report["route"]["relays"] == expected_relays else None

    return wait_until(find_report, f"{source} reaches {destination} via {expected_relays}")


def test_route_leaves_a_failed_relay_and_returns_to_it(tmp_path):
    scenario = make_scenario(
        tmp_path, make_node("home"), make_node("near", "office"), make_node("far", "office"),
        make_node("office", "office"), make_path("*", "*", 100), make_path("*", "near", 30),
        make_path("home", "office", 400))
    with EmulatedNetwork(scenario, tmp_path) as network:
        mesh = Mesh(network)
        mesh.start()
        report = wait_for_route(mesh, "home", "office", ["near"])
        assert [hop["to"] for hop in report["route"]["hops"]] == ["near", "office"]
        assert report["direct"]["base_rtt_ms"] > report["route"]["base_rtt_ms"]

        network.inject_event("kill", node="near")
        wait_for_route(mesh, "home", "office", ["far"])
        network.inject_event("restart", node="near")
        wait_for_route(mesh, "home", "office", ["near"])


@pytest.mark.parametrize("nat, expected_kind, expected_direct", [
    ("port-restricted", "endpoint_independent", True), ("symmetric", "symmetric", False)])
def test_idle_home_behind_nat_stays_reachable(tmp_path, nat, expected_kind, expected_direct):
    scenario = make_scenario(
        tmp_path, make_node("source", nat="port-restricted"), make_node("target", nat=nat),
        make_node("london", "office"), make_node("paris", "office"), make_path("*", "*", 60),
        make_path("source", "target", 20))
    with EmulatedNetwork(scenario, tmp_path) as network:
        mesh = Mesh(network)
        mesh.start()
        wait_until(lambda: mesh.get_status("target")["network"]["nat"] == expected_kind,
                   f"the target finds that its NAT is {expected_kind}")
        # Only keepalives hold the target's mappings open during this time.
        time.sleep(NAT_MAPPING_LIFETIME_S + 5)

        report = run_ping(mesh, "source", "target")

        if expected_direct:
            wait_for_route(mesh, "source", "target", [])
        else:
            assert report["route"]["relays"] in (["london"], ["paris"])
            assert not report["direct"]["working"]
