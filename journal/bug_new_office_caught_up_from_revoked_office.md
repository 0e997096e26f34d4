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

The independent, model-run review of membership found two more ways. A third office that had never run caught up from the revoked one,
and then made the reissued one ready. Another office's word shows that a revocation is unpublished only while the offices that would
have stored it exist. So if any other office has been revoked or reissued since the signing, the new office waits for the
revocation itself. It also opened its own users' streams to the unresolved office, and no longer does.

Serving everybody but that office and its homes was rejected: the new office would renew leases and make other offices ready.

**Cost.** The administrator decides, with `ca publish` or `force-ready`, if every other office has an offline revocation. The same
holds at each new office after an office's revocation was signed but never published, and another office was then revoked.

**Tests.** `test_office_that_never_ran_does_not_hide_a_revocation`, `test_reissued_office_opens_no_stream_to_a_revoked_office`,
`test_reissued_office_does_not_catch_up_from_a_revoked_office`,
`test_force_ready_does_not_publish_the_revocation_of_an_office`.
