"""Cases of the recovery campaign that still miss promise P5."""

import pytest
from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator import check_recovery


def check_seed(seed):
    misses = check_recovery.check_case(str(BINARY_DIRECTORY / "vantage-sim"),
                                       check_recovery.generate_case(seed))
    check_promise(not misses, f"seed={seed}: {misses}")


@mark_known_bug("many homes that overload one relay are queued", is_deterministic=False)
@pytest.mark.parametrize("seed", [79, 166])
def test_overload_of_a_relay_by_many_homes_is_refused(seed):
    check_seed(seed)


@mark_known_bug("many pulls recover slowly from a deep drop in rate", is_deterministic=False)
@pytest.mark.parametrize("seed", [69, 72])
def test_many_transfers_recover_from_a_deep_drop_within_three_seconds(seed):
    check_seed(seed)
