"""Fixtures for tests of real processes on loopback."""

import contextlib
import ctypes
import os
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import pytest
from cluster import Address, Cluster, Node
from servers import Handler, SshServer, TcpServer, run_server_process
from shares import WITHOUT_CAPABILITIES, Transfer, add_share

from bench.programs import locate_volatile_record

CLONE_NEWNS = 0x20000


@pytest.fixture(scope="session", autouse=True)
def isolate_mounts() -> None:
    """Hides the mounts of other workers, whose rapid changes make a share keep a removed mount.

    Without the privilege for that, no test mounts anything.
    """
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0:
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(tmp_path)) as instance:
        yield instance
    for node in instance.nodes:
        with contextlib.suppress(OSError):
            locate_volatile_record(node.state_directory).unlink()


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


@pytest.fixture(autouse=True)
def isolate_user_cache(monkeypatch: pytest.MonkeyPatch,
                       tmp_path_factory: pytest.TempPathFactory) -> None:
    """Keeps the hash cache of `get` and `put` out of the developer's home directory."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.getbasetemp() / "cache"))


@pytest.fixture
def share(cluster: Cluster, office: Node, home: Node, tmp_path: Path) -> Path:
    """Starts the cluster, and returns the directory of the office's share "builds"."""
    path = add_share(office, tmp_path / "share")
    cluster.start()
    return path


@pytest.fixture(params=["get", "put"])
def transfer(request: pytest.FixtureRequest, home: Node, share: Path, tmp_path: Path) -> Transfer:
    return Transfer(request.param, home, share, tmp_path / "local")


@pytest.fixture
def download(home: Node, share: Path, tmp_path: Path) -> Transfer:
    return Transfer("get", home, share, tmp_path / "download")


@pytest.fixture
def upload(home: Node, share: Path, tmp_path: Path) -> Transfer:
    return Transfer("put", home, share, tmp_path / "upload")


@pytest.fixture(params=["get", "put"])
def start_transfer_to(request: pytest.FixtureRequest, office: Node, home: Node,
                      tmp_path: Path) -> Callable[..., Transfer]:
    """Starts the cluster, and returns a Transfer to the given directory."""
    def start(destination_directory: Path, wrapper: Sequence[str] = ()) -> Transfer:
        directories = [tmp_path / "sources", destination_directory]
        share, local_directory = directories if request.param == "get" else directories[::-1]
        add_share(office, share)
        office.start(wrapper)
        home.start()
        return Transfer(request.param, home, share, local_directory, wrapper)
    return start


@pytest.fixture
def unprivileged_transfer(start_transfer_to: Callable[..., Transfer], tmp_path: Path) -> Transfer:
    """A Transfer whose two sides are subject to file permissions, even if they run as root."""
    return start_transfer_to(tmp_path / "destinations", WITHOUT_CAPABILITIES)
