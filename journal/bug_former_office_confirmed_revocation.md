# A revoked or expired office confirmed a revocation

**Found by** the independent, model-run test of the operator's tools. `ca revoke` exited with 0 on the former only office, and its
replacement went on serving that member.

**Cause.** That office knew no other, and counted itself without checking its own certificate.

**Fix.** A node that is no member confirms no revocation, cancellation or reservation.

**Cost.** None.

**Test.** `test_revoked_only_office_confirms_nothing`.
