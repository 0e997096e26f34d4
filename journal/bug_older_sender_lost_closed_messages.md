# A 0.2.0 sender lost closed messages when their receiver restarted (partly open)

**Found by** the independent, model-run check of client histories in a mixed mesh.

**Symptom.** Messages that a 0.2.0 node had written and closed arrived nowhere, with no error and no log line.

**Cause.** 0.2.0 reports its close with the data, forgets the stream at the transport's acknowledgment, and logs no failure of a
closed stream. A real 0.2.0 home sent about 35 messages a second to each of several services, at a round trip of 60 ms, while their
office restarted three times with SIGTERM. Library listeners retried their connection every 0.5 s.

| Case | Lost before | Lost after the first fix |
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

**Second fix,** for cases 3 and 4 (`AwaitedListeners`). A starting node awaits the services of its configuration and of its last saved
record. A change of services now schedules that save, which follows within minutes or at the exit.

- Case 4: the office's record lacked the service, so the opener sent nothing. For 5 s the record now lists it, unless another office
  offers it, and the streams of every release are held.
- Case 3: the acceptor cannot tell it from `SERVICE.any`, which [a hold loses](bug_restart_refused_library_service.md) if the listener stays
  away. It now leaves that decision to the opener: it refuses with `peer_restarted`, and answers that opener's health checks as a stopping
  node until the listener returns, for up to 2 s.
- 0.2.0 ignores the health checks of a node whose record has no service, so a node whose only service was absent lost 3 s of messages.
  Such a record now lists a placeholder.

In four restarts at a round trip of 60 ms, with a listener that returned after 0.7 s, the losses fell from 143 to 0 in case 3, from
193 to 0 in case 4, and from over 400 to 0 at a node without another service. None was lost after 1.8 s either, nor after 1.7 s at 250 ms
and 3% loss. A first version listed the service for only 2.5 s. With a listener that took 2.8 s, an upgraded sender then lost 309
messages instead of 36, because a record changes at most once a second.

**What remains.** 0.2.0 discards its copy at the transport's acknowledgment, so the message exists only in the receiver's memory until an
application reads it. A receiver has two ways to close that gap, and each breaks something else:

- It could withhold the acknowledgment until then. But 0.2.0 resets an unanswered stream after 2.8 s, so a busy listener would lose messages
  without any restart. It would not help at a crash either: P3 forbids resending what the old process may have delivered, and 0.2.0
  reports no failure of a closed stream.
- It could store the message for its next process. But a node that returns with an old disk would deliver it twice, against P3.

A listener that is not configured, and that started in the minutes before a crash, is not awaited. If all offices of a service
restart together, each finds it in another's old record and does not list it, so messages to `SERVICE.any` are still lost. Listing it
anyway made both refuse upgraded openers, which then lost messages. A daemon that has no listener at all does list its
configured services; a model-run review found that withdrawing those lost more messages.

**Cost.** A 0.2.0 opener counts the unacknowledged packets as lost. In a model-run review, one whose messages were all refused sent
1.1-1.9 MB through a slower relay in 25 s, instead of 0.1-0.2. Just after a start, `unknown_service` comes up to 2.5 s later. In case 3,
that opener's new streams to the office's other services wait too: at most 1.95 s was measured, and none failed.
A listener that returns 5 to 6 s after its daemon is listed up to 1 s later than before.

**Tests.** `OlderOpenerTest`, `OlderOpenerRestartTest`, `OnlyListenerTest` and `AckSchedulerTest.SuppressedPacketIsNeitherAcknowledgedNorFresh`.
`BacklogOfAStoppingServerReturnsToItsOpener` and `MessageInFlightAtACrashIsDeliveredOrReported` are the expected failures. The suite has
no 0.2.0 daemon, so they check what such an opener is told.
