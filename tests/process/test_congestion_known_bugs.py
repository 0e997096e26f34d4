"""Cases of the recovery campaign that still miss promise P5."""

from dataclasses import replace

import pytest
from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator import check_recovery

SIMULATOR = str(BINARY_DIRECTORY / "vantage-sim")


def check_seed(seed):
    misses = check_recovery.check_case(SIMULATOR, check_recovery.generate_case(seed))
    check_promise(not misses, f"seed={seed}: {misses}")


@mark_known_bug("uploads beside many pushes exceed 1.5 times their floor", is_deterministic=False)
@pytest.mark.parametrize("seed", [79, 100])
def test_uploads_recover_from_a_deep_drop_of_a_relay_rate(seed):
    check_seed(seed)


@mark_known_bug("many pulls recover slowly from a deep drop in rate", is_deterministic=False)
@pytest.mark.parametrize("seed", [69, 104])
def test_many_transfers_recover_from_a_deep_drop_within_three_seconds(seed):
    check_seed(seed)


@mark_known_bug("requests can be refused over 3 s after a dip on a long path",
                is_deterministic=False)
@pytest.mark.parametrize("seed", [173, 8177])
def test_refusals_end_within_three_seconds_of_a_dip(seed):
    check_seed(seed)


@mark_known_bug("pushes with under 40 kbit/s each fill a link's queue", is_deterministic=False)
def test_uploads_pass_more_pushes_than_their_link_can_carry():
    check_seed(652)


@mark_known_bug("uploads can fail beside pushes with under 40 kbit/s each", is_deterministic=False)
def test_no_upload_fails_beside_more_pushes_than_their_link_can_carry():
    for seed in range(653, 657):
        case = replace(check_recovery.generate_case(652), seed=seed)
        metrics = check_recovery.run_scenario(
            SIMULATOR, check_recovery.format_scenario(case, is_disturbed=True))
        count = sum(label["failed_count"] - label["refused_count"] for label in metrics["labels"])
        check_promise(count == 0, f"seed={seed}, failure_count={count}")
