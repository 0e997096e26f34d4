"""An origin that has lost a copy's state changes in it only what has been published since."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable

import pytest
from cluster import wait_until
from shares import read_texts, update_share, write_texts
from test_mirror_absence import reinstall_share_state
from test_mirror_order import ANY_SOURCE, Studio, back_up
from test_mirror_restore import move_state_directory
from test_mirrors import get_mirror, set_mirror, wait_for_state, wait_for_texts

OLD_TIME_S = 1e9


@pytest.fixture
def studio(cluster, office, home) -> Studio:
    return Studio(cluster, office, home)


def take_snapshot(studio: Studio) -> Callable[[], None]:
    """As back_up() for london, whose daemon cannot detect this restore."""
    directory = studio.london.state_directory / "share-publications"
    studio.london.stop()
    contents = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    subprocess.run(["cp", "-a", studio.share, f"{studio.share}.snapshot"], check=True)
    studio.london.start()

    def roll_back() -> None:
        studio.london.stop()
        for path, content in contents.items():
            # The 16 bytes of a clock's trailer match its inode.
            is_clock = path.parent.name == "clocks"
            path.write_bytes(content[:-16] + path.read_bytes()[-16:] if is_clock else content)
        shutil.rmtree(studio.share)
        os.rename(f"{studio.share}.snapshot", studio.share)
    return roll_back


def restore_whole_share(studio: Studio, method: str = "backup", has_lagged: bool = False) -> None:
    """paris mirrors london's share, which loses build 2 and then gets an upload elsewhere.

    With `has_lagged`, only the home has had build 2, from london.
    """
    studio.mirror_at_paris("")
    studio.cluster.start()
    if not has_lagged:
        studio.fail_over()
    studio.deliver("1")
    studio.wait_for_build("1", studio.paris)
    restore = take_snapshot(studio) if method == "snapshot" else back_up(studio.london,
                                                                         studio.share)
    if has_lagged:
        studio.paris.stop()
    studio.deliver("2")
    restore()
    if method == "backup_and_move":
        studio.london.start()
        studio.london.stop()
        move_state_directory(studio.london)
    # An update that would delete build 2 is refused for another reason.
    write_texts(studio.share, {"2/a": "2", "3/a": "3"})
    studio.london.start()
    if has_lagged:
        studio.paris.start()
        studio.fail_over()


def wait_for_refusal(node, path: str) -> None:
    wait_until(lambda: f'has not published "builds/{path}"' in get_mirror(node)["problem"],
               f"{node.name} refuses {path}")


@pytest.mark.parametrize("method", ["backup", "snapshot", "backup_and_move"])
def test_upload_to_a_restored_share_rolls_no_mirror_of_that_share_back(studio, method):
    restore_whole_share(studio, method)
    wait_for_refusal(studio.paris, "latest")
    assert read_texts(studio.paris_share / "latest") == read_texts(studio.copy) == {"a": "2"}
    studio.deliver("3")


@pytest.mark.parametrize("remedy", ["confirmation", "consent"])
def test_restored_build_passes_a_mirror_of_the_whole_share_once_it_is_accepted(studio, remedy):
    restore_whole_share(studio)
    wait_for_refusal(studio.paris, "latest")
    if remedy == "confirmation":
        studio.publish("1")
    else:
        studio.mirror_at_paris("", allow_empty_source=True)
    studio.wait_for_build("1")


@pytest.mark.parametrize("method", ["backup", "snapshot", "backup_and_move"])
@pytest.mark.parametrize("next_build", ["1", "3"], ids=["confirmation", "build"])
def test_office_that_never_had_the_lost_build_rolls_no_mirror_back(studio, method, next_build):
    restore_whole_share(studio, method, has_lagged=True)
    wait_for_texts(studio.paris_share / "3", {"a": "3"})
    studio.expect_refusal("2")
    # Several scans at paris take this long.
    time.sleep(3)
    assert read_texts(studio.copy) == {"a": "2"}
    studio.deliver(next_build)


def test_snapshot_deletes_no_upload_that_it_has_lost(studio):
    write_texts(studio.share, {"1/a": "1"})
    set_mirror(studio.home, studio.copy, "london:builds", delete=True)
    studio.cluster.start()
    wait_for_texts(studio.copy, {"1/a": "1"})
    roll_back = take_snapshot(studio)
    write_texts(studio.share, {"2/a": "2"})
    wait_for_texts(studio.copy, {"1/a": "1", "2/a": "2"})
    roll_back()
    studio.london.start()
    write_texts(studio.share, {"3/a": "3"})
    wait_for_refusal(studio.home, "2/a")
    studio.home.run("put", studio.copy / "2", "london:builds/2")
    wait_for_texts(studio.copy, {"1/a": "1", "2/a": "2", "3/a": "3"})


@pytest.mark.parametrize("method", ["put", "rename"])
@pytest.mark.parametrize("path", ["latest", ""], ids=["path", "share"])
def test_build_with_older_files_is_taken_from_a_restored_origin(studio, method, path):
    build = write_texts(studio.cluster.directory / "build", {"a": "0", "data/b": "0"})
    for name in ("a", "data/b"):
        os.utime(build / name, (OLD_TIME_S, OLD_TIME_S))
    write_texts(studio.share, {"latest/a": "1", "latest/data/b": "1", "tools/a": "1"})
    studio.mirror_at_paris(path)
    studio.cluster.start()
    studio.fail_over()
    wait_for_texts(studio.copy, read_texts(studio.share / "latest"))
    restore = back_up(studio.london, studio.share)
    write_texts(studio.share / "latest", {"a": "2", "data/b": "2"})
    wait_for_texts(studio.copy, {"a": "2", "data/b": "2"})
    restore()
    studio.london.start()
    wait_until(lambda: "lags" in get_mirror(studio.paris)["problem"], "paris refuses build 1")
    texts = read_texts(build)
    if method == "put":
        update_share(studio.london, allow_write=["node:paris"])
        studio.paris.run("put", build, "london:builds/latest")
    else:
        (studio.share / "latest").rename(studio.cluster.directory / "previous")
        build.rename(studio.share / "latest")
    wait_for_texts(studio.copy, texts)


def test_hotfix_in_a_restored_build_rolls_no_other_file_back(studio):
    write_texts(studio.share / "latest", {"a": "1", "b": "1"})
    studio.cluster.start()
    wait_for_texts(studio.copy, {"a": "1", "b": "1"})
    restore = back_up(studio.london, studio.share)
    write_texts(studio.share / "latest", {"b": "2"})
    wait_for_texts(studio.copy, {"a": "1", "b": "2"})
    restore()
    studio.london.start()
    write_texts(studio.share / "latest", {"a": "hotfix"})
    wait_for_refusal(studio.home, "latest/b")
    (studio.share / "latest/b").touch()
    wait_for_texts(studio.copy, {"a": "hotfix", "b": "1"})


def test_snapshot_that_precedes_all_ancestors_rolls_no_mirror_back(studio):
    studio.cluster.start()
    studio.deliver("1")
    roll_back = take_snapshot(studio)
    # To the home, build 1 is as unknown as one from over 64 builds ago.
    studio.home.stop()
    for path in studio.home.state_directory.glob("mirror-*"):
        path.unlink()
    shutil.rmtree(studio.copy)
    set_mirror(studio.home, studio.copy, ANY_SOURCE, delete=True, exclude=["/saves"])
    studio.publish("2")
    studio.home.start()
    studio.wait_for_build("2")
    [history] = [path for path in studio.london.state_directory.glob("share-publications/*")
                 if path.is_file() and path.stat().st_mtime > studio.share.stat().st_mtime]
    roll_back()
    history.unlink()
    studio.london.start()
    write_texts(studio.share / "tools", {"a": "tool"})
    set_mirror(studio.paris, studio.paris_share / "tools", "london:builds/tools")
    wait_for_texts(studio.paris_share / "tools", {"a": "tool"})
    time.sleep(3)
    studio.expect_refusal("2", "london lags")
    studio.deliver("1")


def test_content_that_was_never_announced_is_not_rolled_back(studio):
    def has_later_content() -> bool:
        # A source that keeps changing is not scanned, but the repair of the copy fetches it.
        write_texts(studio.share / "latest", {"a": f"2 {time.time()}"})
        time.sleep(0.2)
        return get_mirror(studio.home)["version"] != old_version

    write_texts(studio.share / "latest", {"a": "1"})
    set_mirror(studio.home, studio.copy, delete=True)
    studio.cluster.start()
    studio.wait_for_build("1")
    restore = back_up(studio.london, studio.share)
    write_texts(studio.copy, {"stray": "1"})
    studio.wait_for_build("1")
    old_version = get_mirror(studio.home)["version"]
    write_texts(studio.copy, {"stray": "1"})
    wait_until(has_later_content, "the mirror has build 2")
    restore()
    studio.london.start()
    wait_until(lambda: "lags" in get_mirror(studio.home)["problem"]
               or read_texts(studio.copy) == {"a": "1"}, "the mirror has asked london")
    assert read_texts(studio.copy) != {"a": "1"}


def test_restart_after_content_that_was_never_announced_is_no_restore(studio):
    def has_temporary_file() -> bool:
        write_texts(studio.share / "latest", {"build.tmp": "1"})
        time.sleep(0.2)
        return "build.tmp" in read_texts(studio.copy)

    write_texts(studio.share / "latest", {"a": "1"})
    set_mirror(studio.home, studio.copy, delete=True)
    studio.cluster.start()
    studio.wait_for_build("1")
    write_texts(studio.copy, {"stray": "1"})
    wait_until(has_temporary_file, "the repair has fetched build.tmp")
    studio.london.stop(signal.SIGKILL)
    (studio.share / "latest/build.tmp").unlink()
    write_texts(studio.share / "latest", {"a": "2"})
    studio.london.start()
    studio.wait_for_build("2")


def lose_change(studio: Studio, change: Callable[[], object]) -> None:
    """The home mirrors london's share, has followed `change`, and is off after the restore."""
    write_texts(studio.share, {"assets/hero": "1", "tools/run": "1"})
    set_mirror(studio.home, studio.copy, "london:builds", delete=True)
    studio.cluster.start()
    wait_for_state(studio.home, "current")
    restore = back_up(studio.london, studio.share)
    change()
    write_texts(studio.share, {"notes": "1"})
    wait_for_texts(studio.copy, read_texts(studio.share))
    wait_for_state(studio.home, "current")
    studio.home.stop()
    restore()
    studio.london.start()
    write_texts(studio.share, {"notes": "2"})


@pytest.mark.parametrize("action", ["uploads", "chown"])
def test_writes_beside_a_lost_file_do_not_publish_it(studio, action):
    lose_change(studio, lambda: write_texts(studio.share, {"assets/hero": "2"}))
    if action == "uploads":
        write_texts(studio.share / "assets", {str(index): "new" for index in range(100)})
    else:
        for path in studio.share.rglob("*"):
            os.chown(path, os.getuid(), os.getgid())
    studio.home.start()
    wait_for_refusal(studio.home, "assets/hero")


def test_lost_mode_is_not_rolled_back(studio):
    lose_change(studio, lambda: (studio.share / "tools/run").chmod(0o755))
    studio.home.start()
    wait_for_refusal(studio.home, "tools/run")
    (studio.share / "tools/run").chmod(0o700)
    wait_for_texts(studio.copy, read_texts(studio.share))


def test_edit_of_the_copy_is_no_lost_publication(studio):
    lose_change(studio, lambda: None)
    write_texts(studio.copy, {"assets/hero": "edited"})
    (studio.copy / "tools/run").unlink()
    studio.home.start()
    wait_for_texts(studio.copy, read_texts(studio.share))


def test_new_directory_publishes_its_hard_links_to_the_first_scan(studio):
    lose_change(studio, lambda: None)
    (studio.share / "next").mkdir()
    os.link(studio.share / "assets/hero", studio.share / "next/hero")
    studio.home.start()
    wait_for_texts(studio.copy, read_texts(studio.share))


@pytest.mark.parametrize("has_new_office", [False, True])
def test_reinstalled_origin_without_times_rolls_no_mirror_back(studio, has_new_office):
    studio.cluster.start()
    studio.deliver("12")
    reinstall_share_state(studio.london)
    shutil.rmtree(studio.london.state_directory / "share-publications", ignore_errors=True)
    studio.publish("1")
    studio.london.start()
    studio.expect_refusal("2", "london lags")
    if has_new_office:
        studio.mirror_at_paris("")
        studio.fail_over()
        studio.wait_for_build("1", studio.paris)
        studio.expect_refusal("2")
    studio.deliver("1")


def accumulate_at_paris(studio: Studio, path: str) -> None:
    """paris keeps the files a and b, which a reinstalled london lacks."""
    write_texts(studio.share / "latest", {"a": "1", "b": "1"})
    set_mirror(studio.paris, studio.paris_share / "latest", "london:builds/latest")
    set_mirror(studio.home, studio.copy, f"paris:builds/{path}", delete=True)
    studio.cluster.start()
    studio.open_paris()
    copy = studio.copy if path else studio.copy / "latest"
    wait_for_texts(copy, {"a": "1", "b": "1"})
    reinstall_share_state(studio.london)
    shutil.rmtree(studio.share / "latest")
    write_texts(studio.share / "latest", {"new": "1"})
    studio.london.start()
    wait_for_texts(copy, {"a": "1", "b": "1", "new": "1"})
    wait_for_state(studio.home, "current")


@pytest.mark.parametrize("path", ["latest", ""], ids=["copy", "parent"])
def test_mirror_follows_the_deletions_of_an_office_without_delete(studio, path):
    accumulate_at_paris(studio, path)
    copy = studio.copy if path else studio.copy / "latest"
    write_texts(copy, {"crash.log": "1"})
    (studio.paris_share / "latest/a").unlink()
    wait_for_texts(copy, {"b": "1", "new": "1"})
    (studio.paris_share / "latest/b").unlink()
    wait_for_texts(copy, {"new": "1"})


@pytest.mark.parametrize("loss", ["removed", "emptied", "delete"])
def test_office_without_delete_passes_on_no_loss_of_its_copy(studio, loss):
    accumulate_at_paris(studio, "latest")
    studio.paris.stop()
    if loss == "removed":
        shutil.rmtree(studio.paris_share / "latest")
    elif loss == "emptied":
        for path in (studio.paris_share / "latest").iterdir():
            path.unlink()
    else:
        studio.mirror_at_paris(allow_empty_source=True)
    studio.paris.start()
    wait_until(lambda: "new storage" in get_mirror(studio.home)["problem"]
               or not (studio.copy / "a").exists(), "the mirror has tried the update")
    assert read_texts(studio.copy) == {"a": "1", "b": "1", "new": "1"}
