# Retransmissions kept a relay's queue full after a surge

**Found by** the independent, model-run review of the overload fixes, which had made it worse.

**Symptom.** 12-45 homes behind an 8 Mbit/s path from their relay had a surge of 3 s. At 40% load, 11-21 s later, the median request took
up to 14 s and many failed, with hardly a refusal.

**Cause.** The timeout of replies came from an estimate that includes urgent packets, which pass the relay's queue, and omits outliers.
So queued replies were resent many times. Admission had just stopped counting retransmissions as demand, and saw no overload.

**Fix.** The timeout grows by twice the excess of the data's own latest round trip, up to 0.5 s. A relayed route's controller counts
retransmissions again.

| Of 24 simulated runs | With a median above 4 times the floor |
|---|---|
| With only [the queue beyond the relay](bug_capped_relay_queued_its_overload.md) counted | 6 |
| And the timeout | 5, all with 12 homes |
| And retransmissions as demand | 0 |

Ending redundancy behind that queue, or a margin of 2 s, gained nothing.

**Test.** `test_surge_on_a_narrow_path_behind_a_relay_leaves_no_queue`.

**Cost.** A packet that is lost behind such a queue is resent later. With 12 homes, up to 24 requests of those 10 s are still refused.

On real daemons, with 45 and 35 homes, the median fell from 190 and 88 times the floor to 2.0 and 1.2.

[Uploads over the same path](bug_uploads_collapsed_on_a_shared_path.md) had another cause.
