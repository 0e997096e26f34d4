"""Transfers regain their rate after a dip of an office's link, in the simulator."""

from dataclasses import dataclass
from pathlib import Path

import pytest
from emulation import make_lookups, make_node, make_path, make_traffic, write_scenario
from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator.check_recovery import run_scenario

DIP_START_S = 10
MAX_RECOVERY_S = 17


@dataclass(frozen=True)
class Dip:
    """Each home has one transfer. The office's link falls to `dip_mbit` for `dip_s`."""

    home_mbit: int
    dip_mbit: int
    dip_s: int
    home_count: int = 8
    office_mbit: int = 100
    rtt_ms: int = 60
    direction: str = "push"
    seed: int = 1


def measure_recovery_s(directory: Path, dip: Dip) -> int:
    """Return the seconds from the dip's end until 3 s in a row have 80% of the earlier goodput."""
    end_s = DIP_START_S + dip.dip_s
    scenario = write_scenario(
        directory,
        make_node("office", "office", up_mbit=dip.office_mbit, down_mbit=dip.office_mbit,
                  buffer_ms=100),
        make_node("home", "home", up_mbit=dip.home_mbit, buffer_ms=100, count=dip.home_count,
                  down_mbit=50 if dip.direction == "push" else dip.home_mbit),
        make_path("home", "office", dip.rtt_ms, loss_percent=1),
        make_traffic("bulk", direction=dip.direction, **{"from": "home-*"}),
        make_lookups(rate_per_s=20 / dip.home_count, start_s=3, **{"from": "home-*"}),
        *(("event", {"at_s": time_s, "action": "set_rate", "node": "office", "up_mbit": mbit,
                     "down_mbit": mbit})
          for time_s, mbit in [(DIP_START_S, dip.dip_mbit), (end_s, dip.office_mbit)]),
        seed=dip.seed, settle_s=10, duration_s=end_s + MAX_RECOVERY_S + 3)
    metrics = run_scenario(str(BINARY_DIRECTORY / "vantage-sim"), scenario.read_text())
    rates_mbit = [second["goodput_mbit"] for second in metrics["seconds"]]
    min_mbit = 0.8 * sum(rates_mbit[DIP_START_S - 4:DIP_START_S]) / 4
    return next((delay_s for delay_s in range(MAX_RECOVERY_S)
                 if min(rates_mbit[end_s + delay_s:end_s + delay_s + 3]) >= min_mbit),
                MAX_RECOVERY_S)


@pytest.mark.parametrize("dip", [
    pytest.param(Dip(10, dip_mbit=5, dip_s=3), id="link_that_was_never_full"),
    pytest.param(Dip(28, dip_mbit=28, dip_s=10), id="capacity_that_repeats_during_the_dip"),
    pytest.param(Dip(28, dip_mbit=5, dip_s=3), id="forecast_of_one_sender"),
])
def test_uploads_recover_within_five_seconds(tmp_path: Path, dip: Dip) -> None:
    assert measure_recovery_s(tmp_path, dip) <= 5


def test_links_resume_startup_when_the_limit_of_a_dip_ends(tmp_path: Path) -> None:
    # The limit ends at a low rate in about a quarter of the runs, so one run shows little.
    dips = [Dip(26, dip_mbit=4, dip_s=1, home_count=3, office_mbit=50, seed=seed)
            for seed in range(1, 33)]

    assert sum(measure_recovery_s(tmp_path, dip) > 5 for dip in dips) <= 4


def test_pulls_raise_the_rate_that_requests_measured_in_a_dip(tmp_path: Path) -> None:
    dip = Dip(4, dip_mbit=4, dip_s=1, home_count=20, office_mbit=50, direction="pull", seed=105)

    assert measure_recovery_s(tmp_path, dip) <= 8


@mark_known_bug("many slow uploads recover slowly from a dip", is_deterministic=False)
def test_many_slow_uploads_recover_within_five_seconds(tmp_path: Path) -> None:
    dip = Dip(3, dip_mbit=6, dip_s=10, home_count=20, office_mbit=30, rtt_ms=150)
    recovery_s = measure_recovery_s(tmp_path, dip)

    assert recovery_s <= 14
    check_promise(recovery_s <= 5, f"{recovery_s=}")
