"""Transfers into existing trees: extra entries, --delete, --exclude, permissions, and `ls`."""

import json
import os
import stat
import struct
import subprocess

import pytest
from shares import (LARGE_SIZE, WITHOUT_CAPABILITIES, add_share, describe_tree, list_paths,
                    read_texts, requires_root, update_share, write_random_file, write_texts)

OTHER_USER = 12345
OTHER_GROUP = 23456


def write_files(root, *paths):
    for path in paths:
        write_random_file(root / path, 10)


def test_extra_entries_are_named_and_deleted_only_on_request(transfer, home, tmp_path):
    write_files(transfer.source, "data/asset")
    write_files(transfer.destination, "data/old\x1b", "old-directory/read-only/file")
    (transfer.destination / "old-directory/read-only").chmod(0o555)
    write_files(tmp_path, "outside/file")
    (transfer.destination / "link").symlink_to(tmp_path / "outside")
    extra_paths = ["data/old\x1b", "link", "old-directory/"]
    assert sorted(transfer.run()["extra_paths"]) == extra_paths
    output = home.run(*transfer.get_arguments()).stdout
    assert "kept 3 extra entries" in output and r'"data/old\x1b"' in output
    assert sorted(transfer.run(options=["--delete"])["extra_paths"]) == extra_paths
    transfer.assert_copied()
    assert (tmp_path / "outside/file").exists()


def test_delete_with_a_lone_file_deletes_nothing(transfer):
    write_files(transfer.source, "asset")
    write_files(transfer.destination, "other")
    transfer.run("game/asset", "game/", options=["--delete"])
    assert list_paths(transfer.destination) == ["asset", "other"]


def test_exclude_and_delete_agree_with_rsync(transfer, tmp_path):
    paths = ["a.pdb", "a.txt", "b1.txt", "cache/x", "bin/cache", "bin/a.pdb", "bin/debug/b.pdb",
             "src/bin/c.txt", "src/cache/deep/y", "[x]", ".hidden"]
    write_files(transfer.source, *paths)
    for index, pattern in enumerate([
            "*.pdb", "cache", "cache/", "/cache", "/bin/*.pdb", "bin/**.pdb", "bin/*", "**/cache",
            "cache/***", "?.txt", "[!a]*.txt", "*[[:digit:]].txt", r"\[x\]", "src/**/y", "*",
            "/*/cache", "deep/y", "/**/a.pdb", "**", "- cache", r"slot\1", r"slot\\*",
            "cache/***/", "***/cache", "/***"]):
        copy, expected = transfer.destination_directory / str(index), tmp_path / f"rsync-{index}"
        for root in (copy, expected):
            write_files(root, "old.pdb", "old/cache/z", "old/c.txt", "bin/old.pdb", r"slot\1")
        options = ["--delete", "--exclude", pattern, "--exclude", ".hidden"]
        subprocess.run(["rsync", "-a", *options, f"{transfer.source}/", expected], check=True)
        transfer.run("game", copy.name, options=options)
        assert list_paths(copy) == list_paths(expected), pattern


def test_failed_entries_are_listed_and_the_rest_arrives(unprivileged_transfer):
    transfer = unprivileged_transfer
    write_files(transfer.source, "asset", "lost+found/file", "unreadable", "data/asset")
    for name in ("lost+found", "unreadable"):
        (transfer.source / name).chmod(0)
    (transfer.source / "absolute").symlink_to(transfer.source / "asset")
    write_files(transfer.destination, "lost+found/old", "unreadable", "extra")
    message = transfer.run_failing(options=["--delete"])
    assert "4 entries failed" in message
    assert all(name in message for name in ("lost+found", "unreadable", "absolute", "extra"))
    # What the source could not read is not deleted, nor what that may have replaced.
    expected_paths = ["asset", "data", "data/asset", "lost+found", "lost+found/old", "unreadable"]
    assert list_paths(transfer.destination) == sorted([*expected_paths, "extra"])
    assert "1 entry failed" in transfer.run_failing(
        options=["--delete", "--exclude", "lost+found", "--exclude", "unreadable"])
    assert list_paths(transfer.destination) == expected_paths


def test_entry_of_another_type_is_replaced_only_with_delete(transfer):
    write_files(transfer.source, "asset", "was-file/child", "was-directory")
    write_files(transfer.destination, "was-file", "was-directory/child")
    message = transfer.run_failing()
    assert 'was-file" is a file' in message and 'was-directory" is a directory' in message
    assert list_paths(transfer.destination) == [
        "asset", "was-directory", "was-directory/child", "was-file"]
    transfer.run(options=["--delete"])
    transfer.assert_copied()


def test_excluded_directory_is_not_replaced_by_a_file_or_symlink(transfer):
    write_files(transfer.source, "asset", "saves")
    (transfer.source / "cache").symlink_to("asset")
    write_files(transfer.destination, "saves/slot", "cache/shader")
    message = transfer.run_failing(
        options=["--delete", "--exclude", "saves/", "--exclude", "/cache/***"])
    assert 'saves" is excluded' in message and "2 entries failed" in message
    assert list_paths(transfer.destination) == [
        "asset", "cache", "cache/shader", "saves", "saves/slot"]


def test_deleting_a_symlink_keeps_the_files_of_its_directory(transfer, tmp_path):
    write_files(transfer.source, "asset")
    write_files(tmp_path, "saves/slot")
    transfer.destination.mkdir()
    (transfer.destination / "saves").symlink_to(tmp_path / "saves")
    assert transfer.run(options=["--delete", "--exclude", "saves/"])["extra_paths"] == ["saves"]
    assert (tmp_path / "saves/slot").exists()


def test_new_attributes_do_not_spread_through_hard_links(transfer, tmp_path):
    snapshot = write_random_file(tmp_path / "snapshot", 10)
    expected_snapshot = describe_tree(snapshot)
    for root in (transfer.source, transfer.destination):
        root.mkdir()
    for name, mode in [("program", 0o755), ("secret", 0o600)]:
        (transfer.source / name).write_bytes(snapshot.read_bytes())
        (transfer.source / name).chmod(mode)
        (transfer.destination / name).hardlink_to(snapshot)
    transfer.run()
    transfer.assert_copied()
    assert describe_tree(snapshot) == expected_snapshot


@requires_root
def test_existing_subdirectories_keep_their_permissions_and_setgid_applies(unprivileged_transfer):
    transfer = unprivileged_transfer
    write_files(transfer.source, "private/asset", "shared/asset", "shared/new/asset")
    modes = {"private": 0o700, "shared": 0o2770}
    for name, mode in modes.items():
        (transfer.destination / name).mkdir(parents=True)
        os.chown(transfer.destination / name, -1, OTHER_GROUP)
        (transfer.destination / name).chmod(mode)
    transfer.run()
    assert {name: stat.S_IMODE((transfer.destination / name).stat().st_mode)
            for name in modes} == modes
    assert [path.stat().st_gid for path in transfer.destination.glob("shared/**/*")] == [
        OTHER_GROUP] * 3
    assert (transfer.destination / "shared/new").stat().st_mode & stat.S_ISGID
    assert (transfer.destination / "private/asset").stat().st_gid == os.getegid()


@requires_root
@pytest.mark.parametrize("mode", [0o770, 0o570])
def test_new_tree_keeps_the_setgid_bit_of_a_foreign_group(unprivileged_transfer, mode):
    transfer = unprivileged_transfer
    write_files(transfer.source, "data/asset")
    for directory in (transfer.source, transfer.source / "data"):
        directory.chmod(mode)
    os.chown(transfer.destination_directory, -1, OTHER_GROUP)
    transfer.destination_directory.chmod(0o2775)
    transfer.run()
    assert {path.stat().st_gid for path in transfer.destination.rglob("*")} == {OTHER_GROUP}
    assert stat.S_IMODE((transfer.destination / "data").stat().st_mode) == 0o2770


def test_default_acl_of_an_existing_subdirectory_applies(transfer):
    write_files(transfer.source, "shared/asset", "asset")
    (transfer.destination / "shared").mkdir(parents=True)
    # The kernel's encoding of entries for the owner, one user, the group, the mask and others.
    entries = [struct.pack("<HHi", tag, 7, OTHER_USER if tag == 2 else -1)
               for tag in (1, 2, 4, 16, 32)]
    os.setxattr(transfer.destination / "shared", "system.posix_acl_default",
                struct.pack("<I", 2) + b"".join(entries))
    transfer.run()
    access_acl = "system.posix_acl_access"
    assert entries[1] in os.getxattr(transfer.destination / "shared/asset", access_acl)
    assert access_acl not in os.listxattr(transfer.destination / "asset")


@requires_root
def test_tree_arrives_in_group_writable_directories_of_another_user(unprivileged_transfer):
    transfer = unprivileged_transfer
    write_files(transfer.source, "data/changed", "data/touched", "data/executable")
    transfer.run()
    for path in [transfer.destination, *transfer.destination.rglob("*")]:
        os.chown(path, OTHER_USER, -1)
        if path.is_dir():
            path.chmod(0o2775)
    write_files(transfer.source, "data/changed", "data/new", "new")
    (transfer.source / "data/touched").touch()
    (transfer.source / "data/executable").chmod(0o755)
    transfer.run()
    subprocess.run(["diff", "--recursive", transfer.source, transfer.destination], check=True)
    assert (describe_tree(transfer.destination / "data/executable")
            == describe_tree(transfer.source / "data/executable"))


def test_ls_lists_a_directory_or_a_file(home, office, share):
    write_files(share, "game/asset", "new\nline", os.fsdecode(b"\xf0"), ".vantage-partial-1/data")
    (share / "latest").symlink_to("game")
    entries = json.loads(home.run("ls", "london:builds/", "--json").stdout)["entries"]
    assert [(entry["name"], entry["type"]) for entry in entries] == [
        ("game", "directory"), ("latest", "symlink"), ("new\nline", "file"), ("?", "file")]
    lines = home.run("ls", "london:builds").stdout.splitlines()
    assert [line.split(":")[1][3:] for line in lines] == [
        "game", "latest -> game", r'"new\x0aline"', r'"\xf0"']
    for path in ("latest", "latest/asset"):
        fields = home.run("ls", f"london:builds/{path}").stdout.split()
        assert fields[:3] + fields[5:] == ["-rw-r--r--", "10", "B", "asset"]
    assert "leaves" in home.run("ls", "london:builds/..", expected_code=1).stderr
    update_share(office, allow=["group:finance"])
    assert "denied" in home.run("ls", "london:builds", expected_code=1).stderr


def test_each_transfer_is_logged_with_its_member_path_and_result(home, office, share, tmp_path):
    home.run("put", write_random_file(tmp_path / "asset", 10), "london:builds/incoming/")
    home.run("get", "london:builds/incoming", tmp_path / "copy")
    home.run("get", os.fsdecode(b"london:builds/\n\xf0"), tmp_path / "copy", expected_code=1)
    for text in ['put path="builds/incoming/" source_name="asset" delete=false file_count=1 '
                 "transferred_bytes=10 result=ok",
                 'get path="builds/incoming" file_count=1 transferred_bytes=10 result=ok',
                 r'get path="builds/\x0a\xf0" file_count=0 transferred_bytes=0 result="io_']:
        office.wait_for_log(f"transfer: member=home-17 operation={text}")


def test_directory_that_cannot_be_replaced_keeps_all_its_files(transfer):
    write_files(transfer.source, "data")
    write_files(transfer.destination, "data/asset", "data/slot.sav")
    assert "1 entry failed" in transfer.run_failing(options=["--delete", "--exclude", "*.sav"])
    assert list_paths(transfer.destination) == ["data", "data/asset", "data/slot.sav"]


def test_deepest_allowed_directory_may_have_files(transfer):
    for text in ("created", "replaced"):
        write_texts(transfer.source / ("d/" * 128), {"file": text})
        transfer.run()
        assert read_texts(transfer.destination) == read_texts(transfer.source)
    (transfer.source / ("d/" * 129)).mkdir()
    assert "max_depth=128" in transfer.run_failing()


def test_extra_directory_beyond_the_depth_limit_is_deleted(transfer):
    write_files(transfer.source, "asset")
    write_files(transfer.destination, "d/" * 130 + "file")
    transfer.run(options=["--delete"])
    transfer.assert_copied()


def test_ls_describes_an_unreadable_directory(office, home, tmp_path):
    (add_share(office, tmp_path / "share") / "private").mkdir(0o100)
    office.start(WITHOUT_CAPABILITIES)
    home.start()
    assert home.run("ls", "london:builds").stdout.startswith("d--x------")


def test_empty_option_value_does_not_consume_the_next_option(home, transfer):
    transfer.source.mkdir()
    write_texts(transfer.destination, {"saves": "saved"})
    result = home.run(*transfer.get_arguments(), "--delete", "--exclude=", "--exclude=/saves",
                      expected_code=2)
    assert '"--exclude=" has an empty value' in result.stderr
    assert (transfer.destination / "saves").exists()


@pytest.mark.parametrize("suffix", ["..", ".././"])
def test_parent_of_a_symlink_does_not_replace_another_tree(transfer, suffix):
    write_texts(transfer.source_directory, {"engine/tools/script": "engine", "game/asset": "game"})
    transfer.run()
    (transfer.source / "tools").symlink_to("../engine/tools")
    path = f"game/tools/{suffix}"
    if transfer.operation == "get":
        assert "name the destination" in transfer.run_failing(path, "", options=["--delete"])
    transfer.run(path, "engine" if transfer.operation == "get" else "", options=["--delete"])
    assert os.listdir(transfer.destination) == ["asset"]
    assert transfer.run(f"engine/tools/{suffix}", "")["unchanged_file_count"] == 1


def test_parent_of_a_directory_keeps_the_name_of_a_symlink_above_it(transfer):
    write_texts(transfer.source, {"bin/tool": "tool"})
    (transfer.source_directory / "latest").symlink_to("game")
    transfer.run("latest/bin/..", "")
    assert list_paths(transfer.destination_directory) == [
        "latest", "latest/bin", "latest/bin/tool"]


def test_include_rule_is_a_usage_error(transfer, home):
    write_files(transfer.source, "+ asset")
    result = home.run(*transfer.get_arguments(), "--exclude=+ asset", expected_code=2)
    assert "include rule" in result.stderr
    assert transfer.run(options=["--exclude=- + asset"])["file_count"] == 0


def test_unchanged_read_only_directory_never_becomes_writable(unprivileged_transfer):
    transfer = unprivileged_transfer
    write_texts(transfer.source, dict.fromkeys(["same/a", "written/a", "deleted/a"], "old"))
    for directory in transfer.source.iterdir():
        directory.chmod(0o555)
    transfer.run()
    change_time = (transfer.destination / "same").stat().st_ctime_ns
    write_texts(transfer.source, {"written/a": "new"})
    (transfer.source / "deleted").chmod(0o755)
    (transfer.source / "deleted/a").unlink()
    transfer.run(options=["--delete"])
    transfer.assert_copied()
    assert (transfer.destination / "same").stat().st_ctime_ns == change_time


def test_read_only_root_keeps_its_mode_during_an_update(unprivileged_transfer):
    transfer = unprivileged_transfer
    write_texts(transfer.destination, {"asset": "old"}).chmod(0o555)
    write_random_file(transfer.source / "asset", LARGE_SIZE).parent.chmod(0o555)
    with transfer.start_staging() as command:
        assert transfer.destination.stat().st_mode & 0o777 == 0o555
        command.finish()
    transfer.assert_copied()


@pytest.mark.parametrize("create", [os.mkfifo, lambda path: path.symlink_to("/")])
def test_entry_that_no_transfer_carries_leaves_the_tree_whole(upload, download, create):
    create(write_texts(upload.source, {"asset": "asset"}) / "special")
    assert "1 entry failed" in upload.run_failing()
    download.run()
    assert os.listdir(download.destination) == ["asset"]


@requires_root
def test_lone_file_needs_no_read_permission_for_its_owner(unprivileged_transfer):
    transfer = unprivileged_transfer
    os.chown(write_random_file(transfer.source, 100), 1500, 1500)
    transfer.source.chmod(0o044)
    for _ in range(2):
        transfer.run()
        transfer.assert_copied()


def test_transfer_to_a_linked_copy_does_not_write_the_originals_file(transfer):
    write_texts(transfer.destination, {"asset": "old"})
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    write_texts(transfer.source_directory, {"beta/asset": "beta"})
    with transfer.start_staging() as command:
        subprocess.check_call(["cp", "-al", "game", "beta"], cwd=transfer.destination_directory)
        command.finish()
    transfer.run("beta", "beta")
    transfer.assert_copied()


def test_upload_with_a_failed_entry_leaves_no_readable_mixture(upload, download):
    write_texts(upload.destination, {"data/asset": "old", "data/engine": "old", "docs/a": "old"})
    (write_texts(upload.source, {"data/asset": "new"}) / "data/engine").mkdir()
    assert "1 entry failed" in upload.run_failing()
    write_texts(download.destination, {"docs/a": "older"})
    for path in ("game", "game/data"):
        assert "is incomplete" in download.run_failing(path)
    assert read_texts(download.destination) == {"docs/a": "older"}
    assert download.run("game/docs", "docs")["file_count"] == 1
    write_texts(upload.source_directory, {"other/data/note": "note"})
    upload.run("other", "game")
    assert "is incomplete" in download.run_failing()
    upload.run(options=["--exclude", "engine"])
    download.run()
    assert read_texts(download.destination)["data/asset"] == "new"


def test_read_only_tree_is_created_updated_and_deleted(unprivileged_transfer):
    transfer = unprivileged_transfer
    asset = write_random_file(transfer.source / "data/deep/asset", 10)
    for directory in asset.parents[:3]:
        directory.chmod(0o555)
    for size in (11, 12):
        write_random_file(asset, size)
        transfer.run()
        transfer.assert_copied()
    (transfer.source_directory / "empty").mkdir(0o555)
    transfer.run("empty", options=["--delete", "--allow-empty-source"])
    assert os.listdir(transfer.destination) == []


@requires_root
def test_transfer_into_a_sticky_directory_of_another_user(unprivileged_transfer):
    transfer = unprivileged_transfer
    write_texts(transfer.destination, {"theirs": "theirs"}).chmod(0o1777)
    for path in (transfer.destination, transfer.destination / "theirs"):
        os.chown(path, OTHER_USER, OTHER_GROUP)
    for text in ("first", "second"):
        write_texts(transfer.source, {"file": text, "data/asset": text})
        transfer.run("game/file", "game/")
        transfer.run()
    assert sorted(os.listdir(transfer.destination)) == ["data", "file", "theirs"]
    assert read_texts(transfer.destination)["data/asset"] == "second"


def test_delete_removes_the_partial_data_of_a_lone_file(transfer):
    write_random_file(transfer.source / "asset", LARGE_SIZE)
    with transfer.start_staging(paths=["game/asset", "game/"]):
        pass
    (transfer.source / "asset").unlink()
    transfer.run(options=["--delete"])
    transfer.assert_copied()
