# Offices that had never run blocked a new mesh

**Found by** the independent, model-run review of the quorum rule. It was a regression against 0.2.0.

**Symptom.** With five offices issued and only the first and the last started, nobody could join. If both started
together, neither became ready.

**Cause.** `ca issue` put the certificates of all earlier offices into a new office's ledger, from where they entered
every quorum.

**Fix.** They enter as reservations, which keep the name but count in no quorum. The first record of the office
replaces its reservation. An office votes only after a covering set has seen it, so every voter is counted. Until it
has voted, a new office still treats reserved offices as possible holders of revocations.

`ca issue` first wrote them into the ledger's own file, which an office that still ran 0.2.0 then called corrupt, as the
independent, model-run test of the operator's tools found. They now have a file of their own
(`IssuedOfficeStateHasOnlyValuesThatRelease020Reads`).

A signer of 0.2.0 ignores reservations and gave such a name away, as an independent, model-run review found. Its record
therefore turns them into plain certificates (`SignerOfRelease020TurnsReservationsIntoCertificates`). Those look like the
certificates of offices that have run, and count until they are revoked.

`ca issue` of 0.2.0 writes plain certificates. A daemon adds its own certificate before its first save, so a ledger without
that one is still the CA's, and its entries become reservations when it is loaded.

**Cost.** An office of 0.2.0 ignores reservations, so its ledger is compared again every 10 s while one exists.

**Still open** once a daemon of 0.2.0 has saved such a ledger or runs at a signer, or if 0.2.0 issued the office's name a second
time. Counting only offices with a record would end it, but records can be lost, and `ca revoke` then
[skips an office](bug_revocation_skips_office.md) that has run.

**Tests.** `test_offices_that_have_never_run_do_not_block_a_new_mesh` and `test_office_of_0_2_0_that_never_ran_is_not_awaited`.
`SignerOfRelease020TurnsReservationsIntoCertificates` ends with an expected failure; `UnstartedOfficeInALedgerThatRelease020SavedIsNotCounted`
is the other.
