# Failovers that took over 3 s on real daemons

## Problem

The campaigns with real daemons had about one stall of 3 s in 300 faults (known issue S2), and one over UDP that repeats with seed 51031. A temporary patch logged each circuit's health, timeouts and
bytes in flight, each tunnel, and each late retransmission. A checker with a lower limit listed the stalls of 2 s, which have the same causes.

A design review proposed one deadline for each stall, from which every timer derives. The traces showed that no single timer was at fault. Each long stall had two to four faults within 2 s, and most
followed an outage of the home, whose backlog of up to 1 MB needs a second of its uplink. **Shorter timeouts cannot fix that**, because the backlog's own queue makes the round trips long. But in nearly every trace
another circuit worked and stayed idle. So the rules below move data to a circuit that has answered, and declare nothing failed sooner unless its first hop is silent.

## Causes

| Cause | Evidence | Change | Its directed test, before and after |
|---|---|---|---|
| A backlog used one route, and waited for its window and its failure | 220 KB waited 1.1 s for a cut relay, beside a working direct circuit | For 3 s after a failover or a stall, the standby shares a backlog of over 64 KB | Of 720 requests, 169-399 and 454-603 arrived before the failover (eight placebos, with a threshold of 32 KB) |
| A suspected circuit kept its traffic until its second timeout | Timeouts of 0.98 and 0.95 s, while a new circuit answered in 0.1 s | After 0.7 s it yields to one that has delivered since | 1.31 and 1.06 s |
| Over TCP, the second timeout allowed for the whole route and its lateness | 0.44 to 0.85 s, although the relay had sent nothing for as long | It covers only the hop to a silent relay | 1.37 and 1.16 s |
| A lane's delay counted as a wait inside the relay | The window fell to 34 KB with 150 KB waiting | Over TCP it keeps its initial size | 0.86 and 0.73 s |
| A home left TCP when a throttle's trial ended, untested | UDP had been blocked meanwhile, and the home lost 1 s | It returns after three echoes, as after a block | A silence, and none |

Among equal circuits, one whose first hop is silent now ranks last.

## Results

Episodes with a stall of 3 s, or a late error with `--anycast`, by the number of faults. Three or four campaigns shared five cores, on a machine with a load of 30 to 240.
"Failed seeds" had failed in an earlier check, or in these runs. Their runs after the changes include builds that had only the first, third and fourth.

| Mode | Failed seeds, before | After | Longest, before and after | Fresh seeds, after |
|---|---|---|---|---|
| Default | 1 in 300 | 0 in 280 | 3.05 and 2.97 s | 2 in 500, up to 3.9 s |
| `--tcp` | 2 in 750 | 1 in 450 | 5.2 and 3.7 s | 1 in 620, 3.1 s, and four needless refusals |
| `--anycast` | 3 in 300 | 0 in 270 | 11.5 s; none late | 0 in 500 |
| `--firewalls`, seed 9602 | 2 in 150 | 3 in 410 | 3.3 and 3.7 s | 3 in 620, up to 4.0 s |
| `--firewalls`, seed 9605 | 2 in 260 | 7 in 390 | 4.3 and 4.0 s | |

**These counts are too small to show that stalls of 3 s became rarer, and the target of none in 500 faults is met only with `--anycast`.** Seed 9605 had more of them afterwards; one of those runs had only three cores for two campaigns.
A later comparison ran that seed on both builds at the same time and on the same four cores: 5 episodes in 260 faults before (up to 3.9 s), and 2 in 260 after (up to 3.2 s). So it did not become worse.
The directed tests show each gain. The fresh seeds were not run before the changes.

Simulated, 748 meshes from seed 7000000 in five modes had no violation before or after. The p90 of the longest stall fell from 1.40 to 1.27 s with `--wide`, and moved by at most 0.01 s in the others.

## What failed

- **Sharing any backlog beyond 32 KB, in flight or not.** A few replies at once then took a slow direct standby. `relay_failure` had a p99 of 1.48 and 1.50 instead of 1.10 in 2 of 16 seeds.
- **Sharing does not always gain.** With 70 requests at once, 2 s after a failover, 76 to 92 of 105 arrived in 0.7 s, against 80 with the copies that it replaces. The last requests of a backlog can also be later, 1.7 s
  against 1.5 in one run, because those on the failed route get no copy.

## What stands in the way

- **A policer.** With 2 Mbit/s, a demand of 1.6 and a backlog, UDP cannot carry the load, and each retransmission meets the policer again. The home needs 2.3 s to reach TCP, because
  [a faster detector was mostly wrong](tcp_failover.md#wrong-guesses). A relay that fails meanwhile takes the stall beyond 3 s.
- **A home as relay** gets the same first window of 128 KB as an office. In four traces, among them both stalls of the fresh default seed, it held or slowed requests for 1 to 3 s while its urgent packets kept the circuit healthy.
  A smaller first window, with the rest on the standby, is the next thing to try.
- **The first round trip after an outage** can include the outage, and sets a circuit's estimate to 0.6 s or more.

## Second attempt: data that is overdue

A trace of every circuit, each 100 ms, explained the stalls of 2 to 3.9 s in four more campaigns. Over UDP they had two patterns:

- A home stayed the relay with a round trip of 0.5 to 0.9 s, for seconds, while an office answered in 0.1 s. After an office's outage, every home has a backlog of its own.
- 128 KB waited on a relay that had just failed, because the backlog had lengthened its timeouts.

For 3 s after a failover or a stall, the opener now resends a packet of 0.5 s on a circuit that has delivered a later one, and prefers a faster circuit without a home.

The campaign has only one such recovery in half a minute. So a temporary variant kept three outages of 4 to 12 s going at once, beside the relays' faults. Each seed ran 140 faults on both builds, four campaigns at a time on four cores.
Cells count the episodes, one for each session, by their longest stall.

| Links | Seeds | Variant | 1.5 s | 2 s | 2.5 s | 3 s | Longest |
|---|---|---|---|---|---|---|---|
| UDP | 1-4 | Before | 73 | 25 | 5 | 0 | 2.9 s |
| | | **Both rules** | 38 | 2 | 0 | 0 | 2.1 s |
| TCP | 1, 2 | Before | 80 | 30 | 13 | 4 | 3.7 s |
| | | Both rules | 75 | 37 | 17 | 4 | 3.6 s |
| | | The home's rule, and leaving a silent relay at once | 72 | 34 | 12 | 6 | 3.8 s |
| | | The home's rule, and every circuit shares the backlog | 76 | 33 | 15 | 6 | 4.3 s |
| | | Those three | 63 | 32 | 14 | 6 | 3.3 s |
| | 3, 4 | Before | 75 | 28 | 14 | 2 | 3.5 s |
| | | **The home's rule** | 78 | 33 | 7 | 0 | 2.8 s |

These builds also polled at the responder, which was dropped because an office can have thousands of sessions that recover at once. The rules were measured by themselves only in the simulator, where
`OutageBacklogTest` has the mean time of a request, for eight placebos: 0.75-1.07 s before and 0.52-0.66 after if the relay's second hop fails, and 0.15-0.17 s before and 0.12 after behind a slow home.

**Nothing helped over TCP.** After a long pause the tunnels are new, and each lane delivered only 100 to 300 KB/s for its first 2 s, at round trips of 0.4 to 0.9 s. A backlog of 800 KB then takes 2.3 s without any fault, and
one failover more exceeds the limit. Data that is moved goes to a lane that is as slow, while its original still leaves, so the first rule is off over TCP. Why BBR starts that slowly there was not traced. That is the next step.

**A policer of 2 Mbit/s** caused the other stalls of `--firewalls`, as before. It is below the 5 Mbit/s that P2's time limit assumes.

**A wrong first version** stopped polling when the session had no stream, and so missed every request after a gap. Only the directed test showed that.

### The unchanged campaigns afterwards

Each run has 500 faults and a fresh seed. Four ran at a time on four cores, of a machine whose load reached 100. The first of each pair lacked only the [rule for a queue in the uplink](bug_slow_recovery_from_a_deep_drop.md#races-still-prolonged-the-queue); the second ran 8bc2f4ae.

| Mode | Seeds | Episodes of 2 s | Of 3 s | Longest | Other violations |
|---|---|---|---|---|---|
| Default | 99301, 99311 | 6, 3 | 0, 0 | 2.6, 2.3 s | None |
| `--anycast` | 99304, 99314 | 1, 7 | 0, 0 | 2.0, 2.7 s | None |
| `--tcp` | 99302, 99312 | 13, 15 | 0, 0 | 2.8, 2.7 s | Four refusals for the office's CPU, in the second |
| `--firewalls` | 99303, 99313 | 25, 25 | 5, 1 | 5.9, 3.6 s | Nine errors after up to 4.5 s, in the first, not traced |

The five episodes are three events, each with the policer. The sixth followed a pause of 15 s over TCP. **That `--tcp` had none is no evidence of a gain:** the dense campaign shows none, and seed 88203 had three episodes in 250 faults just before.

**Cost.** Simulated with seeds 301-303, `bufferbloat`, `churn`, `head_of_line`, `herd`, `last_mile`, `relay_failure` and `slow_link` gave identical figures with the rules on and off. With four seeds, `studio/mass_failure --scale 0.05` had a p99 of 1.07-1.34 times the floor
at a goodput ratio of 0.86-0.88 in both, and `region_degrades` 15.0-16.2 without and 14.7-17.5 with them, at 0.89. Of 950 simulated fault meshes from seed 56000000, the same one failed before and after.
