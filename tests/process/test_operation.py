"""Reports, draining and revocation."""

import contextlib
import json
import shutil
import signal
import socket
import time

from cluster import TIMEOUT, connect, format_address, run_vantage, wait_until
from servers import assert_echoes, echo, exchange, receive_until_end


def test_status_shows_the_open_stream(cluster, office, home, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()
    wait_until(lambda: home.get_status()["member_count"] == 2, "the home has the member count")

    with connect(forward) as connection:
        assert_echoes(connection)
        status = home.get_status()
        text = home.run("status").stdout
    assert (status["name"], status["ready"], status["stream_count"]) == ("home-17", True, 1)
    assert [link["peer"] for link in status["links"]] == ["london"]
    assert status["streams"][0]["bytes_received"] == 4
    assert "2 members" in text and "to london" in text and format_address(office.address) in text


def test_ping_reports_hops_and_load(cluster, home):
    cluster.start()

    assert "home-17 -> london" in home.run("ping", "London.vantage").stdout
    report = json.loads(home.run("ping", "london", "--load", "--json").stdout)
    assert report["route"]["working"] and report["latency"]["sample_count"] > 0
    assert report["load"]["goodput_mbit"] > 0 and report["load"]["latency"]["sample_count"] > 0


def test_members_lists_every_node(cluster, home):
    cluster.add_node("home-18")
    cluster.start()

    def list_members():
        members = json.loads(home.run("members", "--json").stdout)["members"]
        return [(member["name"], member["role"]) for member in members]

    wait_until(lambda: list_members() == [("home-17", "home"), ("home-18", "home"),
                                          ("london", "office")], "all members are listed")
    assert "home-18" in home.run("members").stdout


def test_doctor_finds_each_missing_piece(cluster, office, home):
    def get_failed_checks():
        result = home.run("doctor", "--json", expected_code=None)
        checks = [check for check in json.loads(result.stdout)["checks"]
                  if check["result"] == "error"]
        assert all(check["fix"] for check in checks)
        assert result.returncode == (1 if checks else 0)
        return [check["name"] for check in checks]

    home.write_config()
    assert get_failed_checks() == ["daemon"]
    home.start(waits_until_ready=False)
    assert get_failed_checks() == ["udp"]
    office.start()
    wait_until(lambda: not get_failed_checks(), "the home reaches the office")
    wait_until(lambda: "is running: ok\n" in home.run("doctor").stdout, "the home is healthy")


def test_sigterm_lets_an_open_request_finish(cluster, home, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()

    with connect(forward) as connection:
        assert_echoes(connection)
        home.send_signal(signal.SIGTERM)
        home.wait_for_log("draining")
        connection.sendall(b"last")
        connection.shutdown(socket.SHUT_WR)
        assert receive_until_end(connection) == (b"last", "eof")
    assert home.process.wait(TIMEOUT) == 0
    assert not home.socket_path.exists()


def test_sigterm_resets_every_open_stream(cluster, office, home, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()

    with contextlib.ExitStack() as stack:
        for _ in range(400):
            assert_echoes(stack.enter_context(connect(forward)))
        office.send_signal(signal.SIGTERM)
        office.wait_for_log("draining")
        office.send_signal(signal.SIGTERM)
        assert office.process.wait(TIMEOUT) == 0
        # The stall timeout would end the streams after 10 s.
        deadline = time.monotonic() + 5
        wait_until(lambda: home.get_status()["stream_count"] == 0 or time.monotonic() > deadline,
                   "the home's streams end")
        assert home.get_status()["stream_count"] == 0


def test_revocation_closes_the_members_streams(cluster, office, home, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()

    with connect(forward) as connection:
        assert_echoes(connection)
        result = office.run("ca", "revoke", "--dir", cluster.ca_directory, "home-17.vantage")
        assert "Stored by: london" in result.stdout and not result.stderr
        assert receive_until_end(connection) == (b"", "reset")
    office.stop()
    office.start()
    assert exchange(forward) == (b"", "reset")


def test_revoke_warns_of_a_misspelt_name(cluster, office, home):
    cluster.start()
    result = home.run("ca", "revoke", "--dir", cluster.ca_directory, "hmoe-17")
    assert "warning: hmoe-17 is not among" in result.stderr


def test_node_reports_that_another_machine_took_its_name(cluster, office, home):
    cluster.start()
    (cluster.ca_directory / "issued/home-17").unlink()
    time.sleep(1)  # Issue times have a resolution of one second.
    second = cluster.add_node("second")
    shutil.rmtree(second.state_directory)
    run_vantage("ca", "issue", "--dir", cluster.ca_directory, "--name", "home-17",
                "--out", second.state_directory)
    second.start()
    wait_until(lambda: "another machine has" in home.run("status").stdout, "the home reports it")
    assert second.get_status()["health"] == "ok"


def test_revoke_lists_an_office_that_is_down(cluster, office, home):
    montreal = cluster.add_node("montreal", "office")
    cluster.start()
    wait_until(lambda: office.get_status()["member_count"] == 3, "london knows montreal")
    montreal.stop(signal.SIGKILL)

    result = office.run("ca", "revoke", "--dir", cluster.ca_directory, "home-17", "--json",
                        expected_code=1)
    assert json.loads(result.stdout) == {"stored": ["london"], "not_stored": ["montreal"]}
    assert "montreal" in result.stderr
