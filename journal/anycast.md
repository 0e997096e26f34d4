# SERVICE.any and graceful restarts

## Problem

`web.london` failed for as long as london was down, although paris offered `web`. A graceful restart of
0.1.0 failed 248-250 of 500 requests, over 5.0 s, in three runs: one idle connection kept the node
draining, and a draining node refused everything.

## Where a stream moves

| Option | Verdict |
|---|---|
| Retry in each front end | Not built. Five callers would each need a replay buffer and the P3 rule |
| Send the open to two offices and cancel one | Not built. It delivers twice |
| Move the stream under its handle, in `StreamHost` | Chosen. No front end changed, except that a UDP flow asks whether to reopen |

The transport acknowledges a request before the application refuses it, so the send buffer now keeps
acknowledged bytes until the accept. A moved stream is a new `Stream` with a copy of those bytes, because
every buffer is charged to its peer's quota.

## Telling idle homes within 1 s

| Option | Result |
|---|---|
| The opener's own timeouts only | In `cases/office_failure`, seeds 11-13, active homes lose nothing after 1 s, but idle homes fail 12, 13 and 9 of about 180 requests |
| Each home probes its office four times a second | Not built: 48,000 packets per second in the studio, all the time |
| Heartbeats between all offices | Not built: 400 messages per second at each office, whose idle traffic is already near its 1% limit |
| Heartbeats to three monitors, and notices through the rendezvous offices | Chosen. No failure on the same seeds. With 40 offices and 0.5-3% loss, 900 homes marked an office as down 899 times in a minute that had one failure |

A notice needs no quorum, because only the office's own answer to a health check ends it, and that takes
one round trip.

## Reacting to load

The first version added the office's announced lateness to its cost. Simulated, seeds 11-14, the median of
each figure. The nearest office is 40 ms away and the next 70 ms. Cells are p50, p95 and p99 in ms from
2 s after the onset.

| Cost of lateness | Uplink, 12 homes | Uplink, 180 homes | CPU (`--cpu-us 250`), 12 homes |
|---|---|---|---|
| Twice the lateness | 72, 121, 182 | 72, 536, 773 | 88, 212, 442; 1-41 requests failed |
| A random 0-4 times, per stream | 72, 120, 122 | 72, 322, 481 | 73, 124, 185 |
| None (chosen) | 72, 120, 122 | 72, 124, 127 | 53, 133, 179 |

The guess was that a random factor would prevent herding. It only reduced it. Presumably the homes that
leave hide their demand from the admission controller, which then lifts its limit, and they all return.
Without the term there is one control loop: the opener's throttle refuses the excess, and that takes the
next office. The onset takes 0.7, 1.8 and 1.2 s, as it does with the random factor.

The hold-down after an `overloaded` refusal gains nothing in these runs (p99 123, 128 and 151 ms without
it). It stays because it keeps refused streams from visiting every office when all are full.

## Restarts

On loopback, at 50 requests per second, three runs each:

| Design | Failed of 500 | Slowest |
|---|---|---|
| 0.1.0, `SERVICE.NODE` | 248-250 | |
| Serve while draining; openers hold streams from the last 0.5 s until the next process answers | 0 | 603-606 ms |
| The same with `SERVICE.any` | 0 | 9-10 ms |

Serving until the exit would be shorter still, but a request that is sent between two processes can only
end in `outcome_unknown`. The price of the chosen design is that a stream accepted late in the drain gets
0.5 s instead of a safe refusal.

## A member named "any"

Letting that member keep the address would let a home capture streams that are meant for offices. Ignoring
it would silently send its clients' data to another machine. So the services that it lists fail as
ambiguous until it is renamed.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| A monitor that hears nothing has seen a failure | An office whose inbound path was cut reported the healthy ones, and an idle home's first request took two round trips | A monitor reports only while other neighbours answer it |
| A stream that was never sent can start its timeout anew | Fault seed 138: an error after 5.6 s | It keeps its open time |
| An office that passes a check is as fast as its direct path | Its session was still on a relay (266 ms for 40), or took 400-500 ms just after a cut | The cost includes the relayed route in use, and homes return after a random 0.75-2.25 s |
| A late peer's streams need no check for large packets | Fault seed 969: a restart makes a peer count as late, which excused a route that dropped them, and the error came after 4.0 s | A stalled session still checks |

Moving every unanswered stream, planted in `StreamDispatcher`, is reported as `at_most_once` by 6 of the
first 40 seeds of `vantage-fault-sim --anycast`.

## What the checker excuses

At first, a stream that no office accepted could fail near any fault of any node, and be refused whenever one
office was overloaded. The rule is now [what P3 forces](../docs/internals/fault-testing.md#streams-to-serviceany), and 12 of
the first 300 seeds violated it.

| Seeds | Cause | Fix |
|---|---|---|
| 15 and nine more | A stream that a stalled session held back could move until 2.5 s, but nothing asked before its timeout at 2.8 s. Small packets also hid the office's silence | The session offers such streams to the dispatcher every 300 ms. Silence counts from the stall's start |
| 135 | A monitor that had been cut off for 0.43 s reported every office as soon as it heard the first | It waits 160 ms more |
| 135, 208 | A refused stream did not try an office whose reported outage had ended up to 10 s before | It waits for that office's check |

Announcing recoveries was not built: a home that misses the notice would need the check anyway.

On real daemons, a home without stored records answered `unknown_service` in its first 0.65 s. The checker excuses
any error that soon after a restart. The simulator reproduces it if the nearest office has lost its records too.

## A sudden overload of the CPU

In `cases/office_overload --cpu-us 250`, the load starts at once and needs two of the three equal offices. Each
office that detects its overload pauses, which sends the whole load to the next, so all three can be paused
together. The refusals that were traced end within 4 s of the onset. No change to the choice of office helped
(seeds 11-22, simulated).

| Cost of an office | Seeds with a refusal | Refusals, of about 87,000 |
|---|---|---|
| Unchanged (kept) | 3 | 1,005 |
| Unsent streams do not move | 7 | 1,255 |
| Twice its lateness is added, for refused streams | 9 | 1,594 |
| Times a random 1-3, for refused streams | 4 | 1,107 |
| A random 0-4 times its lateness is added | 7 | 806 |
| A random 0-2 times its lateness beyond 50 ms is added | 10 | 1,442 |

## A closed stream between a refusal and a paused office

A reproducer lost 1 of 120 closed messages on a machine with a load of 120, and passed 18 reruns. Its status showed no failure, so the loss looked silent. Pausing each daemon
for 0.05-1.2 s about every 3 s lost 142 of 3,600, and the openers' logs had `not_delivered` for them: the near office refused, and the far one was reported as down and missed its check.
Failing early is right for an application that can retry, but a closed stream has none. It now waits the 2.5 s of any stream that finds no office, and the same runs lost 0 of 3,600.
Waiting for every refused stream would have delayed `connection_refused` by that time wherever one office is down.
