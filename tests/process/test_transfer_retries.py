"""What a transfer continues and reports after an interruption."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

from cluster import TIMEOUT, wait_until
from disks import fill_disk, mount_directory, mount_tmpfs, requires_loop_devices
from shares import (CACHEABLE_AGE_S, LARGE_SIZE, Transfer, add_share, read_texts, requires_root,
                    update_share, write_random_file, write_texts)
from sources import move_symlink, start_accepted_get, write_sparse_file


def test_retry_before_the_version_is_known_follows_the_symlink_again(home, share, tmp_path):
    write_sparse_file(write_texts(share / "slot-a", {"version": "1"}) / "game.pak")
    write_texts(share / "slot-b", {"version": "2"})
    move_symlink(share / "latest", "slot-a")
    copy = write_texts(tmp_path / "copy", {"version": "0"})
    with start_accepted_get(home, "london:builds/latest", copy, "--delete") as process:
        home.stop(signal.SIGKILL)
        move_symlink(share / "latest", "slot-b")
        shutil.rmtree(share / "slot-a")
        write_texts(share / "slot-a", {"version": "unpublished"})
        home.start()
        assert process.wait(TIMEOUT) == 0, process.stderr.read()
    assert read_texts(copy) == {"version": "2"}


def test_get_from_any_office_resumes_while_that_is_still_hashing(home, share, tmp_path):
    blocker = write_sparse_file(write_texts(share / "game", {"a": "1"}) / "game.pak")
    copy = write_texts(tmp_path / "copy", {"a": "0"})
    with start_accepted_get(home, "any:builds/game", copy) as process:
        home.stop(signal.SIGKILL)
        blocker.unlink()
        home.start()
        assert process.wait(TIMEOUT) == 0, process.stderr.read()
    assert read_texts(copy) == {"a": "1"}


def test_put_whose_retry_cannot_read_its_record_has_an_unknown_outcome(office, upload):
    write_random_file(upload.source / "asset", 100_000)
    with upload.start_paused(20_000, "--quiet") as command:
        command.drop_replies()
        office.wait_for_log("result=ok")
        update_share(office, allow_write=[])
        command.disconnect()
        stderr = command.finish(expected_code=1)[1]
    assert "outcome_unknown" in stderr and "denied" in stderr
    assert read_texts(upload.destination) == read_texts(upload.source)


def test_put_that_resumes_before_its_commit_reports_a_plain_error(upload):
    source_file = write_random_file(upload.source / "large", LARGE_SIZE)
    with upload.start_staging() as command:
        write_random_file(source_file, LARGE_SIZE)
        command.disconnect()
        stderr = command.finish(expected_code=1)[1]
    assert "changed during the transfer" in stderr and "outcome_unknown" not in stderr


def test_put_whose_retry_finds_its_precondition_broken_reports_a_conflict(upload):
    write_random_file(upload.source, LARGE_SIZE)
    with upload.start_staging("--if-absent") as command:
        # Data before the manifest's end cannot have been committed.
        command.advance(LARGE_SIZE // 2)
        upload.destination.write_text("another writer")
        command.disconnect()
        stderr = command.finish(expected_code=1)[1]
    assert "conflict: " in stderr and "outcome_unknown" not in stderr


def test_committed_transfer_that_cannot_print_its_summary_does_not_deny_its_commit(home, transfer):
    write_texts(transfer.source, {"a": "1"})
    stderr = home.run(*transfer.get_arguments(), expected_code=1,
                      wrapper=["sh", "-c", 'exec "$@" >/dev/full', "sh"]).stderr
    assert "outcome_unknown: the transfer has committed" in stderr
    assert read_texts(transfer.destination) == {"a": "1"}


def open_unused_device(device):
    with contextlib.suppress(OSError):
        return open(os.open(device, os.O_RDWR | os.O_EXCL), "r+b")


@requires_loop_devices
def test_hashes_are_not_trusted_after_a_disk_has_lost_a_write(home, share, tmp_path):
    """The disk returns with the same device number, inode and times, but with the old data."""
    image = tmp_path / "disk.image"
    subprocess.run(["/sbin/mkfs.ext4", "-q", "-b4096", "-I256", image, "32M"], check=True)
    device = subprocess.check_output(["/sbin/losetup", "--find", "--show", image],
                                     text=True).strip()
    try:
        with mount_directory(["mount", device], tmp_path / "disk") as disk:
            upload, download = (Transfer(name, home, share, disk) for name in ("put", "get"))
            paths = [write_random_file(disk / name / "asset", 1 << 20) for name in ("game", "art")]
            time.sleep(CACHEABLE_AGE_S)
            for name in ("game", "art"):
                upload.run(name, name)
            saved = [(path.read_bytes(), path.stat()) for path in paths]
        # This also ends the copies of the mount in other namespaces.
        disk.rmdir()
        with wait_until(lambda: open_unused_device(device), "the disk is unmounted") as file:
            blocks = file.read()
            for content, _ in saved:
                file.seek(blocks.index(content[:4096]))
                file.write(bytes(4096))
            file.flush()
            os.fsync(file.fileno())
        with mount_directory(["mount", device], disk):
            for path, (content, status) in zip(paths, saved):
                assert path.read_bytes() != content
                for name in ("st_dev", "st_ino", "st_size", "st_mtime_ns", "st_ctime_ns"):
                    assert getattr(path.stat(), name) == getattr(status, name)
            download.run()
            assert paths[0].read_bytes() == saved[0][0]
            upload.run("art", "art")
            assert (share / "art/asset").read_bytes() == paths[1].read_bytes()
    finally:
        subprocess.run(["/sbin/losetup", "--detach", device], check=True)


@requires_root
def test_get_succeeds_once_the_temporary_directory_of_its_origin_has_space(office, home, tmp_path):
    share = add_share(office, tmp_path / "share")
    # With these paths, the table of segments exceeds the 8 MB that stay in memory.
    directory = share.joinpath("game", *["d" * 250] * 7)
    directory.mkdir(parents=True)
    for index in range(1500):
        with (directory / str(index)).open("w") as file:
            file.write(str(index))
            file.truncate(200_000)
    time.sleep(CACHEABLE_AGE_S)
    with mount_tmpfs(tmp_path / "temporary", "64M") as temporary, \
            mount_tmpfs(tmp_path / "copy", "400M") as copy:
        office.start(["env", f"TMPDIR={temporary}"])
        home.start()
        arguments = ["get", "london:builds/game", copy / "game"]
        home.run(*arguments, "--dry-run")
        fill_disk(temporary / "filler")
        assert "temporary file" in home.run(*arguments, expected_code=1).stderr
        (temporary / "filler").unlink()
        home.run(*arguments)
