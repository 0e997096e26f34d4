"""Invitations and certificate renewal, with the root key offline."""

import json
import shutil
import time
import tomllib

import pytest
from cluster import format_address, run_vantage, wait_until
from members import invite, join
from servers import echo, exchange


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
    home.start()
    assert home.get_status()["certificate_expiry"] == expiry
