"""The errors of the client library."""

import enum


class ErrorCode(enum.StrEnum):
    """Stable error names. The order gives their numbers in the local protocol, from 1."""

    OVERLOADED = "overloaded"
    UNREACHABLE = "unreachable"
    UNKNOWN_NODE = "unknown_node"
    UNKNOWN_SERVICE = "unknown_service"
    DENIED = "denied"
    CONNECTION_REFUSED = "connection_refused"
    RESET = "reset"
    TIMEOUT = "timeout"
    PEER_RESTARTED = "peer_restarted"
    OUTCOME_UNKNOWN = "outcome_unknown"
    INVALID_ARGUMENT = "invalid_argument"
    IO_ERROR = "io_error"


class VantageError(Exception):
    """A failed call.

    If `peer_may_have_data` is False, the peer's application saw none of the stream's data, so a
    retry is safe.
    """

    def __init__(self, code: ErrorCode, message: str, peer_may_have_data: bool = False) -> None:
        super().__init__(code, message, peer_may_have_data)
        self.code = code
        self.message = message
        self.peer_may_have_data = peer_may_have_data

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def make_timeout_error(timeout: float | None) -> VantageError:
    return VantageError(ErrorCode.TIMEOUT, f"the call timed out: timeout={timeout}", True)
