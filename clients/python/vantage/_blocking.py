"""The blocking client. Every method may be called from any thread.

Timeouts are in seconds; None waits without limit. A call that times out raises VantageError with
the code `timeout` and leaves the object usable.
"""

import contextlib
import functools
import json
import os
import select
import socket
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Self, TypeVar

from vantage._errors import VantageError, make_timeout_error
from vantage._protocol import DEFAULT_READ_SIZE, Buffer, Channel, TrafficClass
from vantage._socket import DRAIN_POLL_INTERVAL_S, DaemonSocket, PathArgument, connect_to_daemon
from vantage._stream_base import StreamBase

_T = TypeVar("_T")


class _Connection(DaemonSocket):
    """Drives a Protocol. Callers send without blocking; a thread reads, and sends the remainder."""

    def __init__(self, connection: socket.socket) -> None:
        super().__init__(connection)
        self._lock = threading.Lock()
        self._wakeup_reader, self._wakeup_writer = os.pipe()
        self._is_wakeup_pending = False
        self._thread = threading.Thread(target=self._run_io_thread, name="vantage-io", daemon=True)
        self._thread.start()

    def run(self, operation: Callable[[], _T]) -> _T:
        with self._lock:
            result = operation()
            self._flush()
            return result

    def wait_for(self, channel: Channel, operation: Callable[[], _T | None],
                 timeout: float | None, start_time: float | None = None) -> _T:
        """Repeats `operation` until it returns a value, or `timeout` after `start_time`."""
        with self._lock:
            while (result := operation()) is None:
                self._flush()
                now = time.monotonic()
                start_time = start_time or now
                remaining = None if timeout is None else start_time + timeout - now
                if remaining is not None and remaining <= 0:
                    raise make_timeout_error(timeout)
                changed = threading.Condition(self._lock)
                channel.waiters.append(changed.notify)
                try:
                    changed.wait(remaining and min(remaining, threading.TIMEOUT_MAX))
                finally:
                    channel.waiters.remove(changed.notify)
            self._flush()
            return result

    def drain_output(self) -> None:
        steps = self._send_queued_frames()
        while poller := self.run(lambda: next(steps, None)):
            poller.poll(1000 * DRAIN_POLL_INTERVAL_S)

    def close(self) -> None:
        self.run(self.protocol.release_abandoned_channels)
        # Each stream whose frames are still queued has raised this error from its own close().
        with contextlib.suppress(VantageError):
            self.drain_output()
        with self._lock:
            if not self.protocol.error:
                self.protocol.handle_disconnection(message="the client is closed")
                self._socket.shutdown(socket.SHUT_RDWR)
        self._thread.join()

    def _flush(self) -> None:
        self._send_output()
        if self.protocol.output and not self._is_wakeup_pending:
            self._is_wakeup_pending = True
            os.write(self._wakeup_writer, b"\0")

    def _run_io_thread(self) -> None:
        poller = select.poll()
        poller.register(self._wakeup_reader, select.POLLIN)
        while not self.protocol.error:
            poller.register(
                self._socket, select.POLLIN | (select.POLLOUT if self.protocol.output else 0))
            poller.poll()
            with self._lock:
                if self._is_wakeup_pending:
                    self._is_wakeup_pending = False
                    os.read(self._wakeup_reader, 1)
                self._receive_input()
                self._send_output()
        self._socket.close()
        os.close(self._wakeup_reader)
        os.close(self._wakeup_writer)


class Stream(StreamBase):
    """An ordered, reliable, bidirectional byte stream.

    Release it with close() or reset(). A `with` block closes it, or resets it on an exception.
    """

    _connection: _Connection

    def read(self, max_size: int = DEFAULT_READ_SIZE, timeout: float | None = None) -> bytes:
        """Returns 1 to `max_size` bytes, or b"" at the peer's clean end of stream."""
        return self._connection.wait_for(
            self._channel, lambda: self._channel.try_read(max_size), timeout)

    def write(self, data: Buffer, timeout: float | None = None) -> None:
        """Queues all of `data`. After an error, `write_offset` says how much was queued."""
        start_time = time.monotonic()
        view = memoryview(data).cast("B")
        while view:
            view = self._connection.wait_for(
                self._channel, functools.partial(self._channel.try_write, view), timeout,
                start_time)

    def wait_committed(self, offset: int, timeout: float | None = None) -> None:
        """Returns once the peer's application has committed `offset` or more."""
        self._connection.wait_for(
            self._channel, lambda: self._channel.try_wait_committed(offset), timeout)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:
            self.close()
        else:
            self.reset()


class Listener(contextlib.AbstractContextManager["Listener"]):
    """A service offered to the mesh until close()."""

    def __init__(self, connection: _Connection, channel: Channel) -> None:
        self._connection = connection
        self._channel = channel

    def accept(self, timeout: float | None = None) -> Stream:
        return Stream(self._connection,
                      self._connection.wait_for(self._channel, self._channel.try_accept, timeout))

    def close(self) -> None:
        """Refuses the streams not yet accepted, and fails blocked and later accept() calls."""
        self._connection.run(self._channel.close)

    def __exit__(self, *_: object) -> None:
        self.close()


class Client(contextlib.AbstractContextManager["Client"]):
    """One socket to the local daemon, shared by any number of streams and listeners."""

    def __init__(self, socket_path: PathArgument | None = None) -> None:
        """`socket_path` defaults to find_socket_path()."""
        self._connection = _Connection(connect_to_daemon(socket_path))

    def connect(self, address: str, early_data: Buffer = b"",
                traffic_class: TrafficClass = TrafficClass.AUTO) -> Stream:
        """Opens a stream to "SERVICE.NODE" without waiting; the stream's calls raise a refusal."""
        connection = self._connection
        return Stream(connection, connection.run(
            lambda: connection.protocol.connect(address, early_data, traffic_class)))

    def listen(self, service: str, allow: Sequence[str] = (),
               traffic_class: TrafficClass = TrafficClass.AUTO,
               timeout: float | None = None) -> Listener:
        """Offers `service` to the members that match `allow`: "*", "group:G" or "node:N"."""
        connection = self._connection
        channel = connection.run(lambda: connection.protocol.listen(service, allow, traffic_class))
        with contextlib.ExitStack() as cleanup:
            listener = cleanup.enter_context(Listener(connection, channel))
            connection.wait_for(channel, channel.try_get_result, timeout)
            cleanup.pop_all()
        return listener

    def call(self, command: str, request: Mapping[str, Any] | None = None,
             timeout: float | None = None) -> dict[str, Any]:
        """Runs a control command, such as "status"."""
        connection = self._connection
        channel = connection.run(lambda: connection.protocol.call(command, request))
        try:
            return dict(json.loads(connection.wait_for(channel, channel.try_get_result, timeout)))
        finally:
            connection.run(channel.close)

    def close(self) -> None:
        """Hands the queued data to the daemon, which resets the streams that are not closed."""
        self._connection.close()

    def __exit__(self, *_: object) -> None:
        self.close()
