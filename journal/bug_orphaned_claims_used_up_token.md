# The claims of a restarted signer used up a token

**Found by** the independent, model-run test of the operator's tools. A token with two uses enrolled one machine.

**Cause.** A signer was cut off just after it had stored two claims, and was restarted. Only its memory said that it had
handed out neither. A third machine got a use from the majority, and each orphaned claim then counted against the other.

**Fix.** A graceful stop withdraws the pending claims.

**Still open** after a crash. Either claim may have been handed out, so neither can be withdrawn or granted. Storing
which claims are pending was rejected: a rollback to that moment would withdraw a certificate that a machine holds, and
give its use twice. A repeated request proves nothing either, because it can be a replay. A second majority write before
each reply would decide it, and was not attempted. A new token enrols the machines under their reserved names.

**Tests.** `test_graceful_stop_withdraws_the_claim_of_a_join_in_progress`; `OneOfTwoClaimsOfACrashedSignerGetsTheLastUse`
is expected to fail.
