"""Applying a changed configuration to a running node."""

import contextlib
import http.client
import json
import socket
from select import select

import pytest
import vantage
from cluster import TIMEOUT, connect, format_address, wait_until
from servers import assert_echoes, echo, exchange, is_listening, receive_until_end


def run_reload(node, expected_code=0):
    """Returns the command's stderr."""
    node.write_config()
    return node.run("reload", expected_code=expected_code).stderr


def get_health(metrics_address):
    return exchange(metrics_address, b"GET /healthz HTTP/1.0\r\n\r\n")[0].decode()


def test_reload_changes_services_and_forwards_without_dropping_streams(
        cluster, office, home, add_tunnel):
    old_forward = add_tunnel(echo)
    cluster.start()

    with connect(old_forward) as connection:
        assert_echoes(connection)
        del office.config["service"], home.config["forward"]
        new_forward = add_tunnel(echo)
        office.reload()
        home.reload()
        assert_echoes(connection)
    assert exchange(new_forward) == (b"ping", "eof")
    assert not is_listening(old_forward)

    office.config["service"][0]["allow"] = []
    office.reload()
    assert exchange(new_forward) == (b"", "reset")


@pytest.mark.parametrize("invalid_text", ["sedes = []", "[relay]\nenabled = yes"])
def test_invalid_file_keeps_the_configuration_and_fails_the_health_check(
        cluster, home, add_tunnel, invalid_text):
    forward, metrics = add_tunnel(echo), home.add_listener("metrics")
    cluster.start()

    home.config_path.write_text(f'state_dir = "{home.state_directory}"\n{invalid_text}\n')
    assert "home-17.toml:" in home.run("reload", expected_code=2).stderr
    assert "the previous configuration stays" in get_health(metrics)
    assert exchange(forward) == (b"ping", "eof")

    home.write_config()
    assert json.loads(home.run("reload", "--json").stdout) == {"reloaded": True, "error": None}
    wait_until(lambda: "200 OK" in get_health(metrics), "the home is healthy")


@pytest.mark.parametrize("invalid_text", ['seeds = ["a" "b"]', "  [relay]\n  enabled = yes"])
def test_syntax_error_near_the_top_level_keys_shows_in_health(office, invalid_text):
    office.start()
    office.config_path.write_text(f'state_dir = "{office.state_directory}"\n{invalid_text}\n')
    office.run("reload", expected_code=2)
    office.write_config()
    assert "the previous configuration stays" in office.get_status()["health"]


def test_failed_move_of_the_metrics_port_keeps_the_old_one(office):
    old_address = office.add_listener("metrics")
    office.start()
    new_address = office.add_listener("metrics")
    with socket.create_server(new_address):
        run_reload(office, expected_code=1)
    assert "Address already in use" in get_health(old_address)
    office.config["forward"] = [{"listen": format_address(old_address), "to": "echo.london"}]
    run_reload(office)
    assert "200 OK" in get_health(new_address)


def test_reload_to_an_unassigned_address_is_logged_as_a_failure(office):
    office.start()
    office.config["metrics"] = {"listen": "203.0.113.7:9400"}
    office.reload()
    assert "reload failed; only the other changes took effect: the listen" in office.read_log()
    assert "reloaded" not in office.read_log()


def test_change_that_needs_a_restart_fails_but_removes_access(cluster, office, home, tmp_path):
    (tmp_path / "builds").mkdir()
    office.config["share"] = [{"name": "builds", "path": "builds", "allow": ["*"]}]
    cluster.start()
    home.run("get", "london:builds", tmp_path / "copy")

    office.config["share"][0]["allow"] = []
    office.config["listen"] = format_address(cluster.allocate_address())
    assert "listen needs a restart" in run_reload(office, expected_code=1)
    assert "listen needs a restart" in office.get_status()["health"]
    assert "listen needs a restart" in office.run("doctor", expected_code=1).stdout
    assert "denied" in home.run("get", "london:builds", tmp_path / "copy", expected_code=1).stderr


def test_port_in_use_fails_until_a_later_reload(cluster, home, add_tunnel):
    cluster.start()
    forward = add_tunnel(echo)
    with socket.create_server(forward):
        assert "Address already in use" in run_reload(home, expected_code=1)
    run_reload(home)
    assert is_listening(forward) and not home.get_status()["config_problem"]


def test_removed_allow_entry_ends_only_that_members_streams(cluster, office, home, start_server):
    office.add_service("echo", start_server(echo))
    office.config["service"].append({"name": "notes", "allow": ["*"]})
    forwards = [node.add_forward("echo.london") for node in (home, cluster.add_node("home-18"))]
    cluster.start()

    with (connect(forwards[0]) as removed, connect(forwards[1]) as kept,
          vantage.Client(office.socket_path) as server, vantage.Client(home.socket_path) as client):
        listener = server.listen("notes")
        streams = [client.connect("notes.london"), listener.accept(TIMEOUT)]
        assert_echoes(removed)
        assert_echoes(kept)
        for service in office.config["service"]:
            service["allow"] = ["node:home-18"]
        run_reload(office)
        assert receive_until_end(removed) == (b"", "reset")
        assert_echoes(kept)
        for stream in streams:
            with pytest.raises(vantage.VantageError, match="removed from the allow list"):
                stream.read(timeout=TIMEOUT)


@pytest.mark.parametrize("key", ["allow", "target"])
def test_udp_flow_ends_with_its_allow_entry_or_target(cluster, office, home, key):
    target = cluster.allocate_address()
    office.add_service("desktop", target, protocol="udp")
    forward = home.add_forward("desktop.london", protocol="udp")
    cluster.start()

    with (socket.socket(type=socket.SOCK_DGRAM) as server,
          socket.socket(type=socket.SOCK_DGRAM) as client):
        server.bind(target)
        server.settimeout(TIMEOUT)
        client.sendto(b"before", forward)
        assert server.recv(100) == b"before"
        office.config["service"][0][key] = (
            [] if key == "allow" else format_address(cluster.allocate_address()))
        run_reload(office)
        client.sendto(b"after", forward)
        home.wait_for_log("UDP forward to desktop.london failed")
        server.settimeout(0.2)
        with pytest.raises(TimeoutError):
            server.recv(100)


def test_removed_proxy_serves_no_further_request(cluster, office, home, web_server):
    office.add_service("assets", web_server[0])
    proxy = home.add_listener("proxy")
    cluster.start()

    def get_status_code():
        client.request("HEAD", "http://assets.london.vantage/")
        with client.getresponse() as response:
            return response.status

    with contextlib.closing(http.client.HTTPConnection(*proxy, timeout=TIMEOUT)) as client:
        assert get_status_code() == 200
        run_reload(home)
        assert get_status_code() == 200
        del home.config["proxy"]
        run_reload(home)
        with pytest.raises(ConnectionResetError):
            get_status_code()


@pytest.mark.parametrize("path, allow_write, expected_error", [
    ("/", [], "contains state_dir"), ("var", [], "contains state_dir"),
    ("var/state/", [], "contains state_dir"), ("link", [], "contains state_dir"),
    ("etc", ["*"], "could replace it"), ("etc", [], ""), ("var/state/builds", [], ""),
    ("var/state/builds", ["*"], ""), ("var/state/transfer-cache", ["*"], "inside state_dir"),
    ("var/stat", ["*"], "")])
def test_share_may_not_expose_the_nodes_own_files(office, tmp_path, path, allow_write,
                                                  expected_error):
    for name in ("etc", "var"):
        (tmp_path / name).mkdir()
    (tmp_path / "link").symlink_to("var")
    office.config_path = tmp_path / "etc/vantage.toml"
    office.config |= {"state_dir": "../var/state", "share": [
        {"name": "files", "path": str(tmp_path / path), "allow": [], "allow_write": allow_write}]}
    office.write_config()
    result = office.run("config", "check", expected_code=2 if expected_error else 0)
    assert expected_error in result.stderr


def test_reload_does_not_share_the_state_directory_in_use(office):
    office.start()
    office.config |= {"state_dir": "/nonexistent", "share": [
        {"name": "files", "path": str(office.state_directory), "allow": ["*"]}]}
    office.reload()
    assert "stays: share \"files\" contains state_dir" in office.read_log()


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be"])
def test_health_shows_that_the_file_was_saved_as_utf16(office, encoding):
    office.start()
    office.config_path.write_text("\ufeff" + office.config_path.read_text(), encoding,
                                  newline="\r\n")
    office.run("reload", expected_code=2)
    office.write_config()
    assert "UTF-16" in office.get_status()["health"]


def test_reload_fails_if_the_daemon_reads_a_file_with_other_settings(office):
    office.start()
    office.config_path = office.config_path.with_name("copy.toml")
    run_reload(office)
    office.config["relay"] = {"enabled": False}
    assert "london.toml, whose settings differ" in run_reload(office, expected_code=1)
    office.config = {"state_dir": office.config["state_dir"]}
    run_reload(office)


def test_udp_flow_to_a_tcp_service_is_logged_and_works_after_the_correction(cluster, office, home,
                                                                            start_server):
    target = start_server(echo)
    office.add_service("desktop", target)
    forward = home.add_forward("desktop.london", protocol="udp")
    cluster.start()
    with socket.socket(type=socket.SOCK_DGRAM) as client, \
            socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(target)
        client.sendto(b"input", forward)
        for node in (office, home):
            node.wait_for_log('the service lacks protocol = "udp"')
        office.config["service"][0]["protocol"] = "udp"
        run_reload(office)
        wait_until(lambda: client.sendto(b"input", forward) and select([server], [], [], 0)[0],
                   "the same source reaches the server")
