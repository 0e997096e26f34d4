# One download capped another member's display

**Found by** an independent, model-run test of [the cap at relays](bug_requests_starved_pulls_of_a_relay.md), on real daemons, before any release.

**Symptom.** A display of 54 Mbit/s crossed a relay of 70. Another home downloaded 100 KB in 152 ms. For the next 15 s the display lost 15-18% of its datagrams, and a fifth of its home's lookups were refused.

**Cause.** Bulk counted as starved whenever its average rate was under 1% within 2 s of a packet. That holds at the start of every download, and again after its end. The cap then outlasted the bulk.

**Fix.** Only an arriving packet of bulk can show starvation, and only after 1 s without a pause. A cap ends once no bulk has arrived for 1 s. The display now loses under 0.1% after that download, and with one of 60 KB every 1.3 s.
It loses 1.7% during downloads of 3 MB, which are not capped either. A queue before the relay would be better evidence, but the relay sees none: at 200 Mbit/s the excess waits in the sender, and the delay stays at 1-4 ms.

**After a dip.** The same test lowered a relay from 200 to 60 Mbit/s for 5 s, beside a display of 60. The cap began at 75% of the dip's rate. Under it nothing filled the link, so the estimate of the capacity never rose, and
each pause started the next cap. Beside a pull of 5 Mbit/s, which did starve, the display lost a third of its datagrams for as long as it ran, also after the fix above. Version 0.3.0 recovered in 10 s.

There is now no cap while the estimate is below a rate that the relay has carried in the last 30 s. The display recovers within 5 s of that dip, and of one of 40 s. Basing the cap on the highest recent estimate was
rejected: behind a token bucket, the estimate of an idle link is its peak rate. **Cost:** for 30 s after a lasting drop in rate, an overload by open connections starves the pulls.

**Tests.** `test_downloads_that_are_not_starved_start_no_cap` and `test_dip_of_a_relay_starts_no_cap`.
