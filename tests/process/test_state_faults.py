"""Membership with a state directory that is restored, moved, stalled or left behind."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from cluster import REPOSITORY, Node, format_address, run_vantage, wait_until
from members import (copy_disk, invite, is_ready_after_startup, join, open_stream,
                     restart_with_disk, revoke, wait_until_voting)
from servers import echo


@pytest.fixture
def birth_times(cluster):
    if int(subprocess.check_output(["stat", "--format=%W", cluster.directory])) == 0:
        pytest.skip("the file system has no birth times")


def copy_directory(source, destination, option):
    """Replaces `destination` with the result of `cp --recursive OPTION`."""
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "--recursive", option, source, destination], check=True)


def test_only_office_detects_a_restored_backup(cluster, office, birth_times):
    office.start()
    token = invite(office)
    revoke(office, "first")
    backup = copy_disk(office)
    join(cluster, token, "second")
    restart_with_disk(office, backup)
    assert not is_ready_after_startup(office)
    office.stop()
    office.start(waits_until_ready=False)
    assert "has not caught up" in join(cluster, token, "third", expected_code=1)[1]
    office.run("force-ready")
    revoke(office, "first")
    office.stop()
    office.start()
    assert office.get_status()["health"] == "ok"


@pytest.mark.parametrize("is_office_state_readable", [False, True])
def test_restore_of_the_office_state_does_not_hide_that_of_the_revocations(
        office, birth_times, is_office_state_readable):
    office.start()
    revoke(office, "first")
    backup = copy_disk(office)
    revoke(office, "second")
    if not is_office_state_readable:
        (office.state_directory / "office.state").write_bytes(b"")
    for name in ("revocations.state", "office.state"):
        office.stop()
        path = office.state_directory / name
        path.write_bytes(backup[name])
        office.start(waits_until_ready=False)
        assert not is_ready_after_startup(office)


def test_only_office_detects_a_restored_hard_link_backup(cluster, office, birth_times, tmp_path):
    office.start()
    revoke(office, "first")
    office.stop()
    copy_directory(office.state_directory, tmp_path / "backup", "--link")
    office.start()
    revoke(office, "second")
    office.stop()
    copy_directory(tmp_path / "backup", office.state_directory, "--link")
    office.start(waits_until_ready=False)
    assert not is_ready_after_startup(office)
    office.run("force-ready")
    assert b"first" in (office.state_directory / "revocations.state").read_bytes()


@pytest.mark.parametrize("keeps_directory", [False, True])
def test_hard_link_backup_is_detected_at_its_second_restore(cluster, office, birth_times, tmp_path,
                                                            keeps_directory):
    office.start()
    revoke(office, "first")
    office.stop()
    copy_directory(office.state_directory, tmp_path / "backup", "--link")
    restore_command = ["cp", "--remove-destination", "--archive", f"{tmp_path}/backup/.",
                       office.state_directory]
    subprocess.run(restore_command, check=True)
    office.start(waits_until_ready=False)
    office.run("force-ready")
    revoke(office, "second")
    office.stop()
    if not keeps_directory:
        shutil.rmtree(office.state_directory)
    subprocess.run([*restore_command, "--link"], check=True)
    office.start(waits_until_ready=False)
    assert not is_ready_after_startup(office)


@pytest.fixture
def only_office_of_0_2_0(cluster, birth_times):
    """Its files have the times that the daemon which wrote them would have left."""
    shutil.copytree(REPOSITORY / "tests/fixtures/only-office-0.2.0", cluster.directory,
                    copy_function=shutil.copy, dirs_exist_ok=True)
    cluster.nodes.append(Node(cluster, "london", []))
    # Unless it revokes a member, 0.2.0 keeps the copy of the file that `ca issue` wrote.
    os.utime(cluster.nodes[0].state_directory / "revocations.state", (0, 0))
    return cluster.nodes[0]


@pytest.mark.parametrize("copy_option", ["--archive", "--link"])
def test_only_office_detects_a_restored_backup_of_0_2_0(only_office_of_0_2_0, copy_option,
                                                        tmp_path):
    office = only_office_of_0_2_0
    copy_directory(office.state_directory, tmp_path / "backup", copy_option)
    office.start()
    revoke(office, "second")
    office.stop()
    copy_directory(tmp_path / "backup", office.state_directory, copy_option)
    office.start(waits_until_ready=False)
    assert not is_ready_after_startup(office)
    office.run("force-ready")
    assert b"contractor" in (office.state_directory / "revocations.state").read_bytes()


def test_backup_of_0_2_0_is_detected_when_it_overwrites_the_files(only_office_of_0_2_0, tmp_path):
    office = only_office_of_0_2_0
    copy_directory(office.state_directory, tmp_path / "backup", "--archive")
    office.start()
    office.stop()
    subprocess.run(["cp", "--archive", f"{tmp_path}/backup/.", office.state_directory], check=True)
    office.start(waits_until_ready=False)
    assert not is_ready_after_startup(office)


@pytest.mark.parametrize("copy_option", ["--archive", "--link"])
def test_offices_of_0_2_0_that_are_all_restored_do_not_trust_each_other(cluster, birth_times,
                                                                        copy_option, tmp_path):
    shutil.copytree(REPOSITORY / "tests/fixtures/membership-0.2.0", tmp_path / "backup")
    for name in ("london", "paris", "tokyo"):
        node = Node(cluster, name, [node.address for node in cluster.nodes[:1]])
        cluster.nodes.append(node)
        copy_directory(tmp_path / f"backup/{name}-state", node.state_directory, copy_option)
        node.start(waits_until_ready=False)
    assert not any(map(is_ready_after_startup, cluster.nodes))


@pytest.mark.parametrize("copy_option", ["--archive", "--link", "--no-preserve=timestamps"])
def test_office_from_a_restored_ca_waits_for_its_seeds(cluster, birth_times, copy_option, tmp_path):
    copy_directory(cluster.ca_directory, tmp_path / "backup", copy_option)
    london = cluster.add_node("london", "office")
    copy_directory(tmp_path / "backup", cluster.ca_directory, copy_option)
    paris = cluster.add_node("paris", "office")
    paris.start(waits_until_ready=False)
    assert not is_ready_after_startup(paris)
    london.start()
    paris.wait_until_ready()


def test_offices_from_a_restored_ca_do_not_make_each_other_ready(cluster, birth_times, tmp_path):
    copy_directory(cluster.ca_directory, tmp_path / "backup", "--archive")
    london = cluster.add_node("london", "office")
    copy_directory(tmp_path / "backup", cluster.ca_directory, "--archive")
    paris = cluster.add_node("paris", "office")
    tokyo = cluster.add_node("tokyo", "office", seeds=[london.address, paris.address])
    for node in (paris, tokyo):
        node.start(waits_until_ready=False)
    assert not any(map(is_ready_after_startup, (paris, tokyo)))
    london.start()
    wait_until_voting(*cluster.nodes)


@pytest.mark.parametrize("has_office_seed", [False, True])
def test_homes_without_a_lease_do_not_vouch_for_an_office_from_a_restored_ca(
        cluster, birth_times, tmp_path, has_office_seed):
    copy_directory(cluster.ca_directory, tmp_path / "backup", "--archive")
    london = cluster.add_node("london", "office")
    homes = [cluster.add_node(f"home-{index}") for index in range(3)]
    cluster.start()
    london.stop()
    time.sleep(11)  # A lease lasts for 10 s.
    copy_directory(tmp_path / "backup", cluster.ca_directory, "--archive")
    seeds = [node.address for node in (cluster.nodes if has_office_seed else homes)]
    paris = cluster.add_node("paris", "office", seeds=seeds)
    paris.start(waits_until_ready=False)
    assert not is_ready_after_startup(paris)
    london.start()
    paris.wait_until_ready()


@pytest.mark.parametrize("has_unknown_office", [False, True])
def test_restored_ca_replaces_the_only_office_beside_a_running_home(
        cluster, office, home, birth_times, tmp_path, has_unknown_office):
    copy_directory(cluster.ca_directory, tmp_path / "backup", "--archive")
    lost_offices = [office, *([cluster.add_node("rome", "office")] if has_unknown_office else [])]
    cluster.start()
    wait_until(lambda: home.get_status()["network"]["linked_office_count"] == len(lost_offices),
               "the home knows every office")
    for node in lost_offices:
        node.stop(signal.SIGKILL)
    shutil.rmtree(office.state_directory)
    copy_directory(tmp_path / "backup", cluster.ca_directory, "--archive")
    revoke(office, "london", "--out", tmp_path / "london.revocation", "--revoke-homes")
    london = cluster.add_node("london", "office", seeds=[home.address])
    paris = cluster.add_node("paris", "office", seeds=[london.address])
    for node in (london, paris):
        node.start(waits_until_ready=False)
    if has_unknown_office:
        wait_until(lambda: "has not heard" in home.get_status()["health"], "the lease has ended")
        time.sleep(4)  # A home without a lease sends its status every 2 s.
        assert not any(map(is_ready_after_startup, (london, paris)))
    else:
        wait_until_voting(london, paris)


def test_replacement_from_a_restored_ca_needs_only_a_majority(cluster, office, birth_times,
                                                              tmp_path):
    copy_directory(cluster.ca_directory, tmp_path / "backup", "--archive")
    copy_directory(tmp_path / "backup", cluster.ca_directory, "--archive")
    shutil.rmtree(office.state_directory)
    revoke(office, "london", "--out", tmp_path / "london.revocation", "--revoke-homes")
    london = cluster.add_node("london", "office")
    rome, paris = (cluster.add_node(name, "office", seeds=[london.address])
                   for name in ("rome", "paris"))
    london.config["seeds"] = [format_address(paris.address)]
    for node in (london, rome):
        node.start(waits_until_ready=False)
    wait_until(lambda: london.get_status()["network"]["linked_office_count"], "it knows rome")
    for node in (rome, london):
        node.stop()
    for node in (paris, london):
        node.start(waits_until_ready=False)
    wait_until_voting(london, paris)


def test_replacement_from_a_restored_ca_does_not_wait_for_a_stopped_home(cluster, office, home,
                                                                         birth_times, tmp_path):
    home.add_service("echo", cluster.allocate_address())
    cluster.start()
    copy_directory(cluster.ca_directory, tmp_path / "backup", "--archive")
    copy_directory(tmp_path / "backup", cluster.ca_directory, "--archive")
    office.stop(signal.SIGKILL)
    shutil.rmtree(office.state_directory)
    revoke(office, "london", "--out", tmp_path / "london.revocation", "--revoke-homes")
    london = cluster.add_node("london", "office", seeds=[home.address])
    london.start(waits_until_ready=False)
    wait_until(lambda: london.get_status()["links"], "it has a link to the home")
    home.stop(signal.SIGKILL)
    london.wait_until_ready()


def test_office_from_a_snapshot_of_the_ca_adopts_the_log_of_the_mesh(cluster, office):
    """A CA that is rolled back below the file system equals a new one, so paris founds a log."""
    office.start()
    join(cluster, invite(office), "first")
    revoke(office, "contractor")
    office.stop()
    for name in ("issued", "revoked"):
        shutil.rmtree(cluster.ca_directory / name)
    paris = cluster.add_node("paris", "office")
    paris.start()
    join(cluster, invite(paris, "--address", format_address(paris.address)), "second")
    office.start()
    wait_until(lambda: all(b"contractor" in copy_disk(node)["revocations.state"]
                           and {"first", "second"} <= set(node.run("members").stdout.split())
                           for node in (office, paris)), "each office knows both histories")


def test_ca_that_was_moved_founds_a_mesh_whose_seeds_answer(cluster, tmp_path):
    copy_directory(cluster.ca_directory, tmp_path / "backup", "--archive")
    copy_directory(tmp_path / "backup", cluster.ca_directory, "--archive")
    london, paris = (cluster.add_node(name, "office") for name in ("london", "paris"))
    london.config["seeds"] = [format_address(paris.address)]
    for node in cluster.nodes:
        node.start(waits_until_ready=False)
    wait_until_voting(london, paris)


def test_office_that_cannot_save_does_not_delay_joins(cluster, office, tmp_path):
    _, rome = (cluster.add_node(name, "office") for name in ("paris", "rome"))
    cluster.start()
    wait_until_voting(*cluster.nodes)
    token = invite(office, "--uses", "3")
    rome.state_directory.rename(tmp_path / "moved")

    def time_join(name):
        start_time = time.monotonic()
        join(cluster, token, name)
        return time.monotonic() - start_time

    # Waiting for rome would take a call's timeout.
    assert min(map(time_join, ["first", "second", "third"])) < 2.5


def test_repair_restores_the_revocation_of_a_signing_office(cluster, office):
    paris = cluster.add_node("paris", "office", ["--intermediate"])
    cluster.start()
    join(cluster, invite(paris), "intruder")
    paris.stop()
    revoke(office, "paris", "--revoke-homes")
    office.stop()
    (office.state_directory / "revocations.state").unlink()
    office.start(waits_until_ready=False)
    office.run("ca", "publish", cluster.ca_directory / "revoked/paris", expected_code=1)
    office.run("force-ready")
    assert b"paris" in (office.state_directory / "revocations.state").read_bytes()
    assert "intruder" not in office.run("members").stdout


def test_repair_revokes_an_office_after_a_restore_of_the_issued_directory(cluster, office):
    paris = cluster.add_node("paris", "office")
    issued_disk = copy_disk(paris)
    cluster.start()
    wait_until((paris.state_directory / "records.state").exists, "the records are saved")
    issued_disk |= copy_disk(paris, "records.state")
    office.stop()
    revoke(paris, "london", "--revoke-homes")
    restart_with_disk(paris, issued_disk)
    assert not is_ready_after_startup(paris)
    paris.run("ca", "publish", cluster.ca_directory / "revoked/london", expected_code=1)
    assert b"london" in (paris.state_directory / "revocations.state").read_bytes()


def test_restarted_office_knows_members_that_are_offline(cluster, office, home):
    cluster.start()
    wait_until(lambda: home.name in office.run("members").stdout, "the office knows the home")
    for node in (home, office):
        node.stop()
    (office.state_directory / "records.state").unlink(missing_ok=True)
    office.start()
    wait_until_voting(office)
    report = json.loads(office.run("members", "--json").stdout)
    assert report["complete"] and home.name in [member["name"] for member in report["members"]]
    assert "unreachable" in open_stream(office, f"echo.{home.name}").stderr
    assert "unknown_node" in open_stream(office, "echo.nobody").stderr
    restart_with_disk(office, copy_disk(office, "identity.key"))
    assert not json.loads(office.run("members", "--json").stdout)["complete"]
    assert "unreachable" in open_stream(office, f"echo.{home.name}").stderr


def test_other_signers_honour_the_token_of_an_office_with_damaged_invitations(cluster, office):
    for name in ("paris", "tokyo"):
        cluster.add_node(name, "office", ["--intermediate"])
    cluster.start()
    wait_until_voting(*cluster.nodes)
    token = invite(office)
    office.stop()
    (office.state_directory / "invitations.state").write_bytes(b"")
    office.start()
    join(cluster, token, "member")


def test_home_remembers_a_new_office_across_a_restart(cluster, office, home):
    cluster.start()
    wait_until((home.state_directory / "records.state").exists, "the home has saved its records")
    cluster.add_node("paris", "office").start()
    wait_until(lambda: home.get_status()["network"]["linked_office_count"] == 2, "it uses paris")
    for node in (office, home):
        node.stop()
    home.config["listen"] = format_address(cluster.allocate_address())
    home.start()


def test_moved_state_directory_fails_saves_until_it_is_back(cluster, office):
    office.config["socket"] = str(cluster.directory / "london.sock")
    office.start(waits_until_ready=False)
    moved = office.state_directory.rename(cluster.directory / "moved")
    (moved / "records.state").unlink(missing_ok=True)
    cluster.add_node("paris", "office").start()
    assert "london" in revoke(office, "home-17", expected_code=1).stderr
    moved.rename(office.state_directory)
    wait_until((office.state_directory / "records.state").exists, "the failed save is repeated")


def read_thread_files(process, name):
    return [path.read_text() for path in Path(f"/proc/{process.pid}/task").glob(f"*/{name}")]


def try_pause_between_requests(file_system, client):
    """No signal ends a thread whose request the FUSE server has read, so none may be pending."""
    file_system.send_signal(signal.SIGSTOP)
    wait_until(lambda: all(re.search("State:.[Tt] ", status)
                           for status in read_thread_files(file_system, "status")),
               "the FUSE server is stopped")
    # A running thread shows "0", and may be about to wait for its reply.
    if any(re.search("^0$|request_wait|fuse", channel)
           for channel in read_thread_files(client, "wchan")):
        file_system.send_signal(signal.SIGCONT)
        return False
    return True


@pytest.fixture
def stalled_disk(cluster, office, home, start_server):
    """Pauses the file system of the office's state directory, with a revocation left to save."""
    if os.geteuid() != 0 or not Path("/dev/fuse").exists():
        pytest.skip("needs FUSE")
    office.add_service("echo", start_server(echo))
    office.config["socket"] = str(cluster.directory / "london.sock")
    disk = office.state_directory.rename(cluster.directory / "disk")
    office.state_directory.mkdir()
    with subprocess.Popen(["bindfs", "-f", disk, office.state_directory]) as file_system:
        try:
            wait_until(office.state_directory.is_mount, "the file system is mounted")
            cluster.start()
            wait_until(lambda: try_pause_between_requests(file_system, office.process),
                       "the file system is paused")
            assert "london" in revoke(home, "contractor", expected_code=1).stderr
            yield
        finally:
            file_system.kill()
            subprocess.run(["umount", "--lazy", office.state_directory], check=True)


def test_revocation_does_not_block_an_office_with_a_stalled_disk(home, stalled_disk):
    assert open_stream(home).stdout == "ping"


def test_daemon_stops_with_a_stalled_state_disk(office, stalled_disk):
    office.send_signal(signal.SIGTERM)
    office.process.wait(15)
    assert office.stop() == 0
    assert "exiting without the last saves: the stop was blocked for 10 s" in office.read_log()


def test_joined_node_finds_the_mesh_although_its_seeds_are_wrong(cluster, office, home):
    office.start()
    (home.state_directory / "identity.key").unlink()
    home.config["seeds"] = [format_address(cluster.allocate_address())]
    home.write_config()
    home.run("join", invite(office), "--name", "member")
    home.start()


def test_join_writes_a_readable_configuration_with_any_umask(cluster, office):
    office.start()
    path = cluster.directory / "etc/vantage.toml"
    run_vantage("join", invite(office), "--name", "member", "--config", path, umask=0o077)
    assert (path.stat().st_mode & 0o777, path.parent.stat().st_mode & 0o777) == (0o644, 0o755)
