# Deferring sessions in a cold start

**Problem.** When 6,000 homes connect within seconds, a two-core office refused up to a tenth of their streams, and 17% on
[slower machines](scale.md#protocol-3-at-full-scale). About half of the logged refusals were of handshakes, and half of streams.

In the first three seconds, the second busiest office's handshake threads ran for 0.53 cores. Its event loop ran for 0.44 to 0.54, and
waited for a core for another 0.39 to 0.46. From second 10 the loop alone took 0.67. So the work fits, but not at once, and not in that order:

1. Three threads at 5 more `nice` weigh as much as the loop, so handshakes took time that established sessions needed.
2. `LoadShedder` judged handshakes and streams alike. One refused handshake lowered the limit for streams to 20 ms, and throttled all openers.
3. A rejected session failed its streams, and all later ones for 1.5 s.

## Options

| Option | Assessment |
|---|---|
| A longer queue at the office | Without a link it cannot say that it is alive, so openers retry and race routes. That was [the collapse](office_collapse.md) |
| Handshake threads at idle priority | Any other busy program would starve them. Not built |
| Openers retry after a random backoff | The rejections grow with the number that wait: 6,000 at 1.2 s would take about half a core. Not built |
| Openers also hold refused streams | A queue of streams need not end, which P5 forbids. A queue of sessions is bounded by the members |
| The rejection names a time, spaced at the handshakes' speed | Chosen. The office keeps one timestamp, and retries arrive no faster than it can serve them |

An opener that returns has no priority over a new one, because that needs a ticket in the hello. It can be deferred again.

## Each step

Simulated: one office with 600 homes and the busiest office's share of `cold_start`, `--single-core --start-spread 20`. A datagram's
cost is ten times the real one, for a tenth of the homes. Cells are failed streams of about 6,000, by seed.

| Cumulative | 100 us | 140 us | 200 us |
|---|---|---|---|
| Before | 451, 422 | 961, 1,115 | 2,192, 2,339 |
| Retry times; a rejected handshake throttles no stream | 303, 390 | 1,008, 1,046 | 2,049, 2,090 |
| One handshake per iteration while events wait * | 0, 340 | 0, 749 | 1,489, 1,395 |
| Streams may wait 300 ms while handshakes are rejected * | 0, 0, 0, 0 | 0, 0, 0, 0 | 1,489, 506, 1,651, 851 |

The marked rows ran for 14 s instead of 30. At 100 us, nothing failed after second 4 in the one longer run that we traced. With 2,000 homes the last row had
no failure at 30 and 42 us, and 1,469 to 2,270 at 60 us.

**Wrong guess.** We expected the retry times to be the fix. Alone they gained nothing: the refusals moved from handshakes to streams, because
the threads still starved the loop. The third row is bistable, since one stream that waits 80 ms starts 2 s of throttling.

**Cost.** The slowest first request takes 4 s at 100 us and 8 s at 140 us, where it was refused within 0.5 s. A refusal can come after 10 s.

An independent, model-run check opened 300 streams of up to 20 KB within 0.9 s in `SessionRefusalTest`'s mesh. At 80 us, 213 completed instead of 165. **A deeper
overload got worse**: 59 instead of 92 at 240 us, and 49 instead of 75 at 320 us, where 24 instead of 3 failed as `unreachable`. It found no violation of P1 or P3.
That office has under 192 links, where no throttle of streams ends the deferral, which is the likely cause. It is open.

## A graceful restart

Failed lookups of 1,200 in `LargeOfficeRestartTest`, in three placebos.

| Cumulative | 110 us | 130 us | 160 us |
|---|---|---|---|
| The steps above, but with no retry time | 35, 41, 53 | 317, 296, 305 | 512, 517, 519 |
| Retry times | 1, 1, 2 | 222, 219, 360 | 509, 490, 423 |
| A stream that waits for a health check is deferred with that check's session | 1, 1, 2 | 35, 26, 240 | 481, 333, 385 |
| A dropped hello counts as a retry time of 0.2 s | 0, 0, 0 | 0, 0, 265 | 444, 274, 363 |

That version failed the existing test at 90 us in 3 of 19 runs, against none of 18 before. `LoadShedder` starts at the 193rd link, and no longer counted
handshakes as arrivals, so it saw the first streams as a surge. Streams now also get 300 ms while 32 handshakes queue. Then none of 18 runs failed
at 90 or 110 us, and 11 at 130 us. Beyond that, the lookups that have waited overload the office by themselves, which stays a known issue.

## Real daemons

`cold_start` with 6,040 daemons, one run each on the same 250 machines. The builds differ by other commits too, and the hypervisor starved other machines in each run.

| | c2b542a6, seed 414 | 60e8fbd0 with this change, seed 414 | 310b54b6, seed 424 |
|---|---|---|---|
| Machines that lost over half a core | 32 | 51 | 54 |
| Failed idle streams, of 282,000 | 53,735 | 24,576 | 29,005 |
| Failed pulls | 1,478 | 621 | 215 |
| Failed requests before second 36 | 23,004 | 10,589 | 8,321 |
| Offices with over 50 of those | 16 | 5 | 7 |
| Failed requests from second 12, nearly all after 36 in the first two | 1,634 | 8,749 | 18,996 |
| Offices whose socket overflowed | 0 | 2 | 6 |

The target of no refusal is missed. The busiest office's machine was 84 to 98% busy in the first seconds, and its handshakes got 0.1 to 0.3 cores.

**The end of the run got worse.** Up to five of the busiest offices collapse when the idle streams end. There are three candidates, which no run has separated:

- More of those offices' idle streams survive the start, so more end.
- The hypervisor withheld more.
- A flaw of this change. One rejected hello allowed streams a wait of 300 ms, and a large office always receives a few. So the onset of any overload could exceed the peers' timeouts.
  The 300 ms now need over one handshake per four streams. Three new simulated seeds at 100 and 140 us still fail no stream, and the restart tests pass 12 placebos.
  That has not run on real daemons.

## Why it is off

In 0.3.0, deferral was `Tuning::defer_sessions`, and off by default. [It has since become the default](draining_queues.md#sessions). It halved the idle streams that failed in a cold start of 6,040 daemons, in single runs on starved hosts. Against that:

- A refusal can come 10 s late, and P5 promises a quick one.
- An [independent check](stream_check.md#deferred-sessions) of a deep overload found 172 completed streams instead of 252, 75 `unreachable` instead of 8, and 428 refusals after 3 s instead of 57.
- Two and five offices collapsed with it at full scale, against none without. The fix for the likely cause has not run there.

It could become the default if a node deferred only while the whole backlog fits into P2's 3 s, and if the limit of one handshake per iteration, which costs the completions, gave way in a deep overload.
