# The repair of lost revocations readmitted a stolen office's homes

**Found by** the independent, model-run test of membership. `ca publish` refused that file, with the exit
code that the manual says to expect.

**Cause.** It counted the revoked homes, and asked for the confirmation again.

**Fix.** An office that has lost its revocations, and is not ready, does not ask.

**Test.** `test_repair_restores_the_revocation_of_a_signing_office`.
