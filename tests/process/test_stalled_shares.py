"""A share whose file server does not answer delays only its own transfers."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
import vantage
from background_transfers import count_started_files, start_commands, wait_for_success
from cluster import TIMEOUT, VANTAGE, connect, wait_until
from disks import (create_ext4_disk, freeze_disk, mount_directory, requires_loop_devices,
                   run_file_server)
from emulation import requires_emulator
from servers import assert_echoes, echo, exchange
from shares import CACHEABLE_AGE_S, Transfer, add_share, write_random_file, write_texts

pytestmark = requires_emulator


@pytest.fixture
def forward(cluster, office, add_tunnel, tmp_path):
    """Pauses the file server of the office's share, and returns a forward to an echo service."""
    (tmp_path / "backing").mkdir()
    share = add_share(office, tmp_path / "share")
    (tmp_path / "local").mkdir()
    (tmp_path / "link").symlink_to("local")
    office.config["share"].append({"name": "local", "path": str(tmp_path / "link"), "allow": ["*"]})
    address = add_tunnel(echo)
    with subprocess.Popen(["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0",
                           tmp_path / "backing", share]) as server:
        try:
            wait_until(lambda: os.path.ismount(share), "the share is mounted")
            cluster.start()
            server.send_signal(signal.SIGSTOP)
            yield address
        finally:
            server.send_signal(signal.SIGCONT)
            server.terminate()


def test_commands_work_beside_a_stalled_share(office, forward):
    assert office.get_status()["ready"]
    assert office.run("nc", f"{office.config['service'][0]['name']}.london",
                      input="ping").stdout == "ping"
    assert "did not answer" in office.run("doctor", expected_code=None).stdout


def test_reload_takes_effect_beside_a_stalled_share(office, forward):
    with connect(forward) as connection:
        office.run("reload")
        assert_echoes(connection)
    # Another thread writes the log, and Node.reload() would take this line for its own.
    wait_until(lambda: ": reloaded" in office.read_log(), "the first reload is logged")
    office.config["service"][0]["allow"] = []
    office.reload()
    assert exchange(forward) == (b"", "reset")


def test_other_share_works_beside_abandoned_transfers(office, home, forward):
    threads = Path(f"/proc/{office.process.pid}/task")
    old_count = len(os.listdir(threads))
    with contextlib.ExitStack() as stack:
        for _ in range(64):
            stack.callback(stack.enter_context(subprocess.Popen(
                [VANTAGE, "ls", "london:builds/", "--config", home.config_path])).kill)
        wait_until(lambda: len(os.listdir(threads)) >= old_count + 64, "64 transfers have threads")
    wait_until(lambda: home.run("ls", "london:local", expected_code=None).returncode == 0,
               "the other share answers")


def test_share_does_not_wait_for_each_stalled_mirror(office, home, forward, tmp_path):
    """A wait of 3 s for each mirror would exceed the command's timeout."""
    office.config["share"].pop(0)
    office.config["mirror"] = [
        {"from": "paris:builds", "path": str(tmp_path / f"share/{index}")} for index in range(64)]
    office.reload()
    home.run("ls", "london:local")


def test_get_works_once_a_stalled_share_is_mounted_again(office, home, forward, tmp_path):
    """Fails if a batch of equal gets still takes requests after it began to open the source."""
    write_texts(tmp_path / "backing", {"a": "1"})
    arguments = ["get", "london:builds/a", tmp_path / "copy"]
    with subprocess.Popen([VANTAGE, *arguments, "--config", home.config_path]) as stalled_get:
        try:
            wait_until(lambda: "builds/a" in office.run("transfers").stdout, "the get has arrived")
        finally:
            stalled_get.kill()
    subprocess.run(["umount", "--lazy", "--no-canonicalize", tmp_path / "share"], check=True)
    with mount_directory(["bindfs", tmp_path / "backing"], tmp_path / "share"):
        home.run(*arguments)
    assert (tmp_path / "copy").read_text() == "1"


def test_daemon_stops_during_a_reload_that_never_ends(office):
    office.start()
    office.config_path.unlink()
    os.mkfifo(office.config_path)
    # Opening a FIFO without a writer blocks, like a stalled file server.
    office.send_signal(signal.SIGHUP)
    time.sleep(0.5)
    assert office.stop() == 0


def test_daemon_stops_and_starts_beside_a_stalled_transfer(office, home, forward):
    threads = Path(f"/proc/{office.process.pid}/task")
    old_ids = set(os.listdir(threads))
    with subprocess.Popen([VANTAGE, "ls", "london:builds/", "--config", home.config_path]) as ls:
        try:
            wait_until(lambda: set(os.listdir(threads)) - old_ids, "the transfer has a thread")
            assert office.stop() == 0
        finally:
            ls.kill()
    office.start()
    assert office.stop() == 0


@contextlib.contextmanager
def start_paused_downloads(home, share, local, download_count):
    download = Transfer("get", home, share, local)
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(download.start_paused(
            1_000_000, "--quiet", paths=("game", str(index))))
            for index in range(download_count)]


def pause_all_threads(process: subprocess.Popen) -> None:
    """The other threads of `process` run on until the one that receives SIGSTOP is scheduled."""
    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOHANG),
               f"all threads of pid={process.pid} have stopped")


def count_blocked_threads(node):
    count = 0
    for path in Path(f"/proc/{node.process.pid}/task").glob("*/wchan"):
        with contextlib.suppress(OSError):
            count += path.read_text() == "request_wait_answer"
    return count


def test_ended_downloads_close_their_files_on_the_threads_of_their_device(cluster, office, home,
                                                                          tmp_path):
    """Which thread holds a download's last reference is a race, so the test has several rounds."""
    write_random_file(tmp_path / "backing/game", 30_000_000)
    share = add_share(office, tmp_path / "share", peer_distribution=False)
    shares = office.config["share"]
    shares.append({"name": "local", "path": str(write_texts(tmp_path / "local", {"a": "1"})),
                   "allow": ["*"]})
    # With lock forwarding, close() waits for the file server.
    with run_file_server(tmp_path / "backing", share, "--multithreaded",
                         "--enable-lock-forwarding") as server:
        cluster.start()
        for index in range(4):
            with start_paused_downloads(home, share, tmp_path / f"copy{index}", 20):
                pause_all_threads(server)
                office.config["share"] = shares[1:]
                office.reload()
                wait_until(lambda: count_blocked_threads(office), "a close() blocks")
                home.run("ls", "london:local")
            server.send_signal(signal.SIGCONT)
            office.config["share"] = shares
            office.reload()


def test_stalled_mount_inside_a_share_delays_no_other_share_on_its_disk(cluster, office, home,
                                                                        tmp_path):
    write_random_file(tmp_path / "backing/data", 30_000_000)
    share = add_share(office, tmp_path / "share", peer_distribution=False)
    office.config["share"].append({"name": "local", "allow": ["*"],
                                   "path": str(write_texts(tmp_path / "local", {"a": "1"}))})
    (share / "game/inner").mkdir(parents=True)
    with run_file_server(tmp_path / "backing", share / "game/inner", "-o", "direct_io") as server:
        cluster.start()
        copies = [tmp_path / f"copy{index}" for index in range(12)]
        with start_commands(home, [["get", "--max-rate-mbit=4", "london:builds/game", copy / "game"]
                                   for copy in copies]):
            wait_until(lambda: all(map(count_started_files, copies)), "the downloads have begun")
            server.send_signal(signal.SIGSTOP)
            wait_until(lambda: count_blocked_threads(office) >= 8, "a pool's threads all block")
            home.run("get", "london:local/a", tmp_path / "a")


def connect_readers(cluster, home, tmp_path, stack):
    """Returns the clients of 16 new homes, and the request of a `get` of builds/PATH."""
    readers = [cluster.add_node(f"reader-{index}", "home", ["--group", "artists"])
               for index in range(16)]
    for reader in readers:
        reader.start()
    listener = stack.enter_context(vantage.Client(home.socket_path)).listen("vantage-share", ["*"])
    with start_commands(home, [["get", f"{home.name}:builds/PATH", tmp_path / "copy"]]):
        request = listener.accept(TIMEOUT).read(timeout=TIMEOUT)
    return [stack.enter_context(vantage.Client(reader.socket_path)) for reader in readers], request


def count_threads(node):
    return len(os.listdir(f"/proc/{node.process.pid}/task"))


def test_other_share_works_while_a_stalled_one_has_all_its_threads(cluster, office, home, forward,
                                                                   tmp_path):
    with contextlib.ExitStack() as stack:
        clients, request = connect_readers(cluster, home, tmp_path, stack)
        streams = []

        def has_all_threads():
            """Replaces the streams that a busy office has refused."""
            for index, client in enumerate(clients):
                for _ in range(64 - sum(owner == index and not stream.error
                                        for owner, stream in streams)):
                    own_request = request.replace(b"PATH", b"%04x" % len(streams))
                    streams.append((index, client.connect("vantage-share.london", own_request)))
            return count_threads(office) > 1024
        wait_until(has_all_threads, "1,024 gets wait for the share")
        home.run("ls", "london:local")


def test_equal_gets_share_their_threads(cluster, office, home, forward, tmp_path):
    with contextlib.ExitStack() as stack:
        clients, request = connect_readers(cluster, home, tmp_path, stack)
        streams = [client.connect("vantage-share.london", request)
                   for client in clients for _ in range(64)]
        wait_until(lambda: json.loads(office.run("transfers", "--json").stdout)["running_count"]
                   == len(streams), "the office has every request")
        # The stall adds a thread each second.
        assert count_threads(office) < 100
        assert not any(stream.error for stream in streams)
        home.run("ls", "london:local")


@requires_loop_devices
def test_share_works_beside_a_stalled_state_disk(office, home, tmp_path):
    share = add_share(office, tmp_path / "share")
    for name in ("first", "second"):
        write_random_file(share / name / "data", 4_000_000)
    time.sleep(CACHEABLE_AGE_S)
    with create_ext4_disk(tmp_path) as disk:
        subprocess.run(["cp", "-a", office.state_directory, disk / "state"], check=True)
        office.config |= {"state_dir": str(disk / "state"), "socket": str(tmp_path / "socket")}
        office.start(waits_until_ready=False)
        office.run("force-ready")
        home.start()
        home.run("get", "london:builds/first", tmp_path / "first")
        with freeze_disk(disk), start_commands(
                home, [["get", "london:builds/second", tmp_path / "second"]]) as [process]:
            has_succeeded = wait_for_success(process, timeout_s=8)
        office.stop()
    assert has_succeeded, "the get has not ended after 8 s"
