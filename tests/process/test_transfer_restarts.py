"""Transfers that begin while their office stops."""

import contextlib
import select
import signal
import socket
import threading
import time

import pytest
from background_transfers import start_commands, wait_for_success
from cluster import TIMEOUT, connect, format_address
from servers import echo
from shares import add_share, write_random_file

ONE_WAY_DELAY_S = 0.125


@contextlib.contextmanager
def run_delay_proxy(cluster, office, home):
    """The home gets only IPv6 and the office has only IPv4, so every packet passes the proxy."""
    is_stopped = threading.Event()
    with (socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as front,
          socket.socket(type=socket.SOCK_DGRAM) as back):
        front.bind(("::1", 0))
        back.bind(cluster.allocate_address())
        with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as probe:
            probe.bind(("::1", 0))
            home.address = probe.getsockname()[:2]
        home.config |= {"listen": format_address(home.address),
                        "seeds": [format_address(front.getsockname()[:2])]}

        def forward_packets():
            queue = []
            while not is_stopped.is_set():
                for source in select.select([front, back], [], [], 0.002)[0]:
                    route = (back, office.address) if source is front else (front, home.address)
                    queue.append((time.monotonic() + ONE_WAY_DELAY_S, source.recv(65536), *route))
                while queue and queue[0][0] <= time.monotonic():
                    _, data, sender, address = queue.pop(0)
                    sender.sendto(data, address)
        thread = threading.Thread(target=forward_packets)
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()


@pytest.mark.parametrize("operation", ["get", "put"])
def test_command_that_crosses_the_stop_announcement_waits(cluster, office, home, add_tunnel,
                                                          tmp_path, operation):
    """An open connection makes the office drain for 5 s. The stream arrives just afterwards."""
    write_random_file(add_share(office, tmp_path / "share") / "data", 1_000_000)
    write_random_file(tmp_path / "upload", 1_000_000)
    forward = add_tunnel(echo)
    paths = {"get": ["london:builds/data", tmp_path / "copy"],
             "put": [tmp_path / "upload", "london:builds/new"]}[operation]
    with run_delay_proxy(cluster, office, home):
        cluster.start()
        home.run("ls", "london:builds")
        with connect(forward) as connection:
            connection.sendall(b"x")
            connection.recv(1)
            office.send_signal(signal.SIGTERM)
            time.sleep(4.98)
            with start_commands(home, [[operation, "--retry-timeout", "0", "--max-rate-mbit", "4",
                                        *paths]]) as [process]:
                office.process.wait(TIMEOUT)
                office.start()
                assert wait_for_success(process, TIMEOUT), process.returncode
