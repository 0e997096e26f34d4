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

- **Transfers:** a moved root or retargeted symlink before a delayed `put --delete`; clock steps; inode exhaustion; NFS, Btrfs and Windows. About 550 overlapping transfers
  with kills had 11 unexplained conflicts, 10 of them on tmpfs, against 4 in 0.3.0. Records of 0.3.0 can map to a wrong path after a share's root has moved.
- **Mirrors:** a home stayed with an office that was outside its `hours`. The periodic queries raised the offices'
  idle load from 33% to 53% of a core with 256 mirrors, in one noisy run, and are unmeasured beyond that. A lone `get any:` did not move within 25 s to an office that began to share after the stall.
- **Membership:** clock steps during a restart; concurrent and timed-out joins; an office behind a home that does not relay may never become ready if it has missed a revoked signer's policy.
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

A5 was not fixed. Waiting for the count of dependent changes to settle would let a stolen office's adoption finish, which is the bug that the rule had fixed, and it was not established whether an office lags or the last adoption is still in progress.
`test_revocation_that_ends_no_change_keeps_the_adoptions` had been changed to wait for that count, which hid the race. Its earlier sequence is now A5's test.

These changed tests were judged weaker, because each asserted a rule that was withdrawn: `ReadsOnEveryTick…` and one line of `OnTheBatchGrid…` now cover only relays, `LongStandingQueue…` lost its stall,
the two handshake tests of `LoadShedder` have no equal, and `test_surge_of_requests_on_open_streams_fails_no_stream` no longer requires a refusal. The default deferral has since got its own test.

Leads:

- The `--anycast` campaign's seed 77303 gives errors after 3.4 to 5.2 s, also on b1dd1478, and three after 11 s only on the new build. Simulated fault seed 1451 left two streams open for 10 s on one draw.
- On starved cores, uploads of 0.5 MB on 200 connections timed out 3 and 5 times, against 1 and 0. Two starved runs of `vantage-office-load` had 500 and 5,292 `unreachable`, with no run of b1dd1478 beside them.
- Beside 2,112 idle downloads, a `get` of 100 MB took 1.2 s against 0.44 s, once.
- While 6,000 homes first join, saving the membership log blocks the event loop for up to 25 ms.
