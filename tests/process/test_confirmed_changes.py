"""What an office has confirmed outlasts its removal, unless it is declared stolen."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
import vantage
from cluster import connect, wait_until
from members import open_stream, revoke, wait_until_voting
from policies import apply_policy, format_forward, get_policy_state, wait_for_echo, write_policy
from servers import assert_echoes, echo


class Mesh:
    """paris has added home-17 to the group "leads", and has applied a policy with a forward."""

    def __init__(self, cluster, office, home, target, other_names):
        self.office, self.home = office, home
        self.paris, *others = (cluster.add_node(name, "office", ["--intermediate"])
                               for name in ("paris", *other_names))
        office.add_service("echo", target)
        office.add_service("review", target, ["group:leads"])
        self.address = cluster.allocate_address()
        cluster.start()
        wait_until_voting(office, self.paris, *others)
        self.apply_changes(self.paris)
        wait_for_echo(self.address)

    def apply_changes(self, office):
        office.run("group", "add", "leads", "home-17")
        apply_policy(office, format_forward("node:home-17", self.address))

    def list_leads(self):
        report = json.loads(self.office.run("group", "list", "leads", "--json").stdout)
        return [member for group in report["groups"] for member in group["members"]]

    def assert_changes_apply(self):
        wait_until(lambda: self.list_leads() == ["home-17"], "the addition applies")
        wait_until(lambda: "signed by paris" not in self.home.run("policy", "show").stderr,
                   "another office has signed the policy")
        assert open_stream(self.home, "review.london").stdout == "ping"
        assert get_policy_state(self.home)["problems"] == []
        wait_for_echo(self.address)


@pytest.fixture
def start_mesh(cluster, office, home, start_server):
    return lambda *other_names: Mesh(cluster, office, home, start_server(echo), other_names)


def retire_paris(office, *options):
    office.run("ca", "retire", "--dir", office.cluster.ca_directory, "paris", *options,
               expected_code=None)


def test_revocation_needs_a_retirement_and_awaits_the_adoption(office, start_mesh):
    mesh = start_mesh("rome")
    error = revoke(office, "paris", expected_code=1).stderr
    assert "1 group addition(s) and the policy" in error and "ca retire" in error
    assert "not a retired" in revoke(office, "paris", "--keep-changes", expected_code=1).stderr
    with connect(mesh.address) as connection:
        assert_echoes(connection)
        retire_paris(office)
        revoke(office, "paris")
        assert mesh.list_leads() == ["home-17"]
        mesh.assert_changes_apply()
        assert_echoes(connection)


@pytest.mark.parametrize("is_offline", [False, True], ids=["online", "offline"])
def test_changes_are_adopted_once_the_revocation_has_restored_the_quorum(office, start_mesh,
                                                                         tmp_path, is_offline):
    mesh = start_mesh()
    mesh.paris.stop(signal.SIGKILL)
    with connect(mesh.address) as connection:
        assert_echoes(connection)
        if is_offline:
            path = tmp_path / "paris.revocation"
            retire_paris(office, "--out", path)
            office.run("ca", "publish", path, expected_code=None)
            revoke(office, "paris", "--out", path, "--keep-changes")
            office.run("ca", "publish", path)
        else:
            retire_paris(office)
            revoke(office, "paris")
        mesh.assert_changes_apply()
        assert_echoes(connection)


def test_nothing_is_adopted_from_an_office_that_is_declared_stolen(office, home, start_mesh):
    mesh = start_mesh()
    # The retirement comes second, as it does if the name is issued again.
    assert "also ends" in revoke(office, "paris", "--revoke-homes").stderr
    retire_paris(office)
    revoke(office, "paris")
    office.run("group", "add", "other", "home-17")
    wait_until(lambda: get_policy_state(home)["problems"], "the policy is suspended")
    assert mesh.list_leads() == []


@pytest.mark.parametrize("is_offline", [False, True], ids=["online", "offline"])
def test_declaration_of_theft_ends_a_queued_adoption_and_is_final(office, home, start_mesh,
                                                                  tmp_path, is_offline):
    mesh = start_mesh()
    mesh.paris.stop(signal.SIGKILL)
    state_path = office.state_directory / "revocations.state"
    previous_size = state_path.stat().st_size
    with ThreadPoolExecutor(max_workers=1) as pool:
        # The command waits for paris for as long as the adoption waits for a quorum.
        pool.submit(retire_paris, office)
        wait_until(lambda: state_path.stat().st_size > previous_size, "the retirement is stored")
        # The revocation restores that quorum.
        if is_offline:
            revoke(office, "paris", "--out", tmp_path / "file", "--revoke-homes")
            office.run("ca", "publish", tmp_path / "file", "--revoke-homes")
        else:
            revoke(office, "paris", "--revoke-homes")
    office.run("group", "add", "other", "home-17")
    assert mesh.list_leads() == []
    wait_until(lambda: get_policy_state(home)["problems"], "the policy is suspended")

    path = office.cluster.ca_directory / "revoked" / "paris"
    size = path.stat().st_size
    assert "earlier" in revoke(office, "paris", "--keep-changes", expected_code=1).stderr
    revoke(office, "paris")
    # The extension `keeps_changes` would lengthen it.
    assert path.stat().st_size == size


def test_repetition_at_another_office_outlasts_the_first_office(office, start_mesh):
    mesh = start_mesh()
    mesh.apply_changes(office)
    revoke(office, "paris", "--revoke-homes")
    mesh.assert_changes_apply()


def test_each_office_signs_a_repeated_addition_once(office, start_mesh):
    mesh = start_mesh()

    def is_addition_stored(node):
        path = office.state_directory / "revocations.state"
        previous_size = path.stat().st_size
        node.run("group", "add", "leads", "home-17")
        return path.stat().st_size > previous_size

    nodes = (office, mesh.paris) * 2
    assert list(map(is_addition_stored, nodes)) == [True, False, False, False]
    # The removal outranks both earlier signatures.
    office.run("group", "remove", "leads", "home-17")
    assert list(map(is_addition_stored, nodes)) == [True, True, False, False]
    apply_policy(office, format_forward("node:home-17", mesh.address))
    revoke(office, "paris")
    mesh.assert_changes_apply()


def test_concurrent_repetitions_do_not_conflict(office, start_mesh):
    mesh = start_mesh()
    policy_path = write_policy(office, format_forward("node:home-17", mesh.address))
    with ThreadPoolExecutor(max_workers=4) as pool:
        for command in (("group", "add", "leads", "home-17"), ("policy", "apply", policy_path)):
            futures = [pool.submit(node.run, *command) for node in (office, mesh.paris) * 6]
            for future in futures:
                future.result()
    assert mesh.list_leads() == ["home-17"]


def test_removal_outranks_an_addition_that_awaits_adoption(office, start_mesh):
    mesh = start_mesh()
    mesh.paris.stop(signal.SIGKILL)
    office.stop()
    office.start(waits_until_ready=False)
    retire_paris(office)
    revoke(office, "paris", expected_code=None)
    office.run("group", "remove", "leads", "home-17")
    wait_until(lambda: "signed by london" in mesh.home.run("policy", "show").stderr,
               "london has adopted the policy")
    assert mesh.list_leads() == []


@pytest.mark.parametrize("option", ["--keep-changes", "--revoke-homes"])
def test_retired_office_with_unknown_homes_keeps_its_changes_unless_stolen(office, start_mesh,
                                                                           option):
    mesh = start_mesh("rome")
    for node in office.cluster.nodes:
        if node.name in ("paris", "rome"):
            node.stop(signal.SIGKILL)
    retire_paris(office)
    error = revoke(office, "paris", expected_code=1).stderr
    assert "unknown number" in error and option in error
    revoke(office, "paris", option, expected_code=None)
    revoke(office, "rome", "--revoke-homes")
    office.run("force-ready")
    if option == "--revoke-homes":
        wait_until(lambda: get_policy_state(mesh.home)["problems"], "the policy is suspended")
        office.run("group", "add", "other", "home-17")
        assert mesh.list_leads() == []
    else:
        mesh.assert_changes_apply()


def test_command_that_timed_out_at_a_paused_office_does_not_undo_a_later_one(office, start_mesh):
    mesh = start_mesh("rome")
    mesh.paris.send_signal(signal.SIGSTOP)
    with vantage.Client(mesh.paris.socket_path) as client:
        for command, request in (("apply_policy", {"document": ""}),
                                 ("change_group", {"member": "home-17", "group": "leads"})):
            with pytest.raises(vantage.VantageError, match="timed out"):
                client.call(command, request, timeout=0.2)
    wait_until(lambda: office.run("ca", "invite", expected_code=None).returncode == 0, "a quorum")
    office.run("group", "add", "leads", "home-17", expected_code=None)
    version = apply_policy(office, format_forward("node:home-17", mesh.address))["version"]
    mesh.paris.send_signal(signal.SIGCONT)
    # These entries follow whatever paris has decided for the two commands.
    for _ in range(3):
        wait_until(lambda: mesh.paris.run("ca", "invite", expected_code=None).returncode == 0,
                   "paris commits")
    assert json.loads(mesh.paris.run("policy", "show", "--json").stdout)["version"] == version
    assert mesh.list_leads() == ["home-17"]


def test_two_of_three_offices_commit_after_the_revocation_of_a_fourth(cluster, office):
    paris, tokyo, rome = (cluster.add_node(name, "office") for name in ("paris", "tokyo", "rome"))
    cluster.start()
    wait_until_voting(*cluster.nodes)
    tokyo.stop()
    assert "Revoked" in revoke(office, "rome", expected_code=1).stdout
    wait_until(lambda: office.run("ca", "invite", expected_code=None).returncode == 0,
               "london and paris have a quorum")


@pytest.mark.parametrize("office_count", [3, 5])
def test_log_continues_after_consecutive_revocations_of_most_voters(cluster, office, office_count):
    others = [cluster.add_node(f"office-{index}", "office") for index in range(1, office_count)]
    cluster.start()
    wait_until_voting(office, *others)
    for node in others[:office_count // 2 + 1]:
        revoke(office, node.name)
    wait_until(lambda: office.run("ca", "invite", expected_code=None).returncode == 0,
               "the remaining offices have a quorum")
