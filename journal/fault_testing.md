# Fault testing

## Problem

P1, P2, P3 and P5 are statements about what applications observe, under faults that no one can list
in advance. They needed a judge that does not share the protocol's assumptions, and that applies both
to the simulator and to real processes.

## Design

One scripted application runs over three interfaces (`StreamHost`, TCP forwards, the client library)
and only records. A separate checker judges the history.

| Question | Options | Choice |
|---|---|---|
| How to verify content | Both sides log a running hash, which needs equal chunk boundaries or a complete stream. Or the checker regenerates the bytes from stream, direction and offset | The latter: it also verifies streams that fail midway |
| When may a stream fail | Compute reachability from the fault schedule. Or have the generator always leave a route, and record only endpoint faults | The latter: the checker needs no network model, and a relay's fault excuses nothing |
| How to replay setups | Resend captured datagrams. Or resend the circuit packets in them under fresh link authentication | Both. The first alone stops at the link's replay window and never reaches the session's defence |
| How to fuzz behind authentication | Give the fuzzer keys and a protocol driver. Or replace AES-GCM and the link MAC at link time and mutate the packets of real nodes | The latter: 15,000 edges covered with no hook in the product, but only 18 runs per second, so each codec also has a plain fuzzer |

Links of 5-10 Mbit/s keep a saturated seed at about 0.25 core-seconds.

## Bugs found

The checker never found a wrong byte, a false end of file, an early commit or a second delivery. What
it found were crashes and missed time limits. The first 200 seeds had 7 failures.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Proxy and local API fuzzers, within seconds | Abort | fmt 9's `{:?}` asserts on invalid UTF-8. A peer's reset reason or file name reached it too | `QuoteText()`; `./dev lint` rejects `{:?}` |
| Seeds 289, 373 | Use after free | A session's router opened a stream, which destroyed closed sessions, its own among them | Closed sessions are announced only from a timer |
| Seeds 42, 72, 103, 137, 182 | Stalls of 10-50 s | One acknowledgment that had waited in a paused node set the loss timeout to hours | One clamped outlier per flight |
| Seed 67 | Stall of 4 s | Finding an MTU black hole took 16 losses from a sender down to 3 packets per timeout; the relay then dropped oversized packets silently | Verification probes after 3 losses; the relay tells the sender |
| Seeds 1523, 1968 | `timeout` after 18 s | A resumed relay delivered old acknowledgments, which restarted the stall timer | Acknowledgments of old packets do not count for health |
| Seed 652 | Stall of 3.6 s | A responder whose address had changed had nothing to send | It pings when a keepalive is overdue |
| Seeds 13, 202, 304, 469, 727 | Stalls of 3-6 s | A circuit whose probes passed while its bulk did not took its own retransmissions | After a bulk timeout: another circuit, smaller packets, bounded backoff |
| `RelayFaultTest` | Stalls of 1.6-1.9 s | Bulk trickled through a starved hop, and each acknowledgment postponed the timeout | With several circuits, a packet times out by its age |
| Seed 916 | New stream failed after 4.8 s | One outlier on a rarely sampled standby | Timeouts are bounded by the latest sample; silence fails new streams |
| `EndpointFaultTest` | No error for 14.7 s | With large packets dropped everywhere, each new circuit's small probe ended the stall | New circuits must then carry a large packet |
| Seed 125; real processes | Stalls of 3.0-3.5 s after an MTU change | Probably black-hole losses lowering the link's rate; the trace showed it but did not reproduce | Such losses do not reach the rate controller |
| Review, then `FailoverTest` | Stall of 7.1 s | In a large mesh the opener's keepalive came after 6 s, and only the opener can replace circuits | One ping 1.2 s after the last frame of an open stream |
| Seeds 420, 712, 1445, 1929, 1993, 2420; `OverloadTest` | False refusals; collapse | See below | |
| Review only; no test reaches it | Could deliver twice | A session may accept early data after its setup key retires, but a rejection dated the key's end from the retirement | The rejection also counts from the last such session's close |

Any change to the protocol reshuffles a seed's run, so the regression seeds no longer replay their
bugs. The directed tests in `tests/faults` cover the pause, stale acknowledgment, large packet, large
mesh and overload cases.

## Interactive overload

The test offers 20 Mbit/s of 10 KB lookups to a 10 Mbit/s bottleneck for 10 s, with a floor of 88 ms.
Counts and times are of the requests accepted in the last 7 s; the link could carry about 800.

| Step | One session through a relay | 19 sessions on one uplink |
|---|---|---|
| Refuse while the local backlog waits long | 272 accepted; stalls over 3 s | Not run |
| End the loop in which each side answered standby copies with copies (29% of the link) | p99 350 ms | Not run |
| Admit by a rate limit that adapts to the round trip's excess | 612 accepted, slowest 122 ms | Collapse: 95 accepted, stalls of 22 s |
| Detect from the majority of delay samples, not from the uplink estimate, and after 0.3 s instead of 0.8 s | 560 accepted, slowest 103 ms | 569 accepted, p99 132 ms in one build; 323 accepted in the next |
| No repair packets, repetitions or copies while the queue is the node's own | Passes | Passes: over 437 accepted, p99 under 132 ms |

Wrong guesses:

- That the backlog in the node shows overload. Interactive packets leave at the link's raw rate, so
  the queue forms in the modem. The capacity estimator then took that queue for another program's
  traffic and stopped shaping.
- That refusing is enough. With admitted data down to 3 Mbit/s the modem's queue stayed full, because
  its own drops had raised the redundancy.
- That a long wait means high demand. After a link's rate collapsed, 0.2 Mbit/s of demand was
  refused. A backlog under 200 KB is now never overload.

The refusals of the first second still waited in the modem's queue. [overload.md](overload.md) has the
design that replaced this one.

## Harness mistakes

- A paused daemon resumes to 15 s of queued connections. The resulting refusals are correct, and the
  history now declares that overload.
- One clang-tidy run per file took 60 CPU-minutes, mostly in library headers. Batches of up to ten
  sources need a sixth as many runs.

## Long runs

| Run | Result |
|---|---|
| About 15,000 seeds, stopped early | 8 failed. Four causes are fixed: a circuit stayed failing when the responder's report of its recovery was lost (4880, 12145); bulk waited on a first hop that was down, so nothing timed out (8792); a home server's new address (9412) and a client's reconnection backoff (13089) each took too long. Seeds 6123, 6391 and 14572 stalled for 3.1-3.4 s and were not explained |
| 20,000 seeds after those fixes | 3 failed, all unfixed. 2636: bulk stalled for 4.1 s after the server's address changed. 8296: a dead circuit counted as working for 2 s, probably from a delayed packet, so new streams failed after 4.8 s. 12473: with large packets dropped at the client, the error came after 16.7 s |
| Real daemons, 300 faults | 3 stalls of 3.3-3.5 s, all just after a relay's MTU dropped |
| Again | 96 violations in two episodes in which interactive data drained at 0.2-1 Mbit/s: false refusals, and stalls of up to 5.4 s. Since then bursts have a minimum rate, and refusals end when they do not remove the delay |
| Again, as 3 runs of 100 at once | No false refusal; 3 stalls of 3.0-4.1 s, not explained |

The real runs shared 20 cores with builds, at a load average of 30-120, with raised priority.

## Limits that were relaxed after a failure

Three limits were once weaker than the promises. All are restored; [overload.md](overload.md) has the
third.

| Relaxation | Fix |
|---|---|
| A silent stream of a large mesh could fail 16 s later | [Keepalives every 4 s](#the-keepalive-interval) |
| A stream opened while only large packets are dropped had the limit of an open stream | [Verification](#routes-that-pass-only-small-packets) |
| Refusals in the first 2 s of an overload could take 1 s | |

One further change is not a relaxation: through a forward a refusal appears as a reset, which the
checker accepts only during an overload and before the stream was accepted.

## Later runs

At 27b006d, 9 of 20,000 seeds missed a time limit. Two of those traced (7276, 12132) ran in large-mesh
mode, where a direct route has no standby and races try one relay at a time. That restraint keeps a
busy office from collapsing, and costs over 3 s when the first relays tried are down too.

The sanitizer build uses another compiler, which makes each seed a different run. Its seed 108 showed
that a link which is up but overdue holds bulk back, so a new upload sent nothing that could time out.
The session now pings in that case.

At b34f890, 7 of 20,000 seeds missed a time limit: 963, 1298, 7276, 12132, 16132, 16357 and 18708.
At d10f5ba, 300 faults on real daemons (seeds 1-3, on
a lightly loaded machine) gave no violation.

## Overload or failure

With 6,040 daemons a mass failure cost 135 requests and stalls of 10.6 s. Races to an office began
after 1 s, tried one relay, and shared a budget of two per 5 s with every other session of the home,
so the sessions to a dead office starved the rest. The restraint existed because a home could not tell
a dead path from an overloaded office ([scale.md](scale.md)).

| Option | Verdict |
|---|---|
| A standby for every direct route | Not built: it doubles each office's circuits |
| Relays report a dead next hop | Not built: they need as many timeouts as the endpoints |
| A fixed rate of new circuits per relay and next hop | Not built: a rate that protects an office is too low for a real failure |
| The office flags overload, from its socket's queueing delay; only then are its clients restrained | Chosen |

Each step in the simulator's CPU model, as failed streams:

| Step | Run | Before | After |
|---|---|---|---|
| The flag restrains races and relays' admission; a stalled session sends only probes | `mass_failure`, 600 homes, 50 us per datagram | 6,800 | 68 |
| The flag also stops copies and delays timeouts | One busy office, 1,500 homes, 60 us | 11,513 | 35 |

The second step was missing at first, and real daemons still collapsed: the load came from the direct
circuits' copies and probes, not from races. In `LargeMeshTest` it takes an overloaded office from 11
to 2.5 datagrams per request. At 80 us, a third beyond the office's CPU, the run still collapses.

A responder cannot replace circuits, so its data used to wait for the opener's keepalive. It now sends
a notice through five offices, and an office that delivers one is a proven relay.

## The keepalive interval

A stream must survive an outage of 7 s, and fail within 13 s. An opener that hears nothing after an
interval K cannot tell an outage that began K ago from one that begins now, so
K + 7 s + the time to resume must not exceed 13 s. That leaves K = 4 s.

6,000 sessions then cost an office 1,500 answers of 85 bytes per second, 0.5% of 200 Mbit/s. With a
silent stream from each of 6,000 neighbours it sends 1.21% in all (simulated), so that case misses the
idle target of 1%; neighbours without streams do not. Extrapolated from 600 homes it was 2.1% while
such sessions still searched for routes. Link probes in place of pings would save about 0.14%.

A count by message type found a cheaper saving: each home fetched the office's link report of 1.1 KB
every 2 minutes. Every 10 minutes, 600 homes with silent streams draw 37 bytes a second each instead
of 46. With 6,000 homes, 230 s after their start, the office sends 0.98%. The keepalives are unchanged.

## Stalls as leads

Violations were too rare to steer by, so each seed's longest stall was. The runs also gained cuts of
the direct path, which no seed had had. Rows are cumulative, of 2,000 to 5,000 seeds, and other
changes landed between them.

| Step | p99 | p99.9 | Longest |
|---|---|---|---|
| Start | 1.48 s | 2.04 s | 2.58 s |
| Prompt races, stall notices; cuts of the direct path | 1.40 | 2.19 | 2.93 |
| Address announcements, failing circuits kept during a stall, expedited retransmission after 500 ms | 1.34 | 1.81 | 2.19 |
| New links start at 2% of a full access link (a change for latency) | 1.55 | 2.45 | 2.95 |
| Expedited after 200 ms; links follow a moved office's record | 1.34 | 1.90 | 2.43 |
| The receiver answers duplicates with its offset; new links start at 0.5 Mbit/s | 1.18 | 1.61 | 1.96 |

| Seeds | Cause | Fix |
|---|---|---|
| 6123 | A client that heard nothing retransmitted 5 Mbit/s into the server's downlink | A failing circuit carries only probes |
| 1000 | Races had backed off to 4 s when the outage ended | At most 0.8 s |
| 1004, 6668 | An idle relay had moved. It did not know, and a NAT dropped its packets | Peers report the move; links follow the record |
| 906, 1032, 5019 | After a failover onto a hop at 0.1-0.5 Mbit/s, the packet that blocked the stream waited or was dropped there | It takes interactive priority |
| 10308 | The failed circuit had lost a round trip of acknowledgments, so the slow hop carried duplicates first | The received offset in the state frame |
| 2476, 30197 | A packet that arrived 10 s late made a dead opener seem alive | Links drop it; a new circuit ends a responder's stall only once acknowledged |
| 1451, 4992 | A recovered relay's small packets ended the stall of a route that dropped large ones | Only a probe's answer ends it |
| 10076 | A copy for the standby no longer fitted its MTU. The empty packet made the scheduler drop the source, and interactive priority stayed silent. Probably also the reply that took 68 s among 6,040 daemons | Such copies are skipped, and maintenance reactivates every priority. Only the seed reproduces it |
| 10926 | After a pause, the uplink's shaper learned 0.5 Mbit/s from 7 KB of reports | Without a peak rate it needs 32 KB |
| 15848 | After a long cut, reconnection and then the race each waited out a backoff | Every 0.6 s while a stream waits |
| Real daemons | An overload of the own downlink counted against each relay in turn | Not for office relays. The simulated test passes without this |
| Real daemons | A busy home won the race as an outage ended, and kept the backlog for 4 s | The displaced route returns at once |

Built and dropped, by the seeds with a long stall:

- Collapsing the bulk window on a timeout, and to the delivery rate behind 200 ms of queue. Beside
  expedited retransmission, 12 of 3,000 seeds exceeded 1.5 s with it and 9 without.
- Hiding runs of losses from the link's rate controller. 38 of 6,000 seeds exceeded 1.4 s against 45.
  With runs of 50 ms it raised `short_buffer`'s p99 from 1.48 to 1.60 round trips.

The checker had skipped the resume time of every stream that was allowed to fail. It now skips only
those that did, or were reset.

At b1109e0, 2 of 20,000 seeds failed (10076, 10926), although an earlier build had passed them all. At
318e32d none of 40,000 did, and 300 faults on real daemons gave a longest stall of 1.8 s.

## Stale signs of overload

With the retry budget and admission control, 3 of 4,000 seeds from 700001 failed, and a fourth did once
those runs had changed. In three, a delay measured before a fault was still taken for an overload.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 703014 | Stall of 3.05 s | The last queueing delay through a crashed relay extended each timeout of its circuit | No such margin while the first relay is silent |
| 701509 | Error after 10.9 s | A peer had announced 93 ms of lateness, so new streams counted as verified on a route that dropped large packets | Only a late CPU or refusals end the verification |
| 701102 | Two false refusals | The last round trip through a relay that was cut off counted as a queue of uploads | Ignored while the first hop's reports are overdue |
| 703279 | Three false refusals | After a failover, uploads waited 64-110 ms in a relay | None yet |

After these fixes, 4,000 seeds from 800001 had a longest stall of 2.82 s (803803) and one false refusal
(801694).

## Routes that pass only small packets

Small packets open a stream and get it answered, so the limit for unanswered streams never applied.

| Option | Verdict |
|---|---|
| Pad every opening packet to 600 bytes | Not built: 0.6 ms of every request at 5 Mbit/s |
| Fall back to small packets | Not built: a handshake leaves no room in 576 bytes |
| A stream stays new until a large packet passes; one that outlives a round trip sends a padded ping | Chosen. Lookups and pulls verify themselves by their replies |

- The first ping was padded before its stream frames, which the receiver then ignored but
  acknowledged. Seed 5653 hung, the only one of 6,000, before the change was merged.
- Packets of 530 to 600 bytes were dropped without counting as large. A stream with only such a packet
  hung for the whole outage; no seed showed it, but the trace of 30197 did. Loss is now judged from
  400 bytes, and recovery from 600.
- One ambiguity remains. If every circuit fails within a stream's first round trips, and an endpoint's
  outage begins before the failover ends, the stream fails as a new one. No seed has shown it.

## After the fixes for late peers and stalled bulk

[late_peer_failover.md](late_peer_failover.md) and [stalled_bulk.md](stalled_bulk.md) have those fixes. These
seeds are fresh, and ran on three commits from b16f18b to 6db78c1.

| Campaign | Seeds | Violations | Longest stall | At 6d83e71, of 1,500 seeds |
|---|---|---|---|---|
| Default | 3,200 | 0 | 2.24 s | 2.75 s |
| `--anycast` | 2,700 | 0 | 2.19 s | 2.14 s |
| `--wide` | 1,500 | 1 | 2.84 s | |
| `--continuous` | 250 | 0 | 2.39 s | |
| `--lossy-uplink` | 150 | 0 | 1.21 s | |

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 1300376 | Stall of 2.24 s | After an outage of 19 s, a home with a service waited out its reconnection backoff | The backoff ends at the link's keepalive interval |
| 7510 of `--wide` | A false refusal | Just after a brief incast, the bytes in flight to a paused relay filled the upload window | The window does not apply while the first relay's reports are overdue |

The directed tests in `tests/faults`, without those of overload and narrow fallbacks, also ran on 12 other seeds.
No promise was violated. `StreamsResumeOnStandby` exceeded its 1 s on two of them, by up to 0.16 s, and
`OfficeStopsProbingCircuitsThatTheOpenerHasDropped` counted 8 and 22 notices instead of 3. Neither was traced.

## Rare misses of P2 with `--wide` and `--anycast`

- **7132821, a stall of 3.84 s; now 1.43 s.** The only race that was exempt from the retry budget ran during the
  client's own outage. The peer then became late, and no race got the budget, which link probes and reconnections
  also use, until the lateness expired. An outage now has up to two exempt races, each 1.7 s after the last full one.
- **7122358, a new stream without a route stayed open for 5.3 s.** The handshake header made two packets large.
  The route dropped them, but the peer recovered them from repair packets of 453 bytes, sent after the handshake,
  and its acknowledgment verified the stream. Only the size of a packet's plaintext now counts for that.
- **7132723, a stall of 3.35 s; not fixed.** With a late peer, the client's MTU shrank, the relay failed 0.6 s later,
  and the standby changed its address 1.4 s after that. This is the documented limit for a second failure. Keeping
  the short timeout after a failover until a large packet is acknowledged gave 3.64 s.
- **7150922 (`--continuous`) and 7131131, a false `unreachable`.** An unacknowledged stream still counted as new,
  although a large packet had since passed. It now waits for the stall timeout, and the failover's probe is padded.
  Small requests to a late peer can still fail this way.
- **7150695 (`--continuous`), a stall of 3.79 s; now 1.23 s.** A pending delayed switch kept a route that was 45%
  cheaper from replacing a home relay.
- **7151132 (`--continuous`), a stall of 3.03 s; now 1.84 s.** An endpoint's outage marked the offices' routes as failed,
  so a home with 0.14 Mbit/s became the standby.

Those were 7 of 14,000 meshes at 6874b62. At 28e4b52, 1,000 fresh seeds in each of the four modes gave one miss, which
was not traced: `--wide` 8830884 stalls for 3.08 s.

That count was too kind. `--wide` had stopped dropping large packets at endpoints after 8 of its first 400 seeds failed.
With the fault restored, 7 more of the same 1,000 seeds miss `failure_time`. The cause is that new streams to a late
peer count as verified. Verifying them costs about a large ping per idle stream at an office that is already late, so
it needs a run of the studio, and is not done.
