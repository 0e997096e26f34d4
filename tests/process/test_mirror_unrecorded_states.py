"""States that a mirror has fetched before its origin has scanned, recorded or synced them."""

import contextlib
import re
import resource
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from cluster import wait_until
from disks import (create_disk, create_ext4_disk, fill_disk, mount_after_power_loss,
                   mount_directory, mount_image, mount_tmpfs, requires_fuse,
                   requires_loop_devices, run_file_server)
from shares import add_share, read_texts, requires_root, update_share, write_texts
from test_mirror_order import Studio
from test_mirrors import get_mirror, publish_build, set_mirror, wait_for_state, wait_for_texts
from tracing import attach_tracer, requires_strace


@pytest.fixture
def studio(cluster, office, home) -> Studio:
    return Studio(cluster, office, home)


@contextlib.contextmanager
def rewrite_continuously(path: Path) -> Iterator[None]:
    """Delays the scans of each source that contains `path`."""
    def rewrite_file() -> None:
        while not stop.wait(0.1):
            path.write_text(str(time.time()))

    stop = threading.Event()
    writer = threading.Thread(target=rewrite_file)
    writer.start()
    try:
        yield
    finally:
        stop.set()
        writer.join()


def move_state_to_disk(node: Any, disk: Path) -> None:
    subprocess.run(["cp", "-a", node.state_directory, disk / "state"], check=True)
    node.state_directory.rename(disk.with_name("old-state"))
    node.state_directory.symlink_to(disk / "state")


@requires_loop_devices
@pytest.mark.parametrize("has_hard_link", [False, True], ids=["overwrite", "retry"])
def test_full_state_disk_and_restart_are_no_restore(studio, tmp_path, has_hard_link):
    london = studio.london
    with create_ext4_disk(tmp_path) as disk:
        move_state_to_disk(london, disk)
        source = write_texts(studio.share / "latest", {"a": "1"})
        set_mirror(studio.home, studio.copy, delete=True)
        studio.cluster.start()
        studio.wait_for_build("1")
        if has_hard_link:
            (disk / "backup").hardlink_to(disk / "state/share-publications/clocks/builds")
        fill_disk(disk / "filler")
        write_texts(source, {"b": "2"})
        wait_for_texts(studio.copy, {"a": "1", "b": "2"})
        wait_for_state(studio.home, "current")
        if has_hard_link:
            (disk / "filler").unlink()
        london.stop(signal.SIGTERM if has_hard_link else signal.SIGKILL)
        (disk / "filler").unlink(missing_ok=True)
        (source / "b").unlink()
        write_texts(source, {"a": "3"})
        london.start()
        studio.wait_for_build("3")
        london.stop()


def fill_btrfs_disk(disk: Path) -> None:
    # Each commit of a transaction frees a few blocks.
    for _ in range(3):
        fill_disk(disk / "filler")
        subprocess.run(["sync", "-f", disk], check=True)


@requires_loop_devices
@pytest.mark.parametrize("command", [["cp", "-a"], ["rsync", "-a"], ["rsync", "-a", "--checksum"]],
                         ids=["cp", "rsync", "checksum"])
def test_restore_in_place_after_a_full_disk_rolls_no_mirror_back(studio, tmp_path, command):
    london = studio.london
    with create_disk(tmp_path, "btrfs", "130M") as disk:
        move_state_to_disk(london, disk)
        set_mirror(studio.home, studio.copy, delete=True)
        studio.cluster.start()
        studio.deliver("1")
        (tmp_path / "backup").mkdir()
        subprocess.run(["cp", "-a", disk / "state/share-publications", studio.share,
                        tmp_path / "backup"], check=True)
        fill_btrfs_disk(disk)
        studio.deliver("2")
        london.stop(signal.SIGKILL)
        (disk / "filler").unlink()
        subprocess.run(["sync", "-f", disk], check=True)
        subprocess.run([*command, tmp_path / "backup/share-publications", disk / "state"],
                       check=True)
        subprocess.run([*command, tmp_path / "backup/london", studio.share.parent], check=True)
        write_texts(studio.share, {"latest/notes": "1"})
        london.start()
        studio.expect_refusal("2", "has been restored")
        london.stop()


@requires_loop_devices
def test_exit_on_a_full_copy_on_write_disk_is_no_restore(studio, tmp_path):
    london = studio.london
    with create_disk(tmp_path, "btrfs", "130M") as disk:
        move_state_to_disk(london, disk)
        source = write_texts(studio.share / "latest", {"a": "1"})
        set_mirror(studio.home, studio.copy, delete=True)
        studio.cluster.start()
        studio.wait_for_build("1")
        fill_btrfs_disk(disk)
        write_texts(source, {"b": "2"})
        wait_for_texts(studio.copy, {"a": "1", "b": "2"})
        london.stop(signal.SIGKILL)
        (disk / "filler").unlink()
        subprocess.run(["sync", "-f", disk], check=True)
        (source / "b").unlink()
        write_texts(source, {"a": "3"})
        london.start()
        studio.wait_for_build("3")
        london.stop()


def expect_deletion_after_restart(studio: Studio, source: Path) -> None:
    """Deletes "b" from `source` while london is stopped. A refusal is the known issue T14."""
    (source / "b").unlink()
    write_texts(source, {"a": "3"})
    studio.london.start()
    wait_until(lambda: "has been restored" in get_mirror(studio.home)["problem"]
               or not (studio.copy / "b").exists(), "the mirror has tried london")
    if (studio.copy / "b").exists():
        # The bound of the known issue: the copy stays whole, and the option ends the refusal.
        assert read_texts(studio.copy) == {"a": "1", "b": "2"}
        set_mirror(studio.home, studio.copy, delete=True, allow_empty_source=True)
        studio.wait_for_build("3")
        pytest.xfail("known issue T14")


@requires_loop_devices
def test_exit_on_a_full_disk_with_a_hard_linked_backup_is_no_restore(studio, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        move_state_to_disk(studio.london, disk)
        source = write_texts(studio.share / "latest", {"a": "1"})
        set_mirror(studio.home, studio.copy, delete=True)
        studio.cluster.start()
        studio.wait_for_build("1")
        (disk / "backup").hardlink_to(disk / "state/share-publications/clocks/builds")
        fill_disk(disk / "filler")
        write_texts(source, {"b": "2"})
        wait_for_texts(studio.copy, {"a": "1", "b": "2"})
        wait_for_state(studio.home, "current")
        studio.london.stop(signal.SIGKILL)
        (disk / "filler").unlink()
        try:
            expect_deletion_after_restart(studio, source)
        finally:
            studio.london.stop()


@requires_root
def test_exit_without_a_writable_state_disk_is_no_restore(studio):
    source = write_texts(studio.share / "latest", {"a": "1"})
    set_mirror(studio.home, studio.copy, delete=True)
    studio.cluster.start()
    studio.wait_for_build("1")
    directory = studio.london.state_directory / "share-publications"
    with mount_directory(["mount", "--bind", "--read-only", directory], directory):
        write_texts(source, {"b": "2"})
        wait_for_texts(studio.copy, {"a": "1", "b": "2"})
        wait_for_state(studio.home, "current")
        studio.london.stop()
    expect_deletion_after_restart(studio, source)


def test_restart_after_two_unscanned_fetches_in_a_chain_is_no_restore(studio):
    def read_temporary_file(directory: Path) -> str | None:
        with contextlib.suppress(FileNotFoundError):
            return (directory / "build.tmp").read_text()
        return None

    source = write_texts(studio.share / "latest", {"a": "1"})
    paris_copy = studio.paris_share / "latest"
    studio.mirror_at_paris()
    studio.paris.config["share"][0]["allow"] = ["*"]
    set_mirror(studio.home, studio.copy, "paris:builds/latest", delete=True)
    studio.cluster.start()
    studio.wait_for_build("1")
    studio.home.stop()
    with rewrite_continuously(source / "build.tmp"):
        write_texts(paris_copy, {"stray": "1"})
        first_text = wait_until(lambda: read_temporary_file(paris_copy), "paris has build.tmp")
        wait_until(lambda: read_temporary_file(paris_copy) not in (None, first_text),
                   "paris has fetched build.tmp again")
        studio.home.start()
        wait_until(lambda: read_temporary_file(studio.copy), "the home has build.tmp")
        time.sleep(0.3)
        studio.london.stop(signal.SIGKILL)
    (source / "build.tmp").unlink()
    write_texts(source, {"a": "2"})
    studio.london.start()
    studio.wait_for_build("2")


@pytest.mark.parametrize("write_order", ["23", "32"])
def test_unscanned_upload_with_old_times_is_not_rolled_back(studio, tmp_path, write_order):
    london, paris, tokyo = studio.london, studio.paris, studio.tokyo
    studio.mirror_at_paris("")
    paris.config["share"][0]["allow"] = ["*"]
    london.config["share"][0] |= {"allow": ["node:paris", "node:tokyo", "node:uploader"],
                                  "allow_write": ["node:uploader"]}
    uploader = studio.cluster.add_node("uploader")
    tokyo_share = add_share(tokyo, tmp_path / "tokyo", allow=["node:other"], allow_write=[])
    set_mirror(tokyo, tokyo_share / "latest", delete=True)
    studio.publish("1")
    write_texts(studio.share, {"logs/ci": "1"})
    studio.cluster.start()
    studio.wait_for_build("1")
    for build in write_order:
        time.sleep(0.1)
        write_texts(tmp_path / build, {"a": build})
    with rewrite_continuously(studio.share / "logs/ci"):
        time.sleep(1)
        paris.stop()
        uploader.run("put", f"{tmp_path / '2'}/", "london:builds/1")
        wait_for_texts(tokyo_share / "latest", {"a": "2"})
        wait_for_state(tokyo, "current")
        tokyo.stop()
        uploader.run("put", f"{tmp_path / '3'}/", "london:builds/1")
        write_texts(studio.paris_share, {"stray": "1"})
        paris.start()
        studio.wait_for_build("3")
        paris.stop()
        update_share(london, allow=["node:paris"])
        tokyo.config["share"][0]["allow"] = ["*"]
        tokyo.start()
    studio.expect_refusal("3", "tokyo lags")


def test_copy_restored_in_place_at_an_office_rolls_no_mirror_back(studio):
    studio.mirror_at_paris()
    studio.cluster.start()
    studio.fail_over()
    studio.deliver("1")
    backup_path = f"{studio.paris_share}.backup"
    subprocess.run(["cp", "-a", studio.paris_share, backup_path], check=True)
    studio.deliver("2")
    studio.paris.stop()
    subprocess.run(["cp", "-aT", "--remove-destination", backup_path, studio.paris_share],
                   check=True)
    update_share(studio.london, allow=["node:other"])
    studio.paris.start()
    studio.expect_refusal("2")


@requires_loop_devices
def test_power_loss_of_the_publisher_rolls_no_mirror_back(studio, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        (disk / "share").mkdir()
        studio.london.config["share"][0] |= {"path": str(disk / "share"), "allow_write": []}
        publish_build(disk / "share", "1", {"a": "1"})
        set_mirror(studio.home, studio.copy, delete=True)
        studio.cluster.start()
        studio.wait_for_build("1")
        subprocess.run(["sync", "-f", disk], check=True)
        publish_build(disk / "share", "2", {"a": "2"})
        studio.wait_for_build("2")
        studio.london.stop(signal.SIGKILL)
        shutil.copy(disk.with_suffix(".image"), tmp_path / "saved.image")
    image = (tmp_path / "saved.image").replace(disk.with_suffix(".image"))
    with mount_image(image):
        studio.london.start()
        time.sleep(10)
        studio.london.stop()
    assert (studio.copy / "a").read_text() == "2"


@requires_loop_devices
@pytest.mark.parametrize("disk_path, source_path", [("", "latest"), ("1", "")],
                         ids=["symlink", "inner_disk"])
def test_each_disk_of_a_source_is_synced(studio, tmp_path, disk_path, source_path):
    """Only the disk at `disk_path` in the share loses power."""
    with create_ext4_disk(tmp_path) as disk, contextlib.ExitStack() as mounts:
        (disk / "data").mkdir()
        mounts.enter_context(mount_directory(["mount", "--bind", disk / "data"],
                                             studio.share / disk_path))
        if not disk_path:
            mounts.enter_context(mount_tmpfs(studio.share / "1", "1M"))
        # The health check of a writable share syncs its disk.
        studio.london.config["share"][0]["allow_write"] = []
        set_mirror(studio.home, studio.copy, f"london:builds/{source_path}")
        publish_build(studio.share, "1", {"a": "1"})
        studio.cluster.start()
        wait_for_state(studio.home, "current")
        with mount_after_power_loss(disk) as recovered:
            assert (recovered / "data/a").read_text() == "1" if disk_path else (
                recovered / "data/latest").is_symlink()


@requires_loop_devices
def test_state_that_is_fetched_ahead_of_its_scan_is_synced(studio, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        source = write_texts(disk / "share/latest", {"a": "1"})
        studio.london.config["share"][0]["path"] = str(disk / "share")
        set_mirror(studio.home, studio.copy, delete=True)
        studio.cluster.start()
        studio.wait_for_build("1")
        with rewrite_continuously(source / "build.tmp"):
            time.sleep(1)
            write_texts(source, {"a": "2"})
            write_texts(studio.copy, {"stray": "1"})
            wait_until(lambda: (studio.copy / "a").read_text() == "2", "the home has build 2")
            studio.london.stop(signal.SIGKILL)
        with mount_after_power_loss(disk) as recovered:
            assert (recovered / "share/latest/a").read_text() == "2"


def make_slow_sync_wrapper(delay_s: int) -> list[str]:
    return ["strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=/dev/null",
            "--trace=syncfs", f"--inject=syncfs:delay_enter={delay_s}s"]


@requires_strace
def test_file_that_is_rewritten_during_each_sync_fails_no_update(office, home, tmp_path):
    source = write_texts(add_share(office, tmp_path / "share") / "latest", {"a": "1"})
    copy = set_mirror(home, tmp_path / "copy")
    office.start()
    home.start()
    wait_for_state(home, "current")
    tracer = ["strace", "--follow-forks", "--output=/dev/null", "--trace=fsync,syncfs",
              "--inject=fsync,syncfs:delay_enter=300ms"]
    with attach_tracer(office, tracer), rewrite_continuously(source / "build.tmp"):
        time.sleep(1)
        write_texts(copy, {"a": "edited"})
        wait_until((copy / "build.tmp").exists, "the copy has build.tmp")


@requires_strace
def test_few_changes_wait_for_no_sync_of_the_disk(office, home, tmp_path):
    """That could outlast each version of a source, so that no `any:` mirror gets one."""
    share = add_share(office, tmp_path / "share")
    publish_build(share, "0", {"a": "0"})
    copy = set_mirror(home, tmp_path / "copy", "any:builds/latest")
    office.start()
    home.start()
    wait_for_state(home, "current")
    trace = tmp_path / "trace"
    with attach_tracer(office, ["strace", "--follow-forks", f"--output={trace}", "--trace=syncfs"]):
        wait_for_texts(copy, publish_build(share, "1", {"a": "1"}))
        write_texts(share, {"1/a": "2"})
        wait_for_texts(copy, {"a": "2"})
    assert "syncfs(" not in trace.read_text()


@requires_strace
def test_files_of_a_publication_are_synced_concurrently(office, home, tmp_path):
    share = add_share(office, tmp_path / "share", allow_write=[])
    publish_build(share, "0", {"a": "0"})
    copy = set_mirror(home, tmp_path / "copy", "any:builds/latest", delete=True)
    office.start()
    home.start()
    wait_for_state(home, "current")
    texts = {f"file-{index}": "1" for index in range(50)}
    trace = tmp_path / "trace"
    with attach_tracer(office, ["strace", "--follow-forks", f"--output={trace}", "--decode-fds",
                                "--trace=fsync", "--inject=fsync:delay_enter=200ms"]):
        wait_for_texts(copy, publish_build(share, "1", texts))
    lines = [line for line in trace.read_text().splitlines() if f"{share}/1/file-" in line]
    assert all(any(f"/{name}>" in line for line in lines) for name in texts)
    # strace ends a line with "unfinished" if another thread's call begins before its return.
    assert sum("unfinished" in line for line in lines) > len(texts) // 2


@requires_strace
def test_concurrent_syncs_at_the_descriptor_limit_omit_no_file(office, home, tmp_path):
    share = add_share(office, tmp_path / "share", allow_write=[])
    publish_build(share, "0", {"a": "0"})
    copy = set_mirror(home, tmp_path / "copy", "any:builds/latest", delete=True)
    office.start()
    home.start()
    wait_for_state(home, "current")
    texts = {f"file-{index}": "1" for index in range(50)}
    trace = tmp_path / "trace"

    def list_syncs():
        return re.findall(r"fsync\((\d+)<.*/1/(file-\d+)>", trace.read_text())

    with attach_tracer(office, ["strace", "--follow-forks", f"--output={trace}", "--decode-fds",
                                "--trace=fsync", "--inject=fsync:delay_enter=200ms"]):
        publish_build(share, "1", texts)
        wait_until(list_syncs, "the concurrent syncs have begun")
        limits = resource.prlimit(office.process.pid, resource.RLIMIT_NOFILE)
        limit = min(int(descriptor) for descriptor, _ in list_syncs())
        resource.prlimit(office.process.pid, resource.RLIMIT_NOFILE, (limit, limits[1]))
        time.sleep(0.5)
        resource.prlimit(office.process.pid, resource.RLIMIT_NOFILE, limits)
        wait_for_texts(copy, texts)
    assert {name for _, name in list_syncs()} == set(texts)


@requires_root
@requires_strace
def test_publication_syncs_no_disk_above_its_share(office, home, tmp_path):
    """A stall of the disk with the share's mount point would block the mirrors."""
    with (mount_tmpfs(tmp_path / "outer", "1M") as outer_disk,
          mount_tmpfs(write_texts(outer_disk / "mounts", {"log": "1"}) / "share", "1M") as share):
        add_share(office, share, allow_write=[])
        texts = publish_build(share, "1", {"a": "1"})
        copy = set_mirror(home, tmp_path / "copy")
        office.start()
        home.start()
        wait_for_texts(copy, texts)
        trace = tmp_path / "trace"
        with attach_tracer(office, ["strace", "--follow-forks", f"--output={trace}",
                                    "--decode-fds", "--trace=fsync,syncfs"]):
            write_texts(outer_disk, {"mounts/next_log": "1"})
            wait_for_texts(copy, publish_build(share, "2", {"a": "2"}))
        office.stop()
    calls = trace.read_text()
    assert f"<{share}>" in calls
    assert not [path for path in share.parents if f"<{path}>" in calls]


@requires_loop_devices
@pytest.mark.parametrize("layout", ["many_files", "moved_tree", "share_symlink",
                                    pytest.param("fuse", marks=requires_fuse)])
def test_later_build_is_synced(office, home, tmp_path, layout):
    texts = {"a": "2"} | {str(index): "2" for index in range(100 * (layout == "many_files"))}
    with create_ext4_disk(tmp_path) as disk, contextlib.ExitStack() as mounts:
        (disk / "data").mkdir()
        share = disk / "data"
        if layout == "fuse":
            (share := tmp_path / "fuse").mkdir()
            mounts.enter_context(run_file_server(disk / "data", share))

        def publish(name: str, texts: dict[str, str]) -> None:
            if layout == "moved_tree":
                write_texts(disk / name, texts).rename(share / name)
            target = tmp_path / name if layout == "share_symlink" else share / name
            write_texts(target, {} if layout == "moved_tree" else texts)
            (share / "next").symlink_to(target if layout == "share_symlink" else name)
            (share / "next").replace(share / "latest")

        publish("1", {"a": "1"})
        is_root = layout == "share_symlink"
        add_share(office, share, allow_write=[])
        office.config["share"][0]["path"] = str(share / "latest" if is_root else share)
        copy = set_mirror(home, tmp_path / "copy", "london:builds" + ("" if is_root else "/latest"))
        office.start()
        home.start()
        wait_for_state(home, "current")
        publish("2", texts)
        wait_for_texts(copy, texts)
        office.stop(signal.SIGKILL)
        with mount_after_power_loss(disk) as recovered:
            assert read_texts((recovered / "data/latest").resolve()) == texts


@requires_strace
def test_long_sync_is_no_stall(office, home, tmp_path):
    texts = publish_build(add_share(office, tmp_path / "share"), "1", {"a": "1"})
    copy = set_mirror(home, tmp_path / "copy")
    office.start(make_slow_sync_wrapper(20))
    home.start()
    wait_for_texts(copy, texts)
    assert "has stalled" not in home.read_log()


def test_damaged_history_and_clock_are_named_and_kept(studio):
    studio.cluster.start()
    studio.deliver("1")
    studio.london.stop()
    directory = studio.london.state_directory / "share-publications"
    paths = [directory / "clocks/builds", *directory.glob(64 * "?")]
    for path in paths:
        path.write_text("damaged")
    studio.london.start()
    studio.deliver("2")
    for path in paths:
        assert f'{path}" is damaged' in studio.london.read_log()
        assert path.with_name(f".{path.name}.damaged").read_text() == "damaged"


@requires_loop_devices
def test_deletion_of_what_a_full_state_disk_has_not_recorded_is_followed(studio, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        move_state_to_disk(studio.london, disk)
        source = write_texts(studio.share / "latest", {"a": "1"})
        set_mirror(studio.home, studio.copy, delete=True)
        studio.cluster.start()
        studio.wait_for_build("1")
        fill_disk(disk / "filler")
        write_texts(source, {"b": "2"})
        wait_for_texts(studio.copy, {"a": "1", "b": "2"})
        studio.london.stop(signal.SIGKILL)
        (disk / "filler").unlink()
        (source / "b").unlink()
        studio.london.start()
        studio.wait_for_build("1")
        studio.london.stop()


@requires_loop_devices
@pytest.mark.parametrize("layout", ["renamed_parent", pytest.param("fuse", marks=requires_fuse)])
def test_publication_of_synced_files_is_synced(office, home, tmp_path, layout):
    with create_disk(tmp_path, "btrfs", "130M") as disk, contextlib.ExitStack() as mounts:
        root = write_texts(disk / "data", {"1/share/a": "1", "2/share/a": "2"})
        if layout == "fuse":
            (root := tmp_path / "fuse").mkdir()
            mounts.enter_context(run_file_server(disk / "data", root))
            publish_build(root, "1", {})
        else:
            (root / "1").rename(root / "latest")
        subprocess.run(["sync", "-f", disk], check=True)
        # Younger entries are synced in any case.
        time.sleep(2.5)
        add_share(office, root / "latest/share", allow_write=[])
        copy = set_mirror(home, tmp_path / "copy", "london:builds")
        office.start()
        home.start()
        wait_for_state(home, "current")
        if layout == "fuse":
            publish_build(root, "2", {})
            wait_for_texts(copy, {"a": "2"})
            subprocess.run(["sync", "-f", disk], check=True)
            publish_build(root, "1", {})
        else:
            (root / "latest").rename(root / "1")
            (root / "2").rename(root / "latest")
        texts = read_texts(root / "latest/share")
        wait_for_texts(copy, texts)
        office.stop(signal.SIGKILL)
        shutil.copy(disk.with_suffix(".image"), tmp_path / "saved.image")
    image = (tmp_path / "saved.image").replace(disk.with_suffix(".image"))
    with mount_directory(["mount", "-o", "loop", image], disk):
        recovered_texts = read_texts(disk / "data/latest/share")
    # The bound of the known issue: the previous build is whole.
    if layout == "fuse" and recovered_texts == {"a": "2"}:
        pytest.xfail("known issue T15")
    assert recovered_texts == texts


@requires_strace
@pytest.mark.parametrize("file_count", [80, 400])
def test_files_that_change_during_each_sync_of_the_disk_block_no_mirror(office, home, tmp_path,
                                                                        file_count):
    """The files change every 2 s, and the sync takes 3 s."""
    source = write_texts(add_share(office, tmp_path / "share") / "latest", {"a": "0"})
    copy = set_mirror(home, tmp_path / "copy", "any:builds/latest")
    office.start(make_slow_sync_wrapper(3))
    home.start()
    wait_for_state(home, "current")
    for build in range(1, 26 if file_count == 80 else 8):
        texts = dict.fromkeys(["a", *map(str, range(file_count))], str(build))
        write_texts(source, texts)
        time.sleep(2)
        if (copy / "a").read_text() != "0":
            return
    # The bound of the known issue: the mirror catches up once the source is still.
    wait_for_texts(copy, texts)
    assert file_count != 80
    pytest.xfail("known issue T16")
