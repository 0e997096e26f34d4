"""The asyncio client. Its methods have the contracts of their blocking counterparts.

Cancelling a call loses no data and leaves the object usable.
"""

import asyncio
import contextlib
import functools
import json
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Self, TypeVar, cast

from vantage._errors import make_timeout_error
from vantage._protocol import DEFAULT_READ_SIZE, Buffer, Channel, Protocol, TrafficClass
from vantage._socket import DRAIN_TIMEOUT_S, PathArgument, connect_to_daemon
from vantage._stream_base import StreamBase

_T = TypeVar("_T")


class _Connection(asyncio.Protocol):
    """Drives a Protocol from an event loop. Credit bounds the transport's write buffer."""

    _transport: asyncio.Transport

    def __init__(self) -> None:
        self.protocol = Protocol()
        self._disconnected = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self.protocol.receive_data(data)

    def connection_lost(self, exception: Exception | None) -> None:
        self.protocol.handle_disconnection()
        self._disconnected.set()

    def run(self, operation: Callable[[], _T]) -> _T:
        result = operation()
        output, self.protocol.output = self.protocol.output, bytearray()
        if output and not self._transport.is_closing():
            self._transport.write(output)
        return result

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
        self.protocol.handle_disconnection(message="the client is closed")
        if not self._transport.is_closing():
            # The daemon closes its side once it has read every frame. Reading continues meanwhile.
            with contextlib.suppress(OSError):
                self._transport.write_eof()
        try:
            await asyncio.wait_for(self._disconnected.wait(), DRAIN_TIMEOUT_S)
        except TimeoutError:
            self._transport.abort()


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
        self._release(exception_type)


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
        _, connection = await asyncio.get_running_loop().create_unix_connection(
            _Connection, sock=await asyncio.to_thread(connect_to_daemon, socket_path))
        return cls(connection)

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
