"""A mirror's update starts when it is due, ends when it is obsolete, and is not repeated."""

import contextlib
import datetime
import json
import os
import shutil
import signal
import time
from pathlib import Path

import pytest
from cluster import wait_until
from disks import requires_fuse, run_file_server
from shares import (WITHOUT_CAPABILITIES, add_share, read_texts, requires_root, update_share,
                    write_texts)
from test_mirrors import get_mirror, publish_build, set_mirror, wait_for_state, wait_for_texts


def wait_for_running_update(node):
    def has_received_data():
        latest = json.loads(node.run("transfers", "--json").stdout)["transfers"][0]
        return latest["state"] == "running" and latest["transferred_bytes"] > 100_000
    wait_until(has_received_data, "the update has begun")


@pytest.mark.parametrize("last_build", ["1", "3"], ids=["rollback", "build"])
def test_new_state_stops_a_running_update(home, share, tmp_path, last_build):
    publish_build(share, "1", {"a": "1"})
    copy = set_mirror(home, tmp_path / "copy", delete=True, max_rate_mbit=1)
    wait_for_state(home, "current")
    # At that rate, this build takes longer than any wait of the test.
    (write_texts(share / "2", {"a": "2"}) / "large").write_bytes(os.urandom(20 << 20))
    publish_build(share, "2", {})
    wait_for_running_update(home)
    texts = publish_build(share, last_build, {"a": last_build})
    wait_for_state(home, "current")
    assert (copy / "a").read_text() == texts["a"] and not (copy / "large").exists()
    assert "warning" not in "".join(line for line in home.read_log().splitlines()
                                    if "mirror \"" in line)


def test_mirror_recovers_from_a_build_with_an_unreadable_file(office, home, tmp_path):
    share = add_share(office, tmp_path / "share")
    publish_build(share, "1", {"a": "1", "old": "1"})
    copy = set_mirror(home, tmp_path / "copy")
    office.start(WITHOUT_CAPABILITIES)
    home.start()
    wait_for_state(home, "current")
    (write_texts(share / "2", {"a": "2", "key": "2"}) / "key").chmod(0)
    publish_build(share, "2", {})
    wait_until(lambda: "key" in get_mirror(home)["problem"], "the update has failed")
    publish_build(share, "3", {"a": "3"})
    wait_for_state(home, "current")
    assert read_texts(copy) == {"a": "3", "old": "1"}


def test_directory_that_stays_for_an_excluded_file_is_no_edit(home, share, tmp_path):
    publish_build(share, "1", {"a": "1", "plugin/deep/b": "1"})
    copy = set_mirror(home, tmp_path / "copy", delete=True, exclude=["*.log"])
    wait_for_state(home, "current")
    write_texts(copy, {"plugin/deep/run.log": "log"})
    texts = publish_build(share, "2", {"a": "2"}) | {"plugin/deep/run.log": "log"}
    wait_for_texts(copy, texts)
    wait_for_state(home, "current")
    assert home.stop() == 0
    update_count = home.read_log().count("mirror: path=")
    home.start()
    wait_for_state(home, "current")
    assert home.read_log().count("mirror: path=") == update_count
    write_texts(copy, {"plugin/deep/extra": "1"})
    wait_for_texts(copy, texts)


@requires_root
def test_hours_follow_a_change_of_the_time_zone(office, home, tmp_path):
    texts = publish_build(add_share(office, tmp_path / "share"), "1", {"a": "1"})
    now = datetime.datetime.now(datetime.timezone.utc)
    hours = "-".join(f"{now + datetime.timedelta(hours=offset):%H:%M}" for offset in (8, 10))
    copy = set_mirror(home, tmp_path / "copy", hours=hours)
    zone = tmp_path / "etc/localtime"
    zone.parent.mkdir()
    zone.symlink_to("/usr/share/zoneinfo/UTC")
    office.start()
    home.start(["env", "--unset=TZ", "unshare", "--mount", "sh", "-ec",
                'mount --bind "$0" /etc; exec "$@"', zone.parent])
    wait_for_state(home, "outside_hours")
    zone.unlink()
    zone.symlink_to("/usr/share/zoneinfo/Asia/Tokyo")
    wait_for_texts(copy, texts)


@requires_fuse
def test_mirror_leaves_an_office_whose_file_server_stalls(cluster, office, home, tmp_path):
    paris = cluster.add_node("paris", "office")
    share = add_share(office, tmp_path / "london", allow=["node:other"])
    publish_build(tmp_path / "export", "1", {"a": "1"})
    with run_file_server(tmp_path / "export", add_share(paris, tmp_path / "paris")) as file_server:
        copy = set_mirror(home, tmp_path / "copy", "any:builds/latest")
        cluster.start()
        wait_for_state(home, "current")
        update_share(office, allow=["*"])
        file_server.send_signal(signal.SIGSTOP)
        wait_for_texts(copy, publish_build(share, "2", {"a": "2"}))


def test_mirror_finds_an_office_that_offers_the_share_later(cluster, office, home, share, tmp_path):
    publish_build(share, "1", {"a": "1"})
    copy = set_mirror(home, tmp_path / "copy", "any:builds/latest")
    wait_for_state(home, "current")
    paris = cluster.add_node("paris", "office")
    texts = publish_build(add_share(paris, tmp_path / "paris"), "2", {"a": "2"})
    paris.start()
    shutil.rmtree(share / "1")
    wait_for_texts(copy, texts)


def is_walking(node, tree):
    for link in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(link).startswith(f"{tree}/"):
                return True
    return False


def test_pause_during_a_walk_does_not_delay_the_next_one(office, home, share, tmp_path):
    tree = write_texts(share / "latest", {f"{index // 100}/{index}": "1" for index in range(2000)})
    copy = set_mirror(home, tmp_path / "copy")
    wait_for_state(home, "current")

    def pause_in_walk():
        for _ in range(500):
            if is_walking(office, tree):
                office.send_signal(signal.SIGSTOP)
                # 50 times this exceeds the timeout of the test.
                time.sleep(2.5 if (is_in_walk := is_walking(office, tree)) else 0)
                office.send_signal(signal.SIGCONT)
                return is_in_walk
        return False

    # A scan for the last download has the tree open too.
    office.wait_for_log("operation=get")
    wait_until(pause_in_walk, "the office is paused during a walk")
    wait_until(lambda: not is_walking(office, tree), "the walk has ended")
    (tree / "0/0").write_text("2")
    wait_until(lambda: (copy / "0/0").read_text() == "2", "the copy has the edit")
