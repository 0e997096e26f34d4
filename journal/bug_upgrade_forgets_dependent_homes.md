# After an upgrade from 0.1.0, `ca revoke OFFICE` missed homes

**Found by** the independent, model-run test of the operator's tools. Homes that had been off since were
revoked without a warning.

**Cause.** 0.1.0 saved 128 records, but the converted ledger counted as intact.

**Fix.** With 128 saved records it does not. A ledger that 0.2.0 has already converted cannot be told
from a complete one.

**Cost.** Such a mesh enrols nobody until `force-ready`, which should wait until every member has
connected.

**Test.** `test_office_of_0_1_0_with_128_saved_records_does_not_trust_its_count_of_homes`.
