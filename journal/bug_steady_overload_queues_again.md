# A constant overload seemed to queue again about every 10 s

**Found by** the independent, model-run check of clients' histories.

**Symptom.** One home requests 3.2 times its 10 Mbit/s for a minute. Near seconds 23, 33, 42 and 53, a few refusals took
0.3-0.5 s instead of 0.18 s. It never showed in the simulator.

**Cause.** The check's own Python client. It kept every exception with its traceback, and its full garbage collections stopped
the event loop that timed the requests. On a busy machine they took 0.2-1.6 s, at seconds 3, 8, 12, 16, 21, 26, 33, 42 and 53.
Every late refusal was in flight during one of them, and was late by its length.

**Fix.** None is needed in Vantage. With the collector disabled, the same check passes: no refusal of about 19,000 was late, and
the accepted p99 was 1.46 times the idle time. In another such run the check's packet forwarder lagged by 0.07 s, and ten took up to 0.21 s.

**Test.** `InteractiveOverloadTest.ExcessIsRefusedQuicklyUntilOverloadEnds` holds every refusal to the round trip plus 100 ms.
