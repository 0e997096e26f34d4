"""A DNS server for tests in a network namespace."""

import socket
import struct
import threading

# By query type: A and AAAA.
ADDRESSES = {1: (socket.AF_INET, "127.0.0.1"), 28: (socket.AF_INET6, "::1")}
RESPONSE_FLAGS = 0x8180
SERVER_FAILURE = 2
NAME_ERROR = 3


class NameServer:
    """Resolves every name to loopback. Answers SERVFAIL for `failing_families` and broken.test."""

    def __init__(self, host: str = "127.0.0.1") -> None:
        self.failing_families: set[int] = set()
        self.failure_count = 0
        # In the wire format. Names in this domain get SERVFAIL.
        self.failing_domain = b"\6broken\4test"
        # If false, every answer is NXDOMAIN.
        self.has_names = True
        family, _, _, _, address = socket.getaddrinfo(host, 53, flags=socket.AI_NUMERICHOST)[0]
        self._socket = socket.socket(family, socket.SOCK_DGRAM)
        self._socket.bind(address)
        self._thread = threading.Thread(target=self._answer_queries, daemon=True)
        self._thread.start()

    def close(self) -> None:
        """Ends the thread first, or it could read a later socket that reuses the descriptor."""
        self._socket.sendto(b"", self._socket.getsockname())
        self._thread.join()
        self._socket.close()

    def _answer_queries(self) -> None:
        while True:
            query, source = self._socket.recvfrom(512)
            if not query:
                return
            self._socket.sendto(self._format_response(query), source)

    def _format_response(self, query: bytes) -> bytes:
        question = query[12:query.index(0, 12) + 5]
        query_type = int.from_bytes(question[-4:-2])
        family, text = ADDRESSES[query_type]
        flags, answer = RESPONSE_FLAGS, b""
        if family in self.failing_families or self.failing_domain in question:
            self.failure_count += 1
            flags |= SERVER_FAILURE
        elif not self.has_names:
            flags |= NAME_ERROR
        else:
            address = socket.inet_pton(family, text)
            # The name is a pointer to the question.
            answer = struct.pack(">HHHIH", 0xC00C, query_type, 1, 60, len(address)) + address
        return query[:2] + struct.pack(">5H", flags, 1, bool(answer), 0, 0) + question + answer
