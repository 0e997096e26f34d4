# Removing an office keeps what it confirmed

## Additions and the policy

Revoking an office must end what a thief could have signed, so it ends its group additions and its policy. For an office that is merely retired, the others signed
those again on a 5 s timer, until its revocation. `ca revoke` did not wait for that, and with two offices, of which one is gone, only the revocation restores the quorum.

| Option | Verdict |
|---|---|
| `ca revoke` refuses until the adoption is done | Never ends with two offices |
| A revocation leaves the signatures valid | The key of a discarded machine could add members to groups for ever |
| The revocation lists what stays | Its extensions hold 64 bytes |
| Adopt from every retired office, also after its revocation | A retirement covers earlier certificates of the name too. Retiring the replacement of a stolen office would revive the thief's additions |
| Adopt from every office that is revoked without `--revoke-homes` | A thief's additions would be kept if the administrator forgot the option |
| The revocation has a flag, `keeps_changes` | Chosen |

`ca revoke` sets the flag for a retired office unless `--revoke-homes` is given without [`--keep-changes`](bug_confirming_homes_ended_adoption.md). Adoption goes on while every revocation of that intermediate has it, and reads the log, which the
revoked office can no longer reach. Nodes keep applying its policy meanwhile. The command refuses an office that is not retired and has such changes. For a retired one it waits until
they are adopted, or for 6 s without progress, and then goes on only if that office is down.

**Cost.** If the office is down and the others have no quorum, its additions do not apply from the revocation until the adoption, and streams that need them end. A revocation from `--out` has the flag only
with `--keep-changes`.

## The vote

Of four voters, one is down and another is revoked. The two that remain are a majority of the valid voters, but not of the named ones.

The obvious rule, a majority of the valid voters if it is at least half of all, is unsafe. A and B commit an entry, knowing that D is revoked. A is rolled back. A, C and D, which has not heard of its
revocation, are three of four intact disks, and choose another entry. `AgreesIfOneOfFourIsRevokedAndAnotherIsRolledBack` finds this with one rollback, and finds no conflict with the present rule. Those three
cannot tell this state from a restart with B down, so no rule allows both.

So the quorum rule stays, and `ca revoke` first shows the signed revocation to the offices, which remove the voter while it can still vote. It does so for [every running voter](bug_consecutive_revocations_stopped_log.md), for at most
4 s and one more query. The first version asked the offices whether the majority needed that vote. They count a voter as up for seconds after it has stopped, so the process test failed in one of two runs. If the voter is down too, two of four are up, which was no quorum before the revocation either. Revoking both ends that.

## A revoked voter and a rollback

An independent, model-run test ran the model with both, and found a conflict with fewer than half of the voters rolled back. We found a smaller one.

| Voters | Execution |
|---|---|
| Four | C and D are revoked, and A and B commit as all valid voters. A is rolled back. A, C and D, which have not heard of the revocations, choose another entry |
| Three | A and B commit. A is rolled back and B is revoked. A and C, as all valid voters, choose another entry |

The last quorum of each cannot tell its state from a reboot with B down. So a safe rule must refuse one of the two quorums.

| Option | Verdict |
|---|---|
| No quorum of three unconfirmed voters of four | Joins stop after a power failure with one of four down. It leaves the case of three |
| All valid voters are a quorum only if forced, unless two are named | Makes the promise true as worded. But the operator whose voters are gone can only run `force-ready`, which forms the same quorum, so both executions remain, with one more command |
| Keep the rule, and correct the promise | Chosen. With any rollback, a revoked voter counts as rolled back until an entry removes it |

`ca revoke` removes a running voter first, which avoids both. The fork that remains heals as [any other](membership_log.md), but can give a name or a use of a token twice.
`FindsAConflictIfHalfOfTheVotersAreRolledBackOrRevoked` has both executions.

### No protocol avoids it

The proof assumes only that an office cannot tell a snapshot of its whole machine from a reboot, and two requirements:

1. Of three offices, two confirm a join while the third is cut off.
2. If one office is destroyed and revoked, the others resume joins in the end, also after one of them has rebooted.

A takes a snapshot, and C is cut off. By 1, A and B give a name to a machine, which stays off. B is destroyed, A starts from its snapshot, C returns, and B is revoked. A and C now hold, and will ever receive, exactly what
they would without that join and with a reboot of A. There 2 makes them give the name to the next machine that asks, so they do here. The quorum rule does not matter, because no copy of the first join is left.
Requiring `force-ready` too would change only the command, since the same one must end the harmless case. Giving up 1 stops joins whenever any voter is down, and giving up 2 stops them for good.

**The execution with four offices** needs two other requirements: two of four resume joins once the others are revoked, and three of four resume them after a reboot with no command, as 0.3.0 documents. A, C and D hold exactly what they would if
B were down and A had rebooted, so they give the name again. This one is a choice. A protocol could wait for B's revocation, and let that name the earlier ones, but joins would then stop after every power failure with one of four offices down.
We keep the rule. The entry of the first join also removes C and D, so A is half of the voters when it is rolled back, which no design survives if B is lost too.

An independent, model-run check confirmed the case of three, corrected that of four, and showed both on daemons. The manual has this among [what remains possible](../docs/internals/membership.md#what-remains-possible).
