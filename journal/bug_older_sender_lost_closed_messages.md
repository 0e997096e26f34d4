# A 0.2.0 sender lost closed messages when their receiver restarted (partly open)

**Found by** the independent, model-run check of client histories in a mixed mesh.

**Symptom.** Messages that a 0.2.0 node had written and closed arrived nowhere, with no error and no log line.

**Cause.** 0.2.0 reports its close with the data, forgets the stream at the transport's acknowledgment, and logs no failure of a
closed stream. A real 0.2.0 home sent about 35 messages a second to each of several services, at a round trip of 60 ms, while their
office restarted three times with SIGTERM. Library listeners retried their connection every 0.5 s.

| Case | Lost before | Lost now |
|---|---|---|
| 1. A stopping node's refusal follows the acknowledgment in one packet (a TCP service) | 4 | 0 |
| 2. The only listener of `SERVICE.NODE` has yet to return, and `unknown_service` is final | 87 | 0 |
| 3. The same, but another office offers the service too | 88 | 88 |
| 4. The only listener of `SERVICE.any` has yet to return | 146 | 148 |

A 0.2.0 office lost as many as an upgraded one without these fixes. With SIGKILL, a listener's backlog and about 0.1 s of other messages
are lost too. A home whose lease had expired also discarded such a message after holding it for 2.5 s: 44 of 120 while
the only office was down for 18 s, and none now.

**Fix.**

- A packet in which a 0.2.0 opener closes a refused stream is not acknowledged, so the refusal finds the stream, which moves or waits.
  `overloaded` is exempt, because the opener's loss recovery would add load.
- For its first 2.5 s, a node holds a 0.2.0 opener's stream for a missing listener, unless another office offers the service.
- If a hold for a listener or a lease ends and the opener can no longer hear of a refusal, the message is retained for 10 minutes.
- A node logs each such message that it discards.

**What remains.** The acceptor cannot tell case 3 from `SERVICE.any`, which [a hold loses](bug_restart_refused_library_service.md)
if the listener stays away. In case 4 the office's record lacks the service, so the opener sends nothing; listing absent
listeners would attract the streams of all other openers. An acknowledged backlog exists only in the receiver's memory. It could
stay unacknowledged, but 0.2.0 resets an unanswered stream after 2.8 s, so a busy listener would lose messages without any restart.

**Cost.** A 0.2.0 opener counts the unacknowledged packets as lost. In a model-run review, one whose messages were all refused sent
1.1-1.9 MB through a slower relay in 25 s, instead of 0.1-0.2. Just after a start, it gets `unknown_service` up to 2.5 s later.

**Tests.** `OlderOpenerTest`, `OlderOpenerRestartTest` and `AckSchedulerTest.SuppressedPacketIsNeitherAcknowledgedNorFresh`.
`BacklogOfAStoppingServerReturnsToItsOpener` and `StreamWaitsForTheListenerOfAReplicatedService` are expected failures. The suite has no
0.2.0 daemon, so the expected failure for case 4, `RecordListsAServiceWhileItsOnlyListenerMayReturn`, shows only its cause.
`OpenStreamWaitsOnlyBrieflyForTheLease` covers the hold of 2.5 s.
