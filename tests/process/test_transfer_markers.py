"""A tree's marker covers what an unfinished transfer has changed, and nothing else."""

import os
import signal
import stat
import struct
from concurrent.futures import ThreadPoolExecutor

from known_bugs import check_promise, mark_known_bug
from shares import (TREE_STAGING_NAME, Transfer, requires_root, wait_for_unlock, write_build,
                    write_texts)
from test_transfer_order import start_command


def test_new_subdirectory_of_an_interrupted_tree_is_a_source(home, share, tmp_path):
    upload, download = (Transfer(name, home, share, tmp_path / name) for name in ("put", "get"))
    write_build(upload.source / "shots/first")
    with upload.start_paused(1_000_000, "--quiet") as command:
        while not list(upload.destination.glob("shots/first/*")):
            command.advance(200_000)
    wait_for_unlock(upload.destination)
    write_texts(upload.source_directory, {"second/frame": "frame"})
    upload.run("second", "game/shots/")
    assert download.run("game/shots/second", "second")["file_count"] == 1
    for path in ("game/shots", "game/shots/first"):
        assert "is incomplete" in download.run_failing(path)


def test_recreated_extra_file_does_not_keep_the_marker(transfer):
    write_texts(transfer.source, {"asset": "asset"})
    write_texts(transfer.destination, {"log": ""})
    with ThreadPoolExecutor() as executor:
        result = executor.submit(transfer.run, options=["--delete"])
        while not result.done():
            (transfer.destination / "log").touch()
    assert result.result()["extra_paths"] == ["log"]
    assert not (transfer.destination / TREE_STAGING_NAME).exists()


def test_unchanged_read_only_directory_never_becomes_writable(unprivileged_transfer):
    transfer = unprivileged_transfer
    write_texts(transfer.source, dict.fromkeys(["same/a", "written/a", "deleted/a"], "old"))
    for directory in transfer.source.iterdir():
        directory.chmod(0o555)
    transfer.run()
    change_time = (transfer.destination / "same").stat().st_ctime_ns
    write_texts(transfer.source, {"written/a": "new"})
    (transfer.source / "deleted").chmod(0o755)
    (transfer.source / "deleted/a").unlink()
    transfer.run(options=["--delete"])
    transfer.assert_copied()
    assert (transfer.destination / "same").stat().st_ctime_ns == change_time


def test_tree_with_half_changed_modes_is_no_source(home, share, tmp_path):
    upload, download = (Transfer(name, home, share, tmp_path / "local") for name in ("put", "get"))
    for root in (download.source, download.destination):
        write_texts(root, dict.fromkeys(map(str, range(3000)), ""))
    for path in download.source.iterdir():
        path.chmod(0o755)
    paths = list(download.destination.iterdir())
    with start_command(home, *download.get_arguments(), "--quiet") as process:
        while process.poll() is None and not paths[0].stat().st_mode & stat.S_IXUSR:
            pass
        process.send_signal(signal.SIGKILL)
    if len({path.stat().st_mode for path in paths}) > 1:
        assert "is incomplete" in upload.run_failing("game", "copy")
    download.run()
    download.assert_copied()


def test_log_of_an_intact_tree_does_not_mark_it_later(transfer):
    write_texts(transfer.source, {"addon": "new"})
    write_texts(transfer.destination, {"asset": "old", f"{TREE_STAGING_NAME}/intact": "",
                                       f"{TREE_STAGING_NAME}/changes": "\0/other\0asset\0"})
    transfer.run()
    assert not (transfer.destination / TREE_STAGING_NAME).exists()


@requires_root
def test_new_modes_mark_a_setgid_tree_with_a_default_acl(unprivileged_transfer):
    transfer = unprivileged_transfer
    os.chown(write_texts(transfer.destination, {"tool": "same", "engine": "old"}), 0, 23456)
    transfer.destination.chmod(0o2770)
    # user::rwx, group::rwx, other::---
    os.setxattr(transfer.destination, "system.posix_acl_default",
                struct.pack("<I" + "HHi" * 3, 2, 1, 7, -1, 4, 7, -1, 32, 0, -1))
    os.mkfifo(write_texts(transfer.source, {"tool": "same"}) / "engine")
    (transfer.source / "tool").chmod(0o755)
    transfer.run_failing()
    assert (transfer.destination / TREE_STAGING_NAME / "committed").exists()


@mark_known_bug("new times and directory modes do not mark a tree")
def test_failed_transfer_that_changed_a_directorys_mode_marks_the_tree(transfer):
    write_texts(transfer.destination, {"bin/tool": "same", "engine": "old"})
    os.mkfifo(write_texts(transfer.source, {"bin/tool": "same"}) / "engine")
    (transfer.source / "bin").chmod(0o555)
    transfer.run_failing()
    assert stat.S_IMODE((transfer.destination / "bin").stat().st_mode) == 0o555
    check_promise((transfer.destination / TREE_STAGING_NAME).exists(), "the mixture is unmarked")
