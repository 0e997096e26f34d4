"""Cases of the recovery campaign that still miss promise P5."""

from dataclasses import replace

import pytest
from known_bugs import check_promise, mark_known_bug

from bench.programs import BINARY_DIRECTORY
from simulator import check_recovery


def check_seed(seed):
    misses = check_recovery.check_case(str(BINARY_DIRECTORY / "vantage-sim"),
                                       check_recovery.generate_case(seed))
    check_promise(not misses, f"seed={seed}: {misses}")


@mark_known_bug("uploads recover slowly from a deep drop at a relay", is_deterministic=False)
@pytest.mark.parametrize("seed", [79, 100])
def test_uploads_recover_from_a_deep_drop_of_a_relay_rate(seed):
    check_seed(seed)


@mark_known_bug("many pulls recover slowly from a deep drop in rate", is_deterministic=False)
@pytest.mark.parametrize("seed", [69, 104])
def test_many_transfers_recover_from_a_deep_drop_within_three_seconds(seed):
    check_seed(seed)


@mark_known_bug("a delay at a relay can be taken for an overload", is_deterministic=False)
@pytest.mark.parametrize("is_upload", [False, True])
def test_longer_path_to_a_relay_causes_no_refusal(is_upload):
    case = replace(check_recovery.generate_case(1), home_count=20, rtt_ms=80, buffer_ms=100,
                   rates_mbit={"home": 50, "office": 200, "relay": 60}, location="relay",
                   disturbance="dip", has_bulk=False, has_shapers=False, is_upload=is_upload,
                   loss_percent=1, load=0.25)
    scenario = check_recovery.format_scenario(case, is_disturbed=False)
    scenario += check_recovery.format_table(
        "event", {"at_s": 8, "action": "set_path", "between": ["relay", "office"], "rtt_ms": 440})

    metrics = check_recovery.run_scenario(str(BINARY_DIRECTORY / "vantage-sim"), scenario)

    refused_count = sum(label["refused_count"] for label in metrics["labels"])
    check_promise(refused_count == 0, f"refused_count={refused_count}")
