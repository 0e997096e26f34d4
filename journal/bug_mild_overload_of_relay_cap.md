# Replies to a few homes collapsed at a relay's rate cap

**Found by** the independent, model-run review of admission at a relay's rate cap.

**Symptom.** Four homes fetched 10 KB replies at 1.3 times a relay's `max_rate_mbit = 5`. Accepted requests kept a median of 3.7 to 14
times their idle time. Some took 37 s, and new streams got `unreachable`.

| Cause | Fix |
|---|---|
| `RelayAdmission` needed four sessions with unsent data, but up to 2 s of replies were in flight, inside the relay | The relay reports the wait at its cap to the sender too. That queue is shared, so one session suffices |
| After 10 s the relay demoted a backlogged circuit to bulk. The other homes' requests filled the cap, which both starved it and renewed the demotion | An office demotes a backlog only beside other bulk, and a circuit's demoted packets are no other bulk |

48 simulated runs with 1-30 homes at 1.3 and 3 times the cap, from 6 s after the onset:

| | Failed requests | Runs with a median over 1.5 times the floor |
|---|---|---|
| Before | 5,256 | 12 |
| Only the second fix | 0 | 9 |
| Both | 0 | 2 |

**Tried.** Ignoring the count of sessions after 1.5 s of delay left 1,443 failures. Sizing a circuit's window by its data's round trip
gained little.

**Test.** `CappedRelayTest.ExcessOfRepliesToFewHomesIsRefused`.

**Cost.** While its packets wait for the cap, a sender uses no redundancy on that link, also for streams to the relay itself.

The [tail of accepted requests](bug_capped_relay_queued_its_overload.md) is still too long.
