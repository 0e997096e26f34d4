# Another program's upload left a false uplink capacity

Found by the independent, model-run stress test.

**How it showed.** After 1 s of TCP upload, a nearly idle office with 200 Mbit/s had a capacity of 2 Mbit/s for good.
Lookups took twice as long, and a quarter to a half of a 19 Mbit/s load was refused.

**Cause.** The uplink's model took the bottleneck bandwidth only from links with bulk. Without it the node always
counted as dominant, so its own light load became the capacity. That capacity paced replies and had no age.

**Fix.** In a standing queue, the model uses the fastest trains if no link has bulk. And any capacity paces requests
only while trains agree with it, or for 2 s after it was last filled. Taking the trains outside queues too changed the
routes of an undisturbed test, and was not needed.

**Cost.** Behind a token bucket, the first burst of replies after 2 s without bulk is not paced to the remembered rate.

**Result.** On real daemons, six uploads left no capacity. The median stayed at 23 ms, and none of 960 lookups was refused.

**Test.** `test_cross_traffic_leaves_no_false_uplink_capacity`, whose six cases fail on 0.2.0.
