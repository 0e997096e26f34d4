# The link's rate controller

Figures are "headline at goodput ratio", from the simulator unless marked as real. Each pair was
measured just before and after that one change, so pairs are not comparable with each other.

## Problem

The link must be full and its FIFO almost empty, at 5-200 Mbit/s and 20-250 ms, without trusting
loss. A controller that finds capacity by raising its rate until it sees a queue overshoots for a
whole round trip: 25% too fast for 250 ms is 62 ms of queue.

## Design

Hold the rate at the measured arrival rate, and look for more with pulses that a pause repays before
any feedback arrives. The queue that a failed pulse builds is then independent of the round trip.
`docs/congestion-control.md` has the result. What follows is what went wrong on the way.

## Pulses

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Real processes: goodput ratio 0.005, while the simulator gave 0.9 | Requests alone exceeded the initial share, so bulk never sent and nothing was sampled | Interactive load that causes no queue is a lower bound on the share | Normal start |
| With wake-ups 1 ms late: 0.14 | A pulse is a few milliseconds long, and late timers cut it short | Pulse length and pacing credit follow the measured timer lateness | 0.88 |
| Overshoot after a host stall | One late packet tilted the least-squares slope | The median of pairwise slopes | Gone |
| Overshoot beside cross traffic | Trains understate the capacity there, which overstates the spare rate | A margin on the peak rate; take 80% of what is found | Gone |

The lesson of the first two rows: a simulator with exact timers hid both. `--wakeup-us` exists since.

## Base delay

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Both directions loaded, 100 ppm of drift: 0.62 | Each base was a windowed minimum, and neither direction was ever empty | The two bases must sum to the base round trip; a pause once a second | 0.92 |
| A route change of a few ms: 0.55 | The added delay looked like a queue, and the rate fell without end | A level plateau of minima raises the base | 0.91 |
| 20 homes at one core bottleneck: headline 17-32 | A full buffer is a level plateau too. Links adopted it as their base, and the others then took it for TCP and competed | A plateau with over 7% loss is no route change; a minor link needs three checks to compete | 1.56 |

## Last miles

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Token-bucket shaper: 3.45 | A full bucket passes every pulse, so the rate rose, emptied the bucket and collapsed, periodically | Remember the rate at which that happened, for 20 s | 1.07 |
| Policer: no delay signal at all | | A cumulative-sum test for loss above the background; hold the delivered rate | 1.03 |
| Shallow buffer, real processes only | Host stalls raised the maximum delay, so overflow no longer coincided with it | A likelihood-ratio test that tolerates outliers | Detected |
| Bulk that starts after a TCP download: 0.60 | It competed from its own tiny share | Compete from the peak rate, which trains measure through a full FIFO | 0.83-0.89 |

## Fairness at a bottleneck in the core

With one fixed target, any division of the link is an equilibrium: Jain's index was 0.63. A target
that falls with the rate, as in Swift's flow scaling, has one equilibrium, but the approach to it slows
with the square of the round trip. A separate term with the same pace for every link gave 0.83-0.89.
`cases/fairness_core` later measured 0.898-0.996 over five seeds. It stays noisy because the links belong to different nodes, so the
only shared signal is a queue that we keep at 1-2 ms, close to its noise.

## Tried and dropped

Several senders replying into a buffer smaller than one reply reach 2.1-2.9. Pacing their bursts more
slowly, in proportion to the buffer, left the geometric mean over such scenarios unchanged (1.96): it
gained 0.03 of goodput and took one scenario from 1.23 to 1.95, because a slow reply is late too.

## The two benchmark targets that real processes miss

`churn` measures 1.44 against 1.35. Its floor is 26 ms, so the target leaves 9 ms for everything. The
simulator gives 1.24 without host noise, and 1.29-1.66 over eight seeds with 0.1 ms of it. With
`routing=direct` the same seeds give 1.29-1.42. In the slowest run that we traced, a second route for
the upload ramped beside the first before the uplink's capacity was known, and queued 70 ms. Four
changes brought the scenario here from 2.1: the downlink ceiling, the uplink shaper, grants from
vacated capacity, and the jitter dead band.

`rate_drop` has a slowest request of 786-947 ms against 900. The rate falls to a tenth, so each
millisecond sent at the old rate queues ten. One round trip accounts for 600 ms, and the rest is the
time for two samples to agree and a report to leave.

On a host that stalls for tens of milliseconds, `herd` degrades to 4-7: a stall delays every link at
once, which the uplink's estimator takes for a full access link. It is 1.14-1.70 on an idle host.
