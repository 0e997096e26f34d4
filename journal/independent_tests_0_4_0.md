# Independent tests of the fixes in 0.4.0

Each test was model-run, by a model that had written none of the code. It read the promises and the change, and showed each find on unchanged programs, repeated and
with a passing control. Most had about half an hour or less on a loaded machine, so what held is weak evidence. Each fixed find has its own `bug_*.md`, and each open one is among the README's known issues.

## On 0.3.0

| Part | Finds | What held |
|---|---|---|
| The core, with a checker of the clients' history | 7 | 54,707 stream ends under 163 faults had no wrong byte. The checker caught 5 of 5 planted faults |
| Clients and connectors | 8 | |
| The operator's tools | 9 | |

## On the fixes

| Change | Finds | Worst find | Finds in the next version |
|---|---|---|---|
| [Absence](absence_is_not_deletion.md) | 7 | A restored office emptied its mirrors | 3, and 4 in the version after it; twice a second office bypassed the guard |
| [Preconditions](command_age.md) | 9 | A margin for clock drift hid edits from a suspended `put` | 2 |
| [Retention and paths](retention_rules.md) | 9 | A running `put` deleted by the retention from before a reload | 2; one lost an upload |
| [The mirrors' order](mirror_order.md) | 7 | A corrected clock took a home back to an older build | 2 |
| [Membership](catching_up.md) | 6 | Two revocations in a row stopped the log | 3, all of which kept a stolen office's changes, and 2 in the version after it |
| [Host names](unknown_host_names.md) and [the health](health_of_services.md) | 5 | An outage of the DNS removed a service's target | 2 |
| [Routes to peers](routes_to_peers.md), the proxy, the libraries and stalled disks | 4 | A server's crash lost an upload silently | 2 |

**No first version of a fix survived its test,** although each had passed its own tests and the reported cases. Two kinds of mistake recurred:

- A guard was applied at one entry and not at the others: at the origin but not at an office that forwards it, or at a connection's start but not during it.
- A stricter rule broke plain use, such as a configuration that no longer started, a false conflict or a false alarm. Running the same case on 0.3.0 found these quickly, and every test should include it.

Two replaced tests were judged weaker than their originals by reading, and one by planted faults. All three were strengthened.

`test_readers_serve_each_other_while_they_download` failed once in three full runs. On two busy cores its first reader fetched a duplicate file twice in 3 of 60 runs, and in 2 of 60 on 0.3.0.
By reading, the plan that follows the move to peers looks for equal content only among the missing files. That is known issue T9: the test expects that one symptom, and keeps its limit for the rest.

## Leads that nobody has followed

- **Transfers:** NFS, Btrfs and Windows. The others were [followed later](#the-leads-on-transfers).
- **Mirrors:** a home stayed with an office that was outside its `hours`. The periodic queries raised the offices'
  idle load from 33% to 53% of a core with 256 mirrors, in one noisy run, and are unmeasured beyond that.
- **Streams:** sparse lookups between homes seemed to slow a relayed swarm. Delayed acknowledgments may suppress the restarts of BBR on short paths.
- **Host names:** a stale hosts file between the daemon's start and its first rewrite; a power loss on XFS. Equal concurrent questions over TCP to a local cache are refused.

## The speed work and the later fixes

Independent, model-run tests read each group of changes and ran it on real processes, beside 0.3.0 and b1dd1478.

| Subject | Finds | Outcome |
|---|---|---|
| Mirrors, adoptions, `put --delete` | A mirror behind an office refused a rollback (a regression); two incomplete fixes | Fixed, except M10 |
| The share's server and the swarm | Served files took all connection slots; staged files had no limit; a stopping office reset new transfers. A lead showed that a denial missed the manifest's sources | All regressions, and fixed |
| Transport, event loop and overload: 840 faults, 135,000 checked streams | Lookups to a former source left their best route (a regression). No wrong byte, truncation or crash | Fixed |
| The fixes of those finds, except the manifest's denial | `--revoke-homes` just after a retirement ended complete adoptions in 5 of 30 runs (a regression). A moved `state_dir` hid an earlier restore from a mirror, which 0.3.0 rolls back even without the move | Open: A5 and M2 |

A5 was [fixed later](bug_revocation_raced_the_adoption.md), in `ca retire`. At the time, waiting for the count of dependent changes to settle would let a stolen office's adoption finish, which is the bug that the rule had fixed, and it was not established whether an office lags or the last adoption is still in progress.
`test_revocation_that_ends_no_change_keeps_the_adoptions` had been changed to wait for that count, which hid the race. Its earlier sequence is now A5's test.

These changed tests were judged weaker, because each asserted a rule that was withdrawn: `ReadsOnEveryTick…` and one line of `OnTheBatchGrid…` now cover only relays, `LongStandingQueue…` lost its stall,
the two handshake tests of `LoadShedder` have no equal, and `test_surge_of_requests_on_open_streams_fails_no_stream` no longer requires a refusal. The default deferral has since got its own test.

Leads:

- The `--anycast` campaign's seed 77303 gives errors after 3.4 to 5.2 s, also on b1dd1478, and three after 11 s only on the new build. Simulated fault seed 1451 left two streams open for 10 s on one draw.
- On starved cores, uploads of 0.5 MB on 200 connections timed out 3 and 5 times, against 1 and 0. Two starved runs of `vantage-office-load` had 500 and 5,292 `unreachable`, with no run of b1dd1478 beside them.
- Beside 2,112 idle downloads, a `get` of 100 MB took 1.2 s against 0.44 s, once.
- While 6,000 homes first join, saving the membership log blocks the event loop for up to 25 ms.

## At the limits, and the fixes of uneven load

Three tests of f494bddf ran the documented limits at their values and above them.

| Part | Finds | What held |
|---|---|---|
| The core, with checkers of the clients' history | 3; one regression, in the first request to a source | 217 faults, 46,035 streams and 18,064 commits had no wrong byte, duplicate or unsafe retry. The checker caught 7 of 7 planted faults |
| Clients and connectors | 3; one regression, a round trip in the proxy | 989 transfers under 130 faults, and 128,000 proxied requests |
| The operator's tools | 8; two regressions | About 1,200 random steps of the manual's procedures, and the upgrade from 0.3.0 |

Further tests read the fixes:

| Change | Finds | Worst find | Outcome |
|---|---|---|---|
| [The mirrors' epochs](mirror_epochs.md), and the probe of shares | 9, of which 8 regressions | A restart of the publisher left a mirror refusing for good | Fixed. A weakened unit test had hidden one |
| Fair shares, [large messages](large_message_admission.md), the classifier and a relay's cap | 4, of which 3 regressions | Twelve clients that started one after another were refused for as long as they ran | Two fixed, one change undone, and O20 |
| Removing and repairing offices | 2 regressions | Homes that 0.3.0 had revoked returned at the upgrade | One change undone, one narrowed |
| Concurrent puts, DNS and failover | 4, of which 2 regressions | An outage of 0.7 s failed half of a home's queued streams to `SERVICE.any` | Fixed, except for the rest of S11 |
| The second version of the epochs | 5, of which 3 regressions | A full disk and a restart left a mirror refusing for good | The regressions are fixed; T10 to T12 remain |
| The second versions of large messages and a relay's cap | 4, of which 2 regressions | Twelve homes with ten clients each were refused for as long as they ran | Fixed for those cases. O11 has the larger pools, which 0.3.0 did not refuse |
| [The record of mounts](bug_share_forgot_a_disk_during_a_mount.md), the proxy, and the third version of the epochs | 2, no regression | A request during an unmount made a share forget a disk | Fixed, and T13. The tests of large messages were judged weaker after their rule had changed; one limit is restored |

These held: fair shares, the safety of retries (7,969 refusals, none of which reached a server), and over 14,000 puts under faults.

The scripts of history-13 and core-5 fail through pauses of their own Python clients, which a second reader confirmed. With the errors kept as text, the first has a p99 ratio of 1.21 instead of 15.9.
In the second, a separate process waits at most 57 ms while the script reports 14 s.

Leads:

- 131,000 simultaneous opens to `SERVICE.any` blocked the opener's event loop for 1.5 s. Once in 15 rounds, streams kept failing for 17 s after the offices' starvation had ended.
- A member at 85% of its fair share had 69% of its lookups refused, against 80% before.
- Not run: the limits of sessions.

## The leads on transfers

A test of 767d8eb3 followed them, and had seven finds, one of them a regression: [clock steps](bug_clock_step_reordered_transfers.md) (two), [FUSE](bug_waiting_get_inspected_a_removed_directory.md),
[a moved symlink](bug_delayed_put_followed_a_moved_symlink.md), [inodes](bug_put_without_inodes_changed_the_tree.md), [forgotten disks](bug_share_forgot_a_disk_without_its_record.md)
and [a full temporary directory](bug_failed_snapshot_was_reused.md). They are fixed, as are the leads on [`share-storage`](bug_damaged_storage_record_was_replaced.md),
[`any:`](bug_get_missed_an_office_that_shared_later.md) and [records of 0.3.0](bug_history_served_at_wrong_paths.md). Two leads were reproduced, and led to no change:

- **Conflicts on tmpfs** are neither inode reuse nor coarse timestamps. Four writers with a path each had no conflict in 3,302 transfers, of which 776 were killed. On one path, 1,610 puts and 554 gets to ext4
  had none, and gets to tmpfs had 18 in 532 even without kills. In each, an earlier `get` ended 13 to 34 ms after this one's start. It had left no directory by the time of this one's acceptance, so its commit
  looked like an edit. On ext4, its syncs outlast that interval. 0.3.0 had none in 1,151, because it overwrote any change of that interval. Looking for earlier gets before the request would narrow the interval, and was not built.
- **`outcome_unknown` of a lone conditional `put`** showed once in 486 puts under kills of the office. By reading, the kill fell between its last rename and the record of that. Equal content can then be
  [another put's](transfer_transactions.md), so the answer is true, and the simulation expects it.

Still not followed: on NFS, removing a get's directory may fail with `EBUSY`; on FUSE, replacing an open file leaves an idle marker; without an inode for its record, a commit reports `outcome_unknown` although nothing changed.

A second reader judged these changes of tests since 0.3.0. None is weaker:

| Change | Verdict |
|---|---|
| a97721b4, the audit's `--allow-empty-source` | Only the final audit passes it. A planted history with a confirmed put and an empty audit violates both linearizability and retention |
| `recovery_test.cc` | The moved steps have the same workload, outage and limit. One test is added |
| `file_state_store_test.cc`, `tracing.py` | A helper is extracted unchanged |
| `transactions/simulation.cc` | The options follow their new types with equal values. The reports of an age run only for a client with a start time, which no earlier test has |
| `test_stored_state.py` | A helper takes the release as a parameter. Two tests are added |

## The last fixes

Three tests read 767d8eb3, and seven more the fixes that followed, in up to three versions.

| Subject | Finds | Worst find | Outcome |
|---|---|---|---|
| The core: 218 faults, 26,518 streams | 5, of which 3 regressions | A relay's cap outlasted a dip for good | The regressions are fixed. At 2,000 circuits each, three home relays still serve fewer sessions than two |
| Clients and connectors | 7, [above](#the-leads-on-transfers) | A share forgot a disk | Fixed |
| The operator's tools | 11, of which 4 regressions | Retiring another office readmitted a stolen office's home | Fixed |
| Stolen offices: three versions | 6, 4 and 1 | Valid homes left `members` after an upgrade, and a token could take their names | Fixed, except for the lists in the README's known issues |
| The sync of publications: three versions | 4, 6 and 2 | A busy source starved its mirrors | Partly fixed: T14 to T16 |
| Pools and a relay's cap: three versions | 4, 3 and 1 | An overload with retries and timeouts was never refused | Partly fixed: O11 and L18 |
| Mounts, clock steps, failover and queued `SERVICE.any` streams | None | | |

An upgrade from 0.3.0 with state of every kind passed its 91 checks in seven orders. Two changed tests were judged weaker: `EventLoopTest.BatchingLimits…` no longer counts the standby's turns with the loop's,
and `OverloadWithRetriesIsNoPoolOnceItsClientsTimeOut` allows more time.

The script of packages-7 reports closed messages as lost without a log line on busy cores. It counts them 1 s after the stop, while its own receiver is still reading. With a longer wait, over 100 stops lost none unlogged.

Leads: `ca revoke` does not wait for the adoption of a takeover; a stolen successor of the same name; shares below NFS or a directory of mode 0711; the loss of large packets behind a full uplink stalls a stream for up to 5.7 s (0.3.0: 6.2 s).

One more test read the concurrent sync, and found [a regression](bug_concurrent_syncs_omitted_files.md). Its fix has had no independent test.

## The final check

An independent, model-run check recorded clients under faults at f132fb66 and 189e9f33, on fresh seeds. **It found no violation.** Its own checker judged the streams, the latency and the proxy, and caught 18 of 18 planted faults.

| Record | Both commits |
|---|---|
| Streams; faults; commits; errors that allowed a retry | 40,019; 691; 16,890; 2,041. The longest stall was 2.1 s |
| Streams through forwards and the proxy; to `SERVICE.any` | 19,954; 68,137 |
| Gets; puts; reads of mirrors | 7,115; 1,087; 6,866 |
| Joins; revocations | 1,724; 516 |
| Group changes; policies, at f132fb66 only | 142; 256 |

It did not check replays, P4 under loss, address changes, the memory limits, the quota, `nc`, host names, expiry, packaging, Windows or the threat model.
Idle streams outlasted an outage of ten minutes and failed at eleven, in a separate run at f132fb66.
