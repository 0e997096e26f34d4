"""The [metrics] listener."""

import contextlib
import http.client
import json
import os
import re
import resource

from cluster import REPOSITORY, TIMEOUT, connect, wait_until
from members import revoke
from servers import assert_echoes, echo, exchange, is_listening


def fetch(address, path, method="GET", **headers):
    with contextlib.closing(http.client.HTTPConnection(*address, timeout=TIMEOUT)) as connection:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def fetch_series(address):
    lines = fetch(address, "/metrics")[1].splitlines()
    return {line.split()[0]: float(line.split()[1]) for line in lines if not line.startswith("#")}


def test_metrics_follow_the_node_and_cover_the_alert_rules(cluster, home, add_tunnel):
    forward, refused_forward = add_tunnel(echo), home.add_forward("missing.london")
    address = home.add_listener("metrics")
    cluster.start()

    assert exchange(refused_forward) == (b"", "reset")
    with connect(forward) as connection:
        assert_echoes(connection)
        wait_until(lambda: fetch_series(address)["vantage_streams"] == 1, "the stream is counted")
    series = fetch_series(address)
    assert series['vantage_connection_failures_total{error="unknown_service"}'] == 1
    assert series["vantage_bytes_sent_total"] > 0
    assert not any("london" in name for name in series)
    alert_rules = (REPOSITORY / "packaging/alerts.yml").read_text()
    assert set(re.findall(r"vantage_\w+", alert_rules)) <= {name.split("{")[0] for name in series}


def test_health_needs_a_reachable_member(office, home):
    address = home.add_listener("metrics")
    home.start(waits_until_ready=False)
    assert fetch(address, "/healthz") == (503, "no member is reachable\n")
    office.start()
    wait_until(lambda: fetch(address, "/healthz") == (200, "ok\n"), "the home is healthy")


def test_revoked_only_office_raises_an_alert(office):
    address = office.add_listener("metrics")
    office.start()
    assert fetch_series(address)["vantage_healthy"] == 1
    revoke(office, "london")
    wait_until(lambda: fetch_series(address)["vantage_healthy"] == 0, "the metric shows it")


def test_new_office_without_its_seed_reports_no_damage(cluster, office):
    montreal = cluster.add_node("montreal", "office")
    montreal.start(waits_until_ready=False)
    montreal.wait_for_log("refuses streams")
    assert "damaged" not in montreal.get_status()["health"]


def test_server_is_read_only_and_survives_bad_clients(office):
    address = office.add_listener("metrics")
    office.start()

    with connect(address):
        assert exchange(address, b"\x00garbage\r\n\r\n")[0].startswith(b"HTTP/1.1 400")
        assert "<title>Vantage</title>" in fetch(address, "/")[1]
        assert json.loads(fetch(address, "/status.json")[1])["name"] == "london"
        assert fetch(address, "/status.json", Host="rebound.example.com")[0] == 403
        assert fetch(address, "/", "POST")[0] == 405
        assert fetch(address, "/missing")[0] == 404
        assert fetch(address, "/healthz", "HEAD") == (200, "")
        del office.config["metrics"]
        office.reload()
    assert not is_listening(address)
    assert office.get_status()["ready"]


def test_first_request_at_the_descriptor_limit_does_not_end_the_daemon(office):
    address = office.add_listener("metrics")
    office.start()
    pid = office.process.pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    free_descriptor = min(set(range(1000)) - set(map(int, os.listdir(f"/proc/{pid}/fd"))))
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (free_descriptor + 1, limits[1]))
    with contextlib.suppress(OSError):
        fetch(address, "/healthz")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    assert fetch(address, "/metrics")[0] == 200


def test_failed_save_shows_in_health_until_a_retry_succeeds(office):
    office.start()
    # A limit on file sizes fails every write, as a full disk does.
    resource.prlimit(office.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    office.run("ca", "invite", expected_code=1)
    assert "cannot save its state" in office.get_status()["health"]
    assert "File too large" in office.run("doctor", expected_code=1).stdout
    resource.prlimit(office.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    wait_until(lambda: office.get_status()["health"] == "ok", "the state is saved")
