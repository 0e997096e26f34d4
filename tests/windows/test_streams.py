"""Forwards, services, the proxy and `nc` of a Windows home."""

import contextlib
import queue
import random
import select
import socket
import subprocess
import threading
import time
import urllib.request

from cluster import TIMEOUT, connect, format_address, wait_until
from firewall import apply_firewall, format_ports
from servers import (TcpServer, abort, assert_echoes, echo, exchange, receive_exactly,
                     receive_until_end)

# A reset and the event loop's poll can come in either order.
RESET_COUNT = 50


def test_forward_carries_both_directions_to_their_ends(add_tunnel):
    content = random.randbytes(8_000_000)

    def send_content(connection):
        connection.sendall(content)
        connection.shutdown(socket.SHUT_WR)

    with connect(add_tunnel(echo)) as connection:
        threading.Thread(target=send_content, args=[connection], daemon=True).start()
        # Fills the buffers after the end of the input.
        time.sleep(1)
        assert receive_until_end(connection) == (content, "eof")


def test_reset_of_a_client_is_no_clean_end(add_tunnel):
    endings = queue.Queue()

    def report_ending(connection):
        connection.sendall(receive_exactly(connection, 4))
        endings.put(receive_until_end(connection)[1])

    forward = add_tunnel(report_ending)
    for index in range(RESET_COUNT):
        connection = connect(forward)
        assert_echoes(connection)
        connection.sendall(bytes(index % 5 * 10_000))
        abort(connection)
        assert endings.get(timeout=TIMEOUT) == "reset"


def reply_and_abort(connection):
    connection.sendall(receive_exactly(connection, 4))
    abort(connection)


def test_reset_of_a_server_is_no_clean_end(cluster, office, home, add_tunnel):
    target = cluster.allocate_address()
    home.add_service("abort", target)
    home.add_service("closed", cluster.allocate_address())
    forwards = [add_tunnel(reply_and_abort), office.add_forward("abort.home-17")]
    office.reload()

    with contextlib.closing(TcpServer(target, reply_and_abort)):
        for forward in forwards * RESET_COUNT:
            with connect(forward) as connection:
                connection.sendall(b"ping")
                assert receive_until_end(connection)[1] == "reset"
    assert "connection_refused" in office.run("nc", "closed.home-17", input="",
                                              expected_code=1).stderr


def test_udp_forward_returns_a_reply(cluster, office, home):
    target = cluster.allocate_address()
    office.add_service("desktop", target, protocol="udp")
    office.reload()
    # Wine sends from this address whichever address of 127/8 a socket has.
    forward = "127.0.0.1", 9000
    home.add_forward("desktop.london", protocol="udp", listen=format_address(forward))
    home.reload()

    with socket.socket(type=socket.SOCK_DGRAM) as server, \
            socket.socket(type=socket.SOCK_DGRAM) as client:
        server.bind(target)
        for size in (100, 0, 9000):
            datagram = random.randbytes(size)
            client.sendto(datagram, forward)
            server.settimeout(TIMEOUT)
            received, source = server.recvfrom(65535)
            server.sendto(received[::-1], source)
            client.settimeout(TIMEOUT)
            assert client.recvfrom(65535) == (datagram[::-1], forward)


def test_udp_service_works_once_its_port_is_open(cluster, office, home):
    target = "127.0.0.1", 9001
    home.add_service("desktop", target, protocol="udp")
    home.reload()
    forward = office.add_forward("desktop.home-17", protocol="udp")
    office.reload()

    with socket.socket(type=socket.SOCK_DGRAM) as server, \
            socket.socket(type=socket.SOCK_DGRAM) as client:
        for _ in range(10):
            client.sendto(b"ping", forward)
            time.sleep(0.1)
        server.bind(target)
        wait_until(lambda: client.sendto(b"ping", forward)
                   and select.select([server], [], [], 0)[0], "the server gets a datagram")


def test_curl_fetches_through_each_kind_of_proxy(home, add_service):
    content = random.randbytes(300_000)

    def serve_content(connection):
        while connection.recv(4096):
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 300000\r\n\r\n" + content)

    url = f"http://{add_service(serve_content)}.vantage/"
    proxy = format_address(home.add_listener("proxy"))
    home.reload()

    for options in (["--socks5-hostname"], ["--proxy"], ["--proxytunnel", "--proxy"]):
        assert subprocess.check_output(["curl", "-sS", "--noproxy", "", *options, proxy, url, url],
                                       timeout=TIMEOUT) == content * 2


def test_metrics_are_served(home):
    address = format_address(home.add_listener("metrics"))
    home.reload()

    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert b"\nvantage_ready 1" in opener.open(f"http://{address}/metrics", timeout=TIMEOUT).read()


def test_nc_keeps_bytes_and_reports_a_reset(home, add_service):
    text = "line\n\x1a" * 200_000

    assert home.run("nc", add_service(echo), input=text).stdout == text
    assert "reset" in home.run("nc", add_service(reply_and_abort), input="ping",
                               expected_code=1).stderr


def test_home_links_over_tcp_while_udp_is_blocked(host, cluster, home, add_tunnel):
    forward = add_tunnel(echo)
    home.stop()
    with apply_firewall(host, f"udp sport != {format_ports(cluster.nodes)} drop"):
        home.start()
        content = random.randbytes(100_000)
        assert exchange(forward, content) == (content, "eof")
