# Open: a 0.2.0 home rejects a renewal from another signer

**Found by** the independent, model-run review of the quorum rule.

**Symptom.** If its signer stays down and is not retired, a 0.2.0 home does not renew at an upgraded office. Renewal
starts at least 60 days before the expiry.

**Cause.** Such a renewal lists the former signer, so that [a stolen office's homes](bug_renewal_outlasts_stolen_office.md)
stay revocable. A 0.2.0 home accepts only claims that equal its own, apart from the expiry.

**Fix.** None. A certificate that it accepts cannot name the former signer.

| Option | Why not |
|---|---|
| Omit the list for a 0.2.0 requester | The requester states its own release, so a thief would say 0.2.0 |
| Revoke such homes one by one from the ledger, with their former signer | `ca revoke` would exit with 0 before those revocations exist, and a thief could sign a sibling certificate for any home to have it revoked |
| Omit the list, but renew for only a day at a time | A thief's home would outlast the revocation by that day |
| Omit the list if the root signed the same key | It covers no home that joined with a token, and revoking an office would no longer revoke every home that it renewed |

`ca retire` of the absent signer, or an upgrade of the home, ends it.

**Test.** `RenewalByAnotherSignerKeepsTheClaimsThatRelease020Compares`, expected to fail.
