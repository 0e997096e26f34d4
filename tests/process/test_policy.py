"""`vantage policy` configures the members without touching their machines."""

import json
import signal
import socket

import pytest
from cluster import connect, format_address, run_vantage, wait_until
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from members import copy_disk, restart_with_disk, revoke, wait_until_voting
from policies import (apply_policy, format_forward, get_policy_state, wait_for_echo,
                      wait_for_policy, write_policy)
from servers import assert_echoes, echo, is_listening, receive_until_end


@pytest.fixture(autouse=True)
def echo_service(office, start_server):
    office.add_service("echo", start_server(echo))


def test_forwards_follow_the_policy_and_the_groups_also_for_open_connections(cluster, office, home):
    desk = cluster.add_node("desk")
    first, second = cluster.allocate_address(), cluster.allocate_address()
    cluster.start()
    rules = [format_forward("group:artists", first), format_forward("group:leads", second)]
    assert apply_policy(office, *rules) == {"version": 1, "rules": [
        {"line": 1, "member_count": 1}, {"line": 6, "member_count": 0}]}
    wait_for_policy(1, home, desk)
    wait_for_echo(first)
    assert not is_listening(second)
    office.run("group", "add", "leads", "desk")
    wait_for_echo(second)

    with connect(first) as kept, connect(second) as removed:
        assert_echoes(kept)
        assert_echoes(removed)
        office.run("group", "remove", "leads", "desk")
        assert receive_until_end(removed) == (b"", "reset")
        assert apply_policy(office, rules[0])["version"] == 2
        wait_for_policy(2, home)
        home.reload()
        assert_echoes(kept)
        assert apply_policy(office, rules[0])["version"] == 2
        assert apply_policy(office)["version"] == 3
        assert receive_until_end(kept) == (b"", "reset")
    wait_for_policy(3, desk)
    assert not is_listening(first) and not is_listening(second)


def test_one_command_offers_a_service_at_another_office_and_withdraws_it(cluster, office, home,
                                                                         start_server):
    paris = cluster.add_node("paris", "office")
    home.config["policy"] = {"service_networks": [cluster.host]}
    forward = cluster.allocate_address()
    cluster.start()
    wait_until_voting(office, paris)
    forward_rule = format_forward("node:home-17", forward, "review.any")
    service = ('[[service]]\noffices = ["paris", "home-17"]\nname = "review"\nallow = ["*"]\n'
               f'target = "{format_address(start_server(echo))}"\n')
    assert apply_policy(office, forward_rule, service)["rules"][1] == {"line": 6, "member_count": 1}
    wait_for_policy(1, home, paris)
    [problem] = get_policy_state(paris)["problems"]
    assert f"policy.service_networks lacks {cluster.host}" in problem
    assert "review" not in office.run("services").stdout

    paris.config["policy"] = home.config["policy"]
    paris.reload()
    wait_for_echo(forward)
    paris.stop()
    paris.start()
    wait_for_echo(forward)
    assert "review.home-17" not in office.run("services").stdout
    with connect(forward) as connection:
        assert_echoes(connection)
        apply_policy(office, forward_rule)
        assert receive_until_end(connection) == (b"", "reset")


def test_bad_policy_is_refused_with_its_line_and_only_a_signer_applies(cluster, office, home):
    address = cluster.allocate_address()
    cluster.start()
    document = "# Z\xfcrich \x9b\n" + format_forward("*", address)
    apply_policy(office, document)
    path = write_policy(office, format_forward("*", ("0.0.0.0", 9000)))
    for result in (run_vantage("policy", "check", path, expected_code=2),
                   office.run("policy", "apply", path, expected_code=2)):
        assert f"{path}:4: forward.listen: a policy can listen on loopback only" in result.stderr
    report = json.loads(run_vantage("policy", "check", path, "--json", expected_code=2).stdout)
    assert not report["valid"] and ":4:" in report["error"]

    path = write_policy(office, "")
    assert "0 rule(s)" in run_vantage("policy", "check", path).stdout
    assert "no intermediate key" in home.run("policy", "apply", path, expected_code=1).stderr
    wait_for_policy(1, home)
    shown = home.run("policy", "show")
    assert shown.stdout == document.replace("\x9b", "?")
    assert "Policy 1, signed by london" in shown.stderr
    assert json.loads(home.run("policy", "show", "--json").stdout)["document"] == document


def test_policy_survives_a_restart_without_an_office_and_an_old_disk(cluster, office, home):
    old, new = cluster.allocate_address(), cluster.allocate_address()
    cluster.start()
    apply_policy(office, format_forward("node:home-17", old))
    wait_until((home.state_directory / "policy.state").exists, "the home has saved the policy")
    old_disk = copy_disk(home)
    apply_policy(office, format_forward("node:home-17", new))
    wait_for_policy(2, home)
    office.stop()
    home.stop()
    home.start(waits_until_ready=False)
    assert get_policy_state(home)["version"] == 2 and is_listening(new) and not is_listening(old)

    restart_with_disk(home, old_disk)
    assert is_listening(old)
    office.start()
    wait_for_policy(2, home, office)
    wait_for_echo(new)
    assert not is_listening(old)


def test_node_keeps_its_policy_if_a_later_release_signs_an_unknown_key(cluster, office, home):
    address = cluster.allocate_address()
    cluster.start()
    apply_policy(office, "# key = 1\n" + format_forward("node:home-17", address))
    wait_for_policy(1, office, home)
    office.stop()
    # docs/internals/security.md has the format. An office's key file ends with its intermediate's
    # seed and a checksum.
    path = office.state_directory / "policy.state"
    fields = b"\x01" + (2).to_bytes(8) + path.read_bytes()[9:-64].replace(b"# key", b"  key")
    seed = (office.state_directory / "identity.key").read_bytes()[-64:-32]
    signature = Ed25519PrivateKey.from_private_bytes(seed).sign(b"\x0evantage policy" + fields)
    path.write_bytes(fields + signature)
    office.start()
    [problem] = wait_until(lambda: get_policy_state(home)["problems"], "the home has version 2")
    assert "version 2 is invalid here" in problem and "policy:1: key: unknown key" in problem
    wait_for_echo(address)

    office.stop()
    home.stop()
    home.start(waits_until_ready=False)
    assert get_policy_state(home)["version"] == 1 and is_listening(address)


def test_busy_port_is_reported_and_retried_and_the_rest_applies(cluster, office, home):
    busy, free = cluster.allocate_address(), cluster.allocate_address()
    cluster.start()
    with socket.create_server(busy):
        apply_policy(office, *(format_forward("node:home-17", address) for address in (busy, free)))
        wait_for_echo(free)
        [problem] = get_policy_state(home)["problems"]
        assert format_address(busy) in problem and home.get_status()["healthy"]
        assert problem in office.run("doctor", "--node", "home-17").stdout
        wait_until(lambda: problem in office.run("members", "--health").stdout.splitlines()[3],
                   "the home is listed first")
        home.run("reload")
        home.stop()
        home.start()
        wait_for_echo(free)
    wait_until(lambda: not get_policy_state(home)["problems"], "the home has taken the port")
    wait_for_echo(busy)


def test_owners_configuration_precedes_the_policy(cluster, office, home):
    own = home.add_forward("echo.london")
    home.config["limits"] = {"max_streams": 5000}
    proxy = cluster.allocate_address()
    cluster.start()
    apply_policy(office, format_forward("node:home-17", own, "absent.london"),
                 f'[rule.proxy]\nlisten = "{format_address(proxy)}"\n'
                 "[rule.limits]\nmax_streams = 100\n")
    wait_for_policy(1, home)
    wait_for_echo(own)
    status = home.get_status()
    assert status["max_stream_count"] == 5000 and is_listening(proxy)
    assert status["policy"]["owner_keys"] == ["limits.max_streams"]
    assert "own configuration uses it" in status["policy"]["problems"][0]

    del home.config["limits"]
    home.reload()
    assert home.get_status()["max_stream_count"] == 100
    home.config["policy"] = {"enabled": False}
    home.reload()
    assert home.get_status()["max_stream_count"] == 131072 and not is_listening(proxy)


@pytest.mark.parametrize("is_retired", [True, False], ids=["retired", "stolen"])
def test_revoking_the_signer_suspends_the_policy_unless_it_was_retired(cluster, office, home,
                                                                       is_retired):
    paris, rome = (cluster.add_node(name, "office", ["--intermediate"])
                   for name in ("paris", "rome"))
    address = cluster.allocate_address()
    rule = format_forward("node:home-17", address)
    cluster.start()
    wait_until_voting(office, paris, rome)
    apply_policy(paris, rule)
    wait_for_echo(address)
    if is_retired:
        office.run("ca", "retire", "--dir", cluster.ca_directory, "paris")
        wait_for_policy(2, home)
    revoke(office, "paris", "--revoke-homes")
    paris.stop(signal.SIGKILL)
    if not is_retired:
        wait_until(lambda: not is_listening(address), "the policy is suspended")
        assert "office paris is revoked" in get_policy_state(home)["problems"][0]
    is_adopted_by_rome = "signed by rome" in home.run("policy", "show").stderr
    signer, other_office = (rome, office) if is_adopted_by_rome else (office, rome)
    for node, version in ((signer, 2), (other_office, 3), (other_office, 3)):
        assert apply_policy(node, rule)["version"] == version
        wait_for_policy(version, home)
        wait_for_echo(address)
        assert f"signed by {node.name}" in home.run("policy", "show").stderr
        assert get_policy_state(home) == {"version": version, "problems": [], "owner_keys": []}
