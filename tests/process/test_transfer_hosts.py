"""Transfers on unusual hosts, and the checks of a share's root."""

import contextlib
import fcntl
import itertools
import os
import resource
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import vantage
from cluster import TIMEOUT, VANTAGE, wait_until
from disks import mount_directory, mount_tmpfs, requires_loop_devices
from shares import (CACHEABLE_AGE_S, Transfer, add_share, describe_tree, read_texts,
                    requires_root, write_random_file, write_texts)


def assert_share_is_denied(home, path, tmp_path):
    result = home.run("get", f"london:{path}", tmp_path / "copy", expected_code=1)
    assert "denied: the path of share" in result.stderr
    assert not (tmp_path / "copy").exists()


def test_share_that_becomes_a_symlink_to_the_state_directory_is_denied(office, home, share,
                                                                       tmp_path):
    share.rmdir()
    share.symlink_to(office.state_directory)
    assert_share_is_denied(home, "builds/identity.key", tmp_path)


@requires_root
def test_symlink_of_another_user_serves_only_that_users_directory(home, share, tmp_path):
    target = write_texts(tmp_path / "private", {"secret": "secret"})
    share.rmdir()
    share.symlink_to(target)
    home.run("ls", "london:builds/secret")
    os.lchown(share, 12345, -1)
    assert_share_is_denied(home, "builds/secret", tmp_path)
    os.chown(target, 12345, -1)
    home.run("ls", "london:builds/secret")


def test_writer_cannot_redirect_a_share_inside_its_own(office, home, share, tmp_path):
    write_texts(share / "game", {"latest/data": "released", "unreleased/data": "secret"})
    office.config["share"].append({"name": "release", "path": f"{share}/game/latest",
                                   "allow": ["*"]})
    office.reload()
    home.run("ls", "london:release/data")
    upload = Transfer("put", home, share, tmp_path / "local")
    upload.source.mkdir()
    (upload.source / "latest").symlink_to("unreleased")
    upload.run(options=["--delete", "--exclude", "unreleased"])
    assert_share_is_denied(home, "release/data", tmp_path)


def test_attempt_of_a_member_that_no_share_allows_is_logged(office, home, share):
    office.config["share"][0] |= {"allow": ["group:finance"], "allow_write": []}
    office.reload()
    home.run("ls", "london:builds", expected_code=1)
    office.wait_for_log('result="denied: no share allows')
    assert "transfer: member=home-17" in office.read_log()


def test_node_in_fips_mode_works_with_other_nodes(office, home, tmp_path):
    download = Transfer("get", home, add_share(office, tmp_path / "share"), tmp_path / "local")
    office.start(["env", "LIBGCRYPT_FORCE_FIPS_MODE=1"])
    home.start()
    write_random_file(download.source, 1_000_000)
    download.run()
    download.assert_copied()


def test_command_at_its_descriptor_limit_reports_only_that(transfer, home):
    write_texts(transfer.source, {"a/b/c/asset": "asset"})
    for limit in itertools.count(4):
        result = home.run(*transfer.get_arguments(), "--quiet", "--retry-timeout=0",
                          wrapper=["prlimit", f"--nofile={limit}"], expected_code=None)
        if result.returncode == 0:
            break
        assert result.returncode in (1, 2) and limit < 100, result.stderr
        assert "changed" not in result.stderr and "entry failed" not in result.stderr
    assert (transfer.destination / "a/b/c/asset").read_text() == "asset"


def test_transfer_waits_while_the_office_lacks_descriptors(transfer, office):
    write_texts(transfer.source, {"a/b/c/d/e/f/g/h/asset": "asset"})
    transfer.run("game", "first")
    process_id = office.process.pid
    hard_limit = resource.prlimit(process_id, resource.RLIMIT_NOFILE)[1]
    open_count = len(os.listdir(f"/proc/{process_id}/fd"))
    with ThreadPoolExecutor() as executor:
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (open_count + 7, hard_limit))
        run = executor.submit(transfer.run)
        wait_until(lambda: run.done() or "Too many open files" in office.read_log(),
                   "an attempt lacks descriptors")
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        run.result()
    assert describe_tree(transfer.destination) == describe_tree(transfer.source)


def test_leased_file_is_sent_once_its_holder_releases_it(transfer):
    write_texts(transfer.source, {"asset": "asset"})
    with ThreadPoolExecutor() as executor:
        with (transfer.source / "asset").open() as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            run = executor.submit(transfer.run)
            wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK,
                       "the sender breaks the lease")
        run.result()
    transfer.assert_copied()


def test_tree_that_contains_the_hash_cache_is_uploaded(home, share, tmp_path, monkeypatch):
    upload = Transfer("put", home, share, tmp_path / "local")
    write_random_file(upload.source / "asset", 100_000)
    time.sleep(CACHEABLE_AGE_S)
    monkeypatch.setenv("XDG_CACHE_HOME", str(upload.source / ".cache"))
    upload.run()
    upload.assert_copied()


@contextlib.contextmanager
def keep_renaming(first_path, second_path):
    stop_event = threading.Event()

    def rename_until_stopped():
        for paths in itertools.cycle([(first_path, second_path), (second_path, first_path)]):
            if stop_event.wait(0.001):
                return
            os.rename(*paths)

    with ThreadPoolExecutor() as executor:
        renames = executor.submit(rename_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
        renames.result()


def test_directory_that_keeps_moving_is_never_omitted(home, share, tmp_path):
    download = Transfer("get", home, share, tmp_path / "local")
    for path in [*(f"{state}/{index}" for state in "ab" for index in range(100)), "a/moving"]:
        (download.source / path).mkdir(parents=True)
    with keep_renaming(download.source / "a/moving", download.source / "b/moving"):
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            result = home.run(*download.get_arguments(), "--delete", expected_code=None)
            assert result.returncode == 1 or len(list(download.destination.glob("*/moving"))) == 1
        download.run(options=["--exclude", "moving"])


@requires_loop_devices
def test_share_with_a_mount_of_the_state_directory_is_refused(office, home, share, tmp_path):
    with mount_directory(["mount", "--bind", office.state_directory], share / "state"):
        assert_share_is_denied(home, "builds/state/identity.key", tmp_path)
        assert "contains state_dir" in office.run("config", "check", expected_code=2).stderr


def test_file_with_more_data_than_its_size_is_an_error(home, share):
    result = home.run("put", "/proc/version", "london:builds/", expected_code=1)
    assert "beyond its size=0" in result.stderr and not (share / "version").exists()


def test_transfer_that_its_own_daemon_refused_waits_for_its_restart(transfer, home):
    write_texts(transfer.source, {"asset": "asset"})
    home.config["limits"] = {"max_streams": 1}
    home.reload()
    with vantage.Client(home.socket_path) as client, client.connect("vantage-share.london"), \
            subprocess.Popen([VANTAGE, *transfer.get_arguments(), "--config", home.config_path],
                             stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("will resume: overloaded" in line for line in process.stderr)
            home.stop(signal.SIGKILL)
            time.sleep(2)
            del home.config["limits"]
            home.start()
            assert process.wait(TIMEOUT) == 0
        finally:
            process.kill()


@requires_loop_devices
@pytest.mark.parametrize("share_path, is_restarted", [("", False), ("builds", True)])
def test_share_whose_disk_is_unmounted_is_not_served(cluster, office, home, tmp_path, share_path,
                                                     is_restarted):
    share = tmp_path / "mount point" / share_path
    share.mkdir(parents=True)
    download, upload = (Transfer(name, home, share, tmp_path / name) for name in ("get", "put"))
    write_texts(upload.source, {"frame": "frame"})
    with mount_tmpfs(tmp_path / "disk", "8M") as disk:
        write_texts(disk / share_path, {"asset": "asset"})
        with mount_directory(["mount", "--bind", disk], tmp_path / "mount point"):
            add_share(office, share)
            cluster.start()
            download.run("", "game")
        if is_restarted:
            office.stop(signal.SIGKILL)
            office.start()
        assert "is not mounted" in download.run_failing("", "game", options=["--delete"])
        assert "is not mounted" in upload.run_failing()
        assert read_texts(download.destination_directory).keys() >= {"game/asset"}
        assert os.listdir(share) == []
        with mount_directory(["mount", "--bind", disk], tmp_path / "mount point"):
            upload.run()
            upload.assert_copied()


@requires_loop_devices
def test_unmounted_disk_inside_a_share_fails_only_the_requests_for_it(share, upload, download):
    write_texts(upload.source, {"note": "note"})
    upload.run()
    with mount_tmpfs(share / "game/archive", "1M") as disk:
        write_texts(disk, {"asset": "asset"})
        download.run()
    for path in ("game", "game/archive"):
        assert "is not mounted" in download.run_failing(path, path, options=["--delete"])
    assert "is not mounted" in upload.run_failing("game/note", "game/archive/")
    download.run(options=["--delete", "--exclude=/archive"])
    download.run("game/note", "note")
    assert read_texts(download.destination) == {"note": "note", "archive/asset": "asset"}
    disk.rmdir()
    download.run(options=["--delete"])
    download.assert_copied()


@requires_root
@pytest.mark.parametrize("damage", [lambda content: b"", lambda content: content[:-1],
                                    lambda content: content[:-1] + b"x"],
                         ids=["empty", "truncated", "altered"])
@pytest.mark.parametrize("mount_path", ["", "inner"])
def test_damaged_mount_record_fails_a_share_until_it_is_deleted(cluster, office, home, tmp_path,
                                                                mount_path, damage):
    share, copy = add_share(office, tmp_path / "share"), tmp_path / "copy"
    write_texts(share / mount_path, {"beneath": "beneath"})
    record = office.state_directory / "share-mounts/builds"
    with mount_tmpfs(tmp_path / "disk", "1M") as disk:
        write_texts(disk, {"asset": "asset"})
        with mount_directory(["mount", "--bind", disk], share / mount_path):
            cluster.start()
            home.run("get", "london:builds", copy)
        content = record.read_bytes()
        record.write_bytes(damage(content))
        for arguments in (["get", "--delete", "london:builds", copy],
                          ["put", copy, "london:builds/"]):
            error = home.run(*arguments, expected_code=1).stderr
            assert "cannot verify" in error
            assert str(share) not in error and "share-mounts" not in error
        assert read_texts(copy / mount_path) == {"asset": "asset"}
        assert read_texts(share / mount_path) == {"beneath": "beneath"}
        assert f'{record}" is damaged' in office.read_log()

        with mount_directory(["mount", "--bind", disk], share / mount_path):
            record.unlink()
            assert "asset" in home.run("ls", f"london:builds/{mount_path}").stdout
        assert record.read_bytes() == content


@requires_root
def test_unmounted_share_with_a_damaged_record_is_no_empty_source(cluster, office, home, tmp_path):
    copy = tmp_path / "copy"
    with mount_tmpfs(tmp_path / "disk", "1M") as disk:
        write_texts(add_share(office, disk), {"asset": "asset"})
        cluster.start()
        home.run("get", "london:builds", copy)
    (office.state_directory / "share-mounts/builds").write_bytes(b"damaged")
    home.run("get", "--delete", "--retry-timeout", "1", "london:builds", copy, expected_code=1)
    assert (copy / "asset").read_text() == "asset"


def test_listing_fails_if_its_server_stalls(cluster, office, home):
    cluster.start()
    with vantage.Client(office.socket_path) as client, ThreadPoolExecutor() as executor:
        listener = client.listen("vantage-share", ["*"])
        listing = executor.submit(home.run, "ls", "london:builds", expected_code=1)
        with contextlib.closing(listener.accept(TIMEOUT)):
            assert "no progress for 30 s" in listing.result().stderr
