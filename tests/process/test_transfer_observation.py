"""The observation covers modes and stores to mapped pages, and skips large, unrelated files."""

import mmap
import time

import pytest
from cluster import TIMEOUT, wait_until
from disks import mount_tmpfs
from shares import LARGE_SIZE, Transfer, requires_root, write_random_file, write_texts

# Exceeds what the observation hashes before it returns.
LATE_HASH_SIZE = 40_000_000


def assert_conflict(process):
    assert "conflict: " in process.communicate(timeout=TIMEOUT)[1]


@pytest.mark.parametrize("text", ["secret", "new"])
def test_chmod_during_the_wait_for_another_transfer_is_a_conflict(transfer, text):
    key = write_texts(transfer.destination, {"key": "secret"}) / "key"
    write_random_file(transfer.source / "large", LARGE_SIZE)
    write_texts(transfer.source_directory, {"later/key": text})
    with transfer.start_staging() as command, transfer.start_waiting("later") as process:
        key.chmod(0o400)
        command.finish()
        assert_conflict(process)
    assert (key.stat().st_mode & 0o777, key.read_text()) == (0o400, "secret")


def test_waiting_transfer_changes_the_mode_that_its_predecessor_has_set(transfer):
    write_texts(transfer.destination, {"key": "secret"})
    write_random_file(transfer.source / "large", LARGE_SIZE)
    for name, mode in [("game", 0o640), ("later", 0o600)]:
        (write_texts(transfer.source_directory / name, {"key": "secret"}) / "key").chmod(mode)
    with transfer.start_staging() as command, transfer.start_waiting("later"):
        command.finish()
    assert (transfer.destination / "key").stat().st_mode & 0o777 == 0o600


def count_read_bytes(process):
    with open(f"/proc/{process.pid}/io") as file:
        return int(file.readline().split()[1])


@requires_root
@pytest.mark.parametrize("size", [10, LATE_HASH_SIZE])
def test_store_to_a_new_mapping_on_tmpfs_during_the_wait_is_a_conflict(home, share, tmp_path, size):
    with mount_tmpfs(tmp_path / "disk", "128M") as disk:
        download = Transfer("get", home, share, disk)
        write_random_file(download.source / "assets/large", LARGE_SIZE)
        write_texts(download.source, {"scene": "source"})
        scene = write_texts(download.destination, {"scene": "o" * size}) / "scene"
        with download.start_paused(1_000_000, "--quiet", paths=["game/assets"] * 2) as command, \
                download.start_waiting() as process:
            def has_read_file():
                # A stall of the predecessor would end the wait.
                command.set_allowance(1)
                time.sleep(0.3)
                return count_read_bytes(process) >= size

            wait_until(has_read_file, "the get has read the file")
            with scene.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
                assert mapping[:3] == b"ooo"
                mapping[:3] = b"own"
            command.finish()
            assert_conflict(process)
        assert scene.read_text().startswith("own")


@requires_root
def test_large_open_file_that_the_source_lacks_does_not_delay_a_get(home, share, tmp_path):
    with mount_tmpfs(tmp_path / "disk", "128M") as disk:
        download = Transfer("get", home, share, disk)
        write_texts(download.source, {"scene": "new"})
        write_texts(download.destination, {"scene": "old"})
        with (download.destination / "machine.img").open("wb") as image:
            # Hashing all of it would exceed the timeout of the command.
            image.truncate(1 << 42)
            download.run()
        assert (download.destination / "scene").read_text() == "new"
