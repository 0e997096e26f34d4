# A drop in an office's rate caused a lasting collapse

Found by the independent, model-run stress test.

**How it showed.** An office with 30 pulling homes fell from 100 to 10 Mbit/s. A minute later it still sent up to
90 Mbit/s, the median lookup took 16-20 s, and hardly any was refused.

**Cause.** Several rules each assumed that the queue was short or somebody else's:

- The uplink's bins closed after at most 400 ms, and a bin without feedback counted as an empty queue.
- Each link took the other links' queue for another program's, and competed at 56% of its rate before the drop.
- `InteractiveShaper` discarded any capacity under 90% of what it had carried before the queue.
- Nothing tied replies and retransmissions to what was delivered.

**Fix.** The rules under "Long queues" in `docs/congestion-control.md`. The rate carried before a queue now counts for
300 ms.

Tried on the way:

- With only the window and the late feedback, a full buffer stood for 5-7 s after a drop to 5-10 Mbit/s. The padded
  probes of 30-50 suspected circuits filled it. A link now has one such probe in the queue.
- The queue then returned for 1 s every 10 s. The uplink's limit had grown untested behind the interactive shaper's
  lower one, or ended in a startup, while the links still had their old rates. Hence the gradual end of the limit.
- A window that grew by an eighth per round trip held uploads in their senders after the queue had drained. That failed
  four `UploadOverloadTest` cases; a quarter, a half and one passed.

**Result.** On real daemons the median is 0.09 s from 10 s after the drop, with and without `tbf`.
[recovery_campaign.md](recovery_campaign.md) has the cost.

**Test.** `test_lookups_recover_from_a_tenfold_drop_of_the_office_rate`, which fails on 0.2.0.
