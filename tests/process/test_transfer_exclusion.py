"""Transfers to overlapping destinations take turns, and only a whole tree is a source."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import TIMEOUT, VANTAGE, wait_until
from disks import create_ext4_disk, mount_directory, requires_loop_devices
from shares import (LARGE_SIZE, TREE_STAGING_NAME, WITHOUT_CAPABILITIES, Transfer, add_share,
                    allow_group_access, describe_tree, make_user_wrapper, requires_root,
                    wait_for_unlock, write_build, write_random_file, write_texts)


@pytest.fixture
def create_transfer(home, share, tmp_path):
    return lambda operation, name: Transfer(operation, home, share, tmp_path / name)


def interrupt_after_first_file(upload, path, min_file_count=1):
    """Leaves part of the new tree at `path`."""
    directory = upload.destination_directory / path
    with upload.start_paused(1_000_000, "--quiet", paths=[path] * 2) as command:
        while len(list(directory.glob("[0-9]*"))) < min_file_count:
            command.advance(200_000)
    wait_for_unlock(directory)


@pytest.mark.parametrize("first_path, second_path, options, mode", [
    ("game/data", "game", ["--exclude", ".*"], 0o755),
    ("game/data/asset", "game", ["--exclude", ".*"], 0o755),
    ("game/data/asset", "game", [], 0o755),
    ("game", "game/data", [], 0o3775),
    ("game", "game/data/asset", [], 0o1777)])
def test_later_transfer_waits_whatever_the_patterns_and_modes(transfer, first_path, second_path,
                                                              options, mode):
    write_texts(transfer.destination, {"data/asset": "old"}).chmod(mode)
    write_random_file(transfer.source / "data/asset", LARGE_SIZE)
    write_texts(transfer.source_directory, {"later/game/data/asset": "later"})
    with transfer.start_paused(1_000_000, "--quiet", paths=[first_path] * 2) as command:
        transfer.wait_for_partial_file()
        with transfer.start_waiting(f"later/{second_path}", second_path, options=options):
            command.finish()
    assert (transfer.destination / "data/asset").read_text() == "later"


def test_resumed_tree_does_not_overwrite_a_file_whose_upload_began_meanwhile(create_transfer,
                                                                             office):
    tree, file = create_transfer("put", "tree"), create_transfer("put", "file")
    write_build(tree.source)
    path = f"game/{os.listdir(tree.source)[-1]}"
    write_random_file(file.source_directory / path, LARGE_SIZE)
    with tree.start_paused(2_000_000, "--quiet") as tree_command:
        tree.wait_for_partial_file()
        office.stop(signal.SIGKILL)
        office.start()
        with file.start_paused(3_000_000, "--quiet", paths=[path] * 2) as file_command:
            file.wait_for_partial_file(1_000_000)
            assert "another transfer has written" in tree_command.finish(expected_code=1)[1]
            assert not (tree.destination_directory / path).exists()
            file_command.finish()


@pytest.mark.parametrize("restarts_office", [False, True])
def test_waiting_uploads_run_in_the_order_of_their_arrival(create_transfer, office,
                                                           restarts_office):
    upload = create_transfer("put", "local")
    write_random_file(upload.source / "asset", LARGE_SIZE)
    with upload.start_paused(1_000_000, "--quiet") as command, contextlib.ExitStack() as stack:
        upload.wait_for_partial_file()
        for index in range(5):
            write_texts(upload.source_directory / str(index),
                        {str(name): str(index) for name in range(index, 5)})
            stack.enter_context(upload.start_waiting(str(index), "game"))
        if restarts_office:
            office.stop(signal.SIGKILL)
            office.start()
        command.finish()
    assert [(upload.destination / name).read_text() for name in "01234"] == list("01234")


@pytest.mark.parametrize("keeps_queue", [True, False])
def test_waiting_upload_that_missed_its_turn_does_not_undo_a_later_one(create_transfer, office,
                                                                       keeps_queue):
    upload = create_transfer("put", "local")
    write_random_file(upload.source, LARGE_SIZE)
    write_texts(upload.source_directory, {"second": "second", "third": "third"})
    with upload.start_paused(1_000_000, "--quiet"):
        upload.wait_for_partial_file()
        with upload.start_waiting("second", "game") as process:
            process.send_signal(signal.SIGSTOP)
            office.stop(signal.SIGKILL)
            if not keeps_queue:
                (office.state_directory / "upload-queue").write_bytes(b"damaged")
            office.start()
            upload.run("third", "game")
            office.stop(signal.SIGKILL)
            office.start()
            process.send_signal(signal.SIGCONT)
            assert process.wait(TIMEOUT) == 1
    assert upload.destination.read_text() == "third"


@requires_root
def test_lock_and_markers_of_another_user_are_visible(office, home, tmp_path, monkeypatch):
    share = add_share(office, tmp_path / "share")
    office.start(WITHOUT_CAPABILITIES)
    home.start()
    allow_group_access(home.state_directory)
    monkeypatch.setattr("shares.VANTAGE", shutil.copy(VANTAGE, tmp_path))
    write_texts(share / "game", {"asset": "old"}).chmod(0o2775)
    write_random_file(share / "new/asset", LARGE_SIZE)
    update = Transfer("get", home, share, share, make_user_wrapper(12345))
    download = Transfer("get", home, share, tmp_path / "local")
    upload = Transfer("put", home, share, write_texts(tmp_path / "notes", {"note": "note"}))
    with update.start_paused(1_000_000, "--quiet", "--delete", paths=["new", "game"]) as command:
        wait_until((share / "game" / TREE_STAGING_NAME).exists, "the update holds its lock")
        download.run()
        with upload.start_waiting("note", "game/"):
            command.finish()
    assert (download.destination / "asset").read_text() == "old"
    assert (share / "game/note").exists()


def test_staging_directory_never_appears_without_its_marker(transfer):
    write_texts(transfer.source, {"asset": "asset"})
    transfer.run()
    staging = transfer.destination / TREE_STAGING_NAME
    with ThreadPoolExecutor() as executor:
        runs = executor.submit(lambda: [transfer.run() for _ in range(30)])
        while not runs.done():
            with contextlib.suppress(FileNotFoundError), contextlib.ExitStack() as stack:
                descriptor = os.open(staging, os.O_RDONLY)
                stack.callback(os.close, descriptor)
                assert ("intact" in os.listdir(descriptor)
                        or not os.path.samestat(os.fstat(descriptor), staging.stat()))
        runs.result()


@pytest.mark.parametrize("path", ["game", "game/asset"])
def test_renamed_destination_is_an_error_and_stays_unchanged(transfer, path):
    write_texts(transfer.destination, {"asset": "old"})
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    with transfer.start_paused(1_000_000, "--quiet", paths=[path] * 2) as command:
        transfer.wait_for_partial_file()
        archive = transfer.destination.rename(transfer.destination_directory / "archive")
        assert "was moved or deleted" in command.finish(expected_code=1)[1]
    assert (archive / "asset").read_text() == "old"


@pytest.mark.parametrize("create", [os.mkfifo, os.mkdir])
def test_upload_with_a_failed_entry_leaves_the_tree_incomplete(create_transfer, create):
    upload, download = create_transfer("put", "local"), create_transfer("get", "copy")
    write_texts(upload.destination, {"asset": "old", "engine": "old"})
    create(write_texts(upload.source, {"asset": "new"}) / "engine")
    assert "1 entry failed" in upload.run_failing()
    assert "is incomplete" in download.run_failing()
    upload.run(options=["--exclude", "engine"])
    download.run()


@pytest.mark.parametrize("other_path, destination, options", [
    ("data/note", "game", ["--delete", "--exclude", "[0-9]*"]),
    ("note", "game", ["--delete", "--exclude", "[0-9]", "--exclude", "[0-9][0-9]"]),
    ("data/note", "game", []), ("note", "game/data", [])])
def test_only_replacing_its_files_completes_a_partial_tree(create_transfer, other_path,
                                                           destination, options):
    upload, download = create_transfer("put", "local"), create_transfer("get", "copy")
    write_build(upload.source / "data")
    interrupt_after_first_file(upload, "game/data")
    write_texts(upload.source_directory / "other", {other_path: "note"})
    upload.run("other", destination, options=options)
    assert "is incomplete" in download.run_failing("game/data")
    upload.run("game/data", "game/data")
    assert download.run("game/data")["file_count"] >= 30


def test_readers_wait_for_the_running_writer_of_a_subdirectory(create_transfer, home, share):
    upload, download = create_transfer("put", "local"), create_transfer("get", "copy")
    backup = Transfer("put", home, share, share)
    write_build(upload.source / "data")
    with upload.start_paused(1_000_000, "--quiet", paths=["game/data"] * 2) as command:
        upload.wait_for_partial_file()
        with download.start_waiting(), backup.start_waiting("game/data", "backup"):
            command.finish()
    for copy in (download.destination / "data", share / "backup"):
        assert describe_tree(copy) == describe_tree(upload.source / "data")


@pytest.mark.parametrize("is_renamed", [False, True])
def test_lone_file_continues_after_a_crash_in_its_commit(create_transfer, office, is_renamed):
    upload = create_transfer("put", "local")
    write_random_file(upload.source, 100_000)
    with upload.start_paused(20_000, "--quiet") as command:
        [staging] = upload.destination_directory.iterdir()
        command.drop_replies()
        deadline = time.monotonic() + TIMEOUT
        # The commit begins by changing the ownership, and takes a few milliseconds.
        while not upload.destination.exists() and (
                is_renamed or (staging / "owner").exists() != (staging / "committing").exists()):
            assert time.monotonic() < deadline
        office.stop(signal.SIGKILL)
        shutil.rmtree(office.state_directory / "transfer-cache")
        office.start()
        command.disconnect()
        command.finish()
    assert describe_tree(upload.destination) == describe_tree(upload.source)


@requires_loop_devices
def test_transfer_through_a_bind_mount_waits_for_the_tree_around_it(transfer):
    write_texts(transfer.destination, {"data/asset": "old"})
    write_random_file(transfer.source / "data/asset", LARGE_SIZE)
    write_texts(transfer.source_directory, {"asset": "later"})
    with (mount_directory(["mount", "--bind", transfer.destination / "data"],
                          transfer.destination_directory / "mount point"),
          transfer.start_paused(1_000_000, "--quiet") as command):
        transfer.wait_for_partial_file()
        with transfer.start_waiting("asset", "mount point/"):
            command.finish()
    assert (transfer.destination / "data/asset").read_text() == "later"


def test_transfer_that_only_waits_creates_nothing(transfer):
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    with transfer.start_paused(1_000_000, "--quiet") as command:
        transfer.wait_for_partial_file()
        transfer.run_failing("game", "game/new/symbols", options=["--retry-timeout=0"])
        command.finish()
    transfer.assert_copied()


def test_upload_that_changes_nothing_does_not_fail_a_download(create_transfer):
    upload, download = create_transfer("put", "local"), create_transfer("get", "copy")
    write_random_file(upload.source / "asset", 2 * LARGE_SIZE)
    (upload.source / "link").symlink_to("asset")
    upload.run()
    with download.start_paused(1_000_000, "--quiet") as command:
        upload.run()
        command.finish()
    download.assert_copied()


@pytest.mark.parametrize("create", [os.mkfifo, lambda path: path.symlink_to("/")])
def test_entry_that_no_transfer_carries_leaves_the_tree_whole(transfer, create):
    create(write_texts(transfer.source, {"asset": "old"}) / "special")
    assert "1 entry failed" in transfer.run_failing()
    assert os.listdir(transfer.destination) == ["asset"]
    create(transfer.destination / "special")
    write_texts(transfer.source, {"asset": "new"})
    assert "1 entry failed" in transfer.run_failing()
    assert sorted(os.listdir(transfer.destination)) == ["asset", "special"]


def test_failed_entry_leaves_only_untouched_subdirectories_readable(create_transfer):
    upload, download = create_transfer("put", "local"), create_transfer("get", "copy")
    write_texts(upload.destination, dict.fromkeys(
        ["data-2/asset", "data/engine", "pruned/deleted/asset", "pruned/deleted/kept/a.log"],
        "old"))
    os.mkfifo(write_texts(upload.source, {"data/new/sub/asset": "new"}) / "data/engine")
    (upload.source / "pruned").mkdir()
    upload.run_failing(options=["--delete", "--exclude", "data-2", "--exclude", "*.log"])
    for path in ("", "data", "data/new/sub", "pruned", "pruned/deleted"):
        assert "is incomplete" in download.run_failing(f"game/{path}")
    assert download.run("game/data-2")["file_count"] == 1


@pytest.mark.parametrize("is_excluded", [True, False])
def test_rerun_without_a_written_file_completes_the_tree(transfer, is_excluded):
    write_build(transfer.source)
    interrupt_after_first_file(transfer, "game", min_file_count=1 if is_excluded else 2)
    name = next(transfer.destination.glob("[0-9]*")).name
    if not is_excluded:
        (transfer.source / name).unlink()
    transfer.run(options=["--delete", "--exclude", name] if is_excluded else [])
    assert sorted(os.listdir(transfer.destination)) == sorted(map(str, range(30)))


def test_source_with_the_same_name_does_not_complete_a_partial_tree(create_transfer):
    upload, other = create_transfer("put", "local"), create_transfer("put", "other")
    write_build(upload.source)
    interrupt_after_first_file(upload, "game")
    write_texts(other.source, {"note": "note"})
    other.run(options=["--exclude", "[0-9]*"])
    assert "is incomplete" in create_transfer("get", "copy").run_failing()


def test_tree_with_a_failed_entry_is_not_updated_in_place(transfer):
    write_texts(transfer.destination, {"conflict/asset": "old"})
    write_build(write_texts(transfer.source, {"conflict": "file"}))
    transfer.run_failing()
    old_files = {path: describe_tree(path) for path in transfer.destination.glob("[0-9]*")}
    write_build(transfer.source)
    with transfer.start_paused(2_000_000, "--quiet", "--exclude", "conflict") as command:
        # Each pause exceeds the interval at which a new tree's files are published.
        for _ in range(4):
            time.sleep(0.3)
            command.advance(2_000_000)
        assert {path: describe_tree(path) for path in old_files} == old_files
        command.finish()


def test_symlink_that_replaces_a_partial_directory_completes_the_tree(create_transfer):
    upload, other = create_transfer("put", "local"), create_transfer("put", "other")
    write_texts(upload.destination, {"conflict": "old"})
    os.mkfifo(write_texts(upload.source, {"lib/engine": "first"}) / "conflict")
    upload.run_failing()
    (write_texts(other.source, {"lib64/engine": "second"}) / "lib").symlink_to("lib64")
    other.run(options=["--delete"])
    other.assert_copied()


def test_read_only_root_keeps_its_mode_during_an_update(unprivileged_transfer):
    transfer = unprivileged_transfer
    write_texts(transfer.destination, {"asset": "old"}).chmod(0o555)
    write_random_file(transfer.source / "asset", LARGE_SIZE).parent.chmod(0o555)
    with transfer.start_paused(1_000_000, "--quiet") as command:
        transfer.wait_for_partial_file()
        assert transfer.destination.stat().st_mode & 0o777 == 0o555
        command.finish()
    transfer.assert_copied()


def test_upload_into_its_own_source_fails_instead_of_waiting(home, share):
    upload = Transfer("put", home, share, share)
    write_texts(upload.source, {"asset": "asset"})
    assert "changed during the transfer" in upload.run_failing("game", "game/backup")


def test_absolute_paths_need_no_access_to_the_working_directory(home, share, tmp_path):
    write_texts(share, {"asset": "asset"})
    (tmp_path / "private").mkdir()
    home.run("get", "london:builds/asset", tmp_path / "copy", cwd=tmp_path / "private",
             wrapper=[*WITHOUT_CAPABILITIES, "sh", "-c", 'chmod 0 . && exec "$@"', "sh"])
    assert (tmp_path / "copy").read_text() == "asset"


@requires_loop_devices
@pytest.mark.parametrize("other_path", ["note", "levels/note"])
def test_unrelated_upload_does_not_complete_an_unfinished_deletion(
        office, home, tmp_path, other_path):
    with create_ext4_disk(tmp_path) as disk:
        add_share(office, disk)
        upload, other = (Transfer("put", home, disk, tmp_path / name) for name in ("a", "b"))
        download = Transfer("get", home, disk, tmp_path / "copy")
        office.start()
        home.start()
        write_texts(upload.destination, {"levels/1": "old", "levels/2": "old"})
        upload.source.mkdir()
        subprocess.run(["chattr", "+i", upload.destination / "levels/2"], check=True)
        assert "cannot delete" in upload.run_failing(options=["--delete"])
        subprocess.run(["chattr", "-i", upload.destination / "levels/2"], check=True)
        write_texts(other.source, {other_path: "note"})
        other.run()
        assert "is incomplete" in download.run_failing()
        other.run(options=["--delete"])
        download.run()


def test_other_tree_at_the_same_path_does_not_complete_a_partial_tree(create_transfer):
    upload = create_transfer("put", "local")
    write_build(upload.source)
    interrupt_after_first_file(upload, "game")
    shutil.rmtree(upload.source)
    write_texts(upload.source, {"note": "note"})
    upload.run()
    assert "is incomplete" in create_transfer("get", "copy").run_failing()


def test_directory_that_an_excluded_file_keeps_does_not_keep_the_marker(create_transfer):
    upload, other = create_transfer("put", "local"), create_transfer("put", "other")
    write_texts(upload.destination, dict.fromkeys(["engine", "plugin/a", "plugin/a.pdb"], "old"))
    os.mkfifo(write_texts(upload.source, {"asset": "first"}) / "engine")
    write_texts(other.source, {"asset": "second", "engine": "second"})
    upload.run_failing(options=["--delete", "--exclude", "*.pdb"])
    other.run(options=["--delete", "--exclude", "*.pdb"])
    assert not (upload.destination / TREE_STAGING_NAME).exists()


@pytest.mark.parametrize("name, paths, options, is_whole", [
    ("other", ["note"], [], False), ("other", ["note"], ["--exclude", "engine"], False),
    ("other", ["note"], ["--delete", "--exclude", "engine", "--exclude", "data"], False),
    ("other", ["note"], ["--delete"], True), ("other", ["engine", "new"], [], True),
    ("other", ["data/old"], [], True), ("local", [], ["--exclude", "engine"], True),
    ("local", ["note"], [], False)])
def test_finished_deletion_of_a_failed_upload_keeps_the_marker(create_transfer, name, paths,
                                                               options, is_whole):
    upload, later = create_transfer("put", "local"), create_transfer("put", name)
    download = create_transfer("get", "copy")
    write_texts(upload.destination, {"engine": "old", "data/old": "old"})
    upload.source.mkdir()
    os.mkfifo(upload.source / "engine")
    upload.run_failing(options=["--delete"])
    assert not (upload.destination / "data").exists()
    (upload.source / "engine").unlink()
    write_texts(later.source, dict.fromkeys(paths, "new"))
    # The second run reads the log that the first has rewritten.
    for _ in range(2):
        later.run(options=options)
        assert download.run() if is_whole else "is incomplete" in download.run_failing()


@pytest.mark.parametrize("only_deletes", [False, True])
def test_repeated_upload_clears_the_marker_despite_deletions_and_an_extra_file(create_transfer,
                                                                               only_deletes):
    upload, download = create_transfer("put", "local"), create_transfer("get", "copy")
    write_texts(upload.destination, dict.fromkeys(["data", "old-1", "old-2", "old-3"], "old"))
    write_texts(upload.source, {"game": "new"})
    if only_deletes:
        upload.run()
    os.mkfifo(upload.source / "data")
    upload.run_failing(options=["--delete"])
    assert "is incomplete" in download.run_failing()
    (upload.source / "data").unlink()
    write_texts(upload.source, {"data": "new"})
    write_texts(upload.destination, {"log": "extra"})
    upload.run()
    assert not (upload.destination / TREE_STAGING_NAME).exists()
    download.run()
    assert sorted(os.listdir(download.destination)) == ["data", "game", "log"]


def test_other_tree_at_the_same_path_does_not_complete_a_deletion(create_transfer):
    upload, download = create_transfer("put", "local"), create_transfer("get", "copy")
    write_texts(upload.source, dict.fromkeys(["license", "levels/1", "levels/2"], "same"))
    upload.run()
    write_texts(upload.destination, {"data": "old", "old": "old"})
    os.mkfifo(upload.source / "data")
    upload.run_failing(options=["--delete"])
    download.run("game/levels", "levels")
    (upload.source / "data").unlink()
    shutil.rmtree(upload.source / "levels")
    for _ in range(2):
        upload.run()
        assert "is incomplete" in download.run_failing()


@pytest.mark.parametrize("source", ["game", "other"])
def test_deletion_completes_a_directory_that_could_not_be_opened(unprivileged_transfer, source):
    transfer = unprivileged_transfer
    options = ["--delete", "--exclude", "*.pdb"]
    for name in ("game", "other"):
        (transfer.source_directory / name).mkdir()
    write_texts(transfer.destination, {"plugin/a": "old", "plugin/a.pdb": "old"})
    (transfer.destination / "plugin").chmod(0)
    transfer.run_failing(options=options)
    (transfer.destination / "plugin").chmod(0o755)
    transfer.run(source, "game", options=options)
    assert sorted(path.name for path in transfer.destination.rglob("*")) == ["a.pdb", "plugin"]
