# A 0.2.0 node lost closed messages of an upgraded sender that died

**Found by** the independent, model-run review of the client and stream fixes.

**Symptom.** Ten closed messages waited in a library listener's backlog at a 0.2.0 office. After the upgraded
sender's daemon was killed, none arrived. With equal releases at both ends, all did.

**Cause.** [An opener reports its close only after the accept](bug_closed_stream_vanished.md), and 0.2.0 keeps a
message beyond its session only if it knows of the close.

**Fix.** To a peer whose record names release 0.2.0, the only earlier one of protocol 2, the opener reports the close
0.25 s after the data is acknowledged. The tree's version therefore no longer reads 0.2.0. A record, unlike an
extension frame, is known before the stream opens, so packet loss cannot make a new peer look old.

A feature bit was built first and worked, but adds 4 bytes to every record. That alone made five seeded tests miss
their limits, which was not traced: `OnlyTheFirstTransferOvershootsADeepBucket` (2.26 against 1.7),
`TcpBehindAShortBufferDoesNotStarveBulk` (0.76 against 0.8), two cases of `UploadOverloadTest` and, with clang,
`NewStreamToALatePeerFailsOnTime`.

0.2.0 either can refuse a stream or keeps it beyond its session, never both, so no opener can avoid both losses.
Nor can its next process resend a stored copy: the listener may have accepted the first, and P3 forbids a second delivery.
The delay catches the refusals of a restart or a closed port. For `SERVICE.any` it is 6 s, because there an
office whose server's host is down refuses after 5 s, and every message would be lost with no fault at the sender.

A stopping daemon reports these closes to every peer after its 5 s for open streams, and exits after 5.0 s instead
of about 6. Those 5 s stay: until then a refused message can still move to another office.

**Cost.** At a 0.2.0 node, a message in a backlog is still lost if its
sender's daemon dies within the delay, and a later refusal goes unnoticed, as with a 0.2.0 sender.

**Tests.** `CloseReachesAnOlderAcceptorBeforeItsAccept`, `PromptRefusalOfAnOlderAcceptorIsReported` and
`StoppingOpenerLeavesItsMessagesInTheBacklog` in `ClosedStreamTest`. `OlderAcceptorBothKeepsAndRefusesAMessage`
and `OlderAcceptorKeepsTheAnycastMessageOfAnOpenerThatDies` are the expected failures for what remains. The suite has no 0.2.0 daemon. In a separate run
with one at either end, ten of ten messages arrived after SIGTERM, and after SIGKILL at 1 s (7 s for `SERVICE.any`).
