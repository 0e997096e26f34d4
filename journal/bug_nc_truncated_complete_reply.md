# `nc` lost the end of a complete reply on a TCP socket

**Found by** the independent, model-run test of the connectors.

**Symptom.** Under inetd, a slow client that still uploaded got about 120 KB of a 300 KB reply, whose server had closed without
reading the request.

**Cause.** `nc` exited once its upload had failed. The client's next bytes made the kernel reset the socket, with the reply in it.

**Fix.** `nc` discards such input until the reply is acknowledged, as it does after a failed download.

**Cost.** In that case it exits only once the client has read, or after a forward's drain timeout.

**Test.** `test_tcp_client_that_still_uploads_gets_a_complete_reply` failed without the fix.
