"""Expected failures for the open misses of P4 and P5, in virtual time."""

import json
import math
import subprocess
from dataclasses import replace

import pytest
from cluster import REPOSITORY
from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator.sweep import decode_number
from simulator.sweep_overload import BOTTLENECKS, Bottleneck, format_scenario, run_overload

SIMULATOR = BINARY_DIRECTORY / "vantage-sim"
SCENARIO_DIRECTORY = REPOSITORY / "bench/scenarios"
LARGE_OFFICE = Bottleneck(230, 50, 1, 200, rtt_ms=200, cpu_us=200, nominal_rate=250)


def mark_miss(reason):
    """Any change of protocol timing changes what a seed produces."""
    return mark_known_bug(reason, is_deterministic=False)


def run_simulator(*arguments):
    return json.loads(subprocess.check_output([SIMULATOR, "--json", *arguments]))


def get_worst_p99(metrics, field):
    return max(decode_number(label[field]["p99"]) for label in metrics["labels"])


@mark_miss("requests exceed 1.5 round trips on some networks and hosts")
@pytest.mark.parametrize("scenario, options", [
    ("wireless", []),
    ("household", []),
    ("rate_drop", []),
    ("shapers/first_transfer", ["--wakeup-us=150", "--timing-error-us=200"]),
    ("shared_cpu", ["--cpu-us=300", "--duration=16"]),
])
def test_requests_keep_p4(scenario, options):
    metrics = run_simulator(SCENARIO_DIRECTORY / f"{scenario}.toml", *options)
    ratio = get_worst_p99(metrics, "lossless_rtt_ratio")
    assert math.isfinite(ratio), "over 1% of the requests failed"
    check_promise(ratio <= 1.5, f"p99_rtt_ratio={ratio}")


@mark_miss("a studio whose offices are short of CPU time misses P4")
@pytest.mark.parametrize("scenario", ["degraded", "mass_failure", "cold_start"])
def test_studio_with_busy_offices_keeps_p4(scenario):
    metrics = run_simulator(SCENARIO_DIRECTORY / f"studio/{scenario}.toml", "--scale=0.01",
                            "--cpu-us=400", "--single-core")
    ratio = get_worst_p99(metrics, "accepted_floor_ratio")
    check_promise(ratio <= 1.5, f"p99_floor_ratio={ratio}")


@mark_miss("offices refuse streams while all homes of a studio first connect")
def test_cold_start_of_a_studio_refuses_no_stream():
    metrics = run_simulator(SCENARIO_DIRECTORY / "studio/cold_start.toml", "--scale=0.01",
                            "--cpu-us=400", "--single-core")
    refused_count = sum(label["refused_count"] for label in metrics["labels"])
    check_promise(refused_count == 0, f"refused_count={refused_count}")


@mark_miss("some meshes of the supported range miss P4")
@pytest.mark.parametrize("seed", [30012, 30021, 30171])
def test_generated_mesh_keeps_p4(seed):
    source = [f"--random={seed}", "--generator=basic"]
    loaded, idle = (get_worst_p99(run_simulator(*source, *options), "lossless_rtt_ratio")
                    for options in ([], ["--no-bulk"]))
    check_promise(loaded <= max(1.5, 1.2 * idle), f"loaded_ratio={loaded}, idle_ratio={idle}")


@mark_miss("replies that overflow a small buffer can add over one round trip")
def test_lost_reply_adds_one_round_trip():
    ratio = get_worst_p99(run_simulator("--random=30057", "--generator=basic"), "lossy_rtt_ratio")
    check_promise(ratio <= 2.5, f"p99_rtt_ratio={ratio}")


@mark_miss("a pull can get under a quarter of its share of a shared bottleneck")
def test_each_pull_gets_a_quarter_of_its_share():
    share = run_simulator("--random=30049", "--generator=wide")["bulk"]["lowest_share"]
    check_promise(share >= 0.25, f"lowest_share={share}")


@mark_miss("large replies that overlap take over 1.5 times their floor")
def test_overlapping_large_replies_stay_near_their_floor(tmp_path):
    scenario = tmp_path / "replies.toml"
    text = format_scenario(Bottleneck(1, 100, 1, 200, rtt_ms=40, nominal_rate=50), 0.3)
    scenario.write_text(text.replace("response_bytes = 10000", "response_bytes = 250000"))
    ratio = get_worst_p99(run_simulator(scenario), "accepted_floor_ratio")
    check_promise(ratio <= 1.5, f"p99_floor_ratio={ratio}")


@mark_miss("the first requests of an overload are queued, not refused")
def test_onset_of_an_overload_queues_no_request():
    for seed in range(301, 310):
        ratio = run_overload(SIMULATOR, BOTTLENECKS["uplink"], 1.2, seed).early_p99
        check_promise(ratio <= 1.5, f"seed={seed}, p99_floor_ratio={ratio}")


@mark_miss("requests of a large overload wait over 3 s")
def test_large_overload_answers_or_refuses_within_three_seconds():
    many_uploaders = Bottleneck(100, 50, 1, 10, is_upload=True)
    slowest_s = run_overload(SIMULATOR, many_uploaders, 12, 301).slowest_s
    assert math.isfinite(slowest_s), "a request never ended"
    check_promise(slowest_s <= 3, f"slowest_s={slowest_s}")


@mark_miss("requests that an overloaded large office accepts exceed 1.5 times their floor")
def test_large_office_serves_accepted_requests_near_their_floor():
    for load in (1.4, 2.4, 12):
        ratio = run_overload(SIMULATOR, replace(LARGE_OFFICE, rtt_ms=100), load, 301).steady_p99
        check_promise(ratio <= 1.5, f"load={load}, p99_floor_ratio={ratio}")


@mark_miss("demand that fits a shared link is sometimes refused")
def test_demand_that_fits_is_served():
    for seed in range(301, 331):
        served_load = run_overload(SIMULATOR, BOTTLENECKS["uplink_lossy"], 0.7, seed).served_load
        check_promise(served_load == 0.7, f"seed={seed}, served_load={served_load}")
