# A revocation that `ca publish` had refused took effect

**Found by** the independent, model-run test of the operator's tools. The next new office revoked that
office and its homes.

**Cause.** New offices got every revocation that the CA had signed.

**Fix.** The CA marks an office's offline revocation, and gives new offices neither it nor that
certificate. They learn which holds when they catch up.

**Cost.** The replacement of an only office under another name is not a first office: it needs
`--intermediate`, and the published file.

**Test.** `test_new_office_does_not_spread_an_unpublished_revocation`.
