# What an office must know before it answers

This extends [the readiness rule and the lease](membership_readiness.md). Independent, model-run tests of 0.3.0 found four ways in which an office admitted a member from old state.
In each, the office took the absence of information for proof: no newer revocation, no saved lease, no valid voter but itself, no answer from a seed.

## The policy

| Option | Verdict |
|---|---|
| Hold only the streams to the policy's services | A second barrier, in the gateway, and the lease would still be renewed under an old policy |
| Add the policy's rank to the revocations' digest | A digest has no order: an office with a *later* policy than its witness could not count it |
| **A comparison counts once the office has the peer's rank** | Chosen. The rank moved into the health, which a status, a synchronization and an attestation all carry |
| The same at homes | Their policy gives nobody access. An office needs about 15 s to send 64 KiB to 6,000 homes at 200 Mbit/s (computed), which exceeds their lease |

Having the policy is not enough: the daemon applies it from a timer, and the held streams were dispatched in the same turn as the fetch.
`ComparisonBarrier` therefore also holds comparisons until the timers have run after any change of the policy or the revocations.

## The lease

The start is now saved whenever it has moved by 1/64 of the duration: every 11 minutes by default. Saving each renewal would write every 4 s, and saving at the exit misses a crash.
Homes make an office ready only while its lease lasts. Otherwise it would be ready, enrol members and refuse streams at once.

## Revoked voters

A revocation is not ordered in the log, so "all valid voters" could be a quorum that is disjoint from a majority that had gone on.

| Option | Verdict |
|---|---|
| Wait only if a record of an unknown office is held | A flooded revocation arrives without records, so it stays a race |
| The CA lists its offices in each revocation | A new signed field. Released revocations and restored CAs lack it, and the revoked voters can still have committed a cancellation |
| Count a revocation that the administrator publishes at this office | `doctor` at a cut-off office advises exactly that |
| **A quorum holds at least half of the named voters, unless it is forced** | Chosen. It meets every majority. One of two still continues by itself |

The cost is one `force-ready` after two of three, or three of five, voters are lost together. The survivors may then really lack confirmed changes.

## Founding

The first attempt put a flag "has been ready" in each office's record. It passed the reproducer, but missed an only office, whose old record a home replaces in the first handshake.
It also cost a signature and a broadcast at each first start, which redrew every simulation: five marginal tests failed.

The second uses what records already show, and sends nothing: an office that another member reports and that has not answered, or a home with a token that the log lacks. The same predicate stops a founding and undoes one, by returning to the stored stage before it.
Counting every held record also blocked a new office that had itself met another new one, so the reported ones are saved apart.
Only the founding process undoes it. Otherwise any office that was started once and never reached the only one could stop that later.

An only office whose homes all come from `ca issue` still founds again. Its homes hold nothing that a first start cannot produce. They do return their revocations, groups and policy.

## Removals of a revoked signer

| Option | Verdict |
|---|---|
| Accept them from anyone | The sets converge, but a thief with one valid member could remove everyone from every group |
| The revocation lists the signer's removals | The CA does not know them, least of all when the only office is lost |
| A relayed home synchronizes with an office | Fails if its neighbours do not relay |
| **An office's attested digest confirms the removals that a neighbour offered** | Chosen, with no new message |
| **An office whose log began after the signer accepts them from homes** | Chosen. It cannot tell a removal from before the revocation from a later one: the key and every byte can be equal. The error denies access, and `group add` reverses it unless the version is the highest |

## Versions after a repair

| Option | Verdict |
|---|---|
| Every version is the Unix time | Clocks of several offices differ, so a delayed command could outrank a later one |
| Store every removal, known or not | A script that repeats removals would use up the 16,384 changes |
| **Versions start at the time of the repair, which is saved** | Chosen. Other meshes are unchanged |

## Measurements

Three offices on loopback, on four shared cores, in three runs that alternated with 0.3.0. The times include starting and polling the processes.

| Until ready | 0.3.0 | Now |
|---|---|---|
| First start of all | 2.05-2.08 s | 2.06-2.10 s |
| Restart of one | 0.08-0.09 s | 0.03-0.08 s |
| The same, after it missed a policy of 60 KB | 0.03-0.15 s | 0.09 s |

On a real network the last adds one request and the document's transfer.
