"""Interfaces, address families, DNS and peers of another version."""

import contextlib
import os
import socket
import subprocess

import pytest
from cluster import TIMEOUT, VANTAGE, format_address, wait_until
from emulation import requires_emulator
from hosts import HOME_ADDRESS, OFFICE_ADDRESS, create_hosts
from servers import echo, exchange, receive_exactly


@pytest.fixture
def hosts(office, home):
    """Both nodes listen on every address of their own host."""
    for node in (office, home):
        node.config["listen"] = "0.0.0.0:7400"
    with create_hosts() as pair:
        yield pair


def wait_for_link(node, peer_address):
    wait_until(lambda: [link["address"] for link in node.get_status()["links"]] == [peer_address],
               f"{node.name} has a link to {peer_address}")


@requires_emulator
def test_replies_leave_from_the_dialled_address(office, home, hosts):
    hosts[0].run_ip("address add 192.0.2.10/24 dev eth0")
    # Like a NAT, the home drops what comes from an address that it has not dialled.
    hosts[1].run_nft("table ip filter { chain input { type filter hook input priority 0;"
                     f"ip saddr {OFFICE_ADDRESS} drop; }}; }}")
    home.config["seeds"] = ["192.0.2.10:7400"]
    office.start(hosts[0].wrapper)
    home.start(hosts[1].wrapper)
    wait_for_link(home, "192.0.2.10:7400")
    home.run("ping", "london")


@requires_emulator
def test_nodes_link_over_ipv6(office, home, hosts):
    for index, host in enumerate(hosts):
        host.run_ip("address flush dev eth0")
        host.run_ip(f"address add 2001:db8::{index + 1}/64 dev eth0 nodad")
    home.config["seeds"] = ["[2001:db8::1]:7400"]
    office.start(hosts[0].wrapper)
    home.start(hosts[1].wrapper)
    wait_for_link(office, "[2001:db8::2]:7400")
    home.run("ping", "london")


@requires_emulator
def test_listen_address_may_appear_after_the_start(office, home, hosts):
    home.config |= {"seeds": [f"{OFFICE_ADDRESS}:7400"], "listen": "192.0.2.9:7400",
                    "metrics": {"listen": "192.0.2.9:9400"}, "forward": [
                        {"listen": "[2001:db8::9]:9000", "to": "a.london", "allow_remote": True,
                         "protocol": protocol} for protocol in ("tcp", "udp")]}
    office.start(hosts[0].wrapper)
    home.start(hosts[1].wrapper, waits_until_ready=False)
    assert "192.0.2.9:7400 is not assigned" in home.get_status()["health"]
    hosts[1].run_ip("address add 192.0.2.9/24 dev eth0")
    wait_for_link(office, "192.0.2.9:7400")
    assert "[2001:db8::9]:9000 is not assigned" in home.run("reload", expected_code=1).stderr
    hosts[1].run_ip("address add 2001:db8::9/64 dev eth0 nodad")
    command = [*hosts[0].wrapper, "curl", "-s", "--noproxy", "*", "http://192.0.2.9:9400/healthz"]
    wait_until(lambda: subprocess.check_output(command, timeout=TIMEOUT) == b"ok\n",
               "the home is healthy")


@requires_emulator
def test_stream_survives_a_change_of_the_homes_address(office, home, hosts):
    office.add_service("echo", ("127.0.0.1", 7))
    home.config["seeds"] = [f"{OFFICE_ADDRESS}:7400"]
    server_script = ("import socket; from servers import echo;"
                     "listener = socket.create_server(('127.0.0.1', 7)); print(flush=True);"
                     "echo(listener.accept()[0])")
    local_end, nc_end = socket.socketpair()
    with contextlib.ExitStack() as stack, local_end, nc_end:
        server = stack.enter_context(subprocess.Popen(
            [*hosts[0].wrapper, "/usr/bin/python3", "-c", server_script],
            cwd=os.path.dirname(__file__), stdout=subprocess.PIPE))
        stack.callback(server.kill)
        server.stdout.readline()
        office.start(hosts[0].wrapper)
        home.start(hosts[1].wrapper)
        client = stack.enter_context(subprocess.Popen(
            [VANTAGE, "nc", "echo.london", "--config", home.config_path], stdin=nc_end,
            stdout=nc_end))
        stack.callback(client.kill)
        local_end.settimeout(TIMEOUT)

        local_end.sendall(b"before")
        assert receive_exactly(local_end, 6) == b"before"
        hosts[1].run_ip(f"address delete {HOME_ADDRESS}/24 dev eth0")
        hosts[1].run_ip("address add 192.0.2.3/24 dev eth0")
        local_end.sendall(b"after")
        assert receive_exactly(local_end, 5) == b"after"
    wait_for_link(office, "192.0.2.3:7400")


@requires_emulator
def test_seed_is_resolved_again_after_dns_was_down(office, home, hosts, tmp_path):
    hosts_file = tmp_path / "hosts"
    hosts_file.write_text("")
    home.config["seeds"] = ["london.test:7400"]
    office.start(hosts[0].wrapper)
    # `ip netns exec` has its own mount namespace, and the host has no route to any DNS server.
    home.start([*hosts[1].wrapper, "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"',
                hosts_file], waits_until_ready=False)
    home.wait_for_log('cannot resolve "london.test"')
    assert "london.test" in home.run("doctor", expected_code=1).stdout

    hosts_file.write_text(f"{OFFICE_ADDRESS} london.test\n")
    wait_for_link(home, f"{OFFICE_ADDRESS}:7400")


def test_seed_of_another_protocol_version_is_reported(cluster, home, add_tunnel):
    address = cluster.allocate_address()
    home.config["seeds"].append(format_address(address))
    forward = add_tunnel(echo)
    with socket.socket(type=socket.SOCK_DGRAM) as future_node:
        future_node.bind(address)
        future_node.settimeout(TIMEOUT)
        cluster.start()
        _, source = future_node.recvfrom(2000)
        future_node.sendto(b"\x05VTG\x63", source)
        home.wait_for_log("speaks protocol version 99")
    assert "incompatible protocol version" in home.run("doctor", expected_code=None).stdout
    assert exchange(forward) == (b"ping", "eof")
