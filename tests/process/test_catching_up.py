"""An office that is restarted, restored or replaced gives no access that was withdrawn."""

import signal

import pytest
from cluster import connect, format_address, run_vantage, wait_until
from members import (add_joined_node, copy_disk, invite, join, open_stream,
                     restart_with_disk, wait_until_voting)
from policies import apply_policy, wait_for_policy
from servers import echo, receive_until_end


def get_answer(node, address):
    """Returns "ping" or "denied". Retries after any other outcome."""
    def request_answer():
        result = open_stream(node, address)
        return result.stdout or ("denied" if "denied" in result.stderr else None)

    return wait_until(request_answer, f"{address} answers")


def wait_for_saved_text(node, file_name, text, count=1):
    path = node.state_directory / file_name
    wait_until(lambda: path.exists() and path.read_bytes().count(text.encode()) >= count,
               f"{node.name} has saved {text!r} in {file_name}")


def test_restarted_office_serves_no_stream_under_its_old_policy(cluster, office, home,
                                                                start_server):
    paris = cluster.add_node("paris", "office", ["--intermediate"])
    tokyo = cluster.add_node("tokyo", "office")
    office.config["policy"] = {"service_networks": [cluster.host]}
    server_connections = []
    target = start_server(server_connections.append)
    service = ('[[service]]\noffices = ["london"]\nname = "payroll"\n'
               f'target = "{format_address(target)}"\n')
    forward = home.add_forward("payroll.london")
    cluster.start()
    wait_until_voting(office, paris, tokyo)
    apply_policy(paris, service, 'allow = ["*"]\n')
    wait_for_policy(1, office)
    office.stop()
    home.stop()
    apply_policy(paris, service, 'allow = ["group:finance"]\n')

    for witness in (paris, tokyo):
        witness.send_signal(signal.SIGSTOP)
    office.start(waits_until_ready=False)
    home.start(waits_until_ready=False)
    with connect(forward) as connection:
        connection.sendall(b"ping")
        wait_until(lambda: office.get_status()["stream_count"] > 0, "london holds the stream")
        for witness in (paris, tokyo):
            witness.send_signal(signal.SIGCONT)
        assert receive_until_end(connection) == (b"", "reset")
    assert get_answer(home, "payroll.london") == "denied"
    assert not server_connections


@pytest.mark.parametrize("backup_step", ["before_join", "before_addition", "after_removal"])
def test_repeated_removal_outranks_what_a_restored_office_has_lost(cluster, office, start_server,
                                                                   backup_step):
    office.add_service("review", start_server(echo), ["group:leads"])
    office.start()
    wait_until_voting(office)
    backups = {"before_join": copy_disk(office)}
    home = add_joined_node(cluster, invite(office), "home-17")
    backups["before_addition"] = copy_disk(office)
    office.run("group", "add", "leads", "home-17")
    office.run("group", "remove", "leads", "home-17")
    backups["after_removal"] = copy_disk(office)
    office.run("group", "add", "leads", "home-17")
    home.start()
    wait_for_saved_text(home, "revocations.state", "leads", count=3)
    home.stop()
    office.run("group", "remove", "leads", "home-17")

    restart_with_disk(office, backups[backup_step])
    office.run("force-ready")
    wait_until_voting(office)
    office.stop()
    office.start()
    result = office.run("group", "remove", "leads", "home-17", expected_code=None)
    assert result.returncode == 0 or "the removal is stored" in result.stderr
    home.start()
    wait_for_saved_text(office, "revocations.state", "leads", count=4)
    assert get_answer(home, "review.london") == "denied"


def test_policy_of_a_restored_office_outranks_the_versions_that_it_has_lost(cluster, office, home):
    cluster.start()
    wait_until_voting(office)
    backup = copy_disk(office)
    for version in (1, 2):
        apply_policy(office, f"# {version}\n")
    wait_for_policy(2, home)
    home.stop()
    restart_with_disk(office, backup)
    assert "has not caught up" in office.run("policy", "show").stderr
    office.run("force-ready")
    version = apply_policy(office, "# latest\n")["version"]
    home.start()
    wait_for_policy(version, home, office)
    assert "# latest" in home.run("policy", "show").stdout


def test_replacement_of_the_only_office_continues_from_its_homes(cluster, office, home, tmp_path,
                                                                 start_server):
    colleague = cluster.add_node("colleague")
    cluster.start()
    office.run("group", "remove", "artists", "home-17")
    for version in (1, 2):
        apply_policy(office, f"# {version}\n")
    wait_for_policy(2, colleague)
    wait_for_saved_text(colleague, "revocations.state", "artists")
    for node in cluster.nodes:
        node.stop()
    path = tmp_path / "london.revocation"
    run_vantage("ca", "revoke", "--dir", cluster.ca_directory, "london", "--revoke-homes",
                "--out", path)
    paris = cluster.add_node("paris", "office", ["--intermediate"], seeds=[])
    paris.add_service("assets", start_server(echo), ["group:artists"])
    paris.start(waits_until_ready=False)
    paris.run("ca", "publish", "--revoke-homes", path, expected_code=None)
    paris.wait_until_ready()
    version = apply_policy(paris, "# latest\n")["version"]

    for node in (colleague, home):
        node.config["seeds"] = [format_address(paris.address)]
    colleague.start()
    wait_for_saved_text(paris, "revocations.state", "artists")
    wait_for_policy(version, colleague)
    home.start()
    assert get_answer(home, "assets.paris") == "denied"


def test_reinstalled_only_office_waits_for_its_repair_once_a_joined_home_connects(cluster, office):
    issued_files = copy_disk(office)
    office.start()
    home = add_joined_node(cluster, invite(office), "home-17")
    restart_with_disk(office, issued_files)
    office.wait_until_ready()
    home.start(waits_until_ready=False)
    wait_until(lambda: not office.get_status()["ready"], "london has undone its founding")
    assert "force-ready" in office.run("doctor", expected_code=1).stdout
    assert "has not caught up" in office.run("ca", "invite", expected_code=1).stderr
    office.run("force-ready")
    assert "is taken" in join(cluster, invite(office), "home-17", 1, "second")[1]
