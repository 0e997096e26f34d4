# One deadline rule, and idle streams

## The problem

Three functions failed streams: `FailUnanswered`, `FailUnverified` and `FailStalled`. They had two lists of new streams with two
definitions of "new", and three callers with timers of their own. Each of seven bugs had added a condition to one of them.

All three also ignored whether a stream needed its route. With real daemons, an outage of 20 s or a suspend of 45 s ended an idle
ssh connection that direct TCP kept.

## The rule

`FailExpiredStreams` gives each stream one of three waits (a route, data, nothing), and fails it when that wait has lasted for its
timeout. [The manual](../docs/internals/streams.md#timeouts) has the table. The session supplies three times: when a route was last validated,
when one last worked, and since when none has.

- A stream is new if it opened after the last validation. That is one comparison with one time, which a circuit supplies: the send time
  of its newest acknowledged packet of 600 bytes. For a late peer, a small packet may supply it.
- The rules that dated a stall from failovers became a definition of progress: any large packet, or a small one outside a failover.
- The stall's clock still stops while queued data arrives. Per-stream progress could not replace that, because one old acknowledgment
  from a relay that resumes would restart a whole timeout.

## What counts as idle

| Definition | Result |
|---|---|
| Nothing unacknowledged | Rejected by reading. The reader of a download and the sender of a request have nothing unacknowledged either, and would wait 11 minutes |
| No data for some seconds | Rejected by reading. It ends ssh if the outage follows a keystroke |
| Also no end of a direction, no gap, and no recent large frame or request; each end judges its own input | An acceptor whose route dropped large packets took a stalled upload for a finished one, and held it for 11 minutes (`RecoveredRelayDoesNotDelayTimeoutIfOnlySmallPacketsPass`) |
| **Chosen:** the same, but both ends count the exchange as open for 60 s if the opener's data came last | Passes. The two ends now agree |

No definition is exact. An opener that has sent a request and receives nothing sees the same, whether the server is computing a reply or
the message needs none, as an SSH window adjustment does. Any limit in place of the 60 s either fails some idle streams or delays some errors. The
delayed ones are shown as stalled, and end after 11 minutes, where TCP without keepalives waits for ever.

The costs: a pooled connection to a named office that has died now fails 10 s after its next request, and not in the background. And an
application's own keepalive is data that waits. The first run of ten minutes failed after 5 minutes for that reason: Debian's ssh
sends keepalives every 300 s in `BatchMode`.

## Bugs on the way

| Symptom | Cause | Fix |
|---|---|---|
| An error after 18 s (seed 1968) | Any new output restarted the timeout, even the answer to a delayed duplicate | Only the end of an idle period does |
| The first keystroke after an outage failed the stream at the acceptor | The stream began to wait while that end still counted as stalled, 100 s after the failure | Input is progress |
| An idle reader never heard that its writer had timed out, if only small packets passed | Failed circuits carry only padded probes, and another idle stream now keeps the session open | They carry resets while the peer is heard |
| A stall's clock stopped for as long as small packets passed | Acknowledgments of failure reports counted as queued data. This was not new | Only data and its acknowledgments count |
| `unreachable` in place of `unknown_node` | The open timeout now ran before the peer's record was found | That search keeps its own timeout |

## Traffic for sleeping peers

Packets per second and home that the whole mesh sends in addition, in the second to fourth minute of a pause. The mesh has 20 homes with an
idle stream each, and four offices. Without streams it sends 9 to 10.

| | The homes are paused | Their office is paused |
|---|---|---|
| Failed circuits of a dormant session are not probed | 0.02 | 10.2 |
| Routing also runs only every 8 s | 0 | 5.3 |
| The same, with a reset pending at each home's session | 0.7 | 7.3 |
| **Chosen:** pending resets do not count as waiting data | 0 | 5.2 |

Of the last 5.2, 3.3 go to the paused office, 1.6 pass between homes, and 0.2 reach the other offices. Slowing routing alone left a session
on routes that had failed during its outage, so each of those updates also probes every circuit.

A sleeping home costs its office a session, and about 470 bytes and a socket for each stream, as when it is awake. `max_streams` bounds that.

## Checks

The stream campaigns from seed 33000000: 1,000 default meshes, 1,250 `--wide`, 250 `--outages`, 500 `--anycast`, and 125 each of
`--continuous` and `--lossy-uplink`, with 36,854 faults. P1 and P3 held in all.

| | Meshes that missed a promise | `unreachable` | `timeout` | Longest stall | Longest wait for an error |
|---|---|---|---|---|---|
| Before (02eb1246) | 1: a late error (`--anycast` 33000051) | 12,904 | 1,566 | 2.62 s | 11.97 s |
| After | 2: the same, and `best_route` (`--outages` 33000034) | 12,895 | 1,554 | 2.91 s | 11.73 s |

On 1,300 meshes from seed 32000000, at earlier commits, only the old code missed one, also by `best_route`.

Those campaigns have no idle stream with the default timeout. So 240 further meshes gave one 720 random outages of 8 to 600 s: pauses, cuts in
one or both directions, new addresses, and a network that returns up to 6 s after the pause. Every stream survived, and delivered its next write
within 3 s. Real ssh outlasted 600 s of SIGSTOP of either daemon. No UDP flow on real daemons left its office in 12 outages of its home's network, of 1.5 to 6.5 s.

The code did not shrink: `src` grew by about 210 lines, with idle streams and the fixes to `SERVICE.any`.

One queue for `StreamTable`'s unaccepted streams was rejected by reading. It checks deferred streams every 20 ms and up to 16,384 retained
ones every 500 ms, and both kinds exist during the same outage of a lease.

## What no rule can do

Each pair of cases gives the opener the same packets for 3 s, and P2 asks for `unreachable` in the first and survival in the second.

| No route for the new stream | A route exists, or existed | What the opener does |
|---|---|---|
| The request never arrived | It arrived, and every route failed before any answer | `unreachable`, with `peer_may_have_data` |
| The route drops large packets, behind an announced queue | That queue's overflow drops them | Waits for twice the queue's delay. [The alternatives](bug_incast_delayed_unreachable.md) failed 29 to 46 requests in place of 4 |
| The route drops large packets, and falls silent after the accept | A good route falls silent then | Takes the stream for open |

Padding every open to 600 bytes would separate the last pair. It was not built: it triples the size of a lookup's request and of its
copies, to hasten an error that needs two faults. One of the 3,250 meshes below met it, before and after the change.

## `SERVICE.any`

| Cause | Fix |
|---|---|
| Only a refusal started a hold-down, and a client with a short timeout left before it | A reset after 0.3 s in the office's backlog counts as that refusal |
| An open UDP flow relied on monitors. [An earlier attempt](bug_udp_flow_stayed_at_unreported_office.md) moved it as soon as another office answered, which also happens at the end of the home's own outage | The office must stay silent for 2.5 s after another has answered, which is longer than a session takes to resume |
| Records were compared only if none listed the service | Also while no listed office is usable |

An office that fails behind an uplink queue [cannot be told from a living one](bug_late_office_is_reported_late.md) until that has drained.
