# A home that moved kept to a far office

**Found by** a model-run test, which the README listed as a known issue.

**Symptom.** After a home had moved without an outage, as when a VPN connects, `SERVICE.any` kept to a far office for minutes if there were over six.

**Cause.** A home has links to its six nearest offices. It measured the others again one at a time, after 10 minutes.

**Fix.** A change of a local IP address, or of the one that an office observes, makes the node measure all offices again, at most every 30 s. A new port alone is a
NAT's new mapping, and does not count.

**Limit.** A change of routes behind the same address still waits for the regular measurements.

**Test.** `AnycastMoveTest`.
