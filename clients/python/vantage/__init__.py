"""Streams over a Vantage mesh, through the local daemon. See docs/client-libraries.md."""

from vantage._asyncio import AsyncClient, AsyncListener, AsyncStream
from vantage._blocking import Client, Listener, Stream
from vantage._errors import ErrorCode, VantageError
from vantage._protocol import MAX_EARLY_DATA_SIZE, Peer, TrafficClass
from vantage._socket import find_socket_path

__all__ = [
    "MAX_EARLY_DATA_SIZE",
    "AsyncClient",
    "AsyncListener",
    "AsyncStream",
    "Client",
    "ErrorCode",
    "Listener",
    "Peer",
    "Stream",
    "TrafficClass",
    "VantageError",
    "find_socket_path",
]
