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
