# The claims of a restarted signer used up a token

**Found by** the independent, model-run test of the operator's tools. A token with two uses enrolled one machine.

**Cause.** A signer was cut off just after it had stored two claims, and was restarted. Only its memory said that it had
handed out neither. A third machine got a use from the majority, and each orphaned claim then counted against the other.

**Fix.** A claim is now a ledger entry of its own kind, which is never handed out. A join that wins stores the plain
certificate at a majority, and reads again before it replies ([the rule](office_quorum.md)). A signer withdraws every claim of
its own that belongs to no join in progress. A withdrawal no longer replaces a certificate, so one from an old disk is harmless.
A refusal that rests on a claim is `unreachable`, not final. A claim that was lost in the crash no longer counts as a gap in the
use indexes.

| Earlier option | Why not |
|---|---|
| Withdraw at a graceful stop only | Covers no crash |
| Store which claims are pending | A rollback to that moment would withdraw a certificate that a machine holds |
| Take a repeated request as proof | It can be a replay |
| Let other offices ignore a dead signer's claims | It may have stored their certificates on its own disk, which brings the bug back |

**Cost.** A join takes five steps between offices instead of three, two of them writes. A crashed signer's claims hold their
uses until it runs again; their own machines can still join elsewhere. Offices of 0.2.0 store no claim, so the upgraded ones
must be a majority for a lost join to be withdrawn.

**Tests.** `OneOfTwoClaimsOfACrashedSignerGetsTheLastUse`, `RestartedSignerReleasesTheUseAndTheNameOfAnAbandonedJoin`,
`LostClaimBeforeAStoredOneSpendsNoUse`, and `CrashedSignerTest`, which crashes the signer at 20 moments. Without the fix one of
those enrolled 1 machine of 4.
