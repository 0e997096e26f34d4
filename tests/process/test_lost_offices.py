"""The manual's procedures for offices that are stolen, or lost for good."""

import json
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import vantage
from cluster import TIMEOUT, format_address, wait_until
from members import (add_joined_node, copy_disk, inspect_name, invite, is_ready_after_startup, join,
                     open_stream, restart_with_disk, revoke, wait_until_voting)
from servers import echo
from shares import FAKETIME_LIBRARY


def make_clock_wrapper(offset):
    """The program `faketime` would not pass signals on to a daemon."""
    return ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME={offset}",
            "FAKETIME_DONT_FAKE_MONOTONIC=1"]


def add_reserved_home(cluster, office, lifetime):
    """Returns a home whose renewal is due, and whose certificate is in the log."""
    home = cluster.add_node("home-17", "home", ["--lifetime", lifetime, "--renewable"])
    office.run("ca", "publish", cluster.ca_directory / "issued/home-17")
    return home


def test_revocation_needs_confirmation_if_a_lost_office_may_have_renewed_a_home(cluster, office):
    paris, tokyo = (cluster.add_node(name, "office") for name in ("paris", "tokyo"))
    cluster.start()
    wait_until_voting(office, paris, tokyo)
    token = invite(office)
    home = add_reserved_home(cluster, office, "10d")
    for node in (paris, tokyo):
        node.stop()
    assert "no quorum" in join(cluster, token, "member", expected_code=1)[1]
    home.start()
    home.wait_for_log("certificate renewed")
    for node in (home, office):
        node.stop(signal.SIGKILL)
    for node in (paris, tokyo):
        node.start(waits_until_ready=False)
    wait_until_voting(paris, tokyo)

    assert "unknown number" in revoke(paris, "london", expected_code=1).stderr
    home.config["seeds"] = [format_address(paris.address)]
    home.start()
    wait_until(lambda: "home-17" in paris.run("members").stdout, "paris knows the home")
    revoke(paris, "london", "--revoke-homes")
    wait_until(lambda: "revoked" in home.get_status()["health"], "the home is revoked with london")


@pytest.mark.parametrize("lifetime", ["10d", "5s"], ids=["valid", "expired"])
def test_home_that_a_retired_office_renewed_alone_stays_a_member(cluster, office, start_server,
                                                                 lifetime):
    paris, tokyo = (cluster.add_node(name, "office", ["--intermediate"])
                    for name in ("paris", "tokyo"))
    paris.add_service("echo", start_server(echo))
    cluster.start()
    wait_until_voting(office, paris, tokyo)
    home = add_reserved_home(cluster, office, lifetime)
    for node in (paris, tokyo):
        node.stop()
    home.start(waits_until_ready=False)
    home.wait_for_log("certificate renewed")
    for node in (home, office):
        node.stop(signal.SIGKILL)
    for node in (paris, tokyo):
        node.start(waits_until_ready=False)
    wait_until_voting(paris, tokyo)

    paris.run("ca", "retire", "--dir", cluster.ca_directory, "london", expected_code=None)
    revoke(paris, "london")
    home.config["seeds"] = [format_address(paris.address)]
    home.start(waits_until_ready=False)
    wait_until(lambda: open_stream(home, "echo.paris").stdout == "ping", "the home is admitted")


def test_first_renewal_of_a_home_that_the_log_lacks_waits_for_a_quorum(cluster, office):
    paris, tokyo = (cluster.add_node(name, "office") for name in ("paris", "tokyo"))
    cluster.start()
    wait_until_voting(office, paris, tokyo)
    known_home = add_reserved_home(cluster, office, "10d")
    for node in (paris, tokyo):
        node.stop()
    new_home = cluster.add_node("home-18", "home", ["--lifetime", "10d", "--renewable"])
    new_home.start()
    # Each home asks within 2 s of its start.
    time.sleep(2)
    known_home.start()
    known_home.wait_for_log("certificate renewed")
    assert "renewed home-18" not in office.read_log()
    for node in (paris, tokyo):
        node.start(waits_until_ready=False)
    new_home.wait_for_log("certificate renewed")


def test_override_at_an_office_that_does_not_vote_names_the_voters(cluster, office):
    offices = [office, *(cluster.add_node(f"office-{index}", "office") for index in range(1, 5))]
    cluster.start()
    wait_until_voting(*offices)
    wait_until(lambda: all(inspect_name(office, node.name)["voter"] for node in offices),
               "five offices vote")
    spare = cluster.add_node("spare", "office")
    spare.start()
    wait_until_voting(spare)
    for node in offices[2:]:
        node.stop(signal.SIGKILL)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: revoke(spare, node.name, "--revoke-homes", expected_code=None),
                      offices[2:]))
    assert "at london or office-1" in spare.run("force-ready", expected_code=1).stderr
    office.run("force-ready")
    join(cluster, invite(office), "member")


def test_new_office_has_saved_its_first_start_once_it_votes(cluster, office):
    paris = cluster.add_node("paris", "office")
    issued_state = copy_disk(paris, "office.state")
    office.start()
    paris.start(waits_until_ready=False)
    with vantage.Client(office.socket_path) as client:
        deadline = time.monotonic() + TIMEOUT
        # wait_until() polls too slowly.
        while not client.call("inspect_name", {"name": "paris"}, TIMEOUT)["voter"]:
            assert time.monotonic() < deadline
    paris.stop(signal.SIGKILL)
    assert copy_disk(paris, "office.state") != issued_state


def test_office_that_is_issued_again_votes_at_once(cluster, office):
    paris = cluster.add_node("paris", "office")
    cluster.start()
    wait_until_voting(office, paris)
    wait_until(lambda: inspect_name(office, "paris")["voter"], "paris votes")
    revoke(office, "paris")
    paris.stop()
    cluster.nodes.remove(paris)
    shutil.rmtree(paris.state_directory)
    paris = cluster.add_node("paris", "office")
    paris.start()
    # The entry that confirms an office also makes it a voter.
    wait_until_voting(paris)
    assert inspect_name(office, "paris")["voter"]


def test_restored_office_cancels_a_token_that_its_backup_holds_only_as_a_vote(cluster, office,
                                                                              tmp_path):
    office.start()
    wait_until_voting(office)
    invitation = json.loads(office.run("ca", "invite", "--json").stdout)
    office.stop(signal.SIGKILL)
    subprocess.run(["cp", "-a", office.state_directory, tmp_path / "backup"], check=True)
    shutil.rmtree(office.state_directory)
    (tmp_path / "backup").rename(office.state_directory)
    office.start(waits_until_ready=False)
    office.run("ca", "cancel", invitation["id"], expected_code=1)
    office.run("force-ready")
    assert "cancelled" in join(cluster, invitation["token"], "member", expected_code=1)[1]


def test_office_without_links_to_the_voters_reports_incomplete_lists(cluster, office):
    others = [cluster.add_node(name, "office") for name in ("paris", "tokyo")]
    cluster.start()
    wait_until_voting(office, *others)
    for node in others:
        node.stop()
    for command in (("ca", "invitations"), ("group", "list")):
        wait_until(lambda: not json.loads(office.run(*command, "--json").stdout)["complete"],
                   f"{command} is incomplete")
    others[0].start(waits_until_ready=False)
    wait_until_voting(office)


def test_home_of_a_stolen_office_is_revoked_although_another_has_renewed_it(cluster, office,
                                                                            start_server):
    office.add_service("payroll", start_server(echo), ["group:finance"])
    paris = cluster.add_node("paris", "office", ["--intermediate"])
    cluster.start()
    wait_until_voting(office, paris)
    office.stop()
    restart_with_disk(paris, copy_disk(paris, "identity.key"))
    paris.run("force-ready")
    token = invite(paris, "--group", "finance", "--address", format_address(paris.address))
    home = add_joined_node(cluster, token, "home-6001")
    paris.stop(signal.SIGKILL)

    office.start(waits_until_ready=False)
    office.run("force-ready")
    home.start(make_clock_wrapper("+320d"))
    home.wait_for_log("certificate renewed")
    home.stop()
    home.start()
    assert open_stream(home, "payroll.london").stdout == "ping"
    revoke(office, "paris", "--revoke-homes")
    wait_until(lambda: "revoked" in home.get_status()["health"], "the home is revoked with paris")
    assert open_stream(home, "payroll.london").stdout == ""


@pytest.mark.parametrize("cause", ["fast_clock", "unseen_certificate"])
def test_members_omits_a_home_that_was_revoked_with_its_office(cluster, office, start_server,
                                                               cause):
    paris, tokyo = (cluster.add_node(name, "office") for name in ("paris", "tokyo"))
    paris.add_service("echo", start_server(echo))
    cluster.start()
    wait_until_voting(office, paris, tokyo)
    home = add_reserved_home(cluster, office, "10d")
    home.config["seeds"] = [format_address(node.address) for node in (office, paris, tokyo)]
    if cause == "fast_clock":
        office.stop()
        home.start(make_clock_wrapper("+2m"))
        time.sleep(5)
        # This saves the home's record with its first certificate.
        tokyo.stop()
        tokyo.start()
        time.sleep(3)
        office.start()
    else:
        for node in (paris, tokyo):
            node.stop()
        home.start()
    home.wait_for_log("certificate renewed")
    time.sleep(4)
    for node in (home, office):
        node.stop()
    for node in (paris, tokyo):
        if node.process is None:
            node.start(waits_until_ready=False)
    wait_until_voting(paris, tokyo)
    revoke(paris, "london", "--revoke-homes")
    tokyo.stop()
    tokyo.start()
    time.sleep(6)
    is_listed = any(home.name in node.run("members").stdout for node in (paris, tokyo))

    # The bound of the known issue: the home has no access, and its own revocation removes it.
    home.start(waits_until_ready=False)
    wait_until(lambda: "revoked" in home.get_status()["health"], "the home is revoked with london")
    assert open_stream(home, "echo.paris").stdout == ""
    if is_listed:
        revoke(paris, home.name)
        wait_until(lambda: home.name not in tokyo.run("members").stdout, "members omits the home")
        pytest.xfail("known issue A6")


@pytest.mark.parametrize("office_count, is_restarted", [(3, False), (3, True), (5, True)])
def test_minority_continues_after_the_revocation_of_the_others_and_an_override(
        cluster, office, home, start_server, office_count, is_restarted):
    office.add_service("echo", start_server(echo))
    others = [cluster.add_node(f"office-{index}", "office") for index in range(1, office_count)]
    cluster.start()
    wait_until_voting(office, *others)
    lost_offices = others[-(office_count // 2 + 1):]
    survivors = [office, *others[:-len(lost_offices)]]
    for node in lost_offices:
        node.stop(signal.SIGKILL)
    for node in lost_offices:
        revoke(office, node.name, "--revoke-homes", expected_code=None)
    if is_restarted:
        for node in survivors:
            node.stop()
        for node in survivors:
            node.start(waits_until_ready=False)
        assert not is_ready_after_startup(office)
    assert "force-ready" in office.run("ca", "invite", expected_code=1).stderr
    assert "most of the voting offices" in office.run("doctor", expected_code=1).stdout

    office.run("force-ready")
    wait_until_voting(*survivors)
    join(cluster, invite(office), "member")
    for node in survivors:
        node.stop()
    for node in survivors:
        node.start(waits_until_ready=False)
    wait_until(lambda: open_stream(home).stdout == "ping", "london serves")
    assert office.get_status()["health"] == "ok"
