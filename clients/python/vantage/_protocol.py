"""The client's side of the local protocol, with no I/O, lock or clock.

A `try_` method returns None if the call would block; the channel's waiters run once it may succeed.
After any call, the owner sends `Protocol.output`.
"""

import collections
import copy
import dataclasses
import enum
import json
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from vantage import _frames
from vantage._errors import ErrorCode, VantageError
from vantage._frames import FrameType

MAX_EARLY_DATA_SIZE = _frames.WINDOW_SIZE
DEFAULT_READ_SIZE = _frames.WINDOW_SIZE

Buffer = bytes | bytearray | memoryview

# The bits of a FAILURE frame.
_READ, _WRITE, _WAIT_COMMITTED = _OPERATIONS = (1, 2, 4)
_ALL_OPERATIONS = sum(_OPERATIONS)
_MAX_RESET_REASON_SIZE = 1024


class TrafficClass(enum.IntEnum):
    AUTO = 0
    INTERACTIVE = 1
    BULK = 2


@dataclasses.dataclass(frozen=True)
class Peer:
    """The authenticated identity of the member that opened a stream."""

    name: str
    groups: tuple[str, ...]


@dataclasses.dataclass(slots=True)
class ReceivedData:
    """The bytes of a stream from `offset` on."""

    offset: int
    data: bytes


class ConcurrentReadError(Exception):
    """Another thread or a signal handler has read the data first."""


class Channel:
    """One stream, listener or call."""

    def __init__(self, protocol: "Protocol", channel_id: int, peer: Peer | None = None) -> None:
        self.id = channel_id
        self.peer = peer
        self.read_offset = 0
        self.write_offset = 0
        self.waiters: set[Callable[[], object]] = set()
        self._protocol = protocol
        self._errors: dict[int, VantageError] = {}
        self._received = bytearray()
        # The stream offset of `_received[0]`.
        self._received_offset = 0
        self._has_received_end = False
        self._credited_offset = 0
        self._write_credit = _frames.WINDOW_SIZE
        self._has_sent_end = False
        # Of an opened stream: the bytes that were written before the peer's end arrived.
        self._answered_offset = 0
        self._peer_commit_offset = 0
        self._has_raised_error = False
        self._result: bytes | None = None
        self._backlog: collections.deque[Channel] | None = None

    def get_error(self) -> VantageError | None:
        return self._errors.get(_READ) or self._errors.get(_WRITE)

    def depends_on_close(self) -> bool:
        """True if the application knows of neither the arrival nor the loss of the written data."""
        return (self.id in self._protocol.channels and not self._has_raised_error
                and self.write_offset > max(self._answered_offset, self._peer_commit_offset))

    def try_peek(self, max_size: int) -> ReceivedData | None:
        """Returns the bytes at `read_offset`, which stay unread until consume()."""
        if max_size <= 0:
            raise _make_usage_error(f"max_size={max_size} is not positive")
        offset = self.read_offset
        if offset < self._received_offset:
            # consume() was undone after another thread had read on.
            self.reset("an exception interrupted one of the peer's concurrent reads")
        del self._received[:offset - self._received_offset]
        self._received_offset = offset
        if not self._received and not self._has_received_end:
            self._raise_if_failed(_READ)
            return None
        data = bytes(self._received[:max_size])
        credit = offset + len(data) - self._credited_offset
        if credit >= _frames.WINDOW_SIZE // 4:
            self._send(FrameType.CREDIT, credit.to_bytes(8))
            self._credited_offset += credit
        return ReceivedData(offset, data)

    def consume(self, received: ReceivedData) -> bytes:
        """Counts a result of try_peek() as read. read() must return the value directly.

        This runs on the application's thread, so that `read_offset` never includes bytes that
        read() has not returned. CPython runs signal handlers and switches threads only at calls and
        backward jumps, so there must be none from the comparison to the return.
        """
        start, end = received.offset, received.offset + len(received.data)
        is_next = False
        try:
            self.read_offset = end if (is_next := self.read_offset == start) else self.read_offset
            if is_next:
                return received.data
        except BaseException:
            # A trace function, such as a debugger's, can raise on any line.
            if is_next:
                self.read_offset = start
            raise
        raise ConcurrentReadError

    def try_write(self, data: bytes) -> int | None:
        """Returns the number of bytes that the credit allowed."""
        if self._has_sent_end:
            raise _make_usage_error("write after shutdown_write()")
        self._raise_if_failed(_WRITE)
        size = min(len(data), self._write_credit)
        if size == 0:
            return None
        self._send(FrameType.DATA, data[:size])
        self._write_credit -= size
        self.write_offset += size
        return size

    def shutdown_write(self) -> None:
        if not self._has_sent_end:
            self._has_sent_end = True
            self._send(FrameType.END)
            self._wake_waiters()

    def commit(self, offset: int) -> None:
        if not 0 <= offset <= self.read_offset:
            raise _make_usage_error(
                f"cannot commit unread data: offset={offset}, read_offset={self.read_offset}")
        self._raise_if_failed(_READ)
        self._send(FrameType.COMMIT, offset.to_bytes(8))

    def try_wait_committed(self, offset: int) -> int | None:
        error = self._errors.get(_WAIT_COMMITTED)
        is_refused = error is not None and not error.peer_may_have_data
        if self._peer_commit_offset >= offset and not is_refused:
            return self._peer_commit_offset
        self._raise_if_failed(_WAIT_COMMITTED)
        return None

    def try_get_result(self) -> bytes | None:
        if self._result is None:
            self._raise_if_failed(_READ)
        return self._result

    def try_accept(self) -> "Channel | None":
        self._protocol.release_abandoned_channels()
        self._raise_if_failed(_READ)
        if not self._backlog:
            return None
        stream = self._backlog.popleft()
        stream._send(FrameType.ACCEPT)
        return stream

    def close(self) -> None:
        self._release(FrameType.CLOSE)

    def reset(self, reason: str) -> None:
        self._release(FrameType.RESET, reason.encode(errors="replace")[:_MAX_RESET_REASON_SIZE])

    def abandon(self) -> None:
        """Schedules the release of a stream that the application no longer refers to."""
        if self.id in self._protocol.channels:
            self._protocol.abandoned_channels.append(self)

    def release_abandoned(self) -> None:
        if self._has_sent_end:
            self.close()
        else:
            self.reset("the peer's application dropped the stream without closing it")

    def fail(self, operations: int, error: VantageError) -> None:
        for operation in _OPERATIONS:
            if operations & operation:
                self._errors.setdefault(operation, error)
        self._wake_waiters()

    def handle_frame(self, frame_type: int, payload: bytes) -> None:
        match frame_type:
            case FrameType.DATA:
                self._received += payload
            case FrameType.END:
                self._has_received_end = True
                # An opener's end, which even IDs receive, says nothing about the reply.
                self._answered_offset = self.write_offset if self.id % 2 == 1 else 0
            case FrameType.CREDIT:
                self._write_credit += int.from_bytes(payload)
            case FrameType.COMMIT:
                self._peer_commit_offset = int.from_bytes(payload)
            case FrameType.RESULT:
                self._result = payload
            case FrameType.INCOMING:
                name, *groups = _frames.decode_texts(payload[8:])
                stream = Channel(
                    self._protocol, int.from_bytes(payload[:8]), Peer(name, tuple(groups)))
                self._protocol.channels[stream.id] = stream
                self._backlog = self._backlog or collections.deque()
                self._backlog.append(stream)
            case FrameType.FAILURE:
                self.fail(payload[0], _frames.decode_error(payload[1:]))
        self._wake_waiters()

    def _release(self, frame_type: FrameType, payload: bytes = b"") -> None:
        self._send(frame_type, payload)
        # The daemon refuses a listener's backlog when the listener closes.
        for channel in (self, *(self._backlog or ())):
            self._protocol.channels.pop(channel.id, None)
        self._received = bytearray()
        self._has_received_end = False
        self.fail(_ALL_OPERATIONS, _make_usage_error("the stream or listener is closed"))

    def _send(self, frame_type: FrameType, payload: Buffer = b"") -> None:
        if self.id in self._protocol.channels and not self._protocol.error:
            self._protocol.send_frame(frame_type, self.id, payload)

    def _raise_if_failed(self, operation: int) -> None:
        if operation in self._errors:
            self._has_raised_error = True
            # A copy, because raising attaches a traceback to the instance.
            raise copy.copy(self._errors[operation])

    def _wake_waiters(self) -> None:
        while self.waiters:
            self.waiters.pop()()


class Protocol:
    """One connection to the daemon."""

    def __init__(self) -> None:
        self.output = bytearray()
        self.channels: dict[int, Channel] = {}
        self.abandoned_channels: collections.deque[Channel] = collections.deque()
        self.error: VantageError | None = None
        self._decoder = _frames.FrameDecoder()
        self._next_channel_id = 1
        self.send_frame(FrameType.HELLO, 0, _frames.HELLO_PAYLOAD)

    def connect(self, address: str, early_data: bytes, traffic_class: TrafficClass) -> Channel:
        _check_size("early_data", len(early_data), MAX_EARLY_DATA_SIZE)
        channel = self._open_channel(
            FrameType.CONNECT, _encode_class(traffic_class) + _frames.encode_texts([address]))
        channel.try_write(early_data)
        return channel

    def listen(self, service: str, allow: Sequence[str], traffic_class: TrafficClass) -> Channel:
        return self._open_channel(
            FrameType.LISTEN,
            _encode_class(traffic_class) + _frames.encode_texts([service, *allow]))

    def call(self, command: str, request: Mapping[str, Any] | None) -> Channel:
        return self._open_channel(
            FrameType.CALL, _frames.encode_texts([command, json.dumps(dict(request or {}))]))

    def send_frame(self, frame_type: FrameType, channel_id: int, payload: Buffer) -> None:
        self.output += _frames.encode_header(frame_type, channel_id, len(payload))
        self.output += payload

    def receive_data(self, data: bytes) -> None:
        for frame_type, channel_id, payload in self._decoder.decode(data):
            if channel_id == 0 and frame_type == FrameType.FAILURE:
                error = _frames.decode_error(payload[1:])
                self.handle_disconnection(error.code, error.message)
            # A frame for any other channel crossed that channel's release.
            elif channel_id in self.channels:
                self.channels[channel_id].handle_frame(frame_type, payload)

    def handle_disconnection(
        self,
        code: ErrorCode = ErrorCode.RESET,
        message: str = "the connection to the local daemon was lost",
    ) -> None:
        # A daemon that has too many clients reads no frame of this one.
        self.error = self.error or VantageError(code, message, code != ErrorCode.OVERLOADED)
        for channel in self.channels.values():
            channel.fail(_ALL_OPERATIONS, self.error)
        # Not clear(), which fails after a fork during another thread's send().
        self.output = bytearray()

    def close(self, message: str) -> None:
        """Fails and releases every channel, and discards its unread data."""
        self.handle_disconnection(message=message)
        self.abandoned_channels.clear()
        for channel in list(self.channels.values()):
            channel.close()

    def release_abandoned_channels(self) -> None:
        """Runs before each new channel, so streams that were never closed do not accumulate."""
        while self.abandoned_channels:
            self.abandoned_channels.popleft().release_abandoned()

    def _open_channel(self, frame_type: FrameType, payload: bytes) -> Channel:
        self.release_abandoned_channels()
        if self.error:
            code = ErrorCode.UNREACHABLE if self.error.code == ErrorCode.RESET else self.error.code
            raise VantageError(code, self.error.message)
        _check_size("request", len(payload), _frames.MAX_REQUEST_PAYLOAD_SIZE)
        channel = Channel(self, self._next_channel_id)
        self._next_channel_id += 2
        self.channels[channel.id] = channel
        self.send_frame(frame_type, channel.id, payload)
        return channel


def _make_usage_error(message: str) -> VantageError:
    """Returns the error for a bad call on an existing stream, whose data may have arrived."""
    return VantageError(ErrorCode.INVALID_ARGUMENT, message, peer_may_have_data=True)


def _encode_class(traffic_class: TrafficClass) -> bytes:
    # The daemon would end the whole connection.
    if traffic_class not in list(TrafficClass):
        raise VantageError(
            ErrorCode.INVALID_ARGUMENT, f"traffic_class={traffic_class!r} is not a TrafficClass")
    return bytes([traffic_class])


def _check_size(name: str, size: int, max_size: int) -> None:
    if size > max_size:
        raise VantageError(
            ErrorCode.INVALID_ARGUMENT, f"{name} is too large: size={size}, max_size={max_size}")
