"""SERVICE.any through each interface, and restarts of an office."""

import contextlib
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import vantage
from cluster import TIMEOUT, connect, format_address, run_vantage, wait_until
from emulation import requires_emulator
from hosts import create_host
from servers import exchange, receive_until_end


@pytest.fixture
def offices(cluster, office, start_server):
    """Two offices by name, not started yet. Their service "name" replies with that name."""
    nodes = {node.name.encode(): node for node in (office, cluster.add_node("paris", "office"))}
    for name, node in nodes.items():
        def send_name(connection, name=name):
            connection.recv(100)
            connection.sendall(name)
        node.add_service("name", start_server(send_name))
    return nodes


def start_mesh(cluster, home):
    cluster.start()
    wait_until(lambda: len(home.get_status()["links"]) == 2, "the home has links to both offices")


def test_each_interface_reaches_an_office(cluster, offices, home, web_server):
    (web_server[1] / "asset").write_text("content")
    offices[b"paris"].add_service("assets", web_server[0])
    forward, proxy = home.add_forward("name.any"), home.add_listener("proxy")
    start_mesh(cluster, home)

    assert exchange(forward)[0] in offices
    assert home.run("nc", "name.ANY.vantage", input="ping").stdout.encode() in offices
    with vantage.Client(home.socket_path) as client:
        assert client.connect("name.any", b"ping").read(timeout=TIMEOUT) in offices
    for options in (["--socks5-hostname"], ["--proxy"], ["--proxytunnel", "--proxy"]):
        assert subprocess.check_output(
            ["curl", "-sS", "--noproxy", "", *options, format_address(proxy),
             "http://assets.any.vantage/asset"], timeout=TIMEOUT) == b"content"
    error = home.run("nc", "none.any", input="", expected_code=1).stderr
    assert 'unknown_service: no office offers service "none"' in error


@requires_emulator
def test_new_service_of_an_office_that_is_cut_off_is_reached(cluster, home, start_server):
    home.config["relay"] = {"enabled": False}
    for index in range(4):
        cluster.add_node(f"office-{index}", "office")
    provider = cluster.nodes[-1]
    with create_host() as host, host.enter_namespace():
        cluster.start()
        wait_until(lambda: "unknown_service" in home.run("nc", "name.any", input="",
                                                         expected_code=1).stderr,
                   "every office has confirmed its record")
        rules = "".join(f"udp sport {first.address[1]} udp dport {second.address[1]} drop;"
                        for node in cluster.nodes[:-1] if node is not home
                        for first, second in [(node, provider), (provider, node)])
        ports = ", ".join(str(node.address[1]) for node in cluster.nodes)
        host.run_nft("table ip filter { chain input { type filter hook input priority 0;"
                     f"{rules} tcp dport {{ {ports} }} drop; }}; }}")
        provider.add_service("name", start_server(lambda connection: connection.sendall(b"new")))
        provider.reload()

        def request_service():
            result = home.run("nc", "name.any", input="", expected_code=None)
            assert "unknown_service" not in result.stderr
            return result.stdout == "new"
        wait_until(request_service, "the home reaches the new service")


def test_error_names_the_office_that_may_offer_a_service_or_share(cluster, offices, home, tmp_path):
    start_mesh(cluster, home)
    assert "unknown_service" in home.run("ls", "any:none/", expected_code=1).stderr
    offices[b"paris"].stop(signal.SIGKILL)
    for arguments in (["nc", "none.any"], ["ls", "any:none/"]):
        error = home.run(*arguments, input="", expected_code=1).stderr
        assert "unreachable: no " in error and "office paris did not answer" in error


def test_office_whose_server_is_down_fails_no_request(cluster, offices, home, start_server):
    def send_size(connection):
        connection.sendall(b"%d" % len(receive_until_end(connection)[0]))

    # Each office has one of the two services working, so one of them meets a refusal.
    for node in offices.values():
        for name in ("london", "paris"):
            node.add_service(
                name, start_server(send_size) if name == node.name else cluster.allocate_address())
    forwards = [home.add_forward("london.any"), home.add_forward("paris.any")]
    start_mesh(cluster, home)

    for forward in forwards * 5:
        assert exchange(forward, bytes(2_000_000)) == (b"2000000", "eof")
    assert home.get_status()["counters"]["streams_moved"] > 0


def test_requests_leave_a_killed_office(cluster, offices, home):
    forward = home.add_forward("name.any")
    start_mesh(cluster, home)

    offices.pop(exchange(forward)[0]).stop(signal.SIGKILL)
    wait_until(lambda: exchange(forward)[0] in offices, "the other office answers")


@pytest.mark.parametrize("killed, uptime_s", [
    ("daemon", 10),
    ("server", 0),
    ("daemon", 0),
])
def test_udp_source_leaves_a_failed_office(cluster, offices, home, killed, uptime_s):
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        servers = {}
        for name, node in offices.items():
            servers[name] = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            servers[name].bind(cluster.allocate_address())
            # Without the move, the flow would outlast the test.
            node.add_service("dns", servers[name].getsockname(), protocol="udp",
                             stall_timeout_s=600)
        forward = home.add_forward("dns.any", protocol="udp")
        start_mesh(cluster, home)
        time.sleep(uptime_s)

        def find_receiver():
            client.sendto(b"query", forward)
            for name in offices:
                with contextlib.suppress(BlockingIOError):
                    assert servers[name].recv(100, socket.MSG_DONTWAIT) == b"query"
                    return name
            return None

        receiver = wait_until(find_receiver, "an office receives")
        if killed == "daemon":
            offices[receiver].stop(signal.SIGKILL)
        else:
            servers[receiver].close()
        del offices[receiver]
        deadline = time.monotonic() + TIMEOUT
        while not find_receiver():
            assert time.monotonic() < deadline, "the flow stays at the failed office"
            time.sleep(0.02)


def test_graceful_restart_of_each_office_fails_no_request(cluster, offices, home):
    forward = home.add_forward("name.any")
    start_mesh(cluster, home)
    is_finished = threading.Event()

    def send_requests():
        replies = set()
        while not is_finished.wait(0.005):
            replies.add(exchange(forward))
        return replies

    with ThreadPoolExecutor() as executor:
        replies = executor.submit(send_requests)
        try:
            for node in offices.values():
                assert node.stop() == 0
                node.start()
        finally:
            is_finished.set()
    assert replies.result() == {(name, "eof") for name in offices}


def test_stream_sent_between_two_processes_reaches_the_second(cluster, office, home, start_server):
    server = cluster.add_node("server")
    server.add_service("echo", start_server(lambda peer: peer.sendall(peer.recv(100))))
    office.start()
    server.start()
    assert server.stop() == 0
    # This opener starts too late to hear of the stop.
    home.start()

    with vantage.Client(home.socket_path) as client:
        open_time = time.monotonic()
        stream = client.connect("echo.server", b"ping")
        time.sleep(0.2)
        server.start(waits_until_ready=False)
        if time.monotonic() - open_time > 1:
            pytest.skip("the start took too much of the 2.8 s for which a new stream waits")
        assert stream.read(timeout=TIMEOUT) == b"ping"


def test_draining_office_serves_requests_for_its_name(cluster, offices, office, home):
    forward = home.add_forward("name.london")
    start_mesh(cluster, home)

    with connect(forward):
        wait_until(lambda: office.get_status()["stream_count"] == 1, "the idle stream is open")
        office.send_signal(signal.SIGTERM)
        office.wait_for_log("draining")
        assert exchange(forward) == (b"london", "eof")


def test_name_is_refused_for_members_and_transfers(cluster, office):
    cluster.start()
    token = office.run("ca", "invite").stdout.strip()
    for result in (
            run_vantage("ca", "issue", "--dir", cluster.ca_directory, "--name", "Any", "--role",
                        "home", "--out", cluster.directory / "any-state", expected_code=2),
            office.run("ca", "invite", "--name", "any", expected_code=2),
            run_vantage("join", token, "--name", "any", "--config",
                        cluster.directory / "joined.toml", expected_code=2)):
        assert "the name any is reserved" in result.stderr
    assert "one node" in office.run("history", "any:builds/", expected_code=2).stderr
