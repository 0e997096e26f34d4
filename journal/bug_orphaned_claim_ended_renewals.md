# The claim of a crashed signer ended an expired home's renewals

**Found by** a model-run reading of the renewal rule.

**Symptom.** A token with `--name` began to take over an expired name, and its signer crashed. Until that signer ran again, the
earlier holder was told that the name belonged to another machine, although no other had a certificate.

**Cause.** The rule counted claims, which are never handed out.

**Fix.** It ignores them. A renewal that the join sees makes the name taken. One that it misses is covered by the
[takeover's revocation](bug_expired_name_renewed_after_takeover.md).

**Cost.** None.

**Test.** `ClaimOfACrashedSignerDoesNotEndRenewals`.
