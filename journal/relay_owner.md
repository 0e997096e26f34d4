# A relay's owner comes first

**Problem.** A home relays for others, and that must cost its owner neither latency nor bulk rate.

**Method.** `tests/simulation/relay_owner_test.cc`, one seed. Twelve relayed pulls fill the owner's
20 Mbit/s uplink or downlink. At 4 s the owner starts one bulk stream in that direction, beside
1.2 Mbit/s of its own 10 KB lookups. Figures cover 8-16 s: the owner's goodput in Mbit/s, and its
lookups' p99 over the round trip.

| Contended link | Relayed class | Weights alone | Final |
|---|---|---|---|
| Uplink | auto | 8.7, 1.08 | 16.7, 1.07 |
| Uplink | pinned interactive | 0, 1.76 | 16.5, 1.10 |
| Downlink, from another office | auto | 0.4, 1.41 | 14.0, 1.17 |
| Downlink, from the same office | auto | 1.4, 1.15 | 16.0, 1.20 |
| Downlink, from another office | pinned interactive | 0.2, 5.88 | 14.6, 1.19 |

**Weights alone** (a relayed stream weighs 0.1 at a home) fail in three ways. Twelve streams outweigh
one. Circuits declare their own weights. And other nodes schedule the downlink, without knowing which
of their circuits end at this node.

**A rate limit** at the relay covers all three, because a queue there slows every sender. It is 60% of
the capacity less 1.4 times the owner's bulk rate. With 80%, the owner needed about 5 s to take its
downlink back and got 11-12 Mbit/s: the limit hardly bound while the owner's rate was low.

**Wrong guess: policing at the relay is enough.** With the limit and demotion in place, pinned streams
still left the owner 0.8 Mbit/s of its downlink and a p99 of 1.98. Their sender ignores the link's rate
for interactive packets, so the damage is done before the relay sees them. The sender therefore treats
a pinned stream as bulk after 0.5 s of backlog. `cases/remote_display` stays at 1.07-1.08. A modified
sender can still fill a neighbour's downlink, as it could with any UDP traffic.

**Demotion needs memory.** Demoting only the packets that find a long queue keeps that queue
backlogged, so it keeps the whole link. A demoted circuit now stays demoted while its packets are
backlogged at bulk priority, and for 1 s more.

**The floor of the limit decided the owner's rate.** On the downlink the owner's median had fallen to 11.6-12.6 Mbit/s in 12 placebo runs, around the test's limit of 12. A steeper
limit changed nothing: 11.8-12.6 with a factor of 2.5, and 11.8-12.2 from 45%. With a floor of 5% of the capacity instead of 10%, it is 14.4-15.0.
