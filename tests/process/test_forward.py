"""Unmodified programs through a forward."""

import concurrent.futures
import hashlib
import json
import os
import random
import socket
import subprocess

import pytest
from cluster import TIMEOUT, connect, format_address, wait_until
from servers import echo, exchange, receive_exactly, receive_until_end, run_server_process


def test_curl_fetches_a_file(cluster, office, home, web_server):
    address, root = web_server
    content = random.randbytes(10_000)
    (root / "asset").write_bytes(content)
    office.add_service("Assets", address, allow=["group:artists"])
    forward = home.add_forward("assets.LONDON.vantage")
    cluster.start()

    url = f"http://{format_address(forward)}/asset"
    assert subprocess.check_output(["curl", "-sS", "--noproxy", "*", url, url],
                                   timeout=TIMEOUT) == content * 2


def test_ssh_runs_a_command(cluster, office, home, ssh_server):
    office.add_service("ssh", ssh_server.address)
    host, port = home.add_forward("ssh.london")
    cluster.start()

    data = random.randbytes(3_000_000)
    output = subprocess.check_output(
        ["ssh", *ssh_server.client_options, f"-p{port}", host, "sha256sum"], input=data,
        timeout=TIMEOUT)
    assert output.split()[0].decode() == hashlib.sha256(data).hexdigest()


@pytest.mark.parametrize("options", [[], ["--reverse", "--parallel", "4"]])
def test_iperf3_completes(cluster, office, home, options):
    target = cluster.allocate_address()
    office.add_service("iperf", target)
    host, port = home.add_forward("iperf.london")
    cluster.start()

    with run_server_process(target, ["iperf3", "-s", "-B", target[0], "-p", target[1]]):
        report = json.loads(subprocess.check_output(
            ["iperf3", "-c", host, "-p", str(port), "-n", "50M", "--json", *options],
            timeout=TIMEOUT))
    assert "error" not in report
    assert report["end"]["sum_received"]["bytes"] > 25_000_000


@pytest.mark.parametrize("megabyte_count", [
    200,
    pytest.param(5000, marks=pytest.mark.skipif(
        "VANTAGE_LARGE_TESTS" not in os.environ, reason="set VANTAGE_LARGE_TESTS=1 to run")),
])
def test_large_transfer_keeps_its_checksum(cluster, add_tunnel, megabyte_count):
    sent_digest, received_digest = hashlib.sha256(), hashlib.sha256()

    def send_blocks(connection):
        content = random.randbytes(1_000_000)
        for index in range(megabyte_count):
            block = index.to_bytes(8) + content[8:]
            sent_digest.update(block)
            connection.sendall(block)

    forward = add_tunnel(send_blocks)
    cluster.start()

    received_size = 0
    with connect(forward) as connection:
        while data := connection.recv(1 << 20):
            received_digest.update(data)
            received_size += len(data)
    assert received_size == megabyte_count * 1_000_000
    assert received_digest.digest() == sent_digest.digest()


def test_concurrent_connections_keep_their_data_apart(cluster, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()

    requests = [random.randbytes(random.randint(0, 50_000)) for _ in range(400)]
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        replies = list(pool.map(lambda request: exchange(forward, request), requests))
    assert replies == [(request, "eof") for request in requests]


def test_server_may_end_its_direction_first(cluster, add_tunnel):
    upload = concurrent.futures.Future()

    def greet_and_receive(connection):
        connection.sendall(b"hello")
        connection.shutdown(socket.SHUT_WR)
        upload.set_result(receive_until_end(connection))

    forward = add_tunnel(greet_and_receive)
    cluster.start()

    data = random.randbytes(2_000_000)
    with connect(forward) as connection:
        assert receive_until_end(connection) == (b"hello", "eof")
        connection.sendall(data)
    assert upload.result(TIMEOUT) == (data, "eof")


def test_target_and_seed_may_be_names(cluster, office, home):
    with socket.create_server(("127.0.0.1", 0)) as listener, \
            socket.socket(type=socket.SOCK_DGRAM) as placeholder:
        placeholder.bind(("0.0.0.0", 0))
        port = placeholder.getsockname()[1]
        placeholder.close()
        office.config["listen"] = f"127.0.0.1:{port}"
        office.add_service("named", ("localhost", listener.getsockname()[1]))
        home.config["seeds"] = [f"localhost:{port}"]
        forward = home.add_forward("named.london")
        cluster.start()

        listener.settimeout(TIMEOUT)
        with connect(forward) as client, listener.accept()[0] as server:
            server.sendall(b"hello")
            assert receive_exactly(client, 5) == b"hello"


def test_udp_forward_keeps_sources_and_datagram_boundaries(cluster, office, home):
    target = cluster.allocate_address()
    office.add_service("desktop", target, protocol="udp")
    forward = home.add_forward("desktop.london", protocol="udp")
    cluster.start()

    with socket.socket(type=socket.SOCK_DGRAM) as server, \
            socket.socket(type=socket.SOCK_DGRAM) as first, \
            socket.socket(type=socket.SOCK_DGRAM) as second:
        server.bind(target)
        for endpoint in (server, first, second):
            endpoint.settimeout(TIMEOUT)
        sources = set()
        for client, size in [(first, 100), (second, 1400), (first, 0), (second, 9000)]:
            datagram = random.randbytes(size)
            client.sendto(datagram, forward)
            received, source = server.recvfrom(65535)
            assert received == datagram
            server.sendto(datagram[::-1], source)
            assert client.recvfrom(65535) == (datagram[::-1], forward)
            sources.add(source)
        assert len(sources) == 2


def test_forward_reaches_a_service_of_its_own_node(office, start_server):
    target = start_server(echo)
    office.add_service("echo", target, allow=["node:london"])
    office.add_service("private", target, allow=["group:artists"])
    forward = office.add_forward("echo.london")
    office.start()

    assert exchange(forward) == (b"ping", "eof")
    text = random.randbytes(5_000_000).hex()
    assert office.run("nc", "echo.london", input=text).stdout == text
    assert "denied" in office.run("nc", "private.london", input="", expected_code=1).stderr
    wait_until(lambda: office.get_status()["stream_count"] == 0, "every stream is released")
