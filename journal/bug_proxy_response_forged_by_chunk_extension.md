# One service could supply the proxy's response for another's URL

**Found by.** The independent, model-run test of field reports and dependencies.

**Symptom.** curl requested two hosts on one proxy connection, and took bytes from the first as the second
response.

**Cause.** Beast accepts any byte in a quoted chunk extension, and the proxy copied the framing. curl ended
the line at a bare LF, and so ended the message before the proxy did.

**Fix.** A chunk header or trailer with a control character or a folded line is invalid, in both directions,
and none of it is forwarded. Clients may also disagree on whether status 205, or one below 100, has a body, so
those responses end the connection.

**Test.** `RejectsChunkFramingThatAClientCouldEndEarlier` and `BodyThatAClientMayNotExpectEndsTheConnection`
in `http_exchange_test.cc`.
