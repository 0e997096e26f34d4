"""Small exchanges on the TCP connection that also carries a download: HTTP/2 and ssh."""

import getpass
import queue
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from h2.connection import H2Connection
from h2.events import DataReceived, StreamEnded
from h2.settings import SettingCodes

from bench.programs import BenchError
from bench.session.probes import time_exchanges
from bench.session.testbed import (APPLICATION_PORT, OFFICE, REPLY_SIZE, SETTLE_S, Measurement,
                                   Testbed)
from bench.systems import create_ssh_key, make_ssh_command, make_sshd_command

# HTTP/2's own flow control never limits the download.
HTTP2_WINDOW = 1 << 30
READ_SIZE = 1 << 16


class Http2Client:
    """One thread may call fetch_reply() while another runs receive_frames()."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._lock = threading.Lock()
        self._reply_sizes: queue.Queue[int] = queue.Queue()
        self._protocol = H2Connection()
        self._protocol.initiate_connection()
        self._protocol.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: HTTP2_WINDOW})
        self._protocol.increment_flow_control_window(HTTP2_WINDOW)

    def send_request(self, path: str) -> None:
        headers = {":method": "GET", ":scheme": "http", ":authority": OFFICE, ":path": path}
        with self._lock:
            self._protocol.send_headers(self._protocol.get_next_available_stream_id(),
                                        headers.items(), end_stream=True)
            self._connection.sendall(self._protocol.data_to_send())

    def fetch_reply(self) -> None:
        self.send_request("/reply")
        size = self._reply_sizes.get(timeout=self._connection.gettimeout())
        if size != REPLY_SIZE:
            raise BenchError(f"HTTP/2 reply has {size} bytes, expected {REPLY_SIZE}")

    def receive_frames(self) -> int:
        """Return the size of all bodies, once the connection is shut down."""
        sizes: dict[int, int] = {}
        while data := self._connection.recv(READ_SIZE):
            with self._lock:
                for event in self._protocol.receive_data(data):
                    if isinstance(event, DataReceived):
                        sizes[event.stream_id] = sizes.get(event.stream_id, 0) + len(event.data)
                        self._protocol.acknowledge_received_data(len(event.data), event.stream_id)
                    elif isinstance(event, StreamEnded):
                        self._reply_sizes.put(sizes.get(event.stream_id, 0))
        return sum(sizes.values())


def measure_http2(testbed: Testbed) -> Measurement:
    """Time requests for 10 KB from nginx."""
    with testbed.open_connection() as connection, ThreadPoolExecutor() as executor:
        client = Http2Client(connection)
        client.send_request("/download")
        byte_count = executor.submit(client.receive_frames)
        try:
            latencies = time_exchanges(client.fetch_reply, testbed.run_time_s)
        finally:
            connection.shutdown(socket.SHUT_RD)
    return Measurement(latencies, testbed.compute_mbit(byte_count.result()))


def measure_ssh(testbed: Testbed) -> Measurement:
    """Time the echo of keystrokes in a terminal session."""
    network = testbed.network
    key_file = create_ssh_key(network)
    network.start_background(OFFICE, make_sshd_command(key_file, APPLICATION_PORT))
    time.sleep(SETTLE_S)
    host, port = testbed.address
    ssh = [*make_ssh_command(key_file, port), "-q", "-S", network.directory / "ssh.sock",
           "-l", getpass.getuser()]
    with (testbed.run_client([*ssh, "-M", "-tt", host, "stty raw -echo; printf x; cat"]) as shell,
          ThreadPoolExecutor() as executor):
        def type_key() -> None:
            assert shell.stdin and shell.stdout
            shell.stdin.write(b"k")
            if (echo := shell.stdout.read(1)) != b"k":
                raise BenchError(f"ssh echoed {echo!r}, expected b'k'")

        def count_download() -> int:
            assert download.stdout
            size = 0
            while data := download.stdout.read(READ_SIZE):
                size += len(data)
            return size

        assert shell.stdout
        shell.stdout.read(1)
        with testbed.run_client([*ssh, host, "cat /dev/zero"]) as download:
            byte_count = executor.submit(count_download)
            try:
                latencies = time_exchanges(type_key, testbed.run_time_s)
            finally:
                # The master process holds the download's pipe.
                shell.kill()
                download_size = byte_count.result()
    return Measurement(latencies, testbed.compute_mbit(download_size))
