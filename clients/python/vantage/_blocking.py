"""The blocking client. Every method may be called from any thread.

Timeouts are in seconds; None waits without limit. A call that times out raises VantageError with
the code `timeout` and leaves the object usable.
"""

import contextlib
import functools
import json
import queue
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Self, TypeVar

from vantage._connection import ChannelRequest, Connection, Deadline
from vantage._errors import VantageError
from vantage._protocol import DEFAULT_READ_SIZE, Buffer, Channel, ConcurrentReadError, TrafficClass
from vantage._socket import PathArgument, connect_to_daemon
from vantage._stream_base import StreamBase

_T = TypeVar("_T")


def _wait_for(connection: Connection, channel: Channel, operation: Callable[[], _T | None],
              deadline: Deadline) -> _T:
    """Repeats `operation` after each change of `channel` until it returns a value."""
    changes: queue.SimpleQueue[None] = queue.SimpleQueue()
    waiter = functools.partial(changes.put, None)
    try:
        while (result := connection.try_operation(channel, operation, waiter)) is None:
            deadline.raise_if_expired()
            with contextlib.suppress(queue.Empty):
                changes.get(timeout=deadline.get_remaining_time())
        return result
    except BaseException:
        connection.remove_waiter(channel, waiter)
        raise


class Stream(StreamBase):
    """An ordered, reliable, bidirectional byte stream.

    Release it with close() or reset(). A `with` block closes it, or resets it on an exception.
    """

    def read(self, max_size: int = DEFAULT_READ_SIZE, timeout: float | None = None) -> bytes:
        """Returns 1 to `max_size` bytes, or b"" at the peer's clean end of stream."""
        channel, deadline = self._channel, Deadline(timeout)
        while True:
            received = _wait_for(
                self._connection, channel, lambda: channel.try_peek(max_size), deadline)
            try:
                return channel.consume(received)
            except ConcurrentReadError:
                continue

    def write(self, data: Buffer, timeout: float | None = None) -> None:
        """Queues all of `data`. After an error, `write_offset` says how much was queued."""
        deadline = Deadline(timeout)
        offset = 0
        # Otherwise an exception's traceback keeps the view, and `data` cannot be resized.
        with memoryview(data).cast("B") as view:
            while offset < len(view):
                operation = self._make_write_operation(view[offset:])
                offset += _wait_for(self._connection, self._channel, operation, deadline)

    def wait_committed(self, offset: int, timeout: float | None = None) -> None:
        """Returns once the peer's application has committed `offset` or more."""
        _wait_for(self._connection, self._channel,
                  lambda: self._channel.try_wait_committed(offset), Deadline(timeout))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:
            self.close()
        else:
            self.reset()


class Listener(contextlib.AbstractContextManager["Listener"]):
    """A service offered to the mesh until close()."""

    def __init__(self, connection: Connection, channel: Channel) -> None:
        self._connection = connection
        self._channel = channel

    def accept(self, timeout: float | None = None) -> Stream:
        connection, request = self._connection, ChannelRequest(self._channel.try_accept)
        try:
            return Stream(connection, _wait_for(
                connection, self._channel, request.open_channel, Deadline(timeout)))
        except BaseException:
            connection.worker.submit(request.reset_channel)
            raise

    def close(self) -> None:
        """Refuses the streams not yet accepted, and fails blocked and later accept() calls."""
        self._connection.release(self._channel.close)

    def __exit__(self, *_: object) -> None:
        self.close()


class Client(contextlib.AbstractContextManager["Client"]):
    """One socket to the local daemon, shared by any number of streams and listeners."""

    def __init__(self, socket_path: PathArgument | None = None) -> None:
        """`socket_path` defaults to find_socket_path()."""
        self._connection = Connection(connect_to_daemon(socket_path))

    def connect(self, address: str, early_data: Buffer = b"",
                traffic_class: TrafficClass = TrafficClass.AUTO) -> Stream:
        """Opens a stream to "SERVICE.NODE" without waiting; the stream's calls raise a refusal."""
        return Stream._connect(self._connection, address, early_data, traffic_class)

    def listen(self, service: str, allow: Sequence[str] = (),
               traffic_class: TrafficClass = TrafficClass.AUTO,
               timeout: float | None = None) -> Listener:
        """Offers `service` to the members that match `allow`: "*", "group:G" or "node:N"."""
        connection = self._connection
        request = ChannelRequest(lambda: connection.protocol.listen(service, allow, traffic_class))
        try:
            channel = connection.run(request.open_channel)
            _wait_for(connection, channel, channel.try_get_result, Deadline(timeout))
            return Listener(connection, channel)
        except BaseException:
            connection.worker.submit(request.close_channel)
            raise

    def call(self, command: str, request: Mapping[str, Any] | None = None,
             timeout: float | None = None) -> dict[str, Any]:
        """Runs a control command, such as "status"."""
        connection = self._connection
        channel_request = ChannelRequest(lambda: connection.protocol.call(command, request))
        try:
            channel = connection.run(channel_request.open_channel)
            return dict(json.loads(
                _wait_for(connection, channel, channel.try_get_result, Deadline(timeout))))
        finally:
            connection.worker.submit(channel_request.close_channel)

    def close(self) -> None:
        """Hands the queued data to the daemon, which resets the streams that are not closed."""
        self._connection.release(self._connection.protocol.release_abandoned_channels)
        # Each stream whose frames are still queued has raised this error from its own close().
        with contextlib.suppress(VantageError):
            self._connection.drain_output()
        self._connection.close()

    def __exit__(self, *_: object) -> None:
        self.close()
