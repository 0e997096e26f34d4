"""Transfers to FUSE file systems: exFAT, which ignores case, and bindfs, which ignores syncfs()."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from disks import (create_ext4_disk, fill_disk, mount_after_power_loss, mount_directory,
                   mount_tmpfs, requires_loop_devices)
from shares import (LARGE_SIZE, Transfer, describe_tree, list_paths, overwrite_bytes, read_texts,
                    write_random_file, write_texts)
from tracing import make_fault_wrapper, requires_strace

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
    assert list_paths(exfat_transfer.destination) == []


@pytest.mark.parametrize("old_path, new_path", [
    ("Data/Level.pak", "data/level.pak"), ("k\u0131rm\u0131z\u0131.png", "kirmizi.png")])
def test_renamed_entry_gets_the_name_that_the_source_has(exfat_transfer, old_path, new_path):
    write_texts(exfat_transfer.destination, {old_path: "same"})
    write_texts(exfat_transfer.source, {new_path: "same"})
    exfat_transfer.run(options=["--delete"])
    assert read_texts(exfat_transfer.destination) == {new_path: "same"}


def test_names_that_exfat_distinguishes_both_arrive(exfat_transfer):
    texts = {"k\u0131r": "dotless", "kir": "dotted"}
    write_texts(exfat_transfer.source, texts)
    exfat_transfer.run()
    assert read_texts(exfat_transfer.destination) == texts


def test_edit_under_another_spelling_is_a_conflict(exfat_transfer):
    write_random_file(exfat_transfer.source / "Asset", 8_000_000)
    exfat_transfer.destination.mkdir()
    with exfat_transfer.start_staging() as command:
        write_texts(exfat_transfer.destination, {"ASSET": "edit"})
        command.assert_conflict(exfat_transfer.destination)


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


def test_tree_on_bindfs_survives_power_loss(start_transfer_to, home, tmp_path):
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
                assert describe_tree(transfer.source)[2].items() <= (
                    describe_tree(recovered / name)[2].items())
                # It is not marked as incomplete.
                home.run("put", "--dry-run", recovered / name, "london:builds/copy")


def test_lone_file_with_an_upper_case_letter_is_resumed(exfat_transfer):
    write_random_file(exfat_transfer.source, 8_000_000)
    with exfat_transfer.start_paused(7_000_000, "--quiet", paths=["game", "Game"]):
        exfat_transfer.wait_for_partial_file(6_000_000)
    with exfat_transfer.start_paused(0, "--quiet", paths=["game", "Game"]) as command:
        command.finish()
        assert command.passed_byte_count < 4_000_000
    assert exfat_transfer.destination.read_bytes() == exfat_transfer.source.read_bytes()


def test_file_that_changes_behind_a_caching_mount_is_no_mixture(home, share, tmp_path):
    file = write_random_file(tmp_path / "backing/game", LARGE_SIZE)
    command = ["bindfs", "-o", "attr_timeout=600,kernel_cache", file.parent]
    with mount_directory(command, tmp_path / "view") as view:
        upload, old_content = Transfer("put", home, share, view), file.read_bytes()
        with upload.start_paused(1_000_000, "--quiet") as process:
            for offset in (0, LARGE_SIZE - 7):
                overwrite_bytes(file, offset, b"changed")
            stderr = process.finish(expected_code=None)[1]
        assert ("changed during the transfer" in stderr
                or upload.destination.read_bytes() == old_content)
        upload.run()
    assert upload.destination.read_bytes() == file.read_bytes()


def test_name_that_is_too_long_fails_only_its_entry(exfat_transfer, home):
    # The transfer runs in the opposite direction, from exFAT.
    name, source = "\u65e5" * 90, exfat_transfer.destination
    write_texts(source, {name: "long", "asset": "asset"})
    operation, *paths = exfat_transfer.get_arguments()
    result = home.run({"get": "put", "put": "get"}[operation], *paths[::-1], expected_code=1)
    assert "exceeds max_name_size=255" in result.stderr
    assert (exfat_transfer.source / "asset").exists()
    assert "asset" in home.run("ls", "london:builds/game").stdout


def test_get_frees_a_full_disk_through_bindfs(home, share, tmp_path):
    (share / "game").mkdir()
    with mount_tmpfs(tmp_path / "disk", "1M") as disk, \
            mount_directory(["bindfs", disk], tmp_path / "view") as view:
        fill_disk(write_texts(disk, {"game/extra": ""}) / "game/extra")
        Transfer("get", home, share, view).run(options=["--delete", "--allow-empty-source"])
        assert not (disk / "game/extra").exists()


def test_tree_arrives_where_modes_cannot_be_set(start_transfer_to, tmp_path):
    backing = write_texts(tmp_path / "backing", {"game/asset": "same", "game/engine": "old"})
    command = ["bindfs", "--perms=0700", "--chmod-ignore", backing]
    with mount_directory(command, tmp_path / "bindfs") as directory:
        transfer = start_transfer_to(directory)
        write_texts(transfer.source, {"asset": "same", "engine": "new"})
        assert [transfer.run()["unchanged_file_count"] for _ in range(2)] == [1, 2]
        assert sorted(os.listdir(transfer.destination)) == ["asset", "engine"]


@requires_strace
def test_symlink_arrives_where_its_time_cannot_be_set(home, share, tmp_path):
    (share / "game").mkdir()
    (share / "game/link").symlink_to("asset")
    (tmp_path / "copy").mkdir()
    # As on sshfs, which follows the symlink. The first call is the symlink's.
    wrapper = make_fault_wrapper("utimensat:error=ENOENT:when=1")
    home.run("get", "london:builds/game", tmp_path / "copy", wrapper=wrapper)
    assert os.readlink(tmp_path / "copy/link") == "asset"
