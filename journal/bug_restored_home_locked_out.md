# A home restored from before its move was locked out

**Found by** the independent, model-run test of the operator's tools. It was revoked with the retired
office, and its name was taken.

**Cause.** Only the presented certificate was judged.

**Fix.** Such a home asks for a renewal, and gets its later certificate from the ledger.

**Test.** `test_moved_home_keeps_its_streams_and_survives_a_restore`.
