# An overload of a relay's rate cap was queued (partly fixed)

**Found by** the independent, model-run review of the overload fixes. Release 0.2.0 has it too.

**Symptom.** 30 homes offered twice a relay's `max_rate_mbit` of 10. Accepted requests took about 10 s, and hundreds failed.

**Cause.** The queue is inside the relay. Its downlink had no incast to report, so the office did not limit uploads. For replies,
`RelayAdmission` counted only unsent bytes, while most were in flight.

**Fix.** A relay reports a wait for its configured cap to the next hop as an incast. `RelayAdmission` also counts what a delay of over
50 ms holds beyond the relay. With only the first change, six of eight runs with replies collapsed.

**Test.** `CappedRelayTest.ExcessOfManyHomesIsRefused`. In three seeds of each direction, the median fell from 10 times the floor or more
to 1.0, and no request failed.

**Cost.** With three uploaders, the p99 rose from 1.7-4.0 to 5.1-6.3. In the worst of six seeds, a healthy home
[beside 24 or 40 slow ones](bug_slow_homes_caused_refusals_at_their_relay.md) has 27 and 43 refusals instead of 11 and 9.

[Replies to fewer homes](bug_mild_overload_of_relay_cap.md) had two further causes.

**Still open.** The accepted p99 is 2-8 times the floor, and more on short paths. The cap passes 100 ms of excess without a delay, so the
admission limit overshoots it and a queue of up to a second recurs. An overdraft of 10 ms lowered the geometric mean of that p99 from 4.8 to
2.4, but raised it from 1.07 to 2.4 at 40% load. Raising the limit to only 1.4 times the carried rate gave 3.2, but doubled the late refusals
after dips. Neither is included. `CappedRelayTest.ExcessOfRepliesToEightHomesIsRefused` is the expected failure.

**An overdraft that shrinks in an overload was undone.** It was 10 ms for 5 s after interactive packets of 70% of the cap had had to wait. At twice the cap,
the accepted p99 of eight placebos:

| Overdraft in an overload | Replies to 2, 8, 30 homes | Uploads of 2, 8, 30 homes |
|---|---|---|
| 100 ms | 1.6-2.0, 1.8-2.7, 2.0-4.3 | 4.6-5.7, 5.0-5.8, 4.8-6.1 |
| 10 ms | 1.5, 1.8-2.3, 1.6-2.1 | 1.7-4.6, 1.6-4.1, 1.7-2.7 |
| 3 ms | 1.3-1.5, 1.5-1.8, 1.5-1.7 | 1.3-5.2, 1.4-5.5, 6.8-8.7 |

But an independent, model-run test found that Poisson loads of 44-67% of the cap kept that state on. Their medians rose by 1.3 to 2.3 times, and at 67% some were refused.
An admitted overload carries no more than such a load, so the relay cannot tell them apart by their rate. The endpoints would have to say that they refuse streams.
