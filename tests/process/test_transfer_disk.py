"""Transfers to a small ext4 file system in an image file: power loss and a full disk.

The image holds only what the file system has written to its device. A copy of it, taken while it
is mounted, is therefore the disk after a power loss.
"""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from shares import Transfer, add_share, describe_tree, write_random_file

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not Path("/dev/loop-control").exists(),
                                reason="mounting an image needs root and loop devices")


@contextlib.contextmanager
def mount_image(image):
    directory = image.with_suffix("")
    directory.mkdir(exist_ok=True)
    # Only an explicit sync commits the journal, and a rename does not imply one.
    subprocess.run(["mount", "-o", "loop,commit=600,noauto_da_alloc", image, directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.fixture
def disk(tmp_path):
    image = tmp_path / "disk.image"
    subprocess.run(["/sbin/mkfs.ext4", "-q", "-b4096", "-m0", image, "32M"], check=True)
    with mount_image(image) as directory:
        yield directory


@pytest.fixture(params=["get", "put"])
def transfer(request, cluster, office, home, disk, tmp_path):
    directories = [tmp_path / "sources", disk]
    share, local_directory = directories if request.param == "get" else directories[::-1]
    add_share(office, share)
    cluster.start()
    return Transfer(request.param, home, share, local_directory)


def mount_after_power_loss(disk):
    return mount_image(shutil.copy(disk.with_suffix(".image"), disk.with_name("recovered.image")))


def test_power_loss_discards_unsynced_writes(disk):
    synced = write_random_file(disk / "synced", 100_000)
    subprocess.run(["sync", "--file-system", disk], check=True)
    write_random_file(disk / "unsynced", 100_000)
    with mount_after_power_loss(disk) as recovered:
        assert describe_tree(recovered / "synced") == describe_tree(synced)
        assert not (recovered / "unsynced").exists()


@pytest.mark.parametrize("source", ["game", "game/small-0", "game/directory/large"])
def test_finished_transfer_survives_power_loss(transfer, disk, source):
    write_random_file(transfer.source / "directory/large", 2_000_000)
    for index in range(100):
        write_random_file(transfer.source / f"small-{index}", 1000)
    transfer.run(source, "new/incoming/copy")
    with mount_after_power_loss(disk) as recovered:
        assert (describe_tree(recovered / "new/incoming/copy")
                == describe_tree(transfer.source_directory / source))


def test_skipped_file_survives_power_loss(transfer, disk):
    shutil.copy2(write_random_file(transfer.source, 100_000), transfer.destination)
    assert transfer.run()["unchanged_file_count"] == 1
    with mount_after_power_loss(disk) as recovered:
        assert describe_tree(recovered / "game") == describe_tree(transfer.source)


def test_power_loss_midway_leaves_only_complete_files(transfer, disk):
    for index in range(400):
        write_random_file(transfer.source / str(index), 50_000)
    with transfer.start_paused(100_000, "--quiet") as command:
        while len(list(transfer.destination.glob("[0-9]*"))) < 2:
            command.advance(100_000)
        # Makes the renames durable without the data of any other file, as a busy disk can.
        subprocess.run(["sync", transfer.destination], check=True)
        with mount_after_power_loss(disk) as recovered:
            files = list(recovered.glob("game/[0-9]*"))
            assert files
            for file in files:
                assert describe_tree(file) == describe_tree(transfer.source / file.name)


def test_full_disk_is_an_error_and_a_rerun_resumes(transfer, disk):
    filler = write_random_file(disk / "filler", shutil.disk_usage(disk).free - 8_000_000)
    write_random_file(transfer.source, 12_000_000)
    assert "No space left on device" in transfer.run_failing()
    assert not transfer.destination.exists()
    filler.unlink()
    assert transfer.run()["transferred_bytes"] < 6_000_000
    transfer.assert_copied()
