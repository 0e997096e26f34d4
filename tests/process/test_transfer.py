"""`vantage get` and `vantage put`: results, interruptions and refusals."""

import hashlib
import os
import pty
import re
import signal
import stat
import struct
import subprocess

import pytest
import vantage
from cluster import TIMEOUT, VANTAGE, wait_until
from emulation import make_node, make_path, make_scenario, requires_emulator
from shares import (LARGE_SIZE, STAGING_PATTERN, Transfer, describe_tree, overwrite_bytes,
                    wait_for_unlock, write_random_file)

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


@pytest.mark.parametrize("size", [0, 65_536, 65_537])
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


def test_read_only_tree_is_updated_without_privileges(home, share, tmp_path):
    wrapper = ["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []
    asset = write_random_file(share / "game/directory/asset", 10)
    for path in (asset.parent, share / "game"):
        path.chmod(0o555)
    for size in (11, 12):
        write_random_file(asset, size)
        subprocess.run([*wrapper, VANTAGE, "get", "london:builds/game", tmp_path / "game",
                        "--config", home.config_path], check=True, timeout=TIMEOUT)
        assert describe_tree(tmp_path / "game") == describe_tree(share / "game")


def test_second_transfer_to_a_destination_waits_for_the_first(transfer, home):
    write_random_file(transfer.source, LARGE_SIZE)
    with transfer.start_paused(LARGE_SIZE // 2, "--quiet") as command:
        wait_until(lambda: list(transfer.destination_directory.glob(f"{STAGING_PATTERN}/*")),
                   "the first transfer has started")
        second = home.run(*transfer.get_arguments(), "--retry-timeout=1", expected_code=1)
        assert "will resume: overloaded: another transfer is writing" in second.stderr
        command.finish()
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


@pytest.mark.parametrize("byte_count", [0, 1, 100, 100_000])
def test_transfer_exits_with_1_if_its_daemon_stays_down(transfer, home, byte_count):
    write_random_file(transfer.source, LARGE_SIZE)
    with transfer.start_paused(byte_count, "--retry-timeout", "0") as command:
        home.stop(signal.SIGKILL)
        assert "daemon" in command.finish(expected_code=1)[1]


def test_corrupt_part_of_a_partial_file_is_sent_again(transfer):
    write_random_file(transfer.source, LARGE_SIZE)
    with transfer.start_paused(LARGE_SIZE // 2, "--quiet"):
        partial_file = transfer.wait_for_partial_file(LARGE_SIZE // 3)
    wait_for_unlock(transfer.destination_directory)
    overwrite_bytes(partial_file, 0, b"corrupt!")
    assert transfer.run()["transferred_bytes"] < LARGE_SIZE * 0.75
    transfer.assert_copied()


def test_source_that_changes_midway_is_an_error(transfer):
    write_random_file(transfer.source, LARGE_SIZE * 2)
    with transfer.start_paused(1_000_000, "--quiet") as command:
        overwrite_bytes(transfer.source, 0, b"changed")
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


def test_denied_put_takes_no_turn(home, share, tmp_path):
    upload = Transfer("put", home, share, tmp_path / "local")
    write_random_file(upload.source / "asset", LARGE_SIZE)
    with upload.start_paused(1_000_000, "--quiet"):
        upload.wait_for_partial_file()
        assert "denied" in upload.run_failing("game", "../share", options=["--retry-timeout=0"])
        upload.run("game", "other", options=["--retry-timeout=0"])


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
    with transfer.start_paused(LARGE_SIZE // 2, "--quiet"):
        wait_until(lambda: list(transfer.destination.glob(STAGING_PATTERN)), "data is staged")
        assert stat.S_IMODE(transfer.destination.stat().st_mode) == 0o700
    transfer.run()
    transfer.assert_copied()


def encode_entry(entry_type, name=b"", size=0, content=b""):
    return 4, (bytes([entry_type, len(name)]) + name + struct.pack(">HqI", 0o755, 0, 0)
               + bytes([size, len(content)]) + content)


def encode_tree_header():
    root = encode_entry(1)[1]
    return 3, bytes([len(root)]) + root + bytes(49)


def encode_segment(content):
    return 5, b"\x01" + len(content).to_bytes(3) + hashlib.sha256(content).digest()


@pytest.mark.parametrize("messages, expected_error", [
    ([encode_entry(0, b"../escaped")], "illegal entry"),
    ([encode_entry(1, b"..")], "illegal entry"),
    ([encode_entry(3, b"link", content=b"..")], "can leave"),
    ([encode_entry(0, b"file", 2), (6, b"ab")], "unexpected chunk"),
    ([encode_entry(0, b"file", 2), encode_segment(b"abc")], "chunk_size=3"),
    ([encode_entry(0, b"file", 2), encode_segment(b"a")], "chunk_size=1"),
    ([encode_entry(0, b"file", 2), encode_segment(b"xy"), (6, b"ab")], "wrong SHA-256 digest"),
    ([encode_entry(0, b"file", 2), encode_segment(b"ab"), encode_entry(2), (8, b"")],
     "unexpected message"),
    ([encode_entry(0, b"file", 2), (200, b"optional"), encode_segment(b"ab")],
     "ended before the transfer")])
def test_invalid_messages_from_a_sender_create_no_file(cluster, office, home, tmp_path, messages,
                                                       expected_error):
    cluster.start()
    with vantage.Client(office.socket_path) as client:
        listener = client.listen("vantage-share", ["*"])
        with subprocess.Popen([VANTAGE, "get", "london:builds/game", tmp_path / "local/game",
                               "--config", home.config_path], stderr=subprocess.PIPE) as process:
            stream = listener.accept(TIMEOUT)
            for message_type, payload in [encode_tree_header(), *messages]:
                stream.write(bytes([message_type, len(payload)]) + payload)
            stream.shutdown_write()
            assert expected_error in process.communicate(timeout=TIMEOUT)[1].decode()
    assert process.returncode == 1
    assert [path.name for path in (tmp_path / "local").rglob("*")
            if ".vantage-partial" not in str(path)] == ["game"]


def test_access_lists_apply_after_a_reload(office, home, share, tmp_path):
    asset = write_random_file(share / "asset", 10)
    office.config["share"][0]["allow_write"] = []
    office.reload()
    home.run("get", "london:builds/asset", tmp_path / "copy")
    assert "denied" in home.run("put", asset, "london:builds/new", expected_code=1).stderr
    office.config["share"][0]["allow"] = ["group:finance"]
    office.reload()
    assert "denied" in home.run("get", "london:builds/asset", tmp_path, expected_code=1).stderr
    assert os.listdir(share) == ["asset"]


def test_wrong_names_fail_without_a_retry(home, share, tmp_path):
    for source, code, message in [
            ("london:builds/missing", 1, 'cannot open "builds/missing": No such file'),
            ("london:other/file", 1, 'share "other" does not exist'),
            ("nowhere:builds/file", 1, "unknown_node"), ("london", 2, "NODE:SHARE/PATH")]:
        assert message in home.run("get", source, tmp_path / "copy", expected_code=code).stderr
    assert not (tmp_path / "copy").exists()


def test_retry_timeout_ends_an_interrupted_transfer(transfer, home):
    write_random_file(transfer.source, LARGE_SIZE)
    with transfer.start_paused(LARGE_SIZE // 2, "--retry-timeout=1") as command:
        home.stop(signal.SIGKILL)
        command.finish(expected_code=1)
    assert not transfer.destination.exists()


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
    with transfer.start_paused(1_000_000, "--quiet") as command:
        transfer.wait_for_partial_file()
        office.config["share"][0]["allow" if transfer.operation == "get" else "allow_write"] = [
            "group:finance"]
        office.reload()
        assert "denied" in command.finish(expected_code=1)[1]
    assert not transfer.destination.exists()
