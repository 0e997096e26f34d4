# The repair of lost revocations readmitted a stolen office's homes

**Found by** the independent, model-run test of membership. `ca publish` refused that file, with the exit
code that the manual says to expect.

**Cause.** It counted the revoked homes, and asked for the confirmation again.

**Fix.** An office that has lost its revocations, and is not ready, does not ask.

The independent, model-run test of the operator's tools found the same at an office that was restored from the directory that
`ca issue` wrote, and so counts as new. That one does not ask for a file in `CA/revoked` that was not signed with `--out`, and the
manual's loop now passes `--revoke-homes`. Each file also took 6.1 s while the restored ledger listed
an office that was gone. An office that waits for the repair now sends a revocation only to those with a link.

Never asking at a new office was tried first. It revoked a running office's homes unconfirmed, as the independent, model-run review of
membership found (`test_publication_at_a_new_office_needs_the_confirmation`).

**Tests.** `test_repair_restores_the_revocation_of_a_signing_office`, `test_repair_revokes_an_office_after_a_restore_of_the_issued_directory`.
