"""A display of 20 Mbit/s and 60 frames/s on one TCP connection, which never drops a frame."""

import contextlib
import math
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from bench.programs import BenchError
from bench.session.testbed import APPLICATION_PORT, OFFICE, WARMUP_S, Measurement, Testbed

FRAME_RATE = 60
FRAME = random.Random(1).randbytes(20_000_000 // 8 // FRAME_RATE)
DRAIN_TIMEOUT_S = 2


def send_frames(listener: socket.socket, due_times: list[float]) -> None:
    connection, _ = listener.accept()
    with connection, contextlib.suppress(ConnectionError):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for due_time in due_times:
            time.sleep(max(0, due_time - time.monotonic()))
            connection.sendall(FRAME)


def measure_display(testbed: Testbed) -> Measurement:
    """Time each frame from when it is due until its last byte arrives, beside four pulls."""
    origin = time.monotonic()
    due_times = [origin + index / FRAME_RATE
                 for index in range(int(testbed.run_time_s * FRAME_RATE))]
    latencies = [math.inf] * len(due_times)
    with (testbed.network.create_socket(OFFICE, socket.SOCK_STREAM) as listener,
          ThreadPoolExecutor() as executor):
        listener.settimeout(testbed.run_time_s)
        listener.bind((testbed.network.LISTEN_ADDRESS, APPLICATION_PORT))
        listener.listen()
        executor.submit(send_frames, listener, due_times)
        bulk_mbit = executor.submit(testbed.measure_pulls)
        with testbed.open_connection() as connection, connection.makefile("rb") as frames:
            for index, due_time in enumerate(due_times):
                if frames.read(len(FRAME)) != FRAME:
                    raise BenchError(f"frame is truncated or corrupt: index={index}")
                if time.monotonic() > due_times[-1] + DRAIN_TIMEOUT_S:
                    break
                latencies[index] = time.monotonic() - due_time
    return Measurement(latencies[WARMUP_S * FRAME_RATE:], bulk_mbit.result())
