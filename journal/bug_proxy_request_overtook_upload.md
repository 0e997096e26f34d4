# On one proxy connection, a request overtook an upload

**Found by** an independent, model-run test (connectors-8). A server answered a `PUT` early. The client's next request reached it
when it had a tenth of the body, and succeeded even if the office's crash then lost the rest.

**Cause.** The home started the next request once the body was in its own send buffer, and closed the upload's stream, so no failure
could reach the connection.

**Fix.** After a request with a body, the home keeps the stream until the office closes it. The office half-closes the server's connection
when both messages have passed, and closes the stream at the server's end of file, which follows its last read. It also commits the
request's length, so the home can tell that close from a loss without relying on acknowledgments.

Waiting only for the transport's acknowledgment was rejected: the body can still be in the office's buffers or the server's socket.
Waiting only for the commit would hang on a library's listener, which need not commit. A server's reset after a whole exchange is no
failure, because some servers end every connection so.

**Cost.** A request with a body ends with one more small packet, and the connection's next request waits for it. Requests without a body are unchanged.

**Test.** `test_next_request_waits_for_an_upload_that_was_answered_early`, `test_connection_outlasts_a_server_that_ends_after_each_upload`.
