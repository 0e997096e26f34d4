"""Limits refuse new connections and leave the open ones working."""

import contextlib
import resource
import socket

import pytest
from cluster import connect, wait_until
from servers import assert_echoes, echo, exchange, receive_exactly, send_forever

MEGABYTE = 1 << 20


@pytest.fixture(autouse=True)
def raise_descriptor_limit():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def assert_limit_refuses(home, forward, capacity, expected_message):
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(connect(forward)) for _ in range(capacity)]
        for connection in connections:
            assert_echoes(connection)
        assert exchange(forward) == (b"", "reset")
        home.wait_for_log("failed: overloaded")
        assert expected_message in home.read_log()
        for connection in connections:
            assert_echoes(connection)
    wait_until(lambda: exchange(forward) == (b"ping", "eof"), "connections are admitted again")


@pytest.mark.parametrize("limited_node", ["home", "office"])
def test_stream_limit_refuses(cluster, office, home, add_tunnel, limited_node):
    forward = add_tunnel(echo)
    {"home": home, "office": office}[limited_node].config["limits"] = {"max_streams": 20}
    cluster.start()
    assert_limit_refuses(home, forward, 20, "max_streams=20")


@pytest.mark.parametrize("limited_node", ["home", "office"])
def test_descriptor_limit_refuses(cluster, office, home, add_tunnel, limited_node):
    forward = add_tunnel(echo)
    for name, node in [("office", office), ("home", home)]:
        node.start(["prlimit", "--nofile=64:128"] if name == limited_node else [])
    assert_limit_refuses(home, forward, 96, "max_socket_count=96")


def test_target_that_does_not_accept_causes_refusals(cluster, office, home):
    target = cluster.allocate_address()
    office.add_service("frozen", target)
    forward = home.add_forward("frozen.london")
    cluster.start()

    with contextlib.ExitStack() as stack:
        stack.enter_context(socket.create_server(target, backlog=1))
        for _ in range(1200):
            with contextlib.suppress(ConnectionResetError):
                stack.enter_context(connect(forward))
        home.wait_for_log("max_pending_count=1024")
        home.wait_for_log("did not answer")


def test_stalled_readers_block_nobody_and_memory_returns(cluster, office, home, add_tunnel):
    endless_forward, echo_forward = add_tunnel(send_forever), add_tunnel(echo)
    cluster.start()
    initial_sizes = {node: node.get_resident_bytes() for node in (office, home)}

    with contextlib.ExitStack() as stack:
        for _ in range(200):
            connection = stack.enter_context(socket.socket())
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.connect(endless_forward)
        wait_until(lambda: len(streams := office.get_status()["streams"]) == 64
                   and all(stream["flow_blocked"] for stream in streams), "the senders block")
        assert "application" in [finding["cause"] for finding in office.get_status()["diagnosis"]]
        for _ in range(20):
            assert exchange(echo_forward) == (b"ping", "eof")
        with connect(endless_forward) as connection:
            receive_exactly(connection, 30 * MEGABYTE)
        assert all(node.get_resident_bytes() < 600 * MEGABYTE for node in (office, home))

    for node, initial_size in initial_sizes.items():
        wait_until(lambda: node.get_resident_bytes() < initial_size + 12 * MEGABYTE,
                   f"{node.name} has returned its memory")
