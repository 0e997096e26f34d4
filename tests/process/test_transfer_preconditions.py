"""A commit replaces or deletes only what its precondition has read."""

import hashlib
import mmap
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest
from cluster import wait_until
from disks import (create_disk, create_ext4_disk, mount_directory, mount_tmpfs,
                   requires_loop_devices)
from shares import (CACHEABLE_AGE_S, LARGE_SIZE, WITHOUT_CAPABILITIES, Transfer,
                    add_share, list_paths, overwrite_bytes, read_texts, requires_root,
                    write_random_file, write_texts)
from tracing import inject_fault, requires_strace


@requires_root
@pytest.mark.parametrize("kind", ["unreadable", "symlink", "fifo"])
def test_if_version_does_not_delete_an_entry_that_the_version_omits(office, home, tmp_path, kind):
    share = add_share(office, tmp_path / "share")
    office.start(WITHOUT_CAPABILITIES)
    home.start()
    upload = Transfer("put", home, share, tmp_path / "upload")
    write_texts(upload.source, {"scene": "old"})
    options = ["--delete", "--if-version", upload.run()["version"]]
    write_texts(upload.source, {"scene": "new"})
    added = upload.destination / "added"
    if kind == "unreadable":
        added.touch(0o600)
        os.chown(added, 12345, 12345)
    elif kind == "symlink":
        added.symlink_to("../assets/rig")
    else:
        os.mkfifo(added)
    assert "is no part of expected_version" in upload.run_failing(options=options)
    assert (upload.destination / "scene").read_text() == "old"
    upload.run(options=[*options, "--exclude=added"])
    assert list_paths(upload.destination) == ["added", "scene"]


@requires_loop_devices
@pytest.mark.parametrize("file_system", ["ext4", "tmpfs"])
def test_store_to_a_dirty_mapped_page_is_a_conflict(home, share, tmp_path, file_system):
    with (create_ext4_disk(tmp_path) if file_system == "ext4"
          else mount_tmpfs(tmp_path / "disk", "8M")) as disk:
        download = Transfer("get", home, share, disk)
        write_texts(download.source, {"save": "source"})
        write_texts(download.destination, {"save": "old"})
        (download.destination / "zz").mkdir()
        os.utime(download.destination / "zz", (0, 0))
        with (download.destination / "save").open("r+b") as file, \
                mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"one"
            time.sleep(CACHEABLE_AGE_S)
            with download.start_paused(0, "--quiet") as command:
                wait_until(lambda: (download.destination / "zz").stat().st_atime,
                           "the get has listed its destination")
                mapping[:] = b"two"
                command.assert_conflict(download.destination)


@pytest.mark.parametrize("script", ["echo line; sleep 0.002", "echo line"], ids=["slow", "fast"])
def test_force_replaces_a_file_that_keeps_growing(transfer, script):
    write_texts(transfer.source, {"log": "source"})
    log = write_texts(transfer.destination, {"log": "old"}) / "log"
    with log.open("ab") as file, subprocess.Popen(
            ["sh", "-c", f"while :; do {script}; done"], stdout=file) as writer:
        try:
            transfer.run(options=["--force", "--retry-timeout=2"])
        finally:
            writer.kill()
    assert log.read_text() == "source"


def test_small_file_with_the_digest_of_a_large_one_is_replaced(transfer):
    def encode_part(size, content):
        return struct.pack(">I", size) + hashlib.sha256(content).digest()

    content = bytes(32_769)
    write_texts(transfer.source, {"asset": content.decode()})
    transfer.destination.mkdir()
    (transfer.destination / "asset").write_bytes(
        encode_part(len(content), encode_part(len(content), content)))
    transfer.run()
    transfer.assert_copied()


@requires_strace
@requires_loop_devices
def test_edit_during_the_last_syncs_of_a_put_reaches_the_next_reader(office, home, tmp_path):
    with create_ext4_disk(tmp_path, "64M") as disk:
        add_share(office, disk)
        office.cluster.start()
        upload, download = (Transfer(name, home, disk, tmp_path / name) for name in ("put", "get"))
        status = write_random_file(upload.source / "asset", LARGE_SIZE).stat()
        asset = upload.destination / "asset"
        with inject_fault(office, "syncfs:delay_exit=500ms"), \
                upload.start_paused(0, "--quiet") as command:
            command.remove_limit()
            wait_until(asset.exists, "the commit has renamed the file")
            overwrite_bytes(asset, 0, b"build 1042")
            os.utime(asset, ns=(status.st_atime_ns, status.st_mtime_ns))
            command.finish()
        download.run()
        assert read_texts(download.destination) == read_texts(download.source)


@requires_strace
@requires_loop_devices
@pytest.mark.skipif(not Path("/dev/fuse").exists(), reason="needs FUSE")
def test_file_that_another_machine_creates_during_the_rename_survives(home, share, tmp_path):
    server = tmp_path / "server"
    (server / "game").mkdir(parents=True)
    write_texts(share / "game", {"frame": "source"})
    with mount_directory(["bindfs", server], tmp_path / "mount") as mount:
        # The file server gets the call that creates "frame" late.
        [server_id] = subprocess.check_output(["pgrep", "--full", f"^bindfs {server} "]).split()
        with subprocess.Popen(
                ["strace", "--follow-forks", f"--attach={int(server_id)}", "--trace=rename,link",
                 "--inject=rename,link:delay_enter=300ms"], stderr=subprocess.PIPE) as tracer, \
                Transfer("get", home, share, mount).start_paused(0, "--quiet") as command:
            try:
                assert b"attached" in tracer.stderr.readline()
                command.remove_limit()
                trace = b""
                while b'game/frame"' not in trace:
                    trace += (data := tracer.stderr.read1())
                    assert data
                tracer.send_signal(signal.SIGSTOP)
                with (server / "game/frame").open("x") as file:
                    file.write("other machine")
            finally:
                tracer.kill()
            assert "conflict: " in command.finish(expected_code=1)[1]
    assert read_texts(server) == {"game/frame": "other machine"}


def test_file_does_not_go_inside_an_uncommitted_tree(transfer):
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    write_texts(transfer.source_directory, {"archive": "archive"})
    with transfer.start_staging() as command:
        assert "unfinished transfer" in transfer.run_failing("archive", "game")
        command.finish()
    transfer.assert_copied()


def test_pattern_does_not_match_another_case_that_is_another_entry(transfer):
    write_texts(transfer.source, {"BUILD": "new"})
    write_texts(transfer.destination, {"BUILD": "old", "build/object": "local"})
    transfer.run(options=["--exclude=build", "--delete"])
    assert read_texts(transfer.destination) == {"BUILD": "new", "build/object": "local"}


def test_directory_that_stays_is_not_reported_as_deleted(transfer):
    write_texts(transfer.source, {"asset": "asset"})
    write_texts(transfer.destination, {"tools/old.exe": "old", "tools/old.pdb": "old"})
    summary = transfer.run(options=["--delete", "--exclude=*.pdb"])
    assert summary["extra_paths"] == ["tools/old.exe"]


def test_very_deep_directory_in_the_destination_is_kept(upload):
    write_texts(upload.source, {"asset": "asset"})
    upload.destination.mkdir()
    try:
        subprocess.run(["mkdir", "--parents", "d/" * 12_000], cwd=upload.destination, check=True)
        assert "max_depth=2000" in upload.run_failing(options=["--delete"])
        upload.run()
        assert (upload.destination / "asset").read_text() == "asset"
    finally:
        subprocess.run(["rm", "--recursive", upload.destination / "d"], check=True)


@requires_loop_devices
def test_lone_file_on_overlayfs_is_at_its_path_after_a_power_loss(home, share, tmp_path):
    write_texts(share, {"scene": "scene"})
    with create_disk(tmp_path, "btrfs", "128M") as disk:
        for name in ("lower", "upper/draft/shots", "work"):
            (disk / name).mkdir(parents=True)
        options = f"lowerdir={disk}/lower,upperdir={disk}/upper,workdir={disk}/work"
        with mount_directory(["mount", "-t", "overlay", "-o", options, "overlay"],
                             tmp_path / "overlay") as overlay:
            subprocess.run(["sync", "--file-system", disk], check=True)
            (overlay / "draft").rename(overlay / "final")
            home.run("get", "london:builds/scene", overlay / "final/shots/scene")
            subprocess.run(["cp", "--sparse=always", disk.with_suffix(".image"),
                            tmp_path / "recovered.image"], check=True)
    with mount_directory(["mount", "-o", "loop", tmp_path / "recovered.image"],
                         tmp_path / "recovered") as recovered:
        assert read_texts(recovered / "upper") == {"final/shots/scene": "scene"}


@requires_loop_devices
def test_mode_of_a_directory_on_an_inner_disk_survives_a_power_loss(home, share, tmp_path):
    write_texts(share / "game/disk", {"sealed/asset": "asset"})
    (share / "game/disk/sealed").chmod(0o555)
    (tmp_path / "game").mkdir()
    with create_disk(tmp_path / "game", "btrfs", "128M") as disk:
        home.run("get", "london:builds/game", tmp_path / "game")
        subprocess.run(["cp", "--sparse=always", disk.with_suffix(".image"),
                        tmp_path / "recovered.image"], check=True)
    with mount_directory(["mount", "-o", "loop", tmp_path / "recovered.image"],
                         tmp_path / "recovered") as recovered:
        assert (recovered / "sealed").stat().st_mode & 0o777 == 0o555
