"""Large HTTP/1.1 replies from nginx, such as textures, one at a time."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

from bench.programs import BenchError
from bench.session.probes import time_exchanges
from bench.session.testbed import Measurement, Testbed

MAX_PAUSE_S = 0.5


def measure_replies(testbed: Testbed) -> Measurement:
    """Time each request until the last byte of its reply, beside four pulls."""
    expected_size = testbed.conditions.reply_kb * 1000
    headers = {"Range": f"bytes=0-{expected_size - 1}",
               "Connection": "keep-alive" if testbed.conditions.is_persistent else "close"}
    connection = HTTPConnection(*testbed.address)

    def fetch_reply() -> None:
        connection.sock = connection.sock or testbed.open_connection()
        connection.request("GET", "/download", headers=headers)
        if connection.getresponse().read() != bytes(expected_size):
            raise BenchError(f"reply is truncated or corrupt: expected_size={expected_size}")

    with ThreadPoolExecutor() as executor, contextlib.closing(connection):
        bulk_mbit = executor.submit(testbed.measure_pulls)
        latencies = time_exchanges(fetch_reply, testbed.run_time_s, MAX_PAUSE_S)
    return Measurement(latencies, bulk_mbit.result())
