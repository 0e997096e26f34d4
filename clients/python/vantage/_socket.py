"""Locates the daemon's Unix socket, connects to it and exchanges frames on it."""

import os
import select
import socket
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from vantage._errors import ErrorCode, VantageError
from vantage._protocol import Protocol

PathArgument = str | os.PathLike[str]

# How long a close waits for a paused daemon to take any of the queued frames.
DRAIN_TIMEOUT_S = 10.0
# Another thread may send the awaited frames and fill the socket again, which ends no poll().
DRAIN_POLL_INTERVAL_S = 0.002
_RECEIVE_SIZE = 256 << 10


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
    connection = socket.socket(socket.AF_UNIX)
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
    """Moves a Protocol's bytes over a non-blocking socket. Its owner serializes the calls."""

    def __init__(self, connection: socket.socket) -> None:
        self.protocol = Protocol()
        self._socket = connection
        self._sent_size = 0
        # Since when the socket has taken nothing of the queued output.
        self._blocked_time: float | None = None

    def _send_output(self) -> None:
        output = self.protocol.output
        if not output:
            return
        try:
            size = self._socket.send(output, socket.MSG_NOSIGNAL)
        except BlockingIOError:
            self._blocked_time = self._blocked_time or time.monotonic()
            return
        except ConnectionError:
            # The reading side reports it, after the daemon's last frames.
            size = len(output)
        del output[:size]
        self._sent_size += size
        self._blocked_time = None

    def _receive_input(self) -> None:
        try:
            data = self._socket.recv(_RECEIVE_SIZE)
        except BlockingIOError:
            return
        except ConnectionError:
            data = b""
        if data:
            self.protocol.receive_data(data)
        else:
            self.protocol.handle_disconnection()

    def _send_queued_frames(self) -> Iterator["select.poll"]:
        """Sends the frames queued so far, which then survive this process.

        Whenever the socket is full, yields a poll object that waits until it is writable.
        """
        target_size = self._sent_size + len(self.protocol.output)
        self._send_output()
        while self._sent_size < target_size and not self.protocol.error:
            if self._blocked_time and time.monotonic() >= self._blocked_time + DRAIN_TIMEOUT_S:
                raise VantageError(
                    ErrorCode.TIMEOUT, "the local daemon is not reading: "
                    f"unsent_bytes={target_size - self._sent_size}, timeout={DRAIN_TIMEOUT_S}",
                    peer_may_have_data=True)
            poller = select.poll()
            poller.register(self._socket, select.POLLOUT)
            yield poller
            self._send_output()
