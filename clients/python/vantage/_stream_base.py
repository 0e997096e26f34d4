"""The stream methods that never wait for the peer, shared by the blocking and asyncio clients."""

import typing
from collections.abc import Callable

from vantage._errors import VantageError
from vantage._protocol import Channel, Peer

DEFAULT_RESET_REASON = "reset by the peer's application"


class Connection(typing.Protocol):
    def run(self, operation: Callable[[], None]) -> None:
        """Runs `operation`, and sends the frames that it queued."""

    def drain_output(self) -> None:
        """Blocks until the daemon's socket has taken the queued frames."""


class StreamBase:
    def __init__(self, connection: Connection, channel: Channel) -> None:
        self._connection = connection
        self._channel = channel

    def __del__(self) -> None:
        self._channel.abandon()

    @property
    def peer(self) -> Peer | None:
        """The opener of an accepted stream; None for a stream from connect()."""
        return self._channel.peer

    @property
    def read_offset(self) -> int:
        return self._channel.read_offset

    @property
    def write_offset(self) -> int:
        """The number of bytes written so far, including early data."""
        return self._channel.write_offset

    @property
    def error(self) -> VantageError | None:
        """Why reading, or else writing, has failed. An expired call timeout does not set it."""
        return self._channel.get_error()

    def shutdown_write(self) -> None:
        """Ends the sending direction after the data written so far."""
        self._connection.run(self._channel.shutdown_write)

    def commit(self, offset: int) -> None:
        """Tells the peer that the bytes below `offset` are durably handled."""
        self._connection.run(lambda: self._channel.commit(offset))

    def close(self) -> None:
        """Delivers the written data, a clean end and the last commit, and discards unread data.

        Waits until the daemon's socket has taken the data, so that the process may exit. Raises
        `timeout` if the daemon reads nothing for 10 s; the data then stays queued.
        """
        self._connection.run(self._channel.close)
        self._connection.drain_output()

    def reset(self, reason: str = DEFAULT_RESET_REASON) -> None:
        """Discards both directions. The peer's stream fails with `reset` and `reason`."""
        self._connection.run(lambda: self._channel.reset(reason))
