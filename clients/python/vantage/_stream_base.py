"""The stream methods that never wait for the peer, shared by the blocking and asyncio clients."""

import functools
import time
from collections.abc import Callable
from typing import Self

from vantage._connection import ChannelRequest, Connection
from vantage._errors import VantageError
from vantage._frames import WINDOW_SIZE
from vantage._protocol import Buffer, Channel, Peer, TrafficClass

DEFAULT_RESET_REASON = "reset by the peer's application"


class StreamBase:
    def __init__(self, connection: Connection, channel: Channel) -> None:
        self._connection = connection
        self._channel = channel

    def __del__(self) -> None:
        # An exception may have interrupted __init__().
        if hasattr(self, "_channel"):
            self._connection.worker.submit(self._channel.abandon)

    @classmethod
    def _connect(cls, connection: Connection, address: str, early_data: Buffer,
                 traffic_class: TrafficClass) -> Self:
        # The operation may outlive an interrupted call, so it gets a copy.
        data = bytes(memoryview(early_data))
        request = ChannelRequest(lambda: connection.protocol.connect(address, data, traffic_class))
        try:
            return cls(connection, connection.run(request.open_channel))
        except BaseException:
            connection.worker.submit(request.reset_channel)
            raise

    @property
    def peer(self) -> Peer | None:
        """The opener of an accepted stream; None for a stream from connect()."""
        return self._channel.peer

    @property
    def read_offset(self) -> int:
        """The number of bytes that read() has returned."""
        return self._channel.read_offset

    @property
    def write_offset(self) -> int:
        """The number of bytes written so far, including early data."""
        return self._connection.run(lambda: self._channel.write_offset)

    @property
    def error(self) -> VantageError | None:
        """Why reading, or else writing, has failed. An expired call timeout does not set it."""
        return self._connection.run(self._channel.get_error)

    def shutdown_write(self) -> None:
        """Ends the sending direction after the data written so far."""
        self._connection.run(self._channel.shutdown_write)

    def commit(self, offset: int) -> None:
        """Tells the peer that the bytes below `offset` are durably handled."""
        self._connection.run(lambda: self._channel.commit(offset))

    def close(self) -> None:
        """Delivers the written data, a clean end and the last commit, and discards unread data.

        Waits until the daemon's socket has taken the data, so that the process may exit. Raises
        `timeout` if the daemon reads nothing for 10 s; the data then stays queued. Raises `reset`
        if the daemon has gone, unless an earlier call has shown the fate of the data.
        """
        for interval in self._connection.poll_close(self._channel):
            time.sleep(interval)

    def reset(self, reason: str = DEFAULT_RESET_REASON) -> None:
        """Discards both directions. The peer's stream fails with `reset` and `reason`."""
        self._connection.release(lambda: self._channel.reset(str(reason)))

    def _make_write_operation(self, data: memoryview) -> Callable[[], int | None]:
        """The operation may outlive an interrupted call, so it gets a copy of what it can send."""
        return functools.partial(self._channel.try_write, bytes(data[:WINDOW_SIZE]))
