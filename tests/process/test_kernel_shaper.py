"""Daemons behind the kernel's own token-bucket qdiscs."""

import json

import pytest

from bench.kernel_shaper import DEVICES, QDISC_NAMES
from bench.load import Load
from bench.network import EmulatedNetwork
from bench.report import build_report, has_violation
from bench.runner import run_scenario
from bench.systems import Vantage
from emulation import (make_lookups, make_node, make_path, make_scenario, make_traffic,
                       requires_emulator)

RATE_MBIT = 5


@requires_emulator
@pytest.mark.parametrize("qdisc", QDISC_NAMES)
def test_bulk_and_requests_pass_a_kernel_shaper_intact(tmp_path, qdisc):
    scenario = make_scenario(
        tmp_path, make_node("home", up_mbit=50, down_mbit=50, buffer_ms=100, burst_kb=32),
        make_node("office", "office"), make_path("home", "office", 40), make_lookups(rate_per_s=5),
        make_traffic("bulk", streams=1, direction="pull"),
        make_traffic("bulk", streams=1, direction="push"),
        ("event", {"at_s": -1, "action": "set_rate", "node": "home", "up_mbit": RATE_MBIT,
                   "down_mbit": RATE_MBIT}),
        settle_s=4, duration_s=4)
    with EmulatedNetwork(scenario, tmp_path / "run", qdisc=qdisc) as network:
        system = Vantage(network)
        with Load(system) as load:
            report = build_report("vantage", [run_scenario(system, load)])
        qdiscs = json.loads(network.run_command("home", ["tc", "-json", "-stats", "qdisc"]))

    assert {each["dev"] for each in qdiscs
            if each["kind"] == qdisc and each["overlimits"] > 0} == set(DEVICES.values())
    assert not has_violation(report)
    metrics = report["metrics"]
    assert metrics["labels"][0]["failed_count"] == metrics["bulk"]["failed_count"] == 0
    assert 0 < metrics["bulk"]["goodput_mbit"] < 2 * RATE_MBIT
