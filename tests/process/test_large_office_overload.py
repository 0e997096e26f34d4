"""Hundreds of homes that relay for each other overload an office's CPU, in virtual time."""

import json
import re
import subprocess

from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator.check_recovery import format_table
from simulator.sweep_overload import Bottleneck, run_overload

OFFICE = Bottleneck(230, 50, 1, 200, rtt_ms=200, cpu_us=200, nominal_rate=250)
HOME_COUNT = 300
ENDPOINTS = {"from": "home-*", "to": "office"}
# Label, requests per second, start and end in seconds.
PHASES = (("before", 100, 0, 12), ("onset", 3000, 12, 15), ("overload", 3000, 15, 20),
          ("recovery", 100, 20, 23), ("after", 100, 23, 26))


def format_network(duration_s):
    text = ('name = "large_office"\nseed = 5\nsettle_s = 30\nwarmup_s = 0\n'
            f"duration_s = {duration_s}\n")
    text += format_table("node", {
        "name": "home", "site": "city", "role": "home", "count": HOME_COUNT, "site_count": 20,
        "up_mbit": 50, "down_mbit": 50, "buffer_ms": 300})
    text += format_table("node", {"name": "office", "site": "office", "role": "office",
                                  "up_mbit": 200, "down_mbit": 200, "buffer_ms": 300})
    return text + format_table("path", {"between": ["*", "*"], "rtt_ms": [100, 200]})


def format_scenario():
    text = format_network(duration_s=26)
    text += format_table("bulk", ENDPOINTS | {"fraction": 0.5, "start_s": [6, 10]})
    for label, rate, start_s, stop_s in PHASES:
        text += format_table("interactive", ENDPOINTS | {
            "label": label, "rate_per_s": rate / HOME_COUNT, "start_s": start_s, "stop_s": stop_s,
            "connection": "new", "request_bytes": 200, "response_bytes": 10_000})
    return text


@mark_known_bug("a twelvefold overload stalls pulls for over 3 s", is_deterministic=False)
def test_office_keeps_serving_and_pulls_resume_within_three_seconds(tmp_path):
    scenario = tmp_path / "large_office.toml"
    scenario.write_text(format_scenario())

    metrics = json.loads(subprocess.check_output([
        BINARY_DIRECTORY / "vantage-sim", scenario, "--json", "--cpu-us=200", "--single-core",
        "--start-spread=20"]))

    requests = next(label for label in metrics["labels"] if label["label"] == "overload")
    assert requests["time_ms"]["count"] - requests["failed_count"] > 100, "the office collapsed"
    stall_ms = metrics["bulk"]["longest_stall_ms"]
    check_promise(stall_ms < 3000, f"longest_stall_ms={stall_ms}")


def test_surge_of_requests_on_open_streams_fails_no_stream(tmp_path):
    """Each idle stream ends with a request, which the office cannot refuse."""
    scenario = tmp_path / "surge.toml"
    scenario.write_text(format_network(duration_s=60) + format_table("idle", ENDPOINTS | {
        "streams": 12, "start_s": [0, 45], "stop_s": [46, 47]}))

    report = subprocess.check_output([
        BINARY_DIRECTORY / "vantage-sim", scenario, "--cpu-us=700", "--start-spread=25"], text=True)

    errors = {code: int(count) for count, code in re.findall(r"^(\d+) x (\w+),", report, re.M)}
    # This office is so slow that it can refuse some of the 3,600 streams when they open.
    assert errors.keys() <= {"overloaded"} and errors.get("overloaded", 0) < 1000, report


def test_refusals_end_within_three_seconds_of_the_overload():
    for seed in range(301, 304):
        result = run_overload(BINARY_DIRECTORY / "vantage-sim", OFFICE, 4.8, seed)
        assert result.needless_refusal_count == 0, f"seed={seed}"


def test_every_request_of_a_twelvefold_overload_is_answered_or_refused_within_three_seconds():
    for seed in (301, 325, 332, 351):
        result = run_overload(BINARY_DIRECTORY / "vantage-sim", OFFICE, 12, seed)
        assert result.slowest_s <= 3, f"seed={seed}"
