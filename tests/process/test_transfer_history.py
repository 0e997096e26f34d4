"""`history` and `get --before` after interrupted commits, copies and changes of the tree."""

import os
import random
import re
import shutil
import signal
import subprocess
import tarfile

import pytest
from cluster import REPOSITORY, wait_until
from disks import create_disk, requires_loop_devices
from interrupted_commits import interrupt_update, make_texts
from shares import Transfer, add_share, list_files, read_texts, update_share, write_texts
from tracing import inject_fault, requires_strace


def assert_interrupted_commit_retains(upload, name):
    """Each old file is either current or returned by `get --before`, and no new one is returned."""
    [commit] = upload.list_commits(name)
    assert not commit["complete"]
    before = read_texts(upload.get_before(commit["id"], name))
    assert read_texts(upload.destination_directory / name) | before == make_texts("old")
    assert before.items() < make_texts("old").items()


@requires_strace
@pytest.mark.parametrize("option", ["--archive", "--recursive"])
def test_copy_of_an_interrupted_commit_retains_the_old_files(office, share, upload, tmp_path,
                                                             option):
    interrupt_update(office, upload)
    subprocess.run(["cp", option, share.rename(tmp_path / "old-disk"), share], check=True)
    office.start()
    assert_interrupted_commit_retains(upload, "game")
    upload.run()
    assert read_texts(upload.destination) == make_texts("new") and not list(share.rglob("kept-*"))


@requires_strace
def test_accepting_an_incomplete_tree_as_advised_keeps_the_old_files(office, home, share, upload,
                                                                     tmp_path):
    interrupt_update(office, upload)
    # A local reader gives the advice while no daemon can have collected the stage.
    home.config["share"] = [{"name": "local", "path": str(share), "allow": ["*"]}]
    home.reload()
    for lock in upload.destination.glob(".vantage-partial-commit"):
        os.utime(lock, (1, 1))
    arguments = ["get", f"{home.name}:local/game", tmp_path / "copy"]
    error = home.run(*arguments, expected_code=1).stderr
    name, new_name = re.search(r'rename "(.*)" in it to "(.*)"', error).groups()
    (upload.destination / name).rename(upload.destination / new_name)
    home.run(*arguments)
    office.start()
    assert_interrupted_commit_retains(upload, "game")


@requires_strace
def test_start_takes_the_old_files_out_of_the_marker(office, upload):
    interrupt_update(office, upload)
    office.start()

    def find_collected_marker():
        return next((marker for marker in upload.destination.glob(".vantage-partial-revoked-*")
                     if len(list_files(marker)) == 1), None)
    shutil.rmtree(wait_until(find_collected_marker, "the marker has only its list of names"))
    assert_interrupted_commit_retains(upload, "game")


@requires_strace
def test_put_through_an_outer_share_leaves_an_interrupted_commit_to_its_own(office, home, share,
                                                                            upload):
    interrupt_update(office, upload)
    outer = share.with_name("outer")
    outer.mkdir()
    office.config["share"][0]["path"] = str(share.rename(outer / "builds"))
    office.config["share"].append(office.config["share"][0] | {"name": "outer", "path": str(outer)})
    office.start()
    home.run("put", upload.source, "london:outer/builds/game")
    [commit] = upload.list_commits()
    before = read_texts(upload.get_before(commit["id"]))
    assert before and before.items() < make_texts("old").items()


@requires_strace
def test_interrupted_commit_that_displaced_nothing_is_listed(office, upload):
    write_texts(upload.source, make_texts("new"))
    with inject_fault(office, "renameat2:signal=KILL:when=60"):
        assert "outcome_unknown" in upload.run_failing(options=["--retry-timeout=2"])
    assert office.stop(signal.SIGKILL) == -signal.SIGKILL
    office.start()
    assert read_texts(upload.destination)
    assert [commit["complete"] for commit in upload.list_commits()] == [False]


def test_transactions_of_release_0_3_0_continue(share, upload):
    # tests/fixtures/generate_share.py describes it.
    with tarfile.open(REPOSITORY / "tests/fixtures/share-0.3.0.tar.xz") as archive:
        archive.extractall(share)
    assert_interrupted_commit_retains(upload, "interrupted")
    write_texts(upload.source_directory / "interrupted", make_texts("new"))
    upload.run("interrupted", "interrupted")
    retained = {}
    for commit in upload.list_commits("interrupted"):
        retained |= read_texts(upload.get_before(commit["id"], "interrupted"))
    assert retained == make_texts("old")
    upload.source.mkdir()
    (upload.source / "asset").write_bytes(random.Random(0).randbytes(1_000_000))
    assert upload.run("game", "partial")["transferred_bytes"] <= 900_000


def test_get_before_follows_a_symlink_only_to_the_commits_destination(home, share, upload,
                                                                      tmp_path):
    write_texts(upload.destination, {"current/a": "old current", "v2/a": "old", "v2/b": "old"})
    write_texts(upload.source, {"v2/a": "new", "v2/b": "new"})
    (upload.source / "current").symlink_to("v2")
    (share / "alias").symlink_to("game")
    commit_id = upload.run(options=["--delete"])["commit_id"]
    for root in ("game", "alias"):
        assert read_texts(upload.get_before(commit_id, f"{root}/current")) == {"a": "old current"}
        assert [commit["id"] for commit in upload.list_commits(f"{root}/current")] == [commit_id]
        assert "deleted nothing" in home.run("get", "--before", commit_id,
                                             f"london:builds/{root}/current/b", tmp_path / "b",
                                             expected_code=1).stderr
    (upload.destination / "current").unlink()
    (upload.destination / "current").symlink_to("/")
    assert read_texts(upload.get_before(commit_id, "game/current")) == {"a": "old current"}


def test_longest_path_below_a_long_destination_is_retained(upload):
    directory_path = "/".join(["d" * 249] * 15 + ["e" * 245])
    destination = "p" * 200 + "/game"

    def run_in_deep_directory(root, script):
        return subprocess.check_output(
            ["sh", "-c", f"mkdir -p {directory_path} && {script} {directory_path}/file"], cwd=root)

    upload.source.mkdir()
    for text in ("old", "new"):
        run_in_deep_directory(upload.source, f"printf {text} >")
        commit_id = upload.run("game", destination)["commit_id"]
    assert upload.list_commits("")[0]["id"] == commit_id
    assert run_in_deep_directory(upload.get_before(commit_id, destination), "cat") == b"old"


@requires_loop_devices
def test_commit_in_a_deleted_subvolume_stays_available(cluster, office, home, tmp_path):
    with create_disk(tmp_path, "btrfs", "128M") as disk:
        upload = Transfer("put", home, add_share(office, disk), tmp_path / "local")
        cluster.start()
        upload.destination.mkdir()
        subprocess.run(["btrfs", "-q", "subvolume", "create", disk / "game/art"], check=True)
        write_texts(upload.destination, {"art/scene": "old"})
        write_texts(upload.source_directory, {"art/scene": "new", "game/note": "note"})
        commit_id = upload.run("art", "game/art")["commit_id"]
        upload.run(options=["--delete"])
        assert commit_id in [commit["id"] for commit in upload.list_commits("")]
        assert read_texts(upload.get_before(commit_id, "game/art")) == {"scene": "old"}


def test_absolute_symlink_is_named_as_a_cause(home, share):
    (share / "latest").symlink_to(write_texts(share / "1", {"a": "a"}))
    assert "absolute" in home.run("ls", "london:builds/latest", expected_code=1).stderr


@pytest.mark.parametrize("name, destination", [("builds", "game"), ("renamed", "art")])
def test_history_follows_its_directory_into_a_wider_share(office, home, share, upload, tmp_path,
                                                          name, destination):
    write_texts(share / destination, {"scene": "old"})
    write_texts(upload.source, {"scene": "new"})
    commit_id = upload.run("game", destination)["commit_id"]
    (outer := tmp_path / "outer").mkdir()
    share.rename(outer / "art")
    update_share(office, name=name, path=str(outer))
    path = f"art/{destination}"
    for root in ("", "art", f"{path}/scene"):
        assert path in home.run("history", f"london:{name}/{root}").stdout
    assert commit_id not in home.run("history", f"london:{name}/scene").stdout
    home.run("get", "--before", commit_id, f"london:{name}/art", tmp_path / "before")
    assert read_texts(tmp_path / "before") == {f"{destination}/scene": "old"}
    assert f"{name}/art" in home.run("get", "--before", commit_id, f"london:{name}",
                                     tmp_path / "root", expected_code=1).stderr


def test_history_lists_no_retained_directory(share, upload):
    write_texts(upload.destination, {"levels/1/map": "old"})
    write_texts(upload.source, {"note": "note"})
    commit_id = upload.run(options=["--delete"])["commit_id"]
    [retained] = share.rglob("levels")
    os.utime(retained, (1, 2))
    assert [commit["id"] for commit in upload.list_commits()] == [commit_id]
    assert retained.stat().st_atime == 1
