# A home that was revoked with a stolen office could not be enrolled again

**Found by** an independent, model-run test of the operator's tools (3 of 3 runs). `members` listed the home, and the manual's `join` failed with `the name is taken`.

**Cause.** The log held another valid certificate of that home, which did not depend on the stolen office: an earlier one, or another office's answer to its renewal.

**First fix, withdrawn.** Every revoked home got a renewal of such a certificate, since its key has that access anyway. Another such test showed that homes which 0.3.0 had revoked with a stolen office
returned at the upgrade, without a command. They may have been stolen with it.

**Fix.** A token for that name takes it if the home [is revoked with an office](bug_members_listed_a_revoked_home.md). That join revokes the other certificates.

**Test.** `EnrolmentTest.HomeOfAStolenOfficeStaysRevokedAndCanJoinAgain`.
