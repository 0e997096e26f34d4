"""Plain http:// requests through the proxy."""

import contextlib
import http.client
import queue
import random
import signal
import socket
import subprocess
import threading
import time

import pytest
import vantage
from cluster import TIMEOUT, connect, format_address, wait_until
from servers import (abort, assert_echoes, echo, exchange, receive_exactly, receive_until_end,
                     run_server_process)

OK_HEADER = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n"
CHUNKED = b"Transfer-Encoding: chunked\r\n"
# Responds at once, and stores the body once all of it has arrived.
EARLY_NODE_JS_SERVER = """
const fs = require('fs'), [, host, port, directory] = process.argv;
require('http').createServer((request, response) => {
  const path = directory + request.url;
  request.pipe(fs.createWriteStream(path + '.partial'))
    .on('finish', () => fs.renameSync(path + '.partial', path));
  response.writeHead(202, {'Content-Length': 8}).end('accepted');
}).listen(port, host);
"""


@pytest.fixture
def start_proxy(cluster, office, home, start_server):
    """Offers each keyword argument's handler as a service, and returns the proxy's address."""
    def start(**handlers):
        for name, handler in handlers.items():
            office.add_service(name, start_server(handler))
        address = home.add_listener("proxy")
        cluster.start()
        return address
    return start


def format_request(service, fields=b"", method=b"GET"):
    return b"%s http://%s.london.vantage/ HTTP/1.1\r\n%s\r\n" % (method, service, fields)


def receive_header(connection):
    """Returns b"" at an end of file."""
    header = b""
    while not header.endswith(b"\r\n\r\n") and (byte := connection.recv(1)):
        header += byte
    return header


def make_persistent_server(body, headers):
    """Returns a handler that keeps its connection and appends each request to `headers`."""
    def serve(connection):
        while header := receive_header(connection):
            headers.append(header)
            connection.sendall(OK_HEADER % len(body) + body)
    return serve


@pytest.mark.parametrize("version", ["--http1.0", "--http1.1", "--http2"])
def test_each_request_of_a_connection_reaches_its_own_host(start_proxy, version):
    first_headers = []
    proxy = start_proxy(first=make_persistent_server(b"first", first_headers),
                        second=make_persistent_server(b"second", []))
    output = subprocess.check_output(
        ["curl", "-sS", "--noproxy", "", "--proxy", format_address(proxy), version, "--write-out",
         " %{num_connects} ", "http://{first,second,first}.london.vantage/"], timeout=TIMEOUT)
    count = b"1" if version == "--http1.0" else b"0"
    assert output.split() == [b"first", b"1", b"second", count, b"first", count]
    assert len(first_headers) == 2 and b"h2c" not in first_headers[0]


def test_pipelined_requests_are_answered_in_order_before_a_tunnel(start_proxy):
    bodies = {b"first": random.randbytes(3_000_000), b"second": b"second"}
    proxy = start_proxy(echo=echo, **{name.decode(): make_persistent_server(body, [])
                                      for name, body in bodies.items()})
    names = [b"first", b"second", b"second", b"first"]
    with connect(proxy) as connection:
        connection.sendall(b"\r\n".join(map(format_request, names))
                           + b"CONNECT echo.london.vantage:1 HTTP/1.1\r\n\r\nping")
        connection.shutdown(socket.SHUT_WR)
        for name in names:
            assert b"200 OK" in receive_header(connection)
            assert receive_exactly(connection, len(bodies[name])) == bodies[name]
        assert b"established" in receive_header(connection)
        assert receive_until_end(connection) == (b"ping", "eof")
    response, ending = exchange(proxy, format_request(b"first"))
    assert response.endswith(bodies[b"first"]) and ending == "eof"


def test_chunks_pass_in_both_directions_as_they_arrive(start_proxy):
    def echo_chunks(connection):
        receive_header(connection)
        connection.sendall(b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\n%s\r\n" % CHUNKED)
        echo(connection)

    with connect(start_proxy(web=echo_chunks)) as connection:
        connection.sendall(format_request(b"web", b"Expect: 100-continue\r\n" + CHUNKED, b"PUT"))
        assert receive_header(connection) == b"HTTP/1.1 100 Continue\r\n\r\n"
        assert CHUNKED in receive_header(connection)
        for chunk in (b"2\r\nab\r\n", b"3\r\nc", b"de\r\n", b"0\r\nDigest: f\r\n\r\n"):
            connection.sendall(chunk)
            assert receive_exactly(connection, len(chunk)) == chunk
        connection.shutdown(socket.SHUT_WR)
        assert receive_until_end(connection) == (b"", "eof")


@pytest.mark.parametrize("is_response_early", [False, True])
def test_large_upload_arrives_whole(start_proxy, is_response_early):
    body, uploads = random.randbytes(20_000_000), queue.Queue()

    def store(connection):
        receive_header(connection)
        connection.sendall(OK_HEADER % 0 if is_response_early else b"")
        uploads.put(receive_exactly(connection, len(body)))
        connection.sendall(b"" if is_response_early else OK_HEADER % 0)

    client = http.client.HTTPConnection(*start_proxy(web=store), timeout=TIMEOUT)
    client.request("PUT", "http://web.london.vantage/", body)
    assert client.getresponse().status == 200
    client.close()
    assert uploads.get(timeout=TIMEOUT) == body


@pytest.mark.parametrize("size", [500_000, 20_000_000])
def test_early_success_of_a_persistent_server_does_not_stop_curl(start_proxy, tmp_path, size):
    body, uploads = random.randbytes(size), queue.Queue()

    def accept_and_store(connection):
        receive_header(connection)
        connection.sendall(OK_HEADER % 2 + b"ok")
        uploads.put(receive_until_end(connection)[0])

    (tmp_path / "body").write_bytes(body)
    proxy = start_proxy(first=accept_and_store, second=accept_and_store)
    output = subprocess.check_output(
        ["curl", "-sS", "--noproxy", "", "--proxy", format_address(proxy), "--header", "Expect:",
         "--data-binary", f"@{tmp_path}/body", "http://{first,second}.london.vantage/"],
        timeout=TIMEOUT)
    assert output == b"okok"
    assert [uploads.get(timeout=TIMEOUT) == body for _ in range(2)] == [True, True]


def test_upload_reaches_a_server_that_answers_early_and_obeys_connection_close(start_proxy):
    uploads = queue.Queue()

    def accept_and_store(connection):
        header = receive_header(connection)
        connection.sendall(OK_HEADER % 0)
        uploads.put(b"" if b"Connection: close" in header else receive_exactly(connection, 4))

    with connect(start_proxy(web=accept_and_store)) as connection:
        connection.sendall(format_request(b"web", b"Content-Length: 4\r\n", b"PUT"))
        assert b" 200 " in receive_header(connection)
        connection.sendall(b"body")
        assert uploads.get(timeout=TIMEOUT) == b"body"


@pytest.mark.parametrize("curl_options", [
    [], ["--header", "Expect:"], ["--header", "Transfer-Encoding: chunked"], ["--http1.0"],
    ["--header", "Connection: close"]])
def test_node_js_server_that_answers_early_stores_every_upload(cluster, office, start_proxy,
                                                               tmp_path, curl_options):
    server = cluster.allocate_address()
    office.add_service("web", server)
    proxy = start_proxy()
    with run_server_process(server, ["node", "-e", EARLY_NODE_JS_SERVER, *server, tmp_path]):
        for size in (2_000, 100_000, 8_000_000):
            body, stored_path = random.randbytes(size), tmp_path / f"stored-{size}"
            (tmp_path / "body").write_bytes(body)
            assert subprocess.check_output(
                ["curl", "-sSf", "--noproxy", "", "--proxy", format_address(proxy), *curl_options,
                 "-T", tmp_path / "body", f"http://web.london.vantage/{stored_path.name}"],
                timeout=TIMEOUT) == b"accepted"
            wait_until(stored_path.exists, f"the server has read size={size}")
            assert stored_path.read_bytes() == body


@pytest.mark.parametrize("body", [b"", b"body"])
def test_office_closes_the_connection_without_waiting_for_the_home(start_proxy, home, body):
    results = queue.Queue()

    def respond(connection):
        receive_header(connection)
        receive_exactly(connection, len(body))
        home.send_signal(signal.SIGSTOP)
        connection.sendall(OK_HEADER % 2 + b"ok")
        results.put(receive_until_end(connection))

    with connect(start_proxy(web=respond)) as connection:
        connection.sendall(
            format_request(b"web", b"Content-Length: %d\r\n" % len(body), b"PUT") + body)
        assert results.get(timeout=TIMEOUT) == (b"", "eof")
        home.send_signal(signal.SIGCONT)
        assert b" 200 " in receive_header(connection)
        assert receive_exactly(connection, 2) == b"ok"


def test_request_without_a_body_leaves_no_port_in_time_wait(start_proxy):
    server_addresses = queue.Queue()

    def respond(connection):
        receive_header(connection)
        connection.sendall(OK_HEADER % 0)
        receive_until_end(connection)
        server_addresses.put(format_address(connection.getsockname()))

    with connect(start_proxy(web=respond)) as connection:
        connection.sendall(format_request(b"web"))
        assert b" 200 " in receive_header(connection)
    command = ["ss", "-Hnta", "dst", server_addresses.get(timeout=TIMEOUT)]
    # TIME_WAIT lasts for 60 s.
    wait_until(lambda: not subprocess.check_output(command), "the port is free", timeout=30)


def test_response_survives_an_unread_upload(start_proxy):
    def refuse(connection):
        receive_header(connection)
        connection.sendall(b"HTTP/1.1 413 Too Large\r\nContent-Length: 2\r\n\r\nno")

    client = http.client.HTTPConnection(*start_proxy(web=refuse), timeout=TIMEOUT)
    client.request("PUT", "http://web.london.vantage/", bytes(20_000_000))
    assert client.getresponse().read() == b"no"


@pytest.mark.parametrize("failed_process", ["server", "daemon"])
def test_upload_that_fails_after_an_early_success_is_reset(start_proxy, office, failed_process):
    may_abort = threading.Event()

    def accept_upload(connection):
        receive_header(connection)
        connection.sendall(OK_HEADER % 0)
        may_abort.wait(TIMEOUT)
        abort(connection)

    with connect(start_proxy(web=accept_upload)) as connection:
        connection.sendall(format_request(b"web", b"Content-Length: 1000000\r\n", b"PUT"))
        assert b" 200 " in receive_header(connection)
        if failed_process == "daemon":
            office.stop(signal.SIGKILL)
            office.start(waits_until_ready=False)
        may_abort.set()
        with pytest.raises(ConnectionError):
            wait_until(lambda: connection.sendall(b"x"), "the proxy resets the connection")


@pytest.mark.parametrize("outcome", ["read", "crash", "client reset"])
def test_next_request_waits_for_an_upload_that_was_answered_early(start_proxy, office, outcome):
    body, events, may_read = random.randbytes(300_000), queue.Queue(), threading.Event()

    def serve(connection):
        is_upload = receive_header(connection).startswith(b"PUT")
        if not is_upload:
            events.put("next request")
        connection.sendall(OK_HEADER % 0)
        if is_upload and may_read.wait(TIMEOUT):
            events.put(receive_until_end(connection)[0] == body)

    with connect(start_proxy(web=serve)) as connection:
        connection.sendall(format_request(b"web", b"Content-Length: %d\r\n" % len(body), b"PUT"))
        assert b" 200 " in receive_header(connection)
        if outcome == "crash":
            office.stop(signal.SIGKILL)
        connection.sendall(body + format_request(b"web"))
        with pytest.raises(queue.Empty):
            events.get(timeout=1)
        if outcome == "crash":
            office.start()
            assert receive_until_end(connection) == (b"", "reset") and events.empty()
            return
        if outcome == "client reset":
            abort(connection)
        may_read.set()
        assert events.get(timeout=TIMEOUT) is True
        if outcome == "read":
            assert b" 200 " in receive_header(connection)


@pytest.mark.parametrize("responds_early", [False, True])
def test_listener_reads_the_end_of_an_upload_without_the_proxy(start_proxy, office, home,
                                                               responds_early):
    address = start_proxy()
    with vantage.Client(office.socket_path) as client, connect(address) as connection:
        listener = client.listen("web", ["*"])
        connection.sendall(format_request(b"web", b"Content-Length: 4\r\n", b"POST"))
        with listener.accept() as stream:
            request = stream.read()
            if responds_early:
                stream.write(OK_HEADER % 0)
                assert b" 200 " in receive_header(connection)
            connection.sendall(b"body" + format_request(b"web"))
            while not request.endswith(b"body"):
                request += stream.read()
            home.process.send_signal(signal.SIGSTOP)
            try:
                if not responds_early:
                    stream.write(OK_HEADER % 0)
                assert stream.read() == b""
            finally:
                home.process.send_signal(signal.SIGCONT)
            if not responds_early:
                assert b" 200 " in receive_header(connection)
        with listener.accept() as stream:
            assert stream.read().startswith(b"GET")


def test_connection_ends_if_its_server_crashes_with_an_unread_upload(start_proxy):
    may_crash = threading.Event()

    def serve(connection):
        is_upload = receive_header(connection).startswith(b"PUT")
        connection.sendall(OK_HEADER % 0)
        if is_upload:
            connection.recv(1, socket.MSG_PEEK)
            may_crash.wait(TIMEOUT)
            abort(connection)

    with connect(start_proxy(web=serve)) as connection:
        connection.sendall(format_request(b"web", b"Content-Length: 4\r\n", b"PUT"))
        assert b" 200 " in receive_header(connection)
        connection.sendall(b"body" + format_request(b"web"))
        time.sleep(0.5)
        may_crash.set()
        assert receive_until_end(connection)[0] == b""


def test_upload_ends_the_connection_if_its_server_keeps_none(start_proxy):
    may_close = threading.Event()

    def serve(connection):
        receive_header(connection)
        receive_exactly(connection, 4)
        connection.sendall(b"HTTP/1.0 202 Accepted\r\nContent-Length: 0\r\n\r\n")
        may_close.wait(2 * TIMEOUT)

    with connect(start_proxy(web=serve)) as connection:
        connection.sendall(format_request(b"web", b"Content-Length: 4\r\n", b"PUT") + b"body")
        assert b"Connection: close" in receive_header(connection)
        assert receive_until_end(connection) == (b"", "eof")
        may_close.set()


def test_response_to_an_upload_outlasts_an_immediate_reset(start_proxy):
    def serve(connection):
        receive_header(connection)
        receive_exactly(connection, 4)
        connection.sendall(OK_HEADER % 0)
        abort(connection)

    proxy = start_proxy(web=serve)
    for _ in range(50):
        with connect(proxy) as connection:
            connection.sendall(format_request(b"web", b"Content-Length: 4\r\n", b"PUT") + b"body")
            assert b" 200 " in receive_header(connection)
            assert receive_until_end(connection) == (b"", "eof")


def test_connection_outlasts_a_server_that_ends_after_each_upload(start_proxy):
    def serve(connection):
        receive_header(connection)
        receive_exactly(connection, 4)
        connection.sendall(OK_HEADER % 0)

    with connect(start_proxy(web=serve)) as connection:
        for _ in range(50):
            connection.sendall(format_request(b"web", b"Content-Length: 4\r\n", b"PUT") + b"body")
            assert b" 200 " in receive_header(connection)


def test_unread_response_is_not_buffered_and_ends_with_its_client(start_proxy, home):
    is_blocked = threading.Event()

    def send_until_blocked(connection):
        connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        connection.settimeout(1)
        with pytest.raises(TimeoutError):
            for _ in range(2000):
                connection.sendall(bytes(1 << 16))
        is_blocked.set()
        connection.settimeout(None)
        receive_until_end(connection)

    with connect(start_proxy(web=send_until_blocked)) as connection:
        connection.sendall(format_request(b"web"))
        assert is_blocked.wait(TIMEOUT)
    wait_until(lambda: home.get_status()["stream_count"] == 0, "the stream is released")


def test_upgrade_becomes_a_tunnel(start_proxy):
    fields = b"Upgrade: websocket\r\nConnection: Upgrade\r\n"

    def upgrade(connection):
        assert fields in receive_header(connection)
        connection.sendall(b"HTTP/1.1 101 Switching Protocols\r\n%s\r\nhello" % fields)
        echo(connection)

    with connect(start_proxy(web=upgrade)) as connection:
        connection.sendall(format_request(b"web", fields) + b"early")
        assert fields in receive_header(connection)
        assert receive_exactly(connection, 10) == b"helloearly"
        assert_echoes(connection)
        connection.shutdown(socket.SHUT_WR)
        assert receive_until_end(connection) == (b"", "eof")


def test_failure_before_the_response_is_a_502_with_the_reason(start_proxy):
    proxy = start_proxy(silent=receive_header, echo=echo)
    for service, reason in [(b"none", b"none.london failed: unknown_service"),
                            (b"silent", b"without a response"), (b"echo", b"invalid HTTP")]:
        response, _ = exchange(proxy, format_request(service))
        assert response.startswith(b"HTTP/1.1 502 ") and reason in response


@pytest.mark.parametrize("fields, end_connection, expected_ending", [
    (b"", socket.socket.close, "eof"), (b"", abort, "reset"), (b"", None, "reset"),
    (b"Content-Length: 99\r\n", socket.socket.close, "reset"),
    (CHUNKED, socket.socket.close, "reset")])
def test_only_a_complete_response_ends_cleanly(start_proxy, home, fields, end_connection,
                                               expected_ending):
    """Without `end_connection`, the home's daemon is killed."""
    # A response without a length gets chunk framing.
    expected_body = b"9\r\nabc" if fields else b"6\r\n9\r\nabc\r\n"
    has_arrived = threading.Event()

    def respond(connection):
        receive_header(connection)
        connection.sendall(b"HTTP/1.1 200 OK\r\n%s\r\n9\r\nabc" % fields)
        has_arrived.wait(TIMEOUT)
        if end_connection:
            end_connection(connection)
        else:
            home.stop(signal.SIGKILL)

    with connect(start_proxy(web=respond)) as connection:
        connection.sendall(format_request(b"web"))
        receive_header(connection)
        assert receive_exactly(connection, len(expected_body)) == expected_body
        has_arrived.set()
        assert receive_until_end(connection) == (
            b"0\r\n\r\n" if expected_ending == "eof" else b"", expected_ending)


@pytest.mark.parametrize("curl_options", [[], ["--http1.0"], ["--header", "Connection: close"]])
def test_crash_of_a_server_that_chunks_only_persistent_responses_is_an_error(start_proxy,
                                                                             curl_options):
    def crash_inside_response(connection):
        header = receive_header(connection)
        is_persistent = b"HTTP/1.1\r\n" in header and b"Connection: close" not in header
        connection.sendall(b"HTTP/1.1 200 OK\r\n" + (
            CHUNKED + b"\r\n4\r\npart\r\n" if is_persistent else b"\r\npart"))

    result = subprocess.run(
        ["curl", "-s", "--noproxy", "", "--proxy",
         format_address(start_proxy(web=crash_inside_response)), *curl_options,
         "http://web.london.vantage/"], stdout=subprocess.PIPE, timeout=TIMEOUT)
    assert result.stdout == b"part" and result.returncode != 0


@pytest.mark.parametrize("body_size", [200_000, 400_000])
@pytest.mark.parametrize("next_request", [b"", b"GET "])
def test_response_in_the_socket_survives_a_graceful_stop(start_proxy, home, body_size,
                                                         next_request):
    body = random.randbytes(body_size)
    with connect(start_proxy(web=make_persistent_server(body, []))) as connection:
        connection.sendall(format_request(b"web") + next_request)
        assert b"200 OK" in receive_header(connection)
        wait_until(lambda: home.get_status()["stream_count"] == 0, "the socket has the response")
        assert home.stop() == 0
        assert receive_until_end(connection) == (body, "eof")


@pytest.mark.parametrize("status", [102, 103, 199])
def test_interim_response_does_not_shift_responses_to_later_requests(start_proxy, status):
    def reply_after_interim_response(connection):
        receive_header(connection)
        connection.sendall(b"HTTP/1.1 %d Interim\r\n\r\n" % status + OK_HEADER % 5 + b"first")

    proxy = start_proxy(first=reply_after_interim_response,
                        second=make_persistent_server(b"second", []))
    with contextlib.closing(http.client.HTTPConnection(*proxy, timeout=TIMEOUT)) as client:
        for name in ("first", "second"):
            client.request("GET", f"http://{name}.london.vantage/")
            assert client.getresponse().read() == name.encode()


@pytest.mark.parametrize("fields, body", [(b"Content-Length: 100\r\n", b"part"),
                                          (CHUNKED, b"4\r\npart\r\n1")])
def test_early_response_survives_a_half_close_inside_the_request(start_proxy, home, fields, body):
    def reject_upload(connection):
        receive_header(connection)
        connection.sendall(b"HTTP/1.1 413 Content Too Large\r\nContent-Length: 6\r\n\r\n")
        receive_until_end(connection)
        connection.sendall(b"reason")

    with connect(start_proxy(web=reject_upload)) as connection:
        connection.sendall(format_request(b"web", fields, b"PUT") + body)
        assert b" 413 " in receive_header(connection)
        connection.shutdown(socket.SHUT_WR)
        assert receive_until_end(connection) == (b"reason", "eof")
    wait_until(lambda: home.get_status()["socket_count"] == 0, "the proxy releases the connection")
