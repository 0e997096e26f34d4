# Stalls of the host

**Problem.** `relay_failure` had a goodput ratio of 0.85 in the simulator, but 0.65-0.75 on the benchmark
machine, where 0.1.0 had 0.86. Confining the whole test bed to two cores reproduced it: 0.68 against 0.82.
The emulator was never more than 2.3 ms late in that run, so long stalls were not needed. Its real-time
thread preempts the daemons for fractions of a millisecond, half of the time.

The simulator now models stalls. "Stalled" below is `relay_failure` with `--process-stall-percent 10
--network-stall-percent 10 --stall-ms 2 --wakeup-us 100 --timing-error-us 60`. The same model was patched
into 0.1.0. Goodput ratios, two seeds each:

| Stalls of 3 ms | `bufferbloat`: 0.1.0 | 6d83e71 | `relay_failure`: 0.1.0 | 6d83e71 |
|---|---|---|---|---|
| Processes 5% | 0.83 | 0.87 | 0.82 | 0.78 |
| Network 5% | 0.85 | 0.84 | 0.83 | 0.73 |
| Both 20% | 0.71 | 0.58 | 0.53 | 0.28 |

## Causes

We expected each stall to cause a drain and a lower capacity. But links spent only 1-4% of their samples
in drains. What mattered was why they did not recover.

| A trace showed | Cause | Change |
|---|---|---|
| A token bucket on four links in five. It blocks a restart, and startup stops at the last capacity | One early pair that arrived in one piece read 6 Gbit/s, and the maximum was kept for 6 s. One queued pair that a stall stretched halved the service rate | A new bucket needs a 200 ms average of fast trains. A slow queued train counts only if the next agrees |
| The rate counted as in use in a sixth of the samples, so it could fall but not grow | Pacing credit that overflows during a stall counted as unused | It does not while bulk waits for the pacer |
| A link at 92 Mbit/s fell to 53 for 4 s | A drain during startup takes the capacity from one sample of 20 ms | After a step in delay, the carried rate is a lower bound |
| Long cruises at 83 of 100 Mbit/s | A drain of 10 ms barely changes the capacity, which then looks confirmed | A dominant sender undoes a brief drain that began with a step |
| In `churn`, a downlink probed for seconds within its headroom | The reverse: each brief drain was undone, although its packets arrived at exactly the known capacity | For an access link that confirms the capacity. Simulated with a late host, 8 seeds: 1.29 to 1.26. Real, 3 seeds: 1.25-1.33, after 1.40 and 1.42 |

## Options

Stalled, each alone, on two seeds. The spread between seeds is about 0.04, so only their sum is certain.

| Option | Goodput ratio (0.63 without; 0.1.0 has 0.75) | Kept |
|---|---|---|
| Lost credit is not unused | 0.66 | Yes |
| No drain for a queue that shrinks fast enough to end within a loop delay | 0.67 | No: 0.737 without it and 0.732 with it, beside the others |
| Links ignore a queue that the uplink's controller drains | 0.66 | No: 0.731 against 0.732 |
| Pacing credit for five packets whenever the uplink is shaped | 0.66 | No: 0.694 against 0.691 |
| Sharing senders also undo a drain that began with a step, and keep the age of their state | 0.66 | No. It gave stalled `detour` 0.74 for 0.71, but the shares of six links diverged to 6-39 Mbit/s |
| The circuit's window falls to the recent maximum of the flight, not to the present one | 0.65 | No: a pull beside a push had 0.86 for 0.89, on four seeds |
| No immediate reaction to a collapse of the arrival rate | 0.60 | No |

On four seeds, the first six with the two rules for steps gave 0.70, and 0.74 with the bucket model
switched off, which is how the false buckets were found. Startup was then rebuilt for other reasons. On that
code, three seeds gave 0.65 without these changes and 0.69 with them, before the fifth and sixth were dropped.

**Wrong guess.** Not counting probes that a stall had spoiled seemed to gain 0.02. Unbounded, it kept links
behind shapers in startup (0.83 for 0.87), and bounded it gained nothing.

## Pulls that looked self-paced

On four cores `herd` reached its rate after 8 s, where 0.1.0 needs 3 s, and the slowest pull got 0.2-0.55
of its share. We blamed the batches, and then a batch that waited in a full relay. But no bulk packet left
the office in the first 6 s. While one server filled the read-ahead of 60 pulls, each saw pauses of over
5 ms, as a display makes. All stayed large messages on one route, so their trials of other routes failed,
and the next trial came 7 to 21 s later. A pause must now be 2 ms longer for each stream beyond eight that
is filling. The lowest share was then 0.59-0.84. The simulator could not show this, because its
applications take no time.

## Real processes

Each scenario with its test bed on two cores, 14 runs side by side on an otherwise idle virtual machine,
alternated with 0.1.0 on seeds 201-203. This was 8290121 with all options but the second, third and last,
and before the changes for `churn` and for self-paced pulls. Cells are medians, p99 / floor at the goodput
ratio.

| Scenario | 0.1.0 | Changed |
|---|---|---|
| `bufferbloat` | 1.11 at 0.89 | 1.11 at 0.90 |
| `head_of_line` | 1.07 at 0.89 | 1.05 at 0.88 |
| `long_haul` | 1.03 at 0.91 | 1.02 at 0.90 |
| `detour` | 1.15 at 0.89 | 1.13 at 0.88 |
| `churn` | 1.28 at 0.88 | 1.38 at 0.87 |
| `slow_link` | 1.22 at 0.89 | 1.23 at 0.90 |
| `herd` | Failed requests in two runs, at 0.30 | 1.98 at 0.56 |
| `last_mile` | 1.23 at 0.90 | 1.22 at 0.89 |
| `household` | 4.28 at 0.87 | 4.26 at 0.91 |
| `rate_drop`, slowest request | 683 ms at 0.88 | 749 ms at 0.89 |
| `relay_failure` | 1.33 at 0.85 | 1.24 at 0.80 |

6e68945, on a machine whose other cores were fully loaded:

| Scenario, cores | Seed 401 | 402 | 403 |
|---|---|---|---|
| `relay_failure`, 2 | 1.31 at 0.81 | 1.34 at 0.82 | 1.39 at 0.79 |
| The same with 0.1.0, side by side | 1.31 at 0.85 | 1.67 at 0.86 | 1.77 at 0.84 |
| `churn`, 2 | 1.25 at 0.87 | 1.36 at 0.86 | 1.35 at 0.86 * |
| `long_haul`, 2 | 1.02 at 0.89 | 1.02 at 0.90 | 1.09 at 0.86 * |
| `herd`, 4 | 1.28 at 0.88 | 1.30 at 0.83 | 1.32 at 0.86 * |
| `herd`, 2 | 1.56 at 0.77 | 1.85 at 0.76 | 2.25 at 0.20 * |
| `shared_cpu`, 1 for the daemons and 1 for the test bed | 1.60 at 0.68 | 1.48 at 0.63 | 239 at 0.35 * |

In the marked runs, other programs took 0.7 to 1.6 of the same cores. In `shared_cpu` they filled the core of the
load generators, which probably explains its latency. Repeats under that load gave 433 at 0.27, and 2.63 at 0.16
with three failed requests for `herd`. In seed 402 on four cores, `herd` took 13 s to reach its rate, so a relay's
throughput varied by 0.25. We did not trace that run.

## Open

- Under heavy stalls 0.1.0 still moves more bulk through relays, mostly because a new link finds its rate
  one or two seconds sooner. With a real-time loop that takes 20% of both cores in stalls of 3 ms, an
  intermediate build had 0.67 against 0.71.
- A sharing sender still loses its headroom to each stall that leaves a queue.
- Simulated `shared_core` has two modes, with and without these changes. In the worse one, a home's
  downlink counts as dominant on the shared path, and its link takes four times its share. Ten seeds gave
  1.16 at 0.880, and 1.14 at 0.884 with the changes reverted. 6ef0ec6 had 1.12 at 0.886.

## An office's uplink while its event loop stalls

A link cannot make up for idle time, so something must send during the stall.

| Option | Outcome |
|---|---|
| A standing queue in the modem | Bridges a stall of its own length, and delays every request by as much |
| Departure times that the kernel keeps (`SO_TXTIME`) | Needs the `fq` or `etf` qdisc, which is not the default. Bulk that is numbered already would also be overtaken by replies |
| A thread that sends prepared bulk | The same reordering, and requests still wait |
| **A thread that runs the loop's turns** | Chosen |

Two real-time threads on two virtual cores of a busy host woke every millisecond, and one then worked for 0.4 ms. In 15 s the worker
was 2 ms or more late for 762 ms at its wake-ups, and lost 716 ms in the middle of its work. The other thread was late for 1,402 ms,
but only for 139 of the worker's 762. So cores stall almost independently, and the other core can cover a late wake-up.

`StandbyThread` checks every 2 ms, from another core, whether the loop's thread has overslept, and then runs its turns. It starts
after one late wake-up and pauses 30 s after the last. An event loop with that work and no node, beside the old one for 20 s on a
host with 7% of steal time, and again with the cores exchanged:

| | Time beyond the pacing credit | p95 wait, ms | p99 wait, ms |
|---|---|---|---|
| Without | 8.1%, 5.4% | 3.2, 2.6 | 9.0, 6.8 |
| With the standby | 3.9%, 4.2% | 2.3, 2.4 | 8.3, 6.9 |

A real office with 200 pulling homes and an uplink of 100 Mbit/s then had its loop's thread stopped by `ptrace` for 20 ms in every
100. It carried 0.05 Gbit/s twice, against 0.04 and 0.03 without the standby, and no stream failed. The four cores lost one to steal
time, so the lookups' p99 shows nothing: 269 and 117 ms against 135 and 213.

**What no implementation can cover.** A stall of all cores leaves nothing to run. A stall in the middle of a turn leaves the node's
state half changed, and packet numbers possibly used, so no other thread may continue from it. The longest stalls of this
test remained, which is why its p99 did not move. Only a shorter turn lowers that share.
