"""Transfers to a small ext4 file system: power loss and a full disk."""

import os
import shutil
import subprocess

import pytest
from disks import (create_ext4_disk, fill_disk, mount_after_power_loss, mount_tmpfs,
                   requires_loop_devices)
from shares import (Transfer, add_share, describe_tree, read_texts, update_share, write_random_file,
                    write_texts)

pytestmark = requires_loop_devices


@pytest.fixture
def disk(tmp_path):
    with create_ext4_disk(tmp_path) as directory:
        yield directory


@pytest.fixture
def transfer(disk, start_transfer_to):
    return start_transfer_to(disk)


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


def test_retained_data_survives_power_loss(cluster, office, home, disk, tmp_path):
    upload = Transfer("put", home, add_share(office, disk), tmp_path / "local")
    cluster.start()
    for text in ("old", "new"):
        write_texts(upload.source_directory / text, {"asset": text, f"data/{text}": text})
        commit_id = upload.run(text, options=["--delete"])["commit_id"]
    with mount_after_power_loss(disk) as recovered:
        update_share(office, path=str(recovered))
        assert read_texts(upload.get_before(commit_id)) == {"asset": "old", "data/old": "old"}


def test_rerun_deletes_the_partial_data_that_fills_the_disk(transfer):
    write_random_file(transfer.source / "cache", 40_000_000)
    assert "No space left on device" in transfer.run_failing()
    (transfer.source / "cache").unlink()
    write_random_file(transfer.source / "scene", 12_000_000)
    transfer.run()
    transfer.assert_copied()


def test_deletion_needs_free_space_only_to_retain(office, transfer, disk):
    write_texts(transfer.destination, {f"frames/{index:0200}": "" for index in range(2000)})
    write_texts(transfer.destination, {"saves": "excluded"})
    transfer.source.mkdir()
    write_random_file(disk / "reserve", 100_000)
    fill_disk(disk / "filler")
    (disk / "reserve").unlink()
    subprocess.run(["sync", "--file-system", disk], check=True)
    options = ["--delete", "--allow-empty-source", "--exclude", "saves"]
    if transfer.operation == "put":
        assert "retention_days" in transfer.run_failing(options=options)
        assert len(read_texts(transfer.destination)) == 2001
        update_share(office, retention_days=0)
    transfer.run(options=options)
    assert [path.name for path in transfer.destination.iterdir()] == ["saves"]


def test_full_disk_is_an_error_and_a_rerun_resumes(transfer, disk):
    filler = write_random_file(disk / "filler", shutil.disk_usage(disk).free - 8_000_000)
    write_random_file(transfer.source, 12_000_000)
    assert "No space left on device" in transfer.run_failing()
    assert not transfer.destination.exists()
    filler.unlink()
    assert transfer.run()["transferred_bytes"] < 6_000_000
    transfer.assert_copied()


def test_put_without_inodes_to_retain_its_entries_changes_nothing(cluster, office, home, tmp_path):
    old_texts, new_texts = ({f"{index}/file": text for index in range(20)} for text in "12")
    exit_codes = set()
    with mount_tmpfs(tmp_path / "share", "8M") as share:
        add_share(office, share)
        cluster.start()
        source = write_texts(tmp_path / "source", new_texts)
        for free_count in range(60, 140, 5):
            subprocess.run(["mount", "-o", "remount,nr_inodes=100000", share], check=True)
            destination = write_texts(share / str(free_count), old_texts)
            volume = os.statvfs(share)
            inode_count = volume.f_files - volume.f_ffree + free_count
            subprocess.run(["mount", "-o", f"remount,nr_inodes={inode_count}", share], check=True)
            result = home.run("put", source, f"london:builds/{free_count}", expected_code=None)
            assert read_texts(destination) == (old_texts if result.returncode else new_texts)
            exit_codes.add(result.returncode)
            for path in share.iterdir():
                shutil.rmtree(path)
    assert exit_codes == {0, 1}
