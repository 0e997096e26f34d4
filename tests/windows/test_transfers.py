"""`get`, `put` and mirrors of a Windows home."""

import json
import os
import subprocess

import pytest
from cluster import TIMEOUT, wait_until
from disks import mount_tmpfs
from shares import (list_files, list_paths, overwrite_bytes, read_texts, write_build,
                    write_random_file, write_texts)
from wine import PROGRAM

TEXTS = {"readme.txt": "line\nline\n\x1a", "empty": "", "Maps/größe 🎨.map": "map",
         "/".join(["a-long-directory-name"] * 15) + "/beyond-260-characters": "deep"}


def transfer(home, *arguments, **options):
    return json.loads(home.run(*arguments, "--json", **options).stdout)


def assert_equal_trees(actual, expected):
    assert read_texts(actual) == read_texts(expected)
    assert sorted(str(path.relative_to(actual)) for path in actual.rglob("*")) \
        == list_paths(expected)


def test_get_creates_and_updates_a_tree(home, source, local_directory):
    write_texts(source, TEXTS)
    large_file = write_random_file(source / "large", 5_000_000)
    os.utime(large_file, ns=(0, 1_600_000_000_123_456_700))
    copy = local_directory / "new/game"
    arguments = ["get", f"london:builds/{source.name}", home.wine.format_path(copy)]

    transfer(home, *arguments)

    assert_equal_trees(copy, source)
    assert (copy / "large").stat().st_mtime_ns == large_file.stat().st_mtime_ns
    assert transfer(home, *arguments)["transferred_bytes"] == 0

    overwrite_bytes(large_file, 1_000_000, b"patch")
    (source / "readme.txt").rename(source / "README.txt")
    (source / "empty").unlink()
    write_texts(source, {"empty/now-a-directory": "new"})
    write_texts(copy, {"extra/file": "extra"})
    (copy / "extra/file").chmod(0o444)

    assert transfer(home, *arguments, "--delete")["transferred_bytes"] < 500_000
    assert_equal_trees(copy, source)


def test_put_has_the_version_of_a_get_and_respects_preconditions(home, source, local_directory):
    write_texts(local_directory / "art", TEXTS)
    remote = f"london:builds/{source.name}/art"

    version = transfer(home, "put", r".\art", remote, cwd=local_directory)["version"]

    assert_equal_trees(source / "art", local_directory / "art")
    assert transfer(home, "get", remote, "copy", cwd=local_directory)["version"] == version
    assert "conflict" in home.run("put", "--if-absent", "art", remote, cwd=local_directory,
                                  expected_code=1).stderr


def test_put_keeps_the_modes_of_existing_entries(home, source, local_directory):
    modes = {"bin/render.sh": 0o755, "contract": 0o600, "approved": 0o444, "bin": 0o555}
    texts = {"bin/render.sh": "old", "contract": "old", "approved": "old"}
    write_texts(source, texts)
    for path, mode in modes.items():
        (source / path).chmod(mode)
    write_texts(local_directory / "art", texts | {"contract": "edit", "created": "new"})

    transfer(home, "put", "art", f"london:builds/{source.name}", cwd=local_directory)

    assert_equal_trees(source, local_directory / "art")
    modes["created"] = 0o644
    assert {path: (source / path).stat().st_mode & 0o777 for path in modes} == modes


def test_lone_file_goes_into_a_directory(home, source, local_directory):
    for text in ("first", "second"):
        write_texts(source, {"notes": text})
        transfer(home, "get", f"london:builds/{source.name}/notes",
                 home.wine.format_path(local_directory) + "\\")
        assert_equal_trees(local_directory, source)


@pytest.mark.parametrize("name", [r"..\escape", "C:escape", "good:stream", "nul.txt", "good.",
                                  "good ", "PROGRA~1", "\udcff"], ids=ascii)
def test_misread_name_changes_nothing_until_it_is_excluded(home, source, local_directory, name):
    write_texts(source, {"good": "new", name: "bad"})
    copy = write_texts(local_directory / "game", {"good": "old"})
    arguments = ["get", f"london:builds/{source.name}", home.wine.format_path(copy)]

    assert "exclude or rename" in home.run(*arguments, expected_code=1).stderr

    assert read_texts(local_directory) == {"game/good": "old"}
    transfer(home, *arguments, "--exclude", "good?*", "--exclude", "[!g]*")
    assert read_texts(local_directory) == {"game/good": "new"}


def test_case_collision_and_symlink_are_refused(home, source, local_directory):
    write_texts(source, {"collision/maps/Level": "first", "collision/maps/level": "second",
                         "link/target": "text"})
    (source / "link/alias").symlink_to("target")
    texts = {"collision/maps/level": "old"}
    write_texts(local_directory, texts)

    for name, destination, expected_error in (("collision", "collision", "are one name"),
                                              ("collision", "new", "are one name"),
                                              ("link", "new", "symlinks")):
        assert expected_error in home.run("get", f"london:builds/{source.name}/{name}", destination,
                                          cwd=local_directory, expected_code=1).stderr
    assert read_texts(local_directory) == texts


@pytest.mark.parametrize("path", [r"..\escape", r"..\escape/file", "good./file", "file:stream",
                                  "CON"])
def test_source_with_a_misread_name_is_refused(home, source, local_directory, path):
    write_texts(source, {path: "bad"})
    for name in ("escape", "inner/good"):
        (local_directory / name).mkdir(parents=True)

    home.run("get", f"london:builds/{source.name}/{path.removesuffix('/file')}", ".",
             cwd=local_directory / "inner", expected_code=1)

    assert list_paths(local_directory) == ["escape", "inner", "inner/good"]


def test_get_fetches_from_a_linux_peer(cluster, home, source, local_directory, tmp_path):
    write_build(source)
    peer = cluster.add_node("home-18", "home", ["--group", "artists"])
    peer.start()
    peer.run("get", f"london:builds/{source.name}", tmp_path / "copy",
             env={"XDG_CACHE_HOME": str(tmp_path)})

    summary = transfer(home, "get", f"london:builds/{source.name}", "copy", cwd=local_directory)

    assert summary["peer_bytes"] > 0
    assert_equal_trees(local_directory / "copy", source)
    peer.stop()
    cluster.nodes.remove(peer)


@pytest.fixture
def directory_with_unique_ids(local_directory):
    """Like NTFS, and unlike ext4, tmpfs does not give a removed directory's ID to a new one."""
    with mount_tmpfs(local_directory / "disk", 16 << 20) as path:
        yield path


def test_overlapping_gets_leave_one_whole_version(home, source, directory_with_unique_ids):
    local_directory = directory_with_unique_ids
    versions = [write_texts(source / str(version), {f"{index % 5}/{index}": str(version)
                                                    for index in range(10)})
                for version in range(4)]
    processes = [home.wine.start(PROGRAM, "get", f"london:builds/{source.name}/{version.name}",
                                 "game", "--force", "--quiet", cwd=local_directory)
                 for version in versions]
    try:
        assert [process.wait(2 * TIMEOUT) for process in processes] == [0] * len(versions)
    finally:
        for process in processes:
            process.kill()

    assert read_texts(local_directory / "game") in map(read_texts, versions)


def test_killed_get_resumes(home, source, local_directory):
    write_build(source)
    copy = local_directory / "game"
    arguments = ["get", f"london:builds/{source.name}", home.wine.format_path(copy)]
    with home.wine.start(PROGRAM, *arguments, "--max-rate-mbit", 20,
                         stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: len(list_files(copy)) > 8, "some files are staged")
        finally:
            process.kill()
    assert read_texts(copy) == {}

    summary = transfer(home, *arguments)

    assert summary["transferred_bytes"] < summary["total_bytes"]
    assert_equal_trees(copy, source)


def test_mirror_follows_its_source_and_reports_a_misread_name(home, source, local_directory):
    def wait_for_state(state):
        return wait_until(lambda: (mirror := home.get_status()["mirrors"][0])["state"] == state
                          and mirror, f"the mirror is {state}")

    write_texts(source, TEXTS)
    copy = local_directory / "latest"
    home.config["mirror"] = [{"from": f"london:builds/{source.name}", "delete": True,
                              "path": home.wine.format_path(copy)}]
    home.reload()
    wait_for_state("current")
    assert_equal_trees(copy, source)

    write_texts(source, {"aux.h": "header"})
    assert "aux.h" in wait_for_state("failed")["problem"]

    (source / "aux.h").rename(source / "auxiliary.h")
    wait_until((copy / "auxiliary.h").exists, "the mirror has the new file")
    wait_for_state("current")
    assert_equal_trees(copy, source)


def test_get_goes_inside_the_working_directory_of_a_drive(home, source, local_directory):
    write_texts(source, {"asset": "asset"})
    write_texts(local_directory, {"notes": "notes"})
    home.run("get", "--delete", f"london:builds/{source.name}", "C:.", cwd=local_directory)
    assert read_texts(local_directory) == {"notes": "notes", f"{source.name}/asset": "asset"}


def test_exclude_pattern_with_a_backslash_is_refused(home, source, local_directory):
    write_texts(source, {"asset": "asset"})
    write_texts(local_directory, {"saves/slot": "slot"})
    assert "has a backslash" in home.run(
        "get", "--delete", r"--exclude=\saves", f"london:builds/{source.name}",
        home.wine.format_path(local_directory), expected_code=2).stderr
    assert read_texts(local_directory) == {"saves/slot": "slot"}


def test_mirrors_may_not_overlap_in_another_case(home, source, local_directory):
    (local_directory / "game").mkdir()
    home.config["mirror"] = [
        {"from": f"london:builds/{source.name}",
         "path": home.wine.format_path(local_directory / name)} for name in ("game", "GAME")]
    home.write_config()
    assert "overlaps the mirror" in home.run("config", "check", expected_code=2).stderr
