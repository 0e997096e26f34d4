"""Invitations and certificate renewal, with the root key offline."""

import json
import shutil
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import VANTAGE, Node, connect, format_address, run_vantage, wait_until
from members import (copy_disk, invite, join, open_stream, restart_with_disk, revoke,
                     wait_until_voting)
from servers import echo, exchange, receive_until_end


def test_joined_machine_reaches_its_groups_service(cluster, office, start_server):
    office.add_service("echo", start_server(echo), allow=["group:artists"])
    office.start()
    shutil.rmtree(cluster.ca_directory)

    home, _ = join(cluster, invite(office, "--group", "artists"), "home-17")
    cluster.nodes.append(home)
    # Concurrent tests cannot share the standard port.
    home.config = tomllib.loads(home.config_path.read_text()) | {
        "listen": format_address(home.address)}
    forward = home.add_forward("echo.london")
    home.start()
    assert exchange(forward) == (b"ping", "eof")


def test_token_limits_hold(cluster, office):
    office.start()
    single_use_token, short_token = invite(office), invite(office, "--expires", "1s")
    shared_token = invite(office, "--uses", "2")
    join(cluster, single_use_token, "first")
    office.stop()
    office.start()

    assert "used up" in join(cluster, single_use_token, "second", expected_code=1)[1]
    assert "expired" in join(cluster, short_token, "second", expected_code=1)[1]
    assert "mistyped" in join(cluster, shared_token[:-5], "second", expected_code=2)[1]
    assert "already holds" in join(cluster, shared_token, "first", expected_code=2)[1]
    assert not (cluster.directory / "second.toml").exists()
    result = run_vantage("join", shared_token, "--name", "First", "--config",
                         cluster.directory / "elsewhere" / "node.toml", expected_code=1)
    assert "is taken" in result.stderr
    join(cluster, shared_token, "second")
    join(cluster, shared_token, "third")


def test_second_office_invites_only_after_delegation(cluster, office):
    montreal = cluster.add_node("montreal", "office")
    cluster.start()
    assert "ca delegate" in montreal.run("ca", "invite", expected_code=1).stderr

    montreal.stop()
    run_vantage("ca", "delegate", "--dir", cluster.ca_directory, montreal.state_directory)
    montreal.start()
    join(cluster, invite(montreal), "home-17")


@pytest.mark.parametrize("lifetime", ["10d", "1s"], ids=["expiring", "expired"])
def test_certificates_renew_by_themselves(cluster, start_server, lifetime):
    office = cluster.add_node("london", "office", ["--lifetime", "10d", "--renewable"])
    home = cluster.add_node("home-17", "home", ["--lifetime", lifetime, "--renewable"])
    office.add_service("echo", start_server(echo))
    forward = home.add_forward("echo.london")
    shutil.rmtree(cluster.ca_directory)
    cluster.start()

    def count_renewed_members():
        members = json.loads(office.run("members", "--json").stdout)["members"]
        threshold = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 300 * 86400))
        return sum(member["certificate_expiry"] > threshold for member in members)

    wait_until(lambda: count_renewed_members() == 2, "both have published a new certificate")
    wait_until(lambda: exchange(forward) == (b"ping", "eof"), "the home is served")
    expiry = home.get_status()["certificate_expiry"]
    office.stop()
    home.stop()
    home.start(waits_until_ready=False)
    assert home.get_status()["certificate_expiry"] == expiry


def test_explicit_lifetime_ends_access_and_open_streams(cluster, office, start_server):
    office.add_service("echo", start_server(echo))
    office.start()
    contractor = cluster.add_node("contractor", "home", ["--lifetime", "12s"])
    forward = contractor.add_forward("echo.london")
    contractor.start()
    with connect(forward) as connection:
        connection.sendall(b"ping")
        assert receive_until_end(connection) == (b"ping", "reset")
    assert exchange(forward) == (b"", "reset")
    assert "certificate expired" in contractor.get_status()["health"]


def test_explicit_lifetime_ends_streams_to_the_member(cluster, office, home, start_server):
    forward = home.add_forward("echo.contractor")
    cluster.start()
    contractor = cluster.add_node("contractor", "home", ["--lifetime", "12s"])
    contractor.add_service("echo", start_server(echo))
    contractor.start()
    wait_until(lambda: exchange(forward) == (b"ping", "eof"), "the contractor serves")
    with connect(forward) as connection:
        connection.settimeout(25)
        connection.sendall(b"ping")
        assert receive_until_end(connection) == (b"ping", "reset")
    for node in (home, office):
        assert open_stream(node, "echo.contractor").stdout == ""


def test_concurrent_commands_issue_one_first_office(cluster):
    def issue_office(index):
        return run_vantage("ca", "issue", "--dir", cluster.ca_directory, "--role", "office",
                           "--name", f"office-{index}", "--out", cluster.directory / str(index))

    with ThreadPoolExecutor(16) as pool:
        results = list(pool.map(issue_office, range(16)))
    assert sum("holds an intermediate key" in result.stdout for result in results) == 1


def test_revoked_name_needs_a_token_for_that_name(cluster, office):
    paris = cluster.add_node("paris", "office")
    cluster.start()
    token = invite(office, "--uses", "500")
    paris.stop()
    office.run("ca", "revoke", "--dir", cluster.ca_directory, "paris")
    assert "was revoked" in join(cluster, token, "paris", expected_code=1, directory_name="new")[1]
    join(cluster, invite(office, "--name", "paris"), "paris", directory_name="new")


def test_revocation_names_the_token_that_it_cancels_if_that_has_uses_left(cluster, office, home):
    cluster.start()
    shared = json.loads(invite(office, "--uses", "2", "--json"))
    join(cluster, shared["token"], "first")
    join(cluster, invite(office), "single")
    assert revoke(home, "single").stderr == ""
    assert f"also cancels token {shared['id']}" in revoke(home, "first").stderr
    assert "cancelled" in join(cluster, shared["token"], "second", expected_code=1)[1]


def test_name_stays_taken_across_a_restart_without_saved_records(cluster, office):
    farm = cluster.add_node("farm")
    cluster.start()
    farm.stop()
    token = invite(office)
    office.stop(signal.SIGKILL)
    (office.state_directory / "records.state").unlink(missing_ok=True)
    office.start(waits_until_ready=False)
    result = run_vantage("join", token, "--name", "farm", "--config",
                         cluster.directory / "elsewhere" / "node.toml", expected_code=1)
    assert "the name farm is taken" in result.stderr


def test_only_office_that_lost_its_names_enrols_after_an_override(cluster, office):
    (office.state_directory / "invitations.state").unlink()
    office.start()
    office.stop(signal.SIGKILL)
    office.start(waits_until_ready=False)
    assert "has not caught up" in office.run("ca", "invite", expected_code=1).stderr
    assert "enrols nobody" in office.get_status()["health"]
    office.run("force-ready")
    join(cluster, invite(office), "farm")


def test_tokens_are_listed_and_cancelled(cluster, office):
    montreal = cluster.add_node("montreal", "office")
    cluster.start()
    leaked, rollout, unused = (
        json.loads(invite(office, "--uses", "500", "--json")) for _ in range(3))
    join(cluster, leaked["token"], "first")
    join(cluster, rollout["token"], "second")
    assert "Stored by" in office.run("ca", "cancel", leaked["id"]).stdout
    office.run("ca", "revoke", "--dir", cluster.ca_directory, "second")

    for invitation in (leaked, rollout):
        assert "cancelled" in join(cluster, invitation["token"], "third", expected_code=1)[1]
    for node in (office, montreal):
        entries = json.loads(node.run("ca", "invitations", "--json").stdout)["invitations"]
        assert {entry["id"]: (entry["state"], entry["members"]) for entry in entries} == {
            leaked["id"]: ("cancelled", ["first"]), rollout["id"]: ("revoked", ["second"]),
            unused["id"]: ("open", [])}
    assert "1/500" in office.run("ca", "invitations").stdout
    assert "no invitation" in office.run("ca", "cancel", "0" * 16, expected_code=2).stderr
    assert "hexadecimal" in office.run("ca", "cancel", "first", expected_code=2).stderr


@pytest.mark.parametrize("kept_files", ["*", "identity.key"], ids=["old", "empty"])
def test_office_regains_the_uses_that_its_disk_lost(cluster, office, kept_files):
    cluster.add_node("montreal", "office")
    cluster.start()
    spent_token, unused_token = invite(office), invite(office)
    old_disk = copy_disk(office, kept_files)
    join(cluster, spent_token, "first")
    restart_with_disk(office, old_disk)
    assert "used up" in join(cluster, spent_token, "second", expected_code=1)[1]
    join(cluster, unused_token, "second")


def test_second_signing_office_honours_a_token_once(cluster, office):
    cluster.add_node("montreal", "office", ["--intermediate"])
    cluster.add_node("paris", "office")
    cluster.start()
    token = invite(office)
    office.stop(signal.SIGKILL)
    join(cluster, token, "first")
    assert "used up" in join(cluster, token, "second", expected_code=1)[1]


def test_join_that_cannot_save_its_identity_can_be_repeated(cluster, office):
    office.start()
    token = invite(office)
    assert "is taken" in join(cluster, token, "london", expected_code=1, directory_name="new")[1]
    key_path = cluster.directory / "new/london-state/join.key"
    # Both attempts start from the same key file, as after a failure to write the identity.
    for directory_name in ("attempt-1", "attempt-2"):
        state_directory = cluster.directory / directory_name / "first-state"
        state_directory.mkdir(parents=True)
        shutil.copy(key_path, state_directory)
        join(cluster, token, "first", directory_name=directory_name)
        names = {path.name for path in state_directory.iterdir()}
        assert names == {"identity.key", "join_address.state"}


def test_join_keeps_the_configuration_that_a_concurrent_one_has_used(office, tmp_path):
    office.start()
    arguments = ["join", invite(office), "--name", "twice", "--config", tmp_path / "twice.toml"]
    office.send_signal(signal.SIGSTOP)
    with subprocess.Popen([VANTAGE, *arguments]) as first:
        wait_until((tmp_path / "twice-state/join.key").exists, "the first command has a key")
        first.send_signal(signal.SIGSTOP)
        office.send_signal(signal.SIGCONT)
        try:
            run_vantage(*arguments)
        finally:
            first.send_signal(signal.SIGCONT)
    assert first.returncode != 0 and (tmp_path / "twice.toml").exists()


def test_join_restores_the_configuration_that_a_failed_one_has_removed(office, tmp_path):
    office.start()
    path = tmp_path / "twice.toml"
    path.write_text('state_dir = "twice-state"\n')
    token = invite(office)
    office.send_signal(signal.SIGSTOP)
    with subprocess.Popen([VANTAGE, "join", token, "--name", "twice", "--config", path]) as command:
        wait_until((tmp_path / "twice-state/join.key").exists, "the command has a key")
        path.unlink()
        office.send_signal(signal.SIGCONT)
    assert command.returncode == 0 and "twice-state" in path.read_text()


def test_joins_continue_while_two_of_seven_offices_are_down(cluster, office):
    others = [cluster.add_node(f"office-{index}", "office", ["--intermediate"])
              for index in range(6)]
    for node in reversed(cluster.nodes):
        node.start(waits_until_ready=False)
    wait_until_voting(office, *others)
    token = invite(others[-1], "--uses", "2")
    join(cluster, token, "first")
    for node in (office, others[0]):
        node.stop(signal.SIGKILL)
    assert "is taken" in join(cluster, token, "first", expected_code=1, directory_name="other")[1]
    join(cluster, token, "second")
    assert "used up" in join(cluster, token, "third", expected_code=1)[1]


def test_killed_join_can_be_repeated_with_the_options_that_it_has_written(cluster, office):
    office.start()
    node = Node(cluster, "laptop", [])
    command = ["join", invite(office), "--name", node.name, "--resolve", "studio.test",
               "--mirror-directory", cluster.directory / "mirrors"]
    office.send_signal(signal.SIGSTOP)
    with subprocess.Popen([VANTAGE, *command, "--config", node.config_path]) as process:
        wait_until(lambda: list(node.state_directory.glob("*.key")), "the key is saved")
        process.kill()
    office.send_signal(signal.SIGCONT)
    assert "exists" in node.run(*command, "--resolve", "other.test", expected_code=2).stderr
    node.run(*command)
