# Replacing a dead office revoked its homes without a confirmation

**Found by** the independent, model-run test of the operator's tools.

**Cause.** The ledger from `ca issue` counts as intact, but lists no home that has joined. A new office therefore reported a complete
count of 0, also after `force-ready`.

**Fix.** A new office does not vouch for the count. If its ledger is new or lost, `force-ready` records the other offices in
`forced_ledger.state`, and their counts stay unknown there until the ledger has been compared with theirs.

**Cost.** Such an office needs `--revoke-homes` even for an office that has never run.

The independent, model-run review of membership found that the first version missed an office whose certificate from the CA had expired. It also
refused for good after one of two offices was replaced, so a new office now vouches once it has merged a voter's ledger
(`test_dead_office_is_revoked_after_its_replacement_has_caught_up`). And it kept a forced office from reserving the replaced name.

**Still open.** Further offices that catch up from a forced one trust it, as `force-ready` declares. Once they are half of all offices, their count is
taken as complete. Passing the list on needs a protocol extension, which was not attempted.
`test_office_that_caught_up_from_a_forced_one_does_not_know_the_number_of_homes` is expected to fail.

**Test.** `test_office_that_never_met_a_signer_does_not_know_its_number_of_homes`.
