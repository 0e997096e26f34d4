# The only working relay waits for its turn after its own outage (open)

**Found by** the simulated campaign: `--outages` seed 23000380.

**Symptom.** An upload stalled for 3.9 s after its only usable relay, one of eleven, had recovered from an outage of 0.8 s.

**Cause.** The race that tries every relay fell into that outage. From then on, the routes take turns in races of three, and those came 1.7 s apart.

**Tried.** Taking every candidate in each race shortened that stall to 2.2 s, and made the test below pass. But all clients of a failed or overloaded
office would then open up to eleven circuits per race instead of three, and [wider races](bug_late_office_suppressed_failover.md) have let such an
office collapse. This variant was not measured under overload, and is not included.

**Test.** `HomeRelayRecoveryTest.TheOnlyWorkingRelayIsFoundSoonAfterItsOwnOutage` is an expected failure.
