# `ca revoke` of a lost office revoked a home that only this office had renewed

**Found by** an independent, model-run test. An office renewed a home while it was cut off, and was then lost. The others counted no dependent home, so `ca revoke` succeeded after `ca retire`, and the home had to be enrolled again.

**Cause.** The home's only certificate depended on that office. The others gave such a home an earlier certificate of its own only if their log held one that had not expired.

| Option | Verdict, on paper except for the last |
|---|---|
| Ask for `--keep-changes` whenever a retired office does not answer | The home is still lost, and 0.3.0's procedure for a dead office needs a new option |
| Commit every renewal before the reply | With two offices, of which one is lost, no home could move |
| The renewal carries the root's signature | An extension holds 64 bytes |
| **Renew the earlier certificate, and make sure that the log has one** | Built |

**Fix.** A home whose certificate is revoked with a retired signer gets a renewal of its latest unrevoked certificate in the log, by the usual rules. The homes of a [stolen office](bug_retirement_readmitted_revoked_home.md) get none. An office enrols homes through the log, so only a certificate
from `ca issue` can be missing there. An office now commits that one before it renews it. The warning is gone.

**Cost.** A home that has never run, and whose certificate is already due, is renewed only while the log has a quorum.

**Tests.** `test_home_that_a_retired_office_renewed_alone_stays_a_member` and `test_first_renewal_of_a_home_that_the_log_lacks_waits_for_a_quorum`. They replace the expected failure, whose setup is now impossible.
`test_revocation_needs_confirmation_if_a_lost_office_may_have_renewed_a_home` publishes its home's certificate first, for the same reason.
