# Replacing a dead office revoked its homes without a confirmation

**Found by** the independent, model-run test of the operator's tools.

**Cause.** The ledger from `ca issue` counts as intact, but lists no home that has joined. A new office therefore reported a complete
count of 0, also after `force-ready`.

**Fix.** A new office does not vouch for the count. If its ledger is new or lost, `force-ready` records the other offices in
`forced_ledger.state`, and their counts stay unknown there until the ledger has been compared with theirs.

**Cost.** Such an office needs `--revoke-homes` even for an office that has never run.

**Limit.** Further offices that catch up from a forced one trust it, as `force-ready` declares. Once they are half of all offices, their count is
taken as complete.

**Test.** `test_office_that_never_met_a_signer_does_not_know_its_number_of_homes`.
