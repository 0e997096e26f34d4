# Failover to a late peer

## Problem

Two `--anycast` seeds (936052, 960200) stalled for 3.06 and 3.19 s after an office changed its address. The
direct circuit counted as working all that time. All figures here are simulated.

The first guess was the address change itself, and the second a false lateness from timers that are armed in
the past. Once the trace showed which peers count as late, the cause was plain. The hello of the new link was
lost, and the office answered the next packet with "unknown link". The home took that for a spent handshake
budget, and so the office for 200 ms late, for 5 s.

That was only the trigger. Any lateness that a peer announces just before a failure stays in force, since no
later packet can withdraw it. `LatePeerTest` injects one, and the stalls were far worse than in any seed.

## Options

| Option | Verdict |
|---|---|
| Assume lateness only if a repeated hello is ignored too | Built. It delays the reaction to a real handshake overload by a timeout, which `LinkTableTest` caught |
| The reply says whether hellos are being dropped | Chosen |
| Let lateness expire after a shorter silence | Not built: an office that drops most datagrams is silent too |
| Keep the restraint, but bound what it adds to a failover | Chosen |

## Directed tests

The longest stall of an upload, with the limits of a shared office and 200 ms of lateness.

| Failure | Cause | Change | Before | After |
|---|---|---|---|---|
| Address change and a lost hello | See above | The flag | 5.37 s | Under 1 s |
| The direct path | Two timeouts of 1.2 s. Then retransmissions took each slot of the retry budget before the race could | Timeouts of at most 0.85 s; one race at 1.7 s that needs no budget | 5.19 s | 2.37 s |
| The same | The first timeout still waited for the budget | It waits at most until those 0.85 s | 2.37 s | Under 2.3 s |
| Relay and standby crash | The race waited until the standby had failed | It starts once the standby is suspected | 2.74 s | Under 2.3 s |
| Both drop large packets | A small ping showed the standby as working | A large ping, with the change above | Failed at 3.4 s | Under 2.3 s |

## A campaign with lateness

More seeds of the old generator would rarely have reached these cases, so `--wide` injects lateness at random.
12 of its first 400 seeds failed.

| Seeds | Cause | Change |
|---|---|---|
| 103 | The responder knew for 2 s that a circuit failed, but said so only on that circuit | Probes list the other failing circuits |
| 100, 286 | Probes of a failing circuit took the budget that a working one needed to retransmit | They wait for the budget, but take none |
| 282 | Races tried one of four relays at a time | The race at 1.7 s tries three |
| 1497 | A working circuit's timeout lost the budget to other retries for 3.6 s | It waits only once |
| 1996 | The standby had answered, but the route's second timeout kept its margin | That answer removes the margin |
| 1948, 3292 | Data stayed on a suspected circuit after a new one worked | It is resent at once |
| 3062 | The standby failed 1 s after the route, and each spent the margin | The next timeout after a failover has none |
| 57 and seven more | An endpoint drops large packets, and new streams to a late peer are not verified | None. Pings that an overloaded socket drops would fail healthy streams. It is a documented limit, and `--wide` leaves the case out |

Rows are cumulative, and other changes landed between them.

| Changes through the row of | Seeds | Failed | Longest stall: p90 | p99 | Maximum |
|---|---|---|---|---|---|
| None | 1-400 | 4, and the last row's 8 | 1.90 s | 2.72 s | 4.22 s |
| 282 | 1-400 | 0 | 1.75 | 2.42 | 2.65 |
| 282 | 1000-1999 | 3 | 1.78 | 2.37 | 3.82 |
| 1948 | 3000-3799 | 1 | 1.68 | 2.46 | 3.17 |
| 3062 | 3000-3799 | 0 | 1.57 | 2.21 | 2.70 |

## Mistakes on the way

- The earlier race created circuits before the session counted as stalled, so they did not have to carry a large
  packet. With large packets dropped at the office, each new circuit then worked until the next one existed, and
  the session never stalled. Circuits now inherit the doubt whenever no other answers.
- Even so, circuits that fail one after another let a timeout come 13.2 s after the last data (seed 12473 on a
  branch). The first failover now dates the stall, if no large packet has passed since.
- A large ping at every timeout took `shapers/repeated` past 1.7 times the floor on 8 of 26 seeds, against 4. That
  scenario is chaotic, so this may be chance. The ping now needs a timeout of 400 ms, below which it saves little.
