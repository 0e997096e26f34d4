"""Bad configurations and unusable destinations give clear errors."""

import os
import random
import socket
import stat

import pytest
from cluster import Cluster, format_address, run_vantage, wait_until
from servers import echo, exchange


@pytest.mark.parametrize("command", [["config", "check"], ["run"], ["status"], ["doctor"]])
def test_bad_configuration_names_file_line_and_nearest_key(tmp_path, command):
    path = tmp_path / "node.toml"
    path.write_text('state_dir = "state"\n\n[relay]\nenabeld = true\n')
    result = run_vantage(*command, env={**os.environ, "VANTAGE_CONFIG": str(path)}, expected_code=2)
    assert (f'{path}:4: relay.enabeld: unknown key; the nearest valid key is "enabled"'
            in result.stdout + result.stderr)


@pytest.mark.parametrize("arguments", [[], ["ca"], ["frobnicate"], ["ping"], ["ca", "init"],
                                       ["run", "--config", "missing.toml"]])
def test_bad_usage_exits_with_code_2(arguments):
    assert run_vantage(*arguments, expected_code=2).stderr


def test_command_without_a_daemon_fails(office):
    office.write_config()
    assert "is valid" in office.run("config", "check").stdout
    assert str(office.socket_path) in office.run("status", expected_code=1).stderr


@pytest.mark.parametrize("socket_type", [socket.SOCK_DGRAM, socket.SOCK_STREAM])
def test_port_in_use_is_named(office, socket_type):
    forward = office.add_forward("assets.london")
    office.write_config()
    address = office.address if socket_type == socket.SOCK_DGRAM else forward
    with socket.socket(type=socket_type) as occupant:
        occupant.bind(address)
        message = office.run("run", expected_code=1).stderr
    assert f"{format_address(address)}: Address already in use" in message


def test_state_directory_admits_one_daemon(cluster, office):
    office.start()
    assert "another vantage process" in office.run("run", expected_code=1).stderr
    assert office.get_status()["name"] == "london"


def test_keys_and_socket_are_private(cluster, office):
    office.start()
    assert stat.S_IMODE(office.socket_path.stat().st_mode) == 0o660
    files = [path for directory in (cluster.ca_directory, office.state_directory)
             for path in directory.rglob("*") if path.is_file()]
    assert {stat.S_IMODE(path.stat().st_mode) for path in files} == {0o600}


def test_node_of_another_ca_is_rejected(cluster, office, start_server, tmp_path):
    office.add_service("echo", start_server(echo))
    office.start()
    (tmp_path / "other").mkdir()
    other_cluster = Cluster(tmp_path / "other")
    try:
        stranger = other_cluster.add_node("stranger", seeds=[office.address])
        forward = stranger.add_forward("echo.london")
        stranger.start(waits_until_ready=False)
        stranger.wait_for_log(f"seed {format_address(office.address)} is rejected")
        assert exchange(forward) == (b"", "reset")
        assert "same CA" in stranger.run("doctor", expected_code=1).stdout
    finally:
        other_cluster.close()
    assert office.get_status()["member_count"] == 1


@pytest.mark.parametrize("destination, error_name", [
    ("echo.paris", "unknown_node"),
    ("missing.london", "unknown_service"),
    ("private.london", "denied"),
    ("stopped.london", "connection_refused"),
])
def test_refused_stream_resets_and_logs_its_error(cluster, office, home, start_server, destination,
                                                  error_name):
    connections = []
    office.add_service("private", start_server(connections.append),
                       allow=["group:admins", "node:home-18"])
    office.add_service("stopped", cluster.allocate_address())
    forward = home.add_forward(destination)
    cluster.start()

    assert exchange(forward) == (b"", "reset")
    home.wait_for_log(f"forward to {destination} failed: {error_name}")
    assert home.get_status()["connection_failures"][error_name] == 1
    assert not connections


def test_ping_of_an_unknown_node_fails(cluster, home):
    cluster.start()
    assert "unknown_node" in home.run("ping", "paris", expected_code=1).stderr


def test_garbage_datagrams_are_counted_and_dropped(cluster, office, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()

    def get_drop_count():
        counters = office.get_status()["counters"]
        return sum(counters[name] for name in (
            "invalid_datagrams", "incompatible_datagrams", "socket_receive_drops"))

    initial_count = get_drop_count()
    generator = random.Random(1)
    sizes = [0, 1, 9000, 65_000] + [generator.randint(2, 1472) for _ in range(496)]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for size in sizes:
            sender.sendto(generator.randbytes(size), office.address)
    wait_until(lambda: get_drop_count() >= initial_count + len(sizes), "all are counted")
    assert exchange(forward) == (b"ping", "eof")
