# Requests do not return to a path that once measured under 4 Mbit/s (open)

**Found by** the simulated campaign: `--outages` seed 15000287.

**Symptom.** After its only relay had been paused, a session kept a detour of 46 ms beside a working route of 31 ms for over 90 s. No stream failed.

**Cause.** Packet trains had measured the first hop at 2.7 of its 5 Mbit/s, which adds 18 ms to the route's cost. Only traffic renews
that estimate, and the cost keeps traffic away. The same follows a real drop in rate that has ended.

**State.** No fix was built. An expiry would send requests back to every path that really is narrow, where they miss P4.
Idle links would have to send trains of their own.

**Test.** `NarrowPathRecoveryTest.RequestsReturnToARelayWhosePathHasRecovered` is an expected failure.
