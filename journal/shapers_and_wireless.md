# Kernel shapers, varying links and Wi-Fi

The rate controller had run only in the simulator. This entry checks it against the kernel's `tbf` and
`htb`, and then tries to reach the `wireless` target. Real runs shared a busy 32-core machine, and each
figure is one run unless it says otherwise. "1.3 at 0.72" is a p99 over the floor at a goodput ratio.

## Real daemons behind the emulator's own links

They agree with the simulator: `bufferbloat` 1.17 at 0.89, `churn` 1.28 at 0.87, `shaper` 1.13 at 0.83,
`shared_core` 1.12 at 0.89, `reordering` 1.27 at 0.90, `household` 1.10 alone at 0.89, `rate_drop` 794 ms,
and `cpu/unshaped` 1.7 Gbit/s.

## Real daemons behind the kernel's shapers

They did not agree. With first transfers counted, 5 Mbit/s with a 16 KB burst had a p99 of 821 ms, where
the simulator had 84 ms.

| Symptom | Cause | Change |
|---|---|---|
| A push overshot every few seconds | The qdisc releases a GSO batch whole. Queued trains showed 700-1,700 Mbit/s, so the link never counted as dominant | GSO only above 300 Mbit/s or on a busy node. `bufferbloat` costs 49.9 CPU seconds per GB instead of 49.1 |
| A 3 MB bucket overshot by 0.9 s in most transfers | The model assumed 300 KB, took the rest for more capacity, and restarted | The depth comes from the first overshoot, and bounds the growth |
| A transfer began with 400 KB at 100 Mbit/s | A real server has not filled the read-ahead yet, so the stream starts as a large message | Large messages keep to a known bucket's rate |
| A push stayed at 25 of 100 Mbit/s | Startup ended at its first probes, and probing adds 4% per second | Below a known bucket's rate, the gap closes within a few loop delays |
| A raised rate went unused | Every bucket cruised for 30 s | Only one that drops and has never held a long queue does |

`./dev bench shapers/repeated --kernel-shaper tbf`, p99 in ms of 40 ms requests, after the first push and
pull. "Before" is the rate controller without these changes. The goodput ratio is 0.88-0.93 throughout.

| Mbit/s, burst | 0.1.0 | Before | `tbf` | `htb` | `tbf`, one office | Longest queue of the first transfers |
|---|---|---|---|---|---|---|
| 5, 16 KB | 89 | 86 | 74 | 75 | 79 | 644 |
| 5, 256 KB | 924 | 68 | 47 | 47 | 42 | 266 |
| 20, 2 KB | 60 | 58 | 51 | 50 | 51 | under 30 |
| 20, 16 KB | 76 | 51 | 47 | 48 | 63 | 109 |
| 20, 256 KB | 388 | 46 | 47 | 48 | 46 | 174 |
| 20, 3 MB | 1,035 | 856 | 42 | 42 | 42 | 995 |
| 100, 32 KB | 49 | 45 | 43 | 45 | 47 | under 30 |
| 100, 3 MB | 242 | 290 | 43 | 43 | 45 | 293 |

The last column is from an earlier build, in which large messages had no limit on an unmeasured path; that
explains its 644 ms. Three of twelve runs of earlier builds had one later overshoot of 260-460 ms. In the
one that was traced, the first overshoot had given too low a depth. A lower bound from that overshoot's
rate was added, and six runs since had none.

After 80 s without bulk (`long_pause`), p99 fell from 85-477 ms to 42-48 ms, at a goodput ratio of 0.76
instead of 0.83. Six homes behind one office's shaper (`shared`) get 1.17 at 0.91. In `rate_change` the
goodput ratio rose from 0.71 to 0.79, and p99 went from 103, 182 and 2,012 ms to 111, 128 and 560 ms for
bursts of 16 KB, 256 KB and 3 MB.

The first overshoot remains. Until it is empty, a bucket of B bytes looks like a fast link. A startup that
grows by e in time T empties it at a rate of about B / T, and queues that for one loop delay. Halving the
steps on paths whose trains exceed 400 Mbit/s changed neither `shaper` nor `shared`, and would slow every
start on a fast link, so it was dropped.

Wrong guesses:

- Bounding every sender's growth by the assumed depth starved slow links (shares of 0.00 and 0.01). Only
  a dominant sender and a measured depth count now.
- A minimum depth of 100 KB made most of the policers tried worse. They keep 300 KB.
- Ignoring every queued train above 400 Mbit/s gave a 2 Gbit/s link a service rate of 196. Only trains
  that fit one GSO batch are ignored.
- Keeping dominance when the capacity repeats let an office take a shared core for its own policer, and
  hold 31 Mbit/s for 30 s. An access link now needs queued trains that confirm the rate.

## A varying rate

A fluid model of `cases/varying_rate` gave the bound first. A sender that knows the capacity of 70 ms ago
and uses 90% of it has a p99 queue of 26 ms. If it also extrapolates a fall, it has none, at a utilization
of 0.86. Simulated medians of 8-12 seeds:

| Variant | Exact timing | Timing error of 100 us |
|---|---|---|
| Before | 1.83 at 0.58 | 1.65 at 0.57 |
| Follow an average of the trains' rates | 1.2 at 0.70 on two seeds | up to 8 |
| Average their spans, and follow only while that predicts the next train | 1.20 at 0.70 | 1.78 at 0.67 |

Trains every 12 ms instead of 150 ms add about 0.02 to the goodput ratio. A bucket whose rate varies was
followed up to its line rate (wide seed 126: 1.29 became 6.06), so a queue that begins abruptly disables
the forecast for 60 s. At a loop delay of 250 ms it doubled the latency (seed 1), hence the 130 ms limit.
On real daemons the label `varying` went from 1.77 to 1.49 and 1.63 in two runs, against 1.11 without bulk.

## Wi-Fi

The target is out of reach of rate control. An oracle that sends at a fixed rate on one route gives this,
for the Wi-Fi home alone, as medians of 6 seeds. Without bulk p99 is 1.40, so the target is 1.82.

| Mbit/s | Usual acknowledgments | One per 20 ms, and no immediate reports |
|---|---|---|
| 10 | 1.67 at 0.31 | 1.67 at 0.31 |
| 14 | 1.74 at 0.45 | 1.77 at 0.45 |
| 17 | 1.89 at 0.56 | 1.91 at 0.56 |
| 20 | 2.07 at 0.65 | 2.18 at 0.66 |
| 22 | 2.19 at 0.68 | 2.28 at 0.70 |
| 24 | | 2.49 at 0.70 |

The latency target allows a goodput ratio of about 0.5, and no rate reaches 0.72, because each uplink
transmission takes a channel access from the downlink. The controller has 2.06 at 0.59. Fewer
acknowledgments changed little, a jitter allowance of at most 3 ms cost 0.05 of goodput, and an allowance
from the median delay instead of the second highest was no better. None was kept.

`wireless` as a whole, on 8 fresh seeds: `varying` has 1.25 times its unloaded p99 (1.50 before), `wifi`
1.46 times (1.50), at a goodput ratio of 0.63 (0.57).

### A bound for any pacer

That oracle still had Vantage's acknowledgments and repair. A second one models only the hop: exponential channel access of 2.5 ms, opportunities of 4 ms at 45 Mbit/s,
40 requests a second with replies of 5 KB, and a round trip of 50 ms. Bulk arrives evenly spaced, and nothing is lost. Feedback cannot improve on that, because the queue
comes from access waits that are independent and over long before a sender 25 ms away hears of them. Cells are multiples of the p99 without bulk, over 4,000 requests.

| Goodput ratio | 0.45 | 0.56 | 0.63 | 0.71 | 0.78 |
|---|---|---|---|---|---|
| No acknowledgments at all | 1.22 | 1.28 | 1.35 | 1.40 | 1.52 |
| One per 25 ms | 1.22 | 1.29 | 1.36 | 1.45 | 1.82 |
| One per 10 ms, and one per reply | 1.25 | 1.30 | 1.41 | 1.71 | 3.36 |

So 1.3 times allows the Wi-Fi home about 0.57. It has 26.1 of the scenario's 45.5 Mbit/s, so a total of 0.72 would need 0.92 on the varying link, where a sender that
extrapolates perfectly has 0.86 before headers. The bound for both is about 0.68, and the target of 1.3 times at 0.72 is not attainable.
The controller has 1.6 times at 0.61 on that home (seed 1), where the last row has about 1.38. That gap is open, and may have grown:
on seeds 301-306 the medians are 1.69 times for `wifi` and 1.11 for `varying`, at a goodput ratio of 0.67.

## The generators

| Seeds | Before | After |
|---|---|---|
| Basic 1-70, used in tuning | 1.273 at 0.873 | 1.274 at 0.875 |
| Wide 1-170, used in tuning; a slightly earlier build | 1.482 at 0.850 | 1.474 at 0.854 |
| Wide 171-230, five of them used in tuning | 1.475 at 0.843 | 1.436 at 0.847 |

Of the 230 wide seeds, three have a goodput ratio under 0.6 (five before), and three a pull under a quarter
of its share (two before). Seeds 194 and 223 cannot reach 0.6: they push and pull over one half-duplex
Wi-Fi hop, whose rate the fair total counts once per direction. Its saturation rate, less 10% for headers,
bounds their ratios at 0.57 and 0.53. `household` lost 0.01 of its goodput ratio on 16 seeds, for an
unknown reason. Seeds 193 and 199, policers whose rate varies, fell from 0.80 and 0.76 to 0.63 and 0.65.
