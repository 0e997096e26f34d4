"""The encoding of the local protocol, which docs/internals/local-protocol.md specifies."""

import enum
import struct
from collections.abc import Iterable, Iterator

from vantage._errors import ErrorCode, VantageError

HELLO_PAYLOAD = b"VNTG" + (1).to_bytes(2)
MAX_REQUEST_PAYLOAD_SIZE = 128 << 10
WINDOW_SIZE = 128 << 10

# The type in the high byte and the payload size in the rest, then the channel ID.
_HEADER = struct.Struct(">IQ")


class FrameType(enum.IntEnum):
    HELLO = 1
    CALL = 2
    CONNECT = 3
    LISTEN = 4
    RESULT = 5
    INCOMING = 6
    ACCEPT = 7
    DATA = 8
    END = 9
    CREDIT = 10
    COMMIT = 11
    CLOSE = 12
    RESET = 13
    FAILURE = 14


def encode_header(frame_type: FrameType, channel_id: int, payload_size: int) -> bytes:
    return _HEADER.pack(frame_type << 24 | payload_size, channel_id)


def encode_texts(texts: Iterable[str]) -> bytes:
    """Prefixes each text with its size as an unsigned LEB128 number."""
    output = bytearray()
    for text in texts:
        encoded = text.encode()
        size = len(encoded)
        while size >= 0x80:
            output.append(size & 0x7F | 0x80)
            size >>= 7
        output.append(size)
        output += encoded
    return bytes(output)


def decode_texts(payload: bytes) -> list[str]:
    texts = []
    offset = size = shift = 0
    while offset < len(payload):
        byte = payload[offset]
        offset += 1
        size |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            texts.append(payload[offset:offset + size].decode(errors="replace"))
            offset += size
            size = shift = 0
    return texts


def decode_error(payload: bytes) -> VantageError:
    """Decodes an error code that this version does not know as `io_error`."""
    name = dict(enumerate(ErrorCode, start=1)).get(payload[0], "io_error")
    return VantageError(ErrorCode(name), decode_texts(payload[2:])[0], payload[1] != 0)


class FrameDecoder:
    """Splits a byte stream into frames."""

    def __init__(self) -> None:
        self._partial_frame = b""

    def decode(self, data: bytes) -> Iterator[tuple[int, int, bytes]]:
        """Yields the type, channel ID and payload of each frame that `data` completes."""
        data = self._partial_frame + data
        offset = 0
        while len(data) - offset >= _HEADER.size:
            type_and_size, channel_id = _HEADER.unpack_from(data, offset)
            start = offset + _HEADER.size
            end = start + (type_and_size & 0xFFFFFF)
            if end > len(data):
                break
            yield type_and_size >> 24, channel_id, data[start:end]
            offset = end
        self._partial_frame = data[offset:]
