# A stream to `SERVICE.any` was refused because of a false report

**Found by** the simulated campaign, in 1 of 500 fresh `--anycast` seeds: 13000469 at 88805ed.

**Symptom.** One of four offices had a low `max_streams`. A new stream got `overloaded`, although two offices were healthy.

**Cause.** The fourth office was cut off inbound. One late packet made it believe that it still received, so it reported
the healthy offices as down. The full office had been paused, and passed the reports on when it resumed, after the opener's
checks had disproved them. It then refused the stream. A refused stream waited for a health check only if the report was
over 1 s old, so it failed just before the next check passed.

**Fix.** A refused stream also waits for the check of any report that no failed check has confirmed, including the
100 ms between two checks. The monitors are unchanged, since no timeout can exclude false reports.

**Cost.** Just after an office has really failed, a refusal by all others comes later, by up to two round trips and
about 200 ms. That ends once the first check is overdue.

**Tests.** In `AnycastTest.RefusedStreamMovesToOfficeThatWasFalselyReported`, 6 of 10 streams failed without the fix. It
replaces the expected failure of the seed, whose events any change of timing alters. With this fix alone, the seed's
stream was accepted after 86 ms.
