# Which estimators earn their code

**Problem.** `src/core/congestion` had a rule for each trace that anyone had read, and nobody had measured the older rules again after newer ones arrived.

**The count.** Lines are those of the `.h` and `.cc` files directly in the directory, without `*_test.cc` and `test_*.h`. Constants are the lines among them that match
`constexpr [^(=]*\bk[A-Z]\w* *[={]`. Release 0.2.1 has 7,338 and 475. This work began at 7,583 and 483, and ends at 7,333 and 472.

**Method.** Each of 41 rules got a switch. They were turned off in groups, and a group that did worse was split. The judges were the tests, 30 scenarios on 4 seeds (half with late and
stalled hosts), 60 wide meshes, and 12 seeds of the shaper scenarios where four did not decide. A rule with a recorded gain on real daemons stayed, whatever the simulator said.

With 35 rules off at once, only two of 314 simulation tests failed, one of them before too. The recovery tests and the distributions found what mattered.

| Deleted | Evidence |
|---|---|
| `ConstantDelayDetector` | It told a longer path from a queue. Taking every delay that is no own queue for a longer path passes all recovery, overload and narrow-path tests; the opposite fails four |
| The uplink's correction for loss and its second history of sent bytes; a shallow capacity's end after three low measurements; a burst limit's reset behind a bucket; the block of forecasts after an abrupt queue | Together with the detector and two rules that stayed: `shaper` 0.872 against 0.881, `long_pause` 0.858 against 0.851. Wide mesh 126, for which the last was written, is identical |
| The return of a sender that outgrew its share of a bucket, and an access link's restart after spending its tokens | 0.881 and 0.852 |
| The correction of a capacity by its cycle's mean rate | 0.878 and 0.849 |
| Trains as the fill rate after a burst | 0.878 and 0.835, together with the same rule for an access link. That one stayed, because one later run of twelve had the overshoot that it was written for |

| Kept | Without it |
|---|---|
| The pause while a burst's feedback shows a queue | `long_pause` has a p99 ratio of 2.0 instead of 1.06 |
| A bucket's depth from spent tokens | 1.43; `repeated` 1.46-1.66 instead of 1.26 |
| Frequent trains far below the bandwidth; the retest of a doubtful capacity | `long_pause` 1.21 and 1.19 instead of 1.10 |
| Headroom for other links' replies; the threefold burst rate | `churn` 1.26 and 1.22 instead of 1.20, on ten seeds. On 142 slow meshes neither gains anything |
| The uplink's wait for the slowest feedback | A relay's owner loses 1% of its goodput, and `RelayOwnerTest` fails in 7 of 24 placebos instead of 1 |
| The immediate limit at a collapse | The slowest request of `rate_drop` takes 858 ms instead of 765 |
| The ramp after an own queue, the queue's rate as a bound, and four rules for dips and short buffers | Recovery tests fail |
| The convex hull of a probe, instead of the minima of its first and last third | In a group of six, `bulk_start` had 0.715 instead of 0.732 |

The deletions together made `cases/token_bucket` worse: a p99 ratio of 2 on five of twelve seeds instead of one, and on two with the two rules back. A policer was left alone for 30 s only if its
capacity had repeated within 1.1%, which a measurement from loss does by chance. It now needs the usual 4%, and none of the twelve is above 1.1.

**Possible cost.** Each deletion is within the noise, but their sum may not be. An intermediate version, with three more rules deleted, had a goodput ratio of 0.841 against 0.848 on the wide meshes.
In generated mesh 70176, a home behind a shaper of 6 Mbit/s, a late overshoot raises the p99 above twice the round trip in 5 of 100 placebos, against 1-2 before. Removing only the correction by
the cycle's mean rate also gives 5, so that is the first rule to try again.

## Merges

- `CapacityModel` replaces `CapacityHistory` and `TokenBucketModel`, which had been asking about each other through the controller.
- `MessageRateEstimator` reads a `FeedbackSampler` instead of grouping packets itself.
- One `TrainAverage` replaces three decaying sums of bytes over time.

The three detectors of overflow remain. They look alike, but see different things: a sender knows each lost packet and its size, a receiver only gaps, and the jitter estimate must freeze
before either can see a queue. `BottleneckModel` therefore holds a link's measurements, and `CapacityModel` what a controller concludes from its cycles, on links and access links alike.
