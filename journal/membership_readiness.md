# One readiness rule and one lease

The code is `CatchUpMonitor` and `OfficeLease` in `src/core/directory`. [The log](membership_log.md) decides names and tokens. This page is
about who may admit a member, which depends only on revocations. [catching_up.md](catching_up.md) later added the policy, and changed the saved lease and the founding.

## The problem

At 1761b07, `CatchUpMonitor` judged both the revocations and the ledger, with 13 private predicates, a stored state of six values, a digest
of the seeds, and the number of offices that each peer reported. Most of that tried to infer which offices exist. Even so, an office that was cut off
admitted a revoked member without a time limit, and its health was still `ok` after 900 s.

## The design

**Readiness.** The log names the offices, so the inference goes. A node is ready once it has compared its revocations with a ready office, with three ready
homes, or with half of the named offices, other than itself and with intact disks. The names are copied to `office.state`, so a damaged log stops joins
but no streams. Whether the log may vote is no longer part of readiness.

**Founding.** A new office stores the offices that its CA issued before it, and founds a mesh once all of them are revoked. A restored CA may lack one, so such an office first fetches
the offices' records from the homes that it meets, and waits for any office older than itself. Without that, it founded a second log beside running homes.

**The lease.** A home's lease is unchanged. An office now has one too: the time since a majority of the offices last had no further revocation. It needs no
new message. The status that an office exchanges with a random other every 4 s carries the lease's age, and the receiver takes it over, plus 2 s, so that a circle
of offices cannot keep one alive. From an age of 20 s an office asks all others, and from 27 s also through its neighbours, with the signed attestations that homes use. With up to three offices, a healthy
mesh does not reach those ages. At 45 s the office reports itself and stores the lease's start, so that a restart cannot extend it.

## The duration of an office's lease

An office cannot tell "the others are down" from "I am cut off, and they have revoked someone". The duration trades the two cases:

- Failure of one of two offices is common: a reboot takes minutes, and a power or carrier outage hours. When the survivor's lease ends, every artist stops.
- A partition that hides a revocation is rare. Revocations are flooded through homes too, so *no* member may reach both sides. `ca revoke` then exits with 1 and names the office,
  so the administrator knows, and can stop that office by other means.

| Default | Verdict |
|---|---|
| 10 s, as for homes | Any reboot of one of two offices stops the studio |
| 1 hour | An outage at night stops the studio before anyone has read the alarm |
| **12 hours** | Lasts until someone is awake to restart or revoke the other office, or to run `force-ready`. A dismissed member's access ends within a day even if nobody acts |
| None, with only an alarm | Unbounded access |
| The first office keeps its lease in a tie | Then that office is unbounded when it is the one cut off |

`max_isolation_s` changes it. `force-ready` starts one more lease, and does not switch it off.

## Other options

| Option | Verdict |
|---|---|
| Count the log's voters instead of all offices | Built first. If three of five voters fail together, the log cannot replace them, and the other 37 offices stop after 12 hours and cannot restart together. `MajorityOfTheOfficesServesAndRestartsWithoutTheVoters` fails |
| Count the restarted office's own intact disk, so that two of three can restart alone | Two snapshots then admit a revoked member (`TwoOldDisksOfThreeDoNotMakeEachOtherReady`). It counts only if it is [provably current](membership_log.md#one-of-three-down-again) |
| Let the intact one of two offices vouch for one with a lost disk | The intact one may be the office whose revocation was on the lost disk. Not built |
| Let homes renew an office's lease | The revoked home would keep it alive. Homes only forward signed attestations |
| Renewals through a quorum | With two offices, the homes of a retired office that is down could never move. A renewal gives no name, so it is recorded afterwards |
| Delete the detection of copies | The only office would admit revoked members and honour spent tokens after a restore from a file backup, which 0.2.1 prevents. It stays, as one input: whether the disk is intact |
| Never wait for a renewable office that has expired, or always | Always: `ca retire` of an expired office exits with 1. Never: a forced office forgets predecessors that may have renewed. An office is awaited past its expiry only if it has never written to the log |
| Drop the rule for offline revocations of offices | Tried. A replacement office then caught up, through a third, from a stolen one whose revocation only the dead office had stored. It is back, without its comparison of times |

Deleted: the reported office counts, the digest of the seeds, `forced_ledger.state`, the copies that allowed a return to 0.2.0, and the daemon call that asked which of 0.2.0's revocations were
published. All of those now count as possibly unpublished.

## What no design can do

| Case | Proof | Behaviour |
|---|---|---|
| A cut-off office both serves and refuses a member that is revoked meanwhile | It receives the same packets as if the others were down | The alarm and the lease |
| A home serves for 10 s after the last office fails, and refuses within 10 s of a revocation | Both times can only be counted from the office's last packet. Keepalives every 1.5 s [cost an office 2.9 Mbit/s](bug_office_crash_ended_leases.md) | The second bound holds; refusals can begin after 4.5 s |
| The only office detects a rollback of its whole disk | All of its evidence is rolled back too | It trusts the disk, and merges what members report in its first 2 s |
| The first office, reinstalled from the files of `ca issue`, knows that the mesh exists | Its disk is that of a first start, which must work while no other office runs | It joins any office that it meets within 2 s. With `identity.key` alone it always waits |
| One of two offices restarts while the other has lost its disk | The same packets arrive if the lost disk held the revocation of the first | `force-ready` |
| An office without a witness knows whether a revocation from `--out` was published | The CA directory is the same either way | It applies those of homes, and leaves those of offices to the administrator |
| A token reaches another signer if all of its addresses are down | The new machine knows no other | By default a token holds the seeds and the other signers |

## Measurements

Real daemons on four shared cores, on loopback, with five homes, started in random order. Three runs each, alternating with 1761b07. The times include starting the processes and polling each.

| Offices | All ready, 1761b07 | Now | After killing all, 1761b07 | Now |
|---|---|---|---|---|
| 1 | 2.14-2.23 s | 2.11-2.18 s | 2.11-2.28 s | 2.16-2.20 s |
| 3 | 2.17-2.19 s | 2.15-2.20 s | 2.17-2.23 s | 2.13-2.20 s |
| 40 | 2.43-2.70 s | 2.74-3.45 s | 2.53-2.76 s | 2.60-2.94 s |

With 40 offices, spawning took 0.3-1.2 s, and the log's first entries compete with the polling for the cores. All 40 could enrol 0.3-0.6 s after that, against 5.8-7.9 s.
It was 8-11 s at first, because new offices learned of the log only by gossip. The announcement of readiness now carries its head.

One of three offices, cut off by a packet filter with `max_isolation_s = 60`, failed its health check after 44.7 s and refused streams after 59.7 s. It served again 0.9 s after
one home could reach both sides.

Each of six planted faults fails a test in `catch_up_test.cc`: a lease that is taken over without its age, one that a restart resets, a home that keeps relying on an expired office, a witness
with a lost disk, a lost disk that needs no witness, and counting only the voters.

The independent, model-run check found one regression. Three offices restarted together, one with an empty disk, and none became ready. The empty one had two intact witnesses, but ignored the names in the
log that it had fetched from them until that log was confirmed, which needs readiness. An unconfirmed log now adds offices, and never removes one (`WholeMeshRestartsByItselfWithOneFaultyDisk`).
