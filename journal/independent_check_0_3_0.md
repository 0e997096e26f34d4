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

## Early data, continuity, restored serving and Windows

A later check read the changes since c2b542a6 and ran real daemons of aa1c0516 to a7be12dc, on a machine with a load of about 90. It therefore judged safety, not time.
The scenarios are scripts outside the repository, except those that became tests.

| Finding | Found by | Outcome |
|---|---|---|
| A local user passes an `O_PATH` or write-only descriptor of a file that it cannot read. After a restart the daemon opens that file with its own rights, to serve the chunks that the user listed. A chunk can be one byte, and the group of the socket can search `state_dir`, so that reaches the node's key | Reading. The reproducer shows the opening, not the disclosure | 93361a6b. A record needs a readable descriptor of the very file at its path, and holds its change time |
| One damaged byte in `share-mounts/SHARE` fails the share for good. Since 08aff479 a mount point counts even if its directory is missing, and a damaged name always is | The campaign for commands, seed 9109, which never ended | a7be12dc. The record has a checksum |
| The record in `/dev/shm` was named by the spelling of `state_dir`. Two of three offices run under another path, and are both rolled back: they admit a revoked member, and give a name and a token's use again. With one such office, the log's incarnations prevent it | A matrix of rollbacks | 1d0474d9. The office's key names the record. A run under another user or in another container still leaves a stale one, within the [limit for rollbacks](../docs/internals/membership.md#what-remains-possible) |
| `test_office_is_ready_once_it_has_revoked_the_only_other` failed once. Continuity was the wrong guess: an office is ready before the log names it | CI. With syncs of 200 ms it fails 2 of 2 runs, at c2b542a6 too | The test waits for the log |
| A campaign crashed on a successful `ca invite` without output. The likely cause is an exit at the harness's timeout, which discarded the output | The log campaign | The harness keeps it |

The tests of the first three fail without their fixes. No checker is new; the matrix of rollbacks caught the third fault itself.

| Check | Size | Result |
|---|---|---|
| A scan is held by a lease while early data arrives. The source is edited, truncated, swapped or relinked, the staged file is altered, or a daemon or the command is killed. Also full disks, excluded files and symlinks that leave the tree | 40 cases of `get` and `put`, on two builds | Exit code 0 always gave one version. An error left no file |
| Writes that a thin volume loses, with and without early data, a disconnection and a restart | 12 | The disk had the right bytes after a remount. Each `get` reported "may not be durable" and was repeated; without the repetition, the two that were checked were right too |
| One or two of three offices are rolled back, with a record that is current, cleared, foreign, hard-linked or of another path | 10 | The finding above; nothing else became ready |
| The log campaign: 3 offices (seeds 9103 and 9113) and 5 (9105) | 55 rounds, 57 rollbacks, 59 reboots, 1,165 joins, 345 revocations | No violation. Neither had the histories of the crashed run and of an interrupted one with 4 offices (1,206 joins) |
| The campaign for releases, seed 9107 | 76 faults, 216 `get`s, 2,097 reads of mirrors | One `availability`: a `conflict` after 13.7 s. That fits a suspension of 12 s before the observation, which [replaces nothing](../docs/internals/transfer-rules.md) by design, but the history does not record suspensions |
| The campaign for commands, seed 9109, after the fix | 18 rounds, 64 faults, 1,031 `get`s, 350 `put`s, 109 revocations | No violation |
| Simulated meshes from seed 91000000, after sessions became deferred | 150, and 60 with `--anycast` | No violation; longest stall 1.5 s |
| Wine: names that fold together or to the reserved prefix, excluded paths in another case, a full disk, 60 resets during writes, a killed service, early data with escaping names | 24 cases | No escape, lost file, truncation or false clean end |

The re-encoded transaction records exist in no release, and the released partial data still opens.

### Changed tests

| Test | Judgement |
|---|---|
| `ARebootDoesNotWaitForAVoterThatFailedEarlier` | Weaker, with the product: of three offices, one down and two rebooted now wait for the third, where a dropped voter let them enrol. Restarts of processes have stricter new tests |
| `SessionsBeyondTheHandshakeBacklogAreDeferred…` | Stricter on completion. But a refusal may now take 10 s, and no test was found that reaches that limit |
| The checker's excuse for homes without a lease | It covers streams that open slightly earlier, but loses 300 ms of allowance and catches an early refusal |
| `ConstantDelayDetectorTest`, `OnlyTheStartOfAQueueShowsAStep` | Deleted with their code |
| The latency checker's seed | The original again |
| `DistantPullsMove…` | Five seeds instead of 16, but each must now meet the target |
| Relay variation, `PullsThatShareANarrowPath…`, `RequestsOnALink…`, the deep drop's seed 435 | As strict or stricter: no median, mean or expected failure |

Reading 84a04bb3, e3c7df89, 09da2d74, d0bd0def, c1274ef3, 4980522b, d4032b5c and ebbe4a63 found no fault.
Not covered: crowds of over 256 readers, real NTFS, power loss, and new scenarios for mirrors, whose changes were only read and run in the campaign.

## The repeat after the last fixes

A third reader checked b6726287, on six cores of a machine with a load of 40 to 120. The scenarios are scripts outside the repository.

| Finding | Evidence | State at b6726287 |
|---|---|---|
| 09ad7733 drops closed streams. Of two offices behind `SERVICE.any`, one is down. The other restarts with `max_streams = 20`, while a home at 2 Mbit/s closes 400 messages of 10 KB | 355 to 371 are logged as `not_delivered`, in 4 of 4 runs. c2b542a6 loses none in 3 runs, nor does this commit if the dead office lacks the service. By reading: after a local refusal the stream now waits for the dead office, and that timeout bypasses the retries of 60 s | Open, S7 |
| Since a7be12dc, a damaged mount record counts as absent, without a log line | If the disk is also unmounted, `get --delete` exits with 0 and empties its copy. An intact record gives an error | Open, T4 |
| A reproducer of closed streams across four graceful restarts lost 4 of 667 messages, and kept no log | 24 repetitions that kept the logs lost none of 42,498. A starved restart beyond the wait of 2.9 s would explain it, as would a late delivery | Unexplained |

| Check | Size | Result |
|---|---|---|
| Streams, seed 97101 | 240 faults, 36,577 streams | No violation; longest stall 2.3 s |
| Streams with `--anycast`, seed 97102 | 240 faults, 37,401 streams | No violation; longest stall 2.4 s |
| Commands, seed 97103 | 88 faults, 1,930 `get`s, 719 `put`s, 886 joins | No violation |
| The log with 3 offices, seed 97104 | 17 rounds, 13 rollbacks, 13 reboots, 486 joins | No violation |
| The log with 5 offices, seed 97106, cut short by a timeout of 290 s | 2,465 operations, 503 joins | No violation in its history; the final recovery did not run |
| Releases, seed 97105 | 100 faults, 239 `get`s, 2,846 reads of mirrors | No violation |
| Refused closed streams, while the other office is paused | 55 messages each | All arrive after 1 s and 2 s. After 4 s, 9 are lost and logged, as documented |
| Serving after a restart (93361a6b): a repeated `get`, an update, `touch`, an edit with its time restored, a FIFO, hard links | 6 | Every copy was right. Changed files are not opened. A backup by `cp -al` changes every change time, so nothing is served |
| Damaged mount records, with the disk mounted | 31 | All rebuilt |
| An office's state under a symlink, as a copy, and back at its first path (1d0474d9) | 3 | Only the first counts as continuous |
| Five other reproducers of closed streams | | They pass |
| Latency beside lookups in an `/etc/hosts` of 6 MB | 1,000 requests | A p99 of 1.24 round trips, and 1.30 with a small file |

Without `defer_sessions`, every path of bee5b757 and 93928cc0 is inactive, by reading: no rejection has a retry delay, and no handshake enters the new rate. An opener still obeys the delay of an office that has the option.
The tests of that code have the assertions, seeds and workloads of c2b542a6 again, and those of deferral are additional.
b74d4ffd keeps its assertion, and waits for a node whose progress nothing had ensured. It is as strict, except that the first node also gets that wait before its listener is checked.

The quick start, the example policy, the options in `--help` and the documented JSON keys match the program. The manual's `close()` promised delivery without its exception, which is corrected.
Not covered: `--tcp`, `--firewalls`, Windows and the packages.

Both findings were then addressed, without a further independent reading:

- A closed stream that waits for an office that is down now also keeps its retries at the one that refused it. The reproducer delivers 405 of 405 in two runs, and the paused offices of [anycast.md](anycast.md) lose 0 of 600.
- A damaged mount record now fails a share or mirror whose directory is empty or missing. An unmounted disk *inside* a share is still missed (T4). Failing on any damage would close that, but then
  the commands campaign, which expects these records to recover by themselves, must delete them in its repair.

A fourth reader checked those changes at 22760ff2. The mount records were right in 11 cases, and campaigns of 120 faults with `--anycast` (19,899 streams) and 65 with commands had no violation.
But pausing the restarted office for 1.5 s still dropped 227 to 314 of 405 closed messages in three of four runs, all logged. A retry forgot its refusal, so one poll without an available office ended the 60 s of retries.
It now keeps the refusal, and four runs delivered every message. That last change had no independent reading.

T4 is [closed](mirrors.md#two-that-remained). The 4 lost messages of 667 have a cause that gives the same picture: a restart that takes just over 2.9 s. With the start delayed by 2.5 s, two restarts lost 5 of 2,245 messages, each logged as `not_delivered`.
The contract allows that, but the limit exists for applications that await an error. A closed stream now waits for 60 s, and the same run lost 0 of 2,259. With a delay of 3.2 s the loss fell from 252 to 49:
a stream that opens over 3 s after the stop is sent to the old session, and is logged as `outcome_unknown`.
