# A home without a lease reported `ok`

**Found by** the independent, model-run review of the quorum rule.

**Symptom.** Ten seconds after the last office failed, a home's streams to other homes failed with "service did not
become available", while its health and `doctor` reported nothing.

**Cause.** Only the refusal of incoming streams looked at the lease.

**Fix.** The health, `doctor`, the log and the opener's error name the lease.

The refusal stays. A home cannot tell offices that are down from offices that have stored a revocation behind a
partition, and R1 ranks the right answer above availability. The routing page had promised that streams flow with all
other offices down; that holds for streams to a running office, and for open streams.

**Test.** `test_home_without_an_office_says_why_it_refuses_other_homes`.
