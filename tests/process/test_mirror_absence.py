"""A mirror neither offers a copy that it lacks, nor deletes one for a source that has lost it."""

import os
import shutil

import pytest
from cluster import wait_until
from disks import create_disk, mount_tmpfs, requires_loop_devices
from shares import WITHOUT_CAPABILITIES, add_share, read_texts, requires_root, write_texts
from sources import move_symlink
from test_mirror_order import Studio
from test_mirrors import format_hours, get_mirror, set_mirror, wait_for_state, wait_for_texts


def wait_for_problem(node, text):
    wait_until(lambda: text in get_mirror(node)["problem"], f"the mirror reports {text!r}")


@pytest.mark.parametrize("copy_state", ["missing", "empty", "foreign", "behind_symlink"])
def test_share_offers_a_mirror_only_while_it_is_filled(cluster, office, home, tmp_path, copy_state):
    write_texts(add_share(office, tmp_path / "share"), {"latest/a": "1"})
    offered = write_texts(add_share(home, tmp_path / "offered", allow=["*"], allow_write=[]),
                          {"other/b": "2"})
    copy = offered / "game"
    if copy_state == "behind_symlink":
        (tmp_path / "link").symlink_to(offered)
        copy = tmp_path / "link/game"
    elif copy_state != "missing":
        copy.mkdir()
        write_texts(copy, {"README": "0"} if copy_state == "foreign" else {})
    set_mirror(home, copy, delete=True, hours=format_hours(2, 3))
    cluster.start()

    def run_get(path, *options, expected_code=0):
        return office.run("get", *options, f"{home.name}:builds/{path}", tmp_path / "read",
                          "--dry-run", expected_code=expected_code).stderr

    assert "is incomplete" in run_get(".", expected_code=1)
    run_get("game", expected_code=1)
    run_get("other")
    run_get(".", "--exclude", "/game")
    set_mirror(home, copy, delete=True)
    wait_for_state(home, "current")
    run_get(".")

    set_mirror(home, copy, delete=True, hours=format_hours(2, 3))
    (copy / "a").unlink()
    assert "is incomplete" in run_get("game", expected_code=1)


def test_mirror_follows_an_emptied_source_only_with_consent(home, share, tmp_path):
    write_texts(share, {"latest/a": "1"})
    copy = set_mirror(home, tmp_path / "copy", delete=True)
    wait_for_state(home, "current")
    (share / "latest/a").unlink()
    wait_for_problem(home, "allow_empty_source")
    assert read_texts(copy) == {"a": "1"}
    set_mirror(home, copy, delete=True, allow_empty_source=True)
    wait_for_texts(copy, {})


def reinstall_share_state(office):
    office.stop()
    shutil.rmtree(office.state_directory / "share-storage", ignore_errors=True)


def test_mirror_deletes_nothing_for_a_reinstalled_source_until_that_is_restored(office, home, share,
                                                                                tmp_path):
    texts = {"old": "confirmed", "obsolete": "1"}
    write_texts(share / "latest", texts)
    copy = set_mirror(home, tmp_path / "copy", delete=True)
    wait_for_state(home, "current")
    reinstall_share_state(office)
    share.rename(tmp_path / "lost")
    write_texts(share / "latest", {"new": "1"})
    office.start()
    wait_for_problem(home, "new storage")
    assert read_texts(copy) == texts

    write_texts(share / "latest", texts)
    wait_for_texts(copy, texts | {"new": "1"})
    wait_for_state(home, "current")
    (share / "latest/obsolete").unlink()
    wait_for_texts(copy, {"old": "confirmed", "new": "1"})


def test_source_that_keeps_its_state_may_delete(office, home, share, tmp_path):
    write_texts(share / "latest", {"a": "1", "b": "1"})
    copy = set_mirror(home, tmp_path / "copy", delete=True)
    wait_for_state(home, "current")
    office.stop()
    share.rename(tmp_path / "previous")
    move_symlink(share, write_texts(tmp_path / "new/latest", {"a": "1"}).parent)
    office.start()
    wait_for_texts(copy, {"a": "1"})


@pytest.mark.parametrize("state", ["lost", "restored"])
@pytest.mark.parametrize("has_fifo", [False, True], ids=["plain", "failing_entry"])
def test_source_with_another_state_deletes_only_after_it_has_matched(office, home, share, tmp_path,
                                                                     state, has_fifo):
    """The share's directory stays, as it seems to after a reinstallation from a disk image."""
    write_texts(share / "latest", {"a": "1", "b": "1"})
    if has_fifo:
        os.mkfifo(share / "latest/pipe")
    copy = set_mirror(home, tmp_path / "copy", delete=True)

    def wait_for_update(texts):
        wait_for_texts(copy, texts)
        wait_for_problem(home, "1 entry failed") if has_fifo else wait_for_state(home, "current")

    wait_for_update({"a": "1", "b": "1"})
    if state == "restored":
        shutil.copytree(office.state_directory / "share-storage", tmp_path / "backup")
    reinstall_share_state(office)
    if state == "restored":
        (tmp_path / "backup").rename(office.state_directory / "share-storage")
    (share / "latest/b").unlink()
    write_texts(share / "latest", {"new": "1"})
    office.start()
    wait_for_problem(home, "new storage")
    assert read_texts(copy) == {"a": "1", "b": "1"}

    write_texts(share / "latest", {"b": "1"})
    wait_for_update({"a": "1", "b": "1", "new": "1"})
    (share / "latest/a").unlink()
    wait_for_texts(copy, {"b": "1", "new": "1"})


def test_mirror_remembers_the_storage_of_each_origin(cluster, office, home):
    studio = Studio(cluster, office, home)
    for share in (studio.paris_share, studio.share):
        write_texts(share / "latest", {"a": "1"})
    cluster.start()
    studio.wait_for_build("1")
    studio.fail_over()
    write_texts(studio.paris_share / "latest", {"a": "2"})
    studio.wait_for_build("2")

    reinstall_share_state(office)
    (studio.share / "latest/a").unlink()
    write_texts(studio.share / "latest", {"new": "1"})
    office.config["share"][0]["allow"] = ["*"]
    office.start()
    set_mirror(home, studio.copy, delete=True)
    studio.expect_refusal("2", "new storage")


@requires_loop_devices
@pytest.mark.parametrize("copy_path", ["game/disk", "game"], ids=["whole_copy", "inner_disk"])
def test_new_disk_of_a_mirror_is_offered_only_once_it_is_filled(cluster, office, home, tmp_path,
                                                                copy_path):
    write_texts(add_share(office, tmp_path / "share"), {"latest/a": "1", "latest/disk/b": "1"})
    offered = add_share(home, tmp_path / "offered", allow=["*"], allow_write=[])
    (offered / "game").mkdir()
    copy = set_mirror(home, offered / copy_path)
    arguments = ["get", "--dry-run", f"{home.name}:builds/{copy_path}", tmp_path / "read"]
    with create_disk(offered / "game", "ext4", "8M"):
        (offered / "game/disk.image").unlink()
        cluster.start()
        wait_for_state(home, "current")
        office.run(*arguments)
        home.stop()
    set_mirror(home, copy, hours=format_hours(2, 3))
    with create_disk(offered / "game", "ext4", "8M") as disk:
        (offered / "game/disk.image").unlink()
        write_texts(disk, {".write-test": "1"})
        home.start()
        wait_for_state(home, "outside_hours")
        stderr = office.run(*arguments, "--retry-timeout", "1", expected_code=1).stderr
        assert "is incomplete" in stderr or "another transfer is writing" in stderr
        set_mirror(home, copy)
        wait_for_state(home, "current")
        office.run(*arguments)


def test_put_does_not_take_an_unfilled_mirror_for_an_empty_directory(home, share, upload):
    write_texts(share / "latest", {"a": "1"})
    write_texts(upload.destination, {"assets/a": "1"})
    copy = write_texts(upload.source, {"scene": "1"}) / "assets"
    copy.mkdir()
    set_mirror(home, copy, hours=format_hours(2, 3))
    wait_for_state(home, "outside_hours")
    assert "is incomplete" in upload.run_failing(options=["--delete"])
    set_mirror(home, copy)
    wait_for_state(home, "current")
    upload.run(options=["--delete"])
    assert read_texts(upload.destination) == {"assets/a": "1", "scene": "1"}


@requires_root
def test_new_mirror_writes_nothing_beneath_the_unmounted_disk_of_a_share(cluster, office, home,
                                                                         tmp_path):
    write_texts(add_share(office, tmp_path / "share"), {"latest/a": "1"})
    with mount_tmpfs(tmp_path / "disk", "1M") as disk:
        add_share(home, disk, allow=["*"], allow_write=[])
        cluster.start()
        office.run("ls", f"{home.name}:builds/")
    set_mirror(home, disk / "game")
    wait_for_problem(home, "is not mounted")
    assert not list(disk.iterdir())


@requires_root
def test_mirror_with_a_new_path_writes_nothing_beneath_its_unmounted_disk(home, share, tmp_path):
    write_texts(share / "latest", {"a": "1"})
    with mount_tmpfs(tmp_path / "disk", "1M") as disk:
        set_mirror(home, disk / "game-1")
        wait_for_state(home, "current")
        home.stop()
    home.start()
    set_mirror(home, disk / "game-2")
    wait_for_problem(home, "is not mounted")
    assert not list(disk.iterdir())
    with mount_tmpfs(disk, "1M"):
        wait_for_texts(disk / "game-2", {"a": "1"})


@requires_root
def test_mirror_at_the_root_of_a_disk_ignores_lost_and_found(cluster, office, home, tmp_path):
    write_texts(add_share(office, tmp_path / "share"), {"latest/a": "1"})
    copy = set_mirror(home, write_texts(tmp_path / "disk", {"extra": "0"}), delete=True)
    (copy / "lost+found").mkdir(mode=0o700)
    os.chown(copy / "lost+found", 1234, 1234)
    office.start()
    home.start(WITHOUT_CAPABILITIES)
    wait_for_state(home, "current")
    assert sorted(os.listdir(copy)) == ["a", "lost+found"]


def test_damaged_storage_record_is_named_and_not_overwritten(office, home, share, tmp_path):
    write_texts(share / "latest", {"a": "1"})
    copy = set_mirror(home, tmp_path / "copy", delete=True)
    wait_for_texts(copy, {"a": "1"})
    office.stop()
    record = office.state_directory / "share-storage/builds"
    record.write_text("damaged")
    office.start(waits_until_ready=False)
    write_texts(share / "latest", {"b": "1"})
    wait_for_texts(copy, {"a": "1", "b": "1"})
    assert record.read_bytes() == b"damaged"
    wait_until(lambda: str(record) in office.get_status()["health"], "the health names the file")
    assert str(record) in office.run("doctor", expected_code=1).stdout
    record.unlink()
    wait_until(lambda: str(record) not in office.get_status()["health"], "the problem has ended")
