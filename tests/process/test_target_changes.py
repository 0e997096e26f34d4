"""Open connections after a change of their service or of their member's groups."""

import json
import signal
import socket
import struct

import pytest
import vantage
from cluster import TIMEOUT, connect, format_address, wait_until
from members import open_stream
from policies import apply_policy, get_policy_state, wait_for_policy
from servers import assert_echoes, echo, exchange, receive_exactly, receive_until_end


def open_tunnel(proxy, name, port):
    """Returns None while the name is unknown."""
    connection = connect(proxy)
    connection.sendall(f"CONNECT {name}:{port} HTTP/1.1\r\n\r\n".encode())
    if b" 200 " in connection.recv(1000):
        return connection
    connection.close()
    return None


@pytest.mark.parametrize("change", ["port", "name"])
def test_policy_that_withdraws_a_port_or_a_name_resets_only_its_connections(
        cluster, office, home, start_server, change):
    ports = [start_server(echo)[1] for _ in range(2)]
    names = ["kept.example.test", "withdrawn.example.test"]
    office.config["policy"] = {"service_networks": [cluster.host]}
    proxy = home.add_listener("proxy")
    cluster.start()

    def offer_service(name_count, port_count):
        apply_policy(office, '[[service]]\noffices = ["london"]\nname = "licence"\nallow = ["*"]\n'
                     f'target = "{cluster.host}"\nports = "{ports[0]}-{ports[port_count - 1]}"\n'
                     f"hostnames = {json.dumps(names[:name_count])}\n")

    offer_service(2, 2)
    kept, withdrawn = (wait_until(lambda: open_tunnel(proxy, *address), "the name is claimed")
                       for address in zip(names, ports))
    with kept, withdrawn:
        assert_echoes(kept)
        assert_echoes(withdrawn)
        offer_service(*((2, 1) if change == "port" else (1, 2)))
        assert receive_until_end(withdrawn) == (b"", "reset")
        assert_echoes(kept)


def test_udp_flow_ends_with_its_port(cluster, office, home):
    kept, withdrawn = cluster.allocate_address(), cluster.allocate_address()
    office.config["service"] = [{"name": "licence", "target": cluster.host, "allow": ["*"],
                                 "protocol": "udp", "ports": f"{kept[1]}-{withdrawn[1]}"}]
    forward = home.add_forward(f"licence.london:{withdrawn[1]}", protocol="udp")
    cluster.start()
    with (socket.socket(type=socket.SOCK_DGRAM) as server,
          socket.socket(type=socket.SOCK_DGRAM) as client):
        server.bind(withdrawn)
        server.settimeout(TIMEOUT)
        client.sendto(b"ping", forward)
        assert server.recv(100) == b"ping"
        office.config["service"][0]["ports"] = str(kept[1])
        office.reload()
        assert office.get_status()["socket_count"] == 0


def receive_proxy_fields(connection):
    """Returns the TLVs of the header that an echo server returns."""
    size = struct.unpack("!14xH", receive_exactly(connection, 16))[0]
    return receive_exactly(connection, size)[36:]


def test_connection_whose_header_has_a_removed_group_is_reset(cluster, office, home, start_server):
    office.add_service("echo", start_server(echo), proxy_protocol=True)
    office.add_service("short", start_server(echo), proxy_protocol=True,
                       proxy_protocol_groups=False)
    forwards = [home.add_forward(f"{name}.london") for name in ("echo", "short")]
    cluster.start()
    with connect(forwards[0]) as with_groups, connect(forwards[1]) as without_groups:
        assert receive_proxy_fields(with_groups).endswith(b"artists")
        assert receive_proxy_fields(without_groups) == b"\xe0\0\x07home-17"
        office.run("group", "remove", "artists", "home-17")
        assert receive_until_end(with_groups) == (b"", "reset")


def test_policy_service_that_cannot_start_leaves_a_listener_of_its_name_alone(cluster, office, home,
                                                                              start_server):
    office.config["policy"] = {"service_networks": [cluster.host]}
    office.config["service"] = [{"name": "notes", "allow": ["group:leads"]}]
    cluster.start()
    with (vantage.Client(office.socket_path) as server, server.listen("notes"),
          server.listen("drafts", allow=["group:artists"]) as drafts,
          vantage.Client(home.socket_path) as client):
        stream = client.connect("drafts.london", b"a")
        accepted = drafts.accept(TIMEOUT)
        del office.config["service"]
        office.reload()
        apply_policy(office, *(
            f'[[service]]\noffices = ["london"]\nname = "{name}"\nallow = ["group:{group}"]\n'
            f'target = "{format_address(start_server(echo))}"\n'
            for name, group in (("notes", "artists"), ("drafts", "leads"))))
        wait_for_policy(1, office)
        assert len(get_policy_state(office)["problems"]) == 2
        accepted.write(b"b")
        assert stream.read(timeout=TIMEOUT) == b"b"
        assert "denied" in open_stream(home, "notes.london").stderr


def test_large_pac_file_arrives_whole(cluster, office, home):
    name_count = 4000
    office.add_service("web", cluster.allocate_address(), hostnames=[
        f"{index}.{'a' * 60}.{'b' * 60}.{'c' * 60}.test" for index in range(name_count)])
    proxy = home.add_listener("proxy")
    cluster.start()
    request = b"GET /proxy.pac HTTP/1.1\r\n\r\n"
    wait_until(lambda: b"c.test" in exchange(proxy, request)[0], "the home has the names")
    script, end = exchange(proxy, request)
    assert (script.count(b"c.test"), end) == (name_count, "eof")


def test_graceful_stop_logs_an_upload_whose_client_has_gone(cluster, office, home, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()
    with connect(forward) as connection:
        assert_echoes(connection)
        office.send_signal(signal.SIGSTOP)
        connection.sendall(bytes(20_000))
    home.stop()
    assert "aborted with unsent data" in home.read_log()
