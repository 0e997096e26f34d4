"""`vantage get` with other readers of the same version. Each test verifies every copy."""

import contextlib
import hashlib
import json
import os
import re
import select
import shutil
import signal
import socket
import socketserver
import struct
import subprocess
import threading
from pathlib import Path

import pytest
from cluster import TIMEOUT, VANTAGE, wait_until
from disks import mount_directory, mount_tmpfs
from known_bugs import check_promise, mark_known_bug
from members import revoke
from shares import (add_share, allow_group_access, describe_tree, is_reserved, list_files,
                    make_user_wrapper, requires_root, update_share, write_random_file)
from tracing import requires_strace

FILE_SIZE = 1_000_000
BUILD_SIZE = 6 * FILE_SIZE
# A download then takes 4 s, so that a test can act during it.
SLOW = ["--max-rate-mbit", "12"]


@pytest.fixture
def build(office, tmp_path):
    """The tree london:builds/game, with large, small, empty and equal files."""
    root = add_share(office, tmp_path / "share") / "game"
    for index in range(5):
        write_random_file(root / f"level-{index}", FILE_SIZE)
    for index in range(100):
        write_random_file(root / "small" / str(index), FILE_SIZE // 100)
    (root / "empty").touch()
    shutil.copy(root / "level-0", root / "same-as-level-0")
    return root


@pytest.fixture
def reader(cluster, home):
    return cluster.add_node("reader", "home", ["--group", "artists"])


def get_copy(node):
    return node.cluster.directory / f"{node.name}-copy"


@contextlib.contextmanager
def start_get(node, *options, wrapper=(), destination=None):
    with subprocess.Popen([*wrapper, VANTAGE, "get", "--json", *options, "london:builds/game",
                           destination or get_copy(node), "--config", node.config_path],
                          text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def finish_get(process, node, build):
    """Returns the summary."""
    stdout, stderr = process.communicate(timeout=TIMEOUT)
    assert process.returncode == 0, stderr
    assert describe_tree(get_copy(node)) == describe_tree(build)
    return json.loads(stdout)


def run_get(node, build, *options):
    with start_get(node, *options) as process:
        return finish_get(process, node, build)


def get_served_bytes(node):
    return node.get_status()["peer_distribution"]["served_bytes"]


def get_version_count(node):
    return node.get_status()["peer_distribution"]["version_count"]


def list_open_files(node, text="-copy"):
    paths = []
    for link in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            paths.append(os.readlink(link))
    return [path for path in paths if text in path]


def has_staged_data(directory, min_size=30_000):
    with contextlib.suppress(FileNotFoundError):
        return any(is_reserved(path) and path.stat().st_size > min_size
                   for path in list_files(directory))


def fetch_without_origin(office, holder, reader, build, *options):
    """Kills the origin once `reader` uses `holder`, which must then supply all the rest."""
    served_bytes = get_served_bytes(holder)
    with start_get(reader, *SLOW, *options) as process:
        wait_until(lambda: get_served_bytes(holder) > served_bytes, "the holder serves")
        office.stop(signal.SIGKILL)
        return finish_get(process, reader, build)


@requires_strace
def test_pieces_in_random_order_reopen_no_staged_file(cluster, office, home, reader, build,
                                                      tmp_path):
    cluster.start()
    run_get(home, build)
    trace = tmp_path / "trace"
    tracer = ["strace", "--follow-forks", "--trace=openat2", "--failed-only", f"--output={trace}"]
    with start_get(reader, *SLOW, wrapper=tracer) as process:
        assert finish_get(process, reader, build)["peer_bytes"] > 0
    # Each reopening starts with an attempt to create the file. The build has about 80 pieces.
    assert trace.read_text().count("EEXIST") < 10


def test_lone_reader_uses_only_the_origins_stream(cluster, office, home, build):
    cluster.start()
    assert run_get(home, build)["peer_bytes"] == 0
    assert get_served_bytes(office) == 0
    wait_until(lambda: get_version_count(home) == 1, "the daemon holds the version")


def test_readers_serve_each_other_while_they_download(cluster, office, home, reader, build):
    readers = [home, reader, cluster.add_node("paris", "office", ["--group", "artists"])]
    cluster.start()
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(start_get(home, "--max-rate-mbit", "6"))]
        wait_until(lambda: has_staged_data(cluster.directory), "the first reader has begun alone")
        processes += [stack.enter_context(start_get(node, *SLOW)) for node in readers[1:]]
        summaries = [finish_get(*pair, build) for pair in zip(processes, readers)]
    assert all(summary["peer_bytes"] > 0 for summary in summaries)
    # Equal content counts once. An endgame's second copy of a piece is not counted.
    first_size, *other_sizes = (summary["transferred_bytes"] for summary in summaries)
    assert max(first_size - FILE_SIZE, *other_sizes) <= 1.01 * BUILD_SIZE
    assert office.read_log().count("result=peers") == 1
    wait_until(lambda: office.read_log().count("result=ok") == 2, "the origin logs the others")
    assert get_served_bytes(readers[2]) > 0
    assert first_size <= 1.01 * BUILD_SIZE


@pytest.mark.parametrize("reaches_swarm", [True, False])
def test_manifest_of_a_crowd_comes_from_a_swarm_or_on_request(cluster, office, home, reader, build,
                                                              reaches_swarm):
    for index in range(1500):
        write_random_file(build / "tiny" / str(index), 10)
    crowd = [home, cluster.add_node("home-18", "home", ["--group", "artists"])]
    cluster.start()
    if not reaches_swarm:
        (reader.state_directory / "vantage.peers.sock").unlink()
    with contextlib.ExitStack() as stack:
        for node in crowd:
            stack.enter_context(start_get(node, "--max-rate-mbit", "0.5"))
        wait_until(lambda: all(map(get_version_count, crowd)), "two readers are in the swarm")
        run_get(reader, build)
    assert bool(list_open_files(reader, "memfd:vantage")) == reaches_swarm


@contextlib.contextmanager
def replace_daemon_output(node, prefix, new_bytes):
    """Puts a proxy at the socket of `node`, which overwrites the bytes that follow `prefix`."""
    directory = os.open(node.state_directory, os.O_PATH)
    daemon_path, proxy_path = (f"/proc/self/fd/{directory}/{name}.sock"
                               for name in ("daemon", "vantage"))

    def relay_connection(command, *_):
        with socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(ConnectionError):
            daemon.connect(daemon_path)
            while True:
                source = select.select([command, daemon], [], [])[0][0]
                if not (data := source.recv(1 << 20)):
                    return
                before, match, after = data.partition(prefix)
                if match:
                    data = before + match + new_bytes + after[len(new_bytes):]
                (command if source is daemon else daemon).sendall(data)

    os.rename(proxy_path, daemon_path)
    with socketserver.ThreadingUnixStreamServer(proxy_path, relay_connection) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()
            os.rename(daemon_path, proxy_path)
            os.close(directory)


@pytest.mark.parametrize("reader_count, expected_result", [(255, "ok"), (256, "peers")])
def test_reader_in_a_large_crowd_closes_its_stream(cluster, office, home, reader, build,
                                                   reader_count, expected_result):
    """A proxy raises `reader_count` in the origin's header."""
    cluster.start()
    run_get(home, build)
    sizes = [path.stat().st_size for path in build.rglob("*") if path.is_file()]
    header_prefix = struct.pack(">QQQ?", len(sizes), sum(sizes), 0, True)
    with replace_daemon_output(reader, header_prefix, struct.pack(">Q", reader_count)):
        run_get(reader, build)
    line = wait_until(lambda: re.search("transfer: member=reader .*", office.read_log()),
                      "the origin logs the get")[0]
    assert line.endswith(f"transferred_bytes=0 result={expected_result}")


def test_get_waits_for_an_office_that_is_late_with_its_first_answer(cluster, office, home, build):
    cluster.start()
    wait_until(lambda: home.run("ls", "any:builds", expected_code=None).returncode == 0,
               "the home knows the office's share")
    office.process.send_signal(signal.SIGSTOP)
    with start_get(home) as process:
        assert any("unreachable" in line for line in process.stderr)
        office.process.send_signal(signal.SIGCONT)
        finish_get(process, home, build)


def test_download_survives_its_origin(cluster, office, home, reader, build):
    cluster.start()
    run_get(home, build)
    assert fetch_without_origin(office, home, reader, build)["peer_bytes"] > BUILD_SIZE / 4


def test_update_survives_an_origin_that_stops_gracefully(cluster, office, home, reader, build):
    shutil.copytree(build, get_copy(reader))
    for root in (build, get_copy(reader)):
        write_random_file(root / "large", 4 * BUILD_SIZE)
    cluster.start()
    run_get(home, build)
    # An update uses only the origin, which drains that stream for 5 s after it has left the swarm.
    with start_get(reader, "--max-rate-mbit", "16") as process:
        wait_until(lambda: has_staged_data(get_copy(reader), BUILD_SIZE), "the update is running")
        office.stop()
        assert finish_get(process, reader, build)["peer_bytes"] > 0


def test_updated_tree_serves_the_new_version_and_frees_the_old_files(cluster, office, home, reader,
                                                                     build):
    cluster.start()
    run_get(home, build)
    for index in range(2):
        write_random_file(build / f"level-{index}", FILE_SIZE)
    run_get(home, build)
    assert not [path for path in list_files(home.state_directory) if path.stat().st_size > 500_000]
    fetch_without_origin(office, home, reader, build)
    wait_until(lambda: not any(path.endswith("(deleted)") for path in list_open_files(home)),
               "the daemon has closed the replaced files")
    assert list_open_files(home)
    shutil.rmtree(get_copy(home))
    wait_until(lambda: not list_open_files(home) and get_version_count(home) == 0,
               "the daemon has forgotten the deleted tree")


def test_unchanged_get_restores_serving_after_a_restart(cluster, office, home, reader, build):
    cluster.start()
    run_get(home, build)
    home.stop()
    shutil.rmtree(home.state_directory / "served-versions", ignore_errors=True)
    home.start()
    assert run_get(home, build)["transferred_bytes"] == 0
    fetch_without_origin(office, home, reader, build)


def list_records(node):
    return list(node.state_directory.glob("served-versions/" + 16 * "?"))


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_serving_continues_after_a_restart(cluster, office, home, reader, build, stop_signal):
    cluster.start()
    run_get(home, build)
    wait_until(lambda: list_records(home), "the daemon has recorded the version")
    home.stop(stop_signal)
    home.start()
    fetch_without_origin(office, home, reader, build)
    shutil.rmtree(get_copy(home))
    wait_until(lambda: not list_records(home), "the daemon has deleted its record")


def test_restarted_daemon_opens_only_the_files_that_it_was_given(cluster, home, build):
    cluster.start()
    run_get(home, build)
    [record] = wait_until(lambda: list_records(home), "the daemon has recorded the version")
    home.stop()
    copy = get_copy(home)
    shutil.copy(copy / "level-1", copy / "other").replace(copy / "level-1")
    (copy / "small").rename(copy / "moved")
    (copy / "small").symlink_to("moved")
    record.with_name(16 * "0").write_bytes(record.read_bytes()[:-1])
    home.start()
    wait_until(lambda: get_version_count(home) == 1 and list_records(home) == [record],
               "the daemon has restored the version, and deleted the truncated record")
    assert sorted(list_open_files(home)) == [f"{copy}/level-{index}" for index in (0, 2, 3, 4)]


@requires_root
@pytest.mark.parametrize("is_restarted", [
    False, pytest.param(True, marks=mark_known_bug("T1: a restart ends that"))])
def test_daemon_of_another_user_serves_private_files(cluster, office, home, reader, build,
                                                     is_restarted):
    allow_group_access(cluster.directory)
    subprocess.run(["chown", "-R", "1001", home.state_directory], check=True)
    home.state_directory.chmod(0o750)
    private_directory = cluster.directory / "artist"
    private_directory.mkdir(mode=0o700)
    os.chown(private_directory, 1002, 0)
    daemon_user = [*make_user_wrapper(1001), "--no-new-privs", "--bounding-set=-all"]
    office.start()
    home.start(daemon_user)
    reader.start()
    with start_get(home, wrapper=make_user_wrapper(1002),
                   destination=private_directory / "game") as process:
        assert process.wait(TIMEOUT) == 0, process.stderr.read()
    assert subprocess.run([*daemon_user, "cat", private_directory / "game/level-1"],
                          capture_output=True).returncode != 0
    if is_restarted:
        wait_until(lambda: list_records(home), "the daemon has recorded the version")
        home.stop()
        home.start(daemon_user)
        wait_until(lambda: get_version_count(home) or not list_records(home),
                   "the daemon has read its record")
        check_promise(list_open_files(home, "artist/game"), "the daemon serves no file")
    fetch_without_origin(office, home, reader, build)


def test_office_serves_its_mirror(cluster, office, reader, build):
    paris = cluster.add_node("paris", "office", ["--group", "artists"])
    paris.config["mirror"] = [{"from": "london:builds/game", "path": str(get_copy(paris))}]
    cluster.start()
    wait_until(lambda: get_version_count(paris) == 1, "the mirror has the build")
    fetch_without_origin(office, paris, reader, build)


@requires_root
@pytest.mark.parametrize("kind", ["tmpfs", "symlink", "bind"])
def test_other_mount_is_not_busy_after_a_lone_get(cluster, home, build, kind):
    cluster.start()
    directory = cluster.directory / "bound"
    directory.mkdir()
    command = ["mount", "--bind", directory] if kind == "bind" else ["mount", "-t", "tmpfs", "none"]
    with mount_directory(command, cluster.directory / "removable") as mount_point:
        destination = mount_point / "game"
        if kind == "symlink":
            destination.mkdir()
            destination = get_copy(home)
            destination.symlink_to(mount_point / "game")
        home.run("get", "london:builds/game", destination)
        assert describe_tree(mount_point / "game") == describe_tree(build)
        assert get_version_count(home) == 0 and not list_open_files(home, "removable")


@requires_root
def test_deleted_build_leaves_its_space_to_the_next(cluster, office, home, reader, build):
    cluster.start()
    with mount_tmpfs(cluster.directory / "disk", "9M") as disk, start_get(reader, *SLOW):
        wait_until(lambda: has_staged_data(cluster.directory), "another reader has begun")
        home.run("get", "london:builds/game", disk / "game")
        wait_until(lambda: get_version_count(home) == 1, "the daemon holds the version")
        shutil.rmtree(disk / "game")
        write_random_file(build / "level-1", FILE_SIZE)
        home.run("get", "london:builds/game", disk / "game")
        assert describe_tree(disk / "game") == describe_tree(build)


def test_origin_serves_a_reader_that_joins_long_after_its_manifest(cluster, office, home, reader,
                                                                   build):
    cluster.start()
    run_get(home, build)
    home.stop(signal.SIGKILL)
    # The second connection is the one to the swarm.
    delay = ["strace", "-o/dev/null", "-einject=connect:delay_enter=13s:when=2"]
    with start_get(reader, wrapper=delay) as process:
        assert finish_get(process, reader, build)["elapsed_s"] > 13
    assert get_served_bytes(office) >= BUILD_SIZE
    assert office.read_log().count("member=reader") <= 1


def test_edited_holder_sends_no_other_bytes(cluster, office, home, reader, build):
    cluster.start()
    run_get(home, build)
    secret = write_random_file(cluster.directory / "secret", FILE_SIZE)
    for path in list_files(get_copy(home)):
        if path.name == "level-1":
            path.unlink()
            path.symlink_to(secret)
        else:
            path.write_bytes(secret.read_bytes()[:path.stat().st_size])
    wait_until(lambda: len(list_open_files(home)) == 104, "the daemon has closed the deleted file")
    assert run_get(reader, build, *SLOW)["peer_bytes"] == 0
    assert get_served_bytes(home) == 0


def offer_other_content(node, version, path, flags=os.O_RDONLY):
    """Speaks the command's protocol, and offers the bytes of `path` as every piece of `version`."""
    def send(frame_type, payload=b"", descriptors=()):
        socket.send_fds(connection, [struct.pack(">I", frame_type << 24 | len(payload)) + payload],
                        descriptors)

    directory = os.open(node.state_directory, os.O_PATH)
    with socket.socket(socket.AF_UNIX) as connection, open(os.open(path, flags), "rb") as file:
        connection.connect(f"/proc/self/fd/{directory}/vantage.peers.sock")
        os.close(directory)
        send(1, b"\x01\x06london\x06builds" + bytes.fromhex(version) + b"\x01\x01\x01\x00")
        assert connection.recv(5) == b"\x0a\x00\x00\x01\x01"
        content = path.read_bytes()
        send(2, 120 * (struct.pack(">I", len(content)) + hashlib.sha256(content).digest()
                       + bytes(5)))
        send(3)
        send(4, b"\x00", [file.fileno()])
        send(5, bytes(120))
        send(9, b"\x01")


@pytest.mark.parametrize("flags", [os.O_PATH, os.O_WRONLY, os.O_RDONLY],
                         ids=["path", "write_only", "changed"])
def test_restarted_daemon_opens_no_file_that_a_command_may_not_read(cluster, home, flags):
    cluster.start()
    path = write_random_file(cluster.directory / "private-file", 65_536)
    offer_other_content(home, "00" * 32, path, flags)
    wait_until(lambda: list_records(home), "the daemon has recorded the version")
    home.stop(signal.SIGKILL)
    if flags == os.O_RDONLY:
        path.chmod(0o600)
    home.start()
    wait_until(lambda: get_version_count(home) or not list_records(home),
               "the daemon has read its record")
    assert list_open_files(home, path.name) == []


def test_corrupt_holder_costs_only_time(cluster, office, home, reader, build):
    cluster.start()
    version = run_get(home, build)["version"]
    offer_other_content(home, version, write_random_file(cluster.directory / "other", 65_536))
    assert run_get(reader, build, *SLOW)["peer_bytes"] == 0
    assert 0 < get_served_bytes(home) < BUILD_SIZE / 2


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_lost_holder_costs_only_time(cluster, office, home, reader, build, number):
    # At this rate, it has unanswered requests at any time.
    home.config["relay"] = {"max_rate_mbit": 2}
    cluster.start()
    run_get(home, build)
    with start_get(reader, *SLOW) as process:
        wait_until(lambda: get_served_bytes(home) > 0, "the holder serves")
        home.send_signal(number)
        finish_get(process, reader, build)


def test_changed_source_fails_a_download_that_no_peer_can_finish(cluster, office, home, reader,
                                                                 build):
    cluster.start()
    run_get(home, build)
    home.stop(signal.SIGKILL)
    with start_get(reader, *SLOW) as process:
        wait_until(lambda: get_served_bytes(office) > 0, "the origin serves pieces")
        for index in range(5):
            write_random_file(build / f"level-{index}", FILE_SIZE)
        assert "changed" in process.communicate(timeout=TIMEOUT)[1]
        assert process.returncode == 1
    assert not (get_copy(reader) / "level-1").exists()


@pytest.mark.parametrize("removal", ["revocation", "group", "allow"])
def test_removed_reader_gets_no_further_piece(cluster, office, home, reader, build, removal):
    cluster.start()
    run_get(home, build)
    with start_get(reader, "--max-rate-mbit", "2", "--retry-timeout", "1") as process:
        wait_until(lambda: get_served_bytes(home) > 0, "the holder serves")
        if removal == "revocation":
            revoke(office, "reader")
        elif removal == "group":
            office.run("group", "remove", "artists", "reader")
        else:
            update_share(office, allow=["node:home-17"])
        assert process.wait(TIMEOUT) == 1
    assert get_served_bytes(home) + get_served_bytes(office) < BUILD_SIZE


@pytest.mark.parametrize("is_restart", [False, True])
def test_removal_from_allow_outlasts_the_origins_process(cluster, office, home, reader, build,
                                                         is_restart):
    cluster.start()
    run_get(home, build)
    with start_get(reader, "--max-rate-mbit", "1", "--retry-timeout", "1") as process:
        wait_until(lambda: get_served_bytes(home) > 0, "the holder serves")
        office.config["share"][0]["allow"] = ["node:home-17"]
        if not is_restart:
            office.reload()
            office.get_status()
        office.stop(signal.SIGKILL)
        if is_restart:
            office.start()
        assert process.wait(2 * TIMEOUT) == 1
    assert get_served_bytes(home) < BUILD_SIZE / 2


def test_share_can_disable_peers(cluster, office, home, reader, build):
    office.config["share"][0]["peer_distribution"] = False
    cluster.start()
    assert [run_get(node, build)["peer_bytes"] for node in (home, reader)] == [0, 0]
    assert get_version_count(home) == 0 and not list_open_files(home)


def test_owner_can_disable_serving(cluster, office, home, reader, build):
    home.config["relay"] = {"enabled": False}
    cluster.start()
    assert [run_get(node, build)["peer_bytes"] for node in (home, reader)] == [0, 0]
    assert not list_open_files(home)


def test_serving_leaves_a_fifth_of_the_quota(cluster, office, home, reader, build):
    home.config["relay"] = {"monthly_quota_gb": 0.002}
    cluster.start()
    run_get(home, build)
    with start_get(reader, *SLOW) as process:
        wait_until(lambda: get_served_bytes(home) > 0, "the holder serves")
        office.send_signal(signal.SIGSTOP)
        wait_until(lambda: home.get_status()["relayed_bytes_this_month"] >= 1_600_000,
                   "the holder has reached its limit")
        office.send_signal(signal.SIGCONT)
        assert finish_get(process, reader, build)["peer_bytes"] <= 1_600_000
    # This counts the pieces that were read ahead. Relaying may use the rest of the quota.
    assert get_served_bytes(home) < 1_800_000


def test_rate_limit_covers_the_peers_and_the_origin_together(cluster, office, home, reader, build):
    cluster.start()
    run_get(home, build)
    wait_until(lambda: get_version_count(home) == 1, "the daemon holds the version")
    summary = run_get(reader, build, *SLOW)
    assert summary["peer_bytes"] > 0
    # At most a megabyte is requested ahead of the limit.
    assert summary["transferred_bytes"] < 1.5e6 * summary["elapsed_s"] + FILE_SIZE
