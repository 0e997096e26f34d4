"""What a source only seems to lack is not deleted, and no commit goes to a lost location."""

import contextlib
import ctypes
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import TIMEOUT, Node, wait_until
from disks import create_disk, fill_disk, mount_directory, mount_tmpfs, requires_loop_devices
from known_bugs import check_promise, mark_known_bug
from shares import (LARGE_SIZE, WITHOUT_CAPABILITIES, Transfer, add_share, read_texts,
                    requires_root, restart_node, write_random_file, write_texts)
from sources import move_symlink, start_accepted_get, unmount_temporarily, write_sparse_file

FIRST_BUILD = {"a": "1", "b": "1"}
SECOND_BUILD = {"a": "2", "b": "2"}


def run_queued_download(download, office, home, source, change_source):
    """Runs `change_source` between the acceptance and the scan of a `get --delete`.

    Returns the exit code and stderr.
    """
    blocker = write_sparse_file(download.source_directory / source / "0.pak").resolve()
    other_copy = write_texts(download.destination_directory / "other", {"a": "0"})
    with start_accepted_get(home, f"london:builds/{source}", other_copy) as scanning:
        wait_until(lambda: str(blocker) in list_open_paths(office), "the first scan hashes")
        with start_accepted_get(home, f"london:builds/{source}", download.destination,
                                "--delete") as queued:
            change_source()
            blocker.unlink(missing_ok=True)
            scanning.kill()
            stderr = queued.communicate(timeout=TIMEOUT)[1]
            return queued.returncode, stderr


def list_open_paths(node):
    paths = []
    for link in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            paths.append(os.readlink(link))
    return paths


def wait_until_idle(process):
    """Waits until no thread of `process` is walking its source."""
    def is_idle():
        with contextlib.suppress(OSError):
            return all(path.read_text().rpartition(")")[2].split()[0] == "S"
                       for path in Path(f"/proc/{process.pid}/task").glob("*/stat"))
    wait_until(is_idle, "every thread of the command sleeps")


@pytest.mark.parametrize("delete_build", [shutil.rmtree, lambda build: (build / "b").unlink()],
                         ids=["wholly", "partly"])
def test_queued_get_does_not_copy_a_build_that_was_deleted(download, office, home, share,
                                                           delete_build):
    write_texts(download.destination, FIRST_BUILD)
    write_texts(share / "2", SECOND_BUILD)
    move_symlink(share / "latest", write_texts(share / "1", FIRST_BUILD).name)

    def replace_build():
        move_symlink(share / "latest", "2")
        delete_build(share / "1")
    exit_code, stderr = run_queued_download(download, office, home, "latest", replace_build)
    assert exit_code == 0, stderr
    assert read_texts(download.destination) == SECOND_BUILD


@pytest.mark.parametrize("deleted_names", [[], ["b"], ["a", "b"]], ids=["kept", "partly", "wholly"])
def test_waiting_put_sends_a_replaced_build_only_if_it_is_whole(upload, deleted_names):
    sources = upload.source_directory
    write_random_file(upload.source / "a", LARGE_SIZE)
    write_texts(sources / "2", SECOND_BUILD)
    move_symlink(sources / "latest", write_texts(sources / "1", FIRST_BUILD).name)
    with upload.start_staging() as first, \
            upload.start_waiting("latest", options=["--delete"]) as second:
        wait_until_idle(second)
        move_symlink(sources / "latest", "2")
        for name in deleted_names:
            (sources / "1" / name).unlink()
        first.finish()
        stderr = second.communicate(timeout=TIMEOUT)[1]
    assert ("changed during the transfer" in stderr) == bool(deleted_names), stderr
    assert read_texts(upload.destination) == (read_texts(upload.source) if deleted_names
                                              else FIRST_BUILD)


@pytest.mark.parametrize("directories", [[], ["a", "empty/inner"]], ids=["empty", "directories"])
def test_source_without_files_deletes_only_with_consent(transfer, directories):
    write_texts(transfer.destination, {"a": "1"})
    for path in ["", *directories]:
        (transfer.source / path).mkdir(parents=True)
    for options in (["--delete"], ["--delete", "--force"], ["--delete", "--dry-run"]):
        assert "--allow-empty-source" in transfer.run_failing(options=options)
        assert read_texts(transfer.destination) == {"a": "1"}
    transfer.run(options=["--delete", "--allow-empty-source"])
    assert read_texts(transfer.destination) == {}
    transfer.run(options=["--delete"])


@requires_root
def test_unreadable_source_entry_blocks_every_deletion(unprivileged_transfer):
    transfer = unprivileged_transfer
    old_texts = {"shots/take": "only copy", "directory/inner": "1"}
    write_texts(transfer.destination, old_texts)
    write_texts(transfer.source, {"scenes/take": "only copy", "directory": "file", "new": "2"})
    os.chown(transfer.source / "scenes/take", 1234, 1234)
    (transfer.source / "scenes/take").chmod(0o600)
    assert "was not deleted" in transfer.run_failing(options=["--delete"])
    assert read_texts(transfer.destination) == old_texts | {"new": "2"}
    (transfer.source / "scenes/take").chmod(0o644)
    transfer.run(options=["--delete"])
    assert read_texts(transfer.destination) == read_texts(transfer.source)


@requires_root
def test_get_fails_if_an_inner_disk_is_unmounted_before_its_scan(download, office, home, tmp_path):
    write_texts(download.source, {"a": "1"})
    with mount_tmpfs(download.source / "shots", "1M") as disk, contextlib.ExitStack() as stack:
        write_texts(disk, {"take": "1"})
        download.run()
        stderr = run_queued_download(
            download, office, home, "game",
            lambda: stack.enter_context(unmount_temporarily(disk, tmp_path)))[1]
    assert "is not mounted" in stderr
    assert read_texts(download.destination) == {"a": "1", "shots/take": "1"}


@requires_root
def test_waiting_put_fails_if_a_disk_of_its_source_is_unmounted(upload, tmp_path):
    write_random_file(upload.source / "large", LARGE_SIZE)
    write_texts(upload.destination, {"shots/take": "1"})
    source = write_texts(upload.source_directory / "project", {"a": "1"})
    with mount_tmpfs(source / "shots", "1M") as disk:
        write_texts(disk, {"take": "1"})
        with upload.start_staging() as first, \
                upload.start_waiting("project", options=["--delete"]) as second:
            wait_until_idle(second)
            with unmount_temporarily(disk, tmp_path):
                first.finish()
                assert "no longer mounted" in second.communicate(timeout=TIMEOUT)[1]
    assert (upload.destination / "shots/take").exists()


@requires_root
def test_no_commit_goes_beneath_a_disk_that_was_unmounted_meanwhile(transfer, tmp_path):
    write_random_file(transfer.source / "shots/large", LARGE_SIZE)
    transfer.destination.mkdir()
    with mount_tmpfs(transfer.destination / "shots", "64M") as disk, \
            transfer.start_staging() as command, unmount_temporarily(disk, tmp_path):
        assert "mounted" in command.finish(expected_code=1)[1]
        assert not list(disk.iterdir())


def test_put_conflicts_if_the_directory_of_its_share_is_replaced(upload, share, tmp_path):
    write_random_file(upload.source / "large", LARGE_SIZE)
    with upload.start_staging() as command:
        share.rename(tmp_path / "archive")
        share.mkdir()
        command.assert_conflict(tmp_path / "archive")


@pytest.fixture
def start_download(cluster, office, home, tmp_path):
    """Starts the cluster, copies the share's tree `game`, and returns the Transfer."""
    def start(share):
        add_share(office, share)
        cluster.start()
        download = Transfer("get", home, share, tmp_path / "download")
        download.run()
        return download
    return start


@requires_root
def test_inner_disk_is_remembered_while_the_disk_around_it_is_missing(start_download, tmp_path):
    with mount_tmpfs(tmp_path / "share", "1M") as share:
        write_texts(share, {"game/a": "1"})
        with mount_tmpfs(share / "game/shots", "1M") as disk:
            write_texts(disk, {"take": "1"})
            download = start_download(share)
            with unmount_temporarily(disk, tmp_path):
                with unmount_temporarily(share, tmp_path):
                    assert "is not mounted" in download.run_failing()
                assert "is not mounted" in download.run_failing(options=["--delete"])
    assert read_texts(download.destination) == {"a": "1", "shots/take": "1"}


@requires_root
def test_inner_disk_that_a_later_mount_hides_is_not_mounted(start_download, tmp_path):
    with mount_tmpfs(tmp_path / "share", "1M") as share:
        write_texts(share, {"game/a": "1"})
        with mount_tmpfs(share / "game/shots", "1M") as disk:
            write_texts(disk, {"take": "1"})
            download = start_download(share)
            with mount_directory(["mount", "--bind", share], share):
                assert "is not mounted" in download.run_failing(options=["--delete"])
            download.run(options=["--delete"])
    assert read_texts(download.destination) == {"a": "1", "shots/take": "1"}


@requires_root
def test_new_share_obeys_the_mount_record_of_another(start_download, office, home, tmp_path):
    write_texts(tmp_path / "disk", {"game/stray": "beneath the mount point"})
    with mount_tmpfs(tmp_path / "disk", "1M") as disk:
        start_download(write_texts(disk, {"game/a": "1"}))
    office.config["share"].append({"name": "game", "path": str(disk / "game"), "allow": ["*"]})
    office.reload()
    assert "is not mounted" in home.run("ls", "london:game/", expected_code=1).stderr


@requires_root
def test_volume_that_shows_the_bare_mount_point_of_its_disk_is_not_mounted(start_download, office,
                                                                           tmp_path):
    write_texts(tmp_path / "disk", {"game/stray": "beneath the mount point"})
    with mount_tmpfs(tmp_path / "disk", "1M") as disk:
        write_texts(disk, {"game/a": "1"})
        with mount_directory(["mount", "--bind", disk], tmp_path / "volume") as volume:
            download = start_download(volume)
            office.stop()
    with mount_directory(["mount", "--bind", disk], volume):
        office.start()
        assert "is not mounted" in download.run_failing(options=["--delete"])
    assert read_texts(download.destination) == {"a": "1"}


@requires_root
def test_inner_disk_is_remembered_after_a_rollback_of_the_shares_symlink(start_download, home,
                                                                         tmp_path):
    write_texts(tmp_path, {"1/game/a": "1", "2/game/a": "2"})
    move_symlink(tmp_path / "share", "1")
    with mount_tmpfs(tmp_path / "1/game/shots", "1M") as disk:
        write_texts(disk, {"take": "1"})
        download = start_download(tmp_path / "share")
    move_symlink(tmp_path / "share", "2")
    home.run("get", "london:builds/game", tmp_path / "other")
    move_symlink(tmp_path / "share", "1")
    assert "is not mounted" in download.run_failing(options=["--delete"])


@requires_root
def test_inner_disk_is_remembered_while_its_record_cannot_be_written(start_download, office,
                                                                     tmp_path):
    share = write_texts(tmp_path / "share", {"game/a": "1"})
    with mount_tmpfs(office.state_directory / "share-mounts", "64K") as records:
        fill_disk(records / "filler")
        with mount_tmpfs(share / "game/shots", "1M") as disk:
            write_texts(disk, {"take": "1"})
            download = start_download(share)
        assert "is not mounted" in download.run_failing(options=["--delete"])
        (records / "filler").unlink()
        assert "is not mounted" in download.run_failing(options=["--delete"])
        restart_node(office)
        assert "is not mounted" in download.run_failing(options=["--delete"])
        (records / "builds").unlink()
        download.run(options=["--delete"])


def check_disk_is_remembered(download: Transfer, home: Node, disk_file_path: str) -> None:
    """Runs `get --delete`, which may at worst delete `disk_file_path`, and must keep "a"."""
    result = home.run(*download.get_arguments(), "--delete", expected_code=None)
    texts = read_texts(download.destination)
    check_promise(result.returncode != 0 or texts != {"a": "1"}, f"{disk_file_path} is deleted")
    assert "is not mounted" in result.stderr
    assert texts == {"a": "1", disk_file_path: "1"}


@requires_root
@mark_known_bug("T20: a restart loses the mount points that state_dir had no space for")
def test_inner_disk_is_remembered_after_a_restart_with_a_full_state_disk(start_download, office,
                                                                         home, tmp_path):
    share = write_texts(tmp_path / "share", {"game/a": "1"})
    with mount_tmpfs(office.state_directory / "share-mounts", "64K") as records:
        fill_disk(records / "filler")
        with mount_tmpfs(share / "game/shots", "1M") as disk:
            write_texts(disk, {"take": "1"})
            download = start_download(share)
        assert "is not mounted" in download.run_failing(options=["--delete"])
        restart_node(office)
        check_disk_is_remembered(download, home, "shots/take")


@requires_root
@mark_known_bug("T21: renaming the parent of a bare mount point counts as removing that",
                is_deterministic=False)
def test_inner_disk_is_remembered_after_its_parent_is_renamed_and_back(download, home):
    parent = write_texts(download.source, {"a": "1"}) / "film"
    parent.mkdir()
    with mount_tmpfs(parent / "shots", "1M") as disk:
        write_texts(disk, {"take": "1"})
        download.run()
    assert "is not mounted" in download.run_failing(options=["--delete"])
    renamed_parent = parent.rename(parent.with_name("renamed"))
    list_game(home)
    renamed_parent.rename(parent)
    check_disk_is_remembered(download, home, "film/shots/take")


def remount_during_commands(volume, mount_point, run_command, command_count, thread_count=4):
    """Mounts and unmounts `volume` about every millisecond, which the programs cannot."""
    libc = ctypes.CDLL(None)
    bind_flag, detach_flag = 4096, 2
    with ThreadPoolExecutor(thread_count) as pool:
        commands = [pool.submit(run_command) for _ in range(command_count)]
        while not all(command.done() for command in commands):
            assert libc.mount(bytes(volume), bytes(mount_point), None, bind_flag, None) == 0
            time.sleep(0.001)
            assert libc.umount2(bytes(mount_point), detach_flag) == 0
            time.sleep(0.0005)
    return [command.result() for command in commands]


def list_game(home):
    return home.run("ls", "london:builds/game", expected_code=None)


@requires_root
def test_volume_that_appears_during_a_request_does_not_replace_the_disk(start_download, home,
                                                                        tmp_path):
    share = write_texts(tmp_path / "share", {"game/a": "1"})
    with mount_tmpfs(share / "game/shots", "1M") as disk:
        write_texts(disk, {"b": "2"})
        download = start_download(share)
    volume = tmp_path / "volume"
    volume.mkdir()
    remount_during_commands(volume, disk, lambda: list_game(home), 100)
    assert "is not mounted" in download.run_failing(options=["--delete"])
    with mount_directory(["mount", "--bind", volume], disk):
        assert "is not mounted" in download.run_failing(options=["--delete"])


@requires_root
@pytest.mark.parametrize("outer_path", ["game/outer", ""], ids=["inside", "root"])
def test_unmount_of_an_outer_disk_during_a_request_keeps_the_inner_one_recorded(
        start_download, home, tmp_path, outer_path):
    outer = write_texts(tmp_path / "share", {"game/a": "1"}) / outer_path
    with mount_tmpfs(tmp_path / "volume", "1M") as volume:
        write_texts(volume, {"game/a": "1"})
        with (mount_directory(["mount", "--bind", volume], outer),
              mount_tmpfs(outer / "game/shots", "1M") as inner):
            write_texts(inner, {"b": "2"})
            download = start_download(tmp_path / "share")
        remount_during_commands(volume, outer, lambda: list_game(home), 100)
        with mount_directory(["mount", "--bind", volume], outer):
            assert "is not mounted" in download.run_failing(options=["--delete"])


@requires_root
def test_disk_that_is_remounted_during_a_scan_is_not_empty(start_download, home, tmp_path):
    disk = write_texts(tmp_path / "share", {"game/a": "1"}) / "game/shots"
    with mount_tmpfs(tmp_path / "volume", "1M") as volume:
        write_texts(volume, {"b": "2"})
        with mount_directory(["mount", "--bind", volume], disk):
            copy = start_download(tmp_path / "share").destination

        def has_file_after_download():
            home.run("get", "--delete", "london:builds/game/", copy, expected_code=None)
            return (copy / "shots/b").exists()

        results = remount_during_commands(volume, disk, has_file_after_download, 100, 1)
    assert all(results), "the disk's file is deleted from the copy"


@requires_root
@pytest.mark.parametrize("disk_path", ["", "game"], ids=["share", "source"])
def test_bare_mount_point_is_never_the_source(start_download, home, tmp_path, disk_path):
    disk = write_texts(tmp_path / "share", {"game/stray": "beneath the mount point"}) / disk_path
    with mount_tmpfs(tmp_path / "volume", "1M") as volume:
        with mount_directory(["mount", "--bind", volume], disk):
            write_texts(tmp_path / "share", {"game/a": "1"})
            copy = start_download(tmp_path / "share").destination

        def read_after_download() -> dict[str, str]:
            home.run("get", "--delete", "--retry-timeout", "0", "london:builds/game/", copy,
                     expected_code=None)
            return read_texts(copy)

        results = remount_during_commands(volume, disk, read_after_download, 100, 1)
    assert all(texts == {"a": "1"} for texts in results)


@requires_root
def test_put_is_never_confirmed_beneath_a_disk_that_is_remounted(start_download, home, tmp_path):
    # Each put has a directory of its own, because one that is interrupted leaves its lock.
    names = [str(index) for index in range(200)]
    old_texts = {f"{name}/old": "" for name in names}
    disk = write_texts(tmp_path / "share/game/shots", old_texts)
    with mount_tmpfs(tmp_path / "volume", "16M") as volume:
        write_texts(volume, old_texts)
        with mount_directory(["mount", "--bind", volume], disk):
            start_download(tmp_path / "share")

        def is_put_lost() -> bool:
            name = names.pop()
            source = write_texts(tmp_path / "sources" / name, {f"shots/{name}/new": name})
            result = home.run("put", "--retry-timeout", "0", source, "london:builds/game",
                              expected_code=None)
            return result.returncode == 0 and not (volume / name / "new").exists()

        assert not any(remount_during_commands(volume, disk, is_put_lost, len(names), 1))


@contextlib.contextmanager
def mount_nested_disks(tree: Path) -> Iterator[Callable[[], None]]:
    """Mounts disks at `tree` and `tree`/shots, and yields a function that remounts both.

    An earlier handle of `tree` then shows the bare mount point of the inner disk.
    """
    def remount_disks() -> None:
        with tempfile.TemporaryDirectory() as parent, \
                mount_directory(["mount", "--rbind", "--make-rprivate", tree],
                                Path(parent, "spare")) as spare:
            subprocess.run(["umount", "--lazy", tree], check=True)
            subprocess.run(["mount", "--rbind", "--make-rprivate", spare, tree], check=True)

    with mount_tmpfs(tree, "64M"), mount_tmpfs(tree / "shots", "64M"):
        yield remount_disks


@requires_root
def test_queued_get_copies_an_inner_disk_that_was_remounted(download, office, home):
    with mount_nested_disks(download.source) as remount_disks:
        write_texts(download.source, {"a": "1", "shots/take": "1"})
        download.run()
        exit_code, stderr = run_queued_download(download, office, home, "game", remount_disks)
    assert exit_code == 0, stderr
    assert read_texts(download.destination) == {"a": "1", "shots/take": "1"}


@requires_root
def test_waiting_put_does_not_read_a_remounted_inner_disk_as_empty(upload):
    write_random_file(upload.source / "large", LARGE_SIZE)
    write_texts(upload.destination, {"shots/take": "1"})
    with mount_nested_disks(upload.source_directory / "project") as remount_disks:
        write_texts(upload.source_directory / "project", {"a": "1", "shots/take": "1"})
        with upload.start_staging() as first, \
                upload.start_waiting("project", options=["--delete"]) as second:
            wait_until_idle(second)
            remount_disks()
            first.finish()
            assert "no longer mounted" in second.communicate(timeout=TIMEOUT)[1]
    assert (upload.destination / "shots/take").exists()


@requires_root
def test_no_commit_goes_beneath_an_inner_disk_that_was_remounted(transfer):
    write_random_file(transfer.source / "shots/large", LARGE_SIZE)
    with mount_nested_disks(transfer.destination) as remount_disks:
        with transfer.start_staging() as command:
            remount_disks()
            command.finish(expected_code=None)
        if command.process.returncode != 0:
            transfer.run()
        assert read_texts(transfer.destination) == read_texts(transfer.source)


@requires_root
def test_history_of_a_missing_inner_disk_is_an_error(upload, home, share, tmp_path):
    write_texts(upload.source, {"take": "2"})
    upload.run(".", "other")
    with mount_tmpfs(upload.destination, "1M") as disk:
        write_texts(disk, {"take": "1"})
        upload.run()
        [commit] = upload.list_commits()
        with unmount_temporarily(disk, tmp_path):
            for arguments in (["history", "london:builds/game/take"], ["history", "london:builds/"],
                              ["get", "--before", commit["id"], "london:builds/game",
                               tmp_path / "before"]):
                assert "is not mounted" in home.run(*arguments, expected_code=1).stderr
            assert len(upload.list_commits("other")) == 1
        assert upload.list_commits() == [commit]


@requires_root
@mark_known_bug("T24: a remount during history can omit commits", is_deterministic=False)
def test_history_of_a_disk_that_is_remounted_omits_no_commit(upload, home, tmp_path):
    write_texts(upload.source, {"take": "2"})
    with mount_tmpfs(tmp_path / "volume", "1M") as volume:
        write_texts(volume, {"take": "1"})
        mount_command = ["mount", "--bind", volume]
        with mount_directory(mount_command, upload.destination):
            commit_ids = [upload.run()["commit_id"]]
        results = remount_during_commands(
            volume, upload.destination,
            lambda: home.run("history", "--json", "london:builds/game", expected_code=None), 200)
        with mount_directory(mount_command, upload.destination):
            assert [commit["id"] for commit in upload.list_commits()] == commit_ids
    listings = [[commit["id"] for commit in json.loads(result.stdout)["commits"]]
                for result in results if result.returncode == 0]
    assert all(listing in ([], commit_ids) for listing in listings), listings
    check_promise(all(listings), f"{listings.count([])} of {len(listings)} listings are empty")


@requires_root
def test_removed_mount_point_is_forgotten(download):
    write_texts(download.source, {"a": "1"})
    with mount_tmpfs(download.source / "shots", "1M") as disk:
        write_texts(disk, {"take": "1"})
        download.run()
    assert "is not mounted" in download.run_failing(options=["--delete"])
    disk.rmdir()
    download.run(options=["--delete"])
    assert read_texts(download.destination) == {"a": "1"}
    write_texts(disk, {"take": "2"})
    download.run(options=["--delete"])
    assert read_texts(download.destination) == {"a": "1", "shots/take": "2"}


@requires_loop_devices
@pytest.mark.parametrize("file_system", ["ext4", "xfs", "btrfs"])
def test_share_accepts_its_own_disk_again_but_another_only_with_consent(start_download, office,
                                                                        tmp_path, file_system):
    with create_disk(tmp_path, file_system, "320M") as disk:
        download = start_download(write_texts(disk, {"game/a": "1"}))
        office.stop()
    office.start()
    with mount_directory(["mount", "-o", "loop", disk.with_suffix(".image")], disk):
        download.run(options=["--delete"])
        office.stop()
    disk.with_suffix(".image").unlink()
    with create_disk(tmp_path, file_system, "320M"):
        write_texts(disk, {"game/b": "partly restored"})
        office.start()
        assert "is not mounted" in download.run_failing(options=["--delete"])
        assert read_texts(download.destination) == {"a": "1"}
        (office.state_directory / "share-mounts/builds").unlink()
        download.run(options=["--delete"])
    disk.with_suffix(".image").unlink()
    assert read_texts(download.destination) == {"b": "partly restored"}


def test_listing_fails_if_it_cannot_inspect_an_entry(office, home, tmp_path):
    share = write_texts(add_share(office, tmp_path / "share"), {"game/a": "1"})
    (share / "game").chmod(0o644)
    office.start(WITHOUT_CAPABILITIES)
    home.start()
    assert "Permission denied" in home.run("ls", "london:builds/game", expected_code=1).stderr


def test_listing_omits_an_entry_that_vanishes(home, share):
    frames = write_texts(share / "frames", {f"{index}.exr": "1" for index in range(1000)})
    stop = threading.Event()

    def rename_frame():
        while not stop.is_set():
            (frames / "999.exr").rename(frames / "999.tmp")
            (frames / "999.tmp").rename(frames / "999.exr")

    renderer = threading.Thread(target=rename_frame)
    renderer.start()
    try:
        for _ in range(30):
            assert "998.exr" in home.run("ls", "london:builds/frames").stdout
    finally:
        stop.set()
        renderer.join()
