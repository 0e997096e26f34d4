# An outage just after a stream's accept failed it as `unreachable`

**Found by** the simulated campaign: `--outages` seeds 19000108, 19000311 and 19000495.

**Symptom.** Every route failed for about 3 s, within 0.15 s of a small request. The stream failed after 2.8 s, although an open stream must survive that.

**Cause.** A stream counts as new until a large packet has passed, even if its accept has arrived. The opener took the outage for a route that drops
large packets.

**Fix.** Such a route keeps answering small pings. So an accepted stream counts as open if the session fell silent before its first large ping could
return, and has answered no small ping since. Without pings of its own for that, 1 of 400 streams to a late peer, at 3% loss, missed its
`unreachable` on a route that drops large packets. With them, none of 1,200 did at 3-5%.

The first version pinged only the circuit in use. In 2 of 4,000 fresh meshes (`--anycast` 20000009, `--wide` 20001388), an endpoint dropped large
packets while that circuit's path was cut for a while, and the error came late. Every circuit is now pinged.

**Cost.** Up to five small pings per circuit. If a route that drops large packets fails altogether just after the accept, the stream fails at the stall timeout.
That happened in 2 of 16,000 fresh meshes (`--wide` 23001202 and 24000448). The opener receives the same in both cases, and this one needs two faults.
`OutageAfterTheAcceptDoesNotHideTheLossOfLargePackets` is an expected failure.

**Test.** `OutageRecoveryTest.StreamSurvivesAnOutageThatBeginsJustAfterItsAccept` failed without the fix, and
`RelayFailureAfterTheAcceptDoesNotHideTheLossOfLargePackets` with its first version.

**Later.** In `--anycast` 8200148, the opener's outage began 0.5 s after the open, and the small pings only after 1.4 s. A stalled session now sends them with its first verification, so the two faults
are told apart unless the second follows within about three round trips plus 0.4 s. That seed, in `AnycastRegressionSeedTest`, is the only test: in a directed attempt, other packets of the session answered in time.
