# Where the time goes

**Questions, written before the runs.** 32 cores hold 1,000 daemons, where an origin has a sixth of its readers and an office a sixth of its sessions.

1. A release of 20 MB to 6,000 homes took a median of 104 s against a bound of 8 s. What do the readers wait for?
2. In `all_pull`, what do the offices wait for, and which requests are the slowest 1%?
3. How much of either is the test bed's?

## Method

6,040 real daemons with default settings, measured by [`--time-breakdown`](../docs/internals/testbed.md#where-the-time-went). The release is `studio/consumer_release`
with `size_mb = 20` and `duration_s = 135`. Each column is one run.

**The machines depart from the target's**, which are two-core machines in the order in which they come. Those had measured mostly the test bed and the hypervisor.

- There were 176 virtual machines of four AMD EPYC cores, joined by a userspace tunnel. Each office's daemon had two cores of one (`--office-cores 2`), and 46 or 47 homes shared one.
- The 6 to 8 machines with the most steal time were left out, and the offices got the 40 with the least: in a 10 s calibration for `all_pull`, and in earlier runs for the release.

## The table at cca189dd

Times are when 50%, 90% and all of the nodes had finished. Shares are of the time up to the 90%, as the mean of the nodes, and they overlap.

| | Release of 20 MB, seed 505 | `all_pull`, seed 502 |
|---|---|---|
| **Time** | **102 s**; every copy verified | **24 s** for 11.1 GB of pulls |
| **Limit** | **8.0 s**: 120 GB over the sum of all uplinks, and no less than the slowest downlink needs | **19.2 s**: the max-min fair rate at raw link rates, less the lookups' payload |
| Limit of these machines | 48 s up to the 90%: the CPU time that the homes' machines spent, over their 512 cores. Vantage spent 67% of it, and the emulator 16% | Not reached: the homes' machines were 34% busy, and the offices' 20% |
| Ready, from the start | 3.5, 4.0, 4.5 s | 3.5, 3.8, 4.5 s |
| Meanwhile, an office | Computes 69% in its loop and 14% in other threads; run queue 7% | 68% and 13%; run queue 7% |
| All streams open | | 28.5, 29.2, 38.5 s, on a schedule that ends at 28 s |
| Meanwhile, the busiest office | | Computes 76% and 25%; sends 68%; throttles bulk 47% |
| First piece | 17.6, 31.3, 48.1 s | |
| Verified copy | 58.8, 63.4, 102.0 s | |
| Typical request | 64 ms to the nearest office, 1.29 floors | 145 ms, 1.06 floors: 7.4 ms over its floor |
| Slowest 1% | 535 ms, 12.1 floors. Of those to any office, 1.6% were refused | 320 ms, 2.77 floors (`lookup`; `input` 2.17, `lookup-10k` 2.99). 0.3% of lookups were refused |
| Without a stall of the test bed | 1.09; 4.85 | 1.05; 1.57 |
| A home computes | 4.4%, its `get` included | 1.8% |
| It sends; receives | 17%; 5% of its link | 0.7%; 7% |
| It is on disk | Under 0.1%. Copies go to memory | 0 |
| It waits for a core; its machine for the hypervisor | 40%; 11% | 3%; 18% |
| Its `get` waits for | The manifest 23%, any source 2.5%, sources that send nothing 5%, pieces under its own CPU throttle 28%, pieces at its sources' rate 35%; finished 7% | |
| An office computes; sends; is on disk | 48%; 50%, mostly as a relay; 0.1% | 51%; 92%; 0 |
| It waits for a core; for the hypervisor; throttles bulk | 7%; 11%; 11% | 5%; 12%; 8% |
| The origin, or the busiest office | Computes 67% and 25%; sends 63%; disk 3%; run queue 17%; steal 6%; throttles bulk 36% | Computes 75% and 16%; sends 85%; run queue 9%; steal 5%; throttles bulk 8% |
| Why the last nodes were last | Slower machines. The last 1% ran on 2 of 128 machines, and the last 2% on 3, with run queue waits of 56 to 71% and throttles down to 1.6 Mbit/s. Links and NATs of the last tenth were like the others' | Slower machines: the last tenth to open its streams had 28% of steal, and the others 15% |
| Why the slowest requests were slowest | 84% met a stall, against 71% of all; 39% were refusals | 93% met a stall, against 36% of all. 80% went to three offices: the busiest, and two that lost 41% and 55% to steal |

### What paced the release

| Seconds | Homes without a manifest | Home: Mbit/s sent; run queue; machine busy | Origin: cores; Mbit/s sent | The limit |
|---|---|---|---|---|
| 1-5 | 94% | 0.2; 2%; 33% | 1.40; 33, with bulk throttled | The origin admits readers |
| 9-13 | 71% | 0.5; 7%; 49% | 1.15; 105 | The same |
| 17-21 | 29% | 4.6; 45%; 89% | 1.07; 120 | The homes' CPU |
| 37-41 | 0 | 4.3; 64%; 90% | 0.77; 175 | The same |
| 57-61 | 0 | 1.3; 17%; 69% | 0.53; 83 | The last pieces: 21% of the homes have sources that send nothing |

1. **For 13 s the mesh waits for the origin**, with idle links and machines. It admits about 280 readers a second. 3,706 `get` commands were refused a handshake and 1,957 a stream.
   A thread per reader, and scans of all readers in `ShareServer`, make its event loop late, so it throttles the bytes that would seed the swarm. Later the tracker takes 11% of its CPU time.
2. **Then the homes' machines are full.** That 47 homes share four cores is the test bed's doing. That a daemon spends 2.6 s to fetch and serve 20 MB is the product's:
   65 s/GB in each direction. 37% of it is in the kernel. The largest function of its own is route search, with 2.5%, and link metrics take about 4% more. A home grows from 34 to 132 links for its 6 or 7 sources, and the offices relay 23 GB.
3. **The tail is the test bed's.**

### Other runs of that commit

| Run | Result |
|---|---|
| The release, seed 501 | 58.8, 63.8, 106.9 s, without the results of 13 machines |
| 16 MB with a fifth of the homes' uplinks, whose bound is 24.8 s; seed 503 | 91.6, 99.0 s, and 14 homes unfinished at 110 s. We expected it to spare the CPU. But the origin throttled bulk for 74% of the time, and the homes' machines were as full at 2.5 Mbit/s a home as before at 4.3 |
| `all_pull`, seed 504, with the offices on the machines that had lost least in two runs | 9.47 at 0.82. The best machine then lost 43% to steal, and its office, the busiest, stalled pulls for 17 s |

### What failed

- **Choosing machines by their steal time.** Between two runs its correlation was 0.52. The median machine lost 0.3 to 0.8 of its 4 cores, and in every run some office lost about 2.
- **A sampler at the daemons' priority.** On a full machine it missed up to 40 s on end, which were the seconds in which pieces moved. It reported 53% of waiting for the manifest instead of 23%.
  It now has real-time priority and a thread per daemon, and the report says how many samples it took. `all_pull` ran with the old one, which took 98% there.

## After the first changes

**Questions, written before the runs.**

1. The origin now admits readers more cheaply and keeps sending under load, and peers search for no relays. Which stage of the release is the limit now?
2. What do `few_pull`, `degraded` and `cold_start` give with default settings?
3. Is an office's steal time the cost of waking halted cores, which an idle-priority loop on its two cores would avoid?

### The table at 19dcab62

The layout and the seeds are the same, but the 176 machines are others, so a difference is not the product's alone: the offices lost less to steal this time.

| | Release of 20 MB, seed 505 | `all_pull`, seed 502 |
|---|---|---|
| **Time** | **90 s**; every copy verified | **24 s** for 11.4 GB of pulls |
| **Limit**, counted as above | **8.0 s** | **19.7 s** |
| Limit of these machines | 40 s up to the 90%. Vantage spent 67% of it, and the emulator 15% | Not reached: 31% and 19% busy |
| Ready, from the start | 3.6, 3.9, 4.5 s | 3.0, 3.3, 4.3 s |
| Meanwhile, an office | Computes 69% in its loop and 15% in other threads; run queue 5% | 67% and 15%; run queue 8% |
| All streams open | | 28.5, 29.6, 45.5 s, on a schedule that ends at 28 s |
| Meanwhile, the busiest office | | Computes 67% and 13%; sends 92%; throttles bulk 13%; its uplink queues 9.4 ms |
| First piece | 10.3, 21.4, 35.8 s | |
| Verified copy | 46.4, 49.0, 89.8 s; 99% after 63 s | |
| Typical request | 59 ms to the nearest office, 1.19 floors | 142 ms, 1.06 floors: 6.5 ms over its floor |
| Slowest 1% | 362 ms, 8.4 floors. Of those to any office, 1.7% were refused | 287 ms, 2.11 floors (`input` 1.88, `lookup-10k` 2.12). 0.1% of lookups were refused |
| Without a stall of the test bed | 1.07; 3.52 | 1.04; 1.25 |
| A home computes | 4.7%, its `get` included; 39 us per packet | 1.6%; 85 us per packet |
| It sends; receives; is on disk | 21%; 6%; 0.1% | 0.5%; 7%; 0 |
| It waits for a core; its machine for the hypervisor | 37%; 10% | 3%; 18% |
| Its `get` waits for | The manifest 16%, any source 3%, sources that send nothing 3%, pieces under its own CPU throttle 25%, pieces at its sources' rate 47%; finished 5% | |
| An office computes; sends; is on disk | 43%; 51%; 0.1% | 50%; 94%; 0. Its uplink queues 1.6 ms |
| It waits for a core; for the hypervisor; throttles bulk | 4%; 6%; 1% | 4%; 9%; 5% |
| The origin, or the busiest office | Computes 66% and 19%; sends 59%; disk 2%; run queue 18%; steal 17% | Computes 68% and 4%; sends 86%; run queue 9%; steal 20%; throttles bulk 33% |
| Why the last nodes were last | Slower machines. The last 1% ran on 2 of 128, with run queue waits of 43 and 59%. One of them lost 38% to steal; the other only 8%, and why it was slow is not known | Not their machines: the last tenth to open its streams had the others' steal, and was spread over many. Refused streams are the likely cause |
| Why the slowest requests were slowest | 92% met a stall, against 62% of all; 36% were refusals | 88% met a stall, against 33% of all. 60% went to three offices |

1. **The swarm now fills the homes' machines after 7 s instead of 14**, and a home's daemon spends 2.2 s instead of 2.6, with 94 links instead of 132. From then on those machines are the limit, at 5.0 Mbit/s a home
   instead of 4.3. The origin refuses as many readers as before: 3,500 handshakes and 2,165 streams. [The manual](../docs/internals/scale.md#what-stands-in-the-way) lists what stands in the way.
2. [The manual](../docs/internals/scale.md#6040-daemons) has the other scenarios.
3. **Keeping an office's cores awake is no remedy.** In a synthetic load it cut their steal time to a quarter, and quadrupled the lateness on the other two cores. In `all_pull` the offices' steal fell from 9% to 5%, but their
   event loops waited for a core 22% of the time instead of 4%, and the result was 34.8 at 0.80. A machine of homes was also lost during that run.

A machine that is lost between two runs makes the next one wait for it until the timeout. That cost two runs, so check the machines after each.

## Release 0.4.0

**Questions, written before the runs.** The fixes of 0.4.0 changed the routes to peers, the directory and the share's server, and none has run with 6,040 daemons.

1. Before any work on speed (b1dd1478): which functions take the time of the origin and of a full machine of homes, and which refusals remain in a cold start?
2. Does `mass_failure` still fail streams that have a route?
3. After the work: what do the three regimes, the cold start, `mass_failure` and a release give beside ee61632f on the same machines, taken in the order in which they come?
4. Does a release reach twice its links' bound where the machines have room?

**Size.** 40 offices need a machine each. Fewer than 128 four-core machines for the homes would measure their run queues, so that makes 168.

The method is [the manual's](../docs/internals/scale.md#method). Each of the three series had other machines, none of them chosen, so only the last compares versions.
From 444ac71a, each `get` has its own share of the CPU, for both versions. Before that, all fetches of a machine weighed as much as one daemon.

### The table before the work, at b1dd1478

| | Release of 20 MB, seed 601 | `all_pull`, seed 604 |
|---|---|---|
| **Time**; **limit** | 43 s up to the 90%; 8.0 s | 24 s for 10.9 GB; 18.9 s |
| Limit of these machines | 34 s: Vantage 68%, the emulator 15% | Not reached |
| Ready: 50%, 90%, last | 3.4, 3.8, 5.1 s | 2.8, 3.0, 3.7 s |
| First piece; all streams open | 11.1, 22.2, 34.6 s | 28.6, 30.7 s; 103 homes never |
| Verified copy | 40.4, 43.3 s; [the harness ended](bug_late_machine_ended_a_release_benchmark.md) the last 44 | |
| Typical request; slowest 1% | Spoiled by that fault | 1.06; 2.22 floors |
| A home computes; sends; waits for a core | 4.6%; 22%; 32%. 37 us per packet | 1.6%; 0.6%; 3% |
| Its `get` waits for | Pieces 45%, its own throttle 22%, the manifest 21% | |
| The origin, or the busiest office | Computes 53% and 22%; sends 43%; throttles bulk 100%; steal 43% | Computes 69% and 4%; sends 89%; throttles bulk 25% |
| Refused | 5,736 attempts of `get` | 9,800 idle streams and 201 pulls, all in the ramp |
| Why the last were last | Five machines; the last tenth had 25% of steal against 9% | 93% of the slowest requests met a stall, against 31% |

So the machines were busy, and the origin and the offices refused what they could have queued. Outside a release, route search was the largest part of a home's user time.
That set the work: [fewer packets](packets_of_a_home.md), [cheaper ones](cpu_of_a_home.md), [a queue at the origin](crowd_at_an_origin.md), [no refusal of a queue that drains](draining_queues.md),
[the office's system calls](offloaded_system_calls.md), [stalls](stall_buffer.md) and [shared cores](shared_cores.md). Those entries have each change's gain by itself, mostly simulated or on a busy machine. None was isolated at full size.

### The table after it, at f3284607

Brackets have 0.3.0, in the next run on the same machines. That is one pair, not the three that a firm figure needs.

| | Release of 20 MB, seed 611 | `all_pull`, seed 612 |
|---|---|---|
| **Time** | **76 s**; every copy verified (39 unfinished after 120 s) | **24 s** for 12.0 GB (11.9) |
| **Limit** | **8.0 s** | **20.8 s** |
| Limit of these machines | 25.4 s up to the 90% (35.6): Vantage 65%, the emulator 17% | Not reached: 33% and 18% busy |
| Ready: 50%, 90%, last | 3.4, 3.7, 4.6 s | 3.6, 4.0, 4.6 s |
| All streams open | | 28.5, 29.6, 33.4 s, on a schedule that ends at 28 s |
| First piece | 5.7, 9.6, 16.3 s (8.3, 14.0, 20.0) | |
| Verified copy | 27.3, 31.7, 75.8 s (37.9, 42.9, never) | |
| Typical request | 55 ms to the nearest office, 1.11 floors | 130 ms, 1.05 floors |
| Slowest 1% | 627 ms, 15.0 floors (13.5) | 251 ms, 1.75 floors (2.06) |
| Without a stall of the test bed | 1.06; 2.07 (1.07; 2.51) | 1.04; 1.22 (1.20) |
| A home computes | 4.4% with its `get` (4.7%); 29 us per packet (35) | 1.5%; 77 us per packet |
| It sends; receives; is on disk | 30%; 8%; 0 (24%; 7%; 0) | 0.4%; 7%; 0 |
| It waits for a core; its machine for the hypervisor | 40%; 8% (54%; 8%) | 2%; 5% |
| Its `get` waits for | Pieces at its sources' rate 44%, under its own throttle 30%, the manifest 11%, silent or no sources 3%; finished 12% | |
| An office computes; sends; is on disk | 43%; 41%; 0.2% (57%; 65%; 0.1%) | 54%; 98%; 0. Its uplink queues 1.6 ms |
| The origin, or the busiest office | Computes 61% and 24%; sends 87%; run queue 14%; throttles bulk 19%; steal 9% | Computes 66% and 6%; sends 97%; run queue 6%; steal 6%; 21 us per packet |
| Why the last nodes were last | The last 1% ran on two machines. Without three slow ones the last copy came after 61 s. The last tenth had 18% of steal against 7%, and 37% symmetric NATs against 18% | Spread over 42 machines, with the others' steal |
| Why the slowest requests were slowest | 95% met a stall, against 43% of all | 85% met a stall, against 10%. They no longer gather at three offices: those had 20% of them, and of all |

1. The origin refuses no reader, and the offices refuse nothing in the three regimes. A cold start still refuses handshakes.
2. `mass_failure` fails no stream that has a route.
3. A home's daemon spends two thirds of 0.3.0's CPU time, not the third that was the target, and an office as much per packet as before. The homes' machines remain the limit.
4. Where they have room, 90% of 1,500 homes finish in 1.76 times the links' bound. With 6,000 homes and a fifth of the uplinks, the median takes 1.64 times, and 95% 2.05 times.

**Wrong guess.** The last changes to a home's packets saved a quarter of its CPU time on one machine, but at full size 444ac71a and f3284607 both gave 27 s and 29 us per packet, on different machines.
A source that its throttle limits probably has too little to send for turns. That was not traced.

**A regression on one machine.** 1,003 daemons of `all_pull` on 32 cores give 1.64 to 1.71 against 0.3.0's 1.42 to 1.49, for 0.01 more goodput. The median rose from 1.07 to 1.11, and an office's wait for a core from 30% to 36%.
It was not bisected. The first suspect is 1fb96084, whose [catch-up bursts](stall_buffer.md) trade a queue for goodput on a stalling host, and which also raised the p99 of one real office. The second is the offload threads, which a late loop starts.

**One request ended with a clean end of file** in the release. The only failure on its machine that was no refusal came 10 s after the last copy, when the load generators' servers exit before their clients.
So the server had probably closed it. No log confirms that.

### Other runs of this work

| Commit, run | Result |
|---|---|
| b1dd1478, `cold_start` | Infinite at 0.73. 6% of the requests and 40,000 idle streams refused, nearly all at three offices |
| b1dd1478, `mass_failure` | Infinite at 0.75. The checker found 245 streams that failed despite a route; the first 20 in the ramp's first seconds |
| 444ac71a, the release | 27.1, 31.0, 44.1 s; first piece after 5.3 s; 1,194 attempts of `get` refused |
| 444ac71a, `cold_start` | 15.4 at 0.83. 0.3% of the requests and 5,300 idle streams refused, up to 10 s late, which led to the limit of 2.2 s |
| 444ac71a, `all_pull` | Infinite at 0.84. One office's machine lost 2.7 of its 4 cores; 1% of the lookups were refused, and pulls stalled for 4.9 s. Offloading from 0.4 cores cost 22 us per packet instead of 19, and was restricted |
| 444ac71a, `mass_failure` | 2.28 at 0.80, and 7 streams failed despite a route |

The last series had the least steal, so its absence of refusals is partly the machines'. In it, 0.3.0 refused 1,700 streams in `all_pull`. No run has repeated a starved office with f3284607.
The results of a machine grow with a release's duration, to 0.4 MB, so plan their collection.

## After the last fixes of 0.4.0

**Question.** The fixes since f3284607 changed admission, failover and routing. What do the five studio scenarios and a release give with 6,040 daemons now, and is `all_pull` better than in 0.3.0 in three alternating pairs?

The machines were 168 others, as they came. [The manual](../docs/internals/scale.md#6040-daemons) has the table of b7fcd799, without the sampling of where the time goes.

- `all_pull` is better than in 0.3.0 in two pairs and about equal in the third: 2.17, 1.50 and 1.35 against 2.94, 1.46 and 1.75. The spread between runs exceeds the difference.
- `mass_failure` had a p99 of 2.68 and three failed idle streams, against 1.33 to 1.46 and none for 767d8eb3 [on other machines](fair_shares_at_full_size.md#the-repetition). No pair separates the commit from the machines.
- The release of 20 MB (seed 908) verified every copy: half after 23.8 s, 95% after 29.5 s, the last after 47.0 s. Lookups at the nearest office had a p99 of 7.5, and 0.08% of all lookups were refused.
- The first cold start failed 6,064 streams, four times as many as at f3284607. So 767d8eb3 ran in turn with it, and **no regression showed**:

| Seed | 905 | 909 | 905 | 910 |
|---|---|---|---|---|
| b7fcd799: failed; p99 ratio | 6,064; 2.27 | 454; 1.90 | 1,675; 1.64 | 3,479; 1.75 |
| 767d8eb3 | 1,193; 2.37 | 130; 1.96 | 1,848; 1.63 | 4,069; 1.98 |
