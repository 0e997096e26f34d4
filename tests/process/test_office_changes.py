"""Offices that are added, retired, revoked or expire."""

import json
import shutil
import signal
import time

import pytest
from cluster import Node, connect, format_address, wait_until
from emulation import requires_emulator
from hosts import create_host
from members import (add_joined_node, copy_disk, invite, is_ready_after_startup, join, open_stream,
                     restart_with_disk, revoke, run_with_clock_offset, wait_until_voting)
from servers import echo


@pytest.fixture
def paris(cluster, office):
    """A second signing office, not started yet."""
    return cluster.add_node("paris", "office", ["--intermediate"])


def retire(node, name):
    node.run("ca", "retire", "--dir", node.cluster.ca_directory, name)


def test_signer_that_does_not_answer_has_an_unknown_number_of_homes(cluster, office, paris):
    cluster.start()
    wait_until_voting(office, paris)
    office.stop(signal.SIGKILL)
    assert "unknown number" in revoke(paris, "london", expected_code=1).stderr
    revoke(paris, "london", "--revoke-homes")


def test_office_that_never_met_a_signer_does_not_know_its_number_of_homes(cluster, office, paris,
                                                                          tmp_path):
    office.start()
    join(cluster, invite(office), "member")
    office.stop(signal.SIGKILL)
    paris.start(waits_until_ready=False)
    assert "unknown number" in revoke(paris, "london", expected_code=1).stderr
    revoke(paris, "london", "--out", tmp_path / "file", "--revoke-homes")
    assert "unknown number" in paris.run("ca", "publish", tmp_path / "file", expected_code=1).stderr
    paris.run("force-ready")
    paris.run("ca", "retire", "--dir", cluster.ca_directory, "london", expected_code=None)
    paris.stop()
    paris.start(waits_until_ready=False)
    assert "unknown number" in revoke(paris, "london", expected_code=1).stderr
    office.start()
    wait_until_voting(office, paris)
    office.stop(signal.SIGKILL)
    assert "1 home(s)" in revoke(paris, "london", expected_code=1).stderr


def test_dead_office_is_revoked_after_its_replacement_has_caught_up(cluster, office):
    paris = cluster.add_node("paris", "office")
    cluster.start()
    wait_until_voting(office, paris)
    paris.stop(signal.SIGKILL)
    cluster.add_node("rome", "office").start()
    wait_until(lambda: revoke(office, "paris", expected_code=None).returncode == 0,
               "the number of homes is known")


def test_office_waits_for_an_earlier_one_that_may_have_renewed_itself(cluster):
    cluster.add_node("london", "office", ["--lifetime", "1s", "--renewable"])
    time.sleep(1)
    paris = cluster.add_node("paris", "office", seeds=[])
    paris.start(waits_until_ready=False)
    assert not is_ready_after_startup(paris)
    assert "holds no intermediate key" in paris.run("ca", "invite", expected_code=1).stderr
    paris.run("force-ready")
    result = revoke(paris, "member", expected_code=1)
    assert "london" in result.stdout + result.stderr
    rome = cluster.add_node("rome", "office", seeds=[paris.address])
    rome.start()
    assert "london" in revoke(rome, "member", expected_code=1).stderr
    assert "unknown number" in revoke(paris, "london", expected_code=1).stderr


@pytest.fixture
def forced_office(cluster):
    """A signer after `force-ready`, which knows only expired certificates of two other offices."""
    for name in ("london", "berlin"):
        cluster.add_node(name, "office", ["--lifetime", "1s", "--renewable"])
    time.sleep(1)
    node = cluster.add_node("paris", "office", ["--intermediate"])
    node.start(waits_until_ready=False)
    node.run("force-ready")
    return node


def test_offices_that_may_have_renewed_count_until_they_are_revoked(cluster, forced_office):
    assert "no answer from berlin, london" in forced_office.run("ca", "invite",
                                                                expected_code=1).stderr
    for name in ("london", "berlin"):
        revoke(forced_office, name, "--revoke-homes", expected_code=None)
    join(cluster, invite(forced_office), "member")


def test_office_that_caught_up_from_a_forced_one_counts_the_same_offices(cluster, forced_office):
    rome = cluster.add_node("rome", "office", ["--intermediate"], seeds=[forced_office.address])
    rome.start()
    assert "no quorum" in rome.run("ca", "invite", expected_code=1).stderr


def test_replacement_of_an_expired_only_office_does_not_assume_that_names_are_free(cluster):
    cluster.add_node("london", "office", ["--lifetime", "1s"])
    time.sleep(1)
    paris = cluster.add_node("paris", "office")
    paris.start()
    assert not json.loads(paris.run("ca", "invitations", "--json").stdout)["complete"]
    assert "force-ready" in paris.run("doctor", expected_code=1).stdout
    paris.run("force-ready")
    join(cluster, invite(paris), "member")
    assert "unknown number" in revoke(paris, "london", expected_code=1).stderr
    revoke(paris, "london", "--revoke-homes")
    assert paris.run("ca", "issue", "--dir", cluster.ca_directory, "--name", "london",
                     "--out", cluster.directory / "reissued").stderr == ""


def test_office_that_caught_up_from_a_forced_one_does_not_know_the_number_of_homes(cluster):
    cluster.add_node("london", "office", ["--lifetime", "1s"])
    time.sleep(1)
    paris = cluster.add_node("paris", "office")
    paris.start()
    paris.run("force-ready")
    rome = cluster.add_node("rome", "office", seeds=[paris.address])
    rome.start()
    wait_until_voting(rome)
    assert "unknown number" in revoke(rome, "london", expected_code=1).stderr


def test_new_office_that_has_reached_no_other_creates_no_token(office, paris):
    paris.start(waits_until_ready=False)
    assert "has not caught up" in paris.run("ca", "invite", expected_code=1).stderr
    office.start()
    paris.wait_until_ready()
    invite(paris)


def test_home_reports_a_renewal_that_it_cannot_save(cluster, office):
    home = cluster.add_node("farm", "home", ["--lifetime", "1h", "--renewable"])
    home.start(waits_until_ready=False)
    path = home.state_directory / "identity.key"
    content = path.read_bytes()
    path.write_bytes(b"")
    office.start()
    wait_until(lambda: "identity.key" in home.get_status()["health"], "it reports the file")
    path.write_bytes(content)
    wait_until(lambda: home.get_status()["health"] == "ok", "it has saved the renewal")


@pytest.mark.parametrize("has_seed", [True, False])
def test_office_without_a_key_refers_a_join_to_a_later_signer(cluster, office, has_seed):
    rome = cluster.add_node("rome", "office")
    office.config["seeds"] = [format_address(rome.address)] if has_seed else []
    cluster.start()
    wait_until_voting(office, rome)
    token = invite(office)
    paris = cluster.add_node("paris", "office", ["--intermediate"])
    paris.start()
    wait_until_voting(paris)
    office.stop(signal.SIGKILL)
    _, error = join(cluster, token, "member", expected_code=0 if has_seed else 1)
    assert has_seed or "office london did not answer" in error


def test_new_offices_do_not_make_each_other_ready(cluster, paris):
    tokyo = cluster.add_node("tokyo", "office", seeds=[paris.address])
    for node in (paris, tokyo):
        node.start(waits_until_ready=False)
    assert not any(map(is_ready_after_startup, (paris, tokyo)))
    wait_until(lambda: tokyo.get_status()["health"].endswith("has no link to london"),
               "it names the first office")


@pytest.mark.parametrize("started_indexes", [(0, 2), (0, 4), (0, 3, 4)], ids=str)
@pytest.mark.parametrize("starts_together", [False, True])
def test_offices_that_have_never_run_do_not_block_a_new_mesh(cluster, office, started_indexes,
                                                             starts_together):
    for index in range(1, 5):
        cluster.add_node(f"office-{index}", "office")
    offices = [cluster.nodes[index] for index in started_indexes]
    for node in offices:
        node.start(waits_until_ready=not starts_together)
    wait_until_voting(*offices)
    token = invite(office)
    _, error = join(cluster, token, "office-1", expected_code=1, directory_name="other")
    assert "is taken" in error
    join(cluster, token, "member")
    revoke(office, "former")
    cluster.start()
    wait_until_voting(*cluster.nodes)
    assert "used up" in join(cluster, token, "second", expected_code=1)[1]


def test_office_without_a_record_is_still_awaited(cluster, office, paris):
    cluster.start()
    invitation = json.loads(invite(paris, "--json"))
    for node in (office, paris):
        node.stop()
    (paris.state_directory / "records.state").unlink(missing_ok=True)
    paris.start(waits_until_ready=False)
    paris.run("force-ready")
    assert "london" in revoke(paris, "home-17", expected_code=1).stderr
    assert "london" in paris.run("ca", "cancel", invitation["id"], expected_code=1).stderr


def test_office_is_ready_once_it_has_revoked_the_only_other(cluster, office, paris):
    cluster.start()
    # An office is ready slightly before the log names it.
    wait_until_voting(office, paris)
    for node in (paris, office):
        node.stop()
    office.start(waits_until_ready=False)
    assert not is_ready_after_startup(office)
    revoke(office, "paris", "--revoke-homes")
    assert office.get_status()["ready"]


def test_node_does_not_revoke_itself(cluster, office, paris):
    cluster.start()
    assert "another member" in revoke(paris, "paris", "--revoke-homes", expected_code=2).stderr
    assert not (cluster.ca_directory / "revoked").exists()


def test_new_office_does_not_spread_an_unpublished_revocation(cluster, office, paris, tmp_path):
    cluster.start()
    revoke(office, "london", "--out", tmp_path / "london.revocation", "--revoke-homes")
    tokyo = cluster.add_node("tokyo", "office", seeds=[paris.address])
    tokyo.start()
    wait_until_voting(tokyo)
    assert "london" in tokyo.run("members").stdout


def test_token_outlasts_the_retirement_of_its_office(cluster, office, paris):
    office.start()
    token = invite(office)
    paris.start()
    wait_until_voting(office, paris)
    retire(paris, "london")
    join(cluster, token, "member")


def test_office_that_is_issued_again_is_not_retired(cluster, office, tmp_path):
    path = tmp_path / "london.retirement"
    run_with_clock_offset("+2h", "ca", "retire", "--dir", cluster.ca_directory, "london",
                          "--out", path)
    revoke(office, "london", "--out", tmp_path / "london.revocation", "--revoke-homes")
    shutil.rmtree(cluster.nodes.pop().state_directory)
    london = cluster.add_node("london", "office")
    cluster.add_node("paris", "office", ["--intermediate"])
    cluster.start()
    wait_until_voting(*cluster.nodes)
    london.run("ca", "publish", path)
    invite(london)


def test_moved_home_keeps_its_streams_and_survives_a_restore(cluster, office, paris, start_server):
    paris.add_service("echo", start_server(echo))
    cluster.start()
    member = add_joined_node(cluster, invite(office), "member")
    member.config["seeds"].append(paris.config["listen"])
    forward = member.add_forward("echo.paris")
    old_disk = copy_disk(member)
    member.start()
    wait_until(lambda: open_stream(member, "echo.paris").stdout == "ping", "it has a session")
    retire(paris, "london")
    member.wait_for_log("certificate renewed")
    with connect(forward) as connection:
        wait_until(lambda: revoke(paris, "london", expected_code=None).returncode == 0,
                   "no home depends on london")
        connection.sendall(b"ping")
        assert connection.recv(4) == b"ping"
    office.stop(signal.SIGKILL)
    restart_with_disk(member, old_disk)
    wait_until(lambda: open_stream(member, "echo.paris").stdout == "ping", "it is served again")


def test_restored_home_stays_revoked_with_a_retired_office_that_is_stolen(cluster, office, paris):
    cluster.start()
    member = add_joined_node(cluster, invite(office), "member")
    member.config["seeds"].append(paris.config["listen"])
    old_disk = copy_disk(member)
    member.start()
    retire(paris, "london")
    member.wait_for_log("certificate renewed")
    revoke(paris, "london", "--revoke-homes")
    office.stop(signal.SIGKILL)
    restart_with_disk(member, old_disk)
    member.wait_for_log("the certificate of member is revoked")
    assert member.read_log().count("certificate renewed") == 1


def test_expired_home_finds_a_signer_that_is_not_its_seed(cluster, office):
    montreal = cluster.add_node("montreal", "office")
    home = cluster.add_node("home-17", "home", ["--lifetime", "1s", "--renewable"],
                            seeds=[montreal.address])
    cluster.start()
    assert home.get_status()["certificate_remaining_s"] > 0


@requires_emulator
def test_home_renews_through_a_relay(cluster, office):
    montreal = cluster.add_node("montreal", "office")
    home = cluster.add_node("home-17", "home", ["--lifetime", "10d", "--renewable"],
                            seeds=[montreal.address])
    rule = f"udp dport {office.address[1]} udp sport != {montreal.address[1]} drop"
    with create_host() as host:
        host.run_nft("table ip filter { chain input { type filter hook input priority 0; "
                     f"{rule}; }}; }}")
        for node in cluster.nodes:
            node.start(host.wrapper)
        home.wait_for_log("certificate renewed")


def test_expired_signing_office_renews_itself(cluster, office):
    office.start()
    expired = cluster.add_node("paris", "office", ["--intermediate", "--lifetime", "1s",
                                                   "--renewable"])
    time.sleep(2)
    expired.start()
    assert expired.get_status()["certificate_remaining_s"] > 0


def test_expired_signing_office_is_replaced_without_its_homes(cluster, office, start_server):
    office.add_service("echo", start_server(echo))
    office.start()
    paris = Node(cluster, "paris", [office.address])
    cluster.nodes.append(paris)
    # Its certificate and its intermediate, which last for 3650 days, expire in 20 s.
    run_with_clock_offset(f"-{3650 * 86400 - 20}", "ca", "issue", "--dir", cluster.ca_directory,
                          "--name", "paris", "--role", "office", "--intermediate",
                          "--out", paris.state_directory)
    paris.start()
    wait_until_voting(office, paris)
    member = add_joined_node(cluster, invite(paris), "member")
    member.start()
    member.wait_for_log("certificate renewed")
    paris.wait_for_log("certificate expired")
    paris.stop()
    assert "1 home(s)" in revoke(office, "paris", expected_code=1).stderr
    retire(office, "paris")
    wait_until(lambda: revoke(office, "paris", expected_code=None).returncode == 0,
               "no home depends on paris")
    retire(office, "paris")
    wait_until(lambda: open_stream(member).stdout == "ping", "the home is served")


def test_expired_office_is_not_awaited_after_a_restart(cluster, office):
    for index in range(4):
        cluster.add_node(f"home-{index}")
    cluster.start()
    temporary = cluster.add_node("temporary", "office", ["--lifetime", "10s"])
    temporary.start()
    temporary.wait_for_log("certificate expired")
    for node in (temporary, office):
        node.stop(signal.SIGKILL)
    office.start()
    revoke(office, "home-0")
    join(cluster, invite(office), "member")


def test_token_does_not_take_an_issued_name_that_has_run(cluster, office, home):
    cluster.start()
    home.stop()
    _, error = join(cluster, invite(office), home.name, expected_code=1, directory_name="other")
    assert "is taken" in error


def test_cut_off_office_reports_itself_and_stops_admitting(cluster, office, paris, home,
                                                           start_server):
    office.add_service("echo", start_server(echo))
    office.config["limits"] = {"max_isolation_s": 60}
    cluster.start()
    wait_until_voting(office, paris)
    paris.stop(signal.SIGKILL)
    wait_until(lambda: "is cut off" in office.get_status()["health"], "it raises the alarm")
    wait_until(lambda: "refuses streams" in office.get_status()["health"], "its lease has ended")
    assert "max_isolation_s=60" in office.run("doctor", expected_code=1).stdout
    assert "unreachable" in open_stream(home).stderr
    paris.start()
    wait_until(lambda: open_stream(home).stdout == "ping", "it admits members again")
    assert office.get_status()["health"] == "ok"


@pytest.mark.parametrize("is_full_copy", [False, True])
def test_cloned_only_office_is_reported(cluster, office, home, is_full_copy):
    """The clone finds the original through its seed, or else through the records that it copied."""
    cluster.start()
    wait_until((office.state_directory / "records.state").exists, "the records are saved")
    clone = cluster.add_node("clone", seeds=[] if is_full_copy else None)
    for name, content in copy_disk(office, "*" if is_full_copy else "identity.key").items():
        (clone.state_directory / name).write_bytes(content)
    clone.start(waits_until_ready=False)
    wait_until(lambda: all("a clone" in node.get_status()["health"] for node in (office, clone)),
               "both report the clone")


def test_remaining_office_restarts_while_a_home_holds_an_expired_office(cluster, office, home):
    cluster.start()
    paris = cluster.add_node("paris", "office", ["--lifetime", "15s", "--renewable"])
    paris.start()
    wait_until(lambda: home.get_status()["network"]["known_office_count"] == 2, "it knows paris")
    wait_until(lambda: "expired" in paris.get_status()["health"], "paris has expired")
    for node in (paris, office):
        node.stop()
    office.start()


def test_commands_answer_correctly_after_a_retirement(cluster, office, paris):
    cluster.start()
    wait_until_voting(office, paris)
    add_joined_node(cluster, invite(office), "member").start()
    retire(paris, "london")
    paris.wait_for_log("renewed member")
    [invitation] = json.loads(paris.run("ca", "invitations", "--json").stdout)["invitations"]
    assert invitation["members"] == ["member"]
    assert "is retired" in office.run("ca", "delegate", "--dir", cluster.ca_directory,
                                      office.state_directory, expected_code=1).stderr


def test_clone_of_a_running_home_becomes_ready(cluster, office, home):
    cluster.start()
    clone = cluster.add_node("clone")
    shutil.copy(home.state_directory / "identity.key", clone.state_directory)
    for _ in range(5):
        clone.start(waits_until_ready=False)
        wait_until(lambda: clone.get_status()["ready"], "the clone is ready", timeout=5)
        clone.stop(signal.SIGKILL)
