"""A tree's marker covers what an unfinished transfer has changed, and nothing else."""

import os
import shutil
import signal
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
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


@pytest.mark.parametrize("field", ["st_mode", "st_mtime_ns"])
def test_tree_with_half_changed_attributes_is_no_source(home, share, tmp_path, field):
    upload, download = (Transfer(name, home, share, tmp_path / "local") for name in ("put", "get"))
    write_texts(download.source, dict.fromkeys(map(str, range(3000)), ""))
    shutil.copytree(download.source, download.destination)
    for path in download.source.iterdir():
        if field == "st_mode":
            path.chmod(0o755)
        else:
            os.utime(path, (1, 1))

    def is_changed(path):
        return getattr(path.stat(), field) == getattr((download.source / "0").stat(), field)

    paths = list(download.destination.iterdir())
    with start_command(home, *download.get_arguments(), "--quiet") as process:
        while process.poll() is None and not is_changed(paths[0]):
            pass
        process.send_signal(signal.SIGKILL)
    if len(set(map(is_changed, paths))) > 1:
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


def prepare_failing_entry(transfer):
    """Makes the trees equal, except that "engine" cannot be transferred."""
    write_texts(transfer.source, {"bin/tool": "same", "data/asset": "same", "engine": "old"})
    transfer.run()
    (transfer.source / "engine").unlink()
    os.mkfifo(transfer.source / "engine")


@pytest.mark.parametrize("path, attribute", [
    ("bin", "mode"), (".", "mode"), ("bin", "time"), ("bin/tool", "time"), (".", None)])
def test_failed_transfer_marks_the_tree_if_it_changed_an_attribute(transfer, path, attribute):
    prepare_failing_entry(transfer)
    if attribute == "mode":
        (transfer.source / path).chmod(0o555)
    elif attribute == "time":
        os.utime(transfer.source / path, (1, 1))
    transfer.run_failing()
    source, copy = ((root / path).stat() for root in (transfer.source, transfer.destination))
    assert (copy.st_mode, copy.st_mtime_ns) == (source.st_mode, source.st_mtime_ns)
    assert (transfer.destination / TREE_STAGING_NAME / "committed").exists() == bool(attribute)
    transfer.run(options=["--exclude=engine"])
    assert not (transfer.destination / TREE_STAGING_NAME).exists()


def test_new_time_marks_only_its_subtree_until_the_transfer_is_repeated(home, share, tmp_path):
    upload, download = (Transfer(name, home, share, tmp_path / name) for name in ("put", "get"))
    prepare_failing_entry(upload)
    os.utime(upload.source / "bin/tool", (1, 1))
    upload.run_failing()
    write_texts(upload.source_directory, {"addon/map": "map"})
    upload.run("addon", "game")
    download.run("game/data", "data")
    assert "is incomplete" in download.run_failing("game/bin")
    (upload.source / "bin/tool").unlink()
    upload.run(options=["--exclude=engine"])
    download.run()


@requires_root
def test_time_of_another_users_file_does_not_mark_the_tree(unprivileged_transfer):
    transfer = unprivileged_transfer
    prepare_failing_entry(transfer)
    os.chown(transfer.destination / "bin/tool", 1500, 1500)
    os.utime(transfer.source / "bin/tool", (1, 1))
    transfer.run_failing()
    assert not (transfer.destination / TREE_STAGING_NAME).exists()


def test_transfer_to_a_subdirectory_of_a_marked_tree_repairs_only_it(home, share, tmp_path):
    upload, download = (Transfer(name, home, share, tmp_path / name) for name in ("put", "get"))
    prepare_failing_entry(upload)
    write_texts(upload.source, dict.fromkeys(["bin/tool", "bin/extra", "bin2/a"], "new"))
    upload.run_failing()
    (upload.source / "bin/extra").unlink()
    assert 'deleted "extra"' in home.run(*upload.get_arguments("game/bin", "game/bin")).stderr
    assert "is incomplete" in download.run_failing("game/bin")
    assert "warning" not in home.run(*upload.get_arguments("game/bin", "game/bin"),
                                     "--delete").stderr
    assert download.run("game/bin")["file_count"] == 1
    for path in ("game", "game/bin2"):
        assert "is incomplete" in download.run_failing(path)


@requires_root
def test_transfer_to_a_subdirectory_keeps_another_users_change_log(transfer):
    staging = write_texts(transfer.destination / TREE_STAGING_NAME, {"changes": "bin/tool\0"})
    for path in (staging, staging / "changes"):
        os.chown(path, 1500, 1500)
    write_texts(transfer.source, {"tool": "new"})
    transfer.run("game", "game/bin")
    assert (staging / "changes").stat().st_uid == 1500
