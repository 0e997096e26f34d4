"""The Python client and the daemon's local API."""

import asyncio
import contextlib
import os
import random
import resource
import shutil
import signal
import socket
import stat
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
import vantage
from cluster import REPOSITORY, TIMEOUT, run_vantage, wait_until
from servers import echo, receive_until_end

ADDRESS = "notes.london"


@pytest.fixture
def client(cluster, home):
    cluster.start()
    with vantage.Client(home.socket_path) as instance:
        yield instance


@pytest.fixture
def office_client(client, office):
    with vantage.Client(office.socket_path) as instance:
        yield instance


@pytest.fixture
def listener(office_client):
    return office_client.listen("notes", ["group:artists"])


@pytest.fixture
def streams(client, listener):
    """Both ends of an established stream."""
    return client.connect(ADDRESS), listener.accept(TIMEOUT)


def read_all(stream):
    return b"".join(iter(lambda: stream.read(timeout=TIMEOUT), b""))


def write_until_blocked(stream):
    with expect_error("timeout"):
        while True:
            stream.write(bytes(1 << 16), timeout=0.5)
    assert stream.error is None


@contextlib.contextmanager
def expect_error(code, peer_may_have_data=None, match=None):
    with pytest.raises(vantage.VantageError, match=match) as raised:
        yield
    assert raised.value.code == code, raised.value
    assert peer_may_have_data in (None, raised.value.peer_may_have_data)


def test_unreferenced_streams_are_released(client, listener, home):
    finished, unfinished = client.connect(ADDRESS, b"whole"), client.connect(ADDRESS, b"part")
    finished.shutdown_write()
    accepted = {stream.read(timeout=TIMEOUT): stream
                for stream in (listener.accept(TIMEOUT), listener.accept(TIMEOUT))}
    del finished, unfinished
    client.call("status")
    assert read_all(accepted[b"whole"]) == b""
    with expect_error("reset", match="dropped the stream"):
        read_all(accepted[b"part"])
    accepted[b"whole"].close()
    wait_until(lambda: home.get_status()["stream_count"] == 0, "both streams are released")


def test_early_data_and_half_close_carry_a_request_and_its_reply(client, listener):
    request, reply = random.randbytes(vantage.MAX_EARLY_DATA_SIZE), random.randbytes(3_000_000)
    stream = client.connect("Notes.London.vantage", request)
    stream.shutdown_write()
    with listener.accept(TIMEOUT) as accepted, ThreadPoolExecutor() as executor:
        assert accepted.peer == vantage.Peer("home-17", ("artists",))
        assert read_all(accepted) == request
        received = executor.submit(read_all, stream)
        accepted.write(reply, TIMEOUT)
        accepted.close()
        assert received.result() == reply


def test_only_the_commit_of_the_receiving_application_counts_as_saved(streams):
    sender, receiver = streams
    sender.write(b"0123456789")
    sender.shutdown_write()
    with expect_error("invalid_argument", match="read_offset=0"):
        receiver.commit(1)
    assert read_all(receiver) == b"0123456789"
    with expect_error("timeout"):
        sender.wait_committed(1, timeout=0.3)
    receiver.commit(4)
    receiver.close()
    sender.wait_committed(4, TIMEOUT)
    with expect_error("reset", peer_may_have_data=True, match="committed_offset=4"):
        sender.wait_committed(5, TIMEOUT)


@pytest.mark.parametrize("address, code", [
    ("other.london", "unknown_service"), ("notes.nowhere", "unknown_node"),
    ("notes.london", "denied"), ("_ping.london", "invalid_argument")])
def test_refusal_has_a_stable_name_and_is_safe_to_retry(client, office_client, address, code):
    office_client.listen("notes", ["group:finance"])
    with expect_error(code, peer_may_have_data=False):
        client.connect(address, b"request").read(timeout=TIMEOUT)


def test_wait_for_offset_zero_reports_a_refusal_but_no_clean_close(client, streams):
    refused = client.connect("other.london")
    wait_until(lambda: refused.error, "the refusal arrives")
    with expect_error("unknown_service", peer_may_have_data=False):
        refused.wait_committed(0, TIMEOUT)
    streams[1].close()
    with expect_error("reset"):
        streams[0].wait_committed(1, TIMEOUT)
    streams[0].wait_committed(0, TIMEOUT)


def test_close_behind_an_unread_reply_makes_the_commit_final(streams):
    sender, receiver = streams
    sender.write(b"request")
    sender.shutdown_write()
    assert read_all(receiver) == b"request"
    write_until_blocked(receiver)
    receiver.commit(4)
    receiver.close()
    with expect_error("reset", match="committed_offset=4"):
        sender.wait_committed(5, TIMEOUT)
    assert read_all(sender) == bytes(receiver.write_offset)


def test_buffer_can_be_resized_in_the_handler_of_an_expired_write(home, streams):
    async def write_asynchronously(buffer):
        async with await vantage.AsyncClient.open(home.socket_path) as client:
            await (await client.connect(ADDRESS)).write(buffer, timeout=0)

    for write_buffer in (lambda buffer: streams[0].write(buffer, timeout=0),
                         lambda buffer: asyncio.run(write_asynchronously(buffer))):
        buffer = bytearray(50_000_000)
        with expect_error("timeout"):
            try:
                write_buffer(buffer)
            finally:
                buffer.clear()


def test_argument_error_of_an_open_stream_is_not_safe_to_retry(streams):
    for call in (lambda: streams[0].read(0), lambda: streams[0].commit(1)):
        with expect_error("invalid_argument", peer_may_have_data=True):
            call()


@pytest.mark.parametrize("traffic_class", [3, "bulk"])
def test_invalid_traffic_class_fails_only_its_own_call(client, traffic_class):
    with expect_error("invalid_argument", match="traffic_class="):
        client.connect(ADDRESS, traffic_class=traffic_class)
    with expect_error("invalid_argument", match="traffic_class="):
        client.listen("other", ["*"], traffic_class)
    assert client.call("status", timeout=TIMEOUT)["ready"]


def test_listener_needs_an_allow_list_and_a_free_name(office_client, listener):
    with expect_error("invalid_argument", match="needs an allow list"):
        office_client.listen("other")
    with pytest.raises(vantage.VantageError, match="notes"):
        office_client.listen("notes", ["*"])


def test_configured_allow_list_applies_and_overrides_the_listener(client, office, office_client):
    office.config["service"] = [{"name": "notes", "allow": ["node:home-17"]}]
    office.reload()
    with office_client.listen("notes") as listener:
        client.connect(ADDRESS, b"hello")
        assert listener.accept(TIMEOUT).read(timeout=TIMEOUT) == b"hello"
    office_client.listen("notes", ["*"])
    office.config["service"][0]["allow"] = ["node:home-18"]
    office.reload()
    with expect_error("denied"):
        client.connect(ADDRESS).read(timeout=TIMEOUT)


def test_closing_a_listener_refuses_its_backlog(client, office, listener):
    stream = client.connect(ADDRESS, b"request")
    wait_until(lambda: office.get_status()["stream_count"] == 1, "the stream arrives")
    listener.close()
    with expect_error("connection_refused", peer_may_have_data=False):
        stream.read(timeout=TIMEOUT)


def test_stream_that_failed_before_accept_reports_its_own_error(client, office, listener):
    stream = client.connect(ADDRESS, b"request")
    wait_until(lambda: office.get_status()["stream_count"] == 1, "the stream arrives")
    stream.reset("cancelled by the user")
    client.call("ping", {"node": "london"}, TIMEOUT)
    with expect_error("reset", match="cancelled by the user"):
        listener.accept(TIMEOUT).read(timeout=TIMEOUT)


def test_infinite_timeout_waits(client):
    assert client.call("ping", {"node": "london"}, float("inf"))["node"] == "london"


def test_exception_in_a_with_block_resets_the_stream(streams):
    with contextlib.suppress(KeyError), streams[1]:
        raise KeyError
    with expect_error("reset", peer_may_have_data=True):
        read_all(streams[0])


def test_killed_daemon_is_an_error_and_never_an_end_of_stream(home, client, streams):
    home.stop(signal.SIGKILL)
    with expect_error("reset", peer_may_have_data=True, match="local daemon"):
        read_all(streams[0])
    with expect_error("unreachable", peer_may_have_data=False):
        client.connect(ADDRESS)
    with expect_error("unreachable"):
        vantage.Client(home.socket_path)


def test_closed_stream_is_delivered_after_its_client_has_gone(home, listener):
    with vantage.Client(home.socket_path) as client:
        stream = client.connect(ADDRESS)
        accepted = listener.accept(TIMEOUT)
        write_until_blocked(stream)
        stream.close()
    assert read_all(accepted) == bytes(stream.write_offset)


EXITING_PROGRAMS = {
    "blocking": """
client = vantage.Client(sys.argv[1])
for _ in range(50):
    client.connect("notes.london", bytes(100_000)).close()
os._exit(0)
""",
    "asyncio": """
async def send():
    client = await vantage.AsyncClient.open(sys.argv[1])
    for _ in range(50):
        (await client.connect("notes.london", bytes(100_000))).close()
    os._exit(0)
asyncio.run(send())
""",
    "async_with": """
async def send():
    client = await vantage.AsyncClient.open(sys.argv[1])
    for _ in range(50):
        async with await client.connect("notes.london") as stream:
            await stream.write(bytes(100_000))
asyncio.run(send())
"""}


@pytest.mark.parametrize("name", EXITING_PROGRAMS)
def test_closed_streams_are_delivered_if_the_process_exits_at_once(home, listener, name):
    program = "import asyncio, os, sys, vantage" + EXITING_PROGRAMS[name]
    subprocess.run([sys.executable, "-c", program, home.socket_path], check=True, timeout=TIMEOUT,
                   cwd=REPOSITORY / "clients/python")
    for _ in range(50):
        assert read_all(listener.accept(TIMEOUT)) == bytes(100_000)


def test_close_reports_a_paused_daemon_and_keeps_the_data(home, client, listener, monkeypatch):
    monkeypatch.setattr("vantage._socket.DRAIN_TIMEOUT_S", 0.1)
    home.send_signal(signal.SIGSTOP)
    # Together they exceed the socket's buffer.
    streams = [client.connect(ADDRESS, bytes(100_000)) for _ in range(30)]
    for stream in streams:
        with expect_error("timeout", match="daemon is not reading"):
            stream.close()
    home.send_signal(signal.SIGCONT)
    for _ in streams:
        assert read_all(listener.accept(TIMEOUT)) == bytes(100_000)


def test_stalled_streams_do_not_block_another_on_the_same_socket(client, listener, streams):
    stalled = [(client.connect(ADDRESS), listener.accept(TIMEOUT)) for _ in range(2)]
    write_until_blocked(stalled[0][0])
    write_until_blocked(stalled[1][1])
    for sender, receiver in (streams, streams[::-1]):
        sender.write(b"ping", TIMEOUT)
        assert receiver.read(timeout=TIMEOUT) == b"ping"


def test_asyncio_client_serves_concurrent_streams(cluster, office, home):
    async def echo_stream(listener):
        async with await listener.accept(TIMEOUT) as stream:
            while data := await stream.read(timeout=TIMEOUT):
                await stream.write(data, TIMEOUT)
            stream.commit(stream.read_offset)

    async def send_and_verify(client, data):
        async def send():
            await stream.write(data[100:], TIMEOUT)
            stream.shutdown_write()

        async with await client.connect(ADDRESS, data[:100]) as stream:
            sending, received = asyncio.create_task(send()), b""
            while block := await stream.read(timeout=TIMEOUT):
                received += block
            await sending
            await stream.wait_committed(len(data), TIMEOUT)
            assert received == data

    async def run():
        async with (await vantage.AsyncClient.open(office.socket_path) as server,
                    await vantage.AsyncClient.open(home.socket_path) as client,
                    await server.listen("notes", ["*"]) as listener):
            assert (await client.call("status"))["name"] == "home-17"
            with expect_error("timeout"):
                await listener.accept(timeout=0.01)
            await asyncio.gather(*(
                task for size in range(0, 400_000, 20_000)
                for task in (echo_stream(listener),
                             send_and_verify(client, random.randbytes(size)))))
            stream = await client.connect(ADDRESS)
            home.stop(signal.SIGKILL)
            with expect_error("reset"):
                await stream.read(timeout=TIMEOUT)

    cluster.start()
    asyncio.run(run())


@pytest.mark.parametrize("name", ["read", "write", "wait_committed", "accept", "connect"])
def test_asyncio_call_that_need_not_wait_yields_before_it_takes_effect(cluster, office, name):
    async def run():
        async with (await vantage.AsyncClient.open(office.socket_path) as client,
                    await client.listen("notes", ["*"]) as listener):
            opened = [await client.connect(ADDRESS, b"ab") for _ in range(2)]
            stream = await listener.accept(TIMEOUT)
            assert await stream.read(1, TIMEOUT) == b"a"
            call = {"read": stream.read, "write": lambda: stream.write(b"x"),
                    "wait_committed": lambda: stream.wait_committed(0), "accept": listener.accept,
                    "connect": lambda: client.connect(ADDRESS)}[name]
            asyncio.get_running_loop().call_soon(asyncio.current_task().cancel)
            with pytest.raises(asyncio.CancelledError):
                await call()
            assert (await stream.read(1, TIMEOUT), stream.write_offset) == (b"b", 0)
            assert await (await listener.accept(TIMEOUT)).read(2, TIMEOUT) == b"ab"
            assert opened[0].error is None

    cluster.start()
    asyncio.run(run())


@pytest.mark.parametrize("name", ["connect", "write"])
def test_asyncio_call_copies_its_data_before_it_yields(home, listener, name):
    async def send_buffer():
        buffer = bytearray(b"first")
        async with await vantage.AsyncClient.open(home.socket_path) as client:
            stream = await client.connect(ADDRESS) if name == "write" else None
            asyncio.get_running_loop().call_soon(buffer.reverse)
            if stream:
                await stream.write(buffer)
            else:
                stream = await client.connect(ADDRESS, buffer)
            stream.close()

    asyncio.run(send_buffer())
    assert read_all(listener.accept(TIMEOUT)) == b"first"


@pytest.mark.parametrize("frames, message", [
    (b"\x01\0\0\x06" + bytes(8) + b"VNTG\0\x02", b"client_version=2, daemon_version=1"),
    (b"GET / HTTP/1.1\r\n\r\n", b"too large"),
    (b"\x01\0\0\x06" + bytes(8) + b"VNTG\0\x01" + b"\x03" + bytes(11), b"illegal")])
def test_bad_frames_get_an_error_and_disturb_no_other_client(home, client, frames, message):
    with socket.socket(socket.AF_UNIX) as connection, contextlib.chdir(home.state_directory):
        connection.settimeout(TIMEOUT)
        connection.connect(home.socket_path.name)
        connection.sendall(frames)
        assert message in receive_until_end(connection)[0]
    with expect_error("invalid_argument", match="unknown control command"):
        client.call("no-such-command", timeout=TIMEOUT)
    assert client.call("status", timeout=TIMEOUT)["ready"]


def test_socket_is_private_and_works_in_a_long_state_directory(office, tmp_path):
    state_directory = office.state_directory.rename(tmp_path / ("long" * 50))
    office.config["state_dir"] = state_directory.name
    office.start()
    socket_path = vantage.find_socket_path(office.config_path)
    assert stat.S_IMODE(socket_path.stat().st_mode) == 0o660
    with vantage.Client(socket_path) as client:
        assert client.call("status", timeout=TIMEOUT)["name"] == "london"


def test_second_daemon_cannot_take_the_socket_of_a_running_one(office, home):
    office.start()
    home.config["socket"] = str(office.socket_path)
    home.write_config()
    assert "is running with socket" in home.run("run", expected_code=1).stderr
    # The socket stays protected if its lock file is deleted.
    os.remove(f"{office.socket_path}.lock")
    assert "is running with socket" in home.run("run", expected_code=1).stderr
    assert office.get_status()["name"] == "london"


def test_both_project_files_describe_the_same_package():
    root, client = (tomllib.loads((REPOSITORY / directory / "pyproject.toml").read_text())
                    for directory in (".", "clients/python"))
    assert root["project"] == client["project"]
    assert run_vantage("--version").stdout.split() == ["vantage", root["project"]["version"]]


@pytest.mark.parametrize("directory", [".", "clients/python"])
def test_package_installs_with_pip(cluster, office, home, start_server, tmp_path, directory):
    office.add_service("echo", start_server(echo))
    cluster.start()
    shutil.copytree(REPOSITORY / "clients", tmp_path / "source/clients")
    shutil.copy(REPOSITORY / "pyproject.toml", tmp_path / "source")
    source = tmp_path / "source" / directory
    target = tmp_path / "site-packages"
    subprocess.run([sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation",
                    "--target", target, source], check=True, timeout=TIMEOUT)
    program = ("import vantage; print(vantage.__file__);"
               "print(vantage.Client().connect('echo.london', b'hello').read())")
    output = subprocess.check_output(
        [sys.executable, "-c", program], text=True, timeout=TIMEOUT, cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(target), "VANTAGE_CONFIG": str(home.config_path)})
    assert output.split() == [str(target / "vantage/__init__.py"), "b'hello'"]
    assert (target / "vantage/py.typed").exists()


def test_socket_is_found_in_a_configuration_with_a_byte_order_mark(tmp_path):
    config_path = tmp_path / "vantage.toml"
    config_path.write_text('state_dir = "state"', encoding="utf-8-sig")
    assert vantage.find_socket_path(config_path) == tmp_path / "state" / "vantage.sock"


def test_client_beyond_the_limit_is_refused_as_overloaded(cluster, office):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    if limits[1] < 8192:
        pytest.skip(f"RLIMIT_NOFILE={limits[1]} is too low for 4,096 clients")
    cluster.start()
    with contextlib.ExitStack() as stack, contextlib.chdir(office.socket_path.parent):
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        for _ in range(4100):
            stack.enter_context(socket.socket(socket.AF_UNIX)).connect(office.socket_path.name)
        assert "overloaded: too many" in office.run("nc", ADDRESS, input="", expected_code=1).stderr
        office.send_signal(signal.SIGSTOP)
        with vantage.Client(office.socket_path) as client:
            # The first stream opens before the refusal arrives, and the second after it.
            for _ in range(2):
                with pytest.raises(vantage.VantageError, match="^overloaded") as failure:
                    try:
                        stream = client.connect(ADDRESS, b"request")
                    finally:
                        office.send_signal(signal.SIGCONT)
                    stream.read(timeout=TIMEOUT)
                assert not failure.value.peer_may_have_data
    office.wait_for_log("too many local clients")
