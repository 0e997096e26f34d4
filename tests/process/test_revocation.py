"""A removed member stays out, whatever happens to the offices' disks and the clocks."""

import json
import shutil
import signal
import time

import pytest
from cluster import run_vantage, wait_until
from members import (add_joined_node, copy_disk, invite, join, open_stream, restart_with_disk,
                     revoke, run_with_clock_offset)
from servers import echo


@pytest.fixture(autouse=True)
def echo_service(office, start_server):
    office.add_service("echo", start_server(echo))


@pytest.mark.parametrize("kept_files", ["*", "identity.key"], ids=["old", "empty"])
def test_office_refuses_streams_until_it_has_caught_up(cluster, office, home, kept_files):
    montreal = cluster.add_node("montreal", "office")
    cluster.start()
    old_disk = copy_disk(office, kept_files)
    home.stop()
    revoke(office, "home-17")
    montreal.send_signal(signal.SIGSTOP)
    restart_with_disk(office, old_disk)
    home.start(waits_until_ready=False)

    assert "london has not caught up" in open_stream(home).stderr
    wait_until(lambda: "refuses streams" in office.get_status()["health"], "health shows the wait")
    assert "vantage force-ready" in office.run("doctor", expected_code=1).stdout
    assert not office.get_status()["ready"]

    montreal.send_signal(signal.SIGCONT)
    office.wait_until_ready()
    wait_until(lambda: "has been revoked" in home.get_status()["health"], "the home knows why")
    assert "revoked" in open_stream(home).stderr
    report = home.run("doctor", expected_code=1).stdout
    assert "has been revoked" in report and "firewall" not in report


def test_only_office_with_damaged_revocations_is_repaired_as_doctor_says(cluster, office, home):
    colleague = cluster.add_node("colleague")
    office.start()
    revoke(office, "home-17")
    office.stop()
    path = office.state_directory / "revocations.state"
    path.write_bytes(path.read_bytes()[:20])
    for node in cluster.nodes:
        node.start(waits_until_ready=False)
    assert "london has not caught up" in open_stream(home).stderr
    report = office.run("doctor", expected_code=1).stdout
    assert "revocations.state is unreadable" in report and "vantage ca publish" in report

    office.stop()
    path.unlink()
    office.start(waits_until_ready=False)
    office.run("ca", "publish", cluster.ca_directory / "revoked/home-17", expected_code=1)
    office.run("force-ready")
    assert office.get_status()["health"] == "ok"
    wait_until(lambda: open_stream(colleague).stdout == "ping", "the colleague is served")
    assert open_stream(home).returncode == 1


def test_revocation_by_a_slow_clock_covers_a_new_member(cluster, office, home):
    cluster.start()
    member = add_joined_node(cluster, invite(office), "new")
    run_with_clock_offset("-5m", "ca", "revoke", "--dir", cluster.ca_directory, "new",
                          "--config", home.config_path)
    member.start(waits_until_ready=False)
    wait_until(lambda: "has been revoked" in member.get_status()["health"], "it is revoked")
    assert open_stream(member).returncode == 1


def test_name_revoked_by_a_fast_clock_can_join_again(cluster, office):
    office.start()
    run_with_clock_offset("+5m", "ca", "revoke", "--dir", cluster.ca_directory, "new",
                          "--config", office.config_path)
    member = add_joined_node(cluster, invite(office, "--name", "new"), "new")
    member.start()
    assert open_stream(member).stdout == "ping"


def test_root_key_stays_off_the_mesh(cluster, office, tmp_path):
    office.start()
    member = add_joined_node(cluster, invite(office), "new")
    member.start()
    path = tmp_path / "new.revocation"
    arguments = ["ca", "revoke", "--dir", cluster.ca_directory, "new", "--config", tmp_path / "no"]
    assert "--out FILE" in run_vantage(*arguments, expected_code=2).stderr
    assert "not a revocation" in run_vantage(
        *arguments, "--out", cluster.ca_directory / "root.key", expected_code=2).stderr

    run_with_clock_offset("-5m", *arguments, "--out", path)
    error = office.run("ca", "publish", path, expected_code=1).stderr
    assert "new is still a member" in error
    run_vantage(*arguments, "--out", path, *error.split()[-2:])
    assert json.loads(office.run("ca", "publish", path, "--json").stdout)["stored"] == ["london"]
    assert open_stream(member).returncode == 1


def test_revocation_is_published_after_the_replacement_has_started(cluster, office, home, tmp_path):
    path = tmp_path / "home.revocation"
    cluster.start()
    home.stop()
    revoke(office, home.name, "--out", path)
    shutil.rmtree(cluster.nodes.pop().state_directory)
    replacement = cluster.add_node(home.name)
    replacement.start()
    assert open_stream(replacement).stdout == "ping"
    office.run("ca", "publish", path)
    assert open_stream(replacement).stdout == "ping"


def test_signing_office_is_revoked_only_with_confirmation(cluster, office, tmp_path):
    montreal = cluster.add_node("montreal", "office")
    cluster.start()
    token = invite(office, "--uses", "2")
    join(cluster, token, "never-started")
    member = add_joined_node(cluster, token, "running")
    member.start()

    assert "also revoke 2 home(s)" in revoke(member, "london", expected_code=1).stderr
    assert "unknown number" in revoke(member, "london", "--out", tmp_path / "london.revocation",
                                      expected_code=1).stderr
    assert not (cluster.ca_directory / "revoked").exists()
    assert "ca delegate" in montreal.run("ca", "retire", "--dir", cluster.ca_directory, "london",
                                         expected_code=1).stderr
    revoke(montreal, "london", "--revoke-homes")
    wait_until(lambda: "with office london" in member.get_status()["health"], "it is revoked")


def test_homes_of_a_retired_office_outlast_its_revocation(cluster, office, start_server):
    montreal = cluster.add_node("montreal", "office", ["--intermediate"])
    montreal.add_service("echo", start_server(echo))
    cluster.start()
    member = add_joined_node(cluster, invite(office), "running")
    member.start()
    wait_until(lambda: member.get_status()["network"]["linked_office_count"] == 2, "it has links")
    office.stop(signal.SIGKILL)

    result = montreal.run("ca", "retire", "--dir", cluster.ca_directory, "london", expected_code=1)
    assert "Stored by: montreal" in result.stdout
    wait_until(lambda: revoke(montreal, "london", expected_code=None).returncode == 0,
               "no home depends on london")
    wait_until(lambda: open_stream(member, "echo.montreal").stdout == "ping", "the home is served")
    assert member.get_status()["health"] == "ok"


@pytest.mark.parametrize("has_traffic", [False, True])
@pytest.mark.parametrize("is_clone_ready", [False, True])
def test_cloned_identity_is_reported(cluster, office, home, has_traffic, is_clone_ready):
    clone = cluster.add_node("clone")
    shutil.copy(home.state_directory / "identity.key", clone.state_directory)
    office.start()
    home.start()
    clone.start(waits_until_ready=is_clone_ready)

    def are_both_reported():
        for node in (home, clone):
            open_stream(node) if has_traffic else time.sleep(0.1)
        return all("a clone" in node.get_status()["health"] for node in (home, clone))

    wait_until(are_both_reported, "both report the clone")
    assert "a clone" in home.run("doctor", expected_code=1).stdout


def test_home_without_an_office_says_why_it_refuses_other_homes(cluster, office, home,
                                                                start_server):
    other = cluster.add_node("other")
    other.add_service("echo", start_server(echo))
    cluster.start()
    wait_until(lambda: open_stream(home, "echo.other").stdout == "ping", "the homes are linked")
    office.stop(signal.SIGKILL)
    cause = "has not heard from a"
    wait_until(lambda: cause in home.get_status()["health"], "the lease has ended")
    assert cause in home.run("doctor", expected_code=1).stdout
    assert f"{home.name} {cause}" in open_stream(home, "echo.other").stderr
    office.start()
    wait_until(lambda: open_stream(home, "echo.other").stdout == "ping", "the leases are renewed")
    assert home.get_status()["health"] == "ok"
