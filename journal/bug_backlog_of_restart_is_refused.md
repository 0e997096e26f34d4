# Streams are refused just after a graceful restart

Open. Found by `GracefulRestartTest` in the simulator. After a restart of 1.8 s, the next second's streams got `overloaded`, which
is safe to retry: in 7 of 480 seeds at 20% of the link's rate, and in 28 of 100 at 40%.

**Cause.** The new process answers all waiting requests at once, 2.8 MB in 30 ms, on a direct link that has no window yet. About 2 MB
overflow the buffer and return to the backlog. Admission counted them as demand again, so the mean size of a stream read 23 KB instead of 10.

**Partial fix.** Lost bytes that return to the backlog no longer count as demand. At 40%, 3 of 100 seeds still refuse, instead of 30.
In those, the route carries 7.5 of its 20 Mbit/s just after the overflow, so a demand of 8 Mbit/s looks like an overload.
A window for a new direct link would prevent the overflow, but would cost every first large reply a round trip. It was not tried.

**Tried.** Holding a refused stream for 1 s and trying again, for 3 s after a restart. The attempts count as demand, so the limit
stayed: 6 of 480 seeds still failed, with fewer requests but after 2 s.

Releasing only 16 or 32 waiting streams per 50 ms made every one of 600 runs refuse, because a burst that lasts looks like an overload.

Since the [faster reconnection](bug_slow_restart_failed_streams.md), none of 300 seeds refuses at a round trip of 80 ms, and 11 do at 40 ms
(before it, 5 and 2 of 200).

Since the session probes at the new record and the opener [stops polling](bug_reconnections_overloaded_restarted_office.md), none of those 300
seeds refuses at 40 ms. At 50% of the link's rate, 7 of 360 runs still do, instead of 72. The test now uses that load.

**Test.** `GracefulRestartTest.BacklogOfRestartIsNoOverload` is an expected failure. The tests of the wait itself omit these refusals.
