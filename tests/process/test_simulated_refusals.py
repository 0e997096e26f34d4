"""A simulated mesh in which a stream to SERVICE.any is refused although an office has room."""

import subprocess
from pathlib import Path

from known_bugs import check_promise, mark_known_bug

FAULT_SIMULATOR = Path(__file__).parents[2] / "build/release/bin/vantage-fault-sim"


@mark_known_bug("a full office's refusal can be final", is_deterministic=False)
def test_stream_that_a_full_office_refuses_moves_while_other_offices_fail():
    result = subprocess.run([FAULT_SIMULATOR, "--anycast", "--seed", "13000469"],
                            capture_output=True, text=True)
    check_promise("error=overloaded" not in result.stdout, "the stream was refused")
    assert result.returncode == 0, result.stdout[-1000:]
