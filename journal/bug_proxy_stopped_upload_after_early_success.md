# The proxy's `Connection: close` cut off uploads that a server answered early (partly open)

**Found by** the independent, model-run test of the connectors.

**Symptom.** A Node.js server answered 202 and then stored the body. Of 5 KB to 1 MB it got at most 3.7 KB. Another server, which
always read on, got 4.5 of 20 MB. curl exited with 0 each time, and both worked through SOCKS5.

**Cause.** The proxy added `Connection: close` to every request, so Node.js closed after its response. It also added it to every early
response, which tells a client to stop sending (RFC 9112, section 9.5).

**Fix.** An early 2xx response of a server that stays open keeps the client's connection
open too. Any other early response still ends it, as does one to a client that awaits `100 Continue`: such a client may omit its body.

**Cost.** If a server answers 2xx and closes without announcing it, curl now continues and gets a reset, as without the proxy.

**Attempt for the server's side.** A request with a body kept the client's `keep-alive`, and Node.js then stored every upload. But a
model-run review showed that each POST held its server connection for another round trip: a single-threaded server's median rose from
106 to 1,046 ms. The office also closed first, and without `tcp_tw_reuse`, 19,708 of 36,995 POSTs at 700 a second were refused. That
harms far more uses, so it was undone.

**Tests.** `test_early_success_of_a_persistent_server_does_not_stop_curl`, and `EarlySuccessKeepsTheConnectionOnlyIfTheBodyMustFollow`
for the exceptions. `test_upload_reaches_a_server_that_answers_early_and_obeys_connection_close` is the expected failure.
