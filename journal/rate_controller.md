# One control law for links and access links

This replaces the design of `link_control.md` and the estimator of `access_links.md`. All figures are
simulated: p99 of T / floor at the goodput ratio. Named scenarios are medians of 6 to 24 seeds, half of
them with a late host (`--wakeup-us 150 --timing-error-us 100`). "Old meshes" are seeds 1-400 of the
first generator with 10 KB replies, and "wide meshes" seeds 1-300 of the widened one. We tuned on both.
Other work landed in between, so only figures in one row compare.

## Problem

The earlier law held a standing queue of 1-2 ms and found spare rate with short probes. At a bottleneck
that 24 unrelated links share, each link measured the same spare rate and took it, learned the
resulting swings as jitter, and then took the others for TCP. `shared_core` gave 1.81 at 0.74. The
standing queue also needed a calibration pause, a separate headroom limit and three token-bucket
detectors to undo its effects, and the access links had a second, similar law.

## Design

Cycle around the capacity instead. Then the queue empties in every cycle, which refreshes the base
delay, leaves headroom and refills a token bucket, with no mechanism for any of them. Probes only speed
up the start. The same class serves links and access links.

A smooth law with a target that falls with the rate, as in FAST or NADA, was considered and not built:
it needs the standing queue, and turns each millisecond of error in a base delay into a lasting error
in the rate.

Two observations removed the detectors. Trains that waited in a queue show a bucket's fill rate, while
the others show the line rate, so one comparison tells both whether there is a bucket and whether the
sender has it to itself. And a competing sender that keeps a fraction of its *own* earlier rate cannot,
together with the others, keep a queue full, so a false verdict is harmless.

| | Earlier law, with the reordering fix | This law |
|---|---|---|
| `shared_core` | 1.81 at 0.74, lowest share 0.16 | 1.13 at 0.89, 0.66 |
| `shared_core_branch` | 1.49 at 0.86 | 1.13 at 0.87 |
| `shaper` | 2.63 at 0.87 | 1.08 at 0.86 |
| `reordering` | 1.24 at 0.79 | 1.27 at 0.91 |
| `churn` | 1.24 at 0.88 | 1.28 at 0.87 |
| `wireless` | 2.29 at 0.61 | 2.06 at 0.57 |
| `relay_failure` | 1.12 at 0.87 | 1.12 at 0.85 |
| `cases/bulk_start` (pulls of 2 s) | 1.07 at 0.77 | 1.05 at 0.71 |
| Old meshes: geometric mean; P4 misses | 1.30 at 0.876; 61 | 1.29 at 0.874; 47-61 |
| Wide meshes: geometric mean; pulls under a quarter of their share | 1.53 at 0.840; 16 | 1.48 at 0.849; 1-5 |

So the law fixed the networks that it was built for, and by itself did not lower the misses of P4.
`reply_reservation.md` did.

## What went wrong on the way

| Symptom | Cause | Change |
|---|---|---|
| A shaper overshot by 90 ms every 10 s | Trains slow down just before a bucket runs empty, which cleared the model at the worst moment | The fastest trains of the last 3-6 s count |
| `detour` at 1.9 | A link held by its receiver grew to twice the capacity, and the limit was then lifted | The rate leads that limit by at most 10% |
| 30 ms of jitter: 190 ms of queue | The queue had to stand for eight times the jitter, although the jitter was already subtracted | Only rates use the long window. The rate leads the arrival rate by at most 25% |
| The same path refused requests | Jitter stretches a pair, so the bandwidth read 2 Mbit/s and replies were paced at it | An upper bound without the jitter |
| Links stuck at 60% for good | A capacity measured during another link's start looked like a bucket, and each restart returned to it | The receiver's grant overrides the model |
| After a TCP download, a downlink stayed at 16 of 50 Mbit/s | Dominance, once seen in a drain, was kept | It ends below 55% of the service rate |
| A pull fell to 4% of its share | An error of 1 ms in the base delay kept it draining | The delay floor. A law of this kind is stable only with it |
| `churn` up to 2.6 on a late host | Three noisy pairs agreed on twice the rate, and released the uplink | Such a jump needs three times the rate |
| Many pulls starting at one office: 1.29-1.54 | Each link's probe found the same spare uplink | A provisional limit at the fastest trains' rate: 1.18 |

## Tried without gain

| Idea | With | Without |
|---|---|---|
| A link that something else limits ignores 10 ms of queue | Old meshes 1.335 at 0.877; `shared_core` 1.22 | 1.328 at 0.874; 1.14 |
| Jitter sampled under load too | Old 1.293, wide 1.462 | 1.306, 1.450 |
| The downlink takes excess loss on several links as its capacity | Wide 1.462 at 0.844, 9 starved pulls: offices mistook their homes' policers for their own | 1.500 at 0.850, 5 |
| Shapers probed every 6 s, and only policers every 30 s | Wide 1.506 at 0.851; worst `shaper` 2.86 | 1.474 at 0.848; 1.26 |
| A provisional limit that leads the mean rate by 3% | The same gain on `pull_surge`, but it grows only while 97% of it is used | Replaced by growth while it binds |

About 80 constants were also perturbed together by 30%, in 10,000 mirrored pairs of runs. Apart from the
sample window, hardly any gradient exceeded the noise, and following them for two steps left the old
meshes at 1.31. Every real gain came from reading a trace. The constants are not delicate, but there
are still many of them.
