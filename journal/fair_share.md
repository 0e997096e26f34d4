# A fair share for each member

**Problem.** Admission knew bottlenecks, but no members, so [one member could lock out the others](bug_one_member_got_others_refused.md). No campaign had uneven load.
`simulator.check_fair_share` has. In 40 of its first 80 seeds, members with at most half of an equal share were refused: 22% of their requests on average, and up to all.

**Constraint.** An even overload must stay as it is. Its accepted requests are fast only because the controller paces all of them, and pauses all openers while the first queue drains.

## The rule

`FairShare` divides 90% of what the bottleneck has carried among the members' usages by water-filling. A stream within the share is admitted, and charged to the controller's limit.

- It needs no estimate of the capacity, which is what goes wrong beside open streams.
- The shares sum to less than the link carries, whatever the members do.
- The opener gets a count of streams, as in QUIC's `MAX_STREAMS`, and not the end of its limit. A member with ten times its share would send a round trip's worth before the limit returned.

Rejected on paper:

| Rule | Why not |
|---|---|
| Protect a member with under half of the heaviest one's usage | Beside one display that cannot be slowed, 19 members that together overload the link are all protected |
| Divide by demand, refusals included | A paused opener reports none. And a member with slightly more demand than its share would get nothing beside open streams |
| Refuse only a member with a backlog of its own | Every member of an even overload would queue, as [without a limit](queue_time_admission.md) |

## Steps

Seeds 1-80 of the campaign. The last two columns are from `simulator.sweep_overload`, the median of seeds 701-705: p99 / floor of accepted requests from 1 to 4 s of an even overload.

| Cumulative | Seeds with a refusal | Refused at the onset; later | `uplink` at 4 times | `downlink_shared` at 10 times |
|---|---|---|---|---|
| Before | 40 | 12.7%; 22.3% | 1.37 | 1.62 |
| Shares of 70% | 13 | 1.7%; 0.2% | **2.04** | **7.7** |
| Shares of 85% | 5 | 1.1%; 0.01% | **2.26** | **18.6** |
| Refusals count as usage for 3 s; shares of 75% | 11 | 1.5%; 0.1% | 1.39 | 1.62 |
| The same with 90% | 5 | 1.1%; 0 | 1.46 | 1.62 |
| The rate of the last 150 ms counts as carried; a regained share is announced; a relay counts both directions (not measured apart) | 0 | 0; 0 | 1.44 | 1.62 |
| Later refusals count too, up to the admitted streams; a stream's size falls only with time | 0 | 0; 0 | 1.40 | 1.62 |
| **400 instead of 150 ms; the responder counts the reported refusals** | 1 | 0.02%; 0 | 1.40 | 1.62 |

The wrong guess was that usage stays even in an even overload. While a queue of 2 s drains, the members whose data passes first look light, and their new requests then wait in the same FIFO.

While refusals counted only for 3 s, five cases of `SharedDownlinkOverloadTest` with two or four servers failed, with up to 250 ms against 132. Among few equal members, one is
often under 90% of the mean by chance, and its streams then pass whatever the delay is. With the later refusals, as many cases of that test and of `SixfoldOverloadTest` fail in 12 placebos as before: 5.

Averaging over 0.5 or 2 s instead of 1 s changed little (13 and 12 seeds, at 70%): the first refuses more in the steady state, and the second at the onset.

## Fresh seeds and real daemons

Seeds 1001-1200, with [the limit at relays](open_stream_limit.md#an-earlier-limit-and-one-at-relays). Except for the first column, each cell is the mean of the seeds.

| | Seeds with a refusal | Refused at the onset; later | Median; p99 of the accepted, over the floor | Completed requests; bulk, of the link |
|---|---|---|---|---|
| Before | 103 | 11.3%; 27.1% | 1.57; 3.0 | 1.03; 0.041 |
| Now | 7 | 0.15%; 0.29% | 1.51; 3.2 | 1.03; 0.040 |

Completed requests include those that end after the run's 22 s. In all seven seeds the light members upload too, with over a quarter of an equal share (known issue O14). In one that was traced, bulk filled the link and the
controller's limit was so low that the heavy member used no more than they did. Seeds 2001-2200 refuse a light member in four meshes, two of them with downloads at 47% of an equal share.

On real daemons, the two reported cases refused no lookup: in 11 runs of the downloads through a relay, 4 of the uploads, and 3 of the downloads on new connections. The heavy member kept its rate.

**Cost.** In an even overload, the served load is unchanged within 0.025, and p99 / floor from 4 s on within 0.04. At 1.2 times the capacity, the first queue drains more slowly: p99 / floor from 1 to 4 s is 1.77 instead
of 1.16 for `downlink_shared`, and 1.21 instead of 1.15 for `uplink`. These are the medians of five seeds. That was mostly chance: over seeds 901-940, the medians are 1.22 against 1.17 in 0.3.0, and 1.19 against 1.16, and the worst seeds 6.2 against 7.6, and 4.0 against 7.0.

## A downlink's shares beside bulk (not kept)

Of seeds 910001-910500, 22 refused a light member, and in 17 of them the light members upload too. Beside pushes, the controller admitted only 35-45% of the downlink, so the shares were below the light members' demand.
These are the 55 seeds of that range in which they upload over 0.22 of an equal share:

| Each by itself | Seeds with a refusal | Refused after the onset, mean | Median; p99 of the accepted, over the floor |
|---|---|---|---|
| **Unchanged** | 17 | 2.4% | 1.74; 4.15 |
| The shares add up to at least 60% of all that the downlink receives | 13 | 0.74% | 1.74; 4.13 |
| A member whose mean usage over 4 s is within its share may use twice the share | 15 | 2.1% | 1.74; 4.12 |
| Both | 10 | 0.60% | 1.74; 4.12 |

The allowance for bursts was my first guess, and was not worth its state. On the fresh seeds 920001-920500, the second row has 6 meshes with a refusal instead of 9, and 0.09% refused instead of 0.15%.
In 18 even overloads beside bulk, eight seeds each, the served load and the goodput changed by at most 0.02, and p99 / floor from 4 s on by at most 0.07. With replies from four offices at 1.2 times the link, p99 / floor
from 1 to 4 s rose from 4.0 to 4.7, as the median of 40 seeds. `simulator.check_recovery` missed 43 of 500 seeds instead of 47.

All of that looked safe, but `test_deep_drop_of_a_relay_rate_fails_no_upload[435]` failed, and not by chance. Over 16 placebos, its accepted uploads took 3.7 to 15 times their floor at the median, instead of 2.4 to 7.1.
Streams within a share ignore the pauses, so larger shares probably keep the queue of a drop from draining. Three meshes in 500 were not worth that. A further attempt should apply the minimum only while no queue stands.

## What the share does not give

Admission decides only who is refused. The heavy member's messages still pass all bulk, and keep a queue of 25 ms or more in each hop that they fill. Those are known issues L18 and O13.

A prototype paced them: once a session's backlog of short messages had been served for 1 s without running out, each message after a stream's first took a paced priority.
The 40 seeds of 1-60 with keep-alive connections gave these means:

| Priority of those messages | Light members' median; p99 over the floor | Their bulk, of the link | Completed requests |
|---|---|---|---|
| **Interactive** | 1.79; 3.9 | 4.7% | 100% |
| Large message | 1.54; 3.1 | 7.1% | 95% |
| Bulk | 1.51; 2.9 | 8.0% | 93% |

It was not kept. The gain is small, probably because a closed loop often has its whole queue in the network and no backlog at its sender, and because bulk is shared per stream, of which the heavy member has dozens.
It would also add a demotion that can outlast a dip. A fix needs a weight per member for bulk, and a signal from the bottleneck.

`RelayAdmission`'s exemption of sessions without delay stays. It covers a healthy home that uses more than the slow homes of its relay, and so has no spare share.
