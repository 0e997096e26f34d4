"""A failure is a TCP reset, and an end of file is only ever the peer's end of file."""

import concurrent.futures
import contextlib
import fcntl
import random
import signal
import socket
import termios
import threading
import time

import pytest
import vantage
from cluster import TIMEOUT, connect, wait_until
from servers import (abort, assert_echoes, echo, exchange, receive_exactly, receive_until_end,
                     send_forever)


def add_observed_tunnel(add_tunnel):
    """Returns a forward, and a future for how its server's first connection ends."""
    ending = concurrent.futures.Future()

    def greet_and_receive(connection):
        connection.sendall(b"hello")
        ending.set_result(receive_until_end(connection))

    return add_tunnel(greet_and_receive), ending


@pytest.mark.parametrize("stopped_node", ["home", "office"])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_stopped_daemon_resets_both_applications(cluster, office, home, add_tunnel, stopped_node,
                                                 signal_number):
    forward, server_ending = add_observed_tunnel(add_tunnel)
    for node in (office, home):
        node.config["limits"] = {"stall_timeout_s": 4}
    cluster.start()

    with connect(forward) as connection:
        receive_exactly(connection, 5)
        {"home": home, "office": office}[stopped_node].stop(signal_number)
        assert receive_until_end(connection) == (b"", "reset")
    assert server_ending.result(2 * TIMEOUT) == (b"", "reset")


def test_restarted_office_resets_old_connections_and_serves_new_ones(cluster, office, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()

    with connect(forward) as connection:
        assert_echoes(connection)
        office.stop(signal.SIGKILL)
        office.start()
        assert receive_until_end(connection) == (b"", "reset")
    wait_until(lambda: exchange(forward) == (b"ping", "eof"), "the service answers again")


def test_client_reset_follows_its_data_to_the_server(cluster, add_tunnel):
    forward, server_ending = add_observed_tunnel(add_tunnel)
    cluster.start()

    connection = connect(forward)
    receive_exactly(connection, 5)
    connection.sendall(b"partial")
    abort(connection)
    assert server_ending.result(TIMEOUT) == (b"partial", "reset")


def test_server_reset_reaches_a_client_that_has_sent_its_end_of_file(cluster, add_tunnel):
    def reply_and_abort(connection):
        receive_until_end(connection)
        connection.sendall(b"partial")
        abort(connection)

    forward = add_tunnel(reply_and_abort)
    cluster.start()

    assert exchange(forward) == (b"partial", "reset")


def test_server_reset_does_not_overtake_a_reply_in_flight(cluster, home, add_tunnel):
    reply = random.randbytes(60_000)

    def reply_and_abort(connection):
        home.send_signal(signal.SIGSTOP)
        connection.sendall(reply)
        time.sleep(0.2)
        abort(connection)
        time.sleep(0.2)
        home.send_signal(signal.SIGCONT)

    forward = add_tunnel(reply_and_abort)
    cluster.start()

    with connect(forward) as connection:
        assert receive_until_end(connection) == (reply, "reset")


def test_complete_reply_reaches_a_slow_reader(cluster, add_tunnel):
    reply = random.randbytes(3_000_000)
    forward = add_tunnel(lambda connection: (receive_until_end(connection),
                                             connection.sendall(reply)))
    cluster.start()

    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
        connection.settimeout(TIMEOUT)
        connection.connect(forward)
        connection.shutdown(socket.SHUT_WR)
        # By the last pause the rest of the reply is in the daemon's socket.
        received = receive_exactly(connection, len(reply) - 100_000)
        time.sleep(2)
        remainder, ending = receive_until_end(connection)
    assert (received + remainder, ending) == (reply, "eof")


@pytest.mark.parametrize("is_upload_endless", [False, True])
def test_reply_survives_a_server_that_closes_with_the_upload_unread(cluster, add_tunnel,
                                                                    is_upload_endless):
    # Fits the socket buffers, so that the server's own kernel discards none of it.
    reply = random.randbytes(60_000)

    def reply_early(connection):
        connection.recv(1)
        connection.sendall(reply)
        time.sleep(0.5)

    def upload(connection):
        with contextlib.suppress(OSError):
            send_forever(connection) if is_upload_endless else connection.sendall(bytes(100_000))

    forward = add_tunnel(reply_early)
    cluster.start()

    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        connection.settimeout(TIMEOUT)
        connection.connect(forward)
        uploader = threading.Thread(target=upload, args=(connection,))
        uploader.start()
        time.sleep(2)
        assert receive_exactly(connection, len(reply)) == reply
        uploader.join(TIMEOUT)
        assert not uploader.is_alive()
        if not is_upload_endless:
            assert receive_until_end(connection) == (b"", "reset")


def test_closed_client_stops_an_endless_server(cluster, office, home, add_tunnel):
    stopped = threading.Event()

    def send_until_error(connection):
        with contextlib.suppress(OSError):
            send_forever(connection)
        stopped.set()

    forward = add_tunnel(send_until_error)
    cluster.start()

    with connect(forward) as connection:
        receive_exactly(connection, 1_000_000)
    assert stopped.wait(TIMEOUT)
    for node in (office, home):
        wait_until(lambda: (status := node.get_status())["stream_count"] == 0
                   and status["socket_count"] == 0, f"{node.name} has released the connection")


@pytest.mark.parametrize("reply_size", [60_000, 120_000])
def test_reply_that_direct_tcp_delivers_survives_an_immediate_close(cluster, office, add_tunnel,
                                                                    reply_size):
    reply = random.randbytes(reply_size)

    def reply_while_the_daemon_is_paused(connection):
        connection.recv(1)
        office.send_signal(signal.SIGSTOP)
        connection.sendall(reply)
        # A paced sender needs time even if the window is open.
        time.sleep(0.5)
        connection.close()
        office.send_signal(signal.SIGCONT)

    forward = add_tunnel(reply_while_the_daemon_is_paused)
    cluster.start()
    assert exchange(forward, b"request") == (reply, "reset")


def test_library_close_does_not_reset_a_server_that_greets_late(cluster, office, home,
                                                                start_server):
    messages = concurrent.futures.Future()

    def greet_and_receive(connection):
        wait_until(lambda: office.get_status()["socket_count"] == 0, "the daemon has closed")
        try:
            connection.sendall(b"hello")
            messages.set_result(receive_until_end(connection))
        except OSError as error:
            messages.set_exception(error)

    office.add_service("log", start_server(greet_and_receive))
    cluster.start()
    with vantage.Client(home.socket_path) as client:
        client.connect("log.london", b"message").close()
    assert messages.result(TIMEOUT) == (b"message", "eof")


def test_urgent_byte_arrives_in_order(cluster, add_tunnel):
    forward = add_tunnel(echo)
    cluster.start()
    with connect(forward) as connection:
        connection.sendall(b"abc", socket.MSG_OOB)
        connection.sendall(b"def")
        connection.shutdown(socket.SHUT_WR)
        assert receive_until_end(connection) == (b"abcdef", "eof")


def test_data_before_a_reset_waits_for_a_reader_but_not_for_a_writer(cluster, office, home,
                                                                     add_tunnel, start_server):
    reply = random.randbytes(300_000)

    def reply_and_abort(connection):
        connection.recv(1000)
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 999999\r\n\r\n" + reply)
        wait_until(lambda: not any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4))),
                   "the daemon has the reply")
        abort(connection)

    def fill_buffers_and_abort(connection):
        connection.settimeout(2)
        with contextlib.suppress(TimeoutError):
            send_forever(connection)
        abort(connection)

    def write_until_reset(connection):
        with pytest.raises(ConnectionError):
            for _ in range(100):
                time.sleep(1)
                connection.sendall(b"heartbeat")

    forward, flood_forward = add_tunnel(reply_and_abort), add_tunnel(fill_buffers_and_abort)
    office.add_service("web", start_server(reply_and_abort))
    proxy = home.add_listener("proxy")
    cluster.start()

    with connect(forward) as reader, connect(proxy) as proxy_reader, connect(forward) as writer, \
            connect(flood_forward) as flooded_writer:
        for connection in (reader, proxy_reader, writer):
            connection.sendall(b"GET http://web.london.vantage/ HTTP/1.1\r\nHost: web\r\n\r\n")
        # To the daemon, a very slow reader looks like a paused one. A writer's reset takes 60 s.
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(write_until_reset, (writer, flooded_writer)))
        time.sleep(3)
        for connection in (reader, proxy_reader):
            data, ending = receive_until_end(connection)
            assert (len(data.partition(b"\r\n\r\n")[2]), ending) == (len(reply), "reset")
            assert data.endswith(reply)


def test_resets_under_memory_pressure_are_logged(cluster, home, add_tunnel):
    def send_until_error(connection):
        with contextlib.suppress(OSError):
            send_forever(connection)

    forward = add_tunnel(send_until_error)
    cluster.start()
    with contextlib.ExitStack() as stack:
        # A download's window grows while it is read, and stays full once it is paused.
        for _ in range(1000):
            receive_exactly(stack.enter_context(connect(forward)), 2_000_000)
            if "too slow for the buffer limits" in home.read_log():
                break
        home.wait_for_log("too slow for the buffer limits")
