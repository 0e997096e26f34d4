"""One member's overload of a shared link causes no refusal at another, in the simulator."""

import pytest

from bench.programs import BINARY_DIRECTORY
from simulator.check_fair_share import generate_case, measure_case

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
