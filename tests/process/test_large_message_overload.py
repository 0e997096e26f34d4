"""Overloads by requests and replies of 1 KB to 1 MB, in the simulator."""

import pytest
from emulation import make_lookups, make_node, make_path, make_traffic, write_scenario
from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator.check_recovery import run_scenario
from simulator.sweep import decode_number

RATE_MBIT = 20
RTT_MS = 60
ONSET_S = 15
STEADY_S = 20
SIZE_KEYS = ["request_bytes", "response_bytes"]


@pytest.fixture
def simulate(tmp_path):
    def run(*tables, seed=1, onset_s=ONSET_S):
        scenario = write_scenario(tmp_path, *tables, settle_s=10, duration_s=onset_s + STEADY_S)
        text = scenario.read_text().replace("seed = 1", f"seed = {seed}")
        metrics = run_scenario(str(BINARY_DIRECTORY / "vantage-sim"), text)
        return {label["label"]: label for label in metrics["labels"]}
    return run


def make_mesh(home_mbit, office_mbit, home_count=1):
    return [make_node("home", count=home_count, up_mbit=home_mbit, down_mbit=home_mbit,
                      buffer_ms=200),
            make_node("office", "office", up_mbit=office_mbit, down_mbit=office_mbit,
                      buffer_ms=200),
            make_path("home", "office", RTT_MS)]


def make_load(load, size_key, size, home_count=1, onset_s=ONSET_S):
    """Offers `load` times RATE_MBIT, under the labels "onset" and "steady"."""
    fields = {"rate_per_s": load * RATE_MBIT * 125_000 / size / home_count, "from": "home*",
              "request_bytes": 200, "response_bytes": 200, size_key: size}
    return [make_lookups("onset", stop_s=onset_s, **fields),
            make_lookups("steady", start_s=onset_s, **fields)]


def compute_onset_s(size, message_count):
    """Returns the time in which a load of 3 queues `message_count` messages, and they drain."""
    return 4 + 1.25 * message_count * size / (RATE_MBIT * 125_000)


def check_overload(labels, size, max_ratio):
    """The link is full of messages that complete, and the others are refused."""
    for label in labels.values():
        assert label["failed_count"] == label["refused_count"]
    steady = labels["steady"]
    completed_bytes = (steady["time_ms"]["count"] - steady["failed_count"]) * size
    assert completed_bytes >= 0.65 * RATE_MBIT * 125_000 * STEADY_S
    assert decode_number(steady["accepted_floor_ratio"]["p95"]) <= max_ratio


@pytest.mark.parametrize("size_key", SIZE_KEYS)
@pytest.mark.parametrize("size", [1000, 40_000, 50_000, 250_000, 1_000_000])
def test_overload_of_a_route_is_refused_at_every_size(simulate, size_key, size):
    onset_s = compute_onset_s(size, 100)
    labels = simulate(*make_mesh(RATE_MBIT, 200), *make_load(3, size_key, size, 1, onset_s),
                      onset_s=onset_s)
    # The largest size has only about 45 samples.
    check_overload(labels, size, max_ratio=2 if size == 1_000_000 else 1.75)


@pytest.mark.parametrize(("size", "onset_s"), [(50_000, 17), (250_000, 40)])
def test_large_replies_to_many_homes_are_refused_at_the_uplink(simulate, size, onset_s):
    labels = simulate(*make_mesh(100, RATE_MBIT, 5),
                      *make_load(3, "response_bytes", size, 5, onset_s), onset_s=onset_s)
    check_overload(labels, size, max_ratio=3)


@pytest.mark.parametrize("size_key", SIZE_KEYS)
def test_batch_that_starts_slowly_is_not_refused(simulate, size_key):
    labels = simulate(*make_mesh(RATE_MBIT, 200), make_lookups(rate_per_s=3, **{"from": "home*"}),
                      make_lookups("batch", rate_per_s=8, stop_s=6, **{
                          "from": "home*", "response_bytes": 200, size_key: 1_000_000}))
    assert labels["batch"]["failed_count"] == labels["lookup"]["failed_count"] == 0


def test_batches_of_many_homes_are_not_refused_at_the_uplink(simulate):
    labels = simulate(*make_mesh(100, RATE_MBIT, 12), make_lookups(
        rate_per_s=8, arrivals="periodic", response_bytes=250_000, stop_s=3, **{"from": "home*"}))
    assert labels["lookup"]["failed_count"] == 0


def test_overload_by_large_replies_causes_no_refusal_at_a_light_home(simulate):
    labels = simulate(
        *make_mesh(100, RATE_MBIT, 10), *make_load(3, "response_bytes", 100_000, 10),
        make_node("light"), make_path("light", "office", RTT_MS),
        make_lookups("small", **{"from": "light"}),
        make_lookups("large", rate_per_s=0.5, response_bytes=100_000, arrivals="periodic",
                     **{"from": "light"}))
    assert labels["steady"]["refused_count"] > 0
    assert labels["small"]["failed_count"] == labels["large"]["failed_count"] == 0


@pytest.mark.parametrize("size_key", SIZE_KEYS)
@pytest.mark.parametrize("size", [50_000, 250_000])
def test_large_messages_that_fit_are_not_refused_beside_transfers(simulate, size_key, size):
    direction = "push" if size_key == "request_bytes" else "pull"
    labels = simulate(*make_mesh(RATE_MBIT, 200), *make_load(0.55, size_key, size),
                      make_traffic("bulk", streams=8, direction=direction, **{"from": "home*"}))
    assert labels["onset"]["failed_count"] == labels["steady"]["failed_count"] == 0


@pytest.mark.parametrize("interval_s", [0, 0.1])
def test_many_new_transfers_cause_no_refusal(simulate, interval_s):
    labels = simulate(
        *make_mesh(RATE_MBIT, 200), *make_load(0.2, "response_bytes", 60_000),
        *(make_traffic("bulk", streams=2, start_s=5 + index * interval_s, **{"from": "home*"})
          for index in range(50)))
    assert labels["onset"]["failed_count"] == labels["steady"]["failed_count"] == 0


def test_overload_that_follows_the_start_of_many_transfers_is_refused(simulate):
    labels = simulate(*make_mesh(RATE_MBIT, 200),
                      make_traffic("bulk", streams=16, **{"from": "home*"}),
                      *make_load(3, "response_bytes", 100_000))
    check_overload(labels, 100_000, max_ratio=1.75)


@mark_known_bug("large uploads of many homes queue at one downlink")
def test_large_uploads_of_many_homes_are_refused_at_the_downlink(simulate):
    onset_s = compute_onset_s(50_000, 1.5 * 100 * 6)
    labels = simulate(*make_mesh(100, RATE_MBIT, 6),
                      *make_load(3, "request_bytes", 50_000, 6, onset_s), onset_s=onset_s)
    steady = labels["steady"]
    ratio = decode_number(steady["accepted_floor_ratio"]["p50"])
    assert steady["refused_count"] > 0.5 * steady["time_ms"]["count"] and ratio <= 1000
    check_promise(ratio <= 1.5, f"{ratio=}")


@mark_known_bug("a link with only large messages regains its rate slowly", is_deterministic=False)
@pytest.mark.parametrize("seed", [6, 7, 8])
def test_refusals_of_large_uploads_end_soon_after_a_dip(simulate, seed):
    fields = {"rate_per_s": 110, "request_bytes": 60_000, "response_bytes": 200}
    labels = simulate(
        *(make_node(name, "home" if name == "home" else "office", up_mbit=mbit, down_mbit=mbit,
                    buffer_ms=100)
          for name, mbit in [("home", 100), ("office", 500), ("near", 300), ("far", 300)]),
        *(make_path(name, relay, rtt_ms, loss_percent=0.5)
          for relay, rtt_ms in [("near", 20), ("far", 30)] for name in ("home", "office")),
        *(("event", {"at_s": time_s, "action": "set_rate", "node": "home", "up_mbit": mbit,
                     "down_mbit": mbit}) for time_s, mbit in [(6, 20), (8, 100)]),
        make_lookups("dip", stop_s=13, **fields),
        make_lookups("soon", start_s=13, stop_s=25, **fields),
        make_lookups("later", start_s=25, **fields), seed=seed)
    assert labels["later"]["failed_count"] <= 0.5 * labels["later"]["time_ms"]["count"]
    refused_count = labels["soon"]["refused_count"]
    check_promise(refused_count == 0, f"{refused_count=}")


@mark_known_bug("transfers among the replies hide an overload", is_deterministic=False)
def test_overload_by_replies_and_transfers_is_refused(simulate):
    labels = simulate(
        *make_mesh(RATE_MBIT, 200), make_lookups(rate_per_s=3, **{"from": "home*"}),
        make_lookups("reply", rate_per_s=18, response_bytes=100_000, **{"from": "home*"}),
        make_lookups("transfer", rate_per_s=2, response_bytes=2_000_000, **{"from": "home*"}))
    assert labels["lookup"]["failed_count"] == labels["lookup"]["refused_count"]
    replies = labels["reply"]
    check_promise(replies["failed_count"] == replies["refused_count"] > 0,
                  f"{replies['failed_count']=}, {replies['refused_count']=}")
