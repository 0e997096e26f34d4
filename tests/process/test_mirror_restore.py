"""Mirrors follow their source after a restore, and lose no file to it."""

import os
import shutil
import subprocess
import time

import pytest
from cluster import wait_until
from shares import read_texts, write_texts
from test_mirror_absence import reinstall_share_state
from test_mirror_order import Studio, back_up
from test_mirror_storage import wait_for_adoption
from test_mirrors import get_mirror, publish_build, set_mirror, wait_for_state, wait_for_texts


@pytest.fixture
def studio(cluster, office, home):
    return Studio(cluster, office, home)


def move_state_directory(node):
    """Replaces the state_dir of the stopped `node` by a current copy, as a move to a new disk."""
    path = node.state_directory
    subprocess.run(["cp", "-a", path, f"{path}.new"], check=True)
    shutil.rmtree(path)
    os.rename(f"{path}.new", path)


@pytest.mark.parametrize("method", ["put", "rename"])
def test_mirror_with_an_earlier_build_follows_a_moved_state_dir(studio, method):
    build = write_texts(studio.cluster.directory / "build", {"a": "2"})
    write_texts(studio.share, {"latest/a": "1", "tools/a": "1"})
    set_mirror(studio.home, studio.copy, delete=True)
    set_mirror(studio.paris, studio.paris_share / "tools", "london:builds/tools")
    studio.cluster.start()
    wait_for_texts(studio.paris_share / "tools", {"a": "1"})
    write_texts(studio.share / "latest", {"a": "1.1"})
    studio.wait_for_build("1.1")
    [record] = studio.home.state_directory.glob("mirror-*.publication")
    old_content = record.read_bytes()
    write_texts(studio.share / "tools", {"a": "2"})
    wait_for_texts(studio.paris_share / "tools", {"a": "2"})
    wait_until(lambda: record.read_bytes() != old_content, "the mirror has a renewed scan time")
    studio.home.stop()
    studio.london.stop()
    if method == "put":
        studio.london.config["share"][0]["allow_write"] = ["*"]
        studio.london.start()
        studio.paris.run("put", build, "london:builds/latest")
        studio.london.stop()
    move_state_directory(studio.london)
    studio.london.start()
    if method == "rename":
        (studio.share / "latest").rename(studio.share / "previous")
        build.rename(studio.share / "latest")
    studio.home.start()
    studio.wait_for_build("2")


def test_office_without_delete_verifies_a_new_storage_id(studio):
    texts = {"a": "1"}
    write_texts(studio.share / "latest", texts)
    set_mirror(studio.paris, studio.paris_share / "latest", "london:builds/latest")
    set_mirror(studio.home, studio.copy, "paris:builds/latest", delete=True)
    studio.cluster.start()
    studio.open_paris()
    studio.wait_for_build("1")
    studio.london.stop()
    move_state_directory(studio.london)
    studio.london.start()
    wait_for_adoption(studio.home)
    write_texts(studio.copy, {"crash.log": "1"})
    write_texts(studio.share / "latest", {"a": "4"})
    studio.wait_for_build("4")


def test_copy_that_is_restored_whole_is_offered_without_an_update(studio):
    write_texts(studio.share / "latest", {"a": "1"})
    studio.mirror_at_paris()
    del studio.home.config["mirror"]
    studio.cluster.start()
    studio.open_paris()
    studio.wait_for_build("1", studio.paris)
    copy, backup = studio.paris_share / "latest", studio.cluster.directory / "backup"
    subprocess.run(["cp", "-a", copy, backup], check=True)
    (studio.share / "latest").rename(studio.share / "lost")
    wait_for_state(studio.paris, "failed")
    (copy / "a").unlink()
    wait_until(lambda: any(copy.glob(".vantage-partial-revoked-*")), "the copy is marked")
    arguments = ["get", "--retry-timeout", "3", "paris:builds/latest", studio.copy]
    write_texts(copy, {"a": "2"})
    # The daemon reviews its copy every 5 s.
    time.sleep(6)
    assert "is incomplete" in studio.home.run(*arguments, expected_code=1).stderr
    subprocess.run(["cp", "-aT", backup, copy], check=True)
    wait_until(lambda: studio.home.run(*arguments, expected_code=None).returncode == 0,
               "the copy is offered")
    assert read_texts(studio.copy) == {"a": "1"}


def test_failover_keeps_an_adopted_storage_id(studio):
    texts = {"a": "1", "obsolete": "1"}
    write_texts(studio.share / "latest", texts)
    studio.mirror_at_paris()
    studio.cluster.start()
    for root in (studio.copy, studio.paris_share / "latest"):
        wait_for_texts(root, texts)
    for node in (studio.home, studio.paris):
        wait_for_state(node, "current")
    studio.paris.stop()
    studio.london.stop()
    move_state_directory(studio.london)
    studio.london.start()
    wait_for_adoption(studio.home)
    studio.london.stop()
    studio.paris.config["share"][0]["allow"] = ["*"]
    studio.paris.start()
    wait_until(lambda: (mirror := get_mirror(studio.home))["node"] == "paris"
               and mirror["state"] == "current", "the mirror follows paris")
    studio.paris.stop()
    (studio.share / "latest/obsolete").unlink()
    write_texts(studio.share / "latest", {"a": "2"})
    studio.london.start()
    studio.wait_for_build("2")


def test_restore_without_times_rolls_no_mirror_back(studio):
    studio.cluster.start()
    studio.deliver("1")
    restore = back_up(studio.london, studio.share)
    studio.deliver("2")
    restore()
    subprocess.run(["cp", "-r", studio.share, f"{studio.share}.new"], check=True)
    shutil.rmtree(studio.share)
    os.rename(f"{studio.share}.new", studio.share)
    studio.london.start()
    studio.expect_refusal("2", "london lags")
    # Neither a later process nor a later scan takes those times for a publication.
    studio.london.stop()
    studio.london.start()
    (studio.share / "1/a").chmod(0o644)
    time.sleep(3)
    studio.expect_refusal("2", "london lags")
    studio.deliver("1")


@pytest.mark.parametrize("path", ["latest", "", "link"], ids=["copy", "parent", "symlink"])
def test_refilled_office_passes_on_no_deletion_of_a_reinstalled_origin(studio, path):
    write_texts(studio.share / "latest", {"confirmed": "1"})
    studio.mirror_at_paris()
    (studio.paris_share / "link").symlink_to("latest")
    set_mirror(studio.home, studio.copy, f"paris:builds/{path}", delete=True)
    copy = studio.copy if path else studio.copy / "latest"
    studio.cluster.start()
    studio.open_paris()
    wait_for_texts(copy, {"confirmed": "1"})
    wait_for_state(studio.home, "current")
    studio.paris.stop()
    shutil.rmtree(studio.paris_share / "latest")
    reinstall_share_state(studio.london)
    shutil.rmtree(studio.share / "latest")
    write_texts(studio.share / "latest", {"new": "1"})
    studio.london.start()
    studio.paris.start()
    wait_until(lambda: "new storage" in get_mirror(studio.home)["problem"]
               or not (copy / "confirmed").exists(), "the mirror has tried the update")
    assert (copy / "confirmed").exists()
    # Once the source is restored, the guard ends.
    write_texts(studio.share / "latest", {"confirmed": "1"})
    wait_for_texts(copy, {"confirmed": "1", "new": "1"})
    wait_for_adoption(studio.home)
    (studio.share / "latest/confirmed").unlink()
    wait_for_texts(copy, {"new": "1"})


def start_filtered_chain(studio):
    """paris mirrors `latest`, and the home mirrors paris without its file b.pdb."""
    studio.mirror_at_paris()
    studio.paris.config["share"][0]["allow"] = ["*"]
    set_mirror(studio.home, studio.copy, "paris:builds/latest", delete=True, exclude=["*.pdb"])
    studio.cluster.start()


def publish_to_paris(studio, build):
    texts = {"a": build, "b.pdb": build}
    publish_build(studio.share, build, {} if (studio.share / build).exists() else texts)
    wait_for_texts(studio.paris_share / "latest", texts)
    wait_for_state(studio.paris, "current")


@pytest.mark.parametrize("confirmation", ["symlink", "touch"])
def test_filtered_chain_follows_the_confirmation_of_a_restored_build(studio, confirmation):
    start_filtered_chain(studio)
    publish_to_paris(studio, "1")
    studio.wait_for_build("1")
    restore = back_up(studio.london, studio.share)
    publish_to_paris(studio, "2")
    studio.wait_for_build("2")
    restore()
    studio.london.start()
    wait_until(lambda: "lags" in get_mirror(studio.paris)["problem"], "paris refuses build 1")
    assert read_texts(studio.copy) == {"a": "2"}
    if confirmation == "symlink":
        publish_to_paris(studio, "1")
    else:
        (studio.share / "1/a").touch()
        wait_until(lambda: "b.pdb" in get_mirror(studio.paris)["problem"], "paris names b.pdb")
        (studio.share / "1/b.pdb").touch()
    studio.wait_for_build("1")


def move_origin_state_without_home(studio):
    studio.home.stop()
    studio.london.stop()
    move_state_directory(studio.london)
    studio.london.start()
    wait_for_adoption(studio.paris)


def start_home_after_scan(studio):
    # Until its next scans, paris offers the home's build, with which the new storage ID arrives.
    time.sleep(4)
    studio.home.start()


def test_filtered_chain_follows_a_rollback_after_a_moved_state_dir(studio):
    start_filtered_chain(studio)
    for build in "12":
        publish_to_paris(studio, build)
        studio.wait_for_build(build)
    move_origin_state_without_home(studio)
    publish_to_paris(studio, "1")
    start_home_after_scan(studio)
    studio.wait_for_build("1")


def test_put_of_an_older_build_passes_an_office_after_a_moved_state_dir(studio):
    builds = {name: write_texts(studio.cluster.directory / f"build-{name}", {"a": name})
              for name in "12"}
    os.utime(builds["1"] / "a", (time.time() - 3600,) * 2)
    studio.mirror_at_paris("")
    studio.paris.config["share"][0]["allow"] = ["*"]
    studio.london.config["share"][0]["allow_write"] = ["*"]
    set_mirror(studio.home, studio.copy, "paris:builds/latest", delete=True)
    studio.cluster.start()
    studio.home.run("put", builds["2"], "london:builds/latest")
    studio.wait_for_build("2")
    move_origin_state_without_home(studio)
    # The backup time outlasts a restart.
    studio.london.stop()
    studio.london.start()
    studio.paris.run("put", builds["1"], "london:builds/latest")
    studio.wait_for_build("1", studio.paris)
    start_home_after_scan(studio)
    studio.wait_for_build("1")
