"""Streams that their opener writes and closes before any application has accepted them."""

import queue
import re
import signal
import time

import pytest
import vantage
from cluster import TIMEOUT, connect, wait_until
from members import copy_disk, restart_with_disk
from servers import abort, receive_until_end


def send_messages(node, address, message_count, size=8):
    messages = [b"%0*d" % (size, index) for index in range(message_count)]
    with vantage.Client(node.socket_path) as client:
        for message in messages:
            client.connect(address, message).close()
    return messages


def receive_message(listener):
    with listener.accept(timeout=TIMEOUT) as stream:
        return b"".join(iter(lambda: stream.read(timeout=TIMEOUT), b""))


def wait_for_stream_count(node, expected_count):
    wait_until(lambda: node.get_status()["stream_count"] == expected_count,
               f"{node.name} has {expected_count} streams")


@pytest.fixture
def listener(cluster, office, home):
    """Starts the cluster, and returns a listener of the office's service "log"."""
    office.config["service"] = [{"name": "log", "allow": ["*"]}]
    cluster.start()
    with vantage.Client(office.socket_path) as client:
        yield client.listen("log")


def test_refused_message_moves_to_another_office(cluster, office, home, start_server):
    received = []
    server = start_server(lambda connection: received.append(receive_until_end(connection)[0]))
    # Each office has one of the two services working, so one of them meets a refusal.
    for node in (office, cluster.add_node("paris", "office")):
        for name in ("london", "paris"):
            node.add_service(name, server if name == node.name else cluster.allocate_address())
    cluster.start()
    wait_until(lambda: len(home.get_status()["links"]) == 2, "the home has links to both offices")

    expected = send_messages(home, "london.any", 20) + send_messages(home, "paris.any", 20)
    wait_until(lambda: len(received) == len(expected), "every message arrives")
    assert sorted(received) == sorted(expected)
    wait_for_stream_count(home, 0)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_log_accounts_for_every_lost_message(cluster, office, is_stopped):
    def count_failures(subject):
        lines = re.findall(f"{subject}: not_delivered: .*[(](?:count=([0-9]+), )?total=",
                           office.read_log())
        return sum(int(count or 1) for count in lines)

    office.start()
    for name, count in [("first", 1), ("second", 100), *((f"n{index}", 1) for index in range(30))]:
        send_messages(office, f"{name}.london", count)
    wait_for_stream_count(office, 0)
    if is_stopped:
        office.stop()
    wait_until(lambda: count_failures("") == 131, "the log has every failure")
    assert count_failures("second[.a-z]*") == 100


def test_message_that_no_node_accepts_is_logged(cluster, home):
    cluster.start()
    send_messages(home, "missing.london", 1)
    home.wait_for_log("closed stream to service missing: not_delivered")


def test_backlog_outlives_the_senders_daemon(office, home, listener):
    expected = send_messages(home, "log.london", 5)
    wait_for_stream_count(office, 5)
    home.stop(signal.SIGKILL)
    wait_until(lambda: not office.get_status()["sessions"], "the office's sessions end")
    assert sorted(receive_message(listener) for _ in expected) == expected


@pytest.mark.parametrize("change", ["reload", "remove", "revoke"])
def test_backlog_yields_no_data_after_access_ends(cluster, office, home, listener, change):
    send_messages(home, "log.london", 5)
    wait_for_stream_count(office, 5)
    if change == "reload":
        office.config["service"][0]["allow"] = []
        office.reload()
    elif change == "remove":
        del office.config["service"]
        office.reload()
    else:
        office.run("ca", "revoke", home.name, "--dir", cluster.ca_directory)

    for _ in range(5):
        with pytest.raises(vantage.VantageError, match="denied"):
            receive_message(listener)


def test_each_removal_of_its_entry_ends_a_listeners_streams(office, home, listener):
    with vantage.Client(home.socket_path) as client:
        for _ in range(2):
            stream, accepted = client.connect("log.london"), listener.accept(TIMEOUT)
            services = office.config.pop("service")
            office.reload()
            for end in (stream, accepted):
                with pytest.raises(vantage.VantageError, match="denied"):
                    end.read(timeout=TIMEOUT)
            office.config["service"] = services
            office.reload()


def test_listener_with_its_own_allow_list_keeps_its_backlog_without_an_entry(cluster, office, home):
    office.config["service"] = [{"name": "log", "allow": ["*"]}]
    cluster.start()
    with vantage.Client(office.socket_path) as client:
        client.listen("log").close()
        listener = client.listen("log", ["*"])
        expected = send_messages(home, "log.london", 1)
        wait_for_stream_count(office, 1)
        del office.config["service"]
        office.reload()
        assert [receive_message(listener)] == expected


def test_held_streams_of_a_revoked_member_reach_no_service(cluster, office, home, start_server):
    received = []
    office.add_service(
        "log", start_server(lambda connection: received.append(connection.recv(100))))
    forward = home.add_forward("log.london")
    paris = cluster.add_node("paris", "office")
    cluster.start()
    old_disk = copy_disk(office)
    home.stop()
    office.run("ca", "revoke", home.name, "--dir", cluster.ca_directory)
    paris.send_signal(signal.SIGSTOP)
    restart_with_disk(office, old_disk)
    home.start(waits_until_ready=False)

    with connect(forward) as connection:
        connection.sendall(b"open")
        send_messages(home, "log.london", 1)
        # On a slow machine the office may already have stopped holding streams.
        wait_until(lambda: office.get_status()["stream_count"] == 2
                   or "has not caught up" in home.read_log(), "the streams reach the office")
        # Otherwise paris would tell the home of its revocation first.
        home.send_signal(signal.SIGSTOP)
        paris.send_signal(signal.SIGCONT)
        office.wait_until_ready()
        paris.run("nc", "log.london", input="allowed")
    assert received == [b"allowed"]


def test_unaccepted_stream_has_the_stall_timeout_of_its_service(cluster, office, home):
    office.config["service"] = [{"name": "log", "allow": ["*"], "stall_timeout_s": 300}]
    home.config["limits"] = {"stall_timeout_s": 4}
    cluster.start()
    with vantage.Client(office.socket_path) as server, vantage.Client(home.socket_path) as client:
        listener = server.listen("log")
        stream = client.connect("log.london", b"first")
        wait_for_stream_count(office, 1)
        time.sleep(2)
        office.send_signal(signal.SIGSTOP)
        stream.write(b"second")
        time.sleep(8)
        office.send_signal(signal.SIGCONT)
        stream.close()
        assert receive_message(listener) == b"firstsecond"


def test_message_that_fails_before_its_close_is_logged(cluster, home):
    cluster.start()
    with vantage.Client(home.socket_path) as client:
        stream = client.connect("missing.london", b"message")
        wait_until(lambda: stream.error, "the office refuses")
        stream.close()
    home.wait_for_log("closed stream to service missing: not_delivered")
    send_messages(home, "absent.any", 1)
    wait_until(lambda: "absent" in home.read_log(), "the home logs the failed open")


def test_graceful_stop_resets_a_closed_stream_with_unsent_data(cluster, office, home):
    office.config["service"] = [{"name": "log", "allow": ["*"], "stall_timeout_s": 300}]
    cluster.start()
    with vantage.Client(office.socket_path) as server, vantage.Client(home.socket_path) as client:
        listener = server.listen("log", traffic_class=vantage.TrafficClass.BULK)
        stream = client.connect("log.london", b"request")
        with listener.accept(TIMEOUT) as accepted:
            # Stops at the first byte without credit, so the daemon has taken all of the data.
            while not any(entry["flow_blocked"] for entry in office.get_status()["streams"]):
                accepted.write(bytes(8000))
        office.stop()
        with pytest.raises(vantage.VantageError, match="reset"):
            while stream.read(timeout=TIMEOUT):
                pass


def write_until_blocked(stream):
    """Afterwards the daemon's local API holds data that the stream's send buffer has not taken."""
    with pytest.raises(vantage.VantageError, match="^timeout"):
        while True:
            stream.write(bytes(100_000), timeout=1)


@pytest.mark.parametrize("is_closed_first", [True, False])
def test_upload_that_fails_around_its_close_is_logged(home, listener, is_closed_first):
    with vantage.Client(home.socket_path) as client:
        stream = client.connect("log.london")
        accepted = listener.accept(TIMEOUT)
        write_until_blocked(stream)
        if is_closed_first:
            stream.close()
            accepted.reset()
        else:
            accepted.reset()
            wait_until(lambda: stream.error, "the stream fails")
            stream.close()
    home.wait_for_log("closed stream to service log: outcome_unknown")


def test_graceful_stop_logs_a_closed_upload_with_unsent_data(home, listener):
    with vantage.Client(home.socket_path) as client, client.connect("log.london") as stream:
        write_until_blocked(stream)
    home.stop()
    assert "closed stream to service log: outcome_unknown" in home.read_log()


def test_graceful_stop_logs_a_forwarded_upload_with_unsent_data(home, listener):
    forward = home.add_forward("log.london")
    home.reload()
    with connect(forward) as connection, pytest.raises(TimeoutError):
        connection.settimeout(1)
        while True:
            connection.sendall(bytes(100_000))
    wait_for_stream_count(home, 1)
    home.stop()
    assert "aborted with unsent data" in home.read_log()


def test_close_of_a_failed_stream_without_output_is_not_logged(home, listener):
    with vantage.Client(home.socket_path) as client, client.connect("log.london") as stream:
        accepted = listener.accept(TIMEOUT)
        accepted.write(b"x")
        stream.read(timeout=TIMEOUT)
        accepted.reset()
        wait_until(lambda: stream.error, "the stream fails")
    wait_for_stream_count(home, 0)
    home.stop()
    assert "closed stream" not in home.read_log()


def test_message_that_a_tcp_service_receives_is_not_logged(cluster, office, home, start_server):
    received = []
    office.add_service(
        "log", start_server(lambda connection: received.append(receive_until_end(connection))))
    cluster.start()
    with vantage.Client(home.socket_path) as client:
        for index in range(100):
            with client.connect("log.london") as stream:
                time.sleep(index % 5 / 1000)
                stream.write(b"message")
            time.sleep(0.02)
    wait_until(lambda: len(received) == 100, "every message arrives")
    assert set(received) == {(b"message", "eof")}
    for node in (home, office):
        wait_for_stream_count(node, 0)
    assert "closed stream" not in home.read_log()


def test_message_that_a_server_reads_before_its_reset_is_not_logged_as_lost(cluster, office, home,
                                                                            start_server):
    def store_and_reset(connection):
        message = receive_until_end(connection)
        abort(connection)
        received.put(message)

    received = queue.Queue()
    office.add_service("log", start_server(store_and_reset))
    cluster.start()
    for _ in range(100):
        [expected] = send_messages(home, "log.london", 1)
        assert received.get(timeout=TIMEOUT) == (expected, "eof")
    wait_for_stream_count(home, 0)
    home.stop()
    assert all("closed stream to service log: outcome_unknown: " in line
               for line in home.read_log().splitlines() if "closed stream" in line)


@pytest.mark.parametrize("traffic_class", list(vantage.TrafficClass))
def test_all_early_data_arrives_before_the_accept(cluster, office, home, traffic_class):
    early_data_size = 128 << 10
    cluster.start()
    with vantage.Client(office.socket_path) as server:
        listener = server.listen("inbox", ["*"])
        with vantage.Client(home.socket_path) as client:
            client.connect("inbox.london", bytes(early_data_size), traffic_class).close()
        wait_until(lambda: office.get_status()["counters"]["bytes_received"] > early_data_size,
                   "the office has received the message")
        home.stop()
        stream, size = listener.accept(TIMEOUT), 0
        while data := stream.read(timeout=TIMEOUT):
            size += len(data)
    assert size == early_data_size
