"""Joins while one of three offices is down and the others restart."""

import signal

import pytest
from members import invite, is_ready_after_startup, join, wait_until_voting

from bench.programs import locate_volatile_record


@pytest.fixture
def paris(cluster, office):
    """The second of three running offices."""
    node = cluster.add_node("paris", "office")
    cluster.add_node("rome", "office")
    cluster.start()
    wait_until_voting(*cluster.nodes)
    return node


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_two_of_three_daemons_restart_and_enrol(cluster, office, paris, stop_signal):
    token = invite(office, "--uses", "3")
    join(cluster, token, "first")
    for node in cluster.nodes:
        node.stop(stop_signal)
    office.start(waits_until_ready=False)
    paris.start()
    wait_until_voting(office, paris)
    join(cluster, token, "second")
    assert "is taken" in join(cluster, token, "first", 1, directory_name="other")[1]


def test_office_waits_for_both_others_after_a_reboot(cluster, office, paris):
    for node in cluster.nodes:
        node.stop()
    locate_volatile_record(paris.state_directory).unlink()
    for _ in range(2):
        office.start(waits_until_ready=False)
        paris.start(waits_until_ready=False)
        assert not is_ready_after_startup(office)
        assert not is_ready_after_startup(paris)
        office.stop()
        paris.stop()


def test_moved_state_directory_keeps_its_record(cluster, office, paris):
    """A second record would leave the first one to vouch for a disk that is rolled back."""
    for node in cluster.nodes:
        node.stop()
    paris.state_directory = paris.state_directory.rename(cluster.directory / "moved")
    paris.config["state_dir"] = "moved"
    office.start(waits_until_ready=False)
    paris.start(waits_until_ready=False)
    assert is_ready_after_startup(paris)
