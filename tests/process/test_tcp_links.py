"""Links over TCP, for a home whose UDP is blocked or throttled."""

import contextlib
import json
import random
import re
import socket
import threading
import tomllib

import pytest
from cluster import TIMEOUT, Node, connect, format_address, wait_until
from emulation import make_node, make_path, make_scenario, requires_emulator
from servers import echo, exchange, receive_exactly, receive_until_end

from bench.mesh import Mesh
from bench.network import EmulatedNetwork

SERVER_PORT = 7000
BLOCK = random.Random(1).randbytes(100_003)


class Transfer:
    """Verifies an endless stream from the office, or to it."""

    def __init__(self, sender, receiver):
        self.size = 0
        self.error = None
        for target, connection in ((self._send, sender), (self._receive, receiver)):
            threading.Thread(target=target, args=(connection,), daemon=True).start()

    def _send(self, connection):
        with connection, contextlib.suppress(OSError):
            while True:
                connection.sendall(BLOCK)

    def _receive(self, connection):
        try:
            with connection:
                while receive_exactly(connection, len(BLOCK)) == BLOCK:
                    self.size += len(BLOCK)
            self.error = "corrupt data"
        except (OSError, AssertionError) as error:
            self.error = error

    def wait_for_bytes(self, size):
        end = self.size + size
        wait_until(lambda: self.error or self.size >= end, f"{size} more bytes arrive")
        assert self.error is None


class Hotel:
    """A home behind NAT and a firewall, and two offices that take links on TCP port 443."""

    def __init__(self, network):
        self.network = network
        self.mesh = Mesh(network)
        self.mesh.has_tcp = True
        self.mesh.add_service("office", "server", SERVER_PORT)
        self.port = self.mesh.add_forward("home", "server.office")
        self.listener = network.create_socket("office", socket.SOCK_STREAM)
        self.listener.bind(("127.0.0.1", SERVER_PORT))
        self.listener.listen()
        self.listener.settimeout(TIMEOUT)

    def start_transfer(self, direction):
        client = self.network.create_socket("home", socket.SOCK_STREAM)
        client.connect(("127.0.0.1", self.port))
        server, _ = self.listener.accept()
        return Transfer(*((server, client) if direction == "pull" else (client, server)))

    def wait_for_transport(self, transport):
        def has_transport(node, peer):
            return any((link["peer"], link["transport"]) == (peer, transport)
                       for link in self.mesh.get_status(node)["links"])
        wait_until(lambda: has_transport("home", "office") and has_transport("office", "home"),
                   f"the link uses {transport}")


@pytest.fixture
def hotel(tmp_path):
    scenario = make_scenario(
        tmp_path, make_node("home", up_mbit=20, down_mbit=20, nat="port-restricted"),
        make_node("office", "office"), make_node("other", "office"),
        make_path("home", "office", 40, loss_percent=0.5), make_path("home", "other", 60),
        make_path("office", "other", 30))
    with EmulatedNetwork(scenario, tmp_path) as network:
        hotel = Hotel(network)
        with hotel.listener:
            yield hotel


@requires_emulator
def test_open_streams_move_to_tcp_and_return_with_udp(hotel):
    hotel.mesh.start()
    transfers = [hotel.start_transfer(direction) for direction in ("pull", "push")]
    for limit_mbit, transport in ((None, "udp"), (0, "tcp"), (None, "udp")):
        hotel.network.limit_udp("home", limit_mbit)
        hotel.wait_for_transport(transport)
        for transfer in transfers:
            transfer.wait_for_bytes(2_000_000)


@requires_emulator
def test_home_starts_without_udp_and_survives_resets_and_a_restart(hotel):
    hotel.network.limit_udp("home", 0)
    hotel.mesh.start()
    transfer = hotel.start_transfer("pull")
    transfer.wait_for_bytes(1_000_000)
    assert "uses TCP" in hotel.mesh.run_cli("home", "doctor")

    # The firewall forgets the present connections, and drops their segments.
    ports = [line.split()[2].split(":")[1] for line in hotel.network.run_command(
        "home", ["ss", "-Htn", "state", "established", "dport", "443"]).splitlines()]
    hotel.network.run_command("home", ["nft", """table ip lost { chain inbound {
        type filter hook prerouting priority raw; tcp dport { %s } drop; }; }""" % ",".join(ports)])
    transfer.wait_for_bytes(3_000_000)

    hotel.network.apply_process_action("restart", "office")
    hotel.mesh.wait_until_ready("office")
    wait_until(lambda: transfer.error, "the old stream fails")
    hotel.start_transfer("push").wait_for_bytes(1_000_000)


@requires_emulator
def test_streams_pass_a_path_that_silently_drops_large_segments(hotel):
    hotel.network.limit_udp("home", 0)
    hotel.mesh.start()
    hotel.network.inject_event("set_mtu", node="home", mtu=1100)
    for direction in ("pull", "push"):
        hotel.start_transfer(direction).wait_for_bytes(1_000_000)


@requires_emulator
def test_both_lanes_measure_a_path_that_has_become_longer(hotel):
    hotel.network.limit_udp("home", 0)
    hotel.mesh.start()
    transfer = hotel.start_transfer("pull")
    transfer.wait_for_bytes(1_000_000)
    hotel.network.inject_event("set_path", between=["home", "office"], rtt_ms=240)

    def has_new_minimum():
        sockets = hotel.network.run_command("office", ["ss", "-Htni", "sport", "443"])
        minima_ms = [float(value) for value in re.findall(r"mrtt:([0-9.]+)", sockets)]
        return minima_ms and min(minima_ms) > 200
    if "mrtt:" not in hotel.network.run_command("office", ["ss", "-Htni", "sport", "443"]):
        pytest.skip("the kernel does not allow BBR")
    wait_until(has_new_minimum, "BBR has replaced its minimum round trip")
    transfer.wait_for_bytes(1_000_000)


@requires_emulator
@pytest.mark.parametrize("direction", ["pull", "push"])
def test_bulk_leaves_a_udp_policer(hotel, direction):
    hotel.network.limit_udp("home", 1)
    hotel.mesh.start()
    transfer = hotel.start_transfer(direction)
    hotel.wait_for_transport("tcp")
    # The policer would take 100 s.
    transfer.wait_for_bytes(12_500_000)


@pytest.fixture
def tcp_address(cluster, office):
    address = cluster.allocate_address()
    office.config["listen_tcp"] = format_address(address)
    return address


def test_machine_joins_and_connects_at_the_port_of_its_token(cluster, office, tcp_address,
                                                             start_server, tmp_path):
    office.add_service("echo", start_server(echo))
    office.start()
    # Nothing listens at this UDP port.
    token = json.loads(office.run("ca", "invite", "--json", "--address",
                                  format_address(cluster.allocate_address())).stdout)["token"]
    home = Node(cluster, "laptop", [])
    cluster.nodes.append(home)
    home.run("join", token, "--name", "laptop", "--resolve", "studio.test")
    home.config = tomllib.loads(home.config_path.read_text()) | {"listen": home.config["listen"]}
    assert home.config["seed_tcp_port"] == tcp_address[1]
    assert home.config["resolver"] == {"domains": ["studio.test"]}
    forward = home.add_forward("echo.london")
    home.start()
    assert exchange(forward) == (b"ping", "eof")


def make_frame(payload):
    return len(payload).to_bytes(2, "big") + payload


def make_greeting(key, is_reply=False):
    return make_frame(b"VTGTCP1" + bytes([is_reply, 0]) + key.to_bytes(16, "big"))


def test_connections_of_strangers_are_bounded(cluster, office, tcp_address, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()
    for data in (b"GET / HTTP/1.1\r\n\r\n", make_frame(b"no greeting"), b"",
                 make_greeting(0) + make_frame(bytes(1000)) * 300):
        with connect(tcp_address) as connection, contextlib.suppress(ConnectionError):
            connection.sendall(data)
            assert receive_until_end(connection)[1] == "reset"

    with contextlib.ExitStack() as stack:
        connections = []
        for key in range(1, 1100):
            connections.append(stack.enter_context(connect(tcp_address)))
            connections[-1].sendall(make_greeting(key))
            assert receive_exactly(connections[-1], 27) == make_greeting(key, is_reply=True)
        connections[0].setblocking(False)
        with pytest.raises(ConnectionResetError):
            connections[0].recv(1)
        assert exchange(forward) == (b"ping", "eof")
        assert receive_until_end(connections[-1]) == (b"", "reset")


def test_home_may_not_listen_on_tcp(cluster, home):
    home.config["listen_tcp"] = format_address(cluster.allocate_address())
    home.write_config()
    assert "only an office" in home.run("run", expected_code=2).stderr
