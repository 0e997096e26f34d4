"""Builds small scenarios for the tests that use the WAN emulator."""

import pytest

from bench.mesh import format_keys
from bench.network import can_emulate
from bench.scenario import Scenario

requires_emulator = pytest.mark.skipif(
    not can_emulate(), reason="the emulator needs root, network namespaces and /dev/net/tun")


def make_node(name, role="home", **fields):
    """A node on a site of its own, with links so fast and deep that they never limit a test."""
    return "node", {"name": name, "role": role, "site": name, "up_mbit": 1000, "down_mbit": 1000,
                    "buffer_ms": 1000} | fields


def make_path(first_site, second_site, rtt_ms, **fields):
    return "path", {"between": [first_site, second_site], "rtt_ms": rtt_ms} | fields


def make_traffic(kind, **fields):
    """A workload from the node "home" to the node "office"."""
    return kind, {"from": "home", "to": "office"} | fields


def make_lookups(label="lookup", **fields):
    return make_traffic("interactive", **{
        "label": label, "rate_per_s": 20, "request_bytes": 200, "response_bytes": 10000,
        "connection": "new"} | fields)


def write_scenario(directory, *tables, settle_s=1, duration_s=2, seed=1):
    file = directory / "scenario.toml"
    file.write_text(
        format_keys(name="test", seed=seed, settle_s=settle_s, duration_s=duration_s, warmup_s=0)
        + "".join(f"[[{kind}]]\n{format_keys(**fields)}" for kind, fields in tables))
    return file


def make_scenario(directory, *tables, **times):
    return Scenario(write_scenario(directory, *tables, **times))
