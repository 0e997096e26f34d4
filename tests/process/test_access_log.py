"""The serving node's record of who used which service."""

import collections
import os
import shlex
import socket

import pytest
import vantage
from cluster import TIMEOUT, connect, wait_until
from servers import abort, assert_echoes, echo, exchange, receive_until_end


def read_entries(node):
    """Returns the values of each line, without its time."""
    path = node.state_directory / "access.log"
    lines = path.read_text().splitlines() if path.exists() else []
    return [tuple(field.partition("=")[2] for field in shlex.split(line)[1:]) for line in lines]


def assert_next_entry(node, index, *expected):
    entries = wait_until(lambda: read_entries(node)[index:], f"{node.name} logs line {index}")
    assert entries == [("home-17", *expected)]


def test_each_outcome_of_a_target_is_logged(cluster, office, home, start_server):
    office.add_service("echo", start_server(echo))
    office.add_service("sink", start_server(receive_until_end))
    office.add_service("stopped", cluster.allocate_address())
    forwards = {name: home.add_forward(f"{name}.london")
                for name in ("echo", "sink", "stopped", "missing")}
    cluster.start()
    exchange(forwards["sink"], bytes(100_000))
    assert_next_entry(office, 0, "sink", "ok", "true", "100000", "0")
    exchange(forwards["stopped"], b"")
    assert_next_entry(office, 1, "stopped", "connection_refused", "false", "0", "0")
    exchange(forwards["missing"], b"")
    assert_next_entry(office, 2, "missing", "unknown_service", "false", "0", "0")
    with connect(forwards["echo"]) as connection:
        assert_echoes(connection)
        abort(connection)
    assert_next_entry(office, 3, "echo", "reset", "true", "4", "4")
    assert read_entries(home) == []


@pytest.mark.parametrize("is_library", [False, True])
def test_denied_stream_is_logged_and_counted(cluster, office, home, is_library):
    if not is_library:
        office.add_service("restricted", cluster.allocate_address(), ["group:project-x"])
    cluster.start()
    with vantage.Client(office.socket_path) as client:
        listener = client.listen("restricted" if is_library else "other", ["group:project-x"])
        assert "denied" in home.run("nc", "restricted.london", input="", expected_code=1).stderr
        listener.close()
    assert_next_entry(office, 0, "restricted", "denied", "false", "0", "0")
    office.wait_for_log("connection of home-17 to service restricted failed: denied")
    assert office.get_status()["connection_failures"]["denied"] == 1


def test_library_service_is_logged(cluster, office, home):
    cluster.start()
    with vantage.Client(office.socket_path) as server, server.listen("sync", ["*"]) as listener, \
            vantage.Client(home.socket_path) as client, \
            client.connect("sync.london", b"request") as stream:
        stream.shutdown_write()
        with listener.accept(TIMEOUT) as accepted:
            assert accepted.read(timeout=TIMEOUT) == b"request"
            accepted.write(b"reply")
        assert stream.read(timeout=TIMEOUT) == b"reply"
    assert_next_entry(office, 0, "sync", "ok", "true", "7", "5")


def test_open_udp_flow_is_logged_at_a_stop(cluster, office, home):
    target = cluster.allocate_address()
    office.add_service("voice", target, protocol="udp")
    forward = home.add_forward("voice.london", protocol="udp")
    cluster.start()
    with socket.socket(type=socket.SOCK_DGRAM) as server, \
            socket.socket(type=socket.SOCK_DGRAM) as client:
        server.bind(target)
        for endpoint in (client, server):
            endpoint.settimeout(TIMEOUT)
        client.sendto(b"request", forward)
        server.sendto(b"reply", server.recvfrom(100)[1])
        assert client.recv(100) == b"reply"
    assert office.stop() == 0
    assert read_entries(office) == [("home-17", "voice", "reset", "true", "7", "5")]


def test_every_stream_has_one_line_or_is_counted_as_dropped(cluster, office, add_tunnel):
    forward, path = add_tunnel(echo), office.state_directory / "access.log"
    os.mkfifo(path)
    cluster.start()
    assert exchange(forward) == (b"ping", "eof")
    office.wait_for_log("the access log is dropping lines")
    path.unlink()
    for _ in range(500):
        assert exchange(forward) == (b"ping", "eof")
    assert office.stop() == 0
    counts = collections.Counter(entry[2:] or entry for entry in read_entries(office))
    assert counts == {("ok", "true", "4", "4"): 500, ("1",): 1}


def test_log_can_be_disabled(cluster, office, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()
    office.config["limits"] = {"access_log_mb": 0}
    office.reload()
    assert exchange(forward) == (b"ping", "eof")
    assert office.stop() == 0
    assert read_entries(office) == []
