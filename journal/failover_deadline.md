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
