# A home's lease was renewed without a comparison

**Found by** the independent, model-run review of the quorum rule (an office that is not ready), the independent,
model-run test of the operator's tools (a return from an outage or a pause), and the search for the same mistake
(a short outage).

**Symptom.** A home served a member after `ca revoke` had exited with 0: indefinitely beside an office that was not
ready, and for two or three round trips after an outage or a pause.

**Cause.** Any link to an office that was up counted as a lease. A link says nothing about the office's readiness or
about the revocations pushed while it was down. An outage of 5 to 10 s could also drop a revocation and its three
digests and leave an idle link up, so that the home learned of it only at its next poll, up to 30 s later.

**Fix.** A link to a rendezvous office counts only once a ready office has had no further revocation since that link
came up and since the process was last paused for 10 s. A home without such a link asks every 2 s. An office repeats
its digest for about 18 s, longer than a link outlasts an outage.

An independent, model-run review found that a status which had waited in the socket during the pause still counted. The
kernel's receive time now decides (`StatusThatWaitedDuringAPauseRenewsNoLease`).

**Cost.** After an outage of over 10 s, new streams between homes wait for one more round trip, or up to 2 s after
the office becomes ready. An office sends nine more datagrams to each neighbour for a revocation.

**Tests.** `OfficeThatIsNotReadyRenewsNoLease`, `HomeThatReconnectsFetchesTheRevocationsBeforeItServes`,
`HomeThatWasPausedFetchesTheRevocationsBeforeItServes` and `OutageThatLeavesTheLinkUpDoesNotHideARevocation`.
