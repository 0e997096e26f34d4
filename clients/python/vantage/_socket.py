"""Locates the daemon's Unix socket and connects to it."""

import os
import socket
import tomllib
from pathlib import Path

from vantage._errors import ErrorCode, VantageError

PathArgument = str | os.PathLike[str]

# How long closing a client waits for a paused daemon to take the queued frames.
DRAIN_TIMEOUT_S = 10.0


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
        code = ErrorCode.DENIED if isinstance(error, PermissionError) else ErrorCode.UNREACHABLE
        raise VantageError(code, f"cannot reach the daemon at {path}: {error.strerror}") from error
    connection.setblocking(False)
    return connection
