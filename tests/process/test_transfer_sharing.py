"""Trees that other users, containers or links reach too."""

import os
import shutil
import signal
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from cluster import TIMEOUT, wait_until
from disks import requires_loop_devices
from known_bugs import check_promise, mark_known_bug
from shares import (LARGE_SIZE, STAGING_PATTERN, TREE_STAGING_NAME, WITHOUT_CAPABILITIES, Transfer,
                    describe_tree, requires_root, wait_for_unlock, write_random_file, write_texts)
from test_transfer_order import prepare_sources, resume_command, start_refused_put
from test_transfer_order_files import create_bind_mount, make_private


def test_transfer_to_a_linked_copy_does_not_write_the_originals_file(transfer):
    write_texts(transfer.destination, {"asset": "old"})
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    write_texts(transfer.source_directory, {"beta/asset": "beta"})
    with transfer.start_paused(LARGE_SIZE // 2, "--quiet") as command:
        transfer.wait_for_partial_file()
        subprocess.check_call(["cp", "-al", "game", "beta"], cwd=transfer.destination_directory)
        command.finish()
    transfer.run("beta", "beta")
    transfer.assert_copied()


def test_transfer_to_a_linked_copy_keeps_the_originals_change_log(transfer):
    write_texts(transfer.source, {"asset": "new"})
    write_texts(transfer.destination, {"asset": "old", f"{TREE_STAGING_NAME}/intact": ""})
    original = write_texts(transfer.destination_directory / "stable" / TREE_STAGING_NAME,
                           {"changes": "data/asset\0"})
    os.link(original / "changes", transfer.destination / TREE_STAGING_NAME / "changes")
    transfer.run()
    assert (original / "changes").read_text() == "data/asset\0"


@mark_known_bug("a new link count sets the change time, like a write")
def test_removal_of_another_hard_link_does_not_fail_a_transfer(home, share, tmp_path):
    download = Transfer("get", home, share, tmp_path / "local")
    os.link(write_random_file(download.source / "asset", LARGE_SIZE), share / "link")
    with download.start_paused(1_000_000, "--quiet") as command:
        (share / "link").unlink()
        command.remove_limit()
        stderr = command.process.communicate(timeout=TIMEOUT)[1]
    check_promise("changed during the transfer" not in stderr, stderr)
    download.assert_copied()


def test_delete_removes_the_partial_data_of_a_lone_file(transfer):
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    with transfer.start_paused(LARGE_SIZE // 2, paths=["game/asset", "game/"]):
        transfer.wait_for_partial_file()
    wait_for_unlock(transfer.destination)
    (transfer.source / "asset").unlink()
    transfer.run()
    assert list(transfer.destination.glob(STAGING_PATTERN))
    transfer.run(options=["--delete"])
    transfer.assert_copied()


@requires_root
def test_lone_file_needs_no_read_permission_for_its_owner(unprivileged_transfer):
    transfer = unprivileged_transfer
    os.chown(write_random_file(transfer.source, 100), 1500, 1500)
    transfer.source.chmod(0o044)
    for _ in range(2):
        transfer.run()
        transfer.assert_copied()


@requires_root
def test_third_users_marker_in_a_public_directory_covers_what_it_can_write(transfer):
    write_texts(transfer.source, {"theirs/a": "", "ours/a": ""})
    write_texts(transfer.source / TREE_STAGING_NAME, {"changes": "theirs/a\0ours/a\0"})
    transfer.source.chmod(stat.S_ISVTX | 0o777)
    for name in ("theirs", TREE_STAGING_NAME):
        os.chown(transfer.source / name, 1500, 1500)
    for path in ("game", "game/theirs"):
        assert "is incomplete" in transfer.run_failing(path)
    transfer.run("game/ours")


@pytest.fixture
def create_container_transfer(office, share, tmp_path):
    """Its mount namespace has the share's "game/data" as a volume, and no other path to that."""
    write_texts(share, {"note": "later", "game/data/asset": "old"})
    write_random_file(prepare_sources(office, tmp_path) / "game/data/asset", LARGE_SIZE)
    wrapper = ["unshare", "--mount", "sh", "-c",
               'mount --bind "$0/game/data" "$1" && mount -t tmpfs none "$0" && shift && exec "$@"',
               share, tmp_path / "volume"]
    return lambda operation: Transfer(operation, office, share, tmp_path / "volume", wrapper)


@requires_loop_devices
@pytest.mark.parametrize("operation", ["put", pytest.param("get", marks=mark_known_bug(
    "the daemon does not know which gets are running"))])
def test_get_in_a_container_waits_for_a_transfer_around_its_volume(
        create_container_transfer, office, share, tmp_path, operation):
    shutil.copytree(tmp_path / "local/game", share / "build")
    outer, download = Transfer(operation, office, share, share), create_container_transfer("get")
    with outer.start_paused(LARGE_SIZE // 2, "--quiet", paths=["build", "game"]) as command:
        with download.start_paused(0, "--retry-timeout=0", paths=["note", "note"]) as later:
            later.remove_limit()
            stderr = later.process.communicate(timeout=TIMEOUT)[1]
        check_promise(later.process.returncode != 0, "the get passed the running transfer")
        assert "another transfer is writing" in stderr
        command.finish()
    download.run("note", "note")
    assert describe_tree(share / "game/data/note") == describe_tree(share / "note")


@requires_loop_devices
@pytest.mark.parametrize("keeps_history", [True, pytest.param(False, marks=mark_known_bug(
    "only the history shows a get in a container"))])
def test_get_in_a_container_cancels_an_interrupted_put(create_container_transfer, office, home,
                                                       share, tmp_path, keeps_history):
    upload = Transfer("put", home, share, tmp_path / "local")
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        office.stop()
        office.start()
        create_container_transfer("get").run("note", "asset")
        if not keeps_history:
            office.stop(signal.SIGKILL)
            (office.state_directory / "upload-history").unlink()
            office.start()
        command.remove_limit()
        stderr = command.process.communicate(timeout=TIMEOUT)[1]
    check_promise((share / "game/data/asset").read_bytes() == b"later", "the earlier put won")
    assert command.process.returncode == 1 and "another transfer has written" in stderr


@requires_loop_devices
@mark_known_bug("a tree's marker is only in its root")
@pytest.mark.parametrize("is_container", [True, False])
def test_mounted_part_of_an_incomplete_tree_is_no_source(create_container_transfer, office, share,
                                                         tmp_path, is_container):
    write_texts(share / "game" / TREE_STAGING_NAME, {"changes": "data/asset\0"})
    make_private(share)
    upload = (create_container_transfer("put") if is_container else
              Transfer("put", office, share, tmp_path / "volume", WITHOUT_CAPABILITIES))
    with create_bind_mount(share / "game/data", tmp_path / "volume"), \
            upload.start_paused(0, paths=[".", "copy"]) as command:
        command.remove_limit()
        stderr = command.process.communicate(timeout=TIMEOUT)[1]
    check_promise(command.process.returncode != 0, "the partial directory was sent")
    assert "is incomplete" in stderr


@pytest.fixture
def symlink_upload(office, home, share, tmp_path):
    """A put that replaces the symlink "game/shots", which leaves its tree."""
    write_texts(share, {"storage/file": "old", "game/asset": "old"})
    (share / "game/shots").symlink_to("../storage")
    upload = Transfer("put", home, share, prepare_sources(office, tmp_path))
    write_random_file(write_texts(upload.source, {"new/file": "first"}) / "asset", LARGE_SIZE)
    (upload.source / "shots").symlink_to("new")
    return upload


def test_put_through_a_symlink_waits_for_the_tree_that_contains_it(symlink_upload, share):
    with symlink_upload.start_paused(1_000_000, "--quiet") as command, \
            symlink_upload.start_waiting("second/file", "game/shots/file"):
        command.finish()
    assert (share / "game/shots/file").read_text() == "second"


@mark_known_bug("the history has only the path without symlinks")
def test_refused_put_keeps_a_symlink_that_a_later_one_used(symlink_upload, office, home, share):
    with start_refused_put(office, home, symlink_upload.source, "game") as process:
        symlink_upload.run("second/file", "game/shots/file")
        resume_command(process)
    check_promise((share / "game/shots/file").read_text() == "second", "the path has reverted")


@requires_loop_devices
@pytest.mark.parametrize("is_in_share", [True, pytest.param(False, marks=mark_known_bug(
    "the daemon keeps no history outside its writable shares"))])
def test_get_without_a_ticket_file_does_not_undo_a_later_one(office, share, tmp_path, is_in_share):
    prepare_sources(office, tmp_path)
    write_random_file(write_texts(share, {"second": "second", "third": "third"}) / "first",
                      LARGE_SIZE)
    directory = share if is_in_share else tmp_path / "local"
    # This user has its own cache, and may not read the daemon's file.
    make_private(write_texts(tmp_path, {"private": ""}) / "private")
    wrapper = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"',
               tmp_path / "private", office.state_directory / "vantage.sock.download-order",
               "env", f"XDG_CACHE_HOME={tmp_path}/other-cache", *WITHOUT_CAPABILITIES]
    download, other = (Transfer("get", office, share, directory, each) for each in ([], wrapper))
    with download.start_paused(LARGE_SIZE // 2, paths=["first", "file"]) as command, \
            other.start_waiting("second", "file") as process:
        process.send_signal(signal.SIGSTOP)
        command.finish()
        time.sleep(0.6)
        download.run("third", "file")
        exit_code, stderr = resume_command(process)
    check_promise((directory / "file").read_text() == "third", "the earlier get won")
    assert exit_code == 1 and "a later transfer has written" in stderr


def test_put_resumes_after_a_get_that_excludes_its_tree(office, home, share, tmp_path):
    upload = Transfer("put", home, share, prepare_sources(office, tmp_path))
    write_random_file(upload.source / "asset", LARGE_SIZE)
    write_texts(share, {"build/note": "note"})
    with upload.start_paused(1_000_000, "--quiet", paths=["game", "project/game"]) as command:
        upload.wait_for_partial_file()
        Transfer("get", office, share, share).run("build", "project", options=["--exclude=/game"])
        command.disconnect()
        command.finish()
    assert describe_tree(share / "project/game") == describe_tree(upload.source)


@requires_loop_devices
@mark_known_bug("a get in a container holds its lock while it waits")
def test_get_in_a_container_waits_for_an_earlier_waiting_put(create_container_transfer, home, share,
                                                             tmp_path):
    upload = Transfer("put", home, share, tmp_path / "local")
    with upload.start_paused(1_000_000, "--quiet") as command, \
            upload.start_waiting("second/file", "game/data/asset") as waiting_put, \
            create_container_transfer("get").start_paused(0, paths=["note", "asset"]) as download:
        download.remove_limit()
        assert any("another transfer is writing" in line for line in download.process.stderr)
        command.finish()
        download.finish()
        stderr = resume_command(waiting_put)[1]
    check_promise("another transfer has written" not in stderr, stderr)
    assert (share / "game/data/asset").read_text() == "later"


@requires_loop_devices
def test_get_in_a_volume_with_the_hosts_path_is_not_undone(office, home, share, tmp_path):
    write_texts(share, {"note": "later", "game/data/asset": "old"})
    upload = Transfer("put", home, share, prepare_sources(office, tmp_path))
    write_random_file(upload.source / "data/asset", LARGE_SIZE)
    (tmp_path / "volume").mkdir()
    script = ('mount --bind "$0/game/data" "$1" && mount -t tmpfs none "$0" && '
              'mkdir -p "$0/game/data" && mount --move "$1" "$0/game/data" && shift && exec "$@"')
    download = Transfer("get", office, share, share / "game/data",
                        ["unshare", "--mount", "sh", "-c", script, share, tmp_path / "volume"])
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        assert "another transfer is writing" in download.run_failing(
            "note", "asset", options=["--retry-timeout=0"])
        office.stop(signal.SIGKILL)
        office.start()
        download.run("note", "asset")
        assert "another transfer has written" in command.finish(expected_code=1)[1]
    assert (share / "game/data/asset").read_text() == "later"


@requires_loop_devices
@mark_known_bug("the history has only the path that the get could reach")
def test_resumed_put_does_not_undo_a_get_through_a_removed_mount(office, home, share, tmp_path):
    upload = Transfer("put", home, share, prepare_sources(office, tmp_path))
    download = Transfer("get", office, share, tmp_path / "work", WITHOUT_CAPABILITIES)
    write_random_file(upload.source / "data/asset", LARGE_SIZE)
    make_private(write_texts(share, {"note": "later", "game/data/asset": "old"}))
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        office.stop(signal.SIGKILL)
        office.start()
        with create_bind_mount(share / "game/data", tmp_path / "work"):
            download.run("note", "asset")
        command.remove_limit()
        command.process.communicate(timeout=TIMEOUT)
    check_promise((share / "game/data/asset").read_bytes() == b"later", "the earlier put won")


@mark_known_bug("a get is compared with the put's start, not with its turn")
def test_put_that_followed_a_simultaneous_get_resumes(office, home, share, tmp_path):
    upload = Transfer("put", home, share, prepare_sources(office, tmp_path))
    write_random_file(upload.source / "asset", LARGE_SIZE)
    write_texts(share, {"note": "note", "game/asset": "old"})
    with upload.start_paused(0, "--quiet") as command:
        command.wait_for_connection()
        Transfer("get", office, share, share).run("note", "game/")
        command.set_allowance(1_000_000)
        wait_until(lambda: command.passed_byte_count >= 1_000_000 or command.process.poll(),
                   "the put writes or has failed")
        if command.process.returncode:
            pytest.skip("the two transfers started over 0.5 s apart")
        command.disconnect()
        command.remove_limit()
        stderr = command.process.communicate(timeout=TIMEOUT)[1]
    check_promise("another transfer has written" not in stderr, stderr)
    assert command.process.returncode == 0


@mark_known_bug("a running put loses its turn when its server restarts", is_deterministic=False)
def test_waiting_get_does_not_cancel_a_put_at_a_restart(office, home, share, tmp_path):
    upload = Transfer("put", home, share, prepare_sources(office, tmp_path))
    write_random_file(upload.source / "asset", LARGE_SIZE)
    write_texts(share, {"note": "note", "game/asset": "old"})
    with upload.start_paused(1_000_000, "--quiet") as command, ThreadPoolExecutor() as executor:
        download = executor.submit(Transfer("get", office, share, share).run, "note", "game/")
        wait([download], timeout=1)
        office.stop(signal.SIGKILL)
        office.start()
        wait([download], timeout=5)
        command.remove_limit()
        error_output = command.process.communicate(timeout=TIMEOUT)[1]
    check_promise("cannot continue" not in error_output, error_output)
    assert command.process.returncode == 0, error_output
