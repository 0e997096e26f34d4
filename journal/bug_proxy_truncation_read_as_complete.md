# A truncated response through the proxy could read as complete

**Found by** a lead of an independent, model-run check, and confirmed by a comparison with a plain forward.

**Method.** Six clients: curl as it is, with `--http1.0` and with `Connection: close`; Node.js; and Python's `http.client` with and without
that field. Seventeen cases on Node.js, nginx and Python servers: downloads with a length, with chunks and with neither, uploads that are
answered early or late, and a crash inside each kind of response. One Python server imitates those that use chunks only on a
persistent connection. A result is *silent* if the client reports success and the bytes differ.

| 102 exchanges | Right | Error reported, after a crash | Silent |
|---|---|---|---|
| A forward | 63 | 30 | 9 |
| The proxy of 0.2.1 | 60 | 27 | 15 |
| The proxy now | 66 | 36 | 0 |

| Cause | Silent results | Fix |
|---|---|---|
| `Connection: close` made the server omit its chunks, or [drop the upload](bug_proxy_stopped_upload_after_early_success.md) | 10 | It is never sent, even if the client sent it. An early success is not marked `close` either |
| HTTP/1.0 did the same | 4 | The request is always HTTP/1.1, as RFC 9110, section 6.2, requires. The proxy decodes chunks for such a client, and resets it if the last is missing |
| Node.js takes a reset for the end of a response without a length | 1 | The proxy adds chunk framing, and the last chunk only after a clean end |

So equality with a forward was too weak a goal: the forward has nine of these failures, which are the clients' own.

**What remains.** A server that sends neither a length nor chunks ends its response with an end of file, and its kernel sends the same
end of file when it crashes. The bytes on the wire are equal, so no recipient can tell them apart.

**Departures from the RFCs,** found by the same check and fixed with this: a response with only another transfer coding got a 502
(RFC 9112, section 6.3); `OPTIONS` without a path became `/` instead of `*` (3.2.4); an HTTP/1.0 client's connection was kept (9.3);
and a 426 response lost its `Upgrade` field (RFC 9110, section 15.5.22). The proxy still adds no `Via` field, because nginx by default
stops compressing when it sees one.

**Cost.** An HTTP/1.0 client connects again for each request.

**Tests.** `test_crash_of_a_server_that_chunks_only_persistent_responses_is_an_error`, `test_only_a_complete_response_ends_cleanly` and
`HttpExchangeTest`. The fuzzer decodes the proxy's own chunks.
