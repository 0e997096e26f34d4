"""Simulated meshes in which a stream with a route stalls for over 3 s."""

import subprocess
from pathlib import Path

import pytest
from known_bugs import check_promise, mark_known_bug

FAULT_SIMULATOR = Path(__file__).parents[2] / "build/release/bin/vantage-fault-sim"


@mark_known_bug("stall_over_three_seconds", is_deterministic=False)
@pytest.mark.parametrize("campaign, seed", [
    ("--wide", 343), ("--wide", 2590), ("--wide", 8830884), ("--wide-regression", 7132723)])
def test_stream_with_a_route_resumes_within_three_seconds(campaign, seed):
    result = subprocess.run([FAULT_SIMULATOR, campaign, "--seed", str(seed)],
                            capture_output=True, text=True)
    check_promise("resume_time:" not in result.stdout, f"seed={seed} violates resume_time")
    assert result.returncode == 0, result.stdout[-1000:]
