# A home kept its lease although it lacked a revocation

**Found by** the independent, model-run review of the lease, as two leads.

**Symptom.** A home served a member more than 10 s after `ca revoke` had exited with 0.

| Cause | Fix | Test |
|---|---|---|
| A confirmed link stayed confirmed when its office announced another digest. The fetch needs a session, which can fail or wait 15 s behind another | The mismatch drops every confirmation, and leaves 5 s to fetch | `LeaseEndsWhileAnAnnouncedRevocationCannotBeFetched` |
| An office of 0.2.0 announces a revocation for about 4.5 s. A longer outage could leave the link up, and the next poll was up to 30 s away | A link to such an office is never confirmed, so only a comparison renews the lease | `LinkToAnOfficeOfRelease020DoesNotExtendTheLease` |

An outage from the home to the office alone was suspected too, and hides nothing (`HomeThatItsOfficeDoesNotHearMissesNoRevocation`).

**Cost.** While all of its offices run 0.2.0, a home asks them every 5 s instead of every 20 s.
