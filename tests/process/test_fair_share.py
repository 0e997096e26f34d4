"""One member's overload of a shared link leaves another its share, in the simulator."""

import pytest
from emulation import make_lookups, make_node, make_path, write_scenario
from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator.check_fair_share import generate_case, measure_case
from simulator.check_recovery import get_measured_requests, run_scenario

SIMULATOR = str(BINARY_DIRECTORY / "vantage-sim")


@pytest.mark.parametrize("seed", [
    pytest.param(54, id="downloads_on_open_connections_through_a_relay"),
    pytest.param(77, id="downloads_on_open_connections"),
    pytest.param(35, id="downloads_on_new_connections"),
    pytest.param(72, id="uploads_on_open_connections_through_a_relay"),
    pytest.param(75, id="uploads_on_new_connections"),
])
def test_member_under_its_share_is_not_refused(seed: int) -> None:
    outcome = measure_case(SIMULATOR, generate_case(seed))

    assert outcome.onset_refused_fraction == 0
    assert outcome.refused_fraction == 0


@pytest.mark.parametrize(("bottleneck", "recovery_s"), [("office", 2.5), ("relay", 10)])
def test_lookups_recover_beside_uploads_on_open_connections(tmp_path, bottleneck, recovery_s):
    """Twenty homes offer four times the downlink of `bottleneck`, from the fifth second on."""
    tables = [make_node(bottleneck, "office", down_mbit=20, buffer_ms=500),
              make_node("home", "home", up_mbit=20, down_mbit=100, buffer_ms=100),
              make_node("other", "home", up_mbit=20, down_mbit=100, buffer_ms=100, count=20),
              *(make_path(name, bottleneck, 60, loss_percent=0.5) for name in ("home", "other"))]
    if bottleneck == "relay":
        tables += [make_node("office", "office"), make_path("relay", "office", 30)]
    scenario = write_scenario(
        tmp_path, *tables,
        make_lookups("upload", connection="persistent", pool_size=16, rate_per_s=50, start_s=5,
                     request_bytes=10_000, response_bytes=200, **{"from": "other-*"}),
        make_lookups("before", rate_per_s=10, stop_s=5 + recovery_s),
        make_lookups("after", rate_per_s=10, start_s=5 + recovery_s),
        settle_s=10, duration_s=12 + recovery_s)

    lookups = get_measured_requests(run_scenario(SIMULATOR, scenario.read_text()))

    assert lookups["failed_count"] == 0
    assert lookups["accepted_floor_ratio"]["p95"] < 2.5


@mark_known_bug("small downloads delay other members' requests", is_deterministic=False)
def test_small_downloads_delay_no_other_member() -> None:
    ratio = measure_case(SIMULATOR, generate_case(84)).median_floor_ratio

    assert ratio < 4
    check_promise(ratio <= 1.5, f"{ratio=}")


@mark_known_bug("an uploader under its share can be refused", is_deterministic=False)
@pytest.mark.parametrize("seed", [1112, 1163])
def test_uploader_under_its_share_is_not_refused(seed: int) -> None:
    refused_fraction = measure_case(SIMULATOR, generate_case(seed)).refused_fraction

    assert refused_fraction < 0.6
    check_promise(refused_fraction == 0, f"{refused_fraction=}")
