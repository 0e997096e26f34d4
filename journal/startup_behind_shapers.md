# Starting behind a shaper

Figures are simulated medians of p99 / floor at the goodput ratio, unless they say otherwise. Half of the
seeds have a late host (`--wakeup-us 150 --timing-error-us 100`). We tuned on all of them.

## Problem

We scaled the rates, delays, buffers and loss of 16 benchmark scenarios at random, by factors of 0.6 to 1.6.
Their medians held. Then we also put a token bucket of 8 KB to 1 MB on every node, as `tbf` or `htb` would,
and 1-6 ms of reordering jitter on half of the runs. Two scenarios failed:

| Shaped variant | Result | Cause |
|---|---|---|
| `churn` | 6.8, worst 33 | Its first push starts after the warm-up. Every probe passed the bucket, each raised the rate fourfold, and feedback lagged two steps |
| `rate_drop` | Goodput ratio 0.64 | The sender cruised for 6 s before it noticed that the rate was back |

`shaper` had hidden the first one, because its first transfers are in the warm-up.

## Bursts

Nothing shows a bucket's fill rate C until it is empty. A steady sender at r then queues (r - C) L bytes in
its loop delay L, and that queue lasts for L plus the time to drain it. A sender that sends each loop's bytes
as one burst and then waits queues half as much on average, and the queue is gone when its feedback arrives.
A bucket smaller than C L shows before the mean rate reaches C at all.

| Step, each on top of the last | Shaped `churn`; worst of 12 | Shaped `rate_drop`, goodput ratio |
|---|---|---|
| Before | 6.8; 33 | 0.64 |
| Bursts that grow by up to 70% | 1.95; 17 | 0.65 |
| A cruise of 0.5 s behind shapers | 2.5; 17 | 0.77 |
| Steps from the rate really used, at most 48 KB more per loop; a pause while feedback shows a queue | 2.1; 8.6 | 0.81 |
| A rise counts only after a second bucketful, and the short cruise applies only after a drop | 1.8; 3.7 | 0.81 |
| The queue must grow through the burst, and its result is retested | 1.6-2.2; 4-9 | 0.81-0.83 |

The last row's range is over later builds that should not differ, so it is the noise of 12 seeds. The target
of 1.35 is still missed on this variant: a push through 430 KB at 10 Mbit/s queues once for up to the 330 ms
in which that bucket fills, and requests of 25 ms share the link.

`shapers/first_transfer` went from 6.3 at 0.90 to 1.4 at 0.86 (worst of 8: 1.8). Real daemons behind the
kernel's `tbf`, one run each on a busy machine: 7.9 at 0.89 before, and 2.7 at 0.86 after.

## What went wrong on the way

| Symptom | Cause | Change |
|---|---|---|
| A relayed pull stayed at 40 of 130 Mbit/s for 11 s | A 2 ms stall at the end of a sparse burst looked like a queue | The delay must rise through the queued part. One burst's result is unconfirmed, and is retested within 2 s |
| The rate reached 590 Mbit/s on a link of 11 | Flow control cut each burst to 40 KB, and each still counted in full | A step needs a quarter of the burst, and starts from the mean rate |
| A plain 200 Mbit/s link at 250 ms carried 0.18 of its capacity in the first 4 s, not 0.45 | One compressed pair of eight selected bursts | The median train decides |
| A second route's trial queued 300 ms behind a 3 MB bucket | The old overshoot had taught the access link its capacity; a short queue did not | Bursts leave in pairs, and an access link takes their spacing |
| A bucket's depth read 7 MB | A capacity error of 3% was integrated over seconds | A burst counts only if the capacity did not rise. The mean rate between two queues bounds the capacity |
| Overload with bulk failed 6 of 24 seeds, not 2 | A link took a queue's swings for 37 ms of jitter, and so allowed for a bucket | Trains that all agree are certain: 1 of 24 |
| `last_mile` fell from 0.89 to 0.85 | Noisy trains restarted a full link, and the bursts' pauses idled it | Short probes near a known capacity |

## Found beside it

**Reordering jitter.** All of the jitter was subtracted from each delay, so a queue had to exceed it. But
independent jitter spares some packets of a fast stream. Subtracting less took variants of `reordering` from
1.31 to 1.23-1.26 at an unchanged goodput ratio. Wi-Fi does not reorder, and stays blind to 10 ms: at a shared
bottleneck its links keep that much queue, and the others fall to 0.2-0.3 of their share (wide seeds 99, 112
and 364). That is not fixed. Weighing the first windows of the jitter estimate more was tried against
estimates that start too low, and took `shared_core` from 1.12 to 1.21.

**A varying rate on a late host.** Single stretched pairs dominated the squared errors, so the forecast was
mostly off. `cases/varying_rate`, late host only, 8 seeds:

| Variant | Result |
|---|---|
| Before | 1.76 at 0.67 |
| Trains of 2 or 3 ms | 1.83-1.87 at 0.69 |
| And a longer memory of the errors, with a smaller margin | 1.60 at 0.66 |
| And all bulk in trains | 1.51 at 0.65 |
| And absolute errors, with the median of three trains | 1.24 at 0.70 |
| A safety factor of 0.98 instead of 0.93, and a faster rise | 1.52 at 0.75; dropped |

Twelve fresh seeds gave 1.22 at 0.71, against 1.64 at 0.67. In `wireless`, the two homes' queues sometimes
coincided, and the office then limited its whole uplink to one home's forecast for 20 s. An access link now
follows a forecast only for 5 s after a queue.

**Competition that outlived TCP.** Each competing link may grow to 56% of the bottleneck, so 120 links kept an
office's FIFO full on 6 of 16 seeds, until a third of them took its delay for a new route. The uplink's own
competing rate now bounds their sum. Links of different nodes have no such bound.
