# A revocation that was never published took effect

**Found by** the independent, model-run tests of the operator's tools: first for an office, whose revocation
`ca publish` had refused, and then for a home. The next new office revoked them.

**Cause.** New offices got every revocation that the CA had signed. The first fix marked only an office's.

**Fix.** The CA marks every offline revocation, and a new office stores those apart and does not distribute
them. It discards them once it has caught up from other offices, which know the published ones. Simply
withholding a home's would have admitted a revoked home at the replacement of an only office, as
[it did for an office](bug_new_office_caught_up_from_revoked_office.md).

**Cost.** An office that becomes ready without another office cannot learn which were published. It applies
all but those of valid offices, so an unpublished one still takes effect there. This stays open: the surviving disks can be the
same in both cases, and the other choice admits a revoked home: a build that did not apply them failed
`test_replacement_of_the_only_office_keeps_a_home_revoked[paris]`. The expected failures are
`test_replacement_of_the_only_office_ignores_an_unpublished_revocation` and `test_further_office_ignores_an_unpublished_revocation`.

**Tests.** `test_new_office_does_not_spread_an_unpublished_revocation`,
`test_new_office_does_not_spread_an_unpublished_revocation_of_a_home`, and for the opposite mistake
`test_replacement_of_the_only_office_keeps_a_home_revoked`.
