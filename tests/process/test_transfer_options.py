"""`any:`, --reuse, --max-rate-mbit and `vantage transfers`."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

import pytest
from cluster import wait_until
from disks import create_disk, requires_loop_devices
from shares import (LARGE_SIZE, ThrottledCommand, Transfer, add_share, describe_tree, list_files,
                    overwrite_bytes, read_texts, write_build, write_random_file, write_texts)


def list_transfers(node):
    return json.loads(node.run("transfers", "--json").stdout)["transfers"]


@pytest.fixture
def offices(cluster, office, home, tmp_path):
    """Two offices with the share "builds" in a directory of their name, and one without it."""
    nodes = {"london": office, "paris": cluster.add_node("paris", "office")}
    for name, node in nodes.items():
        write_texts(add_share(node, tmp_path / name), {f"only-{name}": name})
    cluster.add_node("rome", "office")
    cluster.start()
    for name in nodes:
        wait_until(lambda: home.run("ls", f"any:builds/only-{name}",
                                    expected_code=None).returncode == 0, f"the home knows {name}")
    return nodes


def test_any_finds_the_office_that_has_the_path(home, offices, tmp_path):
    for name in offices:
        home.run("get", f"any:builds/only-{name}", tmp_path / "copy")
        assert (tmp_path / "copy").read_text() == name
    assert "No such file" in home.run("get", "any:builds/x", tmp_path / "x", expected_code=1).stderr
    assert "no known office" in home.run("ls", "any:other", expected_code=1).stderr
    assert "one node" in home.run("put", tmp_path / "copy", "any:builds/", expected_code=2).stderr


@pytest.mark.parametrize("has_same_version", [True, False])
def test_any_continues_at_another_office_with_one_version(home, offices, tmp_path,
                                                          has_same_version):
    # The name behind `latest` differs, as when one office mirrors only that.
    write_build(tmp_path / "london/1")
    (tmp_path / "london/latest").symlink_to("1")
    shutil.copytree(tmp_path / "london/1", tmp_path / "paris/latest")
    if not has_same_version:
        for path in list_files(tmp_path / "paris/latest"):
            overwrite_bytes(path, 0, b"another version")
    arguments = ["get", "--json", "--max-rate-mbit=40", "any:builds/latest", tmp_path / "copy"]
    with contextlib.closing(ThrottledCommand(home, arguments)) as command:
        command.advance(LARGE_SIZE // 3)
        [first] = [name for name, node in offices.items() if list_transfers(node)]
        offices.pop(first).stop(signal.SIGKILL)
        summary = json.loads(command.finish()[0])
    [other] = offices
    assert read_texts(tmp_path / "copy") == read_texts(tmp_path / other / "latest")
    assert list_transfers(home)[0]["member"] == other
    if has_same_version:
        assert summary["transferred_bytes"] < 1.1 * LARGE_SIZE


def test_reuse_sends_only_changes_and_shares_no_file(download, tmp_path):
    old = write_build(tmp_path / "old")
    write_random_file(old / "small", 100)
    shutil.copytree(old, download.source)
    expected_old = describe_tree(old)
    (download.source / "0").rename(download.source / "renamed")
    overwrite_bytes(download.source / "1", 400_000, b"edit")
    (download.source / "2").write_bytes(b"insertion" + (old / "2").read_bytes())
    write_random_file(download.source / "new", 50_000)
    assert download.run(options=["--reuse", old])["transferred_bytes"] < 60_000
    download.assert_copied()
    overwrite_bytes(download.destination / "3", 0, b"edit")
    assert describe_tree(old) == expected_old


def test_reuse_finds_a_lone_file_under_another_name(download, tmp_path):
    shutil.copy(write_random_file(tmp_path / "old/game-1", 1_000_000), download.source)
    overwrite_bytes(download.source, 500_000, b"edit")
    assert download.run(options=["--reuse", tmp_path / "old"])["transferred_bytes"] < 10_000
    download.assert_copied()


def test_reuse_takes_nothing_from_other_content_or_special_files(download, tmp_path):
    old = write_build(tmp_path / "old")
    write_build(download.source)
    for name, create in [("0", os.mkfifo), ("1", os.mkdir)]:
        (old / name).unlink()
        create(old / name)
    assert download.run(options=["--reuse", old])["transferred_bytes"] >= LARGE_SIZE
    download.assert_copied()
    assert "missing" in download.run_failing(options=["--reuse", tmp_path / "missing"])


@requires_loop_devices
def test_reuse_shares_blocks_on_xfs(home, share, tmp_path):
    with create_disk(tmp_path, "xfs", "300M") as disk:
        download = Transfer("get", home, share, disk)
        old = shutil.copytree(write_build(download.source), disk / "old")
        expected_old = read_texts(old)
        overwrite_bytes(download.source / "1", 400_000, b"edit")
        subprocess.run(["sync", "--file-system", disk], check=True)
        free_size = shutil.disk_usage(disk).free
        download.run(options=["--reuse", old])
        download.assert_copied()
        assert free_size - shutil.disk_usage(disk).free < LARGE_SIZE // 4
        assert read_texts(old) == expected_old


def test_rate_limit_holds_at_both_ends_and_is_listed(office, home, transfer):
    write_random_file(transfer.source, 4_000_000)
    start_time = time.monotonic()
    with transfer.start_paused(1, "--max-rate-mbit", "8") as command:
        command.remove_limit()
        for node, role, member in [(office, "share", "home-17"), (home, "command", "london")]:
            [entry] = wait_until(lambda: [entry for entry in list_transfers(node)
                                          if entry["transferred_bytes"] > 0], f"{role} has data")
            # The office may be a window and a chunk ahead of the limit.
            assert entry["transferred_bytes"] < 1e6 * (time.monotonic() - start_time) + 1e6
            assert (entry["role"], entry["operation"], entry["member"], entry["path"]) == (
                role, transfer.operation, member, "builds/game")
        command.finish()
    assert time.monotonic() - start_time > 4
    transfer.assert_copied()


def test_transfers_lists_progress_and_results(office, home, download):
    write_build(download.source)
    with download.start_paused(LARGE_SIZE // 3, "--max-rate-mbit", "100") as command:
        [entry] = list_transfers(office)
        assert entry["state"] == "running" and 25 < entry["percent"] < 100
        assert entry["rate_mbit"] > 0 and entry["remaining_s"] > 0
        command.finish()
    download.run_failing("missing\x1b[0m")
    for node in (office, home):
        wait_until(lambda: [entry["state"] for entry in list_transfers(node)] == ["failed", "ok"],
                   f"{node.name} lists both results")
        text = node.run("transfers").stdout
        assert "100%" in text and "builds/game" in text and "\x1b" not in text


@pytest.mark.parametrize("rate", ["0", "-1", "nan", "1e9", "fast", ""])
def test_bad_rate_is_a_usage_error(home, tmp_path, rate):
    home.write_config()
    result = home.run("get", "--max-rate-mbit", rate, "london:builds", tmp_path, expected_code=2)
    assert "--max-rate-mbit" in result.stderr
