"""A short fault campaign on real daemons, through forwards and the client library."""

import re
from pathlib import Path

from emulation import requires_emulator
from fault_injection.campaign import run_campaign


@requires_emulator
def test_history_is_correct_under_faults(tmp_path: Path) -> None:
    # Time limits are checked in the simulator, where the machine's load cannot affect them.
    summary = run_campaign(tmp_path, fault_count=14, seed=1, safety_only=True)

    counts = {name: int(count) for name, count in re.findall(r"(\w+)=(\d+)", summary)}
    assert counts["violations"] == 0
    assert counts["completed"] > 100
    assert counts["commits"] > 50
