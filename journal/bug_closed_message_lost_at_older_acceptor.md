# A 0.2.0 node loses closed messages of an upgraded sender that dies (open)

**Found by** the independent, model-run review of the client and stream fixes.

**Symptom.** Ten closed messages waited in a library listener's backlog at a 0.2.0 office. After the upgraded
sender's daemon was killed, none arrived. With equal releases at both ends, all did.

**Cause.** [An opener reports its close only after the accept](bug_closed_stream_vanished.md), and 0.2.0 keeps a
message beyond its session only if it knows of the close.

**State.** Not fixed. The earlier bug lost messages with no fault at all, so its fix stays. Upgrading the nodes that
run library listeners first avoids this one. A fix needs an extension by which an acceptor says that it answers
closed streams.

**Test.** `ClosedStreamTest.CloseReachesAnOlderAcceptorBeforeItsAccept` is an expected failure. It shows the missing
close, not the loss, because the suite has no 0.2.0 daemon.
