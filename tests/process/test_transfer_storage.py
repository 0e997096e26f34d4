"""Transfers trust the disk, not the page cache, and survive full, failing and stalled disks."""

import contextlib
import mmap
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from cluster import wait_until
from disks import (create_disk, create_ext4_disk, create_thin_volume, fill_disk,
                   mount_after_power_loss, mount_directory, mount_tmpfs, requires_loop_devices)
from shares import (CACHEABLE_AGE_S, LARGE_SIZE, WITHOUT_CAPABILITIES, Transfer, add_share,
                    describe_tree, overwrite_bytes, read_texts, write_random_file, write_texts)

pytestmark = requires_loop_devices


@pytest.fixture
def volume(tmp_path):
    with create_thin_volume(tmp_path) as thin_volume:
        yield thin_volume


def damage_block(disk, path, offset):
    """Makes reads of `path` on the Btrfs `disk` fail at `offset`."""
    with (path.open("rb") as file, disk.with_suffix(".image").open("r+b") as image,
          mmap.mmap(image.fileno(), 0) as blocks):
        blocks[blocks.find(os.pread(file.fileno(), 64, offset))] ^= 1
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test_partial_data_that_missed_the_disk_is_sent_again(volume, start_transfer_to, office):
    transfer = start_transfer_to(volume.directory)
    write_random_file(transfer.source / "asset", 8_000_000)
    with transfer.start_paused(1_000_000, "--quiet") as command:
        with volume.fail_writes(transfer.wait_for_partial_file()):
            command.advance(2_500_000)
            transfer.wait_for_partial_file(2_500_000)
    transfer.run()
    office.stop(signal.SIGKILL)
    volume.remount()
    transfer.assert_copied()


def test_write_error_leaves_the_volume_writable(volume, start_transfer_to):
    transfer = start_transfer_to(volume.directory)
    write_random_file(transfer.source / "asset", 3_000_000)
    with transfer.start_staging() as command, volume.fail_writes():
        # ext4 aborts its journal if a sync of the file system cannot write this directory's block.
        (volume.directory / "other").mkdir()
        subprocess.run(["sync", volume.directory], check=True)
        assert "cannot sync" in command.finish(expected_code=1)[1]
        (volume.directory / "other").rmdir()


def test_equal_file_that_missed_the_disk_is_sent_again(volume, start_transfer_to, office):
    transfer = start_transfer_to(volume.directory)
    transfer.destination.mkdir()
    with volume.fail_writes():
        for size in (10_000, 1_000_000):
            shutil.copy2(write_random_file(transfer.source / str(size), size), transfer.destination)
    transfer.run()
    office.stop(signal.SIGKILL)
    volume.remount()
    transfer.assert_copied()


def test_data_whose_hashes_are_cached_survives_a_disconnection(home, share, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        upload = Transfer("put", home, share, disk)
        write_random_file(upload.source, 1_000_000)
        subprocess.run(["sync", "--file-system", disk], check=True)
        overwrite_bytes(upload.source, 0, b"unsynced")
        time.sleep(CACHEABLE_AGE_S)
        upload.run()
        with mount_after_power_loss(disk) as recovered:
            assert (recovered / "game").read_bytes()[:8] == b"unsynced"


def test_get_repairs_an_uploaded_file_whose_disk_lost_a_write(home, share, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        upload, download = (Transfer(name, home, share, disk) for name in ("put", "get"))
        prefix = write_random_file(upload.source / "texture", 3_000_000).read_bytes()[:64]
        time.sleep(CACHEABLE_AGE_S)
        upload.run()
        subprocess.run(["umount", disk], check=True)
        with (disk.with_suffix(".image").open("r+b") as image,
              mmap.mmap(image.fileno(), 0) as blocks):
            blocks[blocks.find(prefix)] ^= 1
        subprocess.run(["mount", "-o", "loop", disk.with_suffix(".image"), disk], check=True)
        assert read_texts(download.destination) != read_texts(download.source)
        download.run()
        assert read_texts(download.destination) == read_texts(download.source)


@pytest.mark.parametrize("owner", [0, 12345], ids=["own_file", "other_owner"])
def test_hashes_are_not_cached_during_a_direct_write(office, home, tmp_path, owner):
    with create_ext4_disk(tmp_path) as disk:
        download = Transfer("get", home, add_share(office, disk), tmp_path / "local")
        office.start(WITHOUT_CAPABILITIES)
        home.start()
        os.chown(write_random_file(download.source, 100_000), owner, -1)
        with download.source.open("r+b", buffering=0) as writer:
            os.fsync(writer.fileno())
            time.sleep(CACHEABLE_AGE_S)
            download.run()
            # Like the end of an O_DIRECT write, this changes the blocks and no time of the file.
            with (disk.with_suffix(".image").open("r+b") as image,
                  mmap.mmap(image.fileno(), 0) as blocks):
                blocks[blocks.find(writer.read(64))] ^= 1
            os.posix_fadvise(writer.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert download.run()["unchanged_file_count"] == 0
        download.assert_copied()


def test_full_btrfs_under_the_hash_cache_only_disables_it(office, home, share, tmp_path):
    download = Transfer("get", home, share, tmp_path / "local")
    with create_disk(tmp_path, "btrfs", "128M") as disk:
        (office.state_directory / "transfer-cache").symlink_to(disk)
        for _ in range(4):
            write_random_file(download.source, 1_000_000)
            time.sleep(CACHEABLE_AGE_S)
            download.run(options=["--retry-timeout=0"])
            download.assert_copied()
            # Btrfs releases reserved space at each commit.
            for _ in range(5):
                fill_disk(disk / "filler")
                subprocess.run(["sync", "--file-system", disk])


@pytest.mark.parametrize("offset, has_cached_hashes", [(0, False), (9_000_000, False), (0, True)])
def test_file_with_a_read_error_fails_alone(office, home, tmp_path, offset, has_cached_hashes):
    with create_disk(tmp_path, "btrfs", "128M") as disk:
        download = Transfer("get", home, add_share(office, disk), tmp_path / "local")
        office.start()
        home.start()
        write_texts(download.source, {"first": "new"})
        damaged = write_random_file(download.source / "damaged", 10_000_000)
        write_texts(download.source, {"last": "new"})
        subprocess.run(["sync", "--file-system", disk], check=True)
        time.sleep(CACHEABLE_AGE_S)
        if has_cached_hashes:
            download.run("game", "warm-up")
        write_texts(download.destination, {"damaged": "old"})
        damage_block(disk, damaged, offset)
        for destination in ("game", "new"):
            assert "1 entry failed" in download.run_failing("game", destination)
    assert [(download.destination / name).read_text() for name in ("first", "damaged", "last")] == [
        "new", "old", "new"]
    assert sorted(path.name for path in (download.destination_directory / "new").glob("[!.]*")) == [
        "first", "last"]


def test_file_with_a_read_error_does_not_fill_the_disk(office, home, tmp_path):
    (tmp_path / "small").mkdir()
    with create_disk(tmp_path, "btrfs", "128M") as disk, \
            create_ext4_disk(tmp_path / "small") as small_disk:
        add_share(office, disk)
        office.start()
        home.start()
        download = Transfer("get", home, disk, small_disk)
        # Btrfs lists them in the order of their creation.
        damaged = write_random_file(download.source / "damaged", 17_000_000)
        intact = write_random_file(download.source / "intact", 17_000_000)
        subprocess.run(["sync", "--file-system", disk], check=True)
        time.sleep(CACHEABLE_AGE_S)
        Transfer("get", home, disk, tmp_path / "warm-up").run()
        damage_block(disk, damaged, 16_900_000)
        assert "1 entry failed" in download.run_failing()
        assert (download.destination / "intact").read_bytes() == intact.read_bytes()


def test_source_on_a_file_system_that_an_error_made_read_only_is_sent(home, share, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        upload = Transfer("put", home, share, disk)
        write_random_file(upload.source, 100_000)
        subprocess.run(["sync", "--file-system", disk], check=True)
        subprocess.run(["mount", "-o", "remount,errors=remount-ro", disk], check=True)
        device = os.stat(disk).st_dev
        name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
        Path(f"/sys/fs/ext4/{name}/trigger_fs_error").write_text("test")
        time.sleep(CACHEABLE_AGE_S)
        upload.run()
        upload.assert_copied()


def test_rerun_on_a_full_xfs_deletes_the_unneeded_partial_data(start_transfer_to, tmp_path):
    with create_disk(tmp_path, "xfs", "320M") as disk:
        transfer = start_transfer_to(disk)
        subprocess.run(["fallocate", f"--length={shutil.disk_usage(disk).free - 30_000_000}",
                        disk / "filler"], check=True)
        write_random_file(transfer.source / "cache", 40_000_000)
        assert "No space left on device" in transfer.run_failing()
        fill_disk(disk / "filler")
        (transfer.source / "cache").unlink()
        write_random_file(transfer.source / "scene", 12_000_000)
        transfer.run()
        transfer.assert_copied()


def test_directory_with_a_project_quota_is_updated(start_transfer_to, tmp_path):
    with create_disk(tmp_path, "xfs", "320M") as disk:
        transfer = start_transfer_to(disk)
        write_texts(transfer.destination, {"data/asset": "old"})
        subprocess.run(["/sbin/xfs_io", "-c", "chproj -R 5", "-c", "chattr +P",
                        transfer.destination / "data"], check=True)
        write_random_file(transfer.source / "data/asset", 1_000_000)
        (transfer.source / "data/link").symlink_to("asset")
        transfer.run()
        transfer.assert_copied()


def test_retry_timeout_ends_a_stalled_attempt(home, share, tmp_path):
    upload, download = (Transfer(name, home, share, tmp_path / name) for name in ("put", "get"))
    for transfer in (upload, download):
        write_random_file(transfer.source, 2 * LARGE_SIZE)
    options = (1_000_000, "--quiet", "--retry-timeout=1")
    with (upload.start_paused(*options, paths=["game", "new"]) as first,
          download.start_paused(*options) as second):
        for command in (first, second):
            wait_until(lambda: command.process.poll() is not None, "the stalled command exits")
            assert "no progress for 30 s" in command.finish(expected_code=1)[1]


def test_lone_file_below_a_renamed_directory_survives_power_loss(start_transfer_to, tmp_path):
    with create_disk(tmp_path, "btrfs", "128M") as disk:
        transfer = start_transfer_to(disk)
        (disk / "draft/shots").mkdir(parents=True)
        subprocess.run(["sync", "--file-system", disk], check=True)
        (disk / "draft").rename(disk / "project")
        write_random_file(transfer.source, 1000)
        transfer.run("game", "project/shots/")
        image = shutil.copy(disk.with_suffix(".image"), tmp_path / "recovered.image")
    with mount_directory(["mount", "-o", "loop", image], tmp_path / "recovered") as recovered:
        assert (recovered / "project/shots/game").read_bytes() == transfer.source.read_bytes()


def mount_after_check(image):
    assert subprocess.run(["/sbin/e2fsck", "-fy", image]).returncode in (0, 1)
    return mount_directory(["mount", "-o", "loop", image], image.with_suffix(""))


def test_renamed_ancestor_is_synced_without_a_journal(start_transfer_to, tmp_path):
    with create_disk(tmp_path, "ext2", "32M") as disk:
        transfer = start_transfer_to(disk)
        write_random_file(transfer.source, 1000)
        # The first sync in a new directory also covers its ancestors.
        transfer.run("game", "work/draft/shots/first")
        subprocess.run(["sync", "--file-system", disk], check=True)
        (disk / "work/draft").rename(disk / "work/project")
        transfer.run("game", "work/project/shots/")
        image = shutil.copy(disk.with_suffix(".image"), tmp_path / "recovered.image")
    with mount_after_check(image) as recovered:
        assert (recovered / "work/project/shots/game").read_bytes() == transfer.source.read_bytes()


@pytest.mark.parametrize("is_tree", [False, True])
def test_transfer_survives_a_check_of_fast_commits(start_transfer_to, tmp_path, is_tree):
    image = tmp_path / "disk.image"
    subprocess.run(["/sbin/mkfs.ext4", "-q", "-b4096", "-Ofast_commit", image, "256M"], check=True)
    with mount_directory(["mount", "-o", "loop", image], tmp_path / "disk") as disk:
        transfer = start_transfer_to(disk)
        write_random_file(transfer.source / "asset" if is_tree else transfer.source, 1000)
        transfer.run("game", "shots/")
        image = shutil.copy(image, tmp_path / "recovered.image")
    with mount_after_check(image) as recovered:
        assert describe_tree(recovered / "shots/game") == describe_tree(transfer.source)


@pytest.mark.parametrize("has_source_changed", [False, True])
def test_transfer_repairs_a_damaged_block_despite_cached_hashes(start_transfer_to, tmp_path,
                                                                has_source_changed):
    with create_disk(tmp_path, "btrfs", "256M") as disk:
        transfer = start_transfer_to(disk)
        asset = write_random_file(transfer.source / "asset", 10_000_000)
        transfer.run()
        time.sleep(CACHEABLE_AGE_S)
        assert transfer.run()["unchanged_file_count"] == 1
        damage_block(disk, transfer.destination / "asset", 0)
        if has_source_changed:
            overwrite_bytes(asset, 9_900_000, b"changed")
        assert transfer.run()["unchanged_file_count"] == 0
        transfer.assert_copied()


@pytest.mark.parametrize("command", [["btrfs", "subvolume", "create"], ["mkdir"]],
                         ids=["subvolume", "mount"])
def test_tree_with_a_nested_subvolume_or_mount_is_updated(start_transfer_to, tmp_path, command):
    with create_disk(tmp_path, "btrfs", "128M") as disk, contextlib.ExitStack() as stack:
        transfer = start_transfer_to(disk)
        transfer.destination.mkdir()
        subprocess.run([*command, transfer.destination / "content"], check=True)
        if command == ["mkdir"]:
            stack.enter_context(mount_tmpfs(transfer.destination / "content", "8M"))
        old_texts = {"content/level": "1", "content/old/map": "1"}
        write_texts(transfer.destination, old_texts | {"engine": "1"})
        new_texts = {"engine": "2", "content/level": "2", "content/new/map": "2"}
        write_texts(transfer.source, new_texts)
        summary = transfer.run(options=["--delete"])
        assert read_texts(transfer.destination) == new_texts
        if transfer.operation == "put":
            before = transfer.get_before(summary["commit_id"])
            assert read_texts(before) == old_texts | {"engine": "1"}


def test_directory_of_a_lower_layer_is_deleted_on_overlayfs(start_transfer_to, home, tmp_path):
    old_texts = {"data/asset": "old", "deleted/deep/map": "old", "replaced/map": "old"}
    with mount_tmpfs(tmp_path / "layers", "8M") as layers:
        write_texts(layers / "lower/game", old_texts)
        for name in ("upper", "work"):
            (layers / name).mkdir()
        options = f"lowerdir={layers}/lower,upperdir={layers}/upper,workdir={layers}/work"
        with mount_directory(["mount", "-t", "overlay", "-o", f"{options},redirect_dir=off",
                              "overlay"], tmp_path / "overlay") as directory:
            transfer = start_transfer_to(directory)
            write_texts(transfer.source, {"data/asset": "new", "replaced": "new"})
            # A directory that cannot be renamed is emptied, so its replacement takes two commits.
            assert "repeat the transfer" in transfer.run_failing(options=["--delete"])
            assert "is incomplete" in home.run("put", transfer.destination, "london:builds/copy",
                                               expected_code=1).stderr
            transfer.run(options=["--delete"])
            transfer.assert_copied()
            if transfer.operation == "put":
                first_id = transfer.list_commits()[-1]["id"]
                assert read_texts(transfer.get_before(first_id)) == old_texts
