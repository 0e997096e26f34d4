"""Requests recover from rate drops, overloads and other traffic, in the simulator."""

import re
from dataclasses import replace

import pytest
from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator import check_recovery
from simulator.check_recovery import Case, Metrics, format_table
from simulator.sweep import decode_number

SIMULATOR = str(BINARY_DIRECTORY / "vantage-sim")
OFFICE_DROP = Case(
    seed=1, home_count=30, rates_mbit={"home": 50, "office": 100}, buffer_ms=100, rtt_ms=80,
    loss_percent=1, has_shapers=False, has_bulk=True, is_upload=False, disturbance="drop",
    location="office", duration_s=1, low_mbit=10, load=0.35, overload=3)


def measure_requests(scenario: str) -> Metrics:
    metrics = check_recovery.run_scenario(SIMULATOR, scenario)
    assert metrics["bulk"]["failed_count"] == 0
    return check_recovery.get_measured_requests(metrics)


def assert_fast_requests(scenario: str, max_p95_ratio: float) -> None:
    requests = measure_requests(scenario)
    assert requests["failed_count"] == 0
    assert requests["floor_ratio"]["p50"] < 1.25
    assert requests["floor_ratio"]["p95"] < max_p95_ratio


def test_lookups_recover_from_a_tenfold_drop_of_the_office_rate() -> None:
    assert_fast_requests(check_recovery.format_scenario(OFFICE_DROP, is_disturbed=True),
                         max_p95_ratio=2)


def test_lookups_recover_from_a_tenfold_drop_of_a_shaper_rate() -> None:
    case = replace(OFFICE_DROP, has_shapers=True)

    assert_fast_requests(check_recovery.format_scenario(case, is_disturbed=True), max_p95_ratio=2)


@pytest.mark.parametrize("seed", [8, 27, 33, 42])
def test_uplink_limit_stays_near_a_dropped_shaper_rate(seed: int) -> None:
    case = replace(OFFICE_DROP, seed=seed, has_shapers=True)

    assert_fast_requests(check_recovery.format_scenario(case, is_disturbed=True), max_p95_ratio=2)


@pytest.mark.parametrize("seed", [72, 104, 200])
def test_route_races_do_not_prolong_a_deep_drop(seed: int) -> None:
    case = check_recovery.generate_case(seed)

    requests = measure_requests(check_recovery.format_scenario(case, is_disturbed=True))

    assert requests["failed_count"] == requests["refused_count"]
    assert requests["accepted_floor_ratio"]["p50"] < 2.5


def test_upload_overload_behind_shapers_ends_with_its_demand() -> None:
    case = replace(OFFICE_DROP, home_count=60, rates_mbit={"home": 10, "office": 20}, rtt_ms=50,
                   loss_percent=2, has_shapers=True, has_bulk=False, is_upload=True,
                   disturbance="overload")

    assert_fast_requests(check_recovery.format_scenario(case, is_disturbed=True), max_p95_ratio=1.5)


@pytest.mark.parametrize("has_shapers", [False, True])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_cross_traffic_leaves_no_false_uplink_capacity(seed: int, has_shapers: bool) -> None:
    case = replace(OFFICE_DROP, seed=seed, home_count=4, rates_mbit={"home": 100, "office": 200},
                   rtt_ms=20, loss_percent=0, has_shapers=has_shapers, has_bulk=False,
                   disturbance="cross_traffic", load=0.008)

    assert_fast_requests(check_recovery.format_scenario(case, is_disturbed=True), max_p95_ratio=1.3)


def test_relay_restores_the_priority_of_lookups_after_a_dip() -> None:
    case = replace(OFFICE_DROP, home_count=1, rates_mbit={"home": 20, "office": 200, "relay": 200},
                   rtt_ms=70, disturbance="dip", location="home", duration_s=2, low_mbit=5,
                   load=0.28)
    scenario = (check_recovery.format_scenario(case, is_disturbed=True)
                .replace('connection = "new"', 'connection = "persistent"\npool_size = 32')
                .replace('direction = "pull"', 'direction = "pull"\nstreams = 4'))

    assert_fast_requests(scenario, max_p95_ratio=3)


DIP_UNDER_OPEN_CONNECTIONS = """
name = "dip_under_open_connections"
settle_s = 6
warmup_s = 16
duration_s = 36
node = [
  {name = "home", site = "home", role = "home", up_mbit = 5, down_mbit = 5, buffer_ms = 20},
  {name = "office", site = "far", role = "office", up_mbit = 200, down_mbit = 200, buffer_ms = 20},
  {name = "relay", site = "near", role = "office", up_mbit = 200, down_mbit = 200, buffer_ms = 250},
]
path = [
  {between = ["far", "near"], rtt_ms = 10},
  {between = ["home", "near"], rtt_ms = 20, loss_percent = 3},
]
event = [
  {at_s = 8, action = "set_rate", node = "home", up_mbit = 1.25, down_mbit = 1.25},
  {at_s = 13, action = "set_rate", node = "home", up_mbit = 5, down_mbit = 5},
]
[[interactive]]
label = "after"
from = "home"
to = "office"
rate_per_s = 9.375
connection = "persistent"
pool_size = 40
request_bytes = 200
response_bytes = 20000
"""


def test_open_connections_recover_from_a_dip_behind_a_relay() -> None:
    for seed in range(1, 11):
        requests = measure_requests(f"seed = {seed}{DIP_UNDER_OPEN_CONNECTIONS}")

        assert decode_number(requests["floor_ratio"]["p50"]) <= 2.5, f"seed={seed}"


RELAY_OVERLOAD = replace(
    OFFICE_DROP, home_count=80, rates_mbit={"home": 50, "office": 200, "relay": 20}, low_mbit=20,
    has_bulk=False, location="relay", load=1.8)


@pytest.mark.parametrize("narrow_direction", ["up", "down"])
@pytest.mark.parametrize("is_upload", [False, True])
def test_overload_of_a_relay_by_many_homes_is_refused(is_upload: bool,
                                                      narrow_direction: str) -> None:
    wide_field = "down_mbit" if narrow_direction == "up" else "up_mbit"
    scenario = check_recovery.format_scenario(replace(RELAY_OVERLOAD, is_upload=is_upload),
                                              is_disturbed=False)

    requests = measure_requests(scenario.replace(f"{wide_field} = 20\n", f"{wide_field} = 200\n"))

    assert requests["failed_count"] == requests["refused_count"]
    assert requests["accepted_floor_ratio"]["p50"] < 1.5
    served_fraction = 1 - requests["refused_count"] / requests["time_ms"]["count"]
    assert RELAY_OVERLOAD.load * served_fraction > 0.35


@pytest.mark.parametrize("down_mbit", [10, 200])
def test_overload_of_a_relay_by_sixteen_homes_is_refused(down_mbit: int) -> None:
    case = replace(RELAY_OVERLOAD, home_count=16, buffer_ms=200, loss_percent=0, duration_s=6,
                   rates_mbit={"home": 50, "office": 200, "relay": 10}, low_mbit=10, load=2)
    scenario = check_recovery.format_scenario(case, is_disturbed=False)

    requests = measure_requests(scenario.replace("down_mbit = 10\n", f"down_mbit = {down_mbit}\n"))

    assert requests["failed_count"] == requests["refused_count"]
    assert requests["accepted_floor_ratio"]["p50"] < 1.5


def format_surge_on_a_narrow_path(home_count: int, is_upload: bool, buffer_ms: int) -> str:
    case = replace(RELAY_OVERLOAD, is_upload=is_upload)
    scenario = 'name = "surge"\nseed = 2\nsettle_s = 6\nwarmup_s = 0\nduration_s = 30\n'
    for name in ("home", "office", "relay"):
        role, count, rate_mbit = ("home", home_count, 50) if name == "home" else ("office", 1, 200)
        scenario += format_table("node", {
            "name": name, "site": name, "role": role, "count": count, "up_mbit": rate_mbit,
            "down_mbit": rate_mbit, "buffer_ms": 100})
    path = {"rtt_ms": 30, "loss_percent": 0.25}
    scenario += format_table("path", path | {"between": ["office", "relay"]})
    scenario += format_table("path", path | {"between": ["home", "relay"], "rate_mbit": 8,
                                             "buffer_ms": buffer_ms})
    for label, rate, start_s, stop_s in (("before", 40, 0, 20), ("surge", 300, 6, 9),
                                         ("after", 40, 20, 30)):
        scenario += check_recovery.format_requests(case, label, rate / home_count, start_s, stop_s)
    return scenario


@mark_known_bug("uploads that overflow a tiny shared buffer can fail", is_deterministic=False)
def test_surge_of_uploads_at_a_tiny_shared_buffer_fails_no_request() -> None:
    metrics = check_recovery.run_scenario(
        SIMULATOR, format_surge_on_a_narrow_path(30, is_upload=True, buffer_ms=5))

    count = sum(label["failed_count"] - label["refused_count"] for label in metrics["labels"])
    check_promise(count == 0, f"failure_count={count}")


@pytest.mark.parametrize(("home_count", "is_upload"), [
    (12, False), (45, False), (12, True), (30, True), (45, True),
])
def test_surge_on_a_narrow_path_behind_a_relay_leaves_no_queue(home_count: int,
                                                               is_upload: bool) -> None:
    requests = measure_requests(format_surge_on_a_narrow_path(home_count, is_upload, buffer_ms=30))

    assert requests["failed_count"] == requests["refused_count"]
    assert requests["accepted_floor_ratio"]["p50"] < 4
    assert requests["refused_count"] < 0.1 * requests["time_ms"]["count"]


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_uploads_on_open_connections_starve_no_home(seed: int) -> None:
    case = replace(OFFICE_DROP, home_count=8, rates_mbit={"home": 50, "office": 10, "other": 50},
                   buffer_ms=200, rtt_ms=100, loss_percent=0, is_upload=True)
    uploads = check_recovery.format_requests(case, "uploads", 25, 3, 30)
    scenario = (
        f'name = "uploads"\nseed = {seed}\nsettle_s = 6\nwarmup_s = 0\nduration_s = 30\n'
        + check_recovery.format_network(case)
        + format_table("path", {"between": ["other", "office"], "rtt_ms": 100})
        + uploads.replace('"new"', '"persistent"\npool_size = 14')
        + format_table("interactive", {
            "label": "after", "from": "other*", "to": "office*", "rate_per_s": 1,
            "arrivals": "periodic", "connection": "persistent", "pool_size": 1,
            "request_bytes": 5000, "response_bytes": 200}))

    requests = measure_requests(scenario)

    assert decode_number(requests["time_ms"]["max"]) < 5000
    assert decode_number(requests["floor_ratio"]["p50"]) < 1.5


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_overload_by_large_uploads_with_jitter_keeps_accepted_ones_fast(seed: int) -> None:
    case = replace(OFFICE_DROP, home_count=1, rates_mbit={"home": 10, "office": 200}, buffer_ms=50,
                   rtt_ms=20, loss_percent=0.5, is_upload=True)
    network = check_recovery.format_network(case)
    uploads = check_recovery.format_requests(case, "after", 500 / 9, 0, 36)

    requests = measure_requests(
        f'name = "jitter"\nseed = {seed}\nsettle_s = 6\nwarmup_s = 13\nduration_s = 36\n'
        + network.replace("up_mbit = 10\n", "up_mbit = 10\njitter_ms = 8\n")
        + uploads.replace("request_bytes = 10000", "request_bytes = 45000"))

    assert requests["accepted_floor_ratio"]["p99"] < 4


@pytest.mark.parametrize("is_upload", [False, True])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_refusals_end_after_the_load_of_open_connections(seed: int, is_upload: bool) -> None:
    case = replace(OFFICE_DROP, home_count=8, rates_mbit={"home": 50, "office": 10}, buffer_ms=250,
                   rtt_ms=100, loss_percent=0, is_upload=is_upload)
    load = check_recovery.format_requests(case, "load", 50, 3, 8)
    scenario = (f'name = "open"\nseed = {seed}\nsettle_s = 6\nwarmup_s = 0\nduration_s = 36\n'
                + check_recovery.format_network(case)
                + load.replace('"new"', '"persistent"\npool_size = 14'))
    # The connections' backlog lasts until about 22 s.
    for label, start_s, stop_s in (("before", 0, 27), ("after", 27, 36)):
        small_requests = check_recovery.format_requests(case, label, 1, start_s, stop_s)
        scenario += small_requests.replace("= 10000", "= 2000")

    assert measure_requests(scenario)["failed_count"] == 0


def test_full_buffer_of_another_program_causes_few_refusals() -> None:
    counts = []
    for seed in range(1, 9):
        case = replace(OFFICE_DROP, seed=seed, home_count=1, buffer_ms=20, rtt_ms=40,
                       rates_mbit={"home": 10, "office": 200, "relay": 200}, has_bulk=False,
                       is_upload=True, disturbance="dip", duration_s=14, load=0.075)
        scenario = check_recovery.format_scenario(case, is_disturbed=False) + format_table("bulk", {
            "from": "home*", "to": "relay*", "streams": 4, "direction": "push", "overlay": False,
            "start_s": 5})

        metrics = check_recovery.run_scenario(SIMULATOR, scenario.replace("= 10000", "= 20000"))

        counts += [label["failed_count"] for label in metrics["labels"]]
    assert sum(counts) < 40


def measure_overloaded_median(case: Case, seed: int, rate_mbit: int, jitter_ms: int,
                              buffer_ms: int = 20) -> float:
    """Returns the accepted median / floor while eight homes offer twice the office's rate."""
    network = check_recovery.format_network(replace(
        case, home_count=8, rates_mbit={"home": 50, "office": rate_mbit}, buffer_ms=buffer_ms))
    scenario = (
        f'name = "short"\nseed = {seed}\nsettle_s = 6\nwarmup_s = 16\nduration_s = 32\n'
        + network + check_recovery.format_requests(case, "after", rate_mbit * 25 / 8, 0, 32)
        + format_table("bulk", {"from": "home*", "to": "office*",
                                "direction": "push" if case.is_upload else "pull"}))
    requests = check_recovery.get_measured_requests(check_recovery.run_scenario(
        SIMULATOR, scenario.replace("count = 8\n", f"count = 8\njitter_ms = {jitter_ms}\n")))
    return decode_number(requests["accepted_floor_ratio"]["p50"])


UPLOAD_OVERLOAD = replace(OFFICE_DROP, rtt_ms=60, loss_percent=0.5, has_bulk=False, is_upload=True)


@pytest.mark.parametrize(("rate_mbit", "jitter_ms", "case"), [
    (5, 8, replace(OFFICE_DROP, rtt_ms=250, loss_percent=3)),
    (10, 0, UPLOAD_OVERLOAD),
], ids=["replies", "uploads"])
def test_overload_at_a_short_buffer_keeps_accepted_requests_fast(rate_mbit: int, jitter_ms: int,
                                                                 case: Case) -> None:
    for seed in range(1, 21):
        assert measure_overloaded_median(case, seed, rate_mbit, jitter_ms) <= 1.5, f"seed={seed}"


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_jitter_does_not_hide_an_overload_by_uploads(seed: int) -> None:
    assert measure_overloaded_median(UPLOAD_OVERLOAD, seed, rate_mbit=10, jitter_ms=8) < 2


def test_refusals_at_a_full_buffer_start_a_limit() -> None:
    case = replace(UPLOAD_OVERLOAD, rtt_ms=20)
    for seed in range(1, 9):
        ratio = measure_overloaded_median(case, seed, rate_mbit=5, jitter_ms=3, buffer_ms=50)

        assert ratio < 3, f"seed={seed}"


def test_overload_by_uploads_at_a_tiny_buffer_keeps_accepted_ones_fast() -> None:
    for seed in range(1, 9):
        ratio = measure_overloaded_median(UPLOAD_OVERLOAD, seed, rate_mbit=5, jitter_ms=3,
                                          buffer_ms=10)
        assert ratio < 2, f"seed={seed}"


BUSY_RELAY = replace(RELAY_OVERLOAD, home_count=20, disturbance="dip", load=0.25,
                     rates_mbit={"home": 50, "office": 200, "relay": 60})


@pytest.mark.parametrize("is_upload", [False, True])
@pytest.mark.parametrize("direction", ["pull", "push"])
def test_cross_traffic_at_a_relay_causes_no_refusal(direction: str, is_upload: bool) -> None:
    case = replace(BUSY_RELAY, disturbance="cross_traffic", duration_s=14, is_upload=is_upload)
    scenario = re.sub('"(pull|push)"', f'"{direction}"',
                      check_recovery.format_scenario(case, is_disturbed=True))

    metrics = check_recovery.run_scenario(SIMULATOR, scenario)

    assert [label["failed_count"] for label in metrics["labels"]] == [0, 0]


@pytest.mark.parametrize("is_upload", [False, True])
@pytest.mark.parametrize(("home_count", "rtt_ms"), [(20, 140), (20, 440), (60, 440)])
def test_longer_path_to_a_relay_causes_no_refusal(home_count: int, rtt_ms: int,
                                                  is_upload: bool) -> None:
    case = replace(BUSY_RELAY, home_count=home_count, is_upload=is_upload)
    scenario = check_recovery.format_scenario(case, is_disturbed=False) + format_table("event", {
        "at_s": 8, "action": "set_path", "between": ["relay", "office"], "rtt_ms": rtt_ms})

    metrics = check_recovery.run_scenario(SIMULATOR, scenario)

    assert [label["failed_count"] for label in metrics["labels"]] == [0, 0]


@mark_known_bug("another program's deep queue can cause refusals", is_deterministic=False)
def test_deep_queue_of_cross_traffic_causes_no_refusal() -> None:
    for seed in range(1, 7):
        case = replace(BUSY_RELAY, seed=seed, disturbance="cross_traffic", duration_s=24,
                       is_upload=True, buffer_ms=300,
                       rates_mbit={"home": 50, "office": 200, "relay": 30})

        metrics = check_recovery.run_scenario(
            SIMULATOR, check_recovery.format_scenario(case, is_disturbed=True))

        refused_count = sum(label["refused_count"] for label in metrics["labels"])
        check_promise(refused_count == 0, f"seed={seed}, refused_count={refused_count}")


@pytest.mark.parametrize("seed", [100, 435, 441])
def test_deep_drop_of_a_relay_rate_fails_no_upload(seed: int) -> None:
    scenario = check_recovery.format_scenario(check_recovery.generate_case(seed), is_disturbed=True)

    metrics = check_recovery.run_scenario(SIMULATOR, scenario)

    assert [label["failed_count"] - label["refused_count"] for label in metrics["labels"]] == [0, 0]
    assert check_recovery.get_measured_requests(metrics)["accepted_floor_ratio"]["p95"] < 12


@pytest.mark.parametrize("seed", [107, 108, 109])
def test_overload_by_hundreds_of_uploaders_does_not_recur(seed: int) -> None:
    case = replace(check_recovery.generate_case(107), seed=seed)

    requests = measure_requests(check_recovery.format_scenario(case, is_disturbed=True))

    assert requests["failed_count"] == requests["refused_count"]
    assert requests["accepted_floor_ratio"]["p50"] < 3


def measure_healthy_home(home_count: int, seed: int) -> Metrics:
    """Returns the requests of one home whose relay's other homes overload their own links."""
    case = replace(RELAY_OVERLOAD, seed=seed, home_count=home_count, loss_percent=0, low_mbit=200,
                   rates_mbit={"home": 50, "office": 200, "relay": 200}, load=0.002)
    scenario = check_recovery.format_scenario(case, is_disturbed=False)
    for index in range(1, home_count):
        scenario += format_table("event", {"at_s": 8, "action": "set_rate", "node": f"home-{index}",
                                           "up_mbit": 1.2, "down_mbit": 1.2})
    scenario += check_recovery.format_requests(case, "slow", 28, 0, 20)
    healthy_requests = check_recovery.format_requests(case, "healthy", 5, 8, 20)

    metrics = check_recovery.run_scenario(
        SIMULATOR, scenario + healthy_requests.replace('"home*"', '"home-0"'))

    labels = {label["label"]: label for label in metrics["labels"]}
    assert labels["slow"]["refused_count"] > 0
    return labels["healthy"]


def test_slow_homes_cause_no_refusal_at_another_home_of_their_relay() -> None:
    assert measure_healthy_home(7, seed=1)["failed_count"] == 0


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_healthy_home_is_exempt_from_the_limit_of_many_slow_homes(seed: int) -> None:
    requests = measure_healthy_home(41, seed)

    assert requests["failed_count"] < requests["time_ms"]["count"] / 2


def test_many_slow_homes_cause_no_refusal_at_another_home_of_their_relay() -> None:
    for seed in range(1, 13):
        failed_count = measure_healthy_home(41, seed)["failed_count"]
        check_promise(failed_count == 0, f"seed={seed}, failed_count={failed_count}")


@pytest.mark.parametrize("seed", [187, 208, 217, 347, 864, 962, 1330, 5161])
def test_refusals_end_after_a_dip(seed: int) -> None:
    scenario = check_recovery.format_scenario(check_recovery.generate_case(seed), is_disturbed=True)

    assert measure_requests(scenario)["failed_count"] == 0


def test_usual_delay_of_bulk_does_not_hold_the_limit_down_after_a_dip() -> None:
    case = check_recovery.generate_case(1453)

    counts = [measure_requests(check_recovery.format_scenario(
        replace(case, seed=case.seed + offset), is_disturbed=True))["refused_count"]
        for offset in range(16)]

    assert sum(counts) < 1000


@pytest.mark.parametrize("seed", [208, 962, 5161])
def test_requests_recover_from_a_dip(seed: int) -> None:
    assert not check_recovery.check_case(SIMULATOR, check_recovery.generate_case(seed))


@pytest.mark.parametrize("seed", [5159, 5225])
def test_few_sessions_that_fill_the_link_to_their_relay_are_refused(seed: int) -> None:
    assert not check_recovery.check_case(SIMULATOR, check_recovery.generate_case(seed))


def test_refusals_end_when_bulk_shows_that_a_dip_has_ended() -> None:
    case = replace(OFFICE_DROP, home_count=90, rates_mbit={"home": 50, "office": 66}, rtt_ms=170,
                   disturbance="dip", duration_s=2, low_mbit=13, load=0.2)

    requests = measure_requests(check_recovery.format_scenario(case, is_disturbed=True))

    assert requests["failed_count"] == 0


def test_copies_of_small_messages_leave_room_for_lookups() -> None:
    case = replace(OFFICE_DROP, home_count=1, rates_mbit={"home": 5, "office": 100}, low_mbit=100,
                   load=0.08)
    messages = format_table("interactive", {
        "label": "small", "from": "home*", "to": "office*", "rate_per_s": 800,
        "arrivals": "periodic", "connection": "persistent", "pool_size": 2000, "request_bytes": 32,
        "response_bytes": 300})

    assert_fast_requests(check_recovery.format_scenario(case, is_disturbed=False) + messages,
                         max_p95_ratio=3)


@pytest.mark.parametrize(("planted_fields", "expected_condition"), [
    ({"failed_count": 1}, "failures"),
    ({"failed_count": 1, "refused_count": 1}, "refusals"),
    ({"accepted_floor_ratio": {"p50": 1.6}}, "median"),
    ({"lossless_rtt_ratio": {"p99": None}}, "p99"),
])
def test_campaign_catches_planted_misses(planted_fields: Metrics, expected_condition: str) -> None:
    case = replace(OFFICE_DROP, home_count=1, has_bulk=False)
    reference = check_recovery.run_scenario(
        SIMULATOR, check_recovery.format_scenario(case, is_disturbed=False))
    planted = reference | {
        "labels": [check_recovery.get_measured_requests(reference) | planted_fields]}

    assert not check_recovery.find_misses(case, reference, reference)
    assert list(check_recovery.find_misses(case, planted, reference)) == [expected_condition]


def test_campaign_catches_a_refused_transfer_in_an_overload() -> None:
    case = replace(OFFICE_DROP, home_count=1, has_bulk=False, load=1.5)
    reference = check_recovery.run_scenario(
        SIMULATOR, check_recovery.format_scenario(case, is_disturbed=False))
    planted = reference | {"bulk": {"failed_count": 1, "refused_count": 1}}

    assert not check_recovery.find_misses(case, reference, reference)
    assert list(check_recovery.find_misses(case, planted, reference)) == ["failures"]
