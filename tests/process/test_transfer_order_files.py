"""The files that order transfers exist wherever they are needed, and no backup revives a put."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

import pytest
from cluster import wait_until
from disks import create_ext4_disk, requires_loop_devices
from known_bugs import check_promise, mark_known_bug
from shares import (LARGE_SIZE, TREE_STAGING_NAME, WITHOUT_CAPABILITIES, Transfer, add_share,
                    requires_root, write_random_file, write_texts)
from test_transfer_order import (prepare_sources, resume_command, start_refused_command,
                                 start_refused_put)


def assert_downloads_take_turns(download):
    write_random_file(download.source / "asset", LARGE_SIZE)
    write_texts(download.source_directory, {"second/asset": "second", "third/asset": "third"})
    download.destination.mkdir()
    with download.start_paused(1_000_000, "--quiet", paths=["game/asset", "game"]) as command:
        download.wait_for_partial_file()
        with download.start_waiting("second/asset", "game") as process:
            process.send_signal(signal.SIGSTOP)
            command.finish()
            with download.start_waiting("third/asset", "game"):
                assert resume_command(process)[0] == 0
    assert (download.destination / "asset").read_text() == "third"


@pytest.fixture
def download(home, share, tmp_path, monkeypatch):
    """A get whose destination contains the cache directory, as a home directory does."""
    transfer = Transfer("get", home, share, tmp_path / "local", WITHOUT_CAPABILITIES)
    monkeypatch.setenv("XDG_CACHE_HOME", str(transfer.destination / ".cache"))
    return transfer


def test_downloads_into_a_home_directory_take_turns(download):
    assert_downloads_take_turns(download)


@requires_root
def test_daemon_replaces_the_ticket_file_of_another_user(home, download):
    home.stop()
    path = home.state_directory / "vantage.sock.download-order"
    path.touch(0o640)
    os.chown(path, 1500, 1500)
    home.start(WITHOUT_CAPABILITIES)
    assert_downloads_take_turns(download)


def test_downloads_take_turns_after_the_ticket_file_was_deleted(home, download):
    (home.state_directory / "vantage.sock.download-order").unlink()
    assert_downloads_take_turns(download)


def test_waiting_get_fails_if_the_ticket_file_is_deleted(office, home, share, tmp_path):
    sources = prepare_sources(office, tmp_path)
    write_texts(share, {"build/file": "earlier", "game/file": "old"})
    with start_refused_command(office, office, "get", "london:builds/build",
                               share / "game") as process:
        (office.state_directory / "vantage.sock.download-order").unlink()
        home.run("put", sources / "second", "london:builds/game")
        exit_code, stderr = resume_command(process)
    assert (share / "game/file").read_text() == "second"
    assert exit_code == 1 and "was deleted while the transfer waited" in stderr


def create_snapshot(path, backup_path):
    """Keeps the inode, and returns the content that a rollback restores."""
    os.link(path, backup_path)
    return path.read_bytes()


@pytest.mark.parametrize("name, create_backup", [
    ("upload-queue", shutil.copy2), ("upload-queue", os.link), ("upload-history", os.link),
    ("upload-history", create_snapshot)])
def test_restored_file_does_not_revive_a_superseded_put(office, home, share, tmp_path, name,
                                                        create_backup):
    upload = Transfer("put", home, share, tmp_path / "local")
    write_texts(upload.source_directory, {"first/file": "first", "second/file": "second"})

    def supersede_and_restore(process):
        snapshot_content = create_backup(office.state_directory / name, tmp_path / "backup")
        office.stop(signal.SIGKILL)
        office.start()
        upload.run("second", "game")
        office.stop(signal.SIGKILL)
        (tmp_path / "backup").replace(office.state_directory / name)
        if create_backup is create_snapshot:
            (office.state_directory / name).write_bytes(snapshot_content)
        office.start()
        stderr = resume_command(process)[1]
        assert (share / "game/file").read_text() == "second"
        assert "another transfer has written" in stderr

    if name == "upload-history":
        with start_refused_put(office, home, upload.source_directory / "first", "game") as process:
            supersede_and_restore(process)
        return
    write_random_file(upload.source / "asset", LARGE_SIZE)
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        with upload.start_waiting("first", "game") as process:
            process.send_signal(signal.SIGSTOP)
            # After its next interval the server waits for the paused command's answer.
            time.sleep(1.5)
            command.finish()
            supersede_and_restore(process)


@requires_root
def test_linked_history_of_an_earlier_boot_does_not_hide_a_put(office, home, share, tmp_path):
    upload = Transfer("put", home, share, tmp_path / "local")
    write_texts(upload.source_directory, {"first/file": "first", "second/file": "second"})
    history_path = office.state_directory / "upload-history"
    write_texts(tmp_path, {"boot_id": "earlier"})
    office.stop()
    office.start(["unshare", "--mount", "sh", "-c",
                  'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"',
                  tmp_path / "boot_id"])
    upload.run("first", "other")
    office.stop()
    os.link(history_path, tmp_path / "backup")
    office.start()
    with start_refused_put(office, home, upload.source_directory / "first", "game") as process:
        upload.run("second", "game")
        office.stop(signal.SIGKILL)
        (tmp_path / "backup").replace(history_path)
        office.start()
        resume_command(process)
    assert (share / "game/file").read_text() == "second"


def test_waiting_transfer_does_not_follow_a_symlink_to_a_later_one(office, transfer):
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    write_texts(transfer.source_directory, {"first": "first", "second": "second"})
    write_texts(transfer.destination_directory, {"next/file": "old"})
    latest = transfer.destination_directory / "latest"
    latest.symlink_to("game")
    with transfer.start_paused(1_000_000, "--quiet") as command:
        transfer.wait_for_partial_file()
        with transfer.start_waiting("first", "latest/file") as process:
            process.send_signal(signal.SIGSTOP)
            # After its next interval the server waits for the paused command's answer.
            time.sleep(1.5)
            command.finish()
            latest.unlink()
            latest.symlink_to("next")
            transfer.run("second", "latest/file")
            office.stop(signal.SIGKILL)
            office.start()
            exit_code, stderr = resume_command(process)
    assert (latest / "file").read_text() == "second"
    assert exit_code == 1 and ("was moved" in stderr or "another transfer has written" in stderr)


@requires_loop_devices
def test_read_only_history_does_not_hide_a_later_put(office, home, share, tmp_path):
    write_texts(tmp_path, {"first/file": "first", "second/file": "second"})
    history = office.state_directory / "upload-history"
    with start_refused_put(office, home, tmp_path / "first", "game") as process:
        with create_bind_mount(history, history, "bind,ro"):
            later = home.run("put", tmp_path / "second", "london:builds/game", expected_code=1)
        office.stop(signal.SIGKILL)
        office.start()
        assert resume_command(process)[0] == 0
    assert "cannot record the order of transfers" in later.stderr
    assert (share / "game/file").read_text() == "first"


def test_only_a_waiting_put_follows_a_symlink_that_the_earlier_one_creates(transfer):
    write_random_file(transfer.source / "plugins-2/asset", LARGE_SIZE)
    (transfer.source / "plugins").symlink_to("plugins-2")
    write_texts(transfer.destination, {"old": "old"})
    write_texts(transfer.source_directory, {"extra": "extra"})
    with transfer.start_paused(1_000_000, "--quiet") as command:
        transfer.wait_for_partial_file()
        with transfer.start_waiting("extra", "game/plugins/") as process:
            command.finish()
            if transfer.operation == "get":
                exit_code, stderr = resume_command(process)
                assert exit_code == 1 and "was moved" in stderr
                assert not (transfer.destination / "plugins/extra").exists()
                transfer.run("extra", "game/plugins/")
    assert (transfer.destination / "plugins-2/extra").read_text() == "extra"


@requires_loop_devices
def test_frozen_state_disk_blocks_no_download_outside_the_shares(cluster, office, home, tmp_path):
    share = write_texts(add_share(office, tmp_path / "share"), {"game": "game"})
    add_share(home, tmp_path / "home-share")
    with create_ext4_disk(tmp_path) as disk:
        home.config["state_dir"] = str(shutil.copytree(home.state_directory, disk / "state"))
        cluster.start()
        subprocess.run(["/sbin/fsfreeze", "--freeze", disk], check=True)
        try:
            Transfer("get", home, share, tmp_path / "local").run(options=["--retry-timeout=0"])
        finally:
            subprocess.run(["/sbin/fsfreeze", "--unfreeze", disk], check=True)
            home.stop(signal.SIGKILL)


@contextlib.contextmanager
def create_bind_mount(source, mount_point, options="bind"):
    subprocess.run(["mount", "-o", options, source, mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


@requires_loop_devices
@pytest.mark.parametrize("is_mount_point_in_share", [True, False])
def test_refused_put_does_not_undo_a_get_through_a_bind_mount(office, home, share, tmp_path,
                                                              is_mount_point_in_share):
    sources = prepare_sources(office, tmp_path)
    # The path outside the share sorts first, so both transfers are ordered by it.
    paths = [share.parent / "0-project", share / "project"]
    for path in paths:
        path.mkdir()
    write_texts(share, {"second": "second"})
    with create_bind_mount(*(paths if is_mount_point_in_share else reversed(paths))), \
            start_refused_put(office, home, sources / "first/file", "project/file") as process:
        office.run("get", "london:builds/second", share / "project/file")
        exit_code, stderr = resume_command(process)
        assert (share / "project/file").read_text() == "second"
    assert exit_code == 1 and "another transfer has written" in stderr


@requires_loop_devices
@pytest.mark.parametrize("operation", ["put", "get"])
def test_read_only_history_leaves_no_incomplete_tree(office, share, tmp_path, operation):
    sources = prepare_sources(office, tmp_path)
    write_texts(share, {"game/file": "file"})
    paths = {"put": [sources / "first", "london:builds/new"],
             "get": ["london:builds/game", share / "new"]}[operation]
    history = office.state_directory / "upload-history"
    office.run(operation, *paths)
    shutil.rmtree(share / "new")
    with create_bind_mount(history, history, "bind,ro"):
        result = office.run(operation, *paths, expected_code=1)
    assert "cannot record the order of transfers" in result.stderr
    assert not (share / "new").exists()
    office.run(operation, *paths)


@pytest.mark.parametrize("is_symlink_new", [False, True])
def test_waiting_get_does_not_follow_a_symlink_to_a_later_deletion(home, share, tmp_path,
                                                                   is_symlink_new):
    download = Transfer("get", home, share, tmp_path / "local")
    write_random_file(download.source / "asset", LARGE_SIZE)
    write_texts(share, {"first": "first", "second/other": "second"})
    write_texts(download.destination_directory, {"game/old/file": "old", "next/file": "old"})
    latest = download.destination / "latest"
    if not is_symlink_new:
        latest.symlink_to("old")
    with download.start_paused(1_000_000, "--quiet") as command:
        download.wait_for_partial_file()
        with download.start_waiting("first", "game/latest/file") as process:
            process.send_signal(signal.SIGSTOP)
            command.finish()
            latest.unlink(missing_ok=True)
            latest.symlink_to("../next")
            download.run("second", "next", options=["--delete"])
            exit_code, stderr = resume_command(process)
    assert not (latest / "file").exists()
    assert exit_code == 1 and "was moved" in stderr


@pytest.fixture
def mounted_share(share):
    """A share in which the trees "assets" and "game" both contain the directory "data"."""
    for name in ("assets", "game"):
        (share / name / "data").mkdir(parents=True)
    with create_bind_mount(share / "assets/data", share / "game/data"):
        yield write_texts(share, {"second/data/file": "second"})


@requires_loop_devices
@pytest.mark.parametrize("operation", ["put", "get"])
@pytest.mark.parametrize("paths", [("second/data/file", "game/data/"), ("second", "assets")])
def test_refused_tree_does_not_undo_a_transfer_below_its_bind_mount(office, home, mounted_share,
                                                                    tmp_path, operation, paths):
    sources = write_texts(prepare_sources(office, tmp_path), {"first/data/file": "first"})
    with start_refused_put(office, home, sources / "first", "game") as process:
        Transfer(operation, office, mounted_share, mounted_share).run(*paths)
        exit_code, stderr = resume_command(process)
    assert (mounted_share / "game/data/file").read_text() == "second"
    assert exit_code == 1 and "another transfer has written" in stderr


@requires_loop_devices
@pytest.mark.parametrize("first_path, second_path", [("game", "assets"), ("assets", "game")])
def test_trees_that_share_a_bind_mount_take_turns(home, mounted_share, first_path, second_path):
    download = Transfer("get", home, mounted_share, mounted_share)
    write_random_file(mounted_share / "first/data/file", LARGE_SIZE)
    with download.start_paused(1_000_000, "--quiet", paths=["first", first_path]) as command:
        wait_until((mounted_share / first_path / TREE_STAGING_NAME).exists, "the tree is locked")
        with download.start_waiting("second", second_path):
            command.finish()
    assert (mounted_share / "game/data/file").read_text() == "second"


@requires_loop_devices
@pytest.mark.parametrize("layout", ["excluded", "read_only", "hidden"])
def test_trees_without_a_common_writable_directory_do_not_wait(home, share, tmp_path, layout):
    upload = Transfer("put", home, share, tmp_path / "local")
    write_random_file(upload.source / "asset", LARGE_SIZE)
    for path in ("sdk", "game/sdk", "archive/sdk"):
        (share / path).mkdir(parents=True)
    mounts = ([("game", "archive"), ("sdk", "game")] if layout == "hidden" else
              [("sdk", "game/sdk"), ("sdk", "archive/sdk")])
    options = ["--exclude=/sdk"] if layout == "excluded" else []
    with contextlib.ExitStack() as stack:
        for source, path in mounts:
            stack.enter_context(create_bind_mount(
                share / source, share / path, "bind,private" + ",ro" * (layout == "read_only")))
        with upload.start_paused(1_000_000, "--quiet", *options) as command:
            upload.wait_for_partial_file()
            upload.run("game", "archive", options=["--retry-timeout=0", *options])
            command.finish()


@requires_loop_devices
@pytest.mark.parametrize("put_path", ["", "/data/file"])
def test_transfers_keep_their_order_through_a_mount_of_a_private_directory(office, home, tmp_path,
                                                                           put_path):
    share = add_share(office, tmp_path / "share")
    private = write_texts(tmp_path / "private", {"game/data/file": "old"})
    make_private(private)
    office.start(WITHOUT_CAPABILITIES)
    home.start()
    sources = write_texts(prepare_sources(office, tmp_path), {"game/data/file": "put"})
    write_texts(share, {"build/data/file": "get", "game/data/hidden": ""})
    write_random_file(share / "build/asset", LARGE_SIZE)
    download, path = Transfer("get", office, share, private), f"game{put_path}"
    with create_bind_mount(private / "game/data", share / "game/data"):
        with download.start_paused(1_000_000, "--quiet", paths=["build", "game"]) as command:
            download.wait_for_partial_file()
            with Transfer("put", home, share, sources).start_waiting(path, path):
                command.finish()
        assert (share / "game/data/file").read_text() == "put"
        with start_refused_put(office, home, sources / path, path) as process:
            download.run("build", "game")
            assert resume_command(process)[0] == 1
        assert (share / "game/data/file").read_text() == "get"


def make_private(directory):
    os.chown(directory, 1500, 1500)
    directory.chmod(0o700)


@pytest.fixture
def private_transfers(office, home, share, tmp_path):
    """A put, and a get whose user reaches only the put's subdirectory "data", by a bind mount."""
    upload = Transfer("put", home, share, prepare_sources(office, tmp_path))
    download = Transfer("get", office, share, tmp_path / "work", WITHOUT_CAPABILITIES)
    write_random_file(upload.source / "data/file", LARGE_SIZE)
    make_private(write_texts(share, {"file": "get", "build/file": "get", "game/data/file": "old"}))
    (tmp_path / "work/data").mkdir()
    with create_bind_mount(share / "game/data", tmp_path / "work/data"):
        yield upload, download


@requires_loop_devices
@pytest.mark.parametrize("has_ticket_file", [True, False])
def test_get_waits_for_a_put_in_a_share_that_it_cannot_search(private_transfers, office, share,
                                                              has_ticket_file):
    upload, download = private_transfers
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        if not has_ticket_file:
            (office.state_directory / "vantage.sock.download-order").unlink()
        for paths in [("file", "data/file"), ("build", "data/new"), ("build", "../work")]:
            assert "another transfer is writing" in download.run_failing(
                *paths, options=["--retry-timeout=0"])
        download.run("file", "file")
        command.finish()
        download.run("file", "data/file")
    assert os.listdir(share / "game/data") == ["file"]
    assert (share / "game/data/file").read_text() == "get"


@requires_loop_devices
@pytest.mark.parametrize("path, is_overlapping", [("data/file", True), ("file", False)])
def test_get_cancels_an_interrupted_put_in_a_share_that_it_cannot_search(private_transfers, office,
                                                                         path, is_overlapping):
    upload, download = private_transfers
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        office.stop()
        office.start()
        download.run("file", path)
        stderr = command.finish(expected_code=int(is_overlapping))[1]
    assert ("another transfer has written" in stderr) == is_overlapping
    assert (download.destination_directory / path).read_text() == "get"


@requires_loop_devices
@mark_known_bug("a path that the daemon cannot search counts without a comparison of inodes")
def test_hidden_mount_in_a_private_directory_cancels_no_put(office, home, tmp_path):
    share = write_texts(add_share(office, tmp_path / "share"), {"game/file": "old"})
    private = write_texts(tmp_path / "private", {"game/file": "old", "other/file": "old"})
    make_private(private)
    office.start(WITHOUT_CAPABILITIES)
    home.start()
    sources = prepare_sources(office, tmp_path)
    with create_bind_mount(private / "game", share / "game", "bind,private"), \
            create_bind_mount(private / "other", private / "game", "bind,private"), \
            start_refused_put(office, home, sources / "first", "game") as process:
        office.run("get", "london:builds/game/file", private / "game/file")
        check_promise("another transfer has written" not in resume_command(process)[1], "it failed")


@requires_loop_devices
def test_deletion_of_a_listed_file_through_an_inner_mount_is_an_error(transfer):
    for root in (transfer.source, transfer.destination):
        (write_texts(root, {"assets/map": "map"}) / "cache").mkdir()
    with create_bind_mount(transfer.destination / "assets", transfer.destination / "cache"):
        assert "changed during the transfer" in transfer.run_failing(options=["--delete"])
    assert (transfer.destination / TREE_STAGING_NAME).exists()
    transfer.run()
    transfer.assert_copied()
