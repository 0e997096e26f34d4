"""Locates the daemon's Unix socket, connects to it and exchanges frames on it."""

import contextlib
import os
import select
import socket
import sys
import threading
import time
import tomllib
import weakref
from collections.abc import Callable
from pathlib import Path

from vantage._errors import ErrorCode, VantageError
from vantage._protocol import Protocol

PathArgument = str | os.PathLike[str]

# How long a close waits for a paused daemon to take any of the queued frames.
DRAIN_TIMEOUT_S = 10.0
DRAIN_POLL_INTERVAL_S = 0.002
_RECEIVE_SIZE = 256 << 10

# The sockets that a child process must close, from before they connect. The lock makes the creation
# atomic for fork().
_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()
_socket_lock = threading.RLock()


def _close_inherited_sockets() -> None:
    _socket_lock.release()
    for inherited_socket in _sockets:
        inherited_socket.close()


os.register_at_fork(before=_socket_lock.acquire, after_in_parent=_socket_lock.release,
                    after_in_child=_close_inherited_sockets)


def find_socket_path(config_path: PathArgument | None = None) -> Path:
    """Returns the socket of the daemon that a configuration file describes.

    `config_path` defaults to $VANTAGE_CONFIG, and then to /etc/vantage/vantage.toml.
    """
    path = Path(config_path or os.environ.get("VANTAGE_CONFIG") or "/etc/vantage/vantage.toml")
    try:
        # The daemon accepts a byte order mark, and tomllib does not.
        config = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        return Path(path.parent, config.get("socket") or Path(config["state_dir"], "vantage.sock"))
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise VantageError(
            ErrorCode.INVALID_ARGUMENT, f"cannot read state_dir from {path}: {error!r}") from error


def connect_to_daemon(socket_path: PathArgument | None) -> socket.socket:
    """Returns a non-blocking socket. `socket_path` defaults to find_socket_path()."""
    path = Path(socket_path or find_socket_path())
    with _socket_lock:
        connection = socket.socket(socket.AF_UNIX)
        _sockets.add(connection)
    try:
        # A socket address holds only 107 bytes, so the directory is named through a descriptor.
        directory = os.open(path.parent, os.O_PATH)
        try:
            connection.connect(f"/proc/self/fd/{directory}/{path.name}")
        finally:
            os.close(directory)
    except OSError as error:
        connection.close()
        if isinstance(error, PermissionError):
            raise VantageError(
                ErrorCode.DENIED, f"only the daemon's user and group may use {path}") from error
        raise VantageError(ErrorCode.UNREACHABLE,
                           f"cannot reach the daemon at {path}: {error.strerror}") from error
    connection.setblocking(False)
    return connection


class DaemonSocket:
    """Moves a Protocol's bytes over a non-blocking socket.

    Operations send without blocking; `thread` reads, and sends the remainder. The protocol and the
    other methods are for use inside run().
    """

    def __init__(self, connection: socket.socket) -> None:
        self.protocol = Protocol()
        # Once True, no operation has any effect.
        self.is_closed = False
        self.thread = threading.Thread(target=self._run_io_thread, name="vantage-io", daemon=True)
        self._socket = connection
        self._lock = threading.Lock()
        self._wakeup_reader, self._wakeup_writer = socket.socketpair()
        self._is_wakeup_pending = False
        self._sent_size = 0
        # The value of `_sent_size` at which the daemon stopped taking frames.
        self._final_size: int | None = None
        # Since when the socket has taken nothing of the queued output.
        self._blocked_time: float | None = None

    def run(self, operation: Callable[[], object]) -> None:
        if self.is_closed:
            operation()
            return
        if sys.is_finalizing() and self._lock.locked():
            raise VantageError(
                ErrorCode.RESET, "the interpreter's exit has stopped the client's threads", True)
        with self._lock:
            operation()
            self.flush()

    def flush(self) -> None:
        self._send_output()
        if self.protocol.output and not self._is_wakeup_pending:
            self._is_wakeup_pending = True
            self._wakeup_writer.send(b"\0")

    def get_queued_size(self) -> int:
        """Returns the number of bytes queued since the start, whether sent or not."""
        return self._sent_size + len(self.protocol.output)

    def raise_if_lost(self, queued_size: int) -> None:
        """Requires try_drain(). Raises unless the daemon's socket has taken all of those bytes."""
        if queued_size > (self._sent_size if self._final_size is None else self._final_size):
            raise VantageError(
                ErrorCode.RESET, "the connection to the local daemon was lost before the close",
                peer_may_have_data=True)

    def try_drain(self, queued_size: int) -> bool:
        """Returns True once the first `queued_size` bytes survive this process, or are lost."""
        self._send_output()
        if self._sent_size >= queued_size or self.protocol.error:
            return True
        if self._blocked_time and time.monotonic() >= self._blocked_time + DRAIN_TIMEOUT_S:
            raise VantageError(
                ErrorCode.TIMEOUT, "the local daemon is not reading: "
                f"unsent_bytes={queued_size - self._sent_size}, timeout={DRAIN_TIMEOUT_S}",
                peer_may_have_data=True)
        return False

    def close(self) -> None:
        """As abort(), but first blocks until the socket has taken the queued frames."""
        self.protocol.release_abandoned_channels()
        with contextlib.suppress(VantageError):
            while not self.try_drain(self.get_queued_size()):
                time.sleep(DRAIN_POLL_INTERVAL_S)
        self.abort()

    def abort(self) -> None:
        if not self.protocol.error:
            self._socket.shutdown(socket.SHUT_RDWR)
        self.protocol.close("the client is closed")
        self.is_closed = True

    def close_after_fork(self) -> None:
        """Closes a child process's copy, with no effect on the parent. Needs no run()."""
        self.is_closed = True
        self.protocol.close("the client belongs to the parent process; open a new one after fork()")
        self._close_descriptors()

    def _close_descriptors(self) -> None:
        for descriptor in (self._socket, self._wakeup_reader, self._wakeup_writer):
            descriptor.close()

    def _run_io_thread(self) -> None:
        try:
            poller = select.poll()
            poller.register(self._wakeup_reader, select.POLLIN)
            while not self.protocol.error:
                poller.register(
                    self._socket, select.POLLIN | (select.POLLOUT if self.protocol.output else 0))
                poller.poll()
                with self._lock:
                    if self._is_wakeup_pending:
                        self._is_wakeup_pending = False
                        self._wakeup_reader.recv(1)
                    self._receive_input()
                    self._send_output()
        finally:
            with self._lock:
                self.protocol.handle_disconnection()
                self._close_descriptors()

    def _send_output(self) -> None:
        output = self.protocol.output
        if not output:
            return
        try:
            size = self._socket.send(output, socket.MSG_NOSIGNAL)
        except BlockingIOError:
            self._blocked_time = self._blocked_time or time.monotonic()
            return
        except OSError:
            # No frame may follow the lost ones. The reading side reports the failure, after the
            # daemon's last frames.
            self._socket.shutdown(socket.SHUT_WR)
            self._final_size = self._sent_size if self._final_size is None else self._final_size
            size = len(output)
        del output[:size]
        self._sent_size += size
        self._blocked_time = None

    def _receive_input(self) -> None:
        try:
            data = self._socket.recv(_RECEIVE_SIZE)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if data:
            self.protocol.receive_data(data)
        else:
            self.protocol.handle_disconnection()
