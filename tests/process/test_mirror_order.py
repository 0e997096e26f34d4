"""A mirror returns to an older build only if its publisher does, and takes a newer one."""

import os
import shutil
import subprocess

import pytest
from cluster import REPOSITORY, wait_until
from shares import add_share, read_texts, update_share, write_texts
from test_mirror_updates import wait_for_running_update
from test_mirrors import (format_hours, get_mirror, publish_build, set_mirror, wait_for_state,
                          wait_for_texts)

ANY_SOURCE = "any:builds/latest"


class Studio:
    """london publishes. paris denies the home its share until open_paris()."""

    def __init__(self, cluster, london, home):
        self.cluster, self.london, self.home = cluster, london, home
        self.paris = cluster.add_node("paris", "office")
        # Keeps a majority of the offices running.
        self.tokyo = cluster.add_node("tokyo", "office")
        self.share = add_share(london, cluster.directory / "london", allow=["*"])
        self.paris_share = add_share(self.paris, cluster.directory / "paris", allow=["node:other"],
                                     allow_write=[])
        self.copy = set_mirror(home, cluster.directory / "copy", ANY_SOURCE, delete=True)

    def mirror_at_paris(self, path="latest", **keys):
        set_mirror(self.paris, self.paris_share / path, f"london:builds/{path}", delete=True,
                   **keys)

    def publish(self, build):
        texts = {"a": build}
        return publish_build(self.share, build, {} if (self.share / build).exists() else texts)

    def wait_for_build(self, build, node=None):
        wait_for_texts(self.paris_share / "latest" if node else self.copy, {"a": build})
        wait_for_state(node or self.home, "current")

    def deliver(self, builds):
        for build in builds:
            self.publish(build)
            self.wait_for_build(build)

    def open_paris(self):
        update_share(self.paris, allow=["*"])

    def fail_over(self):
        self.open_paris()
        update_share(self.london, allow=["node:paris"])

    def install_old_record(self):
        """Stops the home, and gives it release 0.3.0's record of builds 1 and 2 from london."""
        self.home.stop()
        [record] = self.home.state_directory.glob("mirror-*.publication")
        record.unlink()
        shutil.rmtree(record.with_name(f".{record.name}.generation"), ignore_errors=True)
        shutil.copyfile(REPOSITORY / "tests/fixtures/mirror-0.3.0.publication", record)

    def expect_refusal(self, build, problem="paris lags"):
        wait_until(lambda: problem in get_mirror(self.home)["problem"]
                   or read_texts(self.copy) != {"a": build}, f"the mirror reports {problem!r}")
        assert read_texts(self.copy) == {"a": build}


@pytest.fixture
def studio(cluster, office, home):
    return Studio(cluster, office, home)


def back_up(node, *directories):
    """Returns a function that stops `node`, and restores its state_dir and `directories`."""
    paths = [node.state_directory, *directories]
    node.stop()
    for path in paths:
        subprocess.run(["cp", "-a", path, f"{path}.backup"], check=True)
    node.start()

    def restore():
        node.stop()
        for path in paths:
            shutil.rmtree(path)
            os.rename(f"{path}.backup", path)
    return restore


@pytest.mark.parametrize("source", [ANY_SOURCE, "paris:builds/latest"])
@pytest.mark.parametrize("path", ["latest", ""], ids=["path", "share"])
def test_restored_office_rolls_no_mirror_back(studio, source, path):
    studio.mirror_at_paris(path)
    set_mirror(studio.home, studio.copy, source, delete=True)
    studio.cluster.start()
    studio.fail_over()
    studio.deliver("1")
    restore = back_up(studio.paris, studio.paris_share)
    studio.deliver("2")
    restore()
    studio.mirror_at_paris(path, hours=format_hours(2, 3))
    studio.paris.start()
    studio.expect_refusal("2")
    studio.mirror_at_paris(path)
    studio.deliver("31")


@pytest.mark.parametrize("next_build", ["1", "3"], ids=["rollback", "build"])
def test_restored_origin_rolls_no_mirror_back_until_it_publishes(studio, next_build):
    studio.cluster.start()
    studio.deliver("1")
    restore = back_up(studio.london, studio.share)
    studio.deliver("2")
    restore()
    studio.london.start()
    studio.expect_refusal("2", "london lags")
    studio.deliver(next_build)


def test_restored_origin_does_not_announce_a_build_that_its_history_lacks_as_new(studio):
    studio.cluster.start()
    studio.deliver("1")
    studio.home.stop()
    studio.london.stop()
    studio.publish("2")
    studio.london.start()
    restore = back_up(studio.london, studio.share)
    studio.home.start()
    studio.deliver("3")
    restore()
    studio.london.start()
    studio.expect_refusal("3", "london lags")


def test_origin_without_its_history_is_followed(studio):
    studio.cluster.start()
    studio.deliver("12")
    studio.london.stop()
    shutil.rmtree(studio.london.state_directory / "share-publications")
    studio.publish("1")
    studio.london.start()
    studio.wait_for_build("1")


def test_hotfix_at_a_lagging_office_does_not_outrank_a_later_build(studio):
    def put(tree):
        studio.home.run("put", "--delete", tree, "london:builds/latest")

    first = write_texts(studio.cluster.directory / "1", {"a": "1", "debug": "1"})
    second = write_texts(studio.cluster.directory / "2", {"a": "2"})
    studio.mirror_at_paris()
    studio.cluster.start()
    put(first)
    wait_for_texts(studio.copy, read_texts(first))
    wait_for_texts(studio.paris_share / "latest", read_texts(first))
    studio.home.stop()
    (studio.share / "latest/debug").unlink()
    studio.wait_for_build("1", studio.paris)
    studio.mirror_at_paris(hours=format_hours(2, 3))
    (second / "a").replace(studio.share / "latest/a")
    studio.home.start()
    studio.wait_for_build("2")
    studio.fail_over()
    studio.expect_refusal("2")


def test_old_build_that_the_mirror_never_had_is_refused_although_it_arrives_last(studio):
    os.utime(write_texts(studio.paris_share / "1", {"a": "1"}) / "a", (1e9, 1e9))
    studio.cluster.start()
    studio.deliver("2")
    publish_build(studio.paris_share, "1", {})
    studio.fail_over()
    studio.expect_refusal("2")
    wait_for_texts(studio.copy, publish_build(studio.paris_share, "3", {"a": "3"}))


def test_rollback_at_the_origin_follows_a_build_from_a_mirror_of_its_share(studio):
    studio.mirror_at_paris("")
    studio.cluster.start()
    studio.fail_over()
    studio.deliver("12")
    update_share(studio.paris, allow=["node:other"])
    studio.publish("1")
    update_share(studio.london, allow=["*"])
    studio.wait_for_build("1")


def test_office_that_missed_a_build_passes_its_rollback_on(studio):
    studio.mirror_at_paris()
    studio.cluster.start()
    studio.deliver("1")
    studio.wait_for_build("1", studio.paris)
    studio.mirror_at_paris(hours=format_hours(2, 3))
    studio.deliver("2")
    studio.fail_over()
    studio.expect_refusal("2")
    studio.deliver("1")


def test_mirror_leaves_an_office_whose_own_mirror_fails_for_a_newer_build(studio):
    studio.mirror_at_paris()
    studio.cluster.start()
    studio.fail_over()
    studio.deliver("1")
    update_share(studio.london, allow=[f"node:{studio.home.name}"])
    wait_for_state(studio.paris, "failed")
    studio.deliver("2")


def test_builds_with_fixed_times_are_ordered_across_independent_offices(studio):
    def publish(share, build):
        write_texts(share, {"next/a": build})
        os.utime(share / "next/a", (1e9, 1e9))
        (share / "latest").mkdir(exist_ok=True)
        (share / "next/a").replace(share / "latest/a")

    def read_histories():
        return [path.read_bytes() for name in shares for path in
                studio.cluster.directory.glob(f"{name}-state/share-publications/{64 * '?'}")]

    shares = {"london": studio.share, "paris": studio.paris_share}
    for share in shares.values():
        publish(share, "1")
    studio.paris.config["share"][0]["allow"] = ["*"]
    studio.cluster.start()
    studio.wait_for_build("1")
    wait_until(lambda: len(read_histories()) == 2, "both offices have scanned the path")
    followed, other = sorted((studio.london, studio.paris),
                             key=lambda node: node.name != get_mirror(studio.home)["node"])
    publish(shares[other.name], "2")
    update_share(followed, allow=["node:other"])
    studio.wait_for_build("2")


def test_change_of_the_node_in_from_keeps_the_order(studio):
    studio.mirror_at_paris()
    set_mirror(studio.home, studio.copy, delete=True)
    studio.cluster.start()
    studio.deliver("1")
    studio.wait_for_build("1", studio.paris)
    studio.mirror_at_paris(hours=format_hours(2, 3))
    studio.deliver("2")
    studio.fail_over()
    set_mirror(studio.home, studio.copy, ANY_SOURCE, delete=True)
    studio.expect_refusal("2")
    update_share(studio.london, allow=["*"])
    set_mirror(studio.home, studio.copy, "any:builds/1", delete=True)
    studio.wait_for_build("1")


def test_reload_during_an_update_keeps_the_order(studio):
    assets = {f"assets/{index}": "asset" for index in range(6000)}
    texts = publish_build(studio.share, "1", assets | {"a": "1"})
    studio.mirror_at_paris()
    studio.cluster.start()
    for node, copy in ((studio.home, studio.copy), (studio.paris, studio.paris_share / "latest")):
        wait_for_state(node, "current")
        assert read_texts(copy) == texts
    studio.mirror_at_paris(hours=format_hours(2, 3))
    set_mirror(studio.home, studio.copy, ANY_SOURCE, delete=True, max_rate_mbit=1)
    publish_build(studio.share, "2", assets | {"a": os.urandom(1_200_000).hex()})
    texts = read_texts(studio.share / "2")
    wait_for_running_update(studio.home)
    set_mirror(studio.home, studio.copy, ANY_SOURCE, delete=True)
    wait_for_state(studio.home, "current")
    # Only the stored record counts after this.
    studio.home.stop()
    studio.fail_over()
    studio.home.start()
    wait_until(lambda: "paris lags" in (mirror := get_mirror(studio.home))["problem"]
               or mirror["node"] == "paris", "the mirror has asked paris")
    assert "paris lags" in get_mirror(studio.home)["problem"] and read_texts(studio.copy) == texts


@pytest.mark.parametrize("fault", ["restored", "lost", "damaged"])
def test_mirror_without_its_record_keeps_a_newer_copy(studio, fault):
    studio.cluster.start()
    studio.deliver("1")
    shutil.copytree(studio.share, studio.paris_share, symlinks=True, dirs_exist_ok=True)
    restore = back_up(studio.home)
    studio.deliver("2")
    if fault == "restored":
        restore()
    else:
        studio.home.stop()
    [record] = studio.home.state_directory.glob("mirror-*.publication")
    if fault == "lost":
        for path in studio.home.state_directory.glob("mirror-*"):
            path.unlink()
    elif fault == "damaged":
        os.truncate(record, size := record.stat().st_size // 2)
    studio.open_paris()
    studio.london.stop()
    studio.home.start()
    if fault == "damaged":
        studio.expect_refusal("2", f'{record}" is damaged')
        assert record.stat().st_size == size
        record.unlink()
    studio.expect_refusal("2", "paris lags, or the copy has been edited")
    studio.london.start()
    studio.deliver("3")


def test_new_mirror_replaces_newer_files_once_all_offices_agree(studio):
    studio.publish("1")
    shutil.copytree(studio.share, studio.paris_share, symlinks=True, dirs_exist_ok=True)
    write_texts(studio.copy, {"a": "edited"})
    studio.paris.config["share"][0]["allow"] = ["*"]
    studio.cluster.start()
    studio.wait_for_build("1")


def test_record_of_release_0_3_0_keeps_its_order(studio):
    studio.cluster.start()
    studio.deliver("2")
    studio.install_old_record()
    # Only that record says that this build, whose files are the newest, has been replaced.
    publish_build(studio.paris_share, "1", {"a": "1"})
    studio.fail_over()
    studio.home.start()
    studio.expect_refusal("2")
    studio.publish("1")
    update_share(studio.london, allow=["*"])
    studio.wait_for_build("1")


def test_reinstalled_origin_deletes_nothing_that_came_through_another_office(studio):
    studio.mirror_at_paris()
    studio.cluster.start()
    studio.fail_over()
    studio.deliver("1")
    studio.london.stop()
    for name in ("share-storage", "share-publications"):
        shutil.rmtree(studio.london.state_directory / name, ignore_errors=True)
    studio.share.rename(studio.cluster.directory / "lost")
    write_texts(studio.share / "latest", {"new": "1"})
    studio.london.config["share"][0]["allow"] = ["*"]
    studio.london.start()
    update_share(studio.paris, allow=["node:other"])
    studio.expect_refusal("1", "new storage")


def test_old_build_with_new_times_is_refused_if_a_third_office_has_had_both(studio):
    tokyo_share = add_share(studio.tokyo, studio.cluster.directory / "tokyo", allow=["*"])
    witness = set_mirror(studio.paris, studio.cluster.directory / "witness", "tokyo:builds/latest")
    publish_build(tokyo_share, "1", {"a": "1"})
    studio.publish("2")
    set_mirror(studio.home, studio.copy, delete=True)
    studio.cluster.start()
    wait_for_texts(witness, {"a": "1"})
    wait_for_texts(witness, publish_build(tokyo_share, "2", {"a": "2"}))
    studio.wait_for_build("2")
    set_mirror(studio.home, studio.copy, ANY_SOURCE, delete=True)
    access_log = studio.tokyo.state_directory / "access.log"
    wait_until(lambda: get_mirror(studio.home)["node"] == "tokyo"
               or f'member="{studio.home.name}" service="vantage-watch"' in access_log.read_text(),
               "the mirror follows tokyo or has surveyed it")
    publish_build(studio.paris_share, "1", {"a": "1"})
    studio.open_paris()
    for node in (studio.london, studio.tokyo):
        update_share(node, allow=["node:paris"])
    studio.expect_refusal("2")


def test_mirror_with_a_rolled_back_record_keeps_a_newer_copy(studio):
    studio.cluster.start()
    studio.deliver("1")
    shutil.copytree(studio.share, studio.paris_share, symlinks=True, dirs_exist_ok=True)
    [record] = studio.home.state_directory.glob("mirror-*.publication")
    old_content = record.read_bytes()
    studio.deliver("2")
    studio.home.stop()
    # As in a snapshot, the 16 bytes of the trailer match the file's inode.
    record.write_bytes(old_content[:-16] + record.read_bytes()[-16:])
    studio.fail_over()
    studio.home.start()
    studio.expect_refusal("2")
    update_share(studio.london, allow=["*"])
    studio.deliver("1")


def test_copy_that_is_restored_without_its_record_is_repaired(studio):
    studio.cluster.start()
    studio.deliver("1")
    subprocess.run(["cp", "-a", studio.copy, f"{studio.copy}.backup"], check=True)
    studio.deliver("2")
    studio.home.stop()
    shutil.rmtree(studio.copy)
    os.rename(f"{studio.copy}.backup", studio.copy)
    studio.home.start()
    studio.wait_for_build("2")
