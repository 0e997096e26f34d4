# One set of offices, one quorum rule

[The membership log](membership_log.md) has replaced this design of 0.2.1.

In 0.2.0 a quorum depended on the token, offices were counted from the records at hand, one intact peer
made an office a voter, and a refused certificate stayed in the ledger. This replaces the rules for
tokens in [Membership that fails closed](fail_closed_membership.md).

## The rule

- **Offices.** Every name with a valid office certificate in the ledger or a record, except
  [reservations](bug_unstarted_offices_blocked_new_mesh.md). A responder whose set
  differs returns its certificates, so a request counts every office that any voter knows.
- **Quorum.** More than half of them. There is no tie-breaker.
- **Voting.** After each start, an office first merges the ledgers of other intact offices that are at
  least half of all. Offices that report that they have never voted are left out of both numbers.
- **A join** reads a quorum, stores its claim at a quorum, and reads a quorum again. If no other machine holds
  the name and fewer than N others hold a use, it stores the plain certificate and repeats that check, among
  certificates only, before it hands it out.

## Why it suffices

**Concurrent joins.** Take any certificates that were handed out, and the one whose store finished last. Its
last read began when all were on a quorum. Quorums intersect, so it saw them all. They therefore
include no two machines with one name, and at most N for a token. A combined store and read would do for
names, but not for counts: of three claims, each may see only one other.

**No claim left behind.** The same argument holds for claims, so a join that loses stores no certificate. Its signer
withdraws the claim, [also after a crash](bug_orphaned_claims_used_up_token.md). A refusal is final only if it rests on
certificates. Among pending claims the lowest office ID keeps its own, so one wins.

**Lost disks.** An entry is on more than half of n offices. A restarting office merges at least half,
without itself. Of the other n - 1, fewer than half of n lack the entry, so it gets the entry before it
votes. A new office does the same, and its sources then know it, which keeps every entry on a majority of
the larger set. Removing one office leaves at least half, which still meets every majority.

## Limits

- A signer that crashes after storing a certificate cannot know whether it replied. The use stays with
  that machine's key.
- By the argument alone, a certificate that reached only unreachable offices before its signer crashed can return after its claim
  was withdrawn and its use given away. It then counts as a use, and its machine can be refused. No test has shown this.
- Revoking two offices at once can leave an entry on a minority, if its other holders are cut off. `ca revoke`
  exits with 1 then. Two undetected rollbacks at once, and `force-ready`, also void the argument.
- 0.2.0 hands out other offices' claims, so nothing is withdrawn while it runs at a signer. It also keeps
  its own quorum rule for the joins that it signs.

## Options that were not built

| Option | Reason |
|---|---|
| One tie-breaker for the mesh | Of two offices, one disk would hold a confirmed join |
| A lock or a leader with terms | Terms must survive lost disks, and a superseded claim looks like a takeover |
| Trusting a disk that is not a copy | A snapshot is no copy |

## Results

`RandomEnrolmentTest` runs 200 competing joins at 2 to 5 offices under random partitions, restarts, and
old or empty disks. In 400 seeds no name or use was given twice. Five seeds with two offices enrolled
almost nobody: one office had lost its disk and the other restarted, which needs `force-ready`. The test
applies that repair. CI runs 12 seeds.

With a planted quorum of exactly half, 3 of those 12 fail. With a planted vote after one comparison, none
does; only the directed test of that case catches it.
