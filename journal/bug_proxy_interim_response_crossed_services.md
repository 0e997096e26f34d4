# After `103 Early Hints`, the HTTP proxy's client got one service's reply for another's URL

**Found by.** The independent, model-run test of clients and connectors.

**Symptom.** With Python's `http.client` or `requests`, the second request on a proxy connection returned the
first service's body with status 200.

**Cause.** The proxy forwarded every interim response. Those clients take any but 100 as final, and a proxy
connection, unlike a direct one, is shared between hosts.

**Fix.** Only `100 Continue` is forwarded. Closing the connection after the final response would not do: the
client would already have sent its next request, and would read that response for it.

**Cost.** Browsers get no early hints, and WebDAV clients no `102 Processing`, for `http://` URLs.

**Test.** `test_interim_response_does_not_shift_responses_to_later_requests`.
