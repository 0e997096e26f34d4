"""Local servers for the tests to reach through the mesh, and their clients' helpers."""

import contextlib
import fcntl
import getpass
import socket
import struct
import subprocess
import termios
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from cluster import TIMEOUT, Address, connect, wait_until

Handler = Callable[[socket.socket], object]


class TcpServer:
    """Runs `handler` on a thread for each connection, and then closes the connection."""

    def __init__(self, address: Address, handler: Handler) -> None:
        self.address = address
        self._handler = handler
        self._listener = socket.create_server(address, backlog=4096)
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                connection, _ = self._listener.accept()
                threading.Thread(target=self._serve, args=(connection,), daemon=True).start()

    def _serve(self, connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            self._handler(connection)

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()


def echo(connection: socket.socket) -> None:
    while data := connection.recv(1 << 16):
        connection.sendall(data)


def send_forever(connection: socket.socket) -> None:
    block = bytes(1 << 16)
    while True:
        connection.sendall(block)


def receive_exactly(connection: socket.socket, size: int) -> bytes:
    data = bytearray()
    while len(data) < size:
        block = connection.recv(size - len(data))
        assert block, f"end of file after {len(data)} of {size} bytes"
        data += block
    return bytes(data)


def receive_until_end(connection: socket.socket) -> tuple[bytes, str]:
    """Returns the data, and whether it ended with "eof" or "reset"."""
    data = bytearray()
    try:
        while block := connection.recv(1 << 20):
            data += block
    except ConnectionResetError:
        return bytes(data), "reset"
    return bytes(data), "eof"


def exchange(address: Address, request: bytes = b"ping") -> tuple[bytes, str]:
    """Sends `request` and an end of file, and returns as receive_until_end()."""
    try:
        with connect(address) as connection:
            connection.sendall(request)
            connection.shutdown(socket.SHUT_WR)
            return receive_until_end(connection)
    except OSError as error:
        # A reset that precedes shutdown() makes it fail with ENOTCONN.
        if isinstance(error, (TimeoutError, ConnectionRefusedError)):
            raise
        return b"", "reset"


def assert_echoes(connection: socket.socket) -> None:
    connection.sendall(b"ping")
    assert receive_exactly(connection, 4) == b"ping"


def abort(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def get_unacknowledged_size(connection: socket.socket) -> int:
    return int(struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0])


def is_listening(address: Address) -> bool:
    """Reads the kernel's table, because a connection would disturb servers such as iperf3."""
    host = socket.inet_aton(address[0])[::-1].hex().upper()
    return f"{host}:{address[1]:04X} 00000000:0000 0A" in Path("/proc/net/tcp").read_text()


@contextlib.contextmanager
def run_server_process(address: Address, command: list[object]) -> Iterator[None]:
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: is_listening(address), f"{command[0]} listens")
            yield
        finally:
            process.kill()


class SshServer:
    """An OpenSSH server that admits the current user with a key of its own."""

    def __init__(self, address: Address, directory: Path) -> None:
        self.address = address
        self.user = getpass.getuser()
        key = directory / "ssh-key"
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key], check=True,
                       timeout=TIMEOUT)
        self.client_options = [
            "-F/dev/null", f"-i{key}", "-oBatchMode=yes", "-oStrictHostKeyChecking=no",
            "-oUserKnownHostsFile=/dev/null", "-oLogLevel=ERROR", f"-oUser={self.user}"]
        self.command: list[object] = [
            "/usr/sbin/sshd", "-D", "-e", "-f/dev/null", f"-h{key}",
            f"-oListenAddress={address[0]}:{address[1]}", f"-oAuthorizedKeysFile={key}.pub",
            "-oStrictModes=no", "-oPidFile=none", "-oUsePAM=no", "-oSubsystem=sftp internal-sftp"]
