# Behind shapers, an upload overload never ended

Found by the independent, model-run stress test.

**How it showed.** Sixty homes behind `tbf` overloaded an office for 1 s. At 35% load, 30-50 s later, the median
request took 6 s, nothing was refused, and errors blamed the MTU.

**Cause.** `IncastMonitor` compared the arrival rate with the links' train rates. Through token buckets those are the
line rate, so the queue counted as another program's and admission never started. Homes retransmitted at a quarter of
that rate, and took the overflow of large packets for a black hole.

**Fix.** `QueueRateMeter` measures the trains that have waited in the present queue, and the monitor uses the lower
rate. A link does not compete with an announced incast. `DeliveryWindow` bounds retransmissions whatever the diagnosis,
and losses while it applies do not reach MTU discovery.

**Result.** On real daemons 381 of the overload's 720 requests were refused, and the median of the next 10 s was
0.057 s. [recovery_campaign.md](recovery_campaign.md) has the cost.

**Test.** `test_upload_overload_behind_shapers_ends_with_its_demand`, which fails on 0.2.0.
