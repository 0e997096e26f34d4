"""Transfers to FUSE file systems: exFAT, which ignores case, and bindfs, which ignores syncfs()."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from cluster import TIMEOUT, wait_until
from disks import (create_ext4_disk, fill_disk, mount_after_power_loss, mount_directory,
                   requires_loop_devices)
from known_bugs import check_promise, mark_known_bug
from shares import (LARGE_SIZE, STAGING_PATTERN, TREE_STAGING_NAME, WITHOUT_CAPABILITIES, Transfer,
                    add_share, crash_before_receipt, describe_tree, overwrite_bytes,
                    wait_for_unlock, write_random_file, write_texts)
from test_transfer_commit import requires_strace
from test_transfer_markers import prepare_failing_entry
from test_transfer_order import prepare_sources

pytestmark = [requires_loop_devices,
              pytest.mark.skipif(not Path("/dev/fuse").exists(), reason="needs FUSE")]


@pytest.fixture
def exfat_transfer(start_transfer_to, tmp_path):
    image = tmp_path / "exfat.image"
    image.touch()
    os.truncate(image, 32 << 20)
    subprocess.run(["/sbin/mkfs.exfat", image], check=True)
    command = ["mount", "-t", "exfat-fuse", "-o", "loop", image]
    with mount_directory(command, tmp_path / "exfat") as path:
        yield start_transfer_to(path)


@pytest.mark.parametrize("paths", [("Rock.png", "rock.png"), ("Art/a", "art/b"), ("Öl", "öl")])
def test_names_that_differ_only_in_case_are_an_error_that_names_both(exfat_transfer, paths):
    for path in [*paths, "other"]:
        write_random_file(exfat_transfer.source / path, 100)
    for _ in range(2):
        message = exfat_transfer.run_failing()
        for path in paths:
            escaped_name = str(path.split("/")[0].encode())[2:-1]
            assert f'"{escaped_name}"' in message
    assert (exfat_transfer.destination / "other").exists()


def test_delete_keeps_a_file_whose_name_changed_case(exfat_transfer):
    file = write_random_file(exfat_transfer.source / "Rock.png", 100)
    exfat_transfer.run()
    file = file.rename(file.with_name("rock.png"))
    assert exfat_transfer.run(options=["--delete"])["extra_count"] == 0
    assert (exfat_transfer.destination / "rock.png").read_bytes() == file.read_bytes()


def test_excluded_path_is_kept_if_the_source_spells_it_differently(exfat_transfer):
    write_texts(exfat_transfer.source, {"Saves/slot": "default"})
    write_texts(exfat_transfer.destination, {"saves/slot": "local"})
    assert "is excluded" in exfat_transfer.run_failing(options=["--exclude", "/saves"])
    assert (exfat_transfer.destination / "saves/slot").read_text() == "local"


def test_delete_keeps_the_content_of_a_directory_whose_name_collides(exfat_transfer):
    for name in ("data", "Data"):
        (exfat_transfer.source / name).mkdir(parents=True)
    path = f"{os.listdir(exfat_transfer.source)[1]}/asset"
    for root in (exfat_transfer.source, exfat_transfer.destination):
        write_texts(root, {path: "asset"})
    assert "are one name" in exfat_transfer.run_failing(options=["--delete"])
    assert (exfat_transfer.destination / path).exists()


def test_second_transfer_to_exfat_sends_nothing(exfat_transfer):
    for index in range(5):
        write_random_file(exfat_transfer.source / "data" / str(index), index * 100_000)
    exfat_transfer.run()
    summary = exfat_transfer.run()
    assert (summary["unchanged_file_count"], summary["transferred_bytes"]) == (5, 0)


def test_tree_on_bindfs_survives_power_loss(start_transfer_to, tmp_path):
    with (create_ext4_disk(tmp_path) as disk,
          mount_directory(["bindfs", disk], tmp_path / "bindfs") as directory):
        transfer = start_transfer_to(directory)
        for index in range(20):
            write_random_file(transfer.source / str(index % 3) / str(index), 50_000)
        # These files are unchanged, but not synced yet.
        shutil.copytree(transfer.source / "0", transfer.destination / "0")
        for name in ("new", "game"):
            transfer.run("game", name)
            with mount_after_power_loss(disk) as recovered:
                assert describe_tree(recovered / name)[2] == describe_tree(transfer.source)[2]


def test_lone_files_that_differ_only_in_case_take_turns(exfat_transfer):
    write_random_file(exfat_transfer.source, 8_000_000)
    with exfat_transfer.start_paused(1_000_000, "--quiet", paths=["game", "Game"]) as command:
        exfat_transfer.wait_for_partial_file()
        message = exfat_transfer.run_failing("game", "GAME", options=["--retry-timeout=0"])
        assert "another transfer is writing" in message
        command.finish()


def test_lone_file_with_an_upper_case_letter_is_resumed(exfat_transfer):
    write_random_file(exfat_transfer.source, 8_000_000)
    with exfat_transfer.start_paused(7_000_000, "--quiet", paths=["game", "Game"]):
        exfat_transfer.wait_for_partial_file(6_000_000)
    wait_for_unlock(exfat_transfer.destination_directory)
    with exfat_transfer.start_paused(0, "--quiet", paths=["game", "Game"]) as command:
        command.finish()
        assert command.passed_byte_count < 4_000_000
    assert exfat_transfer.destination.read_bytes() == exfat_transfer.source.read_bytes()


def test_tree_on_bindfs_continues_after_a_crash_in_its_last_sync(cluster, office, home, tmp_path):
    (tmp_path / "backing").mkdir()
    with mount_directory(["bindfs", tmp_path / "backing"], tmp_path / "bindfs") as directory:
        upload = Transfer("put", home, add_share(office, directory), tmp_path / "local")
        cluster.start()
        write_random_file(upload.source / "asset", 100_000)
        with upload.start_paused(20_000, "--quiet") as command:
            crash_before_receipt(office, command)
            office.start()
            command.disconnect()
            command.finish()
        upload.assert_copied()


def test_fixed_modes_do_not_mark_an_unchanged_tree(start_transfer_to, tmp_path):
    backing = write_texts(tmp_path / "backing", {"game/asset": "same", "game/engine": "old"})
    command = ["bindfs", "--perms=0700", "--chmod-ignore", backing]
    with mount_directory(command, tmp_path / "bindfs") as directory:
        transfer = start_transfer_to(directory)
        os.mkfifo(write_texts(transfer.source, {"asset": "same"}) / "engine")
        for root in (transfer.source, transfer.destination):
            os.utime(root / "asset", (1, 1))
        transfer.run_failing()
        assert sorted(os.listdir(transfer.destination)) == ["asset", "engine"]


def test_rounded_times_do_not_mark_an_unchanged_tree(exfat_transfer):
    prepare_failing_entry(exfat_transfer)
    exfat_transfer.run_failing()
    assert sorted(os.listdir(exfat_transfer.destination)) == ["bin", "data", "engine"]


def test_file_that_changes_behind_a_caching_mount_is_an_error(home, share, tmp_path):
    file = write_random_file(tmp_path / "backing/game", LARGE_SIZE)
    command = ["bindfs", "-o", "attr_timeout=600,kernel_cache", file.parent]
    with mount_directory(command, tmp_path / "view") as view:
        upload = Transfer("put", home, share, view)
        with upload.start_paused(1_000_000, "--quiet") as process:
            for offset in (0, LARGE_SIZE - 7):
                overwrite_bytes(file, offset, b"changed")
            assert "changed during the transfer" in process.finish(expected_code=1)[1]
        upload.run()
    assert upload.destination.read_bytes() == file.read_bytes()


@pytest.fixture
def view(office, share, tmp_path):
    """A second mount of the share, whose tree "build" is a new version of "game"."""
    write_texts(prepare_sources(office, tmp_path), {"note": "later"})
    write_texts(share, {"game/asset": "old", "note": "later"})
    write_random_file(share / "build/asset", LARGE_SIZE)
    command = ["bindfs", "-o", "attr_timeout=600,entry_timeout=600", share]
    with mount_directory(command, tmp_path / "view") as directory:
        yield directory


@pytest.mark.parametrize("is_first_through_view, is_same_user", [
    (True, True), (False, True), pytest.param(False, False, marks=mark_known_bug(
        "another user cannot cancel a get on a local file system"))])
def test_get_does_not_undo_a_later_transfer_through_another_mount(
        office, share, view, is_first_through_view, is_same_user):
    directories = (view, share) if is_first_through_view else (share, view)
    first = Transfer("get", office, share, directories[0])
    second = Transfer("get", office, share, directories[1], WITHOUT_CAPABILITIES)
    with first.start_paused(12_000_000, "--quiet", "--delete", paths=["build", "game"]) as command:
        if not is_same_user:
            os.chown(share / "game" / TREE_STAGING_NAME, 1500, 1500)
        second.run("note", "game/")
        command.remove_limit()
        exit_code = command.process.wait(TIMEOUT)
    check_promise((share / "game/note").exists(), "the earlier get deleted the later one's file")
    assert (exit_code, (share / "game/asset").read_text()) == (1, "old")
    first.run("build", "game", options=["--delete"])
    assert os.listdir(share / "game") == ["asset"]


@pytest.mark.parametrize("first_mount, second_mount", [
    ("view", "share"), ("share", "view"), ("view", "other")])
def test_get_does_not_damage_a_later_file_through_another_mount(office, share, view, tmp_path,
                                                                first_mount, second_mount):
    with mount_directory(["bindfs", share], tmp_path / "other") as other:
        directories = {"share": share, "view": view, "other": other}
        first, second = (Transfer("get", office, share, directories[name])
                         for name in (first_mount, second_mount))
        with first.start_paused(12_000_000, "-q", paths=["build/asset", "game/asset"]) as command:
            wait_until(lambda: any(path.stat().st_size > 100_000
                                   for path in share.glob(f"game/{STAGING_PATTERN}/*")),
                       "the first get has staged data")
            command.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, command.process.pid, os.WSTOPPED)
            second.run("note", "game/asset")
            command.process.send_signal(signal.SIGCONT)
            command.finish(expected_code=1)
    assert (share / "game/asset").read_bytes()[:100] == b"later"


@mark_known_bug("the lock of a directory is local to each mount")
def test_put_waits_for_a_get_through_another_mount(office, home, share, view, tmp_path):
    with Transfer("get", office, share, view).start_paused(12_000_000, paths=["build", "game"]):
        result = home.run("put", "--retry-timeout=0", tmp_path / "local/note",
                          "london:builds/game/", expected_code=None)
    check_promise(result.returncode != 0, "the put passed the running get")
    assert "another transfer is writing" in result.stderr


def test_refused_get_leaves_no_ownership_on_bindfs(office, share, view):
    os.mkfifo(share / "game/note")
    assert "cannot replace" in Transfer("get", office, share, view).run_failing("note", "game/")
    assert sorted(os.listdir(share / "game")) == ["asset", "note"]


def test_name_that_is_too_long_fails_only_its_entry(exfat_transfer, home):
    # The transfer runs in the opposite direction, from exFAT.
    name, source = "\u65e5" * 90, exfat_transfer.destination
    write_texts(source, {name: "long", "asset": "asset"})
    operation, *paths = exfat_transfer.get_arguments()
    result = home.run({"get": "put", "put": "get"}[operation], *paths[::-1], expected_code=1)
    assert "exceeds max_name_size=255" in result.stderr
    assert (exfat_transfer.source / "asset").exists()
    assert "asset" in home.run("ls", "london:builds/game").stdout


@requires_strace
def test_symlink_arrives_where_its_time_cannot_be_set(office, share, view):
    (share / "game/link").symlink_to("asset")
    # As on sshfs, which follows the symlink.
    wrapper = ["strace", "--follow-forks", f"--output={os.devnull}",
               f"--trace-path={view / 'copy' / TREE_STAGING_NAME}",
               "--inject=utimensat:error=ENOENT"]
    Transfer("get", office, share, view, wrapper).run("game", "copy")
    assert os.readlink(share / "copy/link") == "asset"


@pytest.mark.parametrize("is_same_mount", [True, pytest.param(False, marks=mark_known_bug(
    "through another mount, a killed get looks like a running one"))])
def test_killed_get_blocks_no_other_user(office, share, view, is_same_mount):
    with Transfer("get", office, share, view).start_paused(12_000_000,
                                                           paths=["build/asset", "game/"]):
        [staging] = (view / "game").glob(STAGING_PATTERN)
    os.chown(staging, 1500, 1500)
    result = office.run("get", "london:builds/build", (view if is_same_mount else share) / "game",
                        wrapper=WITHOUT_CAPABILITIES, expected_code=None)
    check_promise("cannot cancel" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


def test_get_frees_a_full_disk_through_bindfs(home, share, tmp_path):
    (share / "game").mkdir()
    with mount_directory(["mount", "-ttmpfs", "-osize=1m", "none"], tmp_path / "disk") as disk, \
            mount_directory(["bindfs", disk], tmp_path / "view") as view:
        fill_disk(write_texts(disk, {"game/extra": ""}) / "game/extra")
        Transfer("get", home, share, view).run(options=["--delete"])
        assert not (disk / "game/extra").exists()


@mark_known_bug("another user cannot cancel a get that had no room for its ownership")
def test_get_that_began_on_a_full_disk_does_not_undo_a_later_one(home, share, tmp_path):
    write_texts(share, {"note": "later"} | {f"game/{index:0200}": "" for index in range(2000)})
    with mount_directory(["mount", "-ttmpfs", "-osize=4m", "none"], tmp_path / "disk") as disk, \
            mount_directory(["bindfs", disk], tmp_path / "view") as view:
        fill_disk(write_texts(disk, {"game/extra": ""}) / "padding")
        staging = disk / "game" / TREE_STAGING_NAME
        with Transfer("get", home, share, view).start_paused(50_000, "-q", "--delete") as command:
            wait_until((staging / "download").exists, "the get has locked its destination")
            (disk / "padding").unlink()
            os.chown(staging, 1500, 1500)
            Transfer("get", home, share, disk, WITHOUT_CAPABILITIES).run("note", "game/")
            command.remove_limit()
            command.process.wait(TIMEOUT)
        check_promise((disk / "game/note").exists(), "the earlier get deleted the later one's file")
