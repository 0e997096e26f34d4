# A home that was offline missed an office's failure

Found by the independent, model-run test of relays. Six idle homes were offline for 1 s while an office died. A
minute later all six sent it a `SERVICE.any` stream, which failed and was not safe to retry.

**Cause.** The notice was sent three times within 120 ms and never again, and a home measures an office that is not
its neighbour only every ten minutes.

**Fix.** `NoticeRetransmitter` repeats the notice until it is acknowledged, and sends it on each new link. That also
covers a notice that an office suppressed because it had just sent the same.

The first version made an office that could not send repeat its false reports when its outage ended, which
`OfficeFailureTest` caught. An office that no peer answers now only probes, until 1.4 s after that has ended.

**Cost.** A failure that lasts over 0.5 s adds one message and its acknowledgment for each recipient. Release 0.2.0 does
not acknowledge, so it gets 20 messages.

**Test.** `MissedFailureTest.HomeLearnsOfFailureAfterItsOwnOutage`, with outages of 1, 4 and 30 s.
