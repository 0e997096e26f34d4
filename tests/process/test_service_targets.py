"""A daemon's connections to local programs, on a host with its own kernel settings and DNS."""

import contextlib
import http.client
import os
import random
import re
import socket
import time
from pathlib import Path

import pytest
import vantage
from cluster import REPOSITORY, TIMEOUT, connect, wait_until
from emulation import requires_emulator
from hosts import HOME_ADDRESS, create_host, create_hosts
from name_server import NameServer
from servers import TcpServer, echo, receive_until_end

pytestmark = requires_emulator


@pytest.fixture
def host():
    with create_host() as instance:
        yield instance


def set_ipv4_setting(host, name, value):
    with host.enter_namespace(), open(f"/proc/sys/net/ipv4/{name}", "w") as setting:
        setting.write(value)


def set_port_range(host, first_port, last_port):
    set_ipv4_setting(host, "ip_local_port_range", f"{first_port} {last_port}")


def serve_on(host, address, handler):
    with host.enter_namespace():
        return contextlib.closing(TcpServer(address, handler))


def start_with_etc_file(node, host, path):
    """Starts `node` with `path` mounted over the file of the same name in /etc."""
    node.start([*host.wrapper, "sh", "-c", f'mount --bind "$0" /etc/{path.name} && exec "$@"',
                path])


def assert_service_echoes(node, address):
    with vantage.Client(node.socket_path) as client:
        assert client.connect(address, b"ping").read(timeout=TIMEOUT) == b"ping"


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


def test_late_refusal_of_one_datagram_does_not_repeat_another(office, tmp_path):
    (tmp_path / "hosts").write_text(f"{HOME_ADDRESS} voice.test\n192.0.2.3 voice.test\n")
    office.add_service("voice", ("voice.test", 5000), protocol="udp")
    forward = office.add_forward("voice.london", protocol="udp")
    received = []
    with create_hosts() as (office_host, server_host):
        server_host.run_ip("address add 192.0.2.3/24 dev eth0")
        start_with_etc_file(office, office_host, tmp_path / "hosts")
        with office_host.enter_namespace():
            client = socket.socket(type=socket.SOCK_DGRAM)
        with server_host.enter_namespace():
            server = socket.socket(type=socket.SOCK_DGRAM)
            packets, icmp = (socket.socket(type=socket.SOCK_RAW, proto=protocol)
                             for protocol in (socket.IPPROTO_UDP, socket.IPPROTO_ICMP))
        with client, server, packets, icmp:
            server.bind(("0.0.0.0", 5000))
            server.settimeout(TIMEOUT)
            for datagram in (b"first", b"second"):
                client.sendto(datagram, forward)
                received.append(server.recvfrom(100))
            icmp.sendto(format_port_unreachable(packets.recv(100)), received[0][1])
            server.settimeout(1)
            with pytest.raises(TimeoutError):
                server.recv(100)
            server.settimeout(TIMEOUT)
            client.sendto(b"third", forward)
            datagram, source = server.recvfrom(100)
            assert datagram == b"third" and source != received[0][1]


def format_port_unreachable(packet):
    """Returns the ICMP message that refuses an IPv4 `packet` (RFC 792)."""
    checksum = -int.from_bytes(b"\x03\x03" + packet[:28]) % 0xFFFF
    return b"\x03\x03" + checksum.to_bytes(2) + bytes(4) + packet[:28]


@pytest.mark.parametrize("interface", ["forward", "proxy"])
def test_paused_reader_gets_the_end_of_a_reply(office, host, interface):
    if not os.path.exists("/proc/sys/net/ipv4/tcp_rto_max_ms"):
        pytest.skip("tcp_rto_max_ms needs Linux 6.15")
    # Linux now resets a closed socket with a zero window after 2 s instead of 6 minutes.
    set_ipv4_setting(host, "tcp_rto_max_ms", "1000")
    body = random.randbytes(300_000)
    office.add_service("web", ("127.0.0.1", 8000))
    address = office.add_listener("proxy") if interface == "proxy" \
        else office.add_forward("web.london")

    def respond(connection):
        receive_until_end(connection)
        connection.sendall(b"HTTP/1.0 200 OK\r\n\r\n" + body)

    office.start(host.wrapper)
    with serve_on(host, ("127.0.0.1", 8000), respond), host.enter_namespace(), \
            connect(address) as reader, connect(address) as non_reader:
        for connection in (reader, non_reader):
            connection.sendall(b"GET http://web.london.vantage/ HTTP/1.0\r\n\r\n")
            connection.shutdown(socket.SHUT_WR)
        time.sleep(8)
        reply, ending = receive_until_end(reader)
    assert reply.endswith(body) and ending == "eof"
    wait_until(lambda: office.get_status()["socket_count"] == 0, "both sockets are released")


@pytest.fixture
def name_server(office, host, tmp_path):
    """Starts the office with the service "echo", whose server listens only on IPv4."""
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    office.add_service("echo", ("echo.test", 8000))
    with host.enter_namespace():
        server = NameServer()
    with contextlib.closing(server):
        start_with_etc_file(office, host, tmp_path / "resolv.conf")
        with serve_on(host, ("127.0.0.1", 8000), echo):
            assert_service_echoes(office, "echo.london")
        yield server


def test_reload_during_a_dns_outage_keeps_the_addresses_of_a_target(office, host, name_server):
    name_server.failing_families = {socket.AF_INET, socket.AF_INET6}
    with serve_on(host, ("127.0.0.1", 8000), echo):
        office.config["service"][0]["allow"] = ["node:paris"]
        office.reload()
        with pytest.raises(vantage.VantageError, match="^denied"):
            assert_service_echoes(office, "echo.london")
        office.config["service"][0]["allow"] = ["node:london"]
        office.reload()
        assert_service_echoes(office, "echo.london")


def test_failed_query_for_one_family_keeps_its_addresses(office, host, name_server):
    name_server.failing_families = {socket.AF_INET}
    # Failed connections cause a lookup every second.
    end_time = time.monotonic() + 3
    while time.monotonic() < end_time or name_server.failure_count == 0:
        with pytest.raises(vantage.VantageError, match="^connection_refused"):
            assert_service_echoes(office, "echo.london")
        assert time.monotonic() < end_time + TIMEOUT
        time.sleep(0.1)
    with serve_on(host, ("127.0.0.1", 8000), echo):
        assert_service_echoes(office, "echo.london")


def test_daemon_answers_and_stops_while_it_reads_the_hosts_file(office, host, tmp_path):
    # Opening a FIFO lasts until it has a writer.
    os.mkfifo(tmp_path / "hosts")
    start_with_etc_file(office, host, tmp_path / "hosts")
    office.add_service("echo", ("echo.test", 8000))
    office.reload()
    wait_until(lambda: any(path.read_text() == "wait_for_partner" for path in
                           Path(f"/proc/{office.process.pid}/task").glob("*/wchan")),
               "a thread opens the hosts file")
    assert office.get_status()["ready"]
    assert office.stop() == 0
    assert "exiting without the last saves" not in office.read_log()


def test_lookup_continues_after_a_search_domain_fails(office, host, tmp_path):
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\nsearch broken.test studio.test\n")
    office.add_service("echo", ("echo", 8000))
    with host.enter_namespace(), contextlib.closing(NameServer()), \
            serve_on(host, ("127.0.0.1", 8000), echo):
        start_with_etc_file(office, host, tmp_path / "resolv.conf")
        assert_service_echoes(office, "echo.london")


def test_name_server_may_have_a_link_local_address(office, host, tmp_path):
    host.run_ip("address add fe80::53/64 dev lo nodad")
    (tmp_path / "resolv.conf").write_text("nameserver fe80::53%lo\n")
    office.add_service("echo", ("echo.studio.test", 8000))
    with host.enter_namespace(), contextlib.closing(NameServer("fe80::53%lo")), \
            serve_on(host, ("127.0.0.1", 8000), echo):
        start_with_etc_file(office, host, tmp_path / "resolv.conf")
        assert_service_echoes(office, "echo.london")


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_silent_address_of_a_target_is_tried_only_once(office, tmp_path, is_abandoned):
    (tmp_path / "hosts").write_text(f"2001:db8::2 echo.test\n{HOME_ADDRESS} echo.test\n")
    office.config["service"] = [
        {"name": "echo", "target": "echo.test", "ports": "8000-8001", "allow": ["*"]}]
    with create_hosts() as (office_host, server_host), \
            serve_on(server_host, (HOME_ADDRESS, 8000), echo), \
            serve_on(server_host, (HOME_ADDRESS, 8001), echo):
        server_host.run_ip("address add 2001:db8::2/64 dev eth0 nodad")
        office_host.run_ip("address add 2001:db8::1/64 dev eth0 nodad")
        server_host.run_nft("""table ip6 firewall { chain input {
            type filter hook input priority 0; tcp dport 8000 drop; }; }""")
        start_with_etc_file(office, office_host, tmp_path / "hosts")
        with vantage.Client(office.socket_path) as client:
            stream = client.connect("echo.london:8000", b"ping")
            wait_until(lambda: office.get_status()["socket_count"], "the office connects")
            if is_abandoned:
                time.sleep(1)
            else:
                assert stream.read(timeout=TIMEOUT) == b"ping"
            stream.reset()
            wait_until(lambda: not office.get_status()["socket_count"], "the connection ends")
        with server_host.enter_namespace(), \
                socket.create_server(("2001:db8::2", 8000), family=socket.AF_INET6) as ipv6_server:
            server_host.run_nft("flush ruleset")
            for port in (8001, 8000):
                assert_service_echoes(office, f"echo.london:{port}")
            ipv6_server.setblocking(False)
            with pytest.raises(BlockingIOError):
                ipv6_server.accept()


def test_exhausted_ports_towards_a_lan_target_are_a_safe_refusal(office):
    office.add_service("echo", (HOME_ADDRESS, 8000))
    with create_hosts() as (office_host, server_host), \
            serve_on(server_host, (HOME_ADDRESS, 8000), echo):
        office.start(office_host.wrapper)
        set_port_range(office_host, 50000, 50003)
        with vantage.Client(office.socket_path) as client, \
                pytest.raises(vantage.VantageError, match="^overloaded.*port_range") as raised:
            # The side that closes first keeps its port in TIME_WAIT.
            for _ in range(5):
                with client.connect("echo.london") as stream:
                    stream.shutdown_write()
                    assert stream.read(timeout=TIMEOUT) == b""
    assert not raised.value.peer_may_have_data


def test_proxied_uploads_to_a_lan_target_outnumber_the_ports(office):
    def respond(connection):
        request = b""
        while not request.endswith(b"body"):
            request += connection.recv(1000)
        connection.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")
        receive_until_end(connection)

    office.add_service("web", (HOME_ADDRESS, 8000))
    proxy = office.add_listener("proxy")
    with create_hosts() as (office_host, server_host), \
            serve_on(server_host, (HOME_ADDRESS, 8000), respond), office_host.enter_namespace():
        office.start(office_host.wrapper)
        set_port_range(office_host, 50000, 54499)
        client = http.client.HTTPConnection(*proxy, timeout=TIMEOUT)
        for _ in range(6000):
            client.request("POST", "http://web.london.vantage/", b"body")
            response = client.getresponse()
            assert (response.status, response.read()) == (204, b"")
        client.close()


def test_udp_replies_leave_from_each_dialled_address(office):
    office.add_service("echo", ("127.0.0.1", 5000), protocol="udp")
    office.config["forward"] = [
        {"listen": "0.0.0.0:9000", "to": "echo.london", "protocol": "udp", "allow_remote": True}]
    addresses = {("127.0.0.1", 9000), ("127.0.0.2", 9000)}
    with create_hosts() as (host, _), host.enter_namespace(), \
            socket.socket(type=socket.SOCK_DGRAM) as client, \
            socket.socket(type=socket.SOCK_DGRAM) as server:
        office.start(host.wrapper)
        server.bind(("127.0.0.1", 5000))
        for endpoint in (client, server):
            endpoint.settimeout(TIMEOUT)
        for address in addresses:
            client.sendto(b"ping", address)
        for request in [server.recvfrom(100) for _ in addresses]:
            server.sendto(*request)
        sources = {client.recvfrom(100)[1] for _ in addresses}
    assert sources == addresses


def test_udp_burst_reaches_the_second_address_of_a_lan_target(office, tmp_path):
    (tmp_path / "hosts").write_text(f"{HOME_ADDRESS} voice.test\n192.0.2.3 voice.test\n")
    office.add_service("voice", ("voice.test", 5000), protocol="udp")
    forward = office.add_forward("voice.london", protocol="udp")
    with create_hosts() as (office_host, server_host), server_host.enter_namespace(), \
            socket.socket(type=socket.SOCK_DGRAM) as server, office_host.enter_namespace(), \
            socket.socket(type=socket.SOCK_DGRAM) as client:
        server_host.run_ip("address add 192.0.2.3/24 dev eth0")
        server.bind(("192.0.2.3", 5000))
        start_with_etc_file(office, office_host, tmp_path / "hosts")
        # Both datagrams wait for ARP, so the first refusal follows them.
        server_host.run_ip("link set eth0 arp off")
        for datagram in (b"first", b"second"):
            client.sendto(datagram, forward)
        time.sleep(0.5)
        server_host.run_ip("link set eth0 arp on")
        server.settimeout(TIMEOUT)
        assert {server.recv(100), server.recv(100)} == {b"first", b"second"}
        server.settimeout(0.5)
        with pytest.raises(TimeoutError):
            server.recv(100)


@pytest.mark.parametrize("fault", ["closed_port", "ipv6_prohibited"])
def test_short_udp_flows_reach_the_working_address_of_a_lan_target(office, tmp_path, fault):
    first_address = HOME_ADDRESS if fault == "closed_port" else "2001:db8::2"
    (tmp_path / "hosts").write_text(f"{first_address} voice.test\n192.0.2.3 voice.test\n")
    office.add_service("voice", ("voice.test", 5000), protocol="udp")
    forward = office.add_forward("voice.london", protocol="udp")
    with create_hosts() as (office_host, server_host), server_host.enter_namespace(), \
            socket.socket(type=socket.SOCK_DGRAM) as server, office_host.enter_namespace(), \
            contextlib.ExitStack() as stack:
        server_host.run_ip("address add 192.0.2.3/24 dev eth0")
        server_host.run_ip("address add 2001:db8::2/64 dev eth0 nodad")
        server_host.run_nft("""table ip6 firewall { chain input {
            type filter hook input priority 0;
            udp dport 5000 reject with icmpv6 type admin-prohibited; }; }""")
        office_host.run_ip("address add 2001:db8::1/64 dev eth0 nodad")
        server.bind(("192.0.2.3", 5000))
        server.settimeout(10)
        start_with_etc_file(office, office_host, tmp_path / "hosts")
        # Far more flows than a host sends ICMP errors for.
        for _ in range(50):
            client = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            client.settimeout(TIMEOUT)
            client.sendto(b"query", forward)
            server.sendto(*server.recvfrom(100))
            assert client.recv(100) == b"query"


def test_packaged_settings_free_the_ports_of_closed_connections_to_a_lan_target(office):
    port_count = 10
    settings = (REPOSITORY / "packaging/30-vantage.conf").read_text()
    office.add_service("echo", (HOME_ADDRESS, 5000))
    with create_hosts() as (office_host, server_host), \
            serve_on(server_host, (HOME_ADDRESS, 5000), echo):
        for name, value in re.findall(r"^net\.ipv4\.(\w+) = (\d+)$", settings, re.MULTILINE):
            set_ipv4_setting(office_host, name, value)
        office.start(office_host.wrapper)
        set_port_range(office_host, 50000, 50000 + port_count - 1)
        for _ in range(2):
            for _ in range(port_count):
                # The daemon ends its direction first, so it keeps the port in TIME_WAIT.
                assert office.run("nc", "echo.london", input="ping").stdout == "ping"
            time.sleep(3)
