# An uplink shared by hundreds of slow links

**Problem.** When every home pulls, an office's 200 Mbit/s carry 100 to 500 pulls of 0.2 to 1.5 Mbit/s. The first full-scale
simulation had every office's FIFO full (median request 1.7 times the floor), and 600 homes gave 1.54. `--slowest` showed the
excess in the `fifo` column of the response, so the uplink shaper was not holding the queue.

All figures are simulated. "300 pulls" is `all_pull` with 300 homes and two offices.

## The minimum is not a robust estimator

The common delay was the lowest delay of any link. Beside the true queue, from a fluid model of the uplink, it read:

| True queue, ms | Minimum | Median | Minimum before jitter is subtracted |
|---|---|---|---|
| 6.7 | 0 | 0 | 6.4 |
| 13.7 | 0 | 1.2 | 13.4 |
| 14.8 | 0.8 | 15.9 | 14.6 |
| 28.7 | 13.7 | 21.4 | 28.5 |

A slow link's packets are over 8 ms apart, so each counts as a jitter sample, and the link learns the FIFO's swings as up to
15 ms of jitter. The served rate is derived from the queue's growth, so the capacity estimate swung between 160 and 317 Mbit/s.

| Step | Result |
|---|---|
| Subtract twice the lowest jitter of all links, not each link's own | 300 pulls: 1.33 to 1.05 |
| Beyond 12 links, take about the lower third instead of the minimum | Meant for new links, whose base includes the queue, and idle ones, whose base has drifted. Not measured alone. With both: full scale 1.09 at 0.872 |
| Beyond 12 links, a queue starts at 2 ms instead of 0.4 ms | With 400 us of timing error, goodput ratio 0.835 to 0.868. Without noise, headline 1.04 to 1.09 |

The first guess, a quantile alone, would have failed: at first half of the links had learned false jitter. The third step undid
a regression of the second. On real daemons a clock that stepped by 0.9 ms moved the quantile, and each false queue cost the
1.5% of headroom and blocked growth, down to 45 to 160 Mbit/s.

## Competition latched

In that full-scale run one office of 40 had a saturated CPU, and the mesh a p99 of 3, for 25 s. No small scenario reproduced it
in 48 seeds. Four seconds of TCP on an office's uplink did produce a lasting state with the FIFO full, so that is the presumed
cause. The verdict of competition removed the shaper's limit. The links then sent 250 to 390 Mbit/s, lost a quarter of it, and
took each other for the competitor.

| Option | Result |
|---|---|
| Discard the verdict every few seconds and drain | Not built: recovery waits for the next test, and each release overflows again |
| Keep the limit, with a floor of 56% of the earlier capacity | Chosen. The median request is back at the floor within 2 s of the TCP's end. Before, it stayed at twice the floor for the remaining 13 s |

## Where the capacity goes

Percent of the uplink, from `--budget`, with one link per pull and no idle sessions:

| | Bulk | Request payload | Headers | Repair | Resent | Acknowledgments, reports | Idle | Goodput ratio |
|---|---|---|---|---|---|---|---|---|
| An average office, 250 lookups/s | 82.4 | 7.5 | 5.0 | 2.1 | 1.2 | 0.6 | 1.3 | 0.89 |
| The busiest, 1,070 lookups/s | 51.1 | 31.3 | 5.0 | 9.5 | 0.8 | 1.1 | 1.3 | 0.74 |

Repair packets add 30% to lookups, which average six packets. The 6,000 sessions' keepalives and reports take about 2% more.
So the busiest office cannot reach 0.85 by itself, and its pulls start from 0.7 of their share.

## Real offices left 4% of the uplink idle

At full scale real offices had a goodput ratio of 0.79, and the simulator 0.88. One real office with
150 pulls and 300 lookups per second reproduced most of the gap (0.834), and was instrumented to
count every datagram by type and the tokens that overflowed the shaper's bucket.

The capacity estimate was right (198.6), and 7.9 Mbit/s overflowed although bulk nearly always
waited. 97% of the turns were ended by the link's own pacer, after one packet. A link of 1 Mbit/s has
1.6 ms of credit, an eighth of a packet, so it lost whatever time it waited in the scheduler or for a
late loop, and could not catch up afterwards.

One run each, on the same three machines:

| | Goodput ratio | Headline | Overflow, Mbit/s | Bulk acknowledgments per second |
|---|---|---|---|---|
| Before | 0.834 | 1.22 | 7.9 | 5,020 |
| A link keeps up to five packets of credit, and its turn may overdraw the shaper (chosen) | 0.873 | 1.11 | 0.5 | 3,400 |
| Also links that grow quickly while the shaper limits them | 0.870 | 1.13 | 0.3 | 3,380 |
| Also twice the shaper's credit for lateness, and a queue from 3 ms | 0.869 | 1.26 | 0.8 | 3,330 |

The wrong guesses were the last two rows: that noise lowered the links' rates, and that the shaper's
bucket was too shallow. The links' rates added up to 730 Mbit/s all along. The simulator gains
nothing in goodput (0.882 to 0.881), and its bulk acknowledgments fall by a third too.

The overdraft alone: a real loop turns 9,000 times a second, so the shaper released one or two packets
at a time and cut most turns short. With 534 pulls, on other machines each time, acknowledgments were
5,600 per second without it and 4,100 with it, at goodput ratios of 0.68 and 0.72.

Turns of six packets among 500 pulls would be seconds apart when little of the uplink is left, so a
turn is bounded by 150 ms of the fair rate. Bulk also keeps 32 packets of each scheduler call. Both
were added from reading the code, and their gains were not measured alone.

### What longer turns exposed

In the scenario of [competition](#competition-latched), the FIFO now stayed full for good on most seeds.
Beside TCP the queue is level, so some links take it for a route change. The quantile then alternates
between 50 ms and 0, and each fall reads as four times the capacity. A capacity far below the peak
rate was also discarded, after which the links sent 455 Mbit/s into 60.

| Simulated | Seeds with a headline above 2, from 3 s after the end of the TCP |
|---|---|
| Before longer turns | 0 of 45 |
| With them, and windows with such a fall skipped | 34 of 90 |
| With them, and the capacity raised to 78% of the peak rate instead of discarded | 72 of 90 |
| Also no overdraft while a queue stands | 5 of 40 |
| Also a fall counts as at most half of the elapsed time | 1 of 40 |
| Also a fall faster than time counts as none (chosen) | 0 of 40, and 0 of 60 other seeds |
| The same, but with the capacity discarded | 15 of 60 |

The limit on a fall applies only beside bulk. Without that condition an interactive overload, whose
pauses do drain the FIFO at full speed, missed its latency limit. Links still take a level queue for a
route change; only the consequences are bounded.

### The real budget

Percent of the uplink in `all_pull` with 6,040 daemons, at c4829d9. Request payload is the offered load.

| | Bulk | Request payload | Bulk headers, resent | Repair | Request headers | Acknowledgments, copies, probes | Link control | Headroom | Idle |
|---|---|---|---|---|---|---|---|---|---|
| The median office | 82.0 | 6.8 | 5.3 | 2.0 | 0.3 | 0.9 | 0.4 | 1.3 | 0.8 |
| The busiest | 49.0 | 31.3 | 3.3 | 9.0 | 2.4 | 2.4 | 1.2 | 1.5 | 0.1 |

## Pulls during an interactive overload

Bulk kept a fixed 2% of the uplink. With 534 pulls that is a packet each in 1.6 s, and fair queueing
makes a link that has just sent three packets wait three such rounds. Simulated, with lookups at twice
the uplink for 8 s, four seeds:

| Reserve | Longest stall | Slowest refusal, beyond the round trip | p99 of admitted lookups, onset included |
|---|---|---|---|
| 2% | 4.0 to 6.6 s | 189 to 444 ms | 4.7 to 8.1 |
| A packet per waiting link in 300 ms, within 2 to 10% (chosen) | 1.3 to 1.7 s | 236 to 350 ms | 5.2 to 8.9 |

Serving the reserve in round robin would need only a third of it, but would ignore weights; it was not
built. The cap of 10% holds about 1,000 pulls per 200 Mbit/s under 3 s, by calculation. The reserve
counts links, so many streams of one session share one link's part.

## Half a share

With Jain's index at 0.99, a few pulls still got 0.30 to 0.49 of their share. The first reading of a trace, that they kept a home
as a useless second route, was wrong: they had dropped it. Removing a circuit left the other one its half of the session's weight
for good. With the shares restarted, the lowest of 200 pulls goes from 0.40-0.48 to 0.80-0.82 in three seeds.

## Restart

The busiest office restarts with 6,000 sessions and 1,600 requests per second, at 10 us per packet. Each client needs a link
handshake, a rejection and a session handshake.

| Change | Requests succeed again after |
|---|---|
| Sessions without streams close, and a rejection costs a fifth of a handshake's budget | 10.5 s. Before, the CPU alone stayed saturated for 11 s |
| Also no copies and fewer probes towards an overloaded neighbour | In that same figure; removing them later changed nothing. Dropped |
| A peer that answers but ignores the hello counts as overloaded | 8.5 s |
| Also no races at all while the peer is overloaded | 7.5 s. Dropped: a route that fails during an overload must be replaced |

The wrong guess was that the 25,000 probes per second came from each home's own retries. A trace of single homes showed one per
second. The rest were races through other homes, started because a link without a handshake could not carry the overload flag.
The handshakes of 6,000 links and of the requesting homes' sessions take about 5 s of CPU, so only one handshake for both would
gain much more.
