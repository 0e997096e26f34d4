"""The resolver's DNS server and the lookups of targets, on a host with its own resolv.conf."""

import contextlib
import socket
import subprocess
import time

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
    def start(resolv_conf, host_sources="files dns"):
        (tmp_path / "resolv.conf").write_text(resolv_conf)
        (tmp_path / "nsswitch.conf").write_text(f"hosts: {host_sources}\n")
        office.config["resolver"] = {"domains": ["studio.test"], "listen": f"{RESOLVER_HOST}:53"}
        mounts = (f'mount --bind "$0/{name}" /etc/{name} && '
                  for name in ("resolv.conf", "nsswitch.conf"))
        office.start([*host.wrapper, "sh", "-c", "".join(mounts) + 'exec "$@"', tmp_path])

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


def test_next_server_may_be_link_local_and_follow_an_invalid_line(start_office):
    subprocess.run(["ip", "address", "add", "fe80::1/64", "dev", "lo", "nodad"], check=True)
    with contextlib.closing(NameServer("fe80::1%lo")):
        start_office(f"nameserver {RESOLVER_HOST}\nnameserver invalid\nnameserver fe80::1%lo\n")
        assert query_resolver().endswith(socket.inet_aton("127.0.0.1"))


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


def test_tcp_client_that_half_closes_gets_its_forwarded_reply(start_office):
    start_office(RESOLVER_FIRST)
    frame = len(QUERY).to_bytes(2) + QUERY
    with socket.create_server((NEXT_HOST, 53)) as listener, \
            connect((RESOLVER_HOST, 53)) as client:
        listener.settimeout(TIMEOUT)
        client.sendall(frame)
        client.shutdown(socket.SHUT_WR)
        with listener.accept()[0] as connection:
            connection.sendall(receive_exactly(connection, len(frame)))
            assert receive_exactly(client, len(frame)) == frame
        assert client.recv(1) == b""


@contextlib.contextmanager
def open_udp_socket(address=("127.0.0.1", 0)):
    with socket.socket(type=socket.SOCK_DGRAM) as result:
        result.bind(address)
        result.settimeout(TIMEOUT)
        yield result


def test_equal_concurrent_questions_all_reach_a_local_cache(start_office):
    start_office(RESOLVER_FIRST)
    queries = {bytes([0, index]) + QUERY[2:] for index in range(8)}
    with open_udp_socket((NEXT_HOST, 53)) as cache, open_udp_socket() as client:
        for query in queries:
            client.sendto(query, (RESOLVER_HOST, 53))
        forwarded_queries = set()
        while len(forwarded_queries) < len(queries):
            forwarded_queries.add(cache.recvfrom(512))
        for query, source in forwarded_queries:
            cache.sendto(query, source)
        assert {client.recv(512) for _ in queries} == queries


def test_local_cache_that_asks_the_resolver_first_gets_a_reply(start_office):
    """Like dnsmasq, the cache merges a query with its own, and asks again at a retransmission."""
    start_office(RESOLVER_FIRST)
    with open_udp_socket((NEXT_HOST, 53)) as cache, open_udp_socket() as upstream_socket:
        upstream_socket.sendto(QUERY, (RESOLVER_HOST, 53))
        query, source = cache.recvfrom(512)
        assert cache.recvfrom(512) == (query, source)
        cache.sendto(query, source)
        assert upstream_socket.recv(512) == QUERY


def test_question_that_a_local_cache_keeps_passing_back_is_refused(start_office):
    start_office(RESOLVER_FIRST)
    with open_udp_socket((NEXT_HOST, 53)) as cache:
        cache.sendto(QUERY, (RESOLVER_HOST, 53))
        # The limit of equal questions, one retransmission, and the refusal.
        for _ in range(130):
            message = cache.recv(512)
            if message[3] & 0xF == REFUSED:
                return
            cache.sendto(message, (RESOLVER_HOST, 53))
    pytest.fail("the loop does not end")


def test_question_that_a_local_cache_passes_back_on_tcp_is_refused(start_office):
    start_office(RESOLVER_FIRST)
    frame = len(QUERY).to_bytes(2) + QUERY
    with socket.create_server((NEXT_HOST, 53)) as cache, connect((RESOLVER_HOST, 53)) as client:
        cache.settimeout(TIMEOUT)
        client.sendall(frame)
        with cache.accept()[0], connect((RESOLVER_HOST, 53)) as upstream_connection:
            upstream_connection.sendall(frame)
            assert receive_exactly(upstream_connection, len(frame))[5] & 0xF == REFUSED


def test_question_on_tcp_is_refused_if_the_local_cache_has_no_upstream(start_office):
    start_office(RESOLVER_FIRST)
    frame = len(QUERY).to_bytes(2) + QUERY
    with (socket.create_server((NEXT_HOST, 53)) as cache, open_udp_socket((NEXT_HOST, 53)),
          connect((RESOLVER_HOST, 53)) as client):
        cache.settimeout(TIMEOUT)
        client.sendall(frame)
        with cache.accept()[0], connect((RESOLVER_HOST, 53)) as upstream_connection:
            upstream_connection.sendall(frame)
            assert receive_exactly(upstream_connection, len(frame))[5] & 0xF == REFUSED


@pytest.mark.parametrize("udp_reply", ["whole", "truncated", "missing", "truncated_in_a_loop"])
def test_equal_question_on_tcp_gets_a_reply_of_a_local_cache(start_office, udp_reply):
    start_office(RESOLVER_FIRST)
    first_frame = len(QUERY).to_bytes(2) + QUERY
    second_frame = first_frame[:2] + b"id" + QUERY[2:]
    with (socket.create_server((NEXT_HOST, 53)) as cache, open_udp_socket((NEXT_HOST, 53)) as udp,
          connect((RESOLVER_HOST, 53)) as first, connect((RESOLVER_HOST, 53)) as second):
        cache.settimeout(TIMEOUT)
        first.sendall(first_frame)
        with cache.accept()[0] as upstream:
            assert receive_exactly(upstream, len(first_frame)) == first_frame
            second.sendall(second_frame)
            query, source = udp.recvfrom(512)
            if udp_reply == "whole":
                udp.sendto(b"no" + query[2:], source)
                udp.sendto(query, source)
            elif udp_reply != "missing":
                # The wait for the first reply is twice as long.
                time.sleep(1)
                udp.sendto(query[:2] + bytes([query[2] | 2]) + query[3:], source)
                time.sleep(0.1)
            if udp_reply in ("truncated", "missing"):
                upstream.sendall(first_frame)
            if udp_reply == "truncated_in_a_loop":
                # Like dnsmasq, the cache asks its next server only if this connection ends.
                assert second.recv(1) == b""
                upstream.sendall(first_frame)
                assert receive_exactly(first, len(first_frame)) == first_frame
            else:
                assert receive_exactly(second, len(second_frame)) == second_frame


@pytest.mark.parametrize("host_sources", ["files dns", "dns files"])
def test_target_keeps_its_address_while_dns_is_down(office, start_office, name_server, tmp_path,
                                                    host_sources):
    office.add_service("echo", ("desk.lan.test", 8000))
    start_office(f"nameserver {NEXT_HOST}\n", host_sources)
    assert call_service(office) == "ping"
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.98\n")
    wait_until(lambda: office.reload() or "cannot resolve" in office.read_log(), "a lookup fails")
    assert call_service(office) == "ping"


@pytest.mark.parametrize("domains", ["corp.test", "other.test corp.test ."])
def test_target_keeps_its_address_until_every_search_domain_denies_it(office, start_office,
                                                                      name_server, domains):
    office.add_service("echo", ("desk.lab", 8000))
    start_office(f"nameserver {NEXT_HOST}\nsearch {domains}\n")
    assert call_service(office) == "ping"
    name_server.failing_domain, name_server.has_names = b"\4corp\4test", False
    wait_until(lambda: office.reload() or "cannot resolve" in office.read_log(), "a lookup fails")
    assert call_service(office) == "ping"
    name_server.failing_domain = b"\6broken\4test"
    wait_until(lambda: office.reload() or "cannot resolve" in call_service(office), "it is refused")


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
