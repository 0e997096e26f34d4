"""What a transfer's predecessor has committed is no conflict, however the two have met."""

import os
import signal
import time

import pytest
from cluster import TIMEOUT, wait_until
from disks import mount_directory, mount_tmpfs
from known_bugs import check_promise, mark_known_bug
from shares import (LARGE_SIZE, Transfer, read_texts, requires_root, write_random_file,
                    write_texts)


def patch_new_tree(transfer):
    """Returns the final text of a file in a new tree, and the stderr of the waiting transfer."""
    write_random_file(transfer.source / "large", LARGE_SIZE)
    write_texts(transfer.source, {"data/config": "build"})
    write_texts(transfer.source_directory, {"patch": "patch"})
    with transfer.start_staging() as command, \
            transfer.start_waiting("patch", "game/data/config") as process:
        command.finish()
        stderr = process.communicate(timeout=TIMEOUT)[1]
    return (transfer.destination / "data/config").read_text(), stderr


def test_transfer_that_waits_below_a_new_tree_replaces_its_file(transfer):
    text, stderr = patch_new_tree(transfer)
    assert text == "patch", stderr


@requires_root
def test_get_that_waits_below_a_new_tree_on_tmpfs_replaces_its_file(home, share, tmp_path):
    with mount_tmpfs(tmp_path / "disk", "64M") as disk:
        text, stderr = patch_new_tree(Transfer("get", home, share, disk))
    assert text == "patch", stderr


@requires_root
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="needs FUSE")
def test_get_that_waits_below_a_new_tree_on_fuse_replaces_its_file(home, share, tmp_path):
    (tmp_path / "lower").mkdir()
    with mount_directory(["bindfs", tmp_path / "lower"], tmp_path / "disk") as disk:
        text, stderr = patch_new_tree(Transfer("get", home, share, disk))
        assert not list(disk.rglob(".vantage-partial-*"))
    assert text == "patch", stderr


@requires_root
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="needs FUSE")
def test_get_on_fuse_removes_its_directory_after_a_reader_has_left(home, share, tmp_path):
    (tmp_path / "lower").mkdir()
    with mount_directory(["bindfs", tmp_path / "lower"], tmp_path / "disk") as disk:
        transfer = Transfer("get", home, share, disk)
        write_random_file(transfer.source / "large", LARGE_SIZE)
        with transfer.start_staging() as command:
            [directory] = (path.parent for path in disk.rglob(".vantage-partial-*/record"))
            with (directory / "other").open("w"):
                command.remove_limit()
                wait_until(lambda: not (directory / "other").exists(), "the removal has begun")
            command.finish()
        assert not list(disk.rglob(".vantage-partial-*"))


def test_transfer_that_arrives_during_a_commit_replaces_its_file(transfer):
    paths = [f"a/{index:04}" for index in range(2000)] + ["z/deep/config"]
    write_texts(transfer.destination, dict.fromkeys(paths, "old"))
    write_texts(transfer.source, dict.fromkeys(paths, "build"))
    write_texts(transfer.source_directory, {"patch/deep/config": "patch"})
    with transfer.start_paused(0, "--quiet") as first:
        first.remove_limit()
        deadline = time.monotonic() + 4 * TIMEOUT
        # The commit is shorter than the interval of wait_until().
        while (transfer.destination / paths[0]).read_text() == "old":
            assert time.monotonic() < deadline, "the commit has not begun"
        transfer.run("patch", "game/z")
        first.finish()
    assert (transfer.destination / paths[-1]).read_text() == "patch"


@mark_known_bug("T22: the commit of a get that has ended looks like an edit",
                is_deterministic=False)
def test_get_that_is_accepted_after_its_predecessor_has_ended_replaces_its_file(download):
    write_texts(download.destination, {"config": "old"})
    write_random_file(write_texts(download.source, {"config": "earlier"}) / "large", LARGE_SIZE)
    write_texts(download.source_directory, {"later/config": "later"})
    with download.start_staging() as earlier, \
            download.start_paused(0, "--quiet", paths=["later"]) as later:
        later.wait_for_connection()
        earlier.finish()
        stderr = later.finish(expected_code=None)[1]
    if later.process.returncode != 0:
        assert "conflict: " in stderr
        assert read_texts(download.destination) == read_texts(download.source)
        download.run("later")
    assert (download.destination / "config").read_text() == "later"
    check_promise(later.process.returncode == 0, stderr)


def run_put_that_loses_its_stream(upload, name, edit_destination=lambda: None):
    """Returns the stderr of a put of `name` that retries after another has replaced "config"."""
    write_random_file(upload.source / "config", LARGE_SIZE)
    write_texts(upload.source_directory, {f"later/{name}": "later"})
    with upload.start_staging() as first, upload.start_paused(0, paths=["later"]) as later:
        later.remove_limit()
        assert any("another transfer is writing" in line for line in later.process.stderr)
        later.process.send_signal(signal.SIGSTOP)
        later.disconnect()
        wait_until(lambda: len(list(upload.destination.glob(".*/record"))) == 1,
                   "the server has aborted the waiting put")
        edit_destination()
        first.finish()
        later.process.send_signal(signal.SIGCONT)
        return later.finish(expected_code=None)[1]


def test_put_that_loses_its_stream_while_it_waits_still_replaces_its_predecessor(upload):
    write_texts(upload.destination, {"config": "old"})
    stderr = run_put_that_loses_its_stream(upload, "config")
    assert read_texts(upload.destination) == {"config": "later"}, stderr


def test_put_that_loses_its_stream_replaces_a_hard_link_of_a_displaced_file(upload):
    write_texts(upload.destination, {"config": "old"})
    os.link(upload.destination / "config", upload.destination / "link")
    stderr = run_put_that_loses_its_stream(upload, "link")
    assert (upload.destination / "link").read_text() == "later", stderr


def test_hard_link_that_appears_during_a_lost_stream_is_a_conflict(upload):
    write_texts(upload.destination, {"config": "old"})
    stderr = run_put_that_loses_its_stream(
        upload, "link", lambda: os.link(upload.destination / "config", upload.destination / "link"))
    assert "conflict: " in stderr and (upload.destination / "link").read_text() == "old"


def test_waiting_transfer_replaces_a_hard_link_of_a_displaced_file(transfer):
    write_texts(transfer.destination, {"a": "old"})
    os.link(transfer.destination / "a", transfer.destination / "b")
    write_random_file(transfer.source / "a", LARGE_SIZE)
    write_texts(transfer.source_directory, {"later/b": "later"})
    with transfer.start_staging() as command, transfer.start_waiting("later"):
        command.finish()
    assert (transfer.destination / "b").read_text() == "later"


def test_waiting_transfer_replaces_a_hard_link_of_a_file_with_a_new_time(transfer):
    write_texts(transfer.destination, {"a": "old"})
    os.link(transfer.destination / "a", transfer.destination / "b")
    os.utime(write_texts(transfer.source, {"a": "old"}) / "a", (1, 1))
    write_random_file(transfer.source / "large", LARGE_SIZE)
    write_texts(transfer.source_directory, {"later/b": "later"})
    with transfer.start_staging() as command, transfer.start_waiting("later"):
        command.finish()
    assert (transfer.destination / "b").read_text() == "later"


@requires_root
def test_chmod_of_a_predecessors_file_on_tmpfs_is_a_conflict(home, share, tmp_path):
    with mount_tmpfs(tmp_path / "disk", "64M") as disk:
        download = Transfer("get", home, share, disk)
        write_texts(download.destination, {"key": "old"})
        write_random_file(write_texts(download.source, {"key": "new"}) / "large", LARGE_SIZE)
        write_texts(download.source_directory, {"later/key": "new"})
        with download.start_staging() as command, download.start_waiting("later") as process:
            process.send_signal(signal.SIGSTOP)
            command.finish()
            (download.destination / "key").chmod(0o400)
            process.send_signal(signal.SIGCONT)
            assert "conflict: " in process.communicate(timeout=TIMEOUT)[1]
        assert (download.destination / "key").stat().st_mode & 0o777 == 0o400
