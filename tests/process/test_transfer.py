"""`vantage get` and `vantage put`: results, interruptions and refusals."""

import os
import pty
import re
import signal
import stat
import subprocess

import pytest
from cluster import TIMEOUT, VANTAGE
from emulation import make_node, make_path, make_scenario, requires_emulator
from shares import (LARGE_SIZE, WITHOUT_CAPABILITIES, describe_tree, is_public, list_paths,
                    overwrite_bytes, read_texts, update_share, write_random_file, write_texts)

from bench.mesh import Mesh
from bench.network import EmulatedNetwork


def write_varied_tree(root):
    for index, size in enumerate([0, 1, 65_536, 131_072, 131_073, 3_000_000]):
        path = write_random_file(root / f"level-{index % 2}" / "deep" / f"file-{size}", size)
        path.chmod([0o644, 0o400, 0o755][index % 3])
        os.utime(path, ns=(0, index * 10**17 - 123_456_789))
    for name in ["x" * 255, "new\nline", "-ü \x1b[0m", os.fsdecode(b"\x87\xc5")]:
        write_random_file(root / name, 10)
    (root / "empty").mkdir(0o750)
    (root / "level-0/link").symlink_to("../level-1/deep")
    (root / "dangling").symlink_to("missing")
    (root / "level-1/deep").chmod(0o555)


@pytest.mark.parametrize("size", [0, 65_537])
def test_file_is_copied_once(transfer, size):
    write_random_file(transfer.source, size).chmod(0o640)
    assert transfer.run()["transferred_bytes"] == size
    transfer.assert_copied()
    inode = transfer.destination.stat().st_ino
    assert transfer.run()["unchanged_file_count"] == 1
    assert transfer.destination.stat().st_ino == inode


def test_tree_is_copied_and_a_rerun_sends_only_changes(transfer):
    write_varied_tree(transfer.source)
    assert transfer.run()["file_count"] == 10
    transfer.assert_copied()

    write_random_file(transfer.source / "new\nline", 11)
    (transfer.source / "level-0/deep/file-0").chmod(0o600)
    summary = transfer.run()
    assert (summary["unchanged_file_count"], summary["transferred_bytes"]) == (9, 11)
    transfer.assert_copied()


def test_tree_with_more_entries_than_the_window_is_copied(transfer):
    for index in range(17_000):
        write_random_file(transfer.source / str(index % 50) / str(index), index % 30)
    assert transfer.run()["file_count"] == 17_000
    transfer.assert_copied()


def test_destination_with_a_final_slash_is_a_directory(transfer):
    write_random_file(transfer.source / "asset", 100)
    transfer.run("game/", "new/incoming/")
    transfer.run("game/asset", "new")
    assert sorted(os.listdir(transfer.destination_directory / "new")) == ["asset", "incoming"]
    assert (describe_tree(transfer.destination_directory / "new/incoming/game")
            == describe_tree(transfer.source))


def test_rerun_resumes_after_the_command_was_killed(transfer):
    write_random_file(transfer.source, LARGE_SIZE)
    previous_version = describe_tree(write_random_file(transfer.destination, 100))
    with transfer.start_paused(LARGE_SIZE // 2, "--quiet"):
        transfer.wait_for_partial_file(LARGE_SIZE // 3)
    assert describe_tree(transfer.destination) == previous_version
    assert transfer.run()["transferred_bytes"] < LARGE_SIZE * 0.75
    transfer.assert_copied()


@pytest.mark.parametrize("stopped_node", ["office", "home"])
def test_transfer_resumes_by_itself_after_a_daemon_was_killed(transfer, stopped_node, request):
    write_random_file(transfer.source, LARGE_SIZE * 2)
    node = request.getfixturevalue(stopped_node)
    with transfer.start_paused(LARGE_SIZE // 2) as command:
        with transfer.wait_for_partial_file().open() as partial_file:
            node.stop(signal.SIGKILL)
            node.start()
            assert "interrupted, will resume" in command.finish()[1]
            assert os.path.samestat(os.fstat(partial_file.fileno()), transfer.destination.stat())
    transfer.assert_copied()


@pytest.mark.parametrize("byte_count", [0, 100, 100_000])
def test_transfer_exits_with_1_if_its_daemon_stays_down(transfer, home, byte_count):
    write_random_file(transfer.source, LARGE_SIZE)
    with transfer.start_paused(byte_count, "--retry-timeout", "0") as command:
        home.stop(signal.SIGKILL)
        assert "daemon" in command.finish(expected_code=1)[1]


def test_corrupt_part_of_a_partial_file_is_sent_again(transfer):
    write_random_file(transfer.source, LARGE_SIZE)
    with transfer.start_paused(LARGE_SIZE // 2, "--quiet"):
        partial_file = transfer.wait_for_partial_file(LARGE_SIZE // 3)
    overwrite_bytes(partial_file, 0, b"corrupt!")
    assert transfer.run()["transferred_bytes"] < LARGE_SIZE * 0.75
    transfer.assert_copied()


def test_source_that_changes_midway_is_an_error(transfer):
    write_random_file(transfer.source, LARGE_SIZE * 2)
    with transfer.start_paused(1_000_000, "--quiet") as command:
        overwrite_bytes(transfer.source, LARGE_SIZE * 2 - 7, b"changed")
        assert "changed during the transfer" in command.finish(expected_code=1)[1]
    assert not transfer.destination.exists()
    transfer.run()
    transfer.assert_copied()


@pytest.mark.parametrize("path", ["../outside/secret", "link/secret", "absolute/secret"])
def test_path_cannot_leave_the_share(home, share, tmp_path, path):
    secret = write_random_file(tmp_path / "outside/secret", 10)
    (share / "link").symlink_to("../outside")
    (share / "absolute").symlink_to(secret.parent)
    outside = describe_tree(secret.parent)
    for arguments in [("get", f"london:builds/{path}", tmp_path / "copy"),
                      ("put", home.config_path, f"london:builds/{path}"),
                      ("put", home.config_path, f"london:builds/{path}-directory/")]:
        assert re.search("denied: .* leaves", home.run(*arguments, expected_code=1).stderr)
    assert not (tmp_path / "copy").exists()
    assert describe_tree(secret.parent) == outside


def test_symlink_within_the_share_is_a_valid_source(home, share, tmp_path):
    write_random_file(share / "game-1042/asset", 10)
    (share / "latest").symlink_to("game-1042")
    home.run("get", "london:builds//latest", ".", cwd=tmp_path)
    assert describe_tree(tmp_path / "latest") == describe_tree(share / "game-1042")


def test_tree_with_an_escaping_symlink_or_a_fifo_is_refused(transfer):
    transfer.source.mkdir()
    (transfer.source / "link").symlink_to("../outside")
    assert 'symlink "link" can leave' in transfer.run_failing()
    (transfer.source / "link").unlink()
    os.mkfifo(transfer.source / "fifo")
    assert "not a regular file" in transfer.run_failing()
    assert "not a regular file" in transfer.run_failing("game/fifo")


def test_symlink_at_the_destination_is_not_followed(transfer, tmp_path):
    write_random_file(transfer.source / "directory/asset", 10)
    (tmp_path / "outside").mkdir()
    transfer.destination.mkdir()
    (transfer.destination / "directory").symlink_to(tmp_path / "outside")
    assert "is a symlink" in transfer.run_failing()
    assert not os.listdir(tmp_path / "outside")


@pytest.mark.parametrize("create", [os.mkfifo, lambda path: path.symlink_to("target")])
def test_file_does_not_replace_a_special_file_or_a_symlink(transfer, create):
    write_random_file(transfer.source, 10)
    create(transfer.destination)
    mode = transfer.destination.lstat().st_mode
    assert "not a regular file" in transfer.run_failing()
    assert transfer.destination.lstat().st_mode == mode


@pytest.mark.parametrize("mode", [0o700, 0o1777])
def test_existing_destination_directory_keeps_its_permissions(transfer, mode):
    write_random_file(transfer.source / "asset", 10).parent.chmod(0o755)
    transfer.destination.mkdir()
    transfer.destination.chmod(mode)
    transfer.run()
    assert stat.S_IMODE(transfer.destination.stat().st_mode) == mode


def test_private_tree_is_private_while_it_is_received_and_after_a_resume(transfer):
    write_random_file(transfer.source / "asset", LARGE_SIZE).parent.chmod(0o700)
    with transfer.start_staging():
        assert not is_public(transfer.wait_for_partial_file(), transfer.destination_directory)
    transfer.run()
    transfer.assert_copied()


def test_access_lists_apply_after_a_reload(office, home, share, tmp_path):
    asset = write_random_file(share / "asset", 10)
    update_share(office, allow_write=[])
    home.run("get", "london:builds/asset", tmp_path / "copy")
    assert "denied" in home.run("put", asset, "london:builds/new", expected_code=1).stderr
    update_share(office, allow=["group:finance"])
    assert "denied" in home.run("get", "london:builds/asset", tmp_path, expected_code=1).stderr
    assert os.listdir(share) == ["asset"]


def test_wrong_names_fail_without_a_retry(home, share, tmp_path):
    for source, code, message in [
            ("london:builds/missing", 1, 'cannot open "builds/missing": No such file'),
            ("london:other/file", 1, 'share "other" does not exist'),
            ("nowhere:builds/file", 1, "unknown_node"), ("london", 2, "NODE:SHARE/PATH")]:
        assert message in home.run("get", source, tmp_path / "copy", expected_code=code).stderr
    assert not (tmp_path / "copy").exists()


@requires_emulator
def test_get_shows_its_progress_and_resumes_after_an_outage(tmp_path):
    source = write_random_file(tmp_path / "share/game", 6_000_000)
    scenario = make_scenario(tmp_path, make_node("home", down_mbit=10),
                             make_node("office", "office"), make_path("home", "office", 20))
    with EmulatedNetwork(scenario, tmp_path) as network:
        mesh = Mesh(network)
        mesh.add_table("office", "[[share]]", name="builds", path=str(source.parent), allow=["*"])
        mesh.add_table("home", "[limits]", stall_timeout_s=4)
        mesh.start()
        terminal, command_terminal = pty.openpty()
        with (open(terminal, newline="\r") as lines,
              subprocess.Popen(["timeout", str(2 * TIMEOUT), VANTAGE, "get", "office:builds/game",
                                tmp_path, "--config", mesh.get_config_file("home")],
                               stderr=command_terminal, stdout=subprocess.PIPE) as process):
            os.close(command_terminal)
            bar = r"\[#+-+\] +\d+% [\d.]+ MB of 6.0 MB  [\d.]+ .B/s  \d+:\d\d left  direct"
            assert any(re.match(bar, line) for line in lines)
            network.inject_event("isolate", node="home")
            assert any("waiting to resume" in line for line in lines)
            network.inject_event("heal", node="home")
            assert b"transferred 6.0 MB" in process.stdout.read()
    assert describe_tree(tmp_path / "game") == describe_tree(source)


def test_reload_ends_a_transfer_that_it_no_longer_allows(transfer, office):
    write_random_file(transfer.source, 2 * LARGE_SIZE)
    with transfer.start_staging() as command:
        key = "allow" if transfer.operation == "get" else "allow_write"
        update_share(office, **{key: ["group:finance"]})
        assert "denied" in command.finish(expected_code=1)[1]
    assert not transfer.destination.exists()


def test_absolute_paths_need_no_access_to_the_working_directory(home, share, tmp_path):
    write_texts(share, {"asset": "asset"})
    (tmp_path / "private").mkdir()
    home.run("get", "london:builds/asset", tmp_path / "copy", cwd=tmp_path / "private",
             wrapper=[*WITHOUT_CAPABILITIES, "sh", "-c", 'chmod 0 . && exec "$@"', "sh"])
    assert (tmp_path / "copy").read_text() == "asset"


def test_download_into_a_deleted_directory_fails_without_waiting(home, share, tmp_path):
    write_texts(share, {"note": "note"})
    directory = tmp_path / "deleted"
    directory.mkdir()
    stderr = home.run("get", "--retry-timeout=0", "london:builds/note", ".", expected_code=1,
                      wrapper=["sh", "-c", 'cd "$0" && rmdir "$0" && exec "$@"', directory]).stderr
    assert "No such file or directory" in stderr


def test_dry_run_reports_the_changes_and_makes_none(transfer):
    write_texts(transfer.source, {"same": "same", "changed": "new", "data/new": "new"})
    old_texts = {"same": "same", "changed": "old", "extra": "old"}
    write_texts(transfer.destination, old_texts)
    summary = transfer.run(options=["--dry-run", "--delete"])
    assert (summary["unchanged_file_count"], summary["extra_paths"]) == (1, ["extra"])
    transfer.run("game", "new/game", options=["--dry-run"])
    assert read_texts(transfer.destination) == old_texts
    assert list_paths(transfer.destination_directory) == [
        "game", "game/changed", "game/extra", "game/same"]
