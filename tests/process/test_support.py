"""`services`, `members --health`, `support-bundle`, and the status of another node."""

import base64
import binascii
import json
import signal
from pathlib import Path

import vantage
from cluster import run_vantage, wait_until
from members import add_joined_node, invite, wait_until_voting
from policies import apply_policy, wait_for_policy
from servers import echo
from shares import add_share


def run_report(node, *arguments, **options):
    return json.loads(node.run(*arguments, "--json", **options).stdout)


def test_services_lists_only_what_the_member_may_use(cluster, office, home, start_server, tmp_path):
    target = start_server(echo)
    office.add_service("assets", target, ["group:artists"])
    office.add_service("payroll", target, ["group:leads"])
    add_share(office, tmp_path / "share", allow_write=["group:leads"])
    desk = cluster.add_node("desk")
    desk.add_service("voice", target, protocol="udp")
    cluster.start()

    def list_services():
        return {f"{entry['name']}.{entry['node']}": entry["protocol"]
                for entry in run_report(home, "services")["services"]}

    with (vantage.Client(office.socket_path) as client,
          client.listen("notes", allow=["node:home-17"]),
          client.listen("diary", allow=["node:desk"])):
        expected = {"assets.london": "tcp", "notes.london": "tcp", "voice.desk": "udp"}
        wait_until(lambda: list_services() == expected, "the home knows every service")
    assert run_report(home, "services")["shares"] == [
        {"node": "london", "name": "builds", "read": True, "write": False}]
    assert run_report(desk, "services")["shares"] == []

    office.run("group", "add", "leads", "home-17")
    desk.send_signal(signal.SIGSTOP)
    output = home.run("services").stdout
    assert "2 service(s) and 1 share(s); no answer from desk" in output
    assert "payroll.london" in output and "share, read and write" in output


def test_only_a_signing_office_inspects_another_node(cluster, office, home):
    paris = cluster.add_node("paris", "office", ["--intermediate"])
    desk = cluster.add_node("desk")
    cluster.start()
    wait_until_voting(office, paris)
    assert run_report(office, "status", "--node", "HOME-17")["name"] == "home-17"
    assert office.run("status", "--node", "paris").stdout.startswith("paris (office)")
    assert run_report(office, "doctor", "--node", "home-17")["ok"]
    home.wait_for_log("office london reads this node's status")
    assert "nobody" in office.run("status", "--node", "nobody", expected_code=1).stderr

    office.run("ca", "retire", "--dir", cluster.ca_directory, "paris")
    for command in ("status", "doctor", "support-bundle"):
        for node, cause in ((desk, "no intermediate key"), (paris, "retired")):
            assert cause in node.run(command, "--node", "home-17", expected_code=1).stderr
    assert "only an office" in desk.run("members", "--health", expected_code=1).stderr


def test_text_from_another_node_stays_text(cluster, office, home):
    home.config_path = cluster.directory / "\x1b[2J\x9b\x07.toml"
    cluster.start()
    home.config["unknown"] = 1
    home.reload()
    wait_until(lambda: "[2J" in office.run("members", "--health").stdout, "the home has reported")
    for arguments in (["status", "--node", "home-17"], ["doctor", "--node", "home-17"],
                      ["members", "--health"]):
        output = office.run(*arguments, expected_code=None).stdout
        assert "?[2J" in output and output.replace("\n", "").isprintable()


def list_key_encodings(path):
    """Returns every 15 consecutive bytes of a key file, in the usual encodings."""
    content = path.read_bytes()
    encoders = (bytes, base64.b64encode, base64.urlsafe_b64encode, base64.b16encode,
                binascii.hexlify)
    return {encode(content[offset:offset + 15])
            for offset in range(len(content) - 14) for encode in encoders}


def test_support_bundle_has_no_secret(cluster, office, tmp_path):
    cluster.start()
    token = invite(office, "--uses", "2")
    home = add_joined_node(cluster, token, "home-1")
    home.start()
    with home.config_path.open("a") as file:
        file.write(f"# Joined with {token}\n")
    home.run("reload")
    valid_config = home.config_path.read_text()
    home.config_path.write_text(f'state_dir = "home-1-state"\nseeds = ["{token}"]\n')
    assert '"[a token]" has no port' in home.run("reload", expected_code=2).stderr
    home.config_path.write_text(valid_config)
    apply_policy(office, "# Nothing yet.\n")
    wait_for_policy(1, home)
    key_paths = list(tmp_path.glob("**/*.key"))
    assert len(key_paths) >= 3
    secrets = set().union(*map(list_key_encodings, key_paths))
    secrets |= {token[offset:offset + 16].encode() for offset in range(len(token) - 16)}
    for leak in (token.encode(), base64.b64encode(key_paths[0].read_bytes()[31:63])):
        assert any(secret in leak for secret in secrets)

    for node, options, name in ((office, [], "london"), (home, [], "home-1"),
                                (office, ["--node", "home-1"], "home-1")):
        directory = tmp_path / f"{node.name}-{len(options)}"
        directory.mkdir()
        path = Path(run_report(node, "support-bundle", *options, cwd=directory)["file"])
        content = path.read_bytes()
        assert [secret for secret in secrets if secret in content] == []
        bundle = json.loads(content)
        assert bundle["status"]["name"] == name and bundle["policy"]["version"] == 1
        assert "state_dir" in bundle["configuration"] and bundle["doctor"]
        assert any("runs as" in line for line in bundle["log"])
        assert "exists" in node.run("support-bundle", "--out", path, expected_code=None).stderr
        assert path.read_bytes() == content and path.stat().st_mode & 0o077 == 0


def test_members_health_lists_the_worst_first(cluster, office, home):
    paris = cluster.add_node("paris", "office")
    desk = cluster.add_node("desk")
    desk.config["policy"] = {"enabled": False}
    cluster.start()
    run_vantage("ca", "issue", "--dir", cluster.ca_directory, "--name", "absent", "--role", "home",
                "--out", cluster.directory / "absent", "--config", office.config_path)
    apply_policy(office, "")

    def get_complete_list():
        members = run_report(paris, "members", "--health")["members"]
        problems = [member["problem"] for member in members]
        return "policy.enabled" in problems[0] and problems[1:4] == [""] * 3 and members

    members = wait_until(get_complete_list, "every member has reported the policy")
    assert (members[0]["name"], members[4]["name"]) == ("desk", "absent")
    assert members[4]["health"] is None
    [health] = [member["health"] for member in members if member["name"] == "home-17"]
    assert health["policy_version"] == 1 and health["nat"] == "none" and health["rtt_ms"] < 1000
    assert not health["relayed"] and health["loss"] < 0.5
