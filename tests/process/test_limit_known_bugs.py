"""Descriptors, memory and work that no limit counts yet."""

import contextlib
import json
import os
import signal
import time

import pytest
import vantage
from background_transfers import (count_started_files, start_commands, wait_for_success,
                                  wait_until_serving)
from cluster import TIMEOUT, connect, format_address, wait_until
from servers import echo
from shares import add_share, describe_tree, write_random_file, write_texts
from tracing import attach_tracer, requires_strace

WINDOW_SIZE = 128 << 10


def open_connections(stack, forward, count):
    for _ in range(count):
        connection = stack.enter_context(connect(forward))
        connection.sendall(b"x")
        assert connection.recv(1) == b"x"


def test_daemon_that_serves_a_build_answers_at_its_connection_limit(office, home, add_tunnel,
                                                                    tmp_path):
    write_texts(add_share(office, tmp_path / "share") / "game",
                {str(index): f"{index:20000}" for index in range(300)})
    forward = add_tunnel(echo)
    office.start()
    home.start(["prlimit", "--nofile=512"])
    home.run("get", "london:builds/game", tmp_path / "copy")
    wait_until_serving(home)
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            for _ in range(300):
                connection = stack.enter_context(connect(forward))
                connection.sendall(b"x")
                connection.recv(1)
        home.run("status")


def test_served_files_leave_the_descriptors_of_open_connections(office, home, add_tunnel, tmp_path):
    write_texts(add_share(office, tmp_path / "share") / "game",
                {str(index): f"{index:20000}" for index in range(300)})
    forward = add_tunnel(echo)
    office.start()
    home.start(["prlimit", "--nofile=512"])
    with contextlib.ExitStack() as stack:
        open_connections(stack, forward, 300)
        home.run("get", "london:builds/game", tmp_path / "copy")
        wait_until_serving(home)
        assert len(os.listdir(f"/proc/{home.process.pid}/fd")) < 450


@pytest.mark.parametrize(("has_listen_tcp", "earlier_count", "later_count"),
                         [(False, 260, 100), (True, 0, 200)])
def test_served_files_leave_descriptors_for_new_connections(
        cluster, office, home, start_server, tmp_path, has_listen_tcp, earlier_count, later_count):
    write_texts(add_share(office, tmp_path / "share") / "game",
                {str(index): f"{index:10000}" for index in range(600)})
    paris = cluster.add_node("paris", "office", ["--group", "artists"])
    if has_listen_tcp:
        paris.config["listen_tcp"] = format_address(cluster.allocate_address())
    paris.add_service("echo", start_server(echo))
    forward = home.add_forward("echo.paris")
    office.start()
    paris.start(["prlimit", "--nofile=1024"])
    home.start()
    with contextlib.ExitStack() as stack:
        open_connections(stack, forward, earlier_count)
        paris.run("get", "london:builds/game", tmp_path / "copy")
        wait_until_serving(paris)
        open_connections(stack, forward, later_count)


def test_get_from_peers_needs_few_descriptors(cluster, office, home, tmp_path):
    build = add_share(office, tmp_path / "share") / "game"
    for index in range(200):
        write_random_file(build / str(index), 700_000)
    reader = cluster.add_node("reader", "home", ["--group", "artists"])
    cluster.start()
    home.run("get", "london:builds/game", tmp_path / "first")
    wait_until_serving(home)
    time.sleep(1)
    reader.run("get", "--retry-timeout", "0", "london:builds/game", tmp_path / "copy",
               wrapper=["prlimit", "--nofile=40"])


def test_mirrors_from_peers_stay_within_the_descriptor_limit(cluster, office, home, tmp_path):
    share = add_share(office, tmp_path / "share")
    for name in range(8):
        for index in range(45):
            write_random_file(share / f"game{name}/{index}", 600_000)
    reader = cluster.add_node("reader", "home", ["--group", "artists"])
    office.start()
    home.start()
    for name in range(8):
        home.run("get", f"london:builds/game{name}", tmp_path / f"first/{name}")
    time.sleep(2)
    reader.config["mirror"] = [{"from": f"london:builds/game{name}", "max_rate_mbit": 40,
                                "path": str(tmp_path / f"mirror{name}")} for name in range(8)]
    reader.start(["prlimit", "--nofile=512"])

    def are_mirrors_complete():
        reader.run("status")
        return len(list(tmp_path.glob("mirror?/44"))) == 8
    wait_until(are_mirrors_complete, "all mirrors have their build")
    assert "Too many open" not in reader.read_log()


def test_no_download_is_aborted_while_thousands_are_paused(cluster, office, home, tmp_path):
    """Each is sent a manifest that exceeds the buffers between the share and its reader."""
    write_texts(add_share(office, tmp_path / "share", peer_distribution=False) / "game",
                {os.urandom(100).hex(): "" for _ in range(8000)})
    readers = [cluster.add_node(f"reader-{index}", "home", ["--group", "artists"])
               for index in range(64)]
    cluster.start()
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(vantage.Client(home.socket_path)).listen(
            "vantage-share", ["*"])
        with start_commands(home, [["get", f"{home.name}:builds/game", tmp_path / "copy"]]):
            request = listener.accept(TIMEOUT).read(timeout=TIMEOUT)
        clients = [stack.enter_context(vantage.Client(reader.socket_path)) for reader in readers]
        streams = [client.connect("vantage-share.london", request)
                   for client in clients for _ in range(64)]
        assert all(stream.read(1, timeout=TIMEOUT) for stream in streams)
        sent_sizes = [0]

        def has_stopped_sending():
            time.sleep(1)
            sent_sizes.append(office.get_status()["counters"]["bytes_sent"])
            return sent_sizes[-1] - sent_sizes[-2] < 1_000_000 and sent_sizes[-1] > 400_000_000
        wait_until(has_stopped_sending, "every buffer is full", timeout=4 * TIMEOUT)
        assert json.loads(office.run("transfers", "--json").stdout)["running_count"] == len(streams)


def test_puts_wait_at_the_descriptor_limit(office, home, tmp_path):
    share = add_share(office, tmp_path / "share")
    for root in [tmp_path, *(share / str(index) for index in range(60))]:
        for index in range(12):
            write_random_file(root / f"tree/{index % 4}/{index}", 10_000)
    office.start(["prlimit", "--nofile=200"])
    home.start()
    with start_commands(home, [["put", "--max-rate-mbit=1", "--force", tmp_path / "tree",
                                f"london:builds/{index}/tree"]
                               for index in range(60)]) as processes:
        deadline = time.monotonic() + 30
        for process in processes:
            assert wait_for_success(process, deadline - time.monotonic()), process.returncode


def test_puts_of_deep_trees_resume_at_the_descriptor_limit(office, home, tmp_path):
    share = add_share(office, tmp_path / "share")
    for root in [tmp_path, *(share / str(index) for index in range(60))]:
        for index in range(4):
            write_random_file(root / "tree" / ("d/" * 120) / str(index), 10_000)
    office.start(["prlimit", "--nofile=1024"])
    home.start()
    with start_commands(home, [["put", "--force", tmp_path / "tree", f"london:builds/{index}/tree"]
                               for index in range(60)]) as processes:
        for index, process in enumerate(processes):
            assert wait_for_success(process, 120), process.returncode
            assert describe_tree(share / f"{index}/tree") == describe_tree(tmp_path / "tree")


def check_put_cost(office, home, system_call):
    """Compares the office's calls for a put into the directory "full" and into an empty one."""
    source = write_random_file(home.cluster.directory / "small", 1)
    counts = {}
    for name in ("empty", "full"):
        trace = home.cluster.directory / f"{name}.trace"
        with attach_tracer(office, ["strace", "--follow-forks", f"--trace=/^{system_call}",
                                    f"--output={trace}"]):
            home.run("put", source, f"london:builds/{name}/small")
        counts[name] = trace.read_text().count(f" {system_call}")
    assert counts["full"] <= 1.5 * counts["empty"], f"{system_call=}, {counts=}"


@pytest.fixture
def full_directory(share):
    for name in ("empty", "full"):
        (share / name).mkdir()
    return share / "full"


@requires_strace
def test_cost_of_a_put_does_not_grow_with_other_puts(office, home, full_directory, tmp_path):
    source = write_random_file(tmp_path / "frame", 2_000_000)
    with start_commands(home, [["put", "--max-rate-mbit=1", source, f"london:builds/full/{index}"]
                               for index in range(30)]):
        wait_until(lambda: count_started_files(full_directory) >= 30, "30 puts have begun")
        check_put_cost(office, home, "openat")


@requires_strace
def test_cost_of_a_put_does_not_grow_with_its_directory(office, home, full_directory):
    for index in range(5000):
        (full_directory / f"{index:0200}").touch()
    check_put_cost(office, home, "getdents64")


def test_queued_writes_of_all_streams_stay_within_their_limit(cluster, office, home):
    cluster.start()
    with vantage.Client(office.socket_path) as server, vantage.Client(home.socket_path) as client:
        listener = server.listen("sink", ["*"])
        streams, accepted_streams = [], []
        # Their windows exceed the buffers for one peer and the queue, which have 256 MiB each.
        while len(streams) * WINDOW_SIZE < 640 << 20:
            streams += [client.connect("sink.london") for _ in range(64)]
            # A busy host can refuse some.
            with contextlib.suppress(vantage.VantageError):
                accepted_streams.extend(listener.accept(timeout=1) for _ in range(64))
        server.call("status", timeout=TIMEOUT)
        office.send_signal(signal.SIGSTOP)
        for stream in streams:
            with contextlib.suppress(vantage.VantageError):
                stream.write(bytes(WINDOW_SIZE - 1), timeout=TIMEOUT)
        client.call("status", timeout=TIMEOUT)
        is_refused = any(stream.error and stream.error.code == vantage.ErrorCode.OVERLOADED
                         for stream in streams)
        resident_bytes = home.get_resident_bytes()
        for node in (home, office):
            node.stop(signal.SIGKILL)
    assert is_refused, f"no write was refused, at {resident_bytes=}"
