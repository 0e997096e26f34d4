"""All paths and lists of patterns of a share have one order, also across changes of its origin."""

import os
import shutil
import signal
import subprocess
import time

import pytest
from cluster import wait_until
from shares import make_clock_wrapper, write_texts
from test_mirror_order import ANY_SOURCE, Studio, back_up
from test_mirror_updates import wait_for_running_update
from test_mirrors import format_hours, get_mirror, publish_build, set_mirror, wait_for_texts

FIXED_TIME_S = 1e9


@pytest.fixture
def studio(cluster, office, home):
    return Studio(cluster, office, home)


def count_histories(node):
    return len(list(node.state_directory.glob(f"share-publications/{64 * '?'}")))


def publish_with_fixed_time(share, build):
    os.utime(write_texts(share / build, {"a": build}) / "a", (FIXED_TIME_S, FIXED_TIME_S))
    publish_build(share, build, {})


def test_removed_exclude_pattern_fetches_its_files(studio):
    texts = publish_build(studio.share, "1", {"a": "1", "a.pdb": "1"})
    studio.cluster.start()
    wait_for_texts(studio.copy, texts)
    set_mirror(studio.home, studio.copy, ANY_SOURCE, delete=True, exclude=["*.pdb"])
    wait_until(lambda: count_histories(studio.london) == 2
               and get_mirror(studio.home)["state"] == "current", "the mirror has the new list")
    (studio.copy / "a.pdb").unlink()
    set_mirror(studio.home, studio.copy, ANY_SOURCE, delete=True)
    wait_for_texts(studio.copy, texts)


def test_history_from_a_clock_that_was_ahead_outranks_no_later_build(studio):
    studio.mirror_at_paris("")
    studio.london.start(make_clock_wrapper("+240"), waits_until_ready=False)
    studio.cluster.start()
    studio.deliver("1")
    studio.wait_for_build("1", studio.paris)
    studio.london.stop()
    studio.london.start()
    studio.deliver("2")
    studio.wait_for_build("2", studio.paris)
    studio.mirror_at_paris("", hours=format_hours(2, 3))
    studio.deliver("3")
    studio.fail_over()
    studio.expect_refusal("3")


@pytest.mark.parametrize("offset", ["+240", "+1d"])
def test_clock_that_was_ahead_before_the_backup_rolls_no_mirror_back(studio, offset):
    set_mirror(studio.home, studio.copy, delete=True)
    studio.cluster.start()
    studio.deliver("0")
    studio.london.stop()
    studio.london.start(make_clock_wrapper(offset), waits_until_ready=False)
    studio.deliver("31")
    restore = back_up(studio.london, studio.share)
    studio.deliver("2")
    restore()
    studio.london.start()
    studio.expect_refusal("2", "london lags")
    studio.deliver("1")


def test_clock_that_is_ahead_after_a_restore_rolls_no_mirror_back(studio):
    set_mirror(studio.home, studio.copy, delete=True)
    studio.cluster.start()
    studio.deliver("0")
    studio.home.stop()
    studio.london.stop()
    studio.publish("1")
    studio.london.start()
    restore = back_up(studio.london, studio.share)
    studio.publish("2")
    studio.home.start()
    studio.wait_for_build("2")
    restore()
    studio.london.start(make_clock_wrapper("+600"), waits_until_ready=False)
    studio.expect_refusal("2", "london lags")
    studio.deliver("3")


def restore_origin_that_lacks_a_history(studio, has_clock):
    set_mirror(studio.home, studio.copy, "london:builds/1")
    studio.publish("1")
    studio.cluster.start()
    studio.wait_for_build("1")
    restore = back_up(studio.london, studio.share)
    studio.publish("2")
    set_mirror(studio.home, studio.copy, delete=True)
    studio.wait_for_build("2")
    restore()
    if not has_clock:
        shutil.rmtree(studio.london.state_directory / "share-publications")
    studio.london.start()


def test_restored_origin_without_a_history_of_the_path_rolls_no_mirror_back(studio):
    restore_origin_that_lacks_a_history(studio, has_clock=True)
    studio.expect_refusal("2", "london lags")
    # The restore is still known to a later process, and to another list of patterns.
    for node in (studio.home, studio.london):
        node.stop()
    studio.home.config["mirror"][0]["exclude"] = ["/saves"]
    for node in (studio.london, studio.home):
        node.start()
    studio.expect_refusal("2", "london lags")
    studio.deliver("1")


def test_origin_that_is_restored_to_release_0_3_0_state_rolls_no_mirror_back(studio):
    restore_origin_that_lacks_a_history(studio, has_clock=False)
    studio.expect_refusal("2", "london lags")
    studio.deliver("1")


def roll_origin_back_to_snapshot(studio):
    studio.cluster.start()
    studio.deliver("1")
    link_time_ns = (studio.share / "latest").lstat().st_mtime_ns
    directory = studio.london.state_directory / "share-publications"
    contents = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    studio.deliver("2")
    studio.london.stop()
    for path, content in contents.items():
        # As in a snapshot, the 16 bytes of a clock's trailer match its inode.
        is_clock = path.parent.name == "clocks"
        path.write_bytes(content[:-16] + path.read_bytes()[-16:] if is_clock else content)
    studio.publish("1")
    os.utime(studio.share / "latest", ns=(link_time_ns, link_time_ns), follow_symlinks=False)
    studio.london.start()
    studio.expect_refusal("2", "london lags")


def test_origin_that_is_rolled_back_to_a_snapshot_rolls_no_mirror_back(studio):
    roll_origin_back_to_snapshot(studio)
    studio.deliver("3")


def test_change_after_a_snapshot_rolls_no_other_path_back(studio):
    roll_origin_back_to_snapshot(studio)
    texts = {"a": "tool"}
    write_texts(studio.share / "tools", texts)
    set_mirror(studio.paris, studio.paris_share / "tools", "london:builds/tools")
    wait_for_texts(studio.paris_share / "tools", texts)
    # Several walks of `latest` take this long.
    time.sleep(3)
    studio.expect_refusal("2", "london lags")
    studio.london.stop()
    studio.london.start()
    time.sleep(3)
    assert (studio.copy / "a").read_text() == "2"
    studio.deliver("1")


def test_origin_does_not_lag_behind_a_build_that_only_another_path_has_seen(studio):
    def put_build(build):
        studio.home.run("put", "--delete", trees[build], "london:builds/latest")

    trees = {build: write_texts(studio.cluster.directory / build, {"a": build}) for build in "12"}
    studio.mirror_at_paris("")
    set_mirror(studio.home, studio.copy, delete=True)
    studio.cluster.start()
    put_build("1")
    studio.wait_for_build("1")
    studio.open_paris()
    set_mirror(studio.home, studio.copy, "paris:builds/latest", delete=True)
    studio.london.stop()
    studio.london.start()
    put_build("2")
    studio.wait_for_build("2")
    studio.paris.stop()
    put_build("1")
    set_mirror(studio.home, studio.copy, delete=True)
    studio.wait_for_build("1")


def move_origin(studio):
    """paris takes over from london, after build 2, while the home is off."""
    studio.cluster.start()
    for build in "12":
        publish_with_fixed_time(studio.share, build)
        studio.wait_for_build(build)
    studio.home.stop()
    subprocess.run(["cp", "-aT", studio.share, studio.paris_share], check=True)
    studio.open_paris()
    del studio.london.config["share"]
    studio.london.reload()


def test_build_with_fixed_times_follows_a_move_of_the_origin(studio):
    move_origin(studio)
    publish_with_fixed_time(studio.paris_share, "3")
    studio.home.start()
    studio.wait_for_build("3")


def test_rollback_follows_a_move_of_the_origin(studio):
    move_origin(studio)
    publish_build(studio.paris_share, "1", {})
    studio.home.start()
    studio.wait_for_build("1")


def test_rollback_follows_the_revocation_of_the_origin(studio):
    studio.cluster.start()
    studio.deliver("12")
    studio.home.stop()
    subprocess.run(["cp", "-aT", studio.share, studio.paris_share], check=True)
    studio.open_paris()
    studio.paris.run("ca", "revoke", "london", "--revoke-homes", "--dir",
                     studio.cluster.ca_directory)
    # The home would otherwise follow london until it learns of the revocation.
    studio.london.stop()
    publish_build(studio.paris_share, "1", {})
    studio.home.config["seeds"] = [studio.paris.config["listen"]]
    studio.home.start()
    studio.wait_for_build("1")


@pytest.mark.parametrize("home_state", ["following", "off", "denied"])
def test_late_upload_before_the_origin_leaves_is_no_rollback(studio, home_state):
    studio.cluster.start()
    studio.deliver("12")
    publish_build(studio.paris_share, "1", {"a": "1"})
    studio.open_paris()
    if home_state == "off":
        studio.home.stop()
    elif home_state == "denied":
        studio.fail_over()
        studio.expect_refusal("2")
    del studio.london.config["share"]
    studio.london.reload()
    studio.cluster.start()
    studio.expect_refusal("2")
    time.sleep(3)
    studio.expect_refusal("2")
    publish_build(studio.paris_share, "1", {})
    studio.wait_for_build("1")


def test_late_upload_is_no_rollback_while_the_origin_is_only_down(studio):
    studio.cluster.start()
    studio.deliver("12")
    studio.home.stop()
    studio.london.stop()
    publish_build(studio.paris_share, "1", {"a": "1"})
    studio.open_paris()
    studio.home.start()
    studio.expect_refusal("2")


def test_record_of_release_0_3_0_follows_the_office_that_it_took_for_the_origin(studio):
    # The record has build 2 from london, which here mirrors the whole share of paris.
    publish_build(studio.paris_share, "2", {"a": "2"})
    studio.paris.config["share"][0]["allow"] = ["node:london"]
    set_mirror(studio.london, studio.share, "paris:builds", delete=True)
    studio.london.config["share"][0]["allow_write"] = []
    studio.cluster.start()
    studio.wait_for_build("2")
    studio.install_old_record()
    publish_build(studio.paris_share, "1", {"a": "1"})
    wait_for_texts(studio.share / "latest", {"a": "1"})
    # Its scanner must not offer build 2 again, which would tell the home the real origin.
    studio.london.stop()
    studio.london.start()
    studio.home.start()
    studio.wait_for_build("1")


def test_office_that_crashed_before_its_record_passes_on_a_part_of_its_copy(studio):
    studio.mirror_at_paris("", max_rate_mbit=1)
    studio.cluster.start()
    studio.fail_over()
    studio.deliver("1")
    studio.home.stop()
    [record] = studio.paris.state_directory.glob("mirror-*.publication")
    studio.london.stop()
    write_texts(studio.share, {"padding": os.urandom(400_000).hex()})
    studio.publish("2")
    studio.london.start()
    wait_for_running_update(studio.paris)
    pending_content = record.read_bytes()
    studio.wait_for_build("2", studio.paris)
    for node in (studio.paris, studio.london):
        node.stop(signal.SIGKILL)
    record.write_bytes(pending_content[:-16] + record.read_bytes()[-16:])
    studio.paris.start()
    studio.home.start()
    studio.wait_for_build("2")
