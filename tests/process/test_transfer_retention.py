"""A share retains what a `put` replaces or deletes: `history`, `get --before` and their limits."""

import datetime
import itertools
import os
import shutil
import subprocess

import pytest
from cluster import wait_until
from disks import create_ext4_disk, fill_disk, mount_tmpfs, requires_loop_devices
from interrupted_commits import interrupt_update, make_texts
from shares import (RESERVED_PREFIX, Transfer, add_share, back_up_state, describe_tree, is_public,
                    list_files, list_paths, read_texts, restart_node, update_share,
                    write_random_file, write_texts)
from tracing import requires_strace

SECRET = "displaced secret"


def find_files(root, text):
    return [path for path in list_files(root) if path.read_bytes() == text.encode()]


def displace_secret(upload):
    """Returns the commit's ID."""
    write_texts(upload.destination, {"asset": SECRET})
    write_texts(upload.source, {"asset": "new"})
    return upload.run()["commit_id"]


def test_history_lists_the_commits_at_or_below_a_path_newest_first(home, upload):
    for name in ("game", "game-2"):
        write_texts(upload.destination_directory / name, {"data/asset": "old", "note": "old"})
    summaries = []
    for index, path in enumerate(["game", "game/data/asset", "game-2", "game/note"]):
        write_texts(upload.source_directory, {
            f"{name}/{file}": str(index) for name in ("game", "game-2")
            for file in ("data/asset", "note")})
        summaries.append(upload.run(path, path))
    for path, indices in [("", [3, 2, 1, 0]), ("game", [3, 1, 0]), ("game/data/", [1, 0]),
                          ("game-2", [2])]:
        assert [(commit["id"], commit["version"]) for commit in upload.list_commits(path)] == [
            (summaries[index]["commit_id"], summaries[index]["version"]) for index in indices], path
    commit = upload.list_commits()[0]
    age = datetime.datetime.now(datetime.UTC) - datetime.datetime.fromisoformat(commit["time"])
    assert commit["member"] == "home-17" and 0 <= age.total_seconds() < 600
    assert commit["id"] in home.run("history", "london:builds/game").stdout


def test_get_before_returns_exactly_what_the_commit_displaced(upload):
    write_texts(upload.destination, dict.fromkeys(
        ["same", "data/same", "data/changed", "deleted/deep/file", "was-file", "new\nline"], "old"))
    (upload.destination / "deleted/link").symlink_to("deep")
    (upload.destination / "deleted/empty").mkdir()
    (upload.destination / "data/changed").chmod(0o750)
    old_tree = describe_tree(upload.destination)[2]
    write_texts(upload.source, {"same": "old", "data/same": "old", "data/changed": "new",
                                "was-file/child": "new", "created": "new"})
    commit_id = upload.run(options=["--delete"])["commit_id"]
    shutil.rmtree(upload.destination)
    before = upload.get_before(commit_id)
    assert list_paths(before) == [
        "data", "data/changed", "deleted", "deleted/deep", "deleted/deep/file", "deleted/empty",
        "deleted/link", "new\nline", "was-file"]
    assert describe_tree(before / "was-file") == old_tree["was-file"]
    assert (describe_tree(upload.get_before(commit_id, "game/data/changed"))
            == old_tree["data"][2]["changed"])
    assert read_texts(upload.get_before(commit_id, "game/deleted/deep")) == {"file": "old"}
    assert read_texts(upload.get_before(commit_id, "")) == {
        f"game/{path}": text for path, text in read_texts(before).items()}


def test_every_version_of_a_file_is_retained_without_the_state_directory(office, upload):
    backup, commit_ids = back_up_state(office), []
    for index in range(4):
        upload.source.write_text(str(index))
        commit_ids.append(upload.run()["commit_id"])
    restart_node(office, backup)
    assert [upload.get_before(commit_id).read_text() for commit_id in commit_ids[1:]] == list("012")


def test_get_before_fails_for_an_unknown_commit_or_an_untouched_path(home, upload, tmp_path):
    commit_id = displace_secret(upload)
    write_texts(tmp_path / "copy", {"saves": "saves"})
    for wrong_id, path in [(commit_id[::-1], "game"), ("..", ""), (f"../{commit_id}", "game"),
                           (commit_id, "other"), (commit_id, "game/../.."), (commit_id, "..")]:
        assert home.run("get", "--delete", f"--before={wrong_id}", f"london:builds/{path}",
                        tmp_path / "copy", expected_code=None).returncode in (1, 2)
    assert read_texts(tmp_path / "copy") == {"saves": "saves"}


def test_transfers_of_a_whole_share_leave_its_retained_data_alone(share, upload, download):
    commit_id = displace_secret(upload)
    download.run("", "game")
    assert list_files(download.destination) == [download.destination / "game/asset"]
    (upload.source_directory / "empty").mkdir()
    (share / "root").symlink_to(".")
    upload.run("empty", "root", options=["--delete", "--allow-empty-source"])
    assert list_paths(upload.destination_directory) == []
    assert read_texts(upload.get_before(commit_id)) == {"asset": SECRET}


def test_retained_data_needs_the_permission_to_read(office, home, upload, tmp_path):
    commit_id = displace_secret(upload)
    update_share(office, allow_write=[])
    assert read_texts(upload.get_before(commit_id)) == {"asset": SECRET}
    update_share(office, allow=["group:finance"], allow_write=["group:artists"])
    for arguments in (["history", "london:builds/game"],
                      ["get", "--before", commit_id, "london:builds/game", tmp_path / "copy"]):
        assert "denied" in home.run(*arguments, expected_code=1).stderr
    assert not (tmp_path / "copy").exists()


def test_share_inside_another_does_not_serve_the_outer_shares_retained_data(office, home, share,
                                                                            upload, tmp_path):
    commit_id = displace_secret(upload)
    (share / "public").mkdir()
    office.config["share"].append({"name": "public", "path": f"{share}/public", "allow": ["*"]})
    update_share(office, allow=["group:finance"])
    assert commit_id not in home.run("history", "london:public").stdout
    for path in ("", "game", "../game"):
        home.run("get", "--before", commit_id, f"london:public/{path}", tmp_path / "copy",
                 expected_code=1)


def test_no_path_or_symlink_reaches_retained_data(home, share, upload, tmp_path):
    commit_id = displace_secret(upload)
    [retained_file] = find_files(share, SECRET)
    reserved_name, *rest = retained_file.relative_to(share).parts
    (share / "link").symlink_to(reserved_name)
    for name in (reserved_name, "link", f"game/../{reserved_name}"):
        path = "london:builds/" + "/".join([name, *rest])
        for arguments in (["get", path, tmp_path / "copy"], ["ls", f"london:builds/{name}/"],
                          ["put", "--force", upload.source / "asset", path],
                          ["put", "--delete", upload.source, f"london:builds/{name}"]):
            assert home.run(*arguments, expected_code=None).returncode in (1, 2), arguments
    assert not (tmp_path / "copy").exists()
    assert RESERVED_PREFIX not in home.run("ls", "london:builds").stdout.replace(
        f"-> {reserved_name}", "")
    assert read_texts(upload.get_before(commit_id)) == {"asset": SECRET}


def test_source_cannot_plant_a_reserved_name(transfer):
    write_texts(transfer.source, {"asset": "asset", f"data/{RESERVED_PREFIX}x/file": "planted"})
    transfer.run()
    assert find_files(transfer.destination_directory, "planted") == []


def test_retained_file_of_a_private_directory_stays_private(share, upload):
    upload.destination.mkdir(0o700)
    displace_secret(upload)
    assert [is_public(path, share) for path in find_files(share, SECRET)] == [False]


def test_retained_data_is_deleted_when_it_expires(office, home, share, upload, tmp_path):
    commit_id = displace_secret(upload)
    update_share(office, retention_days=1 / 86400)
    wait_until(lambda: upload.list_commits() == [], "the commit has expired")
    home.run("get", "--before", commit_id, "london:builds/game", tmp_path / "copy", expected_code=1)
    upload.run("game", "other")
    wait_until(lambda: not find_files(share, SECRET), "the retained file is deleted")
    assert read_texts(upload.destination) == {"asset": "new"}


@pytest.mark.parametrize("value", [-1, "7"])
def test_invalid_retention_period_is_a_configuration_error(office, tmp_path, value):
    add_share(office, tmp_path / "share", retention_days=value)
    office.write_config()
    assert "retention_days" in office.run("config", "check", expected_code=2).stderr


def test_get_keeps_nothing_of_what_it_has_replaced(download):
    write_texts(download.destination, {"asset": "old", "extra": "old"})
    write_texts(download.source, {"asset": "new"})
    download.run(options=["--delete"])
    assert list_files(download.destination_directory) == [download.destination / "asset"]


@requires_loop_devices
@pytest.mark.parametrize("is_restored", [False, True])
def test_full_disk_fails_a_put_until_the_retention_is_lowered(cluster, office, home, tmp_path,
                                                              is_restored):
    with create_ext4_disk(tmp_path, "64M") as disk:
        upload = Transfer("put", home, add_share(office, disk), tmp_path / "local")
        cluster.start()
        contents, commit_ids = [], []
        while shutil.disk_usage(disk).free > 8_500_000:
            contents.append(write_random_file(upload.source, 8_000_000).read_bytes())
            commit_ids.append(upload.run()["commit_id"])
        if is_restored:
            subprocess.run(["sh", "-c", "tar -c --remove-files -f ../backup game .vantage-* && "
                            "tar -x -f ../backup && rm ../backup"], cwd=disk, check=True)
        write_random_file(upload.source, 12_000_000)
        error = upload.run_failing()
        assert "No space left on device" in error and "retention_days" in error
        assert len(commit_ids) >= 3 and upload.destination.read_bytes() == contents[-1]
        assert all(upload.get_before(commit_id).read_bytes() == content
                   for commit_id, content in zip(commit_ids[1:], contents))
        update_share(office, retention_days=0)
        upload.run()
        assert upload.destination.read_bytes() == upload.source.read_bytes()


@requires_loop_devices
@pytest.mark.parametrize("paths, step_size", [
    pytest.param([f"a/b/c/d/{index}/asset" for index in range(3)], 8192, id="directories"),
    pytest.param([f"{index:0200}" for index in range(500)], 65536, id="names")])
def test_put_on_an_almost_full_disk_retains_everything_or_changes_nothing(
        cluster, office, home, tmp_path, paths, step_size):
    with create_ext4_disk(tmp_path) as disk:
        upload = Transfer("put", home, add_share(office, disk), tmp_path / "local")
        cluster.start()
        old_texts = dict.fromkeys(paths, "old")
        write_texts(upload.destination, old_texts)
        write_texts(upload.source, dict.fromkeys(paths[:3], "new"))
        fill_disk(filler := disk / "filler")
        for attempt_count in itertools.count(1):
            result = home.run(*upload.get_arguments(), "--delete", expected_code=None)
            if result.returncode == 0:
                break
            assert "No space left" in result.stderr and "outcome_unknown" not in result.stderr
            assert read_texts(upload.destination) == old_texts
            for partial_data in upload.destination.glob(f"{RESERVED_PREFIX}*"):
                shutil.rmtree(partial_data)
            os.truncate(filler, filler.stat().st_size - step_size)
        assert attempt_count > 1
        assert read_texts(upload.get_before(upload.list_commits()[0]["id"])) == old_texts


@requires_loop_devices
@requires_strace
def test_interrupted_commit_expires_on_a_full_disk(cluster, office, home, tmp_path):
    with create_ext4_disk(tmp_path) as disk:
        upload = Transfer("put", home, add_share(office, disk), tmp_path / "local")
        cluster.start()
        interrupt_update(office, upload)
        fill_disk(disk / "filler")
        office.config["share"][0]["retention_days"] = 0
        office.start(waits_until_ready=False)
        wait_until(lambda: shutil.disk_usage(disk).free >= 16 * 4096, "the old files are deleted")
        assert set(read_texts(upload.destination)) == set(make_texts("new"))


@requires_loop_devices
def test_full_disk_deletes_abandoned_partial_data_before_retained_data(cluster, office, home,
                                                                       tmp_path):
    with mount_tmpfs(tmp_path / "disk", "16M") as disk:
        upload = Transfer("put", home, add_share(office, disk), tmp_path / "local")
        cluster.start()
        write_random_file(upload.destination, 4_000_000)
        upload.source.write_text("new")
        commit_id = upload.run()["commit_id"]
        for name, size in [("large", 20_000_000), ("small", 2_000_000)]:
            write_random_file(upload.source_directory / name, size)
        assert "No space left on device" in upload.run_failing("large", "large")
        upload.run("small", "small")
        assert upload.get_before(commit_id).stat().st_size == 4_000_000


def test_get_deletes_the_copy_of_a_history_that_retains_nothing(home, share, download, tmp_path):
    home.run("put", write_texts(tmp_path / "new", {"a": "1"}), "london:builds/game")
    write_texts(download.destination, {"a": "0"})
    subprocess.run(["cp", "-a", share, download.destination / "backup"], check=True)
    download.run(options=["--delete"])
    assert os.listdir(download.destination) == ["a"]
