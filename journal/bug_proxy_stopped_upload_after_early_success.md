# The proxy's `Connection: close` cut off uploads that a server answered early

**Found by** the independent, model-run test of the connectors.

**Symptom.** A Node.js server answered 202 and then stored the body. Of 5 KB to 1 MB it got at most 3.7 KB. Another server, which
always read on, got 4.5 of 20 MB. curl exited with 0 each time, and both worked through SOCKS5.

**Cause.** The proxy added `Connection: close` to every request, so Node.js closed after its response. It also added it to every early
response, which tells a client to stop sending (RFC 9112, section 9.5).

**Fix.** A request with a body keeps the client's choice. An early 2xx response of a server that stays open keeps the client's connection
open too. Any other early response still ends it, as does one to a client that awaits `100 Continue`: such a client may omit its body.

**Cost.** If a server answers 2xx and closes without announcing it, curl now continues and gets a reset, as without the proxy.
A model-run review measured two more, which the fix keeps because lost uploads are worse. After a request with a body, the server's
connection stays open for another round trip, which can occupy a worker. And the office closes it first, and so keeps it in TIME_WAIT:
without `tcp_tw_reuse = 1`, 19,708 of 36,995 POSTs at 700 a second to a LAN server were refused, instead of none.

**Tests.** `test_early_success_stops_neither_curl_nor_a_persistent_server` failed without the fix.
`EarlySuccessKeepsTheConnectionOnlyIfTheBodyMustFollow` has the exceptions.
