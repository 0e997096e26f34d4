"""Exit code 0 means one version of the source, and an upload takes effect at most once."""

import contextlib
import json
import mmap
import os
import shutil
import signal
import time

import pytest
from cluster import wait_until
from disks import create_ext4_disk, mount_directory, requires_loop_devices
from shares import (CACHEABLE_AGE_S, LARGE_SIZE, TREE_STAGING_NAME, Transfer, crash_before_receipt,
                    describe_tree, overwrite_bytes, wait_for_unlock, write_build, write_random_file,
                    write_texts)


@pytest.fixture
def download(home, share, tmp_path):
    return Transfer("get", home, share, tmp_path / "download")


@pytest.fixture
def upload(home, share, tmp_path):
    return Transfer("put", home, share, tmp_path / "upload")


@pytest.fixture
def other_upload(home, share, tmp_path):
    return Transfer("put", home, share, tmp_path / "other-upload")


@pytest.fixture(params=["ext4", "tmpfs"])
def isolated_transfer(request, unprivileged_transfer, tmp_path):
    """Its source has a file system of its own, so that no other program's sync cleans its pages."""
    with contextlib.ExitStack() as stack:
        options = (["-t", "tmpfs", "tmpfs"] if request.param == "tmpfs"
                   else ["--bind", stack.enter_context(create_ext4_disk(tmp_path, "256M"))])
        stack.enter_context(
            mount_directory(["mount", *options], unprivileged_transfer.source_directory))
        yield unprivileged_transfer


@contextlib.contextmanager
def map_dirty_pages(path):
    """Yields a mapping whose first and last page can be written without a change of any time."""
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = mapping[-1] = 0
        time.sleep(CACHEABLE_AGE_S)
        yield mapping


@pytest.mark.parametrize("side", ["source", "destination"])
def test_change_that_keeps_the_size_and_time_is_transferred(transfer, side):
    for name, size in [("small", 10), ("large", 500_000)]:
        write_random_file(transfer.source / name, size)
    # The second run fills both hash caches.
    for _ in range(2):
        time.sleep(CACHEABLE_AGE_S)
        transfer.run()
    for path in getattr(transfer, side).iterdir():
        status = path.stat()
        overwrite_bytes(path, 0, b"changed")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    time.sleep(CACHEABLE_AGE_S)
    transfer.run()
    transfer.assert_copied()


@requires_loop_devices
@pytest.mark.parametrize("owner", [-1, 12345], ids=["own_file", "other_owner"])
def test_write_to_a_dirty_mapping_between_transfers_is_transferred(isolated_transfer, owner):
    transfer = isolated_transfer
    os.chown(write_random_file(transfer.source, 500_000), owner, -1)
    with map_dirty_pages(transfer.source) as mapping:
        transfer.run()
        mapping[0] = 1
        time.sleep(CACHEABLE_AGE_S)
        transfer.run()
        assert transfer.destination.read_bytes() == mapping[:]


@requires_loop_devices
def test_write_to_a_dirty_mapping_during_a_transfer_is_an_error(isolated_transfer):
    transfer = isolated_transfer
    write_random_file(transfer.source, 2 * LARGE_SIZE)
    with (map_dirty_pages(transfer.source) as mapping,
          transfer.start_paused(1_000_000, "--quiet") as command):
        mapping[0] = mapping[-1] = 1
        assert "changed during the transfer" in command.finish(expected_code=1)[1]
    assert not transfer.destination.exists()


@pytest.mark.parametrize("stopped_node", ["office", "home"])
def test_retry_continues_the_version_that_a_symlink_named(transfer, stopped_node, request):
    old_build, new_build = (write_build(transfer.source_directory / name) for name in ("1", "2"))
    transfer.source.symlink_to(old_build.name)
    with transfer.start_paused(LARGE_SIZE // 3, "--quiet") as command:
        transfer.wait_for_partial_file()
        transfer.source.unlink()
        transfer.source.symlink_to(new_build.name)
        node = request.getfixturevalue(stopped_node)
        node.stop(signal.SIGKILL)
        node.start()
        command.finish()
    assert describe_tree(transfer.destination) == describe_tree(old_build)


def test_retry_fails_if_the_tree_was_replaced(download, office, share):
    write_build(download.source)
    with download.start_paused(LARGE_SIZE // 3, "--quiet") as command:
        download.wait_for_partial_file()
        office.stop(signal.SIGKILL)
        download.source.rename(share / "previous")
        write_build(download.source)
        office.start()
        assert "changed during the transfer" in command.finish(expected_code=1)[1]


@pytest.mark.parametrize("change", ["rewrite", "add", "delete"])
def test_tree_that_changes_behind_the_sender_is_an_error_and_the_old_copy_stays(transfer, change):
    # The sender follows the directory's own order.
    first_file = transfer.source / os.listdir(write_build(transfer.source))[0]
    old_files = describe_tree(write_build(transfer.destination))[2]
    with transfer.start_paused(LARGE_SIZE // 4, "--quiet") as command:
        if change == "delete":
            first_file.unlink()
        else:
            write_random_file(first_file if change == "rewrite" else transfer.source / "new", 10)
        assert "changed during the transfer" in command.finish(expected_code=1)[1]
    assert {name: describe_tree(transfer.destination / name) for name in old_files} == old_files


def test_new_tree_cannot_be_read_until_its_upload_has_finished(upload, download, home, tmp_path):
    write_build(upload.source / "data")
    with upload.start_paused(1_000_000, "--quiet") as command:
        while not list(upload.destination.glob("data/*")):
            command.advance(200_000)
        for path in ("game", "game/data"):
            result = home.run(*download.get_arguments(path), "--retry-timeout=0", expected_code=1)
            assert "another transfer is writing" in result.stderr
    wait_for_unlock(upload.destination)
    for path in ("game", "game/data", ""):
        assert "is incomplete" in download.run_failing(path, "parent")
    assert os.listdir(download.destination_directory / "parent") == [TREE_STAGING_NAME]
    upload.run()
    download.run()
    assert describe_tree(download.destination) == describe_tree(upload.source)


def test_old_tree_is_read_whole_while_an_upload_replaces_it(upload, download):
    write_build(upload.source)
    old_files = describe_tree(write_build(upload.destination))[2]
    with upload.start_paused(LARGE_SIZE // 2, "--quiet") as command:
        upload.wait_for_partial_file()
        download.run()
        assert describe_tree(download.destination)[2] == old_files
        command.finish()
    upload.assert_copied()


@pytest.mark.parametrize("is_tree", [False, True])
@pytest.mark.parametrize("keeps_receipts", [True, False])
def test_upload_whose_reply_was_lost_is_not_applied_again(upload, other_upload, office, is_tree,
                                                          keeps_receipts):
    for transfer in (upload, other_upload):
        write_random_file(transfer.source / "asset" if is_tree else transfer.source, 100_000)
    with upload.start_paused(20_000, "--quiet") as command:
        command.drop_replies()
        wait_until(lambda: "result=ok" in office.read_log(), "the first upload has taken effect")
        other_upload.run()
        office.stop(signal.SIGKILL)
        if not keeps_receipts:
            shutil.rmtree(office.state_directory / "transfer-cache")
        office.start()
        command.disconnect()
        stderr = command.finish(expected_code=0 if keeps_receipts else 1)[1]
    assert keeps_receipts or "has already taken effect" in stderr
    other_upload.assert_copied()


@pytest.mark.parametrize("first_path, second_path", [
    ("game", "game"), ("game/0", "game/0"), ("game", "game/0"), ("game/0", "game")])
def test_interrupted_upload_does_not_undo_a_later_one(upload, other_upload, office, first_path,
                                                      second_path):
    write_random_file(upload.source / "0", LARGE_SIZE)
    later_file = write_random_file(other_upload.source / "0", 10)
    with upload.start_paused(LARGE_SIZE // 3, "--quiet", paths=[first_path] * 2) as command:
        upload.wait_for_partial_file()
        office.stop(signal.SIGKILL)
        office.start()
        other_upload.run(second_path, second_path)
        assert "another transfer has written" in command.finish(expected_code=1)[1]
    assert describe_tree(upload.destination / "0") == describe_tree(later_file)


def test_upload_waits_for_a_running_upload_to_its_subdirectory(upload, other_upload):
    write_build(upload.source / "data")
    write_build(other_upload.source / "data")
    with upload.start_paused(LARGE_SIZE // 8, "--quiet", paths=["game/data"] * 2) as command:
        upload.wait_for_partial_file()
        message = other_upload.run_failing(options=["--retry-timeout=0"])
        assert "another transfer is writing" in message
        command.finish()
    other_upload.run()
    other_upload.assert_copied()


def test_upload_completes_a_subdirectory_whose_own_upload_was_interrupted(upload, download):
    write_build(upload.source / "data")
    with upload.start_paused(LARGE_SIZE // 8, "--quiet", paths=["game/data"] * 2):
        upload.wait_for_partial_file()
    wait_for_unlock(upload.destination / "data")
    upload.run()
    download.run()
    assert describe_tree(download.destination) == describe_tree(upload.source)


@pytest.mark.parametrize("damage", [lambda path: os.truncate(path, 1000), os.unlink,
                                    lambda path: overwrite_bytes(path, 0, b"damaged")],
                         ids=["truncate", "delete", "overwrite"])
def test_damage_to_the_partial_file_is_an_error(transfer, damage):
    write_random_file(transfer.source, LARGE_SIZE)
    with transfer.start_paused(LARGE_SIZE // 2, "--quiet") as command:
        damage(transfer.wait_for_partial_file())
        command.finish(expected_code=1)
    assert not transfer.destination.exists()
    transfer.run()
    transfer.assert_copied()


@pytest.mark.parametrize("damage", [os.unlink, lambda path: overwrite_bytes(path, 0, b"damaged")],
                         ids=["delete", "overwrite"])
def test_damage_to_a_published_file_before_the_end_is_an_error(transfer, damage):
    write_build(transfer.source)
    with transfer.start_paused(1_000_000, "--quiet") as command:
        while not (published_files := list(transfer.destination.glob("[0-9]*"))):
            command.advance(200_000)
        damage(published_files[0])
        assert "changed during the transfer" in command.finish(expected_code=1)[1]
    transfer.run()
    transfer.assert_copied()


def test_damage_during_the_read_back_is_an_error(download):
    write_random_file(download.source, 8 * LARGE_SIZE)
    with download.start_paused(LARGE_SIZE, "--quiet") as command:
        partial_file = download.wait_for_partial_file()
        with partial_file.open("r+b", buffering=0) as file:
            os.utime(file.fileno(), (0, 0))
            command.remove_limit()
            # The read-back sets the access time.
            while os.fstat(file.fileno()).st_atime == 0 and command.process.poll() is None:
                time.sleep(0.001)
            command.process.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            if is_staged := partial_file.exists():
                file.write(b"damaged")
            command.process.send_signal(signal.SIGCONT)
        command.finish(expected_code=int(is_staged))


def test_comparison_of_unchanged_data_restarts_the_retry_timeout(transfer):
    for directory in (transfer.source, transfer.destination):
        write_texts(directory, {f"{index:0200}": "text" for index in range(3000)})
    with transfer.start_paused(400_000, "--quiet", "--retry-timeout=3") as command:
        time.sleep(3)
        command.disconnect()
        assert json.loads(command.finish()[0])["transferred_bytes"] == 0


@pytest.mark.parametrize("state", [
    "before_receipt", "before_attributes", "lost_cache", "after_later_put", "after_later_mode"])
def test_tree_continues_after_a_crash_at_the_end_of_its_commit(upload, other_upload, office, state):
    write_random_file(upload.source / "asset", 100_000)
    if state == "after_later_mode":
        shutil.copytree(upload.source, other_upload.source)
        upload.source.chmod(0o555)
    else:
        os.utime(write_texts(other_upload.source, {"asset": "later"}), (1, 1))
    has_later_put = state.startswith("after_later")
    with upload.start_paused(20_000, "--quiet") as command:
        crash_before_receipt(office, command)
        if state == "before_attributes":
            os.utime(upload.destination)
        elif state == "lost_cache":
            shutil.rmtree(office.state_directory / "transfer-cache")
        office.start()
        if has_later_put:
            other_upload.run()
        command.disconnect()
        stderr = command.finish(expected_code=int(has_later_put))[1]
    (other_upload if has_later_put else upload).assert_copied()
    assert ("has already taken effect" in stderr) == has_later_put
