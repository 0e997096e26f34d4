# The proxy truncated an early response if the client then half-closed

**Found by.** The independent, model-run test of the connectors.

**Symptom.** A client that ended its upload with `shutdown` on seeing a 413 got 2,683 of the response's 30,000 bytes
and a reset. Direct TCP delivers them all.

**Cause.** Any end of file inside a request reset the stream.

**Fix.** While a response is in progress, the proxy passes the end of file on. The request's framing shows the server
that it is incomplete. Before and after the response, the server still gets a reset.

**Cost.** None.

**Test.** `test_early_response_survives_a_half_close_inside_the_request`.
