"""Runs the operations of both clients where no exception of the application can interrupt them.

A signal handler can run in the middle of any call on the application's thread. It may raise, as for
KeyboardInterrupt, or call this library again. So the application's threads hold no lock and change
no protocol state, except in Channel.consume(). They queue non-blocking operations for a worker
thread, which runs each to completion, in order. An interrupted call has therefore queued its
operation or not, and every later call sees the outcome.
"""

import functools
import os
import queue
import signal
import socket
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any, Generic, TypeVar

from vantage._errors import ErrorCode, VantageError, make_timeout_error
from vantage._protocol import Channel
from vantage._socket import DRAIN_POLL_INTERVAL_S, DaemonSocket

_T = TypeVar("_T")
_OptionalChannel = TypeVar("_OptionalChannel", bound=Channel | None)
_SYNCHRONOUS_SIGNALS = {signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV}


class Deadline:
    """The end of one call's timeout, which may span several waits."""

    def __init__(self, timeout: float | None) -> None:
        self._timeout = timeout
        self._time = time.monotonic() + (float("inf") if timeout is None else timeout)

    def get_remaining_time(self) -> float:
        return min(max(0, self._time - time.monotonic()), threading.TIMEOUT_MAX / 2)

    def raise_if_expired(self) -> None:
        if self.get_remaining_time() == 0:
            raise make_timeout_error(self._timeout)


class ChannelRequest(Generic[_OptionalChannel]):
    """Records the channel that an operation returns, for a call that ends before it receives it."""

    def __init__(self, operation: Callable[[], _OptionalChannel]) -> None:
        self._operation = operation
        self._channel: Channel | None = None

    def open_channel(self) -> _OptionalChannel:
        self._channel = channel = self._operation()
        return channel

    def close_channel(self) -> None:
        if self._channel:
            self._channel.close()

    def reset_channel(self) -> None:
        if self._channel:
            self._channel.reset("an exception interrupted the peer's connect() or accept()")


class _Worker:
    """Runs queued operations on a thread, until one of them closes `daemon_socket`."""

    def __init__(self, daemon_socket: DaemonSocket) -> None:
        self._daemon_socket = daemon_socket
        self._operations: queue.SimpleQueue[Callable[[], object]] = queue.SimpleQueue()
        # Queues an operation that raises nothing. As a built-in it is atomic, and as the first call
        # of an `except` block it takes effect before CPython runs another signal handler.
        self.submit: Callable[[Callable[[], object]], None] = self._operations.put
        self.thread = threading.Thread(
            target=self._run_operations, name="vantage-worker", daemon=True)

    def close_after_fork(self) -> None:
        self.submit = lambda operation: None
        self._daemon_socket.close_after_fork()

    def _run_operations(self) -> None:
        # A signal that this thread took would not end a wait of the main thread, which alone runs
        # the handlers. The I/O thread inherits the mask.
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals() - _SYNCHRONOUS_SIGNALS)
        while not self._daemon_socket.is_closed:
            self._daemon_socket.run(self._operations.get())
        self.submit = lambda operation: None
        while not self._operations.empty():
            self._operations.get()()


_workers: weakref.WeakSet[_Worker] = weakref.WeakSet()


def _close_inherited_connections() -> None:
    for worker in _workers:
        worker.close_after_fork()


os.register_at_fork(after_in_child=_close_inherited_connections)


class Connection:
    """The application's handle on a DaemonSocket, which closes once the handle is unreferenced."""

    def __init__(self, connection: socket.socket) -> None:
        self.daemon_socket = DaemonSocket(connection)
        self.protocol = self.daemon_socket.protocol
        self.worker = _Worker(self.daemon_socket)
        _workers.add(self.worker)
        weakref.finalize(self, self.worker.submit, self.daemon_socket.close).atexit = False
        self.worker.thread.start()
        self.run(self.daemon_socket.thread.start)

    def run(self, operation: Callable[[], _T]) -> _T:
        """Runs `operation`, which must not block, and sends the frames that it queued."""
        if self._is_library_thread():
            raise VantageError(ErrorCode.INVALID_ARGUMENT,
                               "a finalizer may only call close() or reset()", True)
        outcomes: queue.SimpleQueue[tuple[Any, Exception | None]] = queue.SimpleQueue()

        def report_outcome() -> None:
            try:
                value = operation()
                self.daemon_socket.flush()
                outcomes.put((value, None))
            except Exception as exception:
                outcomes.put((None, exception))

        self.worker.submit(report_outcome)
        if self.daemon_socket.is_closed or sys.is_finalizing():
            # The worker may be gone. If it did run the operation, that outcome comes first.
            self.daemon_socket.run(report_outcome)
        result: _T
        result, error = outcomes.get()
        if error is None:
            return result
        try:
            raise error
        finally:
            del error  # Its traceback refers to this frame.

    def release(self, operation: Callable[[], None]) -> None:
        """As run(), but also works in a finalizer, which may run on a thread of this library."""
        if self._is_library_thread():
            self.worker.submit(operation)
        else:
            self.run(operation)

    def try_operation(self, channel: Channel, operation: Callable[[], _T | None],
                      waiter: Callable[[], object]) -> _T | None:
        """As run(). If the result is None, another thread calls `waiter` once `channel` changes."""
        def run_or_add_waiter() -> _T | None:
            result = operation()
            if result is None:
                channel.waiters.add(waiter)
            return result

        return self.run(run_or_add_waiter)

    def remove_waiter(self, channel: Channel, waiter: Callable[[], object]) -> None:
        self.worker.submit(functools.partial(channel.waiters.discard, waiter))

    def poll_drain(self) -> Iterator[float]:
        """Yields times to sleep until the daemon's socket has taken the frames queued so far."""
        if self._is_library_thread():
            return
        queued_size = self.run(self.daemon_socket.get_queued_size)
        while not self.run(lambda: self.daemon_socket.try_drain(queued_size)):
            yield DRAIN_POLL_INTERVAL_S

    def poll_close(self, channel: Channel) -> Iterator[float]:
        """Closes a stream, and continues as poll_drain(). Raises if that has lost its data."""
        required_size = 0

        def close_channel() -> None:
            nonlocal required_size
            # After a disconnection no frame is queued, so any further byte counts as lost.
            if channel.depends_on_close():
                required_size = self.daemon_socket.get_queued_size() + 1
            channel.close()
            if required_size:
                required_size = max(required_size, self.daemon_socket.get_queued_size())

        self.release(close_channel)
        yield from self.poll_drain()
        if not self._is_library_thread():
            self.daemon_socket.raise_if_lost(required_size)

    def drain_output(self) -> None:
        for interval in self.poll_drain():
            time.sleep(interval)

    def close(self) -> None:
        """Discards the frames that are still queued."""
        self.release(self.daemon_socket.abort)

    def _is_library_thread(self) -> bool:
        return threading.current_thread() in (self.worker.thread, self.daemon_socket.thread)
