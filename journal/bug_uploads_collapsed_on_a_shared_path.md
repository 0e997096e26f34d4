# Uploads collapsed on a narrow path that many homes share

**Found by** the independent, model-run review of the overload fixes, which had made it worse.

**Symptom.** 12-45 homes uploaded over one 8 Mbit/s path to their relay, with a buffer of 30 ms. After a surge of 3 s, requests at 40%
load took seconds or failed for the rest of the run.

**Cause.** Every rule against a collapse needed 40 ms of queue, or an incast, which the relay's link to the office disproved. The homes
took the overflow for random loss, added repair packets and resent at full rate, until 85% of their bytes were dropped.

**Fix.** `OverflowDetector` recognizes a full buffer at each sender. Its link then has a `DeliveryWindow`, sends no redundancy and forgets
the loss that it has measured. An opener whose uploads have waited 0.25 s for that link refuses further streams.

In 48 simulated runs with 8-45 homes and buffers of 20-200 ms, failures during the surge fell from 6,949 to 41, and those from 3 s after it
from 1,312 to none. The geometric mean of the median in the next 8 s fell from 7.9 times the floor to 1.2.

**Tried.** Letting the relay report an incast when only its large packets queue left 817 late failures, and would limit healthy homes on
other paths. Never counting a loss behind 16 ms of queue failed two latency tests. A first detector also took routes that drop all large
packets, and jitter at a shallow buffer, for a full buffer.

**Test.** `test_surge_on_a_narrow_path_behind_a_relay_leaves_no_queue` and `OverflowDetectorTest`.

**Cost.** At 40% load, up to 0.2% of those requests are refused, and 0.3-2% behind buffers of 5-20 ms. Beside TCP at a buffer of 20 ms, the p99
of uploads rose from 2.4-4.1 to 4.2-9.4 times the floor, and 5 of about 1,600 were refused. Without the wait of 0.25 s it was 89, a lead of the
independent, model-run review, but only 3 requests of the surges failed.

**Still open.** Behind a buffer of a few milliseconds, jitter estimates can hide the queue, and the surge's requests still fail. A few do with deeper buffers too.
`test_surge_of_uploads_at_a_tiny_shared_buffer_fails_no_request` is the expected failure.
