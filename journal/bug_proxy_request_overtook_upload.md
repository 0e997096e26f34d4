# On one proxy connection, a request overtook an upload

**Found by** an independent, model-run test (connectors-8). A server answered a `PUT` early. The client's next request reached it
when it had a tenth of the body, and succeeded even if the office's crash then lost the rest.

**Cause.** The home started the next request once the body was in its own send buffer, and closed the upload's stream, so no failure
could reach the connection.

**Fix.** After a request with a body, the home keeps the stream until the office closes it. The office half-closes the server's connection
when both messages have passed, and closes the stream at the server's end of file, which follows its last read. It also commits the
request's length, so the home can tell that close from a loss without relying on acknowledgments.

Waiting only for the transport's acknowledgment was rejected: the body can still be in the office's buffers or the server's socket.
Waiting only for the commit would hang on a library's listener, which need not commit.

A second independent, model-run test broke the first version twice. Both fixes give the client what a direct connection would:

- A server that announced a close and then worked for 45 s held the next request for that long. Its client now gets `Connection: close` too.
- A server's reset after a whole exchange was ignored, because a few servers end every connection so. But a crash with the body in
  the socket looks the same, and the next request succeeded. The reset now ends the client's connection, and is logged as `outcome_unknown`.

**Cost.** A request with a body ends with one more small packet, and the connection's next request waits for it. Requests without a body are unchanged.
A persistent server that is slow to close also delays a next request to another host. One that resets every connection can fail a request that follows an upload at once.

**Test.** `test_next_request_waits_for_an_upload_that_was_answered_early`, `test_connection_outlasts_a_server_that_ends_after_each_upload`,
`test_connection_ends_if_its_server_crashes_with_an_unread_upload`, `test_upload_ends_the_connection_if_its_server_keeps_none`.

## The first fix cost a library's listener a round trip

A third independent, model-run test found that consecutive `POST`s to a keep-alive server on a library's listener took 2.04 round trips, against 1.03
in 0.3.0. Only the bridge to a TCP target ended the request at the office, so a listener waited for the home's end of the stream, which followed the response.
The local API now follows such a stream with the same `HttpExchangeTracker`, and ends and commits the request once both messages have passed. The home
still waits for the listener's close, so the order holds. Proceeding at the listener's commit was rejected, since it need not commit.
`test_listener_reads_the_end_of_an_upload_without_the_proxy` pauses the home to show it.
