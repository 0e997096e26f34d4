# Stale homes made a restored office ready

**Found by** the independent, model-run test of the operator's tools, and by reading the rules for readiness.

**Symptom.** Three homes that were offline during a revocation made an office with a lost or restored disk ready,
and it served the revoked member.

**Cause.** A home stays ready after its lease has ended, and readiness was all that it reported.

**Fix.** A home reports its lease in the health field that offices use for intact revocations. An office without intact
revocations counts only homes with a lease. Homes of 0.2.0 report none. Neither does one whose lease is from `force-ready`,
which the first fix missed, as an independent, model-run review found.

A lease proves nothing about its last 10 s, as a later independent, model-run test showed with a revocation and a restore
within that time. An office that has lost its revocations now counts no home. Only a new office counts those with a lease.

**Cost.** An only office that has lost its revocations needs the manual's repair, however many homes are ready.

**Tests.** `HomesWithoutALeaseDoNotVouchForALostDisk`, `HomesWhoseLeasePredatesARevocationDoNotVouchForALostDisk`.
