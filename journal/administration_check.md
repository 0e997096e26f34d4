# An independent check of quorums, policy and host names

A model that wrote none of this code read it, and ran real daemons against the manual. It follows the [first check of 0.3.0](independent_check_0_3_0.md), whose
membership script is now [a campaign](../docs/internals/fault-testing.md#the-membership-log) in the repository.

## The quorum rule

fec2e02c lets any three of four voters recover, and drops a voter that is down for two minutes.

**Safety holds.** With four voters, every quorum has three members unless voters are revoked. Two quorums share two, so one rollback leaves a voter that remembers. An empty disk does not count
towards a triple. A drop is an ordinary entry, which the old voters decide, and the dropped office alone is no quorum of those. Two costs were not stated:

| Case | Before | Now |
|---|---|---|
| Of three offices, C is paused for 150 s. A fails, and then C resumes | 0.2.1 enrols after 0.9 s | No join until A returns or is revoked. `force-ready` does not help, although the error advised it |
| Of five offices one has been dropped, and two are rolled back while a third is down | Joins wait | The two and a stale one are three of four, and can give a name again. By reasoning and the model check, not on daemons |

The first is the price of the drop. If A and B may recover without C, and B and C may commit without A, the two sets share only B, whose rollback then loses an entry. We kept the drop,
because a restart during a long outage is likelier than two outages that overlap. The manual now has both cases, and the error names the voters as the majority that it needs.

| Offices | Rounds | Rollbacks | Other disk faults | Joins confirmed, of tried | Revocations | Policies | Violations |
|---|---|---|---|---|---|---|---|
| 3 | 12 | 9 | 4 | 363 of 658 | 82 | 107 | 0 |
| 4, two runs | 33 | 27 | 6 | 1,184 of 2,250 | 238 | 404 | 0 |
| 5 | 12 | 12 | 3 | 434 of 845 | 89 | 156 | 0 |
| 6 | 10 | 15 | 5 | 477 of 905 | 83 | 171 | 0 |
| 7 | 12 | 20 | 1 | 560 of 1,061 | 98 | 209 | 0 |
| 3, 4 and 5, after the last fixes | 22 | 22 | 6 | 926 of 1,824 | 151 | 385 | 0 |

Each run includes an outage of 150 s. Six offices ran on 09da2d74, the last row on 84a04bb3, and the others on 0a777a6e.
The checks of policy and host names below, and two upgrades, were repeated on 84a04bb3 without a new finding.

The campaign found each planted fault in its first round, as `token_uses` and `unique_name`: two of four voters as a quorum, and any majority of three with intact disks. That round is aimed,
since a fork needs a stale office, a rollback and a retry at once. The campaign does not replace offices, change groups or lose packets; the earlier script does the first two, and found no violation in 70 rounds with four and five offices.

The 28 restarts with lost files gave the earlier results but one: seven offices with three empty disks did not enrol within 5 s. Three repeats did after 1.9 s. The rule refuses if all three
are voters, which depends on the order of the first start; that run did not record its voters. Seven meshes of 0.2.1, three of them with four offices, kept their tokens, names and revocations through an upgrade, also with an office down.
The stored fixtures of 0.1.0 and 0.2.0 open whole.

## Policy and support

| Finding | Outcome |
|---|---|
| A token that was pasted among the seeds appeared whole in a support bundle, through the error of the reload | Fixed where the error is made, which also covers the log and the health report |
| A policy's forward could take an address that the resolver had given to a name, and a program with that address cached reached another service | Fixed: such a rule does not apply |
| `ca revoke` cancelled a token with uses left, and did not say so | It names the token |

These held:

- Mirrors wrote nothing outside `mirror_directory`, through the owner's symlinks and hard links, the source's symlinks, or eight malformed paths. Setuid bits were dropped.
- An owner's forward, proxy, metrics listener or service target took its address from the policy at a reload, also as a wildcard.
- A policy with `max_streams = 1` and no relaying did not keep its successor from arriving.
- Neither an office without a key nor an unprivileged user could use `--node`. Any office may list the members' health.
- Twelve reports and both logs showed file names with escape sequences as text.

Within `mirror_directory`, a policy's mirror can delete the files of an owner's share, or overlap an owner's mirror that is named through a symlink. The owner has given up that directory.

The [missing health report](policy.md#health) did not recur. We guessed that all of that home's neighbours lacked a path to an office too. With a quarter of 120 simulated homes each stopped, cut off or relayed,
every relayed home still had a neighbour with a path, and a report under 30 s old. For at least 70 s after the block, about half were not yet marked as relayed.

## Host names

| Finding | Outcome |
|---|---|
| `sync-hosts` emptied a hosts file that another program was rewriting in place | Fixed. 1,508 concurrent appends, rewrites and renames then lost no line |
| Root copied any name from the daemon's file, whatever `domains` said | Fixed |
| A FIFO as that file blocked `sync-hosts`, and its names stayed after a SIGTERM | Fixed |
| The hosts file lost its mode, group and attributes, and a bind mount failed | Fixed |
| An office that does not sign took a public name at a home's proxy | `domains` now limits the proxy. A node without them still serves every claim, as the threat model says |
| `localhost4.localdomain4` could be claimed | Fixed |

Requests on one proxy connection reached the right service for each name and port. The PROXY header had the member's current groups, and names with spaces or line feeds were refused.

## Changed tests

| Test | Verdict |
|---|---|
| `JoinsWithOneTokenShareTheirCalls…` | The assertion of 0.2.1 again, and stricter than its deleted substitute |
| `ChoosesItsVoters…`, `FindsAConflictIfHalf…` | They follow the new rule, and the second keeps its old case |
| `AnOverrideReplacesVotersThatAreAllRevoked` | The same assertions. It needs six offices to have one that does not vote |
| `OverrideLastsForOneLease…` | Its setup waits 1 s longer. The lease's exact length is still asserted after the override |

## The manual's procedures under systemd

A later, model-run check followed the pages on installing, administration and policy with the `.deb`, in five `systemd-nspawn` containers on a private bridge: three offices and two homes. It covered tokens,
groups, both kinds of revocation, enrolling again, retiring and delegating an office, remote support, a policy's forwards, proxy, mirror and service, `/etc/hosts` through `vantage-hosts.service`, and a reinstallation.

| Finding | Outcome |
|---|---|
| `join --mirror-directory` accepted a missing directory, so the home had to be touched again | `join` creates it for the service's account |
| `status` showed 1.6 to 1.9% loss on new links that had lost nothing | It leaves out the estimator's prior. `ping` still shows it, because a hop's report does not say which part is assumed |
| The refusal of `ca revoke` advised `ca retire` without its required `--dir`, and `ls london:` spoke of DNS labels | Both name a command that works |
| The quick start's `./dev package` made two cross builds, and then failed without `micromamba` | `./dev package deb` |
| No step created `/etc/vantage`. Nothing said that a new enrolment loses the groups, or that revoking an office ends its tokens | The pages say so |

A mesh of three offices and a home was also upgraded from 0.2.1, one node at a time. An old token still enrolled, and no option, metric or JSON key of twelve reports had disappeared.

## The reproducers of earlier releases

Of the 77 scripts about access and membership, 70 pass. The other seven end the same way on 0.2.1:

| Scripts | Why |
|---|---|
| Four need a join or a token from an office without a quorum, or with a clock that is two years off | That is refused, so their setup fails |
| A cut-off office admits a revoked member within its lease, and a token takes a name that was issued offline | [No design excludes these](../docs/internals/membership.md#what-remains-possible) |
| `ca revoke` on the node that it revokes | It exits with 2 and changes nothing |

Two of the 70 failed while the set ran on two cores. One starts 2,500 daemons, and the other measures latency at the same moment: its p99 was 248 round trips. Alone on those cores that p99 was 1.14 to 1.28
in three runs, against 1.09 to 1.13 without the trigger. Together on 32 cores with a load of 45 to 63, both passed.

## Not covered

No member ran a modified program, so the refusal of a forged remote request rests on its unit test. There was no power loss or wrong clock, and at most seven offices.
