"""The resolver's DNS server and the lookups of targets, on a host with its own resolv.conf."""

import contextlib
import socket

import pytest
from cluster import TIMEOUT, connect, wait_until
from emulation import requires_emulator
from hosts import create_host
from name_server import NameServer
from servers import TcpServer, echo, receive_exactly

pytestmark = requires_emulator

RESOLVER_HOST, NEXT_HOST = "127.0.0.55", "127.0.0.99"
RESOLVER_FIRST = f"nameserver {RESOLVER_HOST}\nnameserver {NEXT_HOST}\n"
QUERY = b"id\1\0\0\1\0\0\0\0\0\0\5other\4test\0\0\1\0\1"
REFUSED = 5


@pytest.fixture
def start_office(office, tmp_path):
    """Runs the test in a namespace with an echo server on port 8000."""
    def start(resolv_conf):
        (tmp_path / "resolv.conf").write_text(resolv_conf)
        office.config["resolver"] = {"domains": ["studio.test"], "listen": f"{RESOLVER_HOST}:53"}
        office.start([*host.wrapper, "sh", "-c", 'mount --bind "$0" /etc/resolv.conf && exec "$@"',
                      tmp_path / "resolv.conf"])

    with create_host() as host, host.enter_namespace(), \
            contextlib.closing(TcpServer(("127.0.0.1", 8000), echo)):
        yield start


@pytest.fixture
def name_server(start_office):
    with contextlib.closing(NameServer(NEXT_HOST)) as server:
        yield server


def query_resolver(query=QUERY):
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(TIMEOUT)
        client.sendto(query, (RESOLVER_HOST, 53))
        return client.recv(512)


def call_service(office):
    result = office.run("nc", "echo.london", input="ping", expected_code=None)
    return result.stdout + result.stderr


def test_other_names_go_to_the_server_that_follows_in_resolv_conf(start_office, name_server,
                                                                  tmp_path):
    start_office(RESOLVER_FIRST)
    assert query_resolver().endswith(socket.inet_aton("127.0.0.1"))
    for text in (f"nameserver {NEXT_HOST}\n", f"nameserver {RESOLVER_HOST}\n" * 2,
                 f"nameserver {RESOLVER_HOST}\nnameserver 127.0.0.98\n"):
        (tmp_path / "resolv.conf").write_text(text)
        assert query_resolver()[3] & 0xF == REFUSED, text


def test_tcp_queries_are_answered_or_forwarded_over_tcp(office, start_office):
    def frame_message(message):
        return len(message).to_bytes(2) + message

    def receive_message(connection):
        return receive_exactly(connection, int.from_bytes(receive_exactly(connection, 2)))

    def send_large_reply(connection):
        connection.sendall(frame_message(receive_message(connection).ljust(65_535)))
        connection.recv(1)

    office.add_service("echo", ("127.0.0.1", 8000), hostnames=["other.studio.test"])
    start_office(RESOLVER_FIRST)
    address = wait_until(lambda: office.get_status()["hostnames"][0]["address"], "it is published")
    with connect((RESOLVER_HOST, 53)) as connection:
        connection.sendall(frame_message(QUERY.replace(b"\4test", b"\6studio\4test"))
                           + frame_message(QUERY))
        assert receive_message(connection).endswith(socket.inet_aton(address))
        assert receive_message(connection)[3] & 0xF == REFUSED
        with contextlib.closing(TcpServer((NEXT_HOST, 53), send_large_reply)):
            connection.sendall(frame_message(QUERY))
            assert receive_message(connection) == QUERY.ljust(65_535)


def test_question_that_a_local_cache_passes_back_is_refused(start_office):
    start_office(RESOLVER_FIRST)
    with socket.socket(type=socket.SOCK_DGRAM) as cache, \
            socket.socket(type=socket.SOCK_DGRAM) as client:
        cache.bind((NEXT_HOST, 53))
        cache.settimeout(TIMEOUT)
        client.sendto(QUERY, (RESOLVER_HOST, 53))
        assert query_resolver(b"ID" + cache.recv(512)[2:])[3] & 0xF == REFUSED


def test_removed_name_of_a_target_loses_its_address(office, start_office, name_server):
    office.add_service("echo", ("desk.lan.test", 8000))
    start_office(f"nameserver {NEXT_HOST}\n")
    assert call_service(office) == "ping"
    name_server.has_names = False
    wait_until(lambda: office.reload() or "cannot resolve" in call_service(office), "it is refused")
    name_server.has_names = True
    wait_until(lambda: call_service(office) == "ping", "the service works again")


def test_name_that_a_short_target_leads_to_is_omitted(office, start_office, name_server, tmp_path):
    office.add_service("echo", ("assets", 8000), hostnames=["assets.studio.test"])
    start_office(f"nameserver {NEXT_HOST}\n")
    wait_until(lambda: office.get_status()["hostnames"][0]["address"], "the name is published")
    (tmp_path / "resolv.conf").write_text("search studio.test\n" + RESOLVER_FIRST)
    wait_until(
        lambda: office.reload() or "target" in office.get_status()["hostnames"][0]["problem"],
        "the name is omitted")
    assert call_service(office) == "ping"


def test_name_that_a_short_seed_leads_to_is_omitted(office, start_office, name_server):
    office.add_service("echo", ("127.0.0.1", 8000), hostnames=["paris.studio.test"])
    start_office("search studio.test\n" + RESOLVER_FIRST)
    wait_until(lambda: office.get_status()["hostnames"][0]["address"], "the name is published")
    office.config["seeds"] = ["paris:7400"]
    office.reload()
    wait_until(lambda: "seed" in office.get_status()["hostnames"][0]["problem"], "it is omitted")
