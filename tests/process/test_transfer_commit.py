"""Faults in the last steps of a tree's commit."""

import contextlib
import os
import shutil
import signal
import subprocess

import pytest
from cluster import TIMEOUT
from disks import create_ext4_disk, mount_after_power_loss, requires_loop_devices
from shares import STAGING_PATTERN, Transfer, requires_root, write_random_file, write_texts

requires_strace = pytest.mark.skipif(subprocess.getstatusoutput("strace true")[0] != 0,
                                     reason="needs strace and ptrace")


@pytest.fixture
def upload(home, share, tmp_path):
    transfer = Transfer("put", home, share, tmp_path / "local")
    write_random_file(transfer.source / "asset", 100_000)
    return transfer


@contextlib.contextmanager
def inject_fault(node, path, fault):
    """Applies `fault`, in the syntax of `strace --inject`, to the daemon's calls on `path`."""
    command = ["strace", "--follow-forks", f"--output={os.devnull}", f"--trace-path={path}",
               f"--inject={fault}", f"--attach={node.process.pid}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            message = tracer.stderr.readline()
            if "not permitted" in message:
                pytest.skip("needs ptrace")
            assert "attached" in message
            yield
        finally:
            tracer.kill()


@requires_root
@requires_strace
@pytest.mark.parametrize("call, call_number", [("utimensat", 1), ("fchmod", 1), ("utimensat", 2)])
def test_read_only_tree_continues_after_a_crash_at_its_root(upload, office, call, call_number):
    upload.source.chmod(0o555)
    with upload.start_paused(20_000, "--quiet") as command:
        with inject_fault(office, upload.destination, f"{call}:signal=KILL:when={call_number}"):
            command.remove_limit()
            assert office.process.wait(TIMEOUT) == -signal.SIGKILL
        office.start()
        command.finish()
    upload.assert_copied()


@requires_loop_devices
@requires_strace
def test_retry_does_not_confirm_a_tree_whose_last_sync_failed(upload, office, share):
    # On ext4, only the last step of a commit calls fsync() on the root.
    with create_ext4_disk(share) as disk, \
            upload.start_paused(20_000, "--quiet", paths=["game", "disk/game"]) as command:
        with inject_fault(office, disk / "game", "fsync:error=EIO"):
            command.drop_replies()
            office.wait_for_log("cannot sync")
        assert os.listdir(disk / "game") == ["asset"]
        command.disconnect()
        command.finish(expected_code=1)


@requires_loop_devices
def test_tree_continues_after_a_power_loss_of_the_state_disk(upload, office, tmp_path):
    records = office.state_directory / "upload-commits"
    with create_ext4_disk(tmp_path) as disk, upload.start_paused(20_000, "--quiet") as command:
        records.symlink_to(disk)
        command.drop_replies()
        office.wait_for_log("result=ok")
        office.stop(signal.SIGKILL)
        shutil.rmtree(office.state_directory / "transfer-cache")
        records.unlink()
        with mount_after_power_loss(disk) as recovered:
            shutil.copytree(recovered, records)
        office.start()
        command.disconnect()
        command.finish()
    upload.assert_copied()


def test_transfer_deletes_only_the_old_temporary_directories_of_a_crash(transfer):
    write_texts(transfer.source, {"asset": "asset"})
    old_name, recent_name = (f".vantage-partial-{digit * 16}.new" for digit in "01")
    partial_name = ".vantage-partial-" + "2" * 32
    for name in (old_name, recent_name, partial_name):
        write_texts(transfer.destination / name, {"changes": ""})
    for name in (old_name, partial_name):
        os.utime(transfer.destination / name, (1, 1))
    transfer.run()
    assert {path.name for path in transfer.destination.glob(STAGING_PATTERN)} == {recent_name,
                                                                                  partial_name}
