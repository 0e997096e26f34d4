"""Times a 10 KB request and a bulk pull through each of Vantage's interfaces.

usage: PYTHONPATH=tools:clients/python python3 -m bench.interfaces SCENARIO
"""

import argparse
import asyncio
import contextlib
import random
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import vantage
from bench.mesh import Mesh
from bench.network import EmulatedNetwork
from bench.programs import BINARY_DIRECTORY, VANTAGE, BenchError, run_checked
from bench.scenario import Scenario

SERVER_PORT = 7200
PROXY_PORT = 1080
REPLY_SIZE = 10_000
BLOCK = random.Random(1).randbytes(1 << 20)

# Pulls that many bytes on a new stream and returns how many arrived.
Fetch = Callable[[int], int]


def generate_blocks(size: int) -> Iterator[memoryview]:
    for offset in range(0, size, len(BLOCK)):
        yield memoryview(BLOCK)[:size - offset]


def write_file(path: Path, size: int) -> None:
    with path.open("wb") as file:
        file.writelines(generate_blocks(size))


def count_bytes(read: Callable[[int], bytes]) -> int:
    return sum(map(len, iter(lambda: read(len(BLOCK)), b"")))


class Testbed:
    """A mesh in which the scenario's first client can pull from its server by every interface.

    The service answers a line that holds a decimal size with that many bytes.
    """

    def __init__(self, network: EmulatedNetwork) -> None:
        channel = network.scenario.overlay_channels[0]
        self.network = network
        self.client, self.server = channel.client, channel.server
        self.address = f"source.{self.server}"
        self.share = network.get_node_directory(self.server) / "share"
        self.share.mkdir()
        mesh = Mesh(network)
        mesh.add_service(self.server, "source", SERVER_PORT)
        mesh.add_table(self.server, "[[share]]", name="files", path=str(self.share), allow=["*"])
        mesh.add_table(self.client, "[proxy]", listen=f"127.0.0.1:{PROXY_PORT}")
        self._forward_port = mesh.add_forward(self.client, self.address)
        self._config_file = mesh.get_config_file(self.client)
        self.socket_path = mesh.get_state_directory(self.client) / "vantage.sock"

        listener = network.create_socket(self.server, socket.SOCK_STREAM)
        listener.bind(("127.0.0.1", SERVER_PORT))
        listener.listen()
        threading.Thread(target=self._serve_connections, args=[listener], daemon=True).start()
        mesh.start()
        time.sleep(network.scenario.settle_s)

    def make_command(self, *arguments: str | Path) -> list[str | Path]:
        """Return a `vantage` command for the client's daemon."""
        return [VANTAGE, *arguments, "--config", self._config_file]

    def fetch_by_forward(self, size: int) -> int:
        with self._connect_locally(self._forward_port) as connection:
            connection.sendall(b"%d\n" % size)
            return count_bytes(connection.recv)

    def fetch_by_proxy(self, size: int) -> int:
        """Waits for each SOCKS5 reply before it sends more, as ordinary clients do."""
        host = f"{self.address}.vantage".encode()
        with self._connect_locally(PROXY_PORT) as connection:
            connection.sendall(b"\x05\x01\x00")
            connection.recv(2, socket.MSG_WAITALL)
            connection.sendall(b"\x05\x01\x00\x03" + bytes([len(host)]) + host + b"\x00\x50")
            connection.recv(10, socket.MSG_WAITALL)
            connection.sendall(b"%d\n" % size)
            return count_bytes(connection.recv)

    def fetch_by_nc(self, size: int) -> int:
        with subprocess.Popen(self.make_command("nc", self.address), bufsize=0,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdin and process.stdout
            process.stdin.write(b"%d\n" % size)
            process.stdin.close()
            return count_bytes(process.stdout.read)

    def fetch_by_python(self, client: vantage.Client, size: int) -> int:
        with client.connect(self.address, b"%d\n" % size) as stream:
            return count_bytes(stream.read)

    async def fetch_by_asyncio(self, client: vantage.AsyncClient, size: int) -> int:
        async with await client.connect(self.address, b"%d\n" % size) as stream:
            while await stream.read():
                pass
            return stream.read_offset

    def fetch_by_get(self, size: int) -> int:
        """The share must have a file whose name is `size`."""
        copy = self.network.get_node_directory(self.client) / "copy"
        run_checked(self.make_command("get", f"{self.server}:files/{size}", copy))
        copy_size = copy.stat().st_size
        copy.unlink()
        return copy_size

    def _connect_locally(self, port: int) -> socket.socket:
        connection = self.network.create_socket(self.client, socket.SOCK_STREAM)
        connection.connect(("127.0.0.1", port))
        return connection

    def _serve_connections(self, listener: socket.socket) -> None:
        def send_reply(connection: socket.socket) -> None:
            with connection, connection.makefile("rb") as request:
                for block in generate_blocks(int(request.readline())):
                    connection.sendall(block)

        while True:
            threading.Thread(target=send_reply, args=[listener.accept()[0]], daemon=True).start()


@contextlib.contextmanager
def open_interfaces(testbed: Testbed) -> Iterator[dict[str, Fetch]]:
    cpp_command = [BINARY_DIRECTORY / "vantage-fetch", testbed.socket_path, Path(testbed.address)]
    with (vantage.Client(testbed.socket_path) as client, asyncio.Runner() as runner,
          subprocess.Popen(cpp_command, bufsize=0, stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE) as cpp_client):
        def fetch_by_cpp(size: int) -> int:
            assert cpp_client.stdin and cpp_client.stdout
            cpp_client.stdin.write(b"%d\n" % size)
            return int(cpp_client.stdout.readline())

        async_client = runner.run(vantage.AsyncClient.open(testbed.socket_path))
        yield {
            "forward": testbed.fetch_by_forward,
            "proxy": testbed.fetch_by_proxy,
            "nc": testbed.fetch_by_nc,
            "C++": fetch_by_cpp,
            "Python": lambda size: testbed.fetch_by_python(client, size),
            "Python asyncio": lambda size: runner.run(testbed.fetch_by_asyncio(async_client, size)),
            "get": testbed.fetch_by_get,
        }
        runner.run(async_client.close())


def time_fetch(fetch: Fetch, size: int) -> float:
    """Return the elapsed seconds."""
    start_time = time.perf_counter()
    if (received_size := fetch(size)) != size:
        raise BenchError(f"received {received_size} bytes, expected {size}")
    return time.perf_counter() - start_time


def time_alternately(interfaces: dict[str, Fetch], size: int, count: int) -> dict[str, list[float]]:
    """Return the sorted seconds of `count` fetches by each interface, after one warm-up fetch."""
    time_fetch(interfaces["forward"], size)
    rounds = [{name: time_fetch(fetch, size) for name, fetch in interfaces.items()}
              for _ in range(count)]
    return {name: sorted(times[name] for times in rounds) for name in interfaces}


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("scenario", help="a file, or a name in bench/scenarios")
    parser.add_argument("--repeats", type=int, default=3, help="bulk transfers of each kind")
    parser.add_argument("--bulk-mb", type=int, default=100, help="size of the large transfer")
    return parser


@contextlib.contextmanager
def open_network(scenario_name: str) -> Iterator[EmulatedNetwork]:
    with (tempfile.TemporaryDirectory(prefix="vantage-bench-") as directory,
          EmulatedNetwork(Scenario(scenario_name), Path(directory)) as network):
        yield network


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--requests", type=int, default=30, help="10 KB requests per interface")
    options = parser.parse_args()
    bulk_size = options.bulk_mb * 1_000_000
    with open_network(options.scenario) as network:
        testbed = Testbed(network)
        for size in (REPLY_SIZE, bulk_size):
            write_file(testbed.share / str(size), size)
        with open_interfaces(testbed) as interfaces:
            request_times = time_alternately(interfaces, REPLY_SIZE, options.requests)
            bulk_times = time_alternately(interfaces, bulk_size, options.repeats)
    print(f"{'interface':16}{'10 KB median ms':>16}{'slowest':>9}{'bulk median Mbit/s':>20}"
          f"{'slowest':>9}")
    for name, times in request_times.items():
        rates = [bulk_size * 8e-6 / seconds for seconds in bulk_times[name]]
        print(f"{name:16}{statistics.median(times) * 1e3:16.1f}{times[-1] * 1e3:9.1f}"
              f"{statistics.median(rates):20.1f}{rates[-1]:9.1f}")


if __name__ == "__main__":
    main()
