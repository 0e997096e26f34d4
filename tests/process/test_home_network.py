"""A home behind NAT whose network changes under an open stream.

A stream fails after `stall_timeout_s` without a route, so its survival bounds the outage. `pytest
-s` prints the time until it resumed.
"""

import contextlib
import dataclasses
import json
import random
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import Address, connect, wait_until
from emulation import requires_emulator
from hosts import OFFICE_ADDRESS, Host, connect_hosts, create_host
from servers import TcpServer, assert_echoes, echo, receive_exactly, receive_until_end

pytestmark = requires_emulator

ECHO = ("127.0.0.1", 7)
DOWNLOAD = ("127.0.0.1", 19)
DOWNLOAD_CONTENT = random.Random(1).randbytes(5_000_000)
ROUTER_ADDRESS = "198.18.0.2"
VPN_ADDRESS = "198.18.1.2"


@dataclasses.dataclass
class Network:
    """The home reaches the office through `router`, and could through `vpn`. Both are NATs."""

    office: Host
    router: Host
    vpn: Host
    home: Host

    def connect_forward(self, address: Address) -> socket.socket:
        with self.home.enter_namespace():
            return connect(address)


def enable_forwarding(host: Host) -> None:
    with host.enter_namespace():
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def enable_masquerade(host: Host, subnet: str) -> None:
    host.run_nft("table ip nat { chain postrouting { type nat hook postrouting priority 100;"
                 f"ip saddr {subnet} masquerade; }}; }}")


@pytest.fixture
def network(office, home) -> Iterator[Network]:
    with contextlib.ExitStack() as stack:
        hosts = Network(*(stack.enter_context(create_host()) for _ in range(4)))
        internet = stack.enter_context(create_host())
        enable_forwarding(internet)
        connect_hosts("eth0", {hosts.office: OFFICE_ADDRESS, internet: "192.0.2.254"})
        hosts.office.run_ip("route add default via 192.0.2.254")
        for index, nat in enumerate([hosts.router, hosts.vpn]):
            connect_hosts(f"wan{index}", {internet: f"198.18.{index}.1", nat: f"198.18.{index}.2"})
            connect_hosts(f"lan{index}", {nat: f"10.{index}.0.1", hosts.home: f"10.{index}.0.2"})
            nat.run_ip(f"route add default via 198.18.{index}.1")
            enable_forwarding(nat)
            nat.run_nft("table ip filter { chain input { type filter hook input priority 0;"
                        "ct state new drop; }; }")
            enable_masquerade(nat, f"10.{index}.0.0/24")
        hosts.home.run_ip("route add default via 10.0.0.1 metric 100")

        for name, address, handler in [
                ("echo", ECHO, echo),
                ("download", DOWNLOAD, lambda connection: connection.sendall(DOWNLOAD_CONTENT))]:
            with hosts.office.enter_namespace():
                stack.enter_context(contextlib.closing(TcpServer(address, handler)))
            office.add_service(name, address)
            home.add_forward(f"{name}.london", listen=f"127.0.0.1:{address[1]}")
        office.config["listen"] = home.config["listen"] = "0.0.0.0:7400"
        home.config["seeds"] = [f"{OFFICE_ADDRESS}:7400"]
        office.start(hosts.office.wrapper)
        yield hosts


def assert_echoes_large_message(connection: socket.socket) -> None:
    message = DOWNLOAD_CONTENT[:10_000]
    connection.sendall(message)
    assert receive_exactly(connection, len(message)) == message


def assert_resumes(connection: socket.socket) -> None:
    start_time = time.monotonic()
    assert_echoes_large_message(connection)
    print(f"resume_s={time.monotonic() - start_time:.2f}")


@pytest.mark.parametrize("initiator", ["home", "office"])
def test_stream_survives_a_new_default_route(office, home, network, initiator):
    if initiator == "office":
        network.router.run_nft("table ip nat { chain prerouting { type nat hook prerouting "
                               "priority -100; iif wan0 udp dport 7400 dnat to 10.0.0.2; }; }")
        home.config["seeds"] = []
        office.config["seeds"] = [f"{ROUTER_ADDRESS}:7400"]
        office.reload()
    home.start(network.home.wrapper)
    wait_until(lambda: home.get_status()["member_count"] == 2, "the home knows the office")
    with network.connect_forward(ECHO) as connection:
        assert_echoes_large_message(connection)
        network.home.run_ip("route add default via 10.1.0.1 metric 50")
        assert_resumes(connection)
        assert office.get_status()["links"][0]["address"].startswith(VPN_ADDRESS)
        network.home.run_ip("route delete default via 10.1.0.1")
        assert_resumes(connection)


def test_stream_and_restart_survive_an_untranslated_nat_mapping(office, home, network):
    home.start(network.home.wrapper)
    with network.connect_forward(ECHO) as connection:
        assert_echoes_large_message(connection)
        network.router.run_nft("flush chain ip nat postrouting")
        subprocess.run([*network.router.wrapper, "conntrack", "--flush"], check=True)
        connection.sendall(b"lost")
        time.sleep(4)
        enable_masquerade(network.router, "10.0.0.0/24")
        start_time = time.monotonic()
        assert receive_exactly(connection, 4) == b"lost"
        print(f"resume_s={time.monotonic() - start_time:.2f}")
        assert_echoes_large_message(connection)
    assert office.get_status()["links"][0]["address"] != f"{ROUTER_ADDRESS}:7400"

    home.stop()
    home.start(network.home.wrapper)
    wait_until(lambda: home.get_status()["links"], "the home has a link")
    with network.connect_forward(ECHO) as connection:
        assert_echoes(connection)


def limit_mtu(network: Network, kind: str, mtu: int) -> None:
    if kind == "interface":
        network.home.run_ip(f"link set lan0 mtu {mtu}")
        network.router.run_ip(f"link set lan0 mtu {mtu}")
    else:
        network.router.run_ip(f"route change 10.0.0.0/24 dev lan0 mtu lock {mtu}")


@pytest.mark.parametrize("kind, mtu", [("interface", 1200), ("interface", 1100), ("inbound", 1100)])
def test_transfers_follow_a_smaller_mtu(home, network, kind, mtu):
    home.start(network.home.wrapper)
    with network.connect_forward(ECHO) as connection:
        assert_echoes_large_message(connection)
        wait_until(lambda: home.get_status()["links"][0]["max_datagram_size"] == 1472,
                   "the MTU search has ended")
        limit_mtu(network, kind, mtu)
        assert_resumes(connection)
    home.stop()
    home.start(network.home.wrapper)
    with network.connect_forward(DOWNLOAD) as connection:
        assert receive_until_end(connection) == (DOWNLOAD_CONTENT, "eof")
    assert "MTU" not in home.run("doctor").stdout


@pytest.mark.parametrize("kind", ["interface", "inbound"])
def test_mtu_below_the_minimum_is_named(home, network, kind):
    limit_mtu(network, kind, 1000)
    home.config["limits"] = {"stall_timeout_s": 4}
    home.start(network.home.wrapper)
    expected = ("drops large packets, through its MTU or a policer: "
                "the largest that passed had 1000 bytes, and the minimum is 1100")
    wait_until(lambda: expected in home.run("doctor", expected_code=None).stdout,
               "doctor names the MTU")
    checks = json.loads(home.run("doctor", "--json", expected_code=1).stdout)["checks"]
    assert [check["name"] for check in checks if check["result"] == "error"] == ["mtu"]

    result = home.run("nc", "download.london", expected_code=1, input="", errors="replace")
    assert f"a route {expected}" in result.stderr


def test_service_sets_the_stall_timeout_of_both_ends(office, home, network):
    office.add_service("ssh", ECHO, stall_timeout_s=300)
    office.config["limits"] = home.config["limits"] = {"stall_timeout_s": 3}
    office.reload()
    ssh_address = home.add_forward("ssh.london")
    home.start(network.home.wrapper)
    with network.connect_forward(ssh_address) as ssh, network.connect_forward(ECHO) as other:
        assert_echoes_large_message(ssh)
        assert_echoes_large_message(other)
        network.router.run_ip("route add blackhole 192.0.2.0/24")
        assert receive_until_end(other) == (b"", "reset")
        wait_until(lambda: office.get_status()["stream_count"] < 2, "the office times out")
        network.router.run_ip("route delete blackhole 192.0.2.0/24")
        assert_resumes(ssh)
