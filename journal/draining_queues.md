# Serving a queue that drains

**Problem.** With 6,040 daemons at b1dd1478, `cold_start` refused 6% of its requests and 40,000 idle streams, and `all_pull` 9,800 idle streams. Nearly all
were at offices whose hypervisor took their cores, in stalls of up to 1.6 s. The busiest one used 0.6 cores meanwhile, and announced limits of 4 to 14 streams a second.
`LoadShedder` refused after a wait of 80 ms, and then of 20 ms for 2 s, which each further stall renewed.

## Method

- **Real:** `vantage-office-load` with the busiest office's share of `cold_start` for 16 s, and the office on one core. A script stopped it with SIGSTOP for 50 to 500 ms at a time.
- **Simulated:** 2,000 homes and 12 more offices, at three times the real cost per datagram, so that 60 us stands for 20. Only the one office stalls. A turn of its loop is
  three times too long, and a repeated hello costs as much as any datagram, so this is harsher than a real office. Each cell is one run.

## The limit of a setup

| Operation | us | Count for a link and its session, at the responder |
|---|---|---|
| X25519 in libsodium; OpenSSL; Nettle; libgcrypt | 45; 49; 102; 259 | 6, and now 5 |
| A new ephemeral key; through Ed25519's fixed base and a conversion | 37; 88 | 1 |
| Verifying a signature | 76 | 1 for the credential, which both share, and 1 for a certificate not seen before |

No library that all three builds have is faster. `StaticSecretCache` saves the repeated operation: libsodium's samples for 4,000 sessions on existing links fell from 6,134 and 6,010
to 5,429 and 5,702. One handshake for both would save one more, but would tie a session to its first link. Precomputed ephemeral keys would move a tenth to idle time. Neither was built,
because **cryptography is not the bottleneck**. A session with one idle stream took 0.32 ms on the threads, which have the second core, and 0.4 ms on the event loop.
An idle stream alone is seven packets: the open and the accept with a copy each, an acknowledgment, and a padded ping with its answer.

## The rule

A stall and an overload both make requests wait. They differ in what the node did meanwhile. `Runtime::GetRunningTime()` omits each step of 25 ms or more, and Lindley's
recursion on that clock gives the wait that a host without stalls would have had. [The manual](../docs/internals/overload.md#a-large-office) has the rule.

| Option | Assessment |
|---|---|
| A budget of late time that idle time refills | Not built. A mild overload is idle often enough to refill it, and with stalls, refusals and idle time both exceed a mild overload's |
| Holding new streams in the node, or serving the newest first | Not built. By a count it would absorb a tenth more load for some seconds, but needs the same test for a lasting overload |
| Only the work wait of 300 ms and the 3 s | At twelve times the capacity, four of eight seeds had requests that failed or never finished. With 150 ms one seed took 3.0 s. So the test for a surge returned |
| A queue stands from 80 ms instead of 20 | Two of eight seeds at 1.4 times the nominal rate were never refused, with a p99 of 2.6 |

We wanted fewer constants, and have as many as before.

| Real office, stopped for a fifth of the time | Refused or failed streams, b1dd1478 | Now | p99 of lookups now, s |
|---|---|---|---|
| 3,000 homes, seeds 21-23 | 5,052; 5,033; 0 | 0; 0; 0 | 1.0; 1.2; 0.8 |
| Its goodput ratio | 0.36; 0.25; 0.39 | 0.45; 0.40; 0.40 | |
| 4,000 homes, seeds 11-13, without the cache. In four of the six runs the homes were 60 ms or more behind real time | 7,822; 8,505; 7,383 | 0; 1; 1,529 | 1.7; 2.8; infinite |

## After a long stall

One stall of 0.7 s kept a simulated office with 52% of other load full for three more seconds. Its homes raced routes, and each relayed circuit cost it about ten packets.
It had excused the stall, so it announced no lateness that would have stopped them.

| Refused or failed lookups of 6,000, while 2 MB of replies still refused at once | Stall of 0.7 s | 1.2 s |
|---|---|---|
| Neither | 698 | 1,051 |
| Stale datagrams are handled if a stall explains them (not kept) | 1,176 | 1,338 |
| The stall counts as lateness | 68 | 1,022 |
| That, and no new relayed circuit while the office is late | Not run | 335 |
| All three, once the backlog of replies and the queue may last 3 s; without the rule for circuits | 0; 0 | 1; 361 |

The uplink's controller was next, because the replies of a stall reach it at once. With stalls for 30 to 40% of the time it refused 899, 540 and 370 streams in three runs. Dating
the requests by their arrival was tried only where it had refused none. Tolerating 2 s of queue after a stall left 1, 0 and 0. In the third run, `unreachable` rose from 18 to 68.

## Sessions

[Deferral](cold_start.md) is now the default. Cells are failed idle streams of 8,000.

| Change, by itself | Case | Without | With |
|---|---|---|---|
| An opener that returns goes before new ones | 70 us | 163 | 0 |
| A handshake that has waited 0.6 s is deferred again | 40 us, stalled for 40%, seeds 2 and 3 | 59, 94 | 1, 0 |
| Such a handshake runs instead (not kept) | 75 us | 0 | 587 |
| Retries are spaced at 0.6 of the measured time; 0.5 was kept | 60 us; 45 us and stalled for 25% | 679; 597 | 376; 424 |
| **A wait of at most 2.2 s instead of 10** | 60 us; 40 us and stalled for 40% | 0; 1 | 364; 302 |

The last row is the price of P5. With 10 s, a starved office at full size refused streams 10.8 s late. The long wait remains as `Tuning::long_deferral`.

A slow office collapsed because it computed 50 handshakes a second on its full event loop. They now go to the threads then.

## What failed

- **No padded ping to a late office.** It saves two of an idle stream's seven packets. But a small acknowledgment must then validate the route, and
  `NewStreamToALatePeerFailsOnTime` failed. Without that validation, up to 140 streams became `unreachable` when the lateness ended.
- **No copy of an open or accept without data.** It was better in one run, equal in one and worse in one.
- **Lindley's recursion over requests.** Those that had waited for a handshake came out of order, and showed work waits of 350 ms that did not exist. It runs over datagrams now.

## What stands in the way

- An office that needs all of its time for over 2 s of handshakes still refuses sessions: about 5% of the idle streams in the last row above.
- A deferred stream's refusal came up to 4.4 s late at such offices, because its last attempt can be lost or wait for a stall. This misses P2 and P5, and is new since b1dd1478:
  the attempt starts up to 2.2 s after the open, with a full timeout. `SessionRefusalTest.DeferralDoesNot*` shows `unreachable` at 4.8 s and a refusal at 3.5 s.
  Keeping the open time would leave 0.6 s for two handshakes, and give false errors. `overloaded` at 3 s would be wrong once the data has left. Holding the data until the
  session exists would allow that refusal, but costs a round trip and needs routing for a session without streams. It was [built later](bug_deferral_delayed_errors.md).
- **Pulls stall for up to 7 s at a full office.** `InteractiveShaper` allows at most 32 ms of its rate per turn and grows from what was delivered. With turns of 100 ms it stayed at
  32 of 66 Mbit/s for 5 s, behind 4 MB of replies, and the expedited packets of pulls waited with them. An allowance of 92 ms took the pulls that stalled for 3 s from 65 to 24, and the
  longest from 7.0 to 6.2 s, but refused more. It was not kept.
- A mild overload is now served late for 3 s. At 1.4 times the nominal rate, two of six seeds had a p99 near 6 in their first seconds, and one 2.75 from the fourth.
- Two stalls that fill 2.4 of 3 s make new streams `unreachable`.
- A node with under 192 links still has the former controller for its CPU.
