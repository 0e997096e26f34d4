# One download capped another member's display

**Found by** an independent, model-run test of [the cap at relays](bug_requests_starved_pulls_of_a_relay.md), on real daemons, before any release.

**Symptom.** A display of 54 Mbit/s crossed a relay of 70. Another home downloaded 100 KB in 152 ms. For the next 15 s the display lost 15-18% of its datagrams, and a fifth of its home's lookups were refused.

**Cause.** Bulk counted as starved whenever its average rate was under 1% within 2 s of a packet. That holds at the start of every download, and again after its end. The cap then outlasted the bulk.

**Fix.** Only an arriving packet of bulk can show starvation, and only after 1 s without a pause. A cap ends once no bulk has arrived for 1 s. The display now loses under 0.1% after that download, and with one of 60 KB every 1.3 s.
It loses 1.7% during downloads of 3 MB, which are not capped either. A queue before the relay would be better evidence, but the relay sees none: at 200 Mbit/s the excess waits in the sender, and the delay stays at 1-4 ms.

**Test.** `test_downloads_that_are_not_starved_start_no_cap`.
