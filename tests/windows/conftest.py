"""A Windows home in a mesh of Linux offices. The tests share it, since a prefix takes 700 MB."""

import contextlib
import copy
import os
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from cluster import Address, Cluster, Node, format_address
from hosts import Host, create_host
from members import invite, wait_until_voting
from servers import Handler, TcpServer
from shares import add_share
from wine import WindowsNode, Wine


@pytest.fixture(scope="session")
def host() -> Iterator[Host]:
    """The network namespace of all processes and sockets."""
    if os.geteuid() != 0:
        pytest.skip("a network namespace needs root")
    with create_host() as instance, instance.enter_namespace():
        yield instance


@pytest.fixture(scope="session")
def cluster(host: Host, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """The office "london" with the share "builds", and the offices "paris" and "berlin"."""
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("mesh"))) as instance:
        offices = [instance.add_node(name, "office") for name in ("london", "paris", "berlin")]
        add_share(offices[0], instance.directory / "share")
        offices[0].config["listen_tcp"] = format_address(offices[0].address)
        instance.start()
        wait_until_voting(*offices)
        yield instance


@pytest.fixture(scope="session")
def wine(cluster: Cluster) -> Iterator[Wine]:
    with contextlib.closing(Wine(cluster.directory / "wine")) as instance:
        yield instance
    shutil.rmtree(cluster.directory / "wine")


@pytest.fixture(scope="session")
def installed_home(cluster: Cluster, wine: Wine) -> WindowsNode:
    node = WindowsNode(cluster, "home-17", wine)
    wine.run_installer("/i")
    assert "net start Vantage" in node.join(invite(cluster.nodes[0], "--group", "artists"),
                                            "--mirror-directory", r"C:\studio\mirrors")
    node.start()
    return node


@pytest.fixture
def home(installed_home: WindowsNode) -> Iterator[WindowsNode]:
    """The running service. Changes to its configuration end with the test."""
    config = copy.deepcopy(installed_home.config)
    log_size = len(installed_home.read_log())
    yield installed_home
    print(installed_home.read_log()[log_size:])
    if installed_home.config != config:
        installed_home.config = config
        installed_home.reload()


@pytest.fixture
def office(cluster: Cluster) -> Node:
    return cluster.nodes[0]


@pytest.fixture
def add_service(cluster: Cluster, office: Node) -> Iterator[Callable[[Handler], str]]:
    """Offers a handler as a service of the office, and returns its address in the mesh."""
    with contextlib.ExitStack() as stack:
        def add(handler: Handler) -> str:
            target = cluster.allocate_address()
            stack.enter_context(contextlib.closing(TcpServer(target, handler)))
            office.add_service(f"port-{target[1]}", target)
            office.reload()
            return f"port-{target[1]}.london"
        yield add


@pytest.fixture
def add_tunnel(home: WindowsNode,
               add_service: Callable[[Handler], str]) -> Callable[[Handler], Address]:
    """Returns the home's forward to such a service."""
    def add(handler: Handler) -> Address:
        address = home.add_forward(add_service(handler))
        home.reload()
        return address
    return add


@pytest.fixture
def source(cluster: Cluster, tmp_path: Path) -> Path:
    """A directory in the share, with the name of `tmp_path`."""
    path = cluster.directory / "share" / tmp_path.name
    path.mkdir()
    return path


@pytest.fixture
def local_directory(wine: Wine, tmp_path: Path) -> Path:
    """A directory on drive C, whose name needs more than one code page."""
    path = wine.drive / f"Büro 東京 {tmp_path.name}"
    path.mkdir()
    return path
