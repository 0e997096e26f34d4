"""The asyncio client. Its methods have the contracts of their blocking counterparts.

Cancelling a call loses no data and leaves the object usable.
"""

import asyncio
import contextlib
import functools
import json
import socket
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Self, TypeVar

from vantage._errors import VantageError, make_timeout_error
from vantage._protocol import DEFAULT_READ_SIZE, Buffer, Channel, TrafficClass
from vantage._socket import DRAIN_POLL_INTERVAL_S, DaemonSocket, PathArgument, connect_to_daemon
from vantage._stream_base import StreamBase

_T = TypeVar("_T")


class _Connection(DaemonSocket):
    """Drives a Protocol from the running event loop. Credit bounds the queued output."""

    def __init__(self, connection: socket.socket) -> None:
        super().__init__(connection)
        self._loop = asyncio.get_running_loop()
        self._is_awaiting_writable = False
        self._loop.add_reader(connection, self.run, self._receive_input)

    def run(self, operation: Callable[[], _T]) -> _T:
        result = operation()
        self._flush()
        return result

    def drain_output(self) -> None:
        for poller in self._send_queued_frames():
            poller.poll(1000 * DRAIN_POLL_INTERVAL_S)
            # The daemon stops reading from a client that leaves too much unread.
            self.run(self._receive_input)

    async def wait_until_drained(self) -> None:
        """As drain_output(), but lets other tasks run."""
        for _ in self._send_queued_frames():
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    async def wait_for(self, channel: Channel, operation: Callable[[], _T | None],
                       timeout: float | None, start_time: float | None = None) -> _T:
        """Repeats `operation` until it returns a value, or `timeout` after `start_time`."""
        result = self.run(operation)
        if result is not None:
            return result
        elapsed = 0 if start_time is None else asyncio.get_running_loop().time() - start_time
        changed = asyncio.Event()
        channel.waiters.append(changed.set)
        try:
            async with asyncio.timeout(None if timeout is None else timeout - elapsed):
                while result is None:
                    await changed.wait()
                    changed.clear()
                    result = self.run(operation)
            return result
        except TimeoutError:
            raise make_timeout_error(timeout) from None
        finally:
            channel.waiters.remove(changed.set)

    async def close(self) -> None:
        self.run(self.protocol.release_abandoned_channels)
        # Each stream whose frames are still queued has raised this error from its own close().
        with contextlib.suppress(VantageError):
            await self.wait_until_drained()
        self.run(lambda: self.protocol.handle_disconnection(message="the client is closed"))

    def _flush(self) -> None:
        self._send_output()
        if self._is_awaiting_writable and not self.protocol.output:
            self._loop.remove_writer(self._socket)
        elif self.protocol.output and not (self._is_awaiting_writable or self._loop.is_closed()):
            self._loop.add_writer(self._socket, self._flush)
        self._is_awaiting_writable = bool(self.protocol.output)
        if self.protocol.error and self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket)
            self._socket.close()


class AsyncStream(StreamBase):
    """As Stream. An `async with` block closes it, or resets it on an exception."""

    _connection: _Connection

    async def read(self, max_size: int = DEFAULT_READ_SIZE, timeout: float | None = None) -> bytes:
        return await self._connection.wait_for(
            self._channel, lambda: self._channel.try_read(max_size), timeout)

    async def write(self, data: Buffer, timeout: float | None = None) -> None:
        start_time = asyncio.get_running_loop().time()
        view = memoryview(data).cast("B")
        while view:
            view = await self._connection.wait_for(
                self._channel, functools.partial(self._channel.try_write, view), timeout,
                start_time)

    async def wait_committed(self, offset: int, timeout: float | None = None) -> None:
        await self._connection.wait_for(
            self._channel, lambda: self._channel.try_wait_committed(offset), timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:
            self._connection.run(self._channel.close)
            await self._connection.wait_until_drained()
        else:
            self.reset()


class AsyncListener(contextlib.AbstractAsyncContextManager["AsyncListener"]):
    """As Listener."""

    def __init__(self, connection: _Connection, channel: Channel) -> None:
        self._connection = connection
        self._channel = channel

    async def accept(self, timeout: float | None = None) -> AsyncStream:
        channel = await self._connection.wait_for(self._channel, self._channel.try_accept, timeout)
        return AsyncStream(self._connection, channel)

    def close(self) -> None:
        self._connection.run(self._channel.close)

    async def __aexit__(self, *_: object) -> None:
        self.close()


class AsyncClient(contextlib.AbstractAsyncContextManager["AsyncClient"]):
    """As Client. Create it with `await AsyncClient.open()`."""

    def __init__(self, connection: _Connection) -> None:
        self._connection = connection

    @classmethod
    async def open(cls, socket_path: PathArgument | None = None) -> Self:
        return cls(_Connection(await asyncio.to_thread(connect_to_daemon, socket_path)))

    async def connect(self, address: str, early_data: Buffer = b"",
                      traffic_class: TrafficClass = TrafficClass.AUTO) -> AsyncStream:
        connection = self._connection
        return AsyncStream(connection, connection.run(
            lambda: connection.protocol.connect(address, early_data, traffic_class)))

    async def listen(self, service: str, allow: Sequence[str] = (),
                     traffic_class: TrafficClass = TrafficClass.AUTO,
                     timeout: float | None = None) -> AsyncListener:
        connection = self._connection
        channel = connection.protocol.listen(service, allow, traffic_class)
        async with contextlib.AsyncExitStack() as cleanup:
            listener = await cleanup.enter_async_context(AsyncListener(connection, channel))
            await connection.wait_for(channel, channel.try_get_result, timeout)
            cleanup.pop_all()
        return listener

    async def call(self, command: str, request: Mapping[str, Any] | None = None,
                   timeout: float | None = None) -> dict[str, Any]:
        connection = self._connection
        channel = connection.protocol.call(command, request)
        try:
            response = await connection.wait_for(channel, channel.try_get_result, timeout)
        finally:
            connection.run(channel.close)
        return dict(json.loads(response))

    async def close(self) -> None:
        await self._connection.close()

    async def __aexit__(self, *_: object) -> None:
        await self.close()
