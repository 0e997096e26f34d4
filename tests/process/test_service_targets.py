"""Connections from a daemon to the targets of its services, on a host of their own."""

import socket

import pytest
import vantage
from cluster import TIMEOUT
from emulation import requires_emulator
from hosts import create_host

pytestmark = requires_emulator


@pytest.fixture
def host():
    with create_host() as instance:
        yield instance


def set_port_range(host, first_port, last_port):
    with host.enter_namespace(), open("/proc/sys/net/ipv4/ip_local_port_range", "w") as setting:
        setting.write(f"{first_port} {last_port}")


@pytest.mark.parametrize("target_host", ["127.0.0.1", "::1"])
def test_tcp_service_never_connects_to_itself(office, host, target_host):
    office.add_service("stopped", (target_host, 50000))
    office.start(host.wrapper)
    set_port_range(host, 50000, 50000)
    with vantage.Client(office.socket_path) as client, \
            pytest.raises(vantage.VantageError, match="^connection_refused") as raised:
        client.connect("stopped.london", b"request").read(timeout=TIMEOUT)
    assert not raised.value.peer_may_have_data


def test_udp_service_never_connects_to_itself(office, host):
    office.add_service("stopped", ("127.0.0.1", 50000), protocol="udp")
    forward = office.add_forward("stopped.london", protocol="udp")
    office.start(host.wrapper)
    with host.enter_namespace(), socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect(forward)
        set_port_range(host, 50000, 50000)
        client.send(b"request")
        office.wait_for_log("connection_refused")
        with pytest.raises(BlockingIOError):
            client.recv(100, socket.MSG_DONTWAIT)
