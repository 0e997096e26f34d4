# What generated scenarios found

## Method

`tools/simulator/sweep.py --random A-B` draws meshes from the whole supported range. Each batch below
was new when it was first run, and its worst cases were then fixed, so only a batch's first run says
how well the design generalizes. `docs/performance.md` has the batch that nothing was tuned on.

| Seeds, first run | Median headline | p90 | Runs with failed streams |
|---|---|---|---|
| 1-30 | 1.58 | | |
| 101-160 | 1.42 | 12.1 | 4 of 60 |
| 1001-1200 | 1.35 | 2.27 | 0 of 200 |
| 2001-2200 | 1.28 | 2.50 | 1 of 200 |
| 3001-3200 | 1.30 | 2.23 | 1 of 200 |

None of these faults showed on the eleven benchmark scenarios.

## Home relays (seeds 101-160)

The worst six all had a home as their best relay.

| Cause | Change | Result |
|---|---|---|
| The cap that protects the owner's bulk also held relayed requests to a tenth of the link | A separate limit of 40% for the interactive priorities | With the next two: seed 121 from 98 to 2.0, seed 135 from 55 to 2.5 |
| The opener measures its round trip with small packets, which pass the waiting replies, so it never left | Probes carry the wait at a relay, and at a sender that holds data back for one | |
| One such session's backlog counted as overload of the office's uplink, which refused every client | The uplink counts as overloaded only if requests use much of it | Seeds 131 and 148: from over 900 refusals to none |

Still poor: a session whose requests alone exceed 40% of its best relay takes seconds to leave, may
return through another route with the same relay, and is refused meanwhile (seeds 107 and 112). The
route's cost has since come to [include that load](route_selection.md#homes-that-are-too-narrow-for-the-requests),
and those seeds give 1.7 and 1.5.

## Several senders behind one policer

Trains pass a policer at line rate, so the receiver dismissed its 2 ms queue as a coincidence, set no
ceiling, and lost 10-23% of all packets. Loss above 7.5% together with a common queue now marks the
downlink as policed. Seed 116 went from 6.4 to 2.0, and seeds 106, 147 and 189 from about 2.1 to under
1.2. Four of 32 such scenarios became worse by a factor of 1.3-1.6. Buckets smaller than three replies
remain at 3-5.

## The direct path is not free (seeds 1001-1200)

Bulk always added the direct path to a relayed session. At a home whose own link is the bottleneck
that gains nothing, and bulk on a second last hop cannot yield to the requests on the first.

| The 22 small meshes with the lowest goodput | Geometric mean headline | Mean goodput ratio |
|---|---|---|
| Direct path always added | 2.40 | 0.78 |
| `routing=single_path` | 1.73 | 0.85 |
| Added only after a trial, if the link may be full | 1.98 | 0.84 |

The first version of that change was a regression, which only the next batch showed: beside a home
relay the link also *looks* full, so bulk stayed on the capped relay, and 36 of 200 runs had a stream
under half its share. The direct path is now always added there.

Still poor: a relayed stream that shares a link with heavy requests can be held at a tenth of its share
by the receiver's allocator, which appears to take the relay's empty queue for a limit elsewhere
(seed 2026).

## Not adopted

Sending interactive bursts in 1 ms batches saves 14% of an office's CPU, but the median headline of 30
scenarios rose from 1.34 to 1.44.
