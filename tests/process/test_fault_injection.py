"""Short fault campaigns on real daemons: for streams, transfers, membership and releases."""

import re
from collections import Counter
from pathlib import Path

from cluster import VANTAGE
from disks import requires_loop_devices
from emulation import requires_emulator
from fault_injection.campaign import have_streams_ended, run_campaign
from fault_injection.commands import campaign as command_campaign
from fault_injection.commands.checker import check_history
from fault_injection.commands.history import Kind
from fault_injection.membership_log import campaign as log_campaign
from fault_injection.releases import campaign as release_campaign
from fault_injection.releases import checker as release_checker


@requires_emulator
def test_history_is_correct_under_faults(tmp_path: Path) -> None:
    # Time limits are checked in the simulator, where the machine's load cannot affect them.
    summary = run_campaign(tmp_path, fault_count=14, seed=1, safety_only=True)

    counts = {name: int(count) for name, count in re.findall(r"(\w+)=(\d+)", summary)}
    assert counts["violations"] == 0
    assert counts["completed"] > 100
    assert counts["commits"] > 50


def test_campaign_waits_for_a_partly_written_history(tmp_path: Path) -> None:
    opened = "vantage-history 1\n1000 0 open 1 opener 1 0 -\n"
    for ending, has_ended in (("", False), ("2000 0 res", False),
                              ("2000 0 reset 1 opener 0 0 -\n", True)):
        (tmp_path / "home.history").write_text(opened + ending)
        assert have_streams_ended(tmp_path) == has_ended, ending


@requires_emulator
def test_transfers_and_membership_are_correct_under_faults(tmp_path: Path) -> None:
    # One round of each kind.
    operations = command_campaign.run_campaign(tmp_path, round_count=8, seed=1, binary=VANTAGE)

    assert check_history(operations) == []
    success_counts = Counter(operation.kind for operation in operations if operation.succeeded)
    assert min(success_counts[kind]
               for kind in (Kind.GET, Kind.PUT, Kind.GET_TREE, Kind.GET_BEFORE)) > 20
    assert any(operation.error == "conflict" for operation in operations)
    assert min(success_counts[kind] for kind in (Kind.JOIN, Kind.REVOKE, Kind.ACCESS)) > 3
    assert success_counts[Kind.READ_HEALTH] == 4


@requires_emulator
@requires_loop_devices
def test_log_of_four_offices_survives_a_rollback_and_a_restart_of_three(tmp_path: Path) -> None:
    operations = log_campaign.run_campaign(tmp_path, round_count=2, seed=1, binary=VANTAGE,
                                           office_count=4)

    assert check_history(operations) == []
    assert {Kind.JOIN, Kind.CANCEL, Kind.LIST_TOKENS, Kind.APPLY_POLICY} <= {
        operation.kind for operation in operations if operation.succeeded}


@requires_emulator
def test_releases_are_correct_under_faults(tmp_path: Path) -> None:
    operations = release_campaign.run_campaign(tmp_path, round_count=4, seed=1, binary=VANTAGE)

    assert release_checker.check_history(operations) == []
    assert sum(operation.peer_byte_count > 0 for operation in operations) > 3
