"""Revocations that coincide with other changes."""

import itertools
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from bench.mesh import Mesh as EmulatedMesh
from bench.network import EmulatedNetwork
from cluster import TIMEOUT, VANTAGE, wait_until
from emulation import make_node, make_path, make_scenario, requires_emulator
from members import inspect_name, open_stream, revoke, wait_until_voting
from policies import get_policy_state
from servers import echo
from test_confirmed_changes import Mesh, retire_paris


@contextmanager
def pause_node(node):
    node.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        node.process.send_signal(signal.SIGCONT)


def is_policy_adopted(node):
    return "signed by london" in node.run("policy", "show", expected_code=None).stderr


def has_dependent_changes(office, name):
    report = inspect_name(office, name)
    return report["dependent_addition_count"] > 0 or report["dependent_policy"]


def start_publication(pool, office, path):
    """The command waits for the other offices after `office` has stored `path`."""
    pool.submit(office.run, "ca", "publish", path, "--revoke-homes", expected_code=None)


@pytest.mark.parametrize("is_signed_first", [False, True], ids=["retired_first", "signed_first"])
def test_adoption_in_progress_ends_with_the_declaration_of_theft(cluster, office, home,
                                                                 start_server, tmp_path,
                                                                 is_signed_first):
    mesh = Mesh(cluster, office, home, start_server(echo), ["rome"])
    rome = next(node for node in cluster.nodes if node.name == "rome")
    retirement, revocation = tmp_path / "retirement", tmp_path / "revocation"
    if is_signed_first:
        revoke(office, "paris", "--out", revocation, "--revoke-homes")
    retire_paris(office, "--out", retirement)
    if not is_signed_first:
        revoke(office, "paris", "--out", revocation, "--revoke-homes")
    mesh.paris.stop(signal.SIGKILL)
    with ThreadPoolExecutor() as pool:
        # london starts the adoption. It reads rome's answer only after rome has the revocation.
        with pause_node(rome):
            state_path = office.state_directory / "revocations.state"
            previous_size = state_path.stat().st_size
            start_publication(pool, office, retirement)
            wait_until(lambda: state_path.stat().st_size > previous_size, "london has stored it")
            # The adoption starts after a random delay with a mean of 200 ms.
            time.sleep(0.6)
            office.process.send_signal(signal.SIGSTOP)
        with pause_node(office):
            start_publication(pool, rome, revocation)
            wait_until(lambda: get_policy_state(rome)["problems"] or is_policy_adopted(rome),
                       "rome has suspended the policy")
            if is_policy_adopted(rome):
                pytest.skip("the adoption was committed before the revocation")
    # This commit follows that of the adoption.
    wait_until(
        lambda: office.run("group", "add", "other", "home-17", expected_code=None).returncode == 0,
        "the log commits a change")
    wait_until(lambda: mesh.list_leads() == [], "the addition has ended")
    wait_until(lambda: get_policy_state(home)["problems"], "the policy is suspended")
    for node in (office, home):
        node.stop()
        node.start()
    assert mesh.list_leads() == [] and get_policy_state(home)["problems"]
    assert "denied" in open_stream(home, "review.london").stderr
    # The office that has adopted them signs the repetitions anew.
    wait_until_voting(office, rome)
    mesh.apply_changes(office)
    mesh.assert_changes_apply()


@pytest.mark.parametrize("has_ending", [True, False], ids=["out_file", "ca_record"])
def test_publish_reports_whether_its_file_ends_the_adoptions(cluster, office, home, start_server,
                                                             tmp_path, has_ending):
    mesh = Mesh(cluster, office, home, start_server(echo), [])
    revoke(office, "paris", "--out", tmp_path / "file", "--revoke-homes")
    # Without a quorum, the changes still depend on paris.
    mesh.paris.stop(signal.SIGKILL)
    retire_paris(office)
    path = tmp_path / "file" if has_ending else cluster.ca_directory / "revoked/paris"
    warning = office.run("ca", "publish", path, "--revoke-homes").stderr
    assert f"adopted from paris {'ends too' if has_ending else 'stays'}" in warning


def test_ca_directory_records_the_ending_of_adoptions(cluster, office, home, start_server,
                                                      tmp_path):
    mesh = Mesh(cluster, office, home, start_server(echo), [])
    mesh.paris.stop(signal.SIGKILL)
    retire_paris(office)
    home.stop()
    backup = tmp_path / "backup"
    with pause_node(office):
        subprocess.run(["cp", "-a", office.state_directory, backup], check=True)
    assert "ends too" in revoke(office, "paris", "--revoke-homes").stderr
    # This replaces the record, although no change depends on paris now.
    revoke(office, "paris", "--revoke-homes")
    office.stop()
    shutil.rmtree(office.state_directory)
    backup.rename(office.state_directory)
    office.start(waits_until_ready=False)
    result = office.run("ca", "publish", cluster.ca_directory / "revoked/paris", "--revoke-homes",
                        expected_code=None)
    assert "adopted from paris ends too" in result.stderr


@pytest.mark.parametrize("is_offline", [False, True], ids=["online", "offline"])
def test_revocation_that_ends_no_change_keeps_the_adoptions(cluster, office, home, start_server,
                                                            tmp_path, is_offline):
    mesh = Mesh(cluster, office, home, start_server(echo), ["rome"])
    retire_paris(office)
    assert not has_dependent_changes(office, "paris")
    if is_offline:
        revoke(office, "paris", "--out", tmp_path / "file", "--revoke-homes")
        result = office.run("ca", "publish", tmp_path / "file", "--revoke-homes")
    else:
        result = revoke(office, "paris", "--revoke-homes")
    assert "also ends" not in result.stderr and "ends too" not in result.stderr
    mesh.assert_changes_apply()


def test_removal_waits_until_many_adoptions_have_spread(cluster, office, home, start_server):
    mesh = Mesh(cluster, office, home, start_server(echo), [])
    groups = [f"group-{index}" for index in range(40)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda group: mesh.paris.run("group", "add", group, "home-17"), groups))
    wait_until(lambda: not inspect_name(office, "paris")["spreading_changes"], "they have spread")
    with ThreadPoolExecutor() as pool:
        retirement = pool.submit(retire_paris, office)
        wait_until(lambda: inspect_name(office, "paris")["spreading_changes"], "they are adopted")
        revoke(office, "paris")
        assert not inspect_name(office, "paris")["spreading_changes"]
        retirement.result()


def test_retirement_warns_of_changes_that_are_not_adopted(cluster, office, home, start_server):
    Mesh(cluster, office, home, start_server(echo), []).paris.stop(signal.SIGKILL)
    result = office.run("ca", "retire", "--dir", cluster.ca_directory, "paris", expected_code=None)
    assert "have yet to adopt" in result.stderr


@pytest.mark.parametrize("is_offline", [False, True], ids=["online", "offline"])
def test_refused_revocation_can_be_signed_again_to_keep_the_changes(cluster, office, home,
                                                                    start_server, tmp_path,
                                                                    is_offline):
    mesh = Mesh(cluster, office, home, start_server(echo), [])
    path = tmp_path / "revocation"
    revoke(office, "paris", "--out", path, "--revoke-homes")
    assert "ca retire" in office.run("ca", "publish", path, expected_code=1).stderr
    assert "not a retired" in revoke(office, "paris", "--keep-changes", expected_code=1).stderr
    # The adoption then needs the revocation, which restores the quorum.
    mesh.paris.stop(signal.SIGKILL)
    retire_paris(office)
    if is_offline:
        revoke(office, "paris", "--out", path, "--keep-changes")
        office.run("ca", "publish", path)
    else:
        revoke(office, "paris", "--keep-changes")
    mesh.assert_changes_apply()


def test_published_declaration_of_theft_outranks_a_later_file(cluster, office, home, start_server,
                                                              tmp_path):
    mesh = Mesh(cluster, office, home, start_server(echo), [])
    path = tmp_path / "revocation"
    revoke(office, "paris", "--out", path, "--revoke-homes")
    office.run("ca", "publish", path, "--revoke-homes")
    retire_paris(office)
    assert "stay ended" in revoke(office, "paris", "--out", path, "--keep-changes").stderr
    office.run("ca", "publish", path)
    office.run("group", "add", "other", "home-17")
    assert mesh.list_leads() == [] and get_policy_state(home)["problems"]


@requires_emulator
def test_group_changes_commit_while_homes_are_revoked(tmp_path):
    offices = ["london", "paris", "rome"]
    scenario = make_scenario(
        tmp_path, *(make_node(name, "office") for name in offices), make_node("home"),
        *(make_path(*pair, 200) for pair in itertools.combinations([*offices, "home"], 2)))
    with EmulatedNetwork(scenario, tmp_path) as network:
        mesh = EmulatedMesh(network)
        subprocess.run([VANTAGE, "ca", "delegate", "--dir", mesh.ca_directory,
                        mesh.get_state_directory("rome")], check=True, timeout=TIMEOUT)
        mesh.start()
        is_finished = threading.Event()

        def run_command(node, *arguments):
            return subprocess.run(
                network.wrap_command(node, mesh.make_cli_command(node, *arguments)),
                capture_output=True, text=True, timeout=TIMEOUT, check=False)

        def revoke_homes(worker_index):
            # Spreads the revocations, so that each round trip contains one.
            time.sleep(0.1 * worker_index)
            for index in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
                run_command("london", "ca", "revoke", "--dir", mesh.ca_directory,
                            f"home-{worker_index}-{index}")

        def change_group(verb):
            return run_command("rome", "group", verb, "leads", "home")

        wait_until(lambda: change_group("add").returncode == 0, "the log commits a change")
        with ThreadPoolExecutor() as pool:
            futures = [pool.submit(revoke_homes, index) for index in range(6)]
            try:
                for verb in ("remove", "add") * 2:
                    error = change_group(verb).stderr
                    assert "no quorum" not in error
            finally:
                is_finished.set()
        for future in futures:
            future.result()
