# An independent check of 0.3.0

Release 0.3.0 replaces the enrolment ledger with a replicated log, and changes routing and the streams' deadlines. A model that wrote none of
that code read it, and checked what clients send and get back against the [guarantees](../docs/internals/guarantees.md). The first pass ran on 02eb124
and later commits, and the last on 0e75142. The baseline is the binary of 0.2.1. Transfers have [their own check](transfer_check.md).

## Membership

A script ran 1 to 7 real offices in a network namespace, through the command line only. Concurrent clients invited, joined with colliding names
and shared tokens, cancelled, revoked, changed groups, and ran revoked members with `force-ready`. Each round killed, paused or partitioned
up to all offices. A minority lost its disk, got a copy of an old one, or had its ext4 image rolled back, which the daemon cannot detect. Some rounds
revoked and replaced an office, and four runs lost 10% of all packets. The script is not in the repository.

It required that no name is given twice, no token exceeds its uses or outlasts a cancellation, every office lists every confirmed join, and no revoked
member is admitted. Streams to a healthy office and joins beside a failed minority had to succeed, and each round had to end without `force-ready`.
Duplicated joins that were planted in a record were reported; the other properties had no planted fault.

| Pass | Runs | Rounds | Faults (rollbacks) | Joins confirmed, of tried | Revocations | Attempts by revoked members | Violations |
|---|---|---|---|---|---|---|---|
| Before the fix below | 21 | 528 | 1,011 (120) | 6,270 of 17,228 | 1,752 | 13,700 | 1 mesh that did not recover |
| 0e75142 | 5 | 112 | 199 (29) | 1,417 of 4,297 | 375 | 2,203 | 0 |

Four further reports were the script's errors: it probed an office that had just been revoked, and read a non-voter's list 2 s after a join.

Twelve meshes that 0.2.1 had made, of 1 to 7 offices, were upgraded in each pass: rolling, after a stop or a kill, and with offices that were down or had never run.
All kept their tokens, uses, cancellations, names and revocations, as did one with 600 members. Both releases name the other's protocol version in their logs and
in `doctor`, and the `join` of 0.2.1 does too. The setup without further steps worked in 18 of 24 start orders and subsets. In the other six the CA's
first office never ran, which 0.2.1 needs too.

| Finding | Found by | Outcome |
|---|---|---|
| All three offices restart, one with an empty disk: the mesh refuses streams for good, where 0.2.1 recovers in 2 s. The empty office had its witnesses, but no set of offices to count them in | One random round | Fixed. A matrix of 28 such restarts differed from 0.2.1 in 5 cases, and now in none |
| The first office, reinstalled from what `ca issue` wrote while the others are down, admits revoked members and gives names again. So does 0.2.1 | Reading | It equals a first start. The manual has the limit and the remedy |
| After a restart of 3 of 4 or 4 of 5 offices, joins wait for the missing voter. 0.2.1 enrolled | Comparison | By design, and documented |
| The upgrade step promised streams with a majority of the voters. They need 3 of 3, or 4 of 5 | An upgrade | Corrected |
| Misleading errors: no voter left, an awaited first office, a seed of another version | Scenarios | Reworded |

The stuck mesh also lacked its last confirmed token, whose entry had been accepted but not yet saved as committed. After the fix, 18 of 18 joins survived
an immediate kill of all offices with one lost disk.

Random rounds were a poor way to find that regression, because it needs every office down at once. Enumerating restarts beside the previous release
takes 35 s, and should have come first.

## Streams

| Campaign | 0.3.0 | 0.2.1, same seeds |
|---|---|---|
| Real daemons, three runs, one with `--anycast`: 480 faults, 77,090 streams | No violation; longest stall 2.2 s | Not run |
| 870 simulated meshes from seed 31000000, at 02eb124 | A stall of 3.06 s, and a needless `unreachable` | None |
| 2,500 from 32000000, at 5952414 | One mesh with four false `overloaded` | Two needless `unreachable`, one late error |
| 1,000 from 33000000, at 0e75142 | One late error, and one session that did not return to its best route | One needless `unreachable`, two late errors |

P1 and P3 held everywhere. Five failing meshes against six show no difference. Only 0.3.0 missed `best_route`, once in 850 `--outages` meshes, and its cause is open.
The checker's own tests and planted faults pass. Fifteen streams across outages of 40 to 70 s on real daemons survived or were reset as [documented](../docs/internals/streams.md#timeouts).

## Gateway and status

- Of 1,400 curl requests through the proxy, with all framings, early responses, server crashes and 24 daemon restarts, none succeeded with a truncated response.
- The access log had one line for each of 600 and of 7,000 streams, across a rotation. Names that appeared or moved were found within 15 s, beside 100 that never resolve.
- Under a UDP policer, `status` blamed the application in 0 of 84 samples, and 0.2.1 in 29. The office named a bottleneck beyond a relay in 28 of 28, and 0.2.1 in none.

## Changed tests

To see whether a relaxed test hides a regression, its form of 0.2.1 ran against both trees, with the scenario's seed shifted.

| Test | Failures in 30 seeds, 0.2.1 | At 6f4e0a6 |
|---|---|---|
| `DistantPullsMove…` | 27 | 26 |
| `OwnersBulkTakesTheLinkBack…`, five cases | 9 | 9 |
| `SixfoldOverload…`, two cases | 11 | 1 |
| `PushDoesNotTake…` | 5 | 6 |
| `RepliesFindTheRate…` | 4 | 3 |
| `HeadroomKeeps…` | 1 | 1 |
| `OfficeLoadTest/360` | 0 | 0 |
| `RequestsReturnToARelay…` | 0 | 1 |

The last had been relaxed to one seed of three, because a quarter of the seeds failed "before the change too". That baseline was an unreleased commit: 0.2.1 fails
none of 90. The regression was gone by a5606a1, and the test requires every seed again. Compare with the release, not with the branch point.
`BufferOfOnePacket…` now allows one slow seed of nine. Of 64 seeds, two miss its latency limit (2.19 against 2.1), and none in 0.2.1; two miss its goodput in both.
`SharedPolicer…` and `UnrelatedSenders…` fail 0 and 1 of 12 seeds in both trees.
Six tests that had been deleted with the ledger covered code that remains: a home's access to the log, and the count of an office's homes. They have been ported.

## Not covered

Membership ran on loopback, without delay, wrong clocks, power loss or more than seven offices. The 12-hour lease, the 11-minute idle timeout, and P4 and P5
on real daemons were not run. No member was hostile.
