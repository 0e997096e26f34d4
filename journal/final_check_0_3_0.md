# The final check of 0.3.0

A reader who wrote none of the code read the product changes and the changed tests from cca189dd to 19dcab62, ran the
[campaigns](../docs/internals/fault-testing.md) on fresh seeds, and aimed experiments at the new code. All ran on one machine with 32 cores and a load
of 45 to 135, so each timing includes starvation. Differences were repeated with the programs of cca189dd, side by side. Of the changes to packaging and to the planning of bulk routes, only the tests were read.

## The promises

| Promise | Checked by |
|---|---|
| P1: bytes in order, once and intact; no false end; commits | The stream campaigns; echoes through forwards |
| P2: a failover within 3 s, or an error; no hang | The stream campaigns; pauses of a large office |
| P3: early data at most once; safe retries | The stream campaigns; closed messages across restarts |
| P4: latency under load | Not checked. The benchmarks measure it |
| P5: quick refusals | Only the campaigns' `refusal_time`. No overload was repeated |
| A transfer yields one current version, takes effect once, and retains what it replaces | The campaign of commands; a crowd of readers |
| Peers cost only time, and serve only granted readers. A mirror never goes back | The campaign of releases; the crowd. Grants were only read |
| Revocations, tokens, names and policy versions | The campaigns of commands and of the log |
| The owner's file precedes the policy, which offers no home's files or LAN, and no listener of an office | Reading; six experiments |
| Links over TCP keep P1 to P3 | `--tcp` and `--firewalls` |
| Stored formats keep opening | Reading. Only the records of mirrors and mounts changed, which no release has written |

## Findings

Reading found the first four, and no campaign reaches them. Each was reproduced on daemons, and now has a test.

| Finding | Cause | Fix |
|---|---|---|
| **Access.** A home used a service that allows only the office | A policy's service could target the office's own forward if that listened on `0.0.0.0`. The resolver's addresses were not excluded either | a4df4c93. A wildcard listener excludes its port at every host, because the merge does not know the office's addresses |
| **Hang.** After one `get` had stalled in a share's mount, every later one did, even in a new mount | Requests share one opening of the root, and each waited for the previous one without a limit | 16bb5e09 |
| **Deadlock** of the event loop, in a reload at the thread limit | The reload ended a download on its own thread, and took the server's lock twice | 92544a7d |
| After a pause of an office with 205 homes and 3% loss, open streams stalled for 2.03 to 2.08 s in 5 of 12 pauses; at most 0.9 s before | One stale backlog counted as an overload, which postpones timeouts | 15905af3. The longest stall in 12 pauses is now 0.61 s |
| The tree did not compile with clang | An explicit default constructor, about which GCC only warns | 3aa91211 |

Open, from reading only: while an office drops its input, it ignores a session's new relayed routes until that session has been silent for 4 s. If only the
direction from the office fails, the session is never silent, and depends on its standby or the direct path until the drops end.

## Campaigns

| Campaign | Commit | Seed | Size | Violations | Longest stall |
|---|---|---|---|---|---|
| Simulated, four modes | e3e12691 | 52000000 | 400 meshes | None | 1.9 s |
| The same | 13d688c8 | 53000000, 54000000 | 700 | None | 2.2 s |
| Simulated, six modes | 93f16561 | 55000000 | 650 | None | 2.5 s |
| Streams | e3e12691 | 51001 | 150 faults, 23,314 streams | None | 1.6 s |
| Streams | 13d688c8 | 51031 | 150, 25,078 | 2 of `resume_time` | 3.06 s |
| Streams | 93f16561 | 51061 | 120, 18,170 | None | 2.3 s |
| Streams | 19dcab62 | 51071 | 45, 7,386 | None | 1.4 s |
| `--anycast` | 92544a7d | 51012 | 100, 16,452 | None | 1.6 s |
| `--anycast` | 93f16561 | 51062 | 100, 15,206 | None | 2.3 s |
| `--tcp` | 92544a7d | 51011 | 100, 14,905 | 97 of `resume_time`, in one stall | 4.9 s |
| `--tcp` | fd92cb63 | 51011 | 100, 15,048 | 59, in one stall | 4.7 s |
| `--tcp` | fd92cb63 | 51041 | 100, 16,745 | None | 2.4 s |
| `--tcp` | 93f16561 | 51065 | 100, 16,088 | None | 2.4 s |
| `--firewalls` | 13d688c8 | 51032 | 100, 16,679 | 2 of `resume_time` | 3.4 s |
| `--firewalls` | fd92cb63 | 51032 | 100, 15,819 | 6 of `resume_time` | 3.8 s |
| `--firewalls` | fd92cb63 | 51042 | 100, 15,679 | None | 1.9 s |
| `--firewalls` | 19dcab62 | 51072 | 45, 7,506 | None | 2.6 s |
| Commands | e3e12691 | 51002 | 60 rounds: 1,604 puts, 2,307 joins, 380 revocations | None | |
| Commands | 6f618171 | 51052 | 35 rounds: 1,122 puts, 1,326 joins, 238 revocations | None | |
| Log, four offices | e3e12691 | 51003 | 20 rounds: 668 joins, 133 revocations, 156 policies | None | |
| Log, five offices | 6f618171 | 51053 | 20 rounds: 1,237 joins, 193 revocations, 312 policies | None | |
| Releases | e3e12691 | 51004 | 50 rounds, 458 gets | None | |
| Releases | 13d688c8 | 51034 | 50 rounds, 455 gets | None | |
| Releases | 93f16561 | 51064 | 30 rounds, 401 gets | None | |

The sizes count attempts. The stall of 3.06 s is a known one: a home resumed from a pause of 15 s while one relay was paused and another began to drop large packets.
Two repetitions of those faults gave 1.7 and 2.2 s, and 2.7 s twice at cca189dd, so it is no regression.

**Planted faults.** A daemon that flipped a bit in every 2,000th frame of the local protocol gave 7 violations of `integrity` in 8 faults. A share server that reused its
snapshot without checking it gave `current_version`, `linearizability` and `retention` in 4 rounds.

## Experiments without a finding

| New code | Experiment | Result |
|---|---|---|
| Closed streams wait for a restart | About 270 messages across each of six graceful stops | With a start after 1 to 40 s, each arrived once. Without one, and when the sender stopped, the log counted exactly the lost ones |
| Admission of readers, early hashing, deltas, write credit | 36 loops of `get` on 9 homes for 75 s, with new versions, kills, reloads and a restart; a member without access beside them | In three runs, 4,961 copies were whole and current, and the other member read nothing |
| The share server's threads | A download that finishes, is killed or is stopped at the thread limit, and a new request | As at cca189dd |
| Gathered writes | Echoes of up to 3 MB through a forward, with irregular readers, 2% loss and four restarts | 639 were exact, and 83 ended with a reset after a correct prefix |
| Services of the policy | The owner removes the network, disables the policy, or takes the name or the port; the policy removes the member | Each reset the open connection, and refused the next |
| Attributes of mirrors | Read-only, setuid and hard-linked entries and extreme times, in a new and an existing copy | Current after two updates, and no change through a hard link |

A wrong lead: the crowd first completed 1,610 copies against 4,322 at cca189dd. Side by side it was 1,413 against 1,353, so the load had differed.

## Changed tests

| Commit | Judgement |
|---|---|
| 14a9e2b3 | The assertions are unchanged. The ssh download is now slower, because one that has filled ssh's window is idle by the documented rule. The other test only waits for its first log line |
| 38408c75 | **More lenient**, and right: the manual dates a lease from the last packet. The excuse began at most 1.15 s earlier in the test's six seeds, and did not apply in 100 fresh ones. It reads that time from the product's link metrics |
| 257ab458 | As strict. It only chooses the instant of the pause |
| c2e0dcff | It only adds tests |
| 1ca59fa0 | The test of a rebuilt mount record became a stricter one of the new rule. The campaign now deletes such a record in its repair, as the manual says |
| 4c2b313c | The same request and assertions, through a function that tolerates an early reset |
| d25f0d38 | Stricter: it bounds each sample instead of the mean |
| 93f16561 | It deletes two tests together with their features, and turns an expected failure into a test |

## A second reader, after the last fixes

Another reader who wrote none of the code read a4df4c93, 16bb5e09, 92544a7d and the product changes from 13d688c8 to b3177fb9, and repeated the campaigns at a load
of 15 to 75. Nothing showed lost data, a wrong answer, wrong access, a crash or a hang. The product code of ad523ceb is that of 19dcab62.

| Campaign | Commit | Seed | Size | Violations | Longest stall |
|---|---|---|---|---|---|
| Simulated, six modes | ad523ceb | 62000000 | 520 meshes | None | 2.7 s |
| Streams | ad523ceb | 61001 | 250 faults, 37,785 streams | None | 2.0 s |
| `--anycast` | ad523ceb | 61008 | 120, 19,136 | None | 1.9 s |
| `--tcp` | ad523ceb | 61002 | 250, 38,599 | 4 of `resume_time`, in one stall | 3.2 s |
| `--tcp` | ad523ceb | 61003 | 250, 40,417 | None | 2.8 s |
| `--firewalls` | ad523ceb | 61004 | 250, 37,894 | 2, in one stall | 3.3 s |
| `--firewalls` | ad523ceb | 61009 | 120, 19,041 | 137, in three episodes | 4.5 s |
| `--tcp` | b3177fb9 | 61011 | 119, 18,691 | 33, in one stall | 4.7 s |
| `--tcp` | b3177fb9 | 61012 | 123, 18,464 | None | 2.0 s |
| `--firewalls` | b3177fb9 | 61013 | 121, 18,723 | 2, in two stalls | 3.4 s |
| `--firewalls` | b3177fb9 | 61014 | 128, 18,636 | 134, in three episodes | 4.9 s |
| Commands | ad523ceb | 61005 | 50 rounds: 1,902 puts, 2,297 joins, 399 revocations | None | |
| Log, four offices | ad523ceb | 61006 | 20 rounds: 686 joins, 137 revocations, 162 policies | None | |
| Releases | ad523ceb | 61007 | 50 rounds, 476 gets | None | |

The machine's disk filled during the four runs at b3177fb9, and ended their recorders at slightly different times. The rows are for the histories cut at one earlier instant,
so `termination` is unchecked for the streams that were open then. Uncut, the histories also show false violations of safety, all from the records that their ends lack.

**The stalls over TCP are real.** In the five episodes at ad523ceb, no application that was running paused for over 0.23 s, and that of seed 61002 recurred at the same fault
in one of two repetitions. At least six of the eleven episodes, with most of the streams, began as a home resumed from a pause of 15 s.

**Late errors, cause unknown.** In one of four repetitions of seed 61002, an office was paused just as a relay failed. Twenty new streams of one home then stayed open for 3.6 to 4.5 s instead of 3 s.
`OpenerSession::UpdateNewStreams()` can extend that timeout by a long round trip or an announced queue, but no trace was taken.

**A race in the campaign.** It polls the checker while the histories are being written. The checker rejects a partial last line and prints no verdict, which passed for the end
of all streams. One run thus stopped early, with eight false violations of `termination`. The poll must wait for a verdict.

| Experiment | Result |
|---|---|
| Three downloads of 300 MB at the thread limit, during 1,075 reloads | All were exact, and no reload took over 0.15 s. A reload that removed the access ended all three |
| Requests of 10 KB over TCP at twice a link's 20 Mbit/s, in each direction | No wrong, repeated or hanging request. Accepted ones took a median of 0.25 to 0.35 s against 0.05 s idle, as at 13d688c8 |
| The same with 50 KB, at three times the rate | All were exact, and none was refused, so they took 28 s. Uploads of that size over UDP were not refused either |

The changed tests of ba7e8e13, 4c2b313c, d25f0d38, 403b0f32 and 63e8aaff are as strict as before, or stricter. 93f16561 deletes two tests with their features.
