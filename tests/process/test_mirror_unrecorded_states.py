"""States that a mirror has fetched before its origin has scanned, recorded or synced them."""

import contextlib
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import wait_until
from disks import create_ext4_disk, fill_disk, mount_image, requires_loop_devices
from shares import add_share, update_share, write_texts
from test_mirror_order import Studio
from test_mirrors import publish_build, set_mirror, wait_for_state, wait_for_texts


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


@requires_loop_devices
@pytest.mark.parametrize("has_hard_link", [False, True], ids=["overwrite", "retry"])
def test_full_state_disk_and_restart_are_no_restore(studio, tmp_path, has_hard_link):
    london = studio.london
    with create_ext4_disk(tmp_path) as disk:
        subprocess.run(["cp", "-a", london.state_directory, disk / "state"], check=True)
        london.state_directory.rename(tmp_path / "old-state")
        london.state_directory.symlink_to(disk / "state")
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


@pytest.mark.parametrize("write_order", [
    "23",
    pytest.param("32", marks=pytest.mark.xfail(raises=AssertionError, reason="known issue T10"))])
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


@pytest.mark.xfail(raises=AssertionError, reason="known issue T11")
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
@pytest.mark.xfail(raises=AssertionError, reason="known issue T12")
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
