"""The SOCKS5 and HTTP proxy."""

import random
import subprocess
import time

import pytest
from cluster import TIMEOUT, connect, format_address
from servers import assert_echoes, echo, exchange, receive_exactly

NAME = b"echo.london.vantage"
SOCKS_HANDSHAKE = b"\x05\x01\x00" + b"\x05\x01\x00\x03" + bytes([len(NAME)]) + NAME + b"\x00\x50"
SOCKS_REPLY = b"\x05\x00" + b"\x05\x00\x00\x01" + bytes(6)
HTTP_HANDSHAKE = b"CONNECT %s:80 HTTP/1.1\r\nHost: %s\r\n\r\n" % (NAME, NAME)
HTTP_REPLY = b"HTTP/1.1 200 Connection established\r\n\r\n"


@pytest.fixture
def proxy(cluster, office, home, start_server, web_server):
    office.add_service("echo", start_server(echo))
    office.add_service("assets", web_server[0])
    address = home.add_listener("proxy")
    cluster.start()
    return address


def run_curl(*arguments):
    return subprocess.run(["curl", "-sS", "--noproxy", "", *arguments], capture_output=True,
                          timeout=TIMEOUT)


def test_curl_fetches_through_each_kind_of_proxy(proxy, web_server):
    content = random.randbytes(300_000)
    (web_server[1] / "asset").write_bytes(content)
    url = "http://assets.london.vantage/asset"
    for options in (["--socks5-hostname"], ["--proxy"], ["--proxytunnel", "--proxy"]):
        assert run_curl(*options, format_address(proxy), url, url).stdout == content * 2


@pytest.mark.parametrize("handshake, reply", [(SOCKS_HANDSHAKE, SOCKS_REPLY),
                                              (HTTP_HANDSHAKE, HTTP_REPLY)], ids=["socks", "http"])
def test_handshake_may_be_pipelined_or_split(proxy, handshake, reply):
    data = random.randbytes(40_000)
    assert exchange(proxy, handshake + data) == (reply + data, "eof")

    with connect(proxy) as connection:
        for byte in handshake:
            connection.sendall(bytes([byte]))
            time.sleep(0.002)
        assert receive_exactly(connection, len(reply)) == reply
        assert_echoes(connection)


def test_success_is_replied_without_asking_the_peer_and_a_refusal_is_a_reset(proxy, home):
    assert exchange(proxy, HTTP_HANDSHAKE.replace(b"echo", b"none"))[1] == "reset"
    home.wait_for_log("none.london failed: unknown_service")


def test_other_names_are_not_served(proxy, web_server):
    url = f"http://{format_address(web_server[0])}/"
    assert b"SERVICE.NODE.vantage" in run_curl("--proxy", format_address(proxy), url).stdout
    assert b"SOCKS5" in run_curl("--socks5-hostname", format_address(proxy), url).stderr


def test_pac_file_names_the_proxy(proxy):
    reply, ending = exchange(proxy, b"GET /proxy.pac HTTP/1.1\r\n\r\n")
    assert ending == "eof" and f"SOCKS5 {format_address(proxy)}".encode() in reply
