# An adoption in progress committed after the declaration of a theft

**Found by** an independent, model-run test of [the previous fix](bug_queued_adoption_outlasted_revocation.md). `ca revoke --revoke-homes` said that it ended an office's additions and policy. An office that
lacked the revocation then completed their adoption, and they applied again.

**Cause.** An adoption erased who had signed first, so only its timing could stop it. No timing can: a value that one voter has accepted may have been chosen.

| Option | Verdict, on paper except for the last |
|---|---|
| Voters that hold the revocation refuse the entry | Recovery must propose an accepted value again, so the log would stop |
| The log orders the revocation too | An adoption that was proposed first still wins |
| A second signature confirms the adoption | The same race, one step later |
| Every `--revoke-homes` ends all adoptions | 0.3.0 needs that option for any office with `--out`, and for homes that never return. Its procedures would lose confirmed changes |
| End the adoptions after the revocation's time | Depends on two clocks, and on how long an office pauses |
| **A revocation that ends any change also ends all adoptions from that office** | Built |

**Fix.** An adopted addition or policy names its former signer. If the offices report changes that still depend on the office, the command distributes a revocation with `ends_adoptions_since`. Every node then drops those adoptions,
in whichever order it gets the two. If no change depends on it, nothing is left to adopt, and the adoptions stay as before. The time in the extension spares those from an earlier office of the same name.
The CA cannot know that count with `--out`, so an office's file has both revocations, and `ca publish` chooses. A repeated `group add` or `policy apply` replaces an adoption by a change of its own.

**Cost.** Two signed formats and a version of the revocation's file, which 0.3.0 cannot read. If only some changes were adopted, all end, and the warning says so. With `--out`, the CA's directory records [only the plain revocation](bug_theft_file_ended_no_adoption.md).

**Tests.** `test_adoption_in_progress_ends_with_the_declaration_of_theft`, `test_revocation_that_ends_no_change_keeps_the_adoptions` and `AdoptionEndingTest`.
