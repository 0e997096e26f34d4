"""The asyncio client. Its methods have the contracts of their blocking counterparts.

Cancelling a call loses no data and leaves the object usable.
"""

import asyncio
import contextlib
import json
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, Self, TypeVar

from vantage._connection import ChannelRequest, Connection, Deadline
from vantage._errors import VantageError
from vantage._loop_notifier import make_event_setter
from vantage._protocol import DEFAULT_READ_SIZE, Buffer, Channel, ConcurrentReadError, TrafficClass
from vantage._socket import PathArgument, connect_to_daemon
from vantage._stream_base import StreamBase

_T = TypeVar("_T")


async def _wait_for(connection: Connection, channel: Channel, operation: Callable[[], _T | None],
                    deadline: Deadline) -> _T:
    """Repeats `operation` after each change of `channel` until it returns a value."""
    # Another thread does the I/O, so a loop of calls may never have to wait. Yielding after the
    # operation would let a cancellation discard its result.
    await asyncio.sleep(0)
    loop, changed = asyncio.get_running_loop(), asyncio.Event()
    notify_task = make_event_setter(changed)
    try:
        result = connection.try_operation(channel, operation, notify_task)
        while result is None:
            timer = loop.call_later(deadline.get_remaining_time(), changed.set)
            try:
                await changed.wait()
            finally:
                timer.cancel()
            changed.clear()
            if (result := connection.try_operation(channel, operation, notify_task)) is None:
                deadline.raise_if_expired()
        return result
    except BaseException:
        connection.remove_waiter(channel, notify_task)
        raise


async def _sleep_intervals(intervals: Iterator[float]) -> None:
    for interval in intervals:
        await asyncio.sleep(interval)


class AsyncStream(StreamBase):
    """As Stream. An `async with` block closes it, or resets it on an exception."""

    async def read(self, max_size: int = DEFAULT_READ_SIZE, timeout: float | None = None) -> bytes:
        channel, deadline = self._channel, Deadline(timeout)
        while True:
            received = await _wait_for(
                self._connection, channel, lambda: channel.try_peek(max_size), deadline)
            try:
                return channel.consume(received)
            except ConcurrentReadError:
                continue

    async def write(self, data: Buffer, timeout: float | None = None) -> None:
        deadline = Deadline(timeout)
        offset = 0
        # Otherwise an exception's traceback keeps the view, and `data` cannot be resized.
        with memoryview(data).cast("B") as view:
            while offset < len(view):
                operation = self._make_write_operation(view[offset:])
                offset += await _wait_for(self._connection, self._channel, operation, deadline)

    async def wait_committed(self, offset: int, timeout: float | None = None) -> None:
        await _wait_for(self._connection, self._channel,
                        lambda: self._channel.try_wait_committed(offset), Deadline(timeout))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:
            await _sleep_intervals(self._connection.poll_close(self._channel))
        else:
            self.reset()


class AsyncListener(contextlib.AbstractAsyncContextManager["AsyncListener"]):
    """As Listener."""

    def __init__(self, connection: Connection, channel: Channel) -> None:
        self._connection = connection
        self._channel = channel

    async def accept(self, timeout: float | None = None) -> AsyncStream:
        connection, request = self._connection, ChannelRequest(self._channel.try_accept)
        try:
            return AsyncStream(connection, await _wait_for(
                connection, self._channel, request.open_channel, Deadline(timeout)))
        except BaseException:
            connection.worker.submit(request.reset_channel)
            raise

    def close(self) -> None:
        self._connection.release(self._channel.close)

    async def __aexit__(self, *_: object) -> None:
        self.close()


class AsyncClient(contextlib.AbstractAsyncContextManager["AsyncClient"]):
    """As Client. Create it with `await AsyncClient.open()`."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    @classmethod
    async def open(cls, socket_path: PathArgument | None = None) -> Self:
        return cls(Connection(await asyncio.to_thread(connect_to_daemon, socket_path)))

    async def connect(self, address: str, early_data: Buffer = b"",
                      traffic_class: TrafficClass = TrafficClass.AUTO) -> AsyncStream:
        # Another task may reuse the buffer while this one yields.
        data = bytes(memoryview(early_data))
        await asyncio.sleep(0)
        return AsyncStream._connect(self._connection, address, data, traffic_class)

    async def listen(self, service: str, allow: Sequence[str] = (),
                     traffic_class: TrafficClass = TrafficClass.AUTO,
                     timeout: float | None = None) -> AsyncListener:
        connection = self._connection
        request = ChannelRequest(lambda: connection.protocol.listen(service, allow, traffic_class))
        try:
            channel = connection.run(request.open_channel)
            await _wait_for(connection, channel, channel.try_get_result, Deadline(timeout))
            return AsyncListener(connection, channel)
        except BaseException:
            connection.worker.submit(request.close_channel)
            raise

    async def call(self, command: str, request: Mapping[str, Any] | None = None,
                   timeout: float | None = None) -> dict[str, Any]:
        connection = self._connection
        channel_request = ChannelRequest(lambda: connection.protocol.call(command, request))
        try:
            channel = connection.run(channel_request.open_channel)
            return dict(json.loads(
                await _wait_for(connection, channel, channel.try_get_result, Deadline(timeout))))
        finally:
            connection.worker.submit(channel_request.close_channel)

    async def close(self) -> None:
        self._connection.release(self._connection.protocol.release_abandoned_channels)
        # Each stream whose frames are still queued has raised this error from its own close().
        with contextlib.suppress(VantageError):
            await _sleep_intervals(self._connection.poll_drain())
        self._connection.close()

    async def __aexit__(self, *_: object) -> None:
        await self.close()
