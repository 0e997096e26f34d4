"""Two network namespaces joined by a veth pair, for tests that need real interfaces."""

import contextlib
import subprocess
import uuid
from collections.abc import Iterator

OFFICE_ADDRESS = "192.0.2.1"
HOME_ADDRESS = "192.0.2.2"


class Host:
    """A network namespace whose interface is eth0."""

    def __init__(self) -> None:
        self.namespace = f"vantage-{uuid.uuid4().hex[:12]}"
        self.wrapper = ["ip", "netns", "exec", self.namespace]

    def run_ip(self, arguments: str) -> None:
        subprocess.run(["ip", "-n", self.namespace, *arguments.split()], check=True)


@contextlib.contextmanager
def create_hosts() -> Iterator[tuple[Host, Host]]:
    """Yields the office's host and the home's."""
    office, home = Host(), Host()
    with contextlib.ExitStack() as stack:
        for host in (office, home):
            subprocess.run(["ip", "netns", "add", host.namespace], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", host.namespace])
        office.run_ip(f"link add eth0 type veth peer name eth0 netns {home.namespace}")
        for host, address in [(office, OFFICE_ADDRESS), (home, HOME_ADDRESS)]:
            host.run_ip(f"address add {address}/24 dev eth0")
            host.run_ip("link set eth0 up")
            host.run_ip("link set lo up")
        yield office, home
