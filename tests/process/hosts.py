"""Network namespaces joined by veth pairs, for tests that need real interfaces."""

import contextlib
import ctypes
import subprocess
import uuid
from collections.abc import Iterator

OFFICE_ADDRESS = "192.0.2.1"
HOME_ADDRESS = "192.0.2.2"


class Host:
    """A network namespace."""

    def __init__(self) -> None:
        self.namespace = f"vantage-{uuid.uuid4().hex[:12]}"
        self.wrapper = ["ip", "netns", "exec", self.namespace]

    def run_ip(self, arguments: str) -> None:
        subprocess.run(["ip", "-n", self.namespace, *arguments.split()], check=True)

    def run_nft(self, commands: str) -> None:
        subprocess.run([*self.wrapper, "nft", "-f", "-"], input=commands, text=True, check=True)

    @contextlib.contextmanager
    def enter_namespace(self) -> Iterator[None]:
        """The sockets that the calling thread creates meanwhile belong to this host."""
        setns = ctypes.CDLL(None).setns
        with open("/proc/thread-self/ns/net") as original, \
                open(f"/run/netns/{self.namespace}") as target:
            assert setns(target.fileno(), 0) == 0
            try:
                yield
            finally:
                assert setns(original.fileno(), 0) == 0


@contextlib.contextmanager
def create_host() -> Iterator[Host]:
    host = Host()
    subprocess.run(["ip", "netns", "add", host.namespace], check=True)
    try:
        host.run_ip("link set lo up")
        yield host
    finally:
        subprocess.run(["ip", "netns", "delete", host.namespace])


def connect_hosts(interface: str, addresses: dict[Host, str]) -> None:
    """Joins two hosts in a /24. Both ends are named `interface`."""
    first, second = addresses
    first.run_ip(f"link add {interface} type veth peer name {interface} netns {second.namespace}")
    for host, address in addresses.items():
        host.run_ip(f"address add {address}/24 dev {interface}")
        host.run_ip(f"link set {interface} up")


@contextlib.contextmanager
def create_hosts() -> Iterator[tuple[Host, Host]]:
    """Yields the office's host and the home's, joined by eth0."""
    with create_host() as office, create_host() as home:
        connect_hosts("eth0", {office: OFFICE_ADDRESS, home: HOME_ADDRESS})
        yield office, home
