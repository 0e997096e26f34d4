"""An earlier state of the server's `state_dir` never revives a put that a later one has passed."""

import contextlib
import shutil
import signal
import subprocess
import time

import pytest
from disks import create_ext4_disk, requires_loop_devices
from known_bugs import check_promise, mark_known_bug
from shares import LARGE_SIZE, Transfer, add_share, requires_root, write_random_file, write_texts
from test_transfer_order import resume_command, start_refused_put

# The daemon finds its shared memory empty, as after a reboot.
AFTER_REBOOT = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "-"]


@pytest.fixture
def upload(office, home, tmp_path):
    """A Transfer whose nodes are not started yet."""
    transfer = Transfer("put", home, add_share(office, tmp_path / "share"), tmp_path / "local")
    write_texts(transfer.source_directory, {"first/file": "first", "second/file": "second"})
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    return transfer


def assert_superseded(process, upload):
    exit_code, stderr = resume_command(process)
    assert (upload.destination / "file").read_text() == "second"
    assert exit_code == 1 and "another transfer has written" in stderr


@contextlib.contextmanager
def start_queued_put(upload):
    """Yields a paused put that is in the saved queue, and whose predecessor has finished."""
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        with upload.start_waiting("first", "game") as process:
            process.send_signal(signal.SIGSTOP)
            # After its next interval the server waits for the paused command's answer.
            time.sleep(1.5)
            command.finish()
            yield process


@requires_loop_devices
@pytest.mark.parametrize("is_queued, wrapper, start_count", [
    (False, [], 1), (True, [], 2), (True, AFTER_REBOOT, 1)])
def test_disk_snapshot_does_not_revive_a_put(office, home, upload, tmp_path, is_queued,
                                             wrapper, start_count):
    with create_ext4_disk(tmp_path) as disk:
        office.config["state_dir"] = str(shutil.copytree(office.state_directory, disk / "state"))
        office.start(waits_until_ready=False)
        office.run("force-ready")
        home.start()
        with (start_queued_put(upload) if is_queued else start_refused_put(
                office, home, upload.source_directory / "first", "game")) as process:
            subprocess.run(["sync", "--file-system", disk], check=True)
            snapshot = shutil.copy(disk.with_suffix(".image"), tmp_path / "snapshot")
            office.stop(signal.SIGKILL)
            office.start()
            upload.run("second", "game")
            office.stop(signal.SIGKILL)
            subprocess.run(["umount", "--lazy", disk], check=True)
            subprocess.run(["mount", "-o", "loop", snapshot, disk], check=True)
            for _ in range(start_count - 1):
                office.start()
                office.stop()
            office.start(wrapper)
            assert_superseded(process, upload)


def test_return_to_an_earlier_state_directory_does_not_revive_a_put(cluster, office, home, upload,
                                                                    tmp_path):
    def restart_office(state_directory):
        office.config["state_dir"] = str(state_directory)
        office.start(waits_until_ready=False)
        office.run("force-ready")

    cluster.start()
    with start_refused_put(office, home, upload.source_directory / "first", "game") as process:
        office.stop()
        restart_office(shutil.copytree(office.state_directory, tmp_path / "moved"))
        upload.run("second", "game")
        office.stop()
        restart_office(office.state_directory)
        assert_superseded(process, upload)


def test_rollback_beneath_a_running_daemon_does_not_revive_a_put(cluster, office, home, upload):
    cluster.start()
    with start_refused_put(office, home, upload.source_directory / "first", "game") as process:
        history = office.state_directory / "upload-history"
        snapshot = history.read_bytes()
        upload.run("second", "game")
        history.write_bytes(snapshot)
        upload.run("second", "other")
        office.stop(signal.SIGKILL)
        office.start()
        assert_superseded(process, upload)


@requires_root
@pytest.mark.parametrize("start_count", [1, 2])
def test_puts_that_wait_for_a_running_one_survive_a_reboot(cluster, office, upload, start_count):
    cluster.start()
    with upload.start_paused(1_000_000, "--quiet") as command:
        upload.wait_for_partial_file()
        with upload.start_waiting("first", "game"), upload.start_waiting("second/file", "game/"):
            office.stop(signal.SIGKILL)
            for _ in range(start_count - 1):
                office.start(AFTER_REBOOT)
                office.stop(signal.SIGKILL)
            command.remove_limit()
            office.start(AFTER_REBOOT)
            command.finish()
    assert (upload.destination / "file").read_text() == "second"


@requires_root
@mark_known_bug("a machine that is rolled back with its memory has no evidence of the rollback")
def test_snapshot_with_shared_memory_does_not_revive_a_put(office, home, upload, tmp_path):
    (tmp_path / "memory").mkdir()
    wrapper = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"',
               tmp_path / "memory"]
    office.start(wrapper)
    home.start()
    with start_refused_put(office, home, upload.source_directory / "first", "game") as process:
        snapshot = {path: path.read_bytes() for path in
                    [office.state_directory / "upload-history", *tmp_path.glob("memory/*")]}
        upload.run("second", "game")
        office.stop(signal.SIGKILL)
        for path, content in snapshot.items():
            path.write_bytes(content)
        office.start(wrapper)
        resume_command(process)
    check_promise((upload.destination / "file").read_text() == "second", "the later put is lost")
