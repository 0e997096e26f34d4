"""Uneven loads under which requests are still refused or queued, in the simulator."""

import pytest
from emulation import make_lookups, make_node, make_path, make_traffic, write_scenario
from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator.check_recovery import run_scenario
from simulator.sweep import decode_number

RTT_MS = 60


@pytest.fixture
def simulate(tmp_path):
    def run(*tables, duration_s):
        scenario = write_scenario(tmp_path, *tables, settle_s=10, duration_s=duration_s)
        return run_scenario(str(BINARY_DIRECTORY / "vantage-sim"), scenario.read_text())
    return run


def make_limited_node(name, role, up_mbit, down_mbit, **fields):
    return make_node(name, role, up_mbit=up_mbit, down_mbit=down_mbit, buffer_ms=100, **fields)


def make_lossy_path(first_site, second_site, rtt_ms=RTT_MS):
    return make_path(first_site, second_site, rtt_ms, loss_percent=0.5)


def make_direct_mesh(mbit):
    return [make_limited_node("home", "home", mbit, mbit),
            make_limited_node("office", "office", 200, 200), make_path("home", "office", RTT_MS)]


def make_relayed_mesh(relay_mbit):
    """The nodes "home" and "other" reach the office only through a relay."""
    return [make_limited_node("office", "office", 500, 200),
            make_limited_node("relay", "office", relay_mbit, relay_mbit),
            *(make_limited_node(name, "home", 20, 200) for name in ("home", "other")),
            *(make_lossy_path("relay", name, RTT_MS / 2) for name in ("office", "home", "other"))]


def make_file_copies(connection_count, **fields):
    """The node "other" keeps each of its connections busy, since requests wait for a free one."""
    return make_lookups("copy", connection="persistent", pool_size=connection_count, start_s=5,
                        **{"from": "other"}, **fields)


def get_lookups(metrics):
    return next(label for label in metrics["labels"] if label["label"] == "lookup")


def check_few_refusals(metrics):
    lookups = get_lookups(metrics)
    refused_count, count = lookups["refused_count"], lookups["time_ms"]["count"]
    check_promise(refused_count <= 0.05 * count, f"{refused_count=}, {count=}")


def check_accepted_time(metrics, percentile, max_ratio):
    """Compares the time of the lookups that were not refused with `max_ratio` times their floor."""
    ratio = decode_number(get_lookups(metrics)["accepted_floor_ratio"][percentile])
    check_promise(ratio <= max_ratio, f"{percentile=}, {ratio=}, {max_ratio=}")


def test_session_stays_on_a_home_relay_that_carries_its_load(simulate):
    metrics = simulate(
        make_limited_node("home", "home", 20, 100), make_limited_node("relay", "home", 20, 100),
        make_limited_node("office", "office", 200, 200),
        make_lossy_path("home", "relay", RTT_MS / 2),
        make_lossy_path("relay", "office", RTT_MS / 2),
        make_path("home", "office", 150, loss_percent=1, rate_mbit=5, buffer_ms=200),
        make_lookups(rate_per_s=90, connection="persistent", pool_size=32), duration_s=60)
    check_accepted_time(metrics, "p95", max_ratio=10)


def test_small_uploads_cause_no_refusal_at_another_home(simulate):
    homes = ("home", "other", "pusher")
    check_few_refusals(simulate(
        make_limited_node("office", "office", 200, 50),
        *(make_limited_node(name, "home", 100 if name == "other" else 20, 100) for name in homes),
        *(make_lossy_path(name, "office") for name in homes),
        make_traffic("bulk", direction="push", **{"from": "pusher"}),
        make_file_copies(32, rate_per_s=300, request_bytes=30_000, response_bytes=100),
        make_lookups(rate_per_s=10), duration_s=30))


def test_small_downloads_cause_no_refusal_at_another_home_of_their_relay(simulate):
    check_few_refusals(simulate(
        *make_relayed_mesh(20), make_file_copies(64, rate_per_s=150, response_bytes=30_000),
        make_lookups(rate_per_s=10), duration_s=30))


def test_fast_interactive_session_passes_the_pulls_of_its_relay(simulate):
    metrics = simulate(
        *make_relayed_mesh(200), make_traffic("bulk", streams=12, **{"from": "other"}),
        make_lookups(rate_per_s=560, arrivals="periodic", connection="persistent", pool_size=64,
                     start_s=3), duration_s=12)
    check_accepted_time(metrics, "p50", max_ratio=1.5)


def test_pulls_resume_beside_an_overload_of_their_relay_by_open_connections(simulate):
    metrics = simulate(
        *make_relayed_mesh(200), make_traffic("bulk", streams=12, **{"from": "other"}),
        make_lookups(rate_per_s=3000, arrivals="periodic", connection="persistent", pool_size=128,
                     start_s=3), duration_s=13)

    assert min(second["goodput_mbit"] for second in metrics["seconds"][8:13]) >= 20


def test_lasting_overload_by_open_connections_leaves_pulls_a_third_of_their_relay(simulate):
    metrics = simulate(
        *make_relayed_mesh(100), make_traffic("bulk", streams=12, **{"from": "other"}),
        make_lookups(rate_per_s=1500, arrivals="periodic", connection="persistent", pool_size=128,
                     start_s=3), duration_s=70)

    assert sum(second["goodput_mbit"] for second in metrics["seconds"][55:70]) / 15 >= 30


def test_requests_that_fit_a_relay_beside_pulls_are_not_capped(simulate):
    metrics = simulate(
        *make_relayed_mesh(200), make_traffic("bulk", streams=12, **{"from": "other"}),
        make_lookups(rate_per_s=1500, arrivals="periodic", connection="persistent", pool_size=128,
                     start_s=3), duration_s=14)

    assert decode_number(metrics["seconds"][12]["floor_ratio"]["p50"]) < 1.5


@pytest.mark.parametrize(("size", "rate_per_s"), [(100_000, 0.5), (1_000_000, 0.25)])
def test_downloads_that_are_not_starved_start_no_cap(simulate, size, rate_per_s):
    metrics = simulate(
        *make_relayed_mesh(200),
        make_lookups("download", rate_per_s=rate_per_s, arrivals="periodic", response_bytes=size,
                     start_s=8, **{"from": "other"}),
        make_lookups(rate_per_s=1680, arrivals="periodic", connection="persistent", pool_size=256),
        duration_s=20)

    assert decode_number(metrics["seconds"][18]["floor_ratio"]["p50"]) < 1.5


def simulate_peaks(simulate, usual_rate, peak_rate, duration_s):
    """Return each second's median floor ratio, for three peaks of 5 s beside pulls."""
    fields = {"arrivals": "periodic", "connection": "persistent", "pool_size": 128}
    metrics = simulate(
        *make_relayed_mesh(100), make_traffic("bulk", streams=12, **{"from": "other"}),
        make_lookups(rate_per_s=usual_rate, **fields),
        *(make_lookups(f"peak{start_s}", rate_per_s=peak_rate - usual_rate, start_s=start_s,
                       stop_s=start_s + 5, **fields) for start_s in (5, 25, 45)),
        duration_s=duration_s)
    return [decode_number(second["floor_ratio"]["p50"]) for second in metrics["seconds"]]


def test_short_peaks_start_no_long_cap(simulate):
    assert simulate_peaks(simulate, usual_rate=550, peak_rate=950, duration_s=68)[66] < 1.5


def test_peaks_of_a_rate_near_the_cap_start_no_long_cap(simulate):
    assert simulate_peaks(simulate, usual_rate=740, peak_rate=960, duration_s=80)[78] < 1.5


@mark_known_bug("the cap keeps the backlog of requests that fit the relay", is_deterministic=False)
def test_requests_that_nearly_fill_a_relay_recover_from_peaks(simulate):
    floor_ratios = simulate_peaks(simulate, usual_rate=820, peak_rate=980, duration_s=80)

    assert floor_ratios[44] < 150
    check_promise(floor_ratios[78] < 2.5, f"{floor_ratios[78]=}")


def test_dip_of_a_relay_starts_no_cap(simulate):
    metrics = simulate(
        *make_relayed_mesh(200), make_limited_node("slow", "home", 5, 5),
        make_lossy_path("relay", "slow", RTT_MS / 2), make_traffic("bulk", **{"from": "slow"}),
        *(("event", {"at_s": time_s, "action": "set_rate", "node": "relay", "up_mbit": mbit,
                     "down_mbit": mbit}) for time_s, mbit in [(5, 60), (10, 200)]),
        make_lookups(rate_per_s=750, arrivals="periodic", connection="persistent", pool_size=128),
        duration_s=28)

    assert decode_number(metrics["seconds"][26]["floor_ratio"]["p50"]) < 1.5


@mark_known_bug("requests that exceed a relay's link starve its pulls", is_deterministic=False)
def test_overload_by_open_connections_leaves_pulls_a_tenth_of_their_relay(simulate):
    metrics = simulate(
        *make_relayed_mesh(100), make_traffic("bulk", streams=12, **{"from": "other"}),
        make_lookups(rate_per_s=1500, arrivals="periodic", connection="persistent", pool_size=128,
                     start_s=3), duration_s=10)
    goodput_mbit = sum(second["goodput_mbit"] for second in metrics["seconds"][5:9]) / 4

    assert (metrics["bulk"]["failed_count"], metrics["bulk"]["stalled_count"]) == (0, 0)
    check_promise(goodput_mbit >= 10, f"{goodput_mbit=}")


def test_uploads_recover_from_a_dip_of_the_office_rate(simulate):
    metrics = simulate(
        make_limited_node("office", "office", 100, 100),
        make_limited_node("home", "home", 10, 50, count=8),
        make_path("home", "office", RTT_MS, loss_percent=1),
        make_traffic("bulk", direction="push", **{"from": "home-*"}),
        make_lookups(rate_per_s=5, start_s=3, **{"from": "home-*"}),
        *(("event", {"at_s": time_s, "action": "set_rate", "node": "office", "up_mbit": mbit,
                     "down_mbit": mbit}) for time_s, mbit in [(10, 5), (13, 100)]), duration_s=24)
    rates_mbit = [second["goodput_mbit"] for second in metrics["seconds"]]
    before_mbit, after_mbit = sum(rates_mbit[5:10]) / 5, sum(rates_mbit[19:24]) / 5
    check_promise(after_mbit >= before_mbit / 2, f"{before_mbit=}, {after_mbit=}")


@pytest.mark.parametrize("size_key", ["request_bytes", "response_bytes"])
def test_overload_of_large_messages_is_refused(simulate, size_key):
    sizes = {"request_bytes": 200, "response_bytes": 200, size_key: 50_000}
    metrics = simulate(*make_direct_mesh(10), make_lookups(rate_per_s=75, **sizes), duration_s=20)
    check_accepted_time(metrics, "p50", max_ratio=20)


@mark_known_bug("the first requests of an overload are queued", is_deterministic=False)
def test_onset_of_an_overload_queues_no_request(simulate):
    metrics = simulate(*make_direct_mesh(10), make_lookups(rate_per_s=1000), duration_s=3)
    check_accepted_time(metrics, "max", max_ratio=10)


@mark_known_bug("uploads on open connections delay other homes", is_deterministic=False)
def test_overload_by_open_connections_delays_no_other_home(simulate):
    metrics = simulate(
        make_node("office", "office", down_mbit=20, buffer_ms=500),
        make_limited_node("home", "home", 20, 100),
        make_limited_node("other", "home", 20, 100, count=20),
        make_lossy_path("home", "office"), make_lossy_path("other", "office"),
        make_lookups("upload", connection="persistent", pool_size=16, rate_per_s=50, start_s=5,
                     request_bytes=10_000, response_bytes=200, **{"from": "other-*"}),
        make_lookups(connection="persistent", pool_size=64), duration_s=12)
    check_accepted_time(metrics, "p95", max_ratio=5)


def make_uploads_through_relay():
    """From the fifth second, eight homes keep four connections each busy with uploads."""
    return [*make_relayed_mesh(30), make_limited_node("uploader", "home", 20, 50, count=8),
            make_lossy_path("relay", "uploader", RTT_MS / 2),
            make_lookups("upload", connection="persistent", pool_size=4, rate_per_s=40, start_s=5,
                         request_bytes=20_000, response_bytes=100, **{"from": "uploader-*"})]


@mark_known_bug("uploads on open connections delay a relay's other homes", is_deterministic=False)
def test_overload_of_a_relay_by_open_connections_delays_no_other_home(simulate):
    metrics = simulate(*make_uploads_through_relay(), make_lookups(start_s=5), duration_s=12)
    lookups = get_lookups(metrics)

    assert lookups["failed_count"] == lookups["refused_count"] <= lookups["time_ms"]["count"] / 2
    assert decode_number(lookups["accepted_floor_ratio"]["p95"]) <= 10
    check_few_refusals(metrics)
    check_accepted_time(metrics, "p95", max_ratio=1.5)


@mark_known_bug("open uploads get a home above its share refused", is_deterministic=False)
def test_open_uploads_cause_no_refusal_at_a_home_with_a_display(simulate):
    metrics = simulate(
        *make_uploads_through_relay(),
        make_lookups("display", rate_per_s=150, arrivals="periodic", connection="persistent",
                     pool_size=32),
        make_lookups(rate_per_s=6, start_s=10),
        make_lookups("other", rate_per_s=6, start_s=10, **{"from": "other"}), duration_s=15)
    lookups = get_lookups(metrics)
    other = next(label for label in metrics["labels"] if label["label"] == "other")

    assert lookups["failed_count"] == lookups["refused_count"]
    assert other["refused_count"] <= other["time_ms"]["count"] / 2
    check_few_refusals(metrics)
