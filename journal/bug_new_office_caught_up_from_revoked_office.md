# A reissued office caught up from a revoked office

**Found by** the independent, model-run test of the operator's tools; a regression from 0.2.0. rome was revoked
with `--out` and `ca publish`. london, the only other office, lost its disk and was issued again. When rome was
switched on, london became ready from it, and served it and its homes.

**Cause.** [The fix for unpublished revocations](bug_unpublished_revocation_spreads.md) gave new offices nothing
about an office that was revoked offline, and assumed that they would catch up from another.

**Fix.** A new office gets the offline revocations in `offline_revocations.state`. Until one is among its real
revocations, it ignores comparisons with the office that it names, and with all homes, whose lease may come from that
office. That office's certificate is reserved, so the new one is not ready alone either. The health names it. The
office counts as new until the outcome is on disk. It gets an intermediate key by default if it would be the
first with all revocations published.

Rejected: applying the revocations if no other office is left. The CA's directory and rome's answers are the same
whether the file was published or not, and in the second case that revokes rome's homes for good.

**Cost.** If every other office has an offline revocation, the administrator decides, with `ca publish` and
`force-ready`.

**Still open**, as the independent, model-run review of membership found: a third office that has never run can catch up
from the revoked one, and then make the reissued one ready. That one now applies the offline revocations of homes. It cannot
apply the office's, for the reason above.

**Tests.** `test_office_that_never_ran_does_not_hide_a_revocation`, whose case of an office is expected to fail,
`test_reissued_office_does_not_catch_up_from_a_revoked_office`,
`test_force_ready_does_not_publish_the_revocation_of_an_office`.
