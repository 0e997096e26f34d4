# An announced upload queue delayed `unreachable`

**Found by** a review of [the change](bug_uploads_collapsed_behind_a_relay.md) that caused it. Reproduced in the simulator.

**Symptom.** During an overload by uploads, the new streams of a home whose own direction was cut failed after up to 6.5 s instead of 3.

**Cause.** Their timeout grew while any packet of the server arrived. But the server repeats its announcements to all recent openers,
whether or not it still hears them. Those packets also kept a stream that had sent nothing from failing.

**Fix.** The timeout grows only if a packet of the last 2.8 s has been acknowledged. A report of the first relay suffices while
acknowledgments of earlier packets keep arriving, because those cross its queue twice.

| Rule | False failures in 63 simulated upload disturbances, of 302,702 requests |
|---|---|
| Any packet of the server (before) | 3 |
| No extension, as in 0.2.0 | 46 |
| An acknowledged large packet | 42 |
| Any acknowledged packet | 29 |
| Acknowledgments that keep arriving, with or without a ping every 250 ms | 12-20 |
| The fix | 4 |

The gap between acknowledgments does not count while that relay announces an incast of its own. Behind it a round trip takes 2 s and most packets are lost, so in 3 of 18 placebos of
recovery case 435 a session had no acknowledgment for 2.8 s, although the server's packets and the relay's reports kept arriving. With the exception, none of 18 failed a stream.

**What stays open.** A route that drops only large packets looks like the overflow of that queue, so its streams fail after up to 6.4 s.
The second and third rows would fix that, at the cost that they show. The error can also be late if the route fails beyond its first
relay while acknowledgments take over 1.3 s to return, or during that relay's own incast.

**Tests.** `OverloadedPeerTest.UploadQueueDoesNotDelayUnreachable` failed without the fix. `...IfOnlySmallPacketsPass` is an expected failure.
