# A repeated `ca revoke` erased the declaration of a theft

**Found by** an independent, model-run test. The repetition replaced `CA/revoked/NAME` by a revocation with `keeps_changes`. An office that was repaired from that directory adopted the thief's changes.

**Cause.** The flag ignored the earlier revocation, and the directory held one file for a name.

**Fix.** `ca revoke` sets no `keeps_changes` for a certificate that a recorded revocation without it covers. If the name was issued again meanwhile, the earlier revocation stays in a file of its own.

**Cost.** A file from `--out --revoke-homes` counts even if it was never published, because the CA cannot know that.

**Tests.** `test_declaration_of_theft_ends_a_queued_adoption_and_is_final`, `RevocationThatEndsChangesStaysRecordedAfterTheNameIsReused`.
