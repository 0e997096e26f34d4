"""Open bugs of mirrors after a restore. Each test has a control without the trigger."""

import os
import shutil
import subprocess
import time

import pytest
from cluster import wait_until
from known_bugs import check_promise, mark_known_bug
from shares import read_texts, write_texts
from test_mirror_absence import reinstall_share_state
from test_mirror_order import Studio, back_up
from test_mirrors import get_mirror, set_mirror, wait_for_state, wait_for_texts

SETTLING_TIME_S = 15


@pytest.fixture
def studio(cluster, office, home):
    return Studio(cluster, office, home)


def parametrize_trigger(name, reason):
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=mark_known_bug(reason))])


def check_copy(studio, texts):
    deadline = time.monotonic() + SETTLING_TIME_S
    while time.monotonic() < deadline and read_texts(studio.copy) != texts:
        time.sleep(0.2)
    check_promise(read_texts(studio.copy) == texts,
                  f"the copy has {read_texts(studio.copy)}: {get_mirror(studio.home)}")


def move_state_directory(node):
    """Replaces the state_dir of the stopped `node` by a current copy, as a move to a new disk."""
    path = node.state_directory
    subprocess.run(["cp", "-a", path, f"{path}.new"], check=True)
    shutil.rmtree(path)
    os.rename(f"{path}.new", path)


@pytest.mark.parametrize("method", ["put", "rename"])
@parametrize_trigger("has_other_publication", "a renewed scan time is not stored in the history")
def test_mirror_with_an_earlier_build_follows_a_moved_state_dir(studio, has_other_publication,
                                                                method):
    build = write_texts(studio.cluster.directory / "build", {"a": "2"})
    write_texts(studio.share, {"latest/a": "1", "tools/a": "1"})
    set_mirror(studio.home, studio.copy, delete=True)
    set_mirror(studio.paris, studio.paris_share / "tools", "london:builds/tools")
    studio.cluster.start()
    wait_for_texts(studio.paris_share / "tools", {"a": "1"})
    write_texts(studio.share / "latest", {"a": "1.1"})
    studio.wait_for_build("1.1")
    if has_other_publication:
        write_texts(studio.share / "tools", {"a": "2"})
        wait_for_texts(studio.paris_share / "tools", {"a": "2"})
    # Several walks of `latest` take this long.
    time.sleep(3)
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
    check_copy(studio, {"a": "2"})


@parametrize_trigger("keeps_extra_files", "an office without `delete` never verifies a storage ID")
def test_update_without_deletions_ends_the_guard_behind_an_office(studio, keeps_extra_files):
    texts = {"a": "1"}
    write_texts(studio.share / "latest", texts)
    set_mirror(studio.paris, studio.paris_share / "latest", "london:builds/latest",
               delete=not keeps_extra_files)
    set_mirror(studio.home, studio.copy, "paris:builds/latest", delete=True)
    studio.cluster.start()
    studio.open_paris()
    studio.wait_for_build("1")
    studio.london.stop()
    move_state_directory(studio.london)
    studio.london.start()
    for build in "23":
        write_texts(studio.share / "latest", {"a": build})
        studio.wait_for_build(build)
        time.sleep(2)
    write_texts(studio.copy, {"crash.log": "1"})
    write_texts(studio.share / "latest", {"a": "4"})
    check_copy(studio, {"a": "4"})


@parametrize_trigger("is_marked", "the marker of an emptied copy outlasts its restore")
def test_copy_that_is_restored_whole_is_offered_without_an_update(studio, is_marked):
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
    if is_marked:
        # The daemon reviews its copy every 5 s.
        time.sleep(7)
    subprocess.run(["cp", "-aT", backup, copy], check=True)
    time.sleep(12)
    result = studio.home.run("get", "--retry-timeout", "3", "paris:builds/latest", studio.copy,
                             expected_code=None)
    check_promise(result.returncode == 0, f"{result.stderr} {os.listdir(copy)}")


@parametrize_trigger("follows_old_office", "a mirror adopts a replaced storage ID again")
def test_failover_keeps_an_adopted_storage_id(studio, follows_old_office):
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
    wait_for_state(studio.home, "current")
    # The mirror has adopted the new storage ID by then.
    time.sleep(6)
    studio.london.stop()
    if follows_old_office:
        studio.paris.config["share"][0]["allow"] = ["*"]
        studio.paris.start()
        wait_until(lambda: (mirror := get_mirror(studio.home))["node"] == "paris"
                   and mirror["state"] == "current", "the mirror follows paris")
        studio.paris.stop()
    (studio.share / "latest/obsolete").unlink()
    write_texts(studio.share / "latest", {"a": "2"})
    studio.london.start()
    check_copy(studio, {"a": "2"})


@parametrize_trigger("renews_symlink", "a restored symlink's new time counts as a publication")
def test_restore_without_symlink_times_rolls_no_mirror_back(studio, renews_symlink):
    studio.cluster.start()
    studio.deliver("1")
    restore = back_up(studio.london, studio.share)
    studio.deliver("2")
    restore()
    if renews_symlink:
        subprocess.run(["cp", "-r", studio.share, f"{studio.share}.new"], check=True)
        shutil.rmtree(studio.share)
        os.rename(f"{studio.share}.new", studio.share)
    studio.london.start()
    wait_until(lambda: "london lags" in get_mirror(studio.home)["problem"]
               or read_texts(studio.copy) != {"a": "2"}, "the mirror has asked london")
    check_promise(read_texts(studio.copy) == {"a": "2"}, "the mirror has gone back")


FORWARDING_BUG = mark_known_bug("only a path inside an office's copy has the origin's storage ID")


@pytest.mark.parametrize("path", ["latest", pytest.param("", marks=FORWARDING_BUG, id="parent"),
                                  pytest.param("link", marks=FORWARDING_BUG)])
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
    check_promise((copy / "confirmed").exists(), "the last copy of a file has been deleted")
