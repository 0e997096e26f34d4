"""Fixtures for tests of real processes on loopback."""

import contextlib
import os
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from cluster import Address, Cluster, Node
from servers import Handler, SshServer, TcpServer, run_server_process


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(tmp_path)) as instance:
        yield instance


@pytest.fixture
def office(cluster: Cluster) -> Node:
    """The office "london", not started yet."""
    return cluster.add_node("london", "office")


@pytest.fixture
def home(cluster: Cluster, office: Node) -> Node:
    """The home "home-17" of the group "artists", not started yet."""
    return cluster.add_node("home-17", "home", ["--group", "artists"])


@pytest.fixture
def start_server(cluster: Cluster) -> Iterator[Callable[[Handler], Address]]:
    """Starts a TcpServer and returns its address."""
    with contextlib.ExitStack() as stack:
        yield lambda handler: stack.enter_context(
            contextlib.closing(TcpServer(cluster.allocate_address(), handler))).address


@pytest.fixture
def add_tunnel(office: Node, home: Node,
               start_server: Callable[[Handler], Address]) -> Callable[[Handler], Address]:
    """Offers a handler as a service of the office, and returns the home's forward to it."""
    def add(handler: Handler) -> Address:
        target = start_server(handler)
        office.add_service(f"port-{target[1]}", target)
        return home.add_forward(f"port-{target[1]}.london")
    return add


@pytest.fixture
def web_server(cluster: Cluster) -> Iterator[tuple[Address, Path]]:
    """An HTTP server's address, and the directory that it serves."""
    address, root = cluster.allocate_address(), cluster.directory / "www"
    root.mkdir()
    with run_server_process(address, [sys.executable, "-m", "http.server", "--bind", *address,
                                      "--directory", root, "--protocol", "HTTP/1.1"]):
        yield address, root


@pytest.fixture
def ssh_server(cluster: Cluster) -> Iterator[SshServer]:
    if os.geteuid() == 0:
        # sshd's privilege separation directory, which its service normally creates.
        Path("/run/sshd").mkdir(exist_ok=True)
    server = SshServer(cluster.allocate_address(), cluster.directory)
    with run_server_process(server.address, server.command):
        yield server
