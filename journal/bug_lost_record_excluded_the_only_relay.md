# A lost record kept a session off its only relay

**Found by** the simulated campaign: `--outages` seed 22000145.

**Symptom.** 17 streams got `unreachable` although a relay worked.

**Cause.** That relay had been disabled for 1.8 s, and the record that enabled it again was lost in the opener's own outage. A node asked again only
members without a public record, because the offices spread the others. But they repair a loss only at the next digest, after about 20 s.

**Fix.** A node asks any measured member that has just stopped relaying, with the usual backoff, and at once while a stream has no route.

**Cost.** About 20 small messages per neighbour in the 10 minutes after a home with a service stops relaying.

**Test.** `RefusedCircuitTest.RequestsSucceedIfTheRecordThatEnablesTheOnlyRelayIsLost`.
