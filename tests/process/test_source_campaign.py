"""A short fault campaign for --delete while sources are replaced and disks are unmounted."""

import shutil

from cluster import VANTAGE
from emulation import requires_emulator
from fault_injection.commands.checker import check_history
from fault_injection.commands.source_campaign import run_campaign


@requires_emulator
def test_destinations_equal_a_published_build_under_faults(tmp_path):
    # Its last transfers are the property `recovery`, so every kind must have succeeded.
    operations = run_campaign(tmp_path, round_count=3, seed=1, binary=VANTAGE)
    for copy in tmp_path.glob("*/copy-*"):
        shutil.rmtree(copy)
    assert check_history(operations) == []
