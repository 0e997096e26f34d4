"""Exit code 0 means one version of the source, which `version` identifies."""

import contextlib
import json
import mmap
import os
import re
import shutil
import signal
import time

import pytest
from cluster import wait_until
from disks import create_ext4_disk, mount_directory, requires_loop_devices
from shares import (CACHEABLE_AGE_S, LARGE_SIZE, RESERVED_PREFIX, Transfer, describe_tree,
                    list_files, list_paths, overwrite_bytes, read_texts, write_build,
                    write_random_file, write_texts)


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


@pytest.mark.parametrize("change", ["rewrite", "delete"])
def test_change_of_unsent_data_is_an_error_and_the_old_copy_stays(transfer, change):
    write_build(transfer.source)
    old_texts = read_texts(write_build(transfer.destination))
    with transfer.start_staging() as command:
        for path in list_files(transfer.source):
            if change == "delete":
                path.unlink()
            else:
                overwrite_bytes(path, 0, b"changed")
        assert "changed during the transfer" in command.finish(expected_code=1)[1]
    assert read_texts(transfer.destination) == old_texts


def test_change_that_leaves_the_listed_data_alone_does_not_fail_a_transfer(transfer):
    asset = write_random_file(transfer.source / "asset", LARGE_SIZE)
    os.link(asset, transfer.source_directory / "link")
    expected_texts = read_texts(transfer.source)
    with transfer.start_staging() as command:
        (transfer.source_directory / "link").unlink()
        write_texts(transfer.source, {"log": "new"})
        command.finish()
    assert read_texts(transfer.destination) == expected_texts


def test_old_tree_is_read_whole_while_an_upload_replaces_it(upload, download):
    write_build(upload.source)
    old_files = describe_tree(write_build(upload.destination))[2]
    with upload.start_paused(LARGE_SIZE // 2, "--quiet") as command:
        upload.wait_for_partial_file()
        download.run()
        assert describe_tree(download.destination)[2] == old_files
        command.finish()
    upload.assert_copied()


@pytest.mark.parametrize("damage", [lambda path: os.truncate(path, 1000), os.unlink,
                                    lambda path: overwrite_bytes(path, 0, b"damaged")],
                         ids=["truncate", "delete", "overwrite"])
@pytest.mark.parametrize("is_complete", [False, True])
def test_damage_to_a_staged_file_is_never_committed(transfer, damage, is_complete):
    write_build(transfer.source) if is_complete else write_random_file(transfer.source, LARGE_SIZE)
    with transfer.start_paused(LARGE_SIZE // 2, "--quiet") as command:
        damage(transfer.wait_for_partial_file(LARGE_SIZE // 30))
        command.finish(expected_code=None)
    if command.process.returncode != 0:
        assert not transfer.destination.exists()
        transfer.run()
    transfer.assert_copied()


def test_damage_during_the_read_back_is_never_committed(download):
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
            if partial_file.exists():
                file.write(b"damaged")
            command.process.send_signal(signal.SIGCONT)
        command.finish(expected_code=None)
    assert read_texts(download.destination_directory) == (
        {} if command.process.returncode else read_texts(download.source_directory))


def test_comparison_of_unchanged_data_restarts_the_retry_timeout(transfer):
    texts = {os.urandom(100).hex(): "text" for _ in range(6000)}
    for directory in (transfer.source, transfer.destination):
        write_texts(directory, texts)
    with transfer.start_paused(400_000, "--quiet", "--retry-timeout=3") as command:
        time.sleep(3)
        command.disconnect()
        assert json.loads(command.finish()[0])["transferred_bytes"] == 0


def test_get_of_a_new_tree_waits_for_its_upload(upload, download):
    write_build(upload.source / "data")
    with upload.start_paused(LARGE_SIZE // 2, "--quiet") as command:
        upload.wait_for_partial_file()
        assert read_texts(upload.destination_directory) == {}
        for path in ("game", "game/data"):
            download.run_failing(path, options=["--retry-timeout=0"])
        download.run("", "share")
        assert list_paths(download.destination_directory) == ["share"]
        with download.start_waiting():
            command.finish()
    assert describe_tree(download.destination) == describe_tree(upload.source)


def test_interrupted_new_tree_counts_as_absent_and_holds_all_its_partial_data(transfer, home):
    write_build(transfer.source)
    with transfer.start_staging():
        pass
    assert os.listdir(transfer.destination_directory) == ["game"]
    assert "is incomplete" in home.run("put", transfer.destination, "london:builds/copy",
                                       expected_code=1).stderr
    options = ["--if-absent"] if transfer.operation == "put" else []
    assert transfer.run(options=options)["transferred_bytes"] < LARGE_SIZE
    transfer.assert_copied()


def test_put_that_excludes_an_interrupted_tree_publishes_none_of_its_files(upload, download):
    write_build(upload.source / "renders")
    write_texts(upload.source, {"scene": "scene"})
    with upload.start_paused(LARGE_SIZE // 2, "--quiet", paths=["game/renders"] * 2):
        upload.wait_for_partial_file()
    assert "is incomplete" in download.run_failing("game/renders", "first-copy")
    upload.run(options=["--delete", "--exclude=[0-9]*"])
    download.run()
    assert list_paths(download.destination) == ["renders", "scene"]
    upload.run("game/renders", "game/renders")
    download.run()
    assert read_texts(download.destination) == read_texts(upload.source)


def test_new_tree_that_fails_without_partial_data_leaves_nothing(transfer):
    write_random_file(transfer.source / "asset", 1_000_000)
    (transfer.source / f"{RESERVED_PREFIX}revoked-0/failed.applying").mkdir(parents=True)
    assert "is incomplete" in transfer.run_failing()
    wait_until(lambda: os.listdir(transfer.destination_directory) == [], "the placeholder is gone")


def test_upload_that_changes_nothing_does_not_fail_a_download(upload, download):
    write_random_file(upload.source / "asset", LARGE_SIZE)
    (upload.source / "link").symlink_to("asset")
    upload.run()
    with download.start_staging() as command:
        upload.run()
        command.finish()
    download.assert_copied()


def test_upload_into_its_own_source_does_not_wait_for_itself(home, share):
    upload = Transfer("put", home, share, share)
    write_texts(upload.source, {"asset": "asset"})
    upload.run("game", "game/backup")
    assert list_paths(upload.source) == ["asset", "backup", "backup/asset"]


def test_version_depends_only_on_names_types_and_content(upload, download):
    write_random_file(write_texts(upload.source, {"a/b": "text"}) / "large", 1_000_000)
    (upload.source / "link").symlink_to("a")
    version = upload.run()["version"]
    assert re.fullmatch("[0-9a-f]{64}", version)
    assert [download.run()["version"] for _ in range(2)] == [version] * 2
    assert upload.run("game/large", "file")["version"] == download.run("file", "")["version"]

    def compute_version(name, change):
        change(shutil.copytree(upload.source, upload.source_directory / name, symlinks=True))
        return upload.run(name, name)["version"]

    assert compute_version("time", lambda root: os.utime(root / "large", (1, 1))) == version
    versions = {compute_version(str(index), change) for index, change in enumerate([
        lambda root: overwrite_bytes(root / "large", 999_990, b"changed"),
        lambda root: (root / "a/b").rename(root / "a/c"),
        lambda root: (root / "a/b").rename(root / "b"),
        lambda root: (root / "empty").mkdir(),
        lambda root: (root / "empty").touch(),
        lambda root: ((root / "link").unlink(), (root / "link").symlink_to("large")),
        lambda root: ((root / "link").unlink(), (root / "link").write_text("a"))])}
    assert len(versions | {version}) == 8
