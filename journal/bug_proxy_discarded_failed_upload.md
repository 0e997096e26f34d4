# The proxy discarded a failed upload after an early 2xx response

**Found by** the independent, model-run test of the connectors.

**Symptom.** A server answered 202 and then read the body. Its daemon was killed after 1 MB of 10. The client wrote the rest
without an error, and read the 202 and a clean end.

**Cause.** The proxy discards what a server no longer takes, so that its response still reaches the client. Once that response was
complete, nothing reported the loss.

**Fix.** If it has discarded a part of the request and the response is a 2xx, the proxy delivers the response and then resets the
connection. Any other status already tells the client that the request has failed.

**Cost.** A server that answers 2xx and closes without reading a large body now causes a reset, as it does without the proxy.

**Test.** `test_upload_that_fails_after_an_early_success_is_reset` failed without the fix, for the server and for its daemon.
