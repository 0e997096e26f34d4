"""Each routine task of a studio's administrator takes one command, on one office."""

import json

from cluster import Node, format_address, run_vantage, wait_until
from members import invite
from policies import apply_policy, wait_for_echo, wait_for_policy
from servers import echo, exchange
from shares import add_share, read_texts, write_texts


def test_no_task_touches_a_home_after_its_enrolment(cluster, office, start_server, tmp_path):
    office.add_service("review", start_server(echo), ["group:leads"])
    office.config["policy"] = {"service_networks": [cluster.host]}
    write_texts(add_share(office, tmp_path / "share"), {"latest/game": "1"})
    cluster.start()
    token = invite(office, "--group", "artists")
    home = Node(cluster, "home-1", [])
    mirror_directory = tmp_path / 'my "builds"'
    home.run("join", token, "--name", home.name, "--mirror-directory", mirror_directory)
    written_config = home.config_path.read_text()
    home.write_config = lambda: None
    cluster.nodes.append(home)
    home.start()

    def run_report(*arguments):
        return json.loads(office.run(*arguments, "--json", cwd=tmp_path).stdout)

    forward, proxy = cluster.allocate_address(), cluster.allocate_address()
    apply_policy(office, f"""
        [[service]]
        offices = ["london"]
        name = "assets"
        target = "{format_address(start_server(echo))}"
        allow = ["group:artists"]

        [[rule]]
        members = ["group:artists"]
        forward = [{{listen = "{format_address(forward)}", to = "assets.any"}}]
        proxy = {{listen = "{format_address(proxy)}"}}
        mirror = [{{from = "london:builds/latest", path = "game"}}]
        relay = {{max_rate_mbit = 5}}
        """)
    wait_for_policy(1, home)
    wait_for_echo(forward)
    wait_until((mirror_directory / "game/game").exists, "the mirror has the build")
    assert read_texts(mirror_directory / "game") == {"game": "1"}
    assert run_report("status", "--node", "home-1")["relay_max_rate_mbit"] == 5

    def is_admitted_by_proxy():
        request = b"CONNECT review.london.vantage:22 HTTP/1.1\r\n\r\nping"
        return exchange(proxy, request)[0].endswith(b"ping")

    assert not is_admitted_by_proxy()
    office.run("group", "add", "leads", "home-1")
    assert is_admitted_by_proxy()
    assert run_report("group", "list", "leads")["groups"][0]["members"] == ["home-1"]
    assert "review.london" in home.run("services").stdout
    assert '"vantage services" lists' in home.run("ls", "london:", expected_code=2).stderr

    def get_health():
        [member] = [member for member in run_report("members", "--health")["members"]
                    if member["name"] == "home-1"]
        return member["health"] and member["health"]["policy_version"] == 1 and member

    member = wait_until(get_health, "the home has reported the policy")
    assert member["problem"] == "" and member["version"] in run_vantage("--version").stdout
    assert run_report("support-bundle", "--node", "home-1")["file"]
    assert home.config_path.read_text() == written_config
