"""Sets asyncio events from the library's threads."""

import asyncio
import collections
import contextlib
import os
import weakref
from collections.abc import Callable

_READ_SIZE = 4096


class LoopNotifier:
    """Wakes `loop` through a pipe, and lives at least until `loop` is closed.

    call_soon_threadsafe() writes to the socket that also carries the loop's signals. A few hundred
    calls fill it, and a signal is then lost.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._events: collections.deque[asyncio.Event] = collections.deque()
        self._reader, self._writer = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
        for descriptor in (self._reader, self._writer):
            weakref.finalize(self, os.close, descriptor).atexit = False
        self._loop.add_reader(self._reader, self._set_events)

    def notify_event(self, event: asyncio.Event) -> None:
        """Makes the loop set `event`. Any thread may call it, even if the loop is closed."""
        self._events.append(event)
        self._wake_loop()

    def _wake_loop(self) -> None:
        # A full pipe is readable already.
        with contextlib.suppress(BlockingIOError):
            os.write(self._writer, b"\0")

    def _set_events(self) -> None:
        # The pipe stays readable meanwhile, so the loop continues after a KeyboardInterrupt.
        while self._events:
            self._events[0].set()
            self._events.popleft()
        os.read(self._reader, _READ_SIZE)
        if self._events:
            self._wake_loop()


# Keyed by id(loop), which is not reused while the notifier refers to its loop.
_notifiers: weakref.WeakValueDictionary[int, LoopNotifier] = weakref.WeakValueDictionary()


def make_event_setter(event: asyncio.Event) -> Callable[[], None]:
    """Returns a function with which any thread makes the running loop set `event`."""
    loop = asyncio.get_running_loop()
    if id(loop) not in _notifiers:
        _notifiers[id(loop)] = LoopNotifier(loop)

    def set_event() -> None:
        # A traceback may keep this function, and must not keep a closed loop's pipe open.
        if notifier := _notifiers.get(id(loop)):
            notifier.notify_event(event)

    return set_event
