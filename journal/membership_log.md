# One membership log with named voters

This replaces [the ledger and its quorum rule](office_quorum.md). The code is `src/core/member_log`.

## The problem

The ledger was a replicated set with a consensus protocol on top: five quorum phases per join, each sent to every
office. Its quorums were counted over the offices that a node had *seen running*. Two nodes could count different sets,
so quorums did not always intersect, and each case that a test found got one more rule. At 1761b07 the README listed 15 membership
issues, among them names given twice. A join also cost the signer a call to each of 40 offices per phase.

## The design

**State.** `LogState` is a pure function of the entries. It holds the voters and a `Registry` of certificates and invitations.
Revocations stay outside, as a flooded set, because they must work without a quorum. Whatever depends on a revocation or a clock is
judged by the signer and passed in, such as `ClaimName::replaces_before`.

**Two kinds of change.** An *operation* can be refused: it claims a name and a use of a token. A *fact*, such as a renewal or a cancellation,
cannot be contradicted, so facts merge in any order. Each office keeps those that are not yet committed in a durable outbox. That one
mechanism serves renewals without a quorum, certificates issued offline, the import of released ledgers, and the repair of a fork.

**Consensus.** Each entry is one instance of single-decree Paxos, among the voters that the entries before it name. There is no leader and
no heartbeat, so an idle mesh sends nothing. Offices hand their batches to the first voter that is up, which only avoids contention.
An entry is proposed only once its predecessor is chosen, so the voters can change arbitrarily in one step.

**Old disks.** A process cannot tell a rolled-back disk from an intact one, so it trusts neither. It is *confirmed* once the log
holds a random nonce that it drew. The next entry's instance did not exist before that, so no earlier process can have voted in it.
The only quorum rule is:

> a majority of confirmed voters, all voters that are not revoked, or three of four voters with intact disks.

Two quorums of the first kind share a process that remembers everything. A quorum of the second kind contains the whole of any other
quorum, so one member that was not rolled back suffices. Two triples of four share two voters. Safety therefore needs only that fewer than half of the voters are rolled back at once, where a voter counts until it has
been confirmed and has saved. That argument omits [revoked voters](office_removal.md#a-revoked-voter-and-a-rollback). If a majority *knows* that its disk is empty or a copy, the second kind is refused too. Ballots contain a random number, because a
proposer cannot remember those that it has used.

**Voters.** Up to five of the offices that have run. A voter that is revoked, retired or down for two minutes is replaced
if another office is up; otherwise one of five that is down is dropped. A revoked voter needs no vote of its own to be removed, so revoking the dead offices repairs a lost majority, and
fences them. `force-ready` makes the reachable voters count as confirmed, and still needs a majority.

**Genesis.** The CA's first office founds the log alone. After an upgrade, every office with an intact ledger derives the same genesis from it. A released join was on a majority of
the offices, so no name is given until half of them have imported their ledgers.

**Forks.** Outside the fault model, two logs can exist. Heads are totally ordered by epoch, index and hash, and every office adopts the
greatest. Whatever it knew that the winner lacks is then in its outbox, so a fork heals without a command and loses no member or cancellation.

**Storage.** One file holds the state, the vote and the outbox. Entries stay in memory only (4 MB), so the file does not grow with age. An office that is further behind gets a snapshot.

## Options

| Option | Verdict |
|---|---|
| One writer, and a command for failover | Smallest, but joins must continue by themselves with one of three offices down |
| Raft | Needs heartbeats, and assumes that terms and votes survive. Debian's `libraft` is unmaintained |
| An intact disk votes at once | Keeps joins going if one of three is down and another restarts. A file system snapshot then gives a name twice: the model check finds it, and so do 18 of 40 fault seeds |
| Confirm a voter once it has caught up from a peer | The peer may have missed the entry. The model check finds it |
| Quorums grow by one for an unconfirmed voter | The same for three voters. For five it continues with one down after a restart of the rest, but two rollbacks break it. We chose the right answer over availability |
| An unconfirmed voter counts if the confirmed ones are half | Would help four voters. Two voters that each restart between two quorums break it, by hand analysis. Four offices first used three voters instead; see [below](#a-restart-with-one-office-down) |
| Every office votes | No selection of voters, but 80 synchronous writes per join with 40 offices, and all 40 are needed after a power failure |
| `force-ready` makes its office the only voter | People run it to restore streams at a cut-off office, and both sides would then give names |
| Reads by a quorum, without an entry | Under a steady rollout a read always meets an undecided entry. An empty batch does the same with no further code |
| Exclude a voter whose certificate has expired | An office whose clock is two years ahead would exclude all others. Only a certificate that cannot be renewed counts |
| A majority's signatures on each entry | Offices are trusted until they are revoked, as before. Each certificate and invitation is verified by itself, so an office without an intermediate key cannot add a member |

## What no protocol can do

| Case | Proof | Behaviour |
|---|---|---|
| Go on when one of three voters is down and another reboots | A and B commit a join while C is cut off. B fails, and A restarts from a snapshot taken before the join. A and C now hold exactly what they would hold had there been no join and no snapshot | Joins wait for B, its revocation, or `force-ready` |
| Go on when five voters reboot and one stays down, and also commit with two down and survive two rollbacks | A, B and E commit a join while C and D are down. All stop; A and B restart from snapshots, C and D restart, E does not. The four hold what they would hold without the join | Joins wait for E, its revocation, or `force-ready` |
| Go on when one of two offices loses its disk and the other restarts | A revokes B while B is down, and then loses its disk. Both now hold what they would hold without that revocation | The log could continue, but neither office is ready until `force-ready` at the intact one |
| Detect a rollback of a majority, or of the only voter | Every copy of the entry is gone. `FindsAConflictIfHalfOfTheVotersAreRolledBack` shows it | A restored *file* is detected by its birth time. Otherwise the log forks, and heals if an office with the entry returns |
| Keep a token from taking a name that was issued offline | The mesh has received nothing that depends on the issue | The name is reserved once its certificate is published or has run |

The third row includes a voter that is rolled back to a time when it was the only one, and reaches no other office.

## Checks

`consensus_test.cc` runs the real `Vote`, `Round` and `Electorate` through every order of requests, lost responses and faults. It checks that no two values are chosen
for an entry, and that some execution with every fault makes progress.

| Voters | Proposals | Entries | Faults | States |
|---|---|---|---|---|
| 3 | 3 | 1 | None | 49,958 |
| 3 | 2 | 1 | Three restarts | 320,762 |
| 3 | 2 | 1 | A rollback to any earlier moment, and a restart | 197,168 |
| 3 | 2 | 1 | Two empty disks | 306,493 |
| 2 | 3 | 2 | A rollback | 71,217 |
| 3 | 2 | 1 | Two restarts; one proposer knows of a revocation | 74,124 |
| 3 | 3 | 2 | A rollback (disabled in CI: 6 s) | 1,672,412 |
| 5 | 2 | 1 | Two rollbacks (disabled in CI: 152 s) | 20,842,310 |

Each of seven variants without one rule yields a conflict: trusting a restarted voter, confirming by catching up, responding before the save, hiding a lost disk,
ignoring an accepted value, ignoring a promise, and reusing a ballot. The model omits changes of the voters, snapshots and the override.

`MemberLogFaultTest` covers the first two of those with whole `MemberLog`s: 450 competing joins at 2 to 7 offices, under crashes that lose unsynced saves, partitions, 20% loss, and old or empty disks.
In 3,000 seeds there was no fork, no lost join, and no name or use given twice, and every mesh recovered without a command. CI runs 20. Planted faults:

| Fault | Seeds of 40 that fail |
|---|---|
| A loaded disk counts as confirmed | 18 |
| Any majority is a quorum | 17 |
| A proposer ignores accepted values | 10 |

The bugs that these tests found were in liveness. `force-ready` did not reach an attempt that already held the voter's response, so phase 1 is now repeated while it lacks a quorum.
And an office that waited 2 s for a commit turned to the next voter, so slow disks caused competing coordinators. It now stays while its coordinator answers and the log advances, and a commit's own save waits for the next vote's.
Joins granted within the timeout, of 1,000 at 50 a second, with seven offices and a round trip of 300 ms:

| Mean time of a save | Before | After both changes |
|---|---|---|
| 20 ms | 1,000 | 1,000 |
| 250 ms | 475 | 1,000 |
| 500 ms | 414 | 888 |
| 1 s | 23 | 749 |

With 6,000 members the file has 1.5 MB, and an entry costs a voter 11 to 15 ms of CPU time on a loaded machine, mostly to encode and hash that file. An append-only file would remove this.

On real daemons, 42 rounds of `fault_injection.commands` (seed 5), with 21 old, empty or damaged disks, 818 joins and 297 revocations, violated no property.

## Cost

`routing/idle_studio` with `--start-spread 60`: 6,000 homes that were issued offline first run within a minute, and all 40 offices record each. One run each.

| | 0.2.1 | With the log |
|---|---|---|
| Log messages, all offices together | | 49 MB, and none after second 73 |
| Peak second of the busiest office, % of its uplink | 3.8 | 5.5 |
| Idle traffic of the busiest office, % of its uplink | 0.18 | 0.18 |
| CPU time of the simulation | 370 s | 425 s |

With 40 offices and a signer's uplink of 10 Mbit/s, 20 concurrent joins no longer raise the median time of a request by half, as they did with the ledger.
Forty real offices on three cores, started in random order, were all current 1.1 s after the last start, and 1.4 s after a restart of all. Of 320 joins with a token of 300 uses, 64 at a time, exactly 300 succeeded, in 4.7 s.

The log has 2,800 lines. With it the sources grew by about 1,000 lines, although we had expected them to shrink: the estimate assumed one writer and a manual failover.

## A restart with one office down

After a restart of the whole mesh, joins waited for every voter, where 0.2.1 needed 3 of 4 or 4 of 5 offices. Two changes shorten that list of cases without a weaker rule:

- **Four offices have four voters.** A commit on W of N voters and a recovery from R of them survive F rollbacks if W + R - N > F. Three voters gave F = 1 with R = 3, all of them. Four give the same F with W = R = 3.
- **A voter that is down for two minutes is dropped even without a spare.** An office that failed yesterday then does not block today's restart. This also covers one of three down and a later restart of another.
  It costs one rare case: if the dropped office returns only after one of the last two has failed, that one must return or be revoked, where `force-ready` used to suffice, or no command if the dropped one had kept running. Five offices that have dropped one also survive only one rollback, not two.

What remains is an office that fails together with the restart, in a mesh of three, or of five or more if it votes. With N = 5, W = 3 and F = 2, R must be 5. R = 4 would need W = 4, which stops joins with two offices down, or F = 1, which is a wrong answer in
a case that the log survives today. We kept the right answer. With 0.2.1's rule, any four of five intact disks, `AgreesIfTwoOfFiveAreRolledBack` finds two values for one entry in 7 s.

The model check passes for four voters with a rollback (199,211 states), with three restarts as well (53.5 million), and with two empty disks and a restart (57.5 million). It finds the conflict with two rollbacks. 1,200 fault seeds with three, four and five offices had no fork and no lost join.

The new voter count redrew the test with slow disks, which then failed. It had passed by chance: of 30 variations, 10 lost joins before the change and 11 after. A trace showed two causes.

| | Variations of 30 that lose joins | Worst, of 1,000 |
|---|---|---|
| Before | 11 | 866 |
| An expired request no longer replaces the batch. Each replacement had a new nonce, so an office whose outcomes took over a second never recognized one again | 11 | 981 |
| A late retransmission of an office's previous batch no longer displaces its new one at the coordinator | 0 | 1,000 |

## One of three down, again

Two cases still stopped joins with two of three offices up. (a) All daemons restart and one stays down; 0.2.1 waited too. (b) C is dropped, B fails, and then C returns; 0.2.1 went on if C had kept running.

**A process can tell a rollback after all, if its machine has not rebooted.** The proofs above assume that a restarted process has only its disk. The daemon now also writes the digests of its log and its
revocations to a file in `/dev/shm`, after the save and before the save is confirmed to anyone. If both match at a start, the process inherits its predecessor's *incarnation*, the nonce that confirms it, and the
restart is a pause as far as Paxos is concerned. The model check therefore applies unchanged. Three details:

- A mismatch clears the record and draws a new incarnation, so a second restart cannot launder an old disk.
- The log's state holds each office's *latest* incarnation. A flag on the disk would be simpler, but an office that has meanwhile run on another machine would return to its first one as confirmed, and a snapshot would hide that.
- Two of three offices were not even ready, so readiness got the same rule: a majority that includes the office itself suffices if all of it is continuous. It intersects every majority in a disk that has forgotten nothing.
  A revocation that only the third office has is missed until that returns, as it is if the two had never stopped; `ca revoke` has exited with 1 for it.

**Three and four offices no longer drop a voter**, because the drop and (b) exclude each other. Let C be away, and suppose that both of these work: A and B go on after A reboots, and A and C go on after B is cut off
and C returns. Run the second, and commit a join. Then C fails, B returns, and A reboots from a snapshot taken before the join. A and B hold what they hold in the first case, and give the name again, after one rollback.

| Three offices, C is down | 0.2.1 | With the drop | Now |
|---|---|---|---|
| The daemons of A, B or both restart | Waits | Goes on if C failed 2 minutes earlier | Goes on |
| B fails, and C returns from a partition | Goes on | Waits, and `force-ready` does not help | Goes on |
| B fails, and C's daemon starts | Waits | The same | Goes on |
| B fails, and C boots | Waits | The same | Waits for B, its revocation or `force-ready` |
| A, B or both reboot | Waits | Goes on if C failed 2 minutes earlier | Waits for C, its revocation or `force-ready` |

The last two rows are the first proof of the table above. A mark of a clean shutdown does not help: stop all three, start A and C, commit a join, roll A back to its stopped state, and start A and B.

Only the voters had timed each other's failures. The redrawn test showed that an office that had just become a voter started those 2 minutes again, so now every office times them.

1,000 fault seeds in which three of four restarts keep the record had no fork, no lost join and no name given twice. A planted fault, inheriting the incarnation without the record, fails three unit tests and 3 of 20 fault seeds. The first version drew the incarnation by itself. That
redrew every simulation and failed six tests by chance, so it is now the nonce of the first batch.

## Joins that share an entry

0.2.1 had a test that 20 concurrent joins cost a signer of 24 offices less than half as much each as a single one. With the log it failed, and was weakened to compare with another mesh.
A second, model-run review measured the cause: in that mesh the voters share a city, so each join was committed before the next arrived, and had an entry of its own. That is a real cost, because
every entry makes each voter write its whole file. With more than one voter, an office now starts a batch no sooner than 200 ms after its last one with an operation, and the original assertion is back.

| Offices | Bytes for a single join | For each of 20, before | After |
|---|---|---|---|
| 8 | 8,491 | 4,113 | 2,248 |
| 16 | 8,836 | 2,414 | 2,199 |
| 24 | 3,979 | 7,745 | 1,243 |
| 40 | 8,393 | 9,188 | 2,054 |

## Not built

- Homes hold no signed head. One that did could expose a rollback of the only voter, but only while no later entry has hidden it.
- An office that neither votes nor submits learns of an entry from its status messages, one every 4 s. A [policy](policy.md) is announced at once.
