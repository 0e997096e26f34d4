"""`vantage group` changes what a member may reach, without touching its machine."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
import vantage
from cluster import TIMEOUT, connect, wait_until
from members import (add_joined_node, copy_disk, invite, open_stream, restart_with_disk, revoke,
                     wait_until_voting)
from servers import assert_echoes, echo, receive_until_end
from shares import add_share


@pytest.fixture(autouse=True)
def group_services(office, start_server):
    for group in ("artists", "leads"):
        office.add_service(group, start_server(echo), [f"group:{group}"])


def list_groups(office, *group):
    report = json.loads(office.run("group", "list", *group, "--json").stdout)
    return {entry["name"]: entry["members"] for entry in report["groups"]}


def is_admitted(node, address):
    """Retries while the service's node cannot answer."""
    def get_answer():
        result = open_stream(node, address)
        return result if result.stdout == "ping" or "denied" in result.stderr else None

    return wait_until(get_answer, f"{address} answers").stdout == "ping"


def test_changes_apply_to_new_and_open_streams_at_an_office_and_a_home(cluster, office, home,
                                                                       start_server):
    desk = cluster.add_node("desk")
    desk.add_service("leads", start_server(echo), ["group:leads"])
    forwards = [home.add_forward(to) for to in ("leads.london", "leads.desk", "artists.london")]
    cluster.start()
    assert not is_admitted(home, "leads.desk")
    assert "Stored by: london" in office.run("group", "add", "Leads", "HOME-17").stdout
    assert list_groups(office) == {"artists": ["home-17"], "leads": ["home-17"]}
    wait_until(lambda: is_admitted(home, "leads.desk"), "the home has the addition")
    connections = [connect(forward) for forward in forwards]
    for connection in connections:
        assert_echoes(connection)

    report = json.loads(office.run("group", "remove", "leads", "home-17", "--json").stdout)
    assert report == {"member": "home-17", "group": "leads", "stored": ["london"], "not_stored": []}
    for connection in connections[:2]:
        assert receive_until_end(connection) == (b"", "reset")
    assert_echoes(connections[2])
    assert not is_admitted(home, "leads.london") and not is_admitted(home, "leads.desk")
    assert list_groups(office, "leads") == {}
    for connection in connections:
        connection.close()


def test_shares_and_listeners_follow_the_groups(cluster, office, home, tmp_path):
    add_share(office, tmp_path / "share")
    cluster.start()
    office.run("group", "add", "leads", "home-17")
    with (vantage.Client(office.socket_path) as server,
          server.listen("notes", allow=["group:artists"]) as listener,
          vantage.Client(home.socket_path) as client):
        stream = client.connect("notes.london")
        stream.write(b"a")
        accepted = listener.accept(TIMEOUT)
        assert list(accepted.peer.groups) == ["artists", "leads"]
        home.run("ls", "london:builds")
        office.run("group", "remove", "artists", "home-17")
        with pytest.raises(vantage.VantageError, match="groups of node"):
            stream.read(timeout=TIMEOUT)
    assert "denied" in home.run("ls", "london:builds", expected_code=1).stderr
    office.run("group", "add", "artists", "home-17")
    home.run("ls", "london:builds")


@pytest.mark.parametrize("kept_files", ["*", "identity.key"], ids=["old", "empty"])
def test_removal_survives_a_lost_disk(cluster, office, home, start_server, kept_files):
    paris = cluster.add_node("paris", "office")
    desk = cluster.add_node("desk")
    desk.add_service("artists", start_server(echo), ["group:artists"])
    cluster.start()
    disks = {node: copy_disk(node, kept_files) for node in (office, desk)}
    office.run("group", "remove", "artists", "home-17")
    paris.send_signal(signal.SIGSTOP)
    home.stop()
    for node, disk in disks.items():
        restart_with_disk(node, disk)
    home.start(waits_until_ready=False)
    for address in ("artists.london", "artists.desk"):
        assert open_stream(home, address).stdout == ""
    paris.send_signal(signal.SIGCONT)
    for node in (office, desk):
        node.wait_until_ready()
        assert not is_admitted(home, f"artists.{node.name}")


@pytest.mark.parametrize("is_retired", [False, True])
def test_revoking_the_signer_keeps_removals_and_adopted_additions(cluster, office, home,
                                                                  is_retired):
    paris = cluster.add_node("paris", "office", ["--intermediate"])
    cluster.start()
    paris.run("group", "remove", "artists", "home-17")
    paris.run("group", "add", "leads", "home-17")
    if is_retired:
        path = office.state_directory / "revocations.state"
        office.run("ca", "retire", "--dir", cluster.ca_directory, "paris")
        assert "retired" in paris.run("group", "add", "other", "home-17", expected_code=1).stderr
        wait_until(lambda: path.read_bytes().count(b"leads") == 2, "london has signed it too")
    revoke(office, "paris", "--revoke-homes")
    rome = cluster.add_node("rome", "office")
    rome.start()
    wait_until_voting(rome)
    for node in (office, rome):
        assert list_groups(node) == ({"leads": ["home-17"]} if is_retired else {})
    assert not is_admitted(home, "artists.london")
    assert is_admitted(home, "leads.london") == is_retired


def test_offices_agree_after_concurrent_changes(cluster, office, home):
    paris = cluster.add_node("paris", "office", ["--intermediate"])
    cluster.start()
    with ThreadPoolExecutor() as executor:
        for _ in range(10):
            results = list(executor.map(
                lambda node, action: node.run("group", action, "artists", "home-17",
                                              expected_code=None),
                (office, paris), ("add", "remove")))
            assert all(result.returncode == 0 or "meanwhile" in result.stderr for result in results)
            assert list_groups(office) == list_groups(paris)


def test_later_holder_of_a_name_starts_from_its_certificate(cluster, office):
    office.start()
    add_joined_node(cluster, invite(office), "farm").state_directory.rename(
        cluster.directory / "earlier")
    office.run("group", "add", "leads", "farm")
    revoke(office, "farm")
    cluster.nodes.pop()
    add_joined_node(cluster, invite(office, "--name", "farm", "--group", "artists"), "farm")
    assert list_groups(office) == {"artists": ["farm"]}


def test_member_can_be_removed_after_its_replacement_was_issued(cluster, office, home, tmp_path):
    cluster.start()
    office.run("group", "add", "leads", "home-17")
    revoke(office, "home-17", "--out", tmp_path / "unpublished")
    office.run("ca", "issue", "--dir", cluster.ca_directory, "--name", "home-17", "--out",
               tmp_path / "replacement")
    office.run("group", "remove", "leads", "home-17")
    assert not is_admitted(home, "leads.london")


def test_bad_changes_are_refused(cluster, office, home):
    paris = cluster.add_node("paris", "office")
    cluster.start()
    for node, arguments, code, message in [
            (office, ["add", "leads", "nobody"], 1, "nobody is not a member"),
            (office, ["remove", "artsts", "home-17"], 2, "is not in the group artsts"),
            (office, ["add", "a b", "home-17"], 2, "a b"),
            (paris, ["add", "leads", "home-17"], 1, "holds no intermediate key"),
            (home, ["list"], 1, "only an office")]:
        assert message in node.run("group", *arguments, expected_code=code).stderr
    paris.stop(signal.SIGKILL)
    assert "no quorum" in office.run("group", "add", "leads", "home-17", expected_code=1).stderr
    assert list_groups(office) == {"artists": ["home-17"]}
