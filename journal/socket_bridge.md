# Ending a forwarded TCP connection

## Problem

An application must see an end of file only if its peer sent one, and must get all of a reply that
precedes a reset. TCP offers no "reset after the data": `close()` either sends a FIN after the data
or a reset instead of it.

## Mechanisms

Each was removed alone, and `tests/process/test_connection_ends.py` was run.

| Mechanism | Without it | Failing tests |
|---|---|---|
| `SO_LINGER` 0 from the start, inherited from the listener | A killed daemon yields an end of file | 8 |
| Linger off for the final orderly close | The tail of a reply never reaches a slow reader | 1 |
| Latch the socket's error: `EPIPE` means that a FIN came first, `ECONNRESET` that none did | A reset becomes an end of file | 3 |
| `CloseWithReset`: the stream delivers its data and then the reset | The reset overtakes the reply | 2 |
| Poll `SIOCOUTQ` until it is 0 before resetting the local socket | The kernel discards the unsent reply | 2 |

Removing `CloseWithReset` at first failed no test, because on loopback the reply nearly always wins
the race. The test that catches it pauses the receiving daemon.

## Rejected

- **Waiting for the transport's acknowledgment, then resetting the stream.** The reply can still be
  in the peer's stream buffer, which a reset discards.
- **Having the bridge `commit` what it has written to its socket.** A commit means saved.
- **`TCP_NOTSENT_LOWAT` in place of the poll.** A socket is always writable after `shutdown()`.
- **A timeout on every drain.** The first version had one. It would have cut off a complete reply
  whose reader paused for a minute. Now only a reply that ends in a reset anyway, or a reader that
  has written 64 MB without reading, has a timeout.

## The proxy

The proxy reports success before it opens the stream, so it adds no round trip; the price is that a
refusal is a reset and not a SOCKS status. It then waits up to 1 ms for the client's first bytes, so
that they share a packet with the open. That value was not tuned.

### Plain HTTP requests

The first proxy rewrote one header, added `Connection: close` and then tunnelled. That trusted the
server to close, or at least to repeat the field. A server that did neither got the client's next
request, with its cookie, whatever host it named. Python's `http.server` is such a server when it
reads `Connection: upgrade, close`, which the proxy sent for `curl --http2`.

| Option | Outcome |
|---|---|
| Rewrite the response's header to `Connection: close`, and tunnel | Rejected: a pipelined request has entered the tunnel by then |
| Parse both messages, and reuse a stream for requests to one host | Rejected: it adds the race with a server's idle timeout, and saves no round trip |
| Parse both messages with Beast, one stream per request | Chosen |

Beast only finds the end of a body; its bytes pass unchanged, so nothing is buffered or re-encoded.
Two more ways into the wrong server showed up in the design. After a successful `Upgrade: h2c` the
client believes that the *proxy* speaks HTTP/2, so that offer is removed. And after an early response
to `Expect: 100-continue`, a client may omit the body, so that its next request would be read as the
body; such a response ends the connection.

On loopback beside 0.1.0, three alternating runs on a loaded machine: 1,000 requests of 10 KB took
1.00-1.07 s instead of 1.12-1.17 s, because the client's connection persists. A download of 1 GiB took
4.7-6.4 s instead of 3.5-4.2 s, which is still far above any link of the studio. A `recv()` per event was
removed afterwards, and not measured again.
