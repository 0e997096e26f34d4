"""Streams survive a UDP socket that loses segmentation offload or has small buffers."""

import ctypes
import os
import random
import signal
import socket
import time
from pathlib import Path

import pytest
from cluster import connect
from servers import receive_exactly

SYS_PIDFD_GETFD = 438
SO_NO_CHECK = 11
# The default of net.core.rmem_max and net.core.wmem_max.
DEFAULT_BUFFER_LIMIT = 212_992
PART_SIZE = 4_000_000
PART_COUNT = 5


def set_udp_option(node, option, value):
    """Set an option on every UDP socket of a daemon that this test started."""
    process = os.pidfd_open(node.process.pid)
    socket_count = 0
    for path in Path(f"/proc/{node.process.pid}/fd").iterdir():
        descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process, int(path.name), 0)
        if descriptor < 0:
            continue
        if not os.readlink(f"/proc/self/fd/{descriptor}").startswith("socket:"):
            os.close(descriptor)
            continue
        with socket.socket(fileno=descriptor) as duplicate:
            if duplicate.type == socket.SOCK_DGRAM:
                duplicate.setsockopt(socket.SOL_SOCKET, option, value)
                socket_count += 1
    os.close(process)
    if socket_count == 0:
        pytest.skip("pidfd_getfd() is not permitted")


def pull_with_fault(cluster, add_tunnel, inject_fault):
    """Call `inject_fault` after each part of one download, and verify every byte."""
    parts = [random.randbytes(PART_SIZE) for _ in range(PART_COUNT)]
    forward = add_tunnel(lambda connection: connection.sendall(b"".join(parts)))
    cluster.start()
    with connect(forward) as connection:
        for part in parts:
            assert receive_exactly(connection, PART_SIZE) == part
            inject_fault()
        assert connection.recv(1) == b""


def test_stream_survives_the_loss_of_segmentation_offload(cluster, office, add_tunnel):
    # GSO needs checksums, so every segmented send now fails.
    pull_with_fault(cluster, add_tunnel, lambda: set_udp_option(office, SO_NO_CHECK, 1))
    assert office.get_status()["counters"]["socket_send_drops"] == 0


def test_stream_survives_socket_buffers_of_208_kb(cluster, office, home, add_tunnel):
    def shrink_buffers():
        set_udp_option(office, socket.SO_SNDBUF, DEFAULT_BUFFER_LIMIT)
        set_udp_option(home, socket.SO_RCVBUF, DEFAULT_BUFFER_LIMIT)
        # A reader that stalls lets the buffer overflow.
        home.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        home.send_signal(signal.SIGCONT)

    pull_with_fault(cluster, add_tunnel, shrink_buffers)
